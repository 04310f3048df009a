#pragma once

// The deletion of a volume, which its references delay (B10).

#include <cstdint>
#include <string>
#include <string_view>

#include "metadata/metadata_store.h"
#include "proto/metadata.pb.h"

namespace twinblk {

inline constexpr std::string_view kPendingTombstoneKeyPrefix = "pending_tombstones/";

std::string make_pending_tombstone_key(std::uint64_t volume_id);

// Adds what deletes `record`, if that still has its revision, except the removal of its name. A
// volume that may have references stays as a hidden record. The managers then delete its snapshots,
// commit its tombstone when no reference is left, and remove its reference from its parent.
// `generation` is that of the metadata.
void add_volume_deletion(proto::VolumeRecord record, std::uint64_t generation,
                         Transaction& transaction);

}  // namespace twinblk
