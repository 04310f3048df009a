#include "host/admission.h"

#include <algorithm>

namespace twinblk {
namespace {

// Bounds the index's memory and the time that a failover takes to load it.
constexpr double kMaxDirtyRecords = 1.5 * (1 << 20);
constexpr double kPacingThreshold = 0.5;
// Unused time that a burst may spend.
constexpr Duration kBurstCredit = std::chrono::milliseconds(10);
constexpr double kMaxIntervalSeconds = 3600;

Duration compute_interval(std::uint64_t paid_io_count, double iops) {
  const double seconds = std::min(static_cast<double>(paid_io_count) / iops, kMaxIntervalSeconds);
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace

std::optional<TimePoint> WritePacer::get_admission_time(const DirtyUsage& usage,
                                                        std::uint64_t paid_iops,
                                                        std::uint64_t paid_io_count) const {
  // One record is always allowed, so that even a budget smaller than a record makes progress.
  if (usage.cost_bytes == 0) {
    return clock_;
  }
  const double fill_fraction =
      std::max(static_cast<double>(usage.cost_bytes) / static_cast<double>(usage.budget_bytes + 1),
               static_cast<double>(usage.record_count) / kMaxDirtyRecords);
  if (fill_fraction <= kPacingThreshold) {
    return clock_;
  }
  if (fill_fraction >= 1) {
    return std::nullopt;
  }
  const double rate_factor = (1 - fill_fraction) / (fill_fraction - kPacingThreshold);
  return clock_ + compute_interval(paid_io_count, static_cast<double>(paid_iops) * rate_factor);
}

void WritePacer::record_admission(TimePoint admission_time, TimePoint now) {
  clock_ = std::max(admission_time, now - kBurstCredit);
}

TimePoint RateLimiter::reserve_time(std::uint64_t limit_iops, std::uint64_t paid_io_count,
                                    TimePoint now) {
  const TimePoint start_time = std::max(clock_, now - kBurstCredit);
  clock_ = start_time + compute_interval(paid_io_count, static_cast<double>(limit_iops));
  return start_time;
}

}  // namespace twinblk
