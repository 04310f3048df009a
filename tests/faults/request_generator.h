#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "faults/history_file.h"

namespace twinblk {

// Draws skewed ranges: a few blocks have constantly overlapping requests, and most are rarely
// overwritten, so that a lost write stays visible until it is read.
class RequestGenerator {
 public:
  // `size_bytes` is a multiple of 1 MiB.
  // `large_permille` of the requests have a size of up to 1 MiB.
  RequestGenerator(std::uint64_t seed, std::uint64_t size_bytes, std::uint32_t large_permille);

  // These set the type and the range.
  HistoryEvent draw_read();
  HistoryEvent draw_modification();
  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }

 private:
  ByteRange draw_range();

  std::mt19937_64 random_;
  std::uint64_t size_bytes_;
  std::uint32_t large_permille_;
  std::vector<ByteRange> recent_modifications_;
};

}  // namespace twinblk
