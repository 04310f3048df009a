#pragma once

#include <cstdint>
#include <functional>

#include "base/future.h"
#include "base/status.h"
#include "io/cpu_affinity.h"
#include "io/uring_event_loop.h"

namespace twinblk {

// Starts one shard and owns it. It completes only if the start fails; destroying it stops the
// shard.
using ShardMain = std::function<Future<Status>(UringEventLoop& loop, std::uint32_t shard_index)>;
using ShardStop = std::function<Future<>(std::uint32_t shard_index)>;

struct ShardThreadOptions {
  Duration poll_duration{};
  // Empty, or one CPU for each shard, followed by those for all other threads.
  CpuList cpus;
};

// Runs each shard on its own thread and loop, until SIGTERM or SIGINT arrives or a shard fails.
// A shard that is still running then calls `shard_stop`, if there is one, and waits for it.
// The process must not have other threads yet. `start_services` may start some: it runs first,
// with the stop signals blocked and on the CPUs that no shard uses.
Status run_shard_threads(std::uint32_t shard_count, const ShardThreadOptions& options,
                         const std::function<Status()>& start_services, const ShardMain& shard_main,
                         const ShardStop& shard_stop = {});

}  // namespace twinblk
