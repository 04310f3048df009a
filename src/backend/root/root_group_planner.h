#pragma once

// The membership rules of root groups. They perform no I/O.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "backend/api/types.h"
#include "backend/root/root_racks.h"
#include "proto/stripe_placement.pb.h"

namespace twinblk::stripe {

// What a manager knows about one drive and its replica of one group.
struct RootMemberObservation {
  // From the latest poll. Zero if that failed or the drive reported an error.
  std::uint64_t session_id = 0;
  // The GroupStatus of the same poll. The version is zero if it had none.
  std::uint64_t group_version = 0;
  bool is_caught_up = false;

  bool is_suspended = false;
  // It is drained, removed, badly placed, or has been suspended for too long.
  bool needs_replacement = false;
  // An operator has declared it destroyed, and accepts that the others may be rolled back.
  bool is_abandoned = false;
  // Its server runs with a new drive instead. A failed or unmounted drive is not replaced.
  bool is_replaced = false;
  // From the GroupStatus too.
  bool is_merging = false;
  std::string_view rack;  // Empty if it is not known.
};

struct RootGroupEnvironment {
  absl::FunctionRef<RootMemberObservation(DriveId)> observe_drive;
  // Returns a working drive that is no member of the group or an outgoing one, in another rack than
  // each of `kept_drive_ids`, or nothing.
  absl::FunctionRef<std::optional<DriveId>(const std::vector<DriveId>& kept_drive_ids)>
      choose_drive;
  // The drives that store roots of the group and are no members of it. choose_drive omits them.
  std::vector<DriveId> unlisted_drives;
};

// The first version of a group on kRootReplicaCount drives.
proto::StripeGroup create_root_group(
    GroupId group_id, const std::vector<DriveId>& drive_ids,
    absl::FunctionRef<RootMemberObservation(DriveId)> observe_drive);

// Returns the group's next version, or nothing if it needs no change. The caller stores it only if
// `group` is still the current version.
std::optional<proto::StripeGroup> plan_root_group(const proto::StripeGroup& group,
                                                  const RootGroupEnvironment& environment);

// True if members in kRootReplicaCount racks are in sync, running and caught up, and each has
// merged the roots of all others.
bool is_root_group_healthy(const proto::StripeGroup& group,
                           absl::FunctionRef<RootMemberObservation(DriveId)> observe_drive);

}  // namespace twinblk::stripe
