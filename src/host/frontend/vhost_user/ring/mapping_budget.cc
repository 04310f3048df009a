#include "host/frontend/vhost_user/ring/mapping_budget.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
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

// An export may grow up to `export_limit` while the process stays within `process_limit`. The
// difference to the next tier's process limit is therefore reserved: for 512 and for 32 exports.
struct Tier {
  std::uint64_t export_limit;
  std::uint64_t process_limit;
};
using Tiers = std::array<Tier, 3>;

// Of 128 TiB. Two memory tables of the maximum size coexist while one replaces the other.
constexpr Tiers kSizeTiers{{{64 * kGiB, 112 * kTiB}, {kTiB, 80 * kTiB}, {17 * kTiB, 48 * kTiB}}};
// Of the default vm.max_map_count of 65,530.
constexpr Tiers kCountTiers{{{32, 40960}, {512, 24576}, {2048, 8192}}};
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
  std::deque<Unmapping> queue;  // Bounded by kCountTiers.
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

Status check_limits(const Tiers& tiers, std::string_view name, std::uint64_t export_total,
                    std::uint64_t process_total) {
  const auto* tier = std::ranges::lower_bound(tiers, export_total, {}, &Tier::export_limit);
  if (tier == tiers.end()) {
    return make_error(ErrorCode::kNoSpace,
                      "shared memory with {}={} exceeds the volume's limit of {}", name,
                      export_total, tiers.back().export_limit);
  }
  if (process_total > tier->process_limit) {
    return make_error(
        ErrorCode::kNoSpace,
        "the host's shared memory with {0}={1} exceeds {2}, its limit for a volume with {0}={3}",
        name, process_total, tier->process_limit, export_total);
  }
  return {};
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
  RETURN_IF_ERROR(check_limits(kSizeTiers, "size_bytes", usage_.size_bytes + size_bytes,
                               state.usage.size_bytes + size_bytes));
  RETURN_IF_ERROR(check_limits(kCountTiers, "mapping_count", usage_.mapping_count + 1,
                               state.usage.mapping_count + 1));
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
