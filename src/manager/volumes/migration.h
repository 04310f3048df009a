#pragma once

// The commands of a live migration. The hosts perform the move; see docs/guide/migration.md.

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

Future<Result<admin::v1::AttachVolumeResponse>> try_migrate_volume(
    Operation& operation, const admin::v1::MigrateVolumeRequest& request);
Future<Result<admin::v1::Volume>> try_commit_migration(
    Operation& operation, const admin::v1::CommitMigrationRequest& request);
Future<Result<admin::v1::Volume>> try_abort_migration(
    Operation& operation, const admin::v1::AbortMigrationRequest& request);

}  // namespace twinblk
