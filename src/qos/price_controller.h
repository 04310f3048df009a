#pragma once

#include <cstdint>

#include "qos/latency_price.h"
#include "qos/signals.h"

namespace twinblk::qos {

// The state of a device's queues, in paid I/Os.
struct DeviceLoad {
  double waiting_read_cost = 0;
  double uncommitted_write_cost = 0;
  bool has_operation = false;  // The device is working.
  bool is_saturated = false;   // More requests would only wait.
};

// The storage shard's half of the rate controller. It adjusts the congestion signal so that the
// device stays busy with a short queue, and needs to know neither its speed nor the scale of the
// weights. It performs no I/O and needs no timer.
class PriceController {
 public:
  // Call it before each change of the load, with the load since the previous call.
  void advance_time(TimePoint now, const DeviceLoad& load);
  void record_request(double cost, RequestTag tag);
  void record_completion(double cost);

  // That of the latest advance_time().
  TimePoint get_time() const { return time_; }
  // The price is the higher of this controller's and the LatencyPrice.
  Congestion get_congestion() const {
    return {std::max(congestion_.price, latency_price_.get_price(time_)),
            congestion_.reservation_divisor};
  }
  // The share of the volumes' rates that is above their reservations; one at a zero price.
  double get_spare_fraction() const { return get_congestion().price > 0 ? spare_fraction_ : 1; }
  // Paid I/Os per second of work. It understates a parallel device that is lightly loaded.
  double get_capacity_iops() const { return capacity_iops_; }
  // The reservation divisor, for reports. It also exceeds kOversubscribedReservationDivisor while
  // volumes below their reservations keep the read queue occupied, because their queue depths may
  // keep that backlog too short to raise it.
  double get_reported_divisor() const;

 private:
  // Sums over one control interval.
  struct Interval {
    double seconds = 0;
    double busy_seconds = 0;
    double unsaturated_seconds = 0;
    double read_waiting_seconds = 0;
    double lagging_cost = 0;  // Of the requests of volumes that are below their reservations.
    double overhead_cost = 0;
    double read_backlog_integral = 0;
    double write_backlog_integral = 0;
    double completed_cost = 0;
    std::uint64_t completed_count = 0;
    TrafficMix traffic;
  };

  void finish_interval();
  double compute_step();
  bool update_overload();
  double update_divisor_limit();
  void update_reader_starvation();
  void apply_step(double step);

  Congestion congestion_;
  LatencyPrice latency_price_;
  TimePoint time_;
  Interval interval_;
  double capacity_iops_ = 0;
  double spare_fraction_ = 1;
  double sensitivity_ = 0;  // The share of the traffic that responds to the price.
  double min_price_ = 0;
  TimePoint request_time_;  // The end of the latest interval with a volume's request.
  double previous_backlog_ = 0;
  double mean_backlog_ = 0;
  double overload_seconds_ = 0;   // The recent time with a long backlog and no spare traffic.
  double overhead_fraction_ = 0;  // A recent mean.
  double yielding_seconds_ = 0;   // The recent time with a divisor of at least kOverheadDivisor.
  bool is_backlog_draining_ = false;
  bool is_read_backlog_dominant_ = false;
  double relative_backlog_ = 0;  // One at the target.
  // Recent means of the two sums of Interval, relative to its duration and its completed cost.
  double read_waiting_fraction_ = 0;
  double lagging_fraction_ = 0;
  bool has_starved_readers_ = false;
};

}  // namespace twinblk::qos
