#include "metadata/placement/group_space.h"

#include <algorithm>
#include <utility>

namespace twinblk::stripe {
namespace {

// Each division passes space that a group cannot use to the drive's other groups.
constexpr int kDivisionCount = 4;
// Keeps the sum over all groups from overflowing, whatever a drive reports.
constexpr double kMaxGroupUnitBytes = 0x1p46;
// Collection then copies about 16 blocks for each one that it frees.
constexpr double kMinGarbageAllowance = 0.03;

}  // namespace

GroupSpace::GroupSpace(const GroupTable& table, ErasureCode code, SpaceLookup find_free_bytes)
    : data_count_(code.data_count) {
  add_groups(table, code, find_free_bytes, /*includes_suspended_drives=*/false);
  if (groups_.empty()) {
    add_groups(table, code, find_free_bytes, /*includes_suspended_drives=*/true);
  }
  for (int count = 0; count < kDivisionCount; ++count) {
    divide_drives();
  }
}

void GroupSpace::add_groups(const GroupTable& table, ErasureCode code, SpaceLookup find_free_bytes,
                            bool includes_suspended_drives) {
  for (const auto& [drive_id, drive] : table.get_drives()) {
    const std::optional<std::uint64_t> free_bytes = find_free_bytes(drive_id);
    if (free_bytes && (includes_suspended_drives || !drive.is_suspended()) &&
        drive_indexes_.try_emplace(drive_id, drives_.size()).second) {
      drives_.push_back({.free_bytes = *free_bytes});
    }
  }
  for (const GroupId group_id : table.list_unit_groups(code)) {
    GroupEntry group;
    for (const proto::GroupMember& member : table.find_group(group_id)->members()) {
      const auto index = drive_indexes_.find(DriveId{member.drive_id()});
      if (is_active_member(member) && index != drive_indexes_.end()) {
        group.parts.push_back({.drive_index = index->second});
      }
    }
    if (group.parts.size() > code.data_count) {
      for (const Part& part : group.parts) {
        drives_[part.drive_index].group_indexes.push_back(groups_.size());
      }
      groups_.push_back(std::move(group));
    }
  }
}

// A group's fraction is proportional to what it held before. The added byte makes the first
// division even, and lets an empty group notice freed space.
void GroupSpace::divide_drives() {
  std::vector<double> weights(drives_.size());
  for (const GroupEntry& group : groups_) {
    for (const Part& part : group.parts) {
      weights[part.drive_index] += static_cast<double>(group.unit_bytes + 1);
    }
  }
  for (GroupEntry& group : groups_) {
    for (Part& part : group.parts) {
      part.fraction = static_cast<double>(group.unit_bytes + 1) / weights[part.drive_index];
    }
    update_group(group);
  }
}

void GroupSpace::update_group(GroupEntry& group) {
  double unit_bytes = kMaxGroupUnitBytes;
  for (const Part& part : group.parts) {
    unit_bytes = std::min(
        unit_bytes, part.fraction * static_cast<double>(drives_[part.drive_index].free_bytes));
  }
  unit_bytes_ -= group.unit_bytes;
  group.unit_bytes = static_cast<std::uint64_t>(unit_bytes);
  unit_bytes_ += group.unit_bytes;
}

void GroupSpace::set_free_bytes(DriveId drive_id, std::uint64_t free_bytes) {
  const auto index = drive_indexes_.find(drive_id);
  if (index == drive_indexes_.end()) {
    return;
  }
  DriveEntry& drive = drives_[index->second];
  drive.free_bytes = free_bytes;
  for (const std::size_t group_index : drive.group_indexes) {
    update_group(groups_[group_index]);
  }
}

void assign_host_share(proto::ClusterSpace& space, std::uint64_t guest_bytes) {
  const std::uint64_t shared_bytes = guest_bytes - std::min(guest_bytes, space.margin_bytes());
  space.set_host_share_bytes(
      static_cast<std::uint64_t>(space.host_fraction() * static_cast<double>(shared_bytes)));
  space.set_is_exhausted(guest_bytes < space.margin_bytes() / 2);
}

double compute_garbage_allowance(const proto::ClusterSpace& space, std::uint64_t guest_bytes) {
  const double spare_bytes =
      static_cast<double>(guest_bytes) - static_cast<double>(space.margin_bytes());
  return std::clamp(spare_bytes / static_cast<double>(space.garbage_ramp_bytes()),
                    kMinGarbageAllowance, 1.0);
}

}  // namespace twinblk::stripe
