#include "host/monitoring/request_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/paid_io.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// That of the lease renewals, so that sampling wakes no idle shard.
constexpr Duration kMaxSampleInterval = milliseconds(250);
constexpr int kMinSamplesPerSlowRequest = 4;
constexpr Duration kWindowDuration = seconds(5);
// In each period, a volume logs one pending and one completed request.
constexpr Duration kLogPeriod = seconds(10);
constexpr std::uint32_t kMaxShardLogLinesPerPeriod = 20;

void add_vote(RequestTimer::State& request, RequestStage stage) {
  if (request.vote_count == 0) {
    request.main_stage = stage;
  }
  request.vote_count =
      request.main_stage == stage ? request.vote_count + 1 : request.vote_count - 1;
}

std::string describe_request(const RequestTimer::State& request, TimePoint now,
                             RequestStage stage) {
  return fmt::format(
      "operation={} stage={} duration_ms={} offset={} size_bytes={}",
      kRequestTypeNames[to_integer(request.type)], kRequestStageNames[to_integer(stage)],
      (now - request.start_time) / milliseconds(1), request.range.offset, request.range.size_bytes);
}

}  // namespace

void RequestTimer::finish_request(std::optional<TimePoint> now) {
  if (is_linked()) {
    unlink();
    state_.tracker->record_completion(state_,
                                      now ? *now : state_.tracker->monitor_.loop_.get_time());
  }
}

RequestTracker::RequestTracker(RequestMonitor& monitor, std::string volume_name,
                               const ReadStatistics& reads, StageFinder find_stage)
    : monitor_(monitor),
      volume_name_(std::move(volume_name)),
      reads_(reads),
      find_stage_(std::move(find_stage)),
      window_{reads},
      previous_window_{reads},
      window_end_(monitor.loop_.get_time() + kWindowDuration) {
  monitor_.trackers_.push_back(*this);
  monitor_.tracker_added_.notify_all();
}

RequestTimer RequestTracker::start_request(RequestType type, ByteRange range,
                                           std::uint64_t paid_bytes, TimePoint now) {
  RequestTimer timer;
  timer.state_ = {this, now, range, static_cast<std::uint32_t>(count_paid_ios(paid_bytes)), type};
  requests_[to_integer(type)].push_back(timer);
  return timer;
}

void RequestTracker::record_completion(const RequestTimer::State& request, TimePoint now) {
  const Duration latency = now - request.start_time;
  completed_io_count_ += request.paid_io_count;
  window_.latencies[to_integer(request.type)].record_duration(latency);
  monitor_.statistics_.latencies[to_integer(request.type)].record_duration(latency);
  if (latency < monitor_.slow_threshold_) {
    return;
  }
  ++monitor_.statistics_.slow_request_counts[to_integer(request.main_stage)];
  if (!monitor_.try_reserve_log_line(next_completion_log_time_, now)) {
    ++unlogged_count_;
    return;
  }
  spdlog::warn("volume={}: slow request completed: {} unlogged_count={}", volume_name_,
               describe_request(request, now, request.main_stage),
               std::exchange(unlogged_count_, 0));
}

void RequestTracker::rotate_windows(TimePoint now) {
  for (std::size_t index = 0; index < minute_latencies_.size(); ++index) {
    minute_latencies_[index].add_histogram(window_.latencies[index]);
  }
  if (now >= minute_end_) {
    previous_minute_latencies_ = std::exchange(minute_latencies_, {});
    minute_end_ = now + std::chrono::minutes(1);
  }
  previous_window_ = std::exchange(window_, {reads_});
  window_end_ = now + kWindowDuration;
}

VolumeRequestStatistics RequestTracker::get_statistics() const {
  VolumeRequestStatistics statistics{.wait_durations = wait_durations_};
  for (std::size_t index = 0; index < minute_latencies_.size(); ++index) {
    auto histogram = previous_minute_latencies_[index];
    histogram.add_histogram(minute_latencies_[index]);
    histogram.add_histogram(window_.latencies[index]);
    statistics.latencies[index] = {histogram.get_quantile_us(0.5), histogram.get_quantile_us(0.99)};
  }
  return statistics;
}

