#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/types.h"

namespace twinblk {

// The shard that serves a volume's guest.
struct VolumeShard {
  std::uint32_t index = 0;
  bool may_do_backend_work = false;
};

// Divides the open volumes of a host among its back threads by their paid rates. All shards share
// it, and may call it concurrently. A volume stays on its thread for as long as it is open.
class ThreadAssignment {
 public:
  static constexpr std::size_t kOwnShard = SIZE_MAX;

  // `thread_count` is at least 1.
  explicit ThreadAssignment(std::size_t thread_count) : thread_loads_(thread_count) {}

  // Returns the index of the volume's thread: the least loaded one, unless an earlier lease still
  // has the volume open. If that one is full and `shard` is less so, it returns kOwnShard. Each
  // call needs one of remove_volume().
  std::size_t add_volume(VolumeId volume_id, std::uint64_t paid_iops, VolumeShard shard = {});
  void remove_volume(VolumeId volume_id);
  // Requires an open volume. It affects only the volumes that are added later.
  void set_paid_iops(VolumeId volume_id, std::uint64_t paid_iops);

  // Returns the thread that has the pacer of `payer_id`. All payers without one, such
  // as the snapshot exports, use get_default_thread().
  std::size_t find_payer_thread(VolumeId payer_id) const;
  // The last one, which gets a volume only if all others have a higher load.
  std::size_t get_default_thread() const { return thread_loads_.size() - 1; }

 private:
  struct Entry {
    std::size_t thread_index = 0;
    std::uint32_t shard_index = 0;
    std::uint64_t load = 0;
    std::uint32_t open_count = 0;
  };

  struct ShardLoad {
    std::uint64_t guest_load = 0;    // Of all its volumes.
    std::uint64_t backend_load = 0;  // Of those with kOwnShard.
  };

  std::size_t choose_thread(VolumeShard shard);
  void set_load(Entry& entry, std::uint64_t load);

  mutable std::mutex mutex_;
  std::vector<std::uint64_t> thread_loads_;  // Its size is constant.
  absl::flat_hash_map<std::uint32_t, ShardLoad> shard_loads_;
  absl::flat_hash_map<VolumeId, Entry> volumes_;
};

}  // namespace twinblk
