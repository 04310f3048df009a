#pragma once

// What a local cluster stores in DIR/cluster.json. See docs/reference/formats/local-cluster.md.

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "base/status.h"

namespace twinblk {

// The options of `cluster up`, by name without the leading dashes. Sizes are bytes, durations are
// nanoseconds and paths are absolute.
using ClusterOptions = std::map<std::string, std::variant<std::uint64_t, double, std::string>>;

struct ClusterNode {
  std::string name;
  std::string role;
  std::string rack;
  // Shards use consecutive ports. A manager's second port is the operator API, and an etcd member's
  // is for its peers.
  std::uint16_t first_port = 0;
  std::uint64_t port_count = 0;
  // The managers have listed it, so it is absent from their list only after `node remove`.
  bool has_registered = false;

  // Its ports and the next one, on which a node other than etcd serves metrics by default.
  std::vector<std::uint16_t> list_reserved_ports() const;
  std::string format_address(std::uint32_t port_offset = 0) const;
};

struct ClusterState {
  std::filesystem::path directory;  // Canonical.
  std::string id;                   // Random. It names the cluster's files in shared directories.
  ClusterOptions options;           // Has every option.
  std::vector<ClusterNode> nodes;

  std::uint64_t get_integer_option(const std::string& name) const;
  // A storage node leaves the ports of shards without a drive unused.
  std::vector<std::uint16_t> list_listening_ports(const ClusterNode& node) const;
  std::vector<ClusterNode> list_nodes(std::string_view role) const;

  std::filesystem::path get_state_path() const { return directory / "cluster.json"; }
  std::filesystem::path get_client_config_path() const { return directory / "client.toml"; }
  std::filesystem::path get_node_directory(const ClusterNode& node) const;
  std::filesystem::path get_config_path(const ClusterNode& node) const;
  std::filesystem::path get_lock_path(const ClusterNode& node) const;
  std::filesystem::path get_log_path(const ClusterNode& node) const;
  std::filesystem::path get_data_directory(const ClusterNode& node) const;
};

// Adds the defaults. Returns kInvalidArgument if such a cluster could not serve a volume.
Result<ClusterOptions> complete_options(const ClusterOptions& requested, std::uint64_t core_count);

// Only the numbers of hosts and storage nodes may differ from `existing`, and only upward.
Result<ClusterOptions> merge_options(ClusterOptions existing, const ClusterOptions& requested);

// Returns the nodes that the options call for and `state.nodes` lacks, without first_port.
std::vector<ClusterNode> list_missing_nodes(const ClusterState& state);

// Returns kNotFound if the directory holds no cluster.
Result<ClusterState> load_cluster_state(const std::filesystem::path& directory);
Status save_cluster_state(const ClusterState& state);

}  // namespace twinblk
