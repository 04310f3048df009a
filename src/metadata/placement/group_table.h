#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "backend/api/group_directory.h"
#include "base/status.h"

namespace twinblk::stripe {

inline constexpr std::uint32_t kGroupTableFormatVersion = 1;
inline constexpr ErasureCode kReplicatedCode{1, 2};

// True if the member receives new writes.
inline bool is_active_member(const proto::GroupMember& member) {
  return member.state() == proto::GroupMember::IN_SYNC ||
         member.state() == proto::GroupMember::JOINING;
}

// Returns null if the drive is no member.
const proto::GroupMember* find_member(const proto::StripeGroup& group, DriveId drive_id);

std::uint64_t compute_entry_hash(const google::protobuf::MessageLite& entry);

Status validate_group(const proto::StripeGroup& group);

// The drives and groups at one table version. It performs no I/O. Every member is a known drive.
class GroupTable {
 public:
  GroupTable() = default;
  GroupTable(GroupTable&&) = default;
  GroupTable& operator=(GroupTable&&) = default;

  // Applies all pages of an update, or fails with kCorruption and changes nothing. It ignores an
  // update that is not newer than the table, and never lowers or forgets a group.
  Status apply_update(const proto::GroupTableUpdate& update);
  // Returns the next page for a copy at request.known_version(), without `space`.
  proto::GroupTableUpdate make_update(const proto::GetGroupTableRequest& request) const;

  // Zero before the first update.
  std::uint64_t get_version() const { return header_.version(); }
  const proto::GroupTableHeader& get_header() const { return header_; }
  // What the header's digest should be.
  std::uint64_t get_digest() const { return digest_; }
  ErasureCode get_usual_code() const;
  const std::map<DriveId, proto::Drive>& get_drives() const { return drives_; }
  const std::map<GroupId, proto::StripeGroup>& get_groups() const { return groups_; }
  // These return null for an unknown id.
  const proto::Drive* find_drive(DriveId drive_id) const;
  const proto::StripeGroup* find_group(GroupId group_id) const;
  const std::vector<GroupId>& list_groups_of_drive(DriveId drive_id) const;
  const std::vector<GroupId>& list_unit_groups(ErasureCode code) const;  // The open ones.
  const std::set<GroupId>& list_closed_groups() const { return closed_group_ids_; }
  const std::vector<GroupId>& list_root_groups() const { return root_group_ids_; }

 private:
  struct Change {
    std::uint64_t version = 0;
    bool is_group = false;
    std::uint64_t id = 0;

    auto operator<=>(const Change&) const = default;
  };

  Status validate_update(const proto::GroupTableUpdate& update) const;
  void store_drive(const proto::Drive& drive);
  void store_group(const proto::StripeGroup& group);
  void erase_unlisted_drives(const proto::GroupTableUpdate& update);

  proto::GroupTableHeader header_;
  std::uint64_t digest_ = 0;
  std::map<DriveId, proto::Drive> drives_;
  std::map<GroupId, proto::StripeGroup> groups_;
  absl::flat_hash_map<GroupId, const proto::StripeGroup*> groups_by_id_;  // For find_group().
  std::set<Change> changes_;  // The latest one of each entry.
  absl::flat_hash_map<DriveId, std::vector<GroupId>> group_ids_by_drive_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<GroupId>> unit_group_ids_by_code_;
  std::vector<GroupId> root_group_ids_;
  std::set<GroupId> closed_group_ids_;
};

}  // namespace twinblk::stripe
