#pragma once

#include <grpcpp/client_context.h>

#include "proto/etcd.pb.h"

namespace twinblk {

// Makes a member without a leader fail the call at once, and end a watch that is in progress.
inline void require_leader(grpc::ClientContext& context) {
  context.AddMetadata("hasleader", "true");
}

// A linearizable read that returns only the revision. It succeeds only with a quorum.
inline etcdserverpb::RangeRequest make_quorum_probe() {
  etcdserverpb::RangeRequest request;
  request.set_key("quorum-probe");
  request.set_count_only(true);
  return request;
}

}  // namespace twinblk
