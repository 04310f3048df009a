#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "base/interval_map.h"
#include "base/types.h"
#include "host/log/format/record.h"

namespace twinblk {

// Blocks whose latest contents are in one record.
struct DirtyExtent {
  BlockRange range;
  Sequence sequence{};

  bool operator==(const DirtyExtent&) const = default;
};

using DirtyExtents = absl::InlinedVector<DirtyExtent, 2>;

// The committed, untrimmed records of one volume, and for each block the latest record that is not
// destaged. It performs no I/O and takes about 32 bytes per record, and 32 KiB for a busy volume.
//
//   trim_sequence <= destaged_sequence <= committed_sequence
class DirtyIndex {
 public:
  explicit DirtyIndex(Sequence trim_sequence = {})
      : trim_sequence_(trim_sequence),
        destaged_sequence_(trim_sequence),
        committed_sequence_(trim_sequence) {}

  Sequence get_trim_sequence() const { return trim_sequence_; }
  const Sequence& get_destaged_sequence() const { return destaged_sequence_; }
  Sequence get_committed_sequence() const { return committed_sequence_; }

  // Adds the record with the next sequence.
  void add_record(const RecordHeader& header);
  // Marks the oldest record that is not destaged as destaged.
  void mark_next_destaged();
  // Forgets the records through `sequence`, which are destaged.
  void trim_records(Sequence sequence);

  // `sequence` is committed and not trimmed.
  RecordHeader get_header(Sequence sequence) const;
  // The sorted dirty parts of `range`.
  DirtyExtents find_extents(BlockRange range) const;

  // Sums over the records above `after` through `last`, none of which is trimmed. A zeroing record
  // counts as one block of data.
  std::uint64_t get_data_bytes(Sequence after, Sequence last) const {
    return (get_cumulative_data_blocks(last) - get_cumulative_data_blocks(after)) * kBlockSize;
  }
  std::uint64_t get_cost_bytes(Sequence after, Sequence last) const {
    return get_data_bytes(after, last) + (last - after) * kBlockSize;
  }

 private:
  struct RecordEntry {
    std::uint32_t first_block;
    std::uint32_t block_count : 30;
    std::uint32_t is_in_tree : 1;
    std::uint32_t is_zero : 1;
    std::uint64_t cumulative_data_blocks;  // Including this record.
  };

  struct ExtentEntry {
    std::uint32_t first_block;
    std::uint32_t sequence_low_bits;
  };

  struct TableEntry {
    std::uint32_t block_plus_one = 0;  // Zero if the entry is free.
    std::uint32_t sequence_low_bits = 0;
  };

  static constexpr std::uint32_t kTableEntryCount = 4096;

  static std::size_t get_table_index(std::uint64_t block);
  // Returns the indexes of the entries for the blocks of `range`, in the order of their blocks.
  absl::InlinedVector<std::uint32_t, 8> find_table_entries(BlockRange range) const;
  void insert_into_table(std::uint32_t block);
  void append_tree_extents(BlockRange range, DirtyExtents& result) const;
  Sequence expand_sequence(std::uint32_t low_bits) const;
  const RecordEntry& get_record(Sequence sequence) const;
  // Each write asks for the three boundaries, whose records may not be in the processor's cache.
  std::uint64_t get_cumulative_data_blocks(Sequence sequence) const {
    if (sequence == committed_sequence_) {
      return committed_data_blocks_;
    }
    if (sequence == destaged_sequence_) {
      return destaged_data_blocks_;
    }
    return sequence == trim_sequence_ ? trimmed_data_blocks_
                                      : get_record(sequence).cumulative_data_blocks;
  }

  Sequence trim_sequence_;
  Sequence destaged_sequence_;
  Sequence committed_sequence_;
  std::uint64_t trimmed_data_blocks_ = 0;
  std::uint64_t destaged_data_blocks_ = 0;
  std::uint64_t committed_data_blocks_ = 0;
  std::deque<RecordEntry> records_;
  IntervalMap<ExtentEntry> extents_;
  // A direct-mapped table of one-block records, which takes one cache miss where the tree takes
  // several. An entry overrides the tree, and moves there on a collision. Empty until the tree has
  // grown (journal/decisions/background-work.md).
  std::vector<TableEntry> table_;
};

}  // namespace twinblk
