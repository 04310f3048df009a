#pragma once

#include <memory>

#include "backend/api/committing_volume.h"
#include "host/frontend/block_volume.h"
#include "host/volume/shard_context.h"
#include "host/volume/volume_keys.h"
#include "proto/snapshot_records.pb.h"
#include "qos/admission/volume_admission.h"

namespace twinblk {

// The contents of a snapshot's export. All exports of a host share the backend rate of one small
// volume. It bypasses the read cache, so that a backup evicts no guest's blocks.
class SnapshotVolume final : public BlockVolume {
 public:
  // `context` outlives this object.
  SnapshotVolume(ShardContext& context, proto::SnapshotExportRecord record);

  std::uint64_t get_size_bytes() const override { return record_.snapshot().size_bytes(); }
  bool is_read_only() const override { return true; }
  std::string get_dirty_bitmap_name() const override { return record_.base().name(); }

  Future<Result<BufferList>> read(ByteRange range) override;
  Future<Status> write(std::uint64_t offset, Buffer data) override;
  Future<Status> write_zeroes(ByteRange range) override;
  Future<Result<std::vector<ByteRange>>> find_allocated_ranges(ByteRange range) override;
  Future<Result<std::vector<ByteRange>>> find_changed_ranges(ByteRange range) override;

 private:
  void update_window(TimePoint now);
  Future<Result<BufferList>> read_range(ByteRange range);

  EventLoop& loop_;
  CopyService& local_service_;
  VolumeAdmission admission_{loop_};
  TimePoint window_expiry_ = TimePoint::min();
  proto::SnapshotExportRecord record_;
  std::unique_ptr<LayeredVolume> layers_;
  VolumeKeys keys_;
  // The host may have the capabilities of an ended export.
  Future<Status> renewal_ = layers_->renew_access();
};

}  // namespace twinblk
