#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "backend/volume/maintenance/destage_throttle.h"
#include "backend/volume/maintenance/garbage_budget.h"
#include "backend/volume/map/map_memory.h"
#include "backend/volume/map/map_tree.h"
#include "backend/volume/map/snapshot_catalog.h"
#include "backend/volume/map/stripe_table.h"
#include "backend/volume/stripe_volume.h"
#include "base/synchronization.h"

namespace twinblk::stripe {

class StripeBuffer;

// What the next holder would replay for one commit record.
struct ReplayedRecord {
  std::uint64_t number = 0;
  std::uint64_t entry_count = 0;  // Data pages and zero ranges.
  std::uint64_t zeroed_block_count = 0;
  std::vector<StoredStripe> record_stripes;  // They hold no data.
  bool may_remove_state = false;  // Of a snapshot, or the volume's by a revert or its deletion.
};

// Stripes that the root with `version` no longer needs.
struct RetiredStripes {
  RootVersion version;
  std::uint64_t min_read_generation = 0;  // Earlier reads may use them.
  std::vector<StripeDescriptor> stripes;
};

struct CommittedCheckpoint {
  RootVersion version;
  StripePointer pointer;
  std::vector<StoredStripe> stripes;      // Including the one at `pointer`.
  std::uint64_t min_read_generation = 0;  // Earlier reads may use stripes that it excludes.
};

// The state that the parts of one open volume share.
//
// A block's entry of a generation is in the first of these layers that has one: staged, sealed,
// committed, frozen, tree->deferred and the tree's leaves. One task alternates between checkpoints
// and collection, so `tree` is constant, and `frozen` empty, during a round of collection.
struct VolumeContext {
  VolumeContext(EventLoop& event_loop, StripeStore& stripe_store, RootRegister& volume_register,
                VolumeOptions volume_options, proto::Root acquired_root);

  VolumeContext(const VolumeContext&) = delete;
  VolumeContext& operator=(const VolumeContext&) = delete;

  // Fails with kFenced if one of `added_stripes` is gone. A new lease then writes it again.
  Future<Status> confirm_added_stripes();
  // Ends all commits and deletions.
  void record_failure(Status status);
  // Commits `next_root`, a modified copy of `root`. The caller holds commit_mutex. `new_stripes`
  // and `record_stripes` are all that `next_root` leads to, and no earlier root did (B5).
  Future<Status> publish_root(proto::Root next_root,
                              std::span<const StripeDescriptor> new_stripes = {},
                              std::span<const StoredStripe> record_stripes = {});
  // Schedules the deletion of stripes that `root` does not need, and that new reads do not use.
  void retire_stripes(const std::vector<Ordinal>& live_ordinals,
                      const std::vector<StoredStripe>& record_stripes);
  // Accounts for a record that `root` leads to. It has been applied to `committed`.
  void add_record(const LoadedCommitRecord& loaded);
  void set_catalog(std::shared_ptr<const proto::SnapshotCatalog> next_catalog);
  void update_memory_usage();

  std::uint64_t get_record_number() const { return checkpoint_record_number + records.size(); }
  std::uint64_t count_replayed_entries() const;
  std::size_t count_undersized_stripes() const;

  EventLoop& loop;
  StripeStore& store;
  RootRegister& root_register;
  const VolumeOptions options;

  Condition changed;  // Notified after each change that a wait depends on.
  MapMemory::Account memory;
  Status failure;
  Semaphore commit_mutex{1};
  proto::Root root;
  RootVersion anchor;
  // Of `root`. Both are null until the map is loaded.
  std::shared_ptr<const proto::SnapshotCatalog> catalog;
  std::shared_ptr<const GenerationSet> volume_generations;

  Overlay staged;
  Overlay sealed;  // The guest's commit in progress.
  Overlay committed;
  Overlay frozen;                       // The checkpoint in progress merges it.
  std::shared_ptr<const MapTree> tree;  // Null until the map is loaded.
  Status load_status;                   // Of the last attempt.
  StripeTable stripes;
  bool has_inexact_bitmaps = false;  // As in the root of the next checkpoint.
  absl::flat_hash_map<Ordinal, const StripeBuffer*> unwritten_stripes;

  std::uint64_t next_counter = 0;
  std::uint64_t next_ordinal;
  // For each uncommitted batch, a counter that none of its stripes is below.
  std::multiset<std::uint64_t> open_batch_counters;
  std::vector<StripePointer> added_stripes;  // By the root that is being committed.
  // Stripes of earlier writers or of failed attempts may exist that no watermark covers.
  bool has_uncovered_stripes = true;

  std::uint64_t checkpoint_record_number = 0;
  bool is_merging_leaves = false;
  bool has_written_checkpoint = false;  // Since the volume was opened.
  std::deque<ReplayedRecord> records;
  std::deque<CommittedCheckpoint> checkpoints;  // From the anchored one on.
  std::deque<RetiredStripes> retired;
  std::uint64_t read_generation = 0;
  std::map<std::uint64_t, std::uint32_t> read_counts;  // Of reads in progress, by generation.

  std::set<GroupId> closed_groups;
  // While a record is published: the last version that the overlay and the stripe table reflect.
  std::optional<RootVersion> applied_version;
  std::optional<BlockCipher> cipher;    // If present, relocation encrypts plaintext blocks.
  std::uint64_t guest_block_count = 0;  // Written since the volume was opened.
  GarbageBudget garbage{stripes.get_totals(), options.stripe_data_page_count};
  DestageThrottle destage_throttle{changed, store};
};

}  // namespace twinblk::stripe
