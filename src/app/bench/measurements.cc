#include "app/bench/measurements.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "app/bench/workload.h"
#include "base/paid_io.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;

// Each power of two has 2^kPrecisionBitCount buckets.
constexpr std::uint64_t kPrecisionBitCount = 7;
constexpr Duration kWindowDuration = std::chrono::seconds(1);
constexpr Duration kSeriesStep = milliseconds(100);
constexpr Duration kMinBacklogLatency = milliseconds(10);
constexpr std::size_t kMaxReportedFailureCount = 20;

std::uint64_t get_bucket_index(std::uint64_t value) {
  const std::uint64_t shift = std::bit_width(value >> (kPrecisionBitCount + 1));
  return (shift << kPrecisionBitCount) + (value >> shift);
}

std::uint64_t get_bucket_maximum(std::uint64_t index) {
  const std::uint64_t shift = std::max<std::uint64_t>(index >> kPrecisionBitCount, 1) - 1;
  return ((index - (shift << kPrecisionBitCount) + 1) << shift) - 1;
}

double compute_rate(std::uint64_t count, Duration duration) {
  return static_cast<double>(count) / std::chrono::duration<double>(duration).count();
}

VolumeReport summarize_volume(const BenchmarkOptions& options, const BenchmarkVolume& volume,
                              const VolumeMeasurements& measurements) {
  VolumeReport report{
      .name = volume.name,
      .paid_iops = static_cast<double>(volume.paid_iops) * options.rate_scale,
      .offered_paid_iops = compute_rate(measurements.offered.get_paid_io_count(), options.duration),
      .achieved_paid_iops =
          compute_rate(measurements.completed.get_paid_io_count(), options.duration)};
  const std::vector<double> offered = measurements.offered.compute_window_rates();
  const std::vector<double> completed = measurements.completed.compute_window_rates();
  report.worst_window_of_offered = 1;
  for (std::size_t index = 0; index < offered.size(); ++index) {
    if (offered[index] > 0) {
      report.worst_window_of_offered =
          std::min(report.worst_window_of_offered, completed[index] / offered[index]);
    }
  }
  if (report.paid_iops > 0) {
    report.worst_window_of_paid = std::ranges::min(completed) / report.paid_iops;
  }
  report.write_4k = measurements.write_4k.compute_summary();
  report.write = measurements.write.compute_summary();
  report.read = measurements.read.compute_summary();
  report.write_backlog_us =
      std::chrono::duration<double, std::micro>(measurements.write_backlog.get_longest_duration())
          .count();
  report.prefill_seconds = std::chrono::duration<double>(measurements.prefill_duration).count();
  report.verification_seconds =
      std::chrono::duration<double>(measurements.verification_duration).count();
  report.write_samples.assign(measurements.write_samples.begin(), measurements.write_samples.end());
  const auto stride = static_cast<std::size_t>(kSeriesStep / measurements.completed.get_step());
  for (std::size_t index = 0; volume.workload && index < completed.size(); index += stride) {
    report.window_paid_iops.push_back(completed[index]);
  }
  return report;
}

GroupReport summarize_group(const BenchmarkOptions& options, VolumeGroup group,
                            const std::vector<const VolumeMeasurements*>& measurements) {
  GroupReport report{.group = group};
  VolumeMeasurements total(Duration(0));
  for (std::size_t index = 0; index < measurements.size(); ++index) {
    if (options.volumes[index].group != group) {
      continue;
    }
    const VolumeMeasurements& volume = *measurements[index];
    report.volumes.push_back(summarize_volume(options, options.volumes[index], volume));
    report.offered_paid_iops += report.volumes.back().offered_paid_iops;
    report.achieved_paid_iops += report.volumes.back().achieved_paid_iops;
    report.offered_requests_per_second +=
        compute_rate(volume.offered.get_request_count(), options.duration);
    report.achieved_requests_per_second +=
        compute_rate(volume.completed.get_request_count(), options.duration);
    report.achieved_bytes_per_second +=
        compute_rate(volume.completed.get_size_bytes(), options.duration);
    report.error_count += volume.error_count;
    report.verified_read_count += volume.verified_read_count;
    report.wrong_read_count += volume.wrong_read_count;
    report.torn_read_count += volume.torn_read_count;
    report.unsent_request_count += volume.unsent_request_count;
    report.verified_bytes += volume.verified_bytes;
    total.write_4k.merge_histogram(volume.write_4k);
    total.write_large.merge_histogram(volume.write_large);
    total.write.merge_histogram(volume.write);
    total.read.merge_histogram(volume.read);
    total.scheduling_lag.merge_histogram(volume.scheduling_lag);
  }
  report.write_4k = total.write_4k.compute_summary();
  report.write_large = total.write_large.compute_summary();
  report.write = total.write.compute_summary();
  report.read = total.read.compute_summary();
  report.scheduling_lag = total.scheduling_lag.compute_summary();
  return report;
}

}  // namespace

