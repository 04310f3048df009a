#include "host/read_cache/slot_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr std::uint32_t kMaxWriterLimit = 32;
// A write costs its shard about a quarter of this.
constexpr Duration kIterationTimePerWriter = std::chrono::microseconds(25);
constexpr Duration kAdaptationInterval = std::chrono::milliseconds(5);
// A write that the device completes at once can still take this many of the event loop's polls.
constexpr int kMaxPromptPollCount = 3;
constexpr std::size_t kMaxWriteSlotCount = 32;
// From this many pending blocks on, a completed write starts the next one ahead of requests.
constexpr std::uint64_t kUrgentPendingCount = 8 * kMiB / kBlockSize;
// A source is copied if it would keep more than this many times its size allocated.
constexpr std::uint64_t kMaxRetainedRatio = 4;

}  // namespace

void SlotStore::write_slots(std::span<const std::uint64_t> slots, const Buffer& source,
                            std::uint64_t first_block) {
  const bool should_copy = source.get_retained_size() > kMaxRetainedRatio * source.get_size();
  for (std::size_t index = 0; index < slots.size();) {
    BlockRange run{slots[index], 1};
    if (run.first != kNoSlot) {
      while (index + run.count < slots.size() && slots[index + run.count] == run.get_end()) {
        ++run.count;
      }
      if (should_copy) {
        const auto bytes =
            source.get_bytes().subspan((first_block + index) * kBlockSize, run.get_size_bytes());
        queue_run(run, Buffer::copy_from(bytes), 0);
      } else {
        queue_run(run, source, first_block + index);
      }
    }
    index += run.count;
  }
  start_writers();
}

void SlotStore::queue_run(BlockRange slots, const Buffer& source, std::uint64_t first_block) {
  mark_conflicting_reads(slots);
  if (is_failed_) {
    return;
  }
  // Of consecutive runs with one source, the last counts its memory.
  if (!queue_.empty() && queue_.back().has_source(source)) {
    pending_count_ -= std::exchange(queue_.back().retained_count, 0);
  }
  const auto run =
      queue_.insert(queue_.end(), Run{slots, source, first_block, slots.count,
                                      divide_rounding_up(source.get_retained_size(), kBlockSize)});
  pending_count_ += run->retained_count;
  for (std::uint64_t slot = slots.first; slot < slots.get_end(); ++slot) {
    if (const auto [entry, is_new] = latest_runs_.try_emplace(slot, run); !is_new) {
      // A scan that is faster than the device keeps replacing its own blocks.
      const auto earlier_run = std::exchange(entry->second, run);
      const bool is_dropped = --earlier_run->current_count == 0 && !earlier_run->is_submitted;
      run->has_predecessor |= !is_dropped || earlier_run->has_predecessor;
      if (is_dropped) {
        remove_run(queue_, earlier_run);
      }
    }
  }
}

const SlotStore::Run* SlotStore::find_latest_run(std::uint64_t slot) const {
  const auto entry = latest_runs_.find(slot);
  return entry == latest_runs_.end() ? nullptr : &*entry->second;
}

