#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/types.h"

namespace twinblk::qos {

struct PeerDelay {
  std::string_view peer_name;
  Duration delay;
};

// The recent delays of one direction of a host's connections. A queue on the host's link delays the
// data of every peer, so its delay is the median over the peers. One slow peer changes nothing.
class PeerDelays {
 public:
  void record_sample(const PeerDelay& sample, TimePoint now);
  // Ends an interval. Returns the lower median, or zero with fewer than two peers.
  Duration compute_median(TimePoint now);

 private:
  struct Peer {
    TimePoint sample_time;
    Duration delay{};  // The mean of the latest interval with a sample.
    Duration delay_sum{};
    std::int64_t sample_count = 0;
  };

  std::map<std::string, Peer, std::less<>> peers_;
};

}  // namespace twinblk::qos
