// The usage counts of a crashed host reach etcd through the other copy of its log.

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class UsageRecoveryTest : public ScriptedFixture {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_OK(write_block(*owner, 0, 1));
    ASSERT_EQ(read_block(*owner, 0), 1);
    simulator->run_for(1s);
  }

  void expect_exact_counts() {
    simulator->run_for(15s);
    EXPECT_EQ(read_record().usage().write_bytes(), kBlockSize);
    EXPECT_EQ(read_record().usage().read_bytes(), kBlockSize);
  }
};

TEST_F(UsageRecoveryTest, CountsSurviveACrashAndARestart) {
  cluster->crash_node(*owner, CrashMode::kProcessKill);
  cluster->start_node(*owner);
  expect_exact_counts();
}

TEST_F(UsageRecoveryTest, CountsSurviveTheLossOfTheOwner) {
  cluster->wipe_node(*owner);
  expect_exact_counts();
}

TEST_F(UsageRecoveryTest, CountsOfAPausedOwnerAreAddedOnce) {
  cluster->set_paused(*owner, true);
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  expect_exact_counts();
  cluster->set_paused(*owner, false);
  expect_exact_counts();
}

TEST_F(UsageRecoveryTest, CountsSurviveTheCrashOfBothHosts) {
  simulator->run_for(16min);
  ASSERT_OK(write_block(*owner, 0, 2));
  simulator->run_for(1s);
  for (SimulatedNode* host : {owner, mirror}) {
    cluster->crash_node(*host, CrashMode::kProcessKill);
    cluster->start_node(*host);
  }
  simulator->run_for(15s);
  EXPECT_EQ(read_record().usage().write_bytes(), 2 * kBlockSize);
}

TEST_F(UsageRecoveryTest, CountsAreAddedOnceAfterRepeatedPowerLosses) {
  simulator->run_for(10s);
  for (int count = 0; count < 2; ++count) {
    for (SimulatedNode* node : cluster->list_nodes()) {
      cluster->crash_node(*node, CrashMode::kPowerLoss);
      cluster->start_node(*node);
    }
    expect_exact_counts();
  }
}

}  // namespace
}  // namespace twinblk
