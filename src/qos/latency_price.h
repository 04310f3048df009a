#pragma once

#include "qos/signals.h"

namespace twinblk::qos {

// A price for queues that no DeviceScheduler sees: in the network, in front of a busy thread or
// inside a device. It rises while the latency keeps a volume from its reservation, then returns
// almost to its earlier value and falls from there at an increasing speed. It never reduces a
// reservation. It performs no I/O and needs no timer.
class LatencyPrice {
 public:
  // `other_price` is the price that this one has to exceed in order to slow the request's volume.
  void record_request(double cost, const RequestTag& tag, double other_price, TimePoint now);

  double get_price(TimePoint now) const { return now - interval_start_ < kLifetime ? price_ : 0; }

 private:
  static constexpr Duration kLifetime = std::chrono::seconds(1);

  void finish_interval(double other_price, TimePoint now);

  double price_ = 0;
  TimePoint interval_start_;
  TrafficMix traffic_;
  double delayed_cost_ = 0;
  double pressure_ = 0;  // The interval's highest.
  double previous_pressure_ = 0;
  double reduction_sum_ = 0;  // What remains to be undone, and one lasting reduction.
  TimePoint pressure_time_;   // The end of the latest interval with a pressure above one.
};

}  // namespace twinblk::qos
