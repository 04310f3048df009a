#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <optional>

#include "metadata/placement/group_space.h"

namespace twinblk::stripe {

// A host's view of the free space (B8): the managers' last report, less what the drives' own
// responses show to be used since. A fast writer would otherwise fill a small cluster between two
// reports, and any writer while the managers are down. It performs no I/O.
class SpaceEstimate {
 public:
  // Both return true if get_space() changed. It ignores small changes of the share, and those
  // of the garbage allowance. `table` stays valid until the next report.
  bool apply_report(const proto::ClusterSpace& report, const GroupTable& table, TimePoint now);
  bool record_observation(DriveId drive_id, std::uint64_t available_bytes, TimePoint now);

  ClusterSpace get_space() const { return space_; }
  // True if no manager has reported the space, or only a report can admit writes again.
  bool needs_report() const { return table_ == nullptr || space_.host_share_bytes == 0; }
  std::optional<std::uint64_t> find_reported_bytes(DriveId drive_id) const;

 private:
  static constexpr std::uint64_t kUnreportedShareBytes = std::uint64_t{1} << 50;

  struct DriveSpace {
    std::uint64_t reported_bytes = 0;
    std::uint64_t observed_bytes = 0;
    TimePoint observation_time = TimePoint::min();

    std::uint64_t get_used_bytes() const {
      return reported_bytes - std::min(reported_bytes, observed_bytes);
    }
  };

  bool update_share();

  ClusterSpace space_{.host_share_bytes = kUnreportedShareBytes};
  std::uint64_t reported_share_bytes_ = kUnreportedShareBytes;
  double reported_garbage_allowance_ = space_.garbage_allowance;
  bool is_reported_exhausted_ = false;
  // These belong to the last report that listed the drives.
  proto::ClusterSpace local_space_;  // Without the drives.
  absl::flat_hash_map<DriveId, DriveSpace> drives_;
  std::uint64_t used_bytes_ = 0;  // The sum over drives_.
  std::uint64_t listed_share_bytes_ = 0;
  const GroupTable* table_ = nullptr;
  // It takes milliseconds in a large cluster, so it is built once used_bytes_ can matter.
  std::optional<GroupSpace> groups_;
};

}  // namespace twinblk::stripe
