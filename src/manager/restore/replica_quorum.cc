#include "manager/restore/replica_quorum.h"

#include <chrono>
#include <optional>

#include "base/probe.h"
#include "manager/context.h"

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
      calls_.push_back(call_keeper({name, context.cache.find_node(name)->shards(0).address()}));
    }
  }

  bool has_durable_majority() const { return 2 * durable_count_ > calls_.size(); }
  bool may_reach_majority() const { return 2 * (durable_count_ + updating_count_) > calls_.size(); }
  // Half of the keepers intersect every majority.
  bool has_witness_quorum() const { return 2 * witness_count_ >= calls_.size(); }
  bool has_refusal() const { return has_refusal_; }
  const std::vector<std::string>& get_lag_descriptions() const { return lag_descriptions_; }

  Future<> wait_for_answers(bool needs_every_answer) {
    while (ended_count_ < calls_.size() && (needs_every_answer || !has_durable_majority())) {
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
      ++witness_count_;  // During an upgrade, it reports its position only in its own requests.
    }
    ++ended_count_;
    call_ended_.notify_all();
  }

  void count_response(const std::string& name, const proto::UpdateReplicaResponse& response) {
    ++witness_count_;
    if (response.durable_revision() >= request_.revision()) {
      ++durable_count_;
    } else if (response.lag_ms() > kMaxLagMs) {
      lag_descriptions_.push_back(
          fmt::format("the replica of the metadata on {} has lag_ms={}; check its state_directory "
                      "and its connections to the managers",
                      name, response.lag_ms()));
    } else if (response.position().cluster_id() != 0) {
      ++updating_count_;
    }
  }

  ManagerContext& context_;
  proto::UpdateReplicaRequest request_;
  std::size_t ended_count_ = 0;
  std::size_t witness_count_ = 0;
  std::size_t durable_count_ = 0;
  std::size_t updating_count_ = 0;  // They answered, and were current within kMaxLagMs.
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
    if (poll->has_durable_majority() || !poll->may_reach_majority()) {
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
  if (poll->has_durable_majority()) {
    durable_revision_ = revision;
  } else {
    COUNT_PROBE("manager.revision_not_replicated");
  }
  if (poll->has_witness_quorum()) {
    confirmed_revision_ = revision;
  }
  co_return Status();
}

Future<Status> ReplicaQuorum::replicate_revisions() {
  return durable_revision_ == context_.store.get_position().latest_revision()
             ? Future<Status>::make_ready()
             : round_.request_read();
}

Future<Status> ReplicaQuorum::confirm_history() {
  const Revision revision = context_.store.get_position().latest_revision();
  while (true) {
    const Status status = co_await round_.request_read();
    if (!status.is_ok() || confirmed_revision_ >= revision) {
      co_return status;
    }
    co_await context_.sleep_randomly(kUpdateTimeout);
  }
}

Future<std::vector<std::string>> ReplicaQuorum::list_lagging_replicas() {
  KeeperPoll poll(context_, context_.store.get_position().revision());
  co_await wait_at_most(context_.loop, kUpdateTimeout,
                        poll.wait_for_answers(/*needs_every_answer=*/true));
  co_return poll.get_lag_descriptions();
}

}  // namespace twinblk
