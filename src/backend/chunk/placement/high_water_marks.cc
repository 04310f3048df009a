#include "backend/chunk/placement/high_water_marks.h"

#include "backend/chunk/placement/shard_devices.h"

namespace twinblk::placement {

void HighWaterMarks::record_poll(std::span<const ShardObservation> observations) {
  marks_.resize(observations.size());
  for (std::size_t shard_id = 0; shard_id < observations.size(); ++shard_id) {
    const std::optional<proto::ShardStatus>& status = observations[shard_id].status;
    if (status && status->high_water_mark() != 0) {
      marks_[shard_id] = {status->session_id(), status->format_id(), status->high_water_mark()};
    }
  }
}

std::vector<std::uint32_t> HighWaterMarks::apply_marks(proto::PlacementMap& map) const {
  std::vector<std::uint32_t> shard_ids;
  for (proto::PlacementShard& shard : *map.mutable_shards()) {
    const Mark mark = shard.id() < marks_.size() ? marks_[shard.id()] : Mark();
    if (mark.session_id == shard.session_id() && mark.sequence > shard.high_water_mark() &&
        DeviceId::make(mark.format_id, mark.sequence) == get_recorded_device(shard)) {
      shard.set_format_id(mark.format_id);
      shard.set_high_water_mark(mark.sequence);
      shard_ids.push_back(shard.id());
    }
  }
  return shard_ids;
}

}  // namespace twinblk::placement
