#include "host/migration/volume_migration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/probe.h"
#include "host/volume/volume_controller.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/migration_transitions.h"

namespace twinblk {
namespace {

using Migration = proto::Migration;
using std::chrono::milliseconds;
using std::chrono::seconds;

// How long the source leaves a released lease to the destination. It exceeds the interval at which
// the source learns of the move.
constexpr Duration kReleaseDuration = seconds(2);
// A destination that still runs may be waiting for an etcd election.
constexpr Duration kReleaseExtension = seconds(1);
// Keeps the transaction that completes a migration out of the pauses of simultaneous ones.
constexpr Duration kCompletionDelay = milliseconds(200);
// A destination whose guest is writing gets this long to commit a record before it yields.
constexpr Duration kFirstWriteTimeout = milliseconds(500);
constexpr Duration kAwaitTimeout = seconds(5);
constexpr CallOptions kNotificationCall{.timeout = milliseconds(200)};

bool is_transient(const Status& status) {
  return status.get_code() == ErrorCode::kUnavailable || status.get_code() == ErrorCode::kTimeout;
}

}  // namespace

VolumeMigration::VolumeMigration(ShardContext& context, VolumeController& controller,
                                 ReadStatistics& statistics)
    : context_(context),
      controller_(controller),
      metadata_(controller.get_metadata()),
      statistics_(statistics),
      link_(context, metadata_),
      task_(follow_migration()) {}

bool VolumeMigration::is_participating() const {
  return is_migration_open(get_migration()) && controller_.find_current_export() != nullptr;
}

bool VolumeMigration::has_released_lease() const {
  return is_in_phase(Migration::PREPARED) && released_migration_id_ == get_migration().id() &&
         controller_.get_session() == nullptr;
}

TimePoint VolumeMigration::get_earliest_acquisition_time() const {
  if (is_moving_) {
    return TimePoint::max();
  }
  return has_released_lease() ? release_deadline_ : TimePoint::min();
}

Future<> VolumeMigration::extend_release_if_destination_runs() {
  const std::string destination = get_migration().destination();
  const proto::NodeRecord* node = context_.transport.directory.find_host(destination);
  const std::uint64_t incarnation = node != nullptr ? node->incarnation() : 0;
  co_await context_.loop.sleep_until(release_deadline_ - kNotificationCall.timeout);
  if (!has_released_lease()) {
    co_return;
  }
  const CopyClient client(context_.transport, metadata_.get_record(), Epoch{0});
  const std::set<std::string> hosts{destination};
  CopyClient::Predicate is_sufficient = [](const CopyReports&) { return true; };
  const CopyReports reports =
      co_await client.probe_hosts(hosts, std::move(is_sufficient), kNotificationCall.timeout);
  if (!reports.empty() && reports.at(destination).body.incarnation() == incarnation) {
    release_deadline_ += kReleaseExtension;
  }
}

void VolumeMigration::handle_guest_start() {
  if (is_in_phase(Migration::PREPARED) && !is_source()) {
    demanded_migration_id_ = get_migration().id();
    metadata_.notify_changed();
  }
}

bool VolumeMigration::may_answer_peer(std::uint64_t migration_id) const {
  const LeaseSession* session = controller_.get_session();
  const bool is_decided = !is_source() && session != nullptr && session->has_written();
  return get_migration().id() == migration_id && is_migration_open(get_migration()) && !is_decided;
}

bool VolumeMigration::is_attachment_demanded() const {
  return demanded_migration_id_ == get_migration().id() ||
         controller_.find_current_export()->is_attachment_needed();
}

void VolumeMigration::update_streams() {
  const bool is_prepared = is_participating() && is_in_phase(Migration::PREPARED);
  if (replica_ && (!is_prepared || replica_->get_migration_id() != get_migration().id())) {
    replica_.reset();
  }
  if (is_prepared && !is_source() && !replica_) {
    replica_ = std::make_unique<MigrationReplica>(context_, metadata_, statistics_);
  }
  LeaseSession* session = controller_.get_session();
  if (session != nullptr && !is_prepared) {
    session->close_feed();
  }
}

Future<> VolumeMigration::follow_migration() {
  while (true) {
    update_streams();
    if (is_participating()) {
      controller_.find_current_export()->drop_superseded_writes();
    }
    Future<> step;
    if (!is_participating()) {
      backoff_.reset_delay();
      step = metadata_.wait_for_change();
    } else if (is_source()) {
      const bool has_lost_lease = !is_in_phase(Migration::PREPARED) || has_released_lease();
      step = has_lost_lease && is_attachment_demanded() ? reclaim_volume()
                                                        : metadata_.wait_for_change();
    } else if (is_in_phase(Migration::PREPARED)) {
      step = is_attachment_demanded() ? move_volume() : metadata_.wait_for_change();
    } else {
      step = decide_outcome();
    }
    co_await step;
  }
}

Future<> VolumeMigration::wait_before_retry() {
  return context_.loop.sleep_for(backoff_.take_delay());
}

Future<Result<proto::VolumeRecord>> VolumeMigration::commit_step(
    Migration::Phase phase, proto::UpdateLeaseRequest request) {
  proto::UpdateLeaseRequest::MigrationStep& step = *request.mutable_migration_step();
  step.set_phase(phase);
  if (step.migration_id() == 0) {
    step.set_migration_id(get_migration().id());
  }
  return metadata_.update_lease(std::move(request));
}

// One transaction moves the attachment and the lease. After a handover it also seals the source's
// fragment and opens the next; otherwise the session fences the source and recovers the log.
Future<> VolumeMigration::move_volume() {
  const TimePoint start_time = context_.loop.get_time();
  const std::unique_ptr<MigrationReplica> replica = std::move(replica_);
  is_moving_ = true;
  std::optional<Handover> handover = co_await replica->request_handover();
  proto::UpdateLeaseRequest request;
  request.mutable_migration_step()->set_migration_id(replica->get_migration_id());
  if (handover) {
    proto::UpdateLeaseRequest::Reconfigure& transition = *request.mutable_reconfigure();
    transition.set_expected_epoch(handover->released_epoch);
    transition.set_last_sequence(to_integer(handover->index.get_committed_sequence()));
    transition.mutable_tail()->set_first_sequence(transition.last_sequence() + 1);
    transition.mutable_copies()->Add(handover->copies.begin(), handover->copies.end());
    request.set_trim_sequence(to_integer(handover->index.get_destaged_sequence()));
  }
  const TimePoint release_time = context_.loop.get_time();
  const std::uint64_t epoch = metadata_.get_record().epoch();
  Result<proto::VolumeRecord> record = co_await commit_step(Migration::MOVED, request);
  // The source has no lease to hand over again, so starting anew would have to fence it.
  while (handover && is_transient(record.get_status()) && metadata_.get_record().epoch() == epoch) {
    COUNT_PROBE("migration.move_repeated");
    co_await wait_before_retry();
    record = co_await commit_step(Migration::MOVED, request);
  }
  is_moving_ = false;
  metadata_.notify_changed();
  if (!record.is_ok()) {
    COUNT_PROBE("migration.move_failed");
    handover.reset();
    co_await wait_before_retry();
    co_return;
  }
  if (handover) {
    COUNT_PROBE("migration.lease_handed_over");
  } else {
    COUNT_PROBE("migration.source_fenced");
  }
  spdlog::info("volume={}: moved here from host={} with release_us={} transaction_us={}",
               record->name(), record->migration().source(),
               (release_time - start_time) / std::chrono::microseconds(1),
               (context_.loop.get_time() - release_time) / std::chrono::microseconds(1));
  if (record->epoch() == metadata_.get_record().epoch() &&
      controller_.find_current_export() != nullptr) {
    controller_.start_session(std::move(handover));
  }
}

// On the destination, after the move.
Future<> VolumeMigration::decide_outcome() {
  const std::uint64_t migration_id = get_migration().id();
  Future<> timer;
  while (is_participating() && get_migration().id() == migration_id) {
    AttachedVolume& attached = *controller_.find_current_export();
    const LeaseSession* session = controller_.get_session();
    const bool has_written = session != nullptr && session->has_written();
    const bool is_returning = is_in_phase(Migration::RETURNING);
    if (has_written && (is_returning || timer.is_ready())) {
      proto::UpdateLeaseRequest request;
      const auto record = co_await commit_step(Migration::COMPLETED, std::move(request));
      if (record.is_ok()) {
        COUNT_PROBE("migration.completed");
      } else {
        co_await wait_before_retry();
      }
      continue;
    }
    if (is_returning && session != nullptr && session->can_hand_over() &&
        (timer.is_ready() || !attached.has_pending_writes())) {
      // The next session seals the fragment, which decides.
      COUNT_PROBE("migration.destination_yielded");
      controller_.stop_session();
      continue;
    }
    if (!timer.is_pending() && !timer.is_ready() && (has_written || is_returning)) {
      timer = context_.loop.sleep_for(has_written ? kCompletionDelay : kFirstWriteTimeout);
    }
    Future<> changed = metadata_.wait_for_change();
    Future<> committed = has_written ? Future<>() : attached.get_commit_queue().wait_for_progress();
    if (timer.is_ready()) {
      co_await wait_for_any(changed, committed);
    } else {
      co_await wait_for_any(changed, committed, timer);
    }
  }
}

// On the source, whose guest has resumed and writes.
Future<> VolumeMigration::reclaim_volume() {
  if (is_in_phase(Migration::MOVED)) {
    COUNT_PROBE("migration.return_requested");
    proto::UpdateLeaseRequest request;
    const auto record = co_await commit_step(Migration::RETURNING, std::move(request));
    if (record.is_ok()) {
      const proto::RefreshRecordRequest notification;
      std::ignore = co_await link_.call<proto::EmptyResponse>(notification, kNotificationCall);
    }
  } else {
    std::ignore = co_await metadata_.refresh_record();
    if (is_in_phase(Migration::MOVED)) {
      co_return;
    }
  }
  if (is_participating()) {
    co_await wait_before_retry();
  }
}

Result<Message<proto::PullChangesResponse>> VolumeMigration::pull_changes(
    const proto::PullChangesRequest& request) {
  LeaseSession* session = controller_.get_session();
  if (!is_in_phase(Migration::PREPARED) || !is_source() || session == nullptr ||
      !session->can_hand_over()) {
    return make_error(ErrorCode::kFailedPrecondition, "{} has no open fragment of volume {}",
                      context_.identity.host(), metadata_.get_record().name());
  }
  Message<proto::PullChangesResponse> response;
  response.body.set_guest_size_bytes(metadata_.get_guest_size_bytes());
  response.body.set_lease_epoch(to_integer(session->get_lease_epoch()));
  const bool is_complete = session->open_feed(request.stream_id()).fill_response(request, response);
  if (request.should_release() && is_complete) {
    // I8: no write is acknowledged and no read is served from here on.
    released_migration_id_ = get_migration().id();
    release_deadline_ = context_.loop.get_time() + kReleaseDuration;
    release_extension_ = extend_release_if_destination_runs();
    controller_.retire_session();
    response.body.set_released_epoch(metadata_.get_record().epoch());
  }
  return response;
}

Future<Result<proto::AdoptVolumeResponse>> VolumeMigration::wait_as_destination(bool should_move) {
  const std::uint64_t migration_id = get_migration().id();
  if (should_move) {
    demanded_migration_id_ = migration_id;
    metadata_.notify_changed();
  }
  Future<> timer = context_.loop.sleep_for(kAwaitTimeout);
  while (get_migration().id() == migration_id && is_in_phase(Migration::PREPARED)) {
    if (!should_move && replica_ && replica_->get_migration_id() == migration_id &&
        replica_->is_ready()) {
      co_return controller_.describe_export();
    }
    if (timer.is_ready()) {
      co_return make_error(ErrorCode::kTimeout, "it waits for {} or for a manager",
                           get_migration().source());
    }
    Future<> changed = metadata_.wait_for_change();
    co_await wait_for_any(changed, timer);
  }
  if (metadata_.get_local_generation() == 0) {
    co_return make_error(ErrorCode::kFenced, "migration_id={} has ended", migration_id);
  }
  co_return co_await controller_.wait_until_adopted(metadata_.get_local_generation());
}

}  // namespace twinblk
