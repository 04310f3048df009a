#include "manager/placement/fleet_view.h"

#include <algorithm>
#include <bit>
#include <filesystem>
#include <map>
#include <set>
#include <utility>

#include "base/probe.h"
#include "manager/placement/deleted_drives.h"

namespace twinblk::stripe {
namespace {

constexpr std::uint64_t kSizeToleranceDivisor = 8;

// True if some group writes to the drive, or has not finished rebuilding its units elsewhere.
bool is_drive_needed(const GroupTable& table, DriveId drive_id) {
  return std::ranges::any_of(table.list_groups_of_drive(drive_id), [&](GroupId group_id) {
    const proto::StripeGroup& group = *table.find_group(group_id);
    const proto::GroupMember& member = *find_member(group, drive_id);
    return group.state() != proto::StripeGroup::RETIRED &&
           (is_active_member(member) || (group.kind() == proto::StripeGroup::UNITS &&
                                         member.state() == proto::GroupMember::OUTGOING));
  });
}

bool is_drive_written(const GroupTable& table, DriveId drive_id) {
  return std::ranges::any_of(table.list_groups_of_drive(drive_id), [&](GroupId group_id) {
    const proto::StripeGroup& group = *table.find_group(group_id);
    return group.state() != proto::StripeGroup::RETIRED &&
           is_active_member(*find_member(group, drive_id));
  });
}

bool is_proper_ancestor(const std::filesystem::path& directory, const std::filesystem::path& path) {
  const auto [directory_end, path_end] = std::ranges::mismatch(directory, path);
  return !directory.empty() && directory_end == directory.end() && path_end != path.end();
}

}  // namespace

bool DriveView::has_all_units(const proto::StripeGroup& group) const {
  const proto::GroupStatus& status = get_group_status(group);
  return status.version() == group.version() && status.is_caught_up() &&
         status.missing_unit_count() == 0 && status.lost_unit_count() == 0;
}

bool DriveView::has_all_obtainable_units(const proto::StripeGroup& group) const {
  const proto::GroupStatus& status = get_group_status(group);
  return has_all_units(group) ||
         (status.version() == group.version() && status.lacks_only_lost_units());
}

RootMemberObservation DriveView::observe_root_replica(const proto::StripeGroup& group) const {
  const proto::GroupStatus& status = get_group_status(group);
  return {.session_id = report != nullptr ? report->status.session_id() : 0,
          .group_version = status.version(),
          .is_caught_up = status.is_caught_up(),
          .is_suspended = record.is_suspended(),
          .needs_replacement = needs_replacement(),
          .is_abandoned = report == nullptr && (record.is_abandoned() || is_removed()),
          .is_replaced = is_replaced,
          .is_merging = status.is_merging(),
          .rack = record.rack()};
}

FleetView::FleetView(const GroupTable& table, const std::vector<ServerPoll>& servers,
                     bool includes_new_drives) {
  drives_.reserve(table.get_drives().size());
  for (const auto& [drive_id, record] : table.get_drives()) {
    indexes_[record.id()] = drives_.size();
    drives_.push_back({.record = record});
  }
  // If a drive was copied, the one at the table's location counts.
  for (const bool is_at_listed_node : {true, false}) {
    for (const ServerPoll& server : servers) {
      for (const DriveReport& report : server.drives) {
        const proto::Drive* listed = table.find_drive(DriveId{report.status.id()});
        if ((listed != nullptr && listed->node_name() == server.endpoint.name) ==
            is_at_listed_node) {
          add_report(server, report, includes_new_drives);
        }
      }
    }
  }
  for (DriveView& drive : drives_) {
    if (const auto deleted = drive.is_new
                                 ? find_deleted_drive(table.get_header(), drive.record.id())
                                 : std::nullopt) {
      drive.record.MergeFrom(*deleted);
    }
  }
  explain_missing_reports(servers);
  number_failure_domains();
  mark_provisional_drives(table);
  mark_replaced_drives(servers);
  defer_provisional_drives(table);
}

void FleetView::add_report(const ServerPoll& server, const DriveReport& report,
                           bool includes_new_drives) {
  const proto::DriveStatus& status = report.status;
  const std::string& node_name = server.endpoint.name;
  if (!contains_drive(status.id())) {
    if (status.id() == 0 || !status.error().empty()) {
      warnings_.push_back(
          fmt::format("storage node {} has an unusable drive: {}", node_name, status.error()));
      return;
    }
    if (mark_unmounted_drives(node_name, status)) {
      return;
    }
    new_drive_count_ += server.is_removed ? 0 : 1;
    if (!includes_new_drives || server.is_removed) {
      return;
    }
    indexes_[status.id()] = drives_.size();
    drives_.push_back({.is_new = true});
    drives_.back().record.set_id(status.id());
  }
  DriveView& drive = drives_[get_index(status.id())];
  if (drive.server != nullptr) {
    warnings_.push_back(
        fmt::format("storage node {} has a copy of drive {:016x} of {}, which is ignored; zero the "
                    "first MiB of the copy and restart the node",
                    node_name, status.id(), drive.record.node_name()));
    return;
  }
  drive.server = &server;
  if (!status.error().empty()) {
    drive.error = fmt::format("has failed: {}", status.error());
    return;
  }
  drive.report = &report;
  drive.record.set_node_name(node_name);
  drive.record.set_rack(server.rack);
  drive.record.set_address(server.endpoint.address);
  drive.record.set_shard_index(server.shard_index);
  // A sparse drive's size follows its file system, and each change is a version of the table.
  const std::uint64_t listed_bytes = drive.record.size_bytes();
  if (std::max(listed_bytes, status.size_bytes()) - std::min(listed_bytes, status.size_bytes()) >
      listed_bytes / kSizeToleranceDivisor) {
    drive.record.set_size_bytes(status.size_bytes());
  }
  drive.record.set_mount_point(status.mount_point());
  drive.record.set_is_abandoned(false);
}

// Such a drive vanishes when the mount returns, however long that takes, so it is never used.
bool FleetView::mark_unmounted_drives(const std::string& node_name,
                                      const proto::DriveStatus& status) {
  bool has_unmounted_drive = false;
  for (DriveView& drive : drives_) {
    const proto::Drive& record = drive.record;
    if (drive.server == nullptr && record.node_name() == node_name && !record.is_removed() &&
        !record.is_abandoned() && is_proper_ancestor(status.mount_point(), record.mount_point())) {
      COUNT_PROBE("stripe_placement.unmounted_drive_found");
      drive.is_unmounted = has_unmounted_drive = true;
      warnings_.push_back(fmt::format(
          "storage node {0} has no file system mounted at {1:?}, so its new drive is not used; "
          "mount it and restart the node or, if it is lost, run `twinblk drive remove {0} "
          "{2:016x}`",
          node_name, record.mount_point(), record.id()));
    }
  }
  return has_unmounted_drive;
}

void FleetView::explain_missing_reports(const std::vector<ServerPoll>& servers) {
  std::map<std::pair<std::string_view, std::uint32_t>, const ServerPoll*> servers_by_shard;
  for (const ServerPoll& server : servers) {
    servers_by_shard[{server.endpoint.name, server.shard_index}] = &server;
  }
  for (DriveView& drive : drives_) {
    if (drive.server != nullptr) {
      continue;
    }
    // A node that restarts with fewer shards answers for the others through its last one.
    auto entry =
        servers_by_shard.upper_bound({drive.record.node_name(), drive.record.shard_index()});
    if (entry == servers_by_shard.begin() || (--entry)->first.first != drive.record.node_name()) {
      drive.error = "belongs to no registered storage node";
      continue;
    }
    drive.server = entry->second;
    drive.is_absent = drive.server->error.is_ok();
    drive.error = drive.is_absent ? "is missing: it was emptied, removed or cannot be loaded"
                                  : fmt::format("is unavailable: {}", drive.server->error);
  }
}

void FleetView::number_failure_domains() {
  absl::flat_hash_map<std::string_view, std::uint32_t> nodes;
  absl::flat_hash_map<std::string_view, std::uint32_t> racks;
  for (DriveView& drive : drives_) {
    drive.node_index = nodes.try_emplace(drive.record.node_name(), node_count_).first->second;
    drive.rack_index = racks.try_emplace(drive.record.rack(), rack_count_).first->second;
    node_count_ = static_cast<std::uint32_t>(nodes.size());
    rack_count_ = static_cast<std::uint32_t>(racks.size());
  }
}

void FleetView::mark_provisional_drives(const GroupTable& table) {
  struct LostDrives {
    bool may_return = false;
    bool is_needed = false;
    bool is_given_up = false;
  };
  std::vector<LostDrives> nodes(node_count_);
  for (DriveView& drive : drives_) {
    if (drive.report != nullptr) {
      continue;
    }
    drive.is_rebuilt = !is_drive_needed(table, drive.get_id());
    LostDrives& node = nodes[drive.node_index];
    if (drive.record.is_abandoned() || drive.is_removed()) {
      node.is_given_up = true;
    } else if (!table.list_groups_of_drive(drive.get_id()).empty()) {
      node.may_return = true;
      node.is_needed = node.is_needed || !drive.is_rebuilt;
    }
  }
  for (DriveView& drive : drives_) {
    const LostDrives& node = nodes[drive.node_index];
    drive.has_needed_predecessor = node.is_needed;
    if (drive.is_new || (node.is_given_up && !node.may_return)) {
      drive.record.set_is_provisional(node.may_return);
    } else if (drive.report != nullptr && !drive.is_leaving() && node.is_needed &&
               !is_drive_written(table, drive.get_id())) {
      // A replaced disk that is inserted again vanishes when its successor returns.
      drive.record.set_is_provisional(true);
    }
  }
}

void FleetView::mark_replaced_drives(const std::vector<ServerPoll>& servers) {
  std::vector<bool> has_new_drive(node_count_);
  for (const DriveView& drive : drives_) {
    if (drive.record.is_provisional() && drive.report != nullptr) {
      has_new_drive[drive.node_index] = true;
    }
  }
  // An absent drive may be one that cannot be loaded, or may have moved to a silent shard.
  std::set<std::string_view> incomplete_node_names;
  const auto is_unloaded = [](const DriveReport& report) { return report.status.id() == 0; };
  for (const ServerPoll& server : servers) {
    if (!server.error.is_ok() || std::ranges::any_of(server.drives, is_unloaded)) {
      incomplete_node_names.insert(server.endpoint.name);
    }
  }
  // A provisional drive vanishes when its predecessor returns.
  for (DriveView& drive : drives_) {
    drive.is_uninstalled = drive.is_absent && !drive.is_unmounted &&
                           !incomplete_node_names.contains(drive.record.node_name());
    drive.is_replaced =
        drive.is_uninstalled && (has_new_drive[drive.node_index] || drive.record.is_provisional());
  }
}

// All provisional drives may vanish at once. While those in use are in one rack, every write
// survives that (B2).
void FleetView::defer_provisional_drives(const GroupTable& table) {
  const DriveView* admitted = nullptr;
  for (const DriveView& drive : drives_) {
    if (!drive.record.is_provisional()) {
      continue;
    }
    // One that has returned may serve old units without having got any write.
    const bool is_in_use = drive.report != nullptr ? is_drive_written(table, drive.get_id())
                                                   : is_drive_needed(table, drive.get_id());
    if (is_in_use) {
      admitted = &drive;
      break;
    }
    if (admitted == nullptr && drive.is_candidate()) {
      admitted = &drive;
    }
  }
  for (DriveView& drive : drives_) {
    // Without an admitted one all wait, since their suspensions may end in this round.
    drive.is_deferred = drive.record.is_provisional() &&
                        (admitted == nullptr || drive.rack_index != admitted->rack_index);
    if (drive.is_deferred && drive.report != nullptr && admitted != nullptr) {
      warnings_.push_back(fmt::format(
          "storage node {} has the new drive {:016x} in place of a missing one, which is not used "
          "while {} has such a drive too; check the mounts",
          drive.record.node_name(), drive.record.id(), admitted->record.node_name()));
    }
  }
}

bool GroupSpread::can_add_drive(const DriveView& drive) const {
  return std::ranges::count(drives_, drive.node_index, &DriveView::node_index) == 0 &&
         std::ranges::count(drives_, drive.rack_index, &DriveView::rack_index) <
             max_rack_unit_count_;
}

std::vector<std::uint64_t> list_misplaced_drives(const proto::StripeGroup& group,
                                                 const FleetView& view) {
  GroupSpread spread(group.kind() == proto::StripeGroup::ROOTS ? kReplicatedCode : get_code(group));
  std::vector<std::uint64_t> drive_ids;
  for (const proto::GroupMember& member : group.members()) {
    const DriveView& drive = view.get_drive(member.drive_id());
    // A recovered group may name a drive whose location is not known yet.
    if (!is_active_member(member) || drive.needs_replacement() || drive.record.rack().empty()) {
      continue;
    }
    if (spread.can_add_drive(drive)) {
      spread.add_drive(drive);
    } else {
      drive_ids.push_back(member.drive_id());
    }
  }
  return drive_ids;
}

std::uint32_t count_reachable_units(const proto::StripeGroup& group, const FleetView& view) {
  std::uint64_t unit_mask = 0;
  for (const proto::GroupMember& member : group.members()) {
    const DriveView& drive = view.get_drive(member.drive_id());
    const bool has_units =
        member.state() == proto::GroupMember::IN_SYNC ||
        member.state() == proto::GroupMember::OUTGOING ||
        (member.state() == proto::GroupMember::JOINING && drive.has_all_units(group));
    if (has_units && drive.report != nullptr) {
      unit_mask |= std::uint64_t{1} << member.unit_index();
    }
  }
  return static_cast<std::uint32_t>(std::popcount(unit_mask));
}

}  // namespace twinblk::stripe
