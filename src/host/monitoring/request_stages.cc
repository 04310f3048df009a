// How an AttachedVolume finds what its oldest requests wait for. Only the sampling calls it.

#include <algorithm>

#include "host/volume/attached_volume.h"

namespace twinblk {
namespace {

// A record that has been on its way for longer delays the writes more than their admission does.
constexpr Duration kSlowCommitDuration = std::chrono::milliseconds(100);

RequestStage get_stage(VolumeAdmission::Reason reason) {
  if (reason == VolumeAdmission::Reason::kLimit) {
    return RequestStage::kLimit;
  }
  return reason == VolumeAdmission::Reason::kFairShare ? RequestStage::kFairShare
                                                       : RequestStage::kDirtyBudget;
}

}  // namespace

RequestStage AttachedVolume::find_stage(const RequestTimer::State& request) const {
  if (request.type == RequestType::kWrite) {
    return find_write_stage(request.range);
  }
  return request.is_admitted ? find_read_stage(request.range) : RequestStage::kLimit;
}

RequestStage AttachedVolume::find_read_stage(ByteRange range) const {
  if (session_ == nullptr || !session_->is_serving()) {
    return RequestStage::kLease;
  }
  if (active_queries_.empty()) {
    return RequestStage::kFairShare;
  }
  const BlockRange blocks = get_covering_blocks(range);
  std::uint64_t dirty_block_count = 0;
  for (const DirtyExtent& extent : session_->get_contents().get_index().find_extents(blocks)) {
    dirty_block_count += extent.range.count;
  }
  return dirty_block_count == blocks.count ? RequestStage::kLogRead : RequestStage::kBackendRead;
}

RequestStage AttachedVolume::find_write_stage(ByteRange range) const {
  const FragmentWriter* writer = commit_queue_.get_writer();
  if (writer == nullptr) {
    return RequestStage::kLease;
  }
  const std::optional<FragmentWriter::RecordProgress> record = writer->find_oldest_progress();
  const std::optional<VolumeAdmission::Reason> reason = scheduler_.find_delay_reason();
  if (reason && (!record || loop_.get_time() - record->send_time < kSlowCommitDuration)) {
    return get_stage(*reason);
  }
  if (!record) {
    // A write of a partial block reads the rest of it. A read's stage without a query also fits a
    // large write that waits for its turn.
    return find_read_stage({range.offset, 1});
  }
  if (!record->awaits_local_copy) {
    return RequestStage::kMirror;
  }
  return record->awaits_remote_copy ? RequestStage::kBothCopies : RequestStage::kLocalCopy;
}

}  // namespace twinblk
