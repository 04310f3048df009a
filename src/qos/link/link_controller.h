#pragma once

#include <cstdint>
#include <optional>

#include "qos/rate_meter.h"
#include "qos/signals.h"

namespace twinblk::qos {

// Sums over what a host's threads have sent.
struct LinkTraffic {
  std::uint64_t delivered_bytes = 0;
  // Of the volumes' requests, in paid I/Os. The next three are sums weighted by cost.
  double cost = 0;
  double paced_cost = 0;
  double inverse_price_sum = 0;
  double paced_price_sum = 0;
  double max_neutral_price = 0;
  bool is_repair_paced = false;

  void add_request(double request_cost, const RequestTag& tag);
  void add_traffic(const LinkTraffic& other);
};

// Turns the queueing delay on a host's link into a price and a divisor, as a PriceController does
// for a drive. It needs no link rate and performs no I/O.
//
// A queue first takes back what re-mirroring has above its fixed share, then the volumes' spare
// shares, and then the same fraction of all reservations.
class LinkController {
 public:
  // A shorter queue is no reason to measure more often.
  static constexpr Duration kMinDelay = std::chrono::milliseconds(4);
  static constexpr double kMinRepairShare = 0.08;

  // `delay` and `traffic` describe the time since the previous call.
  void finish_interval(Duration delay, const LinkTraffic& traffic, TimePoint now);

  // False while nothing is limited. The other getters then have no meaning.
  bool is_active() const { return is_active_; }
  Congestion get_congestion() const;
  // What the link has recently delivered while it had a queue.
  double get_bytes_per_second() const { return bytes_per_second_; }
  double get_repair_bytes_per_second() const { return repair_share_ * bytes_per_second_; }
  // Without the part that this host does not cause.
  Duration get_queue_delay() const { return to_duration(delay_seconds_); }

 private:
  void update_base_delay(double delay_seconds, TimePoint now);
  void activate();
  void change_rates(double change, const LinkTraffic& traffic);
  double get_target_seconds() const;

  bool is_active_ = false;
  TimePoint time_;
  double reservation_fraction_ = 1;
  double spare_iops_per_weight_ = 0;  // Zero unless the fraction is one.
  double repair_share_ = 1;

  double delay_seconds_ = 0;
  TimePoint short_queue_time_;  // The latest with a delay below the target.
  TimePoint long_queue_time_;   // And above it.
  LinkTraffic recent_traffic_;  // Its sums decay.
  RateMeter delivery_meter_{std::chrono::milliseconds(100)};
  double bytes_per_second_ = 0;
  double peak_bytes_per_second_ = 0;  // Since short_queue_time_.
  double base_delay_seconds_ = 0;
  TimePoint base_delay_expiry_;
};

}  // namespace twinblk::qos
