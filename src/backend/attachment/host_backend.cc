#include "backend/attachment/host_backend.h"

#include <optional>
#include <utility>

#include "backend/attachment/held_volume.h"
#include "backend/layers/snapshot_opener.h"
#include "backend/volume/map/map_memory.h"
#include "metadata/lease/capability_fetcher.h"
#include "metadata/placement/group_cache.h"

namespace twinblk {
namespace {

class ConnectedBackend final : public HostBackend {
 public:
  ConnectedBackend(EventLoop& loop, std::shared_ptr<Network> network,
                   std::vector<Endpoint> managers, StripeBackendOptions stripe_options)
      : loop_(loop),
        network_(std::move(network)),
        rpc_client_(loop, *network_),
        manager_client_(loop, rpc_client_, std::move(managers)),
        capability_fetcher_(loop, rpc_client_, manager_client_),
        stripe_options_(stripe_options) {}

  void store_capability(const proto::SignedCapability& capability) override {
    rpc_client_.get_capabilities().store_capability(capability);
  }

  std::unique_ptr<CommittingVolume> open_stripe_volume(VolumeId volume_id, Epoch epoch,
                                                       std::uint64_t root_group_id,
                                                       ThreadHint /*hint*/) override {
    create_stripe_clients();
    return stripe::create_held_volume(
        {loop_, rpc_client_, capability_fetcher_, *groups_, *stripe_client_, *legacy_client_},
        stripe::GroupId{root_group_id},
        {.volume_id = volume_id,
         .epoch = epoch,
         .memory = map_memory_,
         .stripe_data_page_count = stripe_options_.stripe_data_page_count,
         .min_merged_block_count = stripe_options_.min_merged_block_count});
  }

  std::unique_ptr<LayeredVolume> open_snapshot(SnapshotAddress snapshot) override {
    create_stripe_clients();
    return snapshot_opener_->open_snapshot(snapshot);
  }

  std::unique_ptr<BackendVolume> open_legacy_layer(const proto::LegacyLayer& layer) override {
    create_stripe_clients();
    return legacy_client_->open_legacy_layer(layer);
  }

 private:
  void create_stripe_clients() {
    if (!groups_) {
      groups_ = stripe::create_group_directory(loop_, rpc_client_, manager_client_);
      stripe_client_.emplace(loop_, rpc_client_, *groups_);
      stripe_client_->enable_slice_scheduler();
      stripe_client_->set_link(stripe_options_.link);
      map_memory_ = std::make_shared<stripe::MapMemory>(stripe_options_.map_memory_bytes,
                                                        stripe_options_.max_leaf_cache_bytes);
      legacy_client_ = conversion::create_legacy_client(loop_, rpc_client_, manager_client_);
      snapshot_opener_.emplace(stripe::SnapshotClients{loop_, rpc_client_, *groups_,
                                                       *stripe_client_, *legacy_client_,
                                                       map_memory_, &capability_fetcher_});
    }
  }

  EventLoop& loop_;
  std::shared_ptr<Network> network_;
  RpcClient rpc_client_;
  ManagerClient manager_client_;
  CapabilityFetcher capability_fetcher_;
  StripeBackendOptions stripe_options_;
  // These exist from the first stripe volume on.
  std::unique_ptr<stripe::GroupDirectory> groups_;
  std::optional<stripe::StripeClient> stripe_client_;
  std::shared_ptr<stripe::MapMemory> map_memory_;
  std::unique_ptr<conversion::LegacyClient> legacy_client_;
  std::optional<stripe::SnapshotOpener> snapshot_opener_;
};

}  // namespace

std::shared_ptr<HostBackend> connect_to_backend(EventLoop& loop, std::shared_ptr<Network> network,
                                                std::vector<Endpoint> managers,
                                                StripeBackendOptions stripe_options) {
  return std::make_shared<ConnectedBackend>(loop, std::move(network), std::move(managers),
                                            stripe_options);
}

}  // namespace twinblk
