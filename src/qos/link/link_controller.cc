#include "qos/link/link_controller.h"

#include <cstdlib>
#include <utility>

#include "base/probe.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

double T(const char* name, double value) { const char* text = getenv(name); return text ? atof(text) : value; }
// The queue absorbs the gaps between the pacers' bursts, so a shorter one leaves the link idle.
const double kTargetSeconds = T("L_TARGET", 0.012);
// The target grows with this power of the divisor. Hosts that share a queue then reach one divisor.
const double kTargetExponent = T("L_EXP", 0.3);
// Relative changes of the rate: for each second that the delay grows, and each second for each
// second of delay above the target.
const double kProportionalGain = T("L_P", 5);
const double kIntegralGain = T("L_I", 20);
// After t seconds without a long queue, the rates also grow by this times t each second.
const double kGrowthAcceleration = T("L_ACC", 1);
const double kMaxChange = T("L_MAX", 0.1);
constexpr double kMinPacedShare = 0.3;
constexpr Duration kMaxInterval = 100ms;
constexpr double kTrafficMemorySeconds = 0.1;
// A shorter queue is a burst on a link that has room for it.
constexpr Duration kActivationDelay = 100ms;
// Outlasts the gaps between rounds of destage, so that the next one starts paced.
constexpr Duration kActiveDuration = 5s;
// Draining a queue of this host's does not lower the delivered rate. If that has fallen to this
// fraction, the delay has another cause: a longer route, or other senders.
constexpr double kForeignDelayRateFraction = 0.6;
constexpr Duration kBaseDelayLifetime = 30s;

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
  delivered_bytes += other.delivered_bytes;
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

double LinkController::get_target_seconds() const {
  return kTargetSeconds * std::pow(reservation_fraction_, -kTargetExponent);
}

void LinkController::finish_interval(Duration delay, const LinkTraffic& traffic, TimePoint now) {
  const Duration interval = now - std::exchange(time_, now);
  if (interval > kMaxInterval) {
    short_queue_time_ = now;
  }
  const double seconds = to_seconds(std::min(interval, kMaxInterval));
  if (traffic.cost > 0) {
    const double decay = std::exp(-seconds / kTrafficMemorySeconds);
    for (double* sum : {&recent_traffic_.cost, &recent_traffic_.paced_cost,
                        &recent_traffic_.inverse_price_sum, &recent_traffic_.paced_price_sum}) {
      *sum *= decay;
    }
    recent_traffic_.max_neutral_price *= 1 - seconds;
    recent_traffic_.add_traffic(traffic);
  }
  delivery_meter_.record_amount(static_cast<double>(traffic.delivered_bytes), now - interval / 2);
  update_base_delay(to_seconds(delay), now);
  const double growth_seconds = to_seconds(delay) - base_delay_seconds_ - delay_seconds_;
  delay_seconds_ += growth_seconds;
  const double excess_seconds = delay_seconds_ - get_target_seconds();
  if (excess_seconds > 0) {
    long_queue_time_ = now;
    const double rate = delivery_meter_.get_rate(now);
    bytes_per_second_ = is_active_ ? std::lerp(bytes_per_second_, rate, seconds) : rate;
  } else {
    short_queue_time_ = now;
    peak_bytes_per_second_ = 0;
  }

  if (!is_active_) {
    if (now - short_queue_time_ >= kActivationDelay) {
      activate();
    }
  } else if (now - long_queue_time_ > kActiveDuration) {
    is_active_ = false;
    reservation_fraction_ = 1;
  } else {
    const double change =
        (kGrowthAcceleration * to_seconds(now - long_queue_time_) - kIntegralGain * excess_seconds) *
            seconds -
        kProportionalGain * growth_seconds;
    change_rates(std::clamp(change, -kMaxChange, kMaxChange), traffic);
  }
  if (static const bool trace = getenv("L_TRACE"); trace && is_active_) fprintf(stderr, "LT %p %.3f delay=%.1f base=%.1f f=%.3f s=%.3f rep=%.2f rate=%.1f paced=%.2f\n", (void*)this, to_seconds(now.time_since_epoch()), delay_seconds_*1e3, base_delay_seconds_*1e3, reservation_fraction_, spare_iops_per_weight_, repair_share_, delivery_meter_.get_rate(now)/1e6, recent_traffic_.paced_cost/(recent_traffic_.cost+1e-9));
}

void LinkController::update_base_delay(double delay_seconds, TimePoint now) {
  const double rate = delivery_meter_.get_rate(now);
  peak_bytes_per_second_ = std::max(peak_bytes_per_second_, rate);
  base_delay_seconds_ = now < base_delay_expiry_ ? std::min(base_delay_seconds_, delay_seconds) : 0;
  if (is_active_ && rate < kForeignDelayRateFraction * peak_bytes_per_second_) {
    COUNT_PROBE("qos.link_delay_is_foreign");
    base_delay_seconds_ = delay_seconds;
    base_delay_expiry_ = now + kBaseDelayLifetime;
  }
}

// A typical volume may at first add its present rate to its reservation.
void LinkController::activate() {
  COUNT_PROBE("qos.link_saturated");
  is_active_ = true;
  repair_share_ = 0.5;
  spare_iops_per_weight_ =
      recent_traffic_.cost > 0 ? recent_traffic_.inverse_price_sum / recent_traffic_.cost : 1;
}

// Changes the link's traffic by about the fraction `change`.
void LinkController::change_rates(double change, const LinkTraffic& traffic) {
  const double paced_share =
      traffic.cost > 0 ? recent_traffic_.paced_cost / recent_traffic_.cost : 0;
  const bool has_paced_volume = traffic.paced_cost > 0 || paced_share > kMinPacedShare;
  if (change < 0 ? repair_share_ > kMinRepairShare : !has_paced_volume) {
    repair_share_ = std::clamp(repair_share_ + change, kMinRepairShare, 1.0);
    if (traffic.is_repair_paced) {
      return;
    }
  }
  const double volume_change = change / std::max(paced_share, kMinPacedShare);
  if (reservation_fraction_ < 1 || (spare_iops_per_weight_ == 0 && change < 0)) {
    reservation_fraction_ = std::clamp(reservation_fraction_ * std::exp(volume_change),
                                       1 / kMaxReservationDivisor, 1.0);
  } else if (has_paced_volume) {
    // The mean neutral price is the paced volumes' weight divided by their rate.
    const double mean_price = recent_traffic_.paced_price_sum / recent_traffic_.paced_cost;
    spare_iops_per_weight_ = std::max(spare_iops_per_weight_ + volume_change / mean_price, 0.0);
  } else if (change < 0) {
    spare_iops_per_weight_ *= std::exp(volume_change);
  }
}

}  // namespace twinblk::qos
