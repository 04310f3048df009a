#include "manager/restore/metadata_restorer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <tuple>

#include "base/probe.h"
#include "io/tls/peer_revocations.h"
#include "manager/restore/plan_writer.h"
#include "metadata/replica/backup_file.h"
#include "metadata/revocations.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using Generation = proto::GenerationRecord;

// Nodes that the newest snapshot does not list can only be found by waiting for their reports.
// A manager that has written nothing for this long is no longer waited for.
constexpr Duration kMinCollectionTime = 3s;
constexpr Duration kAttemptInterval = 250ms;
// Storage nodes send their replicas one at a time.
constexpr Duration kTransferInterval = 2s;
// During a restore, a node contacts each manager about once a second, unless that one is revoked.
constexpr Duration kNodeContactTimeout = 10s;

Result<proto::MetadataSnapshot> parse_backup(std::string_view contents) {
  Result<proto::MetadataSnapshot> snapshot =
      contents.empty() ? proto::MetadataSnapshot() : decode_backup(contents);
  if (!snapshot.is_ok()) {
    return make_error(ErrorCode::kCorruption,
                      "the file is not a valid metadata backup: {}. Use another one, or none",
                      snapshot.get_status());
  }
  return snapshot;
}

// Earlier versions declared a rollback for such a witness, although etcd was intact.
bool has_foreign_witness(const Generation& generation) {
  return generation.witness().cluster_id() != generation.cluster_id() &&
         (generation.witness_name() != kManagerWitnessName ||
          generation.witness().is_provisional());
}

Status validate_backup_cluster(std::uint64_t backup_cluster_id, std::uint64_t cluster_id) {
  if (backup_cluster_id != 0 && backup_cluster_id != cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the backup has cluster_id={:x}, but this cluster has {:x}; use one of "
                      "its own backups, or none",
                      backup_cluster_id, cluster_id);
  }
  return {};
}

std::set<std::string> list_required_nodes(const proto::MetadataSnapshot& backup,
                                          const std::set<std::string>& lost_nodes) {
  std::set<std::string> names;
  for (const proto::NodeRecord& node : list_snapshot_nodes(backup)) {
    if (is_reporting_node(node) && !lost_nodes.contains(node.name())) {
      names.insert(node.name());
    }
  }
  return names;
}

// A node without its journal may still store the ids and epochs of a generation.
std::uint64_t find_max_stored_generation(const RestoreReports& reports) {
  std::uint64_t generation = 0;
  for (const auto& [shard, report] : reports) {
    generation = std::max(generation, report.max_stored_generation());
    for (const proto::MetadataPosition& position : report.drive_positions()) {
      generation = std::max(generation, position.generation());
    }
    for (const auto& [volume_id, epoch] : report.log_epochs()) {
      generation =
          std::max({generation, get_id_generation(volume_id), get_epoch_generation(epoch)});
    }
  }
  return generation;
}

// True if a node still offers a replica from before the refusal that is known to be rolled back.
bool has_outdated_replica(const RestoreSources& sources, std::uint64_t restore_id) {
  const RestoreSource* current = sources.select_source(Evidence::kCurrent);
  const auto offers_replica = [restore_id](const auto& entry) {
    const auto former = entry.second.former_reports().find(restore_id);
    return former != entry.second.former_reports().end() && former->second.has_replica_position();
  };
  return current != nullptr &&
         find_snapshot_entry(current->snapshot, make_outdated_journals_key(restore_id)).value &&
         std::ranges::any_of(sources.get_reports(Evidence::kCurrent), offers_replica);
}

}  // namespace

MetadataRestorer::MetadataRestorer(ManagerContext& context,
                                   std::shared_ptr<const RevocationStore> revocations)
    : context_(context), store_(context.store), revocations_(std::move(revocations)) {
  const proto::RevocationRecord record = revocations_->get_record();
  store_.set_stored_revocations(record.cluster_id(), record.revision());
}

