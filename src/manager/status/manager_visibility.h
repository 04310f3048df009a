#pragma once

// Tells nodes that are down from a manager that is cut off from them.

#include <set>

#include "manager/context.h"
#include "manager/status/fleet_survey.h"
#include "rpc/rpc_server.h"

namespace twinblk {

// Fails with kUnavailable, naming the evidence, if the silence of `silent_shards` may be caused by
// this manager's own network: another manager reaches one of them, or this one reaches too little
// of the cluster. Only the first applies to `other_shards`, whose silence makes nothing critical.
// It also fails until the manager has read the metadata. It takes up to about 2 s, and no time for
// empty sets.
Future<Status> verify_visibility(ManagerContext& context, std::set<ShardId> silent_shards,
                                 std::set<ShardId> other_shards = {});
// Fails with kUnavailable if only another manager reaches a volume's lease holder, or if this one
// reaches at most half of the storage nodes and another one reaches more.
Future<Status> verify_command_visibility(ManagerContext& context,
                                         std::set<std::uint64_t> volume_ids);
std::set<ShardId> list_silent_shards(const FleetSurvey& survey);

// Answers the other managers' calls of verify_visibility(). `context` outlives `server`.
void register_visibility_method(ManagerContext& context, RpcServer& server);

}  // namespace twinblk
