#include "cache/slot_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"

namespace twinblk {
namespace {

// These limit the cache writes that can be ahead of a log write in the device's queue, and that its
// flush must drain (journal/commit-pipeline.md).
constexpr std::uint32_t kMaxWriterCount = 2;
constexpr std::size_t kMaxRunSlotCount = 32;

}  // namespace

void SlotStore::write_slot(std::uint64_t slot, std::span<const std::byte> bytes) {
  mark_conflicting_reads({slot, 1});
  if (is_failed_) {
    return;
  }
  PendingWrite& write = pending_writes_[slot];
  // A slice would keep its whole source buffer allocated, and may not be aligned.
  write.bytes = Buffer::copy_from(bytes);
  if (!write.is_queued && !write.is_in_flight) {
    queue_.push_back(slot);
  }
  write.is_queued = true;
}

void SlotStore::submit_writes() {
  while (!queue_.empty() && writer_count_ < kMaxWriterCount) {
    writers_.add_task(run_writer());
  }
}

Future<Result<Buffer>> SlotStore::read_slots(BlockRange slots) {
  std::vector<std::pair<std::uint64_t, Buffer>> pending_blocks;
  for (auto write = pending_writes_.lower_bound(slots.first);
       write != pending_writes_.end() && write->first < slots.get_end(); ++write) {
    pending_blocks.emplace_back(write->first, write->second.bytes);
  }
  Buffer bytes;
  if (pending_blocks.size() < slots.count) {
    PendingRead read;
    read.slots = slots;
    pending_reads_.push_back(read);
    Result<Buffer> result = co_await device_.read(slots.first * kBlockSize, slots.get_size_bytes());
    if (read.has_conflict) {
      COUNT_PROBE("cache.slot_changed_during_read");
      co_return Status(ErrorCode::kConflict, "a cache slot changed during its read");
    }
    if (!result.is_ok() || pending_blocks.empty()) {
      co_return result;
    }
    bytes = Buffer::copy_from(result->get_bytes());
  } else {
    bytes = Buffer::allocate(slots.get_size_bytes());
  }
  for (const auto& [slot, block] : pending_blocks) {
    std::copy_n(block.get_bytes().data(), block.get_size(),
                bytes.get_mutable_bytes().data() + (slot - slots.first) * kBlockSize);
  }
  co_return bytes;
}

Future<> SlotStore::release_slots(std::uint64_t end_slot) {
  mark_conflicting_reads({0, end_slot});
  for (auto write = pending_writes_.begin();
       write != pending_writes_.end() && write->first < end_slot;) {
    write->second.is_queued = false;
    write = write->second.is_in_flight ? std::next(write) : pending_writes_.erase(write);
  }
  while (!pending_writes_.empty() && pending_writes_.begin()->first < end_slot) {
    co_await write_completed_.wait();
  }
}

Future<> SlotStore::complete_writes() {
  submit_writes();
  while (!pending_writes_.empty()) {
    co_await write_completed_.wait();
  }
}

void SlotStore::mark_conflicting_reads(BlockRange slots) {
  for (PendingRead& read : pending_reads_) {
    read.has_conflict |= read.slots.overlaps(slots);
  }
}

BufferList SlotStore::take_queued_run(std::uint64_t first_slot) {
  BufferList run;
  for (auto write = pending_writes_.find(first_slot);
       write != pending_writes_.end() && write->first == first_slot + run.size() &&
       write->second.is_queued && !write->second.is_in_flight && run.size() < kMaxRunSlotCount;
       ++write) {
    write->second.is_queued = false;
    write->second.is_in_flight = true;
    run.push_back(write->second.bytes);
  }
  return run;
}

void SlotStore::complete_run(BlockRange slots) {
  auto write = pending_writes_.find(slots.first);
  for (std::uint64_t slot = slots.first; slot < slots.get_end(); ++slot) {
    if (write->second.is_queued) {
      write->second.is_in_flight = false;
      queue_.push_back(slot);
      ++write;
    } else {
      write = pending_writes_.erase(write);
    }
  }
  write_completed_.notify_all();
}

Future<> SlotStore::run_writer() {
  ++writer_count_;
  while (!queue_.empty()) {
    const std::uint64_t first_slot = queue_.front();
    queue_.pop_front();
    BufferList run = take_queued_run(first_slot);
    const BlockRange slots{first_slot, run.size()};
    if (run.empty()) {
      continue;
    }
    Future<Status> write =
        device_.write(first_slot * kBlockSize, std::move(run), Durability::kVolatile);
    const Status status = co_await write;
    if (!status.is_ok() && !std::exchange(is_failed_, true)) {
      COUNT_PROBE("cache.device_write_failed");
      spdlog::warn("the read cache is disabled after a failed write: {}", status);
    }
    complete_run(slots);
  }
  --writer_count_;
}

}  // namespace twinblk
