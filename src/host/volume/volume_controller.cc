#include "host/volume/volume_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/migration_transitions.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kHolderSilenceTimeout = milliseconds(1500);
// Later takeovers without progress wait exponentially longer, so that a log that crashes its holder
// does not crash host after host.
constexpr std::uint32_t kPromptTakeoverCount = 4;
constexpr std::uint32_t kMaxTakeoverExponent = 8;
constexpr std::uint32_t kMaxRefusalExponent = 3;
// A holder that has restarted gets this long to take its lease again while it answers pings.
constexpr Duration kMaxReacquisitionTime = seconds(60);
// Heartbeats begin this long before a takeover. Each answer defers it, but only up to a limit,
// since a holder that runs may be unable to use its lease.
constexpr Duration kHolderProbeDuration = milliseconds(250);
constexpr Duration kHolderAnswerLifetime = milliseconds(500);
constexpr Duration kMaxTakeoverDeferral = seconds(3);
constexpr Duration kHolderPingTimeout = milliseconds(300);
constexpr Duration kMinRetryInterval = milliseconds(20);
constexpr Duration kMaxRetryInterval = milliseconds(500);
// Lets the frontend send the errors of the last requests before their connections close.
constexpr Duration kExportDrainTime = milliseconds(10);
constexpr Duration kConnectionPollInterval = milliseconds(200);
constexpr Duration kAdoptTimeout = seconds(15);
constexpr Duration kDestageTimeout = seconds(3);
constexpr Duration kRetiredSessionLifetime = milliseconds(500);

Future<> destroy_session_later(EventLoop& loop, std::unique_ptr<LeaseSession> session) {
  co_await loop.sleep_for(kRetiredSessionLifetime);
  Future<> freed = session->get_contents().free_in_slices();
  session.reset();
  co_await freed;
}

}  // namespace

VolumeController::VolumeController(ShardContext& context, const proto::VolumeRecord& record,
                                   bool has_granted_lease)
    : context_(context), metadata_(context, record, statistics_) {
  if (has_granted_lease) {
    accept_granted_lease(record);
  }
  migration_.emplace(context, *this, statistics_.reads);
  tasks_.add_task(follow_record());
  tasks_.add_task(acquire_lease_when_due());
  tasks_.add_task(store_usage_continuously(context.loop, metadata_));
}

VolumeController::~VolumeController() {
  tasks_.cancel_all();
  ended_exports_.cancel_all();
  migration_.reset();
  export_ = std::unique_ptr<Export>();
  stop_session();
}

bool VolumeController::is_unused() const {
  return !is_active() && waiting_request_count_ == 0 &&
         (metadata_.is_deleted() ||
          (!list_volume_hosts(metadata_.get_record()).contains(context_.identity.host()) &&
           !metadata_.get_usage().has_unstored_counts()));
}

AttachedVolume* VolumeController::find_current_export() const {
  const bool is_current =
      attached_ && attached_->get_export_id() == metadata_.get_local_export_id();
  return is_current ? attached_.get() : nullptr;
}

bool VolumeController::has_adopted_record() const {
  return (attached_ ? attached_->get_export_id() : 0) == metadata_.get_local_export_id();
}

ExportName VolumeController::get_export_name() const {
  const proto::VolumeRecord& record = metadata_.get_record();
  return {record.name(), format_export_instance(record.id(), attached_->get_export_id(),
                                                context_.machine_generation)};
}

Result<proto::AdoptVolumeResponse> VolumeController::describe_export() const {
  RETURN_IF_ERROR(export_);
  if (find_current_export() == nullptr) {
    return make_error(ErrorCode::kFenced, "the export of volume {} on {} has ended",
                      metadata_.get_record().name(), context_.identity.host());
  }
  const ExportName name = get_export_name();
  proto::AdoptVolumeResponse response;
  response.set_nbd_socket_path(context_.export_factory.get_nbd_socket_path(name));
  response.set_vhost_user_socket_path(context_.export_factory.get_vhost_user_socket_path(name));
  return response;
}

void VolumeController::accept_granted_lease(const proto::VolumeRecord& record) {
  granted_lease_epoch_ = record.lease().epoch();
  proto::VolumeView view;
  *view.mutable_volume() = record;
  metadata_.apply_view(view);
}

