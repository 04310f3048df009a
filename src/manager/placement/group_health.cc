#include "manager/placement/group_health.h"

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "manager/placement/unit_group_planner.h"
#include "qos/signals.h"

namespace twinblk::stripe {
namespace {

using Group = proto::StripeGroup;
using Member = proto::GroupMember;

constexpr std::size_t kMaxListedCount = 10;
constexpr std::uint64_t kWarningFillPercent = 80;

// Replicas in one rack count as one.
int count_serving_root_replicas(const Group& group, const FleetView& view) {
  return count_root_racks(
      group.members(),
      [&](const Member& member) {
        return member.state() == Member::IN_SYNC &&
               view.get_drive(member.drive_id()).report != nullptr;
      },
      [&](const Member& member) { return view.get_rack(member); });
}

class HealthAssessor {
 public:
  HealthAssessor(const GroupTable& table, const FleetView& view) : table_(table), view_(view) {}

  void assess_drives(const std::vector<ServerPoll>& servers) {
    for (const DriveView& drive : view_.get_drives()) {
      if (drive.report != nullptr) {
        const auto& problems = drive.report->status.volume_problems();
        volume_problems_.insert(problems.begin(), problems.end());
      }
      if (drive.is_new) {
        add_drive_problem(drive, "is being added");
      } else if (drive.report == nullptr) {
        const bool has_failed =
            drive.server != nullptr && drive.server->error.is_ok() && !drive.is_absent;
        if (has_failed && !drive.is_removed()) {
          add_drive_problem(drive, drive.error);
        }
      } else if (std::ranges::any_of(*drive.report->groups, [&](const auto& status) {
                   return status.stored_bytes() > 0 &&
                          table_.find_group(GroupId{status.group_id()}) == nullptr;
                 })) {
        add_drive_problem(drive, "stores a group that the metadata lacks");
      }
    }
    for (const ServerPoll& server : servers) {
      if (server.error.get_code() == ErrorCode::kUnsupported && !server.is_removed) {
        problems_.emplace(server.endpoint.name, fmt::format("is unavailable: {}", server.error));
      }
    }
  }

  void assess_group(const Group& group) {
    const bool is_root_group = group.kind() == Group::ROOTS;
    const auto observe_drive = [&](DriveId drive_id) {
      return view_.get_drive(to_integer(drive_id)).observe_root_replica(group);
    };
    // Until a replaced member leaves, its group needs an operator after one more loss.
    bool is_degraded = is_root_group ? !is_root_group_healthy(group, observe_drive)
                                     : !has_all_units(group, view_) ||
                                           std::ranges::count(group.members(), Member::OUTGOING,
                                                              &Member::state) > 0;
    for (const std::uint64_t drive_id : list_misplaced_drives(group, view_)) {
      is_degraded = true;
      add_drive_problem(view_.get_drive(drive_id),
                        "shares its server or rack with too many members of a group");
    }
    if (!is_degraded) {
      return;
    }
    ++(is_root_group ? degraded_root_count_ : degraded_unit_count_);
    unreadable_count_ += is_unreadable_group(group, view_) ? 1 : 0;
    if (is_root_group && count_serving_root_replicas(group, view_) < kMinInSyncRootReplicaCount) {
      ++unwritable_count_;
    }
    const auto is_silent = [this](const Member& member) {
      return view_.get_drive(member.drive_id()).report == nullptr;
    };
    if (depends_on_unreachable_drives(group, view_) &&
        std::ranges::any_of(group.members(), is_silent)) {
      record_blocked_group(group);
      return;
    }
    bool has_lost_units = false;
    for (const Member& member : group.members()) {
      if (is_active_member(member) || member.state() == Member::EVICTED) {
        has_lost_units |= assess_member(group, member);
      }
    }
    for (const Member& member : group.members()) {
      const DriveView& drive = view_.get_drive(member.drive_id());
      if (has_lost_units && drive.report == nullptr) {
        add_drive_problem(drive, drive.error);
        required_nodes_.insert(drive.record.node_name());
      }
    }
    if (has_lost_units) {
      ++(is_loss_final(group) ? lost_count_ : undecodable_count_);
    }
  }

