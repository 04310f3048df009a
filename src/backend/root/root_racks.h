#pragma once

// The rule by which the replicas of a root may commit, be evicted and count as healthy. It counts
// racks, not members: during a replacement, two members may share a rack or a server.

#include <functional>
#include <set>
#include <string_view>

#include "backend/api/types.h"
#include "proto/stripe_placement.pb.h"

namespace twinblk::stripe {

// The racks of a healthy group.
inline constexpr int kRootReplicaCount = 3;
// The racks that store a completed commit.
inline constexpr int kMinInSyncRootReplicaCount = 2;

// Returns the number of racks of the `replicas` that pass `is_counted`. `get_rack` returns a view
// or a reference. An empty rack is not known yet, as after a restore, and counts as one of its own:
// such a drive has no address, so it acknowledges nothing.
template <typename Replicas, typename Predicate, typename GetRack>
int count_root_racks(const Replicas& replicas, Predicate is_counted, GetRack get_rack) {
  std::set<std::string_view> racks;
  int count = 0;
  for (const auto& replica : replicas) {
    if (std::invoke(is_counted, replica)) {
      const std::string_view rack = std::invoke(get_rack, replica);
      count += rack.empty() || racks.insert(rack).second ? 1 : 0;
    }
  }
  return count;
}

// The racks of the in-sync members of `group` that pass `is_counted`. `drives` has find_drive().
template <typename Drives, typename Predicate>
int count_in_sync_racks(const proto::StripeGroup& group, const Drives& drives,
                        Predicate is_counted) {
  return count_root_racks(
      group.members(),
      [&](const proto::GroupMember& member) {
        return member.state() == proto::GroupMember::IN_SYNC && is_counted(member);
      },
      [&](const proto::GroupMember& member) {
        const proto::Drive* drive = drives.find_drive(DriveId{member.drive_id()});
        return drive != nullptr ? std::string_view(drive->rack()) : std::string_view();
      });
}

// True if the in-sync members of `group` suffice for a commit.
template <typename Drives>
bool can_commit_roots(const proto::StripeGroup& group, const Drives& drives) {
  return count_in_sync_racks(group, drives, [](const proto::GroupMember&) { return true; }) >=
         kMinInSyncRootReplicaCount;
}

}  // namespace twinblk::stripe
