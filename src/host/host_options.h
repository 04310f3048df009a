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
  // The longest time that a write stays in the log to fill a stripe.
  Duration destage_delay = std::chrono::seconds(10);
  // Memory for recently written data, which spares destage and reads a device access.
  std::uint64_t recent_data_bytes = 128 * kMiB;
  // A guest request that takes longer is logged.
  Duration slow_request_threshold = std::chrono::seconds(1);
  // Called if a device that stalled while the shard started responds again.
  std::function<void()> on_device_recovery;
  // See RpcClient. It outlives the shard.
  Network* streaming_network = nullptr;
  JournalFile* usage_file = nullptr;  // See UsageJournal. It outlives the shard.
};

}  // namespace twinblk
