// A NodeJournal's own exchanges with the managers: its replica, and its reports to a restore.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "base/probe.h"
#include "metadata/replica/node_journal.h"
#include "metadata/replica/replica_slices.h"
#include "metadata/revocations.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr CallOptions kReportCall{.timeout = 1s};
constexpr CallOptions kTransferCall{.timeout = 20s, .channel = Channel::kBulk};
constexpr Duration kMaxSyncTimeout = 4s;
constexpr Duration kMaxUpdateDuration = 700ms;
constexpr Duration kWatchLagDelay = 2ms;

}  // namespace

Future<> NodeJournal::sync_continuously() {
  std::size_t index = loop_.generate_random() % managers_.size();
  std::string logged_message;
  while (true) {
    while (loop_.get_time() < next_sync_time_) {
      co_await loop_.sleep_until(next_sync_time_);
    }
    next_sync_time_ = loop_.get_time() + kSyncInterval;
    const Revision page_revision = replica_pages_.next_revision();
    const Status status = co_await sync_with_manager(managers_[index]);
    if (!status.is_ok()) {
      index = (index + 1) % managers_.size();
    } else if (replica_pages_.next_revision() > page_revision) {
      next_sync_time_ = loop_.get_time();
    }
    if (status.get_code() == ErrorCode::kRefused && logged_message != status.get_message()) {
      logged_message = status.get_message();
      spdlog::error("{}", status);
    }
  }
}

Future<Status> NodeJournal::sync_with_manager(Endpoint manager) {
  proto::SyncMetadataRequest request;
  *request.mutable_position() = make_request_position();
  if (options_.keeps_replica) {
    const Revision revision = needs_complete_replica_ ? 0 : replica_position_.revision();
    request.set_replica_revision(std::max(revision, replica_pages_.next_revision()));
  }
  if (was_sync_refused_ && shard_index_ == 0) {
    *request.mutable_revocations() = find_newest_revocations();
  }
  const CallOptions options{.timeout = sync_timeout_};
  const auto response =
      co_await rpc_client_.call<proto::SyncMetadataResponse>(manager, request, options);
  // A page that is requested again and again would only add to the manager's load.
  const bool is_overdue =
      options_.keeps_replica && response.get_status().get_code() == ErrorCode::kTimeout;
  sync_timeout_ = is_overdue ? std::min(2 * options.timeout, kMaxSyncTimeout) : kSyncInterval;
  // A silent manager between two refusals does not end the condition.
  was_sync_refused_ = response.get_status().get_code() == ErrorCode::kRefused ||
                      (was_sync_refused_ && !response.is_ok());
  CO_RETURN_IF_ERROR(response);
  if (response->body.is_restoring()) {
    // Otherwise the shard has meanwhile learned of a restore that may be a later one.
    if (position_.restore_id() == request.position().restore_id()) {
      *position_.mutable_restore_proof() = response->body.position().proof();
      co_await join_restore(response->body.position().restore_id());
    }
    co_return make_error(ErrorCode::kUnavailable, "the metadata is being restored");
  }
  CO_RETURN_IF_ERROR(accept_position(response->body.position()));
  const bool was_durable = durable_replica_revision_ >= replica_position_.revision();
  if (!response->payload.empty()) {
    proto::MetadataSnapshot page;
    if (!decode_payload(response->payload, page)) {
      co_return make_error(ErrorCode::kCorruption, "manager={} sent an invalid replica",
                           manager.name);
    }
    accept_replica_page(std::move(page), response->body.key_count());
  }
  if (was_durable && (response->payload.empty() ||
                      replica_position_.revision() >= response->body.position().revision())) {
    replica_sync_time_ = loop_.get_time();
  }
  co_return Status();
}

