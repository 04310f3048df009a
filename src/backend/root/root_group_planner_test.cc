#include "backend/root/root_group_planner.h"

#include <gtest/gtest.h>

#include <map>
#include <string>

namespace twinblk::stripe {
namespace {

class RootGroupPlannerTest : public testing::Test {
 protected:
  RootGroupPlannerTest() {
    for (std::uint64_t id = 1; id <= 4; ++id) {
      drives_[id].session_id = 1;
    }
    group_ = create_root_group(GroupId{9}, {DriveId{1}, DriveId{2}, DriveId{3}},
                               [this](DriveId id) { return drives_[to_integer(id)]; });
    report_catch_up({1, 2, 3});
  }

  void report_catch_up(std::initializer_list<std::uint64_t> drive_ids) {
    for (const std::uint64_t id : drive_ids) {
      drives_[id].group_version = group_.version();
      drives_[id].is_caught_up = true;
    }
  }

  // Applies one plan, and returns each member's drive id and the initial of its state.
  std::string plan_members() {
    const auto observe_drive = [this](DriveId id) { return drives_[to_integer(id)]; };
    const auto choose_drive = [](const std::vector<DriveId>&) { return std::optional(DriveId{4}); };
    group_ = plan_root_group(group_, {observe_drive, choose_drive}).value_or(group_);
    std::string members;
    for (const proto::GroupMember& member : group_.members()) {
      members += fmt::format("{}{}", member.drive_id(),
                             proto::GroupMember::State_Name(member.state()).front());
    }
    return members;
  }

  std::map<std::uint64_t, RootMemberObservation> drives_;
  proto::StripeGroup group_;
};

TEST_F(RootGroupPlannerTest, EvictsOnlyIfTwoInSyncMembersRun) {
  drives_[1] = {.is_suspended = true};
  drives_[2].session_id = 0;
  EXPECT_EQ(plan_members(), "1I2I3I");
  drives_[2].session_id = 1;
  EXPECT_EQ(plan_members(), "1E2I3I");
  drives_[2] = {.is_suspended = true};
  EXPECT_EQ(plan_members(), "1E2I3I");
}

TEST_F(RootGroupPlannerTest, RestartedMemberStaysInSyncUnderNewVersion) {
  EXPECT_EQ(plan_members(), "1I2I3I");
  EXPECT_EQ(group_.version(), 1U);
  drives_[1] = {.session_id = 2};
  EXPECT_EQ(plan_members(), "1I2I3I");
  EXPECT_EQ(group_.version(), 2U);
  EXPECT_EQ(group_.members(0).session_id(), 2U);
}

TEST_F(RootGroupPlannerTest, DrainWaitsForCatchUpUnderCurrentVersionAndSession) {
  drives_[1].needs_replacement = true;
  report_catch_up({4});
  EXPECT_EQ(plan_members(), "1I2I3I4J");
  EXPECT_EQ(plan_members(), "1I2I3I4J");
  report_catch_up({1, 2, 3, 4});
  drives_[4].session_id = 2;
  EXPECT_EQ(plan_members(), "1I2I3I4J");
  report_catch_up({1, 2, 3, 4});
  EXPECT_EQ(plan_members(), "1O2I3I4I");
  EXPECT_EQ(plan_members(), "1O2I3I4I");
  report_catch_up({1});
  EXPECT_EQ(plan_members(), "2I3I4I");
}

TEST_F(RootGroupPlannerTest, RestartedLastMemberServesOnlyAfterOthersAreAbandoned) {
  drives_[1] = drives_[2] = {.is_suspended = true, .needs_replacement = true};
  drives_[3] = {.session_id = 2};
  EXPECT_EQ(plan_members(), "1I2I3I");
  drives_[1].is_abandoned = drives_[2].is_abandoned = true;
  EXPECT_EQ(plan_members(), "3I");
  report_catch_up({3});
  EXPECT_EQ(plan_members(), "3I4J");
}

TEST_F(RootGroupPlannerTest, OutdatedGroupIsNotChanged) {
  drives_[1] = {.is_suspended = true};
  drives_[2].group_version = 5;
  EXPECT_EQ(plan_members(), "1I2I3I");
}

}  // namespace
}  // namespace twinblk::stripe
