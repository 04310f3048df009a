#include "manager/placement/group_planner.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "backend/node/store/space_policy.h"
#include "base/probe.h"
#include "manager/placement/group_health.h"
#include "manager/placement/unit_group_planner.h"

namespace twinblk::stripe {
namespace {

using Group = proto::StripeGroup;
using Member = proto::GroupMember;

// The commits of one plan delay the next poll.
constexpr std::size_t kMaxChangeCount = 4000;
constexpr std::uint32_t kReplicatedGroupsPerDrive = 6;
constexpr std::uint32_t kRootGroupsPerDrive = 3;
// A drive is in one group more than this many for each drive beyond the width of the code.
constexpr std::uint64_t kGroupsPerSpareDrive = 4;
constexpr std::size_t kMaxRebalancedDriveCount = 64;
constexpr std::size_t kRebalanceSampleCount = 64;
constexpr std::uint32_t kMaxIncomingMoveCount = 4;
// A drive that is fuller than this gives members to those that are clearly emptier: their free
// fraction is at least kMinFreeRatio times its own.
constexpr double kMaxUnbalancedFill = 0.6;
constexpr double kMinFreeRatio = 1.25;

// The allocated fraction of a reported drive after `added_bytes`, which may be negative.
double compute_fill(const DriveView& drive, double added_bytes = 0) {
  const proto::DriveStatus& status = drive.report->status;
  const auto allocated_bytes = static_cast<double>(status.allocated_bytes());
  return (allocated_bytes + added_bytes) /
         std::max(allocated_bytes + static_cast<double>(status.available_bytes()), 1.0);
}

// What a move leaves available on its destination. It exceeds the margins of repair and of the
// hosts' shares, which are relatively larger on small drives.
std::uint64_t get_move_margin_bytes(const DriveView& drive) {
  const std::uint64_t size_bytes = drive.record.size_bytes();
  return std::max(size_bytes / 16, std::min(size_bytes / 3, 64 * kMiB));
}

// The groups of one kind and code.
struct GroupClass {
  Group::Kind kind;
  ErasureCode code;
  const std::vector<GroupId>& group_ids;
  DriveSelector selector;
  std::vector<std::uint32_t> data_unit_counts;  // By drive index.
};

class GroupPlanner {
 public:
  GroupPlanner(const GroupTable& table, const FleetView& view, RandomGenerator generate_random)
      : table_(table),
        view_(view),
        generate_random_(generate_random),
        incoming_counts_(view.get_drives().size()),
        incoming_bytes_(view.get_drives().size()),
        outgoing_counts_(view.get_drives().size()) {}

  std::vector<Group> plan_changes(ErasureCode usual_code, std::uint32_t groups_per_drive) {
    find_unlisted_drives();
    GroupClass& roots = get_class(Group::ROOTS, kReplicatedCode);
    GroupClass& replicas = get_class(Group::UNITS, kReplicatedCode);
    GroupClass& usual = get_class(Group::UNITS, usual_code);
    for (const GroupId group_id : roots.group_ids) {
      update_root_group(*table_.find_group(group_id), roots);
    }
    for (const auto& [group_id, group] : table_.get_groups()) {
      if (group.kind() == Group::UNITS) {
        update_unit_group(group);
      }
    }
    // Each class gets a share of a plan, so that a large new cluster is usable after the first.
    create_groups(roots, kRootGroupsPerDrive);
    if (&replicas != &usual) {
      create_groups(replicas, kReplicatedGroupsPerDrive);
    }
    create_groups(usual, groups_per_drive);
    if (!is_creation_pending_) {
      rebalance_groups(usual);
    }
    if (!is_creation_pending_ && &replicas != &usual) {
      rebalance_groups(replicas);
    }
    return std::move(changes_);
  }

 private:
  // Returns the member of a group that should move to the destination, or null.
  using SourceFinder = const DriveView* (GroupPlanner::*)(const GroupClass&, const Group&,
                                                          const DriveView&) const;

  bool is_plan_full() const { return changes_.size() >= kMaxChangeCount; }

  void add_change(Group group) {
    change_indexes_[group.id()] = changes_.size();
    changes_.push_back(std::move(group));
  }

  const Group& get_planned_group(GroupId group_id) const {
    const auto change = change_indexes_.find(to_integer(group_id));
    return change != change_indexes_.end() ? changes_[change->second]
                                           : *table_.find_group(group_id);
  }

