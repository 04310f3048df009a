#include "base/buffer.h"

#include <algorithm>
#include <cstdint>
#include <cstdlib>

#include "base/check.h"
#include "base/types.h"

namespace twinblk {

Buffer Buffer::allocate(std::size_t size_bytes) {
  if (size_bytes == 0) {
    return {};
  }
  if (size_bytes % kBlockSize != 0) {
    auto storage = std::make_shared_for_overwrite<std::byte[]>(size_bytes);
    std::byte* data = storage.get();
    return {std::shared_ptr<std::byte>(std::move(storage), data), size_bytes};
  }
  auto* data = static_cast<std::byte*>(std::aligned_alloc(kBlockSize, size_bytes));
  CHECK(data != nullptr, "cannot allocate size_bytes={}", size_bytes);
  return {std::shared_ptr<std::byte>(data, [](std::byte* pointer) { std::free(pointer); }),
          size_bytes};
}

Buffer Buffer::allocate_zeroed(std::size_t size_bytes) {
  Buffer buffer = allocate(size_bytes);
  std::ranges::fill(buffer.get_mutable_bytes(), std::byte{0});
  return buffer;
}

Buffer Buffer::copy_from(std::span<const std::byte> bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data_.get());
  return buffer;
}

bool Buffer::is_block_aligned() const {
  return (reinterpret_cast<std::uintptr_t>(data_.get()) | size_) % kBlockSize == 0;
}

Buffer Buffer::get_slice(std::size_t offset, std::size_t size_bytes) const {
  CHECK(offset <= size_ && size_bytes <= size_ - offset, "offset={} size_bytes={} exceed size={}",
        offset, size_bytes, size_);
  return {std::shared_ptr<std::byte>(data_, data_.get() + offset), size_bytes};
}

std::size_t get_total_size(const BufferList& buffers) {
  std::size_t size_bytes = 0;
  for (const Buffer& buffer : buffers) {
    size_bytes += buffer.get_size();
  }
  return size_bytes;
}

Buffer concatenate_buffers(const BufferList& buffers) {
  if (buffers.size() == 1) {
    return buffers.front();
  }
  Buffer result = Buffer::allocate(get_total_size(buffers));
  std::byte* output = result.get_mutable_bytes().data();
  for (const Buffer& buffer : buffers) {
    output = std::copy_n(buffer.get_bytes().data(), buffer.get_size(), output);
  }
  return result;
}

void append_zeroes(BufferList& buffers, std::size_t size_bytes) {
  static const Buffer zeroes = Buffer::allocate_zeroed(kMiB);
  while (size_bytes > 0) {
    const std::size_t part_bytes = std::min(size_bytes, zeroes.get_size());
    buffers.push_back(zeroes.get_slice(0, part_bytes));
    size_bytes -= part_bytes;
  }
}

BufferList slice_buffers(const BufferList& buffers, std::size_t offset, std::size_t size_bytes) {
  BufferList result;
  for (auto buffer = buffers.begin(); buffer != buffers.end() && size_bytes > 0; ++buffer) {
    if (offset >= buffer->get_size()) {
      offset -= buffer->get_size();
      continue;
    }
    const std::size_t part_bytes = std::min(size_bytes, buffer->get_size() - offset);
    result.push_back(buffer->get_slice(offset, part_bytes));
    offset = 0;
    size_bytes -= part_bytes;
  }
  CHECK(size_bytes == 0, "the slice exceeds the list by size_bytes={}", size_bytes);
  return result;
}

}  // namespace twinblk
