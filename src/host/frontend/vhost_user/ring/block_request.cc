#include "host/frontend/vhost_user/ring/block_request.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "io/loop/reactor.h"

namespace twinblk::vhost_user {
namespace {

using Operation = BlockRequest::Operation;

constexpr std::size_t kCopySliceBytes = 48 * kKiB;

std::uint64_t count_bytes(const SegmentList& segments) {
  std::uint64_t size_bytes = 0;
  for (const Segment& segment : segments) {
    size_bytes += segment.bytes.size();
  }
  return size_bytes;
}

// Moves the first bytes of `segments` to `value`. Returns false if there are too few.
template <typename T>
bool take_prefix(SegmentList& segments, T& value) {
  if (!segments.empty() && segments.front().bytes.size() == sizeof(T)) [[likely]] {
    std::memcpy(&value, segments.front().bytes.data(), sizeof(T));
    std::atomic_signal_fence(std::memory_order_seq_cst);
    std::shift_left(segments.begin(), segments.end(), 1);
    segments.pop_back();
    return true;
  }
  std::span<std::byte> output = std::as_writable_bytes(std::span(&value, 1));
  auto segment = segments.begin();
  while (!output.empty() && segment != segments.end()) {
    const std::size_t size_bytes = std::min(output.size(), segment->bytes.size());
    std::memcpy(output.data(), segment->bytes.data(), size_bytes);
    output = output.subspan(size_bytes);
    *segment = {segment->bytes.subspan(size_bytes), segment->guest_address + size_bytes};
    segment += segment->bytes.empty() ? 1 : 0;
  }
  // Keeps the compiler from reading guest memory again after the validation.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  segments.erase(segments.begin(), segment);
  return output.empty();
}

Segment take_last_byte(SegmentList& segments) {
  Segment& last = segments.back();
  const Segment result{last.bytes.last(1), last.guest_address + last.bytes.size() - 1};
  last.bytes = last.bytes.first(last.bytes.size() - 1);
  if (last.bytes.empty()) {
    segments.pop_back();
  }
  return result;
}

void remove_prefix(SegmentList& segments, std::uint64_t size_bytes) {
  auto segment = segments.begin();
  for (; size_bytes >= segment->bytes.size(); ++segment) {
    size_bytes -= segment->bytes.size();
  }
  *segment = {segment->bytes.subspan(size_bytes), segment->guest_address + size_bytes};
  segments.erase(segments.begin(), segment);
}

// A part ends at a block boundary, so that the write of each block stays atomic.
void select_part(BlockRequest& request, ByteRange rest) {
  const bool is_last =
      rest.size_bytes <= kMaxRequestBytes || request.operation == Operation::kWriteZeroes;
  request.range = {rest.offset,
                   is_last ? rest.size_bytes : kMaxRequestBytes - rest.offset % kBlockSize};
  request.remaining_bytes = rest.size_bytes - request.range.size_bytes;
}

Status check_range(std::uint64_t sector, std::uint64_t size_bytes, std::uint64_t limit_bytes) {
  if (sector > limit_bytes / kSectorBytes || size_bytes > limit_bytes - sector * kSectorBytes)
      [[unlikely]] {
    return make_error(ErrorCode::kInvalidArgument,
                      "sector={} and size_bytes={} exceed the volume's limit_bytes={}", sector,
                      size_bytes, limit_bytes);
  }
  return {};
}

Status set_range(BlockRequest& request, Operation operation, std::uint64_t sector,
                 std::uint64_t size_bytes) {
  constexpr std::uint64_t kMaxBytes = kMaxSectorCount * kSectorBytes;
  if (size_bytes % kSectorBytes != 0 || size_bytes > kMaxBytes) {
    return make_error(ErrorCode::kInvalidArgument, "size_bytes={} is not a multiple of {} up to {}",
                      size_bytes, kSectorBytes, kMaxBytes);
  }
  RETURN_IF_ERROR(check_range(sector, size_bytes, kMaxVolumeSizeBytes));
  request.operation = size_bytes > 0 ? operation : Operation::kNone;
  request.total_bytes = size_bytes;
  select_part(request, {sector * kSectorBytes, size_bytes});
  return {};
}

Status decode_zeroed_range(BlockRequest& request, std::uint32_t type) {
  virtio_blk_discard_write_zeroes range{};
  if (!take_prefix(request.chain.readable, range) || !request.chain.readable.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "type={} requires exactly one range", type);
  }
  const std::uint32_t allowed_flags =
      type == VIRTIO_BLK_T_WRITE_ZEROES ? VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP : 0;
  if ((range.flags & ~allowed_flags) != 0) {
    return make_error(ErrorCode::kUnsupported, "flags={:#x} are not valid for type={}", range.flags,
                      type);
  }
  return set_range(request, Operation::kWriteZeroes, range.sector,
                   range.num_sectors * kSectorBytes);
}

Status decode_operation(BlockRequest& request, const virtio_blk_outhdr& header) {
  const std::uint64_t readable_bytes = count_bytes(request.chain.readable);
  const std::uint64_t writable_bytes = request.writable_bytes;
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
    case VIRTIO_BLK_T_OUT: {
      const bool is_read = header.type == VIRTIO_BLK_T_IN;
      if ((is_read ? readable_bytes : writable_bytes) != 0) {
        return make_error(ErrorCode::kInvalidArgument, "type={} has data of the wrong direction",
                          header.type);
      }
      return set_range(request, is_read ? Operation::kRead : Operation::kWrite, header.sector,
                       readable_bytes + writable_bytes);
    }
    case VIRTIO_BLK_T_FLUSH:
      // Every completed modification is durable.
      return {};
    case VIRTIO_BLK_T_GET_ID:
      request.operation = Operation::kGetId;
      request.total_bytes = std::min<std::uint64_t>(writable_bytes, VIRTIO_BLK_ID_BYTES);
      return {};
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return decode_zeroed_range(request, header.type);
    default:
      return make_error(ErrorCode::kUnsupported, "type={} is not supported", header.type);
  }
}

