#include "manager/volumes/root_leases.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <utility>
#include <vector>

#include "backend/root/root_racks.h"
#include "base/probe.h"
#include "manager/placement/server_poll.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_roots.h"
#include "metadata/generation.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/migration_transitions.h"
#include "metadata/lease/root_lease_transitions.h"

namespace twinblk {
namespace {

constexpr Duration kHolderPingTimeout = std::chrono::seconds(2);
// A silent host delays a command by this much, if the next candidate answers.
constexpr Duration kCandidateDelay = std::chrono::milliseconds(50);
constexpr std::size_t kMaxCandidateCount = 4;

using Ping = Future<Result<proto::EmptyResponse>>;

Future<bool> check_any_host_answers(ManagerContext& context, const proto::VolumeView& view,
                                    std::set<std::string> hosts) {
  std::vector<Ping> pings;
  for (const std::string& host : hosts) {
    if (const proto::NodeRecord* node = find_view_node(view, host)) {
      pings.push_back(
          context.ping_shard(get_volume_endpoint(*node, view.volume()), kHolderPingTimeout));
    }
  }
  for (Ping& ping : pings) {
    const Result<proto::EmptyResponse> response = co_await ping;
    if (response.is_ok()) {
      co_return true;
    }
  }
  co_return false;
}

// Returns the servers of the working replicas of the volume's root.
std::vector<Endpoint> list_root_servers(ManagerContext& context,
                                        const proto::VolumeRecord& record) {
  const stripe::GroupTable& table = context.volume_roots->get_controller().get_table();
  const proto::StripeGroup* group = table.find_group(stripe::GroupId{record.root_group_id()});
  std::vector<Endpoint> servers;
  for (int index = 0; group != nullptr && index < group->members_size(); ++index) {
    const proto::GroupMember& member = group->members(index);
    const proto::Drive& drive = *table.find_drive(stripe::DriveId{member.drive_id()});
    if (member.state() == proto::GroupMember::IN_SYNC && !drive.is_suspended()) {
      servers.push_back({drive.node_name(), drive.address()});
    }
  }
  return servers;
}

// True if `host` answers, but reaches too few of those.
Future<bool> check_host_is_isolated(ManagerContext& context, const proto::NodeRecord& host,
                                    const proto::VolumeRecord& record) {
  if (context.volume_roots == nullptr) {
    co_return false;
  }
  const std::vector<Endpoint> servers = list_root_servers(context, record);
  const std::vector<Endpoint> hosts(1, get_volume_endpoint(host, record));
  const std::vector<bool> are_reachable =
      co_await stripe::probe_servers(context.rpc_client, hosts, servers, kHolderPingTimeout);
  co_return std::ranges::count(are_reachable, true) <
      std::min<std::ptrdiff_t>(std::ssize(are_reachable), stripe::kMinInSyncRootReplicaCount);
}

// A holder that has a guest or a copy of the log is never replaced by a root lease.
Future<bool> check_root_lease_is_isolated(ManagerContext& context, const proto::VolumeView& view) {
  const proto::VolumeRecord& record = view.volume();
  const std::string& host = record.lease().host();
  const proto::NodeRecord* node = find_view_node(view, host);
  if (node == nullptr || record.attachment().host() == host || has_copy_on_host(record, host) ||
      is_migration_open(record.migration())) {
    return Future<bool>::make_ready(false);
  }
  return check_host_is_isolated(context, *node, record);
}

// A copy may wait for the space that other work frees (B8), so it counts only against other copies.
std::size_t count_root_leases(const MetadataCache& cache, const std::string& host,
                              std::size_t max_lease_count) {
  return static_cast<std::size_t>(
      std::ranges::count_if(cache.get_host_volume_ids(host), [&](std::uint64_t volume_id) {
        const proto::VolumeRecord& volume = *cache.find_volume(volume_id);
        const bool is_copying =
            needs_flattening(volume) && volume.deletion_phase() != proto::VolumeRecord::HIDDEN;
        // The lease of a refused volume does no work, and lasts as long as the refusal.
        return volume.lease().host() == host && volume.attachment().host() != host &&
               volume.refusal().empty() &&
               (!is_copying || max_lease_count == kMaxLeaseCountForFlattening);
      }));
}

// A random sample, so that managers that choose at the same time choose different hosts. The least
// loaded host is first.
std::vector<proto::NodeRecord> sample_hosts(ManagerContext& context, std::size_t max_lease_count,
                                            std::string_view excluded_host) {
  std::vector<const proto::NodeRecord*> hosts;
  for (const auto& [name, node] : context.cache.get_nodes()) {
    if (node.role() == proto::NODE_ROLE_HOST && !node.is_draining() && !node.is_removed() &&
        is_fully_registered(node) && name != excluded_host) {
      hosts.push_back(&node);
    }
  }
  std::multimap<std::size_t, const proto::NodeRecord*> by_lease_count;
  for (; !hosts.empty() && by_lease_count.size() < kMaxCandidateCount; hosts.pop_back()) {
    std::swap(hosts[context.loop.generate_random() % hosts.size()], hosts.back());
    const std::size_t lease_count =
        count_root_leases(context.cache, hosts.back()->name(), max_lease_count);
    if (lease_count < max_lease_count) {
      by_lease_count.emplace(lease_count, hosts.back());
    }
  }
  std::vector<proto::NodeRecord> sample;
  sample.reserve(by_lease_count.size());
  for (const auto& [lease_count, node] : by_lease_count) {
    sample.push_back(*node);
  }
  return sample;
}

Future<Result<proto::NodeRecord>> choose_host(ManagerContext& context,
                                              const proto::VolumeRecord& record,
                                              std::size_t max_lease_count, bool excludes_holder) {
  const std::vector<proto::NodeRecord> hosts = sample_hosts(
      context, max_lease_count, excludes_holder ? std::string_view(record.lease().host()) : "");
  std::vector<Ping> pings;
  pings.reserve(hosts.size());
  for (const proto::NodeRecord& host : hosts) {
    pings.push_back(context.ping_shard(get_volume_endpoint(host, record), kHolderPingTimeout));
  }
  for (bool is_any_pending = true; std::exchange(is_any_pending, false);) {
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      Future<> timer = context.loop.sleep_for(kCandidateDelay);
      co_await wait_for_any(pings[index], timer);
      if (pings[index].is_ready() && pings[index].get_value().is_ok()) {
        co_return hosts[index];
      }
      is_any_pending = is_any_pending || !pings[index].is_ready();
    }
  }
  co_return make_error(ErrorCode::kTimeout,
                       "volume {} needs a running host that is not draining and has fewer than {} "
                       "root leases",
                       record.name(), max_lease_count);
}

// A root lease would interrupt a guest whose hosts are cut off from this manager only.
Future<Status> confirm_hosts_are_lost(Operation& operation, const proto::VolumeView& view) {
  const proto::VolumeRecord& record = view.volume();
  std::set<std::string> hosts = list_volume_hosts(record);
  hosts.erase(record.lease().host());
  if (record.migration().phase() == proto::Migration::PREPARED &&
      !has_copy_on_host(record, record.migration().destination())) {
    hosts.erase(record.migration().destination());
  }
  Future<VolumeHealth> health_check = check_volume_health(operation.context, record);
  bool may_recover = co_await check_any_host_answers(operation.context, view, std::move(hosts));
  if (!may_recover && !record.fragments().empty()) {
    const VolumeHealth health = co_await health_check;
    may_recover = !health.is_refused;
  }
  if (may_recover) {
    co_return make_error(ErrorCode::kTimeout, "no running host has taken the lease of volume {}",
                         record.name());
  }
  co_return Status();
}

// Every grant writes the host's key, so of two that have counted the same leases, one conflicts.
Result<Transaction> reserve_root_lease(const MetadataCache& cache, const proto::NodeRecord& host,
                                       std::size_t max_lease_count) {
  if (count_root_leases(cache, host.name(), max_lease_count) >= max_lease_count) {
    return make_error(ErrorCode::kConflict, "host {} has {} root leases", host.name(),
                      max_lease_count);
  }
  const std::string key = "root-leases/" + host.name();
  return Transaction{.comparisons = {{key, cache.get_entry_revision(key)},
                                     {make_node_key(host.name()), host.revision()}},
                     .mutations = {{key, "1"}}};
}

}  // namespace

