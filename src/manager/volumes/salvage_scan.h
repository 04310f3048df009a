#pragma once

#include "manager/volumes/volume_catalog.h"

namespace twinblk {

// Reads the parent of the salvage's `target`, from where an earlier attempt has stopped, and stores
// zeroes over its unreadable blocks. Then it marks the salvage complete. Each attempt holds the
// target's root under a new epoch, which fences earlier attempts (B4).
Future<Status> replace_unreadable_blocks(Operation& operation, NamedVolume& target);

}  // namespace twinblk
