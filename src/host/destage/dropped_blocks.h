#pragma once

#include <functional>
#include <vector>

#include "host/volume/volume_contents.h"

namespace twinblk {

using ExtentWriter = std::function<Future<Status>(std::vector<Extent>)>;

// I7. An earlier holder may have destaged a dropped record to only some replicas, or may still do
// so. The old and the new contents are both valid, so this writes those of any replica to all of
// them, and makes the blocks visible. A repeated call continues after the last successful write.
Future<Status> rewrite_dropped_blocks(VolumeContents& contents, ExtentWriter write_extents);

}  // namespace twinblk
