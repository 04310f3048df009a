#include "io/device/file_device.h"

#include <linux/falloc.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>
#include <utility>

#include "io/device/block_discard.h"
#include "io/device/device_file_state.h"
#include "io/device/file_device_transfer.h"
#include "io/device/mapped_copy.h"
#include "io/loop/reactor.h"

namespace twinblk {
namespace {

using namespace file_device_internal;

// Small writes wait for an earlier large record of their volume, so it is stored in one piece.
constexpr std::uint64_t kMappedLogSliceBytes = 288 * kKiB;
// BackingSpace's margin is an eighth of the file system, up to this size.
constexpr std::uint64_t kMaxSpaceMarginBytes = 256 * kMiB;
constexpr std::chrono::seconds kCloseTimeout(5);

void align_buffers(BufferList& buffers) {
  if (!std::ranges::all_of(buffers, &Buffer::is_block_aligned)) {
    buffers = {buffers.size() == 1 ? Buffer::copy_from(buffers.front().get_bytes())
                                   : concatenate_buffers(buffers)};
  }
}

// Uses io_uring, except on tmpfs, where io_uring would hand every operation to a kernel worker
// that costs more than the copy (see journal/decisions/device-submission.md).
class FileDevice final : public Device {
 public:
  FileDevice(std::shared_ptr<Reactor> reactor, std::shared_ptr<DeviceFile::State> file,
             std::uint64_t offset, std::uint64_t size_bytes)
      : reactor_(std::move(reactor)),
        file_(std::move(file)),
        mapping_(file_->mapping.get()),
        base_offset_(offset),
        size_bytes_(size_bytes) {
    if (file_->emulated_drive) {
      emulated_queue_ = std::make_unique<EmulatedDrive::Queue>(*file_->emulated_drive, *reactor_);
    }
  }

  ~FileDevice() override {
    while (emulated_queue_ && submitted_count_ > 0) {
      reactor_->run_small_tasks();
      emulated_queue_->poll_memory();
    }
    while (file_->is_inline && submitted_count_ > 0) {
      reactor_->run_small_tasks();
      reactor_->run_blocking_slice();
      reactor_->run_background_slice();
    }
    while (submitted_count_ + discard_count_ > 0) {
      if (!reactor_->wait_for_completion(kCloseTimeout)) {
        spdlog::warn("abandoning operation_count={} on device={}, which completes none",
                     submitted_count_ + discard_count_, file_->path);
        return;
      }
    }
  }

  std::uint64_t get_size_bytes() const override { return size_bytes_; }
  bool has_atomic_sectors() const override { return mapping_ == nullptr; }

  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override {
    if (Status status = validate_range(offset, size_bytes); !status.is_ok()) {
      return Future<Result<Buffer>>::make_ready(std::move(status));
    }
    BufferList buffers;
    buffers.push_back(Buffer::allocate(size_bytes));
    return start<Result<Buffer>>(OperationKind::kRead, offset, std::move(buffers), 0);
  }

  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override {
    const std::size_t size_bytes = get_total_size(data);
    if (Status status = validate_range(offset, size_bytes); !status.is_ok()) {
      return Future<Status>::make_ready(std::move(status));
    }
    // The log and the read cache slice their own work, so this path needs no admit_inline().
    if (mapping_ != nullptr && (durability == Durability::kSynced ? size_bytes <= kMappedSliceBytes
                                                                  : size_bytes <= kMaxSmallBytes)) {
      return Future<Status>::make_ready(store_buffers(offset, data, durability));
    }
    if (!file_->is_inline) {
      align_buffers(data);
    }
    return start<Status>(OperationKind::kWrite, offset, std::move(data),
                         durability == Durability::kSynced ? RWF_DSYNC : 0);
  }

  Future<Status> sync() override {
    finish_mapped_stores();
    return start<Status>(OperationKind::kSync, 0, {}, 0);
  }

  Future<Status> discard(std::uint64_t offset, std::uint64_t size_bytes) override {
    if (Status status = validate_range(offset, size_bytes); !status.is_ok()) {
      return Future<Status>::make_ready(std::move(status));
    }
    auto submission = std::make_unique<DiscardSubmission>(*this);
    if (file_->is_block_device) {
      // A hole punch would be Write Zeroes, for which NVMe deallocates only since Linux 6.2.
      submission->event = start_block_discard(file_, base_offset_ + offset, size_bytes);
      if (!submission->event) {
        return Future<Status>::make_ready(
            make_error(ErrorCode::kIoError, "cannot start a discard on device={}", file_->path));
      }
      submission->read_event();
    } else {
      io_uring_prep_fallocate(reactor_->allocate_submission(*submission), file_->descriptor.get(),
                              FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                              static_cast<off_t>(base_offset_ + offset),
                              static_cast<off_t>(size_bytes));
    }
    ++discard_count_;
    return submission.release()->promise.get_future();
  }

