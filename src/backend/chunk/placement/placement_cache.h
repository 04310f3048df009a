#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "backend/chunk/placement/outage_tracker.h"
#include "backend/chunk/placement/placement_map.h"
#include "base/synchronization.h"
#include "metadata/coalesced_read.h"
#include "metadata/manager_client.h"

namespace twinblk::placement {

// A host's or storage shard's copy of the placement map. Its version only increases, and only on
// request. References into the map are valid until the next suspension.
class PlacementCache {
 public:
  // `on_change` runs after each change, before any other code can see the new map.
  PlacementCache(EventLoop& loop, RpcClient& rpc_client, ManagerClient& manager_client,
                 std::function<void()> on_change = {});

  // Completes when the map is at least as new as any that was committed before the call.
  Future<> read_current_map();

  // Starts a rate-limited update from a manager or, if none answers, from a random shard. It does
  // nothing before the first read_current_map() completes.
  void request_refresh();
  // Starts an update from a shard that is known to have a newer map.
  void request_refresh_from(std::uint32_t shard_id);

  // Tests this node's own connectivity with a shard that should answer, unless a test is running.
  void request_ping(std::uint32_t shard_id);
  // True if a recent refresh or ping went unanswered, so a shard's delay may be this node's fault.
  bool was_recently_cut_off() const;

  Future<> wait_for_change() { return changed_.wait(); }

  // The version is zero before the first map.
  std::uint64_t get_version() const { return map_.version(); }
  const proto::PlacementMap& get_map() const { return map_; }
  const Geometry& get_geometry() const { return geometry_; }
  const proto::PlacementGroup& get_group(std::uint32_t group_index) const {
    return map_.groups(static_cast<int>(group_index));
  }
  const Endpoint& get_endpoint(std::uint32_t shard_id) const { return endpoints_[shard_id]; }

 private:
  Future<Status> fetch_current_map();
  Future<Status> fetch_from_manager(Duration timeout);
  Future<> fetch_from_shard(std::uint32_t shard_id);
  Future<> ping_shard(std::uint32_t shard_id);
  Future<> refresh_while_requested();
  Status install_delta(const proto::PlacementMap& delta);

  EventLoop& loop_;
  RpcClient& rpc_client_;
  ManagerClient& manager_client_;
  std::function<void()> on_change_;
  proto::PlacementMap map_;
  Geometry geometry_;
  std::vector<Endpoint> endpoints_;
  Condition changed_;
  bool is_refresh_requested_ = false;
  Duration read_timeout_;
  // The volumes of a starting host would otherwise each fetch the whole map.
  CoalescedRead current_map_read_{[this] { return fetch_current_map(); }};
  OutageTracker manager_outage_;
  OutageTracker shard_outage_;
  Future<> ping_;
  Future<> shard_fetch_;
  Future<> refresh_;
};

}  // namespace twinblk::placement
