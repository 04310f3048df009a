#include "host/root_lease/root_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/root_lease_transitions.h"

namespace twinblk {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(200);
// A series of commands then shares one lease and one collection.
constexpr Duration kIdleTimeout = std::chrono::seconds(1);
constexpr std::size_t kMaxRequestCount = 4096;

}  // namespace

RootSession::RootSession(LeaseScope& scope, RootAcquisition& acquisition,
                         std::function<void()> on_parent_removed)
    : scope_(scope),
      loop_(scope.context.loop),
      acquisition_(acquisition),
      volume_(acquisition.get_volume()),
      on_parent_removed_(std::move(on_parent_removed)) {
  // The manager that granted the lease is about to send its request.
  if (scope_.metadata.get_record().needs_root_lease()) {
    last_request_time_ = loop_.get_time();
  }
}

void RootSession::start_without_log() {
  if (!has_log_ && !anchoring_.is_pending()) {
    anchoring_ = acquire_and_anchor();
  }
}

void RootSession::start_with_log(const RootState& root) {
  has_log_ = true;
  anchoring_ = {};
  adopt_root(root);
  if (!flatten_job_) {
    flatten_job_.emplace(scope_, volume_, *root_, on_parent_removed_);
  }
}

Future<> RootSession::acquire_and_anchor() {
  COUNT_PROBE("host.root_used_without_log");
  volume_.set_rate(scope_.metadata.get_rate());
  while (!root_) {
    const Result<RootState> root =
        co_await acquisition_.acquire_root(Sequence{scope_.metadata.get_record().trim_sequence()});
    if (root.is_ok()) {
      adopt_root(*root);
    } else {
      co_await loop_.sleep_for(kRetryInterval);
    }
  }
  if (root_->legacy_layer && !is_hidden(scope_.metadata.get_record())) {
    flatten_job_.emplace(scope_, volume_, *root_, on_parent_removed_);
  }
  while (true) {
    Future<> change = scope_.metadata.wait_for_change();
    co_await store_anchor(root_->version);
    co_await change;
  }
}

void RootSession::adopt_root(const RootState& root) {
  if (!root_) {
    root_ = root;
    root_updates_ = follow_root();
    commits_ = commit_requests();
    scope_.metadata.notify_changed();
  }
}

Future<> RootSession::follow_root() {
  while (true) {
    if (root_->live_bytes) {
      scope_.metadata.get_usage().set_used_bytes(*root_->live_bytes,
                                                 scope_.copies.get_lease_epoch());
    }
    const Result<RootState> root = co_await volume_.wait_for_change(*root_);
    if (!root.is_ok()) {
      spdlog::warn("volume={}: its commits have ended: {}", scope_.metadata.get_record().name(),
                   root.get_status());
      scope_.end_session();
      co_return;
    }
    *root_ = *root;
    scope_.metadata.notify_changed();
  }
}

void RootSession::record_anchor(RootVersion anchor) {
  anchor_ = merge_anchors(anchor_, anchor);
  volume_.record_anchor(anchor);
}

Future<> RootSession::store_anchor(RootVersion version) {
  scope_.metadata.raise_root_anchor(version);
  while (!anchor_.satisfies_anchor(version)) {
    if (has_log_ && find_open_fragment(scope_.metadata.get_record()) != nullptr) {
      co_await scope_.metadata.wait_for_change();
      continue;
    }
    proto::UpdateLeaseRequest request;
    const auto record = co_await scope_.update_lease(std::move(request), Sequence{0});
    if (record.is_ok()) {
      record_anchor(version);
    } else {
      co_await loop_.sleep_for(kRetryInterval);
    }
  }
}

Future<Result<proto::SnapshotCatalog>> RootSession::change_root(proto::RootChanges changes) {
  const proto::VolumeRecord& record = scope_.metadata.get_record();
  if (is_hidden(record) && !changes.added_snapshot_ids().empty()) {
    co_return make_error(ErrorCode::kNotFound, "volume {} was deleted", record.name());
  }
  if (requests_.size() >= kMaxRequestCount || is_releasing_) {
    co_return make_error(ErrorCode::kTimeout, "volume {} has request_count={} and is_releasing={}",
                         record.name(), requests_.size(), is_releasing_);
  }
  Future<Result<proto::SnapshotCatalog>> result =
      requests_.emplace_back(Request{.changes = std::move(changes)}).promise.get_future();
  last_request_time_ = loop_.get_time();
  if (requests_.size() == 1) {
    scope_.metadata.notify_changed();
  }
  co_return co_await result;
}

Future<Status> RootSession::commit_deferred_references() {
  const auto references = scope_.metadata.get_record().deferred_references();
  for (const proto::DeferredReference& deferred : references) {
    if (referenced_clone_ids_.contains(deferred.clone_id())) {
      continue;
    }
    proto::RootChanges changes;
    proto::SnapshotReference& reference = *changes.add_added_references();
    reference.set_snapshot_id(deferred.snapshot_id());
    reference.set_kind(proto::SnapshotReference::CLONE);
    reference.set_owner_id(deferred.clone_id());
    const Result<ChangedRoot> changed = co_await volume_.commit_changes(std::move(changes));
    // The clone of a snapshot that was deleted earlier is never completed.
    if (changed.get_status().get_code() != ErrorCode::kNotFound) {
      CO_RETURN_IF_ERROR(changed);
    }
    referenced_clone_ids_.insert(deferred.clone_id());
  }
  co_return Status();
}

