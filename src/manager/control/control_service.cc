#include "manager/control/control_service.h"

#include <chrono>
#include <set>
#include <string>
#include <vector>

#include "io/tls/peer_revocations.h"
#include "manager/control/capability_issuer.h"
#include "manager/control/deletion_confirmation.h"
#include "manager/control/lease_updater.h"
#include "manager/control/stored_objects.h"
#include "manager/conversion/converter.h"
#include "manager/keys/root_keys.h"
#include "manager/nodes/stop_registration.h"
#include "manager/snapshots/snapshot_exports.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/revocations.h"

namespace twinblk {
namespace {

// The shards of a node register at the same time and share one record.
constexpr int kMaxRegistrationAttemptCount = 8;
constexpr Duration kRegistrationBackoffStep = std::chrono::milliseconds(4);

Status validate_caller(const PeerIdentity& peer, const std::string& claimed_name) {
  if (peer.name != claimed_name) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the request names node={:.64}, but the certificate has name={}",
                      claimed_name, peer.name);
  }
  return {};
}

template <typename Request, typename Response>
using Method = Future<Result<Response>> (ControlService::*)(const PeerIdentity&, Request);

// These only read the cache, or work without etcd. A revocation closes their connection before the
// cache reflects any later change.
template <typename Request>
constexpr bool kIsServedFromCache = std::is_same_v<Request, proto::SyncHostRequest> ||
                                    std::is_same_v<Request, proto::PollHostRequest> ||
                                    std::is_same_v<Request, proto::GetNodeRequest> ||
                                    std::is_same_v<Request, proto::GetClusterVersionRequest> ||
                                    std::is_same_v<Request, proto::FindDeletedVolumesRequest> ||
                                    std::is_same_v<Request, proto::ConfirmDeletionsRequest> ||
                                    std::is_same_v<Request, proto::GetFreezeRecordRequest> ||
                                    std::is_same_v<Request, proto::GetConversionProgressRequest> ||
                                    std::is_same_v<Request, proto::ListAccessVersionsRequest>;

// The payloads are positions in the history of the metadata (I21).
template <typename Request, typename Response>
Future<Result<Message<Response>>> call_method(ControlService* service, ManagerContext* context,
                                              Method<Request, Response> method,
                                              const PeerIdentity& peer, Message<Request> request) {
  GuardedStore* store = &context->store;
  proto::MetadataPosition position;
  if (!decode_payload(request.payload, position)) {
    co_return make_error(ErrorCode::kInvalidArgument, "the payload is not a metadata position");
  }
  Status status = co_await store->verify_position(peer.name, position);
  if (!status.is_ok()) {
    co_return make_error(ErrorCode::kUnavailable, "{}", status);
  }
  // After a start or an outage of etcd, the handshake has checked an outdated list.
  if (!kIsServedFromCache<Request> && !context->cache.check_freshness().is_ok()) {
    status = co_await context->cache.synchronize();
    CO_RETURN_IF_ERROR(status);
  }
  CO_RETURN_IF_ERROR(check_revocation(peer));
  const std::uint64_t restore_id = store->get_position().restore_id();
  Result<Response> body = co_await (service->*method)(peer, std::move(request.body));
  CO_RETURN_IF_ERROR(body);
  position = store->sign_position(position);
  if (position.restore_id() != restore_id || !store->check_state().is_ok()) {
    co_return make_error(ErrorCode::kUnavailable, "the metadata was superseded during the call");
  }
  Message<Response> message;
  message.body = *std::move(body);
  message.payload = encode_payload(position);
  co_return std::move(message);
}

template <typename Map, typename Key>
bool is_revision_new(const Map& known_revisions, const Key& key, Revision revision) {
  const auto entry = known_revisions.find(key);
  return entry == known_revisions.end() || entry->second < revision;
}

Result<const proto::NodeRecord*> find_syncing_host(const MetadataCache& cache,
                                                   const proto::SyncHostRequest& request) {
  RETURN_IF_ERROR(cache.check_freshness());
  const proto::NodeRecord* host = cache.find_node(request.name());
  if (host == nullptr || request.shard_index() >= static_cast<std::uint32_t>(host->shards_size())) {
    return make_error(ErrorCode::kUnavailable,
                      "the manager knows no registration of host={} shard_index={}", request.name(),
                      request.shard_index());
  }
  return host;
}

