#pragma once

#include <algorithm>
#include <cstdint>
#include <list>
#include <map>
#include <vector>

#include "base/synchronization.h"
#include "host/frontend/block_volume.h"

namespace twinblk {

// A sparse in-memory BlockVolume for testing frontends. It aborts if a call violates the contract.
// Every request takes effect when it is called; a stall delays only its completion.
class MemoryVolume final : public BlockVolume {
 public:
  explicit MemoryVolume(std::uint64_t size_bytes) : size_bytes_(size_bytes) {}

  std::uint64_t get_size_bytes() const override { return size_bytes_; }

  Future<Result<BufferList>> read(ByteRange range) override {
    validate_range(range, kMaxRequestBytes);
    BufferList data;
    std::uint64_t offset = range.offset;
    for (const ByteRange& part : find_stored_parts(range)) {
      append_zeroes(data, part.offset - offset);
      data.push_back(Buffer::copy_from(get_stored_bytes(part)));
      offset = part.offset + part.size_bytes;
    }
    append_zeroes(data, range.offset + range.size_bytes - offset);
    return complete_request<Result<BufferList>>(std::move(data));
  }

  Future<Status> write(std::uint64_t offset, Buffer data) override {
    const ByteRange range{offset, data.get_size()};
    validate_range(range, kMaxRequestBytes);
    for (std::uint64_t index = offset / kBlockSize; index * kBlockSize < offset + range.size_bytes;
         ++index) {
      blocks_[index].resize(kBlockSize);
    }
    for (const ByteRange& part : find_stored_parts(range)) {
      std::copy_n(data.get_bytes().data() + (part.offset - offset), part.size_bytes,
                  get_stored_bytes(part).data());
    }
    last_written_buffer_ = std::move(data);
    return complete_request(Status());
  }

  Future<Status> write_zeroes(ByteRange range) override {
    validate_range(range, size_bytes_);
    for (const ByteRange& part : find_stored_parts(range)) {
      std::ranges::fill(get_stored_bytes(part), std::byte{0});
      if (part.size_bytes == kBlockSize) {
        blocks_.erase(part.offset / kBlockSize);
      }
    }
    return complete_request(Status());
  }

  Future<Status> modify_range(ByteRange range, Buffer data, SubmitterId submitter_id) override {
    if (is_full_ && !data.is_empty()) {
      waiting_writes_.push_back({range, std::move(data), submitter_id});
      return waiting_writes_.back().completion.get_future();
    }
    return BlockVolume::modify_range(range, std::move(data), submitter_id);
  }

  void cancel_waiting_modifications(SubmitterId submitter_id, ByteRange range) override {
    waiting_writes_.remove_if([&](WaitingWrite& waiting) {
      if (waiting.submitter_id != submitter_id || !waiting.range.overlaps(range)) {
        return false;
      }
      waiting.completion.set_value(Status(ErrorCode::kUnavailable, "the write was cancelled"));
      return true;
    });
  }

  // The oldest write that set_full() has delayed can no longer be cancelled.
  void admit_waiting_write() {
    if (!waiting_writes_.empty()) {
      admitted_writes_.splice(admitted_writes_.end(), waiting_writes_, waiting_writes_.begin());
    }
  }

  // The oldest admitted write takes effect and completes. Returns false if there is none.
  bool commit_admitted_write() {
    if (admitted_writes_.empty()) {
      return false;
    }
    WaitingWrite& admitted = admitted_writes_.front();
    admitted.completion.set_value(write(admitted.range.offset, admitted.data).take_value());
    admitted_writes_.pop_front();
    return true;
  }

  Future<Result<std::vector<ByteRange>>> find_allocated_ranges(ByteRange range) override {
    validate_range(range, size_bytes_);
    std::vector<ByteRange> parts = find_stored_parts(range);
    max_range_count_ = std::max(max_range_count_, parts.size());
    return complete_request<Result<std::vector<ByteRange>>>(std::move(parts));
  }

