#pragma once

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Loads, for a reader, what remains of a map that lacks its checkpoint, an index page, a commit
// record or a summary. The catalog then has only the snapshots whose reads are exact or fail, and
// one with kRemainingStateId, in which the blocks of a lost commit have their earlier contents.
Future<Status> load_damaged_map(VolumeContext& context);

}  // namespace twinblk::stripe
