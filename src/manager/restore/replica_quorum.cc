#include "manager/restore/replica_quorum.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <tuple>

#include "base/probe.h"
#include "manager/context.h"
#include "manager/store/replica_keepers.h"

namespace twinblk {
namespace {

constexpr Duration kUpdateTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(100);
constexpr Duration kChangeInterval = std::chrono::milliseconds(500);
constexpr Duration kPositionPollTimeout = std::chrono::milliseconds(300);  // It delays a failover.
constexpr std::uint64_t kMaxLagMs = 10'000;
// A host waits a second for a manager, and a check may follow another one.
constexpr Duration kMaxQuorumCheckTime = std::chrono::milliseconds(400);
constexpr Duration kMaxQuorumSyncTime = std::chrono::milliseconds(1500);

// The answers that complete a poll before its last call has ended.
enum class PollGoal : std::uint8_t { kWriteQuorum, kRestoreQuorum, kEveryKeeper };

// One UpdateReplicaRequest to each keeper.
class KeeperPoll {
 public:
  KeeperPoll(ManagerContext& context, KeeperConfiguration keepers, Revision revision)
      : context_(context), keepers_(std::move(keepers)) {
    request_.set_revision(revision);
    for (const std::string& name : keepers_.get_recipients()) {
      if (const proto::NodeRecord* node = context.cache.find_node(name)) {
        calls_.push_back(call_keeper({name, node->shards(0).address()}));
      }
    }
  }

  // The manager had seen these revisions before the keepers showed valid positions.
  const KeeperRevisions& get_witnessed_revisions() const { return witnessed_revisions_; }
  const KeeperRevisions& get_durable_revisions() const { return durable_revisions_; }
  // A restore quorum keeps the revision through the loss of more keepers.
  bool is_worth_repeating() const {
    return !keepers_.is_restore_quorum(list_current_keepers()) &&
           keepers_.is_restore_quorum(updating_names_);
  }
  bool has_write_quorum() const { return keepers_.is_write_quorum(list_current_keepers()); }
  bool has_updating_write_quorum() const { return keepers_.is_write_quorum(updating_names_); }
  Status make_quorum_error() const {
    std::set<std::string> names = keepers_.list_members();
    std::erase_if(names, [current_names = list_current_keepers()](const std::string& name) {
      return current_names.contains(name);
    });
    return make_error(ErrorCode::kUnavailable,
                      "a new fragment needs a write quorum of the metadata replicas, but these "
                      "storage nodes have not confirmed it: [{}]. Start them, or run `twinblk node "
                      "remove --accept-metadata-loss` for the lost ones",
                      fmt::join(names, ", "));
  }
  const std::vector<std::string>& get_lag_descriptions() const { return lag_descriptions_; }

  Future<> wait_for_answers(PollGoal goal) {
    while (ended_count_ < calls_.size() && !has_reached_goal(goal)) {
      co_await call_ended_.wait();
    }
  }

  // Fails if a keeper's position has shown a rollback.
  Future<Status> check_refusals() {
    if (!has_refusal_) {
      co_return Status();
    }
    // It waits for the watch to deliver a rollback that the poll has recorded.
    const Status status = co_await context_.cache.synchronize();
    CO_RETURN_IF_ERROR(context_.store.check_state());
    co_return status;
  }

 private:
  std::set<std::string> list_current_keepers() const {
    return list_keepers_at(durable_revisions_, request_.revision());
  }

  bool has_reached_goal(PollGoal goal) const {
    if (goal != PollGoal::kRestoreQuorum) {
      return goal == PollGoal::kWriteQuorum && has_write_quorum();
    }
    const std::set<std::string> names = list_current_keepers();
    return keepers_.is_restore_quorum(names) && keepers_.is_selected_quorum(names);
  }

  Future<> call_keeper(Endpoint endpoint) {
    const auto response = co_await context_.call_shard<proto::UpdateReplicaResponse>(
        endpoint, request_, kUpdateTimeout);
    if (response.is_ok()) {
      const Status status =
          co_await context_.store.verify_position(endpoint.name, response->position());
      has_refusal_ = has_refusal_ || !status.is_ok();
      if (status.is_ok()) {
        count_response(endpoint.name, *response);
      }
    }
    ++ended_count_;
    call_ended_.notify_all();
  }

  void count_response(const std::string& name, const proto::UpdateReplicaResponse& response) {
    witnessed_revisions_[name] = request_.revision();
    durable_revisions_[name] = std::min(response.durable_revision(), request_.revision());
    if (response.durable_revision() < request_.revision() && response.lag_ms() > kMaxLagMs) {
      lag_descriptions_.push_back(
          fmt::format("the replica of the metadata on {} has lag_ms={}; check its state_directory "
                      "and its connections to the managers",
                      name, response.lag_ms()));
    } else if (response.position().cluster_id() != 0) {
      updating_names_.insert(name);
    }
  }

