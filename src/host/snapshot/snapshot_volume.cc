#include "host/snapshot/snapshot_volume.h"

namespace twinblk {
namespace {

// Nobody pays for an export. Its weight is that of a small volume.
constexpr VolumeRate kExportRate{.paid_iops = 1, .weight = 1000};
constexpr Duration kRetryInterval = std::chrono::milliseconds(250);

}  // namespace

SnapshotVolume::SnapshotVolume(ShardContext& context, proto::SnapshotExportRecord record)
    : loop_(context.loop),
      record_(std::move(record)),
      layers_(context.backend.open_snapshot({VolumeId{record_.snapshot().volume_id()},
                                             record_.snapshot().root_group_id(),
                                             record_.snapshot().id()})),
      keys_(context.loop, context.manager, VolumeId{record_.snapshot().volume_id()}) {
  if (record_.is_encrypted()) {
    keys_.start_fetch();
  }
  layers_->set_rate(kExportRate);
}

Future<Result<BufferList>> SnapshotVolume::read(ByteRange range) {
  Result<std::vector<Extent>> extents = co_await layers_->read(get_covering_blocks(range));
  while (extents.get_status().get_code() == ErrorCode::kUnavailable) {
    co_await loop_.sleep_for(kRetryInterval);
    extents = co_await layers_->read(get_covering_blocks(range));
  }
  const Result<BufferList> buffers = co_await keys_.decrypt_extents(std::move(extents));
  CO_RETURN_IF_ERROR(buffers);
  co_return slice_buffers(*buffers, range.offset % kBlockSize, range.size_bytes);
}

Future<Status> SnapshotVolume::write(std::uint64_t offset, Buffer data) {
  return write_zeroes({offset, data.get_size()});
}

Future<Status> SnapshotVolume::write_zeroes(ByteRange /*range*/) {
  co_return Status(ErrorCode::kUnsupported, "a snapshot is read-only");
}

Future<Result<std::vector<ByteRange>>> SnapshotVolume::find_allocated_ranges(ByteRange range) {
  return convert_to_byte_ranges(layers_->find_allocated_ranges(get_covering_blocks(range)), range);
}

Future<Result<std::vector<ByteRange>>> SnapshotVolume::find_changed_ranges(ByteRange range) {
  return convert_to_byte_ranges(
      layers_->find_changed_ranges(record_.base().id(), get_covering_blocks(range)), range);
}

}  // namespace twinblk
