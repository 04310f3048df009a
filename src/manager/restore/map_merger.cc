#include "manager/restore/map_merger.h"

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "backend/chunk/placement/group_holders.h"
#include "backend/chunk/placement/placement_map.h"
#include "backend/chunk/placement/shard_devices.h"
#include "base/probe.h"

namespace twinblk {
namespace {

using placement::DeviceId;

DeviceId get_bound_device(const proto::PlacementMap& map, const proto::Replica& replica) {
  const proto::PlacementShard& shard = map.shards(static_cast<int>(replica.shard_id()));
  if (!placement::has_absent_device(replica)) {
    return placement::get_recorded_device(shard);
  }
  const auto& device = shard.absent_devices(static_cast<int>(replica.absent_device_number()) - 1);
  return DeviceId::make(device.format_id(), device.high_water_mark());
}

class MapMerger {
 public:
  MapMerger(const proto::PlacementMap& former, const proto::PlacementMap& map)
      : former_(former), map_(map) {
    for (const proto::PlacementShard& shard : map.shards()) {
      shards_[{shard.node_name(), shard.shard_index()}] = &shard;
    }
  }

  bool merge_group(proto::PlacementGroup& group) const {
    const proto::PlacementGroup& former_group = former_.groups(static_cast<int>(group.index()));
    if (group.loss_version() != former_group.loss_version()) {
      return group.loss_version() > former_group.loss_version();
    }
    std::vector<std::uint32_t> common_ids;
    for (const proto::Replica& former_replica : former_group.replicas()) {
      const proto::PlacementShard* shard = find_shard(former_replica);
      if (!placement::is_in_sync(former_replica) || shard == nullptr) {
        continue;
      }
      const DeviceId device = get_bound_device(former_, former_replica);
      // I27: the inventory retains a holder until every in-sync replica has merged it.
      if (!group.is_unproven() && !shard->needs_inventory() &&
          !placement::is_retained(group, shard->id()) &&
          placement::get_recorded_device(*shard) == device) {
        return true;
      }
      const proto::Replica* replica = placement::find_replica(group, shard->id());
      if (replica != nullptr && placement::is_in_sync(*replica) &&
          get_bound_device(map_, *replica) == device) {
        common_ids.push_back(shard->id());
      }
    }
    for (proto::Replica& replica : *group.mutable_replicas()) {
      if (placement::is_in_sync(replica) &&
          std::ranges::count(common_ids, replica.shard_id()) == 0) {
        COUNT_PROBE("manager.restore_demoted_replica");
        placement::retain_shard(group, replica.shard_id(), group.version());
        replica.set_state(proto::REPLICA_STATE_JOINING);
        replica.clear_absent_device_number();
        replica.clear_is_outgoing();
      }
    }
    group.clear_is_unproven();
    return !common_ids.empty();
  }

 private:
  // The two maps may have added the shard in another order.
  const proto::PlacementShard* find_shard(const proto::Replica& former_replica) const {
    const auto& shard = former_.shards(static_cast<int>(former_replica.shard_id()));
    const auto entry = shards_.find({shard.node_name(), shard.shard_index()});
    return entry == shards_.end() ? nullptr : entry->second;
  }

  const proto::PlacementMap& former_;
  const proto::PlacementMap& map_;
  std::map<std::pair<std::string, std::uint32_t>, const proto::PlacementShard*> shards_;
};

}  // namespace

void copy_accepted_losses(const proto::PlacementMap& former, proto::PlacementMap& map) {
  for (proto::PlacementGroup& group : *map.mutable_groups()) {
    const proto::PlacementGroup& former_group = former.groups(static_cast<int>(group.index()));
    if (group.is_unproven() && former_group.loss_version() > group.loss_version()) {
      group.set_loss_version(former_group.loss_version());
      group.set_first_intact_volume_id(former_group.first_intact_volume_id());
    }
  }
}

bool merge_in_sync_replicas(const proto::PlacementMap& former, proto::PlacementMap& map) {
  const MapMerger merger(former, map);
  auto groups = map.groups();
  if (!std::ranges::all_of(groups, [&](auto& group) { return merger.merge_group(group); })) {
    return false;
  }
  map.mutable_groups()->Swap(&groups);
  return true;
}

}  // namespace twinblk