Future<Status> wait_for_durable_records(Operation& operation) {
  ManagerContext& context = operation.context;
  const Revision revision = context.store.get_position().latest_revision();
  if (!context.has_metadata_replicas || context.replicas.is_durable(revision)) {
    return Future<Status>::make_ready();
  }
  operation.pending_step =
      "too few of the storage nodes that replicate the metadata have stored it";
  return context.replicas.wait_until_durable(revision);
}

Future<bool> check_holder_may_run(ManagerContext& context, const proto::VolumeView& view) {
  const proto::VolumeRecord& record = view.volume();
  const proto::NodeRecord* holder = find_view_node(view, record.lease().host());
  if (holder == nullptr) {
    co_return false;
  }
  std::vector<Endpoint> witnesses = list_root_servers(context, record);
  for (const proto::NodeRecord& host : sample_hosts(context, SIZE_MAX, holder->name())) {
    witnesses.push_back(get_volume_endpoint(host, record));
  }
  const std::vector<Endpoint> suspects(1, get_volume_endpoint(*holder, record));
  const std::vector<bool> are_reachable =
      co_await stripe::probe_servers(context.rpc_client, witnesses, suspects, kHolderPingTimeout);
  co_return are_reachable.empty() || are_reachable.front();
}

Future<Status> ensure_lease_holder(Operation& operation, proto::VolumeView& view,
                                   std::size_t max_lease_count) {
  ManagerContext& context = operation.context;
  const proto::VolumeRecord& record = view.volume();
  const std::set<std::string> holder{record.lease().host()};
  Future<bool> isolation_check = check_root_lease_is_isolated(context, view);
  const bool has_holder = co_await check_any_host_answers(context, view, holder);
  if (has_holder) {
    const bool is_isolated = co_await isolation_check;
    if (!is_isolated) {
      co_return Status();
    }
  }
  Status status = co_await confirm_hosts_are_lost(operation, view);
  CO_RETURN_IF_ERROR(status);
  if (is_hidden(record)) {
    // The holder frees data, so the deletion must be one that no later restore loses.
    status = co_await wait_for_durable_records(operation);
    CO_RETURN_IF_ERROR(status);
  }
  const Result<proto::NodeRecord> host =
      co_await choose_host(context, record, max_lease_count, has_holder);
  CO_RETURN_IF_ERROR(host);
  // If the storage nodes are the cause, another host would only interrupt the holder.
  if (has_holder) {
    const bool is_isolated = co_await check_host_is_isolated(context, *host, record);
    if (is_isolated) {
      co_return make_error(ErrorCode::kTimeout,
                           "host {} holds the lease of volume {}, and neither it nor host {} "
                           "reaches the storage nodes of root group {:x}",
                           record.lease().host(), record.name(), host->name(),
                           record.root_group_id());
    }
    COUNT_PROBE("manager.isolated_holder_replaced");
  }
  Result<Transaction> transaction = reserve_root_lease(context.cache, *host, max_lease_count);
  CO_RETURN_IF_ERROR(transaction);
  grant_root_lease(*view.mutable_volume(), host->name(),
                   get_generation_base(context.store.get_history().generation.generation()));
  if (find_view_node(view, host->name()) == nullptr) {
    *view.add_nodes() = *host;
  }
  status = co_await commit_volume(operation, view, *std::move(transaction));
  CO_RETURN_IF_ERROR(status);
  COUNT_PROBE("manager.root_lease_granted");
  co_await notify_host(context, view, host->name());
  co_return Status();
}

}  // namespace twinblk