Future<Result<proto::SnapshotCatalog>> RootSession::commit_and_anchor(proto::RootChanges changes) {
  const Status status = co_await commit_deferred_references();
  CO_RETURN_IF_ERROR(status);
  const proto::VolumeRecord& record = scope_.metadata.get_record();
  if (record.has_parent() && !record.parent().is_incomplete()) {
    changes.set_completes_clone(true);
  }
  PendingSnapshots& pending = scope_.pending_snapshots;
  for (const std::uint64_t snapshot_id : changes.deleted_snapshot_ids()) {
    pending.mark_finished(snapshot_id);
  }
  std::ignore = co_await pending.lock_additions();
  // B9: the destager does not leave this sequence before it has added them too.
  const std::vector<std::uint64_t> due_ids = pending.list_snapshot_ids(root_->destaged_sequence);
  changes.mutable_added_snapshot_ids()->Add(due_ids.begin(), due_ids.end());
  Result<ChangedRoot> changed = co_await volume_.commit_changes(std::move(changes));
  CO_RETURN_IF_ERROR(changed);
  for (const std::uint64_t snapshot_id : due_ids) {
    pending.mark_finished(snapshot_id);
  }
  co_await store_anchor(changed->state.version);
  co_return std::move(changed->catalog);
}

Future<> RootSession::commit_requests() {
  while (true) {
    std::erase_if(requests_, [](const Request& request) { return !request.promise.has_future(); });
    if (!requests_.empty()) {
      is_committing_ = true;
      co_await commit_batch(std::exchange(requests_, {}));
      last_request_time_ = loop_.get_time();
      is_committing_ = false;
    } else {
      co_await scope_.metadata.wait_for_change();
    }
  }
}

Future<> RootSession::commit_batch(std::vector<Request> batch) {
  proto::RootChanges changes;
  for (const Request& request : batch) {
    changes.MergeFrom(request.changes);
  }
  COUNT_PROBE("host.root_changes_committed");
  const Result<proto::SnapshotCatalog> catalog = co_await commit_and_anchor(std::move(changes));
  if (catalog.is_ok() || batch.size() == 1) {
    for (Request& request : batch) {
      request.promise.set_value(catalog);
    }
    co_return;
  }
  // One rejected request must not fail the others.
  COUNT_PROBE("host.root_changes_divided");
  const auto middle = batch.begin() + std::ssize(batch) / 2;
  std::vector<Request> second_half(std::make_move_iterator(middle),
                                   std::make_move_iterator(batch.end()));
  batch.erase(middle, batch.end());
  co_await commit_batch(std::move(batch));
  co_await commit_batch(std::move(second_half));
}

void RootSession::release_when_idle(Sequence trim_sequence) {
  release_ = release_lease(trim_sequence);
}

Future<> RootSession::wait_until_idle() {
  while (!root_ || is_committing_ || !requests_.empty() ||
         loop_.get_time() < last_request_time_ + kIdleTimeout) {
    co_await loop_.sleep_for(kRetryInterval);
  }
}

Future<Result<proto::UpdateLeaseRequest::Release>> RootSession::finish_work() {
  proto::UpdateLeaseRequest::Release release;
  if (is_hidden(scope_.metadata.get_record())) {
    proto::RootChanges deletion;
    deletion.set_deletes_volume(true);
    const Result<proto::SnapshotCatalog> catalog = co_await commit_and_anchor(deletion);
    CO_RETURN_IF_ERROR(catalog);
    if (catalog->snapshots().empty()) {
      release.set_has_empty_catalog(true);
      co_return release;
    }
    if (!flatten_job_) {
      flatten_job_.emplace(scope_, volume_, *root_, on_parent_removed_);
    }
  }
  if (flatten_job_ && flatten_job_->has_work()) {
    co_return Status(ErrorCode::kTimeout, "the volume is being flattened");
  }
  const Status status = co_await volume_.collect_before_release();
  CO_RETURN_IF_ERROR(status);
  co_return release;
}

Future<> RootSession::release_lease(Sequence trim_sequence) {
  proto::UpdateLeaseRequest request;
  while (!is_releasing_) {
    co_await wait_until_idle();
    const TimePoint request_time = last_request_time_;
    const Result<proto::UpdateLeaseRequest::Release> release = co_await finish_work();
    if (release.is_ok()) {
      *request.mutable_release() = *release;
      // A later request may have made more garbage.
      is_releasing_ = last_request_time_ == request_time;
    } else if (release.get_status().get_code() == ErrorCode::kTimeout) {
      // A request may remove the last reference, after which nothing needs the copy.
      do {
        co_await loop_.sleep_for(kRetryInterval);
      } while (flatten_job_ && flatten_job_->has_work() && last_request_time_ == request_time);
    } else {
      spdlog::warn("volume={}: its collection needs a new lease: {}",
                   scope_.metadata.get_record().name(), release.get_status());
      scope_.end_session();
      co_return;
    }
  }
  while (true) {
    const auto record = co_await scope_.update_lease(request, trim_sequence);
    if (record.is_ok()) {
      COUNT_PROBE("host.lease_released");
      co_return;
    }
    co_await loop_.sleep_for(kRetryInterval);
  }
}

void RootSession::fill_report(proto::VolumeReport& report) const {
  if (flatten_job_) {
    flatten_job_->fill_report(report);
  }
}

}  // namespace twinblk