  GroupClass& get_class(Group::Kind kind, ErasureCode code) {
    const std::tuple key(kind, code.data_count, code.parity_count);
    if (const auto known = classes_.find(key); known != classes_.end()) {
      return known->second;
    }
    const std::vector<GroupId>& group_ids =
        kind == Group::ROOTS ? table_.list_root_groups() : table_.list_unit_groups(code);
    std::vector<std::uint32_t> group_counts(view_.get_drives().size());
    std::vector<std::uint32_t> data_unit_counts = group_counts;
    for (const GroupId group_id : group_ids) {
      for (const Member& member : table_.find_group(group_id)->members()) {
        const std::size_t index = view_.get_index(member.drive_id());
        group_counts[index] += is_active_member(member) ? 1U : 0U;
        data_unit_counts[index] +=
            is_active_member(member) && member.unit_index() < code.data_count ? 1U : 0U;
        outgoing_counts_[index] += kind == Group::UNITS && !is_active_member(member) ? 1U : 0U;
        if (member.state() == Member::JOINING) {
          const Group& group = *table_.find_group(group_id);
          ++incoming_counts_[index];
          incoming_bytes_[index] +=
              estimate_member_bytes(group) -
              view_.get_drives()[index].get_group_status(group).stored_bytes();
        }
      }
    }
    return classes_
        .emplace(key, GroupClass{kind, code, group_ids,
                                 DriveSelector(view_, std::move(group_counts), generate_random_),
                                 std::move(data_unit_counts)})
        .first->second;
  }

  void find_unlisted_drives() {
    for (const DriveView& drive : view_.get_drives()) {
      if (drive.report == nullptr || drive.is_removed()) {
        continue;
      }
      const std::vector<GroupId>& group_ids = table_.list_groups_of_drive(drive.get_id());
      for (const proto::GroupStatus& status : *drive.report->groups) {
        if (status.stored_bytes() > 0 &&
            std::ranges::count(group_ids, GroupId{status.group_id()}) == 0) {
          unlisted_drives_[status.group_id()].push_back(&drive);
        }
      }
    }
  }

  // After a restore, members that have not answered may know a newer version with other members.
  // A change would supersede that version, so it waits for a majority.
  bool may_change_group(const Group& group) const {
    if (group.version() >= table_.get_header().rebuild_version()) {
      return true;
    }
    int balance = 0;
    for (const Member& member : group.members()) {
      const DriveView& drive = view_.get_drive(member.drive_id());
      if (is_active_member(member)) {
        balance += drive.report != nullptr || drive.record.is_abandoned() ? 1 : -1;
      }
    }
    return balance > 0;
  }

  // A restored group gets a new version in any case. A host may have a later one that no member has
  // stored, and would otherwise keep it.
  void add_next_version(const Group& group, std::optional<Group> next) {
    if (next) {
      add_change(*std::move(next));
    } else if (group.version() < table_.get_header().rebuild_version() && !is_plan_full()) {
      add_change(group);
    }
  }

