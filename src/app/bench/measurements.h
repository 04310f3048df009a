#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "app/bench/benchmark.h"
#include "base/types.h"

namespace twinblk {

// Percentiles are rounded up, by less than 1%.
class LatencyHistogram {
 public:
  void record_latency(Duration latency);
  void merge_histogram(const LatencyHistogram& other);
  LatencySummary compute_summary() const;

 private:
  double compute_percentile_us(double fraction) const;

  std::vector<std::uint64_t> bucket_counts_;
  std::uint64_t count_ = 0;
  std::uint64_t max_ns_ = 0;
};

// The traffic of one volume during the measured interval. Times count from its start, and those
// outside it are ignored.
class TrafficSeries {
 public:
  explicit TrafficSeries(Duration duration);

  void record_request(Duration time, BlockRange range);

  std::uint64_t get_request_count() const { return request_count_; }
  std::uint64_t get_size_bytes() const { return size_bytes_; }
  std::uint64_t get_paid_io_count() const { return paid_io_count_; }
  Duration get_step() const { return step_; }
  // The paid I/Os per second in each sliding window. A shorter interval is one window.
  std::vector<double> compute_window_rates() const;

 private:
  Duration duration_;
  Duration step_;
  std::vector<std::uint32_t> paid_io_counts_;  // For each step.
  std::uint64_t request_count_ = 0;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t paid_io_count_ = 0;
};

// Finds the longest interval that is covered by requests with a latency of at least 10 ms. In an
// open loop, that is a stall together with the time to catch up.
class BacklogMeter {
 public:
  // Call it in the order of completion.
  void record_request(TimePoint scheduled_time, TimePoint completed_time);
  Duration get_longest_duration() const { return longest_duration_; }

 private:
  TimePoint start_time_;
  TimePoint end_time_ = TimePoint::min();
  Duration longest_duration_{};
};

struct VolumeMeasurements {
  explicit VolumeMeasurements(Duration duration) : offered(duration), completed(duration) {}

  TrafficSeries offered;
  TrafficSeries completed;
  LatencyHistogram write_4k;
  LatencyHistogram write_large;
  LatencyHistogram write;
  LatencyHistogram read;
  LatencyHistogram scheduling_lag;
  BacklogMeter write_backlog;
  std::uint64_t error_count = 0;
  std::uint64_t verified_read_count = 0;
  std::uint64_t wrong_read_count = 0;
  std::uint64_t torn_read_count = 0;
  std::uint64_t unsent_request_count = 0;
  std::uint64_t verified_bytes = 0;
  Duration prefill_duration{};
  Duration verification_duration{};
  std::deque<RequestSample> write_samples;  // Growth copies nothing, which would delay requests.
  std::vector<std::string> failures;
};

// `measurements` has one element for each of options.volumes.
BenchmarkReport summarize_measurements(const BenchmarkOptions& options,
                                       const std::vector<const VolumeMeasurements*>& measurements);

}  // namespace twinblk
