#include "app/bench/measurements.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

TEST(MeasurementsTest, PercentilesAreAtMostOnePercentHigh) {
  LatencyHistogram histogram;
  for (int latency_us = 1; latency_us <= 10'000; ++latency_us) {
    histogram.record_latency(microseconds(latency_us));
  }
  const LatencySummary summary = histogram.compute_summary();
  EXPECT_NEAR(summary.p50_us, 5025, 25);
  EXPECT_NEAR(summary.p99_us, 9950, 50);
  EXPECT_EQ(summary.max_us, 10'000);
}

TEST(MeasurementsTest, WorstWindowCoversStallAcrossSecondBoundary) {
  const BenchmarkOptions options{.volumes = {{.paid_iops = 4000}}, .duration = milliseconds(4000)};
  VolumeMeasurements measurements(options.duration);
  constexpr BlockRange kTwoPaidIos{0, 5};
  for (milliseconds time(0); time < options.duration; ++time) {
    const bool is_stalled = time >= milliseconds(1700) && time < milliseconds(2300);
    measurements.offered.record_request(time, kTwoPaidIos);
    measurements.completed.record_request(is_stalled ? milliseconds(2300) : time, kTwoPaidIos);
  }
  const VolumeReport report = summarize_measurements(options, {&measurements}).groups[0].volumes[0];
  EXPECT_DOUBLE_EQ(report.achieved_paid_iops, 2000);
  EXPECT_DOUBLE_EQ(report.worst_window_of_offered, 0.4);
  EXPECT_DOUBLE_EQ(report.worst_window_of_paid, 0.2);
}

TEST(MeasurementsTest, BacklogCoversStallAndCatchUpButNoLaterDelay) {
  BacklogMeter meter;
  // A stall from 100 to 200 ms, after which the server works at twice the arrival rate.
  for (milliseconds time(0); time < milliseconds(1000); time += milliseconds(2)) {
    const milliseconds queue_end = time < milliseconds(100) ? time : milliseconds(150) + time / 2;
    meter.record_request(TimePoint(time), TimePoint(std::max(time, queue_end)));
  }
  meter.record_request(TimePoint(milliseconds(1000)), TimePoint(milliseconds(1050)));
  EXPECT_EQ(meter.get_longest_duration(), milliseconds(190));
}

}  // namespace
}  // namespace twinblk
