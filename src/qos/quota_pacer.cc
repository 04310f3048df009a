#include "qos/quota_pacer.h"

#include "qos/signals.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinStallDuration = 3ms;
constexpr Duration kMinDividingStallDuration = 12ms;
constexpr double kMinPeriodSeconds = 0.02;
constexpr double kMaxPeriodSeconds = 1.5;
constexpr double kMinCycleCost = 8;
// Only cycles with a stall of this fraction show an unknown quota.
constexpr double kLongStallFraction = 0.15;
constexpr int kMinMatchCount = 2;
constexpr double kMatchPeriodTolerance = 0.025;
constexpr double kPeriodTolerance = 0.08;  // Once the period is known.
constexpr double kCostTolerance = 0.12;
// Stalls that pacing does not remove have another cause, such as a CPU limit.
constexpr int kMaxFutileCycleCount = 5;
constexpr Duration kSuppressionDuration = 10s;

// After t seconds at the limit, it is the quota times kInitialFraction + (t / scale)^4. The
// scale grows each time that a probe finds the same quota, because a fast probe overshoots it.
constexpr double kInitialFraction = 0.97;
constexpr double kMinProbeScaleSeconds = 8;
constexpr double kMaxProbeScaleSeconds = 32;
constexpr double kQuotaTolerance = 0.15;
constexpr double kOversubscribedProbeFactor = 2;
// A quota may count operations, in which case large ones can go far beyond the limit.
constexpr std::uint64_t kLargeOperationCost = 8;
constexpr double kLargeOperationProbeFactor = 8;
// A device that sustains this multiple no longer has the quota.
constexpr double kMaxFraction = 2;

bool is_near(double value, double expected, double tolerance) {
  return std::abs(value - expected) <= tolerance * expected;
}

}  // namespace

void QuotaPacer::record_start(std::uint64_t cost, bool is_oversubscribed, TimePoint now) {
  active_cost_ += cost;
  if (limit_iops_ == 0) {
    return;
  }
  const double seconds = static_cast<double>(cost) / limit_iops_;
  if (clock_ - now > kBurstDuration / 2) {
    probe_seconds_ += seconds * (is_oversubscribed ? kOversubscribedProbeFactor : 1) *
                      (cost >= kLargeOperationCost ? kLargeOperationProbeFactor : 1);
  }
  clock_ = std::max(clock_, now) + to_duration(seconds);
  const double fraction = kInitialFraction + std::pow(probe_seconds_ / probe_scale_seconds_, 4);
  limit_iops_ = fraction < kMaxFraction ? fraction * quota_iops_ : 0;
}

void QuotaPacer::record_completion(std::uint64_t cost, TimePoint start_time, bool is_sync_pending,
                                   TimePoint now) {
  const Duration stall_duration =
      std::min(now, poll_time_) - std::max(start_time, completion_time_);
  completion_time_ = now;
  // The operation's own share of the cycle is no stall.
  const double own_fraction = static_cast<double>(cost) / (cycle_cost_ + static_cast<double>(cost));
  if (stall_duration >= kMinStallDuration &&
      stall_duration >=
          2 * own_fraction * std::min(now - cycle_start_time_, to_duration(kMaxPeriodSeconds))) {
    record_stall(stall_duration, is_sync_pending, now);
  }
  active_cost_ -= cost;
  cycle_cost_ += static_cast<double>(cost);
}

void QuotaPacer::set_quota(double quota_iops, TimePoint now) {
  // A device may save unused quota, so one period can exceed it.
  const bool is_confirmed = is_near(quota_iops, quota_iops_, kQuotaTolerance);
  probe_scale_seconds_ = is_confirmed ? std::min(4 * probe_scale_seconds_, kMaxProbeScaleSeconds)
                                      : kMinProbeScaleSeconds;
  quota_iops_ =
      is_confirmed ? std::min(quota_iops, (quota_iops + 3 * quota_iops_) / 4) : quota_iops;
  limit_iops_ = kInitialFraction * quota_iops_;
  probe_seconds_ = 0;
  // The operations that waited inside the device use a part of the new period's quota.
  clock_ = now + kBurstDuration + to_duration(static_cast<double>(active_cost_) / limit_iops_);
}

// Adds `cycle` to the history, and returns true if it repeats earlier ones. They need not be
// consecutive, because reads avoid a stalled shard for a while.
bool QuotaPacer::match_cycle(Cycle cycle) {
  const auto match_count = std::ranges::count_if(cycles_, [cycle](Cycle other) {
    return is_near(other.seconds, cycle.seconds, kMatchPeriodTolerance) &&
           is_near(other.cost, cycle.cost, kCostTolerance);
  });
  cycles_[cycle_count_ % cycles_.size()] = cycle;
  return match_count >= kMinMatchCount;
}

void QuotaPacer::record_stall(Duration stall_duration, bool is_sync_pending, TimePoint now) {
  const Cycle cycle{to_seconds(now - cycle_start_time_), cycle_cost_};
  const double stall_fraction = to_seconds(stall_duration) / cycle.seconds;
  const bool is_long = stall_fraction >= kLongStallFraction;
  const bool is_periodic =
      limit_iops_ > 0 && is_near(cycle.seconds, period_seconds_, kPeriodTolerance);
  // A short unrelated stall must not divide a cycle.
  if (!is_periodic && cycle.seconds < period_seconds_ &&
      stall_duration < kMinDividingStallDuration) {
    return;
  }
  cycle_start_time_ = now;
  cycle_cost_ = 0;
  cycles_[++cycle_count_ % cycles_.size()] = {};
  futile_cycle_count_ = is_periodic && limit_iops_ <= quota_iops_ ? futile_cycle_count_ + 1 : 0;
  if (futile_cycle_count_ >= kMaxFutileCycleCount) {
    limit_iops_ = 0;
    quota_iops_ = 0;
    suppression_end_ = now + kSuppressionDuration;
  }
  if (now < suppression_end_ || cycle.seconds < kMinPeriodSeconds ||
      cycle.seconds > kMaxPeriodSeconds || cycle.cost < kMinCycleCost) {
    return;
  }
  if (is_long && !is_sync_pending && match_cycle(cycle)) {
    period_seconds_ = cycle.seconds;
    set_quota(cycle.cost / period_seconds_, now);
  } else if (is_periodic && (is_long || limit_iops_ > quota_iops_)) {
    // The stall may be unrelated, so the quota falls by no more than its length explains.
    set_quota(std::max(cycle.cost / period_seconds_,
                       is_long ? limit_iops_ * (1 - stall_fraction) : quota_iops_),
              now);
  }
}

}  // namespace twinblk::qos
