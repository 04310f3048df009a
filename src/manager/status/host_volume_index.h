#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "manager/status/fleet_survey.h"

namespace twinblk {

// What the records say about each host's volumes. A host's entry is computed again only after one
// of those records, a node's record or the term has changed, so that `status` need not read them
// all.
class HostVolumeIndex {
 public:
  // Of the volumes whose lease the shard holds.
  struct Shard {
    // assess_volume() finds nothing in them if the shard serves them without a problem, and the
    // registered processes of `copy_shards` run with working devices.
    bool has_ordinary_records = true;
    std::set<ShardId> copy_shards;
    std::vector<std::uint64_t> volume_ids;
    std::uint64_t volume_digest = 0;  // See ShardSummary.
  };
  struct Host {
    Revision revision = 0;  // It reflects every change through this one.
    std::uint64_t attached_paid_iops = 0;
    std::vector<Shard> shards;
  };

  explicit HostVolumeIndex(const MetadataCache& cache) : cache_(cache) {}

  // `node` is in the cache. The result is valid until the caller suspends.
  const Host& get_host(const proto::NodeRecord& node);

 private:
  const MetadataCache& cache_;
  absl::node_hash_map<std::string, Host> hosts_;
};

}  // namespace twinblk
