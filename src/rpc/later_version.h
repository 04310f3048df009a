#pragma once

#include "base/cluster_version.h"
#include "io/loop/event_loop.h"

namespace twinblk::rpc {

// Call it before handling a frame whose cluster version, `release`, is later than this process's.
// Such a frame can carry data in a format that the labels of this node's devices do not announce
// yet. So with `can_wait` it completes only when a manager has confirmed the version and the labels
// have it, and fails if that takes long. A process without labels never waits.
Future<Status> admit_later_version(EventLoop& loop, Release release, bool can_wait);

}  // namespace twinblk::rpc
