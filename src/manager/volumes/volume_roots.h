#pragma once

// The first root of a volume on the stripe backend.

#include <memory>
#include <string>
#include <string_view>

#include "manager/operation.h"
#include "manager/placement/group_controller.h"
#include "metadata/manager_client.h"
#include "metadata/placement/group_cache.h"

namespace twinblk {

struct SnapshotAccess;

// While it exists, new volumes are on the stripe backend. The references outlive it.
class VolumeRoots {
 public:
  VolumeRoots(ManagerContext& context, stripe::GroupController& controller,
              ManagerClient& manager_client);
  VolumeRoots(const VolumeRoots&) = delete;
  VolumeRoots& operator=(const VolumeRoots&) = delete;
  ~VolumeRoots();

  stripe::GroupController& get_controller() { return controller_; }
  stripe::GroupDirectory& get_groups() { return *groups_; }
  SnapshotAccess& get_snapshot_access() { return *snapshot_access_; }

 private:
  ManagerContext& context_;
  stripe::GroupController& controller_;
  std::unique_ptr<stripe::GroupCache> groups_;
  std::unique_ptr<SnapshotAccess> snapshot_access_;
};

// Sets root_group_id in the record of a new volume, if the cluster has the stripe backend.
Status assign_root_group(Operation& operation, proto::VolumeRecord& record);
// The same with a group that has just answered, if any does. The managers notice a silent drive
// only after a second, and a stored record keeps its group.
Future<Status> assign_responsive_root_group(Operation& operation, proto::VolumeRecord& record);

// Creates the root of a stored volume whose record has no anchor yet, and stores the anchor. From
// then on a missing root is an error (B5). It also completes a clone. No volume is attached before
// it succeeds.
Future<Status> complete_root_creation(Operation& operation, proto::VolumeView& view);

}  // namespace twinblk
