#pragma once

// An in-memory BackendVolume for the cache's tests.

#include <cstring>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "backend/api/backend.h"
#include "support/simulator/simulator.h"

namespace twinblk {

// Identifies the contents of a block. Version 0 is the initial data.
struct BlockStamp {
  std::uint64_t volume = 0;
  std::uint64_t block = 0;
  std::uint64_t version = 0;

  bool operator==(const BlockStamp&) const = default;
};

// Each block ends with the checksum of its other bytes, so all blocks have the same CRC32C. A cache
// that relies on checksums to detect stale or misdirected data therefore fails the tests.
inline Extent make_stamped_extent(std::uint64_t volume, BlockRange range, std::uint64_t version) {
  Buffer bytes = Buffer::allocate_zeroed(range.get_size_bytes());
  for (std::uint64_t offset = 0; offset < range.count; ++offset) {
    const auto block = bytes.get_mutable_bytes().subspan(offset * kBlockSize, kBlockSize);
    const BlockStamp stamp{volume, range.first + offset, version};
    std::memcpy(block.data(), &stamp, sizeof(stamp));
    const std::uint32_t checksum = compute_crc32c(block.first(kBlockSize - sizeof(std::uint32_t)));
    std::memcpy(block.last(sizeof(checksum)).data(), &checksum, sizeof(checksum));
  }
  return {range, BlockData::from_bytes(std::move(bytes), BlockChecksumType::kCrc32c)};
}

inline BlockStamp get_stamp(const Extent& extent, std::uint64_t block) {
  BlockStamp stamp;
  std::memcpy(&stamp,
              extent.data.bytes.get_bytes().data() + (block - extent.range.first) * kBlockSize,
              sizeof(stamp));
  return stamp;
}

// The state of one volume, which outlives its views.
struct ModelVolume {
  std::uint64_t id = 0;
  std::map<std::uint64_t, std::uint64_t> versions;  // Absent blocks have version 0.
  std::vector<BlockRange> zero_ranges;              // For blocks that are absent from `versions`.
  std::optional<std::uint64_t> unreadable_block;
  // A request takes effect after the first delay and completes after the second.
  Duration max_request_delay = std::chrono::microseconds(200);
  Duration min_reply_delay{0};
  Duration max_reply_delay = std::chrono::microseconds(200);
  std::uint64_t read_count = 0;

  // Returns nothing for a zero block.
  std::optional<std::uint64_t> get_version(std::uint64_t block) const {
    if (const auto entry = versions.find(block); entry != versions.end()) {
      return entry->second;
    }
    const bool is_zero = std::ranges::any_of(
        zero_ranges, [&](BlockRange range) { return range.overlaps({block, 1}); });
    return is_zero ? std::nullopt : std::optional<std::uint64_t>(0);
  }
};

class ModelBackend final : public BackendVolume {
 public:
  ModelBackend(SimulatedEventLoop& loop, ModelVolume& volume) : loop_(loop), volume_(volume) {}

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    ++volume_.read_count;
    const Duration reply_delay = draw_delay(volume_.min_reply_delay, volume_.max_reply_delay);
    co_await loop_.sleep_for(draw_delay({}, volume_.max_request_delay));
    Result<std::vector<Extent>> result = read_now(range);
    co_await loop_.sleep_for(reply_delay);
    co_return result;
  }

  Future<Status> write(std::vector<Extent> extents) override {
    co_await loop_.sleep_for(draw_delay({}, volume_.max_request_delay));
    for (const Extent& extent : extents) {
      write_now(extent);
    }
    co_await loop_.sleep_for(draw_delay({}, volume_.max_request_delay));
    co_return Status();
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    co_return std::vector<BlockRange>(1, range);
  }

  void set_rate(const VolumeRate& /*rate*/) override {}
  Future<BackendThrottling> wait_for_throttling() override { return {}; }

 private:
  Duration draw_delay(Duration minimum, Duration maximum) {
    return loop_.get_simulator().get_random().generate_duration(minimum, maximum);
  }

  Result<std::vector<Extent>> read_now(BlockRange range) const {
    if (volume_.unreadable_block && range.overlaps({*volume_.unreadable_block, 1})) {
      return Status(ErrorCode::kCorruption, "no intact replica");
    }
    std::vector<Extent> extents;
    for (std::uint64_t first = range.first; first < range.get_end();) {
      const std::optional<std::uint64_t> version = volume_.get_version(first);
      BlockRange run{first, 1};
      while (run.get_end() < range.get_end() && volume_.get_version(run.get_end()) == version) {
        ++run.count;
      }
      extents.push_back(version ? make_stamped_extent(volume_.id, run, *version) : Extent{run});
      first = run.get_end();
    }
    return extents;
  }

  void write_now(const Extent& extent) {
    if (extent.is_zero()) {
      volume_.versions.erase(volume_.versions.lower_bound(extent.range.first),
                             volume_.versions.lower_bound(extent.range.get_end()));
      volume_.zero_ranges.push_back(extent.range);
      return;
    }
    for (std::uint64_t block = extent.range.first; block < extent.range.get_end(); ++block) {
      volume_.versions[block] = get_stamp(extent, block).version;
    }
  }

  SimulatedEventLoop& loop_;
  ModelVolume& volume_;
};

}  // namespace twinblk
