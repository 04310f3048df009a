#include "manager/images/snapshot_access.h"

#include "manager/volumes/volume_roots.h"

namespace twinblk {

SnapshotAccess::SnapshotAccess(ManagerContext& context, stripe::GroupDirectory& groups,
                               ManagerClient& manager_client)
    : stripe_client(context.loop, context.rpc_client, groups),
      legacy_client(
          conversion::create_legacy_client(context.loop, context.rpc_client, manager_client)),
      opener({context.loop, context.rpc_client, groups, stripe_client, *legacy_client, memory}) {}

std::unique_ptr<LayeredVolume> open_snapshot(ManagerContext& context, SnapshotAddress address) {
  return context.volume_roots->get_snapshot_access().opener.open_snapshot(address);
}

}  // namespace twinblk
