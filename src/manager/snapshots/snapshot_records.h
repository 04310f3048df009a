#pragma once

// The names, keys and lookup of snapshots; see docs/reference/formats/snapshots.md.

#include <cstdint>
#include <string>
#include <string_view>

#include "manager/operation.h"
#include "proto/snapshot_records.pb.h"

namespace twinblk {

inline constexpr std::string_view kSnapshotKeyPrefix = "snapshots/";

struct SnapshotName {
  std::string volume;
  std::string snapshot;
};

// Parses VOLUME@SNAPSHOT.
Result<SnapshotName> parse_snapshot_name(std::string_view name);
std::string make_snapshot_key(std::uint64_t volume_id, std::string_view snapshot_name);

// A linearizable read of a READY snapshot. Fails with kNotFound. `name` is VOLUME@SNAPSHOT.
//
// The root may still lack the snapshot: call change_root() with its sequence as
// min_destaged_sequence. A transaction that needs it to exist compares its key's revision.
Future<Result<proto::SnapshotRecord>> find_snapshot(ManagerContext& context, std::string name);

}  // namespace twinblk