class GuestCopy final : public Reactor::Task {
 public:
  GuestCopy(DeviceState& device, const SegmentList& segments, BufferList& buffers, bool is_to_guest)
      : device_(device),
        segment_(segments.begin()),
        buffer_(buffers.begin()),
        remaining_bytes_(get_total_size(buffers)),
        is_to_guest_(is_to_guest) {}

  Future<> wait_until_copied() { return copied_.get_future(); }
  Reactor::Priority get_priority() const override {
    return Reactor::get_priority_for_size(remaining_bytes_);
  }

  bool run_slice() override {
    if (device_.access_memory([this] { copy_slice(); }) && remaining_bytes_ > 0) {
      return true;
    }
    copied_.set_value();
    return false;
  }

 private:
  void copy_slice() {
    for (std::size_t allowed_bytes = std::min(remaining_bytes_, kCopySliceBytes);
         allowed_bytes > 0;) {
      const std::span<std::byte> guest = segment_->bytes.subspan(segment_offset_);
      const std::span<std::byte> host = buffer_->get_mutable_bytes().subspan(buffer_offset_);
      const std::size_t size_bytes = std::min({guest.size(), host.size(), allowed_bytes});
      if (is_to_guest_) {
        std::copy_n(host.data(), size_bytes, guest.data());
        device_.log.mark_written(segment_->guest_address + segment_offset_, size_bytes);
      } else {
        std::copy_n(guest.data(), size_bytes, host.data());
      }
      allowed_bytes -= size_bytes;
      remaining_bytes_ -= size_bytes;
      segment_offset_ = size_bytes == guest.size() ? 0 : segment_offset_ + size_bytes;
      segment_ += size_bytes == guest.size() ? 1 : 0;
      buffer_offset_ = size_bytes == host.size() ? 0 : buffer_offset_ + size_bytes;
      buffer_ += size_bytes == host.size() ? 1 : 0;
    }
  }

  DeviceState& device_;
  const Segment* segment_;
  Buffer* buffer_;
  std::size_t segment_offset_ = 0;
  std::size_t buffer_offset_ = 0;
  std::size_t remaining_bytes_;
  bool is_to_guest_;
  Promise<void> copied_;
};

Future<> copy_in_slices(Reactor& reactor, GuestCopy copy) {
  reactor.schedule_task(copy);
  co_await copy.wait_until_copied();
}

Future<> start_copy(Reactor& reactor, GuestCopy copy) {
  if (copy.get_priority() != Reactor::Priority::kSmall || copy.run_slice()) {
    return copy_in_slices(reactor, std::move(copy));
  }
  return Future<>::make_ready();
}

}  // namespace

