#pragma once

// One operation of a FileDevice. Private to this directory.

#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <span>

#include "io/device/device.h"
#include "io/device/mapped_copy.h"
#include "io/loop/reactor.h"

namespace twinblk::file_device_internal {

// The approximate limit of one system call on tmpfs, which takes about 10 microseconds. It blocks
// the event loop and, if it writes, every other thread's writes to the file.
inline constexpr std::uint64_t kInlineSliceBytes = 64 * kKiB;
// The same for a copy through the mapping, whose pages each miss the TLB.
inline constexpr std::uint64_t kMappedSliceBytes = 32 * kKiB;

enum class OperationKind : std::uint8_t { kRead, kWrite, kSync };

// The part of an operation that remains to be done.
class Transfer {
 public:
  // An inline call or a copy moves about `slice_bytes`.
  Transfer(OperationKind kind, std::uint64_t offset, BufferList&& buffers, int flags,
           std::size_t slice_bytes)
      : kind_(kind),
        flags_(flags),
        offset_(offset),
        slice_bytes_(slice_bytes),
        buffers_(std::move(buffers)) {
    for (Buffer& buffer : buffers_) {
      for (std::span<std::byte> rest = buffer.get_mutable_bytes(); !rest.empty();
           rest = rest.subspan(vectors_.back().iov_len)) {
        vectors_.push_back({rest.data(), std::min(rest.size(), slice_bytes)});
      }
      size_bytes_ += buffer.get_size();
    }
  }

  OperationKind get_kind() const { return kind_; }
  const BufferList& get_buffers() const { return buffers_; }
  std::size_t get_size_bytes() const { return size_bytes_; }
  int get_errno() const { return error_number_; }
  Durability get_durability() const {
    return kind_ == OperationKind::kSync || flags_ == RWF_DSYNC ? Durability::kSynced
                                                                : Durability::kVolatile;
  }

  // A synced write is a batch of the log, which later small writes wait for (I2).
  Reactor::Priority get_priority() const {
    if (flags_ == RWF_DSYNC) {
      return get_size_bytes() > kInlineSliceBytes ? Reactor::Priority::kBlocking
                                                  : Reactor::Priority::kSmall;
    }
    return Reactor::get_priority_for_size(get_size_bytes());
  }

  void prepare_submission(io_uring_sqe* entry, int descriptor) const {
    if (kind_ == OperationKind::kSync) {
      io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
      return;
    }
    // This spares the kernel a copy of the vector.
    if (first_vector_ + 1 == vectors_.size() && vectors_.back().iov_len <= INT_MAX) {
      io_uring_prep_rw(kind_ == OperationKind::kRead ? IORING_OP_READ : IORING_OP_WRITE, entry,
                       descriptor, vectors_.back().iov_base,
                       static_cast<unsigned>(vectors_.back().iov_len), offset_);
      entry->rw_flags = flags_;
      return;
    }
    const auto prepare =
        kind_ == OperationKind::kRead ? io_uring_prep_readv2 : io_uring_prep_writev2;
    prepare(entry, descriptor, vectors_.data() + first_vector_,
            static_cast<unsigned>(std::min<std::size_t>(vectors_.size() - first_vector_, IOV_MAX)),
            offset_, flags_);
  }

  // Returns what io_uring would: a byte count or a negated errno.
  ssize_t call_inline(int descriptor) const {
    const auto call = kind_ == OperationKind::kRead ? preadv2 : pwritev2;
    const ssize_t result =
        kind_ == OperationKind::kSync
            ? fdatasync(descriptor)
            : call(descriptor, vectors_.data() + first_vector_,
                   static_cast<int>(count_slice_vectors()), static_cast<off_t>(offset_), flags_);
    return result < 0 ? -errno : result;
  }

  // Copies one slice to or from the file's mapping, and returns its size or -EIO.
  ssize_t copy_slice(std::byte* mapping) const {
    const MappedAccess access;
    std::byte* position = mapping + offset_;
    for (const iovec& vector : std::span(vectors_).subspan(first_vector_, count_slice_vectors())) {
      if (kind_ == OperationKind::kRead) {
        std::memcpy(vector.iov_base, position, vector.iov_len);
      } else {
        store_mapped_bytes(position, vector.iov_base, vector.iov_len);
      }
      position += vector.iov_len;
    }
    finish_mapped_stores();
    return access.has_faulted() ? -EIO : position - (mapping + offset_);
  }

  // Before the next submission. It grows while the kernel keeps refusing the operation.
  Duration get_retry_delay() const {
    return refusal_count_ < 2
               ? Duration()
               : std::chrono::microseconds(std::int64_t{25} << std::min(refusal_count_, 9U));
  }

  // Accounts for the result of one system call. Returns true if the operation has ended.
  bool advance(ssize_t result) {
    // These mean that nothing was attempted, not that the device failed. io_uring cancels an
    // operation for which it cannot create a worker.
    if (result == -EAGAIN || result == -EINTR || result == -ECANCELED) {
      ++refusal_count_;
      return false;
    }
    refusal_count_ = 0;
    if (result < 0 || (result == 0 && first_vector_ < vectors_.size())) {
      error_number_ = result < 0 ? static_cast<int>(-result) : ENODATA;
      return true;
    }
    auto remaining_bytes = static_cast<std::size_t>(result);
    offset_ += remaining_bytes;
    while (remaining_bytes > 0) {
      iovec& vector = vectors_[first_vector_];
      const std::size_t part_bytes = std::min(remaining_bytes, vector.iov_len);
      vector = {static_cast<std::byte*>(vector.iov_base) + part_bytes, vector.iov_len - part_bytes};
      remaining_bytes -= part_bytes;
      first_vector_ += vector.iov_len == 0 ? 1 : 0;
    }
    return first_vector_ == vectors_.size();
  }

 private:
  // Returns how many of the remaining vectors it takes to reach `slice_bytes_`, at most IOV_MAX.
  unsigned count_slice_vectors() const {
    unsigned count = 0;
    for (std::size_t size_bytes = 0;
         size_bytes < slice_bytes_ && count < IOV_MAX && first_vector_ + count < vectors_.size();
         ++count) {
      size_bytes += vectors_[first_vector_ + count].iov_len;
    }
    return count;
  }

  OperationKind kind_;
  int flags_;
  std::uint64_t offset_;
  std::size_t slice_bytes_;
  std::size_t size_bytes_ = 0;
  BufferList buffers_;
  absl::InlinedVector<iovec, 4, PoolAllocator<iovec>> vectors_;
  std::size_t first_vector_ = 0;
  int error_number_ = 0;
  unsigned refusal_count_ = 0;  // Since the last progress.
};

}  // namespace twinblk::file_device_internal
