#pragma once

#include "manager/context.h"

namespace twinblk {

// Records the lost blocks that no lease holder reports: those of snapshots and images, and those
// that a detached clone inherits. It reads only the maps that descend from a volume that has had a
// lost block. It never completes.
Future<> monitor_lost_blocks(ManagerContext& context);

}  // namespace twinblk
