#pragma once

#include <vector>

#include "base/future.h"
#include "base/types.h"
#include "proto/restore.pb.h"

namespace twinblk {

// The positions of confirmed commands on a storage shard's drives. They show a rollback of etcd
// that has taken the state directories with it (I21).
class DrivePositionStore {
 public:
  using State = proto::UpdateReplicaResponse::DriveState;

  virtual ~DrivePositionStore() = default;

  // The latest position of each generation, in ascending order.
  virtual std::vector<proto::MetadataPosition> list_positions() const = 0;
  // Completes when one drive has `position` or a later one, or after `timeout`. The writes to the
  // other drives continue.
  virtual Future<State> store_position(proto::MetadataPosition position, Duration timeout) = 0;
};

}  // namespace twinblk
