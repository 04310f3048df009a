#include "frontend/vhost_user/mapping_budget.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/types.h"
#include "io/cpu_affinity.h"

namespace twinblk::vhost_user {
namespace {

using Usage = MappingBudget::Usage;

// Two memory tables of the maximum size coexist while one replaces the other.
constexpr Usage kExportLimit{.size_bytes = 17 * kTiB, .mapping_count = 2048};
// Of 128 TiB, and of the default vm.max_map_count of 65,530.
constexpr Usage kProcessLimit{.size_bytes = 96 * kTiB, .mapping_count = 32768};
// Each call holds the process's mmap lock, which a shard's allocation may need.
constexpr std::uint64_t kUnmapSliceBytes = 16 * kMiB;

struct Unmapping {
  std::shared_ptr<MappingBudget> budget;
  std::span<std::byte> bytes;
  std::uint64_t slice_bytes = 0;
};

struct ProcessState {
  std::mutex mutex;
  std::condition_variable queue_changed;
  std::deque<Unmapping> queue;  // Bounded by kProcessLimit.
  Usage usage;
  bool has_thread = false;
};

// Never destroyed, because the thread runs until the process exits.
ProcessState& get_process_state() {
  static auto* const state = new ProcessState();
  return *state;
}

void run_unmappings() {
  pthread_setname_np(pthread_self(), "unmap");
  move_thread_to_shared_cpus();
  ProcessState& state = get_process_state();
  while (true) {
    std::unique_lock lock(state.mutex);
    state.queue_changed.wait(lock, [&] { return !state.queue.empty(); });
    const Unmapping unmapping = std::move(state.queue.front());
    state.queue.pop_front();
    lock.unlock();
    for (std::span rest = unmapping.bytes; !rest.empty();) {
      const std::uint64_t size_bytes = std::min(rest.size(), unmapping.slice_bytes);
      munmap(rest.data(), size_bytes);
      rest = rest.subspan(size_bytes);
    }
    unmapping.budget->release_mapping(unmapping.bytes.size());
  }
}

Status check_limit(Usage usage, Usage limit, std::uint64_t size_bytes, std::string_view owner) {
  if (usage.mapping_count < limit.mapping_count &&
      size_bytes <= limit.size_bytes - usage.size_bytes) {
    return {};
  }
  return make_error(ErrorCode::kNoSpace,
                    "size_bytes={} more of shared memory exceeds the {}'s limit of {} TiB in {} "
                    "mappings",
                    size_bytes, owner, limit.size_bytes / kTiB, limit.mapping_count);
}

}  // namespace

Status start_unmapping_thread() {
  ProcessState& state = get_process_state();
  const std::scoped_lock lock(state.mutex);
  try {
    if (!state.has_thread) {
      std::thread(run_unmappings).detach();
    }
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot start the unmapping thread: {}",
                      error.what());
  }
  state.has_thread = true;
  return {};
}

Status MappingBudget::reserve_mapping(std::uint64_t size_bytes) {
  ProcessState& state = get_process_state();
  const std::scoped_lock lock(state.mutex);
  RETURN_IF_ERROR(check_limit(usage_, kExportLimit, size_bytes, "volume"));
  RETURN_IF_ERROR(check_limit(state.usage, kProcessLimit, size_bytes, "host"));
  for (Usage* usage : {&usage_, &state.usage}) {
    usage->size_bytes += size_bytes;
    ++usage->mapping_count;
  }
  return {};
}

void MappingBudget::release_mapping(std::uint64_t size_bytes) {
  ProcessState& state = get_process_state();
  const std::scoped_lock lock(state.mutex);
  for (Usage* usage : {&usage_, &state.usage}) {
    usage->size_bytes -= size_bytes;
    --usage->mapping_count;
  }
}

void MappingBudget::schedule_unmapping(std::span<std::byte> bytes, std::uint64_t page_bytes) {
  ProcessState& state = get_process_state();
  const std::scoped_lock lock(state.mutex);
  state.queue.push_back({shared_from_this(), bytes, std::max(kUnmapSliceBytes, page_bytes)});
  state.queue_changed.notify_one();
}

}  // namespace twinblk::vhost_user
