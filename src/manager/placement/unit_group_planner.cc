#include "manager/placement/unit_group_planner.h"

#include <algorithm>
#include <iterator>
#include <vector>

#include "base/probe.h"
#include "manager/placement/group_retirement.h"

namespace twinblk::stripe {
namespace {

using Member = proto::GroupMember;

// Beyond this the oldest is forgotten.
constexpr int kMaxDroppedDriveCount = 32;

Member& get_member(proto::StripeGroup& group, std::uint64_t drive_id) {
  return *std::ranges::find(*group.mutable_members(), drive_id, &Member::drive_id);
}

void erase_member(proto::StripeGroup& group, std::uint64_t drive_id) {
  group.mutable_members()->erase(std::ranges::find(group.members(), drive_id, &Member::drive_id));
}

void add_member(proto::StripeGroup& group, std::uint64_t drive_id, Member::State state,
                std::uint32_t unit_index) {
  Member& member = *group.add_members();
  member.set_drive_id(drive_id);
  member.set_state(state);
  member.set_unit_index(unit_index);
}

GroupSpread get_remaining_spread(const proto::StripeGroup& group, const FleetView& view,
                                 std::uint64_t member_drive_id) {
  GroupSpread spread(get_code(group));
  for (const Member& member : group.members()) {
    if (is_active_member(member) && member.drive_id() != member_drive_id) {
      spread.add_drive(view.get_drive(member.drive_id()));
    }
  }
  return spread;
}

// A drive stores at most one unit of a stripe.
bool is_unrelated_drive(const proto::StripeGroup& group, const DriveView& drive) {
  return find_member(group, drive.get_id()) == nullptr &&
         drive.get_group_status(group).stored_bytes() == 0;
}

// The loss of a server that has members with two unit indexes counts twice, and can leave the
// others unable to tell that they have every stripe.
bool has_other_index_on_node(const proto::StripeGroup& group, const FleetView& view,
                             std::uint32_t unit_index, const DriveView& drive,
                             bool counts_only_silent) {
  return std::ranges::any_of(group.members(), [&](const Member& member) {
    const DriveView& other = view.get_drive(member.drive_id());
    return member.state() == Member::OUTGOING && member.unit_index() != unit_index &&
           other.node_index == drive.node_index && (!counts_only_silent || other.report == nullptr);
  });
}

class UnitGroupPlanner {
 public:
  UnitGroupPlanner(const proto::StripeGroup& group, const UnitGroupEnvironment& environment)
      : group_(group), view_(environment.view), environment_(environment) {}

  std::optional<proto::StripeGroup> plan_next_version() {
    if (const auto state = plan_group_state(group_, view_); state != group_.state()) {
      edit_group().set_state(state);
    }
    if (!next_ && group_.state() != proto::StripeGroup::RETIRED) {
      add_unlisted_drives();
      replace_members();
      // The members' reports say nothing about a location or a replacement that was just added.
      if (!next_) {
        advance_members();
      }
    }
    forget_dropped_drives();
    return std::move(next_);
  }

 private:
  proto::StripeGroup& edit_group() { return next_ ? *next_ : next_.emplace(group_); }
  const proto::StripeGroup& get_planned_group() const { return next_ ? *next_ : group_; }

  // Such a drive may have the only copy of a unit, so it leaves as any other member does (B7).
  void add_unlisted_drives() {
    for (const DriveView* location : environment_.unlisted_drives) {
      const std::uint32_t unit_index = location->get_group_status(group_).unit_index();
      if (unit_index < get_code(group_).get_unit_count() &&
          find_member(get_planned_group(), location->get_id()) == nullptr) {
        COUNT_PROBE("stripe_placement.unlisted_drive_added");
        add_member(edit_group(), location->record.id(), Member::OUTGOING, unit_index);
      }
    }
  }

