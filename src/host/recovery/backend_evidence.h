#pragma once

#include "backend/api/backend.h"
#include "host/volume/dirty_index.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// I9. Returns the last record that the holder of `lease_epoch` had committed, as far as the chunks
// of the index's records show it. If that lies beyond the index, the log was rolled back, and would
// replace newer data. It waits for storage nodes that do not answer.
Future<Sequence> find_commit_on_backend(EventLoop& loop, BackendVolume& backend,
                                        const DirtyIndex& index, Epoch lease_epoch);

}  // namespace twinblk