  void update_root_group(const Group& group, GroupClass& roots) {
    if (!may_change_group(group)) {
      return;
    }
    if (std::ranges::all_of(group.members(), [&](const Member& member) {
          return member.state() != Member::IN_SYNC ||
                 view_.get_drive(member.drive_id()).record.is_abandoned();
        })) {
      // The new members have no roots, and a volume without a root is refused (B5).
      COUNT_PROBE("stripe_placement.root_group_emptied");
      const auto is_new = [&](const DriveView& drive) {
        return find_member(group, drive.get_id()) == nullptr;
      };
      // A small cluster needs its evicted member. Its old roots would be handed over in any case.
      if (!create_group(roots, is_new, group.id())) {
        create_group(roots, [](const auto&) { return true; }, group.id());
      }
      return;
    }
    const std::vector<std::uint64_t> misplaced_ids = list_misplaced_drives(group, view_);
    const auto observe_drive = [&](DriveId drive_id) {
      RootMemberObservation observation =
          view_.get_drive(to_integer(drive_id)).observe_root_replica(group);
      observation.needs_replacement |= std::ranges::count(misplaced_ids, to_integer(drive_id)) > 0;
      return observation;
    };
    const auto choose_drive = [&](const std::vector<DriveId>& kept_ids) -> std::optional<DriveId> {
      GroupSpread spread(kReplicatedCode);
      for (const DriveId drive_id : kept_ids) {
        spread.add_drive(view_.get_drive(to_integer(drive_id)));
      }
      const DriveView* chosen = roots.selector.find_drive([&](const DriveView& drive) {
        return spread.can_add_drive(drive) && find_member(group, drive.get_id()) == nullptr &&
               drive.get_group_status(group).stored_bytes() == 0;
      });
      // The handover of an outgoing member cannot end while the group cannot commit.
      if (chosen == nullptr && depends_on_unreachable_drives(group, view_)) {
        chosen = roots.selector.find_drive([&](const DriveView& drive) {
          const Member* member = find_member(group, drive.get_id());
          return spread.can_add_drive(drive) && member != nullptr &&
                 member->state() == Member::OUTGOING;
        });
      }
      if (chosen == nullptr) {
        return std::nullopt;
      }
      roots.selector.change_group_count(*chosen, 1);
      return chosen->get_id();
    };
    RootGroupEnvironment environment{observe_drive, choose_drive};
    for (const DriveView* location : unlisted_drives_[group.id()]) {
      environment.unlisted_drives.push_back(location->get_id());
    }
    add_next_version(group, plan_root_group(group, environment));
  }

  std::uint64_t estimate_member_bytes(const Group& group) const {
    std::uint64_t size_bytes = 0;
    for (const Member& member : group.members()) {
      size_bytes = std::max(
          size_bytes, view_.get_drive(member.drive_id()).get_group_status(group).stored_bytes());
    }
    return size_bytes;
  }

  bool has_space(const DriveView& drive, std::uint64_t size_bytes) const {
    return drive.report->status.available_bytes() >=
           incoming_bytes_[view_.get_index(drive.record.id())] + size_bytes +
               get_move_margin_bytes(drive);
  }

  void record_move(GroupClass& group_class, const DriveView& source, const DriveView& destination,
                   std::uint64_t size_bytes) {
    const std::size_t index = view_.get_index(destination.record.id());
    incoming_bytes_[index] += size_bytes;
    ++incoming_counts_[index];
    ++outgoing_counts_[view_.get_index(source.record.id())];
    group_class.selector.change_group_count(source, -1);
    group_class.selector.change_group_count(destination, 1);
  }

  void update_unit_group(const Group& group) {
    if (is_plan_full() || !may_change_group(group)) {
      return;
    }
    const auto choose_drive = [&](const DriveView& replaced, DriveFilter is_acceptable) {
      GroupClass& group_class = get_class(Group::UNITS, get_code(group));
      const std::uint64_t size_bytes = estimate_member_bytes(group);
      const DriveView* chosen = group_class.selector.find_drive([&](const DriveView& drive) {
        return has_space(drive, size_bytes) && is_acceptable(drive);
      });
      // A lost member is replaced in a full cluster too, from the reserve for repair (B8).
      if (chosen == nullptr && replaced.report == nullptr) {
        chosen = group_class.selector.find_drive(is_acceptable);
      }
      if (chosen != nullptr) {
        record_move(group_class, replaced, *chosen, size_bytes);
      }
      return chosen;
    };
    const auto locations = unlisted_drives_.find(group.id());
    UnitGroupEnvironment environment{.view = view_, .choose_drive = choose_drive};
    if (locations != unlisted_drives_.end()) {
      environment.unlisted_drives = locations->second;
    }
    add_next_version(group, plan_unit_group(group, environment));
  }

  // A group whose lost members have no replacement must not keep a working one from being created.
  bool is_usable_group(const Group& group) const {
    const auto is_usable = [&](const Member& member) {
      return is_active_member(member) && !view_.get_drive(member.drive_id()).is_overdue;
    };
    if (group.kind() == Group::ROOTS) {
      const auto get_rack = [&](const Member& member) { return view_.get_rack(member); };
      return count_root_racks(group.members(), is_usable, get_rack) >= kMinInSyncRootReplicaCount;
    }
    return std::ranges::count_if(group.members(), is_usable) >= get_code(group).get_unit_count();
  }

