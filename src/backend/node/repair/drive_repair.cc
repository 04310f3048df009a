#include "backend/node/repair/drive_repair.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "qos/background_pacer.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// Each holds the sources of one unit: at most one stripe.
constexpr int kWorkerCount = 8;
constexpr Duration kFailureDelay = 100ms;
constexpr Duration kWarningInterval = 30s;
constexpr std::size_t kErasureBatchSize = 256;

}  // namespace

DriveRepair::DriveRepair(ServerContext& server, ExclusionChecker& exclusions, Semaphore& listings,
                         DriveStore& drive)
    : context_{server, exclusions, listings, drive} {
  for (int index = 0; index < kWorkerCount; ++index) {
    workers_.add_task(rebuild_units());
  }
}

void DriveRepair::update_members() {
  const GroupDirectory& groups = context_.server.groups;
  const DriveId drive_id = context_.drive.get_drive_id();
  Members previous_members = std::exchange(members_, {});
  if (!context_.drive.get_failure().is_ok()) {
    return;
  }
  for (const GroupId group_id : groups.list_groups_of_drive(drive_id)) {
    const proto::StripeGroup* record = groups.find_group(group_id);
    if (record == nullptr || record->kind() != proto::StripeGroup::UNITS) {
      continue;
    }
    if (auto previous = previous_members.extract(group_id);
        previous && previous.mapped()->get_group().version == record->version()) {
      members_.insert(std::move(previous));
      continue;
    }
    Result<UnitGroup> group = load_unit_group(groups, group_id);
    const UnitLocation* member = group.is_ok() ? group->find_member(drive_id) : nullptr;
    if (member != nullptr && member->state != proto::GroupMember::OUTGOING) {
      members_[group_id] = std::make_shared<MemberRepair>(context_, *std::move(group));
    }
  }
  if (!members_.empty() && !std::exchange(has_listed_inherited_units_, true)) {
    workers_.add_task(verify_inherited_units());
  }
  if (!erasure_.is_pending()) {
    erasure_ = erase_released_units();
  }
}

// A version below the persisted one is from an old or restored table, and is no evidence (B7).
bool DriveRepair::is_released(GroupId group_id) const {
  const proto::StripeGroup* group = context_.server.groups.find_group(group_id);
  return group != nullptr && group->version() >= context_.drive.get_group_version(group_id) &&
         std::ranges::any_of(group->members(), [this](const proto::GroupMember& member) {
           return DriveId{member.drive_id()} == context_.drive.get_drive_id() &&
                  member.state() == proto::GroupMember::RELEASED;
         });
}

Future<> DriveRepair::erase_released_units() {
  DriveStore& drive = context_.drive;
  for (const GroupId group_id : context_.server.groups.list_groups_of_drive(drive.get_drive_id())) {
    while (is_released(group_id)) {
      std::vector<StripeId> ids;
      for (const UnitDescriptor& unit : drive.list_group_units(group_id, {}, kErasureBatchSize)) {
        ids.push_back(unit.stripe_id);
      }
      if (ids.empty()) {
        break;
      }
      COUNT_PROBE("repair.released_units_erased");
      const Status status = co_await drive.delete_units(ids);
      if (!status.is_ok()) {
        co_return;
      }
    }
  }
}

Future<> DriveRepair::verify_inherited_units() {
  DriveStore& drive = context_.drive;
  std::vector<std::multiset<GroupId>::iterator> groups;
  for (const auto& [group_id, member] : members_) {
    if (member->needs_fenced_listing()) {
      groups.push_back(unverified_group_ids_.insert(group_id));
    }
  }
  for (const auto unverified : groups) {
    const GroupId group_id = *unverified;
    std::vector<UnitDescriptor> units = drive.list_group_units(group_id, {}, 1);
    for (; !units.empty(); units = drive.list_group_units(group_id, units[0].stripe_id, 1)) {
      qos::BackgroundPacer& pacer = drive.get_background_pacer();
      const qos::RequestTag tag = co_await pacer.admit_transfer();
      pacer.charge_transfer(count_paid_ios(units[0].unit_page_count * kBlockSize),
                            pacer.get_local_congestion());
      // A unit that fails is marked as damaged, and so is rebuilt.
      std::ignore =
          co_await drive.read_unit(units[0].stripe_id, context_.server.loop.get_time() + tag.slack);
    }
    unverified_group_ids_.erase(unverified);
  }
}

Future<> DriveRepair::rebuild_units() {
  EventLoop& loop = context_.server.loop;
  while (true) {
    std::shared_ptr<MemberRepair> member;
    for (const auto& [group_id, candidate] : members_) {
      if (const std::optional<int> margin = candidate->get_next_margin();
          margin && (member == nullptr || margin < member->get_next_margin())) {
        member = candidate;
      }
    }
    if (member == nullptr) {
      co_await context_.work_added.wait();
      continue;
    }
    const std::optional<RebuildRequest> request = member->take_rebuild();
    if (!request) {
      co_await loop.yield_to_requests();
      continue;
    }
    const auto unverified = unverified_group_ids_.insert(request->unit.group_id);
    Future<Status> rebuild = rebuild_unit(context_.server, context_.drive, *request);
    const Status status = co_await rebuild;
    unverified_group_ids_.erase(unverified);
    member->finish_rebuild(request->unit.stripe_id, status);
    member = nullptr;
    if (status.is_ok()) {
      context_.rebuilt_bytes += request->unit.unit_page_count * kBlockSize;
      continue;
    }
    if (status.get_code() != ErrorCode::kNotFound && loop.get_time() >= next_warning_time_) {
      next_warning_time_ = loop.get_time() + kWarningInterval;
      spdlog::warn("drive_id={:016x} could not rebuild its unit of stripe_id={}: {}",
                   to_integer(context_.drive.get_drive_id()), request->unit.stripe_id, status);
    }
    co_await loop.sleep_for(kFailureDelay);
  }
}

void DriveRepair::describe_drive(proto::DriveStatus& status) const {
  status.set_copied_bytes(context_.rebuilt_bytes);
  for (const auto& [group_id, member] : members_) {
    proto::GroupStatus& group = *status.add_groups();
    group.set_group_id(to_integer(group_id));
    group.set_version(member->get_group().version);
    member->describe_member(group);
    if (unverified_group_ids_.contains(group_id)) {
      group.set_is_caught_up(false);
      group.set_lacks_only_lost_units(false);
    }
  }
}

}  // namespace twinblk::stripe
