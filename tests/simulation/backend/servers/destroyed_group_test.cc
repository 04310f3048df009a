// What an operator can still do after a group has lost more than it tolerates.

#include "server_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::stripe::testing {
namespace {

using DestroyedGroupTest = ServerFixture;

TEST_F(DestroyedGroupTest, RootGroupOfThreeServersRestartsWithItsEvictedMember) {
  start_three_servers();
  write_blocks({0, 4}, 7);
  cluster_->stop_server(get_server(2));
  write_blocks({0, 4}, 8);
  get_simulator().run_for(2s);
  holder_ = nullptr;
  empty_drives({0, 1});
  cluster_->start_server(get_server(2));
  get_simulator().run_for(5s);
  EXPECT_GT(abandon_nodes({"storage0", "storage1"}), 0U);
  get_simulator().run_for(20s);
  ASSERT_THAT(cluster_->check_redundancy().problems,
              ::testing::Not(Contains(HasSubstr("node abandon"))));
  // The surviving root is below its anchor.
  EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
  ASSERT_TRUE(delete_test_volume(*cluster_, record_).is_ok());
  open_new_volume(VolumeId{2});
  write_blocks({0, 4}, 9);
  expect_recovery(Stamps(4, 9));
}

// The other servers learn of a tombstone only from the members of its root's group.
TEST_F(DestroyedGroupTest, VolumeIsFreedIfItsTombstoneIsDestroyedAtOnce) {
  constexpr std::size_t kServerCount = 6;
  start_cluster({.server_count = kServerCount});
  for (std::uint64_t block = 0; block < 8; ++block) {
    write_blocks({block, 1}, 7);
  }
  holder_ = nullptr;
  std::set<std::string> names;
  for (const auto& member : get_table().find_group(record_.root_group_id)->members()) {
    names.insert(get_table().find_drive(DriveId{member.drive_id()})->node_name());
  }
  ASSERT_TRUE(delete_test_volume(*cluster_, record_).is_ok());
  for (std::size_t index = 0; index < kServerCount; ++index) {
    if (names.contains(get_server(index).record.name())) {
      empty_drives({index});
    }
  }
  get_simulator().run_for(3s);
  ASSERT_GT(abandon_nodes(names), 0U);
  get_simulator().run_for(60s);

  std::set<VolumeId> stored_ids;
  for (std::size_t index = 0; index < kServerCount; ++index) {
    for (const UnitDescriptor& unit : get_drive(index).list_units({}, 1)) {
      stored_ids.insert(unit.stripe_id.volume_id);
    }
  }
  expect_at_most("stored_volume_count", static_cast<double>(stored_ids.size()), 0,
                 ExpectedFailure{.regression_limit = 1});
  open_new_volume(VolumeId{2});
  write_blocks({0, 4}, 9);
  EXPECT_EQ(read_on_new_host({0, 4}), Stamps(4, 9));
}

TEST_F(DestroyedGroupTest, LostBlockIsCriticalAndDelaysNoDrain) {
  start_cluster({.server_count = 3, .server = {.scrub_interval = 2s}});
  expect_completion(holder_->commit_extents({make_extent({0, 1}, 7), make_extent({1, 1}, 8)}), 1s);
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).make_block_unreadable(find_stamp(index, 7).front());
  }
  get_simulator().run_for(10s);
  cluster_->add_server(0);
  get_server(0).record.set_is_draining(true);
  get_simulator().run_for(60s);
  EXPECT_EQ(count_groups(0), 0U);
  EXPECT_THAT(cluster_->check_redundancy().problems,
              Contains(HasSubstr("too few reachable intact")));
  EXPECT_EQ(get_read_code({0, 1}), ErrorCode::kCorruption);
  EXPECT_EQ(find_stamp(3, 8).size(), 1U);
  write_blocks({0, 1}, 9);
  expect_completion(holder_->get_volume().collect_before_release(), 20s);
  expect_recovery({9, 8});
}

// No drive can tell which of two differing pages is right. Only a reader has the checksum.
TEST_F(DestroyedGroupTest, DrainKeepsTheOnlyRightPageOfADamagedStripe) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.seed = seed, .server_count = 3, .server = {.scrub_interval = 2s}});
    expect_completion(holder_->commit_extents({make_extent({0, 1}, 7), make_extent({1, 1}, 8)}),
                      1s);
    for (std::size_t index = 0; index < 3; ++index) {
      get_device(index).make_block_unreadable(find_stamp(index, 7).front());
    }
    corrupt_stamp(1, 8);
    get_device(2).make_block_unreadable(find_stamp(2, 8).front());
    get_simulator().run_for(10s);
    cluster_->add_server(0);
    get_server(0).record.set_is_draining(true);
    get_simulator().run_for(60s);
    EXPECT_THAT(read_on_new_host({1, 1}), ElementsAre(8));
    EXPECT_EQ(count_groups(0), 0U);
  }
}

