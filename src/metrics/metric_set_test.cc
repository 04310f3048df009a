#include "metrics/metric_set.h"

#include <gmock/gmock.h>
#include <prometheus/text_serializer.h>

namespace twinblk {
namespace {

using testing::HasSubstr;

std::string serialize_metrics(const MetricSet& metrics) {
  return prometheus::TextSerializer().Serialize(metrics.list_families());
}

TEST(MetricSetTest, LabelValueStaysText) {
  MetricSet metrics;
  metrics.add_value({"x", "Help.", "volume"}, 1, "a\"} 2\nb\\");
  EXPECT_THAT(serialize_metrics(metrics), HasSubstr(R"(twinblk_x{volume="a\"} 2\nb\\"} 1)"));
}

TEST(MetricSetTest, RatioDividesTheSumsOfAllShards) {
  MetricSet metrics;
  metrics.add_ratio({"life_seconds", "Help."}, 10, 0);
  EXPECT_THAT(serialize_metrics(metrics), HasSubstr("twinblk_life_seconds +Inf\n"));
  metrics.add_ratio({"life_seconds", "Help."}, 10, 4);
  EXPECT_THAT(serialize_metrics(metrics), HasSubstr("twinblk_life_seconds 5\n"));
}

TEST(MetricSetTest, ShardsAreSummed) {
  MetricSet metrics;
  for (const int duration_ms : {1, 100'000}) {
    LatencyHistogram<std::uint64_t> histogram;
    histogram.record_duration(std::chrono::milliseconds(duration_ms));
    metrics.add_histogram({"wait_seconds", "Help."}, histogram);
    metrics.add_value({"ios_total", "Help."}, 3);
  }
  EXPECT_THAT(serialize_metrics(metrics), HasSubstr("twinblk_ios_total 6\n"));
  const auto histogram = metrics.list_families().back().metric.at(0).histogram;
  EXPECT_EQ(histogram.sample_count, 2);
  for (const auto& bucket : histogram.bucket) {
    EXPECT_EQ(bucket.cumulative_count,
              std::isinf(bucket.upper_bound) ? 2 : static_cast<int>(bucket.upper_bound > 0.001));
  }
}

}  // namespace
}  // namespace twinblk
