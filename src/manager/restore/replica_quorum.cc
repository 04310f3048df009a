#include "manager/restore/replica_quorum.h"

#include <chrono>
#include <optional>

#include "base/probe.h"
#include "manager/context.h"
#include "manager/store/replica_keepers.h"

namespace twinblk {
namespace {

constexpr Duration kUpdateTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(100);
constexpr std::uint64_t kMaxLagMs = 10'000;

// One UpdateReplicaRequest to each keeper.
class KeeperPoll {
 public:
  KeeperPoll(ManagerContext& context, Revision revision) : context_(context) {
    request_.set_revision(revision);
    for (const std::string& name : context.cache.get_replica_keepers()) {
      const std::string& rack = context.cache.find_node(name)->rack();
      for (KeeperQuorum* quorum : {&witnesses_, &durable_, &updating_}) {
        quorum->add_keeper(name, rack);
      }
    }
    for (const std::string& name : context.cache.get_replica_keepers()) {
      const proto::NodeRecord& node = *context.cache.find_node(name);
      calls_.push_back(call_keeper({name, node.shards(0).address()}));
    }
  }

  const KeeperQuorum& get_witnesses() const { return witnesses_; }
  const KeeperQuorum& get_durable_keepers() const { return durable_; }
  // A restore quorum keeps the revision through the loss of more keepers.
  bool is_worth_repeating() const {
    return !durable_.is_restore_quorum() && updating_.is_restore_quorum();
  }
  bool has_refusal() const { return has_refusal_; }
  const std::vector<std::string>& get_lag_descriptions() const { return lag_descriptions_; }

  Future<> wait_for_answers(bool needs_every_answer) {
    while (ended_count_ < calls_.size() && (needs_every_answer || !durable_.is_restore_quorum())) {
      co_await call_ended_.wait();
    }
  }

 private:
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
    } else if (response.get_status().get_code() == ErrorCode::kUnsupported) {
      // During an upgrade, it reports its position and fetches changes only in its own requests.
      proto::UpdateReplicaResponse assumed;
      assumed.set_durable_revision(request_.revision());
      count_response(endpoint.name, assumed);
    }
    ++ended_count_;
    call_ended_.notify_all();
  }

  void count_response(const std::string& name, const proto::UpdateReplicaResponse& response) {
    witnesses_.count_keeper(name);
    if (response.durable_revision() >= request_.revision()) {
      durable_.count_keeper(name);
      updating_.count_keeper(name);
    } else if (response.lag_ms() > kMaxLagMs) {
      lag_descriptions_.push_back(
          fmt::format("the replica of the metadata on {} has lag_ms={}; check its state_directory "
                      "and its connections to the managers",
                      name, response.lag_ms()));
    } else if (response.position().cluster_id() != 0) {
      updating_.count_keeper(name);
    }
  }

  ManagerContext& context_;
  proto::UpdateReplicaRequest request_;
  std::size_t ended_count_ = 0;
  KeeperQuorum witnesses_;
  KeeperQuorum durable_;
  KeeperQuorum updating_;  // They answered, and were current within kMaxLagMs.
  bool has_refusal_ = false;
  std::vector<std::string> lag_descriptions_;
  Condition call_ended_;
  std::vector<Future<>> calls_;
};

}  // namespace

Future<Status> ReplicaQuorum::run_round() {
  const Revision revision = context_.store.get_position().latest_revision();
  const TimePoint deadline = context_.loop.get_time() + std::chrono::milliseconds(kMaxLagMs);
  std::optional<KeeperPoll> poll;
  do {
    poll.emplace(context_, revision);
    co_await poll->wait_for_answers(/*needs_every_answer=*/false);
    if (!poll->is_worth_repeating()) {
      break;
    }
    co_await context_.loop.sleep_for(kPollInterval);
    // The keepers fetch from the watch, whose lag must not stop commands.
  } while (context_.store.get_history().revision >= revision &&
           context_.loop.get_time() < deadline);
  if (poll->has_refusal()) {
    // It waits for the watch to deliver a rollback that the poll has recorded.
    const Status status = co_await context_.cache.synchronize();
    CO_RETURN_IF_ERROR(context_.store.check_state());
    CO_RETURN_IF_ERROR(status);
  }
  durable_revision_ = poll->get_durable_keepers().is_write_quorum() ? revision : 0;
  confirmed_revision_ = poll->get_witnesses().is_write_quorum() ? revision : 0;
  if (durable_revision_ == 0) {
    COUNT_PROBE("manager.revision_not_replicated");
  }
  co_return Status();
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

Future<Status> ReplicaQuorum::confirm_history() {
  return repeat_rounds(context_.store.get_position().latest_revision(), confirmed_revision_);
}

Future<std::vector<std::string>> ReplicaQuorum::list_lagging_replicas() {
  KeeperPoll poll(context_, context_.store.get_position().revision());
  co_await wait_at_most(context_.loop, kUpdateTimeout,
                        poll.wait_for_answers(/*needs_every_answer=*/true));
  co_return poll.get_lag_descriptions();
}

}  // namespace twinblk
