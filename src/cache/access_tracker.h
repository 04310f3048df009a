#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"

namespace twinblk {

struct AccessPattern {
  // Part of a sequential stream. Its blocks are never promoted.
  bool is_sequential = false;
  // Within the blocks of a recent read, as 512-byte reads of one block are. It is not a new hit.
  bool is_repeated = false;
  BlockRange read_ahead;  // Usually empty. It may exceed the volume.
};

// Classifies the reads of one volume by comparing each with the most recent ones.
class AccessTracker {
 public:
  // Read-ahead extends at most twice `max_read_ahead_count` blocks beyond the stream.
  AccessPattern record_read(BlockRange range, TimePoint time, std::uint64_t max_read_ahead_count);

 private:
  struct Stream {
    BlockRange last_range;
    TimePoint last_time;
    std::uint64_t block_count = 0;  // Read before `last_range`.
    std::uint64_t read_ahead_end = 0;
    std::uint64_t expiry = 0;  // The stream with the lowest value is replaced.
  };

  static bool is_continuation(const Stream& stream, BlockRange range);

  std::array<Stream, 16> streams_;
  std::uint64_t read_count_ = 0;
};

}  // namespace twinblk
