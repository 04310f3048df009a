#pragma once

// Gives the volumes and images of a released version their roots, with a legacy layer.

#include <cstdint>
#include <map>

#include "backend/conversion/chunk_format.h"
#include "manager/conversion/conversion_keys.h"
#include "manager/operation.h"
#include "proto/conversion.pb.h"

namespace twinblk {

// What the frozen chunks of a volume show.
struct FrozenObject {
  conversion::BlockVersion latest_version;
  std::uint64_t data_end_block = 0;
};
using FrozenObjects = std::map<std::uint64_t, FrozenObject>;  // By volume id.

// Fails with kTimeout if lacks_converted_root().
Status require_converted_root(const ManagerContext& context, const proto::VolumeRecord& volume);
// Fails with kTimeout for a released version's image until its snapshot is committed. `record` may
// be that of a name that does not exist.
Future<Status> require_converted_image(ManagerContext& context, proto::ImageRecord record);
// Fails with kTimeout while a released version's clone may lack its reference to the image.
Status require_referenced_clones(const ManagerContext& context, const proto::ImageRecord& record);

// True for a released version's clone while its image's snapshot is being committed.
bool awaits_image(const MetadataCache& cache, const proto::VolumeRecord& volume);

// Makes one attempt for the volumes in `objects` and for every image of a released version, and
// returns whether any needed one. An image becomes a hidden volume with the image's id, whose one
// snapshot has that id too. Any step may be repeated, also by several managers at once. Call it
// only after the freeze. `freeze` outlives the result.
Future<Result<bool>> adopt_legacy_objects(AdminServices& services,
                                          const proto::FreezeRecord& freeze, FrozenObjects objects);

}  // namespace twinblk
