#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/cluster_version.h"
#include "manager/context.h"

namespace twinblk {

struct NodeVersion {
  proto::NodeRole role = proto::NODE_ROLE_UNSPECIFIED;
  std::optional<Release> program_release;  // Of the registered process, if that is known.
  std::optional<Release> cluster_release;  // That it uses, if it was asked and has answered.
};

using NodeVersions = std::map<std::string, NodeVersion>;  // By name.

// Describes the nodes that the cache lists at the call, except removed ones. It asks those whose
// record lacks their release, and with `asks_every_node` all hosts and storage nodes.
Future<NodeVersions> collect_node_versions(ManagerContext& context, bool asks_every_node);

// The version in etcd, as of the manager's watch.
Release get_cluster_release(const ManagerContext& context);

// True unless this manager or a node has a later release than the cluster.
bool is_upgrade_finalized(const ManagerContext& context, const NodeVersions& versions);

// Returns an empty string for an unknown release.
std::string format_release(std::optional<Release> release);

}  // namespace twinblk
