#pragma once

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Merges the committed overlay into the map's leaves, or stores it as a run, and commits that with
// the list of live stripes and a watermark. The guest's commits continue meanwhile. An idle volume
// keeps fewer changes in runs. It fails only if the volume has failed.
Future<Status> write_checkpoint(VolumeContext& context, bool is_idle = false);

}  // namespace twinblk::stripe
