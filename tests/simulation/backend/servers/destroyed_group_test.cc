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

TEST_F(DestroyedGroupTest, LostBlockDelaysADrainUntilItIsOverwritten) {
  start_cluster({.server_count = 3, .server = {.scrub_interval = 2s}});
  expect_completion(holder_->commit_extents({make_extent({0, 1}, 7), make_extent({1, 1}, 8)}), 1s);
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).make_block_unreadable(find_stamp(index, 7).front());
  }
  get_simulator().run_for(10s);
  cluster_->add_server(0);
  get_server(0).record.set_is_draining(true);
  get_simulator().run_for(60s);
  EXPECT_THAT(cluster_->check_redundancy().problems,
              Contains(HasSubstr("A drain of their drives")));
  expect_at_most("undrained_group_count", count_groups(0), 0,
                 ExpectedFailure{.regression_limit = 1});
  write_blocks({0, 1}, 9);
  expect_completion(holder_->get_volume().collect_before_release(), 20s);
  EXPECT_TRUE(poll_until([&] { return count_groups(0) == 0; }, 60s));
  expect_recovery({9, 8});
}

}  // namespace
}  // namespace twinblk::stripe::testing
