#include "backend/client/unit_group.h"

#include <bit>

namespace twinblk::stripe {

const UnitLocation* UnitGroup::find_member(DriveId drive_id) const {
  const auto member = std::ranges::find(members, drive_id, &UnitLocation::drive_id);
  return member == members.end() ? nullptr : &*member;
}

Result<UnitGroup> load_unit_group(const GroupDirectory& groups, GroupId group_id) {
  const proto::StripeGroup* record = groups.find_group(group_id);
  if (record == nullptr) {
    return make_error(ErrorCode::kUnavailable, "group_id={:x} is unknown", to_integer(group_id));
  }
  UnitGroup group{group_id, record->version(), get_code(*record)};
  RETURN_IF_ERROR(validate_code(group.code));
  group.has_dropped_drive = !record->dropped_drive_ids().empty();
  group.members.resize(group.code.get_unit_count());
  bool is_valid = record->kind() == proto::StripeGroup::UNITS;
  UnitMask current_units = 0;
  for (const proto::GroupMember& member : record->members()) {
    if (member.state() == proto::GroupMember::RELEASED) {
      continue;
    }
    const UnitLocation location{DriveId{member.drive_id()}, member.unit_index(), member.state()};
    if (groups.find_drive(location.drive_id) == nullptr) {
      return make_error(ErrorCode::kUnavailable, "drive_id={:x} of group_id={:x} is unknown",
                        member.drive_id(), to_integer(group_id));
    }
    if (location.unit_index >= group.code.get_unit_count() ||
        group.members.size() == kMaxMemberCount ||
        group.find_member(location.drive_id) != nullptr) {
      is_valid = false;
    } else if (location.state == proto::GroupMember::OUTGOING) {
      group.members.push_back(location);
    } else {
      is_valid &= (current_units >> location.unit_index & 1) == 0;
      current_units |= 1U << location.unit_index;
      group.members[location.unit_index] = location;
    }
  }
  if (!is_valid || current_units != group.get_full_mask()) {
    return make_error(ErrorCode::kCorruption,
                      "group_id={:x} version={} does not have one drive for each unit index",
                      to_integer(group_id), group.version);
  }
  return group;
}

DurabilityRule::DurabilityRule(const GroupDirectory& groups, const UnitGroup& group)
    : data_count_(group.code.data_count) {
  absl::InlinedVector<const proto::Drive*, kMaxDataCount + kMaxParityCount> drives;
  for (const UnitLocation& member : group.get_current_members()) {
    drives.push_back(groups.find_drive(member.drive_id));
  }
  const auto try_domains = [&](auto get_domain) {
    failure_domains_.assign(drives.size(), 0);
    for (std::size_t index = 0; index < drives.size(); ++index) {
      for (std::size_t other = 0; other < drives.size(); ++other) {
        const bool is_shared =
            std::invoke(get_domain, drives[index]) == std::invoke(get_domain, drives[other]);
        failure_domains_[index] |= is_shared ? 1U << other : 0;
      }
    }
    return is_satisfied_by(group.get_full_mask());
  };
  if (!try_domains(&proto::Drive::rack) && !try_domains(&proto::Drive::node_name)) {
    try_domains(&proto::Drive::id);
  }
}

bool DurabilityRule::is_satisfied_by(UnitMask units) const {
  return std::ranges::all_of(failure_domains_, [&](UnitMask domain) {
    return static_cast<std::uint32_t>(std::popcount(units & ~domain)) >= data_count_;
  });
}

}  // namespace twinblk::stripe
