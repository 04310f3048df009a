#pragma once

#include "manager/placement/fleet_view.h"

namespace twinblk::stripe {

// Returns the next state of a unit group. A drain cannot replace a member if the remaining servers
// are too few for the group's code, so the group is closed, emptied by the lease holders and
// retired. Failures close no group, since the servers may return.
proto::StripeGroup::State plan_group_state(const proto::StripeGroup& group, const FleetView& view);

}  // namespace twinblk::stripe
