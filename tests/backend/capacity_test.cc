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

}  // namespace
}  // namespace twinblk::testing
