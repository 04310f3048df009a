#pragma once

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Loads the checkpoint of `context.root` and replays its commit records, which sets `context.tree`,
// and then loads the live bitmaps. It repeats failed attempts, and completes when it has succeeded
// or the volume has failed.
Future<> load_map(VolumeContext& context);

}  // namespace twinblk::stripe
