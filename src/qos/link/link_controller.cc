#include "qos/link/link_controller.h"

#include <utility>

#include "base/probe.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

// The backlog fills the gaps between the pacers' bursts, so a shorter one leaves the link idle.
constexpr double kTargetSeconds = 0.03;
// The target grows with this power of the divisor. Hosts that share a queue then reach one divisor.
constexpr double kTargetExponent = 0.4;
// Data beyond the window delays small writes, unlike held data, and so counts this many times.
constexpr double kExcessFactor = 2;
// A longer backlog lowers the rates no faster, or they would fall far below the link's rate.
constexpr double kMaxBacklogSeconds = 0.2;
constexpr double kSmoothingSeconds = 0.06;

// Relative changes of the rates: for each second that the backlog grows, and each second for each
// second of backlog above the target.
constexpr double kProportionalGain = 3;
constexpr double kIntegralGain = 10;
// After t seconds below the target, the rates also grow by this times t each second.
constexpr double kGrowthAcceleration = 2;
constexpr double kMaxChange = 0.3;
// Re-mirroring gives way this much faster than it grows.
constexpr double kRepairReductionFactor = 3;

// Spare traffic and destage that catches up leave a backlog, which the dirty budgets cover. So this
// much change has no effect between the spare shares and the reservations: about a second of the
// longest backlog. It passes kUrgentFactor times sooner if the guests' own data exceeds twice the
// window.
constexpr double kDeadBand = 1.8;
constexpr double kUrgentFactor = 3;

// The paced share divides the gain. With a short memory it follows the backlog, and so biases it.
constexpr double kTrafficMemorySeconds = 0.7;
constexpr double kMinPacedShare = 0.3;
constexpr Duration kMaxInterval = 100ms;
// A queue is a burst on a link that has room for it, unless it lasts this long. One of twice the
// window's target needs only the second duration.
constexpr Duration kActivationDuration = 100ms;
constexpr Duration kFastActivationDuration = 40ms;
// Outlasts the gaps between rounds of destage, so that the next one starts within the window.
constexpr Duration kActiveDuration = 15s;

}  // namespace

void LinkTraffic::add_request(double request_cost, const RequestTag& tag) {
  if (tag.neutral_price > 0) {
    const double request_paced_cost = tag.is_paced ? request_cost : 0;
    add_traffic({.cost = request_cost,
                 .paced_cost = request_paced_cost,
                 .inverse_price_sum = request_cost / tag.neutral_price,
                 .paced_price_sum = request_paced_cost * tag.neutral_price,
                 .max_neutral_price = tag.neutral_price});
  }
}

void LinkTraffic::add_traffic(const LinkTraffic& other) {
  cost += other.cost;
  paced_cost += other.paced_cost;
  inverse_price_sum += other.inverse_price_sum;
  paced_price_sum += other.paced_price_sum;
  max_neutral_price = std::max(max_neutral_price, other.max_neutral_price);
  is_repair_paced |= other.is_repair_paced;
}

Congestion LinkController::get_congestion() const {
  // The highest price leaves no volume more than 1% of spare rate.
  const double max_price = std::max(100 * recent_traffic_.max_neutral_price, 1 / kMaxPrice);
  return {std::min(1 / std::max(spare_iops_per_weight_, 1 / kMaxPrice), max_price),
          1 / reservation_fraction_};
}

void LinkController::record_traffic(const LinkTraffic& traffic, double seconds) {
  if (traffic.cost > 0) {
    const double decay = std::exp(-seconds / kTrafficMemorySeconds);
    for (double* sum : {&recent_traffic_.cost, &recent_traffic_.paced_cost,
                        &recent_traffic_.inverse_price_sum, &recent_traffic_.paced_price_sum}) {
      *sum *= decay;
    }
    recent_traffic_.max_neutral_price *= 1 - seconds;
    recent_traffic_.add_traffic(traffic);
  }
}

double LinkController::compute_backlog_seconds(const LinkSample& sample) const {
  const double excess_bytes =
      std::max(static_cast<double>(sample.pending_bytes) - window_.get_window_bytes(), 0.0);
  const double backlog_bytes =
      static_cast<double>(sample.held_bytes) + kExcessFactor * excess_bytes;
  return std::min(backlog_bytes / window_.get_bytes_per_second(), kMaxBacklogSeconds);
}

