// Devices that fail or never complete some reads.

#include "backend/chunk/node/disk_format.h"
#include "backend_fixture.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class UnreadableSectorTest : public BackendFixture {
 protected:
  // The scrub's checkpoint stores the records and the block table.
  void SetUp() override {
    start_cluster({.node_count = 3, .storage = {.scrub_interval = 2s}});
    write_blocks({0, kChunkBlockCount}, 7);
    get_simulator().run_for(5s);
  }

  void expect_recovery_from_unreadable_block(std::uint64_t offset) {
    cluster_->stop_node(get_node(0));
    get_device(0).make_block_unreadable(offset / kBlockSize);
    for (int count = 0; count < 2; ++count) {
      cluster_->stop_node(get_node(0));
      cluster_->start_node(get_node(0));
      get_simulator().run_for(5s);
      ASSERT_TRUE(cluster_->wait_until_healthy(10s));
      EXPECT_THAT(read_replica(0, {0, 1}), ElementsAre(7));
    }
  }
};

TEST_F(UnreadableSectorTest, DataSectorOfOnlySourceCostsOneBlock) {
  get_device(0).make_block_unreadable(find_stamp(0, 7).front() / kBlockSize);
  restart_with_contents(1, {});
  restart_with_contents(2, {});
  get_simulator().run_for(10s);
  EXPECT_EQ(read_replica(1, {1, kChunkBlockCount - 1}), Stamps(kChunkBlockCount - 1, 7));
}

TEST_F(UnreadableSectorTest, SectorThatNoWriteRepairsIsNotCritical) {
  const std::uint64_t block_index = find_stamp(0, 7).front() / kBlockSize;
  const auto damage_sector = [&] {
    get_device(0).make_block_unreadable(block_index);
    return false;
  };
  get_simulator().run_until(damage_sector, 20s);
  EXPECT_EQ(cluster_->check_redundancy().level, RedundancyLevel::kDegraded);
}

TEST_F(UnreadableSectorTest, SuperblockIsRewritten) {
  expect_recovery_from_unreadable_block(0);
  expect_recovery_from_unreadable_block(kBlockSize);
}

TEST_F(UnreadableSectorTest, RecordPageIsRebuilt) {
  expect_recovery_from_unreadable_block(get_layout().records_offset);
}

TEST_F(UnreadableSectorTest, BlockTableIsRebuilt) {
  expect_recovery_from_unreadable_block(get_layout().tables_offset);
}

TEST_F(UnreadableSectorTest, JournalIsRebuilt) {
  write_blocks({1, 1}, 8);
  get_device(0).make_block_unreadable(storage::kSuperblockAreaBytes / kBlockSize);
  expect_recovery_from_unreadable_block(storage::kSuperblockAreaBytes +
                                        get_layout().journal_half_bytes);
}

TEST_F(UnreadableSectorTest, DevicesThatTemporarilyFailEveryReadLoseNothing) {
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).get_options().read_error_probability = 1;
  }
  get_simulator().run_for(10s);
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).get_options() = {};
    restart_with_contents(index, get_device(index).take_snapshot());
  }
  ASSERT_TRUE(cluster_->wait_until_healthy());
  EXPECT_THAT(read_blocks({0, 1}), ElementsAre(7));
}

using HungDeviceTest = BackendFixture;

TEST_F(HungDeviceTest, NodeIsReplacedWithoutAnyWrite) {
  start_cluster({});
  constexpr BlockRange kRange{0, 32 * kChunkBlockCount};
  write_blocks(kRange, 7);
  get_device(0).get_options() = {.min_latency = 1h, .max_latency = 1h};
  EXPECT_EQ(read_blocks(kRange), Stamps(kRange.count, 7));
  get_simulator().run_for(20s);
  EXPECT_EQ(count_groups(0), 0U);
}

}  // namespace
}  // namespace twinblk::testing
