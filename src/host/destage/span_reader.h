#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/interval_map.h"
#include "host/volume/lease_scope.h"
#include "host/volume/volume_contents.h"

namespace twinblk {

// Reads the last version of each block within a span of records, in rounds of ascending addresses.
// The records must not be trimmed meanwhile. It outlives its Futures.
class SpanReader {
 public:
  static constexpr std::uint64_t kMaxRoundBlockCount = 1024;

  SpanReader(LeaseScope& scope, VolumeContents& contents) : scope_(scope), contents_(contents) {}

  // Call it once, before the others. The span has the records above `start` through `end`.
  Future<> index_records(Sequence start, Sequence end);
  // Returns the next sorted, disjoint extents, of about `max_io_count` paid I/Os at most.
  Future<Result<std::vector<Extent>>> read_round(std::uint64_t max_io_count);

  // A zeroed range counts as one block.
  std::uint64_t get_block_count() const { return block_count_; }
  std::size_t get_extent_count() const { return extents_.size(); }
  // The number of extents in the rounds that have begun.
  std::size_t get_taken_count() const { return taken_count_; }

 private:
  // An extent whose data is not in memory.
  struct LogSource {
    DirtyExtent extent;
    Extent* output;
  };

  std::uint64_t count_data_blocks(const DirtyExtent& extent) const;
  Future<Status> read_log_sources(std::vector<LogSource> sources);
  Future<Status> read_batch(std::span<const LogSource> batch);
  Future<Result<Extent>> read_backlog_extent(DirtyExtent extent);
  Future<> read_local_records(std::span<const LogSource> batch);

  LeaseScope& scope_;
  VolumeContents& contents_;
  std::vector<DirtyExtent> extents_;  // In address order.
  std::size_t taken_count_ = 0;
  std::uint64_t block_count_ = 0;
};

}  // namespace twinblk
