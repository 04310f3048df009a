#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "backend/conversion/chunk_format.h"
#include "io/device/device.h"

namespace twinblk::conversion {

// The changes of a chunk store since its last checkpoint.
struct JournalChanges {
  struct TableChanges {
    bool is_new = false;                 // The stored table is obsolete.
    std::vector<JournaledBlock> blocks;  // Oldest first.
  };

  std::uint64_t last_sequence = 0;
  bool has_lost_entries = false;                 // Damage ends the journal, not a crash.
  std::map<std::uint32_t, ChunkRecord> records;  // By record index.
  std::map<std::uint32_t, TableChanges> tables;  // By table index.
  // For each page that the last entry may not have overwritten yet, the page that has its copy.
  std::map<std::uint64_t, std::uint64_t> buffered_pages;
};

// It writes nothing. `device` outlives the Future.
Future<Result<JournalChanges>> read_journal(Device& device, Superblock superblock,
                                            RegionLayout layout);

}  // namespace twinblk::conversion
