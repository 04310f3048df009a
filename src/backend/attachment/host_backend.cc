#include "backend/attachment/host_backend.h"

#include <optional>
#include <utility>

#include "backend/attachment/held_volume.h"
#include "metadata/lease/capability_fetcher.h"
#include "metadata/placement/group_cache.h"

namespace twinblk {
namespace {

class UnsupportedSnapshot final : public LayeredVolume {
 public:
  Future<Status> renew_access() override { co_return error_; }
  Future<Result<std::vector<Extent>>> read(BlockRange /*range*/) override { co_return error_; }
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange /*range*/) override {
    co_return error_;
  }
  void set_rate(const VolumeRate& /*rate*/) override {}

 private:
  Status error_{ErrorCode::kUnsupported, "reading a snapshot is not implemented"};
};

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
    if (!groups_) {
      groups_ = stripe::create_group_directory(loop_, rpc_client_, manager_client_);
      stripe_client_.emplace(loop_, rpc_client_, *groups_);
      map_memory_ = stripe::create_map_memory(stripe_options_.map_memory_bytes);
    }
    return stripe::create_held_volume(
        {loop_, rpc_client_, capability_fetcher_, *groups_, *stripe_client_},
        stripe::GroupId{root_group_id},
        {.volume_id = volume_id,
         .epoch = epoch,
         .memory = map_memory_,
         .stripe_data_page_count = stripe_options_.stripe_data_page_count});
  }

  std::unique_ptr<LayeredVolume> open_snapshot(SnapshotAddress /*snapshot*/) override {
    return std::make_unique<UnsupportedSnapshot>();
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<Network> network_;
  RpcClient rpc_client_;
  ManagerClient manager_client_;
  CapabilityFetcher capability_fetcher_;
  std::unique_ptr<Backend> chunk_backend_;
  StripeBackendOptions stripe_options_;
  // These exist from the first stripe volume on.
  std::unique_ptr<stripe::GroupDirectory> groups_;
  std::optional<stripe::StripeClient> stripe_client_;
  std::shared_ptr<stripe::MapMemory> map_memory_;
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
