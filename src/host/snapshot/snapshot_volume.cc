#include "host/snapshot/snapshot_volume.h"

#include "backend/api/volume_rate.h"
#include "host/mirror/copy_service.h"
#include "host/volume/sliced_read.h"
#include "metadata/transfer.h"

namespace twinblk {
namespace {

constexpr ReadPayer kExportPayer{kExportPayerId, kTransferIops, /*weight=*/1000};
// While another volume of the shard is active. A share by weight would take the paid rate of a
// neighbour that is just above it.
constexpr std::uint64_t kMaxWindowBytes = 64 * kKiB;
constexpr Duration kWindowLifetime = std::chrono::milliseconds(100);
constexpr Duration kRetryInterval = std::chrono::milliseconds(250);

}  // namespace

SnapshotVolume::SnapshotVolume(ShardContext& context, proto::SnapshotExportRecord record)
    : loop_(context.loop),
      local_service_(context.transport.local_service),
      record_(std::move(record)),
      layers_(context.backend.open_snapshot({VolumeId{record_.snapshot().volume_id()},
                                             record_.snapshot().root_group_id(),
                                             record_.snapshot().id()})),
      keys_(context.loop, context.manager, VolumeId{record_.snapshot().volume_id()}) {
  if (record_.is_encrypted()) {
    keys_.start_fetch();
  }
}

void SnapshotVolume::update_window(TimePoint now) {
  if (now >= window_expiry_) {
    window_expiry_ = now + kWindowLifetime;
    // It inverts an id's highest bit, which an export's has set.
    const std::uint64_t window_bytes =
        local_service_.claim_transfer_window(VolumeId{~record_.id()}, kExportPayer.weight);
    admission_.set_window(/*is_local_copy=*/true, std::min(window_bytes, kMaxWindowBytes));
  }
}

Future<Result<BufferList>> SnapshotVolume::read(ByteRange range) {
  const TimePoint now = loop_.get_time();
  update_window(now);
  const std::uint64_t slice_bytes = admission_.record_read_arrival(range.size_bytes, now);
  Future<Result<BufferList>> read =
      slice_bytes == 0 ? read_range(range)
                       : read_in_slices(admission_, range, slice_bytes, now,
                                        [this](ByteRange slice, ReadWindow::Permit permit) {
                                          permit.mark_remote();
                                          return hold_permit(read_range(slice), std::move(permit));
                                        });
  const Result<BufferList> buffers = co_await read;
  CO_RETURN_IF_ERROR(buffers);
  co_return slice_buffers(*buffers, range.offset % kBlockSize, range.size_bytes);
}

// Returns the blocks that cover `range`.
Future<Result<BufferList>> SnapshotVolume::read_range(ByteRange range) {
  const BlockRange blocks = get_covering_blocks(range);
  Result<std::vector<Extent>> extents = co_await layers_->read_for_payer(blocks, kExportPayer);
  while (extents.get_status().get_code() == ErrorCode::kUnavailable) {
    co_await loop_.sleep_for(kRetryInterval);
    extents = co_await layers_->read_for_payer(blocks, kExportPayer);
  }
  co_return co_await keys_.decrypt_extents(std::move(extents));
}

Future<Status> SnapshotVolume::write(std::uint64_t offset, Buffer data) {
  return write_zeroes({offset, data.get_size()});
}

Future<Status> SnapshotVolume::write_zeroes(ByteRange /*range*/) {
  co_return Status(ErrorCode::kUnsupported, "a snapshot is read-only");
}

Future<Result<std::vector<ByteRange>>> SnapshotVolume::find_allocated_ranges(ByteRange range) {
  return convert_to_byte_ranges(
      layers_->find_allocated_ranges_for_payer(get_covering_blocks(range), kExportPayer), range);
}

Future<Result<std::vector<ByteRange>>> SnapshotVolume::find_changed_ranges(ByteRange range) {
  return convert_to_byte_ranges(
      layers_->find_changed_ranges(record_.base().id(), get_covering_blocks(range)), range);
}

}  // namespace twinblk
