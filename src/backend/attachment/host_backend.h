#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "backend/api/committing_volume.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"

namespace twinblk {

namespace qos {
class LinkMonitor;
}

struct StripeBackendOptions {
  // For the maps, overlays and stripe buffers of this thread's volumes.
  std::uint64_t map_memory_bytes = kGiB;
  // Simulations lower it, to reach collection and checkpoints with little data.
  std::uint32_t stripe_data_page_count = 1024;
  // Limits the part of `map_memory_bytes` that caches the leaves of maps.
  std::uint64_t max_leaf_cache_bytes = UINT64_MAX;
  // As in VolumeOptions.
  std::uint64_t min_merged_block_count = 0;
  // The monitor of the backend's network, if it has one. It lives as long as that network.
  qos::LinkMonitor* link = nullptr;
};

// Returns one thread's client of the storage nodes, with RPC and manager clients of its own. It
// sends nothing before a volume is opened.
std::shared_ptr<HostBackend> connect_to_backend(EventLoop& loop, std::shared_ptr<Network> network,
                                                std::vector<Endpoint> managers,
                                                StripeBackendOptions stripe_options = {});

}  // namespace twinblk
