#include "manager/restore/replica_quorum.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <tuple>

#include "base/probe.h"
#include "manager/context.h"
#include "manager/store/replica_nodes.h"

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
enum class PollGoal : std::uint8_t {
  kWriteQuorum,
  kRestoreQuorum,
  kDriveQuorum,
  kEveryReplicaNode
};

// One UpdateReplicaRequest to each replica node.
class ReplicaNodePoll {
 public:
  ReplicaNodePoll(ManagerContext& context, ReplicaNodeConfiguration replica_nodes,
                  Revision revision, const proto::MetadataPosition* confirmed_position = nullptr)
      : context_(context), replica_nodes_(std::move(replica_nodes)) {
    request_.set_revision(revision);
    if (confirmed_position != nullptr) {
      *request_.mutable_confirmed_position() = *confirmed_position;
    }
    for (const std::string& name : replica_nodes_.get_recipients()) {
      if (const proto::NodeRecord* node = context.cache.find_node(name)) {
        calls_.push_back(call_replica_node({name, node->shards(0).address()}));
      }
    }
  }

  // The manager had seen these revisions before the replica nodes showed valid positions.
  const ReplicaNodeRevisions& get_witnessed_revisions() const { return witnessed_revisions_; }
  const ReplicaNodeRevisions& get_durable_revisions() const { return durable_revisions_; }
  // A restore quorum keeps the revision through the loss of more replica nodes.
  bool is_worth_repeating() const {
    return !replica_nodes_.is_restore_quorum(list_current_replica_nodes()) &&
           replica_nodes_.is_restore_quorum(updating_names_);
  }
  bool has_write_quorum() const {
    return replica_nodes_.is_write_quorum(list_current_replica_nodes());
  }
  bool has_updating_write_quorum() const { return replica_nodes_.is_write_quorum(updating_names_); }
  // True if a drive has the confirmed position, or a write quorum has no drive that could store it.
  bool is_position_stored() const {
    return !names_with_position_.empty() || replica_nodes_.is_write_quorum(unwritable_names_);
  }
  Status make_quorum_error() const {
    std::set<std::string> names = replica_nodes_.list_members();
    std::erase_if(names, [current_names = list_current_replica_nodes()](const std::string& name) {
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

  // Fails if a replica node's position has shown a rollback.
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
  std::set<std::string> list_current_replica_nodes() const {
    return list_replica_nodes_at(durable_revisions_, request_.revision());
  }

  bool has_reached_goal(PollGoal goal) const {
    if (goal == PollGoal::kDriveQuorum) {
      return replica_nodes_.is_write_quorum(names_with_position_);
    }
    if (goal != PollGoal::kRestoreQuorum) {
      return goal == PollGoal::kWriteQuorum && has_write_quorum();
    }
    const std::set<std::string> names = list_current_replica_nodes();
    return replica_nodes_.is_restore_quorum(names) && replica_nodes_.is_selected_quorum(names);
  }

  Future<> call_replica_node(Endpoint endpoint) {
    const auto response = co_await context_.call_shard<proto::UpdateReplicaResponse>(
        endpoint, request_, kUpdateTimeout);
    // The poll that made the revision durable has verified the positions.
    if (response.is_ok() && request_.has_confirmed_position()) {
      count_drive_state(endpoint.name, response->drive_state());
    } else if (response.is_ok()) {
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

  void count_drive_state(const std::string& name, proto::UpdateReplicaResponse::DriveState state) {
    if (state == proto::UpdateReplicaResponse::DRIVE_STATE_STORED) {
      names_with_position_.insert(name);
    } else if (state == proto::UpdateReplicaResponse::DRIVE_STATE_UNWRITABLE) {
      unwritable_names_.insert(name);
    }
  }

  ManagerContext& context_;
  ReplicaNodeConfiguration replica_nodes_;
  proto::UpdateReplicaRequest request_;
  std::size_t ended_count_ = 0;
  ReplicaNodeRevisions witnessed_revisions_;
  ReplicaNodeRevisions durable_revisions_;
  std::set<std::string> updating_names_;       // They answered, and were current within kMaxLagMs.
  std::set<std::string> names_with_position_;  // The confirmed position is on one of their drives.
  std::set<std::string> unwritable_names_;
  bool has_refusal_ = false;
  std::vector<std::string> lag_descriptions_;
  Condition call_ended_;
  std::vector<Future<>> calls_;
};

// `entry` is that of kReplicaNodesKey.
ReplicaNodeConfiguration decode_replica_nodes(MetadataCache& cache, const KeyValue& entry) {
  return entry.revision == cache.get_entry_revision(kReplicaNodesKey)
             ? cache.get_replica_nodes()
             : ReplicaNodeConfiguration(entry.value, cache.list_storage_nodes());
}

// Replica nodes that were replaced before `revision` must not confirm it.
Future<Result<KeyValue>> read_replica_nodes_entry(GuardedStore& store, Revision revision) {
  return store.get_history().revision < revision
             ? store.read_key(kReplicaNodesKey)
             : Future<Result<KeyValue>>::make_ready(
                   store.get_replica().find_entry(kReplicaNodesKey));
}

}  // namespace

Future<Result<bool>> ReplicaQuorum::poll_replica_nodes(KeyValue& entry) {
  const ReplicaNodeConfiguration replica_nodes = decode_replica_nodes(context_.cache, entry);
  const Revision record_revision = entry.revision;
  const Revision revision = context_.store.get_position().latest_revision();
  const TimePoint deadline = context_.loop.get_time() + std::chrono::milliseconds(kMaxLagMs);
  std::optional<ReplicaNodePoll> poll;
  do {
    poll.emplace(context_, replica_nodes, revision);
    co_await poll->wait_for_answers(PollGoal::kRestoreQuorum);
    if (!poll->is_worth_repeating()) {
      break;
    }
    co_await context_.loop.sleep_for(kPollInterval);
    // The replica nodes fetch from the watch, whose lag must not stop commands.
  } while (context_.store.get_history().revision >= revision &&
           context_.loop.get_time() < deadline);
  const Status status = co_await poll->check_refusals();
  CO_RETURN_IF_ERROR(status);
  Result<KeyValue> current_entry = co_await read_replica_nodes_entry(context_.store, revision);
  CO_RETURN_IF_ERROR(current_entry);
  entry = *std::move(current_entry);
  if (entry.revision != record_revision) {
    co_return false;
  }
  durable_revision_ = replica_nodes.find_quorum_revision(poll->get_durable_revisions());
  confirmed_revision_ = replica_nodes.find_quorum_revision(poll->get_witnessed_revisions());
  for (const auto& [name, stored_revision] : poll->get_durable_revisions()) {
    stored_revisions_[name] = stored_revision;
  }
  if (durable_revision_ < revision) {
    COUNT_PROBE("manager.revision_not_replicated");
  }
  std::optional<proto::ReplicaNodeRecord> record = replica_nodes.plan_change(
      list_replica_nodes_at(poll->get_durable_revisions(), std::max<Revision>(record_revision, 1)));
  // Before the first map there may be one replica node, whose failure would stop every later
  // change.
  if (!record || !has_placement_map(context_.store.get_replica())) {
    co_return true;
  }
  record->set_revision(record_revision);
  const auto written = co_await context_.records.write_record(kReplicaNodesKey, *std::move(record));
  if (!written.is_ok() && written.get_status().get_code() != ErrorCode::kConflict) {
    co_return true;
  }
  current_entry = co_await context_.store.read_key(kReplicaNodesKey);
  CO_RETURN_IF_ERROR(current_entry);
  entry = *std::move(current_entry);
  co_return entry.revision == record_revision;
}

// A command thus completes the change of replica nodes that it causes, if that is possible.
Future<Status> ReplicaQuorum::run_round() {
  KeyValue entry = context_.cache.get_entry(kReplicaNodesKey);
  Result<bool> is_complete = false;
  while (is_complete.is_ok() && !*is_complete) {
    is_complete = co_await poll_replica_nodes(entry);
  }
  co_return is_complete.get_status();
}

// The drives get only what no verified restore can lack, so that one of them suffices as evidence.
Future<Status> ReplicaQuorum::run_drive_round() {
  if (!is_durable(required_drive_revision_)) {
    const Status status = co_await round_.request_read();
    CO_RETURN_IF_ERROR(status);
  }
  GuardedStore& store = context_.store;
  CO_RETURN_IF_ERROR(store.check_state());
  const std::uint64_t generation = store.get_history().generation.generation();
  if (get_revision_generation(required_drive_revision_) != generation) {
    required_drive_revision_ = 0;
  }
  if (get_revision_generation(durable_revision_) != generation ||
      durable_revision_ <= drive_revision_) {
    co_return Status();
  }
  // The id of such a cluster may be that of an emptied etcd.
  if (!has_placement_map(store.get_replica())) {
    drive_revision_ = durable_revision_;
    co_return Status();
  }
  const proto::MetadataPosition position = store.sign_earlier_position(durable_revision_);
  ReplicaNodePoll poll(context_, context_.cache.get_replica_nodes(), position.revision(),
                       &position);
  co_await poll.wait_for_answers(PollGoal::kDriveQuorum);
  if (poll.is_position_stored()) {
    drive_revision_ = position.revision();
  }
  co_return Status();
}

Future<> ReplicaQuorum::change_replica_nodes_continuously() {
  while (true) {
    co_await context_.loop.sleep_for(kChangeInterval);
    if (!context_.store.check_state().is_ok() || !context_.cache.check_freshness().is_ok() ||
        !has_placement_map(context_.store.get_replica())) {
      continue;
    }
    if (context_.cache.get_replica_nodes().needs_change()) {
      std::ignore = co_await run_round();
    } else if (drive_revision_ < required_drive_revision_) {
      std::ignore = co_await drive_round_.request_read();
    }
  }
}

Future<Status> ReplicaQuorum::repeat_rounds(CoalescedRead& round, Revision revision,
                                            const Revision& reached_revision) {
  while (true) {
    const Status status = co_await round.request_read();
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
  required_drive_revision_ = std::max(required_drive_revision_, revision);
  return repeat_rounds(round_, revision, durable_revision_);
}

Future<Status> ReplicaQuorum::wait_until_on_drives(Revision revision) {
  required_drive_revision_ = std::max(required_drive_revision_, revision);
  return repeat_rounds(drive_round_, revision, drive_revision_);
}

Future<Status> ReplicaQuorum::try_store_on_drives(Revision revision) {
  required_drive_revision_ = std::max(required_drive_revision_, revision);
  return is_durable(revision) ? drive_round_.request_read() : Future<Status>::make_ready();
}

Future<Status> ReplicaQuorum::wait_until_stored(const std::string& name, Revision revision) {
  return repeat_rounds(round_, revision, stored_revisions_[name] = 0);
}

Future<Status> ReplicaQuorum::confirm_history() {
  return repeat_rounds(round_, context_.store.get_position().latest_revision(),
                       confirmed_revision_);
}

Future<Status> ReplicaQuorum::poll_positions() {
  const std::uint64_t term_id = context_.store.get_position().term_id();
  if (term_id != polled_term_id_) {
    const Status status = co_await context_.cache.wait_until_loaded();
    CO_RETURN_IF_ERROR(status);
    ReplicaNodePoll poll(context_, context_.cache.get_replica_nodes(), /*revision=*/0);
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
  KeyValue entry = context_.cache.get_entry(kReplicaNodesKey);
  while (true) {
    ReplicaNodePoll poll(context_, decode_replica_nodes(context_.cache, entry), revision);
    co_await wait_at_most(context_.loop, deadline - context_.loop.get_time(),
                          poll.wait_for_answers(PollGoal::kWriteQuorum));
    status = co_await poll.check_refusals();
    CO_RETURN_IF_ERROR(status);
    const bool has_quorum = poll.has_write_quorum();
    Result<KeyValue> current_entry = co_await read_replica_nodes_entry(context_.store, revision);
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
      // The replica nodes fetch from the watch, and have waited for it in vain.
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
  ReplicaNodePoll poll(context_, context_.cache.get_replica_nodes(),
                       context_.store.get_position().revision());
  co_await wait_at_most(context_.loop, kUpdateTimeout,
                        poll.wait_for_answers(PollGoal::kEveryReplicaNode));
  co_return poll.get_lag_descriptions();
}

Future<std::set<std::string>> ReplicaQuorum::list_current_replica_nodes() {
  const Revision revision = context_.store.get_position().revision();
  ReplicaNodePoll poll(context_, context_.cache.get_replica_nodes(), revision);
  co_await wait_at_most(context_.loop, kUpdateTimeout,
                        poll.wait_for_answers(PollGoal::kEveryReplicaNode));
  co_return list_replica_nodes_at(poll.get_durable_revisions(), revision);
}

}  // namespace twinblk
