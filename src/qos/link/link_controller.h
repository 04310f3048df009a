#pragma once

#include <cstdint>

#include "qos/link/link_window.h"
#include "qos/signals.h"

namespace twinblk::qos {

enum class LinkDirection : std::uint8_t { kEgress, kIngress };

// Sums over the requests of a host's threads.
struct LinkTraffic {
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

// Turns the backlog of one direction of a link into a price and a divisor, as a PriceController
// does for a drive. It needs no link rate and performs no I/O.
//
// A queue first takes back what re-mirroring has above its fixed share, then the volumes' spare
// shares, and then the same fraction of all reservations.
class LinkController {
 public:
  static constexpr double kMinRepairShare = 0.08;

  // The arguments describe the time since the previous call.
  void finish_interval(const LinkSample& sample, const LinkTraffic& traffic, TimePoint now);

  const LinkWindow& get_window() const { return window_; }
  // False while nothing is limited. The other getters then have no meaning.
  bool is_active() const { return is_active_; }
  Congestion get_congestion() const;
  double get_repair_bytes_per_second() const {
    return repair_share_ * window_.get_bytes_per_second();
  }
  // The latest time at which the link was full.
  TimePoint get_saturation_time() const { return saturation_time_; }

 private:
  void record_traffic(const LinkTraffic& traffic, double seconds);
  void activate();
  double compute_backlog_seconds(const LinkSample& sample) const;
  double compute_change(const LinkSample& sample, double seconds);
  void change_rates(double change, bool is_urgent, const LinkTraffic& traffic);

  LinkWindow window_;
  bool is_active_ = false;
  TimePoint time_;
  double reservation_fraction_ = 1;
  double spare_iops_per_weight_ = 0;  // Zero unless the fraction is one.
  double dead_band_depth_ = 0;        // Zero while there is a spare share.
  double repair_share_ = 1;

  double backlog_seconds_ = 0;
  TimePoint short_delay_time_;  // The latest with a delay below the window's target.
  TimePoint saturation_time_ = TimePoint::min();
  LinkTraffic recent_traffic_;  // Its sums decay.
};

}  // namespace twinblk::qos
