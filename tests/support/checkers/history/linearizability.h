#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "support/checkers/history/write_contents.h"

namespace twinblk {

// The part of one request that concerns one block. It must take effect atomically at some logical
// time between start_time and deadline.
struct BlockOperation {
  std::size_t request_index = 0;  // For the caller's diagnostics.
  bool is_write = false;
  bool is_optional = false;  // A write that may also have had no effect.
  // Overlapping writes with the same non-zero value take effect in start order.
  std::uint64_t ordering_group = 0;
  std::uint64_t start_time = 0;
  std::uint64_t deadline = 0;
  // One run for a write; the observed runs for a read. Offsets are relative to the block.
  absl::InlinedVector<ContentRun, 1> runs;
};

struct LinearizabilityFailure {
  // The operation with the earliest deadline that the longest valid order could not include.
  std::size_t request_index = 0;
  bool is_search_limit_reached = false;
};

// Searches for a sequential order of `operations`, which are sorted by start_time, in which every
// read returns the preceding writes' contents. The block starts as zeroes.
std::optional<LinearizabilityFailure> check_linearizability(std::vector<BlockOperation> operations);

}  // namespace twinblk
