#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "app/local_cluster/cluster_state.h"
#include "base/status.h"
#include "base/types.h"

namespace twinblk {

// Receives one line that says what the operation is waiting for.
using ProgressCallback = std::function<void(const std::string&)>;

// Starts nodes of one cluster and watches them until they are ready.
class NodeLauncher {
 public:
  // `state` outlives the launcher.
  NodeLauncher(const ClusterState& state, TimePoint deadline, ProgressCallback report_progress)
      : state_(state), deadline_(deadline), report_progress_(std::move(report_progress)) {}

  // Starts the node unless it is running, and does not wait for it.
  Status start_node(const ClusterNode& node);

  // Polls until `describe_blocker` returns an empty string. Fails at the deadline, or with the
  // node's own output if one of `nodes` exits.
  Status wait_until_unblocked(const std::vector<ClusterNode>& nodes,
                              const std::function<std::string()>& describe_blocker);

  Status wait_until_listening(const std::vector<ClusterNode>& nodes);

  // Stops the nodes that this launcher started.
  Status stop_started_nodes();

 private:
  struct Child {
    pid_t pid = 0;
    std::uint64_t log_offset = 0;  // The size of the log before this start.
  };

  Status wait_until_ports_free(const ClusterNode& node) const;
  Status check_running(const ClusterNode& node) const;

  const ClusterState& state_;
  TimePoint deadline_;
  ProgressCallback report_progress_;
  std::map<std::string, Child> children_;  // By node name.
};

}  // namespace twinblk
