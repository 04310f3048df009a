#include "host/read_cache/slot_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"

namespace twinblk {
namespace {

// These limit the cache writes that can be ahead of a log write in the device's queue, and that its
// flush must drain (journal/decisions/commit-pipeline.md).
constexpr std::uint32_t kMaxWriterCount = 2;
constexpr std::size_t kMaxRunSlotCount = 32;

}  // namespace

void SlotStore::write_slots(std::span<const std::uint64_t> slots, const Buffer& source,
                            std::uint64_t first_block) {
  for (std::size_t index = 0; index < slots.size();) {
    BlockRange run{slots[index], 1};
    if (run.first != kNoSlot) {
      while (index + run.count < slots.size() && slots[index + run.count] == run.get_end()) {
        ++run.count;
      }
      write_run(run, source, first_block + index);
    }
    index += run.count;
  }
  submit_writes();
}

bool SlotStore::has_pending_write(BlockRange slots) const {
  const auto write = pending_writes_.lower_bound(slots.first);
  return write != pending_writes_.end() && write->first < slots.get_end();
}

void SlotStore::write_run(BlockRange slots, const Buffer& source, std::uint64_t first_block) {
  mark_conflicting_reads(slots);
  if (is_failed_) {
    return;
  }
  if (writer_count_ == kMaxWriterCount || !queue_.empty() || has_pending_write(slots)) {
    queue_run(slots, source, first_block);
    return;
  }
  BufferList run;
  run.push_back(source.get_slice(first_block * kBlockSize, slots.get_size_bytes()));
  Future<Status> write =
      device_.write(slots.first * kBlockSize, std::move(run), Durability::kVolatile);
  if (write.is_ready()) {
    record_write_status(write.get_value());
    return;
  }
  for (std::uint64_t offset = 0; offset < slots.count; ++offset) {
    pending_writes_[slots.first + offset] = {
        .bytes = source.get_slice((first_block + offset) * kBlockSize, kBlockSize),
        .is_in_flight = true};
  }
  writers_.add_task(run_writer(slots, std::move(write)));
}

void SlotStore::queue_run(BlockRange slots, const Buffer& source, std::uint64_t first_block) {
  // A slice keeps its whole source allocated, and get_pending_count() must bound the memory.
  const bool should_share =
      source.get_retained_size() == slots.get_size_bytes() && slots.count <= kMaxSmallBlockCount;
  for (std::uint64_t offset = 0; offset < slots.count; ++offset) {
    PendingWrite& write = pending_writes_[slots.first + offset];
    const std::uint64_t byte_offset = (first_block + offset) * kBlockSize;
    write.bytes = should_share
                      ? source.get_slice(byte_offset, kBlockSize)
                      : Buffer::copy_from(source.get_bytes().subspan(byte_offset, kBlockSize));
    if (!write.is_queued && !write.is_in_flight) {
      queue_.push_back(slots.first + offset);
    }
    write.is_queued = true;
  }
}

void SlotStore::submit_writes() {
  while (!queue_.empty() && writer_count_ < kMaxWriterCount) {
    writers_.add_task(run_writer({}, {}));
  }
}

void SlotStore::record_write_status(const Status& status) {
  if (!status.is_ok() && !std::exchange(is_failed_, true)) {
    COUNT_PROBE("cache.device_write_failed");
    spdlog::warn("the read cache is disabled after a failed write: {}", status);
  }
}

Future<Result<Buffer>> SlotStore::read_slots(BlockRange slots) {
  if (has_pending_write(slots)) {
    return read_pending_slots(slots);
  }
  Future<Result<Buffer>> read = device_.read(slots.first * kBlockSize, slots.get_size_bytes());
  return read.is_ready() ? std::move(read) : wait_for_read(slots, std::move(read));
}

Future<Result<Buffer>> SlotStore::wait_for_read(BlockRange slots,
                                                Future<Result<Buffer>> device_read) {
  PendingRead read;
  read.slots = slots;
  pending_reads_.push_back(read);
  Result<Buffer> result = co_await device_read;
  if (read.has_conflict) {
    COUNT_PROBE("cache.slot_changed_during_read");
    co_return Status(ErrorCode::kConflict, "a cache slot changed during its read");
  }
  co_return result;
}

Future<Result<Buffer>> SlotStore::read_pending_slots(BlockRange slots) {
  std::vector<std::pair<std::uint64_t, Buffer>> pending_blocks;
  for (auto write = pending_writes_.lower_bound(slots.first);
       write != pending_writes_.end() && write->first < slots.get_end(); ++write) {
    pending_blocks.emplace_back(write->first, write->second.bytes);
  }
  Buffer bytes;
  if (pending_blocks.size() < slots.count) {
    const Result<Buffer> result = co_await wait_for_read(
        slots, device_.read(slots.first * kBlockSize, slots.get_size_bytes()));
    CO_RETURN_IF_ERROR(result);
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

Future<> SlotStore::run_writer(BlockRange slots, Future<Status> write) {
  ++writer_count_;
  // A device in memory completes small writes at once, and the queue may be long.
  for (std::uint64_t inline_count = 0;;) {
    if (slots.count > 0) {
      inline_count = write.is_ready() ? inline_count + slots.count : 0;
      const Status status = co_await write;
      record_write_status(status);
      complete_run(slots);
    }
    if (inline_count >= kMaxSmallBlockCount && !queue_.empty()) {
      inline_count = 0;
      co_await loop_.yield_to_requests();
    }
    if (queue_.empty()) {
      break;
    }
    BufferList run = take_queued_run(queue_.front());
    slots = {queue_.front(), run.size()};
    queue_.pop_front();
    if (!run.empty()) {
      write = device_.write(slots.first * kBlockSize, std::move(run), Durability::kVolatile);
    }
  }
  --writer_count_;
}

}  // namespace twinblk
