// Replicas that have lost their latest writes, and the witnesses that show it.

#include "backend_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class ReplicaRollbackTest : public BackendFixture {
 protected:
  // The old images hold stamp 7, and the devices stamp 8.
  void start_and_overwrite(Duration eviction_delay = 1s) {
    BackendClusterOptions options{.node_count = 3};
    options.placement.eviction_delay = eviction_delay;
    start_cluster(options);
    write_blocks({0, 1}, 7);
    for (std::size_t index = 0; index < 3; ++index) {
      old_images_.push_back(get_device(index).take_snapshot());
    }
    write_blocks({0, 1}, 8);
    write_blocks({1, 1}, 8);
  }

  // No manager has seen the overwrite.
  void stop_nodes_and_restart_manager() {
    for (TestStorageNode& node : cluster_->get_nodes()) {
      cluster_->stop_node(node);
    }
    cluster_->get_managers().front().process = nullptr;
    cluster_->start_manager(cluster_->get_managers().front());
  }

  void start_on_old_images(std::size_t node_count) {
    for (std::size_t index = 0; index < node_count; ++index) {
      restart_with_contents(index, old_images_[index]);
    }
  }

  ErrorCode get_read_code(BlockRange range) {
    return get_simulator().run_until_ready(volume_->read(range)).get_status().get_code();
  }

  // Unlike host_, it is no witness of the writes.
  Result<std::vector<Extent>> read_on_new_host(BlockRange range) {
    const std::unique_ptr<TestHost> host = cluster_->create_host("host1");
    const std::unique_ptr<BackendVolume> volume = open_volume(*host, Epoch{2});
    return get_simulator().run_until_ready(volume->read(range));
  }

  void expect_known_stale_read() {
    const auto extents = read_on_new_host({0, 1});
    const bool is_stale = extents.is_ok() && decode_stamps(*extents) != Stamps{8};
    expect_at_most("stale_read_count", is_stale ? 1 : 0, 0, ExpectedFailure{.regression_limit = 1});
  }

  bool is_readable() { return read_on_new_host({1, 1}).is_ok(); }

  void expect_overwrite_on_every_replica() {
    ASSERT_TRUE(cluster_->wait_until_healthy());
    get_simulator().run_for(100ms);  // A shard fetches the map with its promotion.
    for (const TestStorageNode* node : cluster_->find_replica_nodes(kVolumeId, 0)) {
      const Result<Buffer> bytes = cluster_->read_replica(get_endpoint(*node), kVolumeId, {0, 1});
      ASSERT_TRUE(bytes.is_ok()) << node->record.name();
      EXPECT_THAT(decode_stamps(*bytes), ElementsAre(8)) << node->record.name();
    }
  }

  std::vector<SimulatedDevice::Snapshot> old_images_;
};

TEST_F(ReplicaRollbackTest, LateReplicaPassesItsNewerBlocksToTheOthers) {
  start_and_overwrite();
  stop_nodes_and_restart_manager();
  start_on_old_images(2);
  get_simulator().run_for(3s);
  cluster_->start_node(get_node(2));
  expect_overwrite_on_every_replica();
}

TEST_F(ReplicaRollbackTest, OldReplicasServeNoStaleDataWhileTheCurrentOneIsDown) {
  start_and_overwrite();
  stop_nodes_and_restart_manager();
  start_on_old_images(2);
  get_simulator().run_for(3s);
  EXPECT_EQ(get_read_code({0, 1}), ErrorCode::kRefused);
  cluster_->start_node(get_node(2));
  ASSERT_TRUE(cluster_->wait_until_healthy());
  EXPECT_THAT(read_blocks({0, 2}), ElementsAre(8, 8));
}

TEST_F(ReplicaRollbackTest, JointRollbackWithinOnePollIsDetected) {
  start_and_overwrite();
  start_on_old_images(3);
  EXPECT_EQ(get_read_code({0, 1}), ErrorCode::kRefused);
  EXPECT_EQ(get_read_code({1, 1}), ErrorCode::kRefused);
  EXPECT_THAT(*get_simulator().run_until_ready(volume_->find_allocated_ranges({0, 4})),
              ElementsAre(BlockRange{0, 2}));
}

