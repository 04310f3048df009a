#include "manager/placement/group_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/probe.h"
#include "manager/placement/comparison_tracker.h"
#include "manager/placement/control_loop.h"
#include "manager/placement/deleted_drives.h"
#include "manager/placement/group_health.h"
#include "proto/control.pb.h"
#include "proto/heartbeat.pb.h"
#include "rpc/rpc_server.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;
using Member = proto::GroupMember;

constexpr Duration kReportTimeout = 500ms;
// A server that misses it counts as destroyed, if the operator says so too.
constexpr Duration kLossPollTimeout = 2s;

std::string describe_drive_state(const DriveView& drive) {
  if (drive.is_removed()) {
    return "removed";
  }
  if (drive.report == nullptr) {
    const bool has_failed = drive.server != nullptr && drive.server->error.is_ok();
    if (drive.is_absent) {
      return "missing";
    }
    return has_failed ? "failed" : "down";
  }
  if (drive.is_leaving()) {
    return "draining";
  }
  return drive.record.is_suspended() ? "suspended" : "up";
}

// A root group remembers a replaced member in case it returns, but does not wait for it.
std::set<GroupId> list_dependent_groups(const GroupTable& table, DriveId drive_id) {
  std::set<GroupId> group_ids;
  for (const GroupId group_id : table.list_groups_of_drive(drive_id)) {
    const proto::StripeGroup& group = *table.find_group(group_id);
    if (group.state() == proto::StripeGroup::RETIRED) {
      continue;
    }
    if (group.kind() != proto::StripeGroup::ROOTS || !table.find_drive(drive_id)->is_suspended() ||
        find_member(group, drive_id)->state() != Member::OUTGOING) {
      group_ids.insert(group_id);
    }
  }
  return group_ids;
}

int count_working_root_racks(const GroupTable& table, GroupId group_id) {
  return count_in_sync_racks(*table.find_group(group_id), table, [&](const Member& member) {
    return !table.find_drive(DriveId{member.drive_id()})->is_suspended();
  });
}

// Such a group waits for each of its silent members.
bool has_lost_units(const proto::StripeGroup& group, const FleetView& view) {
  return std::ranges::any_of(group.members(), [&](const Member& member) {
    return view.get_drive(member.drive_id()).get_group_status(group).lost_unit_count() > 0;
  });
}

class ActiveController final : public GroupController {
 public:
  ActiveController(EventLoop& loop, MetadataStore& store, RpcClient& rpc_client,
                   RpcServer& rpc_server, std::function<ClusterInventory()> get_inventory,
                   ControllerOptions options)
      : loop_(loop),
        rpc_client_(rpc_client),
        get_inventory_(std::move(get_inventory)),
        store_(store),
        control_loop_(loop, store_, rpc_client, get_inventory_, options) {
    rpc_server.register_method<proto::GetGroupTableRequest, proto::GroupTableUpdate>(
        {"host", "storage", "manager"},
        [this](const PeerIdentity&, const auto& request) { return serve_table(request.body); });
    rpc_server.register_method<proto::ReportSlowDrivesRequest, proto::EmptyResponse>(
        {"host", "manager"}, [this](const PeerIdentity& peer, const auto& request) {
          for (const std::uint64_t drive_id : request.body.drive_ids()) {
            control_loop_.get_monitor().record_slow_report(DriveId{drive_id}, peer.name,
                                                           loop_.get_time());
          }
          control_loop_.get_monitor().record_failed_request(DriveId{request.body.failed_drive_id()},
                                                            peer.name);
          return Future<Result<Message<proto::EmptyResponse>>>::make_ready(
              Message<proto::EmptyResponse>());
        });
    rpc_server.register_method<proto::ReportLateDrivesRequest, proto::EmptyResponse>(
        {"host", "manager"}, [this](const PeerIdentity& peer, const auto& request) {
          for (const std::uint64_t drive_id : request.body.drive_ids()) {
            control_loop_.get_monitor().record_slow_report(DriveId{drive_id}, peer.name,
                                                           loop_.get_time(), /*is_only_late=*/true);
          }
          return Future<Result<Message<proto::EmptyResponse>>>::make_ready(
              Message<proto::EmptyResponse>());
        });
  }

  const GroupTable& get_table() const override { return store_.get_table(); }

  Future<Status> read_current_table() override { return store_.read_current_table(); }

  bool is_ready() const override {
    return !get_table().list_root_groups().empty() &&
           !get_table().list_unit_groups(kReplicatedCode).empty();
  }