// The replica changes only with the last page, so it always reflects one revision.
void NodeJournal::accept_replica_page(proto::MetadataSnapshot page, std::uint64_t key_count) {
  if (!append_page(replica_pages_, page)) {
    const bool is_transfer_running =
        replica_pages_.next_revision() != 0 &&
        replica_pages_.position().generation() == page.position().generation();
    if (is_transfer_running || page.start_revision() > replica_position_.revision()) {
      return;
    }
    replica_pages_ = std::move(page);
    received_replica_ = {};
  }
  // Applying millions of entries after the last page would stop the shard for seconds.
  if (replica_pages_.is_complete()) {
    for (const proto::MetadataEntry& entry : replica_pages_.entries()) {
      received_replica_.apply_entry(decode_entry(entry));
    }
    replica_pages_.clear_entries();
  }
  if (replica_pages_.next_revision() != 0) {
    return;
  }
  proto::JournalUpdate update;
  *update.mutable_replica_changes() = std::exchange(replica_pages_, {});
  MetadataReplica received = std::exchange(received_replica_, {});
  const proto::MetadataSnapshot& changes = update.replica_changes();
  if (changes.position().revision() < replica_position_.revision() ||
      (changes.position().revision() == replica_position_.revision() && !needs_complete_replica_)) {
    return;
  }
  needs_complete_replica_ =
      (changes.is_complete() ? received.get_key_count() : replica_.count_keys_after(changes)) !=
      key_count;
  if (needs_complete_replica_) {
    COUNT_PROBE("metadata.replica_missed_deletion");
  } else if (changes.is_complete()) {
    replace_replica(std::move(received), changes.position());
  } else {
    record_update(std::move(update));
  }
}

void NodeJournal::replace_replica(MetadataReplica replica,
                                  const proto::MetadataPosition& position) {
  needs_replacement_ = true;
  record_update({});
  replica_release_ = destroy_replica(loop_, std::exchange(replica_, std::move(replica)));
  replica_position_ = position;
  ++replica_replacement_count_;
}

void NodeJournal::register_methods(RpcServer& server) {
  server.register_method<proto::UpdateReplicaRequest, proto::UpdateReplicaResponse>(
      {"manager"}, std::bind_front(&NodeJournal::update_replica, this));
}

Future<Result<Message<proto::UpdateReplicaResponse>>> NodeJournal::update_replica(
    const PeerIdentity& peer, Message<proto::UpdateReplicaRequest> request) {
  if (!sync_task_.is_pending()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "shard_index={} has no journal",
                         shard_index_);
  }
  Message<proto::UpdateReplicaResponse> response;
  if (!options_.keeps_replica) {
    const std::uint64_t update_count = update_count_;
    co_await wait_until_written();
    if (attempted_update_count_ >= update_count && !needs_replacement_) {
      response.body.set_durable_revision(durable_replica_revision_);
    }
    co_return response;
  }
  const TimePoint deadline = loop_.get_time() + kMaxUpdateDuration;
  // Revision zero asks only for the position.
  if (request.body.revision() != 0) {
    co_await wait_at_most(loop_, kMaxUpdateDuration,
                          fetch_revision(peer.name, request.body.revision()));
  }
  if (request.body.has_confirmed_position() && options_.drive_positions != nullptr) {
    response.body.set_drive_state(proto::UpdateReplicaResponse::DRIVE_STATE_PENDING);
    // A replica that is behind its drives is thus known to be rolled back.
    if (replica_position_.cluster_id() == request.body.confirmed_position().cluster_id() &&
        durable_replica_revision_ >= request.body.confirmed_position().revision()) {
      const DrivePositionStore::State state = co_await options_.drive_positions->store_position(
          request.body.confirmed_position(), deadline - loop_.get_time());
      response.body.set_drive_state(state);
    }
  }
  *response.body.mutable_position() = make_request_position();
  response.body.set_durable_revision(durable_replica_revision_);
  response.body.set_lag_ms(
      static_cast<std::uint64_t>((loop_.get_time() - replica_sync_time_) / 1ms));
  co_return response;
}

Future<> NodeJournal::fetch_revision(std::string manager_name, Revision revision) {
  const auto first_index = static_cast<std::size_t>(
      std::ranges::find(managers_, manager_name, &Endpoint::name) - managers_.begin());
  for (std::size_t failure_count = 0;
       failure_count < managers_.size() && replica_position_.revision() < revision;) {
    const Status status =
        co_await sync_with_manager(managers_[(first_index + failure_count) % managers_.size()]);
    if (!status.is_ok()) {
      ++failure_count;
    } else if (replica_position_.revision() < revision) {
      co_await loop_.sleep_for(kWatchLagDelay);
    }
  }
  // A write that failed is repeated only with the next update.
  if (durable_replica_revision_ < replica_position_.revision() && update_count_ > 0) {
    if (attempted_update_count_ == update_count_) {
      record_update({});
    }
    co_await wait_until_written();
  }
}

