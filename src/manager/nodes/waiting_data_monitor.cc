#include "manager/nodes/waiting_data_monitor.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <utility>

#include "manager/snapshots/snapshot_records.h"
#include "manager/status/fleet_survey.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

constexpr Duration kMinSurveyInterval = std::chrono::milliseconds(200);
// A larger cluster fills more slowly.
constexpr Duration kSurveyDelayPerShard = std::chrono::milliseconds(20);

// A host cannot withhold more space than its volume and each undestaged snapshot can have.
std::uint64_t limit_dirty_bytes(const ManagerContext& context, const proto::VolumeRecord& record,
                                std::uint64_t dirty_bytes) {
  std::uint64_t max_bytes = record.size_bytes();
  if (dirty_bytes > max_bytes) {
    for (const auto& snapshot :
         list_cached_records<proto::SnapshotRecord>(context, make_snapshot_key(record.id(), ""))) {
      max_bytes += snapshot.sequence() > record.trim_sequence() ? record.size_bytes() : 0;
    }
  }
  return std::min(dirty_bytes, max_bytes);
}

}  // namespace

std::optional<std::uint64_t> WaitingDataMonitor::estimate_waiting_bytes(bool is_space_scarce) {
  // The reports are kept, since a host may be down when the space is next scarce.
  if (!is_space_scarce) {
    return 0;
  }
  if (!survey_.is_pending()) {
    survey_ = survey_hosts();
  }
  // What a volume destages before the next survey needs no reserve.
  std::uint64_t waiting_bytes = 0;
  for (const auto& [volume_id, volume] : volumes_) {
    waiting_bytes +=
        volume.dirty_bytes - std::min(volume.dirty_bytes, volume.recent_destaged_bytes);
  }
  return has_survey_result_ ? std::optional(waiting_bytes) : std::nullopt;
}

// A holder that is down or recovering reports nothing, but each copy of its log knows its size.
void WaitingDataMonitor::record_log_sizes(const std::string& host, const proto::HostReport& report,
                                          const std::set<std::uint64_t>& reported_ids) {
  for (const auto& [volume_id, log_bytes] : report.log_bytes()) {
    const proto::VolumeRecord* record = context_.cache.find_volume(volume_id);
    if (record != nullptr && !record->fragments().empty() && !reported_ids.contains(volume_id) &&
        list_volume_hosts(*record).contains(host)) {
      std::uint64_t& dirty_bytes = volumes_[volume_id].dirty_bytes;
      dirty_bytes = std::max(dirty_bytes, limit_dirty_bytes(context_, *record, log_bytes));
    }
  }
}

Future<> WaitingDataMonitor::survey_hosts() {
  std::set<ShardId> shards;
  for (const auto& [name, node] : context_.cache.get_nodes()) {
    const bool has_volumes = !context_.cache.get_host_volume_ids(name).empty();
    for (int index = 0; has_volumes && index < node.shards_size(); ++index) {
      shards.insert({name, static_cast<std::uint32_t>(index)});
    }
  }
  FleetSurvey survey = co_await survey_shards(context_, std::move(shards), /*volume_id=*/0);
  std::erase_if(volumes_, [this](const auto& entry) {
    const proto::VolumeRecord* record = context_.cache.find_volume(entry.first);
    return record == nullptr || record->fragments().empty();
  });
  for (auto& [volume_id, volume] : volumes_) {
    volume.recent_destaged_bytes = 0;
  }
  std::set<std::uint64_t> reported_ids;
  for (const auto& [shard, host_report] : survey) {
    for (int index = 0; host_report.is_ok() && index < host_report->volumes_size(); ++index) {
      const proto::VolumeReport& report = host_report->volumes(index);
      const proto::VolumeRecord* record = context_.cache.find_volume(report.volume_id());
      // A holder reports no dirty data until it has recovered the log.
      if (record != nullptr && record->lease().host() == shard.node_name &&
          (report.is_serving() || report.dirty_bytes() > 0)) {
        const auto [entry, is_new] = volumes_.try_emplace(report.volume_id());
        const std::uint64_t previous_bytes =
            is_new ? report.destaged_bytes()
                   : std::min(entry->second.destaged_bytes, report.destaged_bytes());
        entry->second = {limit_dirty_bytes(context_, *record, report.dirty_bytes()),
                         report.destaged_bytes(), report.destaged_bytes() - previous_bytes};
        reported_ids.insert(report.volume_id());
      }
    }
  }
  for (const auto& [shard, host_report] : survey) {
    if (host_report.is_ok()) {
      record_log_sizes(shard.node_name, *host_report, reported_ids);
    }
  }
  has_survey_result_ = true;
  const Duration delay = std::max(kMinSurveyInterval, kSurveyDelayPerShard * std::ssize(survey));
  survey.clear();
  co_await context_.loop.sleep_for(delay);
}

}  // namespace twinblk
