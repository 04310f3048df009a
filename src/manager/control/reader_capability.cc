#include "manager/control/reader_capability.h"

#include <algorithm>

#include "manager/control/access_version_index.h"
#include "manager/control/capability_issuer.h"
#include "manager/images/parent_chain.h"
#include "manager/snapshots/snapshot_exports.h"
#include "manager/snapshots/snapshot_records.h"
#include "metadata/lease/migration_transitions.h"
#include "metadata/snapshot_export.h"

namespace twinblk {
namespace {

// A mirror only answers requests, until it takes the lease.
bool may_use_volume(const proto::VolumeRecord& volume, const std::string& host) {
  const proto::Migration& migration = volume.migration();
  return volume.attachment().host() == host || volume.lease().host() == host ||
         (is_migration_open(migration) &&
          (migration.source() == host || migration.destination() == host));
}

proto::Capability::Dependent make_dependent(const proto::VolumeRecord& volume) {
  proto::Capability::Dependent dependent;
  dependent.set_object_id(volume.id());
  dependent.set_version(get_access_version(volume));
  return dependent;
}

}  // namespace

std::vector<proto::Capability::Dependent> find_reader_dependents(const ManagerContext& context,
                                                                 const std::string& host,
                                                                 std::uint64_t object_id) {
  const MetadataCache& cache = context.cache;
  std::vector<proto::Capability::Dependent> dependents;
  for (const std::uint64_t volume_id : cache.get_host_volume_ids(host)) {
    const proto::VolumeRecord& volume = *cache.find_volume(volume_id);
    if (may_use_volume(volume, host) &&
        std::ranges::count(list_ancestor_ids(cache, volume), object_id) > 0) {
      dependents.push_back(make_dependent(volume));
    }
  }
  for (const proto::SnapshotExportRecord& record : list_active_exports(context, host)) {
    const proto::VolumeRecord& volume = *cache.find_volume(record.snapshot().volume_id());
    if (volume.id() == object_id ||
        std::ranges::count(list_ancestor_ids(cache, volume), object_id) > 0) {
      proto::Capability::Dependent& dependent = dependents.emplace_back();
      dependent.set_object_id(record.id());
      dependent.set_version(kActiveExportVersion);
      dependent.set_unreadable_record_id(
          make_unreadable_export_id(make_snapshot_export_key(host, get_export_name(record))));
    }
  }
  return dependents;
}

}  // namespace twinblk
