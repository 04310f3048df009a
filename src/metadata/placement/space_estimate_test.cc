#include "metadata/placement/space_estimate.h"

#include <gtest/gtest.h>

namespace twinblk::stripe {
namespace {

// Drive 1 is in both groups, and drives 2 to 5 are in one each.
class SpaceEstimateTest : public testing::Test {
 protected:
  SpaceEstimateTest() {
    proto::GroupTableUpdate update;
    update.mutable_header()->set_format_version(kGroupTableFormatVersion);
    update.mutable_header()->set_version(1);
    for (std::uint64_t id = 1; id <= 5; ++id) {
      proto::Drive& drive = *update.add_drives();
      drive.set_id(id);
      drive.set_version(1);
      report_.add_drive_ids(id);
      report_.add_available_bytes(id == 1 ? 100 * kMiB : kGiB);
    }
    for (std::uint64_t id = 1; id <= 2; ++id) {
      proto::StripeGroup& group = *update.add_groups();
      group.set_id(id);
      group.set_version(1);
      group.set_kind(proto::StripeGroup::UNITS);
      group.set_data_count(1);
      group.set_parity_count(2);
      for (const std::uint64_t drive_id : {std::uint64_t{1}, 2 * id, 2 * id + 1}) {
        const auto unit_index = static_cast<std::uint32_t>(group.members_size());
        proto::GroupMember& member = *group.add_members();
        member.set_drive_id(drive_id);
        member.set_state(proto::GroupMember::IN_SYNC);
        member.set_unit_index(unit_index);
      }
    }
    const Status status = table_.apply_update(update);
    CHECK(status.is_ok(), "{}", status);
    report_.set_host_fraction(0.5);
    report_.set_margin_bytes(20 * kMiB);
    assign_host_share(report_, 100 * kMiB);
    estimate_.apply_report(report_, table_, TimePoint());
  }

  ClusterSpace observe_drive(std::uint64_t drive_id, std::uint64_t available_bytes) {
    estimate_.record_observation(DriveId{drive_id}, available_bytes, TimePoint());
    return estimate_.get_space();
  }

  GroupTable table_;
  proto::ClusterSpace report_;
  SpaceEstimate estimate_;
};

TEST_F(SpaceEstimateTest, ShareFollowsTheDriveThatLimitsTheGroups) {
  EXPECT_EQ(observe_drive(2, 500 * kMiB).host_share_bytes, 40 * kMiB);
  EXPECT_EQ(observe_drive(1, 60 * kMiB).host_share_bytes, 20 * kMiB);
  EXPECT_EQ(observe_drive(1, 20 * kMiB).host_share_bytes, 0U);
  EXPECT_FALSE(estimate_.get_space().is_exhausted);
  EXPECT_TRUE(observe_drive(1, 9 * kMiB).is_exhausted);
  EXPECT_EQ(observe_drive(1, kGiB).host_share_bytes, 40 * kMiB);
}

TEST_F(SpaceEstimateTest, GarbageAllowanceFollowsTheDrivesBetweenReports) {
  report_.set_garbage_ramp_bytes(80 * kMiB);
  report_.set_max_garbage_allowance(0.9);
  estimate_.apply_report(report_, table_, TimePoint());
  EXPECT_DOUBLE_EQ(estimate_.get_space().garbage_allowance, 0.9);
  EXPECT_NEAR(observe_drive(1, 60 * kMiB).garbage_allowance, 0.5, 0.001);
  EXPECT_DOUBLE_EQ(observe_drive(1, 0).garbage_allowance, 0.03);
  EXPECT_DOUBLE_EQ(observe_drive(1, kGiB).garbage_allowance, 0.9);
}

TEST_F(SpaceEstimateTest, ManagerOfAnEarlierReleaseSetsTheGarbageAllowance) {
  report_.set_garbage_allowance(0.3);
  estimate_.apply_report(report_, table_, TimePoint());
  EXPECT_DOUBLE_EQ(observe_drive(1, 60 * kMiB).garbage_allowance, 0.3);
}

TEST_F(SpaceEstimateTest, FullMemberOfEachGroupEndsTheShare) {
  EXPECT_GT(observe_drive(2, 0).host_share_bytes, 0U);
  EXPECT_EQ(observe_drive(5, 0).host_share_bytes, 0U);
}

}  // namespace
}  // namespace twinblk::stripe
