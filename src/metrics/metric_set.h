#pragma once

#include <prometheus/metric_family.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/latency_histogram.h"

namespace twinblk {

// Builds the response to one scrape. Values with the same name and label are summed, which merges
// the shards of a node.
class MetricSet {
 public:
  // `name` follows "twinblk_".
  struct Family {
    std::string_view name;
    std::string_view help;
    std::string_view label_name;  // Empty if the family has one series.
    std::string_view second_label_name;
  };

  // A family whose name ends in "_total" is a counter, and any other a gauge.
  template <typename Number>
  void add_value(const Family& family, Number value, std::string_view label_value = {},
                 std::string_view second_label_value = {}) {
    add_number(family, static_cast<double>(value), LabelValues(label_value, second_label_value));
  }
  // A gauge without a label: the sum of the numerators over the sum of the denominators.
  void add_ratio(const Family& family, double numerator, double denominator);
  // Exports one bucket for each power of two from 16 us.
  void add_histogram(const Family& family, const LatencyHistogram<std::uint64_t>& histogram,
                     std::string_view label_value = {});

  std::vector<prometheus::MetricFamily> list_families() const;

 private:
  using LabelValues = std::pair<std::string, std::string>;

  struct Entry {
    prometheus::MetricFamily header;
    std::map<LabelValues, prometheus::ClientMetric> series;
    double numerator_sum = 0;
    double denominator_sum = 0;
  };

  void add_number(const Family& family, double value, const LabelValues& label_values);
  prometheus::ClientMetric& find_series(const Family& family, prometheus::MetricType type,
                                        const LabelValues& label_values);

  std::map<std::string, Entry> entries_;
};

}  // namespace twinblk
