#include "host/log/format/frame.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/types.h"

namespace twinblk::log_internal {
namespace {

template <typename Integer>
void store_integer(std::span<std::byte> bytes, std::size_t offset, Integer value) {
  boost::endian::native_to_little_inplace(value);
  std::memcpy(bytes.data() + offset, &value, sizeof(value));
}

std::uint32_t compute_frame_checksum(std::span<const std::byte> bytes, std::size_t body_size) {
  return compute_crc32c(bytes.first(kFrameHeaderSize + body_size).subspan(kFrameChecksumSize));
}

}  // namespace

void store_frame_header(const FrameHeader& header, std::size_t body_size,
                        std::span<std::byte> bytes) {
  store_integer(bytes, 4, to_integer(header.type));
  store_integer(bytes, 8, header.version);
  store_integer(bytes, 12, static_cast<std::uint32_t>(body_size));
  store_integer(bytes, 16, header.format_id);
  store_integer(bytes, 24, header.generation);
  store_integer(bytes, 32, header.page);
  store_integer(bytes, 40, header.high_water_mark);
}

void store_frame_checksum(std::uint32_t checksum, std::span<std::byte> bytes) {
  store_integer(bytes, 0, checksum);
}

void finish_frame(const FrameHeader& header, std::size_t body_size, std::span<std::byte> bytes) {
  store_frame_header(header, body_size, bytes);
  store_frame_checksum(compute_frame_checksum(bytes, body_size), bytes);
}

Buffer encode_frame(const FrameHeader& header, std::span<const std::byte> body) {
  Buffer buffer = Buffer::allocate_zeroed(get_frame_page_count(body.size()) * kBlockSize);
  const std::span<std::byte> bytes = buffer.get_mutable_bytes();
  std::copy(body.begin(), body.end(), bytes.begin() + kFrameHeaderSize);
  finish_frame(header, body.size(), bytes);
  return buffer;
}

std::uint64_t peek_frame_page_count(std::span<const std::byte> first_page, FrameType type) {
  ByteReader reader(first_page);
  reader.read_uint32();
  if (reader.read_uint32() != to_integer(type)) {
    return 0;
  }
  reader.read_uint32();
  return get_frame_page_count(reader.read_uint32());
}

Result<Frame> decode_frame(std::span<const std::byte> bytes, FrameType type) {
  ByteReader reader(bytes);
  const std::uint32_t checksum = reader.read_uint32();
  const std::uint32_t magic = reader.read_uint32();
  const std::uint32_t version = reader.read_uint32();
  const std::uint32_t body_size = reader.read_uint32();
  const FrameHeader header{.type = type,
                           .format_id = reader.read_uint64(),
                           .generation = reader.read_uint64(),
                           .page = reader.read_uint64(),
                           .high_water_mark = reader.read_uint64(),
                           .version = version};
  if (magic != to_integer(type)) {
    return make_error(ErrorCode::kCorruption, "magic={:#010x}, expected {:#010x}", magic,
                      to_integer(type));
  }
  if (reader.is_overrun() || body_size > reader.get_remaining_bytes().size()) {
    return make_error(ErrorCode::kCorruption, "body_size={} exceeds frame_size={}", body_size,
                      bytes.size());
  }
  if (checksum != compute_frame_checksum(bytes, body_size)) {
    return make_error(ErrorCode::kCorruption, "checksum={:#010x} does not match the contents",
                      checksum);
  }
  const std::uint32_t max_version =
      type == FrameType::kDeviceLabel ? kMaxDeviceLabelVersion : kFormatVersion;
  if (version == 0 || version > max_version) {
    return make_error(ErrorCode::kUnsupported,
                      "format_version={} is not supported, expected 1 to {}", version, max_version);
  }
  return Frame{header, reader.get_remaining_bytes().first(body_size)};
}

bool is_all_zero(std::span<const std::byte> bytes) {
  return bytes.empty() || (bytes.front() == std::byte{0} &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

}  // namespace twinblk::log_internal
