#include "manager/upgrade/log_stop_check.h"

#include <algorithm>
#include <map>

#include "manager/status/fleet_survey.h"
#include "manager/status/volume_health.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

using Copies = google::protobuf::RepeatedPtrField<proto::Copy>;

// The volumes that name a stopping host, with their epochs.
std::map<std::uint64_t, std::uint64_t> list_volume_epochs(const MetadataCache& cache,
                                                          const std::set<std::string>& hosts) {
  std::map<std::uint64_t, std::uint64_t> epochs;
  for (const std::string& host : hosts) {
    for (const std::uint64_t volume_id : cache.get_host_volume_ids(host)) {
      epochs[volume_id] = cache.find_volume(volume_id)->epoch();
    }
  }
  return epochs;
}

std::vector<std::string> list_mirror_candidates(MetadataCache& cache,
                                                const proto::VolumeRecord& volume) {
  const proto::NodeRecord* owner = cache.find_node(volume.attachment().host());
  return owner != nullptr ? cache.select_partners(*owner) : std::vector<std::string>();
}

class LogAssessor {
 public:
  LogAssessor(MetadataCache& cache, const FleetSurvey& survey,
              const std::set<std::string>& stopping_nodes, const proto::VolumeRecord& volume)
      : cache_(cache), survey_(survey), stopping_nodes_(stopping_nodes), volume_(volume) {}

  // Returns an empty string if nothing blocks the stop.
  std::string describe_blocker() const {
    bool loses_copy = false;
    for (const proto::Fragment& fragment : volume_.fragments()) {
      for (const Copies* copies : {&fragment.copies(), &fragment.tail().copies()}) {
        if (!has_stopping_copy(*copies)) {
          continue;
        }
        loses_copy = true;
        if (fragment.tail().is_copy_pending() ||
            std::ranges::none_of(*copies, std::bind_front(&LogAssessor::is_remaining_copy, this))) {
          return "its acknowledged writes would have no verified copy on a running host";
        }
      }
    }
    if (!loses_copy) {
      return {};
    }
    // Only the lease holder knows whether the remaining copies are complete and intact.
    const VolumeHealth health = assess_volume(cache_, survey_, volume_, Status());
    if (!health.has_holder_report || !volume_.refusal().empty()) {
      return fmt::format("its copies are not verified: {}", health.problem);
    }
    if (const std::uint64_t size_bytes = health.holder_report.single_copy_bytes(); size_bytes > 0) {
      return fmt::format("{} dirty bytes have one copy", size_bytes);
    }
    if (!health.holder_report.problem().empty()) {
      return health.holder_report.problem();
    }
    return lacks_next_mirror() ? fmt::format(
                                     "no host in another rack would be left to mirror the "
                                     "writes of its guest on {}",
                                     volume_.attachment().host())
                               : "";
  }

 private:
  bool has_stopping_copy(const Copies& copies) const {
    return std::ranges::any_of(
        copies, [this](const proto::Copy& copy) { return stopping_nodes_.contains(copy.host()); });
  }

  // Returns null unless the host's registered process has a working device and is not stopping.
  const proto::ShardRecord* find_remaining_shard(const std::string& host) const {
    const proto::NodeRecord* node = cache_.find_node(host);
    if (node == nullptr || stopping_nodes_.contains(host)) {
      return nullptr;
    }
    const proto::ShardRecord& shard = get_volume_shard(*node, volume_);
    const auto report = survey_.find({host, get_shard_index(*node, volume_)});
    const bool is_remaining = report != survey_.end() && report->second.is_ok() &&
                              report->second->device_error().empty() &&
                              report->second->incarnation() == shard.incarnation() &&
                              node->stopping_incarnation() != shard.incarnation();
    return is_remaining ? &shard : nullptr;
  }

  bool is_remaining_copy(const proto::Copy& copy) const {
    const proto::ShardRecord* shard = find_remaining_shard(copy.host());
    return shard != nullptr && shard->incarnation() == copy.incarnation();
  }

  bool lacks_next_mirror() const {
    const std::string& owner = volume_.attachment().host();
    const proto::Fragment* open = find_open_fragment(volume_);
    if (open == nullptr || stopping_nodes_.contains(owner) || !has_stopping_copy(open->copies())) {
      return false;
    }
    return std::ranges::none_of(list_mirror_candidates(cache_, volume_), [this](const auto& host) {
      return find_remaining_shard(host) != nullptr && !cache_.find_node(host)->is_draining();
    });
  }

  MetadataCache& cache_;
  const FleetSurvey& survey_;
  const std::set<std::string>& stopping_nodes_;
  const proto::VolumeRecord& volume_;
};

}  // namespace

Future<Result<std::vector<std::string>>> list_log_stop_blockers(
    ManagerContext& context, const std::set<std::string>& stopping_nodes) {
  MetadataCache& cache = context.cache;
  const std::map<std::uint64_t, std::uint64_t> epochs = list_volume_epochs(cache, stopping_nodes);
  std::set<ShardId> shards;
  for (const auto& [volume_id, epoch] : epochs) {
    const proto::VolumeRecord& volume = *cache.find_volume(volume_id);
    shards.merge(list_volume_shards(cache, volume));
    for (const std::string& host : list_mirror_candidates(cache, volume)) {
      shards.insert({host, get_shard_index(*cache.find_node(host), volume)});
    }
  }
  const FleetSurvey survey = co_await survey_shards(context, std::move(shards), 0);
  const Status status = co_await cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  std::vector<std::string> blockers;
  for (const auto& [volume_id, epoch] : list_volume_epochs(cache, stopping_nodes)) {
    const proto::VolumeRecord& volume = *cache.find_volume(volume_id);
    if (const auto known = epochs.find(volume_id);
        known == epochs.end() || known->second != epoch) {
      co_return make_error(ErrorCode::kConflict, "volume {} has changed during the check",
                           volume.name());
    }
    if (const std::string blocker =
            LogAssessor(cache, survey, stopping_nodes, volume).describe_blocker();
        !blocker.empty()) {
      blockers.push_back(fmt::format("volume {}: {}", volume.name(), blocker));
    }
  }
  co_return std::move(blockers);
}

}  // namespace twinblk
