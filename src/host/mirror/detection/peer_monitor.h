#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/mirror/detection/peer.h"

namespace twinblk {

// A shard's failure detector. It sends heartbeats to the peers whose responses are late, and none
// while they are timely or nothing waits. Its verdicts only decide when a copy is replaced: they
// renew no lease and replace no fence. See docs/design/failover.md.
class PeerMonitor {
 public:
  explicit PeerMonitor(PeerContext context) : context_(std::move(context)) {}
  PeerMonitor(const PeerMonitor&) = delete;
  PeerMonitor& operator=(const PeerMonitor&) = delete;

  // The shard of `host` that `shard_key` selects. The result lives as long as this object.
  Peer& get_peer(const std::string& host, std::uint32_t shard_key);

  // Completes at the next multiple of kPeerPollInterval. All callers share one timer.
  Future<> wait_for_poll();
  // Call it after each wait_for_poll() while a request to `peer` has been waiting since
  // `start_time`.
  void poll_peer(Peer& peer, TimePoint start_time, std::uint32_t shard_key);
  // Does both, from `delay` on, until the peer is silent. The caller cancels it when its request
  // has ended.
  Future<> wait_until_silent(Peer& peer, std::uint32_t shard_key, Duration delay = {});

  // Compares a peer that lags behind `other_copy` with other partners, unless a comparison is
  // running or has just ended. It may set the peer's `slowness`.
  void start_comparison(Peer& suspect, Peer& other_copy, std::uint32_t shard_key);
  // True if another partner was recently found to be faster.
  bool is_avoided(const Peer& peer) const;
  // The rate limit for replacements of slow copies. Callers proceed in order.
  Future<> wait_for_replacement_turn();

 private:
  Future<> notify_at_poll_time();
  Future<> send_heartbeat(Peer& peer);
  // Up to `max_count` random partners.
  std::vector<Peer*> sample_partners(std::uint32_t shard_key, std::size_t max_count,
                                     const std::function<bool(const Peer&)>& is_eligible);
  Future<> check_silence(Peer& peer, std::uint32_t shard_key);
  Future<bool> can_hear_others(std::vector<Peer*> others, Duration timeout);
  Future<> run_comparison(Peer& suspect, Peer& other_copy, std::vector<Peer*> candidates);

  PeerContext context_;
  EventLoop& loop_ = context_.loop;
  std::map<Endpoint, Peer> peers_;
  Condition poll_due_;
  Duration comparison_pause_{};
  TimePoint next_comparison_time_ = TimePoint::min();
  TimePoint next_replacement_time_ = TimePoint::min();
  Future<> poll_timer_;
  Future<> comparison_;
  TaskSet heartbeats_;
};

}  // namespace twinblk
