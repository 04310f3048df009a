#include "manager/upgrade/upgrade_commands.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/probe.h"
#include "manager/restore/metadata_completeness.h"
#include "manager/upgrade/node_versions.h"

namespace twinblk {
namespace {

constexpr std::size_t kMaxListedNodeCount = 10;

admin::v1::UpgradeStatus describe_upgrade(const ManagerContext& context,
                                          const NodeVersions& versions) {
  admin::v1::UpgradeStatus status;
  status.set_cluster_version(get_release_name(get_cluster_release(context)));
  status.set_is_finalized(is_upgrade_finalized(context, versions));
  for (const auto& [name, version] : versions) {
    admin::v1::NodeVersion& node = *status.add_nodes();
    node.set_name(name);
    node.set_role(std::string(get_role_name(version.role)));
    node.set_version(format_release(version.program_release));
    node.set_cluster_version(format_release(version.cluster_release));
  }
  return status;
}

Status check_all_upgraded(const NodeVersions& versions) {
  std::vector<std::string> descriptions;
  for (const auto& [name, version] : versions) {
    if (version.program_release != kCurrentRelease) {
      descriptions.push_back(fmt::format(
          "{} ({})", name,
          version.program_release ? get_release_name(*version.program_release) : "no answer"));
    }
  }
  if (descriptions.empty()) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{0} node(s) are not known to run {1}, including {2}. Start each with {1}, or remove it with "
      "`twinblk node remove`, and repeat the command",
      descriptions.size(), get_release_name(kCurrentRelease),
      fmt::join(std::span(descriptions).first(std::min(descriptions.size(), kMaxListedNodeCount)),
                ", "));
}

// Every commit of every manager compares the generation record, so a process of the previous
// release registers either before this commit, which then conflicts, or not at all.
Future<Status> raise_cluster_version(ManagerContext& context) {
  CO_RETURN_IF_ERROR(require_complete_metadata(context));
  Transaction transaction{
      .comparisons = {{kNodeVersionKey, context.cache.get_entry_revision(kNodeVersionKey)}}};
  proto::GenerationRecord generation = context.store.get_history().generation;
  generation.set_format_version(to_integer(kCurrentRelease));
  add_conditional_write(transaction, kGenerationKey, std::move(generation));
  const NodeVersions versions = co_await collect_node_versions(context, /*asks_every_node=*/false);
  CO_RETURN_IF_ERROR(check_all_upgraded(versions));
  const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  COUNT_PROBE("manager.upgrade_finalized");
  spdlog::info("finalized the upgrade to {}", get_release_name(kCurrentRelease));
  co_return co_await context.cache.synchronize();
}

}  // namespace

Future<Result<admin::v1::UpgradeStatus>> try_get_upgrade_status(
    Operation& operation, const admin::v1::GetUpgradeStatusRequest& /*request*/) {
  ManagerContext& context = operation.context;
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const NodeVersions versions = co_await collect_node_versions(context, /*asks_every_node=*/true);
  co_return describe_upgrade(context, versions);
}

Future<Result<admin::v1::UpgradeStatus>> try_finalize_upgrade(
    Operation& operation, const admin::v1::FinalizeUpgradeRequest& /*request*/) {
  ManagerContext& context = operation.context;
  Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  if (get_cluster_release(context) < kCurrentRelease) {
    status = co_await raise_cluster_version(context);
    CO_RETURN_IF_ERROR(status);
  }
  // These requests have the new version, so each node asks for it and labels its devices.
  const NodeVersions versions = co_await collect_node_versions(context, /*asks_every_node=*/true);
  for (const auto& [name, version] : versions) {
    if (version.cluster_release.value_or(kCurrentRelease) < kCurrentRelease) {
      co_return make_error(ErrorCode::kTimeout,
                           "the upgrade is finalized, but node {} has not labelled its devices yet",
                           name);
    }
  }
  co_return describe_upgrade(context, versions);
}

}  // namespace twinblk
