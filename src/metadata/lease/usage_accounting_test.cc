#include "metadata/lease/usage_accounting.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

proto::UsageReport make_report(std::uint64_t counter_id, std::uint64_t write_bytes) {
  proto::UsageReport report;
  report.set_counter_id(counter_id);
  report.set_write_bytes(write_bytes);
  return report;
}

TEST(UsageAccountingTest, RepeatedLateAndLostReportsCountOnce) {
  proto::UsageRecord usage;
  add_usage_report(usage, make_report(1, 10), {});
  add_usage_report(usage, make_report(1, 30), make_report(1, 20));
  add_usage_report(usage, make_report(1, 20), make_report(1, 10));
  add_usage_report(usage, make_report(1, 30), make_report(1, 20));
  EXPECT_EQ(usage.write_bytes(), 30U);
}

TEST(UsageAccountingTest, HostThatReturnsAfterItsReportWasEvictedAddsOnlyItsIncrease) {
  proto::UsageRecord usage;
  for (std::uint64_t counter_id = 1; counter_id <= 9; ++counter_id) {
    add_usage_report(usage, make_report(counter_id, 100), {});
  }
  ASSERT_EQ(find_usage_report(usage, make_report(1, 0)), nullptr);
  add_usage_report(usage, make_report(1, 105), make_report(1, 100));
  EXPECT_EQ(usage.write_bytes(), 905U);
}

}  // namespace
}  // namespace twinblk
