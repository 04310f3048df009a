#include "manager/upgrade/stop_check.h"

#include <algorithm>
#include <functional>
#include <iterator>

#include "manager/conversion/converter.h"
#include "manager/restore/metadata_completeness.h"
#include "manager/upgrade/backend_stop_check.h"
#include "manager/upgrade/log_stop_check.h"

namespace twinblk {
namespace {

using Blockers = std::vector<std::string>;
using Names = std::set<std::string>;

constexpr std::size_t kMaxListedBlockerCount = 20;

Result<Names> select_nodes(const ManagerContext& context,
                           const admin::v1::ListStopBlockersRequest& request) {
  if (request.node_names().empty() && request.rack().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "name at least one node, or pass --rack");
  }
  Names names;
  for (const auto& [name, node] : context.cache.get_nodes()) {
    if (!request.rack().empty() && node.rack() == request.rack() && !node.is_removed()) {
      names.insert(name);
    }
  }
  if (!request.rack().empty() && names.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "no node is in rack {:.64}; `twinblk status` lists the racks",
                      request.rack());
  }
  for (const std::string& name : request.node_names()) {
    RETURN_IF_ERROR(validate_name("node", name));
    if (context.cache.find_node(name) == nullptr && !context.store.has_member(name)) {
      return make_error(ErrorCode::kNotFound,
                        "no node named {} is registered; `twinblk status` lists the nodes", name);
    }
    names.insert(name);
  }
  return names;
}

bool includes_role(const MetadataCache& cache, const Names& names, proto::NodeRole role) {
  return std::ranges::any_of(names, [&](const std::string& name) {
    const proto::NodeRecord* node = cache.find_node(name);
    return node != nullptr && node->role() == role;
  });
}

Future<Result<Blockers>> list_manager_blockers(ManagerContext& context, const Names& names) {
  if (!names.contains(context.node_name)) {
    co_return Blockers();
  }
  std::set<ShardId> managers;
  for (const auto& [name, node] : context.cache.get_nodes()) {
    if (node.role() == proto::NODE_ROLE_MANAGER && !node.is_removed() && !names.contains(name)) {
      managers.insert({name, 0});
    }
  }
  const FleetSurvey survey = co_await survey_shards(context, std::move(managers), 0);
  Blockers blockers;
  if (std::ranges::none_of(survey, [](const auto& entry) { return entry.second.is_ok(); })) {
    blockers.emplace_back("no other manager answers, and failovers and commands need one");
  }
  co_return blockers;
}

Future<Result<Blockers>> list_etcd_blockers(ManagerContext& context, const Names& names) {
  const auto stopping_count = std::ranges::count_if(
      names, [&context](const std::string& name) { return context.store.has_member(name); });
  Blockers blockers;
  if (stopping_count == 0) {
    co_return blockers;
  }
  auto member_query = context.store.list_member_certificates();
  const std::vector<Status> errors = co_await context.store.list_member_errors();
  const auto members = co_await member_query;
  for (const Status& error : errors) {
    blockers.emplace_back(error.get_message());
  }
  if (errors.empty() && 2 * stopping_count >= std::ssize(members)) {
    blockers.push_back(fmt::format("etcd would lose its quorum without {} of its {} members",
                                   stopping_count, members.size()));
  }
  co_return blockers;
}

// A volume whose mirror or owner stops opens a new fragment, which needs that quorum too.
Future<Result<Blockers>> list_replica_blockers(ManagerContext& context, const Names& names) {
  const Names members = context.cache.get_replica_nodes().list_members();
  const auto needs_quorum = [&](const std::string& name) {
    return members.contains(name) || !context.cache.get_host_volume_ids(name).empty();
  };
  Blockers blockers;
  if (!context.has_metadata_replicas || std::ranges::none_of(names, needs_quorum)) {
    co_return blockers;
  }
  Names remaining = co_await context.replicas.list_current_replica_nodes();
  std::erase_if(remaining, [&names](const std::string& name) { return names.contains(name); });
  if (!context.cache.get_replica_nodes().is_write_quorum(remaining)) {
    blockers.push_back(
        fmt::format("the metadata replicas would have no write quorum: of those on {}, only [{}] "
                    "would be current",
                    fmt::join(members, ", "), fmt::join(remaining, ", ")));
  }
  co_return blockers;
}

std::uint64_t count_attached_volumes(const MetadataCache& cache, const Names& names) {
  std::uint64_t count = 0;
  for (const std::string& name : names) {
    for (const std::uint64_t volume_id : cache.get_host_volume_ids(name)) {
      count += cache.find_volume(volume_id)->attachment().host() == name ? 1 : 0;
    }
  }
  return count;
}

}  // namespace

Future<Result<admin::v1::ListStopBlockersResponse>> try_list_stop_blockers(
    Operation& operation, const admin::v1::ListStopBlockersRequest& request) {
  ManagerContext& context = operation.context;
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const Result<Names> names = select_nodes(context, request);
  CO_RETURN_IF_ERROR(names);
  operation.pending_step = "the nodes have not answered";
  Blockers blockers;
  if (const Status completeness = require_complete_metadata(context); !completeness.is_ok()) {
    blockers.emplace_back(completeness.get_message());
  }
  for (const std::string& name : *names) {
    if (context.converter->needs_node(name)) {
      blockers.push_back(fmt::format(
          "reads may need the chunks on {} until the conversion to stripes ends", name));
    }
  }
  std::vector<Future<Result<Blockers>>> checks;
  // It takes longest, so the others follow it, and their evidence is as recent as its own.
  if (includes_role(context.cache, *names, proto::NODE_ROLE_STORAGE)) {
    checks.push_back(list_backend_stop_blockers(operation.services,
                                                operation.services.stop_comparisons, *names));
    co_await wait_for_any(checks.back());
  }
  checks.push_back(list_etcd_blockers(context, *names));
  checks.push_back(list_manager_blockers(context, *names));
  checks.push_back(list_replica_blockers(context, *names));
  checks.push_back(list_log_stop_blockers(context, *names));
  for (Future<Result<Blockers>>& check : checks) {
    Result<Blockers> found = co_await check;
    CO_RETURN_IF_ERROR(found);
    std::ranges::move(*found, std::back_inserter(blockers));
  }
  if (const std::size_t count = blockers.size(); count > kMaxListedBlockerCount) {
    blockers.resize(kMaxListedBlockerCount);
    blockers.push_back(fmt::format("{} more", count - kMaxListedBlockerCount));
  }
  admin::v1::ListStopBlockersResponse response;
  response.mutable_node_names()->Add(names->begin(), names->end());
  response.mutable_blockers()->Add(blockers.begin(), blockers.end());
  response.set_attached_volume_count(count_attached_volumes(context.cache, *names));
  co_return std::move(response);
}

}  // namespace twinblk
