#pragma once

#include "manager/keys/root_keys.h"
#include "manager/volumes/salvage_layers.h"
#include "manager/volumes/salvaged_log.h"
#include "manager/volumes/volume_catalog.h"

namespace twinblk {

// Reads the parent of the salvage's `target`, from where an earlier attempt has stopped, and stores
// zeroes over its unreadable blocks, or what remains of those of an ancestor without a map. Then it
// marks the salvage complete. Each attempt holds the target's root under a new epoch, which fences
// earlier attempts (B4).
Future<Status> replace_unreadable_blocks(Operation& operation, NamedVolume& target);

// What remains of a volume whose root or map is lost.
struct RemainingContents {
  SalvageLayers layers;
  SalvagedLog& log;
  WrappedKeys keys;
  std::uint64_t block_count = 0;
};

// The same for a target without a parent, into which it copies the readable blocks. Both list
// the unverified blocks as unreadable.
Future<Status> copy_remaining_blocks(Operation& operation, NamedVolume& target,
                                     RemainingContents contents);

}  // namespace twinblk
