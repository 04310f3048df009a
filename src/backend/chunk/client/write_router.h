#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <bitset>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "backend/chunk/client/replicated_backend.h"
#include "backend/chunk/client/send_window.h"
#include "backend/chunk/client/write_message.h"
#include "backend/chunk/placement/placement_cache.h"
#include "qos/rate_meter.h"

namespace twinblk::backend {

// Decides, for all volumes of a host, when writes are sent and which replica forwards their data.
// It affects only timing and cost: every replica gets its own request from the host.
class WriteRouter {
 public:
  // Data of one placement group that is about to be sent to its active replicas.
  struct Transfer {
    std::uint32_t group_index = 0;
    double cost = 0;                      // In paid I/Os.
    std::uint64_t forwardable_bytes = 0;  // Zero if the host must send it to each.
    // The result: the replicas at these positions in the group fetch the data from `source_id`.
    std::uint32_t fetcher_mask = 0;
    std::uint32_t source_id = 0;
  };

  WriteRouter(EventLoop& loop, const placement::PlacementCache& placement, BackendOptions options);

  // Completes at the same time for all callers. Their messages to a shard then share a system call,
  // a wakeup and a commit round. The interval grows with the number of shards.
  Future<> wait_for_send_time();

  SendWindow& get_window(std::uint32_t shard_id) { return windows_[shard_id]; }

  // `salt` varies the sources. With one salt, no two shards fetch from each other.
  void choose_sources(std::span<Transfer> transfers, std::uint64_t salt, bool has_backlog);
  // Call one of these for each response of `fetcher_id` to a write.
  void record_fetches(std::span<const Delivery> deliveries, std::uint32_t fetcher_id);
  void record_failed_fetch(std::uint32_t source_id, std::uint32_t fetcher_id);

 private:
  using ShardPair = std::pair<std::uint32_t, std::uint32_t>;  // A source and a fetcher.

  // Sources share a bit beyond this count, which only shortens an avoidance.
  static constexpr std::size_t kSourceBitCount = 1024;

  bool is_avoided(ShardPair pair, TimePoint now) const;

  EventLoop& loop_;
  const placement::PlacementCache& placement_;
  BackendOptions options_;
  TimePoint send_time_;
  qos::RateMeter byte_meter_{std::chrono::milliseconds(200)};
  absl::node_hash_map<std::uint32_t, SendWindow> windows_;  // By shard id.
  absl::flat_hash_map<ShardPair, TimePoint> avoidance_deadlines_;
  // By the fetcher's shard id: the sources of a successful fetch since the pair last failed.
  absl::flat_hash_map<std::uint32_t, std::bitset<kSourceBitCount>> working_sources_;
};

}  // namespace twinblk::backend
