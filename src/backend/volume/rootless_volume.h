#pragma once

#include <memory>

#include "backend/api/backend.h"
#include "backend/volume/stripe_volume.h"

namespace twinblk::stripe {

// Opens, for a salvage, what the stripes locate of a volume whose root is lost. A block that they
// do not locate is `is_unwritten`, although a lost stripe or a lower layer may have had it. Returns
// null if no stripe is usable.
Future<Result<std::unique_ptr<BackendVolume>>> open_rootless_volume(
    EventLoop& loop, std::unique_ptr<StripeStore> store,
    std::unique_ptr<RootRegister> root_register, VolumeOptions options);

}  // namespace twinblk::stripe
