#pragma once

// Computes the metadata of a new generation from what the nodes report (I22). It performs no I/O.

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "manager/restore/plan_values.h"
#include "manager/restore/restore_sources.h"
#include "proto/security.pb.h"

namespace twinblk {

struct RestorePlan;
// The verified plans for what preceded each refusal, by its restore_id.
using FormerPlans = std::map<std::uint64_t, RestorePlan>;

struct RestoreInput {
  const RestoreSource& source;
  const RestoreReports& reports;
  std::set<std::string> lost_nodes;
  proto::MetadataPosition witness;    // That showed a rollback, if any did.
  std::uint64_t used_generation = 0;  // The highest that etcd, the backup or a device shows.
  std::uint64_t restore_id = 0;
  std::vector<proto::Refusal> refusals;       // That no restore has lifted, oldest first.
  const FormerPlans* former_plans = nullptr;  // Null if the result is to be one of them.
  // See RestoreSources.
  bool has_every_confirmed_command = false;
  std::set<std::string> undrained_nodes;
  DiscardedRecords discarded;
  bool abandons_refusals = false;             // Those of `refusals` that the plan does not lift.
  proto::RevocationRecord known_revocations;  // The newest that the manager or a node has stored.
  std::string lost_object;                    // As in proto::GenerationRecord.
  std::string presumed_replica_node;  // It counts as having a replica that the source contains.
};

struct RestorePlan {
  PlanValues values;  // Every key.
  MetadataHistory history;
  bool is_source_verified = false;
  bool has_former_records = false;  // Merged, or stored for a later restore.
  // They act under a registration that `values` lacks, and must stop before the plan is written.
  std::set<ReportingShard> unregistered_shards;
};

// The key exists if devices have shown that the journals from before that refusal were rolled back.
std::string make_outdated_journals_key(std::uint64_t restore_id);

// Fails with kTimeout, naming the nodes, while a shard that may know a later record has not
// reported. Keys that it does not know are copied unchanged.
Result<RestorePlan> plan_restore(const RestoreInput& input);

}  // namespace twinblk
