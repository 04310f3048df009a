#pragma once

// What managers and hosts both derive from the record of a snapshot's export.

#include <cstdint>
#include <string>

#include "proto/snapshot_records.pb.h"

namespace twinblk {

// VOLUME@SNAPSHOT, as of the export's creation. A transfer has @SNAPSHOT_ID.
inline std::string get_export_name(const proto::SnapshotExportRecord& record) {
  if (record.is_transfer()) {
    return "@" + std::to_string(record.snapshot().id());
  }
  return record.volume_name() + "@" + record.snapshot().name();
}

inline std::uint32_t get_export_shard_index(const proto::SnapshotExportRecord& record,
                                            std::uint32_t shard_count) {
  return static_cast<std::uint32_t>(record.id() % shard_count);
}

}  // namespace twinblk
