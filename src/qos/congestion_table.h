#pragma once

#include <cstdint>
#include <vector>

#include "qos/latency_price.h"
#include "qos/signals.h"
#include "qos/volume_pacer.h"

namespace twinblk::qos {

// A host's view of congestion: the latest signal of each storage shard, and its own price for
// the queues between its volumes and all of them.
class CongestionTable {
 public:
  struct Response {
    std::uint32_t shard_id = 0;
    Congestion congestion;
    Traffic traffic = Traffic::kRead;
    double cost = 0;  // As for VolumePacer::record_response().
    Duration latency{};
  };

  void record_response(const Response& response, VolumePacer& pacer, TimePoint now);
  // For a response whose latency says nothing about the volumes' floors.
  void record_signal(std::uint32_t shard_id, Congestion congestion, TimePoint now);
  // Accounts for a request to `shard_id`, and returns `tag` with this host's view of the latency.
  RequestTag complete_tag(std::uint32_t shard_id, double cost, RequestTag tag, TimePoint now);

  Congestion get_congestion(std::uint32_t shard_id, TimePoint now) const;
  // True if recent requests spent most of their time outside the shards: in this host's threads or
  // on the network. No price shows that, because a shard's also follows its hosts' latency.
  bool is_host_saturated() const { return transit_excess_ > Duration::zero(); }
  // The paid I/Os to which a unit is divided. It is low while a queue outside the drives has
  // recently exceeded its target, because whole units would be most of that queue.
  std::uint64_t get_max_part_cost(TimePoint now) const;

 private:
  struct Entry {
    Congestion congestion;
    TimePoint expiry;
    double delayed_fraction = 0;
    Duration base_transit = std::chrono::seconds(1);  // The recent minimum.
    TimePoint base_transit_time;
  };

  // Returns the queueing delay on the path to a shard, as a multiple of its target, or zero
  // unless it often exceeds that.
  double measure_path_delay(const Response& response, Duration transit, TimePoint now);
  Entry get_entry(std::uint32_t shard_id, TimePoint now) const {
    return shard_id < entries_.size() && now < entries_[shard_id].expiry ? entries_[shard_id]
                                                                         : Entry();
  }

  std::vector<Entry> entries_;  // By shard id.
  // Of reads. Under load the two minima rarely occur together.
  Duration min_transit_ = std::chrono::seconds(1);
  Duration min_residence_ = std::chrono::seconds(1);
  Duration transit_excess_{};  // The moving average of transit minus residence.
  RateMeter request_meter_{std::chrono::seconds(1)};  // In paid I/Os.
  RateMeter excess_meter_{
      std::chrono::milliseconds(500)};  // The part of the time above the target.
  TimePoint excess_time_;
  double pressure_ = 0;
  TimePoint pressure_expiry_;
  LatencyPrice latency_price_;
};

}  // namespace twinblk::qos