  void describe_problems(RedundancyReport& report) const {
    const auto add_problem = [&](int group_count, RedundancyLevel level, std::string_view problem) {
      if (group_count > 0) {
        report.level = std::max(report.level, level);
        report.problems.push_back(
            fmt::format("{} of {} groups {}", group_count, table_.get_groups().size(), problem));
      }
    };
    add_problem(unreadable_count_, RedundancyLevel::kCritical,
                "have too few reachable drives to be read");
    add_problem(blocked_count_, RedundancyLevel::kCritical,
                fmt::format("cannot be repaired while so many of their drives are unreachable; "
                            "return those drives or, if they are destroyed, run `twinblk node "
                            "abandon {} --accept-data-loss`",
                            fmt::join(blocking_nodes_, " ")));
    add_problem(undecodable_count_, RedundancyLevel::kCritical,
                "have stripes with too few reachable intact units, which may still be repaired; "
                "return the unreachable drives, and wait for the repair");
    add_problem(lost_count_, RedundancyLevel::kCritical,
                "have stripes with too few reachable intact units, although all their drives "
                "answer. Find the volumes with `twinblk volume check`. Overwrite or discard "
                "only the blocks that `twinblk volume salvage` lists. Until then a drive with a "
                "corrupt page of such a stripe cannot be drained");
    add_problem(unwritable_count_, RedundancyLevel::kCritical,
                "have fewer than two reachable replicas of their roots, so destage waits");
    add_problem(degraded_unit_count_, RedundancyLevel::kDegraded, "lack verified units");
    add_problem(degraded_root_count_, RedundancyLevel::kDegraded,
                "have fewer than three verified replicas of their roots");
    for (const std::string& problem : volume_problems_ | std::views::take(kMaxListedCount)) {
      report.level = RedundancyLevel::kCritical;
      report.problems.push_back(problem);
    }
    report.required_nodes = required_nodes_;
    std::size_t listed_count = 0;
    for (const auto& [subject, problem] : problems_) {
      report.level = std::max(report.level, RedundancyLevel::kDegraded);
      if (listed_count++ == kMaxListedCount) {
        report.problems.push_back(fmt::format("{} more storage nodes or drives have problems",
                                              problems_.size() - kMaxListedCount));
        break;
      }
      report.problems.push_back(fmt::format("storage node {} {}", subject, problem));
    }
  }

 private:
  void add_drive_problem(const DriveView& drive, std::string problem) {
    const std::string& node_name = drive.record.node_name();
    const bool is_server_down = drive.server != nullptr && !drive.server->error.is_ok();
    problems_.emplace(is_server_down ? node_name
                                     : fmt::format("{} drive {:016x}",
                                                   node_name.empty() ? "(unknown)" : node_name,
                                                   drive.record.id()),
                      std::move(problem));
  }

  void record_blocked_group(const Group& group) {
    ++blocked_count_;
    for (const Member& member : group.members()) {
      if (const DriveView& drive = view_.get_drive(member.drive_id()); drive.report == nullptr) {
        add_drive_problem(drive, drive.error);
        if (blocking_nodes_.size() < kMaxListedCount) {
          blocking_nodes_.insert(drive.record.node_name());
        }
      }
    }
  }

  // False while a repair or the return of a drive may still complete the group's stripes.
  bool is_loss_final(const Group& group) const {
    const auto has_only_lost_units = [&](const Member& member) {
      const proto::GroupStatus& status = view_.get_drive(member.drive_id()).get_group_status(group);
      return status.lost_unit_count() > 0 && status.lacks_only_lost_units();
    };
    return std::ranges::any_of(group.members(), has_only_lost_units) &&
           std::ranges::none_of(group.dropped_drive_ids(), [this](std::uint64_t drive_id) {
             return view_.contains_drive(drive_id) && view_.get_drive(drive_id).may_return();
           });
  }

  // Returns true if it has lost units.
  bool assess_member(const Group& group, const Member& member) {
    const DriveView& drive = view_.get_drive(member.drive_id());
    const proto::GroupStatus& status = drive.get_group_status(group);
    if (drive.report == nullptr) {
      add_drive_problem(drive, drive.error);
    } else if (drive.record.is_suspended()) {
      add_drive_problem(drive, "is suspended because it was slow or unreachable");
    } else if (status.missing_unit_count() > 0) {
      add_drive_problem(drive, "has missing or damaged units that await repair");
    } else if (member.state() != Member::IN_SYNC || !drive.has_all_units(group) ||
               status.is_merging()) {
      add_drive_problem(drive, "is catching up");
    }
    return status.lost_unit_count() > 0;
  }

