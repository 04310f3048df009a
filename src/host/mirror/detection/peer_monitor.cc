#include "host/mirror/detection/peer_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "host/mirror/detection/peer_comparison.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// A request or an acknowledgement that is younger than this makes a heartbeat unnecessary.
constexpr Duration kHeartbeatDelay = kPeerPollInterval * 3 / 4;
// For a peer that is already silent. It only has to show when the peer returns.
constexpr Duration kSilentHeartbeatInterval = 100ms;
constexpr CallOptions kHeartbeatOptions{.timeout = 4s};
constexpr std::size_t kMaxHeardPartnerCount = 5;

constexpr std::size_t kMaxCandidateCount = 2;
// The pause after a comparison doubles while comparisons follow each other. A short limit after
// those that replace nothing keeps the detection of a later fault quick.
constexpr Duration kMinComparisonPause = 1s;
constexpr Duration kMaxPauseWithoutReplacement = 4s;
constexpr Duration kMaxPauseAfterReplacement = 64s;
constexpr Duration kComparisonMemory = 10s;
constexpr Duration kAvoidanceDuration = 60s;
constexpr Duration kReplacementInterval = 200ms;

// The successes of concurrent calls.
class AnswerCounter {
 public:
  void add_call(Future<bool> call) {
    ++pending_count_;
    calls_.add_task(count_answer(std::move(call)));
  }

  // Completes when `min_count` calls have succeeded, or all have ended.
  Future<std::size_t> wait_for_answers(std::size_t min_count) {
    while (answer_count_ < min_count && pending_count_ > 0) {
      co_await changed_.wait();
    }
    co_return answer_count_;
  }

 private:
  Future<> count_answer(Future<bool> call) {
    const bool is_answered = co_await call;
    answer_count_ += is_answered ? 1 : 0;
    --pending_count_;
    changed_.notify_all();
  }

  std::size_t pending_count_ = 0;
  std::size_t answer_count_ = 0;
  Condition changed_;
  TaskSet calls_;
};

Future<bool> ping_manager(RpcClient& client, const Endpoint& manager, CallOptions options) {
  const proto::PingRequest request;
  const auto response = co_await client.call<proto::EmptyResponse>(manager, request, options);
  co_return response.is_ok();
}

}  // namespace

Peer& PeerMonitor::get_peer(const std::string& host, std::uint32_t shard_key) {
  const bool is_local = host == context_.local_host;
  const Endpoint without_address{host, {}};
  const Endpoint endpoint =
      is_local ? without_address
               : context_.directory.find_endpoint(host, shard_key).value_or(without_address);
  const auto [entry, is_new] = peers_.try_emplace(endpoint);
  if (is_new) {
    entry->second.endpoint = endpoint;
    entry->second.is_local = is_local;
  }
  return entry->second;
}

Future<> PeerMonitor::wait_for_poll() {
  if (!poll_timer_.is_pending()) {
    poll_timer_ = notify_at_poll_time();
  }
  return poll_due_.wait();
}

Future<> PeerMonitor::notify_at_poll_time() {
  co_await loop_.sleep_until(get_next_poll_time(loop_.get_time()));
  poll_due_.notify_all();
}

void PeerMonitor::poll_peer(Peer& peer, TimePoint start_time, std::uint32_t shard_key) {
  const TimePoint now = loop_.get_time();
  PeerState& state = peer.state;
  if (!peer.is_local) {
    state.record_wait(start_time, now);
  }
  const Duration interval = state.is_silent(now) ? kSilentHeartbeatInterval : kPeerPollInterval / 2;
  if (now >= std::max(start_time, state.get_acknowledgement_time()) + kHeartbeatDelay &&
      now >= peer.heartbeat_time + interval) {
    peer.heartbeat_time = now;
    heartbeats_.add_task(send_heartbeat(peer));
  }
  if (state.is_overdue(now) && !state.is_silence_confirmed() && !peer.silence_check.is_pending()) {
    peer.silence_check = check_silence(peer, shard_key);
  }
}

Future<> PeerMonitor::wait_until_silent(Peer& peer, std::uint32_t shard_key, Duration delay) {
  const TimePoint start_time = loop_.get_time();
  co_await loop_.sleep_for(delay);
  while (!peer.state.is_silent(loop_.get_time())) {
    co_await wait_for_poll();
    poll_peer(peer, start_time, shard_key);
  }
}

Future<> PeerMonitor::send_heartbeat(Peer& peer) {
  const PeerState::RoundTrip start = peer.state.start_round_trip(loop_.get_time());
  const bool is_answered =
      co_await exchange_heartbeat(context_, context_.rpc_client, peer, kHeartbeatOptions, 0);
  if (is_answered) {
    peer.state.record_round_trip(start, loop_.get_time());
  }
}

