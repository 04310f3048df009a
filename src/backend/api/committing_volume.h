#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "backend/api/backend.h"
#include "backend/api/layered_volume.h"
#include "base/root_version.h"
#include "crypto/cipher.h"
#include "proto/snapshot.pb.h"
#include "proto/stripe_root.pb.h"

namespace twinblk {

namespace proto {
class SignedCapability;
}

// What a volume's last completed commit states, and how much may be written on top of it.
struct RootState {
  RootVersion version;
  Sequence destaged_sequence{};
  // No intact log of the volume ends before this record.
  Sequence acknowledged_sequence{};
  // The dirty data that this host may admit for all of its volumes (B8).
  std::uint64_t host_share_bytes = 0;
  std::optional<proto::LegacyLayer> legacy_layer;
  std::optional<proto::ParentSnapshot> parent;
  std::optional<std::uint64_t> live_bytes;  // See VolumeUsage. Absent until the map is loaded.
  std::uint32_t key_id = 0;                 // Of new writes.
  bool is_space_exhausted = false;          // See StorePolicy::is_exhausted.
  Status map_status;  // kRefused while the map cannot be loaded. Reads fail, and commits wait.
  std::uint64_t size_bytes = 0;  // As in proto::Root.
  bool has_lost_blocks = false;  // See proto::Root.
};

struct ChangedRoot {
  RootState state;
  proto::SnapshotCatalog catalog;
};

// A lease holder's access to a volume on the stripe backend. Reads reflect a completed write() at
// once, but it is durable only after the next commit_writes().
//
// Every other method requires that acquire_root() has succeeded.
class CommittingVolume : public BackendVolume {
 public:
  // Fences the earlier holders and adopts their root (B4). Fails with kRefused if the root is
  // missing, or older than `anchor` or `trim_sequence` (B5); the call may then be repeated. Any
  // other error of this interface, except from a read, ends the holder's commits.
  virtual Future<Result<RootState>> acquire_root(RootVersion anchor, Sequence trim_sequence) = 0;

  // The following writes belong to a commit that ends at `sequence`. If it is called again before
  // that commit, the caller writes every block of the earlier writes again.
  virtual void begin_commit(Sequence sequence) = 0;
  // Drops the writes since the last commit, and frees their stripes. No write is outstanding.
  virtual Future<Status> discard_writes() = 0;
  // Atomically publishes the completed writes (B3), and then `changes`.
  virtual Future<Result<RootState>> commit_writes(Sequence acknowledged_sequence,
                                                  proto::RootChanges changes = {}) = 0;
  // Commits `changes` at any time, and publishes no write. Their snapshots come first, in a commit
  // of their own or, if there are uncommitted writes, in the next commit_writes(). They have no
  // revert. A rejection does not end the holder's commits.
  virtual Future<Result<ChangedRoot>> commit_changes(proto::RootChanges changes) = 0;
  // See StripeVolume.
  virtual Future<Status> commit_acknowledged_sequence(Sequence sequence, bool may_lower) = 0;
  // The revert takes the next sequence. It precedes every write of this holder.
  virtual Future<Result<RootState>> commit_revert(std::uint64_t snapshot_id) = 0;
  // See StripeVolume for these two.
  virtual Future<Result<std::vector<BlockRange>>> find_inherited_ranges(BlockRange range) = 0;
  virtual Future<Result<RootState>> commit_base_extents(std::vector<Extent> extents) = 0;
  // Starts StripeVolume::encrypt_plaintext_stripes(), which lasts as long as this object.
  virtual void encrypt_plaintext_stripes(const VolumeKey& key) = 0;
  // As StripeVolume::get_plaintext_bytes(). It reflects every completed commit_writes().
  virtual Future<std::optional<std::uint64_t>> count_plaintext_bytes() = 0;
  // Completes when the version, the free space or map_status differs from `known`. Collection
  // commits too.
  virtual Future<Result<RootState>> wait_for_change(RootState known) = 0;
  // States that `version` is stored with the volume's trim point, which allows deletions (B7).
  virtual void record_anchor(RootVersion version) = 0;
  // See StripeVolume. The caller keeps recording anchors.
  virtual Future<Status> collect_before_release() = 0;
};

// It only chooses a volume's thread; see VolumeThrottle::set_rate().
struct ThreadHint {
  std::uint64_t paid_iops = 0;
  bool has_parent = false;
};

// A host's only view of the storage nodes.
class HostBackend {
 public:
  virtual ~HostBackend() = default;

  // Passes on the capability that came with a lease, which saves that volume a manager call.
  virtual void store_capability(const proto::SignedCapability& capability) = 0;
  // Call at most once for each epoch. It sends nothing. The HostBackend outlives the result.
  virtual std::unique_ptr<CommittingVolume> open_stripe_volume(VolumeId volume_id, Epoch epoch,
                                                               std::uint64_t root_group_id,
                                                               ThreadHint hint) = 0;

  // Opens a snapshot with its whole chain. It sends nothing. The HostBackend outlives the result.
  virtual std::unique_ptr<LayeredVolume> open_snapshot(SnapshotAddress snapshot) = 0;
  // The same for a volume's legacy layer alone; see conversion::LegacyClient.
  virtual std::unique_ptr<BackendVolume> open_legacy_layer(const proto::LegacyLayer& layer) = 0;
};

}  // namespace twinblk
