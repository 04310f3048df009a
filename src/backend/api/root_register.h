#pragma once

#include <functional>

#include "backend/api/types.h"
#include "base/future.h"
#include "base/status.h"
#include "proto/stripe_root.pb.h"

namespace twinblk::stripe {

inline constexpr std::uint32_t kRootFormatVersion = 1;

inline RootVersion get_root_version(const proto::Root& root) {
  return {Epoch{root.epoch()}, root.commit_number()};
}

// The bits of Root.required_features.
inline constexpr std::uint64_t kSnapshotFeature = 1;
inline constexpr std::uint64_t kLegacyLayerFeature = 2;
inline constexpr std::uint64_t kParentFeature = 4;
inline constexpr std::uint64_t kEncryptionFeature = 8;
inline constexpr std::uint64_t kLossFeature = 16;

// Each key takes about 95 bytes of a root, and may leave one undersized stripe.
inline constexpr int kMaxRootKeyCount = 64;

inline void set_required_features(proto::Root& root) {
  root.set_required_features(
      (root.closed_generation_count() > 0 ? kSnapshotFeature : 0) |
      (root.has_legacy_layer() ? kLegacyLayerFeature : 0) |
      (root.has_parent() ? kParentFeature : 0) | (root.keys().empty() ? 0 : kEncryptionFeature) |
      (root.has_lost_blocks() || root.has_inexact_bitmaps() ? kLossFeature : 0));
}

inline std::uint64_t get_layer_features(const proto::Root& root) {
  return root.required_features() & (kLegacyLayerFeature | kParentFeature);
}

// What a root must show to be current (B5).
struct RootRequirement {
  RootVersion anchor;
  Sequence trim_sequence{};  // The root's destaged sequence is at least this.
};

// A replica keeps a pin for this long after its latest renewal.
inline constexpr Duration kRootPinLifetime = std::chrono::seconds(4);

// What the reader of a snapshot asks for. Every root that has a snapshot gives it the same blocks.
struct SnapshotRootQuery {
  RootVersion known_version;
  // Otherwise any root above `known_version` will do, even one that only one replica has.
  bool needs_current_root = false;
  std::uint64_t pin_id = 0;  // If not zero, the result is pinned under this random id.
};

// One volume's root, used by one thread. Operations retry through node failures for as long as it
// takes. It outlives its Futures.
class RootRegister {
 public:
  virtual ~RootRegister() = default;

  // Stores the first root of a new volume, unless it has a root. `initial_root` may have lower
  // layers and sequences, but names no stripe.
  virtual Future<Status> create_root(proto::Root initial_root = {}) = 0;

  // Fences every in-sync replica with `epoch` and a new writer id, adopts the highest root, and
  // returns it once it is written back under that epoch and writer id (B4). Call it once.
  //
  // Fails with kFenced after another writer's fence of the same or a higher epoch. Fails with
  // kRefused, without writing back, if the root is missing or does not meet `requirement`.
  virtual Future<Result<proto::Root>> acquire_root(Epoch epoch, RootRequirement requirement) = 0;

  // Sets the epoch, the writer id and the next commit number of `root`, and returns it once it is
  // synced on every in-sync and joining replica. It waits while they all lack the previous root.
  // One call is outstanding at a time. It fails only with kFenced. After a failed or abandoned
  // call, the caller commits and deletes nothing more.
  virtual Future<Result<proto::Root>> commit_root(proto::Root root) = 0;

  // For the holder. Completes when no reader has pinned a root below its commit with `version`.
  virtual Future<> wait_for_readers(RootVersion /*version*/) { return Future<>::make_ready(); }
  // A result that is not above the known version is as from read_root(). It waits while the group
  // seems to be rolled back, and a drive with a newer root may return.
  virtual Future<Result<proto::Root>> read_snapshot_root(SnapshotRootQuery /*query*/) {
    return read_root();
  }
  // True if a member may still supply a newer root than the latest read_snapshot_root() has seen.
  virtual bool may_be_rolled_back() const { return false; }
  virtual Future<> renew_pin(std::uint64_t /*pin_id*/) { return Future<>::make_ready(); }

  // Each attempt to send a commit first awaits `check`, and fails with its error. Any drives may
  // have been rolled back, with stripes that no root names yet.
  virtual void set_commit_check(std::function<Future<Status>()> /*check*/) {}

  // Returns a root that is at least as new as every commit that completed before the call. It
  // fences nothing. Fails with kRefused if the root is missing.
  virtual Future<Result<proto::Root>> read_root() = 0;
};

}  // namespace twinblk::stripe
