#pragma once

// Measures guest requests and logs the slow ones. A request costs a list insertion and two
// histogram increments. Its stage is not recorded as it proceeds: a timer samples the requests in
// progress (journal/decisions/request-monitoring.md).

#include <array>
#include <functional>
#include <optional>
#include <string>

#include "base/synchronization.h"
#include "host/frontend/block_volume.h"
#include "host/monitoring/request_statistics.h"
#include "host/read_cache/read_cache.h"
#include "io/loop/event_loop.h"
#include "proto/control.pb.h"

namespace twinblk {

class RequestMonitor;
class RequestTracker;

// One request in progress. It does nothing if it is default-constructed, moved from or finished, or
// once its tracker is destroyed. Destroying it discards the measurement.
class RequestTimer : public internal::ListHook {
 public:
  struct State {
    RequestTracker* tracker = nullptr;
    TimePoint start_time;
    ByteRange range;
    std::uint32_t paid_io_count = 0;
    RequestType type = RequestType::kRead;
    bool is_admitted = false;  // A read has passed the volume's limit.
    // The Boyer-Moore majority vote over the sampled stages.
    RequestStage main_stage = RequestStage::kEventLoop;
    std::uint32_t vote_count = 0;
  };

  RequestTimer() = default;
  RequestTimer(RequestTimer&& other) noexcept : state_(other.state_) { swap_nodes(other); }
  RequestTimer& operator=(RequestTimer&& other) noexcept {
    unlink();
    swap_nodes(other);
    state_ = other.state_;
    return *this;
  }

  void mark_admitted() { state_.is_admitted = true; }
  // Records the latency. Without `now`, it reads the clock.
  void finish_request(std::optional<TimePoint> now = std::nullopt);

 private:
  friend class RequestTracker;

  State state_;
};

// The requests of one attachment. The monitor outlives it.
class RequestTracker : public internal::ListHook {
 public:
  using StageFinder = std::function<RequestStage(const RequestTimer::State&)>;

  RequestTracker(RequestMonitor& monitor, std::string volume_name, const ReadStatistics& reads,
                 StageFinder find_stage);

  // `paid_bytes` is zero for zeroing. `now` never decreases.
  RequestTimer start_request(RequestType type, ByteRange range, std::uint64_t paid_bytes,
                             TimePoint now);
  // Takes time in proportion to the result.
  std::size_t count_pending_requests() const {
    std::size_t request_count = 0;
    for (const auto& requests : requests_) {
      request_count += requests.size();
    }
    return request_count;
  }
  void fill_report(proto::VolumeReport& report) const;
  VolumeRequestStatistics get_statistics() const;

 private:
  friend class RequestMonitor;
  friend class RequestTimer;

  using Latencies = std::array<LatencyHistogram<std::uint32_t>, kRequestTypeNames.size()>;

  // The recent figures cover the present window and the previous one.
  struct Window {
    ReadStatistics initial_reads;
    Latencies latencies;
  };

  void record_completion(const RequestTimer::State& request, TimePoint now);
  void rotate_windows(TimePoint now);
  void sample_requests(TimePoint now);

  RequestMonitor& monitor_;
  std::string volume_name_;
  const ReadStatistics& reads_;
  StageFinder find_stage_;
  // By type, oldest first.
  std::array<internal::IntrusiveList<RequestTimer>, kRequestTypeNames.size()> requests_;
  std::uint64_t completed_io_count_ = 0;
  Window window_;
  Window previous_window_;
  TimePoint window_end_;
  Latencies minute_latencies_;  // The completed windows of the present minute.
  Latencies previous_minute_latencies_;
  TimePoint minute_end_;
  std::array<Duration, kRequestStageNames.size()> wait_durations_{};
  TimePoint next_pending_log_time_;
  TimePoint next_completion_log_time_;
  std::uint64_t unlogged_count_ = 0;  // Slow requests since the last line for a completed one.
};

// Samples the trackers of one shard, and owns their totals and the rate limit of their log lines.
class RequestMonitor {
 public:
  RequestMonitor(EventLoop& loop, Duration slow_threshold);

  const RequestStatistics& get_statistics() const { return statistics_; }
  // Increases at least four times a second while the shard has a tracker.
  std::uint64_t get_sample_count() const { return sample_count_; }

 private:
  friend class RequestTimer;
  friend class RequestTracker;

  Future<> sample_periodically();
  // Returns true, and advances the volume's `next_log_time`, if both rate limits allow a line.
  bool try_reserve_log_line(TimePoint& next_log_time, TimePoint now);

  EventLoop& loop_;
  Duration slow_threshold_;
  Duration sample_interval_;
  RequestStatistics statistics_;
  std::uint64_t sample_count_ = 0;
  TimePoint log_period_end_;
  std::uint32_t log_line_count_ = 0;
  internal::IntrusiveList<RequestTracker> trackers_;
  Condition tracker_added_;
  Future<> task_;
};

}  // namespace twinblk
