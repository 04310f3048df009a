#include "manager/snapshots/snapshot_commands.h"

namespace twinblk {

Future<Result<admin::v1::CreateSnapshotsResponse>> try_create_snapshots(
    Operation&, const admin::v1::CreateSnapshotsRequest&) {
  co_return Status(ErrorCode::kUnsupported, "CreateSnapshots is not implemented");
}

Future<Result<admin::v1::ListSnapshotsResponse>> try_list_snapshots(
    Operation&, const admin::v1::ListSnapshotsRequest&) {
  co_return Status(ErrorCode::kUnsupported, "ListSnapshots is not implemented");
}

Future<Result<admin::v1::Snapshot>> try_show_snapshot(
    Operation&, const admin::v1::ShowSnapshotRequest&) {
  co_return Status(ErrorCode::kUnsupported, "ShowSnapshot is not implemented");
}

Future<Result<admin::v1::DeleteSnapshotResponse>> try_delete_snapshot(
    Operation&, const admin::v1::DeleteSnapshotRequest&) {
  co_return Status(ErrorCode::kUnsupported, "DeleteSnapshot is not implemented");
}

Future<Result<admin::v1::AttachSnapshotResponse>> try_attach_snapshot(
    Operation&, const admin::v1::AttachSnapshotRequest&) {
  co_return Status(ErrorCode::kUnsupported, "AttachSnapshot is not implemented");
}

Future<Result<admin::v1::DetachSnapshotResponse>> try_detach_snapshot(
    Operation&, const admin::v1::DetachSnapshotRequest&) {
  co_return Status(ErrorCode::kUnsupported, "DetachSnapshot is not implemented");
}

Future<Result<admin::v1::DiffSnapshotResponse>> try_diff_snapshot(
    Operation&, const admin::v1::DiffSnapshotRequest&) {
  co_return Status(ErrorCode::kUnsupported, "DiffSnapshot is not implemented");
}

}  // namespace twinblk
