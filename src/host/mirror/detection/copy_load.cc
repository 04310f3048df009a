#include "host/mirror/detection/copy_load.h"

#include <limits>
#include <utility>

namespace twinblk {
namespace {

std::uint32_t encode_duration(Duration duration) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      duration / std::chrono::microseconds(1), 0, std::numeric_limits<std::uint32_t>::max()));
}

}  // namespace

Future<> SchedulingDelayMeter::sample_while_active() {
  while (std::exchange(is_active_, false)) {
    for (auto count = kPeakWindow / kPeerPollInterval; count > 0; --count) {
      sample_deadline_ = get_next_poll_time(loop_.get_time());
      co_await loop_.sleep_until(sample_deadline_);
      const TimePoint now = loop_.get_time();
      delays_.record_sample(now - sample_deadline_, now);
    }
  }
  sample_deadline_ = TimePoint::max();
}

Duration SchedulingDelayMeter::get_peak_delay() const {
  const TimePoint now = loop_.get_time();
  return std::max(now - std::min(now, sample_deadline_), delays_.get_peak(now));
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

}  // namespace twinblk
