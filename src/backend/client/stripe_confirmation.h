#pragma once

#include "backend/client/client_context.h"

namespace twinblk::stripe {

// See StripeStore::confirm_stripe().
Future<Status> confirm_stripe_units(StripeClientContext& client, StripePointer stripe);

}  // namespace twinblk::stripe
