#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "metadata/placement/group_table.h"
#include "proto/metadata.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk::stripe {

// One drive's answer to a poll.
struct DriveReport {
  proto::DriveStatus status;  // Without `groups`.
  // Sorted by group id. Polls share it while it does not change.
  std::shared_ptr<const std::vector<proto::GroupStatus>> groups;

  // Returns the default value if the drive did not report the group.
  const proto::GroupStatus& get_group_status(std::uint64_t group_id) const;
};

// What a manager learned about one server shard in one poll.
struct ServerPoll {
  Endpoint endpoint;
  std::string rack;
  std::uint32_t shard_index = 0;
  Revision node_revision = 0;
  bool is_draining = false;
  bool is_removed = false;
  bool is_stopping = false;  // Its registered process has announced a planned stop.
  Status error;              // If it did not answer.
  std::vector<DriveReport> drives;
  // Whether another server reached it. Empty unless some were asked and answered.
  std::optional<bool> answers_witness;
};

// Returns the registered shards, without those of removed nodes that have no drive in the table.
std::vector<ServerPoll> list_servers(const std::vector<proto::NodeRecord>& nodes,
                                     const GroupTable& table);

// Asks each of `servers` for its status. It omits the groups that `previous_polls` has, which is
// not used after the first suspension.
Future<std::vector<ServerPoll>> poll_servers(RpcClient& rpc_client, std::vector<ServerPoll> servers,
                                             const std::vector<ServerPoll>& previous_polls,
                                             Duration timeout);

// Returns whether any of `witnesses` reaches each of `suspects`, or no element if none answers.
Future<std::vector<bool>> probe_servers(RpcClient& rpc_client, std::vector<Endpoint> witnesses,
                                        std::vector<Endpoint> suspects, Duration timeout);

}  // namespace twinblk::stripe
