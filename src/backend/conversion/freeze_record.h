#pragma once

// Decides from the released placement map which frozen replicas count. It performs no I/O.

#include <cstdint>
#include <set>
#include <string>

#include "base/status.h"
#include "proto/conversion.pb.h"

namespace twinblk::conversion {

// The etcd keys of the released map and of the proto::FreezeRecord.
inline constexpr const char* kChunkPlacementKey = "placement/map";
inline constexpr const char* kFreezeRecordKey = "conversion/freeze";
// Released managers refuse a map with this version, so they can no longer change it.
inline constexpr std::uint32_t kFrozenPlacementVersion = 2;

// The other functions require a map that it has returned.
Result<proto::ChunkPlacement> parse_chunk_placement(const std::string& value);

// `is_restored` is true if the map may be older than the devices.
proto::FreezeRecord create_freeze_record(const proto::ChunkPlacement& map, bool is_restored);

// The nodes of the in-sync replicas.
std::set<std::string> list_in_sync_nodes(const proto::ChunkPlacement& map);

// Clears awaits_listed_device where every such device belongs to one of `removed_nodes`. Returns
// true if that changes `record`.
bool give_up_listed_devices(const proto::ChunkPlacement& map,
                            const std::set<std::string>& removed_nodes,
                            proto::FreezeRecord& record);
// The record for readers. A group that awaits a listed device has no complete variant in it, since
// its only replica may be an evicted one.
proto::FreezeRecord make_reader_record(proto::FreezeRecord record);

// Adds the replicas in the full inventory of record.sources(source_index).
void add_inventory(const proto::ChunkPlacement& map, int source_index,
                   const proto::FrozenInventory& inventory, proto::FreezeRecord& record);

}  // namespace twinblk::conversion
