#include "manager/placement/drive_selector.h"

#include <algorithm>
#include <utility>

namespace twinblk::stripe {
namespace {

constexpr double kUnderloadFraction = 0.75;

}  // namespace

DriveSelector::DriveSelector(const FleetView& view, std::vector<std::uint32_t> group_counts,
                             RandomGenerator generate_random)
    : view_(view),
      group_counts_(std::move(group_counts)),
      generate_random_(generate_random),
      positions_(group_counts_.size()) {
  for (std::size_t index = 0; index < positions_.size(); ++index) {
    insert_position(index);
  }
}

void DriveSelector::insert_position(std::size_t index) {
  if (const DriveView& drive = view_.get_drives()[index]; drive.is_candidate()) {
    positions_[index] = {get_load(drive, 0) + get_load(drive, 1), generate_random_(), index};
    order_.insert(positions_[index]);
  }
}

double DriveSelector::get_load(const DriveView& drive, int extra_count) const {
  return (static_cast<double>(group_counts_[view_.get_index(drive.record.id())]) + extra_count) /
         static_cast<double>(std::max<std::uint64_t>(drive.record.size_bytes(), 1));
}

void DriveSelector::change_group_count(const DriveView& drive, int change) {
  const std::size_t index = view_.get_index(drive.record.id());
  order_.erase(positions_[index]);
  group_counts_[index] += static_cast<std::uint32_t>(change);
  insert_position(index);
}

const DriveView* DriveSelector::find_drive(DriveFilter is_acceptable) const {
  for (const auto& [load, random, index] : order_) {
    if (const DriveView& drive = view_.get_drives()[index]; is_acceptable(drive)) {
      return &drive;
    }
  }
  return nullptr;
}

// Servers lie within racks, so a greedy choice completes the group whenever any choice does.
std::vector<const DriveView*> DriveSelector::find_group_drives(ErasureCode code,
                                                               DriveFilter is_acceptable) const {
  GroupSpread spread(code);
  std::vector<const DriveView*> drives;
  const DriveView* last_drive = find_drive([&](const DriveView& drive) {
    if (spread.can_add_drive(drive) && is_acceptable(drive)) {
      spread.add_drive(drive);
      drives.push_back(&drive);
      std::swap(drives.back(), drives[generate_random_() % drives.size()]);
    }
    return drives.size() == code.get_unit_count();
  });
  return last_drive != nullptr ? drives : std::vector<const DriveView*>();
}

std::vector<const DriveView*> DriveSelector::list_underloaded_drives(std::size_t max_count) const {
  double group_count = 0;
  double size_bytes = 0;
  for (const auto& [load, random, index] : order_) {
    group_count += group_counts_[index];
    size_bytes += static_cast<double>(view_.get_drives()[index].record.size_bytes());
  }
  std::vector<const DriveView*> drives;
  find_drive([&](const DriveView& drive) {
    if (get_load(drive, 0) * size_bytes < kUnderloadFraction * group_count) {
      drives.push_back(&drive);
    }
    return drives.size() == max_count;
  });
  return drives;
}

bool can_place_group(const FleetView& view, ErasureCode code, DriveFilter is_acceptable) {
  GroupSpread spread(code);
  std::uint32_t unit_count = 0;
  for (const DriveView& drive : view.get_drives()) {
    if (is_acceptable(drive) && spread.can_add_drive(drive)) {
      spread.add_drive(drive);
      if (++unit_count == code.get_unit_count()) {
        return true;
      }
    }
  }
  return false;
}

ErasureCode choose_usual_code(const FleetView& view) {
  // A suspension of one second, and one manager's failed poll, do not change the code.
  const auto stays = [](const DriveView& drive) {
    return !drive.needs_replacement() && !drive.is_absent && !drive.record.rack().empty();
  };
  for (const ErasureCode code : {ErasureCode{8, 3}, ErasureCode{3, 3}}) {
    if (can_place_group(view, code, stays)) {
      return code;
    }
  }
  return kReplicatedCode;
}

}  // namespace twinblk::stripe
