#pragma once

// The membership rules of one unit group. They perform no I/O.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>

#include "manager/placement/drive_selector.h"
#include "manager/placement/fleet_view.h"

namespace twinblk::stripe {

struct UnitGroupEnvironment {
  const FleetView& view;
  // The drives that store units of the group and are no members of it.
  std::span<const DriveView* const> unlisted_drives;
  // Returns a candidate that passes the filter to replace `replaced`, or null.
  absl::FunctionRef<const DriveView*(const DriveView& replaced, DriveFilter)> choose_drive;
};

// Returns the group's next version, or nothing if it needs no change.
std::optional<proto::StripeGroup> plan_unit_group(const proto::StripeGroup& group,
                                                  const UnitGroupEnvironment& environment);

// True if every active member is reachable and has all units of the group's current version.
bool has_all_units(const proto::StripeGroup& group, const FleetView& view);

// True if `drive` is no member, stores nothing of the group, and may take the active member's
// index.
bool can_replace_member(const proto::StripeGroup& group, const FleetView& view,
                        std::uint64_t member_drive_id, const DriveView& drive);

// Makes the member OUTGOING, and the other drive JOINING at its index.
void replace_member(proto::StripeGroup& group, std::uint64_t member_drive_id,
                    std::uint64_t drive_id);

}  // namespace twinblk::stripe