virtio_blk_config make_block_config(std::uint64_t size_bytes) {
  constexpr std::uint16_t kSectorsPerBlock = kBlockSize / kSectorBytes;
  virtio_blk_config config{};
  config.capacity = size_bytes / kSectorBytes;
  config.size_max = kMaxSegmentBytes;
  config.seg_max = kMaxDataSegmentCount;
  config.blk_size = kSectorBytes;
  config.physical_block_exp = std::countr_zero(kSectorsPerBlock);
  config.min_io_size = kSectorsPerBlock;
  config.num_queues = kMaxQueueCount;
  config.max_discard_sectors = kMaxSectorCount;
  config.max_discard_seg = 1;
  config.discard_sector_alignment = kSectorsPerBlock;
  config.max_write_zeroes_sectors = kMaxSectorCount;
  config.max_write_zeroes_seg = 1;
  config.write_zeroes_may_unmap = 1;
  return config;
}

Buffer make_serial_number(std::string_view volume_name) {
  std::string serial(volume_name);
  if (serial.size() > VIRTIO_BLK_ID_BYTES) {
    serial = fmt::format("{}-{:08x}", volume_name.substr(0, VIRTIO_BLK_ID_BYTES - 9),
                         compute_crc32c(std::as_bytes(std::span(volume_name))));
  }
  serial.resize(VIRTIO_BLK_ID_BYTES);
  return Buffer::copy_from(std::as_bytes(std::span(serial)));
}

Status BlockRequest::decode_chain() {
  virtio_blk_outhdr header{};
  if (!take_prefix(chain.readable, header) || chain.writable.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the request at head={} lacks a header or a status byte", chain.head);
  }
  status_segment = take_last_byte(chain.writable);
  writable_bytes = count_bytes(chain.writable);
  status = decode_operation(*this, header);
  return {};
}

void BlockRequest::validate_range(std::uint64_t volume_size_bytes) {
  if (exceeds_size(volume_size_bytes)) {
    status = check_range(range.offset / kSectorBytes, total_bytes, volume_size_bytes);
    operation = Operation::kNone;
    range = {};
    total_bytes = remaining_bytes = 0;
  }
}

void BlockRequest::advance_range() {
  remove_prefix(operation == Operation::kRead ? chain.writable : chain.readable, range.size_bytes);
  select_part(*this, {range.offset + range.size_bytes, remaining_bytes});
}

std::uint32_t BlockRequest::store_status(const DirtyLog& log) const {
  std::uint8_t code = VIRTIO_BLK_S_OK;
  if (!status.is_ok()) {
    const bool is_unsupported =
        operation == Operation::kNone && status.get_code() == ErrorCode::kUnsupported;
    code = is_unsupported ? VIRTIO_BLK_S_UNSUPP : VIRTIO_BLK_S_IOERR;
  }
  store_shared(status_segment.bytes.data(), code);
  log.mark_written(status_segment.guest_address, 1);
  const bool has_data =
      status.is_ok() && (operation == Operation::kRead || operation == Operation::kGetId);
  // The length describes a prefix of the buffers, so it includes the status only if none is
  // skipped.
  const std::uint64_t data_bytes = has_data ? total_bytes : 0;
  return static_cast<std::uint32_t>(data_bytes + (data_bytes == writable_bytes ? 1 : 0));
}

Buffer copy_small_write(DeviceState& device, const BlockRequest& request) {
  Buffer data = Buffer::allocate(request.total_bytes);
  device.access_memory([&] {
    std::byte* output = data.get_mutable_bytes().data();
    for (const Segment& segment : request.chain.readable) {
      output = std::ranges::copy(segment.bytes, output).out;
    }
  });
  return data;
}

void copy_small_read(DeviceState& device, const BlockRequest& request, BufferList& buffers) {
  GuestCopy copy(device, request.chain.writable, buffers, true);
  while (copy.run_slice()) {
  }
}

Future<> copy_from_guest(DeviceState& device, const SegmentList& segments, BufferList& buffers) {
  return start_copy(*device.shared.loop.get_reactor(), GuestCopy(device, segments, buffers, false));
}

Future<> copy_to_guest(DeviceState& device, const SegmentList& segments, BufferList& buffers) {
  return start_copy(*device.shared.loop.get_reactor(), GuestCopy(device, segments, buffers, true));
}

}  // namespace twinblk::vhost_user
