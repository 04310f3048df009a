#include "manager/status/survey_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "metadata/lease/migration_transitions.h"
#include "metadata/lease/witness_host.h"
#include "metadata/shard_summary.h"

namespace twinblk {
namespace {

constexpr Duration kManagerTimeout = std::chrono::milliseconds(300);

// It points into the cache and the lists, so it must not outlive a suspension.
class SurveyPlanner {
 public:
  SurveyPlanner(const MetadataCache& cache, const std::vector<proto::ShardSummaryList>& lists) {
    for (const auto& [name, node] : cache.get_nodes()) {
      std::vector<Shard>& shards = shards_by_host_[name];
      for (const proto::ShardRecord& record : node.shards()) {
        shards.push_back({record.incarnation(), record.device_generation()});
      }
    }
    for (const proto::ShardSummaryList& list : lists) {
      std::ranges::for_each(list.entries(), std::bind_front(&SurveyPlanner::add_summary, this));
    }
    for (const auto& [volume_id, volume] : cache.get_volumes()) {
      add_volume(volume);
    }
  }

  SurveyPlan make_plan(std::set<ShardId> shard_ids) {
    SurveyPlan plan;
    while (!shard_ids.empty()) {
      ShardId id = std::move(shard_ids.extract(shard_ids.begin()).value());
      const Shard* shard = find_shard(id.node_name, id.shard_index);
      if (shard == nullptr || shard->summary == nullptr || shard->needs_report ||
          shard->volume_digest != shard->summary->volume_digest()) {
        plan.asked_shards.insert(plan.asked_shards.end(), std::move(id));
        continue;
      }
      plan.healthy_volume_ids.insert(shard->volume_ids.begin(), shard->volume_ids.end());
      plan.used_bytes += shard->summary->used_bytes();
      plan.dirty_bytes += shard->summary->dirty_bytes();
      if (shard->summary->has_certificate_lifetime_s()) {
        plan.certificate_lifetimes.try_emplace(id.node_name,
                                               shard->summary->certificate_lifetime_s());
      }
      proto::HostReport report;
      report.set_incarnation(shard->incarnation);
      plan.summarized_shards.emplace_hint(plan.summarized_shards.end(), std::move(id),
                                          std::move(report));
    }
    return plan;
  }

 private:
  struct Shard {
    std::uint64_t incarnation = 0;
    std::uint64_t device_generation = 0;
    const proto::ShardSummary* summary = nullptr;  // Of the registered process.
    bool needs_report = false;
    // Those that it should serve, by the records.
    std::vector<std::uint64_t> volume_ids;
    std::uint64_t volume_digest = 0;
  };

  // `shard_key` may also be an index.
  Shard* find_shard(std::string_view host, std::uint32_t shard_key) {
    const auto shards = shards_by_host_.find(host);
    return shards != shards_by_host_.end() ? &shards->second[shard_key % shards->second.size()]
                                           : nullptr;
  }

  void add_summary(const proto::ShardSummaryList::Entry& entry) {
    Shard* shard = find_shard(entry.node_name(), entry.shard_index());
    if (shard != nullptr && entry.summary().incarnation() == shard->incarnation) {
      // A shard that has changed its manager has two, in an unknown order.
      shard->needs_report |= shard->summary != nullptr || entry.summary().has_findings();
      shard->summary = &entry.summary();
    }
  }

  void add_volume(const proto::VolumeRecord& volume) {
    Shard* holder = find_shard(volume.lease().host(), volume.shard_key());
    if (holder == nullptr || holder->summary == nullptr || holder->needs_report) {
      return;
    }
    holder->needs_report = holder->incarnation != volume.lease().incarnation() ||
                           !has_ordinary_record(volume) || !has_working_hosts(volume);
    holder->volume_ids.push_back(volume.id());
    holder->volume_digest += hash_volume_id(volume.id());
  }

  static bool has_ordinary_record(const proto::VolumeRecord& volume) {
    return volume.attachment().host() == volume.lease().host() && volume.refusal().empty() &&
           !is_migration_open(volume.migration()) && !volume.has_legacy_layer() &&
           volume.lost_ranges().empty() && volume.damaged_snapshot_names().empty() &&
           volume.damaged_image_names().empty();
  }

  bool has_working_hosts(const proto::VolumeRecord& volume) {
    const auto is_working = [&](const proto::Copy& copy) {
      const Shard* shard = find_shard(copy.host(), volume.shard_key());
      return shard != nullptr && shard->summary != nullptr &&
             shard->incarnation == copy.incarnation() &&
             (copy.device_generation() == 0 ||
              copy.device_generation() == shard->device_generation);
    };
    const proto::Fragment* open = find_open_fragment(volume);
    if (open == nullptr) {
      return false;
    }
    const Shard* witness = find_shard(get_witness_host(*open), volume.shard_key());
    return (witness == nullptr || is_witness_device(*open, witness->device_generation)) &&
           std::ranges::all_of(volume.fragments(), [&](const proto::Fragment& fragment) {
             return std::ranges::all_of(fragment.copies(), is_working);
           });
  }

  absl::flat_hash_map<std::string_view, std::vector<Shard>> shards_by_host_;
};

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

Future<SurveyPlan> plan_survey(ManagerContext& context, std::set<ShardId> shards) {
  if (context.cache.get_nodes().size() < ShardSummaries::kMinNodeCount ||
      !context.loop.get_cluster_version().allows(Release::kVersion2)) {
    co_return SurveyPlan{.asked_shards = std::move(shards)};
  }
  const std::vector<proto::ShardSummaryList> lists = co_await collect_summaries(context);
  co_return SurveyPlanner(context.cache, lists).make_plan(std::move(shards));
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
