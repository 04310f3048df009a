#pragma once

#include <sys/types.h>

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "app/daemon/node_device.h"

namespace twinblk {

// Opens the drives that a running storage node's configuration file has gained. Thread-safe.
class AddedDrives {
 public:
  struct Drive {
    ShardedNodeConfig config;         // As reloaded, with this drive first.
    std::vector<NodeDevice> devices;  // Only this drive.
  };

  // Call it before the process starts a thread.
  static void block_reload_signal();

  // `devices` are those of config.node.drives.
  AddedDrives(StorageConfig config, std::uint32_t shard_count,
              const std::vector<NodeDevice>& devices);

  // After each SIGHUP, opens every configured drive whose file is not open yet. It never returns.
  void reload_on_signals();
  std::optional<Drive> take_drive(std::uint32_t shard_index);
  // Returns the paths of all drives in the file, once for each shard after a reload.
  std::optional<std::set<std::string>> take_configured_paths(std::uint32_t shard_index);

 private:
  Status reload_drives();
  Status open_drive(ShardedNodeConfig config, std::uint32_t shard_index);

  StorageConfig config_;
  std::uint32_t shard_count_;
  std::mutex mutex_;
  // A replacement may have the path of its predecessor, so a file is known by its inode.
  std::set<std::pair<dev_t, ino_t>> open_files_;
  std::map<std::uint32_t, std::deque<Drive>> drives_by_shard_;
  std::map<std::uint32_t, std::optional<std::set<std::string>>> paths_by_shard_;
};

}  // namespace twinblk
