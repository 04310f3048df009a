#include "manager/status/fleet_survey.h"

#include <chrono>
#include <vector>

#include "base/synchronization.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

constexpr Duration kShardTimeout = std::chrono::seconds(1);
constexpr Duration kMaxPagedReportAge = std::chrono::seconds(10);
// Limits the TLS handshakes in progress, so that none times out because of the others.
constexpr std::uint64_t kMaxConcurrentCallCount = 256;
constexpr int kMaxRoundCount = 3;

struct SurveyRound {
  std::set<ShardId>& unanswered_shards;
  Semaphore call_limit{kMaxConcurrentCallCount};
  // Some answer took half of the timeout, so the manager itself may have caused the timeouts.
  bool has_late_answer = false;
};

Future<Result<proto::HostReport>> query_shard(ManagerContext& context, ShardId shard,
                                              std::uint64_t volume_id) {
  const proto::NodeRecord* node = context.cache.find_node(shard.node_name);
  const auto shard_index = static_cast<int>(shard.shard_index);
  if (node == nullptr || shard_index >= node->shards_size()) {
    co_return make_error(ErrorCode::kUnavailable, "the shard has not registered");
  }
  const Endpoint endpoint{shard.node_name, node->shards(shard_index).address()};
  if (node->role() == proto::NODE_ROLE_HOST) {
    proto::GetHostReportRequest request;
    request.set_volume_id(volume_id);
    co_return co_await context.call_shard<proto::HostReport>(endpoint, request, kShardTimeout);
  }
  const Result<proto::EmptyResponse> ping = co_await context.ping_shard(endpoint, kShardTimeout);
  CO_RETURN_IF_ERROR(ping);
  co_return proto::HostReport();
}

Future<Result<proto::HostReport>> query_in_round(ManagerContext& context, SurveyRound& round,
                                                 ShardId shard, std::uint64_t volume_id) {
  const Semaphore::Permit permit = co_await round.call_limit.acquire();
  const TimePoint start_time = context.loop.get_time();
  Future<Result<proto::HostReport>> query = query_shard(context, shard, volume_id);
  round.unanswered_shards.insert(shard);
  Result<proto::HostReport> report = co_await query;
  if (report.is_ok()) {
    round.unanswered_shards.erase(shard);
  }
  round.has_late_answer |=
      report.is_ok() && context.loop.get_time() - start_time >= kShardTimeout / 2;
  co_return std::move(report);
}

}  // namespace

std::set<ShardId> list_volume_shards(const MetadataCache& cache,
                                     const proto::VolumeRecord& volume) {
  std::set<ShardId> shards;
  for (const std::string& host : list_volume_hosts(volume)) {
    if (const proto::NodeRecord* node = cache.find_node(host)) {
      shards.insert({host, get_shard_index(*node, volume)});
    }
  }
  return shards;
}

Future<FleetSurvey> survey_shards(ManagerContext& context, std::set<ShardId> shards,
                                  std::uint64_t volume_id, std::set<ShardId>* unanswered_shards) {
  FleetSurvey survey;
  std::set<ShardId> unused_shards;
  for (int round_count = 0; round_count < kMaxRoundCount && !shards.empty(); ++round_count) {
    SurveyRound round{unanswered_shards != nullptr ? *unanswered_shards : unused_shards};
    std::vector<Future<Result<proto::HostReport>>> queries;
    queries.reserve(shards.size());
    for (const ShardId& shard : shards) {
      queries.push_back(query_in_round(context, round, shard, volume_id));
    }
    std::set<ShardId> silent_shards;
    auto query = queries.begin();
    for (const ShardId& shard : shards) {
      Future<Result<proto::HostReport>>& pending_report = *query++;
      Result<proto::HostReport> report = co_await pending_report;
      if (report.get_status().get_code() == ErrorCode::kTimeout) {
        silent_shards.insert(shard);
      }
      survey.insert_or_assign(shard, std::move(report));
    }
    shards.clear();
    if (round.has_late_answer) {
      shards.swap(silent_shards);
    }
  }
  co_return std::move(survey);
}

Future<std::shared_ptr<const FleetSurvey>> PagedSurvey::survey_page(ManagerContext& context,
                                                                    std::set<ShardId> shards,
                                                                    bool is_first_page) {
  if (is_first_page || context.loop.get_time() >= expiry_) {
    survey_ = std::make_shared<FleetSurvey>();
    expiry_ = context.loop.get_time() + kMaxPagedReportAge;
  }
  const std::shared_ptr<FleetSurvey> survey = survey_;
  std::erase_if(shards, [&](const ShardId& shard) { return survey->contains(shard); });
  FleetSurvey additions = co_await survey_shards(context, std::move(shards), 0);
  survey->merge(additions);
  co_return survey;
}

}  // namespace twinblk