  std::optional<BackingSpace> get_backing_space() const override {
    struct stat file_status{};
    struct statfs file_system{};
    // A tmpfs without a size limit reports no blocks.
    if (!file_->is_sparse || fstat(file_->descriptor.get(), &file_status) != 0 ||
        fstatfs(file_->descriptor.get(), &file_system) != 0 || file_system.f_blocks == 0) {
      return std::nullopt;
    }
    const auto block_bytes = static_cast<std::uint64_t>(file_system.f_frsize);
    const auto used_bytes = static_cast<std::uint64_t>(file_status.st_blocks) * S_BLKSIZE;
    const std::uint64_t free_bytes = file_system.f_bavail * block_bytes;
    if (used_bytes + free_bytes >= file_->size_bytes) {
      return std::nullopt;
    }
    const std::uint64_t margin_bytes =
        std::min({kMaxSpaceMarginBytes, file_system.f_blocks * block_bytes / 8, free_bytes});
    return BackingSpace{used_bytes, free_bytes - margin_bytes};
  }

 private:
  // Deletes itself on completion.
  struct DiscardSubmission final : Reactor::CompletionHandler {
    explicit DiscardSubmission(FileDevice& owner) : device(owner) {}

    void read_event() {
      io_uring_prep_read(device.reactor_->allocate_submission(*this), event->get(), &event_value,
                         sizeof(event_value), 0);
    }

    void handle_completion(int result) override {
      if (!event) {
        complete(result);
      } else if (event_value > 0) {
        complete(1 - static_cast<int>(event_value));
      } else {
        // The read has failed, and the discard could still destroy a later write.
        read_event();
      }
    }

    void complete(int result) {
      promise.set_value(result < 0 ? make_system_error(ErrorCode::kIoError, "discard",
                                                       device.file_->path, -result)
                                   : Status());
      --device.discard_count_;
      delete this;
    }

    FileDevice& device;
    std::shared_ptr<FileDescriptor> event;  // Of start_block_discard().
    std::uint64_t event_value = 0;
    Promise<Status> promise;
  };

  // Owns the buffers while the kernel uses them, and deletes itself on completion.
  template <typename T>
  struct Submission final : Reactor::CompletionHandler, Reactor::Task, Pooled {
    Submission(FileDevice& owner, OperationKind kind, std::uint64_t offset, BufferList&& buffers,
               int flags)
        : device(owner),
          transfer(kind, owner.base_offset_ + offset, std::move(buffers), flags,
                   owner.get_slice_bytes(flags)) {}

    void submit() {
      if (device.file_->is_inline) {
        device.reactor_->schedule_task(*this);
      } else if (device.emulated_queue_) {
        device.emulated_queue_->submit_transfer(transfer, *this);
      } else {
        io_uring_sqe* entry = device.reactor_->allocate_submission(*this);
        transfer.prepare_submission(entry, device.file_->descriptor.get());
        // The kernel otherwise starts the operation on this thread, where a file system may wait
        // for its journal.
        io_uring_sqe_set_flags(entry, device.file_->has_blocking_file_system ? IOSQE_ASYNC : 0);
      }
    }

    void handle_completion(int result) override {
      const bool was_delayed = std::exchange(delay.tv_nsec, 0) > 0;
      if (!was_delayed && transfer.advance(result)) {
        complete();
      } else if (!was_delayed && transfer.get_retry_delay() > Duration()) {
        delay.tv_nsec = std::chrono::nanoseconds(transfer.get_retry_delay()).count();
        io_uring_prep_timeout(device.reactor_->allocate_submission(*this), &delay, 0, 0);
      } else {
        submit();
      }
    }

    bool run_slice() override {
      if (!device.run_inline_slice(transfer)) {
        return true;
      }
      complete();
      return false;
    }

    Reactor::Priority get_priority() const override { return transfer.get_priority(); }

    void complete() {
      promise.set_value(device.finish<T>(transfer));
      --device.submitted_count_;
      delete this;
    }

    FileDevice& device;
    Transfer transfer;
    __kernel_timespec delay{};  // Not zero while the submission is a timeout.
    Promise<T> promise;
  };

  Status validate_range(std::uint64_t offset, std::uint64_t size_bytes) const {
    if ((offset | size_bytes) % kBlockSize != 0 || offset > size_bytes_ ||
        size_bytes > size_bytes_ - offset) {
      return make_error(ErrorCode::kInvalidArgument,
                        "offset={} size_bytes={} are not whole blocks within device_size_bytes={}",
                        offset, size_bytes, size_bytes_);
    }
    return {};
  }

  std::size_t get_slice_bytes(int flags) const {
    if (!file_->is_inline) {
      return emulated_queue_ ? kMappedSliceBytes : SIZE_MAX;
    }
    if (mapping_ == nullptr) {
      return kInlineSliceBytes;
    }
    return flags == RWF_DSYNC ? kMappedLogSliceBytes : kMappedSliceBytes;
  }