  void replace_members() {
    std::vector<std::uint64_t> drive_ids = list_misplaced_drives(group_, view_);
    bool is_loss_accepted = false;
    for (const Member& member : group_.members()) {
      const DriveView& drive = view_.get_drive(member.drive_id());
      is_loss_accepted |= drive.record.is_abandoned();
      if (is_active_member(member) &&
          (drive.needs_replacement() || drive.get_group_status(group_).lacks_space()) &&
          std::ranges::count(drive_ids, member.drive_id()) == 0) {
        drive_ids.push_back(member.drive_id());
      }
    }
    // A replacement could rebuild nothing, and might see no trace of the stripes that it lacks.
    if (drive_ids.empty() ||
        (count_reachable_units(group_, view_) < group_.data_count() && !is_loss_accepted)) {
      return;
    }
    for (const std::uint64_t drive_id : drive_ids) {
      if (const DriveView* replacement =
              find_replacement(*find_member(group_, DriveId{drive_id}))) {
        replace_member(edit_group(), drive_id, replacement->record.id());
      }
    }
  }

  const DriveView* find_replacement(const Member& replaced) const {
    const proto::StripeGroup& group = get_planned_group();
    const GroupSpread spread = get_remaining_spread(group, view_, replaced.drive_id());
    const proto::GroupStatus& status = view_.get_drive(replaced.drive_id()).get_group_status(group);
    for (const Member& member : group.members()) {
      const DriveView& drive = view_.get_drive(member.drive_id());
      // Otherwise two full drives would take turns.
      if (status.lacks_space() &&
          drive.get_group_status(group).stored_bytes() <= status.stored_bytes()) {
        continue;
      }
      if (member.state() == Member::OUTGOING && member.unit_index() == replaced.unit_index() &&
          drive.is_candidate() && spread.can_add_drive(drive)) {
        COUNT_PROBE("stripe_placement.outgoing_member_rejoined");
        return &drive;
      }
    }
    // The release of an outgoing member that answers, and the end of an accepted loss, can depend
    // on this replacement.
    const DriveView& source = view_.get_drive(replaced.drive_id());
    const bool is_given_up = source.is_removed() || source.record.is_abandoned();
    for (const bool is_last_resort : {false, true}) {
      const DriveView* replacement = environment_.choose_drive(source, [&](const DriveView& drive) {
        return spread.can_add_drive(drive) && is_unrelated_drive(group, drive) &&
               ((is_last_resort && is_given_up) ||
                !has_other_index_on_node(group, view_, replaced.unit_index(), drive,
                                         is_last_resort));
      });
      if (replacement != nullptr || std::ranges::all_of(group.members(), is_active_member)) {
        return replacement;
      }
    }
    return nullptr;
  }

  // A drive stores one unit of a stripe, so it can replace a lost member only after its release.
  // That needs only its own replacement and the other reachable members to be complete (B11).
  bool is_needed_as_replacement(const Member& outgoing) const {
    const DriveView& candidate = view_.get_drive(outgoing.drive_id());
    bool is_needed = false;
    for (const Member& member : group_.members()) {
      const DriveView& drive = view_.get_drive(member.drive_id());
      if (!is_active_member(member) || drive.has_all_units(group_)) {
        continue;
      }
      if (drive.report != nullptr || !drive.needs_replacement() ||
          member.unit_index() == outgoing.unit_index()) {
        return false;
      }
      is_needed |= get_remaining_spread(group_, view_, member.drive_id()).can_add_drive(candidate);
    }
    return is_needed && candidate.is_candidate();
  }

  // A lost member that stayed longer would count against the next loss in its group.
  bool is_replacement_complete(const Member& replaced) const {
    return std::ranges::any_of(group_.members(), [&](const Member& member) {
      return is_active_member(member) && member.unit_index() == replaced.unit_index() &&
             view_.get_drive(member.drive_id()).has_all_units(group_);
    });
  }

  // The other members' listings miss a unit that one of them has lost in a rollback, so only a
  // listing of the outgoing member shows that it has nothing of its own (B11).
  bool is_copied(const Member& outgoing) const {
    return std::ranges::any_of(group_.members(), [&](const Member& member) {
      const DriveView& drive = view_.get_drive(member.drive_id());
      return is_active_member(member) && member.unit_index() == outgoing.unit_index() &&
             drive.has_all_obtainable_units(group_) &&
             std::ranges::count(drive.get_group_status(group_).uncopied_drive_ids(),
                                outgoing.drive_id()) == 0;
    });
  }

