#pragma once

// A manager's own access to stripes.

#include <memory>

#include "backend/layers/snapshot_opener.h"
#include "manager/context.h"

namespace twinblk {

// The arguments outlive it.
struct SnapshotAccess {
  static constexpr std::uint64_t kMapMemoryBytes = 256 * kMiB;

  SnapshotAccess(ManagerContext& context, stripe::GroupDirectory& groups,
                 ManagerClient& manager_client);

  stripe::StripeClient stripe_client;
  std::unique_ptr<conversion::LegacyClient> legacy_client;
  std::shared_ptr<stripe::MapMemory> memory = stripe::create_map_memory(kMapMemoryBytes);
  stripe::SnapshotOpener opener;
};

// As HostBackend::open_snapshot(). Use the result only within an operation.
std::unique_ptr<LayeredVolume> open_snapshot(ManagerContext& context, SnapshotAddress address);

}  // namespace twinblk