std::vector<Peer*> PeerMonitor::sample_partners(
    std::uint32_t shard_key, std::size_t max_count,
    const std::function<bool(const Peer&)>& is_eligible) {
  std::vector<Peer*> partners;
  for (const std::string& host : context_.directory.get_partners()) {
    if (Peer& peer = get_peer(host, shard_key);
        !peer.endpoint.address.empty() && is_eligible(peer)) {
      partners.push_back(&peer);
    }
  }
  while (partners.size() > max_count) {
    std::swap(partners[loop_.generate_random() % partners.size()], partners.back());
    partners.pop_back();
  }
  return partners;
}

// The peer's rack may be lost with it, so its hosts are asked only if there are no others.
Future<> PeerMonitor::check_silence(Peer& peer, std::uint32_t shard_key) {
  std::vector<Peer*> others =
      sample_partners(shard_key, kMaxHeardPartnerCount, [&](const Peer& other) {
        return context_.directory.are_in_different_racks(other.endpoint.name, peer.endpoint.name);
      });
  if (others.empty()) {
    others = sample_partners(shard_key, kMaxHeardPartnerCount,
                             [&](const Peer& other) { return &other != &peer; });
  }
  const TimePoint response_time = peer.state.get_response_time();
  const bool can_hear = co_await can_hear_others(
      std::move(others), peer.state.get_confirmation_timeout(loop_.get_time()));
  if (!can_hear) {
    COUNT_PROBE("mirror.silence_not_confirmed");
  } else if (peer.state.get_response_time() == response_time) {
    peer.state.confirm_silence();
  }
}

// If most partners are silent too, a manager's timely answer shows that they have failed, and that
// this shard is not short of its link or CPU.
Future<bool> PeerMonitor::can_hear_others(std::vector<Peer*> others, Duration timeout) {
  const CallOptions options{.timeout = timeout};
  AnswerCounter partners;
  for (Peer* other : others) {
    partners.add_call(exchange_heartbeat(context_, context_.rpc_client, *other, options, 0));
  }
  const std::size_t majority_count = others.size() / 2 + 1;
  const std::size_t heard_count = co_await partners.wait_for_answers(majority_count);
  if (heard_count >= majority_count) {
    co_return true;
  }
  COUNT_PROBE("mirror.manager_asked_about_silence");
  AnswerCounter managers;
  for (const Endpoint& manager : context_.managers) {
    managers.add_call(ping_manager(context_.rpc_client, manager, options));
  }
  const std::size_t manager_count = co_await managers.wait_for_answers(1);
  co_return manager_count > 0;
}

void PeerMonitor::start_comparison(Peer& suspect, Peer& other_copy, std::uint32_t shard_key) {
  if (comparison_.is_pending()) {
    return;
  }
  if (loop_.get_time() < next_comparison_time_) {
    suspect.state.reset_lag();
    return;
  }
  comparison_ = run_comparison(
      suspect, other_copy, sample_partners(shard_key, kMaxCandidateCount, [&](const Peer& peer) {
        const std::string& host = peer.endpoint.name;
        return &peer != &suspect && !context_.directory.is_draining(host) &&
               context_.directory.are_in_different_racks(host, other_copy.endpoint.name);
      }));
}

Future<> PeerMonitor::run_comparison(Peer& suspect, Peer& other_copy,
                                     std::vector<Peer*> candidates) {
  if (loop_.get_time() >= next_comparison_time_ + kComparisonMemory) {
    comparison_pause_ = {};
  }
  std::optional<Slowness> slowness =
      co_await compare_peers(context_, suspect, other_copy, std::move(candidates));
  const TimePoint now = loop_.get_time();
  const bool has_replacement = slowness && !slowness->faster_hosts.empty();
  comparison_pause_ =
      std::clamp(2 * comparison_pause_, kMinComparisonPause,
                 has_replacement ? kMaxPauseAfterReplacement : kMaxPauseWithoutReplacement);
  next_comparison_time_ = now + comparison_pause_;
  suspect.state.reset_lag();
  if (has_replacement) {
    COUNT_PROBE("mirror.slow_copy_detected");
    spdlog::warn("{}", slowness->description);
  }
  if (slowness) {
    slowness->time = now;
  }
  suspect.slowness = std::move(slowness);
}

bool PeerMonitor::is_avoided(const Peer& peer) const {
  return !peer.is_local && peer.slowness && !peer.slowness->faster_hosts.empty() &&
         loop_.get_time() < peer.slowness->time + kAvoidanceDuration;
}

Future<> PeerMonitor::wait_for_replacement_turn() {
  const TimePoint turn_time = std::max(loop_.get_time(), next_replacement_time_);
  next_replacement_time_ = turn_time + kReplacementInterval;
  return loop_.sleep_until(turn_time);
}

}  // namespace twinblk
