#include "host/mirror/detection/peer_state.h"

#include <algorithm>
#include <utility>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxObservationGap = kPeerPollInterval * 5 / 4;
// Above a scheduling delay of 100 ms. The next poll and a seal follow within 200 ms.
constexpr Duration kMinSilenceTimeout = 130ms;
// A lost segment is sent again after a round trip.
constexpr int kRoundTripFactor = 2;
constexpr Duration kMaxRoundTripAllowance = 1s;
constexpr int kSchedulingDelayFactor = 3;
constexpr Duration kMaxSchedulingAllowance = 3500ms;
// After this long, a silence is a failure even for a shard that hears nobody.
constexpr Duration kMaxUnconfirmedSilence = 3s;

}  // namespace

void ObservedDuration::record_observation(TimePoint start_time, TimePoint now) {
  const TimePoint previous_time =
      duration_ == Duration() ? std::max(start_time, observation_time_) : observation_time_;
  duration_ += std::clamp(now - previous_time, Duration(), kMaxObservationGap);
  observation_time_ = now;
}

void PeerState::record_round_trip(const RoundTrip& start, TimePoint now) {
  record_response(now);
  // A request that waited during a failure does not measure the path.
  if (start.send_time >= recovery_time_) {
    round_trip_.record_sample(now - start.send_time, now);
    repeated_round_trip_.record_sample(std::min(now - start.send_time, start.earlier_peak), now);
  }
}

void PeerState::record_load(const proto::CopyLoad& load, TimePoint now) {
  report_time_ = now;
  scheduling_delay_ = load.scheduling_delay_us() * 1us;
  // An idle device repeats its last latency, which is no new sample.
  if (const Duration latency = load.write_latency_us() * 1us;
      std::exchange(write_latency_, latency) != latency) {
    device_latency_.record_sample(latency - scheduling_delay_, now);
  }
  if (load.has_backlog_age_us()) {
    backlog_time_ = now - load.backlog_age_us() * 1us;
  }
  overtaken_write_count_ = load.overtaken_write_count();
}

void PeerState::record_heartbeat(const proto::HeartbeatResponse& heartbeat, TimePoint now) {
  record_load(heartbeat.load(), now);
  if (heartbeat.has_pending_appends() &&
      stalled_append_count_ == heartbeat.completed_append_count()) {
    device_stall_.record_observation(TimePoint::min(), now);
    return;
  }
  end_device_stall(now);
  stalled_append_count_ = heartbeat.has_pending_appends()
                              ? std::optional(heartbeat.completed_append_count())
                              : std::nullopt;
}

Duration PeerState::get_silence_timeout(TimePoint now) const {
  return std::max(
      {kMinSilenceTimeout,
       std::min(kRoundTripFactor * repeated_round_trip_.get_peak(now), kMaxRoundTripAllowance),
       std::min(kSchedulingDelayFactor * scheduling_delay_, kMaxSchedulingAllowance)});
}

// It grows with the silence, so that busy partners and managers only delay the verdict.
Duration PeerState::get_confirmation_timeout(TimePoint now) const {
  return std::max({get_silence() / 2, get_silence_timeout(now) * 2 / 5,
                   std::min(repeated_round_trip_.get_peak(now), kMaxRoundTripAllowance) * 5 / 4});
}

bool PeerState::is_overdue(TimePoint now) const {
  return get_silence() > Duration() &&
         get_silence() + get_confirmation_timeout(now) + kPeerPollInterval >=
             get_silence_timeout(now);
}

bool PeerState::is_silent(TimePoint now) const {
  return (is_silence_confirmed_ || get_silence() >= kMaxUnconfirmedSilence) &&
         get_silence() >= get_silence_timeout(now);
}

}  // namespace twinblk
