#include "manager/placement/control_loop.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/probe.h"
#include "manager/placement/group_planner.h"
#include "manager/placement/table_recovery.h"
#include "proto/control.pb.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxPollPeriod = 1s;
constexpr Duration kMaxPollTimeout = 2s;
constexpr Duration kFetchTimeout = 5s;
// After a change, the next this many polls follow at a shorter interval.
constexpr int kFastPollCount = 4;
// New drives wait until no other has appeared for this long, which avoids narrow groups and moves.
constexpr Duration kDiscoveryDelay = 300ms;
constexpr Duration kMaxDiscoveryDelay = 3s;
constexpr Duration kMaxPlanInterval = 5s;  // Free space changes without changing the digest.
// Computing the free space takes about 20 microseconds for each drive.
constexpr Duration kSpaceDelayPerDrive = 500us;
constexpr std::size_t kWitnessCount = 3;

void add_drive_changes(const GroupTable& table, const FleetView& view, TableChanges& changes) {
  for (const DriveView& drive : view.get_drives()) {
    const proto::Drive& record = drive.record;
    const proto::Drive* stored = table.find_drive(drive.get_id());
    if (stored != nullptr && stored->SerializeAsString() == record.SerializeAsString()) {
      continue;
    }
    DriveChange& change = changes.drives.emplace_back(DriveChange{record});
    if (drive.report != nullptr && (stored == nullptr || stored->address() != record.address() ||
                                    stored->node_name() != record.node_name())) {
      change.node_revision = drive.server->node_revision;
    }
    if (record.is_suspended() && stored != nullptr && !stored->is_suspended()) {
      spdlog::warn("suspending drive {:016x} of storage node {}: it {}", record.id(),
                   record.node_name(), drive.report != nullptr ? "is slow" : drive.error);
    }
  }
}

// A drive that returns is discovered again. One that an operator has removed from a running node
// keeps its entry, so that it stays unused. So does an unmounted one, for its mount point, and one
// that reads wait for, so that an operator can remove it.
void add_drive_deletions(const GroupTable& table, const FleetView& view, TableChanges& changes) {
  const auto is_awaited = [&table](const DriveView& drive) {
    return drive.may_return() && std::ranges::any_of(table.get_groups(), [&](const auto& entry) {
             return std::ranges::count(entry.second.dropped_drive_ids(), drive.record.id()) > 0;
           });
  };
  for (const DriveView& drive : view.get_drives()) {
    const bool is_gone = (drive.server != nullptr && drive.server->is_removed) ||
                         (drive.is_overdue && (drive.server == nullptr || drive.is_absent));
    if (is_gone && !drive.is_new && !drive.is_unmounted &&
        table.list_groups_of_drive(drive.get_id()).empty() && !is_awaited(drive)) {
      changes.deleted_drive_ids.push_back(drive.get_id());
      std::erase_if(changes.drives, [&](const DriveChange& change) {
        return change.drive.id() == drive.record.id();
      });
    }
  }
}

// Returns nothing if a server's digest is missing, so that its reports always count as changed.
std::optional<std::uint64_t> compute_input_digest(const FleetView& view, Revision revision) {
  std::uint64_t digest = absl::HashOf(revision);
  for (const DriveView& drive : view.get_drives()) {
    if (drive.report != nullptr && drive.report->status.groups_digest() == 0) {
      return std::nullopt;
    }
    digest =
        absl::HashOf(digest, drive.report != nullptr ? drive.report->status.groups_digest() : 0,
                     drive.is_absent, drive.is_overdue, drive.is_leaving(), drive.is_removed());
  }
  return digest;
}

}  // namespace

ControlLoop::ControlLoop(EventLoop& loop, TableStore& store, RpcClient& rpc_client,
                         const std::function<ClusterInventory()>& get_inventory,
                         ControllerOptions options)
    : loop_(loop),
      store_(store),
      rpc_client_(rpc_client),
      get_inventory_(get_inventory),
      options_(options),
      poll_period_(std::min(options.eviction_delay, kMaxPollPeriod)),
      monitor_(options) {
  task_ = run_rounds();
}

