#pragma once

#include <cstdint>
#include <functional>

#include "io/loop/event_loop.h"
#include "qos/rate_meter.h"

namespace twinblk {

// Sets the divisor of the control law (docs/design/rate-control.md) for the CPU of one host shard.
// It rises while a standing queue in the event loop keeps a volume further below its reservation
// than the divisor keeps the others. FairShare limits the traffic above the reservations.
//
// It measures only while requests arrive, so an idle shard has no timer. It outlives its members.
class ShardController {
 public:
  // One attached volume. Destruction removes it.
  struct Member : internal::ListHook {
    std::function<std::size_t()> count_requests;  // Those that have arrived and not completed.
    std::function<void()> on_limit_change;
    double reserved_iops = 1;
    TimePoint delay_time = TimePoint::min();  // The end of the latest wait for limit_iops.
    // The controller writes the rest.
    std::uint64_t limit_iops = 0;  // Zero is unlimited.
    qos::RateMeter meter{std::chrono::milliseconds(150)};
    double mean_request_count = 0;
    int starved_interval_count = 0;
  };

  explicit ShardController(EventLoop& loop) : loop_(loop) {}

  void add_member(Member& member) { members_.push_back(member); }
  void record_delivery(Member& member, double io_count, TimePoint now);

  // True if the CPU has kept a volume below its reservation within the last second.
  bool is_oversubscribed() const { return loop_.get_time() < oversubscription_expiry_; }

 private:
  // Fractions are delivered rates divided by reservations, and at most one.
  struct Usage {
    double reserved_iops = 0;  // The delivered rates, as far as the reservations cover them.
    double max_fraction = 0;
    double min_starved_fraction = 1;
  };

  Future<> measure_queue_delay();
  Usage sample_usage(bool has_standing_queue);
  void update_divisor(bool has_standing_queue);

  EventLoop& loop_;
  internal::IntrusiveList<Member> members_;
  double divisor_ = 1;                // No member is limited at one.
  double initial_reserved_iops_ = 0;  // When the divisor was last one.
  std::uint64_t delivery_count_ = 0;  // Since the latest measurement.
  TimePoint measurement_time_;
  TimePoint interval_start_time_;
  Duration min_queue_delay_ = Duration::max();  // Of the interval.
  Duration mean_queue_delay_{};
  TimePoint oversubscription_expiry_;
  Future<> measurement_;
};

}  // namespace twinblk
