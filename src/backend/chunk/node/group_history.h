#pragma once

// Separates a group's data from before an accepted loss from the data written since. A device that
// returns may hold any version of the earlier data, so none of it may be served or copied.

#include <cstdint>

#include "backend/chunk/node/chunk_store.h"

namespace twinblk::storage {

// The PlacementGroup.loss_version that the device's records of the group belong to.
std::uint64_t get_stored_loss_version(const ChunkIndex& index, std::uint32_t group_index);

// Waits for the queued updates. Then erases the group's records and stores `loss_version`, unless
// that is stored already. The caller admits no write or copy until then. It may be cancelled and
// called again at any point. It fails with kRefused if the records are newer than `loss_version`.
Future<Status> adopt_loss_version(ChunkStore& store, std::uint32_t group_index,
                                  std::uint64_t loss_version);

}  // namespace twinblk::storage