Result<proto::SyncHostResponse> make_sync_response(MetadataCache& cache,
                                                   const proto::SyncHostRequest& request) {
  const Result<const proto::NodeRecord*> found_host = find_syncing_host(cache, request);
  RETURN_IF_ERROR(found_host);
  const proto::NodeRecord& host = **found_host;
  const auto& known_revisions = request.known_volume_revisions();
  std::set<std::uint64_t> volume_ids;
  for (const auto& entry : known_revisions) {
    volume_ids.insert(entry.first);
  }
  for (const std::uint64_t volume_id : cache.get_host_volume_ids(host.name())) {
    if (!volume_ids.contains(volume_id) &&
        get_shard_index(host, *cache.find_volume(volume_id)) == request.shard_index()) {
      volume_ids.insert(volume_id);
    }
  }

  proto::SyncHostResponse response;
  std::set<std::string> node_names;
  for (const std::uint64_t volume_id : volume_ids) {
    if (const proto::VolumeRecord* volume = cache.find_volume(volume_id)) {
      // The request already names the hosts of the records that the sender has.
      if (is_revision_new(known_revisions, volume_id, volume->revision())) {
        node_names.merge(list_volume_hosts(*volume));
        *response.add_volumes() = *volume;
      }
    } else if (cache.is_volume_deleted(volume_id)) {
      response.add_deleted_volume_ids(volume_id);
    }
  }
  for (const std::string& partner : cache.select_partners(host)) {
    response.add_partners(partner);
    node_names.insert(partner);
  }
  for (const std::string& partner : cache.select_rack_partners(host)) {
    response.add_rack_partners(partner);
    node_names.insert(partner);
  }
  for (const auto& entry : request.known_node_revisions()) {
    node_names.insert(entry.first);
  }
  for (const std::string& name : node_names) {
    const proto::NodeRecord* node = cache.find_node(name);
    if (node != nullptr &&
        is_revision_new(request.known_node_revisions(), name, node->revision())) {
      *response.add_nodes() = *node;
    }
  }
  return response;
}

// The result is empty unless its revision is above `known_revision`.
Result<proto::RevocationRecord> read_newer_revocations(const MetadataCache& cache,
                                                       Revision known_revision) {
  if (cache.get_entry_revision(kRevocationsKey) <= known_revision) {
    return proto::RevocationRecord();
  }
  return parse_record<proto::RevocationRecord>(cache.get_entry(kRevocationsKey));
}

// It carries no position: a node accepts only a higher revision, which a restore gives to every
// key.
Future<Result<Message<proto::RevocationRecord>>> get_revocations(
    const MetadataCache* cache, const PeerIdentity& /*peer*/,
    Message<proto::GetRevocationsRequest> request) {
  CO_RETURN_IF_ERROR(cache->check_freshness());
  auto record = read_newer_revocations(*cache, request.body.known_revision());
  CO_RETURN_IF_ERROR(record);
  co_return Message<proto::RevocationRecord>{.body = *std::move(record)};
}

}  // namespace

void ControlService::register_methods(RpcServer& server) {
  const auto add_method = [&]<typename Request, typename Response>(
                              std::vector<std::string> roles, Method<Request, Response> method) {
    server.register_method<Request, Response>(
        std::move(roles), std::bind_front(call_method<Request, Response>, this, &context_, method));
  };
  add_method({"host", "storage"}, &ControlService::register_shard);
  add_method({"host", "storage"}, &ControlService::get_node);
  add_method({"host", "storage"}, &ControlService::get_cluster_version);
  add_method({"host"}, &ControlService::sync_host);
  add_method({"host"}, &ControlService::poll_host);
  add_method({"storage"}, &ControlService::announce_stop);
  add_method({"host", "storage"}, &ControlService::find_deleted_volumes);
  add_method({"storage"}, &ControlService::confirm_deletions);
  add_method({"storage"}, &ControlService::get_root_group);
  add_method({"host", "manager"}, &ControlService::get_freeze_record);
  add_method({"storage"}, &ControlService::get_conversion_progress);
  add_method({"host"}, &ControlService::get_volume);
  add_method({"host"}, &ControlService::update_volume_lease);
  add_method({"host"}, &ControlService::get_capability);
  add_method({"host"}, &ControlService::get_volume_keys);
  add_method({"host"}, &ControlService::list_snapshot_exports);
  add_method({"storage"}, &ControlService::list_access_versions);
  server.register_method<proto::GetRevocationsRequest, proto::RevocationRecord>(
      {"host", "storage"}, std::bind_front(get_revocations, &context_.cache));
  registry_.get_process_detector().register_method(server);
}

