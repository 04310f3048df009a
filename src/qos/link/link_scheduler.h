#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <string_view>

#include "base/virtual_clock.h"
#include "qos/link/link_controller.h"

namespace twinblk::qos {

struct LinkStatus {
  bool is_saturated = false;  // Within the last second.
  double reservation_divisor = 1;
  Duration queue_delay{};
  double bytes_per_second = 0;  // Zero unless it is saturated.
};

// The state of one host's link, shared by all its threads. Each reports through a LinkMonitor.
//
// A queue on the link delays the data for every peer, so its delay is the median over the peers.
// One slow peer therefore changes nothing.
class LinkScheduler {
 public:
  struct PeerDelay {
    std::string_view peer_name;
    Duration delay;
  };

  // The bytes that one thread has in the network, and those that it holds back.
  struct Backlog {
    std::uint64_t pending_bytes = 0;
    std::uint64_t held_bytes = 0;
  };
  struct Measurement {
    std::span<const PeerDelay> delays;
    std::uint64_t delivered_bytes = 0;
    LinkTraffic traffic;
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
  Congestion get_congestion(TimePoint now) const {
    return now < load(published_.price_expiry)
               ? Congestion{load(published_.price), load(published_.reservation_divisor)}
               : Congestion();
  }
  // The most bulk data that a volume should send at once.
  std::uint64_t get_burst_bytes(TimePoint now) const {
    return now < load(published_.burst_expiry) ? load(published_.burst_bytes) : UINT64_MAX;
  }

  // Charges the share of re-mirroring, and returns the time at which the transfer may start.
  TimePoint reserve_repair(std::uint64_t size_bytes, TimePoint now);
  LinkStatus get_status(TimePoint now) const;

 private:
  struct Peer {
    TimePoint sample_time;
    Duration delay{};  // The mean of the latest interval with a sample.
    Duration delay_sum{};
    std::int64_t sample_count = 0;
  };
  struct alignas(64) Published {
    std::atomic<TimePoint> measurement_expiry = TimePoint::min();
    std::atomic<TimePoint> price_expiry = TimePoint::min();
    std::atomic<TimePoint> burst_expiry = TimePoint::min();
    std::atomic<bool> has_window = false;
    std::atomic<double> price = 0;
    std::atomic<double> reservation_divisor = 1;
    std::atomic<std::uint64_t> burst_bytes = 0;
  };

  template <typename T>
  static T load(const std::atomic<T>& value) {
    return value.load(std::memory_order_acquire);
  }
  Duration compute_median_delay(TimePoint now);
  void finish_interval(TimePoint now);
  void replace_backlog(Backlog& recorded_backlog, Backlog backlog);

  Published published_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::map<std::string, Peer, std::less<>> peers_;
  Duration median_delay_{};
  Backlog backlog_;
  // These two are sums over the interval.
  LinkTraffic traffic_;
  std::uint64_t delivered_bytes_ = 0;
  TimePoint interval_start_time_;
  LinkController controller_;
  VirtualClock repair_clock_;
};

}  // namespace twinblk::qos
