#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "backend/api/committing_volume.h"
#include "base/synchronization.h"
#include "host/destage/destage_pacer.h"
#include "host/destage/log_damage_tracker.h"

namespace twinblk {

// Commits a volume's records to the backend. Each commit takes a span of the oldest records, and
// writes the last version within that span of each of their blocks. So a root
// describes the volume exactly as of its destaged sequence (B3).
// journal/decisions/stripe-destage.md and long-spans.md have the reasons.
class Destager {
 public:
  struct Callbacks {
    // These two are as in DestagePacer.
    std::function<DirtyUsage()> get_usage;
    std::function<double()> get_overhead_ratio;
    std::function<void()> on_usage_change;   // The result of adjust_usage() may admit more writes.
    std::function<bool()> is_log_available;  // As in LogDamageTracker.
  };

  // `volume` is the lowest layer of the backend of `contents`, and has acquired `root`.
  Destager(LeaseScope& scope, VolumeContents& contents, VolumeStatistics& statistics,
           Callbacks callbacks, CommittingVolume& volume, RootState root);
  Destager(const Destager&) = delete;
  Destager& operator=(const Destager&) = delete;
  ~Destager() { scope_.context.granted_budget_bytes -= counted_budget_bytes_; }

  // Call after a record was destaged, or the budget or the rate changed.
  void handle_new_work();
  // Call after a record was added.
  void handle_commit();
  // Call before such a record is added. The encryption of the volume waits for its destage.
  void record_plaintext_commit(Sequence sequence) { last_plaintext_sequence_ = sequence; }
  // Destages through `cut` without delay, and lets no later record stand in for one of those (I18).
  void request_cut(Sequence cut);

  // Turns the usage of the log into the one that admits the guest's writes.
  void adjust_usage(DirtyUsage& usage) const;
  const DestagePacer& get_pacer() const { return pacer_; }
  // An error if the last commit failed, or if the present one has long waited for the backend.
  Status get_status() const;
  Status get_loss_status() const { return damage_.get_loss_status(); }
  Future<> wait_for_loss_verification() { return damage_.wait_for_verification(); }
  bool is_backend_full() const { return root_.host_share_bytes == 0; }

 private:
  // Of the commit in progress.
  struct Progress {
    Sequence start{};
    Sequence end{};
    std::uint64_t block_count = 0;
    double staged_fraction = 0;
    TimePoint start_time;
    Duration duration{};  // Its rounds are spread over this time.
  };

  // The part of the host's budgets that its share of the free space covers. It may exceed 1.
  double compute_space_fraction() const;
  bool has_little_space() const;
  void update_credit();
  Future<> destage_continuously();
  Future<> follow_root();
  void apply_root(const RootState& root);
  SpanSize get_size_after(Sequence sequence) const;
  bool has_sealed_backlog() const;
  bool has_pending_snapshot() const;
  bool is_backlog_awaited() const;
  bool is_commit_urgent();
  bool is_span_full() const;
  bool may_extend_span() const;
  Sequence find_span_end() const;
  Future<> wait_for_round(double staged_fraction);
  std::uint64_t get_max_round_io_count() const;
  Future<Status> commit_span(SpanReader& span, Sequence end, Duration write_duration);
  Future<Result<std::vector<Extent>>> read_round(SpanReader& span);
  Future<Status> write_extents(std::vector<Extent> extents);
  Future<Result<RootState>> commit_with_snapshots(Sequence end);
  // Ends the session, since no write may follow a failed one under the same lease.
  void handle_failure(const Status& status);
  Future<> mark_destaged(Sequence sequence);

  LeaseScope& scope_;
  EventLoop& loop_;
  VolumeContents& contents_;
  const DirtyIndex& index_;
  VolumeStatistics& statistics_;
  Callbacks callbacks_;
  CommittingVolume& volume_;
  RootState root_;
  std::set<Sequence> cuts_;  // Those that are not destaged yet.
  Status status_;
  std::optional<TimePoint> write_start_time_;  // Of the backend's write or commit in progress.
  // Admission counts the records through this one as freed. It advances with a commit's stripes.
  Sequence credited_sequence_{};
  mutable std::uint64_t counted_budget_bytes_ = 0;  // Its part of granted_budget_bytes.
  Sequence last_plaintext_sequence_{};
  Progress progress_;
  Condition has_new_work_;
  Condition became_urgent_;
  LogDamageTracker damage_{scope_, index_, callbacks_.is_log_available};
  DestagePacer pacer_;
  Future<> root_updates_;
  Future<> witness_commits_ = scope_.root_witness.store_commits(loop_, volume_, root_);
  Future<> task_;
};

}  // namespace twinblk
