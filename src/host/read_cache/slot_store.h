#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <span>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "base/types.h"
#include "host/read_cache/cache_index.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// The cache's device blocks, with write-behind. A write takes effect for read_slots() at once and
// reaches the device later, with at most one device write per slot in flight.
class SlotStore {
 public:
  SlotStore(EventLoop& loop, Device& device) : loop_(loop), device_(device) {}

  // After a failed write the contents of the slots are unknown, and further writes are ignored.
  bool is_failed() const { return is_failed_; }
  // The slots whose data is held in memory. Callers bound it.
  std::uint64_t get_pending_count() const { return pending_writes_.size(); }

  // Writes block `first_block + i` of `source` to `slots[i]`, in order, except where that is
  // kNoSlot. Adjacent slots are merged. Data that must wait for the device is copied unless it is
  // a whole small buffer.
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
  struct PendingWrite {
    Buffer bytes;
    bool is_queued = false;  // `bytes` has not been submitted.
    bool is_in_flight = false;
  };

  struct PendingRead : internal::ListHook {
    BlockRange slots;
    bool has_conflict = false;
  };

  bool has_pending_write(BlockRange slots) const;
  Future<Result<Buffer>> read_pending_slots(BlockRange slots);
  Future<Result<Buffer>> wait_for_read(BlockRange slots, Future<Result<Buffer>> device_read);
  void write_run(BlockRange slots, const Buffer& source, std::uint64_t first_block);
  void queue_run(BlockRange slots, const Buffer& source, std::uint64_t first_block);
  void submit_writes();
  void record_write_status(const Status& status);
  void mark_conflicting_reads(BlockRange slots);
  // Marks the queued slots that are consecutive from `first_slot` as in flight.
  BufferList take_queued_run(std::uint64_t first_slot);
  void complete_run(BlockRange slots);
  // Completes `write` of `slots`, if there are any, and then writes the queue.
  Future<> run_writer(BlockRange slots, Future<Status> write);

  EventLoop& loop_;
  Device& device_;
  bool is_failed_ = false;
  absl::btree_map<std::uint64_t, PendingWrite> pending_writes_;
  std::deque<std::uint64_t> queue_;  // May contain slots that were already submitted or dropped.
  internal::IntrusiveList<PendingRead> pending_reads_;
  Condition write_completed_;
  std::uint32_t writer_count_ = 0;
  TaskSet writers_;
};

}  // namespace twinblk