  // True if a replicated group accepts writes now.
  bool is_working_group(const Group& group) const {
    const auto is_working = [&](const Member& member) {
      return (group.kind() == Group::ROOTS ? member.state() == Member::IN_SYNC
                                           : is_active_member(member)) &&
             !view_.get_drive(member.drive_id()).record.is_suspended();
    };
    const auto get_rack = [&](const Member& member) { return view_.get_rack(member); };
    return count_root_racks(group.members(), is_working, get_rack) >= kMinInSyncRootReplicaCount;
  }

  // Only data units serve reads, so they go to the drives that have the fewest.
  void assign_data_units(GroupClass& group_class, std::vector<const DriveView*>& drives) const {
    const auto get_count = [&](const DriveView* drive) -> std::uint32_t& {
      return group_class.data_unit_counts[view_.get_index(drive->record.id())];
    };
    std::ranges::sort(drives, {}, [&, unsorted = drives](const DriveView* drive) {
      return std::pair(get_count(drive), std::ranges::find(unsorted, drive) - unsorted.begin());
    });
    for (const DriveView* drive : std::span(drives).first(group_class.code.data_count)) {
      ++get_count(drive);
    }
  }

  // Returns false if the candidates that pass the filter cannot hold a group. A `group_id` of zero
  // gives a random one.
  bool create_group(GroupClass& group_class, DriveFilter is_acceptable,
                    std::uint64_t group_id = 0) {
    std::vector<const DriveView*> drives =
        group_class.selector.find_group_drives(group_class.code, is_acceptable);
    if (drives.empty()) {
      return false;
    }
    if (group_class.code.data_count > 1) {
      assign_data_units(group_class, drives);
    }
    Group group;
    group.set_id(group_id != 0 ? group_id : generate_random_() | 1);
    group.set_kind(Group::UNITS);
    group.set_data_count(group_class.code.data_count);
    group.set_parity_count(group_class.code.parity_count);
    std::vector<DriveId> drive_ids;
    for (const DriveView* drive : drives) {
      group_class.selector.change_group_count(*drive, 1);
      Member& member = *group.add_members();
      member.set_drive_id(drive->record.id());
      member.set_state(Member::IN_SYNC);
      member.set_unit_index(static_cast<std::uint32_t>(drive_ids.size()));
      drive_ids.push_back(drive->get_id());
    }
    const auto observe_drive = [&](DriveId drive_id) {
      return view_.get_drive(to_integer(drive_id)).observe_root_replica(group);
    };
    add_change(group_class.kind == Group::ROOTS
                   ? create_root_group(GroupId{group.id()}, drive_ids, observe_drive)
                   : group);
    return true;
  }

  void create_groups(GroupClass& group_class, std::uint64_t groups_per_drive) {
    const auto drive_count = static_cast<std::uint64_t>(
        std::ranges::count_if(view_.get_drives(), &DriveView::is_candidate));
    const std::uint64_t width = group_class.code.get_unit_count();
    if (drive_count < width) {
      return;
    }
    std::uint64_t group_count = 0;
    std::vector<std::uint64_t> counts_by_rack(view_.get_rack_count());
    bool has_working_group = false;
    const auto count_group = [&](const Group& group) {
      ++group_count;
      has_working_group = has_working_group || is_working_group(group);
      for (const Member& member : group.members()) {
        counts_by_rack[view_.get_drive(member.drive_id()).rack_index] +=
            is_active_member(member) ? 1U : 0U;
      }
    };
    for (const GroupId group_id : group_class.group_ids) {
      if (const Group& group = get_planned_group(group_id); is_usable_group(group)) {
        count_group(group);
      }
    }
    // Even groups of the same drives differ in those that have the data units.
    const std::uint64_t useful_count = std::max(kGroupsPerSpareDrive * (drive_count - width) + 1,
                                                group_class.code.data_count > 1 ? width : 1);
    const std::uint64_t expected_count =
        divide_rounding_up(drive_count * std::min(groups_per_drive, useful_count), width);
    const std::uint64_t max_count = std::min(expected_count, group_count + kMaxChangeCount / 2);
    while (group_count < max_count && create_group(group_class, [](const auto&) { return true; })) {
      count_group(changes_.back());
    }
    is_creation_pending_ |= group_count == max_count && max_count < expected_count;
    // New volumes do not wait for the replacement of suspended drives.
    if (!has_working_group && group_class.code == kReplicatedCode &&
        create_group(group_class, [](const auto&) { return true; })) {
      COUNT_PROBE("stripe_placement.working_group_created");
      count_group(changes_.back());
    }
    if (group_class.kind == Group::ROOTS || group_class.code != kReplicatedCode) {
      return;
    }
    // During a rack's outage, a group outside it gives new stripes three copies (B2).
    for (std::uint32_t rack = 0; rack < counts_by_rack.size(); ++rack) {
      const auto is_outside = [rack](const DriveView& drive) { return drive.rack_index != rack; };
      if (counts_by_rack[rack] >= group_count && create_group(group_class, is_outside)) {
        COUNT_PROBE("stripe_placement.group_created_outside_rack");
        count_group(changes_.back());
      }
    }
  }

