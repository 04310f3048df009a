#pragma once

// Snapshot schedules. Every manager runs all of them without coordination: a snapshot's name
// follows from its interval, and creating or deleting a name twice changes nothing.

#include "manager/operation.h"

namespace twinblk {

Future<Result<admin::v1::SnapshotSchedule>> try_set_snapshot_schedule(
    Operation& operation, const admin::v1::SetSnapshotScheduleRequest& request);
Future<Result<admin::v1::DeleteSnapshotScheduleResponse>> try_delete_snapshot_schedule(
    Operation& operation, const admin::v1::DeleteSnapshotScheduleRequest& request);
Future<Result<admin::v1::ListSnapshotSchedulesResponse>> try_list_snapshot_schedules(
    Operation& operation, const admin::v1::ListSnapshotSchedulesRequest& request);

Future<> run_snapshot_schedules(AdminServices& services);

}  // namespace twinblk
