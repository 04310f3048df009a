#include "manager/status/host_volume_index.h"

#include "manager/nodes/host_capacity.h"
#include "metadata/lease/migration_transitions.h"
#include "metadata/lease/witness_host.h"
#include "metadata/shard_summary.h"

namespace twinblk {
namespace {

bool is_ordinary(const proto::VolumeRecord& volume) {
  return volume.attachment().host() == volume.lease().host() && volume.refusal().empty() &&
         !is_migration_open(volume.migration()) && !volume.has_legacy_layer() &&
         volume.lost_ranges().empty() && volume.damaged_snapshot_names().empty() &&
         volume.damaged_image_names().empty();
}

bool has_current_witness(const MetadataCache& cache, const proto::VolumeRecord& volume) {
  const proto::Fragment* open = find_open_fragment(volume);
  if (open == nullptr) {
    return false;
  }
  const proto::NodeRecord* witness = cache.find_node(get_witness_host(*open));
  return witness == nullptr ||
         is_witness_device(*open, get_volume_shard(*witness, volume).device_generation());
}

// Returns false if a copy is not on its host's registered process and device.
bool add_copy_shards(const MetadataCache& cache, const proto::VolumeRecord& volume,
                     std::set<ShardId>& shards) {
  for (const proto::Fragment& fragment : volume.fragments()) {
    for (const proto::Copy& copy : fragment.copies()) {
      const proto::NodeRecord* node = cache.find_node(copy.host());
      if (node == nullptr) {
        return false;
      }
      const proto::ShardRecord& shard = get_volume_shard(*node, volume);
      if (copy.incarnation() != shard.incarnation() ||
          (copy.device_generation() != 0 &&
           copy.device_generation() != shard.device_generation())) {
        return false;
      }
      shards.insert({copy.host(), get_shard_index(*node, volume)});
    }
  }
  return true;
}

}  // namespace

const HostVolumeIndex::Host& HostVolumeIndex::get_host(const proto::NodeRecord& node) {
  Host& host = hosts_[node.name()];
  if (host.revision != 0 && host.revision >= cache_.get_host_change_revision(node.name()) &&
      host.revision <= cache_.get_revision()) {
    return host;
  }
  host = {cache_.get_revision(), sum_attached_paid_iops(cache_, node.name()),
          std::vector<Shard>(static_cast<std::size_t>(node.shards_size()))};
  for (const std::uint64_t volume_id : cache_.get_host_volume_ids(node.name())) {
    const proto::VolumeRecord& volume = *cache_.find_volume(volume_id);
    if (volume.lease().host() != node.name()) {
      continue;
    }
    Shard& shard = host.shards[get_shard_index(node, volume)];
    shard.has_ordinary_records =
        shard.has_ordinary_records && is_ordinary(volume) &&
        volume.lease().incarnation() == get_volume_shard(node, volume).incarnation() &&
        has_current_witness(cache_, volume) && add_copy_shards(cache_, volume, shard.copy_shards);
    shard.volume_ids.push_back(volume_id);
    shard.volume_digest += hash_volume_id(volume_id);
  }
  return host;
}

}  // namespace twinblk
