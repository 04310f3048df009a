#include "qos/reservation_monitor.h"

#include <gtest/gtest.h>

#include "qos/latency_price.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr ReservationMonitor::Sample kLateSample{
    .latency = 4ms, .budget = 2ms, .unloaded_latency = 500us, .is_behind = true};

// Returns the fraction of `duration` with a pressure.
double measure_pressure_fraction(const ReservationMonitor::Sample& sample, Duration duration = 1s) {
  ReservationMonitor monitor;
  int pressure_count = 0;
  for (Duration time{}; time < duration; time += 4ms) {
    pressure_count += monitor.record_sample(sample, TimePoint(1h + time)) > 1 ? 1 : 0;
  }
  return pressure_count / to_seconds(duration) * to_seconds(4ms);
}

TEST(ReservationMonitorTest, ReportsOnlyQueueingThatKeepsVolumeFromPromisedReservation) {
  EXPECT_GT(measure_pressure_fraction(kLateSample), 0.95);
  ReservationMonitor::Sample sample = kLateSample;
  sample.is_behind = false;
  EXPECT_EQ(measure_pressure_fraction(sample), 0);
  sample = kLateSample;
  sample.residence = 3500us;
  EXPECT_EQ(measure_pressure_fraction(sample), 0);
  sample = kLateSample;
  sample.unloaded_latency = 1700us;
  EXPECT_EQ(measure_pressure_fraction(sample), 0);
}

TEST(ReservationMonitorTest, BacksOffIfLatencyOutlastsSpareTraffic) {
  ReservationMonitor::Sample sample = kLateSample;
  sample.has_spare_share = false;
  EXPECT_LT(measure_pressure_fraction(sample, 10min), 0.02);
}

TEST(LatencyPriceTest, RisesOnlyIfMostTrafficIsDelayedAndReturnsToZero) {
  LatencyPrice price;
  TimePoint now(1h);
  const auto run_requests = [&](double pressure, double delayed_fraction, Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 1ms) {
      price.record_request(1,
                           {.neutral_price = 1,
                            .spare_fraction = 0.5,
                            .is_paced = true,
                            .reservation_pressure = pressure,
                            .delayed_fraction = delayed_fraction},
                           0, now);
    }
    return price.get_price(now);
  };
  EXPECT_EQ(run_requests(2, 0.1, 1s), 0);
  EXPECT_GT(run_requests(2, 0.9, 300ms), 1);
  EXPECT_EQ(run_requests(0, 0.9, 5s), 0);
}

}  // namespace
}  // namespace twinblk::qos
