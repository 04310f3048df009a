#pragma once

#include <cstdint>
#include <vector>

#include "manager/placement/controller_options.h"
#include "manager/placement/drive_selector.h"
#include "manager/placement/fleet_view.h"

namespace twinblk::stripe {

// Returns the new and changed groups, root groups first, with unspecified versions. It performs no
// I/O. The poll of `view` began after `table` was read. A plan has a bounded size; the next one
// continues it.
std::vector<proto::StripeGroup> plan_groups(const GroupTable& table, const FleetView& view,
                                            ErasureCode usual_code,
                                            const ControllerOptions& options,
                                            RandomGenerator generate_random);

}  // namespace twinblk::stripe
