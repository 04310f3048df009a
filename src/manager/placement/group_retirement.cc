#include "manager/placement/group_retirement.h"

#include <algorithm>

#include "manager/placement/cluster_space.h"
#include "manager/placement/drive_selector.h"

namespace twinblk::stripe {
namespace {

using Group = proto::StripeGroup;

bool has_member(const Group& group, const FleetView& view, DriveFilter is_match) {
  return std::ranges::any_of(group.members(), [&](const proto::GroupMember& member) {
    return is_match(view.get_drive(member.drive_id()));
  });
}

// A member that has caught up under the closed version has seen every write of the older ones.
bool has_caught_up(const Group& group, const FleetView& view) {
  return count_reachable_units(group, view) >= group.data_count() &&
         !has_member(group, view, [&](const DriveView& drive) {
           return drive.report != nullptr &&
                  is_active_member(*find_member(group, drive.get_id())) &&
                  !drive.has_all_units(group);
         });
}

}  // namespace

Group::State plan_group_state(const Group& group, const FleetView& view) {
  const auto stores_units = [&](const DriveView& drive) {
    return drive.get_group_status(group).stored_bytes() > 0;
  };
  if (group.state() == Group::RETIRED) {
    // Its members may have been rolled back when it seemed empty.
    return has_member(group, view, stores_units) ? Group::CLOSED : Group::RETIRED;
  }
  const auto stays = [](const DriveView& drive) { return !drive.is_leaving(); };
  if (!has_member(group, view, std::not_fn(stays)) ||
      can_place_group(view, get_code(group), stays) ||
      !can_place_group(view, kReplicatedCode, stays)) {
    return Group::OPEN;
  }
  if (group.state() == Group::OPEN &&
      !can_hold_recoded_data(view, get_code(group), choose_usual_code(view))) {
    return Group::OPEN;
  }
  const bool is_empty = group.state() == Group::CLOSED && !has_member(group, view, stores_units) &&
                        has_caught_up(group, view);
  return is_empty ? Group::RETIRED : Group::CLOSED;
}

}  // namespace twinblk::stripe