void MetadataRestorer::register_methods(RpcServer& server) {
  server.register_method<proto::SyncMetadataRequest, proto::SyncMetadataResponse>(
      {"host", "storage"}, std::bind_front(&MetadataRestorer::sync_metadata, this));
  server.register_method<proto::RestoreReportRequest, proto::RestoreReportResponse>(
      {"host", "storage"}, [this](const PeerIdentity& peer, auto request) {
        return Reply<proto::RestoreReportResponse>::make_ready(
            accept_report(peer, std::move(request)));
      });
}

MetadataRestorer::Reply<proto::SyncMetadataResponse> MetadataRestorer::sync_metadata(
    const PeerIdentity& peer, Message<proto::SyncMetadataRequest> request) {
  if (request.body.has_replica_revision() && peer.role != "storage") {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "peer={} with role={} may not replicate the metadata", peer.name,
                         peer.role);
  }
  node_contact_time_ = context_.loop.get_time();
  apply_node_revocations(request.body.position(), request.body.revocations());
  Message<proto::SyncMetadataResponse> response;
  if (store_.get_history().generation.state() == Generation::STATE_RESTORING) {
    CO_RETURN_IF_ERROR(store_.check_cluster_ids(peer.name, request.body.position()));
    response.body.set_is_restoring(true);
    *response.body.mutable_position() = store_.sign_position(request.body.position());
    // A node that joined a completed restore would look like the witness of a rollback.
    const std::uint64_t restore_id = response.body.position().restore_id();
    if (request.body.position().restore_id() != restore_id) {
      const Status status = co_await restore_confirmation_.request_read();
      CO_RETURN_IF_ERROR(status);
      if (confirmed_restore_id_ != restore_id) {
        co_return make_error(ErrorCode::kUnavailable, "restore_id={:x} has ended", restore_id);
      }
    }
    co_return response;
  }
  const Status status = co_await store_.verify_position(peer.name, request.body.position());
  CO_RETURN_IF_ERROR(status);
  if (const auto* node = context_.cache.find_node(peer.name);
      node != nullptr && node->is_absent() && request.body.has_replica_revision()) {
    proto::NodeRecord record = *node;
    record.clear_is_absent();
    // Its next request repeats a write that failed.
    std::ignore = co_await context_.records.write_record(make_node_key(peer.name), record);
  }
  CO_RETURN_IF_ERROR(store_.check_state());
  CO_RETURN_IF_ERROR(context_.cache.check_freshness());
  *response.body.mutable_position() = store_.sign_position(request.body.position());
  if (request.body.has_replica_revision() &&
      context_.cache.get_replica_nodes().get_recipients().contains(peer.name) &&
      request.body.replica_revision() < store_.get_history().revision) {
    const MetadataReplica& replica = store_.get_replica();
    const proto::MetadataPosition position = store_.get_position();
    Revision revision = request.body.replica_revision();
    if (get_revision_generation(revision) != position.generation()) {
      revision = 0;
    }
    response.body.set_key_count(replica.get_key_count());
    response.payload = encode_payload(replica.make_page(position, revision));
  }
  co_return response;
}

Future<Status> MetadataRestorer::confirm_restore_id() {
  const Result<KeyValue> entry = co_await store_.get_raw_store().read_key(kGenerationKey);
  CO_RETURN_IF_ERROR(entry);
  const Result<Generation> generation = parse_record<Generation>(*entry);
  CO_RETURN_IF_ERROR(generation);
  confirmed_restore_id_ =
      generation->state() == Generation::STATE_RESTORING ? generation->restore_id() : 0;
  co_return Status();
}

Future<Result<admin::v1::BackupMetadataResponse>> MetadataRestorer::back_up_metadata() {
  Status status = co_await store_.confirm_state();
  CO_RETURN_IF_ERROR(status);
  status = co_await context_.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const proto::MetadataPosition position = store_.get_position();
  admin::v1::BackupMetadataResponse response;
  response.set_generation(position.generation());
  response.set_key_count(store_.get_replica().get_key_count());
  std::string contents = co_await encode_backup(context_.loop, store_.get_replica(), position);
  response.set_contents(std::move(contents));
  co_return std::move(response);
}

