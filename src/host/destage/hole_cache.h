#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "backend/api/backend.h"
#include "base/interval_map.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// A BackendVolume that answers reads of known holes from memory. A read that returns zeroes makes
// it fetch the allocation map of the surrounding region, so that later partial writes to unwritten
// space do not wait for the backend. It is correct because every write of the lease passes through
// it. journal/decisions/partial-writes.md has the measurements.
class HoleCache final : public BackendVolume {
 public:
  static constexpr std::uint64_t kRegionBlockCount = 64 * kMiB / kBlockSize;
  // About 12 bytes each. At the limit, the smaller half is evicted.
  static constexpr std::size_t kMaxHoleCount = 32768;

  // `hit_bytes` counts the reads that it answers, and outlives it.
  HoleCache(EventLoop& loop, std::unique_ptr<BackendVolume> backend, std::uint64_t& hit_bytes)
      : loop_(loop), backend_(std::move(backend)), hit_bytes_(hit_bytes) {}

  Future<Result<std::vector<Extent>>> read(BlockRange range) override;
  Future<Status> write(std::vector<Extent> extents) override;
  // QEMU asks once for each extent, so one short, sequential query at a time loads the map of a
  // whole region for the next ones.
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override;
  void set_rate(const VolumeRate& rate) override { backend_->set_rate(rate); }
  Future<BackendThrottling> wait_for_throttling() override {
    return backend_->wait_for_throttling();
  }

  std::size_t get_hole_count() const { return holes_.size(); }

 private:
  struct Hole {
    std::uint32_t first_block = 0;
  };
  using RangeMap = IntervalMap<Hole>;

  struct AllocationMap {
    BlockRange range;
    std::vector<BlockRange> allocated;
  };

  bool is_hole(BlockRange range) const;
  Future<Result<std::vector<Extent>>> inspect_read(BlockRange range,
                                                   Future<Result<std::vector<Extent>>> read);
  Future<> fetch_holes(std::uint64_t block);
  void evict_small_holes();

  EventLoop& loop_;
  std::unique_ptr<BackendVolume> backend_;
  std::uint64_t& hit_bytes_;
  RangeMap holes_;
  // The parts of the region being fetched that no write has changed since the fetch began.
  RangeMap unchanged_ranges_;
  // Reads of zeroes to ignore before the next fetch, because the last one gained nothing.
  std::uint32_t skip_count_ = 0;
  AllocationMap last_map_;  // Empty if a write has completed since it was requested.
  TimePoint last_map_expiry_;
  BlockRange last_query_;
  bool is_loading_map_ = false;
  std::uint64_t write_count_ = 0;
  Future<> fetch_;
};

}  // namespace twinblk
