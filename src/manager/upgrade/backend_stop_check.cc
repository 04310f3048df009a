#include "manager/upgrade/backend_stop_check.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "backend/root/root_racks.h"
#include "manager/placement/fleet_view.h"

namespace twinblk {
namespace {

using Group = proto::StripeGroup;
using Member = proto::GroupMember;

constexpr Duration kPollTimeout = std::chrono::seconds(1);
constexpr std::size_t kMaxListedNodeCount = 10;

class GroupAssessor {
 public:
  GroupAssessor(const stripe::FleetView& view, const std::set<std::string>& stopping_nodes)
      : view_(view), stopping_nodes_(stopping_nodes) {}

  void assess_group(const Group& group, bool is_uncompared) {
    const auto is_stopping = [this](const Member& member) {
      return member.state() != Member::EVICTED && member.state() != Member::RELEASED &&
             stopping_nodes_.contains(view_.get_drive(member.drive_id()).record.node_name());
    };
    if (group.state() == Group::RETIRED || std::ranges::none_of(group.members(), is_stopping)) {
      return;
    }
    const auto is_remaining = [&](const Member& member) {
      return !is_stopping(member) && is_complete(group, member);
    };
    if (group.kind() == Group::ROOTS
            ? stripe::count_root_racks(group.members(), is_remaining,
                                       [this](const Member& member) {
                                         return view_.get_rack(member);
                                       }) >= stripe::kMinInSyncRootReplicaCount
            // Each unit index has at most one member that is in sync.
            : std::ranges::count_if(group.members(), is_remaining) > group.data_count()) {
      uncompared_count_ += is_uncompared ? 1 : 0;
      return;
    }
    ++(group.kind() == Group::ROOTS ? root_group_count_ : unit_group_count_);
    for (const Member& member : group.members()) {
      if (!is_stopping(member) && !is_complete(group, member)) {
        incomplete_nodes_.insert(view_.get_drive(member.drive_id()).record.node_name());
      }
    }
  }

  std::vector<std::string> list_blockers() const {
    std::vector<std::string> blockers;
    const std::string cause =
        incomplete_nodes_.empty()
            ? "; stop fewer storage nodes at once"
            : fmt::format(
                  ", because drives of {} are down, failed or catching up",
                  fmt::join(incomplete_nodes_ | std::views::take(kMaxListedNodeCount), ", "));
    if (unit_group_count_ > 0) {
      blockers.push_back(fmt::format("{} groups would not stay readable after one more failure{}",
                                     unit_group_count_, cause));
    }
    if (root_group_count_ > 0) {
      blockers.push_back(fmt::format("{} groups would have their roots in fewer than two racks{}",
                                     root_group_count_, cause));
    }
    if (uncompared_count_ > 0) {
      blockers.push_back(fmt::format(
          "{} groups may lack units; their drives have not compared them yet", uncompared_count_));
    }
    return blockers;
  }

 private:
  bool is_complete(const Group& group, const Member& member) const {
    const stripe::DriveView& drive = view_.get_drive(member.drive_id());
    if (member.state() != Member::IN_SYNC || drive.report == nullptr ||
        drive.record.is_suspended() || drive.server->is_stopping || !drive.has_all_units(group)) {
      return false;
    }
    return group.kind() != Group::ROOTS ||
           (member.session_id() == drive.report->status.session_id() &&
            !drive.get_group_status(group).is_merging());
  }

  const stripe::FleetView& view_;
  const std::set<std::string>& stopping_nodes_;
  int unit_group_count_ = 0;
  int root_group_count_ = 0;
  int uncompared_count_ = 0;
  std::set<std::string> incomplete_nodes_;
};

}  // namespace

Future<Result<std::vector<std::string>>> list_backend_stop_blockers(
    AdminServices& services, stripe::ComparisonTracker& comparisons,
    const std::set<std::string>& stopping_nodes) {
  ManagerContext& context = services.context;
  const std::vector<stripe::ServerPoll> no_previous_polls;
  for (bool is_first_poll = true;; is_first_poll = false) {
    const Status status = co_await services.placement.read_current_table();
    CO_RETURN_IF_ERROR(status);
    const std::vector<stripe::ServerPoll> servers = co_await stripe::poll_servers(
        context.rpc_client,
        stripe::list_servers(context.cache.list_storage_nodes(), services.placement.get_table()),
        no_previous_polls, kPollTimeout);
    // A member whose report has another version of its group than this table is not complete.
    const stripe::GroupTable& table = services.placement.get_table();
    const stripe::FleetView view(table, servers, /*includes_new_drives=*/false);
    const auto differences = comparisons.record_poll(table, view, context.loop.get_time());
    GroupAssessor assessor(view, stopping_nodes);
    for (const auto& [group_id, group] : table.get_groups()) {
      assessor.assess_group(group, differences.uncompared_group_ids.contains(group.id()));
    }
    std::vector<std::string> blockers = assessor.list_blockers();
    if (!blockers.empty() || differences.new_count == 0 || !is_first_poll) {
      co_return std::move(blockers);
    }
    // A write in progress looks like a missing unit, but does not last.
    co_await context.loop.sleep_for(stripe::ComparisonTracker::kMinReportDelay);
  }
}

}  // namespace twinblk
