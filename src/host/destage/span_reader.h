#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/interval_map.h"
#include "host/volume/lease_scope.h"
#include "host/volume/volume_contents.h"

namespace twinblk {

// The blocks that have been unreadable on every copy for their timeout, by sequence and block, with
// the last error. A span marks one as lost if it fails again, unless kCorruption became kIoError.
using ExpiredBlocks = std::map<std::pair<Sequence, std::uint64_t>, ErrorCode>;

// True for an error of LogReader to which every copy has contributed an answer.
inline bool is_log_damage(const Status& status) {
  return status.get_code() == ErrorCode::kCorruption || status.get_code() == ErrorCode::kIoError;
}

// Reads the last version of each block within a span of records. The rounds follow the order of the
// log, except that adjacent blocks stay together. So neighbouring records share a device read.
// The records must not be trimmed meanwhile. It outlives its Futures.
class SpanReader {
 public:
  static constexpr std::uint64_t kMaxRoundBlockCount = 1024;

  // With `follows_damage`, a damaged record is read again one block at a time.
  SpanReader(LeaseScope& scope, VolumeContents& contents, const ExpiredBlocks& expired_blocks,
             bool follows_damage)
      : scope_(scope),
        contents_(contents),
        expired_blocks_(expired_blocks),
        follows_damage_(follows_damage) {}

  // Call it once, before the others. The span has the records above `start` through `end`.
  Future<> index_records(Sequence start, Sequence end);
  // Returns the next sorted, disjoint extents, of about `max_io_count` paid I/Os at most. After
  // an error, the next call repeats the round.
  Future<Result<std::vector<Extent>>> read_round(std::uint64_t max_io_count);

  // A zeroed range counts as one block.
  std::uint64_t get_block_count() const { return block_count_; }
  std::size_t get_extent_count() const { return extents_.size(); }
  // The number of extents in the rounds that have begun.
  std::size_t get_taken_count() const { return taken_count_; }
  // The causes of the last failed round. Once any block has expired, they include the damaged
  // blocks of all later rounds, so that those share one timeout.
  const std::vector<DirtyExtent>& get_unreadable_extents() const { return unreadable_extents_; }

 private:
  // An extent whose data is not in memory.
  struct LogSource {
    DirtyExtent extent;
    Extent* output;
  };

  std::uint64_t count_data_blocks(const DirtyExtent& extent) const;
  Future<Result<std::vector<Extent>>> read_extents(std::span<const DirtyExtent> extents);
  Future<Result<std::vector<Extent>>> read_damaged_extents(std::span<const DirtyExtent> extents,
                                                           std::vector<DirtyExtent>& failed_blocks);
  Future<> find_later_damage(std::vector<DirtyExtent>& failed_blocks);
  Future<Status> read_log_sources(std::vector<LogSource> sources);
  Future<Status> read_batch(std::span<const LogSource> batch);
  Future<Result<Extent>> read_backlog_extent(DirtyExtent extent);
  Future<> read_local_records(std::span<const LogSource> batch);

  LeaseScope& scope_;
  VolumeContents& contents_;
  const ExpiredBlocks& expired_blocks_;
  bool follows_damage_;
  std::vector<DirtyExtent> unreadable_extents_;
  std::vector<DirtyExtent> extents_;  // In the order of the rounds.
  std::size_t taken_count_ = 0;
  std::uint64_t block_count_ = 0;
};

}  // namespace twinblk
