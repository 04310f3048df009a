#pragma once

#include <cstdint>

#include "backend/api/drive_store.h"

namespace twinblk::stripe {

// The latest generation of the metadata that has left a volume id, an epoch or a group version on
// the drive. A restore must begin a later one, also if the node has lost its journal (I22).
std::uint64_t find_max_generation(const DriveStore& drive);

}  // namespace twinblk::stripe