  Status store_buffers(std::uint64_t offset, const BufferList& buffers, Durability durability) {
    if (file_->failure_errno != 0) [[unlikely]] {
      return get_write_status();
    }
    const MappedAccess access;
    std::byte* position = mapping_ + base_offset_ + offset;
    for (const Buffer& buffer : buffers) {
      if (!buffer.is_empty()) {
        store_mapped_bytes(position, buffer.get_bytes().data(), buffer.get_size());
        position += buffer.get_size();
      }
    }
    // This thread sees its own stores, so only sync() waits for the others.
    if (durability == Durability::kSynced) {
      finish_mapped_stores();
    }
    return finish_write(access.has_faulted() ? EIO : 0, durability);
  }

  // A truncation has destroyed earlier writes, and a store beyond it does not always fault.
  bool is_mapping_truncated() const {
    struct stat file_status{};
    return mapping_ != nullptr && (fstat(file_->descriptor.get(), &file_status) != 0 ||
                                   file_status.st_size < static_cast<off_t>(file_->size_bytes));
  }

  template <typename T>
  Future<T> start(OperationKind kind, std::uint64_t offset, BufferList&& buffers, int flags) {
    auto submission =
        std::make_unique<Submission<T>>(*this, kind, offset, std::move(buffers), flags);
    Transfer& transfer = submission->transfer;
    if ((kind != OperationKind::kRead && file_->failure_errno != 0) ||
        (file_->is_inline && admit_inline(transfer) && run_inline_slice(transfer))) {
      return Future<T>::make_ready(finish<T>(transfer));
    }
    ++submitted_count_;
    submission->submit();
    return submission.release()->promise.get_future();
  }

  // Returns false for a bulk transfer, and periodically for others, so that a caller's loop over
  // ready futures lets the event loop poll.
  bool admit_inline(const Transfer& transfer) {
    if (transfer.get_priority() != Reactor::Priority::kSmall) {
      return false;
    }
    inline_bytes_ += std::max(transfer.get_size_bytes(), kBlockSize);
    if (inline_bytes_ <= 2 * kInlineSliceBytes) {
      return true;
    }
    inline_bytes_ = 0;
    return false;
  }

  // Returns true if the operation has ended.
  bool run_inline_slice(Transfer& transfer) const {
    if (mapping_ == nullptr || transfer.get_kind() == OperationKind::kSync) {
      return transfer.advance(transfer.call_inline(file_->descriptor.get()));
    }
    const ssize_t result = transfer.copy_slice(mapping_);
    if (result < 0) {
      // Even after a read, because later writes to that page would not reach the file.
      file_->failure_errno = EIO;
    }
    return transfer.advance(result);
  }

  template <typename T>
  T finish(const Transfer& transfer) {
    if constexpr (std::is_same_v<T, Status>) {
      if (file_->is_sparse && transfer.get_kind() == OperationKind::kWrite &&
          (transfer.get_errno() == ENOSPC || transfer.get_errno() == EDQUOT)) {
        return make_system_error(ErrorCode::kNoSpace, "write", file_->path, transfer.get_errno());
      }
      return finish_write(transfer.get_errno(), transfer.get_durability());
    } else if (transfer.get_errno() != 0) {
      return make_system_error(ErrorCode::kIoError, "read", file_->path, transfer.get_errno());
    } else {
      return transfer.get_buffers().front();
    }
  }

  Status finish_write(int error_number, Durability durability) {
    if (error_number == 0 && durability == Durability::kSynced && is_mapping_truncated()) {
      error_number = EIO;
    }
    int no_failure = 0;
    if (error_number != 0 &&
        file_->failure_errno.compare_exchange_strong(no_failure, error_number)) {
      spdlog::error("{}; the device accepts no further writes", get_write_status());
    }
    // An operation that overlapped the failed one fails too, because the kernel reports a failed
    // sync only once.
    return get_write_status();
  }

  Status get_write_status() const {
    const int error_number = file_->failure_errno;
    return error_number == 0
               ? Status()
               : make_system_error(ErrorCode::kIoError, "write or sync", file_->path, error_number);
  }

  std::shared_ptr<Reactor> reactor_;
  std::shared_ptr<DeviceFile::State> file_;
  std::byte* mapping_;  // Of the whole file, or null.
  std::uint64_t base_offset_;
  std::uint64_t size_bytes_;
  std::uint64_t submitted_count_ = 0;
  std::uint64_t discard_count_ = 0;
  std::uint64_t inline_bytes_ = 0;
  std::unique_ptr<EmulatedDrive::Queue> emulated_queue_;
};

}  // namespace

std::unique_ptr<Device> DeviceFile::create_device(UringEventLoop& loop, std::uint64_t offset,
                                                  std::uint64_t size_bytes) const {
  CHECK((offset | size_bytes) % kBlockSize == 0 && offset <= get_size_bytes() &&
            size_bytes <= get_size_bytes() - offset,
        "offset={} size_bytes={} file_size_bytes={}", offset, size_bytes, get_size_bytes());
  return std::make_unique<FileDevice>(loop.get_reactor(), state_, offset, size_bytes);
}

}  // namespace twinblk
