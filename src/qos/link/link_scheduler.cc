#include "qos/link/link_scheduler.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 20ms;
// Longer than a LinkMonitor's pause, so that the peers of every thread count.
constexpr Duration kSampleLifetime = 80ms;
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
  for (const PeerDelay& sample : measurement.delays) {
    auto entry = peers_.find(sample.peer_name);
    Peer& peer = entry != peers_.end() ? entry->second : peers_[std::string(sample.peer_name)];
    peer.sample_time = now;
    peer.delay_sum += sample.delay;
    ++peer.sample_count;
  }
  traffic_.add_traffic(measurement.traffic);
  delivered_bytes_ += measurement.delivered_bytes;
  replace_backlog(recorded_backlog, measurement.backlog);
  Grant grant{.max_pending_age = 2 * median_delay_ + LinkWindow::kTargetDelay};
  if (controller_.is_active()) {
    const auto [pending_bytes, held_bytes] = measurement.backlog;
    const double free_bytes = std::max(
        controller_.get_window().get_window_bytes() - static_cast<double>(backlog_.pending_bytes),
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

Duration LinkScheduler::compute_median_delay(TimePoint now) {
  std::erase_if(peers_, [now](const auto& entry) {
    return entry.second.sample_time + kSampleLifetime < now;
  });
  if (peers_.size() < 2) {
    return {};
  }
  std::vector<Duration> delays;
  for (auto& [name, peer] : peers_) {
    if (peer.sample_count > 0) {
      peer.delay = std::exchange(peer.delay_sum, {}) / std::exchange(peer.sample_count, 0);
    }
    delays.push_back(peer.delay);
  }
  const auto median = delays.begin() + (std::ssize(delays) - 1) / 2;
  std::ranges::nth_element(delays, median);
  return *median;
}

void LinkScheduler::finish_interval(TimePoint now) {
  interval_start_time_ = now;
  median_delay_ = compute_median_delay(now);
  controller_.finish_interval({median_delay_, std::exchange(delivered_bytes_, 0),
                               backlog_.pending_bytes, backlog_.held_bytes},
                              std::exchange(traffic_, {}), now);
  if (controller_.is_active()) {
    const Congestion congestion = controller_.get_congestion();
    published_.price = congestion.price;
    published_.reservation_divisor = congestion.reservation_divisor;
    published_.burst_bytes =
        static_cast<std::uint64_t>(kBurstSeconds * controller_.get_window().get_bytes_per_second());
    published_.has_window = true;
    published_.burst_expiry = now + kBurstLifetime;
    published_.measurement_expiry = now + kPriceLifetime;
    published_.price_expiry = now + kPriceLifetime;
  } else if (has_window()) {
    published_.has_window = false;
    published_.measurement_expiry = TimePoint::min();
    published_.price_expiry = TimePoint::min();
  } else if (controller_.get_window().get_queue_delay() >= kMinDelay) {
    published_.measurement_expiry = now + kMeasurementDuration;
  }
}

TimePoint LinkScheduler::reserve_repair(std::uint64_t size_bytes, TimePoint now) {
  if (get_congestion(now).price == 0) {
    return now;
  }
  const std::lock_guard lock(mutex_);
  const double seconds =
      static_cast<double>(size_bytes) / std::max(controller_.get_repair_bytes_per_second(), 1.0);
  const TimePoint start_time =
      repair_clock_.charge_cost(std::min(to_duration(seconds), kMaxRepairDebt), now - kInterval);
  traffic_.is_repair_paced |= start_time > now;
  return start_time;
}

LinkStatus LinkScheduler::get_status(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  const LinkWindow& window = controller_.get_window();
  const double divisor = get_congestion(now).reservation_divisor;
  const bool is_saturated = divisor > 1 || now < controller_.get_saturation_time() + 1s;
  return {is_saturated, divisor, is_measuring(now) ? window.get_queue_delay() : Duration(),
          is_saturated ? window.get_bytes_per_second() : 0};
}

}  // namespace twinblk::qos
