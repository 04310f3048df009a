#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace twinblk {

enum class RedundancyLevel : std::uint8_t {
  kOk,        // Every member of every group is reachable and has all of its data intact.
  kDegraded,  // Every group is readable and writable, but some lack a copy.
  kCritical,  // There are no groups, or some group cannot be read or written.
};

// Sums over the working devices that answered.
struct StorageUsage {
  std::uint64_t size_bytes = 0;
  std::uint64_t allocated_bytes = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t copied_bytes = 0;
};

struct BackendLoad {
  std::map<std::string, StorageUsage> usage_by_node;
  double data_fraction = 0;  // Of the usual erasure code.
  std::uint64_t capacity_iops = 0;
  std::uint64_t completed_io_count = 0;
  std::uint64_t saturated_shard_count = 0;
  bool is_oversubscribed = false;
};

struct RedundancyReport {
  RedundancyLevel level = RedundancyLevel::kCritical;
  std::vector<std::string> problems;  // A few lines for an operator; empty if level is kOk.
  std::vector<std::string> warnings;  // Storage nodes that will soon be full.
  // Stopped nodes that have left a group with bad blocks, and may hold their only intact copy.
  std::set<std::string> required_nodes;
  BackendLoad load;
};

}  // namespace twinblk
