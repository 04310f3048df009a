#pragma once

#include <vector>

#include "metadata/backend_controller.h"
#include "stripe_placement/fleet_view.h"

namespace twinblk::stripe {

// Assesses the groups from a poll that began after `table` was read. `view` includes the new
// drives. The level is kOk only if every active member reports all of its data under its group's
// current version.
RedundancyReport assess_groups(const GroupTable& table, const FleetView& view,
                               const std::vector<ServerPoll>& servers);

// True if the active members of some unit group store different stripes. A write, a deletion and
// garbage cause that as well as a missing unit does.
bool has_differing_members(const GroupTable& table, const FleetView& view);

// True if too few reachable members have the group's data to read it.
bool is_unreadable_group(const proto::StripeGroup& group, const FleetView& view);

}  // namespace twinblk::stripe
