#pragma once

#include <cstdint>
#include <vector>

#include "manager/store/metadata_cache.h"

namespace twinblk {

// The parent is first. A record keeps its parent until the root has lost it, so the result includes
// every volume that a read of `volume` may need.
std::vector<std::uint64_t> list_ancestor_ids(const MetadataCache& cache,
                                             const proto::VolumeRecord& volume);

}  // namespace twinblk
