#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "backend/api/volume_throttle.h"
#include "base/checksum.h"
#include "base/future.h"
#include "base/status.h"
#include "base/types.h"

namespace twinblk {

// Consecutive blocks that either all have data or all read as zeroes.
struct Extent {
  BlockRange range;
  BlockData data;  // Empty for zeroes.
  // Set by a read of zeroes that no write has covered, as opposed to zeroes that one has stored.
  bool is_unwritten = false;
  // Only in a write, and without data: reads of the blocks fail until they are written again.
  bool is_lost = false;

  bool is_zero() const { return data.bytes.is_empty(); }
};

// Sorted, disjoint ranges. A block in neither list is unwritten.
struct WrittenRanges {
  std::vector<BlockRange> allocated;  // These may be in any state.
  std::vector<BlockRange> zeroed;
  bool is_throttled = false;     // Further queries may have to wait for the rate controller.
  std::vector<BlockRange> lost;  // The part of `allocated` that was written with Extent::is_lost.
};

// The clone for which an image is read.
struct ReadPayer {
  VolumeId volume_id{};
  std::uint64_t paid_iops = 1;
  std::uint64_t weight = 1;
};

// One lease holder's access to a volume's destaged data, used by one thread. Operations retry
// through node failures for as long as it takes; destroying a Future abandons the operation.
// The volume outlives its Futures.
class BackendVolume : public VolumeThrottle {
 public:
  // Returns verified extents that cover `range` exactly, in order. It reflects every write() that
  // completed earlier, under this or any earlier epoch. Blocks of an unfinished write() may have
  // their old or new contents. Fails only if a block cannot be read or decoded.
  virtual Future<Result<std::vector<Extent>>> read(BlockRange range) = 0;
  // The same, but charged to `payer`: together with its own traffic if this Backend has it open,
  // and otherwise at the given rate.
  virtual Future<Result<std::vector<Extent>>> read_for_payer(BlockRange range,
                                                             ReadPayer /*payer*/) {
    return read(range);
  }

  // Adds sorted, disjoint extents to the next commit; see CommittingVolume. The holder stops at an
  // abandoned or failed call.
  virtual Future<Status> write(std::vector<Extent> extents) = 0;

  // Returns the sorted, disjoint parts of `range` that may hold data; the rest reads as zeroes.
  virtual Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) = 0;
  // The same, but paced apart from the queries of other payers.
  virtual Future<Result<std::vector<BlockRange>>> find_allocated_ranges_for_payer(
      BlockRange range, ReadPayer /*payer*/) {
    return find_allocated_ranges(range);
  }
  // The same, but it also tells zeroed blocks from unwritten ones. By default, all may have data.
  virtual Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) {
    return Future<Result<WrittenRanges>>::make_ready(WrittenRanges{.allocated = {range}});
  }
  virtual Future<Result<WrittenRanges>> find_written_ranges_for_payer(BlockRange range,
                                                                      ReadPayer /*payer*/) {
    return find_written_ranges(range);
  }
};

}  // namespace twinblk