Future<> NodeJournal::join_restore(std::uint64_t restore_id) {
  if (position_.restore_id() != restore_id) {
    spdlog::warn("reporting to restore_id={:x} of the metadata", restore_id);
    proto::JournalUpdate update;
    *update.mutable_position() = position_;
    update.mutable_position()->set_restore_id(restore_id);
    record_update(std::move(update));
  }
  co_await wait_until_written();
  for (std::size_t index = 0; index < managers_.size(); ++index) {
    if (!reports_[index].is_pending()) {
      reports_[index] = send_report(managers_[index]);
    }
  }
}

proto::MetadataEntry NodeJournal::find_newest_revocations() const {
  KeyValue entry = replica_.find_entry(kRevocationsKey);
  if (revocations_ != nullptr && revocations_->get_revision() > entry.revision) {
    const proto::RevocationRecord record = revocations_->get_record();
    entry = {kRevocationsKey, record.SerializeAsString(), record.revision()};
  }
  return encode_entry(std::move(entry));
}

proto::RestoreReportRequest NodeJournal::make_report() const {
  proto::RestoreReportRequest report = describe_contents();
  if (const proto::MetadataPosition position = make_request_position(); position.has_device()) {
    *report.mutable_position()->mutable_device() = position.device();
  }
  report.set_shard_index(shard_index_);
  report.set_cluster_release(to_integer(loop_.get_cluster_version().get_release()));
  report.set_incarnation(is_registered_ ? incarnation_ : 0);
  for (const auto& [restore_id, contents] : former_contents_) {
    (*report.mutable_former_reports())[restore_id] = contents.report;
  }
  if (shard_index_ == 0) {
    *report.mutable_revocations() = find_newest_revocations();
  }
  *report.mutable_log_epochs() = describe_stored_objects().log_epochs();
  if (options_.describe_device) {
    report.set_max_stored_generation(options_.describe_device().max_generation());
  }
  for (proto::MetadataPosition& position : list_drive_positions()) {
    position.clear_proof();
    *report.add_drive_positions() = std::move(position);
  }
  return report;
}

Future<> NodeJournal::send_report(Endpoint manager) {
  const proto::RestoreReportRequest report = make_report();
  auto response =
      co_await rpc_client_.call<proto::RestoreReportResponse>(manager, report, kReportCall);
  if (!response.is_ok()) {
    co_return;
  }
  if (response->body.needs_registration() && is_registered_ &&
      position_.generation() == report.position().generation()) {
    has_lost_registration_ = true;
    registration_lost_.notify_all();
  }
  const std::uint64_t refusal_id = response->body.refusal_id();
  Revision revision = 0;
  for (bool has_page = response->body.needs_replica(); has_page;) {
    const auto former = former_contents_.find(refusal_id);
    if (refusal_id != 0 && former == former_contents_.end()) {
      co_return;
    }
    const MetadataReplica& replica = refusal_id != 0 ? former->second.replica : replica_;
    const proto::MetadataPosition& position =
        refusal_id != 0 ? former->second.report.replica_position() : replica_position_;
    const proto::MetadataSnapshot page = replica.make_page(position, revision);
    response = co_await rpc_client_.call<proto::RestoreReportResponse>(
        manager, report, kTransferCall, encode_payload(page));
    revision = page.next_revision();
    has_page = response.is_ok() && revision != 0;
    if (!response.is_ok()) {
      spdlog::warn("cannot send the replica of the metadata to manager={}: {}", manager.name,
                   response.get_status());
    }
  }
}

Future<> NodeJournal::wait_for_lost_registration() {
  while (!std::exchange(has_lost_registration_, false)) {
    co_await registration_lost_.wait();
  }
  COUNT_PROBE("metadata.registration_lost");
  spdlog::warn("the restored metadata lacks the registration of shard_index={}", shard_index_);
  is_registered_ = false;
}

}  // namespace twinblk
