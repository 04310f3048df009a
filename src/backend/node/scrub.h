#pragma once

#include "backend/node/store/device_store.h"

namespace twinblk::stripe {

// Verifies every unit once in `interval`, at background priority, which marks the damaged ones, and
// then has the metadata rewritten. A pass continues after a restart. It runs until it is cancelled.
// The arguments outlive it.
Future<> scrub_drive(EventLoop& loop, DeviceStore& store, Duration interval);

}  // namespace twinblk::stripe
