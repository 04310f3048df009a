#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "backend/chunk/node/chunk_index.h"
#include "backend/chunk/node/metadata_journal.h"
#include "backend/chunk/node/table_cache.h"
#include "io/loop/event_loop.h"

namespace twinblk::storage {

// The metadata of a device that has a geometry.
struct StoreMetadata {
  StoreMetadata(Device& device, const Superblock& initial_superblock, const DeviceLayout& layout,
                std::uint64_t table_cache_bytes)
      : superblock(initial_superblock),
        index(superblock.format_id, superblock.geometry, layout),
        tables(device, superblock.geometry, layout, table_cache_bytes),
        journal(device, layout, superblock.replay_position) {}

  Superblock superblock;
  ChunkIndex index;
  TableCache tables;
  MetadataJournal journal;
  std::vector<std::uint32_t> invalid_record_indexes;
};

// Reads the superblock. A device that starts with zeroes gets one with a new format id and no
// geometry. Everything that an earlier process left unsynced is durable afterward.
Future<Result<Superblock>> open_device(EventLoop& loop, Device& device);

// Gives a device without a geometry that of `superblock`, and markers for `complete_groups`.
Future<Result<Superblock>> format_store(Device& device, Superblock superblock,
                                        std::vector<std::uint32_t> complete_groups);

// Reads the last checkpoint's records and replays the journal.
Future<Result<std::unique_ptr<StoreMetadata>>> load_store(Device& device, Superblock superblock,
                                                          std::uint64_t table_cache_bytes);

// Writes the changes up to the start of the journal's current half, and then the superblock. Later
// changes may be applied meanwhile. At most one call may be in progress.
Future<Status> write_checkpoint(Device& device, StoreMetadata& metadata);

}  // namespace twinblk::storage
