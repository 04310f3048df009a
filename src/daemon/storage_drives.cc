#include "daemon/storage_drives.h"

#include <algorithm>
#include <set>

namespace twinblk {
namespace {

class CombinedBinding final : public ClusterBinding {
 public:
  explicit CombinedBinding(std::vector<std::unique_ptr<ClusterBinding>> bindings)
      : bindings_(std::move(bindings)) {}

  // The labelled drives agree, and the others are new.
  std::uint64_t get_cluster_id() const override {
    std::uint64_t cluster_id = 0;
    for (const std::unique_ptr<ClusterBinding>& binding : bindings_) {
      cluster_id = std::max(cluster_id, binding->get_cluster_id());
    }
    return cluster_id;
  }

  void confirm_cluster(std::uint64_t cluster_id) override {
    for (const std::unique_ptr<ClusterBinding>& binding : bindings_) {
      binding->confirm_cluster(cluster_id);
    }
  }

 private:
  std::vector<std::unique_ptr<ClusterBinding>> bindings_;
};

}  // namespace

Result<std::vector<NodeDevice>> open_storage_drives(const ShardedNodeConfig& config) {
  std::vector<NodeDevice> drives;
  std::set<std::uint64_t> cluster_ids;
  for (const DeviceFileOptions& options : config.drives) {
    ShardedNodeConfig drive_config = config;
    drive_config.device = options;
    drive_config.shard_count = 1;
    Result<NodeDevice> drive = NodeDevice::open(drive_config, DeviceRole::kStorage);
    RETURN_IF_ERROR(drive);
    if (drive->get_shard_count() != 1) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "device {} has the replicated backend's shard_count={}, which backend = "
                        "\"stripes\" cannot read; remove that setting, or use an empty device",
                        options.path.native(), drive->get_shard_count());
    }
    if (drive->get_cluster_id() != 0) {
      cluster_ids.insert(drive->get_cluster_id());
    }
    drives.push_back(*std::move(drive));
  }
  if (std::ranges::none_of(drives, &Status::is_ok, &NodeDevice::get_failure)) {
    return make_error(ErrorCode::kFailedPrecondition, "no drive works: {}",
                      drives.at(0).get_failure());
  }
  if (cluster_ids.size() > 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the drives belong to different clusters, with cluster_ids={:x}",
                      fmt::join(cluster_ids, ","));
  }
  return drives;
}

std::unique_ptr<ClusterBinding> combine_cluster_bindings(
    std::vector<std::unique_ptr<ClusterBinding>> bindings) {
  std::erase(bindings, nullptr);
  return std::make_unique<CombinedBinding>(std::move(bindings));
}

}  // namespace twinblk
