#include "manager/volumes/attachment.h"

#include <algorithm>
#include <chrono>
#include <tuple>

#include "base/probe.h"
#include "manager/control/capability_issuer.h"
#include "manager/keys/root_keys.h"
#include "manager/nodes/host_capacity.h"
#include "manager/status/manager_visibility.h"
#include "manager/volumes/lease_grant.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_host_call.h"
#include "manager/volumes/volume_roots.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/migration_transitions.h"
#include "metadata/lease/root_lease_transitions.h"
#include "metadata/transfer.h"
#include "proto/lease_grant.pb.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kShardKeyMultipleCount = 1024;
constexpr Duration kPingTimeout = std::chrono::seconds(2);
// Longer than a restart of a host, or a takeover by its mirror.
constexpr Duration kRefusalDelay = std::chrono::seconds(4);

// Returns whether the attachment has to change to `host`. Fails if another command changed it
// during this one: two commands must not undo each other's work indefinitely.
Result<bool> check_attachment(Operation& operation, const proto::VolumeRecord& volume,
                              const std::string& host) {
  const Status status = check_attachment_generation(operation, volume);
  if (volume.attachment().host() == host) {
    return false;
  }
  RETURN_IF_ERROR(status);
  return true;
}

// Tells the host that had an export but not the attachment that `migration` has ended.
void notify_migration_peer(Operation& operation, const proto::VolumeView& view,
                           const proto::Migration& migration) {
  if (is_migration_open(migration)) {
    const bool is_prepared = migration.phase() == proto::Migration::PREPARED;
    operation.services.notifications.add_task(notify_host(
        operation.context, view, is_prepared ? migration.destination() : migration.source()));
  }
}

// Leaves the volume with its attached host for good.
Future<Status> end_migration(Operation& operation, proto::VolumeView& view) {
  proto::VolumeRecord& volume = *view.mutable_volume();
  CO_RETURN_IF_ERROR(check_bound_migration(operation, volume));
  const proto::Migration migration = volume.migration();
  volume.clear_migration();
  // The record would otherwise match the binding of the command that prepared the migration.
  volume.set_update_command_id(operation.get_command_id());
  volume.set_epoch(volume.epoch() + 1);
  Transaction transaction;
  const Status status = co_await commit_volume(operation, view, std::move(transaction));
  CO_RETURN_IF_ERROR(status);
  notify_migration_peer(operation, view, migration);
  co_return Status();
}

// Moves the volume to its prepared destination and ends the migration, in one transaction.
Future<Status> force_migration(Operation& operation, proto::VolumeView& view) {
  proto::VolumeRecord& volume = *view.mutable_volume();
  const std::string destination = volume.migration().destination();
  proto::UpdateLeaseRequest::MigrationStep step;
  step.set_migration_id(volume.migration().id());
  step.set_phase(proto::Migration::MOVED);
  CO_RETURN_IF_ERROR(apply_migration_step(volume, step, destination));
  co_return co_await end_migration(operation, view);
}

Future<Status> commit_detachment(Operation& operation, proto::VolumeView& view) {
  proto::VolumeRecord& volume = *view.mutable_volume();
  const std::string previous_host = volume.attachment().host();
  const proto::Migration migration = volume.migration();
  set_attachment(volume, "");
  Transaction transaction;
  const Status status = co_await commit_volume(operation, view, std::move(transaction));
  CO_RETURN_IF_ERROR(status);
  notify_migration_peer(operation, view, migration);
  co_await deliver_change(operation, view, previous_host);
  co_return Status();
}

// Selects the shard of `host` with the least paid rate, owned or mirrored. The key is permanent,
// so the id breaks ties: volumes that each start on an idle host may later share one. The multiple
// of the shard count spreads volumes on hosts that have another count.
std::uint32_t choose_shard_key(const MetadataCache& cache, const proto::NodeRecord& host,
                               std::uint64_t volume_id) {
  std::vector<std::uint64_t> shard_iops(static_cast<std::size_t>(host.shards_size()));
  for (const std::uint64_t other_id : cache.get_host_volume_ids(host.name())) {
    const proto::VolumeRecord& other = *cache.find_volume(other_id);
    shard_iops[get_shard_index(host, other)] += other.paid_iops();
  }
  const std::size_t shard_count = shard_iops.size();
  const auto first = shard_iops.begin() + static_cast<std::ptrdiff_t>(volume_id % shard_count);
  std::ranges::rotate(shard_iops, first);
  const auto offset =
      static_cast<std::size_t>(std::ranges::min_element(shard_iops) - shard_iops.begin());
  return static_cast<std::uint32_t>((volume_id + offset) % shard_count +
                                    shard_count *
                                        (volume_id / shard_count % kShardKeyMultipleCount));
}

