#pragma once

#include <memory>

#include "backend/api/backend.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"

namespace twinblk {

class CapabilityFetcher;
class ManagerClient;
class RpcClient;

struct BackendOptions {
  // A replica fetches a write's data from another one if that is at least this much. Less is not
  // worth a round trip between them, so the host sends it to each.
  std::uint64_t min_fetch_bytes = 64 * kKiB;
};

// Returns the client of the storage nodes. It needs a manager to open a volume and to learn of
// placement changes, but not to read or write while the replicas are healthy. It sends nothing
// before the first open_volume(). A host needs `capability_fetcher`. The arguments outlive the
// result.
std::unique_ptr<Backend> create_replicated_backend(EventLoop& loop, RpcClient& rpc_client,
                                                   ManagerClient& manager_client,
                                                   BackendOptions options = {},
                                                   CapabilityFetcher* capability_fetcher = nullptr);

}  // namespace twinblk
