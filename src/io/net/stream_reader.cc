#include "io/net/stream_reader.h"

#include <algorithm>
#include <utility>

namespace twinblk {

Future<Status> StreamReader::read_into(std::span<std::byte> output) {
  if (output.size() > get_buffered_bytes()) {
    return consume_stream(output.data(), output.size());
  }
  consume_buffered(output.data(), output.size());
  return Future<Status>::make_ready();
}

Future<Result<Buffer>> StreamReader::read_shared(std::size_t size_bytes) {
  if (size_bytes == 0 || size_bytes > get_buffered_bytes()) {
    return read_copy(size_bytes);
  }
  Buffer slice = chunk_.get_slice(offset_, size_bytes);
  consume_buffered(nullptr, size_bytes);
  return Future<Result<Buffer>>::make_ready(std::move(slice));
}

Future<Result<Buffer>> StreamReader::read_copy(std::size_t size_bytes) {
  Buffer buffer = Buffer::allocate(size_bytes);
  if (size_bytes > get_buffered_bytes()) {
    return fill_buffer(std::move(buffer));
  }
  consume_buffered(buffer.get_mutable_bytes().data(), size_bytes);
  return Future<Result<Buffer>>::make_ready(std::move(buffer));
}

Future<Status> StreamReader::skip_bytes(std::size_t size_bytes) {
  return consume_stream(nullptr, size_bytes);
}

void StreamReader::consume_buffered(std::byte* output, std::size_t size_bytes) {
  if (output != nullptr) {
    std::copy_n(chunk_.get_bytes().data() + offset_, size_bytes, output);
  }
  offset_ += size_bytes;
  if (offset_ == chunk_.get_size()) {
    // The stream can reuse an allocation that has no other reference.
    chunk_ = {};
    offset_ = 0;
  }
}

Future<Status> StreamReader::consume_stream(std::byte* output, std::size_t size_bytes) {
  while (size_bytes > 0) {
    if (get_buffered_bytes() == 0) {
      Result<Buffer> chunk = co_await stream_.receive();
      CO_RETURN_IF_ERROR(chunk);
      chunk_ = *std::move(chunk);
      received_bytes_ += chunk_.get_size();
    }
    const std::size_t part_bytes = std::min(size_bytes, get_buffered_bytes());
    consume_buffered(output, part_bytes);
    if (output != nullptr) {
      output += part_bytes;
    }
    size_bytes -= part_bytes;
  }
  co_return Status{};
}

Future<Result<Buffer>> StreamReader::fill_buffer(Buffer buffer) {
  for (std::size_t filled_bytes = 0; filled_bytes < buffer.get_size();) {
    const std::span<std::byte> rest = buffer.get_mutable_bytes().subspan(filled_bytes);
    if (get_buffered_bytes() == 0) {
      const Buffer destination = buffer.get_slice(filled_bytes, rest.size());
      Result<Buffer> chunk = co_await stream_.receive_into(destination);
      CO_RETURN_IF_ERROR(chunk);
      chunk_ = *std::move(chunk);
      received_bytes_ += chunk_.get_size();
    }
    const std::size_t part_bytes = std::min(rest.size(), get_buffered_bytes());
    const bool is_in_place = chunk_.get_bytes().data() == rest.data();
    consume_buffered(is_in_place ? nullptr : rest.data(), part_bytes);
    filled_bytes += part_bytes;
  }
  co_return std::move(buffer);
}

}  // namespace twinblk
