#pragma once

// Brings a table that was restored or rolled back up to what the servers know.

#include <cstdint>
#include <vector>

#include "manager/placement/fleet_view.h"
#include "manager/placement/table_store.h"

namespace twinblk::stripe {

struct StoredGroupSource {
  Endpoint endpoint;
  DriveId drive_id{};
};

// What shows that the table is older than the servers. Another manager's later commit looks the
// same, and then makes the commit of the recovery fail.
struct RollbackEvidence {
  std::uint64_t max_version = 0;  // That any drive reported.
  // For each group that a drive has a newer version of, the drive with the newest.
  std::vector<StoredGroupSource> sources;
};

RollbackEvidence find_rollback_evidence(const GroupTable& table, const FleetView& view);

// Returns the groups of the sources that answer.
Future<std::vector<proto::StripeGroup>> fetch_stored_groups(RpcClient& rpc_client,
                                                            std::vector<StoredGroupSource> sources,
                                                            Duration timeout);

// Adds the valid groups that are newer than the table's, and a suspended drive for each member that
// neither the table nor `changes` has.
void add_recovered_groups(const GroupTable& table, std::vector<proto::StripeGroup> stored_groups,
                          TableChanges& changes);

// A version that no manager has used, even one that only silent servers have heard from.
std::uint64_t choose_rebuild_version(std::uint64_t max_known_version);

}  // namespace twinblk::stripe
