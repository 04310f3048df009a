#pragma once

#include <cstdint>
#include <vector>

#include "qos/latency_price.h"
#include "qos/path_monitor.h"
#include "qos/signals.h"
#include "qos/volume_pacer.h"

namespace twinblk::qos {

class LinkMonitor;

// A host's view of congestion: the latest signal of each storage shard, that of its link, and its
// own price for the other queues between its volumes and the shards.
class CongestionTable {
 public:
  struct Response {
    std::uint32_t shard_id = 0;
    Congestion congestion;
    Traffic traffic = Traffic::kRead;
    double cost = 0;  // As for VolumePacer::record_response().
    Duration latency{};
  };

  explicit CongestionTable(EventLoop& loop) : path_(loop) {}

  // The monitor of the connections to the shards, or null. It outlives this object.
  void set_link(LinkMonitor* link);
  // See LinkScheduler::get_reservation_divisor().
  double get_link_divisor(TimePoint now) const;
  // See LinkScheduler::get_burst_bytes().
  std::uint64_t get_burst_bytes(TimePoint now) const;

  void record_response(const Response& response, VolumePacer& pacer, TimePoint now);
  // For a response whose latency says nothing about the volumes' reservations.
  void record_signal(std::uint32_t shard_id, Congestion congestion, TimePoint now);
  // Accounts for a request to `shard_id`, and returns `tag` with this host's view of the latency.
  RequestTag complete_tag(std::uint32_t shard_id, double cost, RequestTag tag, TimePoint now,
                          Traffic traffic = Traffic::kRead);

  Congestion get_congestion(std::uint32_t shard_id, TimePoint now,
                            Traffic traffic = Traffic::kRead) const;
  // True if recent requests spent most of their time outside the shards: in this host's threads or
  // on the network. No price shows that, because a shard's also follows its hosts' latency.
  bool is_host_saturated() const { return transit_excess_ > Duration::zero(); }
  bool has_transit_queue(TimePoint now) const {
    return is_host_saturated() && path_.is_delayed(now);
  }

 private:
  struct Entry {
    Congestion congestion;
    TimePoint expiry;
    double delayed_fraction = 0;
  };

  Entry get_entry(std::uint32_t shard_id, TimePoint now) const {
    return shard_id < entries_.size() && now < entries_[shard_id].expiry ? entries_[shard_id]
                                                                         : Entry();
  }

  std::vector<Entry> entries_;  // By shard id.
  // Of reads. Under load the two minima rarely occur together.
  Duration min_transit_ = std::chrono::seconds(1);
  Duration min_residence_ = std::chrono::seconds(1);
  Duration transit_excess_{};  // The moving average of transit minus residence.
  double pressure_ = 0;
  TimePoint pressure_expiry_;
  LatencyPrice latency_price_;
  PathMonitor path_;
  LinkMonitor* link_ = nullptr;
};

}  // namespace twinblk::qos
