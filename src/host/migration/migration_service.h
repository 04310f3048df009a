#pragma once

#include <functional>

#include "host/volume/volume_controller.h"

namespace twinblk {

class RpcServer;

// Returns null for a volume that the shard does not know.
using ControllerLookup = std::function<VolumeController*(VolumeId)>;

// Serves the requests of proto/migration.proto. A host may send only those of a migration in which
// it is the other host.
void register_migration_methods(RpcServer& server, const ControllerLookup& find_controller);

}  // namespace twinblk