void VolumeController::start_session(std::optional<Handover> handover) {
  stop_session();
  session_generation_ = metadata_.get_local_generation();
  AttachedVolume* attached = session_generation_ != 0 ? attached_.get() : nullptr;
  session_ = std::make_unique<LeaseSession>(
      context_, metadata_, Epoch{metadata_.get_record().lease().epoch()},
      attached != nullptr ? &attached->get_commit_queue() : nullptr, statistics_,
      std::move(handover));
  if (attached != nullptr) {
    attached->set_session(session_.get());
  }
  metadata_.notify_changed();
}

void VolumeController::retire_session() {
  attached_->set_session(nullptr);
  session_->stop_activity();
  tasks_.add_task(destroy_session_later(context_.loop, std::move(session_)));
  metadata_.notify_changed();
}

void VolumeController::stop_session() {
  if (attached_) {
    attached_->set_session(nullptr);
  }
  if (session_) {
    stopped_lease_epoch_ = session_->get_lease_epoch();
    stopped_destaged_sequence_ = session_->get_destaged_sequence();
    session_.reset();
    metadata_.notify_changed();
  }
}

void VolumeController::release_lease_below(Epoch epoch) {
  if (session_ && session_->get_lease_epoch() < epoch) {
    COUNT_PROBE("host.lease_released_by_fence");
    stop_session();
  }
}

Future<> VolumeController::follow_record() {
  std::int64_t applied_revision = 0;
  while (true) {
    const proto::VolumeRecord& record = metadata_.get_record();
    if (attached_ && find_current_export() == nullptr) {
      co_await end_export();
      continue;
    }
    if (session_ &&
        (session_->is_over() || session_generation_ != metadata_.get_local_generation())) {
      stop_session();
    }
    // A manager's cache may show an earlier attachment to this host. Exporting that one would give
    // a reconnecting guest kFenced although its attachment has not ended.
    if (metadata_.get_local_export_id() != 0 && !metadata_.has_linearizable_read()) {
      const Status status = co_await metadata_.refresh_record();
      if (!status.is_ok()) {
        co_await context_.loop.sleep_for(kMinRetryInterval);
      }
      continue;
    }
    update_export();
    if (std::exchange(applied_revision, record.revision()) != record.revision()) {
      context_.transport.local_service.free_obsolete_records(record);
    }
    co_await metadata_.wait_for_change();
  }
}

Future<> VolumeController::end_export() {
  const proto::VolumeRecord& record = metadata_.get_record();
  spdlog::info("volume={}: the attachment to this host has ended", record.name());
  stop_session();
  attached_->set_error(make_error(ErrorCode::kFenced, "volume {} is no longer attached to {}",
                                  record.name(), context_.identity.host()));
  co_await context_.loop.sleep_for(kExportDrainTime);
  EndedExport ended{std::move(attached_), export_.is_ok() ? *std::move(export_) : nullptr};
  export_ = std::unique_ptr<Export>();
  if (ended.guest_export) {
    ended.guest_export->notify_end();
  }
  metadata_.set_guest_size_bytes(0);
  metadata_.get_keys().erase_keys();
  ended_exports_.add_task(keep_ended_export(std::move(ended)));
  metadata_.notify_changed();
}

// The QEMU that a migration leaves behind flushes when it exits. Without its connection it would
// wait for its whole reconnect-delay. Its reads and writes fail meanwhile. So do those of a
// vhost-user guest, which only this export can complete.
Future<> VolumeController::keep_ended_export(EndedExport ended) {
  const auto pin = pin_controller();
  while (ended.guest_export && (ended.guest_export->has_dependent_guest() ||
                                (ended.guest_export->has_connections() && !metadata_.is_deleted() &&
                                 metadata_.get_record().has_migration()))) {
    co_await wait_at_most(context_.loop, kConnectionPollInterval, metadata_.wait_for_change());
  }
}

