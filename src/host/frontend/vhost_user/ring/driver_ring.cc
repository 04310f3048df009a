#include "host/frontend/vhost_user/ring/driver_ring.h"

#include <sys/eventfd.h>

namespace twinblk::vhost_user {
namespace {

// In a ring's memory, which starts with the descriptor table.
constexpr std::uint64_t kAvailableOffset = 4 * kBlockSize;
constexpr std::uint64_t kUsedOffset = 5 * kBlockSize;
constexpr std::uint64_t kRequestsOffset = 8 * kBlockSize;
// In a request's block, which starts with its header.
constexpr std::uint64_t kStatusOffset = sizeof(virtio_blk_outhdr);
constexpr std::uint64_t kTableOffset = 64;

constexpr std::uint8_t kUnwrittenStatus = 0xff;

}  // namespace

DriverRing::DriverRing(std::span<std::byte> memory, std::uint64_t guest_address, std::uint16_t size,
                       bool has_event_index)
    : memory_(memory.data()),
      guest_address_(guest_address),
      size_(size),
      has_event_index_(has_event_index),
      available_(memory_ + guest_address + kAvailableOffset),
      used_(memory_ + guest_address + kUsedOffset),
      kick_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      call_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

RingAddresses DriverRing::get_addresses() const {
  return {.descriptor_address = reinterpret_cast<std::uintptr_t>(get_descriptors().data()),
          .used_address = reinterpret_cast<std::uintptr_t>(used_),
          .available_address = reinterpret_cast<std::uintptr_t>(available_),
          .log_address = guest_address_ + kUsedOffset};
}

std::span<vring_desc> DriverRing::get_descriptors() const {
  return {reinterpret_cast<vring_desc*>(memory_ + guest_address_), size_};
}

std::uint64_t DriverRing::get_request_address(std::uint16_t head) const {
  return guest_address_ + kRequestsOffset + head * kBlockSize;
}

std::uint64_t DriverRing::get_status_address(std::uint16_t head) const {
  return get_request_address(head) + kStatusOffset;
}

std::uint8_t DriverRing::get_status(std::uint16_t head) const {
  return load_shared<std::uint8_t>(memory_ + get_status_address(head));
}

std::span<vring_desc> DriverRing::prepare_request(std::uint16_t head, std::uint32_t type,
                                                  std::uint64_t sector,
                                                  std::span<const FileRange> buffers) {
  const std::uint64_t address = get_request_address(head);
  *reinterpret_cast<virtio_blk_outhdr*>(memory_ + address) = {.type = type, .sector = sector};
  store_shared(memory_ + get_status_address(head), kUnwrittenStatus);
  const std::span table(reinterpret_cast<vring_desc*>(memory_ + address + kTableOffset),
                        buffers.size() + 2);
  const bool is_input = type == VIRTIO_BLK_T_IN || type == VIRTIO_BLK_T_GET_ID;
  const auto flags =
      static_cast<std::uint16_t>(VRING_DESC_F_NEXT | (is_input ? VRING_DESC_F_WRITE : 0));
  table.front() = {address, sizeof(virtio_blk_outhdr), VRING_DESC_F_NEXT, 1};
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    table[index + 1] = {buffers[index].offset,
                        static_cast<std::uint32_t>(buffers[index].size_bytes), flags,
                        static_cast<std::uint16_t>(index + 2)};
  }
  table.back() = {get_status_address(head), 1, VRING_DESC_F_WRITE, 0};
  get_descriptors()[head] = {address + kTableOffset, static_cast<std::uint32_t>(table.size_bytes()),
                             VRING_DESC_F_INDIRECT, 0};
  return table;
}

void DriverRing::submit_request(std::uint16_t head) {
  const std::uint16_t position = available_index_++;
  store_shared(available_ + get_available_offset(position % size_), head);
  store_shared(available_ + kRingIndexOffset, available_index_);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const bool needs_kick =
      has_event_index_
          ? load_shared<std::uint16_t>(used_ + get_used_offset(size_)) == position
          : (load_shared<std::uint16_t>(used_ + kRingFlagsOffset) & VRING_USED_F_NO_NOTIFY) == 0;
  if (needs_kick) {
    ++kick_count_;
    eventfd_write(kick_.get(), 1);
  }
}

std::optional<vring_used_elem> DriverRing::take_completion() {
  if (get_used_index() == next_used_) {
    store_shared(available_ + get_available_offset(size_), next_used_);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (get_used_index() == next_used_) {
      return std::nullopt;
    }
  }
  return *reinterpret_cast<vring_used_elem*>(used_ + get_used_offset(next_used_++ % size_));
}

}  // namespace twinblk::vhost_user
