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
constexpr Duration kMeasurementDuration = 200ms;
// No thread measures a link that carries nothing.
constexpr Duration kPriceLifetime = 5s;
constexpr double kBurstSeconds = 0.004;
// The next round of destage would otherwise fill the queue before a price takes effect.
constexpr Duration kBurstLifetime = 1min;
constexpr Duration kMaxRepairDebt = 1s;

}  // namespace

bool LinkScheduler::record_measurement(std::span<const PeerDelay> delays,
                                       const LinkTraffic& traffic, TimePoint now) {
  const std::lock_guard lock(mutex_);
  for (const PeerDelay& sample : delays) {
    auto entry = peers_.find(sample.peer_name);
    Peer& peer = entry != peers_.end() ? entry->second : peers_[std::string(sample.peer_name)];
    peer.sample_time = now;
    peer.delay_sum += sample.delay;
    ++peer.sample_count;
  }
  traffic_.add_traffic(traffic);
  if (now - interval_start_time_ >= kInterval) {
    finish_interval(now);
  }
  return is_measuring(now);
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
  controller_.finish_interval(compute_median_delay(now), std::exchange(traffic_, {}), now);
  if (controller_.is_active() || controller_.get_queue_delay() >= LinkController::kMinDelay) {
    published_.measurement_expiry = now + kMeasurementDuration;
  }
  if (controller_.is_active()) {
    const Congestion congestion = controller_.get_congestion();
    published_.price = congestion.price;
    published_.reservation_divisor = congestion.reservation_divisor;
    published_.burst_bytes =
        static_cast<std::uint64_t>(kBurstSeconds * controller_.get_bytes_per_second());
    published_.burst_expiry = now + kBurstLifetime;
    published_.price_expiry = now + kPriceLifetime;
  } else if (now < load(published_.price_expiry)) {
    published_.price_expiry = TimePoint::min();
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
  return {get_congestion(now), is_measuring(now) ? controller_.get_queue_delay() : Duration(),
          get_congestion(now).price > 0 ? controller_.get_bytes_per_second() : 0};
}

}  // namespace twinblk::qos
