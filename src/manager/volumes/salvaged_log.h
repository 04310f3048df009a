#pragma once

#include <string>
#include <vector>

#include "backend/api/backend.h"
#include "base/interval_map.h"
#include "manager/context.h"

namespace twinblk {

// Reads the last version of each block in a volume's write log from whichever copies answer. It
// fences nothing, so it suits only a volume that cannot destage. The context outlives it.
class SalvagedLog {
 public:
  SalvagedLog(ManagerContext& context, proto::VolumeRecord volume)
      : context_(context), volume_(std::move(volume)) {}

  // Call it once, before the others. It omits the records through `destaged_sequence`.
  Future<Status> load_index(Sequence destaged_sequence);

  // At least the argument of load_index().
  Sequence get_last_sequence() const { return last_sequence_; }
  // True if the copies that answered may lack a record that is not trimmed.
  bool is_incomplete() const { return is_incomplete_; }
  // Returns the sorted parts of `range` that a record may have changed which is neither destaged
  // nor listed, and precedes get_last_sequence().
  std::vector<BlockRange> list_unverified_ranges(BlockRange range) const;
  // Returns the sorted parts of `range` that a record covers.
  std::vector<BlockRange> list_ranges(BlockRange range) const;
  // Returns their sorted extents. A block that is damaged on every copy is `is_lost`.
  Future<Result<std::vector<Extent>>> read_extents(BlockRange range);

 private:
  struct Entry {
    std::uint32_t first_block = 0;
    bool is_zero = false;
    Sequence sequence{};
  };

  std::vector<std::pair<BlockRange, Entry>> list_entries(BlockRange range) const;
  // Omits the hosts that did not answer during load_index().
  std::vector<Endpoint> list_endpoints(const proto::Fragment& fragment) const;
  Future<Sequence> inspect_copies();
  // Accounts for the consecutive records from `first` through `last`.
  void advance_sequence(Sequence first, Sequence last);
  // Returns the first sequence that the copy lacks.
  Future<Result<Sequence>> index_records(const proto::Fragment& fragment, Endpoint copy,
                                         Sequence first);
  Future<Result<std::vector<Extent>>> read_record(BlockRange range, Sequence sequence);

  ManagerContext& context_;
  const proto::VolumeRecord volume_;
  std::vector<Endpoint> endpoints_;
  IntervalMap<Entry> entries_;
  Sequence last_sequence_{};
  Sequence last_missing_sequence_{};  // Through last_sequence_. Zero if there is none.
  bool is_incomplete_ = false;
};

}  // namespace twinblk
