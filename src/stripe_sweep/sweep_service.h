#pragma once

#include <functional>
#include <memory>

#include "stripe/exclusion_checker.h"
#include "stripe/server_context.h"
#include "stripe_volume/deletion_evidence.h"

namespace twinblk::stripe {

// Periodically deletes the units of the shard's drives that positive evidence excludes (B7), until
// it is destroyed. Destroy its users first.
std::unique_ptr<ExclusionChecker> start_sweep_service(ServerContext& context);

// The same with another reader of checkpoints than a StripeClient.
using EvidenceLoader = std::function<Future<Result<DeletionEvidence>>(proto::Root)>;
std::unique_ptr<ExclusionChecker> start_sweep_service(ServerContext& context,
                                                      EvidenceLoader load_evidence);

}  // namespace twinblk::stripe
