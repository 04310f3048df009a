#include "manager/placement/group_health.h"

#include <gmock/gmock.h>

#include "manager/placement/test_fleet.h"

namespace twinblk::stripe::testing {
namespace {

TEST(GroupHealthTest, OverwriteIsAdvisedOnlyIfNoDriveOrRepairCanCompleteTheStripe) {
  TestFleet fleet(6, 3);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  for (const bool is_final : {false, true}) {
    fleet.report_groups([&](const proto::GroupMember& /*member*/, proto::GroupStatus& status) {
      status.set_lost_unit_count(1);
      status.set_lacks_only_lost_units(is_final);
    });
    const RedundancyReport report =
        assess_groups(fleet.get_table(), fleet.make_view(), fleet.get_servers());
    EXPECT_EQ(report.level, RedundancyLevel::kCritical);
    EXPECT_THAT(report.problems,
                ::testing::Contains(::testing::HasSubstr("verwrite")).Times(is_final ? 1 : 0));
  }
}

}  // namespace
}  // namespace twinblk::stripe::testing
