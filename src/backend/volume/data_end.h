#pragma once

#include <cstdint>

#include "backend/volume/stripe_volume.h"

namespace twinblk::stripe {

// Returns the end of the last block that the volume has written or zeroed in its own layer as of
// `root`, or `min_block` if that is higher. It fences and writes nothing, and skips ranges whose
// map is lost. The references outlive the Future.
Future<Result<std::uint64_t>> find_data_end(EventLoop& loop, StripeStore& store,
                                            RootRegister& root_register, VolumeOptions options,
                                            proto::Root root, std::uint64_t min_block);

}  // namespace twinblk::stripe