  const GroupTable& table_;
  const FleetView& view_;
  int unreadable_count_ = 0;
  int blocked_count_ = 0;
  std::set<std::string> blocking_nodes_;
  int lost_count_ = 0;
  int undecodable_count_ = 0;
  std::set<std::string> required_nodes_;  // The silent members of the groups with lost units.
  std::set<std::string> volume_problems_;
  int unwritable_count_ = 0;
  int degraded_unit_count_ = 0;
  int degraded_root_count_ = 0;
  std::map<std::string, std::string> problems_;  // By node or drive.
};

void add_dropped_drives(const GroupTable& table, const FleetView& view, RedundancyReport& report) {
  std::set<std::uint64_t> drive_ids;
  for (const auto& [group_id, group] : table.get_groups()) {
    drive_ids.insert(group.dropped_drive_ids().begin(), group.dropped_drive_ids().end());
  }
  for (const std::uint64_t drive_id : drive_ids | std::views::take(kMaxListedCount)) {
    if (view.contains_drive(drive_id) && view.get_drive(drive_id).may_return()) {
      report.warnings.push_back(fmt::format(
          "drive {1:016x} of storage node {0} is down and was replaced, and reads of lost blocks "
          "wait for it; return it or, if it is lost, run `twinblk drive remove {0} {1:016x}`",
          view.get_drive(drive_id).record.node_name(), drive_id));
    }
  }
}

// The replicas of a root need three racks, so no narrower code lets such a drain end.
void add_blocked_drain(const FleetView& view, RedundancyReport& report) {
  constexpr std::size_t kMinRackCount = 3;
  std::set<std::string> racks;
  for (const DriveView& drive : view.get_drives()) {
    if (!drive.is_leaving()) {
      racks.insert(drive.record.rack());
    }
  }
  const auto blocked = std::ranges::find_if(view.get_drives(), [&](const DriveView& drive) {
    return drive.is_leaving() && !drive.is_removed() && !racks.contains(drive.record.rack());
  });
  if (racks.size() < kMinRackCount && blocked != view.get_drives().end()) {
    report.warnings.push_back(fmt::format(
        "the drain of storage node {} drive {:016x} cannot end, because only rack_count={} would "
        "have drives; add one in another rack, or run `twinblk drive undrain` or `twinblk node "
        "undrain`",
        blocked->record.node_name(), blocked->record.id(), racks.size()));
  }
}

void add_load(const FleetView& view, RedundancyReport& report) {
  std::multimap<std::uint64_t, const DriveView*, std::greater<>> drives_by_percent;
  for (const DriveView& drive : view.get_drives()) {
    if (drive.report == nullptr) {
      continue;
    }
    const proto::DriveStatus& status = drive.report->status;
    StorageUsage& usage = report.load.usage_by_node[drive.record.node_name()];
    usage.size_bytes += status.size_bytes();
    usage.allocated_bytes += status.allocated_bytes();
    usage.read_bytes += status.read_bytes();
    usage.copied_bytes += status.copied_bytes();
    report.load.capacity_iops += status.capacity_iops();
    report.load.completed_io_count += status.completed_io_count();
    report.load.saturated_shard_count += status.is_saturated() ? 1 : 0;
    report.load.is_oversubscribed |=
        status.reservation_divisor() > qos::kOversubscribedReservationDivisor;
    const std::uint64_t percent =
        100 * status.allocated_bytes() /
        std::max<std::uint64_t>(status.allocated_bytes() + status.available_bytes(), 1);
    if (percent >= kWarningFillPercent) {
      drives_by_percent.emplace(percent, &drive);
    }
  }
  for (const auto& [percent, drive] : drives_by_percent) {
    report.warnings.push_back(
        fmt::format("storage node {} is {}% full on drive {:016x}; delete volumes, discard data or "
                    "add storage nodes",
                    drive->record.node_name(), percent, drive->record.id()));
  }
}

}  // namespace

void report_full_cluster(const FleetView& view, RedundancyReport& report) {
  std::map<std::string, std::uint64_t> available_bytes;
  for (const DriveView& drive : view.get_drives()) {
    if (drive.report != nullptr) {
      available_bytes[drive.record.node_name()] += drive.report->status.available_bytes();
    }
  }
  const auto fullest =
      std::ranges::min_element(available_bytes, {}, [](const auto& entry) { return entry.second; });
  if (fullest != available_bytes.end()) {
    report.level = RedundancyLevel::kCritical;
    report.problems.push_back(
        fmt::format("storage node {} is full, so writes wait; delete volumes, discard data or add "
                    "storage nodes",
                    fullest->first));
  }
}

bool is_unreadable_group(const Group& group, const FleetView& view) {
  return group.kind() == Group::ROOTS ? count_serving_root_replicas(group, view) == 0
                                      : count_reachable_units(group, view) < group.data_count();
}

bool depends_on_unreachable_drives(const Group& group, const FleetView& view) {
  if (group.state() == Group::RETIRED) {
    return false;
  }
  if (group.kind() == Group::ROOTS) {
    return count_serving_root_replicas(group, view) < kMinInSyncRootReplicaCount;
  }
  std::set<std::uint32_t> silent_indexes;
  for (const Member& member : group.members()) {
    if (member.state() != Member::RELEASED && view.get_drive(member.drive_id()).report == nullptr) {
      silent_indexes.insert(member.unit_index());
    }
  }
  return silent_indexes.size() > group.data_count() || is_unreadable_group(group, view);
}

RedundancyReport assess_groups(const GroupTable& table, const FleetView& view,
                               const std::vector<ServerPoll>& servers) {
  RedundancyReport report{.level = RedundancyLevel::kOk, .warnings = view.get_warnings()};
  if (table.list_root_groups().empty() || table.list_unit_groups(kReplicatedCode).empty()) {
    report.level = RedundancyLevel::kCritical;
    report.problems.emplace_back(
        "there are no groups; they need running storage nodes in three racks");
  }
  HealthAssessor assessor(table, view);
  assessor.assess_drives(servers);
  for (const auto& [group_id, group] : table.get_groups()) {
    if (group.state() != Group::RETIRED) {
      assessor.assess_group(group);
    }
  }
  assessor.describe_problems(report);
  add_blocked_drain(view, report);
  add_load(view, report);
  add_dropped_drives(table, view, report);
  const ErasureCode code = table.get_usual_code();
  report.load.data_fraction = static_cast<double>(code.data_count) / code.get_unit_count();
  report.warnings.resize(std::min(report.warnings.size(), 2 * kMaxListedCount));
  return report;
}

}  // namespace twinblk::stripe
