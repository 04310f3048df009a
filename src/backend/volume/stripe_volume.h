#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "backend/api/backend.h"
#include "backend/api/root_register.h"
#include "backend/api/stripe_store.h"
#include "crypto/cipher.h"
#include "io/loop/event_loop.h"
#include "proto/snapshot.pb.h"

namespace twinblk::stripe {

// The memory that the volumes of one thread share for maps, overlays and stripe buffers.
class MapMemory;
std::shared_ptr<MapMemory> create_map_memory(std::uint64_t budget_bytes);

struct VolumeOptions {
  VolumeId volume_id{};
  Epoch epoch{};
  RootRequirement requirement;
  std::shared_ptr<MapMemory> memory;
  // Simulations lower it, to reach collection and checkpoints with little data.
  std::uint32_t stripe_data_page_count = 1024;
  // The period over which a volume counts as idle, and the longest delay of a checkpoint.
  Duration idle_interval = std::chrono::minutes(5);
  // A checkpoint writes no run for changes to at most `cheap_leaf_count` leaves, unless they have
  // fewer than `min_merged_block_count` blocks. Simulations change both, to reach runs with a small
  // map.
  std::uint64_t cheap_leaf_count = 128;
  std::uint64_t min_merged_block_count = 0;
};

// What a completed commit states.
struct CommitState {
  RootVersion version;
  Sequence destaged_sequence{};
  Sequence acknowledged_sequence{};
};

// A hash of every entry of a committed map: its address, generation, location and checksum.
struct MapDigest {
  RootVersion version;
  std::uint64_t value = 0;

  bool operator==(const MapDigest&) const = default;
};

struct VolumeUsage {
  // Of guest blocks. A block that was overwritten or discarded counts until the next merge of the
  // map's leaves.
  std::uint64_t live_bytes = 0;
  std::uint64_t stored_bytes = 0;  // Of all pages of the live stripes.
  std::uint64_t raw_bytes = 0;     // The same with parity and padding.
  std::uint64_t stripe_count = 0;
  // The part of live_bytes that only snapshots see, as of the last merge.
  std::uint64_t snapshot_bytes = 0;
  bool is_known = false;  // False until the map is loaded.
};

// A lease holder's access to a volume on the stripe backend, used by one thread. It checkpoints
// and collects garbage by itself. It outlives its Futures, and destruction at any moment is as safe
// as a crash. After kFenced, or an abandoned stage_extents() or commit_extents(), it commits
// nothing more.
class StripeVolume {
 public:
  virtual ~StripeVolume() = default;

  // Both reflect every completed stage_extents(). They wait while the map is being loaded. An
  // unreadable block or map page is an error, never zeroes (B5). After a failed load they fail, and
  // commits wait, until a later attempt succeeds.
  virtual Future<Result<std::vector<Extent>>> read(BlockRange range) = 0;
  virtual Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) = 0;

  // Adds sorted, disjoint extents to the commit that will end at `sequence`. Calls take effect in
  // call order, and several may be outstanding. It completes when reads see the extents and the
  // stripes in flight are within their limit. After a wrong range (kInvalidArgument), the call has
  // staged nothing. The store verifies the XXH3 checksums, and a wrong one ends all commits. Zeroes
  // are stored where they hide a lower layer of the root, and elsewhere become unwritten.
  virtual Future<Status> stage_extents(Sequence sequence, std::vector<Extent> extents) = 0;
  // Drops the extents that no commit_extents() has taken, and deletes their stripes.
  virtual Future<> discard_staged_extents() = 0;
  // Atomically publishes all staged extents as the volume's state at `destaged_sequence` (B3).
  // One call is outstanding at a time. Extents that are staged after the call belong to the next.
  //
  // `changes` apply after the extents, in the same commit. If they are rejected, get_failure()
  // stays a success, nothing is committed, and the extents stay staged.
  virtual Future<Result<CommitState>> commit_extents(Sequence destaged_sequence,
                                                     Sequence acknowledged_sequence,
                                                     proto::RootChanges changes) = 0;
  Future<Result<CommitState>> commit_extents(Sequence destaged_sequence,
                                             Sequence acknowledged_sequence) {
    return commit_extents(destaged_sequence, acknowledged_sequence, {});
  }
  // Commits `changes` alone, at any time: it publishes no staged extent and keeps both sequences.
  // Added snapshots and reverts are ordered with writes, so it rejects them (kInvalidArgument).
  virtual Future<Result<CommitState>> commit_changes(proto::RootChanges changes) = 0;

