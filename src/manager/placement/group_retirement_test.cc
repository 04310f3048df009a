#include <gtest/gtest.h>

#include "manager/placement/test_fleet.h"

namespace twinblk::stripe::testing {
namespace {

using Group = proto::StripeGroup;

class GroupRetirementTest : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(fleet_.commit_plans_until_settled()); }

  // Only the member with unit index zero stores `stored_bytes`.
  std::set<Group::State> plan_wide_groups(std::uint64_t stored_bytes, bool is_caught_up = true) {
    fleet_.report_groups([&](const proto::GroupMember& member, proto::GroupStatus& status) {
      if (member.unit_index() == 0) {
        status.set_stored_bytes(stored_bytes);
        status.set_is_caught_up(is_caught_up);
      }
    });
    fleet_.commit_plan();
    std::set<Group::State> states;
    for (const auto& [group_id, group] : fleet_.get_table().get_groups()) {
      if (group.data_count() == 3) {
        states.insert(group.state());
      } else {
        EXPECT_EQ(group.state(), Group::OPEN);
      }
    }
    return states;
  }

  TestFleet fleet_{6, 3};
};

TEST_F(GroupRetirementTest, GroupIsRetiredOnlyWhileItIsClosedAndEmpty) {
  fleet_.get_servers()[0].is_draining = true;
  EXPECT_EQ(plan_wide_groups(0), std::set{Group::CLOSED});
  EXPECT_TRUE(fleet_.get_table().list_unit_groups({3, 3}).empty());
  EXPECT_EQ(plan_wide_groups(kMiB), std::set{Group::CLOSED});
  EXPECT_EQ(plan_wide_groups(0, /*is_caught_up=*/false), std::set{Group::CLOSED});
  EXPECT_EQ(plan_wide_groups(0), std::set{Group::RETIRED});
  EXPECT_TRUE(fleet_.get_table().list_closed_groups().empty());
  // A drive that was rolled back returns with its units.
  EXPECT_EQ(plan_wide_groups(kMiB), std::set{Group::CLOSED});
}

TEST_F(GroupRetirementTest, UndrainOpensAClosedGroup) {
  fleet_.get_servers()[0].is_draining = true;
  ASSERT_EQ(plan_wide_groups(kMiB), std::set{Group::CLOSED});
  fleet_.get_servers()[0].is_draining = false;
  EXPECT_EQ(plan_wide_groups(kMiB), std::set{Group::OPEN});
  EXPECT_FALSE(fleet_.get_table().list_unit_groups({3, 3}).empty());
}

TEST_F(GroupRetirementTest, DrainClosesNoGroupUnlessTheRecodedDataFits) {
  const auto fill_drives = [&](std::uint64_t percent) {
    for (ServerPoll& server : fleet_.get_servers()) {
      proto::DriveStatus& status = server.drives[0].status;
      status.set_allocated_bytes(status.size_bytes() / 100 * percent);
      status.set_available_bytes(status.size_bytes() - status.allocated_bytes());
    }
  };
  // The six drives hold three drives' worth of guest data, and one rack keeps only one drive.
  fleet_.get_servers()[0].is_draining = true;
  fill_drives(30);
  EXPECT_EQ(plan_wide_groups(kMiB), std::set{Group::OPEN});
  fill_drives(25);
  EXPECT_EQ(plan_wide_groups(kMiB), std::set{Group::CLOSED});
}

TEST_F(GroupRetirementTest, FailureClosesNoGroup) {
  fleet_.get_servers()[0].drives.clear();
  fleet_.get_servers()[0].error = Status(ErrorCode::kUnavailable, "connection refused");
  EXPECT_EQ(plan_wide_groups(0), std::set{Group::OPEN});
}

TEST_F(GroupRetirementTest, DrainWithAReplacementClosesNoGroup) {
  fleet_.add_server(0);
  fleet_.get_servers()[0].is_draining = true;
  EXPECT_EQ(plan_wide_groups(0), std::set{Group::OPEN});
}

}  // namespace
}  // namespace twinblk::stripe::testing
