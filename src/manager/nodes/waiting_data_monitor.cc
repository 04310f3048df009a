#include "manager/nodes/waiting_data_monitor.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <utility>

#include "manager/status/fleet_survey.h"

namespace twinblk {
namespace {

constexpr Duration kMinSurveyInterval = std::chrono::milliseconds(200);
// A larger cluster fills more slowly.
constexpr Duration kSurveyDelayPerShard = std::chrono::milliseconds(20);

}  // namespace

std::uint64_t WaitingDataMonitor::estimate_waiting_bytes(bool is_space_scarce) {
  if (is_space_scarce && !survey_.is_pending()) {
    survey_ = survey_hosts();
  }
  // The reports are kept, since a host may be down when the space is next scarce.
  std::uint64_t waiting_bytes = 0;
  for (const auto& [volume_id, volume] : volumes_) {
    waiting_bytes += is_space_scarce && !volume.is_destaging ? volume.dirty_bytes : 0;
  }
  return waiting_bytes;
}

Future<> WaitingDataMonitor::survey_hosts() {
  std::set<ShardId> shards;
  for (const auto& [volume_id, volume] : context_.cache.get_volumes()) {
    if (!volume.fragments().empty()) {
      shards.merge(list_volume_shards(context_.cache, volume));
    }
  }
  FleetSurvey survey = co_await survey_shards(context_, std::move(shards), /*volume_id=*/0);
  std::erase_if(volumes_, [this](const auto& entry) {
    const proto::VolumeRecord* record = context_.cache.find_volume(entry.first);
    return record == nullptr || record->fragments().empty();
  });
  for (auto& [volume_id, volume] : volumes_) {
    volume.is_destaging = false;
  }
  for (const auto& [shard, host_report] : survey) {
    for (int index = 0; host_report.is_ok() && index < host_report->volumes_size(); ++index) {
      const proto::VolumeReport& report = host_report->volumes(index);
      const proto::VolumeRecord* record = context_.cache.find_volume(report.volume_id());
      if (record != nullptr && record->lease().host() == shard.node_name) {
        const auto [entry, is_new] = volumes_.try_emplace(report.volume_id());
        // A host cannot withhold more space than its volume has.
        entry->second = {std::min(report.dirty_bytes(), record->size_bytes()),
                         report.destaged_bytes(),
                         is_new || report.destaged_bytes() != entry->second.destaged_bytes};
      }
    }
  }
  const Duration delay = std::max(kMinSurveyInterval, kSurveyDelayPerShard * std::ssize(survey));
  survey.clear();
  co_await context_.loop.sleep_for(delay);
}

}  // namespace twinblk
