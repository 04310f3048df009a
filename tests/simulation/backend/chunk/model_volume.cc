#include "model_volume.h"

#include <fmt/ranges.h>

namespace twinblk::testing {

using namespace std::chrono_literals;

ModelVolume::ModelVolume(BackendCluster& cluster, VolumeId volume_id, std::uint64_t block_count)
    : cluster_(cluster),
      random_(cluster.get_simulator().get_random()),
      volume_id_(volume_id),
      blocks_(block_count),
      last_stamp_(to_integer(volume_id) * 1'000'000'000) {}

void ModelVolume::move_lease(TestHost& host, bool keeps_previous_write) {
  if (!holders_.empty() && holders_.back()->is_current) {
    holders_.back()->is_current = false;
    holders_.back()->readers.clear();
    if (!keeps_previous_write) {
      holders_.pop_back();
    }
  }
  Holder& holder = *holders_.emplace_back(std::make_unique<Holder>(Holder{&host}));
  holder.writer = run_holder(holder, Epoch{++last_epoch_});
}

bool ModelVolume::release_host(const TestHost& host) {
  const bool is_holder = holders_.back()->host == &host;
  std::erase_if(holders_, [&](const auto& holder) { return holder->host == &host; });
  return is_holder;
}

void ModelVolume::record_result(const Status& status) {
  if (violation_.is_ok() && !status.is_ok()) {
    violation_ = make_error(ErrorCode::kInternal, "time_ms={} volume_id={}: {}",
                            cluster_.get_simulator().get_elapsed_time() / 1ms, volume_id_, status);
  }
}

BlockRange ModelVolume::generate_range() {
  const std::uint64_t first = random_.generate_below(blocks_.size());
  const std::uint64_t max_count = random_.generate_bool(0.2) ? 48 : 3;
  return {first, random_.generate_between(1, std::min(max_count, blocks_.size() - first))};
}

void ModelVolume::dirty_random_ranges() {
  for (std::uint64_t count = random_.generate_between(1, 4); count > 0; --count) {
    const BlockRange range = generate_range();
    const bool is_zero = random_.generate_bool(range.count > 8 ? 0.6 : 0.15);
    for (std::uint64_t index = range.first; index < range.get_end(); ++index) {
      dirty_blocks_[index] = is_zero ? 0 : ++last_stamp_;
    }
  }
}

// Selects all or some of the dirty blocks.
std::vector<Extent> ModelVolume::start_batch(std::map<std::uint64_t, std::uint64_t>& batch) {
  const double probability = random_.generate_bool(0.7) ? 1 : 0.5;
  std::vector<std::pair<std::uint64_t, Stamps>> runs;
  for (const auto& [index, stamp] : dirty_blocks_) {
    if (!random_.generate_bool(probability)) {
      continue;
    }
    batch[index] = stamp;
    blocks_[index].history.push_back(stamp);
    if (runs.empty() || runs.back().first + runs.back().second.size() != index ||
        (runs.back().second.back() == 0) != (stamp == 0)) {
      runs.emplace_back(index, Stamps());
    }
    runs.back().second.push_back(stamp);
  }
  std::vector<Extent> extents;
  extents.reserve(runs.size());
  for (const auto& [first, stamps] : runs) {
    extents.push_back({{first, stamps.size()}, stamps[0] == 0 ? BlockData() : make_blocks(stamps)});
  }
  return extents;
}

Future<> ModelVolume::run_holder(Holder& holder, Epoch epoch) {
  holder.volume = co_await holder.host->backend->open_volume(volume_id_, epoch);
  holder.volume->set_image_size(get_image_block_count());
  while (holder.is_current && holder.readers.size() < 2) {
    holder.readers.push_back(run_reader(holder));
  }
  while (holder.is_current) {
    if (is_writing_) {
      dirty_random_ranges();
    }
    std::map<std::uint64_t, std::uint64_t> batch;
    Future<Status> write = holder.volume->write(start_batch(batch));
    const Status status = co_await write;
    if (!holder.is_current) {
      co_return;
    }
    record_result(status);
    for (const auto& [index, stamp] : batch) {
      blocks_[index].completed_index = blocks_[index].history.size() - 1;
      dirty_blocks_.erase(index);
    }
    const Duration max_delay = random_.generate_bool(0.7) ? 2ms : 300ms;
    co_await holder.host->loop.sleep_for(random_.generate_duration(0ms, max_delay));
  }
}

Future<> ModelVolume::run_reader(Holder& holder) {
  while (true) {
    const BlockRange range = generate_range();
    std::vector<std::size_t> first_indexes;
    for (std::uint64_t index = range.first; index < range.get_end(); ++index) {
      first_indexes.push_back(blocks_[index].completed_index);
    }
    if (random_.generate_bool(0.1)) {
      const Result<std::vector<BlockRange>> ranges =
          co_await holder.volume->find_allocated_ranges(range);
      record_result(check_allocation(range, first_indexes, ranges));
    } else {
      const Result<std::vector<Extent>> extents = co_await holder.volume->read(range);
      record_result(check_read(range, first_indexes, extents));
      ++completed_read_count_;
    }
    const Duration max_delay = random_.generate_bool(0.7) ? 2ms : 200ms;
    co_await holder.host->loop.sleep_for(random_.generate_duration(0ms, max_delay));
  }
}

Status ModelVolume::check_block(std::uint64_t block_index, std::size_t first_index,
                                std::uint64_t stamp) const {
  const auto allowed_stamps = std::span(blocks_[block_index].history).subspan(first_index);
  if (std::ranges::count(allowed_stamps, stamp) == 0) {
    return make_error(ErrorCode::kInternal, "block={} has stamp={}, expected one of {}",
                      block_index, stamp, fmt::join(allowed_stamps, ","));
  }
  return {};
}

Status ModelVolume::check_read(BlockRange range, const std::vector<std::size_t>& first_indexes,
                               const Result<std::vector<Extent>>& result) const {
  if (result.get_status().get_code() == ErrorCode::kRefused && is_group_loss_allowed_) {
    return {};
  }
  if (result.get_status().get_code() == ErrorCode::kCorruption) {
    // A power loss may tear a block of an unfinished write on every replica.
    for (std::uint64_t offset = 0; offset < range.count; ++offset) {
      if (is_corruption_allowed_ || is_group_loss_allowed_ ||
          first_indexes[offset] + 1 < blocks_[range.first + offset].history.size()) {
        return {};
      }
    }
  }
  RETURN_IF_ERROR(result);
  const Stamps stamps = decode_stamps(*result);
  if (stamps.size() != range.count || result->front().range.first != range.first) {
    return make_error(ErrorCode::kInternal, "the extents do not cover block={}", range.first);
  }
  for (std::uint64_t offset = 0; offset < range.count; ++offset) {
    RETURN_IF_ERROR(check_block(range.first + offset, first_indexes[offset], stamps[offset]));
  }
  return check_unwritten_blocks(*result, first_indexes);
}

// A clone shows its image exactly in the blocks that are reported as unwritten.
Status ModelVolume::check_unwritten_blocks(const std::vector<Extent>& extents,
                                           const std::vector<std::size_t>& first_indexes) const {
  for (const Extent& extent : extents) {
    for (std::uint64_t index = extent.range.first; index < extent.range.get_end(); ++index) {
      if (extent.is_unwritten
              ? first_indexes[index - extents.front().range.first] > 0
              : index < get_image_block_count() && blocks_[index].history.size() == 1) {
        return make_error(ErrorCode::kInternal, "block={} with write_count={} has is_unwritten={}",
                          index, blocks_[index].history.size() - 1, extent.is_unwritten);
      }
    }
  }
  return {};
}

Status ModelVolume::check_allocation(BlockRange range,
                                     const std::vector<std::size_t>& first_indexes,
                                     const Result<std::vector<BlockRange>>& result) const {
  RETURN_IF_ERROR(result);
  for (std::uint64_t offset = 0; offset < range.count; ++offset) {
    const BlockRange block{range.first + offset, 1};
    if (std::ranges::none_of(*result, [&](BlockRange part) { return part.overlaps(block); })) {
      RETURN_IF_ERROR(check_block(block.first, first_indexes[offset], 0));
    }
  }
  return {};
}

Status ModelVolume::verify_replicas() {
  const proto::PlacementMap map = cluster_.get_map();
  const placement::Geometry geometry = placement::get_geometry(map);
  for (BlockRange rest{0, blocks_.size()}; rest.count > 0;) {
    const BlockRange range = geometry.clip_to_chunk(rest, placement::kMaxMessageBlockCount);
    rest = {range.get_end(), rest.count - range.count};
    const std::uint32_t group_index =
        geometry.get_group_index(volume_id_, geometry.get_chunk_index(range.first));
    for (const proto::Replica& replica : map.groups(static_cast<int>(group_index)).replicas()) {
      if (!placement::is_in_sync(replica)) {
        continue;
      }
      const proto::PlacementShard& shard = map.shards(static_cast<int>(replica.shard_id()));
      const Result<Buffer> bytes =
          cluster_.read_replica({shard.node_name(), shard.address()}, volume_id_, range);
      Status status = bytes.get_status();
      const Stamps stamps = bytes.is_ok() ? decode_stamps(*bytes) : Stamps();
      for (std::uint64_t offset = 0; offset < stamps.size() && status.is_ok(); ++offset) {
        const std::uint64_t index = range.first + offset;
        status = check_block(index, blocks_[index].completed_index, stamps[offset]);
      }
      if (!status.is_ok()) {
        return make_error(status.get_code(), "replica={} volume_id={}: {}", shard.address(),
                          volume_id_, status);
      }
    }
  }
  return {};
}

}  // namespace twinblk::testing
