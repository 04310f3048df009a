#pragma once

// The rules of a replica's state for one volume (B4). They perform no I/O.

#include <cstddef>
#include <cstdint>
#include <limits>

#include "backend/api/types.h"
#include "base/status.h"
#include "proto/stripe_root.pb.h"
#include "proto/stripe_root_service.pb.h"

namespace twinblk::stripe {

inline constexpr std::size_t kMaxRootBytes = 8 * kKiB;

// A tombstone's fence. It is above every lease, so no root ever follows a tombstone, and one that
// any replica holds is evidence for deletions (B7).
inline constexpr Epoch kTombstoneEpoch{std::numeric_limits<std::uint64_t>::max()};
inline constexpr WriterId kTombstoneWriterId{1};

inline RootVersion get_root_version(const proto::RootSlot& slot) {
  return {Epoch{slot.root_epoch()}, slot.root_commit_number()};
}
inline bool has_root(const proto::RootSlot& slot) { return slot.root_commit_number() != 0; }
inline bool has_fence(const proto::RootSlot& slot, const proto::UpdateRootRequest& request) {
  return slot.fence_epoch() == request.lease_epoch() &&
         slot.fence_writer_id() == request.writer_id();
}

inline bool lacks_predecessor(const proto::RootSlot& slot,
                              const proto::UpdateRootRequest& request) {
  return get_root_version(slot) <
         RootVersion{Epoch{request.predecessor_epoch()}, request.predecessor_commit_number()};
}

// Fails with kCorruption.
Status validate_slot(const proto::RootSlot& slot);

// Keeps the higher fence and the higher root. Two writers' fences of one epoch cancel each other,
// so the order of merges does not matter.
void merge_slot(proto::RootSlot& slot, const proto::RootSlot& other);

// Changes nothing if another writer's fence has the same or a higher epoch, or if the slot lacks
// the predecessor. Fails with kInvalidArgument for a malformed request.
Status apply_update(proto::RootSlot& slot, const proto::UpdateRootRequest& request);

// Fails with kCorruption unless the slot holds a root of its volume and version, and with
// kUnsupported for another format version.
Result<proto::Root> decode_root(const proto::RootSlot& slot);

}  // namespace twinblk::stripe
