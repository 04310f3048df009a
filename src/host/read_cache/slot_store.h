#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <span>

#include "base/memory_pool.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "base/types.h"
#include "host/read_cache/cache_index.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// The cache's device blocks, with write-behind. A write takes effect for read_slots() at once and
// reaches the device later, in background slices, with at most one device write per slot in flight.
class SlotStore {
 public:
  SlotStore(EventLoop& loop, Device& device) : loop_(loop), device_(device) {}

  // After a failed write the contents of the slots are unknown, and further writes are ignored.
  bool is_failed() const { return is_failed_; }
  // The blocks of memory that incomplete writes keep allocated. Callers bound it.
  std::uint64_t get_pending_count() const { return pending_count_; }

  // Writes block `first_block + i` of `source` to `slots[i]`, in order, except where that is
  // kNoSlot. Adjacent slots are merged, also with those of other calls. Call it in a background
  // slice.
  void write_slots(std::span<const std::uint64_t> slots, const Buffer& source,
                   std::uint64_t first_block);

  // Returns the contents at the time of the call. Fails with kConflict if one of the slots is
  // written or released before the read completes. The store outlives the Future.
  Future<Result<Buffer>> read_slots(BlockRange slots);

  // Drops the queued writes below `end_slot`, and completes when none is in flight there.
  Future<> release_slots(std::uint64_t end_slot);
  // Completes when every write has reached the device or failed.
  Future<> complete_writes();

 private:
  // Consecutive blocks of one buffer, for consecutive slots.
  struct Run {
    Buffer get_bytes(BlockRange part) const {
      return source.get_slice((first_block + part.first - slots.first) * kBlockSize,
                              part.get_size_bytes());
    }

    bool has_source(const Buffer& other) const {
      return source.get_bytes().data() == other.get_bytes().data();
    }

    BlockRange slots;
    Buffer source;
    std::uint64_t first_block = 0;
    std::uint64_t current_count = 0;   // Of the slots, those that no later run writes.
    std::uint64_t retained_count = 0;  // Its part of pending_count_.
    bool is_submitted = false;
    bool has_predecessor = false;  // It may overlap an earlier run, which it must not pass.
  };
  using RunList = std::list<Run, PoolAllocator<Run>>;

  // It limits the cache writes that can be ahead of a log write in the device's queue, and that its
  // flush must drain (journal/decisions/commit-pipeline.md).
  static constexpr std::uint32_t kMinWriterLimit = 2;

  struct PendingRead : internal::ListHook {
    BlockRange slots;
    bool has_conflict = false;
  };

  // Returns null if the device has the slot's contents.
  const Run* find_latest_run(std::uint64_t slot) const;
  Future<Result<Buffer>> read_pending_slots(BlockRange slots);
  Future<Result<Buffer>> wait_for_read(BlockRange slots, Future<Result<Buffer>> device_read);
  void queue_run(BlockRange slots, const Buffer& source, std::uint64_t first_block);
  void mark_conflicting_reads(BlockRange slots);
  bool is_in_flight(BlockRange slots) const;
  // Makes `run` no longer the latest one of `slots`.
  void release_run_slots(Run& run, BlockRange slots);
  RunList::iterator remove_run(RunList& runs, RunList::iterator run);
  // Before `run` leaves `runs`, the one before it takes over the count of a common source.
  static void pass_retained_count(RunList& runs, RunList::iterator run);
  // Returns a queued run that can extend a write of `slots`, or the end of the queue.
  RunList::iterator find_adjacent_run(BlockRange slots);
  // Moves the first queued run, and those that extend it, to the end of `submitted_runs_`, and
  // returns their data.
  BufferList take_queued_runs();
  void complete_runs(RunList::iterator run, std::size_t run_count, const Status& status);
  bool can_submit() const { return !queue_.empty() && !is_in_flight(queue_.front().slots); }
  void start_writers();
  std::uint32_t get_writer_limit() const;
  Future<> adapt_writer_limit(Future<Status>& write);
  Future<> run_writer();

  EventLoop& loop_;
  Device& device_;
  bool is_failed_ = false;
  RunList queue_;
  RunList submitted_runs_;
  absl::flat_hash_map<std::uint64_t, RunList::iterator> latest_runs_;  // By slot.
  std::uint64_t pending_count_ = 0;
  internal::IntrusiveList<PendingRead> pending_reads_;
  Condition write_completed_;
  std::uint32_t writer_count_ = 0;
  std::uint32_t backlog_writer_limit_ = kMinWriterLimit;
  TimePoint next_adaptation_time_;
  TaskSet writers_;
};

}  // namespace twinblk
