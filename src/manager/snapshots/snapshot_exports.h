#pragma once

// The records of read-only exports. Each is a reference to its snapshot and to its base (B10).

#include <string>
#include <vector>

#include "manager/snapshots/snapshot_records.h"
#include "proto/snapshot.pb.h"

namespace twinblk {

// Each export's id has this bit, and no volume's.
inline constexpr std::uint64_t kExportIdFlag = std::uint64_t{1} << 63;

// I23: a reader capability depends on an export as on a volume, and its end raises this version.
inline constexpr std::uint64_t kActiveExportVersion = 1;

// What `host` must serve, as of the manager's watch.
std::vector<proto::SnapshotExportRecord> list_active_exports(const ManagerContext& context,
                                                             const std::string& host);

// The names of the exports of `host` whose own or volume's record is unreadable.
std::vector<std::string> list_unreadable_exports(const ManagerContext& context,
                                                 const std::string& host);

std::string make_ended_export_key(const proto::SnapshotExportRecord& record);
// Adds what ends the export if `record` is still current.
void add_export_end(proto::SnapshotExportRecord record, Transaction& transaction);
void add_export_references(
    const proto::SnapshotExportRecord& record,
    google::protobuf::RepeatedPtrField<proto::SnapshotReference>& references);

// Returns the record that `request` asks for, without an id.
Future<Result<proto::SnapshotExportRecord>> resolve_export_request(
    ManagerContext& context, const admin::v1::AttachSnapshotRequest& request);
// Returns once the host serves that export, and replaces `requested` with the stored record.
Future<Result<proto::SyncSnapshotExportsResponse>> start_snapshot_export(
    Operation& operation, proto::SnapshotExportRecord& requested);
Endpoint get_export_endpoint(const ManagerContext& context,
                             const proto::SnapshotExportRecord& record);

}  // namespace twinblk
