#include "support/cluster/committed_reader.h"

#include "backend/root/root_client.h"
#include "backend/volume/block_reader.h"
#include "backend/volume/map_loader.h"
#include "metadata/placement/group_cache.h"

namespace twinblk {

CommittedReader::CommittedReader(EventLoop& loop, RpcClient& rpc_client,
                                 ManagerClient& manager_client)
    : loop_(loop),
      rpc_client_(rpc_client),
      groups_(stripe::create_group_directory(loop, rpc_client, manager_client)),
      stripe_client_(loop, rpc_client, *groups_),
      first_table_read_(groups_->read_current_groups()) {}

std::unique_ptr<stripe::RootRegister> CommittedReader::open_root(
    const proto::VolumeRecord& volume) {
  return stripe::create_root_register(loop_, rpc_client_, *groups_, VolumeId{volume.id()},
                                      stripe::GroupId{volume.root_group_id()});
}

Future<Result<std::vector<Extent>>> CommittedReader::read_blocks(proto::VolumeRecord volume,
                                                                 BlockRange range) {
  const std::unique_ptr<stripe::RootRegister> root_register = open_root(volume);
  const auto store = stripe_client_.open_store(VolumeId{volume.id()}, Epoch{0});
  const stripe::VolumeOptions options{.volume_id = VolumeId{volume.id()},
                                      .memory = stripe::create_map_memory(64 * kMiB)};
  Result<proto::Root> root = co_await root_register->read_root();
  while (true) {
    CO_RETURN_IF_ERROR(root);
    stripe::VolumeContext context(loop_, *store, *root_register, options, *root);
    stripe::BlockReader reader(context);
    const Future<> load = stripe::load_map(context);
    const stripe::ReadSource source{*store, context.map.volume_generations};
    Result<std::vector<Extent>> extents = co_await reader.read_blocks(range, source);
    if (!extents.is_ok()) {
      // The holder deletes the stripes that a later root does not need.
      root = co_await root_register->read_root();
    }
    if (root.is_ok() && stripe::get_root_version(*root) == context.commits.get_version()) {
      co_return std::move(extents);
    }
  }
}

}  // namespace twinblk
