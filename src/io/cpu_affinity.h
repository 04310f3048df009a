#pragma once

// A polling thread can have a CPU of its own. The main thread's affinity then names the shared
// CPUs, which all other threads use.

#include <sched.h>

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace twinblk {

using CpuList = std::vector<std::uint32_t>;

// Numbers and ranges, as in "2,4-7", in the given order. A CPU may occur only once.
Result<CpuList> parse_cpu_list(std::string_view text);

// Restricts the calling thread, and the threads that it creates later, to `cpus`.
Status set_thread_cpus(std::span<const std::uint32_t> cpus);

cpu_set_t get_shared_cpus();
// Undoes the affinity that the calling thread inherited from a pinned one.
void move_thread_to_shared_cpus();

}  // namespace twinblk
