#pragma once

#include <memory>
#include <set>

#include "backend/api/exclusion_checker.h"
#include "backend/api/server_context.h"
#include "backend/volume/deletion_evidence.h"

namespace twinblk::stripe {

// Periodically deletes the units of the shard's drives that positive evidence excludes (B7), until
// it is destroyed. Destroy its users first.
std::unique_ptr<ExclusionChecker> start_sweep_service(ServerContext& context);

// Follows a root's pointers.
class RootReader {
 public:
  virtual ~RootReader() = default;

  virtual Future<Result<DeletionEvidence>> load_evidence(proto::Root root) = 0;
  virtual Future<Result<std::set<StripeId>>> list_needed_stripes(proto::Root root) = 0;
};

// The same as above with another reader than a StripeClient.
std::unique_ptr<ExclusionChecker> start_sweep_service(ServerContext& context,
                                                      std::shared_ptr<RootReader> reader);

}  // namespace twinblk::stripe
