#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "host/destage/backend_layers.h"
#include "host/destage/destager.h"
#include "host/destage/log_trimmer.h"
#include "host/migration/migration_feed.h"
#include "host/migration/migration_replica.h"
#include "host/recovery/fragment_repairer.h"
#include "host/recovery/fragment_supervisor.h"
#include "host/recovery/refusal_tracker.h"
#include "host/root_lease/root_session.h"
#include "host/snapshot/write_pause.h"
#include "host/volume/dirty_age_tracker.h"
#include "host/volume/encryption_session.h"
#include "host/volume/lease_scope.h"
#include "host/volume/volume_contents.h"
#include "qos/admission/admission.h"

namespace twinblk {

// Everything that a host does with a volume under one lease: it recovers the log, destages and
// repairs it, and serves the attachment if there is one here. Without one, it releases the lease
// when the log is empty, unless a migration's export reads under it. Only a planned stop or a
// Handover carries cached data to the next session (I20).
class LeaseSession {
 public:
  // `commit_queue` is the attachment's, or null, and outlives the session. A handover replaces the
  // recovery of the log.
  LeaseSession(ShardContext& context, VolumeMetadata& metadata, Epoch lease_epoch,
               CommitQueue* commit_queue, VolumeStatistics& statistics,
               std::optional<Handover> handover);

  Epoch get_lease_epoch() const { return scope_.copies.get_lease_epoch(); }
  // True if the session must be destroyed.
  bool is_over() const;
  // True if data that was read from get_contents() before now may be returned to the guest (I6).
  bool is_serving() const;
  // True while it keeps the lease of an empty log for an export that lacks the attachment. Data
  // may then be returned if that is still true after a LeaseConfirmer has succeeded.
  bool is_held_for_reads() const { return is_held_for_reads_ && !is_over(); }
  // Requires that is_serving() or is_held_for_reads() has been true.
  VolumeContents& get_contents() { return *contents_; }
  PendingSnapshots& get_pending_snapshots() { return scope_.pending_snapshots; }
  WritePause& get_write_pause() { return write_pause_; }
  const Status& get_refusal() const { return refusal_tracker_.get_refusal(); }
  // Nothing while no fragment takes new writes.
  std::optional<DirtyUsage> get_usage() const;

  // What this lease may store as the trim point. Zero until its destage has started.
  Sequence get_destaged_sequence() const {
    return destager_ ? contents_->get_index().get_destaged_sequence() : Sequence{0};
  }
  // Starts to destage the writes so far, or looks up the cut of a repeated `operation_id`. Returns
  // true once they are on the backend, and trimmed in the log and in the volume's record.
  bool poll_destage(std::uint64_t operation_id);
  // Returns null until the root can take a change; the parameters are as in ChangeRootRequest.
  // Fails if the root, or a log that they need, is refused.
  Result<RootSession*> prepare_root_change(std::uint64_t destage_operation_id,
                                           Sequence min_destaged_sequence);
  void fill_report(proto::VolumeReport& report) const;
  // For a planned stop: ends the attachment's service and seals its fragment. It has no effect
  // while the log is being recovered.
  void close_log();
  // False after close_log() has completed, without an attachment, or while recovery lacks copies or
  // the backend.
  bool can_open_fragment() const;
  // For a planned stop. The session must be destroyed before the caller suspends.
  void keep_cached_blocks();

  // True once a guest's record has committed under this lease.
  bool has_written() const { return has_written_; }
  // True if this session's fragment is open, so that the index ends at the last acknowledged write.
  bool can_hand_over() const;
  // Requires can_hand_over(). Replaces a feed with another id.
  MigrationFeed& open_feed(std::uint64_t stream_id);
  void record_read(BlockRange range) {
    if (feed_) {
      feed_->record_read(range);
    }
  }
  void close_feed() { feed_.reset(); }
  // Has the effect of destruction, except that it frees no index. Only destruction may follow.
  void stop_activity();

 private:
  Future<> convert_while_refused();
  Future<> run_session(std::optional<Handover> handover);
  bool has_too_many_fragments() const;
  bool has_unsealed_recovered_fragment() const;
  Future<> seal_recovered_fragment();
  void start_background_work(const RootState& root);
  void notify_progress();
  Future<> follow_record();
  Future<> release_when_empty();
  void handle_commit();
  const FragmentWriter* get_writer() const;
  bool is_redundant(const proto::Fragment& fragment) const;
  std::string describe_problem() const;

  LeaseScope scope_;
  CommitQueue* commit_queue_;
  VolumeStatistics& statistics_;
  RefusalTracker refusal_tracker_;
  mutable RecordAllowance record_allowance_;
  std::map<std::uint64_t, Sequence> destage_cuts_;  // By operation id.
  DirtyAgeTracker dirty_age_{scope_.context.loop};
  std::optional<RootAcquisition> acquisition_;
  WritePause write_pause_{scope_.context.loop};
  BackendLayers layers_;
  // The lowest layer of the backend of contents_.
  CommittingVolume* stripe_volume_ = nullptr;
  std::optional<VolumeContents> contents_;
  std::optional<FragmentRepairer> repairer_;
  std::optional<LogTrimmer> trimmer_;
  std::unique_ptr<Destager> destager_;
  std::optional<FragmentSupervisor> supervisor_;
  std::optional<MigrationFeed> feed_;
  bool has_written_ = false;
  bool is_held_for_reads_ = false;
  Future<> task_;
  std::optional<RootSession> root_session_;      // Destroyed first, since task_ may own its volume.
  std::optional<EncryptionSession> encryption_;  // Created just before supervisor_.
};

}  // namespace twinblk
