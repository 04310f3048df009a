#include "qos/link/peer_delays.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace twinblk::qos {
namespace {

// Longer than a LinkMonitor's pause, so that the peers of every thread count.
constexpr Duration kSampleLifetime = std::chrono::milliseconds(80);

}  // namespace

void PeerDelays::record_sample(const PeerDelay& sample, TimePoint now) {
  const auto entry = peers_.find(sample.peer_name);
  Peer& peer = entry != peers_.end() ? entry->second : peers_[std::string(sample.peer_name)];
  peer.sample_time = now;
  peer.delay_sum += sample.delay;
  ++peer.sample_count;
}

Duration PeerDelays::compute_median(TimePoint now) {
  std::erase_if(peers_, [now](const auto& entry) {
    return entry.second.sample_time + kSampleLifetime < now;
  });
  if (peers_.size() < 2) {
    return {};
  }
  std::vector<Duration> delays;
  for (auto& [name, peer] : peers_) {
    if (peer.sample_count > 0) {
      peer.delay = std::exchange(peer.delay_sum, {}) / std::exchange(peer.sample_count, 0);
    }
    delays.push_back(peer.delay);
  }
  const auto median = delays.begin() + (std::ssize(delays) - 1) / 2;
  std::ranges::nth_element(delays, median);
  return *median;
}

}  // namespace twinblk::qos
