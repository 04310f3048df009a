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

// The lease holder of `epoch` had committed the volume's records through `sequence`.
struct CommitEvidence {
  Epoch epoch{};
  Sequence sequence{};

  auto operator<=>(const CommitEvidence&) const = default;
};

// Sorted, disjoint ranges. A block in neither list is unwritten.
struct WrittenRanges {
  std::vector<BlockRange> allocated;  // These may be in any state.
  std::vector<BlockRange> zeroed;
  CommitEvidence latest_commit;  // From the versions of the chunks whose replicas answered.
  bool is_throttled = false;     // Further queries may have to wait for the rate controller.
};

// Opens an object that no longer changes, for reading. Many hosts read it, so each prefers other
// replicas.
inline constexpr Epoch kImmutableEpoch{0};

// What a tenant bought. One paid I/O is a request of up to 16 KiB.
struct VolumeRate {
  std::uint64_t paid_iops = 0;
  std::uint64_t weight = 0;
  std::uint64_t limit_iops = 0;  // Zero is unlimited.
  // The dirty budget is so full that the guest's writes depend on destage.
  bool is_destage_urgent = false;
  // Destage's least share of the volume's rate while read misses also wait.
  double destage_share = 0;
  // Only the age of their records prompts the writes, so nothing waits for their completion.
  bool is_destage_periodic = false;
  // The paid I/Os that the guest has written so far while destage was urgent and throttled.
  std::uint64_t guest_write_count = 0;
  // The backend I/Os that partial blocks have recently added to each paid I/O of the guest.
  double overhead_ratio = 0;
  // write() fails with kNoSpace instead of waiting for a full storage node.
  bool reports_no_space = false;
  // The volume's last committed record. The versions of later writes preserve it.
  Sequence committed_sequence{};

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
  // their old or new contents. Fails only if no replica has an intact copy of a block.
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

  // Stores sorted, disjoint extents and completes once they are synced on every in-sync replica.
  // Outstanding calls have no block in common, and complete in any order. The holder stops at an
  // abandoned or failed one: the next lease holder writes those blocks again, with the same or
  // newer contents, in batches of its own choice. Fails with kFenced if a higher epoch has written
  // one of the chunks, or if the loss of one of their groups was accepted after the volume was
  // opened.
  // After kNoSpace (see VolumeRate) the same holder may continue. Any part of that batch may be
  // stored, even later, until another batch covers its blocks.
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
  // Returns the highest version in the chunks of the sorted `ranges`. It waits for silent nodes,
  // and omits only chunks whose reads fail. The default claims nothing.
  virtual Future<CommitEvidence> find_latest_commit(std::vector<BlockRange> /*ranges*/) {
    return Future<CommitEvidence>::make_ready();
  }

  // States that the caller does not distinguish unwritten blocks from zeroed ones from
  // `block_count` on, under any epoch. Reads may then report those unwritten blocks as zeroed,
  // which lets the backend forget where discards began and ended.
  virtual void set_image_size(std::uint64_t /*block_count*/) {}

  virtual void set_rate(const VolumeRate& rate) = 0;
  // Completes when the rate controller next delays a request.
  virtual Future<BackendThrottling> wait_for_throttling() = 0;
};

// A host's only view of the storage nodes.
class Backend {
 public:
  virtual ~Backend() = default;

  // Call after the previous lease holder was fenced, and at most once for each epoch that writes.
  // Waits until the current placement is known. The Backend outlives the result.
  virtual Future<std::unique_ptr<BackendVolume>> open_volume(VolumeId volume_id, Epoch epoch) = 0;
};

}  // namespace twinblk
