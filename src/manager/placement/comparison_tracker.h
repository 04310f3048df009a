#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "manager/placement/fleet_view.h"

namespace twinblk::stripe {

// Follows the unit groups whose active members store different stripes. A write, a deletion and
// garbage cause that as well as a missing unit does, and a member reports a missing unit only
// after two comparisons. It performs no I/O.
class ComparisonTracker {
 public:
  // The time in which the members of a small cluster report a missing unit.
  static constexpr Duration kMinReportDelay = std::chrono::milliseconds(1200);

  struct Differences {
    std::size_t new_count = 0;  // Of groups whose difference is younger than kMinReportDelay.
    // Of groups whose difference is older, but may still be unknown to their members.
    std::size_t uncompared_count = 0;
    std::set<std::uint64_t> uncompared_group_ids;
  };

  // `view` is of a poll that omitted no group.
  Differences record_poll(const GroupTable& table, const FleetView& view, TimePoint now);

 private:
  // When each group's current difference, by its hash, was first seen.
  absl::flat_hash_map<std::uint64_t, TimePoint> discovery_times_;
};

}  // namespace twinblk::stripe
