#include "metadata/placement/group_table.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>

namespace twinblk::stripe {
namespace {

using Member = proto::GroupMember;

constexpr std::uint32_t kMaxUnitCount = 32;
// A page ends at the first change of version after this many entries.
constexpr int kPageEntryCount = 4096;

template <typename Map, typename Key>
const std::vector<GroupId>& find_group_ids(const Map& map, const Key& key) {
  static const std::vector<GroupId> no_ids;
  const auto entry = map.find(key);
  return entry == map.end() ? no_ids : entry->second;
}

Status validate_unit_indexes(const proto::StripeGroup& group) {
  if (group.data_count() == 0 || group.data_count() > kMaxUnitCount ||
      group.parity_count() > kMaxUnitCount - group.data_count()) {
    return make_error(ErrorCode::kCorruption, "group_id={:x} has data_count={} and parity_count={}",
                      group.id(), group.data_count(), group.parity_count());
  }
  std::vector<int> active_counts(get_code(group).get_unit_count());
  for (const Member& member : group.members()) {
    if (member.unit_index() >= active_counts.size()) {
      return make_error(ErrorCode::kCorruption, "group_id={:x} has a member with unit_index={}",
                        group.id(), member.unit_index());
    }
    active_counts[member.unit_index()] += is_active_member(member) ? 1 : 0;
  }
  if (std::ranges::count(active_counts, 1) != std::ssize(active_counts)) {
    return make_error(ErrorCode::kCorruption,
                      "group_id={:x} has a unit_index without exactly one active member",
                      group.id());
  }
  return {};
}

}  // namespace

const Member* find_member(const proto::StripeGroup& group, DriveId drive_id) {
  const auto member = std::ranges::find(group.members(), to_integer(drive_id), &Member::drive_id);
  return member == group.members().end() ? nullptr : &*member;
}

std::uint64_t compute_entry_hash(const google::protobuf::MessageLite& entry) {
  const std::string bytes = entry.SerializeAsString();
  return bytes.empty() ? 0 : XXH3_64bits(bytes.data(), bytes.size());
}

Status validate_group(const proto::StripeGroup& group) {
  if (group.id() == 0 || group.version() == 0 ||
      (group.kind() != proto::StripeGroup::UNITS && group.kind() != proto::StripeGroup::ROOTS)) {
    return make_error(ErrorCode::kCorruption, "group_id={:x} has version={} and kind={}",
                      group.id(), group.version(), static_cast<int>(group.kind()));
  }
  absl::flat_hash_set<std::uint64_t> drive_ids;
  for (const Member& member : group.members()) {
    if (member.drive_id() == 0 || !drive_ids.insert(member.drive_id()).second ||
        member.state() == Member::UNSPECIFIED || !Member::State_IsValid(member.state())) {
      return make_error(ErrorCode::kCorruption,
                        "group_id={:x} has an invalid or repeated member with drive_id={:x}",
                        group.id(), member.drive_id());
    }
  }
  return group.kind() == proto::StripeGroup::UNITS ? validate_unit_indexes(group) : Status();
}

Status GroupTable::validate_update(const proto::GroupTableUpdate& update) const {
  if (update.header().format_version() != kGroupTableFormatVersion) {
    return make_error(ErrorCode::kCorruption, "the group table has format_version={}, expected {}",
                      update.header().format_version(), kGroupTableFormatVersion);
  }
  absl::flat_hash_set<std::uint64_t> drive_ids;
  for (const proto::Drive& drive : update.drives()) {
    if (drive.id() == 0) {
      return make_error(ErrorCode::kCorruption, "the group table has a drive with id=0");
    }
    drive_ids.insert(drive.id());
  }
  absl::flat_hash_map<std::uint64_t, const proto::StripeGroup*> first_entries;
  for (const proto::StripeGroup& group : update.groups()) {
    RETURN_IF_ERROR(validate_group(group));
    const proto::StripeGroup* known = find_group(GroupId{group.id()});
    known = first_entries.try_emplace(group.id(), known != nullptr ? known : &group).first->second;
    if (known->kind() != group.kind() || get_code(*known) != get_code(group)) {
      return make_error(ErrorCode::kCorruption, "group_id={:x} has changed its kind or code",
                        group.id());
    }
    for (const Member& member : group.members()) {
      if (!drive_ids.contains(member.drive_id()) && !drives_.contains(DriveId{member.drive_id()})) {
        return make_error(ErrorCode::kCorruption, "group_id={:x} has the unknown drive_id={:x}",
                          group.id(), member.drive_id());
      }
    }
  }
  return {};
}

Status GroupTable::apply_update(const proto::GroupTableUpdate& update) {
  if (update.header().version() <= get_version()) {
    return {};
  }
  RETURN_IF_ERROR(validate_update(update));
  header_ = update.header();
  for (const proto::Drive& drive : update.drives()) {
    store_drive(drive);
  }
  for (const proto::StripeGroup& group : update.groups()) {
    store_group(group);
  }
  if (!update.all_drive_ids().empty()) {
    erase_unlisted_drives(update);
  }
  return {};
}

void GroupTable::store_drive(const proto::Drive& drive) {
  proto::Drive& stored = drives_[DriveId{drive.id()}];
  changes_.erase({stored.version(), false, drive.id()});
  changes_.insert({drive.version(), false, drive.id()});
  digest_ += compute_entry_hash(drive) - compute_entry_hash(stored);
  stored = drive;
}

void GroupTable::store_group(const proto::StripeGroup& group) {
  const GroupId group_id{group.id()};
  proto::StripeGroup& stored = groups_[group_id];
  if (stored.version() >= group.version()) {
    return;
  }
  groups_by_id_[group_id] = &stored;
  if (stored.version() == 0 || stored.state() != group.state()) {
    std::vector<GroupId>& open_ids =
        group.kind() == proto::StripeGroup::ROOTS
            ? root_group_ids_
            : unit_group_ids_by_code_[{group.data_count(), group.parity_count()}];
    if (group.state() == proto::StripeGroup::OPEN) {
      open_ids.push_back(group_id);
    } else {
      std::erase(open_ids, group_id);
    }
    if (group.state() == proto::StripeGroup::CLOSED) {
      closed_group_ids_.insert(group_id);
    } else {
      closed_group_ids_.erase(group_id);
    }
  }
  for (const Member& member : stored.members()) {
    std::erase(group_ids_by_drive_[DriveId{member.drive_id()}], group_id);
  }
  for (const Member& member : group.members()) {
    group_ids_by_drive_[DriveId{member.drive_id()}].push_back(group_id);
  }
  changes_.erase({stored.version(), true, group.id()});
  changes_.insert({group.version(), true, group.id()});
  digest_ += compute_entry_hash(group) - compute_entry_hash(stored);
  stored = group;
}

void GroupTable::erase_unlisted_drives(const proto::GroupTableUpdate& update) {
  const absl::flat_hash_set<std::uint64_t> listed_ids(update.all_drive_ids().begin(),
                                                      update.all_drive_ids().end());
  std::erase_if(drives_, [&](const auto& entry) {
    const auto& [drive_id, drive] = entry;
    if (listed_ids.contains(drive.id()) || !list_groups_of_drive(drive_id).empty()) {
      return false;
    }
    changes_.erase({drive.version(), false, drive.id()});
    digest_ -= compute_entry_hash(drive);
    group_ids_by_drive_.erase(drive_id);
    return true;
  });
}

proto::GroupTableUpdate GroupTable::make_update(const proto::GetGroupTableRequest& request) const {
  proto::GroupTableUpdate update;
  *update.mutable_header() = header_;
  const std::uint64_t known_version =
      request.known_version() < header_.rebuild_version() ? 0 : request.known_version();
  std::uint64_t version = std::max(known_version, request.page_version());
  for (auto change = changes_.upper_bound({version, true, UINT64_MAX}); change != changes_.end();
       ++change) {
    if (change->version != version &&
        update.drives_size() + update.groups_size() >= kPageEntryCount) {
      update.set_page_version(version);
      return update;
    }
    version = change->version;
    if (change->is_group) {
      *update.add_groups() = groups_.at(GroupId{change->id});
    } else {
      *update.add_drives() = drives_.at(DriveId{change->id});
    }
  }
  if (known_version < header_.removal_version()) {
    for (const auto& [drive_id, drive] : drives_) {
      update.add_all_drive_ids(drive.id());
    }
  }
  return update;
}

ErasureCode GroupTable::get_usual_code() const {
  const ErasureCode code{header_.usual_data_count(), header_.usual_parity_count()};
  return list_unit_groups(code).empty() ? kReplicatedCode : code;
}

const proto::Drive* GroupTable::find_drive(DriveId drive_id) const {
  const auto entry = drives_.find(drive_id);
  return entry == drives_.end() ? nullptr : &entry->second;
}

const proto::StripeGroup* GroupTable::find_group(GroupId group_id) const {
  const auto entry = groups_by_id_.find(group_id);
  return entry == groups_by_id_.end() ? nullptr : entry->second;
}

const std::vector<GroupId>& GroupTable::list_groups_of_drive(DriveId drive_id) const {
  return find_group_ids(group_ids_by_drive_, drive_id);
}

const std::vector<GroupId>& GroupTable::list_unit_groups(ErasureCode code) const {
  return find_group_ids(unit_group_ids_by_code_, std::pair(code.data_count, code.parity_count));
}

}  // namespace twinblk::stripe
