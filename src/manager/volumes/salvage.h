#pragma once

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// True if the current root of `volume_id` names a checkpoint, commit record or summary that is
// lost, and the remaining map has the snapshot. False if that is unknown.
Future<bool> check_snapshot_survives_lost_map(Operation& operation, std::uint64_t volume_id,
                                              std::uint64_t snapshot_id);

// Creates the target as a clone of a snapshot of the source's destaged sequence. Unreadable blocks
// become zeroes, and the target's record lists them.
Future<Result<admin::v1::Volume>> try_salvage_volume(
    Operation& operation, const admin::v1::SalvageVolumeRequest& request);

}  // namespace twinblk
