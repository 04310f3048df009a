#pragma once

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// True if the current root of `volume_id` names a checkpoint, commit record or summary that is
// lost.
Future<Result<bool>> check_volume_map_is_lost(Operation& operation, std::uint64_t volume_id);

// Creates the target as a clone of a snapshot of the source's destaged sequence. Unreadable blocks
// become zeroes, and the target's record lists them.
Future<Result<admin::v1::Volume>> try_salvage_volume(
    Operation& operation, const admin::v1::SalvageVolumeRequest& request);

}  // namespace twinblk
