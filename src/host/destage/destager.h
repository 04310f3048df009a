#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "base/synchronization.h"
#include "host/volume/lease_scope.h"
#include "host/volume/volume_contents.h"
#include "qos/admission/admission.h"

namespace twinblk {

// Writes a volume's committed records to the backend, and tells the rate controller how urgent that
// is. A subclass decides what to write, and when.
class Destager {
 public:
  struct Callbacks {
    // The budget is zero while no fragment is open; destage then does not wait for more writes.
    std::function<DirtyUsage()> get_usage;
    std::function<double()> get_overhead_ratio;
    std::function<void()> on_usage_change;  // The result of adjust_usage() may admit more writes.
  };

  virtual ~Destager() = default;

  // Call after a record was destaged, or the budget or the rate changed.
  void handle_new_work();
  // Call after a record was added.
  void handle_commit();
  // Destages through `cut` without delay, and lets no later record stand in for one of those (I18).
  void request_cut(Sequence cut);

  // Turns the usage of the log into the one that admits the guest's writes.
  virtual void adjust_usage(DirtyUsage& /*usage*/) const {}
  // Nothing unless the rate controller has recently delayed the volume.
  std::optional<BackendThrottling> get_throttling() const;
  // True for some seconds after saturated storage nodes have delayed the volume.
  bool is_backend_saturated() const { return saturation_timer_.is_pending(); }
  // True if the budget is nearly full because the backend's latency limits the rounds' rate.
  bool is_latency_bound() const { return loop_.get_time() < latency_bound_expiry_; }
  // An error if the last round failed, or if the present one has long waited for the backend.
  Status get_status() const;
  bool is_backend_full() const { return is_backend_full_; }

 protected:
  // A round frees its space only at its end, so admission is smooth only if rounds are short.
  static constexpr Duration kThrottledRoundDuration = std::chrono::milliseconds(100);
  static constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
  // Destage is urgent above this part of the budget.
  static constexpr std::uint64_t kPressureDivisor = 4;
  // Guest requests run between slices.
  static constexpr std::uint64_t kRecordsPerSlice = 16;

  Destager(LeaseScope& scope, VolumeContents& contents, VolumeStatistics& statistics,
           Callbacks callbacks);

  bool is_under_pressure() const;
  // Ends the session after any error.
  Future<Status> write_extents(std::vector<Extent> extents);
  // Ends the session, since no write may follow a failed one under the same lease.
  void handle_failure(const Status& status);
  // Destage has just freed `io_count` paid I/Os, which took `duration`.
  void detect_latency_bound(std::uint64_t io_count, Duration duration);
  // Called with each new result of get_throttling().
  virtual void handle_throttling() {}
  Future<> mark_destaged(Sequence sequence);

  LeaseScope& scope_;
  EventLoop& loop_;
  VolumeContents& contents_;
  const DirtyIndex& index_;
  VolumeStatistics& statistics_;
  Callbacks callbacks_;
  std::set<Sequence> cuts_;    // Those that are not destaged yet.
  Duration write_duration_{};  // Of the latest round.
  Status status_;
  bool is_backend_full_ = false;
  bool is_periodic_ = false;  // Of the latest round; see VolumeRate.
  std::multiset<TimePoint> write_start_times_;
  Condition became_dirty_;
  Condition became_urgent_;
  VolumeRate rate_;  // As last given to the backend.

 private:
  // Of the dirty budget or of the record limit, whichever is fuller.
  double get_fill_fraction() const;
  Future<> follow_throttling();
  // Returns the value for VolumeRate::guest_write_count.
  std::uint64_t count_guest_writes();

  // Below this dirty cost, the last known budget rules out pressure.
  std::uint64_t min_pressure_cost_bytes_ = 0;
  Sequence counted_sequence_{};  // count_guest_writes() has passed this record.
  double backlog_share_ = 0;     // For VolumeRate::destage_share.
  double overhead_ratio_ = 0;
  BackendThrottling throttling_;
  TimePoint throttling_expiry_;
  TimePoint latency_bound_expiry_;
  Future<> saturation_timer_;
  Future<> throttling_updates_;
};

}  // namespace twinblk
