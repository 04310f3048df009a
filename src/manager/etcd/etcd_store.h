#pragma once

#include <chrono>
#include <memory>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"
#include "io/tls/tls_network.h"
#include "metadata/metadata_store.h"

namespace twinblk {

struct CompactionOptions {
  // Old revisions are compacted once etcd's data has grown by this much since the last compaction.
  std::uint64_t max_growth_bytes = 512 * kMiB;
  // A compaction retains the revisions of at least this time. A listing of all keys reads at one
  // revision, from which a watch then continues.
  Duration retention = std::chrono::minutes(2);
  Duration check_interval = std::chrono::seconds(5);
};

struct EtcdStoreOptions {
  // The client addresses. A member's certificate must have its name as a DNS alternative name.
  std::vector<Endpoint> members;
  TlsOptions tls;
  CompactionOptions compaction;
};

// Returns a MetadataStore for use on the thread of `loop`, which outlives it. It connects on demand
// and moves to another member when one is dead, paused or has no leader.
Result<std::unique_ptr<MetadataStore>> create_etcd_store(UringEventLoop& loop,
                                                         const EtcdStoreOptions& options);

}  // namespace twinblk
