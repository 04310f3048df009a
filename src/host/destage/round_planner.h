#pragma once

#include <cstdint>
#include <functional>
#include <set>

#include "host/destage/round_contents.h"

namespace twinblk {

// The records through `sequence`, and the first `block_count` blocks of the next one.
struct LogPosition {
  Sequence sequence{};
  std::uint64_t block_count = 0;

  bool operator==(const LogPosition&) const = default;
};

// Decides which extents a destage round writes.
//
// For a record that an earlier holder may have destaged, a round writes only the latest committed
// contents of a block. So a replay never moves the backend backwards, whatever trim point a later
// holder starts from.
class RoundPlanner {
 public:
  // A throttled round must outlast the latency of a saturated shard, even at a high paid rate.
  static constexpr std::uint64_t kMaxRoundBytes = 16 * kMiB;
  static constexpr std::uint64_t kMaxRoundZeroBlocks = 16 * kMaxRecordZeroBlocks;

  struct Limits {
    Sequence last_sequence{};
    std::uint64_t io_count = 0;
    std::uint64_t cost_bytes = 0;
  };

  struct Plan {
    LogPosition end;
    std::uint64_t io_count = 0;
  };

  // `cuts` outlives the planner.
  RoundPlanner(ShardContext& context, VolumeContents& contents, const std::set<Sequence>& cuts,
               std::function<bool(Sequence)> has_two_copies);

  // Adds the extents of the records after `start` to `round`. It exceeds the size limits by
  // less than one data record.
  Future<Plan> plan_round(LogPosition start, Limits limits, RoundContents& round);

 private:
  struct RoundSize;
  struct DeferredRange {
    std::uint32_t first_block = 0;
    Sequence oldest_sequence{};  // Of the skipped records since the last write to the backend.
  };

  LogPosition plan_record(LogPosition start, RoundSize& size, RoundContents& round);
  void add_extent(const DirtyExtent& extent, RoundSize& size, RoundContents& round);
  // True if the record `sequence` needs no write for the blocks that `later` has overwritten.
  bool try_defer_blocks(const DirtyExtent& later, Sequence sequence);

  ShardContext& context_;
  VolumeContents& contents_;
  const DirtyIndex& index_;
  const std::set<Sequence>& cuts_;
  std::function<bool(Sequence)> has_two_copies_;
  Sequence recovered_sequence_;                 // No earlier holder knew the records after it.
  IntervalMap<DeferredRange> deferred_blocks_;  // A subset of the dirty blocks.
};

}  // namespace twinblk
