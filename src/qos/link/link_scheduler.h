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
  Congestion congestion;  // Its price is zero unless the link is scheduled.
  Duration queue_delay{};
  double bytes_per_second = 0;  // The same.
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

  // Returns true while the link has a queue or a price, and so needs continuous measurement.
  bool record_measurement(std::span<const PeerDelay> delays, const LinkTraffic& traffic,
                          TimePoint now);

  // These three only load values that do not change while the link has no queue.
  bool is_measuring(TimePoint now) const { return now < load(published_.measurement_expiry); }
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

  Published published_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::map<std::string, Peer, std::less<>> peers_;
  LinkTraffic traffic_;
  TimePoint interval_start_time_;
  LinkController controller_;
  VirtualClock repair_clock_;
};

}  // namespace twinblk::qos
