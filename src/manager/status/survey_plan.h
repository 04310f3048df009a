#pragma once

#include <absl/container/flat_hash_set.h>

#include <chrono>
#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "manager/status/host_volume_index.h"
#include "rpc/rpc_server.h"

namespace twinblk {

// What `status` learns from the shards' summaries, and whom it must still ask. A summary stands for
// a shard's report only if assess_volume() would find nothing in any volume that the shard holds.
struct SurveyPlan {
  std::set<ShardId> asked_shards;
  FleetSurvey summarized_shards;  // Each report has only the incarnation.
  // The volumes that those shards hold, and their totals.
  absl::flat_hash_set<std::uint64_t> healthy_volume_ids;
  std::uint64_t used_bytes = 0;
  std::uint64_t dirty_bytes = 0;
  std::map<std::string, std::chrono::seconds> certificate_lifetimes;  // By host.
};

// Divides `shards` by the summaries of all managers that answer.
Future<SurveyPlan> plan_survey(ManagerContext& context, HostVolumeIndex& index,
                               std::set<ShardId> shards);

void register_summary_method(ManagerContext& context, RpcServer& server);

}  // namespace twinblk
