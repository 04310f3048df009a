#include "manager/control/lease_updater.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>
#include <set>
#include <string>

#include "base/probe.h"
#include "manager/conversion/legacy_volumes.h"
#include "metadata/incarnation.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/usage_accounting.h"

namespace twinblk {
namespace {

constexpr int kMaxAttemptCount = 8;
// The caller has already found the holder silent for about 2 s; this is a second opinion.
constexpr Duration kHolderPingTimeout = std::chrono::milliseconds(300);

auto list_copy_fields(const proto::UpdateLeaseRequest& request) {
  return std::array{&request.reconfigure().copies(), &request.reconfigure().tail().copies(),
                    &request.replace_copies().copies(), &request.set_tail_copies().copies()};
}

// The hosts that the request can add to the record.
Result<std::set<std::string>> list_request_hosts(const proto::UpdateLeaseRequest& request) {
  std::set<std::string> hosts{request.caller().host()};
  for (const auto* copies : list_copy_fields(request)) {
    if (copies->size() > 2) {
      return make_error(ErrorCode::kInvalidArgument, "copy_count={} exceeds 2", copies->size());
    }
    for (const proto::Copy& copy : *copies) {
      RETURN_IF_ERROR(validate_name("host", copy.host()));
      hosts.insert(copy.host());
    }
  }
  return hosts;
}

// Returns nothing if the cache lacks a record, or one transaction cannot validate them all.
std::optional<proto::VolumeView> find_cached_view(const MetadataCache& cache,
                                                  std::uint64_t volume_id,
                                                  std::set<std::string> hosts) {
  const proto::VolumeRecord* volume = cache.find_volume(volume_id);
  if (volume == nullptr || !cache.check_freshness().is_ok()) {
    return std::nullopt;
  }
  hosts.merge(list_volume_hosts(*volume));
  proto::VolumeView view;
  *view.mutable_volume() = *volume;
  for (const std::string& host : hosts) {
    const proto::NodeRecord* node = cache.find_node(host);
    if (node == nullptr || hosts.size() >= kMaxTransactionKeyCount) {
      return std::nullopt;
    }
    *view.add_nodes() = *node;
  }
  return view;
}

// Once no volume names a draining host, it may be switched off.
bool is_new_draining_host(const proto::VolumeView& view, const proto::Copy& copy) {
  const proto::NodeRecord* node = find_view_node(view, copy.host());
  return node != nullptr && node->is_draining() &&
         !list_volume_hosts(view.volume()).contains(copy.host());
}

Status validate_new_hosts(const proto::VolumeView& view, const proto::UpdateLeaseRequest& request) {
  for (const auto* copies : list_copy_fields(request)) {
    for (const proto::Copy& copy : *copies) {
      if (is_new_draining_host(view, copy)) {
        COUNT_PROBE("manager.draining_mirror_refused");
        return make_error(ErrorCode::kFailedPrecondition,
                          "volume={}: host={} is draining and accepts no new copy",
                          view.volume().name(), copy.host());
      }
    }
  }
  return {};
}

bool is_superseded(const proto::VolumeView& view, const proto::Copy& process) {
  const proto::NodeRecord* node = find_view_node(view, process.host());
  return node != nullptr && !is_registered_process(*node, get_volume_shard(*node, view.volume()),
                                                   process.incarnation());
}

// I25. A replacement names no incarnation for a copy that it retains.
Status validate_processes(const proto::VolumeView& view, const proto::UpdateLeaseRequest& request) {
  if (is_superseded(view, request.caller())) {
    COUNT_PROBE("manager.superseded_caller_refused");
    return make_error(ErrorCode::kFenced, "volume={}: another process has registered as host={}",
                      view.volume().name(), request.caller().host());
  }
  for (const proto::Copy& copy : request.replace_copies().copies()) {
    if (copy.incarnation() != 0 && is_superseded(view, copy)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume={}: host={} has restarted since it was chosen for a copy",
                        view.volume().name(), copy.host());
    }
  }
  return {};
}

void apply_usage(proto::VolumeRecord& record, const proto::UpdateLeaseRequest& request) {
  // The lease holder stores what the log's copies have received from an earlier owner.
  if (request.usage().host() == request.caller().host() ||
      (request.has_report_usage() && request.caller().host() == record.lease().host())) {
    add_usage_report(*record.mutable_usage(), request.usage(), request.previous_usage());
  }
  if (request.has_used_bytes() && decode_root_anchor(request) >= decode_root_anchor(record)) {
    record.mutable_usage()->set_used_bytes(request.used_bytes());
  }
}

Status apply_request(proto::VolumeView& view, proto::UpdateLeaseRequest request) {
  if (request.has_report_usage()) {
    if (find_usage_report(view.volume().usage(), request.usage()) == nullptr) {
      return make_error(ErrorCode::kFenced, "volume={}: later hosts have reported their usage",
                        view.volume().name());
    }
    apply_usage(*view.mutable_volume(), request);
    return {};
  }
  if (remove_outdated_copies(request, view)) {
    COUNT_PROBE("manager.outdated_copy_refused");
  }
  RETURN_IF_ERROR(validate_new_hosts(view, request));
  const RackLookup find_rack = [&view](const std::string& host) -> std::optional<std::string> {
    const proto::NodeRecord* node = find_view_node(view, host);
    if (node == nullptr || node->role() != proto::NODE_ROLE_HOST) {
      return std::nullopt;
    }
    return node->rack();
  };
  RETURN_IF_ERROR(apply_lease_update(*view.mutable_volume(), request, find_rack));
  if (!request.has_report_copy_end()) {
    apply_usage(*view.mutable_volume(), request);
  }
  if (!request.has_acquire()) {
    release_idle_lease(*view.mutable_volume());
  }
  return validate_processes(view, request);
}

// Returns the lease holder's shard if the request requires it to be silent.
std::optional<Endpoint> find_holder_to_probe(const proto::VolumeView& view,
                                             const proto::UpdateLeaseRequest& request) {
  const proto::NodeRecord* holder = find_view_node(view, view.volume().lease().host());
  if (holder == nullptr || !requires_silent_holder(view.volume(), request)) {
    return std::nullopt;
  }
  return get_volume_endpoint(*holder, view.volume());
}

// The node records are compared too, so no process that the request names has been superseded.
Transaction make_transaction(const proto::VolumeView& view,
                             const std::set<std::string>& request_hosts) {
  Transaction transaction;
  add_conditional_write(transaction, make_volume_key(view.volume().id()), view.volume());
  for (const bool is_request_host : {true, false}) {
    for (const proto::NodeRecord& node : view.nodes()) {
      if (request_hosts.contains(node.name()) == is_request_host &&
          transaction.comparisons.size() < kMaxTransactionKeyCount) {
        transaction.comparisons.push_back({make_node_key(node.name()), node.revision()});
      }
    }
  }
  return transaction;
}

// A timeout counts for the holder's other volumes too, which its mirrors request in waves.
Future<bool> check_holder_silence(ManagerContext& context, Endpoint holder) {
  const TimePoint horizon = context.loop.get_time() - kHolderPingTimeout;
  std::erase_if(context.holder_silence_times,
                [&](const auto& entry) { return entry.second < horizon; });
  if (context.holder_silence_times.contains(holder)) {
    co_return true;
  }
  const auto ping = co_await context.ping_shard(holder, kHolderPingTimeout);
  if (ping.get_status().get_code() == ErrorCode::kTimeout) {
    context.holder_silence_times[holder] = context.loop.get_time();
  }
  co_return !ping.is_ok();
}

void clear_draining_witness(const MetadataCache& cache,
                            google::protobuf::RepeatedPtrField<proto::Copy>& copies) {
  for (proto::Copy& copy : copies) {
    if (const proto::NodeRecord* witness = cache.find_node(copy.witness_host());
        witness != nullptr && witness->is_draining()) {
      copy.clear_witness_host();
    }
  }
}

CommitPriority get_priority(const proto::UpdateLeaseRequest& request) {
  const bool is_urgent = request.has_acquire() || request.has_reconfigure() ||
                         request.migration_step().phase() == proto::Migration::MOVED;
  return is_urgent ? CommitPriority::kUrgent : CommitPriority::kNormal;
}

// `quorum_status` is an error if the request has lost its copies for lack of a write quorum.
Future<Result<proto::VolumeView>> commit_update(ManagerContext& context,
                                                proto::UpdateLeaseRequest request,
                                                Status quorum_status) {
  const Result<std::set<std::string>> hosts = list_request_hosts(request);
  CO_RETURN_IF_ERROR(hosts);
  std::optional<proto::VolumeView> view =
      find_cached_view(context.cache, request.volume_id(), *hosts);
  std::optional<Endpoint> silent_holder;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt, view.reset()) {
    const bool is_cached = view.has_value();
    if (!is_cached) {
      Result<proto::VolumeView> stored =
          co_await context.records.read_view(request.volume_id(), *hosts);
      CO_RETURN_IF_ERROR(stored);
      view = *std::move(stored);
    }
    CO_RETURN_IF_ERROR(require_converted_root(context, view->volume()));
    if (!request.has_migration_step() && find_open_fragment(view->volume()) == nullptr) {
      CO_RETURN_IF_ERROR(quorum_status);
    }
    const std::optional<Endpoint> holder = find_holder_to_probe(*view, request);
    const Status status = apply_request(*view, request);
    if (!status.is_ok()) {
      if (is_cached) {
        continue;
      }
      co_return status;
    }
    if (holder && holder != silent_holder) {
      const bool is_silent = co_await check_holder_silence(context, *holder);
      if (!is_silent) {
        COUNT_PROBE("manager.takeover_refused");
        co_return make_error(ErrorCode::kFailedPrecondition,
                             "volume={}: lease_holder={} answers the manager",
                             view->volume().name(), holder->name);
      }
      silent_holder = holder;
    }
    const Result<Revision> revision =
        co_await context.records.commit(make_transaction(*view, *hosts), get_priority(request));
    if (revision.is_ok()) {
      view->mutable_volume()->set_revision(*revision);
      co_return *std::move(view);
    }
    if (revision.get_status().get_code() != ErrorCode::kConflict) {
      co_return revision.get_status();
    }
    COUNT_PROBE("manager.lease_update_conflict");
  }
  co_return make_error(ErrorCode::kConflict, "volume_id={} changed during attempt_count={} updates",
                       request.volume_id(), kMaxAttemptCount);
}

}  // namespace

