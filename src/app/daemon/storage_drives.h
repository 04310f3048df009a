#pragma once

#include <memory>
#include <string>
#include <vector>

#include "app/daemon/node_device.h"
#include "backend/node/stripe_server.h"

namespace twinblk {

// A device is one drive, unless a released version has divided it among several shards.
struct DriveRegion {
  std::size_t device_index = 0;
  std::uint32_t region_index = 0;
};

// Fails if config.drives hold chunks of a released version that cannot be converted. It neither
// locks nor changes them, so that version may be running.
Status check_conversion(const ShardedNodeConfig& config);

// Opens config.drives, and calls check_conversion(). A drive that is missing or has failed opens as
// a failed device, unless no drive works. One that belongs to someone else is an error.
Result<std::vector<NodeDevice>> open_storage_drives(const ShardedNodeConfig& config);

std::vector<DriveRegion> list_drive_regions(const std::vector<NodeDevice>& drives);

// Returns a region of `drives`, for the thread of `loop`. Sparse files in one file system each
// report an equal part of its free space, so that the managers do not count it several times.
std::unique_ptr<Device> create_drive_device(UringEventLoop& loop, const ShardedNodeConfig& config,
                                            const std::vector<NodeDevice>& drives,
                                            DriveRegion region);

// What is unknown, as for a missing file, is empty.
stripe::DriveLocation locate_drive(const std::filesystem::path& path);

// Binds all of one shard's drives to their cluster. `bindings` may hold null.
std::unique_ptr<ClusterBinding> combine_cluster_bindings(
    std::vector<std::unique_ptr<ClusterBinding>> bindings);

}  // namespace twinblk
