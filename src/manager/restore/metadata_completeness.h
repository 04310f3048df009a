#pragma once

// Whether the absence of a record shows that no such object exists.

#include "manager/context.h"

namespace twinblk {

// Fails with kFailedPrecondition, naming the cause and its remedy, while a volume or image may
// exist that the cache does not list: a record is unreadable, or a later restore may lift a
// refusal. Whatever deletes, converts or rotates on the evidence of all records must call it, after
// MetadataCache::synchronize().
Status require_complete_metadata(const ManagerContext& context);

}  // namespace twinblk
