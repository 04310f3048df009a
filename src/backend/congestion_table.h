#pragma once

#include <cstdint>
#include <vector>

#include "qos/signals.h"

namespace twinblk::backend {

// The latest congestion signal of each storage shard.
class CongestionTable {
 public:
  void record_congestion(std::uint32_t shard_id, qos::Congestion congestion, TimePoint now) {
    entries_.resize(std::max<std::size_t>(entries_.size(), shard_id + 1));
    entries_[shard_id] = {congestion, now + kLifetime};
  }

  qos::Congestion get_congestion(std::uint32_t shard_id, TimePoint now) const {
    return shard_id < entries_.size() && now < entries_[shard_id].expiry
               ? entries_[shard_id].congestion
               : qos::Congestion();
  }

 private:
  // Reads avoid an expensive shard, so they might never learn that it has recovered.
  static constexpr Duration kLifetime = std::chrono::seconds(2);
  struct Entry {
    qos::Congestion congestion;
    TimePoint expiry;
  };

  std::vector<Entry> entries_;  // By shard id.
};

}  // namespace twinblk::backend
