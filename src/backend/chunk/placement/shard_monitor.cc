#include "backend/chunk/placement/shard_monitor.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>
#include <utility>

#include "backend/chunk/placement/placement_map.h"
#include "base/probe.h"
#include "rpc/rpc_client.h"

namespace twinblk::placement {
namespace {

// One failure may come from a pause of the manager itself.
constexpr int kMinFailedPollCount = 2;
// A suspension lasts at least eviction_delay * 2^(suspension_count - 1).
constexpr std::uint32_t kMaxSuspensionCount = 5;
// In multiples of eviction_delay.
constexpr int kSuspensionResetFactor = 30;
constexpr std::uint64_t kBacklogDelayUs = 250'000;
constexpr std::uint64_t kAcceptableOperationTimeUs = 2000;
constexpr std::uint64_t kSlowOperationFactor = 4;
constexpr float kSlowFloorDivisor = 2;
// Slowness counts only while at most this many nodes, or this share of them, have shown it within
// kSlowWindowFactor * eviction_delay. Beyond that the cause is common, such as a wave of new
// connections, and the map changes and catch-up of suspensions would prolong it.
constexpr std::size_t kMinSlowNodeLimit = 8;
constexpr std::size_t kSlowNodeDivisor = 16;
constexpr int kSlowWindowFactor = 10;
// A blocked host reports every 250 ms, and a report times out after a second.
constexpr Duration kMaxReportGap = std::chrono::milliseconds(1500);
constexpr int kMaxRelayCount = 16;  // The shards relay the same polls.

std::vector<ShardObservation> list_shards(const proto::PlacementMap& map,
                                          const std::vector<proto::NodeRecord>& nodes) {
  std::vector<ShardObservation> shards;
  std::map<std::pair<std::string, std::uint32_t>, std::size_t> positions;
  for (const proto::PlacementShard& shard : map.shards()) {
    positions[{shard.node_name(), shard.shard_index()}] = shards.size();
    shards.push_back({shard.node_name(), shard.shard_index(), shard.rack(), shard.address()});
  }
  for (const proto::NodeRecord& node : nodes) {
    for (std::uint32_t index = 0; std::cmp_less(index, node.shards_size()); ++index) {
      const std::string& address = node.shards(static_cast<int>(index)).address();
      if (address.empty()) {
        continue;
      }
      const auto [entry, is_new] = positions.try_emplace({node.name(), index}, shards.size());
      ShardObservation& shard = is_new ? shards.emplace_back() : shards[entry->second];
      shard = {node.name(), index, node.rack(), address};
    }
    for (auto entry = positions.lower_bound({node.name(), 0});
         entry != positions.end() && entry->first.first == node.name(); ++entry) {
      shards[entry->second].is_leaving = node.is_draining() || node.is_removed();
      shards[entry->second].is_removed = node.is_removed();
    }
  }
  return shards;
}

bool has_replicas(const proto::PlacementMap& map, std::uint32_t shard_id) {
  return std::ranges::any_of(
      map.groups(), [&](const proto::PlacementGroup& group) { return is_holder(group, shard_id); });
}

void record_response(ShardObservation& shard, Result<Message<proto::ShardStatus>> response) {
  if (!response.is_ok()) {
    shard.error = response.get_status().get_message();
    shard.has_timed_out = response.get_status().get_code() == ErrorCode::kTimeout;
  } else if (response->body.shard_index() != shard.shard_index) {
    shard.error = fmt::format("address={} belongs to shard_index={}", shard.address,
                              response->body.shard_index());
  } else if (!response->body.device_error().empty()) {
    shard.error = fmt::format("device failed: {}", response->body.device_error());
  } else {
    shard.status = std::move(response->body);
  }
}

std::uint64_t get_median_operation_time_us(const std::vector<ShardObservation>& observations) {
  std::vector<std::uint64_t> times_us;
  for (const ShardObservation& observation : observations) {
    if (observation.status && observation.status->operation_time_us() > 0) {
      times_us.push_back(observation.status->operation_time_us());
    }
  }
  std::ranges::sort(times_us);
  return times_us.empty() ? 0 : times_us[(times_us.size() - 1) / 2];
}

bool has_normal_speed(const proto::ShardStatus& status, std::uint64_t typical_time_us) {
  return status.operation_time_us() <=
         std::max(kAcceptableOperationTimeUs, kSlowOperationFactor * typical_time_us);
}

// The limit is lenient, because an idle shard measures single synced writes.
bool has_recovered_speed(const proto::ShardStatus& status, std::uint64_t typical_time_us) {
  return std::chrono::microseconds(status.operation_time_us()) <= kMaxReadmissionOperationTime ||
         has_normal_speed(status, typical_time_us);
}

// The rate controller keeps a slow device's queue short by slowing every volume, so no host
// notices.
bool is_limiting_floors(const proto::ShardStatus& status, std::uint64_t typical_time_us) {
  return status.floor_divisor() > kSlowFloorDivisor && !has_normal_speed(status, typical_time_us);
}

// Under overload the whole backlog collects at the busiest shard. Evicting it would only add work.
bool is_busy_at_normal_speed(const proto::ShardStatus& status, std::uint64_t typical_time_us) {
  return status.queue_delay_us() >= kBacklogDelayUs && has_normal_speed(status, typical_time_us);
}

bool is_busy_and_slow(const proto::ShardStatus& status, std::uint64_t typical_time_us) {
  return status.queue_delay_us() >= kBacklogDelayUs && !has_normal_speed(status, typical_time_us);
}

void add_new_shards(proto::PlacementMap& map, std::vector<ShardObservation>& observations) {
  const auto unusable =
      std::ranges::remove_if(observations.begin() + map.shards_size(), observations.end(),
                             [](const ShardObservation& shard) { return !shard.status; });
  observations.erase(unusable.begin(), unusable.end());
  observations.resize(std::min<std::size_t>(observations.size(), kMaxShardCount));
  for (auto id = static_cast<std::uint32_t>(map.shards_size()); id < observations.size(); ++id) {
    proto::PlacementShard& shard = *map.add_shards();
    shard.set_id(id);
    shard.set_node_name(observations[id].node_name);
    shard.set_shard_index(observations[id].shard_index);
    shard.set_needs_inventory(observations[id].status->record_count() > 0);
  }
}

}  // namespace

Future<std::vector<ShardObservation>> poll_shards(
    RpcClient& rpc_client, const proto::PlacementMap& map, std::vector<proto::NodeRecord> nodes,
    Duration timeout, std::function<Future<>(std::uint32_t)> wait_for_abandonment,
    proto::GetShardStatusRequest request) {
  std::vector<ShardObservation> shards = list_shards(map, nodes);
  request.set_map_version(map.version());
  std::vector<Future<Result<Message<proto::ShardStatus>>>> responses;
  responses.reserve(shards.size());
  for (int id = 0; std::cmp_less(id, shards.size()); ++id) {
    const ShardObservation& shard = shards[static_cast<std::size_t>(id)];
    // A node that is gone for good would make every poll last until its timeout.
    if (shard.is_removed && id < map.shards_size() && map.shards(id).is_suspended() &&
        !has_replicas(map, static_cast<std::uint32_t>(id))) {
      responses.push_back(Future<Result<Message<proto::ShardStatus>>>::make_ready(
          make_error(ErrorCode::kUnavailable, "the node was removed")));
    } else {
      responses.push_back(rpc_client.call<proto::ShardStatus>({shard.node_name, shard.address},
                                                              request, {.timeout = timeout}));
    }
  }
  for (std::size_t index = 0; index < shards.size(); ++index) {
    Future<> abandonment;
    if (wait_for_abandonment && !responses[index].is_ready()) {
      abandonment = wait_for_abandonment(static_cast<std::uint32_t>(index));
    }
    co_await wait_for_any(responses[index], abandonment);
    record_response(
        shards[index],
        responses[index].is_ready()
            ? responses[index].take_value()
            : make_error(ErrorCode::kTimeout, "it answers neither a poll nor a host's write"));
  }
  co_return shards;
}

proto::PollSummary summarize_poll(std::span<const ShardObservation> observations) {
  proto::PollSummary summary;
  summary.set_shard_count(static_cast<std::uint32_t>(observations.size()));
  for (std::uint32_t id = 0; id < observations.size(); ++id) {
    if (!observations[id].status) {
      summary.add_failed_shard_ids(id);
    }
  }
  return summary;
}

void ShardMonitor::record_slow_report(std::uint32_t shard_id, const std::string& reporter,
                                      TimePoint now) {
  if (shard_id >= histories_.size() || now < histories_[shard_id].min_report_time) {
    return;
  }
  histories_[shard_id].is_reported_slow = true;
  std::optional<ReportSeries>& reports = histories_[shard_id].reports;
  if (!reports || now - reports->last_time > kMaxReportGap) {
    reports = ReportSeries{.first_reporter = reporter, .first_time = now};
  }
  reports->last_time = now;
  reports->is_confirmed |= reporter != reports->first_reporter ||
                           now - reports->first_time >= options_.eviction_delay / 2;
}

bool ShardMonitor::is_silent_and_slow(std::uint32_t shard_id) const {
  return shard_id < histories_.size() && histories_[shard_id].failed_poll_count == 1 &&
         histories_[shard_id].is_reported_slow;
}

void ShardMonitor::update_shards(proto::PlacementMap& map,
                                 std::vector<ShardObservation>& observations, TimePoint now) {
  add_new_shards(map, observations);
  histories_.resize(observations.size());
  const std::uint64_t typical_time_us = get_median_operation_time_us(observations);
  const bool are_outliers = record_slow_shards(map, observations, typical_time_us, now);
  std::vector<bool> has_new_session(observations.size());
  std::vector<bool> has_returned(observations.size());
  for (proto::PlacementShard& shard : *map.mutable_shards()) {
    ShardObservation& observation = observations[shard.id()];
    const std::string previous_encoding = shard.SerializeAsString();
    const bool was_suspended = shard.is_suspended();
    shard.set_is_removed(observation.is_removed);
    if (observation.status) {
      shard.set_rack(observation.rack);
      shard.set_address(observation.address);
      if (shard.session_id() != observation.status->session_id()) {
        has_new_session[shard.id()] = true;
        const bool is_restart = shard.session_id() != 0;
        shard.set_session_id(observation.status->session_id());
        shard.set_is_suspended(false);
        shard.set_suspension_count(0);
        History& history = histories_[shard.id()];
        history.slow_time.reset();
        history.limiting_start_time.reset();
        history.reports.reset();
        history.is_confirmed_slow = false;
        history.min_report_time = is_restart ? now + options_.eviction_delay / 2 : now;
      }
    }
    // Only load shows whether a device has recovered, so a readmitted shard's own status suffices.
    const bool has_relapsed = shard.suspension_count() > 0 && observation.status &&
                              is_busy_and_slow(*observation.status, typical_time_us);
    update_suspension(shard, observation,
                      are_outliers && (histories_[shard.id()].is_confirmed_slow || has_relapsed),
                      typical_time_us, now);
    has_returned[shard.id()] =
        has_new_session[shard.id()] || (was_suspended && !shard.is_suspended());
    if (shard.SerializeAsString() != previous_encoding) {
      shard.set_version(map.version());
    }
  }
  // The shard may have lost a write that it acknowledged and that is still on its way to the other
  // replicas. A new version makes them refuse it, so the host repeats it on all of them.
  for (proto::PlacementGroup& group : *map.mutable_groups()) {
    const auto is_new = [&](std::uint32_t shard_id) -> bool { return has_new_session[shard_id]; };
    if (std::ranges::any_of(group.replicas(), is_new, &proto::Replica::shard_id) ||
        std::ranges::any_of(group.retained_shard_ids(),
                            [&](std::uint32_t id) -> bool { return has_returned[id]; })) {
      group.set_version(map.version());
    }
  }
}

// A relayed age lacks the delay of the manager's request, so the newest time is slightly too late.
void ShardMonitor::record_other_polls(std::span<const ShardObservation> observations,
                                      TimePoint poll_time) {
  int relay_count = 0;
  for (const ShardObservation& relay : observations) {
    if (!relay.status || relay.status->other_polls().empty() || ++relay_count > kMaxRelayCount) {
      continue;
    }
    for (const proto::PollSummary& poll : relay.status->other_polls()) {
      const std::set<std::uint32_t> failed_ids(poll.failed_shard_ids().begin(),
                                               poll.failed_shard_ids().end());
      const TimePoint time =
          poll_time - std::chrono::milliseconds(std::min(poll.age_ms(), kMaxPollAgeMs));
      for (std::uint32_t id = 0; id < std::min<std::size_t>(poll.shard_count(), histories_.size());
           ++id) {
        if (!failed_ids.contains(id)) {
          histories_[id].other_contact_time = std::max(histories_[id].other_contact_time, time);
        }
      }
    }
  }
}

void ShardMonitor::assess_slowness(History& history,
                                   const std::optional<proto::ShardStatus>& status,
                                   std::uint64_t typical_time_us, TimePoint now) const {
  // Hosts report the writes that waited for a silent shard until it has completed them.
  if (status && history.failed_poll_count > 0 && history.suspension && history.suspension->first) {
    history.is_reported_slow = false;
    history.reports.reset();
    history.min_report_time = now + options_.eviction_delay / 2;
  }
  const bool is_reported = std::exchange(history.is_reported_slow, false) &&
                           !(status && is_busy_at_normal_speed(*status, typical_time_us));
  // A pause of the process inflates the operation time of the next few commit rounds.
  const bool is_limiting = status && is_limiting_floors(*status, typical_time_us);
  history.limiting_start_time =
      is_limiting ? std::optional(history.limiting_start_time.value_or(now)) : std::nullopt;
  if (is_reported || is_limiting) {
    history.slow_time = now;
  }
  // The manager or the shard itself is then the second observer.
  const bool has_failed_poll_or_slow_device =
      !status || !has_normal_speed(*status, typical_time_us);
  const bool is_report_confirmed = history.reports && history.reports->is_confirmed;
  history.is_confirmed_slow =
      (is_reported && (has_failed_poll_or_slow_device || is_report_confirmed)) ||
      (is_limiting && now - *history.limiting_start_time >= options_.eviction_delay);
}

bool ShardMonitor::record_slow_shards(const proto::PlacementMap& map,
                                      const std::vector<ShardObservation>& observations,
                                      std::uint64_t typical_time_us, TimePoint now) {
  std::set<std::string_view> slow_nodes;
  std::size_t node_count = 0;
  for (const proto::PlacementShard& shard : map.shards()) {
    History& history = histories_[shard.id()];
    assess_slowness(history, observations[shard.id()].status, typical_time_us, now);
    if (history.slow_time &&
        now - *history.slow_time < kSlowWindowFactor * options_.eviction_delay) {
      slow_nodes.insert(shard.node_name());
    }
    node_count += shard.shard_index() == 0 ? 1U : 0U;
  }
  return slow_nodes.size() <= std::max(kMinSlowNodeLimit, node_count / kSlowNodeDivisor);
}

void ShardMonitor::update_suspension(proto::PlacementShard& shard, ShardObservation& observation,
                                     bool is_slow, std::uint64_t typical_operation_time_us,
                                     TimePoint now) {
  History& history = histories_[shard.id()];
  // The count shows a readmission and a new suspension that other managers made between two polls.
  const std::pair suspension(shard.is_suspended(), shard.suspension_count());
  if (std::exchange(history.suspension, suspension) != suspension) {
    history.transition_time = now;
  }
  if (observation.status) {
    history.failed_poll_count = 0;
  } else {
    history.first_failure_time = history.failed_poll_count == 0 ? now : history.first_failure_time;
    history.failed_poll_count = std::min(history.failed_poll_count + 1, kMinFailedPollCount);
  }
  const bool answers_other_manager =
      history.other_contact_time >
      std::max(history.first_failure_time, now - 2 * options_.eviction_delay);
  // A refused connection or a failed device is no transient delay, so there is nothing to wait for.
  const bool is_down =
      history.failed_poll_count >= kMinFailedPollCount && !answers_other_manager &&
      (!observation.has_timed_out || now - history.first_failure_time >= options_.eviction_delay);
  const auto& status = observation.status;
  const Duration state_duration = now - history.transition_time;

  if (shard.is_suspended()) {
    const std::uint32_t count = std::clamp(shard.suspension_count(), 1U, kMaxSuspensionCount);
    observation.is_overdue =
        state_duration >= options_.replacement_delay || count == kMaxSuspensionCount;
    if (status && has_recovered_speed(*status, typical_operation_time_us) &&
        !is_busy_and_slow(*status, typical_operation_time_us) &&
        state_duration >= options_.eviction_delay * (1 << (count - 1))) {
      shard.set_is_suspended(false);
    }
  } else if (is_down || is_slow) {
    if (!is_down) {
      COUNT_PROBE("placement.slow_shard_suspended");
    }
    spdlog::warn("suspending storage node={} shard={}: {}", shard.node_name(), shard.shard_index(),
                 observation.status ? "it is slow" : observation.error);
    shard.set_is_suspended(true);
    shard.set_suspension_count(std::min(shard.suspension_count() + 1, kMaxSuspensionCount));
  } else if (state_duration >= kSuspensionResetFactor * options_.eviction_delay) {
    shard.set_suspension_count(0);
  }
}

}  // namespace twinblk::placement
