#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "backend/volume/commit_log.h"
#include "backend/volume/deletion_queue.h"
#include "backend/volume/maintenance/destage_throttle.h"
#include "backend/volume/maintenance/garbage_budget.h"
#include "backend/volume/map/map_layers.h"
#include "backend/volume/map/map_memory.h"
#include "backend/volume/map/stripe_table.h"
#include "backend/volume/stripe_volume.h"
#include "base/synchronization.h"

namespace twinblk::stripe {

class StripeBuffer;

// The parts of one open volume, and the operations that change several of them together.
struct VolumeContext {
  VolumeContext(EventLoop& event_loop, StripeStore& stripe_store, RootRegister& volume_register,
                VolumeOptions volume_options, proto::Root acquired_root);

  VolumeContext(const VolumeContext&) = delete;
  VolumeContext& operator=(const VolumeContext&) = delete;

  // Schedules the deletion of stripes that the root does not need, and that new reads do not use.
  void retire_stripes(const std::vector<Ordinal>& live_ordinals,
                      const std::vector<StoredStripe>& record_stripes);
  // Accounts for a record that the root leads to. It has been applied to `map.committed`.
  void add_record(const LoadedCommitRecord& loaded);
  void update_memory_usage();
  std::size_t count_undersized_stripes() const;

  EventLoop& loop;
  StripeStore& store;
  RootRegister& root_register;
  const VolumeOptions options;
  Condition changed;  // Notified after each change that a wait depends on.
  MapMemory::Account memory;

  CommitLog commits;
  MapLayers map;
  StripeTable stripes;
  absl::flat_hash_map<Ordinal, const StripeBuffer*> unwritten_stripes;
  DeletionQueue deletions{changed};

  // What maintenance is asked to do, and how it is paced.
  std::uint64_t paid_iops = UINT32_MAX;
  std::set<GroupId> closed_groups;
  std::optional<BlockCipher> cipher;    // If present, relocation encrypts plaintext blocks.
  std::uint64_t guest_block_count = 0;  // Written since the volume was opened.
  bool has_written_checkpoint = false;  // Likewise.
  GarbageBudget garbage{stripes.get_totals(), options.stripe_data_page_count};
  DestageThrottle destage_throttle{changed, store};
};

}  // namespace twinblk::stripe
