#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

#include "base/buffer.h"
#include "base/future.h"
#include "base/status.h"
#include "io/net/network.h"

namespace twinblk {

// Reads exact byte counts from a Stream, which must outlive the reader. At most one call may be
// outstanding, and the reader is unusable after one was cancelled or failed. A call whose bytes
// were already received returns a ready Future and allocates no coroutine frame.
class StreamReader {
 public:
  explicit StreamReader(Stream& stream) : stream_(stream) {}

  // Fills `output`, which must stay valid until the Future completes or is destroyed.
  Future<Status> read_into(std::span<std::byte> output);

  // Fills a struct whose memory layout is its wire format.
  template <typename Wire>
    requires std::has_unique_object_representations_v<Wire>
  Future<Status> read_struct(Wire& output) {
    return read_into(std::as_writable_bytes(std::span(&output, 1)));
  }

  // The result may share a large allocation with other data, so it must be released soon.
  Future<Result<Buffer>> read_shared(std::size_t size_bytes);

  // The result has an allocation of its own, from Buffer::allocate.
  Future<Result<Buffer>> read_copy(std::size_t size_bytes);

  Future<Status> skip_bytes(std::size_t size_bytes);

  // The total that the stream has delivered, including bytes that no call has consumed.
  std::uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  std::size_t get_buffered_bytes() const { return chunk_.get_size() - offset_; }
  // These discard the bytes if `output` is null.
  void consume_buffered(std::byte* output, std::size_t size_bytes);
  Future<Status> consume_stream(std::byte* output, std::size_t size_bytes);
  Future<Result<Buffer>> fill_buffer(Buffer buffer);

  Stream& stream_;
  Buffer chunk_;
  std::size_t offset_ = 0;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace twinblk
