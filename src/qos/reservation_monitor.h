#pragma once

#include "qos/rate_meter.h"
#include "qos/signals.h"

namespace twinblk::qos {

// Tells whether a guest's queue depth limits its reads. If the mean number in flight is far below
// the recent peak, the guest offers no more, and a lower latency would not raise its rate.
class ConcurrencyMonitor {
 public:
  // `active_count` includes the read that has completed.
  void record_response(Duration latency, std::size_t active_count, TimePoint now);
  bool is_near_peak(TimePoint now) const;

 private:
  static constexpr Duration kTimeConstant = std::chrono::milliseconds(50);

  RateMeter latency_meter_{kTimeConstant};  // By Little's law, its rate is the mean count.
  double peak_count_ = 0;
  TimePoint response_time_;
};

// Tells whether latency keeps one direction of a volume's traffic from its reservation. By Little's
// law, the reservation needs a latency below the outstanding cost divided by the paid rate: the
// budget.
class ReservationMonitor {
 public:
  struct Sample {
    Duration latency{};
    Duration residence{};  // The part of the latency that the shard's own price controls.
    Duration budget{};
    Duration unloaded_latency{};
    bool is_behind = false;       // The volume lags behind its reservation.
    bool has_spare_share = true;  // A higher price would still remove traffic.
  };

  // Returns the value for RequestTag::reservation_pressure.
  double record_sample(const Sample& sample, TimePoint now);

 private:
  double budget_fraction_ = 0;  // The recent mean of latency / budget.
  TimePoint sample_time_;
  Duration futile_duration_{};  // The time under pressure without spare traffic to remove.
  Duration suppression_duration_{};
  TimePoint suppression_end_;
};

}  // namespace twinblk::qos
