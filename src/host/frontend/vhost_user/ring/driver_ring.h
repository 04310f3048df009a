#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "host/frontend/vhost_user/ring/guest_memory.h"

namespace twinblk::vhost_user {

// A guest's side of one virtio-blk queue, for the load generator and tests. Like Linux, it uses one
// indirect table per request, and notifies only when the device asks for it.
class DriverRing {
 public:
  // The guest memory that a ring of any size takes, with the tables of its requests.
  static constexpr std::uint64_t kMemoryBytes = (8 + kMaxRingSize) * kBlockSize;

  // The ring starts at `guest_address` of `memory`, whose first byte has guest address zero.
  DriverRing(std::span<std::byte> memory, std::uint64_t guest_address, std::uint16_t size,
             bool has_event_index);

  // Without `index` and `flags`.
  RingAddresses get_addresses() const;
  std::span<vring_desc> get_descriptors() const;
  std::uint16_t get_used_index() const {
    return load_shared<std::uint16_t>(used_ + kRingIndexOffset);
  }
  std::uint64_t get_status_address(std::uint16_t head) const;
  std::uint8_t get_status(std::uint16_t head) const;
  const FileDescriptor& get_kick_descriptor() const { return kick_; }
  const FileDescriptor& get_call_descriptor() const { return call_; }
  std::uint64_t get_kick_count() const { return kick_count_; }

  // Writes the descriptors of a request with at most kMaxDataSegmentCount buffers, and returns its
  // indirect table. The offsets of `buffers` are guest addresses.
  std::span<vring_desc> prepare_request(std::uint16_t head, std::uint32_t type,
                                        std::uint64_t sector, std::span<const FileRange> buffers);
  void submit_request(std::uint16_t head);
  bool has_completion() const { return get_used_index() != next_used_; }
  // When it returns nothing, the next completion signals the call descriptor.
  std::optional<vring_used_elem> take_completion();

 private:
  std::uint64_t get_request_address(std::uint16_t head) const;

  std::byte* memory_;
  std::uint64_t guest_address_;
  std::uint16_t size_;
  bool has_event_index_;
  std::byte* available_;
  std::byte* used_;
  std::uint16_t available_index_ = 0;
  std::uint16_t next_used_ = 0;
  std::uint64_t kick_count_ = 0;
  FileDescriptor kick_;
  FileDescriptor call_;
};

}  // namespace twinblk::vhost_user