void RequestTracker::sample_requests(TimePoint now) {
  if (now >= window_end_) {
    rotate_windows(now);
  }
  for (auto& requests : requests_) {
    if (requests.empty()) {
      continue;
    }
    const RequestTimer::State& oldest = requests.front().state_;
    const RequestStage stage = find_stage_(oldest);
    monitor_.statistics_.wait_durations[to_integer(stage)] += monitor_.sample_interval_;
    wait_durations_[to_integer(stage)] += monitor_.sample_interval_;
    std::size_t pending_count = 0;
    for (RequestTimer& request : requests) {
      add_vote(request.state_, stage);
      ++pending_count;
    }
    if (now - oldest.start_time >= monitor_.slow_threshold_ &&
        monitor_.try_reserve_log_line(next_pending_log_time_, now)) {
      spdlog::warn("volume={}: slow request is pending: {} pending_count={}", volume_name_,
                   describe_request(oldest, now, stage), pending_count);
    }
  }
}

void RequestTracker::fill_report(proto::VolumeReport& report) const {
  admin::v1::VolumeActivity& activity = *report.mutable_activity();
  auto latencies = previous_window_.latencies;
  for (std::size_t index = 0; index < latencies.size(); ++index) {
    latencies[index].add_histogram(window_.latencies[index]);
  }
  const auto& [reads, writes] = latencies;
  activity.set_read_p50_us(reads.get_quantile_us(0.5));
  activity.set_read_p99_us(reads.get_quantile_us(0.99));
  activity.set_write_p50_us(writes.get_quantile_us(0.5));
  activity.set_write_p99_us(writes.get_quantile_us(0.99));
  activity.set_recent_hit_bytes(reads_.hit_bytes - previous_window_.initial_reads.hit_bytes);
  activity.set_recent_miss_bytes(reads_.miss_bytes - previous_window_.initial_reads.miss_bytes);
  activity.set_completed_io_count(completed_io_count_);

  const RequestTimer::State* oldest = nullptr;
  for (const auto& requests : requests_) {
    if (!requests.empty() &&
        (oldest == nullptr || requests.front().state_.start_time < oldest->start_time)) {
      oldest = &requests.front().state_;
    }
  }
  if (oldest != nullptr) {
    const Duration age = monitor_.loop_.get_time() - oldest->start_time;
    activity.set_oldest_request_age_ms(static_cast<std::uint64_t>(age / milliseconds(1)));
    if (age >= monitor_.slow_threshold_) {
      activity.set_slow_stage(std::string(kRequestStageNames[to_integer(find_stage_(*oldest))]));
    }
  }
}

RequestMonitor::RequestMonitor(EventLoop& loop, Duration slow_threshold)
    : loop_(loop),
      slow_threshold_(slow_threshold),
      sample_interval_(std::min(kMaxSampleInterval, slow_threshold / kMinSamplesPerSlowRequest)),
      task_(sample_periodically()) {}

Future<> RequestMonitor::sample_periodically() {
  while (true) {
    if (trackers_.empty()) {
      co_await tracker_added_.wait();
    }
    const TimePoint now = loop_.get_time();
    const TimePoint due_time = now + (sample_interval_ - now.time_since_epoch() % sample_interval_);
    co_await loop_.sleep_until(due_time);
    ++sample_count_;
    const TimePoint sample_time = loop_.get_time();
    // After a pause of this thread, the stages do not explain the requests' ages.
    if (sample_time - due_time < slow_threshold_ / 2) {
      for (RequestTracker& tracker : trackers_) {
        tracker.sample_requests(sample_time);
      }
    }
  }
}

bool RequestMonitor::try_reserve_log_line(TimePoint& next_log_time, TimePoint now) {
  if (now >= log_period_end_) {
    log_period_end_ = now + kLogPeriod;
    log_line_count_ = 0;
  }
  if (now < next_log_time || log_line_count_ >= kMaxShardLogLinesPerPeriod) {
    return false;
  }
  ++log_line_count_;
  next_log_time = now + kLogPeriod;
  return true;
}

}  // namespace twinblk
