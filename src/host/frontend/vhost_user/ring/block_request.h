#pragma once

// The virtio-blk device: its configuration space and its requests.

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "host/frontend/vhost_user/device_state.h"
#include "host/frontend/vhost_user/ring/split_ring.h"

namespace twinblk::vhost_user {

virtio_blk_config make_block_config(std::uint64_t size_bytes);

// The VIRTIO_BLK_ID_BYTES of the disk's serial number: the name, abbreviated if it is longer.
Buffer make_serial_number(std::string_view volume_name);

struct BlockRequest {
  enum class Operation : std::uint8_t { kNone, kRead, kWrite, kWriteZeroes, kGetId };

  // Decodes `chain`, and reduces it to the data. Returns an error if the request cannot be
  // answered; one that can only be refused gets kNone and `status`. Requires a MappedAccess.
  Status decode_chain();

  ByteRange get_remaining_range() const {
    return {range.offset, range.size_bytes + remaining_bytes};
  }
  bool exceeds_size(std::uint64_t volume_size_bytes) const {
    return range.offset + range.size_bytes + remaining_bytes > volume_size_bytes;
  }
  // Refuses a decoded request that exceeds_size().
  void validate_range(std::uint64_t volume_size_bytes);

  // The memory that executing it takes.
  std::uint64_t get_buffer_bytes() const {
    return operation == Operation::kWriteZeroes ? 0 : std::min(total_bytes, kMaxRequestBytes);
  }

  bool is_small() const {
    return (operation == Operation::kRead || operation == Operation::kWrite) &&
           total_bytes <= kMaxSmallBytes;
  }

  // Moves `range` and `chain` to the next part of a read or write of more than kMaxRequestBytes.
  void advance_range();

  // Stores `status` for the guest, and returns the length for the used ring. Requires a
  // MappedAccess.
  std::uint32_t store_status(const DirtyLog& log) const;

  DescriptorChain chain;
  Segment status_segment;
  Operation operation = Operation::kNone;
  ByteRange range;                    // The part that is being executed.
  std::uint64_t total_bytes = 0;      // Of all parts.
  std::uint64_t remaining_bytes = 0;  // Of the parts after `range`.
  std::uint64_t writable_bytes = 0;   // Of the chain, without the status.
  Status status;
};

// These copy at once all the data of a request that is_small(). Check `device.failure` afterwards.
Buffer copy_small_write(DeviceState& device, const BlockRequest& request);
void copy_small_read(DeviceState& device, const BlockRequest& request, BufferList& buffers);

// These copy as many bytes as the buffers have, which the segments must cover. A large copy
// alternates with the shard's other work. Check `device.failure` afterwards. The arguments outlive
// the result.
Future<> copy_from_guest(DeviceState& device, const SegmentList& segments, BufferList& buffers);
Future<> copy_to_guest(DeviceState& device, const SegmentList& segments, BufferList& buffers);

}  // namespace twinblk::vhost_user
