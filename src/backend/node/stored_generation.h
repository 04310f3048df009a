#pragma once

#include "backend/api/drive_store.h"
#include "proto/restore.pb.h"

namespace twinblk::stripe {

// Raises origin.max_generation and origin.max_root_volume_id to what the drive shows. A restore
// must go beyond both, also if the node has lost its journal (I22).
void add_stored_maximums(const DriveStore& drive, proto::DeviceOrigin& origin);

}  // namespace twinblk::stripe
