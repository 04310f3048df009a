#include "io/device/block_discard.h"

#include <linux/fs.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <array>
#include <system_error>

#include "io/detached_thread.h"

namespace twinblk::file_device_internal {

std::shared_ptr<FileDescriptor> start_block_discard(std::shared_ptr<DeviceFile::State> file,
                                                    std::uint64_t offset,
                                                    std::uint64_t size_bytes) {
  auto event = std::make_shared<FileDescriptor>(eventfd(0, EFD_CLOEXEC));
  if (!event->is_valid()) {
    return nullptr;
  }
  try {
    start_detached_thread([file = std::move(file), event, offset, size_bytes]() mutable {
      std::array range{offset, size_bytes};
      const int error_number =
          ioctl(file->descriptor.get(), BLKDISCARD, range.data()) == 0 ? 0 : errno;
      // The device's lock must not outlast the operation.
      file.reset();
      eventfd_write(event->get(), static_cast<eventfd_t>(error_number) + 1);
    });
  } catch (const std::system_error&) {
    return nullptr;
  }
  return event;
}

}  // namespace twinblk::file_device_internal
