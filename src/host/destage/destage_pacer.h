#pragma once

#include <functional>
#include <optional>

#include "host/destage/span_policy.h"
#include "host/volume/lease_scope.h"
#include "host/volume/volume_contents.h"
#include "qos/admission/admission.h"

namespace twinblk {

// Tells the backend's rate controller how urgent a volume's destage is, and follows its throttling.
class DestagePacer {
 public:
  struct Callbacks {
    // The budget is zero while no fragment is open; destage then does not wait for more writes.
    std::function<DirtyUsage()> get_usage;
    std::function<double()> get_overhead_ratio;
    std::function<void()> on_throttling;       // get_throttling() has a new result.
    std::function<void()> on_rate_update_due;  // The owner must call update_rate().
  };

  // A round frees its space only at its end, so admission is smooth only if rounds are short.
  static constexpr Duration kThrottledRoundDuration = std::chrono::milliseconds(100);

  DestagePacer(LeaseScope& scope, VolumeContents& contents, Callbacks callbacks);

  // Gives the backend the volume's present rate and urgency.
  void update_rate();
  // False if the record that was just committed cannot change the result of update_rate() much.
  bool is_rate_update_due() const;
  const VolumeRate& get_rate() const { return rate_; }
  bool is_under_pressure() const;
  // Nothing unless the writer is steady, as of the last update_rate().
  const std::optional<SpanLimits>& get_steady_limits() const { return steady_limits_; }
  // True if admission may be slowing the guest's writes.
  bool is_behind() const;
  // Destage has just freed `io_count` paid I/Os, which took `duration`.
  void detect_latency_bound(std::uint64_t io_count, Duration duration);

  // Nothing unless the rate controller has recently delayed the volume.
  std::optional<BackendThrottling> get_throttling() const;
  // True for some seconds after saturated storage nodes have delayed the volume.
  bool is_backend_saturated() const { return saturation_timer_.is_pending(); }
  // The same for a queue in a thread or on a link.
  bool has_transit_queue() const { return transit_queue_timer_.is_pending(); }
  // True if the budget is nearly full because the backend's latency limits the rounds' rate.
  bool is_latency_bound() const { return loop_.get_time() < latency_bound_expiry_; }

 private:
  static constexpr Duration kMeterTimeConstant = std::chrono::seconds(1);

  // Of the dirty budget or of the record limit, whichever is fuller.
  double get_fill_fraction() const;
  void update_steady_limits(const DirtyUsage& usage, std::uint64_t paid_iops);
  Future<> follow_throttling();
  // Returns the value for VolumeRate::guest_write_count.
  std::uint64_t count_guest_writes();

  LeaseScope& scope_;
  EventLoop& loop_;
  VolumeContents& contents_;
  const DirtyIndex& index_;
  Callbacks callbacks_;
  VolumeRate rate_;  // As last given to the backend.
  // Below this dirty cost, the last known budget rules out pressure.
  std::uint64_t min_pressure_cost_bytes_ = 0;
  Sequence counted_sequence_{};  // count_guest_writes() has passed this record.
  Sequence metered_sequence_ = index_.get_committed_sequence();  // Of the next two.
  qos::RateMeter paid_io_meter_{kMeterTimeConstant};
  qos::RateMeter cost_meter_{kMeterTimeConstant};
  std::optional<SpanLimits> steady_limits_;
  double backlog_share_ = 0;  // For VolumeRate::destage_share.
  double overhead_ratio_ = 0;
  BackendThrottling throttling_;
  TimePoint throttling_expiry_;
  TimePoint latency_bound_expiry_;
  Future<> saturation_timer_;
  Future<> transit_queue_timer_;
  Future<> throttling_updates_;
};

}  // namespace twinblk