// The two others outvote its page, but a repair may have copied a wrong one between them.
TEST_F(DestroyedGroupTest, CorruptPageOfALostStripeDelaysNoDrain) {
  start_cluster({.server_count = 3, .server = {.scrub_interval = 2s}});
  expect_completion(holder_->commit_extents({make_extent({0, 1}, 7), make_extent({1, 1}, 8)}), 1s);
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).make_block_unreadable(find_stamp(index, 7).front());
  }
  corrupt_stamp(0, 8);
  get_simulator().run_for(10s);
  cluster_->add_server(0);
  get_server(0).record.set_is_draining(true);
  get_simulator().run_for(60s);
  EXPECT_EQ(count_groups(0), 0U);
  EXPECT_THAT(read_on_new_host({1, 1}), ElementsAre(8));
  write_blocks({0, 1}, 9);
  expect_completion(holder_->get_volume().collect_before_release(), 20s);
  expect_recovery({9, 8});
}

// The replacement has the others' page by then, and stores only one unit of the stripe.
TEST_F(DestroyedGroupTest, CorruptPageOfADriveThatReturnsAfterItsReplacementDelaysNoDrain) {
  start_cluster({.server_count = 3, .server = {.scrub_interval = 2s}});
  expect_completion(holder_->commit_extents({make_extent({0, 1}, 7), make_extent({1, 1}, 8)}), 1s);
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).make_block_unreadable(find_stamp(index, 7).front());
  }
  corrupt_stamp(0, 8);
  get_simulator().run_for(10s);
  cluster_->stop_server(get_server(0));
  cluster_->add_server(0);
  get_server(0).record.set_is_draining(true);
  get_simulator().run_for(10s);
  cluster_->start_server(get_server(0));
  get_simulator().run_for(60s);
  EXPECT_THAT(cluster_->check_redundancy().problems, Contains(HasSubstr("cannot be drained")));
  expect_at_most("undrained_group_count", count_groups(0), 0,
                 ExpectedFailure{.regression_limit = 1});
  write_blocks({0, 1}, 9);
  expect_completion(holder_->get_volume().collect_before_release(), 20s);
  EXPECT_TRUE(poll_until([&] { return count_groups(0) == 0; }, 60s));
  expect_recovery({9, 8});
}

TEST_F(DestroyedGroupTest, SurvivingUnitsOfLostStripesMoveAndTheHealthNamesTheLoss) {
  constexpr BlockRange kRange{0, 1024};
  start_cluster({.server_count = 6});
  write_blocks(kRange, 7);
  get_simulator().run_for(2s);
  // The two that remain have data units, and no stripe of 3+3 can be decoded.
  std::vector<std::size_t> indexes{0, 1, 2, 3, 4, 5};
  std::ranges::sort(indexes, std::greater(),
                    [this](std::size_t index) { return find_stamp(index, 7).size(); });
  const std::size_t page_count = find_stamp(indexes[0], 7).size();
  ASSERT_GT(page_count, 0U);
  empty_drives({indexes[2], indexes[3], indexes[4], indexes[5]});
  get_simulator().run_for(3s);
  abandon_nodes({"storage0", "storage1", "storage2", "storage3", "storage4", "storage5"});
  get_simulator().run_for(30s);
  const std::vector<std::string> problems = cluster_->check_redundancy().problems;
  EXPECT_THAT(problems, Contains(HasSubstr("Overwrite or discard")));
  EXPECT_THAT(problems, ::testing::Not(Contains(HasSubstr("node abandon"))));

  cluster_->add_server(indexes[0] % 3);
  get_server(indexes[0]).record.set_is_draining(true);
  EXPECT_TRUE(poll_until([&] { return count_groups(indexes[0]) == 0; }, 60s));
  EXPECT_GE(find_stamp(6, 7).size(), page_count);
  EXPECT_TRUE(poll_until([&] { return get_health() == RedundancyLevel::kCritical; }, 10s));
}

}  // namespace
}  // namespace twinblk::stripe::testing
