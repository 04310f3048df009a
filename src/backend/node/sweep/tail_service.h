#pragma once

#include "backend/api/server_context.h"
#include "backend/client/stripe_client.h"
#include "proto/control.pb.h"
#include "proto/stripe_unit.pb.h"

namespace twinblk::stripe {

// Serves ReadStripeTailRequest. The arguments outlive it, and the RPC server does not.
class TailService {
 public:
  TailService(ServerContext& context, StripeClient& client);

 private:
  using Reply = Result<Message<proto::EmptyResponse>>;

  Status check_stripe(DriveId drive_id, const StripePointer& stripe) const;
  Future<Reply> read_tail_pages(proto::ReadStripeTailRequest request);

  ServerContext& context_;
  StripeClient& client_;
};

}  // namespace twinblk::stripe
