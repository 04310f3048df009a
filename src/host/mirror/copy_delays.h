#pragma once

// Evidence that distinguishes a failed or slow copy from a queue
// (journal/decisions/failure-detection.md).

#include <optional>

#include "host/log/write_log.h"
#include "io/loop/event_loop.h"
#include "proto/mirror.pb.h"

namespace twinblk {

// Measures how late one shard's timers run, which is how long its events wait for the CPU.
class SchedulingDelayMeter {
 public:
  explicit SchedulingDelayMeter(EventLoop& loop) : loop_(loop) {}

  // Keeps a periodic timer running for at least another second. An idle shard has none.
  void record_activity() {
    is_active_ = true;
    if (!sampler_.is_pending()) {
      sampler_ = sample_while_active();
    }
  }
  // For another timer that has just expired.
  void record_expiry(TimePoint deadline);
  // The maximum of the last one to two seconds, including a sample that is overdue now.
  Duration get_peak_delay() const;

 private:
  Future<> sample_while_active();

  EventLoop& loop_;
  bool is_active_ = false;
  TimePoint sample_deadline_ = TimePoint::max();
  TimePoint window_end_time_ = TimePoint::min();
  Duration window_peak_{};
  Duration previous_peak_{};  // Of the window before; it counts until window_end_time_.
  Future<> sampler_;
};

// A timeout of a few times the recent peak of a latency, up to `max_timeout`.
class ObservedTimeout {
 public:
  explicit ObservedTimeout(Duration max_timeout) : max_timeout_(max_timeout) {}

  void record_latency(Duration latency, TimePoint now);
  void forget_latencies() { timeout_ = Duration(); }
  // Nothing before the first sample.
  std::optional<Duration> find_timeout() const { return timeout_; }

 private:
  Duration max_timeout_;
  std::optional<Duration> timeout_;
  TimePoint sample_time_;
};

void encode_copy_load(const WriteLoad& load, Duration scheduling_delay, TimePoint now,
                      proto::CopyLoad& message);

// What an owner concludes about one copy from its lease renewals. It performs no I/O.
class CopyDelays {
 public:
  void record_response(const proto::CopyLoad& load, TimePoint send_time, TimePoint now,
                       Duration own_scheduling_delay);

  // The silence that the wait for the CPU on both hosts can explain. It is bounded.
  Duration get_scheduling_allowance(Duration own_scheduling_delay) const;
  // How long a saturated device may take between two completions. Zero without a backlog.
  Duration get_backlog_allowance() const;
  // Its maximum, until it has been below half of that for 10 s. It outlasts a gap in the backlog.
  Duration get_peak_backlog_allowance() const { return peak_allowance_; }
  TimePoint get_response_time() const { return response_time_; }
  // When the copy's device was last seen to work on a queue, which may be of other hosts' records.
  TimePoint get_backlog_time() const { return backlog_time_; }
  // True if several consecutive renewals found the device or the round trip slow. A queue affects
  // neither: the device's time excludes it, and renewals have their own connection.
  bool is_slow() const;
  // True if the device has recently let several writes wait behind later ones. It shows a slow
  // device even while a backlog would explain its latency.
  bool has_varying_latency() const;

 private:
  void record_overtaken_writes(std::uint32_t total_count, TimePoint now);

  std::optional<std::uint32_t> overtaken_write_count_;
  TimePoint overtake_expiry_;  // Each overtaken write postpones it by kOvertakeMemory.
  Duration scheduling_delay_{};
  Duration write_latency_{};
  TimePoint backlog_time_ = TimePoint::min();
  bool is_slow_without_backlog_ = false;
  std::optional<TimePoint> slow_start_time_;
  TimePoint response_time_;
  Duration peak_allowance_{};
  TimePoint peak_expiry_ = TimePoint::min();
};

}  // namespace twinblk
