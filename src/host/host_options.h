#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include "base/types.h"
#include "io/net/network.h"
#include "metadata/shard_options.h"

namespace twinblk {

struct HostOptions {
  ShardOptions shard;
  // The share of the device for the host's own dirty data, and again for what it mirrors.
  double dirty_fraction = 0.2;
  // The longest time that a write stays in the log to be merged with later ones.
  Duration destage_delay = std::chrono::milliseconds(200);
  // The same on the stripe backend, where dirty data waits for a stripe to fill.
  Duration commit_delay = std::chrono::seconds(10);
  // The paid I/Os of a destage round that is not throttled. Simulations lower it, so that their
  // small volumes have several rounds in flight.
  std::uint64_t max_round_io_count = 1024;
  // Memory for recently written data, which spares destage and reads a device access.
  std::uint64_t recent_data_bytes = 128 * kMiB;
  // A guest request that takes longer is logged.
  Duration slow_request_threshold = std::chrono::seconds(1);
  // Called if a device that stalled while the shard started responds again.
  std::function<void()> on_device_recovery;
  // See RpcClient. It outlives the shard.
  Network* streaming_network = nullptr;
};

}  // namespace twinblk
