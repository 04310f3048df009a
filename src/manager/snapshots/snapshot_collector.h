#pragma once

// The background work that follows the snapshot commands, whichever manager ran them.

#include "manager/operation.h"

namespace twinblk {

// Deletes from the roots the deleted snapshots, the cuts of failed attempts and the references of
// ended exports, once no restore can undo their records. It also erases the records of deleted
// volumes' snapshots. It never completes.
Future<> collect_snapshots_continuously(AdminServices& services);

// Removes from a volume's record the pending snapshots that its root has. It is best effort.
Future<> prune_pending_snapshots(AdminServices& services, std::uint64_t volume_id);

}  // namespace twinblk
