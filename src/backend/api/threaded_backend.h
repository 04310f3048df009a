#pragma once

#include <memory>
#include <vector>

#include "backend/api/committing_volume.h"
#include "backend/api/thread_assignment.h"
#include "io/loop/call_channel.h"

namespace twinblk {

// One shard's connection to one back thread. `backend` belongs to the worker of `channel`.
struct BackThreadLink {
  std::unique_ptr<CallChannel> channel;
  HostBackend* backend = nullptr;
};

// A backend on the shard's own thread, for the volumes that exceed the back threads' capacity.
struct ShardBackend {
  std::uint32_t shard_index = 0;
  HostBackend* backend = nullptr;  // If it is null, all volumes use the back threads.
};

// Returns a HostBackend for the caller of the channels. It opens each volume on the thread that
// `assignment` chooses, and reads a snapshot on the thread of the volume that pays. `links` has one
// element for each thread of `assignment`, which outlives the result, as the backends do. Destage
// encrypts and sends every byte, which must not delay guest requests
// (journal/decisions/host-threads.md).
std::unique_ptr<HostBackend> create_threaded_backend(std::vector<BackThreadLink> links,
                                                     ThreadAssignment& assignment,
                                                     ShardBackend shard = {});

}  // namespace twinblk
