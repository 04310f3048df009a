#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"
#include "host/read_cache/cache_index.h"

namespace twinblk {

struct AccessPattern {
  FillCause get_fill_cause() const {
    if (step_end > 0) {
      return FillCause::kDescendingRead;
    }
    return is_sequential ? FillCause::kSequentialRead : FillCause::kRandomRead;
  }

  bool is_sequential = false;
  // Above zero for a descending stream: where its previous step began.
  std::uint64_t step_end = 0;
  // Earlier blocks were part of a recent read, as with unaligned or 512-byte reads of a stream.
  // They are not new hits.
  std::uint64_t first_counted_block = 0;
  BlockRange read_ahead;  // Usually empty. It may exceed the volume.
};

// Classifies the reads of one volume by comparing each with the most recent ones.
class AccessTracker {
 public:
  // Read-ahead extends at most 2 MiB, and a 32nd of `cache_slot_count`, beyond the stream.
  AccessPattern record_read(BlockRange range, TimePoint time, std::uint64_t cache_slot_count);
  // The last recorded read had a miss. A stream without one gets no read-ahead.
  void record_miss() { streams_[last_stream_index_].has_missed = true; }

 private:
  struct Stream {
    BlockRange last_range;
    TimePoint last_time;
    std::uint64_t block_count = 0;  // Read before `last_range`.
    // A descending stream consists of steps, each of which is one read or an ascending stream.
    std::uint64_t first_block = 0;
    std::uint64_t step_end = 0;         // The first block of the previous step.
    std::uint64_t descended_count = 0;  // Read in earlier steps.
    std::uint64_t read_ahead_end = 0;
    std::uint64_t skipped_count = 0;  // Recent blocks that it passed without reading them.
    std::uint64_t expiry = 0;         // The stream with the lowest value is replaced.
    bool has_missed = false;
  };

  static bool is_continuation(const Stream& stream, BlockRange range);
  static bool is_next_step(const Stream& stream, BlockRange range);
  // It replaces `previous_step`, or the stream that expires first if that is null.
  void start_stream(BlockRange range, TimePoint time, Stream* previous_step);
  AccessPattern continue_stream(Stream* stream, BlockRange range, TimePoint time,
                                std::uint64_t cache_slot_count);

  std::array<Stream, 16> streams_;
  std::size_t last_stream_index_ = 0;
  std::uint64_t read_count_ = 0;
};

}  // namespace twinblk
