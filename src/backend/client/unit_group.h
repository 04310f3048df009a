#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "backend/api/group_directory.h"
#include "backend/client/erasure_code.h"

namespace twinblk::stripe {

// A set of unit indexes, one bit each.
using UnitMask = std::uint32_t;

inline constexpr std::size_t kMaxMemberCount = 64;

struct UnitLocation {
  DriveId drive_id{};
  std::uint32_t unit_index = 0;
  proto::GroupMember::State state = proto::GroupMember::IN_SYNC;
};

// A validated copy of one version of a unit group.
struct UnitGroup {
  GroupId id{};
  std::uint64_t version = 0;
  ErasureCode code;
  // The current member of each unit index, in order, and then the outgoing members.
  absl::InlinedVector<UnitLocation, kMaxDataCount + kMaxParityCount + 1> members;
  bool has_dropped_drive = false;  // See StripeGroup.dropped_drive_ids.

  UnitMask get_full_mask() const { return (1U << code.get_unit_count()) - 1; }
  std::span<const UnitLocation> get_current_members() const {
    return {members.data(), code.get_unit_count()};
  }
  const UnitLocation* find_member(DriveId drive_id) const;
};

// Fails with kUnavailable if the directory lacks the group or one of its drives.
Result<UnitGroup> load_unit_group(const GroupDirectory& groups, GroupId group_id);

// Decides whether units of one group are enough for a commit (B2).
class DurabilityRule {
 public:
  // `group` is the result of load_unit_group(), without a suspension since.
  DurabilityRule(const GroupDirectory& groups, const UnitGroup& group);

  // True if `units` can still be decoded after the loss of any one rack. In a cluster with too few
  // racks for that, the failure domain is a server, and with too few servers a drive.
  bool is_satisfied_by(UnitMask units) const;

 private:
  std::uint32_t data_count_;
  absl::InlinedVector<UnitMask, kMaxDataCount + kMaxParityCount> failure_domains_;
};

}  // namespace twinblk::stripe