Result<Message<proto::RestoreReportResponse>> MetadataRestorer::accept_report(
    const PeerIdentity& peer, Message<proto::RestoreReportRequest> request) {
  node_contact_time_ = context_.loop.get_time();
  if (!session_ || request.body.position().restore_id() != session_->generation.restore_id()) {
    return make_error(ErrorCode::kUnavailable, "this manager is not running restore_id={:x}",
                      request.body.position().restore_id());
  }
  RETURN_IF_ERROR(store_.check_cluster_ids(peer.name, request.body.position()));
  apply_node_revocations(request.body.position(), request.body.revocations());
  request.body.clear_revocations();
  if (peer.role != "storage") {
    request.body.clear_replica_position();
    for (auto& [restore_id, former] : *request.body.mutable_former_reports()) {
      former.clear_replica_position();
    }
    request.payload.clear();
  }
  const ReportingShard shard{peer.name, request.body.shard_index()};
  const TimePoint now = context_.loop.get_time();
  Message<proto::RestoreReportResponse> response;
  response.body.set_needs_registration(session_->unregistered_shards.contains(shard));
  RETURN_IF_ERROR(session_->sources.add_report(shard, std::move(request.body), now));
  if (!request.payload.empty()) {
    proto::MetadataSnapshot page;
    if (!decode_payload(request.payload, page)) {
      page.Clear();
    }
    session_->next_transfer_time = page.next_revision() == 0 ? now : now + kTransferInterval;
    session_->needed_replicas.clear();
    RETURN_IF_ERROR(session_->sources.add_replica_page(shard, std::move(page)));
  } else if (session_->needed_replicas.contains(shard) && now >= session_->next_transfer_time) {
    session_->next_transfer_time = now + kTransferInterval;
    response.body.set_needs_replica(true);
    const std::uint64_t refusal_id = to_integer(session_->needed_replicas.at(shard));
    if (lists_refusal(session_->sources.get_reports(Evidence::kCurrent).at(shard).position(),
                      refusal_id)) {
      response.body.set_refusal_id(refusal_id);
    }
  }
  return response;
}

// Its commit stops every command, so etcd's contents are read only afterwards.
Future<Status> MetadataRestorer::begin_restore(Generation generation, const Command& command) {
  const std::uint64_t backup_cluster_id = command.backup.position().cluster_id();
  const Result<KeyValue> map_version =
      co_await store_.get_raw_store().read_key("placement/version");
  CO_RETURN_IF_ERROR(map_version);
  const bool has_map = map_version->value.has_value();
  generation.set_contents_revision(0);
  if (generation.state() == Generation::STATE_ROLLED_BACK) {
    generation.set_contents_revision(get_contents_revision(generation));
    if (has_map && has_foreign_witness(generation)) {
      generation.clear_witness();
      generation.clear_witness_name();
    } else if (generation.cluster_id() != generation.witness().cluster_id()) {
      generation.set_cluster_id(generation.witness().cluster_id());
      generation.clear_contents_revision();
    }
  } else if (!has_map) {
    // No witness can correct the id during the restore, so a foreign backup must not set it.
    if (!store_.get_membership().has_possible_member(
            backup_cluster_id, list_required_nodes(command.backup, command.lost_nodes),
            context_.loop.get_time())) {
      co_return make_error(
          ErrorCode::kTimeout,
          "no node of the cluster has reported with its state; start them, pass --lost-node for "
          "each one that is lost for good, and check that any backup is from their cluster");
    }
    generation.set_cluster_id(backup_cluster_id);
    generation.clear_contents_revision();
  }
  CO_RETURN_IF_ERROR(validate_backup_cluster(backup_cluster_id, generation.cluster_id()));
  // Without an id, the replica of a node from another cluster could be restored.
  if (generation.cluster_id() == 0) {
    co_return make_error(ErrorCode::kTimeout,
                         "too few nodes have named the cluster that this etcd lacks; start them, "
                         "or pass a backup");
  }
  generation.set_state(Generation::STATE_RESTORING);
  generation.set_restore_id(context_.loop.generate_random() | 1);
  Transaction transaction;
  add_conditional_write(transaction, kGenerationKey, generation);
  const Result<Revision> revision = co_await store_.get_raw_store().commit(std::move(transaction));
  co_return revision.get_status();
}

