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
  // How long a write stays in the log to fill a stripe, or to be overwritten.
  Duration destage_delay = std::chrono::seconds(10);
  // It stays for up to this long while the volume writes at least once in each destage_delay, and
  // for a fifth of it if the volume is busy.
  Duration max_destage_delay = std::chrono::minutes(5);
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
