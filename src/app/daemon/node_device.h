#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>

#include "app/daemon/config/config.h"
#include "app/daemon/device_labels.h"
#include "host/log/format/device_label.h"
#include "io/device/file_device.h"
#include "metadata/cluster_binding.h"

namespace twinblk {

// True for a path under /dev, except /dev/shm. A file there would hide a missing device in memory.
bool is_device_node_path(const std::filesystem::path& path);

// Fails if options.path is a regular file that is smaller than options.size_bytes.
Status check_file_size(const DeviceFileOptions& options);

// The labelled device of a host or storage process, divided among its shards. Thread-safe.
class NodeDevice {
 public:
  // After an I/O error or corruption, a cache device opens with the configured shard count and
  // fails every operation, because a host can serve without one. So does one of a stripe server's
  // drives. Any other error is returned.
  static Result<NodeDevice> open(const ShardedNodeConfig& config, DeviceRole role);

  std::uint32_t get_shard_count() const {
    return static_cast<std::uint32_t>(layout_.shards.size());
  }
  std::uint64_t get_size_bytes() const { return file_.is_ok() ? file_->get_size_bytes() : 0; }
  const Status& get_failure() const { return file_.get_status(); }
  std::uint64_t get_cluster_id() const { return layout_.cluster_id; }
  // Equal for two processes only if they lock the same file of one running kernel. Absent if the
  // device could not be opened.
  std::optional<std::uint64_t> get_lock_id() const { return lock_id_; }
  std::unique_ptr<Device> create_shard_device(UringEventLoop& loop,
                                              std::uint32_t shard_index) const;
  // See add_to_cluster_version(). Call it once, when the device is known to be this node's.
  void join_cluster_version() const;
  // For a drive that is added to a running node. It blocks.
  Status store_cluster_version() const;
  // Call it once for each shard. Returns null for a failed device.
  std::unique_ptr<ClusterBinding> create_cluster_binding(UringEventLoop& loop) const;

 private:
  NodeDevice(Result<DeviceFile> file, DeviceLayout layout, std::optional<std::uint64_t> lock_id,
             std::shared_ptr<OpenDeviceLabel> label = nullptr)
      : file_(std::move(file)),
        layout_(std::move(layout)),
        lock_id_(lock_id),
        label_(std::move(label)),
        unconfirmed_shard_count_(std::make_unique<std::atomic<std::uint32_t>>(get_shard_count())) {}

  Result<DeviceFile> file_;
  DeviceLayout layout_;
  std::optional<std::uint64_t> lock_id_;
  std::shared_ptr<OpenDeviceLabel> label_;  // Null for a failed device.
  std::unique_ptr<std::atomic<std::uint32_t>> unconfirmed_shard_count_;
};

}  // namespace twinblk
