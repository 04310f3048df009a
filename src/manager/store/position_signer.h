#pragma once

#include <vector>

#include "io/net/network.h"
#include "proto/restore.pb.h"

namespace twinblk {

// Signs the positions that a manager sends, so that a node can prove a rollback but not invent one.
class PositionSigner {
 public:
  explicit PositionSigner(Network& network) : network_(network) {}

  // The result has no proof if the manager's key is unusable.
  proto::MetadataPosition sign_position(proto::MetadataPosition position);
  // Returns the positions in those proofs of `position` that a manager has signed.
  std::vector<proto::MetadataPosition> list_verified_positions(
      const proto::MetadataPosition& position);

 private:
  Network& network_;
  proto::PositionProof latest_proof_;
};

}  // namespace twinblk