  // Changes only the root's acknowledged sequence, at any time. It keeps a higher one unless
  // `may_lower`, which requires that `sequence` is not below the destaged one. Abandoning it does
  // not stop it.
  virtual Future<Result<CommitState>> commit_acknowledged_sequence(Sequence sequence,
                                                                   bool may_lower) = 0;

  // Returns the sorted parts of `range` where the volume or a snapshot has no committed entry, and
  // so reads a lower layer. Flattening copies these, and needs no other record of its progress.
  virtual Future<Result<std::vector<BlockRange>>> find_inherited_ranges(BlockRange range) = 0;
  // Stores the inherited parts of the sorted, disjoint `extents` of the topmost lower layer below
  // every snapshot, in a commit of their own like commit_changes(). Unwritten extents are ignored.
  // Pass several stripes of data in each call. Abandoning either call does not stop its commit.
  virtual Future<Result<CommitState>> commit_base_extents(std::vector<Extent> extents) = 0;

  // As of the last completed commit. It waits and fails like read().
  virtual Future<Result<proto::SnapshotCatalog>> get_catalog() = 0;
  // A read's unwritten blocks belong to the lower layers of the root from before that read began.
  virtual const proto::Root& get_root() const = 0;

  virtual CommitState get_commit_state() const = 0;
  // Returns the error that has ended all commits, such as kFenced, or success.
  virtual Status get_failure() const = 0;
  // An error while the map is not loaded because a checkpoint, commit record or summary is lost.
  virtual Status get_map_status() const = 0;
  // Completes when a commit above `version` has, including one of collection or a checkpoint, when
  // get_failure() is an error, or when the code of get_map_status() changes.
  virtual Future<CommitState> wait_for_commit(RootVersion version) = 0;
  // States that `version` is stored outside the storage nodes, which allows deletions (B7).
  virtual void record_anchor(RootVersion version) = 0;

  // Collects down to the allowance of an idle volume. It completes when the removed stripes are
  // deleted and a root names an anchored checkpoint that covers every stripe so far. The caller
  // keeps anchoring commits meanwhile. Abandoning it is harmless.
  virtual Future<Status> collect_before_release() = 0;

  // Limits the map's runs to what the next holder can load at this rate.
  virtual void set_paid_iops(std::uint64_t paid_iops) = 0;
  // Rewrites the stripes of these groups in the background, unless the cluster is nearly full.
  virtual void set_closed_groups(std::set<GroupId> group_ids) = 0;
  // The same for the stripes without a key, whose blocks it encrypts. `key` is in the root.
  virtual void encrypt_plaintext_stripes(const VolumeKey& key) = 0;
  // Of those stripes. Nothing until the map is loaded.
  virtual std::optional<std::uint64_t> get_plaintext_bytes() const = 0;
  // True while that count and get_usage() do not reflect the root's commit yet.
  virtual bool is_applying_commit() const = 0;

  virtual VolumeUsage get_usage() const = 0;

  // For comparison with CheckReport::map_digest. It reads the whole map, and commits wait for it.
  virtual Future<Result<MapDigest>> compute_map_digest() = 0;
};

// Completes once the root is acquired, with the errors of RootRegister::acquire_root(). The map
// loads in the background. The references outlive the result.
Future<Result<std::unique_ptr<StripeVolume>>> open_stripe_volume(EventLoop& loop,
                                                                 StripeStore& store,
                                                                 RootRegister& root_register,
                                                                 VolumeOptions options);

}  // namespace twinblk::stripe
