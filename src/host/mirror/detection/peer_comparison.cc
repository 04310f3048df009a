#include "host/mirror/detection/peer_comparison.h"

#include <algorithm>

#include "base/probe.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Duration kRoundDuration = 1s;
constexpr int kMaxRoundCount = 3;
// Small probes find lost packets and stalls, and large ones a low bandwidth.
constexpr Duration kProbePause = 2ms;
constexpr int kLargeProbeInterval = 10;
constexpr std::size_t kLargeProbeBytes = 16 * kKiB;
constexpr std::size_t kBurstProbeBytes = 512 * kKiB;

// A link is slow if probes with at least this round trip take a quarter of the time. Below a tenth,
// further rounds are not worth their probes.
constexpr Duration kLateRoundTrip = 8ms;
constexpr int kLateDurationDivisor = 4;
constexpr int kNegligibleDurationDivisor = 10;
// One pause is no slowness, so a probe counts only up to a limit, and several must be late.
constexpr Duration kMaxLateDuration = 400ms;
constexpr int kMinLateProbeCount = 4;
constexpr Duration kSlowDeviceLatency = 25ms;
// A backlogged log has up to 4 MiB in flight, so this is the latency of a device of 56 MB/s.
constexpr Duration kSlowBackloggedLatency = 75ms;
// The batches in flight can complete together, and reads can double the time to the next ones.
constexpr int kBacklogLatencyFactor = 4;
constexpr std::uint32_t kMinOvertakenWriteCount = 3;
constexpr int kFasterFactor = 4;
constexpr int kConclusiveFactor = 16;
// Without a faster partner, only a delay of at least this is reported.
constexpr Duration kMinReportedDelay = 20ms;

std::int64_t count_milliseconds(Duration duration) { return duration / 1ms; }

bool is_short_of_cpu(const PeerMeasurement& peer) {
  return peer.peak_scheduling_delay >= 2 * kLateRoundTrip;
}

// A slow device causes a backlog now and then, and no queue lets a write end long after later ones.
bool has_device_queue(const PeerMeasurement& peer) {
  return 2 * peer.backlog_probe_count >= peer.probe_count &&
         peer.overtaken_write_count < kMinOvertakenWriteCount;
}

// A device whose latency varies has a backlog for about half of the time.
bool has_standing_queue(const PeerMeasurement& peer) {
  return has_device_queue(peer) && 5 * peer.backlog_probe_count >= 4 * peer.probe_count;
}

// Moving the local copy doubles the load of the link, so a busy local device has a higher limit.
bool has_slow_device(const PeerMeasurement& peer) {
  const Duration limit =
      peer.is_local && has_device_queue(peer) ? kSlowBackloggedLatency : kSlowDeviceLatency;
  // A write's completion waits for the CPU too.
  return peer.compute_device_latency() >= limit + peer.peak_scheduling_delay;
}

std::string describe_slow_resource(const PeerMeasurement& suspect) {
  if (has_slow_device(suspect) && suspect.compute_device_latency() > suspect.compute_link_delay()) {
    return fmt::format("the cache device of {} is slow: write_latency_ms={}", suspect.host,
                       count_milliseconds(suspect.compute_device_latency()));
  }
  if (is_short_of_cpu(suspect) &&
      4 * suspect.peak_scheduling_delay >= suspect.compute_link_delay()) {
    return fmt::format("{} is short of CPU time: scheduling_delay_ms={}", suspect.host,
                       count_milliseconds(suspect.peak_scheduling_delay));
  }
  return fmt::format("the link to {} is slow, full or lossy: round_trip_ms={}", suspect.host,
                     count_milliseconds(suspect.compute_link_delay()));
}

// Names only what the probes show. Slow links to all partners have this host in common.
std::optional<Slowness> describe_shared_slowness(const Comparison& comparison,
                                                 const std::string& local_host) {
  const PeerMeasurement& suspect = comparison.suspect;
  if (has_slow_device(suspect)) {
    return Slowness{.description = describe_slow_resource(suspect) + ", and no partner is faster"};
  }
  if (suspect.compute_link_delay() < kMinReportedDelay) {
    return std::nullopt;
  }
  std::vector<std::string> hosts{suspect.host};
  for (const PeerMeasurement& candidate : comparison.candidates) {
    if (!candidate.has_failed && candidate.has_slow_link()) {
      hosts.push_back(candidate.host);
    }
  }
  return Slowness{.description = fmt::format(
                      "the round trips from {0} to {1} are slow: round_trip_ms={2}; check the link "
                      "and the CPU time of {0}{3}",
                      local_host, fmt::join(hosts, " and "),
                      count_milliseconds(suspect.compute_link_delay()),
                      hosts.size() == 1 ? " and " + suspect.host : "")};
}

Future<> measure_peer(PeerContext& context, RpcClient& client, Peer& peer, std::size_t large_bytes,
                      PeerMeasurement& measurement) {
  EventLoop& loop = context.loop;
  const TimePoint start_time = loop.get_time();
  const TimePoint end_time = start_time + kRoundDuration;
  CallOptions options{.timeout = kRoundDuration, .channel = Channel::kSmallWrites};
  // The handshake is no sample.
  const bool is_connected = co_await exchange_heartbeat(context, client, peer, options, 0);
  measurement.has_failed |= !is_connected;
  while (is_connected && loop.get_time() < end_time) {
    const TimePoint send_time = loop.get_time();
    const bool is_large = measurement.probe_count % kLargeProbeInterval == 0;
    const std::size_t payload_bytes = is_large ? large_bytes : 0;
    options.timeout = end_time - send_time + kLateRoundTrip;
    const bool is_answered =
        co_await exchange_heartbeat(context, client, peer, options, payload_bytes);
    const TimePoint now = loop.get_time();
    measurement.has_failed |= !is_answered && now < end_time;
    measurement.record_probe(now - send_time, peer.state, now);
    co_await loop.sleep_for(kProbePause);
  }
  measurement.total_duration += loop.get_time() - start_time;
}

