#pragma once

#include <chrono>
#include <cstdint>
#include <memory>

#include "base/future.h"
#include "base/status.h"
#include "base/types.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"
#include "metadata/shard_options.h"

namespace twinblk {

namespace proto {
class ShardStatus;
}

struct StorageOptions {
  ShardOptions shard;
  // Every stored block is read and verified once in this period.
  Duration scrub_interval = std::chrono::hours(7 * 24);
  // How often the managers are asked which volumes were deleted.
  Duration deletion_check_interval = std::chrono::seconds(10);
  // Memory for the cached block tables of chunks.
  std::uint64_t table_cache_bytes = 256 * kMiB;
  // Only tests without a complete manager clear it. No configuration key does.
  bool requires_capabilities = true;
};

// One thread's part of a storage node. It runs until it is destroyed. Destruction at any moment is
// as safe as a crash.
class StorageShard {
 public:
  virtual ~StorageShard() = default;

  virtual proto::ShardStatus create_status() = 0;
  // Completes with the cause when the shard has stopped answering for good, because another process
  // has the node's name (I25).
  virtual Future<Status> wait_for_rejection() = 0;
};

// Returns once the device is loaded and the shard listens; it registers in the background. `device`
// is this shard's only persistent state: a block device or a slice of a sparse file, at least
// 8 MiB. A device that starts with zeroes is formatted. The chunk size and the number of placement
// groups come from the managers (PlacementOptions). The arguments outlive the result.
Future<Result<std::unique_ptr<StorageShard>>> start_storage_shard(EventLoop& loop, Network& network,
                                                                  Device& device,
                                                                  StorageOptions options);

}  // namespace twinblk
