#pragma once

#include <memory>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"
#include "io/tls/tls_network.h"
#include "metadata/metadata_store.h"

namespace twinblk {

struct EtcdStoreOptions {
  // The client addresses. A member's certificate must have its name as a DNS alternative name.
  std::vector<Endpoint> members;
  TlsOptions tls;
  // Above it, old revisions are compacted. It is an eighth of etcd's quota, and several times the
  // records of the largest fleet.
  std::uint64_t max_used_bytes = 512 * kMiB;
};

// Returns a MetadataStore for use on the thread of `loop`, which outlives it. It connects on demand
// and moves to another member when one is dead, paused or has no leader.
Result<std::unique_ptr<MetadataStore>> create_etcd_store(UringEventLoop& loop,
                                                         const EtcdStoreOptions& options);

}  // namespace twinblk
