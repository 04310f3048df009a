#pragma once

#include "host/mirror/copy_selection.h"
#include "host/volume/lease_scope.h"

namespace twinblk {

// I7. Stores `range`, the fragment's last records, on two hosts: on its own copies if both answer,
// and otherwise on one of them and a third host. The result is for the fragment's record. A host
// that fails or is slow is added to `selection.avoided_hosts`. `reports` are from an inspection
// under this lease. The arguments outlive the Future.
Future<Result<proto::FragmentTail>> replicate_tail(LeaseScope& scope,
                                                   const proto::Fragment& fragment,
                                                   SequenceRange range, CopySelection& selection,
                                                   const CopyReports& reports);

// Describes the same records for a seal that does not wait for their second copy.
Future<Result<proto::FragmentTail>> make_pending_tail(LeaseScope& scope, SequenceRange range);

}  // namespace twinblk