  // A member that a writer has skipped reports its missing unit only after its next comparison.
  Future<RedundancyReport> check_redundancy() override {
    Assessment assessment = co_await assess_fleet();
    if (assessment.is_provisional) {
      COUNT_PROBE("stripe_placement.health_confirmed");
      co_await loop_.sleep_for(ComparisonTracker::kMinReportDelay);
      assessment = co_await assess_fleet();
    }
    co_return std::move(assessment.report);
  }

  Future<Result<AbandonedGroupCounts>> reset_destroyed_groups(GroupLoss loss) override {
    Status status = co_await store_.read_current_table();
    CO_RETURN_IF_ERROR(status);
    const std::uint64_t poll_version = get_table().get_version();
    const std::vector<ServerPoll> servers = co_await poll_all_servers(kLossPollTimeout);
    status = co_await store_.read_current_table();
    CO_RETURN_IF_ERROR(status);
    if (std::ranges::none_of(servers, [](const auto& server) { return server.error.is_ok(); })) {
      co_return make_error(ErrorCode::kUnavailable,
                           "this manager reaches no storage node; start the replacements first");
    }
    TableChanges changes = make_changes();
    changes.comparisons.push_back(loss.allocator_comparison);
    const AbandonedGroupCounts counts = plan_abandonment(servers, loss.destroyed_nodes, changes);
    if (counts.get_total_count() == 0) {
      changes.drives.clear();
    }
    abandon_former_contents(servers, loss.destroyed_nodes, changes);
    // The poll says nothing about a drive that has appeared or returned meanwhile.
    for (const DriveChange& change : changes.drives) {
      if (change.drive.version() > poll_version) {
        co_return make_error(ErrorCode::kConflict, "drive {:016x} has changed during the poll",
                             change.drive.id());
      }
    }
    if (loss.is_accepted && !changes.drives.empty()) {
      status = co_await store_.commit_changes(std::move(changes), store_.get_revision());
      CO_RETURN_IF_ERROR(status);
      spdlog::warn("an operator abandoned the nodes {}: lost_group_count={} blocked_group_count={}",
                   fmt::join(loss.destroyed_nodes, ","), counts.lost_count, counts.blocked_count);
    }
    co_return counts;
  }

  std::uint32_t count_groups_on_node(const std::string& node_name) const override {
    return static_cast<std::uint32_t>(list_groups_on_node(node_name).size());
  }

  std::uint32_t count_copying_groups_on_node(const std::string& node_name) const override {
    const auto is_changing = [](const Member& member) {
      return member.state() != Member::IN_SYNC && member.state() != Member::EVICTED;
    };
    return static_cast<std::uint32_t>(
        std::ranges::count_if(list_groups_on_node(node_name), [&](GroupId group_id) {
          const proto::StripeGroup& group = *get_table().find_group(group_id);
          return group.state() != proto::StripeGroup::CLOSED &&
                 std::ranges::any_of(group.members(), is_changing);
        }));
  }

  std::uint32_t count_closed_groups_on_node(const std::string& node_name) const override {
    return static_cast<std::uint32_t>(
        std::ranges::count_if(list_groups_on_node(node_name), [&](GroupId group_id) {
          return get_table().find_group(group_id)->state() == proto::StripeGroup::CLOSED;
        }));
  }

  Result<GroupId> choose_root_group() override {
    const std::vector<GroupId>& group_ids = get_table().list_root_groups();
    const std::uint64_t offset = loop_.generate_random() >> 1;
    GroupId best_id{};
    std::ptrdiff_t best_count = 0;
    for (std::size_t index = 0; index < group_ids.size() && best_count < kRootReplicaCount;
         ++index) {
      const GroupId group_id = group_ids[(offset + index) % group_ids.size()];
      const int count = count_working_root_racks(get_table(), group_id);
      if (count > best_count) {
        best_count = count;
        best_id = group_id;
      }
    }
    if (best_count < kMinInSyncRootReplicaCount) {
      return make_error(ErrorCode::kUnavailable,
                        "no root group has two replicas in sync; see `twinblk status`");
    }
    return best_id;
  }