void LinkController::finish_interval(const LinkSample& sample, const LinkTraffic& traffic,
                                     TimePoint now) {
  const Duration interval = std::min(now - std::exchange(time_, now), kMaxInterval);
  record_traffic(traffic, to_seconds(interval));
  window_.record_sample(sample, interval, now);
  const Duration delay = window_.get_queue_delay();
  if (delay < kTargetLinkDelay || interval == kMaxInterval) {
    short_delay_time_ = now;
  }
  if (is_active_) {
    const bool is_urgent =
        static_cast<double>(sample.pending_bytes) > 2 * window_.get_window_bytes();
    change_rates(compute_change(sample, to_seconds(interval)), is_urgent, traffic);
    is_active_ = now - saturation_time_ < kActiveDuration;
  } else if (now - short_delay_time_ >=
             (delay >= 2 * kTargetLinkDelay ? kFastActivationDuration : kActivationDuration)) {
    activate();
    backlog_seconds_ = compute_backlog_seconds(sample);
  }
}

// A proportional-integral law on the backlog, for the logarithm of the rates.
double LinkController::compute_change(const LinkSample& sample, double seconds) {
  const double growth_seconds = (compute_backlog_seconds(sample) - backlog_seconds_) *
                                std::min(seconds / kSmoothingSeconds, 1.0);
  backlog_seconds_ += growth_seconds;
  const double excess_seconds =
      backlog_seconds_ - kTargetSeconds * std::pow(reservation_fraction_, -kTargetExponent);
  saturation_time_ = excess_seconds > 0 ? time_ : saturation_time_;
  const double integral_rate =
      kGrowthAcceleration * to_seconds(time_ - saturation_time_) - kIntegralGain * excess_seconds;
  return std::clamp(integral_rate * seconds - kProportionalGain * growth_seconds, -kMaxChange,
                    kMaxChange);
}

// A typical volume may at first add half of its present rate to its reservation.
void LinkController::activate() {
  COUNT_PROBE("qos.link_saturated");
  is_active_ = true;
  saturation_time_ = time_;
  window_.restart_window();
  reservation_fraction_ = 1;
  dead_band_depth_ = 0;
  repair_share_ = kMinRepairShare;
  spare_iops_per_weight_ =
      recent_traffic_.cost > 0 ? recent_traffic_.inverse_price_sum / recent_traffic_.cost / 2 : 1;
}

// Changes the link's traffic by about the fraction `change`.
void LinkController::change_rates(double change, bool is_urgent, const LinkTraffic& traffic) {
  const double paced_share =
      traffic.cost > 0 ? recent_traffic_.paced_cost / recent_traffic_.cost : 0;
  const bool has_paced_volume = traffic.paced_cost > 0 || paced_share > 0.5;
  if (change < 0 ? repair_share_ > kMinRepairShare : !has_paced_volume) {
    repair_share_ = std::clamp(repair_share_ + (change < 0 ? kRepairReductionFactor : 1) * change,
                               kMinRepairShare, 1.0);
    if (traffic.is_repair_paced && reservation_fraction_ == 1) {
      return;
    }
  }
  const double spare_change = change / std::max(paced_share, kMinPacedShare);
  if (reservation_fraction_ < 1 || (dead_band_depth_ == kDeadBand && change < 0)) {
    reservation_fraction_ =
        std::clamp(reservation_fraction_ * std::exp(change), 1 / kMaxReservationDivisor, 1.0);
  } else if (dead_band_depth_ > 0 || (spare_iops_per_weight_ == 0 && change < 0)) {
    const double factor = is_urgent && change < 0 ? kUrgentFactor : 1;
    dead_band_depth_ = std::clamp(dead_band_depth_ - factor * change, 0.0, kDeadBand);
  } else if (has_paced_volume) {
    // The mean neutral price is the paced volumes' weight divided by their rate.
    const double mean_price = recent_traffic_.paced_price_sum / recent_traffic_.paced_cost;
    spare_iops_per_weight_ = std::max(spare_iops_per_weight_ + spare_change / mean_price, 0.0);
  } else if (change < 0) {
    spare_iops_per_weight_ *= std::exp(spare_change);
  }
}

}  // namespace twinblk::qos