Future<> ControlLoop::run_rounds() {
  // The owner's inventory may not be constructed yet.
  co_await loop_.yield();
  int fast_poll_count = 0;
  bool had_suspects = false;
  ErrorCode last_error_code = ErrorCode::kOk;
  while (true) {
    const Result<bool> has_changed = co_await run_round();
    const ErrorCode code = has_changed.get_status().get_code();
    if (std::exchange(last_error_code, code) != code && code != ErrorCode::kOk &&
        code != ErrorCode::kConflict) {
      spdlog::warn("cannot update the group table: {}", has_changed.get_status());
    }
    const bool has_suspects = !list_suspects().empty();
    const bool has_new_suspects = !std::exchange(had_suspects, has_suspects) && has_suspects;
    Duration delay = poll_period_ / 4;
    if (has_new_suspects || (has_changed.is_ok() && *has_changed)) {
      fast_poll_count = kFastPollCount;
      delay = poll_period_ / 100;
    } else if (fast_poll_count > 0 || code == ErrorCode::kConflict ||
               (has_changed.is_ok() && store_.get_table().get_version() == 0)) {
      fast_poll_count = std::max(fast_poll_count - 1, 0);
      delay = poll_period_ / 16;
    }
    co_await loop_.sleep_for(delay);
  }
}

// The servers that failed the latest poll and have a drive that is not suspended.
std::vector<Endpoint> ControlLoop::list_suspects() const {
  std::vector<Endpoint> suspects;
  for (const ServerPoll& server : polls_) {
    if (!server.error.is_ok()) {
      suspects.push_back(server.endpoint);
    }
  }
  if (suspects.empty()) {
    return suspects;
  }
  std::set<std::string_view> trusted_nodes;
  for (const auto& [drive_id, drive] : store_.get_table().get_drives()) {
    if (!drive.is_suspended()) {
      trusted_nodes.insert(drive.node_name());
    }
  }
  std::erase_if(suspects,
                [&](const Endpoint& suspect) { return !trusted_nodes.contains(suspect.name); });
  return suspects;
}

// Servers in different racks that answered the latest poll.
std::vector<Endpoint> ControlLoop::choose_witnesses() {
  std::vector<Endpoint> witnesses;
  std::set<std::string_view> racks;
  const std::size_t offset = loop_.generate_random() % polls_.size();
  for (std::size_t index = 0; index < polls_.size() && witnesses.size() < kWitnessCount; ++index) {
    const ServerPoll& server = polls_[(offset + index) % polls_.size()];
    if (server.error.is_ok() && racks.insert(server.rack).second) {
      witnesses.push_back(server.endpoint);
    }
  }
  return witnesses;
}

Future<> ControlLoop::poll_with_witnesses(std::vector<ServerPoll> servers) {
  const Duration timeout = std::min(options_.eviction_delay / 2, kMaxPollTimeout);
  const std::vector<Endpoint> suspects = list_suspects();
  Future<std::vector<bool>> probe =
      probe_servers(rpc_client_, suspects.empty() ? std::vector<Endpoint>() : choose_witnesses(),
                    suspects, timeout);
  servers = co_await poll_servers(rpc_client_, std::move(servers), polls_, timeout);
  const std::vector<bool> are_reachable = co_await probe;
  std::map<Endpoint, bool> verdicts;
  for (std::size_t index = 0; index < are_reachable.size(); ++index) {
    verdicts[suspects[index]] = are_reachable[index];
  }
  for (ServerPoll& server : servers) {
    if (const auto verdict = verdicts.find(server.endpoint); verdict != verdicts.end()) {
      server.answers_witness = verdict->second;
    }
  }
  polls_ = std::move(servers);
  request_space_through_witnesses();
}