Future<Result<proto::RegisterShardResponse>> ControlService::register_shard(
    const PeerIdentity& peer, proto::RegisterShardRequest request) {
  CO_RETURN_IF_ERROR(validate_caller(peer, request.name()));
  if (peer.role != get_role_name(request.role())) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "the request has role={}, but the certificate has role={}",
                         get_role_name(request.role()), peer.role);
  }
  const Status status =
      co_await verify_stored_objects(context_, peer.name, request.stored_objects());
  CO_RETURN_IF_ERROR(status);
  for (int attempt = 1;; ++attempt) {
    Result<proto::RegisterShardResponse> response = co_await registry_.register_shard(request);
    // An unreadable record, which `status` reports, must not keep every node from starting.
    if (auto revocations = read_newer_revocations(context_.cache, request.revocation_revision());
        response.is_ok() && revocations.is_ok() && revocations->revision() != 0) {
      *response->mutable_revocations() = *std::move(revocations);
    }
    if (response.get_status().get_code() != ErrorCode::kConflict ||
        attempt == kMaxRegistrationAttemptCount) {
      co_return std::move(response);
    }
    co_await context_.sleep_randomly(attempt * kRegistrationBackoffStep);
  }
}

Future<Result<proto::NodeRecord>> ControlService::get_node(const PeerIdentity& peer,
                                                           proto::GetNodeRequest request) {
  CO_RETURN_IF_ERROR(validate_caller(peer, request.name()));
  CO_RETURN_IF_ERROR(context_.cache.check_freshness());
  const proto::NodeRecord* node = context_.cache.find_node(request.name());
  if (node == nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "the manager knows no registration of node={}",
                         request.name());
  }
  co_return *node;
}

Future<Result<proto::GetClusterVersionResponse>> ControlService::get_cluster_version(
    const PeerIdentity& /*peer*/, proto::GetClusterVersionRequest /*request*/) {
  proto::GetClusterVersionResponse response;
  response.set_cluster_release(to_integer(context_.loop.get_cluster_version().get_release()));
  co_return response;
}

Future<Result<proto::EmptyResponse>> ControlService::announce_stop(
    const PeerIdentity& peer, proto::AnnounceStopRequest request) {
  const Status status = co_await register_planned_stop(context_, peer.name, request.incarnation());
  CO_RETURN_IF_ERROR(status);
  co_return proto::EmptyResponse();
}

Future<Status> ControlService::accept_sync_request(const PeerIdentity& peer,
                                                   const proto::SyncHostRequest& request) {
  CO_RETURN_IF_ERROR(validate_caller(peer, request.name()));
  registry_.get_process_detector().record_request(peer.name, request.incarnation());
  if (request.is_stopping()) {
    const Status status =
        co_await register_planned_stop(context_, request.name(), request.incarnation());
    CO_RETURN_IF_ERROR(status);
  }
  CO_RETURN_IF_ERROR(find_syncing_host(context_.cache, request));
  registry_.record_high_water_mark(request);
  co_return Status();
}

Future<Result<proto::SyncHostResponse>> ControlService::sync_host(const PeerIdentity& peer,
                                                                  proto::SyncHostRequest request) {
  const Status status = co_await accept_sync_request(peer, request);
  CO_RETURN_IF_ERROR(status);
  co_return make_sync_response(context_.cache, request);
}

Future<Result<proto::PollHostResponse>> ControlService::poll_host(const PeerIdentity& peer,
                                                                  proto::PollHostRequest request) {
  const Status status = co_await accept_sync_request(peer, request.sync());
  CO_RETURN_IF_ERROR(status);
  MetadataCache& cache = context_.cache;
  proto::PollHostResponse response;
  response.set_revision(cache.get_revision());
  if (request.synced_revision() != 0) {
    response.set_has_changes(cache.get_host_change_revision(peer.name) > request.synced_revision());
  } else {
    Result<proto::SyncHostResponse> sync = make_sync_response(cache, request.sync());
    CO_RETURN_IF_ERROR(sync);
    *response.mutable_sync() = *std::move(sync);
  }
  if (cache.get_nodes().size() >= ShardSummaries::kMinNodeCount) {
    context_.shard_summaries.record_poll(request);
    *response.mutable_summary_request_time() = context_.shard_summaries.get_request_time();
  }
  co_return std::move(response);
}