  // The replacement lacks the stripes that the other members have missed or lost in a rollback.
  void drop_member(std::uint64_t drive_id) {
    erase_member(edit_group(), drive_id);
    auto& drive_ids = *edit_group().mutable_dropped_drive_ids();
    drive_ids.Add(drive_id);
    if (drive_ids.size() > kMaxDroppedDriveCount) {
      drive_ids.erase(drive_ids.begin());
    }
  }

  // One that returns with units becomes a member in the same version, so no read fails in between.
  void forget_dropped_drives() {
    const proto::StripeGroup& group = get_planned_group();
    std::vector<std::uint64_t> drive_ids;
    std::ranges::copy_if(
        group.dropped_drive_ids(), std::back_inserter(drive_ids), [&](std::uint64_t drive_id) {
          if (!view_.contains_drive(drive_id) || find_member(group, DriveId{drive_id}) != nullptr) {
            return false;
          }
          const DriveView& drive = view_.get_drive(drive_id);
          return drive.may_return() ||
                 (!drive.is_removed() && drive.get_group_status(group).stored_bytes() > 0);
        });
    if (std::ssize(drive_ids) != group.dropped_drive_ids_size()) {
      edit_group().mutable_dropped_drive_ids()->Assign(drive_ids.begin(), drive_ids.end());
    }
  }

  void advance_members() {
    const bool has_inactive_member = !std::ranges::all_of(group_.members(), is_active_member);
    const bool is_complete =
        has_inactive_member && std::ranges::all_of(group_.members(), [this](const Member& member) {
          return !is_active_member(member) ||
                 view_.get_drive(member.drive_id()).has_all_obtainable_units(group_);
        });
    for (const Member& member : group_.members()) {
      if (member.state() == Member::IN_SYNC) {
        continue;
      }
      const DriveView& drive = view_.get_drive(member.drive_id());
      const proto::GroupStatus& status = drive.get_group_status(group_);
      const bool is_lost = drive.report == nullptr && drive.record.is_suspended();
      const bool is_current = status.version() == group_.version();
      if (member.state() == Member::JOINING) {
        if (is_current && (status.is_caught_up() || status.lacks_only_lost_units())) {
          get_member(edit_group(), member.drive_id()).set_state(Member::IN_SYNC);
        }
      } else if (member.state() == Member::RELEASED) {
        if (is_lost || (is_current && status.stored_bytes() == 0)) {
          erase_member(edit_group(), member.drive_id());
        }
      } else if (drive.record.is_abandoned() ||
                 (is_lost && (is_replacement_complete(member) || drive.is_removed()))) {
        drop_member(member.drive_id());
      } else if ((is_complete || is_needed_as_replacement(member)) && is_copied(member)) {
        get_member(edit_group(), member.drive_id()).set_state(Member::RELEASED);
      }
    }
  }

  const proto::StripeGroup& group_;
  const FleetView& view_;
  const UnitGroupEnvironment& environment_;
  std::optional<proto::StripeGroup> next_;
};

}  // namespace

std::optional<proto::StripeGroup> plan_unit_group(const proto::StripeGroup& group,
                                                  const UnitGroupEnvironment& environment) {
  return UnitGroupPlanner(group, environment).plan_next_version();
}

bool has_all_units(const proto::StripeGroup& group, const FleetView& view) {
  return std::ranges::all_of(group.members(), [&](const Member& member) {
    return !is_active_member(member) || view.get_drive(member.drive_id()).has_all_units(group);
  });
}

bool can_replace_member(const proto::StripeGroup& group, const FleetView& view,
                        std::uint64_t member_drive_id, const DriveView& drive) {
  return is_unrelated_drive(group, drive) &&
         get_remaining_spread(group, view, member_drive_id).can_add_drive(drive);
}

void replace_member(proto::StripeGroup& group, std::uint64_t member_drive_id,
                    std::uint64_t drive_id) {
  Member& replaced = get_member(group, member_drive_id);
  replaced.set_state(Member::OUTGOING);
  if (find_member(group, DriveId{drive_id}) != nullptr) {
    get_member(group, drive_id).set_state(Member::JOINING);
  } else {
    add_member(group, drive_id, Member::JOINING, replaced.unit_index());
  }
}

}  // namespace twinblk::stripe