TEST_F(ReplicaRollbackTest, LostWriteFailsAcrossLaterWritesRestartsAndLeasesUntilItIsReplaced) {
  start_and_overwrite();
  start_on_old_images(3);
  for (int count = 0; count < 3; ++count) {
    write_blocks({2, 64 * kChunkBlockCount}, 9);
    get_simulator().run_for(15s);
  }
  restart_all_nodes();
  volume_ = open_volume(*host_, Epoch{2});
  write_blocks({0, 1}, 10);
  EXPECT_THAT(read_blocks({0, 1}), ElementsAre(10));
  EXPECT_EQ(get_read_code({1, 1}), ErrorCode::kRefused);
  EXPECT_THAT(read_blocks({2, 1}), ElementsAre(9));
}

TEST_F(ReplicaRollbackTest, LostDiscardShowsNeitherOldDataNorTheImage) {
  start_and_overwrite();
  ASSERT_TRUE(get_simulator().run_until_ready(volume_->write({Extent{{0, 3}}})).is_ok());
  start_on_old_images(3);
  EXPECT_EQ(get_read_code({0, 1}), ErrorCode::kRefused);
  EXPECT_THAT(get_simulator().run_until_ready(volume_->find_written_ranges({0, 4}))->allocated,
              ElementsAre(BlockRange{0, 3}));
}

// journal/bugs/k1-joint-replica-rollback.md
TEST_F(ReplicaRollbackTest, JointRollbackWithinOnePollIsDetectedByAnotherHost) {
  start_and_overwrite();
  start_on_old_images(3);
  expect_known_stale_read();
}

TEST_F(ReplicaRollbackTest, OldReplicasAreDetectedByAnotherHost) {
  start_and_overwrite();
  stop_nodes_and_restart_manager();
  start_on_old_images(2);
  get_simulator().run_for(3s);
  expect_known_stale_read();
}

TEST_F(ReplicaRollbackTest, LateReplicaThatWasReplacedIsMergedBeforeItIsErased) {
  start_and_overwrite();
  stop_nodes_and_restart_manager();
  start_on_old_images(2);
  for (int count = 0; count < 3; ++count) {
    cluster_->add_node();
  }
  ASSERT_TRUE(cluster_->wait_until_healthy());
  get_simulator().run_for(3s);
  cluster_->start_node(get_node(2));
  get_simulator().run_for(5s);
  expect_overwrite_on_every_replica();
}

TEST_F(ReplicaRollbackTest, DeviceThatWasAbsentPassesItsNewerBlocksToTheOthers) {
  start_and_overwrite();
  stop_nodes_and_restart_manager();
  const SimulatedDevice::Snapshot original_device = get_device(2).take_snapshot();
  old_images_[1] = old_images_[2] = {};
  start_on_old_images(3);
  ASSERT_TRUE(cluster_->wait_until_healthy());
  restart_with_contents(2, original_device);
  expect_overwrite_on_every_replica();
}

TEST_F(ReplicaRollbackTest, RunningManagerDetectsJointRollbackOfOnePollInterval) {
  start_and_overwrite();
  get_simulator().run_for(300ms);
  start_on_old_images(3);
  EXPECT_FALSE(is_readable());
}

TEST_F(ReplicaRollbackTest, StoredMarksDoNotDependOnEvictionDelay) {
  start_and_overwrite(/*eviction_delay=*/4s);
  get_simulator().run_for(11s);
  stop_nodes_and_restart_manager();
  start_on_old_images(3);
  EXPECT_FALSE(is_readable());
}

// The parameter is an offset in the entry: its checksum, size, sequence or payload.
class CorruptJournalEntryTest : public ReplicaRollbackTest,
                                public ::testing::WithParamInterface<std::uint64_t> {};

TEST_P(CorruptJournalEntryTest, EntryWithSuccessorIsNotTakenForTornTail) {
  constexpr std::uint64_t kSecondEntryOffset = 3 * kBlockSize;
  start_and_overwrite();
  stop_nodes_and_restart_manager();
  const SimulatedDevice::Snapshot original_device = get_device(2).take_snapshot();
  get_device(0).corrupt_bytes(kSecondEntryOffset + GetParam());
  old_images_ = {get_device(0).take_snapshot(), {}, {}};
  start_on_old_images(3);
  EXPECT_FALSE(is_readable());
  restart_with_contents(2, original_device);
  expect_overwrite_on_every_replica();

  // The entries behind the damage must not discredit the device again.
  old_images_[0] = get_device(0).take_snapshot();
  start_on_old_images(3);
  EXPECT_TRUE(is_readable());
}

INSTANTIATE_TEST_SUITE_P(Offsets, CorruptJournalEntryTest, ::testing::Values(0, 5, 8, 40));

}  // namespace
}  // namespace twinblk::testing
