#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <cstdint>
#include <functional>
#include <memory>

#include "backend/api/backend.h"
#include "base/task_set.h"

namespace twinblk {

// Remembers which blocks a snapshot's own layer lacks, so that a read need not consult its map. It
// takes about 35 KiB for each GiB that is read repeatedly, and at most 20 MiB.
class WrittenRegions {
 public:
  static constexpr std::uint64_t kRegionBlockCount = 16 * kMiB / kBlockSize;
  static constexpr std::size_t kMaxRegionCount = 32'768;
  static constexpr std::size_t kMaxLoadCount = 8;  // In progress.

  using Query = std::function<Future<Result<WrittenRanges>>(BlockRange, ReadPayer)>;

  explicit WrittenRegions(Query find_written_ranges) : query_(std::move(find_written_ranges)) {}

  // True only if the layer had no block of `range` when its regions were loaded. It never waits: a
  // region is loaded in the background, at the expense of the `payer` of its second call.
  bool check_range_is_unwritten(BlockRange range, ReadPayer payer);

 private:
  enum class State : std::uint8_t { kUnused, kUsed, kLoading, kLoaded };

  struct Region {
    State state = State::kUnused;
    std::unique_ptr<std::bitset<kRegionBlockCount>> written_blocks;  // Null if there is none.
  };

  Future<> load_region(std::uint64_t index, ReadPayer payer);

  Query query_;
  absl::flat_hash_map<std::uint64_t, Region> regions_;
  std::size_t load_count_ = 0;
  TaskSet loads_;
};

}  // namespace twinblk
