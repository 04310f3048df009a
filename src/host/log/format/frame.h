#pragma once

// The checksummed envelope of all metadata in this component. See
// docs/reference/formats/write-log.md.

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "base/types.h"

namespace twinblk::log_internal {

// Encodes little-endian integers.
class ByteWriter {
 public:
  void write_uint32(std::uint32_t value) { write_integer(value); }
  void write_uint64(std::uint64_t value) { write_integer(value); }
  void write_bytes(std::span<const std::byte> bytes) {
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  }
  std::span<const std::byte> get_bytes() const { return bytes_; }

 private:
  template <typename Integer>
  void write_integer(Integer value) {
    boost::endian::native_to_little_inplace(value);
    bytes_.resize(bytes_.size() + sizeof(value));
    std::memcpy(bytes_.data() + bytes_.size() - sizeof(value), &value, sizeof(value));
  }

  std::vector<std::byte> bytes_;
};

// Decodes little-endian integers. A read past the end returns zero and sets is_overrun().
class ByteReader {
 public:
  explicit ByteReader(std::span<const std::byte> bytes) : bytes_(bytes) {}

  std::uint32_t read_uint32() { return read_integer<std::uint32_t>(); }
  std::uint64_t read_uint64() { return read_integer<std::uint64_t>(); }
  std::span<const std::byte> get_remaining_bytes() const { return bytes_; }
  bool is_at_end() const { return bytes_.empty(); }
  bool is_overrun() const { return is_overrun_; }

 private:
  template <typename Integer>
  Integer read_integer() {
    Integer value = 0;
    if (bytes_.size() < sizeof(value)) {
      is_overrun_ = true;
      bytes_ = {};
      return 0;
    }
    std::memcpy(&value, bytes_.data(), sizeof(value));
    bytes_ = bytes_.subspan(sizeof(value));
    return boost::endian::little_to_native(value);
  }

  std::span<const std::byte> bytes_;
  bool is_overrun_ = false;
};

// The values are the ASCII magic numbers "TBLB", "TBCP", "TBBH", "TBSM" and "TBCM".
enum class FrameType : std::uint32_t {
  kDeviceLabel = 0x424c4254,
  kCheckpoint = 0x50434254,
  kBatchHeader = 0x48424254,
  kSummary = 0x4d534254,
  kCommitMarks = 0x4d434254,
};

// Version 1 of each is read too.
inline constexpr std::uint32_t kFormatVersion = 2;
inline constexpr std::uint32_t kMaxDeviceLabelVersion = 3;
inline constexpr std::uint64_t kFrameHeaderSize = 48;
// The header starts with the CRC32C of its remainder and of the body.
inline constexpr std::size_t kFrameChecksumSize = sizeof(std::uint32_t);
// A device is blank if this prefix is zero.
inline constexpr std::uint64_t kBlankPrefixSize = std::uint64_t{1} << 20;

struct FrameHeader {
  FrameType type{};
  std::uint64_t format_id = 0;
  std::uint64_t generation = 0;
  std::uint64_t page = 0;  // The device page that holds this header.
  std::uint64_t high_water_mark = 0;
  std::uint32_t version = kFormatVersion;
};

struct Frame {
  FrameHeader header;
  std::span<const std::byte> body;  // Points into the decoded bytes.
};

inline std::uint64_t get_frame_page_count(std::uint64_t body_size_bytes) {
  return divide_rounding_up(kFrameHeaderSize + body_size_bytes, kBlockSize);
}

// These encode in place: all of the header but its checksum, the checksum, and both.
void store_frame_header(const FrameHeader& header, std::size_t body_size,
                        std::span<std::byte> bytes);
void store_frame_checksum(std::uint32_t checksum, std::span<std::byte> bytes);
void finish_frame(const FrameHeader& header, std::size_t body_size, std::span<std::byte> bytes);

// Returns whole pages, padded with zeroes.
Buffer encode_frame(const FrameHeader& header, std::span<const std::byte> body);

// Returns the page count that an unverified first page states, or zero if its type differs.
std::uint64_t peek_frame_page_count(std::span<const std::byte> first_page, FrameType type);

// Fails with kUnsupported for an intact frame of another version, and otherwise with kCorruption.
Result<Frame> decode_frame(std::span<const std::byte> bytes, FrameType type);

bool is_all_zero(std::span<const std::byte> bytes);

}  // namespace twinblk::log_internal
