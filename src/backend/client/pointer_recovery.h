#pragma once

#include "backend/api/stripe_store.h"
#include "backend/client/client_context.h"

namespace twinblk::stripe {

// Implements StripeStore::recover_pointer(). It reads at least one whole unit.
Future<Result<StoredStripe>> recover_stripe_pointer(StripeClientContext& client,
                                                    ListedStripe stripe);

}  // namespace twinblk::stripe
