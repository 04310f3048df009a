// Storage nodes of different sizes, and nodes that fill before the others.

#include <gmock/gmock.h>

#include "backend_fixture.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::HasSubstr;

class CapacityTest : public BackendFixture {
 protected:
  void start_with_small_node(std::size_t node_count, std::size_t rack_count) {
    start_cluster({.node_count = node_count,
                   .rack_count = rack_count,
                   .device_size_bytes = 32 * kMiB,
                   .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 64}});
    cluster_->stop_node(get_node(1));
    cluster_->replace_device(get_node(1), 8 * kMiB);
    cluster_->start_node(get_node(1));
    ASSERT_TRUE(cluster_->wait_until_healthy());
  }

  void write_mebibytes(std::uint64_t size_mib) {
    for (; end_block_ < size_mib * kMiB / kBlockSize; end_block_ += 4 * kChunkBlockCount) {
      Future<Status> write = start_write({end_block_, 4 * kChunkBlockCount}, 7);
      ASSERT_TRUE(completes_within(write, 3s)) << "end_block=" << end_block_;
      get_simulator().run_for(100ms);
    }
    EXPECT_EQ(read_blocks({0, end_block_}), Stamps(end_block_, 7));
  }

  // The map stops changing, so no group moves back and forth.
  void expect_stable_map() {
    get_simulator().run_for(30s);
    const std::uint64_t version = cluster_->get_map().version();
    get_simulator().run_for(60s);
    EXPECT_EQ(cluster_->get_map().version(), version);
  }

  void expect_full_storage() {
    const RedundancyReport report = cluster_->check_redundancy();
    EXPECT_THAT(report.problems, Contains(HasSubstr("is full")));
    EXPECT_THAT(report.warnings, Contains(HasSubstr("100% full")));
    EXPECT_EQ(read_blocks({0, end_block_}), Stamps(end_block_, 7));
  }

  std::uint64_t end_block_ = 0;
};

TEST_F(CapacityTest, SmallNodeGetsItsShareAndThreeCopiesRemain) {
  start_with_small_node(6, 3);
  write_mebibytes(28);
  expect_stable_map();
  EXPECT_TRUE(cluster_->wait_until_healthy());
}

TEST_F(CapacityTest, OnlyNodeOfItsRackIsLeftOutWhileItIsFull) {
  start_with_small_node(3, 3);
  write_mebibytes(16);
  const RedundancyReport report = cluster_->check_redundancy();
  EXPECT_EQ(report.level, RedundancyLevel::kDegraded);
  EXPECT_THAT(report.problems, Contains(HasSubstr("storage1")));
  EXPECT_THAT(report.warnings, Contains(HasSubstr("storage1 is 100% full")));

  write_blocks({0, end_block_ - kChunkBlockCount}, 0);
  EXPECT_TRUE(cluster_->wait_until_healthy());
}

TEST_F(CapacityTest, FullNodeIsRelievedByAnAddedNode) {
  start_with_small_node(3, 3);
  write_mebibytes(16);
  cluster_->add_node();
  cluster_->add_node();
  EXPECT_TRUE(cluster_->wait_until_healthy());
  expect_stable_map();
  write_mebibytes(20);
}

TEST_F(CapacityTest, DrainDoesNotFillItsTarget) {
  start_with_small_node(6, 3);
  write_mebibytes(16);
  get_node(4).record.set_is_draining(true);
  for (int count = 0; count < 20; ++count) {
    get_simulator().run_for(1s);
    EXPECT_EQ(cluster_->check_redundancy().level, RedundancyLevel::kOk);
  }
  EXPECT_GT(cluster_->get_managers().front().process->controller->count_groups_on_node("storage4"),
            0U);
}

