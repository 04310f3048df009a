// Placement groups whose devices are all destroyed, after an operator has accepted the loss.

#include "backend_fixture.h"
#include "proto/storage.pb.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class AcceptedLossTest : public BackendFixture {
 protected:
  static constexpr VolumeId kNewVolumeId{2};
  static constexpr std::uint64_t kChunkCount = 40;
  static constexpr BlockRange kAllBlocks{0, kChunkCount* kChunkBlockCount};

  void start_and_fill(std::size_t node_count, std::uint64_t seed = 1) {
    start_cluster({.seed = seed, .node_count = node_count});
    write_blocks(kAllBlocks, 6);
    for (std::size_t index = 0; index < 3; ++index) {
      old_images_.push_back(get_device(index).take_snapshot());
    }
    write_blocks(kAllBlocks, 7);
    get_simulator().run_for(11s);  // The managers record the high-water marks.
  }

  void restart_three_nodes(const std::vector<SimulatedDevice::Snapshot>& contents) {
    for (std::size_t index = 0; index < 3; ++index) {
      restart_with_contents(index, contents[index]);
    }
    get_simulator().run_for(3s);
  }

  void destroy_three_devices() { restart_three_nodes({{}, {}, {}}); }

  std::uint32_t accept_loss(std::set<std::string> node_names = {"storage0", "storage1", "storage2"},
                            bool is_accepted = true) {
    const GroupLoss loss{std::move(node_names), is_accepted, to_integer(kNewVolumeId), {"ids", 0}};
    while (true) {
      const Result<std::uint32_t> group_count = get_simulator().run_until_ready(
          cluster_->get_managers().front().process->controller->reset_destroyed_groups(loss));
      if (group_count.get_status().get_code() != ErrorCode::kConflict) {
        return *group_count;
      }
    }
  }

  void reopen_volume() {
    ASSERT_TRUE(cluster_->wait_until_healthy());
    volume_ = open_volume(*host_, Epoch{++epoch_});
    volume_->set_image_size(0);
  }

  bool is_lost(std::uint64_t block) {
    return get_simulator().run_until_ready(volume_->read({block, 1})).get_status().get_code() ==
           ErrorCode::kCorruption;
  }

  void discard_blocks(BlockRange range) {
    ASSERT_TRUE(get_simulator().run_until_ready(volume_->write({Extent{range}})).is_ok());
  }

  void expect_only_first_block_readable(std::uint64_t expected_stamp) {
    EXPECT_THAT(read_blocks({0, 1}), ElementsAre(expected_stamp));
    for (std::uint64_t block = 1; block < kAllBlocks.count; block += kChunkBlockCount) {
      EXPECT_TRUE(is_lost(block)) << "block=" << block;
    }
  }

  std::vector<SimulatedDevice::Snapshot> old_images_;
  std::uint64_t epoch_ = 1;
};

TEST_F(AcceptedLossTest, LostBlocksFailUntilTheyAreWritten) {
  start_and_fill(3);
  destroy_three_devices();
  EXPECT_THAT(cluster_->check_redundancy().problems, Contains(HasSubstr("twinblk node abandon")));
  ASSERT_EQ(accept_loss(), 8);
  EXPECT_EQ(accept_loss(), 0);
  reopen_volume();
  EXPECT_TRUE(is_lost(0));
  write_blocks({0, 1}, 8);
  expect_only_first_block_readable(8);
  EXPECT_THAT(*get_simulator().run_until_ready(volume_->find_allocated_ranges(kAllBlocks)),
              ElementsAre(kAllBlocks));

  for (std::size_t index = 0; index < 3; ++index) {
    cluster_->stop_node(get_node(index), CrashMode::kPowerLoss);
    cluster_->start_node(get_node(index));
  }
  reopen_volume();
  expect_only_first_block_readable(8);
}

TEST_F(AcceptedLossTest, LaterVolumeReadsZeroes) {
  start_and_fill(3);
  destroy_three_devices();
  accept_loss();
  ASSERT_TRUE(cluster_->wait_until_healthy());
  volume_ = get_simulator().run_until_ready(host_->backend->open_volume(kNewVolumeId, Epoch{1}));
  write_blocks({0, 1}, 8);
  EXPECT_THAT(read_blocks({0, 2}), ElementsAre(8, 0));
}