  Future<Result<std::vector<DriveDescription>>> describe_drives() override {
    const Status status = co_await store_.read_current_table();
    CO_RETURN_IF_ERROR(status);
    const std::vector<ServerPoll> servers = co_await poll_all_servers(kReportTimeout);
    const FleetView view(get_table(), servers, /*includes_new_drives=*/false);
    std::vector<DriveDescription> drives;
    for (const DriveView& drive : view.get_drives()) {
      drives.push_back(
          {drive.record, describe_drive_state(drive), drive.error,
           drive.report != nullptr ? drive.report->status : proto::DriveStatus(),
           static_cast<std::uint32_t>(list_dependent_groups(get_table(), drive.get_id()).size())});
      if (drive.report != nullptr) {
        drives.back().drive.set_size_bytes(drive.report->status.size_bytes());
      }
    }
    co_return drives;
  }

  Future<Status> set_drive_flags(std::string node_name, DriveId drive_id, bool is_draining,
                                 bool is_removed) override {
    const Status status = co_await store_.read_current_table();
    CO_RETURN_IF_ERROR(status);
    const proto::Drive* stored = get_table().find_drive(drive_id);
    // A lost drive's entry is deleted once it is rebuilt, so only the header can keep its flags.
    std::optional<proto::Drive> deleted =
        find_deleted_drive(get_table().get_header(), to_integer(drive_id));
    if (stored == nullptr && deleted && (is_draining || deleted->is_draining())) {
      // A drain does not end a removal.
      is_removed = is_removed || (is_draining && deleted->is_removed());
      if (deleted->is_draining() == is_draining && deleted->is_removed() == is_removed) {
        co_return Status();
      }
      deleted->set_is_draining(is_draining);
      deleted->set_is_removed(is_removed);
      TableChanges changes = make_changes();
      changes.deleted_drive_flags = std::move(deleted);
      co_return co_await store_.commit_changes(std::move(changes), store_.get_revision());
    }
    if (stored == nullptr || stored->node_name() != node_name) {
      co_return make_error(ErrorCode::kNotFound,
                           "storage node {} has no drive {:016x}; `twinblk drive list` lists them",
                           node_name, to_integer(drive_id));
    }
    if (stored->is_draining() == is_draining && stored->is_removed() == is_removed) {
      co_return Status();
    }
    TableChanges changes = make_changes();
    proto::Drive& drive = changes.drives.emplace_back(DriveChange{*stored}).drive;
    drive.set_is_draining(is_draining);
    drive.set_is_removed(is_removed);
    co_return co_await store_.commit_changes(std::move(changes), store_.get_revision());
  }

 private:
  struct Assessment {
    RedundancyReport report;
    bool is_provisional = false;  // The level is kOk, but some members store different stripes.
  };

  Future<Assessment> assess_fleet() {
    const Status status =
        co_await limit_duration(loop_, kReportTimeout, store_.read_current_table());
    Assessment assessment;
    RedundancyReport& report = assessment.report;
    if (status.get_code() == ErrorCode::kFailedPrecondition) {
      report.problems.emplace_back(status.get_message());
      co_return assessment;
    }
    const std::vector<ServerPoll> servers = co_await poll_all_servers(kReportTimeout);
    const FleetView view(get_table(), servers, /*includes_new_drives=*/true);
    report = assess_groups(get_table(), view, servers);
    if (!status.is_ok()) {
      report.level = std::max(report.level, RedundancyLevel::kDegraded);
      report.problems.push_back(fmt::format("cannot read the group table: {}", status));
    }
    if (const std::size_t count = get_table().list_closed_groups().size(); count > 0) {
      report.warnings.push_back(fmt::format(
          "{} groups are too wide for the nodes that remain after the drain; their stripes are "
          "rewritten while the backend is under 85% full",
          count));
    }
    if (const auto& space = control_loop_.get_space(); space && space->host_share_bytes() == 0) {
      report_full_cluster(view, report);
    }
    const auto differences = comparisons_.record_poll(get_table(), view, loop_.get_time());
    if (report.level == RedundancyLevel::kOk && differences.uncompared_count > 0) {
      report.level = RedundancyLevel::kDegraded;
      report.problems.push_back(
          fmt::format("{} groups may lack units; their drives have not compared them yet",
                      differences.uncompared_count));
    }
    assessment.is_provisional = report.level == RedundancyLevel::kOk && differences.new_count > 0;
    co_return assessment;
  }

  // Changes that change nothing yet.
  TableChanges make_changes() const { return {.usual_code = get_table().get_usual_code()}; }

  Future<std::vector<ServerPoll>> poll_all_servers(Duration timeout) {
    return poll_servers(rpc_client_, list_servers(get_inventory_().storage_nodes, get_table()),
                        /*previous_polls=*/{}, timeout);
  }