// Adds the host to the view, and assigns the shard key of a volume that no host has known.
Future<Result<proto::NodeRecord>> read_usable_host(Operation& operation, std::string name,
                                                   proto::VolumeView& view) {
  ManagerContext& context = operation.context;
  proto::VolumeRecord& volume = *view.mutable_volume();
  operation.pending_step = fmt::format("host {} has not answered", name);
  Result<proto::NodeRecord> node =
      co_await context.records.read_record<proto::NodeRecord>(make_node_key(name));
  CO_RETURN_IF_ERROR(node);
  if (node->role() != proto::NODE_ROLE_HOST) {
    co_return make_error(ErrorCode::kNotFound,
                         "no host named {} is registered; `twinblk status` lists the hosts", name);
  }
  if (node->is_draining() || node->is_removed()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "host {0} is {1}; choose another host or run `twinblk node undrain {0}`",
                         name, node->is_removed() ? "removed" : "draining");
  }
  if (volume.attachment().generation() == 0 && volume.shard_key() == 0) {
    volume.set_shard_key(choose_shard_key(context.cache, *node, volume.id()));
  }
  if (find_view_node(view, name) == nullptr) {
    *view.add_nodes() = *node;
  }
  co_return std::move(node);
}

// `answer` is the outcome of a call to the volume's shard on `host`.
Future<Status> check_host_answer(Operation& operation, const proto::NodeRecord& host,
                                 const proto::VolumeRecord& volume, Status answer) {
  if (answer.is_ok()) {
    co_return answer;
  }
  const std::set<ShardId> shards{{host.name(), get_shard_index(host, volume)}};
  const Status visibility = co_await verify_visibility(operation.context, {}, shards);
  operation.needs_other_manager = !visibility.is_ok();
  CO_RETURN_IF_ERROR(visibility);
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "host {} is unreachable ({}); start it or choose another host", host.name(),
                       answer);
}

void add_volume_write(const Operation& operation, const proto::VolumeRecord& volume,
                      Transaction& transaction) {
  operation.add_fence_comparison(transaction);
  add_conditional_write(transaction, make_volume_key(volume.id()), volume);
}

// The host's capacity does not count, because a failover must not be refused.
Future<Status> commit_forced_volume(Operation& operation, proto::VolumeView& view,
                                    const proto::NodeRecord& host) {
  Transaction transaction{.comparisons = {{make_node_key(host.name()), host.revision()}}};
  mark_forced_admission(host, transaction);
  return commit_volume(operation, view, std::move(transaction));
}

// Commits the attachment and tells the previous host. Returns the nonce of the lease that it has
// granted, or zero.
Future<Result<std::uint64_t>> commit_attachment(Operation& operation, proto::VolumeView& view,
                                                const admin::v1::AttachVolumeRequest& request) {
  ManagerContext& context = operation.context;
  proto::VolumeRecord& volume = *view.mutable_volume();
  const Result<proto::NodeRecord> host = co_await read_usable_host(operation, request.host(), view);
  CO_RETURN_IF_ERROR(host);
  const Result<LeaseGrant> grant = co_await prepare_attach(context, *host, volume, kPingTimeout);
  Status status = co_await check_host_answer(operation, *host, volume, grant.get_status());
  CO_RETURN_IF_ERROR(status);
  const std::string previous_host = volume.attachment().host();
  const proto::Migration migration = volume.migration();
  set_attachment(volume, host->name());
  if (grant->nonce != 0) {
    grant_lease(volume, grant->holder);
  }
  Future<Status> commit = request.force() ? commit_forced_volume(operation, view, *host)
                                          : commit_admitted_volume(operation, view, *host);
  status = co_await commit;
  CO_RETURN_IF_ERROR(status);
  notify_migration_peer(operation, view, migration);
  operation.services.notifications.add_task(notify_host(context, view, previous_host));
  co_return grant->nonce;
}

