#pragma once

#include <memory>
#include <optional>

#include "backend/api/committing_volume.h"
#include "base/synchronization.h"
#include "host/volume/dirty_index.h"
#include "host/volume/lease_scope.h"

namespace twinblk {

// A volume on the stripe backend whose root this lease has fenced and adopted (B4).
struct AcquiredRoot {
  std::unique_ptr<CommittingVolume> volume;
  RootState state;
};

// One lease's attempts to acquire the volume's root. They span the attempts to recover its log,
// because an epoch gets only one writer.
class RootAcquisition {
 public:
  explicit RootAcquisition(LeaseScope& scope);

  // Adds the anchors that the copies store to what acquire_root() requires.
  void add_copy_anchors(const CopyReports& reports);
  // Requires of the root what the volume's anchor and `trim_sequence` show (B5), and returns its
  // state, or kRefused. Any other error ends the session. Destroying the Future does not abandon
  // the attempt, which concurrent calls share. The result includes the record's revert. See
  // RootRequirement for `has_latest_anchor`.
  Future<Result<RootState>> acquire_root(Sequence trim_sequence, bool has_latest_anchor = true);
  // Requires that acquire_root() has succeeded. Marks the records that the root contains as
  // destaged, or fails with kRefused if the log ends before the root's acknowledged sequence, or
  // the record's size is below the root's.
  Future<Status> align_index(DirtyIndex& index);
  // Requires that acquire_root() has succeeded, and that an operator has accepted the loss of the
  // writes after `last_sequence`, where the open fragment's survivor ends. Makes the root forget
  // them. If it contains some, raises the trim point instead, so that the log ends after those.
  // It makes one attempt. If the root's commit fails, that is a refusal.
  Future<> accept_log_end(Sequence last_sequence);
  // The error of the last completed call, if that was refused.
  const Status& get_refusal() const { return refusal_; }
  // Requires that acquire_root() has succeeded.
  AcquiredRoot take_root() { return {std::move(volume_), **result_}; }
  // It stays valid after take_root(), for as long as the new owner keeps it.
  CommittingVolume& get_volume() { return *volume_; }

 private:
  Future<Result<RootState>> acquire_and_revert(RootVersion anchor, Sequence trim_sequence,
                                               bool has_latest_anchor);
  Future<> run_attempt(RootVersion anchor, Sequence trim_sequence, bool has_latest_anchor);

  LeaseScope& scope_;
  std::unique_ptr<CommittingVolume> volume_;
  RootVersion anchor_;  // Without this lease's own commits, which may precede the log's recovery.
  Status refusal_;
  std::optional<Result<RootState>> result_;  // Of the last attempt, unless one is in progress.
  Condition attempt_completed_;
  Future<> attempt_;
};

}  // namespace twinblk