  Future<Result<Message<proto::GroupTableUpdate>>> serve_table(
      proto::GetGroupTableRequest request) {
    Status status;
    // The control loop keeps the table current for the other requests.
    if (request.is_linearizable() || request.known_version() > get_table().get_version() ||
        request.page_version() > get_table().get_version()) {
      status = co_await store_.read_current_table();
    }
    status = status.is_ok() ? store_.check_completeness() : status;
    if (!status.is_ok()) {
      co_return make_error(ErrorCode::kUnavailable, "cannot read the group table: {}", status);
    }
    Message<proto::GroupTableUpdate> response{get_table().make_update(request)};
    if (const auto& space = control_loop_.get_space(); space && response.body.page_version() == 0) {
      if (request.includes_available_bytes()) {
        *response.body.mutable_space() = *space;
      }
      response.body.mutable_space()->set_host_share_bytes(space->host_share_bytes());
      response.body.mutable_space()->set_garbage_allowance(space->garbage_allowance());
      response.body.mutable_space()->set_max_garbage_allowance(space->max_garbage_allowance());
      response.body.mutable_space()->set_is_exhausted(space->is_exhausted());
    }
    co_return response;
  }

  std::set<GroupId> list_groups_on_node(const std::string& node_name) const {
    std::set<GroupId> group_ids;
    for (const auto& [drive_id, drive] : get_table().get_drives()) {
      if (drive.node_name() == node_name) {
        group_ids.merge(list_dependent_groups(get_table(), drive_id));
      }
    }
    return group_ids;
  }

  // A lease holder then stops waiting for a root that these drives have lost by a rollback.
  void abandon_former_contents(const std::vector<ServerPoll>& servers,
                               const std::set<std::string>& node_names,
                               TableChanges& changes) const {
    FleetView view(get_table(), servers, /*includes_new_drives=*/false);
    for (const DriveView& drive : view.get_drives()) {
      if (drive.report != nullptr && node_names.contains(drive.record.node_name())) {
        proto::Drive record = *get_table().find_drive(DriveId{drive.record.id()});
        record.set_abandonment_count(record.abandonment_count() + 1);
        changes.drives.push_back({std::move(record)});
      }
    }
  }

  // Marks the silent drives of `node_names`, and counts the groups that cannot be repaired without
  // them, even if every other drive returns.
  AbandonedGroupCounts plan_abandonment(const std::vector<ServerPoll>& servers,
                                        const std::set<std::string>& node_names,
                                        TableChanges& changes) const {
    FleetView view(get_table(), servers, /*includes_new_drives=*/false);
    const DriveReport returned_drive{.groups =
                                         std::make_shared<const std::vector<proto::GroupStatus>>()};
    for (DriveView& drive : view.get_drives()) {
      if (drive.report != nullptr || drive.record.is_abandoned()) {
        continue;
      }
      if (node_names.contains(drive.record.node_name()) || drive.record.node_name().empty()) {
        drive.record.set_is_abandoned(true);
        drive.record.set_is_suspended(true);
        changes.drives.push_back({drive.record});
      } else {
        drive.report = &returned_drive;
      }
    }
    AbandonedGroupCounts counts;
    std::set<GroupId> group_ids;
    for (const DriveChange& change : changes.drives) {
      for (const GroupId group_id : get_table().list_groups_of_drive(DriveId{change.drive.id()})) {
        const proto::StripeGroup& group = *get_table().find_group(group_id);
        if (group_ids.insert(group_id).second &&
            (depends_on_unreachable_drives(group, view) || has_lost_units(group, view))) {
          ++(is_unreadable_group(group, view) ? counts.lost_count : counts.blocked_count);
        }
      }
    }
    return counts;
  }

  EventLoop& loop_;
  RpcClient& rpc_client_;
  std::function<ClusterInventory()> get_inventory_;
  TableStore store_;
  ComparisonTracker comparisons_;
  ControlLoop control_loop_;
};

}  // namespace

std::unique_ptr<GroupController> start_group_controller(
    EventLoop& loop, MetadataStore& store, RpcClient& rpc_client, RpcServer& rpc_server,
    std::function<ClusterInventory()> get_inventory, ControllerOptions options) {
  return std::make_unique<ActiveController>(loop, store, rpc_client, rpc_server,
                                            std::move(get_inventory), options);
}

}  // namespace twinblk::stripe