  // The number of groups is bounded by that of the drives, so a drive that replaces another gets
  // its share by taking memberships from the others.
  void rebalance_groups(GroupClass& group_class) {
    std::set<std::uint32_t> changing_nodes;
    for (const DriveView& drive : view_.get_drives()) {
      if (drive.is_absent && !drive.is_rebuilt) {
        changing_nodes.insert(drive.node_index);
      }
    }
    const auto sample_groups = [&](const DriveView& drive, std::uint32_t max_incoming_count,
                                   SourceFinder find_source) {
      const std::size_t index = view_.get_index(drive.record.id());
      const std::vector<GroupId>& group_ids = group_class.group_ids;
      const std::uint64_t first_sample = generate_random_();
      for (std::size_t sample = 0;
           sample < std::min(kRebalanceSampleCount, group_ids.size()) && !is_plan_full() &&
           incoming_counts_[index] < max_incoming_count &&
           !changing_nodes.contains(drive.node_index);
           ++sample) {
        const GroupId group_id =
            group_ids[(first_sample % group_ids.size() + sample) % group_ids.size()];
        move_member_if_better(group_class, *table_.find_group(group_id), drive, find_source);
      }
    };
    for (const DriveView* drive :
         group_class.selector.list_underloaded_drives(kMaxRebalancedDriveCount)) {
      sample_groups(*drive, kMaxIncomingMoveCount, &GroupPlanner::find_loaded_member);
    }
    // New groups give an added drive its count but no data, and each of them has a full member.
    for (const DriveView* drive : list_underfilled_drives()) {
      sample_groups(*drive, /*max_incoming_count=*/1, &GroupPlanner::find_filled_member);
    }
  }

  // The emptiest candidates, if another one is clearly fuller.
  std::vector<const DriveView*> list_underfilled_drives() const {
    std::vector<const DriveView*> drives;
    double max_fill = 0;
    for (const DriveView& drive : view_.get_drives()) {
      if (drive.is_candidate()) {
        drives.push_back(&drive);
        max_fill = std::max(max_fill, compute_fill(drive));
      }
    }
    const auto get_fill = [](const DriveView* drive) { return compute_fill(*drive); };
    std::erase_if(drives, [&](const DriveView* drive) {
      return max_fill <= kMaxUnbalancedFill || 1 - get_fill(drive) < kMinFreeRatio * (1 - max_fill);
    });
    std::ranges::sort(drives, {},
                      [&](const DriveView* drive) { return std::pair(get_fill(drive), drive); });
    drives.resize(std::min(drives.size(), kMaxRebalancedDriveCount));
    return drives;
  }

  // create_groups() would replace it after a move into that rack, and so on without end.
  bool is_last_group_outside_rack(const GroupClass& group_class, const Group& group,
                                  std::uint32_t rack_index) const {
    const auto is_outside = [&](const Group& candidate) {
      return is_usable_group(candidate) &&
             std::ranges::none_of(candidate.members(), [&](const Member& member) {
               return is_active_member(member) &&
                      view_.get_drive(member.drive_id()).rack_index == rack_index;
             });
    };
    return group_class.code == kReplicatedCode && is_outside(group) &&
           std::ranges::none_of(group_class.group_ids, [&](GroupId group_id) {
             return group_id != GroupId{group.id()} && is_outside(get_planned_group(group_id));
           });
  }

