#pragma once

#include <memory>

#include "host/recovery/refusal_tracker.h"
#include "host/recovery/root_acquisition.h"
#include "host/volume/dirty_index.h"
#include "host/volume/lease_scope.h"

namespace twinblk {

struct RecoveredLog {
  // Its last record is where the open fragment must be sealed. Until that is committed, its records
  // may be neither read nor destaged.
  DirtyIndex index;
  AcquiredRoot root;  // The index starts at its destaged sequence.
};

// Fences the previous holder, finds the end of the log, loads the index and waits until the
// previous read lease is over. Unless it waits for the root, it copies no dirty data except a short
// tail. It retries for as long as copies are missing, or as storage nodes that could show a
// rollback of both are silent. A fragment that it leaves open has every record on both copies.
Future<RecoveredLog> recover_log(LeaseScope& scope, RefusalTracker& refusal_tracker,
                                 VolumeStatistics& statistics, RootAcquisition& acquisition);

// Completes a log that a migration has handed over with the volume's root. It retries for as long
// as the root is refused.
Future<RecoveredLog> acquire_root_for_log(LeaseScope& scope, RefusalTracker& refusal_tracker,
                                          RootAcquisition& acquisition, DirtyIndex index);

}  // namespace twinblk
