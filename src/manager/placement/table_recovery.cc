#include "manager/placement/table_recovery.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace twinblk::stripe {
namespace {

constexpr std::uint64_t kRebuildVersionGap = std::uint64_t{1} << 24;
// A higher version stems from damage, and would leave no room for later ones.
constexpr std::uint64_t kMaxVersion = std::uint64_t{1} << 62;

bool is_newer_version(const GroupTable& table, std::uint64_t group_id, std::uint64_t version) {
  const proto::StripeGroup* known = table.find_group(GroupId{group_id});
  return version > (known != nullptr ? known->version() : 0) && version < kMaxVersion;
}

}  // namespace

RollbackEvidence find_rollback_evidence(const GroupTable& table, const FleetView& view) {
  RollbackEvidence evidence;
  std::map<std::uint64_t, std::pair<std::uint64_t, std::size_t>> newest_drives;  // By group id.
  for (const DriveView& drive : view.get_drives()) {
    if (drive.report == nullptr) {
      continue;
    }
    if (const std::uint64_t version = drive.report->status.table_version(); version < kMaxVersion) {
      evidence.max_version = std::max(evidence.max_version, version);
    }
    for (const proto::GroupStatus& status : *drive.report->groups) {
      if (is_newer_version(table, status.group_id(), status.version())) {
        auto& location = newest_drives[status.group_id()];
        location = std::max(location, {status.version(), view.get_index(drive.record.id())});
      }
    }
  }
  std::set<std::size_t> indexes;
  for (const auto& [group_id, location] : newest_drives) {
    evidence.max_version = std::max(evidence.max_version, location.first);
    if (const DriveView& drive = view.get_drives()[location.second];
        indexes.insert(location.second).second) {
      evidence.sources.push_back({drive.server->endpoint, drive.get_id()});
    }
  }
  return evidence;
}

Future<std::vector<proto::StripeGroup>> fetch_stored_groups(RpcClient& rpc_client,
                                                            std::vector<StoredGroupSource> sources,
                                                            Duration timeout) {
  std::vector<Future<Result<Message<proto::GroupTableUpdate>>>> calls;
  for (const StoredGroupSource& source : sources) {
    proto::ListStoredGroupsRequest request;
    request.set_drive_id(to_integer(source.drive_id));
    calls.push_back(
        rpc_client.call<proto::GroupTableUpdate>(source.endpoint, request, {.timeout = timeout}));
  }
  std::vector<proto::StripeGroup> groups;
  for (auto& call : calls) {
    const Result<Message<proto::GroupTableUpdate>> response = co_await call;
    if (response.is_ok()) {
      groups.insert(groups.end(), response->body.groups().begin(), response->body.groups().end());
    }
  }
  co_return groups;
}

void add_recovered_groups(const GroupTable& table, std::vector<proto::StripeGroup> stored_groups,
                          TableChanges& changes) {
  std::set<std::uint64_t> added_drive_ids;
  for (const DriveChange& change : changes.drives) {
    added_drive_ids.insert(change.drive.id());
  }
  std::set<std::uint64_t> added_group_ids;
  std::ranges::sort(stored_groups, std::greater<>(), &proto::StripeGroup::version);
  for (proto::StripeGroup& group : stored_groups) {
    const proto::StripeGroup* known = table.find_group(GroupId{group.id()});
    if (!is_newer_version(table, group.id(), group.version()) || !validate_group(group).is_ok() ||
        (known != nullptr &&
         (known->kind() != group.kind() || get_code(*known) != get_code(group))) ||
        !added_group_ids.insert(group.id()).second) {
      continue;
    }
    for (const proto::GroupMember& member : group.members()) {
      if (table.find_drive(DriveId{member.drive_id()}) == nullptr &&
          added_drive_ids.insert(member.drive_id()).second) {
        proto::Drive& drive = changes.drives.emplace_back().drive;
        drive.set_id(member.drive_id());
        drive.set_is_suspended(true);
      }
    }
    changes.recovered_groups.push_back(std::move(group));
  }
}

std::uint64_t choose_rebuild_version(std::uint64_t max_known_version) {
  return max_known_version + kRebuildVersionGap;
}

}  // namespace twinblk::stripe