void LatencyHistogram::record_latency(Duration latency) {
  const auto latency_ns = static_cast<std::uint64_t>(std::max(latency, Duration(0)).count());
  const std::uint64_t index = get_bucket_index(latency_ns);
  if (index >= bucket_counts_.size()) {
    bucket_counts_.resize(index + 1);
  }
  ++bucket_counts_[index];
  ++count_;
  max_ns_ = std::max(max_ns_, latency_ns);
}

void LatencyHistogram::merge_histogram(const LatencyHistogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (std::size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  count_ += other.count_;
  max_ns_ = std::max(max_ns_, other.max_ns_);
}

LatencySummary LatencyHistogram::compute_summary() const {
  return {.count = count_,
          .p50_us = compute_percentile_us(0.5),
          .p90_us = compute_percentile_us(0.9),
          .p99_us = compute_percentile_us(0.99),
          .p999_us = compute_percentile_us(0.999),
          .max_us = compute_percentile_us(1)};
}

double LatencyHistogram::compute_percentile_us(double fraction) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) {
      return static_cast<double>(std::min(get_bucket_maximum(index), max_ns_)) / 1000;
    }
  }
  return 0;
}

TrafficSeries::TrafficSeries(Duration duration)
    : duration_(duration),
      step_(duration <= std::chrono::minutes(10) ? milliseconds(10) : milliseconds(100)),
      paid_io_counts_(static_cast<std::size_t>(duration / step_) + 1) {}

void TrafficSeries::record_request(Duration time, BlockRange range) {
  if (time < Duration(0) || time >= duration_) {
    return;
  }
  paid_io_counts_[static_cast<std::size_t>(time / step_)] +=
      static_cast<std::uint32_t>(count_paid_ios(range.get_size_bytes()));
  ++request_count_;
  size_bytes_ += range.get_size_bytes();
  paid_io_count_ += count_paid_ios(range.get_size_bytes());
}

std::vector<double> TrafficSeries::compute_window_rates() const {
  if (duration_ < kWindowDuration) {
    return {compute_rate(paid_io_count_, duration_)};
  }
  const auto window_step_count = static_cast<std::size_t>(kWindowDuration / step_);
  std::vector<double> rates;
  std::uint64_t window_count = 0;
  // The last step is incomplete.
  for (std::size_t index = 0; index + 1 < paid_io_counts_.size(); ++index) {
    window_count += paid_io_counts_[index];
    if (index + 1 >= window_step_count) {
      rates.push_back(compute_rate(window_count, kWindowDuration));
      window_count -= paid_io_counts_[index + 1 - window_step_count];
    }
  }
  return rates;
}

void BacklogMeter::record_request(TimePoint scheduled_time, TimePoint completed_time) {
  if (completed_time - scheduled_time < kMinBacklogLatency) {
    return;
  }
  start_time_ = scheduled_time > end_time_ ? scheduled_time : std::min(start_time_, scheduled_time);
  end_time_ = std::max(end_time_, completed_time);
  longest_duration_ = std::max(longest_duration_, end_time_ - start_time_);
}

BenchmarkReport summarize_measurements(const BenchmarkOptions& options,
                                       const std::vector<const VolumeMeasurements*>& measurements) {
  BenchmarkReport report{.duration_seconds =
                             std::chrono::duration<double>(options.duration).count()};
  for (const VolumeGroup group : {VolumeGroup::kMeasured, VolumeGroup::kOtherHosts}) {
    GroupReport group_report = summarize_group(options, group, measurements);
    if (!group_report.volumes.empty()) {
      report.groups.push_back(std::move(group_report));
    }
  }
  for (const VolumeMeasurements* volume : measurements) {
    report.failures.insert(report.failures.end(), volume->failures.begin(), volume->failures.end());
  }
  report.failures.resize(std::min(report.failures.size(), kMaxReportedFailureCount));
  return report;
}

}  // namespace twinblk
