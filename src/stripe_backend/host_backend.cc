#include "stripe_backend/host_backend.h"

#include <optional>
#include <utility>

#include "metadata/capability_fetcher.h"

namespace twinblk {
namespace {

class ConnectedBackend final : public HostBackend {
 public:
  ConnectedBackend(EventLoop& loop, std::shared_ptr<Network> network,
                   std::vector<Endpoint> managers, BackendOptions chunk_options,
                   StripeBackendOptions stripe_options)
      : loop_(loop),
        network_(std::move(network)),
        rpc_client_(loop, *network_),
        manager_client_(loop, rpc_client_, std::move(managers)),
        capability_fetcher_(loop, rpc_client_, manager_client_),
        chunk_backend_(create_replicated_backend(loop, rpc_client_, manager_client_, chunk_options,
                                                 &capability_fetcher_)),
        stripe_options_(stripe_options) {}

  Future<std::unique_ptr<BackendVolume>> open_volume(VolumeId volume_id, Epoch epoch) override {
    return chunk_backend_->open_volume(volume_id, epoch);
  }

  std::unique_ptr<CommittingVolume> open_stripe_volume(VolumeId volume_id, Epoch epoch,
                                                       std::uint64_t root_group_id) override {
    CHECK(false, "volume_id={} epoch={}: no manager assigns root_group_id={} yet", volume_id, epoch,
          root_group_id);
    return nullptr;
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<Network> network_;
  RpcClient rpc_client_;
  ManagerClient manager_client_;
  CapabilityFetcher capability_fetcher_;
  std::unique_ptr<Backend> chunk_backend_;
  StripeBackendOptions stripe_options_;
};

}  // namespace

std::shared_ptr<HostBackend> connect_to_backend(EventLoop& loop, std::shared_ptr<Network> network,
                                                std::vector<Endpoint> managers,
                                                BackendOptions chunk_options,
                                                StripeBackendOptions stripe_options) {
  return std::make_shared<ConnectedBackend>(loop, std::move(network), std::move(managers),
                                            chunk_options, stripe_options);
}

}  // namespace twinblk
