#include "manager/status/busiest_volumes.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "manager/status/fleet_survey.h"
#include "manager/status/manager_visibility.h"
#include "manager/volumes/volume_catalog.h"

namespace twinblk {
namespace {

using Request = admin::v1::ListBusiestVolumesRequest;

constexpr std::size_t kMaxVolumeCount = 1000;

struct Candidate {
  std::uint64_t sort_key = 0;
  const proto::VolumeRecord* record = nullptr;
  const proto::VolumeReport* report = nullptr;
};

std::uint64_t get_sort_key(Request::Order order, const proto::VolumeReport& report) {
  const admin::v1::VolumeActivity& activity = report.activity();
  if (order == Request::LATENCY) {
    return std::max(
        {activity.read_p99_us(), activity.write_p99_us(), activity.oldest_request_age_ms() * 1000});
  }
  return order == Request::DIRTY ? report.dirty_bytes() : report.delivered_iops();
}

std::set<ShardId> list_host_shards(const MetadataCache& cache, const std::string& selected_host) {
  std::set<ShardId> shards;
  for (const auto& [name, node] : cache.get_nodes()) {
    if (node.role() == proto::NODE_ROLE_HOST && !node.is_removed() &&
        (selected_host.empty() || name == selected_host)) {
      for (int index = 0; index < node.shards_size(); ++index) {
        shards.insert({name, static_cast<std::uint32_t>(index)});
      }
    }
  }
  return shards;
}

}  // namespace

Future<Result<admin::v1::ListBusiestVolumesResponse>> find_busiest_volumes(ManagerContext& context,
                                                                           Request request) {
  const Status status = co_await context.cache.wait_until_loaded();
  const MetadataCache& cache = context.cache;
  if (!cache.is_loaded()) {
    co_return status;
  }
  std::set<ShardId> shards = list_host_shards(cache, request.host());
  if (shards.empty() && !request.host().empty()) {
    co_return make_error(ErrorCode::kNotFound, "no host is named {}; `twinblk status` lists them",
                         request.host());
  }
  const FleetSurvey survey = co_await survey_shards(context, std::move(shards), 0);
  Future<Status> visibility_check = verify_visibility(context, {}, list_silent_shards(survey));
  const Status visibility = co_await visibility_check;

  admin::v1::ListBusiestVolumesResponse response;
  response.set_has_partial_view(!visibility.is_ok());
  std::set<std::string> silent_hosts;
  std::vector<Candidate> candidates;
  for (const auto& [shard, host_report] : survey) {
    if (!host_report.is_ok()) {
      silent_hosts.insert(shard.node_name);
      continue;
    }
    for (const proto::VolumeReport& report : host_report->volumes()) {
      const proto::VolumeRecord* record = cache.find_volume(report.volume_id());
      if (record != nullptr && record->lease().host() == shard.node_name) {
        candidates.push_back({get_sort_key(request.order(), report), record, &report});
        response.set_delivered_iops(response.delivered_iops() + report.delivered_iops());
        response.set_paid_iops(response.paid_iops() + record->paid_iops());
        response.set_dirty_bytes(response.dirty_bytes() + report.dirty_bytes());
      }
    }
  }
  response.set_volume_count(candidates.size());
  response.mutable_silent_hosts()->Assign(silent_hosts.begin(), silent_hosts.end());

  const std::size_t row_count = std::min(
      {candidates.size(), kMaxVolumeCount, request.limit() != 0 ? request.limit() : SIZE_MAX});
  const auto end = candidates.begin() + static_cast<std::ptrdiff_t>(row_count);
  std::partial_sort(candidates.begin(), end, candidates.end(),
                    [](const Candidate& left, const Candidate& right) {
                      return std::tie(right.sort_key, left.record->name()) <
                             std::tie(left.sort_key, right.record->name());
                    });
  for (const Candidate& candidate : std::span(candidates.begin(), end)) {
    const VolumeHealth health{.problem = candidate.report->problem(),
                              .is_refused = !candidate.record->refusal().empty(),
                              .has_holder_report = true,
                              .holder_report = *candidate.report};
    *response.add_volumes() = describe_volume(proto::NameRecord(), *candidate.record, health);
  }
  co_return std::move(response);
}

}  // namespace twinblk
