#include "backend/api/thread_assignment.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace twinblk {
namespace {

// Each volume has commits and checkpoints at any rate, and may use spare capacity.
constexpr std::uint64_t kBaseIops = 100;

}  // namespace

void ThreadAssignment::set_load(Entry& entry, std::uint64_t load) {
  thread_loads_[entry.thread_index] += load - std::exchange(entry.load, load);
}

std::size_t ThreadAssignment::add_volume(VolumeId volume_id, std::uint64_t paid_iops) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = volumes_[volume_id];
  if (entry.open_count++ == 0) {
    entry.thread_index =
        static_cast<std::size_t>(std::ranges::min_element(thread_loads_) - thread_loads_.begin());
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
  return entry != volumes_.end() ? entry->second.thread_index : get_default_thread();
}

}  // namespace twinblk
