#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "io/loop/event_loop.h"
#include "qos/rate_meter.h"

namespace twinblk {

// Detects that a standing queue in a host shard's event loop keeps a volume below its reservation.
// It then limits all volumes to the same fraction of their reservations: the inverse of the divisor
// in docs/design/rate-control.md.
//
// It measures only while requests arrive, so an idle shard has no timer. It outlives its members.
class ShardMonitor {
 public:
  // One attached volume. Destruction removes it.
  struct Member : internal::ListHook {
    std::function<std::size_t()> count_requests;  // Those that have arrived and not completed.
    std::function<void()> on_limit_change;
    double reserved_iops = 1;
    // The monitor writes the rest.
    std::uint64_t limit_iops = 0;  // Zero is unlimited.
    qos::RateMeter meter{std::chrono::milliseconds(150)};
    double mean_request_count = 0;
    int starved_interval_count = 0;
  };

  explicit ShardMonitor(EventLoop& loop) : loop_(loop) {}

  void add_member(Member& member) { members_.push_back(member); }
  void record_delivery(Member& member, double io_count, TimePoint now);

  // True if the CPU has kept a volume below its reservation within the last second.
  bool is_oversubscribed() const { return loop_.get_time() < oversubscription_expiry_; }

 private:
  Future<> measure_queue_delay();
  void finish_interval(TimePoint now);
  // The delivered part of the reservations of the members that get at least `min_fraction`.
  double compute_mean_fraction(double min_fraction, TimePoint now) const;
  void set_limit_fraction(std::optional<double> fraction);
  bool detect_starvation(Member& member, TimePoint now) const;

  EventLoop& loop_;
  internal::IntrusiveList<Member> members_;
  std::uint64_t delivery_count_ = 0;  // Since the latest measurement.
  TimePoint measurement_time_;
  TimePoint interval_start_time_;
  Duration min_queue_delay_ = Duration::max();  // Of the interval.
  Duration mean_queue_delay_{};
  TimePoint oversubscription_expiry_;
  std::optional<double> limit_fraction_;
  int recovery_interval_count_ = 0;  // Since a member was last starved.
  Future<> measurement_;
};

}  // namespace twinblk