void VolumeController::update_export() {
  if (!attached_ && metadata_.get_local_export_id() != 0) {
    // An export outlives its end for a moment, and must not act in a later migration then (I24).
    const auto handle_guest_start = [this, export_id = metadata_.get_local_export_id()] {
      if (export_id == metadata_.get_local_export_id()) {
        migration_->handle_guest_start();
      }
    };
    if (metadata_.get_record().master_key_id() != 0) {
      metadata_.get_keys().start_fetch();
    }
    const auto drop_closed_writes = [this] { may_peer_access(kWholeVolume); };
    attached_ = std::make_unique<AttachedVolume>(context_, metadata_, statistics_.reads,
                                                 handle_guest_start, drop_closed_writes);
    metadata_.notify_changed();
  }
  if (!attached_) {
    return;
  }
  const bool is_served = session_ && session_generation_ != 0;
  attached_->set_unattached_session(is_served ? nullptr : session_.get());
  attached_->set_error(is_served ? session_->get_refusal() : Status());
  if (!export_.is_ok() || *export_ == nullptr) {
    const bool has_failed = !export_.is_ok();
    const ExportName name = get_export_name();
    export_ = context_.export_factory.create_export(name, *attached_);
    if (!export_.is_ok() && !has_failed) {
      spdlog::error("volume={}: cannot export it: {}", name.volume_name, export_.get_status());
    }
  }
}

TimePoint VolumeController::find_acquisition_time() {
  const proto::VolumeRecord& record = metadata_.get_record();
  const std::string& host = context_.identity.host();
  const TimePoint now = context_.loop.get_time();
  if (std::exchange(observed_lease_epoch_, record.lease().epoch()) != record.lease().epoch()) {
    lease_observation_time_ = now;
    outdated_fragment_time_ = TimePoint::max();
  }
  if (session_ || metadata_.is_deleted() || !has_adopted_record()) {
    return TimePoint::max();
  }
  const TimePoint earliest_time = migration_->get_earliest_acquisition_time();
  if (metadata_.get_local_generation() != 0 || earliest_time == TimePoint::max()) {
    return std::max(now, earliest_time);
  }
  const bool is_reader =
      attached_ && attached_->has_unanswered_read() && may_lease_for_reads(context_, metadata_);
  if (record.lease().host() != host && !has_copy_on_host(record, host) && !is_reader) {
    return TimePoint::max();
  }
  const std::uint32_t exponent =
      std::min(record.takeover_count() - std::min(record.takeover_count(), kPromptTakeoverCount),
               kMaxTakeoverExponent);
  if (record.lease().host() == host && record.attachment().host().empty() && exponent == 0) {
    return now;
  }
  // I11: a holder that still renews its lease may be unable to learn that its attachment ended, or
  // that its migration is to return.
  const proto::Fragment* open = find_open_fragment(record);
  if (open != nullptr && (open->attachment_generation() != record.attachment().generation() ||
                          record.migration().phase() == proto::Migration::RETURNING)) {
    outdated_fragment_time_ = std::min(outdated_fragment_time_, now);
  }
  const TimePoint contact_time =
      std::max(lease_observation_time_,
               context_.transport.local_service.get_last_contact_time(metadata_.get_id()));
  if (contact_time > takeover_refusal_time_) {
    takeover_refusal_count_ = 0;
  }
  const TimePoint retry_time =
      takeover_refusal_time_ +
      kMaxRetryInterval * (1U << std::min(takeover_refusal_count_, kMaxRefusalExponent));
  const Duration silence_timeout = kHolderSilenceTimeout * (1U << exponent);
  TimePoint silence_time = contact_time + silence_timeout;
  if (const Peer* holder = find_running_holder()) {
    // A dead holder's earlier delays must not postpone the takeover.
    const Duration lifetime = std::clamp(holder->state.get_silence_timeout(now),
                                         kHolderAnswerLifetime, kHolderSilenceTimeout);
    silence_time = std::clamp(holder->state.get_response_time() + lifetime, silence_time,
                              silence_time + kMaxTakeoverDeferral);
  }
  silence_time = std::max(silence_time, takeover_refusal_count_ > 0 ? retry_time : TimePoint());
  return outdated_fragment_time_ == TimePoint::max()
             ? silence_time
             : std::min(silence_time, outdated_fragment_time_ + silence_timeout);
}

Peer* VolumeController::find_running_holder() const {
  const proto::VolumeRecord& record = metadata_.get_record();
  const proto::NodeRecord* node = context_.transport.directory.find_host(record.lease().host());
  if (node == nullptr || node->name() == context_.identity.host() ||
      node->incarnation() != record.lease().incarnation()) {
    return nullptr;
  }
  return &context_.transport.peer_monitor->get_peer(node->name(), record.shard_key());
}

