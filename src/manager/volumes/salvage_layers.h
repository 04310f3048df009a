#pragma once

// The layers that a salvage reads. Any of their roots and maps may be lost, so WrittenRanges::lost
// also has the blocks that are unverified; see stripe::open_remaining_volume().

#include <memory>
#include <optional>

#include "backend/api/backend.h"
#include "manager/context.h"

namespace twinblk {

// Use it only within an operation.
struct SalvageLayers {
  std::shared_ptr<BackendVolume> volume;
  bool is_damaged = false;   // Some layer lacks its root or its map.
  bool has_stripes = false;  // False if no layer can supply a block.
};

// Opens `source` itself, which commits nothing more. `root` is absent if it is lost.
Future<Result<SalvageLayers>> open_source_layers(ManagerContext& context,
                                                 proto::VolumeRecord source,
                                                 std::optional<proto::Root> root,
                                                 Sequence trim_sequence);
// Opens the parent snapshot of `target`, and reads it at the rate of `target`.
Future<Result<SalvageLayers>> open_parent_layers(ManagerContext& context,
                                                 proto::VolumeRecord target);
// The same through stripe::open_remaining_volume() for every layer, which replaces lost leaves.
Future<Result<SalvageLayers>> open_remaining_parent_layers(ManagerContext& context,
                                                           proto::VolumeRecord target);

}  // namespace twinblk
