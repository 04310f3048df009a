#pragma once

#include <cstdint>

#include "qos/rate_meter.h"
#include "qos/signals.h"

namespace twinblk::qos {

class LinkMonitor;

// Holds a guest's writes to its volume's share of a saturated link: its reservation divided by the
// link's divisor, plus its weight divided by the link's price. The reservation counts the guest's
// paid I/Os. The spare share counts bytes, with their parity. It performs no I/O.
//
// Reads use the reservation too, but only a miss waits, in the volume's VolumePacer.
class LinkShare {
 public:
  // Without a monitor nothing waits. It outlives this object.
  void set_monitor(LinkMonitor* monitor) { monitor_ = monitor; }
  void set_rate(std::uint64_t paid_iops, std::uint64_t weight);

  // Returns `now` if a write may start, or else the time at which to ask again.
  TimePoint find_write_time(TimePoint now);
  void record_write(double paid_io_count, std::uint64_t size_bytes, TimePoint now);
  void record_read(double paid_io_count, TimePoint now);

  // Null unless the link divides the reservations, or has delayed a write since `start_time`.
  const char* find_throttle_reason(TimePoint start_time, TimePoint now) const;

 private:
  // A token bucket. Unlike a VirtualClock's, its debt is repaid at the rate of the present signal.
  struct Balance {
    double cost = 0;
    double rate = 0;
  };

  static void charge_balance(Balance& balance, double cost);
  Congestion get_congestion(TimePoint now) const;
  // Returns false if the link has no price.
  bool refill_balances(TimePoint now);

  LinkMonitor* monitor_ = nullptr;
  double paid_iops_ = 1;
  double weight_ = 1;
  TimePoint refill_time_;
  Balance reserved_;
  Balance spare_;
  Balance write_minimum_;  // The part of the reservation that reads cannot take.
  RateMeter meter_{std::chrono::milliseconds(200)};  // In the unit of the spare share.
  TimePoint delay_time_ = TimePoint::min();          // The end of the latest delay.
};

}  // namespace twinblk::qos
