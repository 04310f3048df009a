#include "manager/volumes/volume_host_call.h"

namespace twinblk {

Future<> wait_until_superseded(ManagerContext& context, proto::VolumeRecord volume,
                               Endpoint endpoint) {
  constexpr Duration kCachePollInterval = std::chrono::milliseconds(100);
  while (true) {
    co_await context.loop.sleep_for(kCachePollInterval);
    const proto::VolumeRecord* current = context.cache.find_volume(volume.id());
    const proto::NodeRecord* node = context.cache.find_node(endpoint.name);
    if (current == nullptr || node == nullptr || get_volume_endpoint(*node, volume) != endpoint ||
        current->attachment().generation() > volume.attachment().generation() ||
        (current->lease().epoch() > volume.lease().epoch() &&
         current->lease().host() != endpoint.name)) {
      co_return;
    }
  }
}

}  // namespace twinblk
