#include "backend/node/served_drive.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/probe.h"

namespace twinblk::stripe {

ServedDrive::ServedDrive(std::unique_ptr<DeviceStore> store) : store_(std::move(store)) {
  for (const auto& [key, value] : store_->get_records()) {
    if (proto::StripeGroup group; key.starts_with(kGroupRecordPrefix) &&
                                  group.ParseFromString(value) &&
                                  group.kind() == proto::StripeGroup::UNITS) {
      versions_[GroupId{group.id()}] = {group.version(), group.version()};
    }
  }
}

std::uint64_t ServedDrive::get_accepted_version(GroupId group_id) const {
  const auto versions = versions_.find(group_id);
  return versions == versions_.end() ? 0 : versions->second.accepted;
}

Future<Status> ServedDrive::persist_group(const proto::StripeGroup& group) {
  const GroupId group_id{group.id()};
  const std::uint64_t version = group.version();
  const std::string record =
      versions_[group_id].persisted < version ? group.SerializeAsString() : "";
  while (!record.empty() && versions_[group_id].persisted < version) {
    if (versions_[group_id].accepted >= version) {
      co_await operation_completed_.wait();
      continue;
    }
    versions_[group_id].accepted = version;
    DriveStore::RecordUpdates updates{{make_group_record_key(group_id), record}};
    const Status status = co_await store_->write_records(std::move(updates));
    GroupVersions& versions = versions_[group_id];
    operation_completed_.notify_all();
    if (!status.is_ok()) {
      versions.accepted = versions.persisted;
      co_return status;
    }
    versions.persisted = std::max(versions.persisted, version);
  }
  co_return Status();
}

Future<> ServedDrive::persist_changed_groups(const GroupDirectory& groups) {
  const std::vector<GroupId> listed_ids = groups.list_groups_of_drive(store_->get_drive_id());
  const std::set<GroupId> listed(listed_ids.begin(), listed_ids.end());
  std::set<GroupId> group_ids = listed;
  for (const auto& [group_id, versions] : versions_) {
    group_ids.insert(group_id);
  }
  std::vector<Future<Status>> writes;
  for (const GroupId group_id : group_ids) {
    const proto::StripeGroup* group = groups.find_group(group_id);
    if (group == nullptr || group->kind() != proto::StripeGroup::UNITS) {
      continue;
    }
    const auto write = write_versions_.lower_bound({group_id, 0});
    const GroupVersions versions = versions_[group_id];
    if (listed.contains(group_id) || store_->get_group_summaries().contains(group_id) ||
        (write != write_versions_.end() && write->first == group_id)) {
      writes.push_back(persist_group(*group));
    } else if (group->version() >= versions.accepted && versions.accepted == versions.persisted) {
      versions_.erase(group_id);
      writes.push_back(store_->write_records({{make_group_record_key(group_id), std::nullopt}}));
    }
  }
  // A failure shows in the drive's status, or as a version that lags.
  for (Future<Status>& write : writes) {
    co_await wait_for_any(write);
  }
}

Future<Status> ServedDrive::write_unit(const proto::StripeGroup& group, std::uint64_t group_version,
                                       UnitDescriptor unit, BufferList pages,
                                       BlockChecksums checksums, SpaceClass space_class,
                                       TimePoint deadline,
                                       std::optional<std::uint32_t> first_page) {
  const auto write = write_versions_.emplace(unit.group_id, group_version);
  const absl::Cleanup end_write = [this, write] {
    write_versions_.erase(write);
    operation_completed_.notify_all();
  };
  const Status status = co_await persist_group(group);
  CO_RETURN_IF_ERROR(status);
  if (first_page) {
    co_return co_await store_->write_unit_part(unit, *first_page, std::move(pages),
                                               std::move(checksums), space_class, deadline);
  }
  co_return co_await store_->write_unit(unit, std::move(pages), std::move(checksums), space_class,
                                        deadline);
}

Future<> ServedDrive::wait_for_older_writes(GroupId group_id, std::uint64_t group_version) {
  while (write_versions_.lower_bound({group_id, 0}) !=
         write_versions_.lower_bound({group_id, group_version})) {
    COUNT_PROBE("drive.listing_waited_for_older_write");
    co_await operation_completed_.wait();
  }
}

void ServedDrive::fill_status(proto::DriveStatus& status) const {
  store_->fill_status(status);
  status.set_read_bytes(read_bytes_);
  std::map<GroupId, proto::GroupStatus*> reports;
  for (proto::GroupStatus& report : *status.mutable_groups()) {
    reports[GroupId{report.group_id()}] = &report;
  }
  for (const auto& [group_id, versions] : versions_) {
    proto::GroupStatus& report =
        reports.contains(group_id) ? *reports[group_id] : *status.add_groups();
    report.set_group_id(to_integer(group_id));
    if (report.version() != versions.persisted) {
      report.set_version(versions.persisted);
      report.clear_is_caught_up();
      report.clear_lacks_only_lost_units();
    }
    for (const UnitDescriptor& unit : store_->list_group_units(group_id, {}, 1)) {
      report.set_stored_bytes(store_->get_group_summaries().at(group_id).stored_bytes);
      report.set_unit_index(unit.unit_index);
      report.set_unit_digest(store_->get_group_summaries().at(group_id).digest);
    }
  }
}

}  // namespace twinblk::stripe