TEST_F(CapacityTest, RebuildThatDoesNotFitEndsAndKeepsIntactGroups) {
  start_cluster({.node_count = 6,
                 .device_size_bytes = 32 * kMiB,
                 .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 256}});
  const auto get_fill_fraction = [this] {
    const Result<proto::ShardStatus> status = cluster_->get_shard_status(get_node(3));
    return static_cast<double>(status->allocated_bytes()) /
           static_cast<double>(status->slot_capacity_bytes());
  };
  std::uint64_t size_mib = 0;
  while (get_fill_fraction() < 0.65) {
    write_mebibytes(++size_mib);
  }
  for (TestStorageNode& node : cluster_->get_nodes()) {
    node.devices.front()->get_options().service_time = 1ms;
  }
  const PlacementController& controller = *cluster_->get_managers().front().process->controller;
  const std::uint32_t initial_group_count = controller.count_groups_on_node("storage0");
  cluster_->stop_node(get_node(0));
  get_simulator().run_for(60s);
  expect_stable_map();
  EXPECT_EQ(controller.count_copying_groups_on_node("storage3"), 0U);
  EXPECT_LT(controller.count_groups_on_node("storage0"), initial_group_count);

  // The groups that have three replicas can still grow.
  const std::uint64_t version = cluster_->get_map().version();
  write_mebibytes(size_mib + size_mib / 16);
  EXPECT_EQ(cluster_->get_map().version(), version);
  EXPECT_LT(get_fill_fraction(), 1);

  cluster_->start_node(get_node(0));
  EXPECT_TRUE(cluster_->wait_until_healthy());
}

TEST_F(CapacityTest, CopiesToReplacedDeviceThatIsTooSmallAreCancelled) {
  start_cluster({.node_count = 3,
                 .device_size_bytes = 32 * kMiB,
                 .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 64}});
  write_mebibytes(12);
  cluster_->stop_node(get_node(1));
  cluster_->replace_device(get_node(1), 8 * kMiB);
  cluster_->start_node(get_node(1));
  expect_stable_map();
  const PlacementController& controller = *cluster_->get_managers().front().process->controller;
  EXPECT_EQ(controller.count_copying_groups_on_node("storage1"), 0U);
  EXPECT_GT(controller.count_groups_on_node("storage1"), 16U);
  EXPECT_FALSE(cluster_->get_shard_status(get_node(1))->is_out_of_space());
  EXPECT_EQ(read_blocks({0, end_block_}), Stamps(end_block_, 7));
}

TEST_F(CapacityTest, FullFileSystemRefusesOnlyNewBlocks) {
  start_three_nodes();
  set_file_system_sizes(4 * kMiB);
  write_mebibytes(3);
  EXPECT_THAT(cluster_->check_redundancy().warnings, Contains(HasSubstr("% full")));
  volume_->set_rate({.paid_iops = 10'000, .reports_no_space = true});
  Status status;
  for (BlockRange range{end_block_, kChunkBlockCount}; status.is_ok(); range.first += range.count) {
    status = get_simulator().run_until_ready(start_write(range, 8));
  }
  EXPECT_EQ(status.get_code(), ErrorCode::kNoSpace);
  expect_full_storage();

  write_blocks({0, kChunkBlockCount}, 9);
  write_blocks({kChunkBlockCount, end_block_}, 0);
  get_simulator().run_for(2s);
  write_blocks({2 * end_block_, kChunkBlockCount}, 10);
  EXPECT_TRUE(cluster_->wait_until_healthy());
}

TEST_F(CapacityTest, WriteWaitsWhileOtherFilesFillTheFileSystem) {
  start_three_nodes();
  write_mebibytes(1);
  set_file_system_sizes(0);
  // The discard is not refused, but its journal entry needs a new block.
  Future<Status> write = start_write({end_block_, 1}, 0);
  EXPECT_FALSE(completes_within(write, 20s));
  expect_full_storage();

  set_file_system_sizes(std::nullopt);
  ASSERT_TRUE(completes_within(write, 1s));
  EXPECT_TRUE(write.get_value().is_ok());
  EXPECT_TRUE(cluster_->wait_until_healthy());
}

}  // namespace
}  // namespace twinblk::testing
