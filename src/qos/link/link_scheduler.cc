#include "qos/link/link_scheduler.h"

#include <algorithm>
#include <utility>

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 20ms;
// Every measured delay is a round trip. Both directions of a link have the same rate, so one that
// carries less than this fraction of the other is not the cause.
constexpr double kMinRelativeRate = 0.6;
// A shorter queue is no reason to measure continuously.
constexpr Duration kMinDelay = 4ms;
constexpr Duration kMeasurementDuration = 200ms;
// No thread measures a link that carries nothing.
constexpr Duration kPriceLifetime = 5s;
constexpr double kBurstSeconds = 0.004;
// The next round of destage would otherwise fill the queue before a price takes effect.
constexpr Duration kBurstLifetime = 1min;
constexpr Duration kMaxRepairDebt = 1s;

}  // namespace

void LinkScheduler::replace_backlog(Backlog& recorded_backlog, Backlog backlog) {
  backlog_.pending_bytes += backlog.pending_bytes - recorded_backlog.pending_bytes;
  backlog_.held_bytes += backlog.held_bytes - recorded_backlog.held_bytes;
  recorded_backlog = backlog;
}

void LinkScheduler::remove_backlog(Backlog& recorded_backlog) {
  const std::lock_guard lock(mutex_);
  replace_backlog(recorded_backlog, {});
}

LinkScheduler::Grant LinkScheduler::record_measurement(const Measurement& measurement,
                                                       Backlog& recorded_backlog, TimePoint now) {
  const std::lock_guard lock(mutex_);
  for (const LinkDirection direction : kLinkDirections) {
    const DirectionMeasurement& part = measurement.directions[to_integer(direction)];
    DirectionState& state = get_state(direction);
    for (const PeerDelay& sample : part.delays) {
      state.delays.record_sample(sample, now);
    }
    state.traffic.add_traffic(part.traffic);
    state.delivered_bytes += part.delivered_bytes;
    state.meter.record_amount(static_cast<double>(part.delivered_bytes), now);
  }
  const DirectionState& egress = get_state(LinkDirection::kEgress);
  replace_backlog(recorded_backlog, measurement.backlog);
  const Duration base_delay = egress.controller.get_window().get_base_delay();
  Grant grant{.max_pending_age = std::min(2 * egress.median_delay + kTargetLinkDelay,
                                          base_delay + kMaxPendingAge)};
  if (egress.controller.is_active()) {
    const auto [pending_bytes, held_bytes] = measurement.backlog;
    const double free_bytes = std::max(egress.controller.get_window().get_window_bytes() -
                                           static_cast<double>(backlog_.pending_bytes),
                                       0.0);
    // In proportion to the held bytes, as if all threads had one queue.
    grant.bulk_bytes = static_cast<std::uint64_t>(free_bytes * static_cast<double>(held_bytes + 1) /
                                                  static_cast<double>(backlog_.held_bytes + 1));
    const std::uint64_t released_bytes = std::min(grant.bulk_bytes, held_bytes);
    replace_backlog(recorded_backlog,
                    {pending_bytes + released_bytes, held_bytes - released_bytes});
  }
  if (now - interval_start_time_ >= kInterval) {
    finish_interval(now);
  }
  return grant;
}

void LinkScheduler::finish_interval(TimePoint now) {
  interval_start_time_ = now;
  const double max_rate = std::max(get_state(LinkDirection::kEgress).meter.get_rate(now),
                                   get_state(LinkDirection::kIngress).meter.get_rate(now));
  Duration measurement_duration{};
  for (const LinkDirection direction : kLinkDirections) {
    DirectionState& state = get_state(direction);
    state.median_delay = state.delays.compute_median(now);
    const double rate = state.meter.get_rate(now);
    LinkSample sample{rate >= kMinRelativeRate * max_rate ? state.median_delay : Duration(),
                      std::exchange(state.delivered_bytes, 0), backlog_.pending_bytes,
                      backlog_.held_bytes};
    if (direction == LinkDirection::kIngress) {
      sample.pending_bytes = static_cast<std::uint64_t>(rate * to_seconds(sample.delay));
      sample.held_bytes = 0;
    }
    state.controller.finish_interval(sample, std::exchange(state.traffic, {}), now);
    publish_price(direction, now);
    if (state.controller.is_active()) {
      measurement_duration = kPriceLifetime;
    } else if (state.controller.get_window().get_queue_delay() >= kMinDelay) {
      measurement_duration = std::max(measurement_duration, kMeasurementDuration);
    }
  }
  if (measurement_duration > Duration::zero()) {
    published_.measurement_expiry = now + measurement_duration;
  }
  const LinkController& egress = get_state(LinkDirection::kEgress).controller;
  if (egress.is_active() != has_window()) {
    published_.has_window = egress.is_active();
  }
  if (egress.is_active()) {
    published_.burst_bytes =
        static_cast<std::uint64_t>(kBurstSeconds * egress.get_window().get_bytes_per_second());
    published_.burst_expiry = now + kBurstLifetime;
  }
}

void LinkScheduler::publish_price(LinkDirection direction, TimePoint now) {
  const LinkController& controller = get_state(direction).controller;
  PublishedPrice& published = published_.prices[to_integer(direction)];
  if (controller.is_active()) {
    const Congestion congestion = controller.get_congestion();
    published.price = congestion.price;
    published.reservation_divisor = congestion.reservation_divisor;
    published.expiry = now + kPriceLifetime;
  } else if (now < load(published.expiry)) {
    published.expiry = TimePoint::min();
  }
}

TimePoint LinkScheduler::reserve_repair(std::uint64_t size_bytes, TimePoint now) {
  if (get_congestion(LinkDirection::kEgress, now).price == 0) {
    return now;
  }
  const std::lock_guard lock(mutex_);
  DirectionState& egress = get_state(LinkDirection::kEgress);
  const double seconds = static_cast<double>(size_bytes) /
                         std::max(egress.controller.get_repair_bytes_per_second(), 1.0);
  const TimePoint start_time =
      repair_clock_.charge_cost(std::min(to_duration(seconds), kMaxRepairDebt), now - kInterval);
  egress.traffic.is_repair_paced |= start_time > now;
  return start_time;
}

LinkStatuses LinkScheduler::get_statuses(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  LinkStatuses statuses;
  for (const LinkDirection direction : kLinkDirections) {
    const LinkController& controller = directions_[to_integer(direction)].controller;
    const LinkWindow& window = controller.get_window();
    const double divisor = get_congestion(direction, now).reservation_divisor;
    const bool is_saturated = divisor > 1 || now < controller.get_saturation_time() + 1s;
    statuses[to_integer(direction)] = {is_saturated, divisor,
                                       is_measuring(now) ? window.get_queue_delay() : Duration(),
                                       is_saturated ? window.get_bytes_per_second() : 0};
  }
  return statuses;
}

}  // namespace twinblk::qos
