#pragma once

#include <memory>
#include <vector>

#include "backend/client/client_context.h"

namespace twinblk::stripe {

// Implements StripeStore::write_stripe().
Future<Result<StoredStripe>> write_stripe_units(std::shared_ptr<StoreContext> store, StripeId id,
                                                std::vector<BlockData> pages,
                                                StripeWriteOptions options);

}  // namespace twinblk::stripe
