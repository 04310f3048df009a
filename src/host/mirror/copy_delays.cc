#include "host/mirror/copy_delays.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 20ms;
constexpr Duration kPeakWindow = 1s;
// An append needs about two iterations of each event loop, and the next delay may exceed the peak.
constexpr int kSchedulingDelayFactor = 6;
constexpr Duration kMaxSchedulingAllowance = 4s;
constexpr Duration kSlowLatency = 25ms;
// A backlogged log has up to 4 MiB in flight, so this is the latency of a device of 56 MB/s.
constexpr Duration kSlowBackloggedLatency = 75ms;
constexpr Duration kBacklogMemory = 500ms;
// The batches in flight can complete together, and reads can double the time to the next ones.
constexpr int kBacklogLatencyFactor = 4;
constexpr Duration kMaxBacklogAllowance = 2s;
constexpr Duration kPeakAllowanceMemory = 10s;
constexpr Duration kMinSlowDuration = 400ms;
constexpr Duration kOvertakeMemory = 2s;
constexpr int kMinOvertakeCount = 3;
constexpr int kObservedLatencyFactor = 4;
// While the samples are low, an ObservedTimeout falls by this many seconds in each second.
constexpr int kTimeoutDecayRate = 2;

std::uint32_t encode_duration(Duration duration) {
  return static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(duration / 1us, 0, std::numeric_limits<std::uint32_t>::max()));
}

}  // namespace

Future<> SchedulingDelayMeter::sample_while_active() {
  while (std::exchange(is_active_, false)) {
    for (auto count = kPeakWindow / kSampleInterval; count > 0; --count) {
      sample_deadline_ = loop_.get_time() + kSampleInterval;
      co_await loop_.sleep_until(sample_deadline_);
      record_expiry(sample_deadline_);
    }
  }
  sample_deadline_ = TimePoint::max();
}

void SchedulingDelayMeter::record_expiry(TimePoint deadline) {
  const TimePoint now = loop_.get_time();
  if (now >= window_end_time_) {
    previous_peak_ = now < window_end_time_ + kPeakWindow ? window_peak_ : Duration();
    window_peak_ = {};
    window_end_time_ = now + kPeakWindow;
  }
  window_peak_ = std::max(window_peak_, now - deadline);
}

Duration SchedulingDelayMeter::get_peak_delay() const {
  const TimePoint now = loop_.get_time();
  return std::max({now - std::min(now, sample_deadline_),
                   now < window_end_time_ ? previous_peak_ : Duration(),
                   now < window_end_time_ + kPeakWindow ? window_peak_ : Duration()});
}

void ObservedTimeout::record_latency(Duration latency, TimePoint now) {
  const Duration decayed =
      timeout_ ? *timeout_ - kTimeoutDecayRate * (now - sample_time_) : Duration();
  timeout_ = std::min(std::max(kObservedLatencyFactor * latency, decayed), max_timeout_);
  sample_time_ = now;
}

void encode_copy_load(const WriteLoad& load, Duration scheduling_delay, TimePoint now,
                      proto::CopyLoad& message) {
  message.set_scheduling_delay_us(encode_duration(scheduling_delay));
  message.set_write_latency_us(encode_duration(load.write_latency));
  message.set_overtaken_write_count(load.overtaken_write_count);
  if (load.backlog_time) {
    message.set_backlog_age_us(encode_duration(now - *load.backlog_time));
  }
}

void CopyDelays::record_response(const proto::CopyLoad& load, TimePoint send_time, TimePoint now,
                                 Duration own_scheduling_delay) {
  scheduling_delay_ = load.scheduling_delay_us() * 1us;
  response_time_ = now;
  if (load.has_backlog_age_us()) {
    backlog_time_ = now - load.backlog_age_us() * 1us;
  }
  record_overtaken_writes(load.overtaken_write_count(), now);
  write_latency_ = load.write_latency_us() * 1us;
  peak_allowance_ = std::max(get_backlog_allowance(), now < peak_expiry_ ? peak_allowance_ : 0s);
  if (2 * get_backlog_allowance() >= peak_allowance_) {
    peak_expiry_ = now + kPeakAllowanceMemory;
  }
  const Duration allowance = get_scheduling_allowance(own_scheduling_delay);
  // A backlog that follows the slowness is its result, and so does not explain it.
  is_slow_without_backlog_ = write_latency_ >= kSlowLatency + allowance &&
                             (is_slow_without_backlog_ || now >= backlog_time_ + kBacklogMemory);
  if (is_slow_without_backlog_ || write_latency_ >= kSlowBackloggedLatency + allowance ||
      now - send_time >= kSlowLatency + allowance) {
    slow_start_time_ = slow_start_time_.value_or(now);
  } else {
    slow_start_time_.reset();
  }
}

void CopyDelays::record_overtaken_writes(std::uint32_t total_count, TimePoint now) {
  const std::uint32_t count = total_count - overtaken_write_count_.value_or(total_count);
  overtaken_write_count_ = total_count;
  // A kernel worker that waits for the CPU delays its write too.
  if (scheduling_delay_ < kSlowLatency) {
    overtake_expiry_ = std::min(std::max(overtake_expiry_, now) + count * kOvertakeMemory,
                                now + 2 * kMinOvertakeCount * kOvertakeMemory);
  }
}

bool CopyDelays::has_varying_latency() const {
  return overtake_expiry_ > response_time_ + (kMinOvertakeCount - 1) * kOvertakeMemory;
}

Duration CopyDelays::get_scheduling_allowance(Duration own_scheduling_delay) const {
  return std::min(kSchedulingDelayFactor * std::max(own_scheduling_delay, scheduling_delay_),
                  kMaxSchedulingAllowance);
}

Duration CopyDelays::get_backlog_allowance() const {
  const Duration allowance = std::min(kBacklogLatencyFactor * write_latency_, kMaxBacklogAllowance);
  return response_time_ < backlog_time_ + kBacklogMemory + allowance ? allowance : Duration();
}

bool CopyDelays::is_slow() const {
  return slow_start_time_ && response_time_ - *slow_start_time_ >= kMinSlowDuration;
}

}  // namespace twinblk
