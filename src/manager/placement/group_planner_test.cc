#include "manager/placement/group_planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "manager/placement/cluster_space.h"
#include "manager/placement/group_health.h"
#include "manager/placement/test_fleet.h"

namespace twinblk::stripe::testing {
namespace {

using Member = proto::GroupMember;

void expect_groups_survive_a_rack_and_a_server(const GroupTable& table) {
  for (const auto& [group_id, group] : table.get_groups()) {
    std::map<std::string, std::uint32_t> counts_by_rack;
    std::set<std::string> nodes;
    for (const Member& member : group.members()) {
      const proto::Drive& drive = *table.find_drive(DriveId{member.drive_id()});
      ASSERT_TRUE(nodes.insert(drive.node_name()).second);
      ASSERT_LT(counts_by_rack[drive.rack()]++,
                group.kind() == proto::StripeGroup::ROOTS ? 1 : group.parity_count() - 1);
    }
  }
}

std::size_t count_members(const GroupTable& table, Member::State state) {
  std::size_t count = 0;
  for (const auto& [group_id, group] : table.get_groups()) {
    if (group.kind() == proto::StripeGroup::UNITS) {
      count += static_cast<std::size_t>(std::ranges::count(group.members(), state, &Member::state));
    }
  }
  return count;
}

void stop_server(ServerPoll& server) {
  server.drives.clear();
  server.error = Status(ErrorCode::kUnavailable, "connection refused");
}

TEST(GroupPlannerTest, CodeIsTheWidestThatSurvivesARackAndAServer) {
  struct Case {
    std::size_t server_count;
    std::size_t rack_count;
    ErasureCode expected_code;
  };
  for (const Case& test : {Case{3, 3, {1, 2}}, Case{5, 3, {1, 2}}, Case{6, 3, {3, 3}},
                           Case{20, 5, {3, 3}}, Case{10, 6, {3, 3}}, Case{11, 6, {8, 3}}}) {
    TestFleet fleet(test.server_count, test.rack_count, /*drives_per_server=*/2);
    ASSERT_TRUE(fleet.commit_plans_until_settled());
    EXPECT_EQ(fleet.get_table().get_usual_code(), test.expected_code) << test.server_count;
    expect_groups_survive_a_rack_and_a_server(fleet.get_table());
  }
}

TEST(GroupPlannerTest, TwoRacksGetNoGroup) { EXPECT_EQ(TestFleet(8, 2).commit_plan(), 0U); }

TEST(GroupPlannerTest, SomeReplicatedGroupAvoidsEvenTheLargestRack) {
  TestFleet fleet(3, 3);
  fleet.add_server(3, /*drive_count=*/1, 1000 * TestFleet::kDriveSizeBytes);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  const GroupTable& table = fleet.get_table();
  for (const auto& [drive_id, drive] : table.get_drives()) {
    EXPECT_TRUE(std::ranges::any_of(table.list_unit_groups(kReplicatedCode), [&](GroupId group_id) {
      return find_member(*table.find_group(group_id), DriveId{drive.id()}) == nullptr;
    })) << drive.rack();
  }
}

TEST(GroupPlannerTest, PlansEndAlthoughOneRackHasMostDrives) {
  TestFleet fleet(4, 4, /*drives_per_server=*/2);
  fleet.add_server(0, /*drive_count=*/6);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  // A plan samples the groups, so one without a change proves little.
  for (int plan_count = 0; plan_count < 20; ++plan_count) {
    fleet.report_groups();
    ASSERT_EQ(fleet.commit_plan(), 0U);
  }
}

// B11.
TEST(GroupPlannerTest, OutgoingMemberIsReleasedOnlyAfterEveryMemberHasAllCurrentUnits) {
  TestFleet fleet(4, 3);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  fleet.get_servers()[0].is_draining = true;
  fleet.commit_plan();
  const std::size_t outgoing_count = count_members(fleet.get_table(), Member::OUTGOING);
  ASSERT_GT(outgoing_count, 0U);
  const auto expect_no_release = [&](auto edit_status) {
    fleet.report_groups([&](const Member& member, proto::GroupStatus& status) {
      if (member.state() == Member::JOINING) {
        edit_status(status);
      }
    });
    fleet.commit_plan();
    EXPECT_EQ(count_members(fleet.get_table(), Member::OUTGOING), outgoing_count);
  };
  expect_no_release([](proto::GroupStatus& status) { status.set_is_caught_up(false); });
  expect_no_release([](proto::GroupStatus& status) { status.set_version(status.version() - 1); });
  expect_no_release([](proto::GroupStatus& status) { status.set_missing_unit_count(1); });

  for (int round = 0; round < 2; ++round) {
    fleet.report_groups(
        [](const Member&, proto::GroupStatus& status) { status.set_stored_bytes(1); });
    fleet.commit_plan();
  }
  EXPECT_EQ(count_members(fleet.get_table(), Member::RELEASED), outgoing_count);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  EXPECT_EQ(count_members(fleet.get_table(), Member::RELEASED), 0U);
}

TEST(GroupPlannerTest, LostMemberLeavesAsSoonAsItsReplacementHasAllUnits) {
  TestFleet fleet(4, 3);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  ServerPoll& server = fleet.get_servers()[0];
  server.is_draining = true;
  fleet.commit_plan();
  server.drives.clear();
  fleet.report_groups([](const Member& member, proto::GroupStatus& status) {
    status.set_is_caught_up(member.state() == Member::JOINING);
  });
  FleetView view = fleet.make_view();
  for (DriveView& drive : view.get_drives()) {
    drive.record.set_is_suspended(drive.report == nullptr);
  }
  const auto groups = plan_groups(fleet.get_table(), view, kReplicatedCode, {}, [] { return 1U; });
  const auto is_complete = [](const proto::StripeGroup& group) {
    return group.version() != 0 && group.kind() == proto::StripeGroup::UNITS &&
           group.members_size() == 3;
  };
  EXPECT_EQ(std::ranges::count_if(groups, is_complete),
            count_members(fleet.get_table(), Member::OUTGOING));
  EXPECT_TRUE(std::ranges::any_of(groups, is_complete));
}

// B7.
TEST(GroupPlannerTest, UnlistedDriveWithUnitsBecomesAnOutgoingMember) {
  TestFleet fleet(3, 3);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  const GroupId group_id = fleet.get_table().list_unit_groups(kReplicatedCode).front();
  fleet.add_server(0);
  proto::GroupStatus status;
  status.set_group_id(to_integer(group_id));
  status.set_stored_bytes(kBlockSize);
  status.set_unit_index(2);
  DriveReport& drive = fleet.get_servers().back().drives.front();
  drive.groups = std::make_shared<std::vector<proto::GroupStatus>>(1, status);
  fleet.commit_plan();
  const Member* member =
      find_member(*fleet.get_table().find_group(group_id), DriveId{drive.status.id()});
  ASSERT_NE(member, nullptr);
  EXPECT_EQ(member->state(), Member::OUTGOING);
  EXPECT_EQ(member->unit_index(), 2U);
}

TEST(GroupPlannerTest, RestoredGroupChangesOnlyWhileMostOfItsMembersAnswer) {
  TestFleet fleet(3, 3);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  fleet.commit_plan(/*rebuild_version=*/1000);
  fleet.add_server(0);
  std::vector<ServerPoll>& servers = fleet.get_servers();
  const ServerPoll second_server = servers[1];
  servers[0].is_draining = true;
  stop_server(servers[1]);
  stop_server(servers[2]);
  fleet.commit_plan();
  EXPECT_EQ(count_members(fleet.get_table(), Member::OUTGOING), 0U);
  servers[1] = second_server;
  fleet.commit_plan();
  EXPECT_EQ(count_members(fleet.get_table(), Member::OUTGOING), 1U);
}

TEST(GroupHealthTest, LevelIsOkOnlyWhileEveryMemberHasAllCurrentUnits) {
  TestFleet fleet(6, 3);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  const auto assess_level = [&](auto edit_status) {
    fleet.report_groups([&](const Member& member, proto::GroupStatus& status) {
      if (member.unit_index() == 5) {
        edit_status(status);
      }
    });
    return assess_groups(fleet.get_table(), fleet.make_view(), fleet.get_servers()).level;
  };
  using enum RedundancyLevel;
  EXPECT_EQ(assess_level([](auto&) {}), kOk);
  EXPECT_EQ(assess_level([](auto& status) { status.set_is_caught_up(false); }), kDegraded);
  EXPECT_EQ(assess_level([](auto& status) { status.set_version(0); }), kDegraded);
  EXPECT_EQ(assess_level([](auto& status) { status.set_missing_unit_count(1); }), kDegraded);
  EXPECT_EQ(assess_level([](auto& status) { status.set_lost_unit_count(1); }), kCritical);
}

// B8.
TEST(SpaceTrackerTest, FullRackEndsAdmissionAndLowersTheGarbageAllowance) {
  TestFleet fleet(3, 3);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  SpaceTracker tracker;
  const auto compute_space = [&](double fill) {
    proto::DriveStatus& status = fleet.get_servers()[0].drives[0].status;
    status.set_allocated_bytes(static_cast<std::uint64_t>(fill * TestFleet::kDriveSizeBytes));
    status.set_available_bytes(TestFleet::kDriveSizeBytes - status.allocated_bytes());
    tracker.update_space(fleet.get_table(), fleet.make_view(), /*host_count=*/4,
                         /*volume_count=*/1);
    return tracker.get_space().value_or(proto::ClusterSpace());
  };
  EXPECT_DOUBLE_EQ(compute_space(0.85).max_garbage_allowance(), 1);
  EXPECT_DOUBLE_EQ(compute_space(0.85).garbage_allowance(), 0.5);
  EXPECT_GT(compute_space(0.9).host_share_bytes(), 0U);
  EXPECT_LT(4 * compute_space(0.9).host_share_bytes(), TestFleet::kDriveSizeBytes / 10);
  EXPECT_NEAR(compute_space(0.95).max_garbage_allowance(), 0.27, 0.01);
  EXPECT_DOUBLE_EQ(compute_space(0.99).max_garbage_allowance(), 0.03);
  EXPECT_DOUBLE_EQ(compute_space(0.99).garbage_allowance(), 0.1);
  EXPECT_EQ(compute_space(0.99).host_share_bytes(), 0U);
}

// B8. Repair leaves a thirty-second of each drive.
TEST(SpaceTrackerTest, SharesFitIntoWhatTheRebuildOfAServerLeaves) {
  TestFleet fleet(4, 4);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  SpaceTracker tracker;
  const auto compute_shares = [&](double fill) {
    for (ServerPoll& server : fleet.get_servers()) {
      proto::DriveStatus& status = server.drives[0].status;
      status.set_allocated_bytes(static_cast<std::uint64_t>(fill * TestFleet::kDriveSizeBytes));
      status.set_available_bytes(TestFleet::kDriveSizeBytes - status.allocated_bytes());
    }
    tracker.update_space(fleet.get_table(), fleet.make_view(), /*host_count=*/4,
                         /*volume_count=*/1);
    return 4 * tracker.get_space()->host_share_bytes();
  };
  EXPECT_GT(compute_shares(0.1), TestFleet::kDriveSizeBytes / 3);
  // Each remaining drive then has 1 - 0.72 * 4 / 3 of its space.
  EXPECT_LE(compute_shares(0.72), TestFleet::kDriveSizeBytes / 20);
  EXPECT_LE(compute_shares(0.8), TestFleet::kDriveSizeBytes / 32);
  EXPECT_GT(compute_shares(0.9), TestFleet::kDriveSizeBytes / 64);
}

TEST(SpaceTrackerTest, SharesFitIntoWhatTheRebuildOfARackAndAServerLeaves) {
  TestFleet fleet(/*server_count=*/12, /*rack_count=*/6);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  for (ServerPoll& server : fleet.get_servers()) {
    proto::DriveStatus& status = server.drives[0].status;
    status.set_allocated_bytes(TestFleet::kDriveSizeBytes / 10 * 7);
    status.set_available_bytes(TestFleet::kDriveSizeBytes - status.allocated_bytes());
  }
  SpaceTracker tracker;
  tracker.update_space(fleet.get_table(), fleet.make_view(), /*host_count=*/1, /*volume_count=*/1);
  // Nine drives then store 8.4 drives of data, and a replicated stripe takes three times its size.
  EXPECT_LE(tracker.get_space()->host_share_bytes(), TestFleet::kDriveSizeBytes / 5);
  EXPECT_GT(tracker.get_space()->host_share_bytes(), TestFleet::kDriveSizeBytes / 20);
}

TEST(SpaceTrackerTest, UnusableSpaceOfALargeRackLimitsNoShare) {
  TestFleet fleet(/*server_count=*/4, /*rack_count=*/4);
  for (int count = 0; count < 9; ++count) {
    fleet.add_server(/*rack_index=*/0);
  }
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  SpaceTracker tracker;
  tracker.update_space(fleet.get_table(), fleet.make_view(), /*host_count=*/1, /*volume_count=*/1);
  // The three small racks hold one drive of replicated data.
  EXPECT_GT(tracker.get_space()->host_share_bytes(), TestFleet::kDriveSizeBytes / 4);
  EXPECT_LE(tracker.get_space()->host_share_bytes(), TestFleet::kDriveSizeBytes);
}

TEST(GroupPlannerTest, FullFleetSpreadsEachDriveAndAChangeCostsItsOwnSize) {
  TestFleet fleet(/*server_count=*/600, /*rack_count=*/30, /*drives_per_server=*/12);
  while (fleet.commit_plan() > 0) {
  }
  const GroupTable& table = fleet.get_table();
  expect_groups_survive_a_rack_and_a_server(table);
  for (const auto& [drive_id, drive] : table.get_drives()) {
    std::set<std::uint64_t> partner_ids;
    for (const GroupId group_id : table.list_groups_of_drive(drive_id)) {
      for (const Member& member : table.find_group(group_id)->members()) {
        partner_ids.insert(member.drive_id());
      }
    }
    ASSERT_GT(partner_ids.size(), 400U);
    ASSERT_LT(table.list_groups_of_drive(drive_id).size(), 64U);
  }

  // A copy that reads the table in pages ends with the same contents.
  proto::GetGroupTableRequest request;
  proto::GroupTableUpdate pages;
  do {
    const proto::GroupTableUpdate page = table.make_update(request);
    EXPECT_LT(page.ByteSizeLong(), kMiB);
    pages.MergeFrom(page);
    request.set_page_version(page.page_version());
  } while (request.page_version() != 0);
  GroupTable copy;
  ASSERT_TRUE(copy.apply_update(pages).is_ok());
  EXPECT_EQ(copy.get_digest(), table.get_header().digest());

  request.set_known_version(table.get_version());
  const std::uint64_t written_bytes = fleet.get_counters().written_bytes;
  fleet.get_servers()[0].is_draining = true;
  fleet.report_groups();
  const std::size_t change_count = fleet.commit_plan();
  EXPECT_GT(change_count, 500U);
  EXPECT_LT(fleet.get_counters().written_bytes - written_bytes, 300 * change_count);
  EXPECT_LT(table.make_update(request).ByteSizeLong(), 300 * change_count);
}

TEST(GroupTableTest, DamagedUpdateIsRefusedOrKeepsEveryMemberKnown) {
  TestFleet fleet(6, 3);
  ASSERT_TRUE(fleet.commit_plans_until_settled());
  const std::string bytes = fleet.get_table().make_update({}).SerializeAsString();
  RandomSource random(1);
  int refusal_count = 0;
  for (int attempt = 0; attempt < 5000; ++attempt) {
    std::string damaged_bytes = bytes;
    damaged_bytes[random.generate() % bytes.size()] = static_cast<char>(random.generate());
    proto::GroupTableUpdate update;
    GroupTable table;
    if (update.ParseFromString(damaged_bytes) && !table.apply_update(update).is_ok()) {
      ++refusal_count;
      ASSERT_TRUE(table.get_drives().empty());
    }
    // It looks up every member.
    static_cast<void>(assess_groups(table, FleetView(table, fleet.get_servers(), true), {}));
  }
  EXPECT_GT(refusal_count, 0);
}

}  // namespace
}  // namespace twinblk::stripe::testing
