#pragma once

// The attempts of the snapshot commands; see operation.h.

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

Future<Result<admin::v1::CreateSnapshotsResponse>> try_create_snapshots(
    Operation& operation, const admin::v1::CreateSnapshotsRequest& request);
Future<Result<admin::v1::ListSnapshotsResponse>> try_list_snapshots(
    Operation& operation, const admin::v1::ListSnapshotsRequest& request);
Future<Result<admin::v1::Snapshot>> try_show_snapshot(
    Operation& operation, const admin::v1::ShowSnapshotRequest& request);
Future<Result<admin::v1::DeleteSnapshotResponse>> try_delete_snapshot(
    Operation& operation, const admin::v1::DeleteSnapshotRequest& request);
Future<Result<admin::v1::AttachSnapshotResponse>> try_attach_snapshot(
    Operation& operation, const admin::v1::AttachSnapshotRequest& request);
Future<Result<admin::v1::DetachSnapshotResponse>> try_detach_snapshot(
    Operation& operation, const admin::v1::DetachSnapshotRequest& request);
Future<Result<admin::v1::DiffSnapshotResponse>> try_diff_snapshot(
    Operation& operation, const admin::v1::DiffSnapshotRequest& request);

}  // namespace twinblk
