#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <memory>
#include <span>

namespace twinblk {

// A reference-counted byte range. Copies and slices share memory, which must not be modified after
// it was handed to another component. References may be released on any thread.
class Buffer {
 public:
  Buffer() = default;

  // The contents are unspecified. A multiple of kBlockSize is aligned for O_DIRECT.
  static Buffer allocate(std::size_t size_bytes);
  static Buffer allocate_zeroed(std::size_t size_bytes);
  static Buffer copy_from(std::span<const std::byte> bytes);

  std::size_t get_size() const { return size_; }
  bool is_empty() const { return size_ == 0; }
  // True if the address and the size are multiples of kBlockSize.
  bool is_block_aligned() const;
  std::span<const std::byte> get_bytes() const { return {data_.get(), size_}; }
  std::span<std::byte> get_mutable_bytes() { return {data_.get(), size_}; }
  Buffer get_slice(std::size_t offset, std::size_t size_bytes) const;

 private:
  Buffer(std::shared_ptr<std::byte> data, std::size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<std::byte> data_;
  std::size_t size_ = 0;
};

// The concatenation of its elements.
using BufferList = absl::InlinedVector<Buffer, 1>;

std::size_t get_total_size(const BufferList& buffers);

// Returns the contents as one Buffer. Copies unless the list has exactly one element.
Buffer concatenate_buffers(const BufferList& buffers);

// Appends `size_bytes` zero bytes that share one immutable allocation.
void append_zeroes(BufferList& buffers, std::size_t size_bytes);

// Returns a byte range of the concatenation without copying.
BufferList slice_buffers(const BufferList& buffers, std::size_t offset, std::size_t size_bytes);

}  // namespace twinblk