Future<> VolumeController::acquire_lease_when_due() {
  EventLoop& loop = context_.loop;
  Backoff backoff(kMinRetryInterval, kMaxRetryInterval);
  while (true) {
    const TimePoint due_time = find_acquisition_time();
    const TimePoint now = loop.get_time();
    if (due_time == TimePoint::max()) {
      co_await metadata_.wait_for_change();
    } else if (due_time > now + kHolderProbeDuration) {
      co_await wait_at_most(loop, due_time - kHolderProbeDuration - now,
                            metadata_.wait_for_change());
    } else if (due_time > now) {
      Peer* holder = find_running_holder();
      const Future<> heartbeats = holder != nullptr
                                      ? context_.transport.peer_monitor->wait_until_silent(
                                            *holder, metadata_.get_record().shard_key())
                                      : Future<>();
      co_await wait_at_most(loop, due_time - now, metadata_.wait_for_change());
    } else {
      const bool is_deferred = co_await is_holder_reacquiring();
      if (is_deferred) {
        COUNT_PROBE("host.takeover_deferred");
        co_await wait_at_most(loop, kMaxRetryInterval,
                              metadata_.wait_for_new_epoch(metadata_.get_record().epoch()));
        continue;
      }
      // The record may have changed during the ping.
      if (const TimePoint time = find_acquisition_time(); time > loop.get_time()) {
        continue;
      }
      const Status status = co_await acquire_lease();
      // A conflict has already refreshed the record, so the next attempt is likely to succeed.
      const bool is_prompt = status.is_ok() || status.get_code() == ErrorCode::kConflict;
      const Duration retry_interval = backoff.record_attempt(is_prompt);
      const auto jitter =
          loop.generate_random() % static_cast<std::uint64_t>(retry_interval.count());
      co_await loop.sleep_for(retry_interval / 2 + Duration(jitter));
    }
  }
}

// A manager would refuse the takeover. After a power loss, every mirror of the fleet would repeat
// such requests, which delay the owners' own.
Future<bool> VolumeController::is_holder_reacquiring() {
  const proto::VolumeRecord& record = metadata_.get_record();
  const std::string& holder = record.lease().host();
  const HostDirectory& directory = context_.transport.directory;
  const std::optional<Endpoint> endpoint = directory.find_endpoint(holder, record.shard_key());
  if (!endpoint || holder == context_.identity.host() || holder != record.attachment().host() ||
      directory.find_host(holder)->incarnation() == record.lease().incarnation() ||
      context_.loop.get_time() >
          std::max(lease_observation_time_, takeover_refusal_time_) + kMaxReacquisitionTime) {
    co_return false;
  }
  const CallOptions options{.timeout = kHolderPingTimeout};
  const proto::PingRequest request;
  const auto ping = co_await context_.transport.rpc_client.call<proto::EmptyResponse>(
      *endpoint, request, options);
  co_return ping.is_ok();
}

Future<Status> VolumeController::acquire_lease() {
  if (std::exchange(granted_lease_epoch_, std::nullopt) == metadata_.get_record().epoch()) {
    COUNT_PROBE("host.granted_lease_used");
    start_session(std::nullopt);
    co_return Status();
  }
  const std::uint64_t generation = metadata_.get_local_generation();
  const proto::Lease previous_lease = metadata_.get_record().lease();
  const std::string& previous_holder = previous_lease.host();
  proto::UpdateLeaseRequest request;
  request.mutable_acquire()->set_expected_epoch(metadata_.get_record().epoch());
  request.set_lease_epoch(to_integer(stopped_lease_epoch_));
  request.set_trim_sequence(to_integer(stopped_destaged_sequence_));
  const auto record = co_await metadata_.update_lease(std::move(request));
  if (record.get_status().get_code() == ErrorCode::kFailedPrecondition) {
    takeover_refusal_time_ = context_.loop.get_time();
    ++takeover_refusal_count_;
  }
  CO_RETURN_IF_ERROR(record);
  if (metadata_.get_record().epoch() != record->epoch() ||
      metadata_.get_record().lease().epoch() != record->lease().epoch() || metadata_.is_deleted()) {
    co_return make_error(ErrorCode::kConflict, "the record changed after epoch={}",
                         record->epoch());
  }
  if (generation == 0 && previous_holder != context_.identity.host()) {
    COUNT_PROBE("host.lease_taken_over");
    spdlog::warn("volume={}: took the lease from silent host={}", record->name(), previous_holder);
    // Only the copies of the open fragment have had a notice of a planned stop.
    const proto::NodeRecord* node = context_.transport.directory.find_host(previous_holder);
    CopyService& service = context_.transport.local_service;
    if (node != nullptr && node->stopping_incarnation() == previous_lease.incarnation() &&
        !service.is_restart_expected(metadata_.get_id(), previous_holder)) {
      service.record_stop_notice(metadata_.get_id(), previous_holder);
    }
  }
  start_session(std::nullopt);
  co_return Status();
}