Future<Result<proto::FindDeletedVolumesResponse>> ControlService::find_deleted_volumes(
    const PeerIdentity& /*peer*/, proto::FindDeletedVolumesRequest request) {
  CO_RETURN_IF_ERROR(context_.cache.check_freshness());
  proto::FindDeletedVolumesResponse response;
  const std::vector<std::uint64_t> recent_ids = context_.cache.list_recently_deleted_ids();
  response.mutable_recently_deleted_ids()->Add(recent_ids.begin(), recent_ids.end());
  for (const std::uint64_t volume_id : request.volume_ids()) {
    if (context_.cache.is_volume_deleted(volume_id)) {
      response.add_deleted_volume_ids(volume_id);
    }
  }
  co_return std::move(response);
}

Future<Result<proto::ConfirmDeletionsResponse>> ControlService::confirm_deletions(
    const PeerIdentity& /*peer*/, proto::ConfirmDeletionsRequest request) {
  CO_RETURN_IF_ERROR(context_.cache.check_freshness());
  co_return select_deleted_ranges(context_.cache, request);
}

// A cache that lags would lack a new volume.
Future<Result<proto::GetRootGroupResponse>> ControlService::get_root_group(
    const PeerIdentity& /*peer*/, proto::GetRootGroupRequest request) {
  const Result<proto::VolumeRecord> volume =
      co_await context_.records.read_record<proto::VolumeRecord>(
          make_volume_key(request.volume_id()));
  CO_RETURN_IF_ERROR(volume);
  proto::GetRootGroupResponse response;
  response.set_root_group_id(volume->root_group_id());
  co_return std::move(response);
}

Future<Result<proto::FreezeRecord>> ControlService::get_freeze_record(
    const PeerIdentity& /*peer*/, proto::GetFreezeRecordRequest /*request*/) {
  co_return context_.converter->get_freeze_record();
}

Future<Result<proto::ConversionProgress>> ControlService::get_conversion_progress(
    const PeerIdentity& /*peer*/, proto::GetConversionProgressRequest request) {
  return context_.converter->get_progress(std::move(request));
}

Future<Result<proto::VolumeView>> ControlService::get_volume(const PeerIdentity& /*peer*/,
                                                             proto::GetVolumeRequest request) {
  return context_.records.read_view(request.volume_id());
}

Future<Result<proto::VolumeView>> ControlService::update_volume_lease(
    const PeerIdentity& peer, proto::UpdateLeaseRequest request) {
  CO_RETURN_IF_ERROR(validate_caller(peer, request.caller().host()));
  const std::uint64_t known_lease_epoch = request.lease_epoch();
  Result<proto::VolumeView> view = co_await update_lease(context_, std::move(request));
  CO_RETURN_IF_ERROR(view);
  if (view->volume().lease().epoch() != known_lease_epoch) {
    CO_RETURN_IF_ERROR(add_capability(context_, peer.name, *view));
  }
  co_return std::move(view);
}

Future<Result<proto::ListSnapshotExportsResponse>> ControlService::list_snapshot_exports(
    const PeerIdentity& peer, proto::ListSnapshotExportsRequest request) {
  CO_RETURN_IF_ERROR(validate_caller(peer, request.name()));
  const Status status = co_await context_.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const auto exports = list_active_exports(context_, request.name());
  proto::ListSnapshotExportsResponse response;
  response.mutable_exports()->Add(exports.begin(), exports.end());
  for (std::string& name : list_unreadable_exports(context_, request.name())) {
    response.add_unreadable_names(std::move(name));
  }
  co_return std::move(response);
}

Future<Result<proto::AccessVersionList>> ControlService::list_access_versions(
    const PeerIdentity& /*peer*/, proto::ListAccessVersionsRequest request) {
  CO_RETURN_IF_ERROR(context_.cache.check_freshness());
  co_return access_versions_.list_changes(context_.store.get_replica(), request.known_revision());
}

Future<Result<proto::GetVolumeKeysResponse>> ControlService::get_volume_keys(
    const PeerIdentity& peer, proto::GetVolumeKeysRequest request) {
  return context_.records.run_after_barrier([this, host = peer.name, request] {
    return issue_volume_keys(context_, host, request.volume_id());
  });
}

Future<Result<proto::SignedCapability>> ControlService::get_capability(
    const PeerIdentity& peer, proto::GetCapabilityRequest request) {
  return issue_capability(context_, peer.name, std::move(request));
}

}  // namespace twinblk
