#pragma once

// Which device holds each in-sync replica (I25). A shard's name outlives its devices, so the map
// binds an in-sync replica to the device that acknowledged its writes. Another device neither
// acknowledges writes for it nor counts as complete, so the bound one stays current while absent.

#include <cstdint>
#include <span>

#include "backend/chunk/placement/shard_observation.h"
#include "base/status.h"

namespace twinblk::placement {

// The bits of a journal sequence above these are the device's history number.
inline constexpr int kHistoryNumberShift = 48;

// The images of a device share its format id. An outdated one gets an unused history number, so
// that the map can tell it from the others if they return.
struct DeviceId {
  std::uint64_t format_id = 0;
  std::uint64_t history_number = 0;

  static DeviceId make(std::uint64_t format_id, std::uint64_t sequence) {
    return {format_id, sequence >> kHistoryNumberShift};
  }
  bool operator==(const DeviceId&) const = default;
};

// The device that a manager last saw the shard use. Its format_id is zero for a new shard.
DeviceId get_recorded_device(const proto::PlacementShard& shard);

// True for an in-sync replica that is bound to a device other than the shard's recorded one.
inline bool has_absent_device(const proto::Replica& replica) {
  return replica.absent_device_number() != 0;
}

// True if an in-sync replica is known to refuse writes until it has caught up. `status` is the
// default value if the shard did not report the group.
inline bool is_incomplete(const proto::Replica& replica, const proto::ReplicaStatus& status) {
  return has_absent_device(replica) || (status.group_version() != 0 && !status.is_complete());
}

// True if the device at `sequence` is below its mark, or has served the shard and is no longer
// listed. It must then erase its markers and continue after compute_new_history_start().
bool is_outdated_device(const proto::PlacementShard& shard, std::uint64_t format_id,
                        std::uint64_t sequence, bool is_newly_formatted);
// Fails if the shard's history numbers are exhausted.
Result<std::uint64_t> compute_new_history_start(const proto::PlacementShard& shard,
                                                std::uint64_t sequence);

// Records each shard's change of device, and drops absent devices that hold no replica any more.
// A change gets the version map.version(). `observations` has one element for each shard.
void update_devices(proto::PlacementMap& map, std::span<const ShardObservation> observations);

}  // namespace twinblk::placement