Future<Status> MetadataRestorer::begin_session() {
  Result<KeyValueList> contents = co_await store_.get_raw_store().read_prefix("");
  CO_RETURN_IF_ERROR(contents);
  const Result<Generation> generation = find_generation_record(*contents);
  CO_RETURN_IF_ERROR(generation);
  if (generation->state() != Generation::STATE_RESTORING) {
    co_return make_error(ErrorCode::kConflict, "another manager has changed the restore");
  }
  session_.emplace(*generation, RestoreSources(*generation));
  ++session_count_;
  session_->sources.add_etcd_contents(*generation, *std::move(contents));
  co_return Status();
}

void MetadataRestorer::update_needed_replicas(const Command& command) {
  session_->sources.update_refusals();
  session_->needed_replicas =
      session_->sources.list_replicas_to_request(command.lost_nodes, context_.loop.get_time());
}

// This manager may have missed a revocation that etcd has lost. The nodes are trusted with it
// only while a restore is needed, which trusts their reports too.
void MetadataRestorer::apply_node_revocations(const proto::MetadataPosition& position,
                                              const proto::MetadataEntry& revocations) {
  if (revocations.has_value() && !store_.check_state().is_ok() &&
      position.cluster_id() == get_effective_cluster_id(store_.get_history().generation)) {
    std::ignore = context_.cache.apply_revocations(decode_entry(revocations));
  }
}

// The nodes repeat their reports, so a new session lacks only the backup of the revoked caller.
Status MetadataRestorer::check_session_callers() {
  if (std::ranges::all_of(session_->callers, &Status::is_ok, check_revocation)) {
    return {};
  }
  session_.reset();
  return make_error(ErrorCode::kConflict, "a caller of the restore is revoked");
}

// A rolled-back etcd may revoke a node that was reinstated since, and whose report is required.
void MetadataRestorer::apply_source_revocations() {
  const RestoreSource* source = session_->sources.select_source(Evidence::kCurrent);
  if (source != nullptr && session_->needed_replicas.empty()) {
    std::ignore =
        context_.cache.apply_revocations(find_snapshot_entry(source->snapshot, kRevocationsKey));
  }
}

Result<RestorePlan> MetadataRestorer::make_plan(const Command& command,
                                                const FormerPlans& former_plans) const {
  const RestoreSources& sources = session_->sources;
  const Generation& generation = session_->generation;
  const RestoreSource* source = sources.select_source(Evidence::kCurrent);
  if (source == nullptr || !session_->needed_replicas.empty()) {
    return make_error(ErrorCode::kTimeout,
                      "no storage node has sent the newest replica of the metadata");
  }
  return plan_restore({.source = *source,
                       .reports = sources.get_reports(Evidence::kCurrent),
                       .lost_nodes = command.lost_nodes,
                       .witness = generation.witness(),
                       .used_generation = std::max(
                           {generation.generation(), command.backup.position().generation(),
                            find_max_stored_generation(sources.get_reports(Evidence::kCurrent))}),
                       .restore_id = generation.restore_id(),
                       .refusals = sources.get_refusals(),
                       .former_plans = &former_plans,
                       .has_every_confirmed_command =
                           sources.has_every_confirmed_command(*source, Evidence::kCurrent),
                       .undrained_nodes = sources.list_undrained_nodes(*source),
                       .discarded = sources.list_discarded_records(*source),
                       .abandons_refusals = command.abandons_refusals,
                       .known_revocations = revocations_->get_record(),
                       .lost_object = generation.lost_object()});
}

