#pragma once

#include "manager/operation.h"

namespace twinblk {

// Makes one attempt to store the volume's size in its root, where a salvage finds it if a restore
// has only an earlier record. It succeeds without that for a volume that cannot use its root, and
// if the volume's host has to confirm the command in place of the metadata replicas.
Future<Status> commit_size_to_root(Operation& operation, proto::VolumeRecord record);

}  // namespace twinblk
