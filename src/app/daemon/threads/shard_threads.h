#pragma once

#include <cstdint>
#include <functional>

#include "base/future.h"
#include "base/status.h"
#include "io/cpu_affinity.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {

// Starts one shard and owns it. It completes only if the start fails; destroying it stops the
// shard.
using ShardMain = std::function<Future<Status>(UringEventLoop& loop, std::uint32_t shard_index)>;
using ShardStop = std::function<Future<>(std::uint32_t shard_index)>;

struct ShardThreadOptions {
  // Returns the CPU of a service thread, or nothing if it must use the shared CPUs.
  CpuList get_service_cpus(std::uint32_t shard_count, std::uint32_t index) const {
    return cpus.size() >= shard_count + service_thread_count ? CpuList{cpus[shard_count + index]}
                                                             : CpuList();
  }

  Duration poll_duration{};
  // Empty, or one CPU for each shard, then one for each service thread, then those for all other
  // threads. If the list is shorter, threads share its last part.
  CpuList cpus;
  // The polling threads that `start_services` starts.
  std::uint32_t service_thread_count = 0;
};

Status validate_cpu_count(const CpuList& cpus, std::uint32_t shard_count);

// Runs each shard on its own thread and loop, until SIGTERM or SIGINT arrives or a shard fails.
// A shard that is still running then calls `shard_stop`, if there is one, and waits for it.
// Earlier threads must block the stop signals. `start_services` may start some: it runs first,
// with the stop signals blocked and on the CPUs that no shard uses.
Status run_shard_threads(std::uint32_t shard_count, const ShardThreadOptions& options,
                         const std::function<Status()>& start_services, const ShardMain& shard_main,
                         const ShardStop& shard_stop = {});

}  // namespace twinblk