std::string describe_pending_adoption(const proto::VolumeRecord& volume) {
  return fmt::format("volume {} is attached to {}, which does not serve it yet", volume.name(),
                     volume.attachment().host());
}

// As wait_for_attached_host(). `view` is the result of the transaction that granted the lease.
Future<Result<proto::AdoptVolumeResponse>> wait_for_lease_holder(Operation& operation,
                                                                 const proto::VolumeView& view,
                                                                 std::uint64_t nonce) {
  const std::string& host = view.volume().attachment().host();
  operation.pending_step = describe_pending_adoption(view.volume());
  proto::AdoptLeaseRequest adoption;
  *adoption.mutable_view() = view;
  adoption.set_nonce(nonce);
  CO_RETURN_IF_ERROR(add_capability(operation.context, host, *adoption.mutable_view()));
  co_return co_await call_volume_host<proto::AdoptVolumeResponse>(operation, view, host,
                                                                  std::move(adoption));
}

Status validate_attach(const NamedVolume& volume, const admin::v1::AttachVolumeRequest& request) {
  const proto::VolumeRecord& record = volume.get_record();
  if (is_unverified(record)) {
    return {ErrorCode::kRefused, record.refusal()};
  }
  if (is_salvage_in_progress(volume.name, record)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} is an incomplete copy; repeat the salvage of {} to finish it",
                      record.name(), volume.name.salvage().source_name());
  }
  if (!record.attachment().host().empty() && !request.force()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} is attached to {1}; run `twinblk volume detach {0}`, or add "
                      "--force to fence that host",
                      record.name(), record.attachment().host());
  }
  return {};
}

// True if a process that the open fragment needs for every write and lease renewal is gone, or a
// recovery has fenced its copies and awaited the end of its read lease (I5, I6).
bool is_open_fragment_fenced(const MetadataCache& cache, const proto::VolumeRecord& volume) {
  const proto::Fragment& fragment = *find_open_fragment(volume);
  const auto has_ended = [&](const proto::Copy& process) {
    const proto::NodeRecord* node = cache.find_node(process.host());
    return node != nullptr &&
           (node->is_removed() ||
            (get_volume_shard(*node, volume).incarnation() != process.incarnation() &&
             std::ranges::count(node->displaced_incarnations(), process.incarnation()) == 0));
  };
  return fragment.has_observed_last_sequence() || has_ended(fragment.owner()) ||
         std::ranges::any_of(fragment.copies(), has_ended);
}

// Records that the operation has found its volume refused.
bool has_refusal_lasted(Operation& operation) {
  const TimePoint now = operation.context.loop.get_time();
  operation.first_refusal_time = operation.first_refusal_time.value_or(now);
  return now - *operation.first_refusal_time >= kRefusalDelay;
}

}  // namespace

Future<Status> record_unchanged_attachment(ManagerContext& context, Revision volume_revision) {
  if (std::max(volume_revision, context.cache.get_entry_revision(kUnchangedAttachmentKey)) >=
      context.store.get_position().term_revision()) {
    co_return Status();
  }
  Transaction transaction{.mutations = {{kUnchangedAttachmentKey, "1"}}};
  const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
  co_return revision.get_status();
}

Status check_attachment_generation(Operation& operation, const proto::VolumeRecord& volume) {
  const std::uint64_t generation = volume.attachment().generation();
  if (operation.replaceable_generation.value_or(generation) != generation) {
    return operation.make_superseded_error(fmt::format(
        "changed the attachment of volume {0}; see `twinblk volume show {0}`", volume.name()));
  }
  operation.replaceable_generation = generation;
  return {};
}

Status check_bound_migration(const Operation& operation, const proto::VolumeRecord& volume) {
  const std::uint64_t id = volume.migration().id();
  if (operation.migration_id.value_or(operation.binding ? operation.binding->migration_id() : id) !=
      id) {
    return operation.make_superseded_error(fmt::format(
        "replaced the migration of volume {0}; see `twinblk volume show {0}`", volume.name()));
  }
  return {};
}

