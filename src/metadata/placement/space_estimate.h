#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>

#include "metadata/placement/group_space.h"

namespace twinblk::stripe {

// A host's view of the free space (B8): the managers' last report, less what the drives' own
// responses show to be used since. A fast writer would otherwise fill a small cluster between two
// reports, and any writer while the managers are down. It performs no I/O.
class SpaceEstimate {
 public:
  // Both return true if get_space() changed. It ignores small changes of the share.
  bool apply_report(const proto::ClusterSpace& report, const GroupTable& table, TimePoint now);
  bool record_observation(DriveId drive_id, std::uint64_t available_bytes, TimePoint now);

  ClusterSpace get_space() const { return space_; }
  std::optional<std::uint64_t> find_reported_bytes(DriveId drive_id) const;

 private:
  static constexpr std::uint64_t kUnreportedShareBytes = std::uint64_t{1} << 50;

  struct DriveSpace {
    std::uint64_t reported_bytes = 0;
    std::uint64_t observed_bytes = 0;
    TimePoint observation_time = TimePoint::min();
  };

  bool update_share();

  ClusterSpace space_{.host_share_bytes = kUnreportedShareBytes};
  std::uint64_t reported_share_bytes_ = kUnreportedShareBytes;
  bool is_reported_exhausted_ = false;
  // These belong to the last report that listed the drives.
  proto::ClusterSpace local_space_;  // Without the drives.
  absl::flat_hash_map<DriveId, DriveSpace> drives_;
  GroupSpace groups_;
};

}  // namespace twinblk::stripe
