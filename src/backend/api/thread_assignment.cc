#include "backend/api/thread_assignment.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace twinblk {
namespace {

// Each volume has commits and checkpoints at any rate, and may use spare capacity.
constexpr std::uint64_t kBaseIops = 100;
// The load that saturates a back thread. Backend work on a busy shard raised the write p99 from 1
// to 30 ms, so only the excess goes there (journal/decisions/back-threads.md).
constexpr std::uint64_t kFullThreadIops = 64'000;
// A guest's request takes this much more time on its shard than on its back thread.
constexpr double kGuestCostRatio = 1.2;

}  // namespace

void ThreadAssignment::set_load(Entry& entry, std::uint64_t load) {
  const std::uint64_t change = load - std::exchange(entry.load, load);
  ShardLoad& shard = shard_loads_[entry.shard_index];
  shard.guest_load += change;
  (entry.thread_index == kOwnShard ? shard.backend_load : thread_loads_[entry.thread_index]) +=
      change;
}

// A full thread and the shards share the excess equally.
std::size_t ThreadAssignment::choose_thread(VolumeShard shard) {
  const auto thread_load = std::ranges::min_element(thread_loads_);
  const ShardLoad& shard_load = shard_loads_[shard.index];
  const auto guest_cost =
      static_cast<std::uint64_t>(kGuestCostRatio * static_cast<double>(shard_load.guest_load));
  return shard.may_do_backend_work &&
                 *thread_load > std::max(kFullThreadIops, guest_cost) + shard_load.backend_load
             ? kOwnShard
             : static_cast<std::size_t>(thread_load - thread_loads_.begin());
}

std::size_t ThreadAssignment::add_volume(VolumeId volume_id, std::uint64_t paid_iops,
                                         VolumeShard shard) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = volumes_[volume_id];
  if (entry.open_count++ == 0) {
    entry.thread_index = choose_thread(shard);
    entry.shard_index = shard.index;
  }
  set_load(entry, kBaseIops + paid_iops);
  return entry.thread_index;
}

void ThreadAssignment::remove_volume(VolumeId volume_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = volumes_.find(volume_id);
  CHECK(entry != volumes_.end(), "volume_id={} is not open", volume_id);
  if (--entry->second.open_count == 0) {
    set_load(entry->second, 0);
    volumes_.erase(entry);
  }
}

void ThreadAssignment::set_paid_iops(VolumeId volume_id, std::uint64_t paid_iops) {
  const std::scoped_lock lock(mutex_);
  const auto entry = volumes_.find(volume_id);
  CHECK(entry != volumes_.end(), "volume_id={} is not open", volume_id);
  set_load(entry->second, kBaseIops + paid_iops);
}

std::size_t ThreadAssignment::find_payer_thread(VolumeId payer_id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = volumes_.find(payer_id);
  return entry != volumes_.end() && entry->second.thread_index != kOwnShard
             ? entry->second.thread_index
             : get_default_thread();
}

}  // namespace twinblk
