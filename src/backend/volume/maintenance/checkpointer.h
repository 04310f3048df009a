#pragma once

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Merges the committed overlay into the map's tree, and commits that with the list of live stripes
// and a watermark. The guest's commits continue meanwhile. It fails only if the volume has failed.
Future<Status> write_checkpoint(VolumeContext& context);

}  // namespace twinblk::stripe
