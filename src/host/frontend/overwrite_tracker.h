#pragma once

#include <array>
#include <boost/icl/interval_map.hpp>
#include <map>
#include <memory>
#include <vector>

#include "base/synchronization.h"
#include "host/frontend/block_volume.h"

namespace twinblk {

// Orders a repeated write among the others of its device. A higher one was fetched later.
enum class FetchCounter : std::uint64_t { kNotRepeated = UINT64_MAX };

// Records the blocks that an export's requests overwrite after a restart of the host, until the
// vhost-user frontend has repeated its unfinished writes. Such a write may have taken effect
// already, so it omits each block in which it would have changed nothing immediately before one of
// those overwrites. That is a valid position for it, because it began before them.
class OverwriteTracker {
 public:
  // It records until every copy of the result is destroyed, which this object and `volume` must
  // outlive.
  std::shared_ptr<OverwriteTracker> start_tracking(BlockVolume& volume);

  // `modification` has just been submitted for `range`. If it covers part of a block, the result
  // may also wait for a read of that block.
  Future<Status> track_modification(ByteRange range, Future<Status> modification,
                                    FetchCounter counter = FetchCounter::kNotRepeated) {
    if (volume_ == nullptr) [[likely]] {
      return modification;
    }
    return record_result(range, std::move(modification), counter);
  }

  // True while an unfinished modification may still change the result of list_remaining_parts().
  bool has_pending_overwrite(ByteRange range, FetchCounter counter) const;
  Future<> wait_for_change() { return changed_.wait(); }
  // The sorted parts of `range` that a repeated write of `data`, or of zeroes if it is empty, must
  // submit. Only successful modifications above `counter` count. `range` consists of whole sectors.
  std::vector<ByteRange> list_remaining_parts(ByteRange range, const Buffer& data,
                                              FetchCounter counter) const;

 private:
  static constexpr std::size_t kHashedSectorBytes = 512;

  struct PendingOverwrite : internal::ListHook {
    ByteRange range;
    ByteRange whole_blocks;  // Those that it will record.
    FetchCounter counter{};
  };
  // A block that a pending modification covers in part, and that no other one has touched since.
  struct PendingPartialBlock : internal::ListHook {
    ByteRange block;
    FetchCounter counter{};
  };
  // The bytes of a block that one modification left unchanged.
  struct PartialOverwrite {
    ByteRange range;
    FetchCounter counter{};
    std::array<std::size_t, kBlockSize / kHashedSectorBytes> sector_hashes{};

    std::size_t hash_sector(std::uint64_t offset, std::span<const std::byte> bytes) const;
    // True if the write has those bytes wherever it overlaps them.
    bool matches_write(ByteRange write_range, const Buffer& data) const;
  };

  Future<Status> record_result(ByteRange range, Future<Status> modification, FetchCounter counter);
  bool should_record_partial_block(ByteRange block, FetchCounter counter) const;
  // The sorted parts of `range` in blocks that no modification above `counter` covered entirely.
  std::vector<ByteRange> list_uncovered_parts(ByteRange range, FetchCounter counter) const;

  BlockVolume* volume_ = nullptr;  // Set while it records.
  // The highest counter for each byte of an entirely overwritten block.
  boost::icl::interval_map<std::uint64_t, std::uint64_t, boost::icl::partial_absorber, std::less,
                           boost::icl::inplace_max>
      counters_;
  std::multimap<std::uint64_t, PartialOverwrite> partial_overwrites_;  // By block index.
  internal::IntrusiveList<PendingOverwrite> pending_;
  internal::IntrusiveList<PendingPartialBlock> pending_partial_blocks_;
  Condition changed_;
};

}  // namespace twinblk