Result<RestorePlan> MetadataRestorer::make_former_plan(const RestoreSource& source,
                                                       Evidence evidence,
                                                       std::set<std::string> absent_nodes,
                                                       std::string presumed_replica_node) const {
  const RestoreSources& sources = session_->sources;
  return plan_restore(
      {.source = source,
       .reports = sources.get_reports(evidence),
       .lost_nodes = std::move(absent_nodes),
       .restore_id = session_->generation.restore_id(),
       .has_every_confirmed_command = sources.has_every_confirmed_command(source, evidence),
       .discarded = sources.list_discarded_records(source),
       .presumed_replica_node = std::move(presumed_replica_node)});
}

// A refusal may have revoked a node again, whose report its lift needs. This manager accepts that
// node once the other nodes have verified that the lift reinstates it. The node counts toward that
// quorum, because it cannot have confirmed a later revocation of itself.
void MetadataRestorer::admit_reinstated_nodes(const Command& command) const {
  const RestoreSources& sources = session_->sources;
  const RestoreSource* current = sources.select_source(Evidence::kCurrent);
  if (current == nullptr || sources.get_refusals().empty() || !session_->needed_replicas.empty()) {
    return;
  }
  const Evidence evidence{sources.get_refusals().back().restore_id()};
  const RestoreSource* former = sources.select_source(evidence);
  if (former == nullptr || !sources.get_refusals().back().has_marked_commands()) {
    return;
  }
  const auto former_record =
      parse_record<proto::RevocationRecord>(find_snapshot_entry(former->snapshot, kRevocationsKey));
  if (!former_record.is_ok()) {
    return;
  }
  const std::set<std::string> former_names = list_revoked_names(*former_record);
  std::set<std::string> revoked_names = list_revoked_names(revocations_->get_record());
  std::set<std::string> absent_nodes = command.lost_nodes;
  std::vector<std::string> reinstated_names;
  for (const proto::NodeRecord& node : list_snapshot_nodes(former->snapshot)) {
    const std::string& name = node.name();
    const auto current_node = parse_record<proto::NodeRecord>(
        find_snapshot_entry(current->snapshot, make_node_key(name)));
    if (current_node.is_ok() && current_node->is_removed() && current_node->command_id() != 0) {
      absent_nodes.insert(name);
    } else if (is_reporting_node(node) && !former_names.contains(name) &&
               !find_snapshot_entry(current->snapshot, make_revocation_update_key(name)).value &&
               revoked_names.contains(name)) {
      absent_nodes.insert(name);
      reinstated_names.push_back(name);
    }
  }
  bool has_admitted_node = false;
  for (const std::string& name : reinstated_names) {
    if (!check_revocation({.name = name}).is_ok()) {
      const Result<RestorePlan> plan = make_former_plan(*former, evidence, absent_nodes, name);
      if (!plan.is_ok() || !plan->is_source_verified) {
        continue;
      }
      has_admitted_node = true;
    }
    revoked_names.erase(name);
  }
  if (has_admitted_node) {
    set_revoked_names(std::move(revoked_names));
  }
}

Result<FormerPlans> MetadataRestorer::make_former_plans(const Command& command,
                                                        const RestorePlan& plan) const {
  const RestoreSources& sources = session_->sources;
  std::set<std::string> absent_nodes = command.lost_nodes;
  for (const auto& node : list_records<proto::NodeRecord>(plan.values, kNodeKeyPrefix)) {
    if (node.is_removed()) {
      absent_nodes.insert(node.name());
    }
  }
  FormerPlans former_plans;
  for (const proto::Refusal& refusal : sources.get_refusals()) {
    const Evidence evidence{refusal.restore_id()};
    const RestoreSource* source = sources.select_source(evidence);
    if (source == nullptr || source->history.revision < refusal.confirmed_revision() ||
        !sources.list_needed_replicas(evidence).empty() ||
        has_outdated_replica(sources, refusal.restore_id())) {
      continue;
    }
    Result<RestorePlan> former_plan = make_former_plan(*source, evidence, absent_nodes);
    // Only the former source may list a node that has not reported.
    if (former_plan.get_status().get_code() == ErrorCode::kTimeout) {
      return former_plan.get_status();
    }
    if (former_plan.is_ok() && former_plan->is_source_verified) {
      former_plans[refusal.restore_id()] = *std::move(former_plan);
    }
  }
  return former_plans;
}