PeerMeasurement create_measurement(const Peer& peer) {
  return {.host = peer.endpoint.name, .is_local = peer.is_local};
}

}  // namespace

void PeerMeasurement::record_probe(Duration round_trip, const PeerState& state, TimePoint now) {
  ++probe_count;
  if (round_trip >= kLateRoundTrip) {
    late_duration += std::min(round_trip, kMaxLateDuration);
    ++late_probe_count;
  }
  squared_round_trip_sum_s += Seconds(round_trip).count() * Seconds(round_trip).count();
  // A ping has no report, and a former mirror's last one may be of a slowness that has ended.
  if (now > state.get_report_time() + kRoundDuration) {
    return;
  }
  write_latency_sum += state.get_write_latency();
  peak_scheduling_delay = std::max(peak_scheduling_delay, state.get_scheduling_delay());
  const TimePoint backlog_end_time =
      state.get_backlog_time() + kBacklogLatencyFactor * state.get_write_latency();
  backlog_probe_count += now < backlog_end_time ? 1 : 0;
  if (const std::optional<std::uint32_t> count = state.find_overtaken_write_count()) {
    first_overtaken_write_count = first_overtaken_write_count.value_or(*count);
    overtaken_write_count = *count - *first_overtaken_write_count;
  }
}

Duration PeerMeasurement::compute_link_delay() const {
  return std::chrono::duration_cast<Duration>(
      Seconds(squared_round_trip_sum_s / Seconds(std::max(total_duration, kProbePause)).count()));
}

Duration PeerMeasurement::compute_device_latency() const {
  return write_latency_sum / std::max(probe_count, 1);
}

bool PeerMeasurement::has_slow_link() const {
  return probe_count > 0 && kLateDurationDivisor * late_duration >= total_duration;
}

ComparisonVerdict judge_comparison(const Comparison& comparison, const std::string& local_host) {
  const PeerMeasurement& suspect = comparison.suspect;
  // Errors and silence have their own rules.
  if (suspect.has_failed) {
    return {};
  }
  if (!has_slow_device(suspect) &&
      (!suspect.has_slow_link() || suspect.late_probe_count < kMinLateProbeCount)) {
    return {.is_conclusive =
                kNegligibleDurationDivisor * suspect.late_duration < suspect.total_duration};
  }
  const Duration delay = suspect.compute_link_delay() + suspect.compute_device_latency();
  Slowness slowness;
  bool is_far_slower = false;
  for (const PeerMeasurement& candidate : comparison.candidates) {
    const Duration candidate_delay =
        candidate.compute_link_delay() + std::max(candidate.compute_device_latency(),
                                                  comparison.other_copy.compute_device_latency());
    if (!candidate.has_failed && kFasterFactor * candidate_delay <= delay) {
      slowness.faster_hosts.insert(candidate.host);
      is_far_slower |= kConclusiveFactor * candidate_delay <= delay;
    }
  }
  if (slowness.faster_hosts.empty()) {
    return {describe_shared_slowness(comparison, local_host), /*is_conclusive=*/false};
  }
  slowness.description =
      fmt::format("{}, at least {} times the delay of {}", describe_slow_resource(suspect),
                  kFasterFactor, fmt::join(slowness.faster_hosts, " and "));
  const bool is_loaded =
      is_short_of_cpu(suspect) || (has_slow_device(suspect) && has_standing_queue(suspect));
  return {std::move(slowness), is_far_slower && !is_loaded};
}

Future<std::optional<Slowness>> compare_peers(PeerContext& context, Peer& suspect, Peer& other_copy,
                                              std::vector<Peer*> candidates) {
  COUNT_PROBE("mirror.peers_compared");
  RpcClient client(context.loop, context.rpc_client.get_network());
  Comparison empty_comparison{create_measurement(suspect), create_measurement(other_copy), {}};
  for (const Peer* candidate : candidates) {
    empty_comparison.candidates.push_back(create_measurement(*candidate));
  }
  Comparison comparison = empty_comparison;
  std::size_t large_bytes = kLargeProbeBytes;
  for (int round_count = 1;; ++round_count) {
    const TimePoint start_time = context.loop.get_time();
    std::vector<Future<>> probes;
    probes.push_back(measure_peer(context, client, suspect, large_bytes, comparison.suspect));
    probes.push_back(
        measure_peer(context, client, other_copy, kLargeProbeBytes, comparison.other_copy));
    for (std::size_t index = 0; index < candidates.size(); ++index) {
      probes.push_back(measure_peer(context, client, *candidates[index], large_bytes,
                                    comparison.candidates[index]));
    }
    for (Future<>& probe : probes) {
      co_await probe;
    }
    // A link that drops what exceeds a rate has no queue, so only bursts like the records show it.
    // The timely probes also show that the links have room for those.
    if (round_count == 1 && large_bytes == kLargeProbeBytes && !comparison.suspect.has_failed &&
        !comparison.suspect.has_slow_link() && !has_slow_device(comparison.suspect) &&
        suspect.state.get_long_gap_time() >= start_time) {
      COUNT_PROBE("mirror.peers_compared_with_bursts");
      large_bytes = kBurstProbeBytes;
      comparison = empty_comparison;
      round_count = 0;
      continue;
    }
    ComparisonVerdict verdict = judge_comparison(comparison, context.local_host);
    if (verdict.is_conclusive || round_count == kMaxRoundCount) {
      co_return std::move(verdict.slowness);
    }
  }
}

}  // namespace twinblk
