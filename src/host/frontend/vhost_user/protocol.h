#pragma once

// The messages of the vhost-user protocol and the limits of this server; see
// docs/reference/vhost-user.md. The "frontend" is the hypervisor. Messages use the host's byte
// order, and rings little-endian.

#define VIRTIO_RING_NO_LEGACY
#include <linux/virtio_blk.h>
#include <linux/virtio_config.h>
#include <linux/virtio_ring.h>

#include <bit>
#include <cstdint>

#include "base/types.h"

namespace twinblk::vhost_user {

static_assert(std::endian::native == std::endian::little);

enum class MessageType : std::uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetLogDescriptor = 7,
  kSetRingSize = 8,
  kSetRingAddresses = 9,
  kSetRingBase = 10,
  kGetRingBase = 11,
  kSetRingKick = 12,
  kSetRingCall = 13,
  kSetRingError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetRingEnable = 18,
  kSetBackendChannel = 21,
  kGetConfig = 24,
  kSetConfig = 25,
  kGetInflightRegion = 31,
  kSetInflightRegion = 32,
  kGetMaxRegionCount = 36,
  kAddMemoryRegion = 37,
  kRemoveMemoryRegion = 38,
  kSetStatus = 39,
  kGetStatus = 40,
};

// The only message that the server sends on the backend channel.
inline constexpr MessageType kConfigChanged{2};

inline constexpr std::uint32_t kVersion = 1;
inline constexpr std::uint32_t kVersionMask = 3;
inline constexpr std::uint32_t kFlagReply = 1U << 2;
inline constexpr std::uint32_t kFlagNeedsReply = 1U << 3;

constexpr std::uint64_t make_bit(unsigned index) { return std::uint64_t{1} << index; }

inline constexpr std::uint64_t kFeatureLogAll = make_bit(26);
inline constexpr std::uint64_t kFeatureProtocolFeatures = make_bit(30);
inline constexpr std::uint64_t kFeatureEventIndex = make_bit(VIRTIO_RING_F_EVENT_IDX);
inline constexpr std::uint64_t kFeatureIndirect = make_bit(VIRTIO_RING_F_INDIRECT_DESC);
// Without VIRTIO_BLK_F_FLUSH a guest treats every completion as durable and sends no flushes.
// QEMU offers VIRTIO_F_ANY_LAYOUT to legacy drivers even if the server does not.
// A migration fails if the destination lacks a feature, so never remove one.
inline constexpr std::uint64_t kFeatures =
    kFeatureLogAll | kFeatureProtocolFeatures | kFeatureEventIndex | kFeatureIndirect |
    make_bit(VIRTIO_F_VERSION_1) | make_bit(VIRTIO_F_ANY_LAYOUT) | make_bit(VIRTIO_BLK_F_SIZE_MAX) |
    make_bit(VIRTIO_BLK_F_SEG_MAX) | make_bit(VIRTIO_BLK_F_BLK_SIZE) |
    make_bit(VIRTIO_BLK_F_TOPOLOGY) | make_bit(VIRTIO_BLK_F_MQ) | make_bit(VIRTIO_BLK_F_DISCARD) |
    make_bit(VIRTIO_BLK_F_WRITE_ZEROES);

inline constexpr std::uint64_t kProtocolMultipleQueues = make_bit(0);
inline constexpr std::uint64_t kProtocolSharedLog = make_bit(1);
inline constexpr std::uint64_t kProtocolReplyAck = make_bit(3);
inline constexpr std::uint64_t kProtocolBackendChannel = make_bit(5);
inline constexpr std::uint64_t kProtocolConfig = make_bit(9);
inline constexpr std::uint64_t kProtocolInflightRegion = make_bit(12);
inline constexpr std::uint64_t kProtocolMemorySlots = make_bit(15);
// With it, QEMU awaits the reply to kGetStatus after it starts the rings, before the guest resumes.
inline constexpr std::uint64_t kProtocolStatus = make_bit(16);
inline constexpr std::uint64_t kProtocolFeatures =
    kProtocolMultipleQueues | kProtocolSharedLog | kProtocolReplyAck | kProtocolBackendChannel |
    kProtocolConfig | kProtocolInflightRegion | kProtocolMemorySlots | kProtocolStatus;