TEST_F(AcceptedLossTest, DiscardsDoNotTurnTheirNeighboursIntoZeroes) {
  start_and_fill(3);
  destroy_three_devices();
  accept_loss();
  reopen_volume();
  for (std::uint64_t chunk = 0; chunk < kChunkCount; chunk += 2) {
    discard_blocks({chunk * kChunkBlockCount, kChunkBlockCount + 1});
  }
  restart_with_contents(0, get_device(0).take_snapshot());
  reopen_volume();
  discard_blocks({0, 1});
  get_simulator().run_for(3s);
  for (std::uint64_t chunk = 1; chunk < kChunkCount; chunk += 2) {
    EXPECT_THAT(read_blocks({chunk * kChunkBlockCount - 1, 2}), ElementsAre(0, 0));
    EXPECT_TRUE(is_lost(chunk * kChunkBlockCount + 1)) << "chunk=" << chunk;
  }
}

TEST_F(AcceptedLossTest, RolledBackDevicesServeNoOldData) {
  start_and_fill(3);
  restart_three_nodes(old_images_);
  ASSERT_EQ(accept_loss(), 8);
  reopen_volume();
  write_blocks({0, 1}, 8);
  expect_only_first_block_readable(8);
}

TEST_F(AcceptedLossTest, DevicesThatReturnLaterServeNoOldData) {
  start_and_fill(3);
  destroy_three_devices();
  accept_loss();
  reopen_volume();
  write_blocks({0, 1}, 8);
  for (std::size_t index = 0; index < 3; ++index) {
    restart_with_contents(index, old_images_[index]);
    reopen_volume();
    expect_only_first_block_readable(8);
  }
}

TEST_F(AcceptedLossTest, SecondLossAlsoErasesWhatWasWrittenAfterTheFirst) {
  start_and_fill(3);
  destroy_three_devices();
  accept_loss();
  reopen_volume();
  write_blocks({0, 1}, 8);
  for (std::size_t index = 0; index < 3; ++index) {
    old_images_[index] = get_device(index).take_snapshot();
  }
  write_blocks({0, 1}, 9);
  get_simulator().run_for(11s);
  restart_three_nodes(old_images_);
  ASSERT_EQ(accept_loss(), 8);
  reopen_volume();
  EXPECT_TRUE(is_lost(0));
}

// The chunk that held the later holder's epoch is gone, so it cannot fence the earlier one.
TEST_F(AcceptedLossTest, SupersededHolderCannotWriteOldDataIntoTheGroup) {
  start_and_fill(3);
  const std::unique_ptr<BackendVolume> superseded = std::move(volume_);
  reopen_volume();
  write_blocks({0, 1}, 9);
  destroy_three_devices();
  Future<Status> write = superseded->write({make_extent({0, 1}, 8)});
  accept_loss();
  ASSERT_TRUE(completes_within(write, 10s));
  EXPECT_EQ(write.get_value().get_code(), ErrorCode::kFenced);
  reopen_volume();
  EXPECT_TRUE(is_lost(0));
}

TEST_F(AcceptedLossTest, ShardThatHasNotReadTheLossRefusesWrites) {
  start_and_fill(3);
  proto::WriteBlocksRequest request;
  request.set_map_version(cluster_->get_map().version() + 1);
  request.set_volume_id(to_integer(kVolumeId));
  request.set_epoch(1);
  request.set_batch_number(9);
  request.add_first_blocks(0);
  request.add_block_counts(1);
  request.add_has_data(false);
  const auto send_write = [&] {
    return cluster_
        ->call_shard<proto::WriteBlocksResponse>(get_endpoint(get_node(0)), "manager", request)
        .get_status()
        .get_code();
  };
  EXPECT_EQ(send_write(), ErrorCode::kOk);
  request.set_max_loss_version(request.map_version());
  EXPECT_EQ(send_write(), ErrorCode::kUnavailable);
}

