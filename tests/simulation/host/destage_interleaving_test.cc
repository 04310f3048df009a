// Exact interleavings of destage and trim, observed on the backend and on the copies.

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using DestageTest = ScriptedFixture;

// The parameter adds a second command, whose cut lies beyond the overwrite.
class DestageCutTest : public ScriptedFixture, public testing::WithParamInterface<bool> {};

// I18.
TEST_P(DestageCutTest, BlockThatIsOverwrittenAfterCutIsOnBackendWhenCommandReturns) {
  options.cache_size_bytes = 1024 * kMiB;
  options.storage_size_bytes = kLargeDriveBytes;
  start_cluster();
  // A round that waits for the backend keeps the following records from being planned.
  set_storage_paused(true);
  ASSERT_OK(write_block(*owner, 1, 9));
  const Future<Status> blocking_command = destage_volume();
  simulator->run_for(10ms);
  ASSERT_OK(write_block(*owner, 0, 1));
  Future<Status> command = destage_volume();
  simulator->run_for(10ms);
  // This takes several rounds.
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({2, 14 * kMiB / kBlockSize}, 9)));
  ASSERT_OK(write_block(*owner, 0, 2));
  const Future<Status> later_command = GetParam() ? destage_volume() : Future<Status>();
  simulator->run_for(10ms);
  set_storage_paused(false);
  ASSERT_OK(run_operation(std::move(command)));
  cluster->wipe_node(*owner);
  cluster->wipe_node(*mirror);
  EXPECT_GE(read_backend_block(0), 1);
}

INSTANTIATE_TEST_SUITE_P(HasLaterCommand, DestageCutTest, testing::Bool(),
                         testing::PrintToStringParamName());

// I13.
TEST_F(DestageTest, RecordWithOneReachableCopySupersedesNoRecord) {
  options.destage_delay = 4s;
  start_cluster();
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 2}, 1)));
  ASSERT_OK(write_block(*owner, 0, 2));
  cluster->get_metadata_server().set_available(false);
  cluster->wipe_node(*mirror);
  // Block 1 shows when the round with the first record has finished.
  for (int attempt = 0; attempt < 100 && read_backend_block(1) == 0; ++attempt) {
    simulator->run_for(100ms);
  }
  simulator->run_for(100ms);
  EXPECT_EQ(read_backend_block(0), 2);
}

// I13.
TEST_F(DestageTest, OwnerFreesNoRecordBeforeAnotherMachineKnowsTrimPoint) {
  options.destage_delay = 200ms;
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  cluster->get_metadata_server().set_available(false);
  cluster->get_fabric().set_isolated(mirror->name, true);
  simulator->run_for(10s);
  ASSERT_EQ(read_backend_block(0), 1);
  EXPECT_EQ(query_trim_sequence(*owner), 0U);
  cluster->get_fabric().heal_partitions();
  simulator->run_for(10s);
  EXPECT_EQ(query_trim_sequence(*owner), 1U);
}

// I20.
TEST_F(DestageTest, ReturningOwnerDoesNotReadBlockThatItCachedUnderEarlierLease) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_EQ(read_block(*owner, 0), 1);
  SimulatedNode& other_host = find_spare_host();
  ASSERT_OK(run_operation(attach_volume(other_host)));
  ASSERT_OK(write_block(other_host, 0, 2));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(run_operation(attach_volume(*owner)));
  EXPECT_EQ(read_block(*owner, 0), 2);
}

TEST_F(DestageTest, HealthIsNotOkWhileOwnerReachesNoStorageNode) {
  options.destage_delay = 200ms;
  start_cluster();
  set_backend_reachable(*owner, false);
  ASSERT_OK(write_block(*owner, 0, 1));
  simulator->run_for(20s);
  EXPECT_FALSE(wait_for_full_health().is_ok());
  cluster->get_fabric().heal_partitions();
  ASSERT_OK(wait_for_full_health());
}

}  // namespace
}  // namespace twinblk