void ControlLoop::request_space_through_witnesses() {
  for (const ServerPoll& server : polls_) {
    if (!server.error.is_ok() && server.answers_witness.value_or(false)) {
      for (const Endpoint& witness : choose_witnesses()) {
        space_requests_.add_task(fetch_space(witness, server.endpoint));
      }
    }
  }
}

Future<> ControlLoop::fetch_space(Endpoint witness, Endpoint server) {
  const CallOptions options{.timeout = kMaxPollTimeout};
  proto::GetDriveSpaceRequest request;
  request.set_node_name(server.name);
  request.set_address(server.address);
  const Result<Message<proto::StripeServerStatus>> response =
      co_await rpc_client_.call<proto::StripeServerStatus>(witness, request, options);
  for (int index = 0; response.is_ok() && index < response->body.drives_size(); ++index) {
    const proto::DriveStatus& status = response->body.drives(index);
    const proto::Drive* drive = store_.get_table().find_drive(DriveId{status.id()});
    if (drive != nullptr && drive->node_name() == server.name) {
      space_.record_drive(status);
    }
  }
}

bool ControlLoop::should_add_new_drives(std::size_t new_drive_count) {
  const TimePoint now = loop_.get_time();
  if (new_drive_count_ == 0) {
    first_discovery_time_ = now;
  }
  if (std::exchange(new_drive_count_, new_drive_count) < new_drive_count) {
    discovery_time_ = now;
  }
  const bool has_groups = !store_.get_table().get_groups().empty();
  return new_drive_count > 0 && (now >= discovery_time_ + kDiscoveryDelay ||
                                 (has_groups && now >= first_discovery_time_ + kMaxDiscoveryDelay));
}

bool ControlLoop::should_plan_groups(const FleetView& view, const TableChanges& changes) {
  const std::optional<std::uint64_t> digest = compute_input_digest(view, store_.get_revision());
  input_digest_ = digest.value_or(0);
  if (digest == settled_digest_ && changes.drives.empty() && loop_.get_time() < next_plan_time_) {
    return false;
  }
  next_plan_time_ = loop_.get_time() + kMaxPlanInterval;
  return true;
}

Future<Result<bool>> ControlLoop::plan_recovery(const FleetView& view, TableChanges& changes) {
  const Revision revision = store_.get_revision();
  const std::uint64_t version = store_.get_table().get_version();
  RollbackEvidence evidence = find_rollback_evidence(store_.get_table(), view);
  std::uint64_t max_version = std::max(evidence.max_version, store_.get_min_version());
  if (max_version <= version && evidence.sources.empty()) {
    co_return false;
  }
  // Usually another manager has committed since the read.
  const Status status = co_await store_.read_current_table();
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(store_.check_revision(revision));
  std::vector<proto::StripeGroup> groups =
      co_await fetch_stored_groups(rpc_client_, std::move(evidence.sources), kFetchTimeout);
  add_recovered_groups(store_.get_table(), std::move(groups), changes);
  for (const proto::StripeGroup& group : changes.recovered_groups) {
    max_version = std::max(max_version, group.version());
  }
  if (max_version > version) {
    changes.rebuild_version = choose_rebuild_version(max_version);
  }
  co_return changes.rebuild_version != 0 || !changes.recovered_groups.empty();
}

