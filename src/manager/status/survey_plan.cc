#include "manager/status/survey_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

namespace twinblk {
namespace {

constexpr Duration kManagerTimeout = std::chrono::milliseconds(300);

// It points into the lists.
class SummaryTable {
 public:
  // It takes only the summaries of registered processes.
  SummaryTable(const MetadataCache& cache, const std::vector<proto::ShardSummaryList>& lists) {
    for (const proto::ShardSummaryList& list : lists) {
      for (const proto::ShardSummaryList::Entry& entry : list.entries()) {
        const proto::NodeRecord* node = cache.find_node(entry.node_name());
        if (node == nullptr || std::cmp_greater_equal(entry.shard_index(), node->shards_size()) ||
            node->shards(static_cast<int>(entry.shard_index())).incarnation() !=
                entry.summary().incarnation()) {
          continue;
        }
        const auto [stored, is_new] =
            summaries_.try_emplace({entry.node_name(), entry.shard_index()}, &entry.summary());
        // A shard that has changed its manager has two, in an unknown order.
        stored->second = is_new ? stored->second : nullptr;
      }
    }
  }

  const proto::ShardSummary* find_summary(const ShardId& shard) const {
    const auto entry = summaries_.find({shard.node_name, shard.shard_index});
    return entry != summaries_.end() ? entry->second : nullptr;
  }

 private:
  absl::flat_hash_map<std::pair<std::string_view, std::uint32_t>, const proto::ShardSummary*>
      summaries_;
};

// Returns false if the shard must be asked.
bool add_summarized_shard(const MetadataCache& cache, HostVolumeIndex& index,
                          const SummaryTable& summaries, const ShardId& id, SurveyPlan& plan) {
  const proto::ShardSummary* summary = summaries.find_summary(id);
  if (summary == nullptr || summary->has_findings()) {
    return false;
  }
  const HostVolumeIndex::Shard& shard =
      index.get_host(*cache.find_node(id.node_name)).shards.at(id.shard_index);
  if (!shard.has_ordinary_records || shard.volume_digest != summary->volume_digest() ||
      !std::ranges::all_of(shard.copy_shards,
                           std::bind_front(&SummaryTable::find_summary, &summaries))) {
    return false;
  }
  plan.healthy_volume_ids.insert(shard.volume_ids.begin(), shard.volume_ids.end());
  plan.used_bytes += summary->used_bytes();
  plan.dirty_bytes += summary->dirty_bytes();
  if (summary->has_certificate_lifetime_s()) {
    plan.certificate_lifetimes.try_emplace(id.node_name, summary->certificate_lifetime_s());
  }
  proto::HostReport report;
  report.set_incarnation(summary->incarnation());
  plan.summarized_shards.emplace_hint(plan.summarized_shards.end(), id, std::move(report));
  return true;
}

// After the change of a node's record this reads every volume's, which must not stop the thread.
Future<> update_index(ManagerContext& context, HostVolumeIndex& index,
                      const std::set<ShardId>& shards) {
  constexpr int kSliceShardCount = 64;
  int count = 0;
  for (const ShardId& shard : shards) {
    if (const proto::NodeRecord* node = context.cache.find_node(shard.node_name)) {
      index.get_host(*node);
    }
    if (++count % kSliceShardCount == 0) {
      co_await context.loop.yield_to_requests();
    }
  }
}

Future<std::vector<proto::ShardSummaryList>> collect_summaries(ManagerContext& context) {
  std::vector<Future<Result<proto::ShardSummaryList>>> calls;
  for (const auto& [name, node] : context.cache.get_nodes()) {
    if (node.role() == proto::NODE_ROLE_MANAGER && name != context.node_name &&
        !node.is_removed()) {
      calls.push_back(context.call_shard<proto::ShardSummaryList>(
          {name, node.shards(0).address()}, proto::ListShardSummariesRequest(), kManagerTimeout));
    }
  }
  std::vector<proto::ShardSummaryList> lists;
  for (Future<Result<proto::ShardSummaryList>>& call : calls) {
    Result<proto::ShardSummaryList> list = co_await call;
    if (list.is_ok()) {
      lists.push_back(*std::move(list));
    }
  }
  lists.push_back(context.shard_summaries.list_recent_summaries());
  co_return std::move(lists);
}

}  // namespace

Future<SurveyPlan> plan_survey(ManagerContext& context, HostVolumeIndex& index,
                               std::set<ShardId> shards) {
  if (context.cache.get_nodes().size() < ShardSummaries::kMinNodeCount ||
      !context.loop.get_cluster_version().allows(Release::kVersion2)) {
    co_return SurveyPlan{.asked_shards = std::move(shards)};
  }
  co_await update_index(context, index, shards);
  const std::vector<proto::ShardSummaryList> lists = co_await collect_summaries(context);
  const SummaryTable summaries(context.cache, lists);
  SurveyPlan plan;
  plan.healthy_volume_ids.reserve(context.cache.get_volumes().size());
  std::erase_if(shards, [&](const ShardId& id) {
    return add_summarized_shard(context.cache, index, summaries, id, plan);
  });
  plan.asked_shards = std::move(shards);
  co_return std::move(plan);
}

void register_summary_method(ManagerContext& context, RpcServer& server) {
  using Response = Result<Message<proto::ShardSummaryList>>;
  server.register_method<proto::ListShardSummariesRequest, proto::ShardSummaryList>(
      {"manager"}, [&context](const PeerIdentity& /*peer*/, const auto& /*request*/) {
        return Future<Response>::make_ready(
            Message<proto::ShardSummaryList>{context.shard_summaries.list_recent_summaries()});
      });
}

}  // namespace twinblk
