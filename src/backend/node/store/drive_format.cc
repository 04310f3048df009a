#include "backend/node/store/drive_format.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

namespace twinblk::stripe {
namespace {

using storage::get_object_bytes;
using storage::LittleUint32;
using storage::LittleUint64;
using storage::read_object;

struct EncodedSuperblock {
  LittleUint64 magic;
  LittleUint32 checksum;  // Of the rest of the page.
  LittleUint32 format_version;
  LittleUint64 drive_id;
  LittleUint64 salt;
  LittleUint64 page_count;
  EncodedExtent layout_frame;
  LittleUint64 generation;
  LittleUint64 first_sequence;
};

struct EncodedPageHeader {
  LittleUint64 checksum;  // Of the rest of the page.
  LittleUint64 sequence;
  LittleUint32 payload_bytes;
  LittleUint32 payload_checksum;
};
static_assert(sizeof(EncodedPageHeader) + kFramePageBodyBytes == kBlockSize);

std::uint32_t compute_superblock_checksum(std::span<const std::byte> page) {
  return compute_crc32c(page.subspan(offsetof(EncodedSuperblock, format_version)));
}

std::uint64_t compute_page_checksum(std::span<const std::byte> page, FrameAddress address) {
  const std::array fields{LittleUint64(address.salt), LittleUint64(address.generation),
                          LittleUint64(address.position)};
  page = page.subspan(sizeof(LittleUint64));
  return XXH3_64bits_withSeed(page.data(), page.size(), XXH3_64bits(&fields, sizeof(fields)));
}

void add_to_parity(std::byte* __restrict parity, const std::byte* __restrict body) {
  for (std::size_t index = 0; index < kFramePageBodyBytes; ++index) {
    parity[index] ^= body[index];
  }
}

}  // namespace

std::uint32_t compute_unit_digest(const UnitDescriptor& unit, const BlockChecksums& checksums) {
  const StripeId& id = unit.stripe_id;
  std::string bytes;
  for (const std::uint64_t field :
       {to_integer(id.volume_id), to_integer(id.epoch), to_integer(id.writer_id), id.counter,
        to_integer(unit.group_id), std::uint64_t{unit.unit_index},
        std::uint64_t{unit.stripe_page_count}}) {
    append_object(bytes, LittleUint64(field));
  }
  for (const std::uint32_t checksum : checksums) {
    append_object(bytes, LittleUint32(checksum));
  }
  return static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

Buffer encode_superblock(const DriveSuperblock& superblock) {
  EncodedSuperblock encoded{LittleUint64(storage::kStripeSuperblockMagic),
                            LittleUint32(0),
                            LittleUint32(kDriveFormatVersion),
                            LittleUint64(to_integer(superblock.drive_id)),
                            LittleUint64(superblock.salt),
                            LittleUint64(superblock.page_count),
                            EncodedExtent::encode(superblock.layout_frame),
                            LittleUint64(superblock.generation),
                            LittleUint64(superblock.first_sequence)};
  Buffer page = Buffer::allocate_zeroed(kBlockSize);
  std::ranges::copy(get_object_bytes(encoded), page.get_mutable_bytes().data());
  encoded.checksum = compute_superblock_checksum(page.get_bytes());
  std::ranges::copy(get_object_bytes(encoded), page.get_mutable_bytes().data());
  return page;
}

Result<DriveSuperblock> decode_superblocks(const Buffer& area) {
  std::optional<DriveSuperblock> newest;
  bool has_chunk_superblock = false;
  for (std::uint64_t index = 0; index < kSuperblockCount; ++index) {
    const std::span<const std::byte> page =
        area.get_bytes().subspan(index * kBlockSize, kBlockSize);
    std::span<const std::byte> input = page;
    EncodedSuperblock encoded{};
    read_object(input, encoded);
    has_chunk_superblock |= encoded.magic.value() == storage::kChunkSuperblockMagic;
    if (encoded.magic.value() != storage::kStripeSuperblockMagic ||
        encoded.checksum.value() != compute_superblock_checksum(page)) {
      continue;
    }
    if (encoded.format_version.value() != kDriveFormatVersion) {
      return make_error(ErrorCode::kUnsupported, "the drive has format_version={}, expected {}",
                        encoded.format_version.value(), kDriveFormatVersion);
    }
    if (!newest || encoded.generation.value() > newest->generation) {
      newest = {DriveId{encoded.drive_id.value()}, encoded.salt.value(),
                encoded.page_count.value(),        encoded.layout_frame.decode(),
                encoded.generation.value(),        encoded.first_sequence.value()};
    }
  }
  if (newest) {
    return *newest;
  }
  if (has_chunk_superblock) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the device holds the replicated backend's data, which is not frozen yet");
  }
  if (std::ranges::all_of(area.get_bytes(), [](std::byte byte) { return byte == std::byte{0}; })) {
    return make_error(ErrorCode::kNotFound, "the drive is not formatted");
  }
  return make_error(ErrorCode::kCorruption,
                    "the drive has no valid superblock and does not start with zeroes");
}

Buffer encode_frame(FrameAddress address, std::uint64_t sequence, std::string_view payload) {
  CHECK(payload.size() <= kMaxFramePayloadBytes, "payload_bytes={}", payload.size());
  std::span<const std::byte> input = std::as_bytes(std::span(payload));
  EncodedPageHeader header{LittleUint64(0), LittleUint64(sequence),
                           LittleUint32(static_cast<std::uint32_t>(payload.size())),
                           LittleUint32(compute_crc32c(input))};
  const std::uint64_t page_count = count_frame_pages(payload.size());
  Buffer frame = Buffer::allocate_zeroed(page_count * kBlockSize);
  std::byte* parity = frame.get_mutable_bytes().last(kFramePageBodyBytes).data();
  for (std::uint64_t index = 0; index < page_count; ++index) {
    const std::span<std::byte> page =
        frame.get_mutable_bytes().subspan(index * kBlockSize, kBlockSize);
    if (!input.empty()) {
      const std::size_t size_bytes = std::min<std::size_t>(input.size(), kFramePageBodyBytes);
      std::copy_n(input.data(), size_bytes, page.data() + sizeof(header));
      add_to_parity(parity, page.data() + sizeof(header));
      input = input.subspan(size_bytes);
    }
    std::ranges::copy(get_object_bytes(header), page.data());
    header.checksum = compute_page_checksum(page, address.add_pages(index));
    std::ranges::copy(get_object_bytes(header), page.data());
  }
  return frame;
}

std::optional<FrameHeader> decode_page_header(const Buffer& page, FrameAddress address) {
  std::span<const std::byte> input = page.get_bytes();
  EncodedPageHeader header{};
  if (!read_object(input, header) || header.payload_bytes.value() > kMaxFramePayloadBytes ||
      header.sequence.value() == 0 ||
      header.checksum.value() != compute_page_checksum(page.get_bytes(), address)) {
    return std::nullopt;
  }
  return FrameHeader{header.sequence.value(), header.payload_bytes.value(),
                     header.payload_checksum.value()};
}

Buffer encode_erased_page() {
  Buffer page = Buffer::allocate_zeroed(kBlockSize);
  const EncodedPageHeader header{.sequence = LittleUint64(1)};
  std::memcpy(page.get_mutable_bytes().data(), &header, sizeof(header));
  return page;
}

bool is_log_page(const Buffer& page) {
  constexpr std::uint64_t kSequenceLimit = std::uint64_t{1} << 48;
  std::span<const std::byte> input = page.get_bytes();
  EncodedPageHeader header{};
  return read_object(input, header) && header.payload_bytes.value() <= kMaxFramePayloadBytes &&
         header.sequence.value() > 0 && header.sequence.value() < kSequenceLimit;
}

std::optional<FrameHeader> find_frame_header(FramePages pages, FrameAddress address,
                                             std::uint64_t sequence) {
  for (std::size_t index = 0; index < std::min<std::size_t>(pages.size(), 2); ++index) {
    const std::optional<FrameHeader> header =
        decode_page_header(pages[index], address.add_pages(index));
    if (header && header->sequence == sequence) {
      return header;
    }
  }
  return std::nullopt;
}

std::optional<DecodedFrame> decode_frame(FramePages pages, FrameAddress address,
                                         const FrameHeader& header) {
  const std::uint64_t page_count = count_frame_pages(header.payload_bytes);
  if (pages.size() < page_count) {
    return std::nullopt;
  }
  DecodedFrame frame{std::string(page_count * kFramePageBodyBytes, '\0')};
  const std::span<std::byte> bodies = std::as_writable_bytes(std::span(frame.payload));
  for (std::uint64_t index = 0; index < page_count; ++index) {
    if (decode_page_header(pages[index], address.add_pages(index)) == header) {
      std::copy_n(pages[index].get_bytes().last(kFramePageBodyBytes).data(), kFramePageBodyBytes,
                  &bodies[index * kFramePageBodyBytes]);
    } else if (std::exchange(frame.invalid_page, index)) {
      return std::nullopt;
    }
  }
  for (std::uint64_t index = 0; frame.invalid_page && index < page_count; ++index) {
    if (index != *frame.invalid_page) {
      add_to_parity(&bodies[*frame.invalid_page * kFramePageBodyBytes],
                    &bodies[index * kFramePageBodyBytes]);
    }
  }
  if (compute_crc32c(bodies.first(header.payload_bytes)) != header.payload_checksum) {
    return std::nullopt;
  }
  frame.payload.resize(header.payload_bytes);
  return frame;
}

}  // namespace twinblk::stripe