Future<Result<bool>> ControlLoop::run_round() {
  Status status = co_await store_.read_current_table();
  CO_RETURN_IF_ERROR(status);
  const GroupTable& table = store_.get_table();
  const Revision revision = store_.get_revision();
  const TimePoint poll_time = loop_.get_time();
  const ClusterInventory inventory = get_inventory_();
  co_await poll_with_witnesses(list_servers(inventory.storage_nodes, table));
  // A manager that reaches no server is probably cut off itself.
  if (std::ranges::none_of(polls_, [](const ServerPoll& server) { return server.error.is_ok(); })) {
    space_.forget_space();
    co_return false;
  }
  FleetView view(table, polls_, /*includes_new_drives=*/false);
  if (should_add_new_drives(view.get_new_drive_count())) {
    view = FleetView(table, polls_, /*includes_new_drives=*/true);
  }
  monitor_.update_drives(view, poll_time, loop_.get_time());
  TableChanges changes{.usual_code = choose_usual_code(view)};
  if (loop_.get_time() >= next_space_time_) {
    next_space_time_ = loop_.get_time() + kSpaceDelayPerDrive * std::ssize(view.get_drives());
    const bool had_space = space_.get_space().has_value();
    if (!had_space) {
      space_.update_space(table, view, inventory.host_count, inventory.volume_count);
    }
    const std::optional<std::uint64_t> waiting_bytes =
        options_.estimate_waiting_bytes ? options_.estimate_waiting_bytes(space_.is_space_scarce())
                                        : 0;
    if (had_space || waiting_bytes) {
      space_.update_space(table, view, inventory.host_count, inventory.volume_count,
                          waiting_bytes.value_or(0));
    } else {
      // The first shares of a nearly full cluster would give away the space of that data.
      space_.forget_space();
    }
  }
  CO_RETURN_IF_ERROR(store_.check_revision(revision));
  add_drive_changes(table, view, changes);
  if (!should_plan_groups(view, changes)) {
    co_return false;
  }
  const Result<bool> is_recovery = co_await plan_recovery(view, changes);
  CO_RETURN_IF_ERROR(is_recovery);
  CO_RETURN_IF_ERROR(store_.check_revision(revision));
  if (!*is_recovery) {
    changes.groups = plan_groups(table, view, changes.usual_code, options_,
                                 [this] { return loop_.generate_random(); });
    add_drive_deletions(table, view, changes);
    const proto::GroupTableHeader& header = table.get_header();
    const ErasureCode stored_code{header.usual_data_count(), header.usual_parity_count()};
    // The first transaction marks etcd as that of a cluster with data, so it waits for a group.
    if (table.get_version() == 0
            ? changes.groups.empty()
            : changes.count_entries() == 0 && changes.usual_code == stored_code) {
      settled_digest_ = input_digest_;
      co_return false;
    }
  }
  std::vector<GroupId> changed_group_ids;
  changed_group_ids.reserve(changes.groups.size());
  for (const proto::StripeGroup& group : changes.groups) {
    changed_group_ids.emplace_back(GroupId{group.id()});
  }
  // A drain that began during this round may have found its node empty.
  if (inventory.flag_comparison) {
    changes.comparisons.push_back(*inventory.flag_comparison);
  }
  status = co_await store_.commit_changes(std::move(changes), revision);
  CO_RETURN_IF_ERROR(status);
  if (*is_recovery) {
    COUNT_PROBE("stripe_placement.table_recovered");
    spdlog::warn("rebuilt the group table from the storage nodes at version={}",
                 table.get_version());
  }
  request_refreshes(changed_group_ids);
  co_return true;
}

// The servers' own polls would take up to a second.
void ControlLoop::request_refreshes(const std::vector<GroupId>& changed_group_ids) {
  const GroupTable& table = store_.get_table();
  std::set<Endpoint> servers;
  for (const GroupId group_id : changed_group_ids) {
    const proto::StripeGroup* group = table.find_group(group_id);
    for (int index = 0; group != nullptr && index < group->members_size(); ++index) {
      const proto::Drive& drive = *table.find_drive(DriveId{group->members(index).drive_id()});
      if (!drive.is_suspended()) {
        servers.insert({drive.node_name(), drive.address()});
      }
    }
  }
  for (const Endpoint& server : servers) {
    refresh_requests_.add_task(request_refresh(server));
  }
}

Future<> ControlLoop::request_refresh(Endpoint server) {
  const CallOptions options{.timeout = poll_period_};
  const proto::RefreshGroupTableRequest request;
  static_cast<void>(co_await rpc_client_.call<proto::EmptyResponse>(server, request, options));
}

}  // namespace twinblk::stripe
