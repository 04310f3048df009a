#pragma once

// What a shard knows about one peer, which is a shard that stores copies for it. All of its volumes
// share that evidence. Nothing here performs I/O. See docs/design/failover.md.

#include <cstdint>
#include <optional>

#include "host/mirror/detection/copy_load.h"
#include "proto/heartbeat.pb.h"

namespace twinblk {

// How long a condition has lasted while this shard was running. A gap between two observations
// counts as little more than kPeerPollInterval, so the observer's own pause is no evidence.
class ObservedDuration {
 public:
  // The condition did not hold at `time`.
  void reset_duration(TimePoint time) {
    duration_ = {};
    observation_time_ = time;
  }
  // The condition holds. `start_time` is used only by the first call after a reset.
  void record_observation(TimePoint start_time, TimePoint now);

  Duration get_duration() const { return duration_; }

 private:
  Duration duration_{};
  TimePoint observation_time_ = TimePoint::min();
};

class PeerState {
 public:
  struct RoundTrip {
    TimePoint send_time;
    Duration earlier_peak{};
  };

  // Any response of the peer, on any connection, ends its silence.
  void record_response(TimePoint now) {
    if (is_silence_confirmed_) {
      recovery_time_ = now;
      is_silence_confirmed_ = false;
    }
    silence_.reset_duration(now);
    response_time_ = now;
  }
  // These two are for a request that waits for no device: a renewal or a heartbeat.
  RoundTrip start_round_trip(TimePoint now) const { return {now, round_trip_.get_peak(now)}; }
  void record_round_trip(const RoundTrip& start, TimePoint now);
  void record_acknowledgement(TimePoint send_time, TimePoint now) {
    record_response(now);
    end_device_stall(now);
    if (send_time >= recovery_time_) {
      const Duration gap = now - std::max(send_time, acknowledgement_time_);
      acknowledgement_gap_.record_sample(gap, now);
      long_gap_time_ = gap >= kMinLagDuration ? now : long_gap_time_;
    }
    acknowledgement_time_ = now;
  }
  void record_load(const proto::CopyLoad& load, TimePoint now);
  void record_heartbeat(const proto::HeartbeatResponse& heartbeat, TimePoint now);
  // A request has had no response since `start_time`. Call it every kPeerPollInterval.
  void record_wait(TimePoint start_time, TimePoint now) {
    silence_.record_observation(start_time, now);
  }
  // This shard has heard others during the present silence, so it is not the cause.
  void confirm_silence() { is_silence_confirmed_ = true; }

  Duration get_silence() const { return silence_.get_duration(); }
  bool is_silence_confirmed() const { return is_silence_confirmed_; }
  // The longest silence that the recent round trips and the peer's wait for its CPU can explain.
  Duration get_silence_timeout(TimePoint now) const;
  // The time in which others must answer to confirm the silence.
  Duration get_confirmation_timeout(TimePoint now) const;
  // True if a confirmation must begin now to end before the silence's timeout.
  bool is_overdue(TimePoint now) const;
  bool is_silent(TimePoint now) const;
  // For how long heartbeats have shown pending records and no completion.
  Duration get_device_stall() const { return device_stall_.get_duration(); }
  // These two are the maxima of the last 5 to 10 s. The second is of the waits for the next
  // acknowledgement, which include the link's queue.
  Duration get_peak_device_latency(TimePoint now) const { return device_latency_.get_peak(now); }
  Duration get_peak_acknowledgement_gap(TimePoint now) const {
    return acknowledgement_gap_.get_peak(now);
  }
  TimePoint get_response_time() const { return response_time_; }
  TimePoint get_acknowledgement_time() const { return acknowledgement_time_; }
  // When an acknowledgement last ended a wait as long as a retransmission timeout.
  TimePoint get_long_gap_time() const { return long_gap_time_; }
  // When the device was last seen to work on a queue, which may be of other hosts' records.
  TimePoint get_backlog_time() const { return backlog_time_; }
  // These four are of the latest report.
  TimePoint get_report_time() const { return report_time_; }
  Duration get_scheduling_delay() const { return scheduling_delay_; }
  Duration get_write_latency() const { return write_latency_; }
  std::optional<std::uint32_t> find_overtaken_write_count() const { return overtaken_write_count_; }

  // A commit has waited for `wait`, and the peer synced its record `lag` after the other copy.
  void record_commit(Duration wait, Duration lag, TimePoint now) {
    if (lag >= kMinLag) {
      first_lag_time_ = lagging_record_count_ == 0 ? now - lag : first_lag_time_;
      last_lag_time_ = now;
      lag_duration_ = std::min(lag_duration_ + wait, 2 * kMinLagDuration);
      ++lagging_record_count_;
    } else if (lagging_record_count_ > 0) {
      lag_duration_ -= wait / kTimelyWaitDivisor;
      if (lag_duration_ <= Duration()) {
        reset_lag();
      }
    }
  }
  // True if commits spend a considerable part of their time waiting for this peer alone. That is no
  // failure, only a reason to compare it with others. One short delay of many records is none, but
  // a retransmission timeout of TCP is.
  bool is_lagging() const {
    return lag_duration_ >= kMinLagDuration && lagging_record_count_ >= kMinLaggingRecordCount &&
           last_lag_time_ - first_lag_time_ >= kMinLagDuration;
  }
  void reset_lag() {
    lag_duration_ = {};
    lagging_record_count_ = 0;
  }

 private:
  static constexpr Duration kMinLag = std::chrono::milliseconds(10);
  static constexpr Duration kMinLagDuration = std::chrono::milliseconds(180);
  static constexpr std::uint64_t kMinLaggingRecordCount = 6;
  static constexpr int kTimelyWaitDivisor = 4;

  void end_device_stall(TimePoint now) {
    device_latency_.record_sample(device_stall_.get_duration(), now);
    device_stall_.reset_duration(now);
  }

  ObservedDuration silence_;
  bool is_silence_confirmed_ = false;
  TimePoint response_time_ = TimePoint::min();
  TimePoint recovery_time_ = TimePoint::min();  // The end of the latest confirmed silence.
  TimePoint acknowledgement_time_ = TimePoint::min();
  TimePoint long_gap_time_ = TimePoint::min();
  RecentPeak round_trip_{std::chrono::seconds(1)};
  // The round trips that a later request has met again, so that a single delay is none of them.
  RecentPeak repeated_round_trip_{std::chrono::seconds(1)};
  RecentPeak device_latency_{std::chrono::seconds(5)};
  RecentPeak acknowledgement_gap_{std::chrono::seconds(5)};
  ObservedDuration device_stall_;
  // Of the latest heartbeat, if that showed pending records.
  std::optional<std::uint64_t> stalled_append_count_;
  TimePoint report_time_ = TimePoint::min();
  Duration scheduling_delay_{};
  Duration write_latency_{};
  TimePoint backlog_time_ = TimePoint::min();
  std::optional<std::uint32_t> overtaken_write_count_;
  Duration lag_duration_{};
  TimePoint first_lag_time_;
  TimePoint last_lag_time_;
  std::uint64_t lagging_record_count_ = 0;
};

}  // namespace twinblk
