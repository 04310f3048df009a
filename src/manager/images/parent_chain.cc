#include "manager/images/parent_chain.h"

#include <algorithm>

namespace twinblk {

std::vector<std::uint64_t> list_ancestor_ids(const MetadataCache& cache,
                                             const proto::VolumeRecord& volume) {
  std::vector<std::uint64_t> ids;
  // Only damaged records form a cycle.
  for (const proto::VolumeRecord* child = &volume;
       child != nullptr && child->has_parent() &&
       std::ranges::count(ids, child->parent().volume_id()) == 0;
       child = cache.find_volume(ids.back())) {
    ids.push_back(child->parent().volume_id());
  }
  return ids;
}

}  // namespace twinblk
