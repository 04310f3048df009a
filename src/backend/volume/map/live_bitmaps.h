#pragma once

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Sets the live pages of the checkpoint's stripes, before the first checkpoint or collection.
//
// If a bitmap page is lost, it rebuilds the bitmaps from the leaves. If a leaf is unreadable too, a
// stripe with a page that only such a leaf could refer to is not collected, and each later holder
// repeats the rebuild.
Future<Status> load_live_bitmaps(VolumeContext& context);

}  // namespace twinblk::stripe
