#pragma once

#include "host/state/lease_scope.h"
#include "mirror/copy_selection.h"

namespace twinblk {

// I7. Stores `range`, the fragment's last records, on two hosts: on its own copies if both answer,
// and otherwise on one of them and a third host. The result is for the fragment's record. It lists
// no copy if no host takes the records in time, since recovery never waits for space (I12).
// `reports` are from an inspection under this lease, and outlive the Future.
Future<proto::FragmentTail> replicate_tail(LeaseScope& scope, proto::Fragment fragment,
                                           SequenceRange range, CopySelection selection,
                                           const CopyReports& reports);

// Tries that again if the last fragment was sealed with one copy of its tail.
Future<std::optional<proto::FragmentTail>> replicate_sealed_tail(LeaseScope& scope,
                                                                 CopySelection selection);

}  // namespace twinblk
