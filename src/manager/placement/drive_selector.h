#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <set>
#include <tuple>
#include <vector>

#include "manager/placement/fleet_view.h"

namespace twinblk::stripe {

using RandomGenerator = absl::FunctionRef<std::uint64_t()>;
using DriveFilter = absl::FunctionRef<bool(const DriveView&)>;

// Orders the candidate drives by their memberships in one class of groups, relative to their size.
// Ties are random, so that each drive shares its groups with many others.
class DriveSelector {
 public:
  // `group_counts` has an element for each drive of `view`. The arguments outlive the object.
  DriveSelector(const FleetView& view, std::vector<std::uint32_t> group_counts,
                RandomGenerator generate_random);

  // Returns the least loaded candidate that passes the filter, or null.
  const DriveView* find_drive(DriveFilter is_acceptable) const;
  // Returns the members of a new group in a random order, or no drive if the racks allow none.
  std::vector<const DriveView*> find_group_drives(ErasureCode code,
                                                  DriveFilter is_acceptable) const;
  // The least loaded candidates that have clearly less than their share.
  std::vector<const DriveView*> list_underloaded_drives(std::size_t max_count) const;

  // The drive's groups for each byte, if it had `extra_count` more.
  double get_load(const DriveView& drive, int extra_count) const;
  void change_group_count(const DriveView& drive, int change);

 private:
  using Position = std::tuple<double, std::uint64_t, std::size_t>;

  void insert_position(std::size_t index);

  const FleetView& view_;
  std::vector<std::uint32_t> group_counts_;
  RandomGenerator generate_random_;
  std::vector<Position> positions_;
  std::set<Position> order_;
};

// True if the drives that pass the filter can hold a group of `code`.
bool can_place_group(const FleetView& view, ErasureCode code, DriveFilter is_acceptable);

// The widest of replicas, 3+3 and 8+3 that the drives which stay can hold.
ErasureCode choose_usual_code(const FleetView& view);

}  // namespace twinblk::stripe
