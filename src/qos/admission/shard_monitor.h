#pragma once

#include <cstdint>
#include <functional>

#include "io/loop/event_loop.h"
#include "qos/rate_meter.h"

namespace twinblk {

// Detects that a standing queue in a host shard's event loop keeps a volume below its reservation.
// It delays nothing; journal/decisions/control-law.md has the cost of a divisor for the shard.
//
// It measures only while requests arrive, so an idle shard has no timer. It outlives its members.
class ShardMonitor {
 public:
  // One attached volume. Destruction removes it.
  struct Member : internal::ListHook {
    std::function<std::size_t()> count_requests;  // Those that have arrived and not completed.
    double reserved_iops = 1;
    // The monitor writes the rest.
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
  bool detect_starvation(Member& member, TimePoint now) const;

  EventLoop& loop_;
  internal::IntrusiveList<Member> members_;
  std::uint64_t delivery_count_ = 0;  // Since the latest measurement.
  TimePoint measurement_time_;
  TimePoint interval_start_time_;
  Duration min_queue_delay_ = Duration::max();  // Of the interval.
  Duration mean_queue_delay_{};
  TimePoint oversubscription_expiry_;
  Future<> measurement_;
};

}  // namespace twinblk