Future<Status> MetadataRestorer::finish_restore(const Command& command, Generation generation) {
  const Result<PlanValues> staged =
      co_await read_staged_plan(store_.get_raw_store(), generation.restore_id());
  CO_RETURN_IF_ERROR(staged);
  if (!staged->empty()) {
    co_return co_await write_plan(std::move(generation), *staged, /*is_staged=*/true);
  }
  // Reports may have arrived during the read.
  CO_RETURN_IF_ERROR(check_session_callers());
  update_needed_replicas(command);
  apply_source_revocations();
  admit_reinstated_nodes(command);
  Result<RestorePlan> plan = make_plan(command, {});
  CO_RETURN_IF_ERROR(plan);
  const Result<FormerPlans> former_plans = make_former_plans(command, *plan);
  CO_RETURN_IF_ERROR(former_plans);
  if (!former_plans->empty()) {
    plan = make_plan(command, *former_plans);
    CO_RETURN_IF_ERROR(plan);
  }
  session_->unregistered_shards = plan->unregistered_shards;
  for (const auto& [node_name, shard_index] : plan->unregistered_shards) {
    if (!command.lost_nodes.contains(node_name)) {
      co_return make_error(ErrorCode::kTimeout,
                           "node {} has not reported the end of its registration. Start it, or "
                           "pass --lost-node if it is lost for good",
                           node_name);
    }
  }
  if (!session_->sources.select_source(Evidence::kCurrent)->is_etcd && !plan->has_former_records) {
    generation.clear_contents_revision();
  }
  // etcd may hold the only copy of either history of a merge.
  co_return co_await write_plan(std::move(generation), plan->values, plan->has_former_records);
}

Future<Status> MetadataRestorer::write_plan(Generation generation, const PlanValues& values,
                                            bool is_staged) {
  const Status status =
      co_await write_restore_plan(store_.get_raw_store(), std::move(generation), values, is_staged);
  if (!status.is_ok()) {
    COUNT_PROBE("manager.restore_write_failed");
    co_return make_error(ErrorCode::kUnavailable, "cannot write to etcd: {}", status);
  }
  co_return Status();
}

// It also waits until this manager serves the new generation.
Future<Result<admin::v1::RestoreMetadataResponse>> MetadataRestorer::describe_result(
    std::uint64_t generation) {
  const Status status = co_await context_.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  // A rollback of etcd must not undo the restore unnoticed, but a restore needs no write quorum.
  if (context_.has_metadata_replicas) {
    const Revision revision = store_.get_position().latest_revision();
    std::ignore = co_await context_.replicas.replicate_revisions();
    std::ignore = co_await context_.replicas.try_store_on_drives(revision);
  }
  admin::v1::RestoreMetadataResponse response;
  response.set_generation(generation);
  for (const auto& [volume_id, volume] : context_.cache.get_volumes()) {
    if (is_hidden(volume)) {
      continue;
    }
    response.set_volume_count(response.volume_count() + 1);
    if (is_unverified(volume)) {
      response.add_refused_volumes(volume.name());
    }
  }
  spdlog::warn("restored the metadata: generation={} volume_count={} refused_volume_count={}",
               generation, response.volume_count(), response.refused_volumes_size());
  std::sort(response.mutable_refused_volumes()->begin(), response.mutable_refused_volumes()->end());
  co_return std::move(response);
}

