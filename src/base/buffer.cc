#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>

#include "base/check.h"
#include "base/memory_pool.h"
#include "base/types.h"

namespace twinblk {
namespace {

// Destage frees about this much at once.
constexpr std::size_t kMaxPooledBytesPerSmallSize = 4 * kMiB;
// jemalloc's thread cache does not serve aligned allocations above its small sizes.
constexpr std::size_t kMaxPooledBytesPerLargeSize = kMiB;
constexpr std::size_t kMaxPooledSizeBytes = 256 * kKiB;

// By block count - 1.
constinit thread_local std::array<FreeList, kMaxPooledSizeBytes / kBlockSize> block_lists;

// A large size shares its list with the next three.
std::size_t round_to_pooled_size(std::size_t size_bytes) {
  return size_bytes <= kMaxSmallBytes
             ? size_bytes
             : divide_rounding_up(size_bytes, kMaxSmallBytes) * kMaxSmallBytes;
}

FreeList& get_block_list(std::size_t size_bytes) {
  return block_lists[round_to_pooled_size(size_bytes) / kBlockSize - 1];
}

}  // namespace

Buffer Buffer::allocate(std::size_t size_bytes) {
  if (size_bytes == 0) {
    return {};
  }
  if (size_bytes % kBlockSize != 0) {
    auto* storage =
        new (allocate_pooled(sizeof(Storage) + size_bytes)) Storage{.size_bytes = size_bytes};
    return {storage, reinterpret_cast<std::byte*>(storage + 1), size_bytes};
  }
  std::size_t allocated_bytes = size_bytes;
  if (size_bytes <= kMaxPooledSizeBytes) {
    FreeList& list = get_block_list(size_bytes);
    if (auto* storage = static_cast<Storage*>(list.pop_entry())) {
      // The next entry has usually left the processor's cache.
      __builtin_prefetch(storage->free_list_link, /*rw=*/1);
      storage->size_bytes = size_bytes;
      storage->reference_count.store(1, std::memory_order_relaxed);
      return {storage, storage->blocks, size_bytes};
    }
    allocated_bytes = round_to_pooled_size(size_bytes);
    const std::size_t max_pooled_bytes =
        size_bytes <= kMaxSmallBytes ? kMaxPooledBytesPerSmallSize : kMaxPooledBytesPerLargeSize;
    list.enable(static_cast<std::uint32_t>(max_pooled_bytes / allocated_bytes), free_blocks);
  }
  auto* blocks = static_cast<std::byte*>(std::aligned_alloc(kBlockSize, allocated_bytes));
  CHECK(blocks != nullptr, "cannot allocate size_bytes={}", size_bytes);
  return {new Storage{.blocks = blocks, .size_bytes = size_bytes}, blocks, size_bytes};
}

void Buffer::free_blocks(void* storage) {
  std::free(static_cast<Storage*>(storage)->blocks);
  delete static_cast<Storage*>(storage);
}

void Buffer::release_storage() {
  // The only owner needs no atomic modification.
  if (storage_->reference_count.load(std::memory_order_acquire) != 1 &&
      storage_->reference_count.fetch_sub(1, std::memory_order_acq_rel) != 1) {
    return;
  }
  const std::size_t size_bytes = storage_->size_bytes;
  if (storage_->blocks == nullptr) {
    free_pooled(storage_, sizeof(Storage) + size_bytes);
  } else if (size_bytes > kMaxPooledSizeBytes || !get_block_list(size_bytes).push_entry(storage_)) {
    free_blocks(storage_);
  }
}

Buffer Buffer::allocate_zeroed(std::size_t size_bytes) {
  Buffer buffer = allocate(size_bytes);
  std::ranges::fill(buffer.get_mutable_bytes(), std::byte{0});
  return buffer;
}

Buffer Buffer::copy_from(std::span<const std::byte> bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data_);
  return buffer;
}

bool Buffer::is_block_aligned() const {
  return (reinterpret_cast<std::uintptr_t>(data_) | size_) % kBlockSize == 0;
}

Buffer Buffer::get_slice(std::size_t offset, std::size_t size_bytes) const {
  CHECK(offset <= size_ && size_bytes <= size_ - offset, "offset={} size_bytes={} exceed size={}",
        offset, size_bytes, size_);
  Buffer slice = *this;
  slice.data_ += offset;
  slice.size_ = size_bytes;
  return slice;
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
