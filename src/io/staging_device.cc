#include "io/staging_device.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace twinblk {
namespace {

constexpr std::uint64_t kHugePageBytes = 2 * kMiB;
// Copying this much takes about 10 microseconds.
constexpr std::uint64_t kSliceBytes = 256 * kKiB;

// Without transparent huge pages the calls have no effect, and the result has ordinary pages.
Buffer allocate_huge_pages(std::uint64_t size_bytes) {
  const Buffer allocation = Buffer::allocate(size_bytes + kHugePageBytes);
  const auto address = reinterpret_cast<std::uintptr_t>(allocation.get_bytes().data());
  Buffer memory = allocation.get_slice(-address % kHugePageBytes, size_bytes);
  for (const int advice : {MADV_DONTNEED, MADV_HUGEPAGE, MADV_POPULATE_WRITE}) {
    madvise(memory.get_mutable_bytes().data(), size_bytes, advice);
  }
  return memory;
}

}  // namespace

StagingDevice::StagingDevice(EventLoop& loop, std::unique_ptr<Device> device)
    : loop_(loop), device_(std::move(device)), memory_(allocate_huge_pages(kCapacityBytes)) {}

Future<Status> StagingDevice::write(std::uint64_t offset, BufferList data, Durability durability) {
  const std::uint64_t size_bytes = get_total_size(data);
  BlockRange range{0, size_bytes / kBlockSize};
  auto next = used_ranges_.begin();
  for (; next != used_ranges_.end() && next->first < range.get_end(); ++next) {
    range.first = next->get_end();
  }
  if (size_bytes < kMinStagedBytes || size_bytes % kBlockSize != 0 ||
      range.get_end() * kBlockSize > kCapacityBytes) {
    return device_->write(offset, std::move(data), durability);
  }
  used_ranges_.insert(next, range);
  StagedWrite write{offset, std::move(data), durability, range};
  Future<Status> result = write.result.get_future();
  writes_.add_task(copy_and_write(std::move(write)));
  return result;
}

Future<> StagingDevice::copy_and_write(StagedWrite write) {
  Buffer staged =
      memory_.get_slice(write.memory_pages.first * kBlockSize, write.memory_pages.get_size_bytes());
  std::byte* output = staged.get_mutable_bytes().data();
  std::uint64_t slice_bytes = 0;
  for (const Buffer& buffer : write.data) {
    for (std::span<const std::byte> input = buffer.get_bytes(); !input.empty();) {
      if (slice_bytes >= kSliceBytes) {
        co_await loop_.yield();
        slice_bytes = 0;
      }
      const std::size_t part_bytes = std::min(input.size(), kSliceBytes);
      std::memcpy(output, input.data(), part_bytes);
      output += part_bytes;
      slice_bytes += part_bytes;
      input = input.subspan(part_bytes);
    }
  }
  write.data.clear();
  Future<Status> completion = device_->write(write.offset, {std::move(staged)}, write.durability);
  const Status status = co_await completion;
  std::erase(used_ranges_, write.memory_pages);
  write.result.set_value(status);
}

}  // namespace twinblk
