#include "host/destage/span_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace twinblk {
namespace {

constexpr SpanSize kMaxShortSize{kGiB, kMaxCreditedRecordCount};
// Keeps the commits of a small budget from becoming smaller than one record.
constexpr std::uint64_t kMinSpanCostBytes = 256 * kKiB;
constexpr std::uint64_t kMaxLongCostBytes = 10 * kGiB;

// Fractions of the budget and of the record limit. Admission delays writes from 0.5 on.
constexpr double kMinStartFraction = 1.0 / kPressureDivisor;
constexpr double kMaxStartFraction = 0.42;
constexpr double kMaxUncreditedFraction = 0.45;
// Admission credits up to a quarter of the budget. The rest covers the commit and the trim.
constexpr double kMaxGrowthFraction = 0.2;
// A budget of this much of the guest's writes covers the failure of a storage node, which stalls a
// commit. That takes all of it up to the end of the paid rate, and larger ones keep that reserve.
constexpr double kMinCoveringSeconds = 1.5;
constexpr double kReserveEndFraction = 0.93;

// A span is destaged in this part of the time in which it was written.
constexpr double kDestageTimeFraction = 0.8;
constexpr Duration kMaxRoundInterval = std::chrono::seconds(1);
// A volume that writes more has this part of the longest delay.
constexpr double kMinBusyBytesPerSecond = kMiB;
constexpr int kBusyDelayDivisor = 5;
constexpr int kPollsPerDelay = 10;

std::uint64_t scale_count(std::uint64_t count, double fraction) {
  return static_cast<std::uint64_t>(static_cast<double>(count) * fraction);
}

// The part of the longest span's uncredited records and growth that fits beside the reserve.
double compute_extension_fraction(double budget_seconds) {
  if (budget_seconds < kMinCoveringSeconds) {
    return 1;
  }
  const double spare_fraction = kReserveEndFraction * (1 - kMinCoveringSeconds / budget_seconds);
  return std::min(spare_fraction / (kMaxStartFraction - kMinStartFraction + kMaxGrowthFraction),
                  1.0);
}

}  // namespace

double SpanSize::divide_by(SpanSize limit) const {
  return std::max(static_cast<double>(cost_bytes) / static_cast<double>(limit.cost_bytes + 1),
                  static_cast<double>(record_count) / static_cast<double>(limit.record_count + 1));
}

SpanLimits compute_steady_limits(const DirtyUsage& usage, std::uint64_t paid_iops,
                                 double cost_bytes_per_second) {
  const double extension = compute_extension_fraction(static_cast<double>(usage.budget_bytes) /
                                                      std::max(cost_bytes_per_second, 1.0));
  const double fraction = std::lerp(kMinStartFraction, kMaxStartFraction, extension);
  const std::uint64_t record_limit = compute_record_limit(usage.budget_bytes, paid_iops);
  const SpanSize start{
      std::min(scale_count(usage.budget_bytes, fraction), kMaxSpanLimits.start_size.cost_bytes),
      std::min(scale_count(record_limit, kMaxStartFraction),
               record_limit / kPressureDivisor + kMaxCreditedRecordCount)};
  const SpanSize growth{std::min(scale_count(usage.budget_bytes, extension * kMaxGrowthFraction),
                                 kMaxSpanLimits.growth_size.cost_bytes),
                        std::min(scale_count(record_limit, kMaxUncreditedFraction) +
                                     kMaxCreditedRecordCount - start.record_count,
                                 scale_count(start.record_count, kDestageTimeFraction))};
  return {start, growth};
}

SpanSize compute_max_span_size(SpanKind kind, std::uint64_t budget_bytes) {
  SpanSize size =
      kind == SpanKind::kShort ? kMaxShortSize : SpanSize{kMaxLongCostBytes, UINT32_MAX};
  if (kind != SpanKind::kSteady && budget_bytes != 0) {
    size.cost_bytes =
        std::clamp(budget_bytes / kPressureDivisor, kMinSpanCostBytes, size.cost_bytes);
  }
  return size;
}

Duration compute_destage_duration(Duration write_duration, std::uint64_t round_count) {
  return std::min(qos::to_duration(kDestageTimeFraction * qos::to_seconds(write_duration)),
                  kMaxRoundInterval * static_cast<std::int64_t>(round_count));
}

void SpanTimer::restart_timer(TimePoint now) {
  start_time_ = write_time_ = now;
  data_bytes_ = 0;
}

TimePoint SpanTimer::update_timer(std::uint64_t data_bytes, bool may_extend, TimePoint now) {
  if (std::exchange(data_bytes_, data_bytes) != data_bytes) {
    write_time_ = now;
  }
  if (!may_extend || max_delay_ <= delay_) {
    return start_time_ + delay_;
  }
  const bool is_busy =
      static_cast<double>(data_bytes) > kMinBusyBytesPerSecond * qos::to_seconds(now - start_time_);
  const Duration max_age = is_busy ? std::max(delay_, max_delay_ / kBusyDelayDivisor) : max_delay_;
  return std::min({start_time_ + max_age, write_time_ + delay_, now + delay_ / kPollsPerDelay});
}

}  // namespace twinblk