  void notify_guest_start() override { ++guest_start_count_; }
  void set_guest_possibly_stopped(bool is_stopped) override { is_guest_stopped_ = is_stopped; }
  bool is_migration_destination() const override { return is_migration_destination_; }
  void set_migration_destination() { is_migration_destination_ = true; }
  void set_guest_size_bytes(std::uint64_t size_bytes) override { guest_size_bytes_ = size_bytes; }
  Future<> wait_for_growth() override { return grown_.wait(); }
  Future<> refresh_size() override {
    ++refresh_count_;
    size_bytes_ = std::max(size_bytes_, refreshed_size_bytes_);
    while (is_stalled_ || is_refresh_stalled_) {
      co_await stall_changed_.wait();
    }
  }

  // The volume grows at the next refresh_size().
  void set_refreshed_size(std::uint64_t size_bytes) { refreshed_size_bytes_ = size_bytes; }
  void grow_volume(std::uint64_t size_bytes) {
    size_bytes_ = size_bytes;
    grown_.notify_all();
  }
  void set_stalled(bool is_stalled) {
    is_stalled_ = is_stalled;
    stall_changed_.notify_all();
  }
  void set_refresh_stalled(bool is_stalled) {
    is_refresh_stalled_ = is_stalled;
    stall_changed_.notify_all();
  }
  // While set, a write through modify_range() waits until it is cancelled or committed.
  void set_full(bool is_full) { is_full_ = is_full; }
  // Requests that complete later return `error`, unless it is success.
  void set_error(Status error) { error_ = std::move(error); }
  const Buffer& get_last_written_buffer() const { return last_written_buffer_; }
  std::uint64_t get_request_count() const { return request_count_; }
  // Of one find_allocated_ranges().
  std::size_t get_max_range_count() const { return max_range_count_; }
  std::uint64_t get_refresh_count() const { return refresh_count_; }
  std::uint64_t get_guest_size_bytes() const { return guest_size_bytes_; }
  bool is_guest_possibly_stopped() const { return is_guest_stopped_; }
  std::uint64_t get_guest_start_count() const { return guest_start_count_; }

 private:
  struct WaitingWrite {
    ByteRange range;
    Buffer data;
    SubmitterId submitter_id = SubmitterId::kNone;
    Promise<Status> completion;
  };

  void validate_range(ByteRange range, std::uint64_t max_size_bytes) const {
    CHECK(range.size_bytes > 0 && range.size_bytes <= max_size_bytes &&
              range.offset < size_bytes_ && range.size_bytes <= size_bytes_ - range.offset,
          "invalid offset={} size_bytes={}", range.offset, range.size_bytes);
  }

  // Returns the intersection of `range` with each stored block.
  std::vector<ByteRange> find_stored_parts(ByteRange range) const {
    const std::uint64_t end = range.offset + range.size_bytes;
    std::vector<ByteRange> parts;
    for (auto block = blocks_.lower_bound(range.offset / kBlockSize);
         block != blocks_.end() && block->first * kBlockSize < end; ++block) {
      const std::uint64_t start = std::max(range.offset, block->first * kBlockSize);
      parts.push_back({start, std::min(end, (block->first + 1) * kBlockSize) - start});
    }
    return parts;
  }

  std::span<std::byte> get_stored_bytes(ByteRange part) {
    return std::span(blocks_.at(part.offset / kBlockSize))
        .subspan(part.offset % kBlockSize, part.size_bytes);
  }

  template <typename T>
  Future<T> complete_request(T result) {
    ++request_count_;
    while (is_stalled_) {
      co_await stall_changed_.wait();
    }
    CO_RETURN_IF_ERROR(error_);
    co_return std::move(result);
  }

  std::uint64_t size_bytes_;
  std::uint64_t refreshed_size_bytes_ = 0;
  std::uint64_t guest_size_bytes_ = 0;
  bool is_migration_destination_ = false;
  std::map<std::uint64_t, std::vector<std::byte>> blocks_;  // By block index.
  Buffer last_written_buffer_;
  std::uint64_t request_count_ = 0;
  std::uint64_t refresh_count_ = 0;
  std::size_t max_range_count_ = 0;
  std::uint64_t guest_start_count_ = 0;
  bool is_guest_stopped_ = false;
  Status error_;
  bool is_stalled_ = false;
  bool is_refresh_stalled_ = false;
  bool is_full_ = false;
  std::list<WaitingWrite> waiting_writes_;
  std::list<WaitingWrite> admitted_writes_;
  Condition stall_changed_;
  Condition grown_;
};

}  // namespace twinblk
