#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

#include "backend/api/read_only_volume.h"
#include "proto/stripe_root.pb.h"

namespace twinblk {

// A clone has at most this many ancestors. A salvage that exceeds it flattens its target.
inline constexpr std::size_t kMaxParentCount = 16;

// Denotes no snapshot, but all that a damaged map still locates of the volume's committed contents.
inline constexpr std::uint64_t kRemainingStateId = UINT64_MAX;

struct SnapshotAddress {
  VolumeId volume_id{};
  std::uint64_t root_group_id = 0;
  std::uint64_t snapshot_id = 0;

  auto operator<=>(const SnapshotAddress&) const = default;
};

inline SnapshotAddress decode_snapshot_address(const proto::ParentSnapshot& parent) {
  return {VolumeId{parent.volume_id()}, parent.root_group_id(), parent.snapshot_id()};
}

// Immutable contents that are read through a stack of layers: a snapshot's own blocks, its volume's
// legacy layer, and then the same for each ancestor. It fences none of them (B10).
//
// A block that no layer has is `is_unwritten`. Operations fail with kNotFound if a root lacks a
// snapshot that the reloaded chain still needs.
class LayeredVolume : public ReadOnlyVolume {
 public:
  // Obtains new read capabilities for the whole chain, after which reads need no manager. They last
  // while one of the host's present volumes that use the chain keeps its lease, so call it for each
  // new lease. Without a call, the first read does the same.
  virtual Future<Status> renew_access() = 0;
  // Returns the sorted parts of `range` that differ from another snapshot of the same volume.
  virtual Future<Result<std::vector<BlockRange>>> find_changed_ranges(
      std::uint64_t other_snapshot_id, BlockRange range) = 0;
  // Returns false if no root of the chain has ever marked a block as lost.
  virtual Future<Result<bool>> check_for_lost_blocks() {
    return Future<Result<bool>>::make_ready(false);
  }
};

}  // namespace twinblk