// In the payload of kSetRingKick, kSetRingCall and kSetRingError.
inline constexpr std::uint64_t kRingIndexMask = 0xff;
inline constexpr std::uint64_t kRingHasNoDescriptor = 0x100;
// In RingAddresses::flags.
inline constexpr std::uint32_t kRingFlagLog = 1;
// In the used ring's flags, from the start of a ring until a stop that leaves guest memory and the
// dirty log complete. Drivers test only the lowest bit. See
// docs/reference/formats/inflight-region.md.
inline constexpr std::uint16_t kUsedFlagServed = 0x8000;
// In the same flags, from such a stop until the next start: a hash of the size that the guest
// knows.
inline constexpr std::uint16_t kUsedSizeTagMask = 0x7ffe;
// It is zero only for the size zero, which means unknown. The modulus is a prime.
constexpr std::uint16_t make_size_tag(std::uint64_t size_bytes) {
  return size_bytes == 0 ? 0 : static_cast<std::uint16_t>(2 * (1 + size_bytes % 16381));
}
// In ConfigHeader::flags.
inline constexpr std::uint32_t kConfigFlagMigration = 1;

inline constexpr std::size_t kMaxPayloadBytes = 1024;
inline constexpr std::size_t kMaxFileDescriptorCount = 8;
inline constexpr std::size_t kMaxConfigBytes = 256;
inline constexpr std::size_t kMaxRegionCount = 256;
inline constexpr std::uint32_t kMaxQueueCount = 256;
inline constexpr std::uint32_t kMaxRingSize = 1024;
inline constexpr std::uint64_t kLogPageBytes = 4096;

inline constexpr std::uint64_t kSectorBytes = 512;
// With its header and status, a request fits QEMU's default ring of 128 descriptors.
inline constexpr std::uint32_t kMaxDataSegmentCount = 126;
inline constexpr std::uint32_t kMaxSegmentBytes = 256 * kKiB;
// Of any request. UEFI firmware negotiates neither segment limit, and transfers up to 1 GiB at
// once.
inline constexpr std::uint32_t kMaxSectorCount = kGiB / kSectorBytes;

struct MessageHeader {
  MessageType type{};
  std::uint32_t flags = kVersion;
  std::uint32_t payload_bytes = 0;
};

struct RingState {
  std::uint32_t index = 0;
  std::uint32_t value = 0;
};

// The first three addresses are the frontend's virtual ones; `log_address` is guest-physical.
struct RingAddresses {
  std::uint32_t index = 0;
  std::uint32_t flags = 0;
  std::uint64_t descriptor_address = 0;
  std::uint64_t used_address = 0;
  std::uint64_t available_address = 0;
  std::uint64_t log_address = 0;
};

struct MemoryRegion {
  std::uint64_t guest_address = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t frontend_address = 0;
  std::uint64_t file_offset = 0;
};

// Followed by `region_count` MemoryRegions.
struct MemoryTableHeader {
  std::uint32_t region_count = 0;
  std::uint32_t padding = 0;
};

struct SingleRegion {
  std::uint64_t padding = 0;
  MemoryRegion region;
};

struct FileRange {
  std::uint64_t size_bytes = 0;
  std::uint64_t offset = 0;
};

struct InflightDescription {
  FileRange range;
  std::uint16_t queue_count = 0;
  std::uint16_t ring_size = 0;
  std::uint32_t padding = 0;
};

// Followed by `size_bytes` of the configuration space.
struct ConfigHeader {
  std::uint32_t offset = 0;
  std::uint32_t size_bytes = 0;
  std::uint32_t flags = 0;
};

// The offsets of the 16-bit fields in the available ring and in the used ring.
inline constexpr std::size_t kRingFlagsOffset = 0;
inline constexpr std::size_t kRingIndexOffset = 2;
// With `position` equal to the ring size, these give the offset of the event index.
constexpr std::size_t get_available_offset(std::size_t position) { return 4 + 2 * position; }
constexpr std::size_t get_used_offset(std::size_t position) {
  return 4 + sizeof(vring_used_elem) * position;
}

}  // namespace twinblk::vhost_user
