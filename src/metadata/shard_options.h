#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "io/net/network.h"

namespace twinblk {

class ClusterBinding;
class JournalFile;
class RevocationStore;

// The identity and addresses of one shard of a host or storage node.
struct ShardOptions {
  std::string node_name;
  std::string rack;
  std::uint32_t shard_index = 0;
  std::uint32_t shard_count = 1;
  std::uint64_t incarnation = 0;  // Differs for each process start; see make_incarnation().
  std::uint64_t machine_id = 0;   // Of a host; see proto::MachineIdentity.
  std::uint64_t boot_id = 0;
  std::vector<std::uint64_t> earlier_boot_ids;
  std::vector<std::uint64_t> hardware_ids;
  std::string listen_address;
  std::string advertised_address;
  std::string metrics_url;
  std::vector<Endpoint> managers;
  // Limits the sum of the paid rates that are attached to the whole host. Zero is unlimited.
  std::uint64_t max_paid_iops = 0;
  JournalFile* journal_file = nullptr;        // See NodeJournal. It outlives the shard.
  ClusterBinding* cluster_binding = nullptr;  // The same. Null for a device without a label.
  // Null only in tests. It outlives the shard, and gets the current record before the shard serves.
  RevocationStore* revocations = nullptr;
};

}  // namespace twinblk
