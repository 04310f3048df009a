#include "manager/operation.h"

#include <algorithm>
#include <chrono>

#include "manager/status/manager_visibility.h"
#include "manager/volumes/volume_catalog.h"

namespace twinblk {
namespace {

constexpr Duration kInitialBackoff = std::chrono::milliseconds(4);
constexpr Duration kMaxBackoff = std::chrono::milliseconds(250);
// Longer than an etcd leader election.
constexpr Duration kMaxStoreOutage = std::chrono::seconds(3);

// Makes the journal file of `host` store the volume's current record, if that host answers.
Future<Status> journal_on_host(ManagerContext& context, std::uint64_t volume_id, std::string host) {
  const Result<proto::VolumeView> view = co_await context.records.read_view(volume_id);
  CO_RETURN_IF_ERROR(view);
  // The pushed position must show that the record precedes the terms of a rolled-back etcd.
  const Result<MetadataHistory> history = co_await context.store.read_history();
  CO_RETURN_IF_ERROR(history);
  co_await notify_host(context, *view, std::move(host));
  co_return Status();
}

}  // namespace

std::string make_command_fence_key(std::uint64_t command_id) {
  // The highest 12 bits bound the number of keys.
  return fmt::format("command-fences/{:03x}", command_id >> 52);
}

Operation::Operation(AdminServices& admin_services)
    : services(admin_services),
      context(admin_services.context),
      id(context.loop.generate_random() | 1),
      backoff_(kInitialBackoff, kMaxBackoff) {}

void Operation::set_binding(const admin::v1::CommandBinding& command_binding) {
  binding = command_binding;
  volume_id = binding->volume_id();
  replaceable_generation = binding->attachment_generation();
}

void Operation::add_fence_comparison(Transaction& transaction) const {
  if (binding) {
    transaction.comparisons.push_back(
        {make_command_fence_key(binding->command_id()), binding->fence_revision()});
  }
}

Status Operation::check_binding() const {
  const std::uint64_t generation = context.store.get_history().generation.generation();
  if (binding && binding->metadata_generation() < generation) {
    return make_superseded_error("restored the metadata");
  }
  if (binding && context.cache.get_entry_revision(make_command_fence_key(binding->command_id())) >
                     binding->fence_revision()) {
    return make_superseded_error("ended this command's binding; repeat the command");
  }
  return {};
}

Status Operation::make_superseded_error(std::string_view change) const {
  return make_error(
      binding && is_first_attempt_ ? ErrorCode::kFenced : ErrorCode::kFailedPrecondition,
      "a concurrent command {}", change);
}

Future<Status> Operation::wait_before_retry(Status error) {
  is_first_attempt_ = false;
  if (needs_other_manager) {
    co_return error;
  }
  if (error.get_code() == ErrorCode::kUnavailable) {
    const TimePoint now = context.loop.get_time();
    first_outage_time_ = first_outage_time_.value_or(now);
    // Two lost replies can be far apart, so the watch must confirm that the outage lasts.
    if (now - *first_outage_time_ > kMaxStoreOutage && !context.cache.check_freshness().is_ok()) {
      co_return error;
    }
  } else if (error.get_code() == ErrorCode::kConflict || error.get_code() == ErrorCode::kTimeout) {
    first_outage_time_.reset();
  } else {
    co_return error;
  }
  pending_step = error.get_message();
  co_await context.sleep_randomly(backoff_.take_delay());
  co_return Status();
}

Future<Status> Operation::replicate_changes() {
  if (!context.has_metadata_replicas) {
    co_return Status();
  }
  const Revision revision = context.store.get_position().latest_revision();
  const Status status = co_await store_in_journals(revision);
  if (!status.is_ok() || !needs_replicas) {
    co_return status;
  }
  pending_step =
      "the change is in effect, but no storage node that replicates the metadata has completed a "
      "write to a drive";
  Future<Status> stored = context.replicas.is_durable(revision)
                              ? context.replicas.wait_until_on_drives(revision)
                              : context.replicas.try_store_on_drives(revision);
  co_return co_await stored;
}

Future<Status> Operation::store_in_journals(Revision revision) {
  pending_step =
      "the change is in effect, but a loss of etcd would undo it, because too few of the storage "
      "nodes that replicate the metadata have stored it";
  Status status = co_await context.replicas.replicate_revisions();
  if (!status.is_ok() || !needs_replicas || context.replicas.is_durable(revision)) {
    co_return status;
  }
  // The host acts on the record already, so a restore should keep it. That does not confirm the
  // command, because no device would show a rollback of the host's state directory with etcd.
  if (!adopting_host.empty() && volume_id) {
    status = co_await journal_on_host(context, *volume_id, adopting_host);
    CO_RETURN_IF_ERROR(status);
    // The replica nodes fetch from the watch, whose stall must not stop a failover.
    if (context.store.get_history().revision < revision) {
      context.store.request_reload();
    }
  }
  Future<Status> durable = context.replicas.wait_until_durable(revision);
  if (!undrained_node.empty()) {
    Future<Status> stored = context.replicas.wait_until_stored(undrained_node, revision);
    co_await wait_for_any(durable, stored);
    if (stored.is_ready()) {
      co_return stored.take_value();
    }
  }
  co_return co_await durable;
}

Future<Status> Operation::confirm_answer() {
  if (!context.has_metadata_replicas || !context.store.is_term_recent()) {
    co_return Status();
  }
  // The poll records a rollback in etcd, and the synchronization brings that to this manager.
  const Status status = co_await context.replicas.check_recent_term();
  if (status.is_ok()) {
    std::ignore = co_await context.cache.synchronize();
  }
  co_return context.store.check_state();
}

Future<Status> Operation::confirm_allocation() {
  pending_step = "fewer than half of the storage nodes that replicate the metadata have answered";
  return context.has_metadata_replicas ? context.replicas.confirm_history()
                                       : Future<Status>::make_ready();
}

Future<Status> Operation::wait_for_partial_view() {
  constexpr Duration kCheckInterval = std::chrono::seconds(2);
  while (true) {
    co_await context.loop.sleep_for(kCheckInterval);
    std::set<std::uint64_t> volume_ids = other_volume_ids;
    volume_ids.insert(volume_id.value_or(0));
    const Status status = co_await verify_command_visibility(context, std::move(volume_ids));
    CO_RETURN_IF_ERROR(status);
  }
}

Status Operation::make_timeout_error(Duration timeout) const {
  return make_error(ErrorCode::kTimeout,
                    "not complete after {:.1f} s: {}. Check `twinblk status`, then repeat the "
                    "command",
                    std::chrono::duration<double>(timeout).count(), pending_step);
}

}  // namespace twinblk
