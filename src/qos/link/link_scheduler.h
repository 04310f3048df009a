#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/virtual_clock.h"
#include "qos/link/link_controller.h"
#include "qos/link/peer_delays.h"
#include "qos/rate_meter.h"

namespace twinblk::qos {

inline constexpr std::array kLinkDirections{LinkDirection::kEgress, LinkDirection::kIngress};

struct LinkStatus {
  bool is_saturated = false;  // Within the last second.
  double reservation_divisor = 1;
  Duration queue_delay{};
  double bytes_per_second = 0;  // Zero unless it is saturated.
};
using LinkStatuses = std::array<LinkStatus, 2>;  // By LinkDirection.

// The state of one host's link, shared by all its threads. Each reports through a LinkMonitor.
// Each direction has a controller, and egress also has a window.
class LinkScheduler {
 public:
  // The bytes that one thread has in the network, and those that it holds back.
  struct Backlog {
    std::uint64_t pending_bytes = 0;
    std::uint64_t held_bytes = 0;
  };
  struct DirectionMeasurement {
    absl::InlinedVector<PeerDelay, 16> delays;
    std::uint64_t delivered_bytes = 0;
    LinkTraffic traffic;
  };
  struct Measurement {
    DirectionMeasurement& get_part(LinkDirection direction) {
      return directions[to_integer(direction)];
    }

    std::array<DirectionMeasurement, 2> directions;
    Backlog backlog;
  };
  struct Grant {
    // The thread may send these until its next measurement. Only while the link has a window.
    std::uint64_t bulk_bytes = 0;
    // Older data waits for a slow or silent peer, and not for the link.
    Duration max_pending_age = Duration::max();
  };

  // `recorded_backlog` belongs to this object, and is the thread's part of the host's sums.
  Grant record_measurement(const Measurement& measurement, Backlog& recorded_backlog,
                           TimePoint now);
  void remove_backlog(Backlog& recorded_backlog);

  // These four only load values that do not change while the link has no queue. The first is true
  // while it has a queue or a price, and so needs continuous measurement.
  bool is_measuring(TimePoint now) const { return now < load(published_.measurement_expiry); }
  bool has_window() const { return load(published_.has_window); }
  Congestion get_congestion(LinkDirection direction, TimePoint now) const {
    const PublishedPrice& price = published_.prices[to_integer(direction)];
    return now < load(price.expiry) ? Congestion{load(price.price), load(price.reservation_divisor)}
                                    : Congestion();
  }
  // The most bulk data that a volume should send at once.
  std::uint64_t get_burst_bytes(TimePoint now) const {
    return now < load(published_.burst_expiry) ? load(published_.burst_bytes) : UINT64_MAX;
  }

  // The higher of the two directions'.
  double get_reservation_divisor(TimePoint now) const {
    return std::max(get_congestion(LinkDirection::kEgress, now).reservation_divisor,
                    get_congestion(LinkDirection::kIngress, now).reservation_divisor);
  }

  // Charges the share of re-mirroring, and returns the time at which the transfer may start.
  TimePoint reserve_repair(std::uint64_t size_bytes, TimePoint now);
  LinkStatuses get_statuses(TimePoint now) const;

 private:
  struct DirectionState {
    PeerDelays delays;
    Duration median_delay{};
    RateMeter meter{std::chrono::milliseconds(100)};  // Of the delivered bytes.
    // These two are sums over the interval.
    LinkTraffic traffic;
    std::uint64_t delivered_bytes = 0;
    LinkController controller;
  };
  struct PublishedPrice {
    std::atomic<TimePoint> expiry = TimePoint::min();
    std::atomic<double> price = 0;
    std::atomic<double> reservation_divisor = 1;
  };
  struct alignas(64) Published {
    std::atomic<TimePoint> measurement_expiry = TimePoint::min();
    std::atomic<bool> has_window = false;
    std::array<PublishedPrice, 2> prices;
    std::atomic<TimePoint> burst_expiry = TimePoint::min();
    std::atomic<std::uint64_t> burst_bytes = 0;
  };

  template <typename T>
  static T load(const std::atomic<T>& value) {
    return value.load(std::memory_order_acquire);
  }
  DirectionState& get_state(LinkDirection direction) { return directions_[to_integer(direction)]; }
  void replace_backlog(Backlog& recorded_backlog, Backlog backlog);
  void finish_interval(TimePoint now);
  void publish_price(LinkDirection direction, TimePoint now);

  Published published_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::array<DirectionState, 2> directions_;
  Backlog backlog_;
  TimePoint interval_start_time_;
  VirtualClock repair_clock_;
};

}  // namespace twinblk::qos
