#include "qos/admission/admission.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "qos/admission/budget_allocator.h"

namespace twinblk {
namespace {

// Bounds the time that a failover takes to load the index.
constexpr std::uint64_t kMaxRecordLimit = 3 << 19;
// With a 2 TB device, this keeps the indexes of own and mirrored records near 0.5 GB.
constexpr std::uint64_t kBudgetBytesPerRecord = 64 * kKiB;
constexpr std::uint64_t kMinRecordLimit = 1 << 16;
constexpr std::uint64_t kMinRecordsPerPaidIops = 10;
// Fractions of the budget's burst part. At the second, a writer is paced to its destage rate.
constexpr double kPacingThreshold = 0.5;
constexpr double kSteadyFraction = 0.7;
constexpr double kBurstEndFraction = 0.9;
// Up to this fraction of the budget a writer keeps its paid rate, even while a failed node stalls
// destage.
constexpr double kReserveEndFraction = 0.93;
// A writer at its destage rate leaves this much of its paid rate free, as far as the budget allows.
constexpr double kReserveSeconds = 3;
// Only this much of the reserve, which covers a node's failure, may delay writes below
// kPacingThreshold of the whole budget.
constexpr double kMinReserveSeconds = 2;
// The part of the whole budget over which a writer slows to its destage rate.
constexpr double kMinPacingRange = 0.04;
constexpr double kMinBurstFraction = 0.2;
// A budget below this much of the paid rate covers no failure, and what its reserve leaves would
// not hold the commits in progress. So the reserve shrinks, until half of that time.
constexpr double kMinUsefulBudgetSeconds = 1;
// The rest absorbs the commits that wait for maintenance.
constexpr double kUnreservedBurstFraction = 0.8;
// Reads keep a tenth of the backend rate, so writes at the whole paid rate would use up that
// reserve.
constexpr double kMaxReadShare = 0.2;
// Lets a budget that an outage has filled drain again.
constexpr double kDrainFactor = 0.98;
// Unused time that a burst may spend.
constexpr Duration kBurstCredit = std::chrono::milliseconds(10);
constexpr double kMaxIntervalSeconds = 3600;

// Returns kPacingThreshold where delays begin, and kSteadyFraction at that part of
// `burst_fraction`.
double scale_fill_fraction(double fill_fraction, double burst_fraction) {
  const double steady_fraction = kSteadyFraction * burst_fraction;
  const double threshold = std::min(kPacingThreshold, steady_fraction - kMinPacingRange);
  return std::lerp(kPacingThreshold, kSteadyFraction,
                   (fill_fraction - threshold) / (steady_fraction - threshold));
}

// The rate of a heavy writer, in the unit of the arguments.
double interpolate_rate(double fill_fraction, double entry_rate, double destage_rate) {
  if (fill_fraction >= kSteadyFraction) {
    return destage_rate * (1 - fill_fraction) / (1 - kSteadyFraction);
  }
  return destage_rate + std::max(entry_rate - destage_rate, 0.0) *
                            (kSteadyFraction - fill_fraction) /
                            (kSteadyFraction - kPacingThreshold);
}

}  // namespace

std::uint64_t compute_record_limit(std::uint64_t budget_bytes, std::uint64_t paid_iops) {
  return std::clamp(
      std::max(budget_bytes / kBudgetBytesPerRecord, paid_iops * kMinRecordsPerPaidIops),
      kMinRecordLimit, kMaxRecordLimit);
}

std::uint64_t RecordAllowance::update_allowance(const DirtyUsage& usage, std::uint64_t paid_iops) {
  record_limit_ = shrink_limit(std::min(record_limit_, kMaxRecordLimit), usage.record_count,
                               compute_record_limit(usage.budget_bytes, paid_iops));
  return record_limit_;
}

std::uint64_t DirtyUsage::get_record_limit(std::uint64_t paid_iops) const {
  return std::max(record_allowance, compute_record_limit(budget_bytes, paid_iops));
}

double DirtyUsage::get_fill_fraction(std::uint64_t paid_iops) const {
  return std::max(
      static_cast<double>(cost_bytes) / static_cast<double>(budget_bytes + 1),
      static_cast<double>(record_count) / static_cast<double>(get_record_limit(paid_iops)));
}

double DirtyUsage::get_burst_fraction(std::uint64_t paid_iops) const {
  if (!is_backend_saturated) {
    return 1;
  }
  const std::uint64_t io_cost_bytes =
      std::min(cost_bytes / std::max<std::uint64_t>(record_count, 1), kPaidIoBytes + kBlockSize);
  const double fraction_per_second = static_cast<double>(paid_iops) *
                                     static_cast<double>(io_cost_bytes) /
                                     static_cast<double>(budget_bytes + 1);
  constexpr double kUndelayedFraction = kPacingThreshold + kMinPacingRange;
  const bool has_min_reserve = kMinReserveSeconds * fraction_per_second <= 1 - kUndelayedFraction;
  const double steady_fraction =
      std::max(1 - kReserveSeconds * fraction_per_second, has_min_reserve ? kUndelayedFraction : 0);
  const double min_fraction =
      has_transit_queue ? kMinBurstFraction
                        : std::lerp(kMinBurstFraction, kUnreservedBurstFraction,
                                    std::clamp((fraction_per_second - 1 / kMinUsefulBudgetSeconds) *
                                                   kMinUsefulBudgetSeconds,
                                               0.0, 1.0));
  return std::clamp(steady_fraction / kSteadyFraction, min_fraction, 1.0);
}

std::optional<TimePoint> WritePacer::get_admission_time(const DirtyUsage& usage,
                                                        std::uint64_t paid_iops, Write write,
                                                        TimePoint now) {
  if (usage.cost_bytes < expected_cost_bytes_) {
    destage_meter_.record_amount(static_cast<double>(expected_cost_bytes_ - usage.cost_bytes), now);
  }
  expected_cost_bytes_ = usage.cost_bytes;
  const double fill_fraction = usage.get_fill_fraction(paid_iops);
  const double burst_fill_fraction =
      scale_fill_fraction(fill_fraction, usage.get_burst_fraction(paid_iops));
  // An empty log takes a record, so that even a budget smaller than one record makes progress.
  if (burst_fill_fraction <= kPacingThreshold) {
    entry_rate_.reset();
    return clock_;
  }
  if (fill_fraction >= 1) {
    return std::nullopt;
  }
  if (!entry_rate_) {
    entry_rate_ = admission_meter_.get_rate(now);
  }
  // The rest is in writes of this size per second.
  const auto cost_bytes = static_cast<double>(write.cost_bytes);
  const double paid_rate = static_cast<double>(paid_iops) / write.paid_io_count;
  const double destage_rate = destage_meter_.get_rate(now) / cost_bytes;
  const double read_share = read_meter_.get_rate(now) / static_cast<double>(paid_iops + 1);
  const double reserve_rate = paid_rate * (1 - std::min(read_share, kMaxReadShare));
  const double rate =
      std::max({paid_rate * (kBurstEndFraction - burst_fill_fraction) /
                    (burst_fill_fraction - kPacingThreshold),
                reserve_rate * std::min((1 - fill_fraction) / (1 - kReserveEndFraction), 1.0),
                interpolate_rate(burst_fill_fraction, *entry_rate_ / cost_bytes, destage_rate),
                std::min(paid_rate, kDrainFactor * destage_rate)});
  return clock_ + qos::to_duration(std::min(1 / rate, kMaxIntervalSeconds));
}

void WritePacer::record_admission(Write write, TimePoint admission_time, TimePoint now) {
  clock_ = std::max(admission_time, now - kBurstCredit);
  expected_cost_bytes_ += write.cost_bytes;
  admission_meter_.record_amount(static_cast<double>(write.cost_bytes), now);
}

void RateLimiter::set_limit(std::uint64_t limit_iops, TimePoint now, Duration batch_interval) {
  const double due_count =
      std::max(qos::to_seconds(now - base_time_), 0.0) * static_cast<double>(limit_iops_);
  base_position_ =
      limit_iops_ == 0
          ? next_position_
          : std::min(next_position_, base_position_ + static_cast<std::uint64_t>(due_count));
  // Frequent changes of a low limit must not lose the progress towards the next position.
  const double remainder = base_position_ < next_position_ ? due_count - std::floor(due_count) : 0;
  base_time_ = now - qos::to_duration(remainder / std::max(static_cast<double>(limit_iops), 1.0));
  batch_interval_ = batch_interval;
  limit_iops_ = limit_iops;
}

std::uint64_t RateLimiter::reserve_position(std::uint64_t paid_io_count, TimePoint now) {
  if (limit_iops_ != 0 && compute_paced_time(next_position_) < now - kBurstCredit) {
    base_position_ = next_position_;
    base_time_ = now - kBurstCredit;
  }
  return std::exchange(next_position_, next_position_ + paid_io_count);
}

void RateLimiter::release_position(std::uint64_t position, std::uint64_t paid_io_count,
                                   TimePoint now) {
  if (position + paid_io_count > next_position_) {
    return;
  }
  released_positions_[position + paid_io_count] = position;
  while (const auto last = released_positions_.extract(next_position_)) {
    next_position_ = std::max(last.mapped(), base_position_);
  }
  while (!released_positions_.empty() &&
         get_start_time(released_positions_.begin()->first) <= now) {
    released_positions_.erase(released_positions_.begin());
  }
}

TimePoint RateLimiter::get_start_time(std::uint64_t position) const {
  const TimePoint time = compute_paced_time(position);
  return time == TimePoint::min() ? time : time - time.time_since_epoch() % batch_interval_;
}

TimePoint RateLimiter::compute_paced_time(std::uint64_t position) const {
  if (limit_iops_ == 0 || position < base_position_) {
    return TimePoint::min();
  }
  return base_time_ + qos::to_duration(static_cast<double>(position - base_position_) /
                                       static_cast<double>(limit_iops_));
}

}  // namespace twinblk
