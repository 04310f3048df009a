#include "host/frontend/vhost_user/ring/event_signal.h"

#include <linux/aio_abi.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdint>

namespace twinblk::vhost_user {
namespace {

// The kernel signals an AIO request's eventfd without ever waiting. The request polls a descriptor
// that is always writable, so it completes within io_submit().
class AioSignaler {
 public:
  AioSignaler() {
    if (syscall(SYS_io_setup, kEventCount, &context_) != 0) {
      spdlog::warn("a faulty vhost-user frontend can block this shard: {}; raise fs.aio-max-nr",
                   make_system_error(ErrorCode::kUnavailable, "create", "an AIO context"));
    }
  }

  bool submit_signal(int descriptor) {
    if (++submission_count_ % kEventCount == 0) {
      std::array<io_event, kEventCount> events{};
      timespec timeout{};
      syscall(SYS_io_getevents, context_, 0L, events.size(), events.data(), &timeout);
    }
    iocb request{.aio_lio_opcode = IOCB_CMD_POLL,
                 .aio_fildes = static_cast<std::uint32_t>(writable_.get()),
                 .aio_buf = POLLOUT,
                 .aio_flags = IOCB_FLAG_RESFD,
                 .aio_resfd = static_cast<std::uint32_t>(descriptor)};
    std::array requests{&request};
    return syscall(SYS_io_submit, context_, requests.size(), requests.data()) == 1;
  }

 private:
  static constexpr std::size_t kEventCount = 32;

  aio_context_t context_ = 0;  // It lasts until the process exits, as the shard does.
  FileDescriptor writable_{eventfd(0, EFD_CLOEXEC)};
  std::size_t submission_count_ = 0;
};

}  // namespace

void signal_event(const FileDescriptor& descriptor) {
  thread_local AioSignaler signaler;
  // Other programs can use up the machine's AIO contexts, and guests must still get interrupts.
  if (descriptor.is_valid() && !signaler.submit_signal(descriptor.get())) {
    eventfd_write(descriptor.get(), 1);
  }
}

}  // namespace twinblk::vhost_user
