#pragma once

// Gives the volumes and images of a released version their roots, with a legacy layer.

#include <cstdint>
#include <map>

#include "backend/conversion/chunk_format.h"
#include "manager/operation.h"

namespace twinblk {

// By volume id, the highest version in its frozen chunks.
using LatestVersions = std::map<std::uint64_t, conversion::BlockVersion>;

// True for a released version's volume that cannot have a lease holder yet.
inline bool lacks_converted_root(const proto::VolumeRecord& volume) {
  return volume.root_group_id() == 0 ||
         (volume.has_legacy_layer() && volume.root_commit_number() == 0);
}

// Fails with kTimeout for such a volume.
Status require_converted_root(const ManagerContext& context, const proto::VolumeRecord& volume);

// True for such a clone while its image's snapshot is being committed.
bool awaits_image(const MetadataCache& cache, const proto::VolumeRecord& volume);

// Makes one attempt for the volumes in `versions` and for every image below `end_object_id`. An
// image becomes a hidden volume with the image's id, whose one snapshot has that id too. Any step
// may be repeated, also by several managers at once. Call it only after the freeze.
Future<Status> adopt_legacy_objects(AdminServices& services, std::uint64_t end_object_id,
                                    LatestVersions versions);

}  // namespace twinblk
