#pragma once

#include <cstdint>
#include <memory>
#include <vector>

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

  bool is_zero() const { return data.bytes.is_empty(); }
};

// Sorted, disjoint ranges. A block in neither list is unwritten.
struct WrittenRanges {
  std::vector<BlockRange> allocated;  // These may be in any state.
  std::vector<BlockRange> zeroed;
  bool is_throttled = false;  // Further queries may have to wait for the rate controller.
};

// What a tenant bought. One paid I/O is a request of up to 16 KiB.
struct VolumeRate {
  std::uint64_t paid_iops = 0;
  std::uint64_t weight = 0;
  std::uint64_t limit_iops = 0;  // Zero is unlimited.
  // The dirty budget is so full that the guest's writes depend on destage.
  bool is_destage_urgent = false;
  // Destage's least share of the volume's rate while read misses also wait.
  double destage_share = 0;
  // The paid I/Os that the guest has written so far while destage was urgent and throttled.
  std::uint64_t guest_write_count = 0;
  // The backend I/Os that partial blocks have recently added to each paid I/O of the guest.
  double overhead_ratio = 0;

  bool operator==(const VolumeRate&) const = default;
};

// The clone for which an image is read.
struct ReadPayer {
  VolumeId volume_id{};
  std::uint64_t paid_iops = 1;
  std::uint64_t weight = 1;
};

// The state of a volume whose requests wait because the storage nodes are saturated.
struct BackendThrottling {
  double iops = 0;                 // See qos::VolumePacer::get_target_iops().
  bool is_oversubscribed = false;  // It gets less than its paid rate.
  bool is_host_saturated = false;  // This host's threads or link limit it, not the storage nodes.
  Duration write_latency{};        // Of write(), without the rate controller's delay.
  // The progress of the commit that ends at this sequence.
  Sequence commit_sequence{};
  std::uint64_t sent_block_count = 0;
};

// One lease holder's access to a volume's destaged data, used by one thread. Operations retry
// through node failures for as long as it takes; destroying a Future abandons the operation.
// The volume outlives its Futures.
class BackendVolume {
 public:
  virtual ~BackendVolume() = default;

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

  // Charges this volume for reads that read_for_payer() of another Backend has completed.
  virtual void charge_image_reads(std::uint64_t /*paid_io_count*/) {}
  // Reports the paid I/Os that a clone has added by dividing reads between this volume and its
  // image.
  virtual void record_split_reads(std::uint64_t /*paid_io_count*/) {}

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
  // The same, but it also tells zeroed blocks from unwritten ones. The default claims nothing.
  virtual Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) {
    return Future<Result<WrittenRanges>>::make_ready(WrittenRanges{.allocated = {range}});
  }
  virtual Future<Result<WrittenRanges>> find_written_ranges_for_payer(BlockRange range,
                                                                      ReadPayer /*payer*/) {
    return find_written_ranges(range);
  }

  virtual void set_rate(const VolumeRate& rate) = 0;
  // Completes when the rate controller next delays a request.
  virtual Future<BackendThrottling> wait_for_throttling() = 0;
};

}  // namespace twinblk
