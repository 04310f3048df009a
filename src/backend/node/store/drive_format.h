#pragma once

// The superblock and the frames of a drive. docs/reference/formats/stripe-drive.md describes them.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "backend/api/drive_store.h"
#include "backend/node/common/object_encoding.h"
#include "base/checksum.h"

namespace twinblk::stripe {

inline constexpr std::uint32_t kDriveFormatVersion = 1;
inline constexpr std::uint64_t kMinDriveSizeBytes = 8 * kMiB;
inline constexpr std::uint64_t kSuperblockCount = 2;  // One in each of the first pages.
inline constexpr std::uint64_t kFramePageBodyBytes = kBlockSize - 24;
inline constexpr std::uint64_t kMaxFramePayloadBytes = 16 * kMiB;

// Covers a unit's identity and the XXH3 checksums of its pages, so it detects stale and misdirected
// pages too.
std::uint32_t compute_unit_digest(const UnitDescriptor& unit, const BlockChecksums& checksums);
// The digest of a damaged unit that was decoded from damaged sources.
inline constexpr std::uint32_t kUnknownUnitDigest = 0;

struct DriveSuperblock {
  DriveId drive_id{};
  std::uint64_t salt = 0;  // Seeds the frames' checksums. It never leaves the drive.
  std::uint64_t page_count = 0;
  BlockRange layout_frame;  // Lists the extents of the log.
  // Replay starts with this frame, at the start of log half `generation % 2`.
  std::uint64_t generation = 0;
  std::uint64_t first_sequence = 0;

  bool operator==(const DriveSuperblock&) const = default;
};

Buffer encode_superblock(const DriveSuperblock& superblock);
// Returns the newer valid copy in `area`, kNotFound if it holds only zeroes, and
// kFailedPrecondition if it belongs to the replicated backend.
Result<DriveSuperblock> decode_superblocks(const Buffer& area);

// Where a frame's page belongs. Its checksum is valid nowhere else.
struct FrameAddress {
  std::uint64_t salt = 0;
  std::uint64_t generation = 0;  // Zero for the layout frame.
  std::uint64_t position = 0;    // In pages, from the start of its log half.

  FrameAddress add_pages(std::uint64_t count) const { return {salt, generation, position + count}; }
};

// Every page of a frame repeats it.
struct FrameHeader {
  std::uint64_t sequence = 0;
  std::uint32_t payload_bytes = 0;
  std::uint32_t payload_checksum = 0;

  bool operator==(const FrameHeader&) const = default;
};

// The payload's pages and one parity page.
constexpr std::uint64_t count_frame_pages(std::uint64_t payload_bytes) {
  return std::max<std::uint64_t>(divide_rounding_up(payload_bytes, kFramePageBodyBytes), 1) + 1;
}

Buffer encode_frame(FrameAddress address, std::uint64_t sequence, std::string_view payload);

// The pages of a range of the device. An empty one was unreadable.
using FramePages = std::span<const Buffer>;

std::optional<FrameHeader> decode_page_header(const Buffer& page, FrameAddress address);
// Returns the header of the frame with `sequence` that starts at `pages`, from either of its first
// two pages.
std::optional<FrameHeader> find_frame_header(FramePages pages, FrameAddress address,
                                             std::uint64_t sequence);

// Replaces an obsolete page of the log. It is valid in no generation.
Buffer encode_erased_page();
// True for an erased page, and for a page of a frame of any generation.
bool is_log_page(const Buffer& page);

struct DecodedFrame {
  std::string payload;
  std::optional<std::uint64_t> invalid_page;  // The index of a page that should be rewritten.
};

// Returns nothing if more than one page of the frame is invalid or missing.
std::optional<DecodedFrame> decode_frame(FramePages pages, FrameAddress address,
                                         const FrameHeader& header);

struct EncodedExtent {
  storage::LittleUint64 first_page;
  storage::LittleUint64 page_count;

  static EncodedExtent encode(BlockRange extent) {
    return {storage::LittleUint64(extent.first), storage::LittleUint64(extent.count)};
  }
  BlockRange decode() const { return {first_page.value(), page_count.value()}; }
};

// True if the extent is not empty, follows the superblocks and ends within the drive.
constexpr bool is_valid_extent(BlockRange extent, std::uint64_t drive_page_count) {
  return extent.first >= kSuperblockCount && extent.first < drive_page_count && extent.count > 0 &&
         extent.count <= drive_page_count - extent.first;
}

template <typename T>
void append_object(std::string& output, const T& object) {
  output.append(reinterpret_cast<const char*>(&object), sizeof(T));
}

}  // namespace twinblk::stripe
