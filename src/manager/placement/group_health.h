#pragma once

#include <vector>

#include "manager/placement/fleet_view.h"
#include "manager/placement/redundancy_report.h"

namespace twinblk::stripe {

// Assesses the groups from a poll that began after `table` was read. `view` includes the new
// drives. The level is kOk only if every active member reports all of its data under its group's
// current version.
RedundancyReport assess_groups(const GroupTable& table, const FleetView& view,
                               const std::vector<ServerPoll>& servers);

// Adds the problem of a cluster in which the hosts' shares of the free space are zero (B8).
void report_full_cluster(const FleetView& view, RedundancyReport& report);

// True if the reachable members have no root, or too few units to decode a stripe.
bool is_unreadable_group(const proto::StripeGroup& group, const FleetView& view);

// True if the group cannot be repaired unless an unreachable member returns or is abandoned: those
// members may have had the only copies of an acknowledged write.
bool depends_on_unreachable_drives(const proto::StripeGroup& group, const FleetView& view);

}  // namespace twinblk::stripe