Future<Result<admin::v1::RestoreMetadataResponse>> MetadataRestorer::try_restore(Command& command) {
  const Semaphore::Permit permit = co_await attempt_limit_.acquire();
  while (true) {
    const Result<MetadataHistory> history = co_await store_.read_history();
    CO_RETURN_IF_ERROR(history);
    CO_RETURN_IF_ERROR(check_revocation(command.caller));
    const Generation& generation = history->generation;
    if (store_.get_history().revision == 0) {
      co_return make_error(ErrorCode::kTimeout, "the manager has not read etcd yet");
    }
    const std::uint64_t backup_cluster_id = command.backup.position().cluster_id();
    Future<Status> step;
    if (generation.state() != Generation::STATE_RESTORING) {
      session_.reset();
      if (generation.state() == Generation::STATE_ACTIVE &&
          (generation.generation() > command.bound_generation ||
           (command.restore_id != 0 && command.restore_id == generation.restore_id()))) {
        co_return co_await describe_result(generation.generation());
      }
      step = begin_restore(generation, command);
    } else if (!session_ || session_->generation.restore_id() != generation.restore_id()) {
      step = begin_session();
    } else {
      CO_RETURN_IF_ERROR(validate_backup_cluster(backup_cluster_id, generation.cluster_id()));
      command.restore_id = generation.restore_id();
      if (std::exchange(command.session_number, session_count_) != session_count_) {
        session_->sources.add_snapshot(command.backup);
        session_->callers.push_back(command.caller);
      }
      const TimePoint now = context_.loop.get_time();
      update_needed_replicas(command);
      if (std::exchange(session_->etcd_revision, history->revision) != history->revision) {
        session_->etcd_change_time = now;
      }
      if (now < session_->etcd_change_time + kMinCollectionTime) {
        co_return make_error(ErrorCode::kTimeout, "the nodes are reporting");
      }
      step = finish_restore(command, generation);
    }
    const Status status = co_await step;
    CO_RETURN_IF_ERROR(status);
  }
}

Future<Result<admin::v1::RestoreMetadataResponse>> MetadataRestorer::restore_metadata(
    PeerIdentity caller, admin::v1::RestoreMetadataRequest request, Duration timeout) {
  if (!request.lost_nodes().empty() && !request.accept_metadata_loss()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "--lost-node discards what only that node knows, which can undo confirmed "
                         "commands and serve old data. Start the node, or add "
                         "--accept-metadata-loss if it is lost for good");
  }
  EventLoop& loop = context_.loop;
  Result<proto::MetadataSnapshot> backup = parse_backup(request.contents());
  CO_RETURN_IF_ERROR(backup);
  std::string().swap(*request.mutable_contents());
  Command command{*std::move(backup), {request.lost_nodes().begin(), request.lost_nodes().end()}};
  command.abandons_refusals = request.abandon_refusals();
  command.caller = std::move(caller);
  if (request.has_bound_generation()) {
    command.bound_generation = request.bound_generation();
  }
  const TimePoint start_time = loop.get_time();
  const TimePoint deadline = start_time + timeout;
  Status status(ErrorCode::kTimeout, "the nodes are reporting");
  while (loop.get_time() + kAttemptInterval < deadline) {
    Result<admin::v1::RestoreMetadataResponse> response = co_await try_restore(command);
    status = response.get_status();
    if (status.is_ok() || status.get_code() == ErrorCode::kFailedPrecondition ||
        status.get_code() == ErrorCode::kCorruption || !check_revocation(command.caller).is_ok()) {
      co_return std::move(response);
    }
    if (loop.get_time() > std::max(start_time, node_contact_time_) + kNodeContactTimeout) {
      co_return make_error(ErrorCode::kUnavailable,
                           "no host or storage node contacts manager {}, so the restore is not "
                           "complete: {}",
                           context_.node_name, status);
    }
    co_await loop.sleep_for(kAttemptInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "the restore is not complete: {}. Repeat the command",
                       status);
}

}  // namespace twinblk