  // A move leaves its source at least as loaded as its destination, so moves come to an end. It
  // does not fill a drive so far that find_filled_member() would undo it.
  const DriveView* find_loaded_member(const GroupClass& group_class, const Group& group,
                                      const DriveView& destination) const {
    const std::uint64_t size_bytes = estimate_member_bytes(group);
    const auto added_bytes =
        static_cast<double>(size_bytes + incoming_bytes_[view_.get_index(destination.record.id())]);
    const double fill = compute_fill(destination, added_bytes);
    // The move must leave space for new writes.
    if (!has_space(destination, 2 * size_bytes)) {
      return nullptr;
    }
    const DriveView* source = nullptr;
    double min_load = group_class.selector.get_load(destination, 1);
    for (const Member& member : group.members()) {
      const DriveView& drive = view_.get_drive(member.drive_id());
      const bool keeps_fill_balanced =
          size_bytes == 0 || fill <= kMaxUnbalancedFill ||
          (drive.report != nullptr &&
           fill <= compute_fill(drive, -static_cast<double>(size_bytes)));
      if (const double load = group_class.selector.get_load(drive, -1);
          load >= min_load && keeps_fill_balanced &&
          can_replace_member(group, view_, member.drive_id(), destination)) {
        min_load = load;
        source = &drive;
      }
    }
    return source;
  }

  // A move leaves its source at least as full as its destination. A drive gives up one member at a
  // time, since its report counts a member until that is erased.
  const DriveView* find_filled_member(const GroupClass& /*group_class*/, const Group& group,
                                      const DriveView& destination) const {
    const auto size_bytes = static_cast<double>(estimate_member_bytes(group));
    // The copy must not need the reserve for repair.
    const std::uint64_t margin_bytes =
        SpacePolicy::count_destage_margin(destination.record.size_bytes() / kBlockSize) *
        kBlockSize;
    if (static_cast<double>(destination.report->status.available_bytes()) <
        size_bytes + static_cast<double>(margin_bytes)) {
      return nullptr;
    }
    const DriveView* source = nullptr;
    double min_fill =
        std::max(kMaxUnbalancedFill, 1 - (1 - compute_fill(destination)) / kMinFreeRatio);
    for (const Member& member : group.members()) {
      const DriveView& drive = view_.get_drive(member.drive_id());
      if (size_bytes > 0 && drive.is_candidate() && compute_fill(drive) > min_fill &&
          outgoing_counts_[view_.get_index(member.drive_id())] == 0 &&
          compute_fill(drive, -size_bytes) >= compute_fill(destination, size_bytes) &&
          can_replace_member(group, view_, member.drive_id(), destination)) {
        min_fill = compute_fill(drive);
        source = &drive;
      }
    }
    return source;
  }

  void move_member_if_better(GroupClass& group_class, const Group& group,
                             const DriveView& destination, SourceFinder find_source) {
    if (change_indexes_.contains(group.id()) ||
        !std::ranges::all_of(group.members(), [](const Member& member) {
          return member.state() == Member::IN_SYNC;
        })) {
      return;
    }
    const DriveView* source = (this->*find_source)(group_class, group, destination);
    if (source == nullptr || !has_all_units(group, view_) ||
        is_last_group_outside_rack(group_class, group, destination.rack_index)) {
      return;
    }
    COUNT_PROBE("stripe_placement.member_rebalanced");
    record_move(group_class, *source, destination, estimate_member_bytes(group));
    Group next = group;
    replace_member(next, source->record.id(), destination.record.id());
    add_change(std::move(next));
  }

  const GroupTable& table_;
  const FleetView& view_;
  RandomGenerator generate_random_;
  std::map<std::tuple<Group::Kind, std::uint32_t, std::uint32_t>, GroupClass> classes_;
  absl::flat_hash_map<std::uint64_t, std::vector<const DriveView*>> unlisted_drives_;
  // By drive index: its JOINING memberships, and the bytes that this plan moves to it.
  std::vector<std::uint32_t> incoming_counts_;
  std::vector<std::uint64_t> incoming_bytes_;
  std::vector<std::uint32_t> outgoing_counts_;  // Its memberships that are being replaced.
  bool is_creation_pending_ = false;
  std::vector<Group> changes_;
  absl::flat_hash_map<std::uint64_t, std::size_t> change_indexes_;  // By group id.
};

}  // namespace

std::vector<Group> plan_groups(const GroupTable& table, const FleetView& view,
                               ErasureCode usual_code, const ControllerOptions& options,
                               RandomGenerator generate_random) {
  return GroupPlanner(table, view, generate_random)
      .plan_changes(usual_code, options.groups_per_drive);
}

}  // namespace twinblk::stripe