Status check_bound_update(const Operation& operation, const proto::VolumeRecord& volume) {
  if (operation.binding && operation.binding->update_command_id() != volume.update_command_id()) {
    return operation.make_superseded_error(
        fmt::format("updated volume {0}; see `twinblk volume show {0}`", volume.name()));
  }
  return {};
}

Future<Result<proto::NodeRecord>> admit_host(Operation& operation, proto::VolumeView& view,
                                             std::string name) {
  Result<proto::NodeRecord> host = co_await read_usable_host(operation, std::move(name), view);
  CO_RETURN_IF_ERROR(host);
  const Result<proto::EmptyResponse> ping = co_await operation.context.ping_shard(
      get_volume_endpoint(*host, view.volume()), kPingTimeout);
  const Status status =
      co_await check_host_answer(operation, *host, view.volume(), ping.get_status());
  CO_RETURN_IF_ERROR(status);
  co_return std::move(host);
}

Future<Status> commit_admitted_volume(Operation& operation, proto::VolumeView& view,
                                      proto::NodeRecord host) {
  Transaction transaction;
  transaction.comparisons.push_back({make_node_key(host.name()), host.revision()});
  if (get_max_paid_iops(host) == 0) {
    co_return co_await commit_volume(operation, view, std::move(transaction));
  }
  add_volume_write(operation, view.volume(), transaction);
  const Result<Revision> revision =
      co_await commit_host_admission(operation.services.shared_keys, operation.context.cache,
                                     std::move(host), view.volume(), std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  view.mutable_volume()->set_revision(*revision);
  co_return Status();
}

Future<Status> commit_volume(Operation& operation, proto::VolumeView& view,
                             Transaction transaction) {
  add_volume_write(operation, view.volume(), transaction);
  const Result<Revision> revision =
      co_await operation.context.records.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  view.mutable_volume()->set_revision(*revision);
  co_return Status();
}

Future<Result<proto::AdoptVolumeResponse>> wait_for_attached_host(Operation& operation,
                                                                  const proto::VolumeView& view) {
  const std::string& host = view.volume().attachment().host();
  operation.pending_step = describe_pending_adoption(view.volume());
  proto::AdoptVolumeRequest adoption;
  *adoption.mutable_view() = view;
  return call_volume_host<proto::AdoptVolumeResponse>(operation, view, host, std::move(adoption));
}

admin::v1::AttachVolumeResponse describe_export(const std::string& volume_name,
                                                const proto::AdoptVolumeResponse& adopted) {
  admin::v1::AttachVolumeResponse response;
  response.set_nbd_uri(make_nbd_uri(volume_name, adopted.nbd_socket_path()));
  response.set_vhost_user_socket(adopted.vhost_user_socket_path());
  return response;
}

Future<VolumeHealth> check_lasting_refusal(Operation& operation, proto::VolumeRecord volume) {
  VolumeHealth health = co_await check_volume_health(operation.context, volume);
  if (!health.is_refused) {
    operation.first_refusal_time.reset();
  } else if (volume.refusal().empty()) {
    health.is_refused = has_refusal_lasted(operation);
  }
  co_return std::move(health);
}

Future<Result<admin::v1::AttachVolumeResponse>> try_attach_volume(
    Operation& operation, const admin::v1::AttachVolumeRequest& request) {
  if (const Status status = refuse_staging_name(request.name()); !status.is_ok()) {
    return Future<Result<admin::v1::AttachVolumeResponse>>::make_ready(status);
  }
  return try_attach_any_volume(operation, request);
}

Future<Result<admin::v1::AttachVolumeResponse>> try_attach_any_volume(
    Operation& operation, const admin::v1::AttachVolumeRequest& request) {
  CO_RETURN_IF_ERROR(validate_name("host", request.host()));
  Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  const Result<bool> needs_change =
      check_attachment(operation, volume->get_record(), request.host());
  CO_RETURN_IF_ERROR(needs_change);
  Result<std::uint64_t> lease_nonce = std::uint64_t{0};
  if (const proto::Migration& migration = volume->get_record().migration();
      request.force() && request.keep_migration_export() &&
      migration.phase() == proto::Migration::PREPARED &&
      migration.destination() == request.host()) {
    const Status status = co_await force_migration(operation, volume->view);
    CO_RETURN_IF_ERROR(status);
  } else if (*needs_change) {
    Status status = co_await complete_root_creation(operation, volume->view);
    CO_RETURN_IF_ERROR(status);
    status = co_await require_master_key(operation.context, volume->get_record());
    CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(validate_attach(*volume, request));
    lease_nonce = co_await commit_attachment(operation, volume->view, request);
    CO_RETURN_IF_ERROR(lease_nonce);
  } else if (request.force() && is_migration_open(volume->get_record().migration())) {
    const Status status = co_await end_migration(operation, volume->view);
    CO_RETURN_IF_ERROR(status);
  }
  const Status status =
      co_await record_unchanged_attachment(operation.context, volume->get_record().revision());
  CO_RETURN_IF_ERROR(status);
  auto adoption = *lease_nonce != 0 ? wait_for_lease_holder(operation, volume->view, *lease_nonce)
                                    : wait_for_attached_host(operation, volume->view);
  const auto adopted = co_await adoption;
  CO_RETURN_IF_ERROR(adopted);
  co_return describe_export(request.name(), *adopted);
}

Future<Result<admin::v1::Volume>> try_detach_volume(Operation& operation,
                                                    const admin::v1::DetachVolumeRequest& request) {
  Result<NamedVolume> volume = co_await read_named_record(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  const proto::VolumeRecord& record = volume->get_record();
  const Result<bool> needs_change = check_attachment(operation, record, "");
  CO_RETURN_IF_ERROR(needs_change);
  if (*needs_change) {
    const Status status = co_await commit_detachment(operation, volume->view);
    CO_RETURN_IF_ERROR(status);
  }
  const Status status = co_await record_unchanged_attachment(operation.context, record.revision());
  CO_RETURN_IF_ERROR(status);
  // I11: only an open fragment lets the previous host acknowledge writes or serve reads.
  if (find_open_fragment(record) == nullptr) {
    co_return describe_volume(volume->name, record);
  }
  operation.pending_step =
      fmt::format("volume {} is detached, but lease holder {} has not sealed its log",
                  record.name(), record.lease().host());
  if (!*needs_change) {
    const VolumeHealth health = co_await check_lasting_refusal(operation, record);
    if (health.is_refused && is_open_fragment_fenced(operation.context.cache, record)) {
      // No host can seal the fragment. Any later attachment has to fence it first.
      COUNT_PROBE("manager.refused_volume_detached");
      co_return describe_volume(volume->name, record, health);
    }
    // A holder whose volume is refused for its root or its map still seals the fragment.
    if (health.is_refused && has_refusal_lasted(operation)) {
      // The hosts may be running and cut off from the managers only.
      co_return make_error(ErrorCode::kRefused,
                           "volume {} is recorded as detached, but its previous host may still "
                           "serve it because it cannot be fenced: {}",
                           record.name(), health.problem);
    }
  }
  co_return Status(ErrorCode::kTimeout, operation.pending_step);
}

Future<Result<admin::v1::Volume>> try_destage_volume(
    Operation& operation, const admin::v1::DestageVolumeRequest& request) {
  const Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  const proto::VolumeRecord& record = volume->get_record();
  if (is_unverified(record)) {
    co_return make_error(ErrorCode::kRefused, "volume {} is refused: {}", record.name(),
                         record.refusal());
  }
  if (record.fragments().empty()) {
    co_return describe_volume(volume->name, record);
  }
  operation.pending_step = fmt::format("lease holder {} has not finished destaging volume {}",
                                       record.lease().host(), record.name());
  proto::DestageVolumeRequest destage;
  destage.set_volume_id(record.id());
  destage.set_operation_id(operation.id);
  const Result<proto::EmptyResponse> destaged = co_await call_volume_host<proto::EmptyResponse>(
      operation, volume->view, record.lease().host(), destage);
  if (destaged.is_ok()) {
    co_return describe_volume(volume->name, record);
  }
  if (destaged.get_status().get_code() == ErrorCode::kTimeout) {
    const VolumeHealth health = co_await check_lasting_refusal(operation, record);
    if (health.is_refused) {
      co_return make_error(ErrorCode::kRefused, "volume {} is refused: {}", record.name(),
                           health.problem);
    }
  }
  co_return destaged.get_status();
}

}  // namespace twinblk
