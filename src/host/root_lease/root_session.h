#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "host/recovery/root_acquisition.h"
#include "host/root_lease/flatten_job.h"
#include "host/volume/lease_scope.h"
#include "proto/snapshot.pb.h"

namespace twinblk {

// What a lease holder commits besides the log's records: the managers' root changes, flattening,
// and the collection before it releases the lease. docs/design/snapshots.md has the rules.
class RootSession {
 public:
  // The references outlive it, and so does the volume of `acquisition`. See FlattenJob for the
  // callback.
  RootSession(LeaseScope& scope, RootAcquisition& acquisition,
              std::function<void()> on_parent_removed);

  // Starts it although the log is not recovered. It acquires the root, stores its anchors in etcd,
  // and changes no sequence of a volume that may have a log. Repeated calls have no effect.
  void start_without_log();
  // Call once the log is recovered. The caller then stores the anchors, and reports them.
  void start_with_log(const RootState& root);
  void record_anchor(RootVersion anchor);
  // Call once, when the log is destaged through `trim_sequence` and can get no further record.
  void release_when_idle(Sequence trim_sequence);

  // Nothing until the root is acquired.
  const std::optional<RootState>& get_root() const { return root_; }
  // Completes when `changes` are committed and anchored, or never if this object is destroyed
  // first.
  Future<Result<proto::SnapshotCatalog>> change_root(proto::RootChanges changes);
  void fill_report(proto::VolumeReport& report) const;

 private:
  struct Request {
    proto::RootChanges changes;
    Promise<Result<proto::SnapshotCatalog>> promise;
  };

  Future<> acquire_and_anchor();
  void adopt_root(const RootState& root);
  Future<> follow_root();
  Future<> store_anchor(RootVersion version);
  Future<Status> commit_deferred_references();
  Future<Result<proto::SnapshotCatalog>> commit_and_anchor(proto::RootChanges changes);
  Future<> commit_requests();
  Future<> commit_batch(std::vector<Request> batch);
  Future<> wait_until_idle();
  Future<Result<proto::UpdateLeaseRequest::Release>> finish_work();
  Future<> release_lease(Sequence trim_sequence);

  LeaseScope& scope_;
  EventLoop& loop_;
  RootAcquisition& acquisition_;
  CommittingVolume& volume_;
  std::function<void()> on_parent_removed_;
  std::optional<RootState> root_;
  RootVersion anchor_;
  bool has_log_ = false;
  bool is_releasing_ = false;
  std::vector<Request> requests_;
  bool is_committing_ = false;
  std::set<std::uint64_t> referenced_clone_ids_;  // Of the committed deferred references.
  TimePoint last_request_time_ = TimePoint::min();
  std::optional<FlattenJob> flatten_job_;
  Future<> anchoring_;
  Future<> root_updates_;
  Future<> commits_;
  Future<> release_;
};

}  // namespace twinblk