Future<Result<proto::VolumeView>> update_lease(ManagerContext& context,
                                               proto::UpdateLeaseRequest request) {
  CO_RETURN_IF_ERROR(list_request_hosts(request));
  // The caller may not know of the drain yet, which has perhaps returned already.
  if (request.has_reconfigure()) {
    clear_draining_witness(context.cache, *request.mutable_reconfigure()->mutable_copies());
  } else if (request.has_replace_copies()) {
    clear_draining_witness(context.cache, *request.mutable_replace_copies()->mutable_copies());
  }
  // An update on a rolled-back etcd would make the restore refuse the volume.
  const Status term_status = co_await context.replicas.check_recent_term();
  if (!term_status.is_ok()) {
    co_return make_error(ErrorCode::kUnavailable, "etcd is unavailable: {}", term_status);
  }
  if (!context.has_metadata_replicas || request.reconfigure().copies().empty()) {
    co_return co_await commit_update(context, std::move(request), Status());
  }
  // I1: any two write quorums intersect, so no rollback hides a usable fragment from the next one.
  Status status = co_await context.replicas.check_write_quorum();
  if (!status.is_ok()) {
    // The seal alone lets the records be destaged, and recovered from one copy.
    request.mutable_reconfigure()->clear_copies();
    status = make_error(ErrorCode::kUnavailable, "{}", status);
  }
  Result<proto::VolumeView> view = co_await commit_update(context, std::move(request), status);
  if (view.is_ok() && find_open_fragment(view->volume()) != nullptr) {
    // The caller writes only to a fragment that it has received in this response.
    status = co_await context.replicas.sync_write_quorum();
    if (!status.is_ok()) {
      co_return make_error(ErrorCode::kUnavailable, "{}", status);
    }
  }
  co_return std::move(view);
}

}  // namespace twinblk
