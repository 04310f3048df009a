#pragma once

// The state of a shard's queues, which it reports in renewals and heartbeats.

#include <algorithm>

#include "host/log/write_log.h"
#include "io/loop/event_loop.h"
#include "proto/mirror.pb.h"

namespace twinblk {

// The maximum of the samples of the last one to two windows.
class RecentPeak {
 public:
  explicit RecentPeak(Duration window) : window_(window) {}

  void record_sample(Duration sample, TimePoint now) {
    if (now >= window_end_time_) {
      previous_peak_ = now < window_end_time_ + window_ ? window_peak_ : Duration();
      window_peak_ = {};
      window_end_time_ = now + window_;
    }
    window_peak_ = std::max(window_peak_, sample);
  }
  Duration get_peak(TimePoint now) const {
    return std::max(now < window_end_time_ ? previous_peak_ : Duration(),
                    now < window_end_time_ + window_ ? window_peak_ : Duration());
  }

 private:
  Duration window_;
  TimePoint window_end_time_ = TimePoint::min();
  Duration window_peak_{};
  Duration previous_peak_{};  // Of the window before; it counts until window_end_time_.
};

// The periodic timers of a shard's failure detection expire together, at multiples of this.
inline constexpr Duration kPeerPollInterval = std::chrono::milliseconds(20);

inline TimePoint get_next_poll_time(TimePoint now) {
  return now + kPeerPollInterval - now.time_since_epoch() % kPeerPollInterval;
}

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
  // The maximum of the last one to two seconds, including a sample that is overdue now.
  Duration get_peak_delay() const;

 private:
  static constexpr Duration kPeakWindow = std::chrono::seconds(1);

  Future<> sample_while_active();

  EventLoop& loop_;
  bool is_active_ = false;
  TimePoint sample_deadline_ = TimePoint::max();
  RecentPeak delays_{kPeakWindow};
  Future<> sampler_;
};

void encode_copy_load(const WriteLoad& load, Duration scheduling_delay, TimePoint now,
                      proto::CopyLoad& message);

}  // namespace twinblk
