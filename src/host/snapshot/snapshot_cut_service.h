#pragma once

#include <functional>

#include "base/types.h"

namespace twinblk {

class RpcServer;
class VolumeController;

// Serves CutSnapshotRequest and ResumeWritesRequest. `find_controller` may return null.
void register_snapshot_cut_methods(
    RpcServer& server, const std::function<VolumeController*(VolumeId)>& find_controller);

}  // namespace twinblk
