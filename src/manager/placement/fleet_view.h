#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <vector>

#include "backend/root/root_group_planner.h"
#include "manager/placement/server_poll.h"
#include "metadata/placement/group_table.h"

namespace twinblk::stripe {

// One drive, according to the table and one poll.
struct DriveView {
  proto::Drive record;                  // With the location that the poll showed.
  bool is_new = false;                  // The table lacks it.
  const ServerPoll* server = nullptr;   // Null if its shard is not registered.
  const DriveReport* report = nullptr;  // Null unless it answered and works.
  std::string error;                    // The cause of a null `report`.
  bool is_absent = false;               // Its shard answered without it.
  bool is_overdue = false;              // Lost for so long that it is replaced.
  bool is_unmounted = false;            // Its node has a new drive beneath its mount point.
  bool is_uninstalled = false;          // Its node loads all its drives, and it is none of them.
  bool is_replaced = false;             // It is uninstalled, and its node has another one instead.
  // Of a provisional drive: another rack's are in use, so it joins no group yet.
  bool is_deferred = false;
  bool has_needed_predecessor = false;  // A lost drive of its node is not rebuilt yet.
  bool is_rebuilt = false;  // It has no `report`, and no group waits for it or for its rebuild.
  // Dense numbers of its failure domains.
  std::uint32_t node_index = 0;
  std::uint32_t rack_index = 0;

  DriveId get_id() const { return DriveId{record.id()}; }
  bool is_removed() const {
    return record.is_removed() || (server != nullptr && server->is_removed);
  }
  bool is_leaving() const {
    return record.is_draining() || is_removed() || (server != nullptr && server->is_draining);
  }
  bool needs_replacement() const { return is_leaving() || is_overdue || record.is_abandoned(); }
  // True if it does not work, and no operator has given it up.
  bool may_return() const {
    return report == nullptr && !is_uninstalled && !is_removed() && !record.is_abandoned();
  }
  // True if it may become a member.
  bool is_candidate() const {
    return report != nullptr && !record.is_suspended() && !needs_replacement() && !is_deferred;
  }
  // Returns the default value if it did not report the group.
  const proto::GroupStatus& get_group_status(const proto::StripeGroup& group) const {
    return report != nullptr ? report->get_group_status(group.id())
                             : proto::GroupStatus::default_instance();
  }
  // True if it has all units of the current version of the unit group.
  bool has_all_units(const proto::StripeGroup& group) const;
  // The same, except for the units that no member can supply.
  bool has_all_obtainable_units(const proto::StripeGroup& group) const;
  RootMemberObservation observe_root_replica(const proto::StripeGroup& group) const;
};

// Joins a table and a poll. It refers to the poll, but not to the table.
class FleetView {
 public:
  // Without `includes_new_drives` it has only the table's drives.
  FleetView(const GroupTable& table, const std::vector<ServerPoll>& servers,
            bool includes_new_drives);

  std::vector<DriveView>& get_drives() { return drives_; }
  const std::vector<DriveView>& get_drives() const { return drives_; }
  // These require a drive of the view.
  std::size_t get_index(std::uint64_t drive_id) const { return indexes_.at(drive_id); }
  const DriveView& get_drive(std::uint64_t drive_id) const { return drives_[get_index(drive_id)]; }
  std::string_view get_rack(const proto::GroupMember& member) const {
    return get_drive(member.drive_id()).record.rack();
  }
  bool contains_drive(std::uint64_t drive_id) const { return indexes_.contains(drive_id); }

  std::uint32_t get_node_count() const { return node_count_; }
  std::uint32_t get_rack_count() const { return rack_count_; }
  // The working drives that the table lacks, whether or not the view includes them.
  std::size_t get_new_drive_count() const { return new_drive_count_; }
  // Drives that could not be loaded, and copies of a drive.
  const std::vector<std::string>& get_warnings() const { return warnings_; }

 private:
  void add_report(const ServerPoll& server, const DriveReport& report, bool includes_new_drives);
  // Returns true if the new drive `status` lies in a directory that a missing mount would cover.
  bool mark_unmounted_drives(const std::string& node_name, const proto::DriveStatus& status);
  void explain_missing_reports(const std::vector<ServerPoll>& servers);
  void number_failure_domains();
  void mark_provisional_drives(const GroupTable& table);
  void mark_replaced_drives(const std::vector<ServerPoll>& servers);
  void defer_provisional_drives(const GroupTable& table);

  std::vector<DriveView> drives_;
  absl::flat_hash_map<std::uint64_t, std::size_t> indexes_;
  std::uint32_t node_count_ = 0;
  std::uint32_t rack_count_ = 0;
  std::size_t new_drive_count_ = 0;
  std::vector<std::string> warnings_;
};

// The failure domains of some members of a group. A group survives the loss of any rack and one
// more server if it has one unit on each server and fewer than parity_count in each rack.
class GroupSpread {
 public:
  explicit GroupSpread(ErasureCode code) : max_rack_unit_count_(get_max_rack_unit_count(code)) {}

  static std::uint32_t get_max_rack_unit_count(ErasureCode code) {
    return std::max(code.parity_count, 2U) - 1;
  }

  bool can_add_drive(const DriveView& drive) const;
  void add_drive(const DriveView& drive) { drives_.push_back(&drive); }

 private:
  std::uint32_t max_rack_unit_count_;
  absl::InlinedVector<const DriveView*, 11> drives_;
};

// The active members that share a server or exceed a rack's limit, as after a drive was moved.
std::vector<std::uint64_t> list_misplaced_drives(const proto::StripeGroup& group,
                                                 const FleetView& view);

// The number of unit indexes that a reachable member serves.
std::uint32_t count_reachable_units(const proto::StripeGroup& group, const FleetView& view);

}  // namespace twinblk::stripe