Future<Result<proto::AdoptVolumeResponse>> VolumeController::wait_until_adopted(
    std::uint64_t generation) {
  const auto pin = pin_controller();
  const std::string name = metadata_.get_record().name();
  Future<> timer = context_.loop.sleep_for(kAdoptTimeout);
  while (!timer.is_ready()) {
    if (generation != 0 && generation != metadata_.get_local_generation()) {
      co_return make_error(ErrorCode::kFenced, "the attachment of volume {} changed again", name);
    }
    if (generation == 0 && has_adopted_record()) {
      co_return proto::AdoptVolumeResponse();
    }
    if (session_ && session_generation_ == generation && generation != 0) {
      CO_RETURN_IF_ERROR(export_);
      CO_RETURN_IF_ERROR(session_->get_refusal());
      if (session_->is_serving()) {
        co_return describe_export();
      }
    }
    Future<> changed = metadata_.wait_for_change();
    co_await wait_for_any(changed, timer);
  }
  co_return make_error(ErrorCode::kTimeout, "volume {} is not serving yet: {}", name,
                       create_report().problem());
}

Future<Status> VolumeController::wait_until_destaged(std::uint64_t operation_id) {
  const auto pin = pin_controller();
  const proto::VolumeRecord& record = metadata_.get_record();
  Future<> timer = context_.loop.sleep_for(kDestageTimeout);
  while (!timer.is_ready()) {
    if (record.lease().host() != context_.identity.host()) {
      co_return make_error(ErrorCode::kFenced, "{} does not hold the lease of volume {}",
                           context_.identity.host(), record.name());
    }
    if (session_) {
      CO_RETURN_IF_ERROR(session_->get_refusal());
      if (session_->poll_destage(operation_id)) {
        co_return Status();
      }
    }
    Future<> changed = metadata_.wait_for_change();
    co_await wait_for_any(changed, timer);
  }
  const proto::VolumeReport report = create_report();
  co_return make_error(ErrorCode::kTimeout, "volume {} still has dirty_bytes={}: {}", record.name(),
                       report.dirty_bytes(),
                       report.problem().empty() ? "waiting for the backend" : report.problem());
}

proto::VolumeReport VolumeController::create_report() const {
  proto::VolumeReport report;
  report.set_volume_id(to_integer(metadata_.get_id()));
  report.set_read_hit_bytes(statistics_.reads.hit_bytes);
  report.set_read_miss_bytes(statistics_.reads.miss_bytes);
  report.set_write_bytes(statistics_.write_bytes);
  report.set_destaged_bytes(statistics_.destaged_bytes);
  report.set_remirrored_bytes(statistics_.remirrored_bytes);
  *report.mutable_usage() = metadata_.get_usage().compute_totals();
  if (attached_) {
    attached_->fill_report(report);
  }
  if (session_) {
    session_->fill_report(report);
  } else {
    report.set_problem("the attached host is acquiring the lease");
  }
  if (!export_.is_ok()) {
    report.set_problem(fmt::format("it cannot be exported: {}", export_.get_status()));
  } else if (find_current_export() != nullptr) {
    const ExportName name = get_export_name();
    report.set_nbd_socket_path(context_.export_factory.get_nbd_socket_path(name));
    report.set_vhost_user_socket_path(context_.export_factory.get_vhost_user_socket_path(name));
  }
  if (export_.is_ok() && *export_ != nullptr) {
    if (std::string problem = (*export_)->describe_guest_problem(); !problem.empty()) {
      report.set_guest_problem(std::move(problem));
    }
    report.set_has_vhost_user_guest((*export_)->has_dependent_guest());
    report.set_is_unused(!report.has_vhost_user_guest() && !(*export_)->has_connections());
  }
  return report;
}

}  // namespace twinblk
