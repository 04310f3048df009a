#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "backend/chunk/placement/shard_observation.h"

namespace twinblk::placement {

// The journal sequence that each shard last reported to this manager. The stored map follows it
// with a delay, so this is the better witness of a rollback. It performs no I/O.
class HighWaterMarks {
 public:
  // `observations` is in the order of the shard ids.
  void record_poll(std::span<const ShardObservation> observations);
  // Copies each mark that belongs to the session and the device in `map`. Returns the ids of the
  // shards that changed; their versions stay.
  std::vector<std::uint32_t> apply_marks(proto::PlacementMap& map) const;

 private:
  struct Mark {
    std::uint64_t session_id = 0;
    std::uint64_t format_id = 0;
    std::uint64_t sequence = 0;
  };

  std::vector<Mark> marks_;  // By shard id.
};

}  // namespace twinblk::placement