TEST_F(AcceptedLossTest, GroupWithCompleteOrUnnamedReplicaIsKept) {
  start_and_fill(3);
  EXPECT_EQ(accept_loss(), 0);
  cluster_->stop_node(get_node(2));
  restart_with_contents(0, {});
  restart_with_contents(1, {});
  get_simulator().run_for(3s);
  EXPECT_EQ(accept_loss({"storage0", "storage1"}), 0);
  EXPECT_EQ(accept_loss({"storage0", "storage1", "storage2"}, /*is_accepted=*/false), 8);
  cluster_->start_node(get_node(2));
  get_simulator().run_for(50ms);
  EXPECT_EQ(accept_loss(), 0);
  reopen_volume();
  EXPECT_EQ(read_blocks(kAllBlocks), Stamps(kAllBlocks.count, 7));
}

TEST_F(AcceptedLossTest, OnlyTheGroupsOfSilentNodesMoveAndLoseData) {
  start_and_fill(6);
  const std::vector<TestStorageNode*> destroyed = cluster_->find_replica_nodes(kVolumeId, 0);
  std::set<std::string> names;
  for (TestStorageNode* node : destroyed) {
    names.insert(node->record.name());
    cluster_->stop_node(*node, CrashMode::kPowerLoss);
  }
  const std::uint32_t group_count = accept_loss(names);
  EXPECT_TRUE(group_count > 0 && group_count < 8) << group_count;
  // Their devices were intact after all, and must not contribute to the emptied groups.
  get_simulator().run_for(10s);
  for (TestStorageNode* node : destroyed) {
    cluster_->start_node(*node);
  }
  reopen_volume();
  const proto::PlacementMap map = cluster_->get_map();
  for (std::uint32_t chunk = 0; chunk < kChunkCount; ++chunk) {
    const std::uint32_t index = placement::get_geometry(map).get_group_index(kVolumeId, chunk);
    if (map.groups(static_cast<int>(index)).loss_version() != 0) {
      EXPECT_TRUE(is_lost(chunk * kChunkBlockCount));
    } else {
      EXPECT_THAT(read_blocks({chunk * kChunkBlockCount, 1}), ElementsAre(7));
    }
  }
  write_blocks(kAllBlocks, 8);
  EXPECT_EQ(read_blocks(kAllBlocks), Stamps(kAllBlocks.count, 8));
}

TEST_F(AcceptedLossTest, RetainedNodeThatReturnsEmptyIsReleased) {
  start_and_fill(3);
  destroy_three_devices();
  accept_loss();
  reopen_volume();
  cluster_->stop_node(get_node(0));
  restart_all_nodes();
  cluster_->add_node();
  get_simulator().run_for(15s);
  ASSERT_EQ(cluster_->get_map().groups(0).retained_shard_ids_size(), 1);
  get_node(0).record.set_is_draining(true);
  restart_with_contents(0, {});
  get_simulator().run_for(10s);
  EXPECT_EQ(count_groups(0), 0U);
}

class InterruptedResetTest : public AcceptedLossTest,
                             public ::testing::WithParamInterface<std::uint64_t> {};

TEST_P(InterruptedResetTest, PowerLossesLeaveNoOldDataAndLoseNoNewWrite) {
  start_and_fill(3, GetParam());
  restart_three_nodes(old_images_);
  ASSERT_EQ(accept_loss(), 8);
  volume_ = open_volume(*host_, Epoch{++epoch_});
  Future<Status> write = start_write({0, 1}, 8);
  RandomSource& random = get_simulator().get_random();
  for (int count = 0; count < 12; ++count) {
    get_simulator().run_for(random.generate_duration(0ms, 150ms));
    TestStorageNode& node = get_node(random.generate_between(0, 2));
    cluster_->stop_node(node, CrashMode::kPowerLoss);
    cluster_->start_node(node);
  }
  ASSERT_TRUE(completes_within(write, 60s));
  ASSERT_TRUE(write.get_value().is_ok());
  reopen_volume();
  expect_only_first_block_readable(8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedResetTest, ::testing::Range<std::uint64_t>(1, 21));

}  // namespace
}  // namespace twinblk::testing
