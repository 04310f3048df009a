#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/synchronization.h"
#include "host/destage/round_planner.h"
#include "host/state/lease_scope.h"
#include "host/state/volume_contents.h"
#include "qos/admission/admission.h"

namespace twinblk {

// Writes a volume's committed records to the backend, oldest first, in rounds. With a backlog it
// prepares further rounds meanwhile, and writes each as soon as it has no block in common with one
// in flight. Records are marked as destaged in order (journal/destage-pipeline.md).
//
// While the backend is full, the rounds are repeated and later discards are written ahead of it.
class Destager {
 public:
  struct Callbacks {
    // The budget is zero while no fragment is open; destage then does not wait for more writes.
    std::function<DirtyUsage()> get_usage;
    std::function<bool(Sequence)> has_two_copies;
    std::function<double()> get_overhead_ratio;
  };

  Destager(LeaseScope& scope, VolumeContents& contents, VolumeStatistics& statistics,
           Callbacks callbacks);

  // Call after a record was destaged, or the budget or the rate changed.
  void handle_new_work();
  // Call after a record was added.
  void handle_commit();
  // Destages through `cut` without delay, and lets no later record stand in for one of those (I18).
  void request_cut(Sequence cut);

  // Nothing unless the rate controller has recently delayed the volume.
  std::optional<BackendThrottling> get_throttling() const;
  // True for some seconds after saturated storage nodes have delayed the volume.
  bool is_backend_saturated() const { return saturation_timer_.is_pending(); }
  // True if the budget is nearly full because the backend's latency limits the rounds' rate.
  bool is_latency_bound() const { return loop_.get_time() < latency_bound_expiry_; }
  // An error if the last round failed, or if the present one has long waited for the backend.
  Status get_status() const;
  bool is_backend_full() const { return is_backend_full_; }

 private:
  struct Round {
    LogPosition start;
    LogPosition end;
    std::vector<BlockRange> ranges;
    Future<Status> write;
  };

  Future<> destage_continuously();
  // Of the dirty budget or of the record limit, whichever is fuller.
  double get_fill_fraction() const;
  bool is_under_pressure() const;
  Future<> follow_throttling();
  // Returns the value for VolumeRate::guest_write_count.
  std::uint64_t count_guest_writes();
  void record_write_duration(std::uint64_t io_count, Duration duration);
  std::uint64_t get_max_round_io_count() const;
  Sequence find_due_sequence();
  std::uint64_t get_max_round_cost_bytes() const;
  // True if the records after `start` through `target` fill a round that is worth pipelining.
  bool has_full_round(Sequence start, Sequence target) const;
  LogPosition get_destaged_position() const {
    return {index_.get_destaged_sequence(), destaged_block_count_};
  }
  // Completes when no round is in flight. It starts none after an error.
  Future<Status> run_rounds(Sequence target);
  Future<Status> start_round(Sequence target, std::deque<Round>& rounds);
  Future<Status> complete_oldest_round(std::deque<Round>& rounds);
  Future<Status> write_extents(std::vector<Extent> extents);
  Future<> write_discards_early();

  LeaseScope& scope_;
  EventLoop& loop_;
  VolumeContents& contents_;
  const DirtyIndex& index_;
  VolumeStatistics& statistics_;
  Callbacks callbacks_;
  std::set<Sequence> cuts_;  // Those that are not destaged yet.
  RoundPlanner planner_;
  std::uint64_t destaged_block_count_ = 0;  // See LogPosition.
  Sequence due_sequence_{};
  std::uint64_t planned_io_count_ = 0;  // Of the rounds since the latest throttled one began.
  Duration write_duration_{};           // Of the latest round.
  // The committed sequence at recent times, which gives the age of the records.
  std::deque<std::pair<TimePoint, Sequence>> checkpoints_;
  // Below this dirty cost, the last known budget rules out pressure.
  std::uint64_t min_pressure_cost_bytes_ = 0;
  Status status_;
  bool is_backend_full_ = false;
  bool is_periodic_ = false;           // Of the latest round; see VolumeRate.
  Sequence early_discard_sequence_{};  // write_discards_early() has passed this record.
  std::multiset<TimePoint> write_start_times_;
  Condition became_dirty_;
  Condition became_urgent_;
  VolumeRate rate_;              // As last given to the backend.
  Sequence counted_sequence_{};  // count_guest_writes() has passed this record.
  double backlog_share_ = 0;     // For VolumeRate::destage_share.
  double overhead_ratio_ = 0;
  BackendThrottling throttling_;
  TimePoint throttling_expiry_;
  TimePoint latency_bound_expiry_;
  Future<> saturation_timer_;
  Future<> throttling_updates_;
  Future<> task_;
};

}  // namespace twinblk
