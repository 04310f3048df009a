#pragma once

#include <string>

#include "host/volume/volume_controller.h"
#include "proto/root_lease.pb.h"

namespace twinblk {

// Answers a manager's request on `host`, whose `controller` is null if it does not know the volume.
Future<Result<proto::ChangeRootResponse>> handle_root_change(EventLoop& loop, std::string host,
                                                             VolumeController* controller,
                                                             proto::ChangeRootRequest request);

}  // namespace twinblk
