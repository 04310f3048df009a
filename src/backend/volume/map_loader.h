#pragma once

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Loads the checkpoint of `context.root` and replays its commit records, which sets `context.tree`,
// and then loads the live bitmaps. It repeats failed attempts, and completes when it has succeeded
// or the volume has failed.
Future<> load_map(VolumeContext& context);

// Makes one attempt to load what the root's snapshots need: neither the live bitmaps nor the
// commits of the open generation.
Future<Status> load_snapshot_map(VolumeContext& context);

}  // namespace twinblk::stripe