Future<Result<Buffer>> SlotStore::read_slots(BlockRange slots) {
  for (std::uint64_t slot = slots.first; slot < slots.get_end(); ++slot) {
    if (find_latest_run(slot) != nullptr) {
      return read_pending_slots(slots);
    }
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
  for (std::uint64_t slot = slots.first; slot < slots.get_end(); ++slot) {
    if (const Run* run = find_latest_run(slot)) {
      pending_blocks.emplace_back(slot, run->get_bytes({slot, 1}));
    }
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
  const BlockRange released{0, end_slot};
  mark_conflicting_reads(released);
  for (auto run = queue_.begin(); run != queue_.end();) {
    if (run->slots.get_end() <= end_slot) {
      run = remove_run(queue_, run);
      continue;
    }
    if (run->slots.first < end_slot) {
      const BlockRange prefix = run->slots.intersect(released);
      release_run_slots(*run, prefix);
      run->first_block += prefix.count;
      run->slots = {end_slot, run->slots.count - prefix.count};
    }
    ++run;
  }
  start_writers();
  while (is_in_flight(released)) {
    co_await write_completed_.wait();
  }
}

Future<> SlotStore::complete_writes() {
  while (writer_count_ > 0) {
    co_await write_completed_.wait();
  }
}

void SlotStore::mark_conflicting_reads(BlockRange slots) {
  for (PendingRead& read : pending_reads_) {
    read.has_conflict |= read.slots.overlaps(slots);
  }
}

bool SlotStore::is_in_flight(BlockRange slots) const {
  return std::ranges::any_of(submitted_runs_,
                             [&](const Run& run) { return run.slots.overlaps(slots); });
}

void SlotStore::release_run_slots(Run& run, BlockRange slots) {
  for (std::uint64_t slot = slots.first; slot < slots.get_end() && run.current_count > 0; ++slot) {
    if (const auto entry = latest_runs_.find(slot);
        entry != latest_runs_.end() && &*entry->second == &run) {
      latest_runs_.erase(entry);
      --run.current_count;
    }
  }
}

void SlotStore::pass_retained_count(RunList& runs, RunList::iterator run) {
  if (run != runs.begin() && std::prev(run)->has_source(run->source)) {
    std::prev(run)->retained_count += std::exchange(run->retained_count, 0);
  }
}

SlotStore::RunList::iterator SlotStore::remove_run(RunList& runs, RunList::iterator run) {
  release_run_slots(*run, run->slots);
  pass_retained_count(runs, run);
  pending_count_ -= run->retained_count;
  return runs.erase(run);
}

SlotStore::RunList::iterator SlotStore::find_adjacent_run(BlockRange slots) {
  const auto entry = latest_runs_.find(slots.get_end());
  if (entry == latest_runs_.end()) {
    return queue_.end();
  }
  const auto run = entry->second;
  const bool can_extend = !run->is_submitted && run->slots.first == slots.get_end() &&
                          slots.count + run->slots.count <= kMaxWriteSlotCount &&
                          (!run->has_predecessor || run == queue_.begin()) &&
                          !is_in_flight(run->slots);
  return can_extend ? run : queue_.end();
}

BufferList SlotStore::take_queued_runs() {
  BufferList data;
  BlockRange slots{queue_.front().slots.first, 0};
  for (auto run = queue_.begin(); run != queue_.end(); run = find_adjacent_run(slots)) {
    run->is_submitted = true;
    data.push_back(run->get_bytes(run->slots));
    slots.count += run->slots.count;
    pass_retained_count(queue_, run);
    submitted_runs_.splice(submitted_runs_.end(), queue_, run);
  }
  return data;
}

void SlotStore::complete_runs(RunList::iterator run, std::size_t run_count, const Status& status) {
  if (!status.is_ok() && !std::exchange(is_failed_, true)) {
    COUNT_PROBE("cache.device_write_failed");
    spdlog::warn("the read cache is disabled after a failed write: {}", status);
  }
  for (; run_count > 0; --run_count) {
    run = remove_run(submitted_runs_, run);
  }
  write_completed_.notify_all();
}

void SlotStore::start_writers() {
  while (writer_count_ < get_writer_limit() && can_submit()) {
    writers_.add_task(run_writer());
  }
}

std::uint32_t SlotStore::get_writer_limit() const {
  return pending_count_ >= kUrgentPendingCount ? backlog_writer_limit_ : kMinWriterLimit;
}

// A writer completes at most one write in each iteration of the event loop, and those of a busy
// shard are long. So a backlog gets more writers as long as the writes do not wait for the device
// (journal/decisions/read-cache-misses.md).
Future<> SlotStore::adapt_writer_limit(Future<Status>& write) {
  const TimePoint start_time = loop_.get_time();
  next_adaptation_time_ = start_time + kAdaptationInterval;
  for (int poll_count = 0; poll_count < kMaxPromptPollCount && !write.is_ready(); ++poll_count) {
    Future<> polled = loop_.yield();
    co_await wait_for_any(write, polled);
  }
  const auto writer_count =
      write.is_ready() ? (loop_.get_time() - start_time) / kIterationTimePerWriter : 0;
  backlog_writer_limit_ = static_cast<std::uint32_t>(std::clamp<Duration::rep>(
      writer_count, kMinWriterLimit, std::min(2 * backlog_writer_limit_, kMaxWriterLimit)));
}

// Its first write is part of the caller's slice.
// A writer ends if the first queued run overlaps the write of the other, which then continues.
Future<> SlotStore::run_writer() {
  ++writer_count_;
  for (bool should_yield = false; can_submit() && writer_count_ <= get_writer_limit();) {
    if (should_yield) {
      co_await loop_.yield_to_requests();
    }
    if (!can_submit()) {
      break;
    }
    const auto first_run = queue_.begin();
    BufferList data = take_queued_runs();
    const std::size_t run_count = data.size();
    Future<Status> write =
        device_.write(first_run->slots.first * kBlockSize, std::move(data), Durability::kVolatile);
    // The other writer may have ended at an overlap.
    start_writers();
    // A device in memory completes a small write at once.
    const bool is_inline = write.is_ready();
    if (!is_inline && pending_count_ >= kUrgentPendingCount &&
        loop_.get_time() >= next_adaptation_time_) {
      co_await adapt_writer_limit(write);
    }
    const Status status = co_await write;
    complete_runs(first_run, run_count, status);
    should_yield = is_inline || pending_count_ < kUrgentPendingCount;
  }
  --writer_count_;
  write_completed_.notify_all();
}

}  // namespace twinblk
