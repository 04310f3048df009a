#include "backend/root/root_group_planner.h"

#include <algorithm>
#include <utility>

namespace twinblk::stripe {
namespace {

using State = proto::GroupMember::State;

// Former members that have not handed over their roots. Beyond this the oldest is forgotten.
constexpr std::ptrdiff_t kMaxOutgoingCount = 3;

struct Member {
  DriveId drive_id{};
  State state = proto::GroupMember::IN_SYNC;
  std::uint64_t session_id = 0;
  RootMemberObservation observation;
  // By a report about the group's current version and this session.
  bool is_caught_up = false;

  std::string_view get_rack() const { return observation.rack; }
  bool is_in_sync() const { return state == proto::GroupMember::IN_SYNC; }
  bool is_outgoing() const { return state == proto::GroupMember::OUTGOING; }
  bool is_running() const { return observation.session_id != 0 && !observation.is_suspended; }
  bool is_kept() const { return !is_outgoing() && !observation.needs_replacement; }
  bool is_authoritative() const { return is_in_sync() && is_running() && is_caught_up; }
  // It has every root that an active member has.
  bool has_all_roots() const { return is_caught_up && !observation.is_merging; }
};
using Members = std::vector<Member>;

template <typename Predicate>
int count_racks(const Members& members, Predicate is_counted) {
  return count_root_racks(members, is_counted, &Member::get_rack);
}

int count_running_racks(const Members& members) {
  return count_racks(
      members, [](const Member& member) { return member.is_in_sync() && member.is_running(); });
}

Members observe_members(const proto::StripeGroup& group,
                        absl::FunctionRef<RootMemberObservation(DriveId)> observe_drive) {
  Members members;
  for (const proto::GroupMember& member : group.members()) {
    const RootMemberObservation observation = observe_drive(DriveId{member.drive_id()});
    members.push_back({DriveId{member.drive_id()}, member.state(), member.session_id(), observation,
                       observation.is_caught_up && observation.group_version == group.version() &&
                           observation.session_id == member.session_id()});
  }
  return members;
}

void store_members(const Members& members, proto::StripeGroup& group) {
  group.clear_members();
  for (const Member& member : members) {
    proto::GroupMember& stored = *group.add_members();
    stored.set_drive_id(to_integer(member.drive_id));
    stored.set_state(member.state);
    stored.set_session_id(member.session_id);
  }
}

// A restarted member stays in sync. If it were demoted, a power loss could leave a member that
// stays down as one of the last two.
void admit_members(Members& members) {
  for (Member& member : members) {
    if (!member.is_running()) {
      continue;
    }
    member.session_id = member.observation.session_id;
    if (member.state == proto::GroupMember::JOINING && member.is_caught_up) {
      member.state = proto::GroupMember::IN_SYNC;
    } else if (member.state == proto::GroupMember::EVICTED && !member.observation.is_abandoned) {
      member.state = proto::GroupMember::JOINING;
      member.is_caught_up = false;
    }
  }
}

// An eviction that leaves a stopped member in sync would not let commits continue, and would make
// the group depend on that member's return. A destroyed member is evicted regardless, because a
// restarted one would otherwise wait for it to catch up. A replaced one may return, so it stays
// while the last running member needs no catch-up.
void evict_members(Members& members) {
  const int running_count = count_running_racks(members);
  const bool has_caught_up_member = std::ranges::any_of(members, [](const Member& member) {
    return member.is_in_sync() && member.is_running() && member.observation.is_caught_up;
  });
  for (Member& member : members) {
    const bool is_failed = member.observation.is_suspended ||
                           (member.observation.is_abandoned && !member.is_running());
    const bool is_destroyed = member.observation.is_abandoned ||
                              (member.observation.is_replaced && !has_caught_up_member);
    const auto required_count = is_destroyed ? 1 : kMinInSyncRootReplicaCount;
    if (is_failed && (member.state == proto::GroupMember::JOINING ||
                      (member.is_in_sync() && running_count >= required_count))) {
      member.state = proto::GroupMember::EVICTED;
    }
  }
}

void retire_members(Members& members) {
  std::erase_if(members, [](const Member& member) {
    return (member.is_outgoing() && member.is_caught_up) ||
           (member.observation.is_abandoned && !member.is_running() && !member.is_in_sync());
  });
  const auto is_usable = [](const Member& member) {
    return member.is_kept() && member.is_authoritative();
  };
  if (count_racks(members, is_usable) >= kRootReplicaCount) {
    Members retained;
    for (Member& member : members) {
      retained.push_back(member);
      const int rack_count = count_racks(retained, is_usable);
      if (rack_count < std::ssize(retained) || rack_count > kRootReplicaCount) {
        retained.pop_back();
        member.state = proto::GroupMember::OUTGOING;
      }
    }
  }
  if (std::ranges::count_if(members, &Member::is_outgoing) > kMaxOutgoingCount) {
    members.erase(std::ranges::find_if(members, &Member::is_outgoing));
  }
}

// After a rollback of etcd, such a drive may have the only current roots.
void add_unlisted_drives(Members& members, const RootGroupEnvironment& environment) {
  for (const DriveId drive_id : environment.unlisted_drives) {
    if (std::ranges::count_if(members, &Member::is_outgoing) >= kMaxOutgoingCount) {
      const auto stopped = std::ranges::find_if(members, [](const Member& member) {
        return member.is_outgoing() && !member.is_running();
      });
      if (stopped == members.end() || environment.observe_drive(drive_id).is_suspended) {
        continue;
      }
      members.erase(stopped);
    }
    const RootMemberObservation observation = environment.observe_drive(drive_id);
    members.push_back(
        {drive_id, proto::GroupMember::OUTGOING, observation.session_id, observation});
  }
}

void add_replacement(Members& members, const RootGroupEnvironment& environment) {
  std::vector<DriveId> kept_drive_ids;
  for (const Member& member : members) {
    if (member.is_kept()) {
      kept_drive_ids.push_back(member.drive_id);
    }
  }
  if (count_racks(members, &Member::is_kept) >= kRootReplicaCount ||
      std::ranges::none_of(members, &Member::is_authoritative)) {
    return;
  }
  if (const std::optional<DriveId> drive_id = environment.choose_drive(kept_drive_ids)) {
    // An outgoing member keeps its roots, and the others merge them as after an eviction.
    std::erase_if(members, [&](const Member& member) { return member.drive_id == *drive_id; });
    members.push_back(
        {*drive_id, proto::GroupMember::JOINING, environment.observe_drive(*drive_id).session_id});
  }
}

}  // namespace

proto::StripeGroup create_root_group(
    GroupId group_id, const std::vector<DriveId>& drive_ids,
    absl::FunctionRef<RootMemberObservation(DriveId)> observe_drive) {
  proto::StripeGroup group;
  group.set_id(to_integer(group_id));
  group.set_version(1);
  group.set_kind(proto::StripeGroup::ROOTS);
  group.set_data_count(1);
  group.set_parity_count(kRootReplicaCount - 1);
  Members members;
  for (const DriveId drive_id : drive_ids) {
    members.push_back({.drive_id = drive_id, .session_id = observe_drive(drive_id).session_id});
  }
  store_members(members, group);
  return group;
}

std::optional<proto::StripeGroup> plan_root_group(const proto::StripeGroup& group,
                                                  const RootGroupEnvironment& environment) {
  Members members = observe_members(group, environment.observe_drive);
  if (std::ranges::any_of(members, [&group](const Member& member) {
        return member.observation.group_version > group.version();
      })) {
    return std::nullopt;
  }
  admit_members(members);
  evict_members(members);
  retire_members(members);
  add_unlisted_drives(members, environment);
  add_replacement(members, environment);
  proto::StripeGroup next = group;
  store_members(members, next);
  if (next.SerializeAsString() == group.SerializeAsString()) {
    return std::nullopt;
  }
  next.set_version(group.version() + 1);
  return next;
}

bool is_root_group_healthy(const proto::StripeGroup& group,
                           absl::FunctionRef<RootMemberObservation(DriveId)> observe_drive) {
  const Members members = observe_members(group, observe_drive);
  return count_racks(members, [](const Member& member) {
           return member.is_authoritative() && member.has_all_roots();
         }) >= kRootReplicaCount;
}

}  // namespace twinblk::stripe
