#include "host/recovery/root_acquisition.h"

#include <spdlog/spdlog.h>

#include <tuple>

#include "base/probe.h"
#include "host/mirror/recovery_plan.h"
#include "metadata/lease/root_lease_transitions.h"

namespace twinblk {

RootAcquisition::RootAcquisition(LeaseScope& scope)
    : scope_(scope),
      volume_(scope.context.backend.open_stripe_volume(
          scope.metadata.get_id(), scope.copies.get_lease_epoch(),
          scope.metadata.get_record().root_group_id(),
          {scope.metadata.get_rate().paid_iops, scope.metadata.get_record().has_parent()})) {
  if (const auto* entry = scope.context.transport.rpc_client.get_capabilities().find_entry(
          to_integer(scope.metadata.get_id()))) {
    scope.context.backend.store_capability(entry->capability);
  }
}

Future<Result<RootState>> RootAcquisition::acquire_and_revert(RootVersion anchor,
                                                              Sequence trim_sequence) {
  // A later revert ends this lease, and is left to the next.
  const proto::VolumeRecord record = scope_.metadata.get_record();
  const Result<RootState> root = co_await volume_->acquire_root(anchor, trim_sequence);
  if (!root.is_ok() || is_unverified(record) ||
      root->destaged_sequence + 1 != Sequence{record.revert().sequence()}) {
    co_return root;
  }
  COUNT_PROBE("host.revert_started");
  co_return co_await volume_->commit_revert(record.revert().snapshot_id());
}

Future<> RootAcquisition::run_attempt(RootVersion anchor, Sequence trim_sequence) {
  result_.reset();
  result_ = co_await acquire_and_revert(anchor, trim_sequence);
  attempt_completed_.notify_all();
}

void RootAcquisition::add_copy_anchors(const CopyReports& reports) {
  proto::VolumeRecord record = scope_.metadata.get_record();
  encode_root_anchor(anchor_, record);
  anchor_ = find_highest_anchor(record, reports);
  scope_.metadata.raise_root_anchor(anchor_);
}

Future<Result<RootState>> RootAcquisition::acquire_root(Sequence trim_sequence) {
  if (!result_ || !result_->is_ok()) {
    anchor_ = scope_.metadata.get_root_anchor();
  }
  const RootVersion anchor = anchor_;
  trim_sequence = get_min_destaged_sequence(scope_.metadata.get_record(), trim_sequence);
  if (result_ ? result_->get_status().get_code() == ErrorCode::kRefused : !attempt_.is_pending()) {
    attempt_ = run_attempt(anchor, trim_sequence);
  }
  while (!result_) {
    co_await attempt_completed_.wait();
  }
  Result<RootState> root = *result_;
  // A copy that answered after the attempt began may know more. An anchor of this lease's epoch
  // stems from its own commits since.
  const bool is_anchored = root.is_ok() && (anchor.epoch == scope_.copies.get_lease_epoch() ||
                                            root->version.satisfies_anchor(anchor));
  if (root.is_ok() && (root->destaged_sequence < trim_sequence || !is_anchored)) {
    // A trim point without a newer anchor is a released version's, which the next lease inherits.
    root = make_error(is_anchored ? ErrorCode::kConflict : ErrorCode::kRefused,
                      "commit_number={} with destaged_sequence={} is older than commit_number={} "
                      "with trim_sequence={}",
                      root->version.commit_number, root->destaged_sequence, anchor.commit_number,
                      trim_sequence);
  }
  const std::string& name = scope_.metadata.get_record().name();
  refusal_ = Status();
  if (root.get_status().get_code() == ErrorCode::kRefused) {
    COUNT_PROBE("host.root_refused");
    refusal_ = make_error(ErrorCode::kRefused,
                          "volume {} is refused because its root on the storage nodes is missing "
                          "or rolled back: {}. It recovers by itself when a drive with the current "
                          "root returns; otherwise `twinblk volume salvage {}` copies what remains",
                          name, root.get_status(), name);
    co_return refusal_;
  }
  if (!root.is_ok()) {
    spdlog::warn("volume={}: cannot acquire the root: {}", name, root.get_status());
    scope_.end_session();
  }
  co_return root;
}

Future<> RootAcquisition::accept_log_end(Sequence last_sequence) {
  const RootState root = **result_;
  if (root.destaged_sequence > last_sequence) {
    scope_.metadata.raise_root_anchor(root.version);
    proto::UpdateLeaseRequest request;
    std::ignore = co_await scope_.update_lease(std::move(request), root.destaged_sequence);
    co_return;
  }
  const Status status =
      co_await volume_->commit_acknowledged_sequence(last_sequence, /*may_lower=*/true);
  const std::string& name = scope_.metadata.get_record().name();
  if (status.is_ok()) {
    spdlog::warn("volume={}: gave up the writes from sequence={} through acknowledged_sequence={}",
                 name, last_sequence + 1, root.acknowledged_sequence);
    (*result_)->acknowledged_sequence = last_sequence;
  } else {
    refusal_ = make_error(ErrorCode::kRefused,
                          "volume {0} is refused because its root cannot be changed: {1}. "
                          "`twinblk volume salvage {0}` copies what remains",
                          name, status);
  }
}

Future<Status> RootAcquisition::align_index(DirtyIndex& index) {
  constexpr std::uint64_t kRecordsPerSlice = 512;
  const RootState root = **result_;
  const Sequence required = std::max(root.acknowledged_sequence, root.destaged_sequence);
  if (index.get_committed_sequence() < required) {
    refusal_ =
        make_error(ErrorCode::kRefused,
                   "volume {} is refused because its log ends at sequence={}, before "
                   "acknowledged_sequence={} of its root",
                   scope_.metadata.get_record().name(), index.get_committed_sequence(), required);
    co_return refusal_;
  }
  // No volume shrinks, so etcd has lost a growth.
  if (const proto::VolumeRecord& record = scope_.metadata.get_record();
      record.size_bytes() < root.size_bytes) {
    refusal_ =
        make_error(ErrorCode::kRefused,
                   "volume {0} is refused because its record has size_bytes={1}, below "
                   "size_bytes={2} of its root, so etcd was rolled back. To serve it, run `twinblk "
                   "volume update {0} --size {2}`",
                   record.name(), record.size_bytes(), root.size_bytes);
    co_return refusal_;
  }
  scope_.metadata.raise_root_anchor(root.version);
  while (index.get_destaged_sequence() < root.destaged_sequence) {
    COUNT_PROBE("host.record_found_in_root");
    index.mark_next_destaged();
    if (to_integer(index.get_destaged_sequence()) % kRecordsPerSlice == 0) {
      co_await scope_.context.loop.yield();
    }
  }
  co_return Status();
}

}  // namespace twinblk
