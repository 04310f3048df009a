#pragma once

#include <functional>
#include <map>
#include <memory>

#include "host/volume/volume_controller.h"

namespace twinblk {

using VolumeControllers = std::map<VolumeId, std::unique_ptr<VolumeController>>;

// Completes once no open fragment names this process, because its successor could not end one
// without the other copy (I9). It first waits for the fragments of other owners, and then ends the
// service of this shard's volumes and seals theirs. It also records in etcd where its copy of each
// pending tail ends.
//
// The stop must have been announced. `sync_records` updates `controllers` from the managers. If
// they do not answer, or after a timeout, the remaining fragments stay open, as after a crash.
Future<> seal_fragments_before_stop(ShardContext& context, const VolumeControllers& controllers,
                                    std::function<Future<Status>()> sync_records);

}  // namespace twinblk
