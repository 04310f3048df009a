#pragma once

#include <map>
#include <memory>
#include <set>

#include "backend/api/group_directory.h"
#include "backend/node/store/device_store.h"

namespace twinblk::stripe {

// One drive of a server shard, with the versions of its unit groups (I16). It outlives its Futures.
class ServedDrive {
 public:
  explicit ServedDrive(std::unique_ptr<DeviceStore> store);

  DeviceStore& get_store() const { return *store_; }
  // The newest version that is persisted or being persisted. Older writes are refused.
  std::uint64_t get_accepted_version(GroupId group_id) const;

  // Completes when `group` or a newer version of it is durable.
  Future<Status> persist_group(const proto::StripeGroup& group);
  // Persists the unit groups that list the drive or that it has stored, and forgets those that no
  // longer list it once it has none of their units.
  Future<> persist_changed_groups(const GroupDirectory& groups);

  // Persists `group`, and writes the unit as accepted under `group_version`. With `first_page`,
  // it writes a part; see DeviceStore::write_unit_part().
  Future<Status> write_unit(const proto::StripeGroup& group, std::uint64_t group_version,
                            UnitDescriptor unit, BufferList pages, BlockChecksums checksums,
                            SpaceClass space_class, TimePoint deadline,
                            std::optional<std::uint32_t> first_page = {});
  // Completes when no write under a version below `group_version` is in progress.
  Future<> wait_for_older_writes(GroupId group_id, std::uint64_t group_version);

  void record_host_read(std::uint64_t size_bytes) { read_bytes_ += size_bytes; }
  // Call it after the services have described the drive.
  void fill_status(proto::DriveStatus& status) const;

 private:
  struct GroupVersions {
    std::uint64_t accepted = 0;
    std::uint64_t persisted = 0;
  };

  std::unique_ptr<DeviceStore> store_;
  std::map<GroupId, GroupVersions> versions_;
  std::multiset<std::pair<GroupId, std::uint64_t>> write_versions_;
  Condition operation_completed_;
  std::uint64_t read_bytes_ = 0;
};

}  // namespace twinblk::stripe
