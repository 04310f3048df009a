#pragma once

#include <vector>

#include "manager/store/records.h"
#include "support/cluster/simulated_cluster.h"

namespace twinblk {

// Reads the metadata server, whether or not it is available.
inline std::vector<proto::VolumeRecord> read_volume_records(SimulatedCluster& cluster) {
  const KeyValueList list =
      cluster.get_metadata_server().read_prefix(std::string(kVolumeKeyPrefix));
  std::vector<proto::VolumeRecord> records;
  records.reserve(list.entries.size());
  for (const KeyValue& entry : list.entries) {
    records.push_back(*parse_record<proto::VolumeRecord>(entry));
  }
  return records;
}

}  // namespace twinblk
