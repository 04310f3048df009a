#pragma once

#include <memory>

#include "backend/api/committing_volume.h"
#include "backend/client/stripe_client.h"
#include "backend/conversion/legacy_client.h"
#include "backend/volume/stripe_volume.h"
#include "metadata/lease/capability_fetcher.h"

namespace twinblk::stripe {

// What the volumes of one thread share. It outlives them.
struct HostClients {
  EventLoop& loop;
  RpcClient& rpc_client;
  CapabilityFetcher& capability_fetcher;
  GroupDirectory& groups;
  StripeClient& stripe_client;
  conversion::LegacyClient& legacy_client;
};

// Combines one lease's stripe store, root register and map.
std::unique_ptr<CommittingVolume> create_held_volume(HostClients clients, GroupId root_group_id,
                                                     VolumeOptions options);

}  // namespace twinblk::stripe
