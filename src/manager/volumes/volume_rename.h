#pragma once

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Moves `name_record` to `new_name`. Fails with kConflict if that exists or `record` has changed.
Future<Status> commit_rename(Operation& operation, proto::VolumeRecord& record,
                             proto::NameRecord name_record, std::string new_name);

Future<Result<admin::v1::Volume>> try_rename_volume(Operation& operation,
                                                    const admin::v1::RenameVolumeRequest& request);

}  // namespace twinblk
