#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "backend/api/server_context.h"
#include "backend/client/unit_group.h"

namespace twinblk::stripe {

// A set of indexes into UnitGroup::members, one bit each.
using MemberMask = std::uint64_t;

// The unit indexes of `members`.
UnitMask get_member_units(const UnitGroup& group, MemberMask members);

// True if every completed write has a unit on one of `members`. Such a write has more than
// data_count units (B2), and each may be on any member with its index. So if `members` have
// persisted the group's version, no write of an older version completes unseen either (I16).
bool covers_completed_writes(const UnitGroup& group, MemberMask members);

// A stripe of which one member has no intact unit.
struct MissingUnit {
  std::uint32_t stripe_page_count = 0;
  MemberMask sources = 0;  // The members with an intact unit.
  MemberMask damaged_sources = 0;
  MemberMask holders = 0;  // The members with any unit, even one of another index.
  // The member stores a unit that is damaged, or is intact and has another index than its own.
  bool is_damaged = false;
  bool has_other_index = false;

  bool is_unusable() const { return is_damaged || has_other_index; }
};

// One member's comparison with the others. They are listed over time, not at one instant.
struct GroupListing {
  MemberMask listed_members = 0;
  std::map<StripeId, MissingUnit> missing_units;
  std::vector<std::uint64_t> digests;  // By member: GroupSummary.digest of what it listed.
  std::uint64_t entry_count = 0;
};

// Merges the listings of `members`, which include `own_index`, with one page of each in memory.
// Each first persists the group's version. It fails only if the member `own_index` does.
Future<Result<GroupListing>> list_group(ServerContext& context, UnitGroup group,
                                        std::size_t own_index, MemberMask members);

}  // namespace twinblk::stripe
