#include "manager/etcd/etcd_member.h"

#include "manager/etcd/member_startup.h"
#include "manager/etcd/test_cluster.h"

namespace twinblk {
namespace {

namespace fs = std::filesystem;

class EtcdMemberTest : public EtcdClusterTest {
 protected:
  void save_disk(int index) {
    signal_member(index, SIGSTOP);
    fs::copy(get_options(index).data_directory, saved_disk_, fs::copy_options::recursive);
    signal_member(index, SIGCONT);
  }

  void erase_disk(int index) { fs::remove_all(get_options(index).data_directory); }

  void restore_disk(int index) {
    erase_disk(index);
    fs::rename(saved_disk_, get_options(index).data_directory);
  }

  // Afterward "key" is "new" only on the disk of member 2: member 0 missed the write, and the disk
  // of member 1 lost it.
  void stop_with_one_current_disk() {
    start_cluster(3);
    write_key("key", "old");
    save_disk(1);
    kill_member(0);
    write_key("key", "new");
    kill_all_members();
    restore_disk(1);
  }

 private:
  fs::path saved_disk_ = directory.get_path() / "saved";
};

TEST_F(EtcdMemberTest, SingleMemberKeepsDataAcrossRestart) {
  start_cluster(1);
  const Revision revision = write_key("key", "value");
  kill_member(0);
  const RaftLogPosition position = *read_raft_log_position(get_etcd_directory(get_options(0)));
  EXPECT_EQ(position.term, 2U);
  EXPECT_GT(position.index, static_cast<std::uint64_t>(revision));
  start_member(0);
  EXPECT_EQ(read_key("key"), "value");
}

TEST_F(EtcdMemberTest, MembersWithEmptyAndOldDisksRejoinAsLearners) {
  start_cluster(3);
  save_disk(1);
  write_key("key", "value");
  for (int index = 0; index < 3; ++index) {
    kill_member(index);
    index == 1 ? restore_disk(index) : erase_disk(index);
    start_member(index);
    ASSERT_TRUE(wait_until_logged(index, "rejoins as a learner"));
    ASSERT_TRUE(wait_until_all_vote());
  }
  kill_member(0);
  EXPECT_EQ(read_key("key"), "value");
}

TEST_F(EtcdMemberTest, MemberThatCrashesWhileJoiningJoinsAgain) {
  start_cluster(3);
  write_key("key", "value");
  for (int crash = 0; crash < 3; ++crash) {
    kill_member(2);
    start_member(2);
    ASSERT_TRUE(wait_until_logged(2, "rejoins as a learner"));
  }
  ASSERT_TRUE(wait_until_all_vote());
  kill_member(0);
  EXPECT_EQ(read_key("key"), "value");
}

TEST_F(EtcdMemberTest, VoterRestartsWhileAnotherMemberIsJoining) {
  start_cluster(3);
  write_key("key", "value");
  kill_member(0);
  start_member(0);
  ASSERT_TRUE(wait_until_logged(0, "rejoins as a learner"));
  kill_member(1);
  start_member(1);
  ASSERT_TRUE(wait_until_all_vote());
  EXPECT_EQ(read_key("key"), "value");
}

TEST_F(EtcdMemberTest, ClusterRestartsAfterCrashDuringJoin) {
  start_cluster(3);
  write_key("key", "value");
  kill_member(0);
  start_member(0);
  ASSERT_TRUE(wait_until_logged(0, "rejoins as a learner"));
  kill_all_members();
  for (int index = 0; index < 3; ++index) {
    start_member(index);
  }
  ASSERT_TRUE(wait_until_all_vote());
  EXPECT_EQ(read_key("key"), "value");
}

TEST_F(EtcdMemberTest, TwoMembersRestartTogetherWithOneEmptyDisk) {
  start_cluster(3);
  write_key("key", "value");
  kill_member(0);
  kill_member(1);
  erase_disk(0);
  start_member(0);
  start_member(1);
  ASSERT_TRUE(wait_until_all_vote());
  EXPECT_EQ(read_key("key"), "value");
}

TEST_F(EtcdMemberTest, TwoOfFiveMembersRejoinTogether) {
  start_cluster(5);
  write_key("key", "value");
  for (const int index : {1, 3}) {
    kill_member(index);
  }
  for (const int index : {1, 3}) {
    start_member(index);
  }
  ASSERT_TRUE(wait_until_all_vote());
  kill_member(0);
  kill_member(2);
  EXPECT_EQ(read_key("key"), "value");
}

// The pauses choose the moments of the crashes; no result depends on their length.
TEST_F(EtcdMemberTest, ClusterRecoversFromRestartsAtRandomMoments) {
  start_cluster(3);
  std::minstd_rand random(static_cast<unsigned>(::testing::UnitTest::GetInstance()->random_seed()));
  for (int round = 0; round < 2; ++round) {
    write_key("key", std::to_string(round));
    for (int crash = 0; crash < 6; ++crash) {
      const auto index = static_cast<int>(random() % 3);
      kill_member(index);
      start_member(index);
      wait_for(loop->sleep_for(std::chrono::milliseconds(1 << (random() % 10))));
    }
    ASSERT_TRUE(wait_until_all_vote());
    EXPECT_EQ(read_key("key"), std::to_string(round));
  }
}

TEST_F(EtcdMemberTest, OutdatedMajorityWaitsForTheOnlyCurrentDisk) {
  stop_with_one_current_disk();
  start_member(0);
  start_member(1);
  ASSERT_TRUE(wait_until_logged(1, "does not start yet"));
  EXPECT_FALSE(wait_for(store->read_key("key")).is_ok());

  start_member(2);
  ASSERT_TRUE(wait_until_all_vote());
  EXPECT_EQ(read_key("key"), "new");
}

TEST_F(EtcdMemberTest, OperatorCanStartMajorityWithoutLostMember) {
  start_cluster(3);
  write_key("key", "value");
  kill_all_members();
  for (const int index : {0, 1}) {
    const std::ofstream file(get_options(index).data_directory / "accept-rollback-risk");
    start_member(index);
  }
  EXPECT_EQ(read_key("key"), "value");
  EXPECT_FALSE(fs::exists(get_options(0).data_directory / "accept-rollback-risk"));
}

}  // namespace
}  // namespace twinblk
