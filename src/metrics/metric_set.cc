#include "metrics/metric_set.h"

#include <bit>
#include <limits>

namespace twinblk {
namespace {

using prometheus::MetricType;

constexpr std::uint64_t kFirstBucketLimitUs = 16;

}  // namespace

prometheus::ClientMetric& MetricSet::find_series(const Family& family, MetricType type,
                                                 const LabelValues& label_values) {
  const std::string name = "twinblk_" + std::string(family.name);
  Entry& entry = entries_[std::string(family.name)];
  if (entry.series.empty()) {
    entry.header = {.name = name, .help = std::string(family.help), .type = type};
  }
  prometheus::ClientMetric& series = entry.series[label_values];
  if (!family.label_name.empty()) {
    series.label = {{std::string(family.label_name), label_values.first}};
  }
  if (!family.second_label_name.empty()) {
    series.label.push_back({std::string(family.second_label_name), label_values.second});
  }
  return series;
}

void MetricSet::add_number(const Family& family, double value, const LabelValues& label_values) {
  if (family.name.ends_with("_total")) {
    find_series(family, MetricType::Counter, label_values).counter.value += value;
  } else {
    find_series(family, MetricType::Gauge, label_values).gauge.value += value;
  }
}

void MetricSet::add_ratio(const Family& family, double numerator, double denominator) {
  Entry& entry = entries_[std::string(family.name)];
  entry.numerator_sum += numerator;
  entry.denominator_sum += denominator;
  find_series(family, MetricType::Gauge, {}).gauge.value =
      entry.denominator_sum > 0 ? entry.numerator_sum / entry.denominator_sum
                                : std::numeric_limits<double>::infinity();
}

void MetricSet::add_histogram(const Family& family,
                              const LatencyHistogram<std::uint64_t>& histogram,
                              std::string_view label_value) {
  auto& result = find_series(family, MetricType::Histogram, LabelValues(label_value, "")).histogram;
  std::uint64_t cumulative_count = 0;
  std::size_t bucket_count = 0;
  for (std::size_t index = 0; index < histogram.counts.size(); ++index) {
    cumulative_count += histogram.counts[index];
    const std::uint64_t limit_us = LatencyHistogram<std::uint64_t>::get_limit_us(index);
    const bool is_last = index + 1 == histogram.counts.size();
    if (is_last || (limit_us >= kFirstBucketLimitUs && std::has_single_bit(limit_us))) {
      result.bucket.resize(std::max(result.bucket.size(), ++bucket_count));
      auto& bucket = result.bucket[bucket_count - 1];
      bucket.cumulative_count += cumulative_count;
      bucket.upper_bound =
          is_last ? std::numeric_limits<double>::infinity() : static_cast<double>(limit_us) / 1e6;
    }
  }
  result.sample_count += cumulative_count;
  result.sample_sum += std::chrono::duration<double>(histogram.sum).count();
}

std::vector<prometheus::MetricFamily> MetricSet::list_families() const {
  std::vector<prometheus::MetricFamily> families;
  for (const auto& [name, entry] : entries_) {
    prometheus::MetricFamily& family = families.emplace_back(entry.header);
    for (const auto& [label_values, series] : entry.series) {
      family.metric.push_back(series);
    }
  }
  return families;
}

}  // namespace twinblk