  ManagerContext& context_;
  KeeperConfiguration keepers_;
  proto::UpdateReplicaRequest request_;
  std::size_t ended_count_ = 0;
  KeeperRevisions witnessed_revisions_;
  KeeperRevisions durable_revisions_;
  std::set<std::string> updating_names_;  // They answered, and were current within kMaxLagMs.
  bool has_refusal_ = false;
  std::vector<std::string> lag_descriptions_;
  Condition call_ended_;
  std::vector<Future<>> calls_;
};

// `entry` is that of kKeepersKey.
KeeperConfiguration decode_keepers(MetadataCache& cache, const KeyValue& entry) {
  return entry.revision == cache.get_entry_revision(kKeepersKey)
             ? cache.get_replica_keepers()
             : KeeperConfiguration(entry.value, cache.list_storage_nodes());
}

// Keepers that were replaced before `revision` must not confirm it.
Future<Result<KeyValue>> read_keepers_entry(GuardedStore& store, Revision revision) {
  return store.get_history().revision < revision
             ? store.read_key(kKeepersKey)
             : Future<Result<KeyValue>>::make_ready(store.get_replica().find_entry(kKeepersKey));
}

}  // namespace

Future<Result<bool>> ReplicaQuorum::poll_keepers(KeyValue& entry) {
  const KeeperConfiguration keepers = decode_keepers(context_.cache, entry);
  const Revision record_revision = entry.revision;
  const Revision revision = context_.store.get_position().latest_revision();
  const TimePoint deadline = context_.loop.get_time() + std::chrono::milliseconds(kMaxLagMs);
  std::optional<KeeperPoll> poll;
  do {
    poll.emplace(context_, keepers, revision);
    co_await poll->wait_for_answers(PollGoal::kRestoreQuorum);
    if (!poll->is_worth_repeating()) {
      break;
    }
    co_await context_.loop.sleep_for(kPollInterval);
    // The keepers fetch from the watch, whose lag must not stop commands.
  } while (context_.store.get_history().revision >= revision &&
           context_.loop.get_time() < deadline);
  const Status status = co_await poll->check_refusals();
  CO_RETURN_IF_ERROR(status);
  Result<KeyValue> current_entry = co_await read_keepers_entry(context_.store, revision);
  CO_RETURN_IF_ERROR(current_entry);
  entry = *std::move(current_entry);
  if (entry.revision != record_revision) {
    co_return false;
  }
  durable_revision_ = keepers.find_quorum_revision(poll->get_durable_revisions());
  confirmed_revision_ = keepers.find_quorum_revision(poll->get_witnessed_revisions());
  for (const auto& [name, stored_revision] : poll->get_durable_revisions()) {
    stored_revisions_[name] = stored_revision;
  }
  if (durable_revision_ < revision) {
    COUNT_PROBE("manager.revision_not_replicated");
  }
  std::optional<proto::KeeperRecord> record = keepers.plan_change(
      list_keepers_at(poll->get_durable_revisions(), std::max<Revision>(record_revision, 1)));
  // Before the first map there may be one keeper, whose failure would stop every later change.
  if (!record || !has_placement_map(context_.store.get_replica())) {
    co_return true;
  }
  record->set_revision(record_revision);
  const auto written = co_await context_.records.write_record(kKeepersKey, *std::move(record));
  if (!written.is_ok() && written.get_status().get_code() != ErrorCode::kConflict) {
    co_return true;
  }
  current_entry = co_await context_.store.read_key(kKeepersKey);
  CO_RETURN_IF_ERROR(current_entry);
  entry = *std::move(current_entry);
  co_return entry.revision == record_revision;
}

// A command thus completes the change of keepers that it causes, if that is possible.
Future<Status> ReplicaQuorum::run_round() {
  KeyValue entry = context_.cache.get_entry(kKeepersKey);
  Result<bool> is_complete = false;
  while (is_complete.is_ok() && !*is_complete) {
    is_complete = co_await poll_keepers(entry);
  }
  co_return is_complete.get_status();
}

Future<> ReplicaQuorum::change_keepers_continuously() {
  while (true) {
    co_await context_.loop.sleep_for(kChangeInterval);
    if (context_.store.check_state().is_ok() && context_.cache.check_freshness().is_ok() &&
        has_placement_map(context_.store.get_replica()) &&
        context_.cache.get_replica_keepers().needs_change()) {
      std::ignore = co_await run_round();
    }
  }
}

Future<Status> ReplicaQuorum::repeat_rounds(Revision revision, const Revision& reached_revision) {
  while (true) {
    const Status status = co_await round_.request_read();
    CO_RETURN_IF_ERROR(status);
    if (context_.store.get_position().generation() != get_revision_generation(revision)) {
      co_return make_error(ErrorCode::kConflict, "the metadata was restored during the command");
    }
    if (reached_revision >= revision) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(context_.store.check_state());
    co_await context_.sleep_randomly(kUpdateTimeout);
  }
}

Future<Status> ReplicaQuorum::replicate_revisions() {
  return durable_revision_ == context_.store.get_position().latest_revision()
             ? Future<Status>::make_ready()
             : round_.request_read();
}

bool ReplicaQuorum::is_durable(Revision revision) const {
  return durable_revision_ >= revision &&
         get_revision_generation(durable_revision_) == get_revision_generation(revision);
}

Future<Status> ReplicaQuorum::wait_until_durable(Revision revision) {
  return repeat_rounds(revision, durable_revision_);
}

Future<Status> ReplicaQuorum::wait_until_stored(const std::string& name, Revision revision) {
  return repeat_rounds(revision, stored_revisions_[name] = 0);
}

Future<Status> ReplicaQuorum::confirm_history() {
  return repeat_rounds(context_.store.get_position().latest_revision(), confirmed_revision_);
}

Future<Status> ReplicaQuorum::poll_positions() {
  const std::uint64_t term_id = context_.store.get_position().term_id();
  if (term_id != polled_term_id_) {
    const Status status = co_await context_.cache.wait_until_loaded();
    CO_RETURN_IF_ERROR(status);
    KeeperPoll poll(context_, context_.cache.get_replica_keepers(), /*revision=*/0);
    co_await wait_at_most(context_.loop, kPositionPollTimeout,
                          poll.wait_for_answers(PollGoal::kWriteQuorum));
    polled_term_id_ = term_id;
  }
  co_return Status();
}

Future<Status> ReplicaQuorum::poll_write_quorum(bool needs_sync) {
  Status status = co_await context_.cache.wait_until_loaded();
  CO_RETURN_IF_ERROR(status);
  const Revision revision = needs_sync ? context_.store.get_position().latest_revision() : 0;
  const TimePoint deadline =
      context_.loop.get_time() + (needs_sync ? kMaxQuorumSyncTime : kMaxQuorumCheckTime);
  KeyValue entry = context_.cache.get_entry(kKeepersKey);
  while (true) {
    KeeperPoll poll(context_, decode_keepers(context_.cache, entry), revision);
    co_await wait_at_most(context_.loop, deadline - context_.loop.get_time(),
                          poll.wait_for_answers(PollGoal::kWriteQuorum));
    status = co_await poll.check_refusals();
    CO_RETURN_IF_ERROR(status);
    const bool has_quorum = poll.has_write_quorum();
    Result<KeyValue> current_entry = co_await read_keepers_entry(context_.store, revision);
    CO_RETURN_IF_ERROR(current_entry);
    const bool has_changed = current_entry->revision != entry.revision;
    lacks_write_quorum_ = !poll.has_updating_write_quorum() && !has_quorum;
    if (has_quorum && !has_changed) {
      co_return Status();
    }
    if (context_.loop.get_time() >= deadline ||
        (!has_changed && !poll.has_updating_write_quorum())) {
      COUNT_PROBE("manager.fragment_lacks_quorum");
      co_return poll.make_quorum_error();
    }
    entry = *std::move(current_entry);
    if (!has_changed) {
      // The keepers fetch from the watch, and have waited for it in vain.
      if (context_.store.get_history().revision < revision) {
        COUNT_PROBE("manager.fragment_waited_for_watch");
        context_.store.request_reload();
      }
      co_await context_.loop.sleep_for(kPollInterval);
    }
  }
}

Future<Status> ReplicaQuorum::check_write_quorum() {
  return lacks_write_quorum_ ? quorum_check_.request_read() : Future<Status>::make_ready();
}

Future<Status> ReplicaQuorum::check_recent_term() {
  Status status = co_await context_.store.wait_until_usable();
  if (status.is_ok() && context_.store.is_term_recent()) {
    status = co_await position_poll_.request_read();
  }
  co_return status;
}

Future<std::vector<std::string>> ReplicaQuorum::list_lagging_replicas() {
  KeeperPoll poll(context_, context_.cache.get_replica_keepers(),
                  context_.store.get_position().revision());
  co_await wait_at_most(context_.loop, kUpdateTimeout,
                        poll.wait_for_answers(PollGoal::kEveryKeeper));
  co_return poll.get_lag_descriptions();
}

}  // namespace twinblk
