// Root groups that are left with one running in-sync member.

#include "server_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::stripe::testing {
namespace {

using LastRootMemberTest = ServerFixture;

// The last member is a new disk, which vanishes when the operator corrects both exchanges.
TEST_F(LastRootMemberTest, ExchangedDisksThatReturnNeedNoOperator) {
  start_three_servers();
  write_blocks({0, 1}, 7);
  holder_ = nullptr;
  Drives original_drives = empty_drives({0});
  ASSERT_TRUE(wait_until_healthy());
  cluster_->stop_server(get_server(1));
  get_simulator().run_for(3s);
  original_drives.merge(empty_drives({2}));
  get_simulator().run_for(3s);

  exchange_drives(original_drives);
  cluster_->start_server(get_server(1));
  EXPECT_THAT(read_on_new_host({0, 1}), ElementsAre(7));
}

// The returned disk is an outgoing member, whose handover waits for the disk that replaced it.
TEST_F(LastRootMemberTest, ReturnedDiskRejoinsWhileAnotherNodeIsDown) {
  start_three_servers();
  write_blocks({0, 1}, 7);
  holder_ = nullptr;
  Drives original_drives = empty_drives({0});
  ASSERT_TRUE(wait_until_healthy());
  cluster_->stop_server(get_server(1));
  get_simulator().run_for(3s);
  exchange_drives(original_drives);

  EXPECT_THAT(read_on_new_host({0, 1}), ElementsAre(7));
  cluster_->start_server(get_server(1));
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_THAT(read_on_new_host({0, 1}), ElementsAre(7));
}

// The restarted member cannot rule out its own rollback.
TEST_F(LastRootMemberTest, RestartedMemberWaitsUntilTheLostOneIsReplaced) {
  start_three_servers();
  cluster_->stop_server(get_server(0));
  write_blocks({0, 1}, 7);
  holder_ = nullptr;
  cluster_->stop_server(get_server(1));
  restart_running_servers();
  cluster_->start_server(get_server(0));

  const Stamps stamps = read_on_new_host({0, 1});
  EXPECT_THAT(stamps, ::testing::Each(7));
  EXPECT_EQ(get_health(), RedundancyLevel::kCritical);
  EXPECT_THAT(cluster_->check_redundancy().problems,
              ::testing::Contains(::testing::HasSubstr("node abandon storage1")));
  empty_drives({1});
  const bool is_replacement_enough = wait_until_healthy();
  expect_at_most("operator_step_count",
                 !stamps.empty()         ? 0
                 : is_replacement_enough ? 1
                                         : 2,
                 0, ExpectedFailure{.regression_limit = 1});
  expect_recovery({7});
}

// Both returned disks have the root, but were evicted so that the restarted member could catch up.
TEST_F(LastRootMemberTest, ReturnedDisksNeedNoOperatorAfterTheLastMemberIsDestroyed) {
  start_three_servers();
  write_blocks({0, 1}, 7);
  holder_ = nullptr;
  cluster_->stop_server(get_server(2));
  Drives original_drives = empty_drives({0, 1});
  cluster_->start_server(get_server(2));
  ASSERT_TRUE(get_simulator().run_until([&] {
    return std::ranges::count(get_table().find_group(record_.root_group_id)->members(),
                              proto::GroupMember::IN_SYNC, &proto::GroupMember::state) == 1;
  }));
  cluster_->stop_server(get_server(2));
  exchange_drives(original_drives);
  empty_drives({2});

  const Stamps stamps = read_on_new_host({0, 1});
  EXPECT_THAT(stamps, ::testing::Each(7));
  expect_at_most("operator_step_count", stamps.empty() ? 1 : 0, 0,
                 ExpectedFailure{.regression_limit = 1});
  abandon_nodes({"storage2"});
  expect_recovery({7});
}

}  // namespace
}  // namespace twinblk::stripe::testing
