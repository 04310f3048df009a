#include "host/volume/volume_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/migration/migration_service.h"
#include "host/monitoring/link_probe.h"
#include "host/planned_stop.h"
#include "host/root_lease/root_change_handler.h"
#include "host/snapshot/snapshot_cut_service.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/root_lease_transitions.h"
#include "metadata/lease/witness_host.h"
#include "metadata/shard_summary.h"
#include "rpc/rpc_server.h"
#include "rpc/server_probe.h"

namespace twinblk {
namespace {

constexpr Duration kSyncInterval = std::chrono::seconds(1);
constexpr Duration kSyncRetryInterval = std::chrono::milliseconds(250);

}  // namespace

VolumeRegistry::VolumeRegistry(ShardContext& context, CacheDevice& device,
                               ShardRegistration& registration)
    : context_(context),
      device_(device),
      registration_(registration),
      copy_service_(context.transport.local_service),
      poller_(context.loop, context.manager,
              {std::bind_front(&VolumeRegistry::create_sync_request, this),
               std::bind_front(&VolumeRegistry::apply_sync_response, this),
               std::bind_front(&VolumeRegistry::create_summary, this)}),
      task_(sync_continuously()) {}

void VolumeRegistry::register_methods(RpcServer& server) {
  const auto handler = [this](const PeerIdentity& /*peer*/, auto request) {
    return handle_request(std::move(request));
  };
  const std::vector<std::string> roles{"manager"};
  server.register_method<proto::AdoptVolumeRequest, proto::AdoptVolumeResponse>(roles, handler);
  server.register_method<proto::PrepareAttachRequest, proto::PrepareAttachResponse>(roles, handler);
  server.register_method<proto::AdoptLeaseRequest, proto::AdoptVolumeResponse>(roles, handler);
  server.register_method<proto::DestageVolumeRequest, proto::EmptyResponse>(roles, handler);
  server.register_method<proto::ChangeRootRequest, proto::ChangeRootResponse>(roles, handler);
  server.register_method<proto::GetHostReportRequest, proto::HostReport>(roles, handler);
  register_link_probe(server, context_.loop, context_.transport.rpc_client.get_network());
  register_server_probe(server, context_.transport.rpc_client);
  register_snapshot_cut_methods(server, std::bind_front(&VolumeRegistry::find_controller, this));
  register_migration_methods(server, std::bind_front(&VolumeRegistry::find_controller, this));
}

VolumeController* VolumeRegistry::find_controller(VolumeId volume_id) const {
  const auto entry = controllers_.find(volume_id);
  return entry == controllers_.end() ? nullptr : entry->second.get();
}

void VolumeRegistry::release_lease_below(VolumeId volume_id, Epoch epoch) {
  if (VolumeController* controller = find_controller(volume_id)) {
    controller->release_lease_below(epoch);
  }
}

Future<> VolumeRegistry::seal_open_fragments() {
  return seal_fragments_before_stop(context_, controllers_, [this] {
    return poller_.sync_records(/*needs_comparison=*/true, kSyncInterval);
  });
}

void VolumeRegistry::keep_cached_blocks() {
  for (const auto& [volume_id, controller] : controllers_) {
    if (LeaseSession* session = controller->get_session()) {
      session->keep_cached_blocks();
    }
  }
}

VolumeController& VolumeRegistry::apply_record(const proto::VolumeRecord& record,
                                               bool has_granted_lease) {
  std::unique_ptr<VolumeController>& controller = controllers_[VolumeId{record.id()}];
  if (!controller) {
    controller = std::make_unique<VolumeController>(context_, record, has_granted_lease);
  } else if (has_granted_lease) {
    controller->accept_granted_lease(record);
  } else {
    controller->get_metadata().apply_record(record);
  }
  return *controller;
}

std::vector<VolumeId> VolumeRegistry::list_stored_volumes() const {
  const Result<WriteLog*> log = device_.get_log();
  return log.is_ok() ? (*log)->list_volumes() : std::vector<VolumeId>();
}

bool VolumeRegistry::has_volume_without_role() const {
  return std::ranges::any_of(controllers_, [this](const auto& entry) {
    return !list_contacted_hosts(entry.second->get_metadata().get_record())
                .contains(context_.identity.host());
  });
}

Future<> VolumeRegistry::sync_continuously() {
  bool was_reachable = true;
  while (true) {
    const bool needs_comparison =
        has_volume_without_role() ||
        context_.transport.directory.is_draining(context_.identity.host());
    const Status status = co_await poller_.sync_records(needs_comparison, kSyncInterval);
    if (!status.is_ok() && was_reachable) {
      spdlog::warn("no manager answers; attached volumes keep serving: {}", status);
    }
    was_reachable = status.is_ok();
    copy_service_.remove_expired_claims();
    attach_nonces_.remove_expired_nonces();
    remove_unused_controllers();
    const bool has_partners = !context_.transport.directory.get_partners().empty();
    co_await wait_at_most(context_.loop,
                          was_reachable && has_partners ? kSyncInterval : kSyncRetryInterval,
                          sync_requested_.wait());
  }
}

proto::SyncHostRequest VolumeRegistry::create_sync_request() const {
  proto::SyncHostRequest request;
  request.set_name(context_.identity.host());
  request.set_shard_index(context_.options.shard.shard_index);
  request.set_incarnation(context_.identity.incarnation());
  request.set_is_stopping(copy_service_.is_stopping());
  if (const Result<WriteLog*> log = device_.get_log(); log.is_ok()) {
    request.set_high_water_mark((*log)->get_high_water_mark());
  }
  auto& volume_revisions = *request.mutable_known_volume_revisions();
  for (const VolumeId volume_id : list_stored_volumes()) {
    volume_revisions[to_integer(volume_id)] = 0;
  }
  const HostDirectory& directory = context_.transport.directory;
  std::set<std::string> hosts(directory.get_partners().begin(), directory.get_partners().end());
  hosts.insert(directory.get_rack_partners().begin(), directory.get_rack_partners().end());
  hosts.insert(context_.identity.host());
  for (const auto& [volume_id, controller] : controllers_) {
    const proto::VolumeRecord& record = controller->get_metadata().get_record();
    volume_revisions[record.id()] = record.revision();
    hosts.merge(list_contacted_hosts(record));
  }
  for (const std::string& host : hosts) {
    const proto::NodeRecord* known = directory.find_host(host);
    (*request.mutable_known_node_revisions())[host] = known != nullptr ? known->revision() : 0;
  }
  return request;
}

void VolumeRegistry::apply_sync_response(const proto::SyncHostResponse& response) {
  HostDirectory& directory = context_.transport.directory;
  for (const proto::NodeRecord& node : response.nodes()) {
    directory.update_host(node);
  }
  // A response to another request may have brought this record.
  if (const proto::NodeRecord* node = directory.find_host(context_.identity.host())) {
    registration_.observe_node(*node);
  }
  directory.set_partners({response.partners().begin(), response.partners().end()});
  directory.set_rack_partners({response.rack_partners().begin(), response.rack_partners().end()});
  for (const std::uint64_t id : response.deleted_volume_ids()) {
    if (VolumeController* controller = find_controller(VolumeId{id})) {
      controller->get_metadata().mark_deleted();
    }
    copy_service_.remove_deleted_volume(VolumeId{id});
  }
  for (const proto::VolumeRecord& record : response.volumes()) {
    apply_record(record);
  }
  // A drain waits for the usage counts, which grow without a notification.
  if (directory.is_draining(context_.identity.host())) {
    for (const auto& [volume_id, controller] : controllers_) {
      controller->get_metadata().notify_changed();
    }
  }
}

void VolumeRegistry::remove_unused_controllers() {
  // Records can arrive after the record that made them obsolete.
  for (const VolumeId volume_id : list_stored_volumes()) {
    if (VolumeController* controller = find_controller(volume_id)) {
      copy_service_.free_obsolete_records(controller->get_metadata().get_record());
    }
  }
  const std::vector<VolumeId> stored = list_stored_volumes();
  std::erase_if(controllers_, [&](const auto& entry) {
    if (!entry.second->is_unused() || std::ranges::binary_search(stored, entry.first)) {
      return false;
    }
    attach_nonces_.remove_nonce(entry.first);
    removed_statistics_.add_statistics(entry.second->get_statistics());
    return true;
  });
}

void VolumeRegistry::fill_metrics(HostMetrics& metrics) const {
  metrics.is_device_failed = !copy_service_.get_health_status().is_ok();
  metrics.recovery_durations = context_.recovery_durations;
  metrics.totals = removed_statistics_;
  for (const auto& [volume_id, controller] : controllers_) {
    metrics.totals.add_statistics(controller->get_statistics());
    if (controller->is_active()) {
      const proto::VolumeRecord& record = controller->get_metadata().get_record();
      const LeaseSession* session = controller->get_session();
      std::optional<DirtyUsage> usage = session != nullptr ? session->get_usage() : std::nullopt;
      if (usage) {
        usage->cost_bytes += usage->credited_bytes;
      }
      metrics.volumes.push_back(
          {record.name(), record.paid_iops(), controller->create_report(),
           usage && usage->budget_bytes > 0 ? usage->get_fill_fraction(record.paid_iops()) : 0});
      if (const AttachedVolume* attached = controller->find_current_export()) {
        metrics.volumes.back().requests = attached->get_request_statistics();
      }
    }
  }
}

VolumeRegistry::Reply<proto::PrepareAttachResponse> VolumeRegistry::handle_request(
    Message<proto::PrepareAttachRequest> request) {
  Message<proto::PrepareAttachResponse> response;
  response.body.set_incarnation(context_.identity.incarnation());
  response.body.set_nonce(attach_nonces_.issue_nonce(VolumeId{request.body.volume_id()}));
  CHECK(decode_payload(context_.manager.get_journal().encode_position(),
                       *response.body.mutable_position()));
  co_return response;
}

VolumeRegistry::Reply<proto::AdoptVolumeResponse> VolumeRegistry::handle_request(
    Message<proto::AdoptLeaseRequest> request) {
  return adopt_view(std::move(*request.body.mutable_view()), std::move(request.payload),
                    request.body.nonce());
}

VolumeRegistry::Reply<proto::AdoptVolumeResponse> VolumeRegistry::handle_request(
    Message<proto::AdoptVolumeRequest> request) {
  return adopt_view(std::move(*request.body.mutable_view()), std::move(request.payload),
                    /*nonce=*/0);
}

VolumeRegistry::Reply<proto::AdoptVolumeResponse> VolumeRegistry::adopt_view(proto::VolumeView view,
                                                                             BufferList position,
                                                                             std::uint64_t nonce) {
  const proto::VolumeRecord& record = view.volume();
  const ShardOptions& shard = context_.options.shard;
  if (record.id() == 0 || record.shard_key() % shard.shard_count != shard.shard_index) {
    co_return make_error(ErrorCode::kInvalidArgument, "volume_id={} is not on shard_index={}",
                         record.id(), shard.shard_index);
  }
  bool has_granted_lease = attach_nonces_.consume_nonce(VolumeId{record.id()}, nonce) &&
                           record.lease().host() == shard.node_name &&
                           record.lease().incarnation() == context_.identity.incarnation();
  // I21: a manager compares this shard's position with etcd before it answers.
  if (!context_.manager.get_journal().accept_pushed_view(view, position)) {
    has_granted_lease = false;
    proto::GetVolumeRequest read;
    read.set_volume_id(record.id());
    auto current_view = co_await context_.manager.call<proto::VolumeView>(read, kSyncInterval);
    CO_RETURN_IF_ERROR(current_view);
    *view.mutable_volume() = current_view->volume();
    *view.mutable_nodes() = current_view->nodes();
  }
  if (has_granted_lease) {
    context_.transport.rpc_client.get_capabilities().store_capability(view.capability());
  }
  for (const proto::NodeRecord& node : view.nodes()) {
    context_.transport.directory.update_host(node);
  }
  sync_requested_.notify_all();
  const bool is_local = record.attachment().host() == shard.node_name;
  const std::uint64_t generation = is_local ? record.attachment().generation() : 0;
  auto response = co_await apply_record(record, has_granted_lease).wait_until_adopted(generation);
  CO_RETURN_IF_ERROR(response);
  co_return Message<proto::AdoptVolumeResponse>{.body = std::move(*response)};
}

VolumeRegistry::Reply<proto::EmptyResponse> VolumeRegistry::handle_request(
    Message<proto::DestageVolumeRequest> request) {
  VolumeController* controller = find_controller(VolumeId{request.body.volume_id()});
  if (controller == nullptr) {
    co_return make_error(ErrorCode::kFenced, "{} does not hold the lease of volume_id={}",
                         context_.identity.host(), request.body.volume_id());
  }
  const std::uint64_t operation_id = request.body.operation_id() != 0
                                         ? request.body.operation_id()
                                         : context_.loop.generate_random();
  const Status status = co_await controller->wait_until_destaged(operation_id);
  CO_RETURN_IF_ERROR(status);
  co_return Message<proto::EmptyResponse>();
}

VolumeRegistry::Reply<proto::ChangeRootResponse> VolumeRegistry::handle_request(
    Message<proto::ChangeRootRequest> request) {
  VolumeController* controller = find_controller(VolumeId{request.body.volume_id()});
  auto response = co_await handle_root_change(context_.loop, context_.identity.host(), controller,
                                              std::move(request.body));
  CO_RETURN_IF_ERROR(response);
  co_return Message<proto::ChangeRootResponse>{.body = std::move(*response)};
}

VolumeRegistry::Reply<proto::HostReport> VolumeRegistry::handle_request(
    Message<proto::GetHostReportRequest> request) {
  co_return Message<proto::HostReport>{.body = create_report(VolumeId{request.body.volume_id()})};
}

std::optional<proto::ShardSummary> VolumeRegistry::create_summary() const {
  std::optional<proto::ShardSummary> summary = summarize_host_report(create_report(VolumeId{0}));
  if (const auto lifetime = context_.transport.rpc_client.get_network().get_certificate_lifetime();
      summary && lifetime) {
    summary->set_certificate_lifetime_s(*lifetime / std::chrono::seconds(1));
  }
  return summary;
}

proto::HostReport VolumeRegistry::create_report(VolumeId selected_id) const {
  proto::HostReport report;
  report.set_incarnation(context_.identity.incarnation());
  report.set_replaces_draining_witnesses(true);
  if (const Status status = copy_service_.get_health_status(); !status.is_ok()) {
    report.set_device_error(std::string(status.get_message()));
  }
  report.set_device_size_bytes(device_.get_size_bytes());
  if (const Result<WriteLog*> log = device_.get_log(); log.is_ok()) {
    report.set_log_cost_bytes((*log)->get_total_cost_bytes());
    for (const VolumeId volume_id : (*log)->list_volumes()) {
      if (const std::uint64_t cost_bytes = (*log)->get_cost_bytes(volume_id);
          cost_bytes > 0 && selected_id == VolumeId{0}) {
        (*report.mutable_log_bytes())[to_integer(volume_id)] = cost_bytes;
      }
    }
  }
  for (const VolumeId volume_id : list_stored_volumes()) {
    VolumeController* controller = find_controller(volume_id);
    if (controller == nullptr || is_unverified(controller->get_metadata().get_record())) {
      report.set_unverified_volume_count(report.unverified_volume_count() + 1);
    }
  }
  if (const Status status = device_.get_read_cache_status(); !status.is_ok()) {
    report.set_read_cache_error(std::string(status.get_message()));
  }
  if (const Status status = context_.manager.get_journal().get_write_status(); !status.is_ok()) {
    report.set_journal_error(std::string(status.get_message()));
  }
  report.set_cache_index_bytes(device_.get_read_cache().get_index_size_bytes());
  for (const auto& [volume_id, controller] : controllers_) {
    if (controller->is_active() && (selected_id == VolumeId{0} || selected_id == volume_id)) {
      *report.add_volumes() = controller->create_report();
    }
    if (has_unstored_usage(controller->get_metadata())) {
      report.set_unstored_usage_count(report.unstored_usage_count() + 1);
    }
  }
  return report;
}

}  // namespace twinblk
