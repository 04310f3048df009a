#pragma once

#include <memory>

#include "backend/api/backend.h"
#include "metadata/manager_client.h"
#include "proto/stripe_root.pb.h"

namespace twinblk::conversion {

// One thread's reader of the frozen chunks. It sends nothing before a layer is opened.
class LegacyClient {
 public:
  virtual ~LegacyClient() = default;

  // Returns a read-only view of a frozen object, which reports unwritten and zeroed blocks exactly.
  // A host needs a capability for layer.object_id(), which is the id of the layer's volume. A read
  // fails with kNotFound if flattening has copied and freed one of its blocks; the caller then
  // reads the volume's own layer again, from its current root. The client outlives the result.
  virtual std::unique_ptr<BackendVolume> open_legacy_layer(const proto::LegacyLayer& layer) = 0;
};

// The arguments outlive the result.
std::unique_ptr<LegacyClient> create_legacy_client(EventLoop& loop, RpcClient& rpc_client,
                                                   ManagerClient& manager_client);

}  // namespace twinblk::conversion
