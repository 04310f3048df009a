#pragma once

#include <map>
#include <memory>

#include "backend/api/layered_volume.h"
#include "backend/client/stripe_client.h"
#include "backend/conversion/legacy_client.h"
#include "backend/volume/stripe_volume.h"
#include "metadata/lease/capability_fetcher.h"

namespace twinblk::stripe {

class SnapshotLayers;

// The references and the pointer outlive their SnapshotOpener.
struct SnapshotClients {
  EventLoop& loop;
  RpcClient& rpc_client;
  GroupDirectory& groups;
  StripeClient& stripe_client;
  conversion::LegacyClient& legacy_client;
  std::shared_ptr<MapMemory> memory;
  CapabilityFetcher* capability_fetcher = nullptr;  // Null on a manager, which needs none.
};

// One thread's open snapshots. Chains with a common ancestor share its map. It outlives its
// results.
class SnapshotOpener {
 public:
  explicit SnapshotOpener(SnapshotClients clients) : clients_(std::move(clients)) {}

  // As in HostBackend.
  std::unique_ptr<LayeredVolume> open_snapshot(SnapshotAddress address);

 private:
  friend SnapshotLayers;

  std::shared_ptr<SnapshotLayers> find_or_open_layers(SnapshotAddress address);

  SnapshotClients clients_;
  std::map<SnapshotAddress, std::weak_ptr<SnapshotLayers>> layers_;
};

}  // namespace twinblk::stripe
