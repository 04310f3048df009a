#include <functional>

#include "backend_fixture.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class OperationsTest : public BackendFixture {
 protected:
  static constexpr BlockRange kFilledRange{0, 32 * kChunkBlockCount};

  // Checks the read stall, that a write completes, and that three copies return elsewhere.
  void expect_service_after(const std::function<void(TestStorageNode&)>& inject_fault) {
    start_cluster({});
    write_blocks(kFilledRange, 7);
    inject_fault(get_node(0));
    for (std::uint64_t index = 0; index < kFilledRange.count; index += kChunkBlockCount) {
      auto read = volume_->read({index, 1});
      ASSERT_TRUE(completes_within(read, 300ms));
      EXPECT_THAT(decode_stamps(*read.take_value()), ElementsAre(7));
    }
    for (std::uint64_t stamp = 8; count_groups(0) > 0; ++stamp) {
      ASSERT_LT(get_simulator().get_elapsed_time(), 60s);
      Future<Status> write = start_write(kFilledRange, stamp);
      ASSERT_TRUE(completes_within(write, 3s));
      get_simulator().run_for(200ms);
    }
    EXPECT_TRUE(cluster_->wait_until_healthy());
  }
};

TEST_F(OperationsTest, KilledNodeIsReplaced) {
  expect_service_after([this](TestStorageNode& node) { cluster_->stop_node(node); });
}

TEST_F(OperationsTest, PausedNodeIsReplaced) {
  expect_service_after([](TestStorageNode& node) { node.process->loop.pause(); });
}

TEST_F(OperationsTest, NodeWithSlowDeviceIsReplaced) {
  expect_service_after([](TestStorageNode& node) {
    node.devices.front()->get_options() = {.min_latency = 2s, .max_latency = 2s};
  });
}

TEST_F(OperationsTest, SlowNodeIsReadmittedOnlyOnceItsDeviceIsFast) {
  start_three_nodes();
  get_device(0).get_options() = {.min_latency = 1s, .max_latency = 2s};
  write_blocks(kFilledRange, 7);
  while (get_simulator().get_elapsed_time() < 120s) {
    Future<Status> write = start_write(kFilledRange, 8);
    ASSERT_TRUE(completes_within(write, 100ms));
    get_simulator().run_for(500ms);
  }
  get_device(0).get_options() = {};
  EXPECT_TRUE(cluster_->wait_until_healthy(10s));
  restart_with_contents(0, get_device(0).take_snapshot());
  ASSERT_TRUE(cluster_->wait_until_healthy());
  EXPECT_THAT(read_replica(0, {0, 1}), ElementsAre(8));
}

TEST_F(OperationsTest, NodeWithFailedDeviceIsReplaced) {
  expect_service_after([](TestStorageNode& node) {
    node.devices.front()->get_options() = {.read_error_probability = 1,
                                           .sync_error_probability = 1};
  });
}

TEST_F(OperationsTest, NodeThatOnlyHostCannotReachIsReplaced) {
  expect_service_after([this](TestStorageNode& node) {
    cluster_->get_fabric().set_link_blocked("host0", node.record.name(), true);
  });
}

TEST_F(OperationsTest, ReturningNodeCopiesOnlyChangedBlocks) {
  start_three_nodes();
  write_blocks(kFilledRange, 7);
  cluster_->stop_node(get_node(0));
  write_blocks({5, 1}, 8);
  const std::uint64_t written_bytes = get_device(0).get_counters().written_bytes;
  cluster_->start_node(get_node(0));
  ASSERT_TRUE(cluster_->wait_until_healthy(2s));
  EXPECT_THAT(read_replica(0, {4, 2}), ElementsAre(7, 8));
  // The superblocks, the block and one journal entry.
  EXPECT_EQ(get_device(0).get_counters().written_bytes - written_bytes, 4 * kBlockSize);
}

TEST_F(OperationsTest, PowerLossWithOneNodeStayingDownRecovers) {
  start_three_nodes();
  write_blocks(kFilledRange, 7);
  Future<Status> write = start_write({0, kChunkBlockCount}, 8);
  const std::uint64_t write_count = get_device(0).get_counters().write_count;
  get_simulator().run_until([&] { return get_device(0).get_counters().write_count > write_count; });
  for (TestStorageNode& node : cluster_->get_nodes()) {
    cluster_->stop_node(node, CrashMode::kPowerLoss);
  }
  cluster_->start_node(get_node(0));
  cluster_->start_node(get_node(1));
  ASSERT_TRUE(completes_within(write, 10s));
  EXPECT_THAT(read_blocks({kChunkBlockCount - 1, 2}), ElementsAre(8, 7));
}

TEST_F(OperationsTest, RemovingSilentNodeLetsLastReplicaServe) {
  start_three_nodes();
  cluster_->stop_node(get_node(0));
  write_blocks({0, 1}, 7);
  cluster_->stop_node(get_node(1));
  restart_with_contents(2, get_device(2).take_snapshot());
  auto read = volume_->read({0, 1});
  EXPECT_FALSE(completes_within(read, 20s));

  // test_storage_recovery.py shows that `node remove --accept-rollback-risk` reaches this state.
  get_node(1).record.set_is_removed(true);
  EXPECT_THAT(decode_stamps(*get_simulator().run_until_ready(read)), ElementsAre(7));
  Future<Status> write = start_write({0, 1}, 8);
  EXPECT_FALSE(completes_within(write, 10s));
  cluster_->start_node(get_node(0));
  EXPECT_TRUE(completes_within(write, 10s));
}

TEST_F(OperationsTest, HostWithOutdatedMapContinuesWithoutManagers) {
  start_cluster({});
  write_blocks(kFilledRange, 7);
  get_node(0).record.set_is_draining(true);
  get_simulator().run_for(5s);
  ASSERT_EQ(count_groups(0), 0U);
  cluster_->get_managers().front().process = nullptr;
  for (std::uint64_t stamp = 8; stamp < 12; ++stamp) {
    Future<Status> write = start_write(kFilledRange, stamp);
    ASSERT_TRUE(completes_within(write, 100ms));
    EXPECT_EQ(read_blocks(kFilledRange), Stamps(kFilledRange.count, stamp));
    get_simulator().run_for(5min);
  }
}

TEST_F(OperationsTest, AddedNodesReceiveGroupsAndDrainedNodeReleasesThem) {
  start_cluster({.node_count = 3, .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 64}});
  write_blocks(kFilledRange, 7);
  for (int count = 0; count < 3; ++count) {
    cluster_->add_node();
  }
  get_simulator().run_for(5s);
  for (std::size_t index = 0; index < 6; ++index) {
    EXPECT_EQ(count_groups(index), 32U);
  }
  get_node(0).record.set_is_draining(true);
  get_simulator().run_for(5s);
  EXPECT_EQ(count_groups(0), 0U);
  EXPECT_EQ(get_allocated_bytes(0), 0U);
  EXPECT_EQ(read_blocks(kFilledRange), Stamps(kFilledRange.count, 7));
}

TEST_F(OperationsTest, FullDeviceDelaysWritesUntilVolumeIsDeleted) {
  start_cluster({.node_count = 3, .device_size_bytes = 8 * kMiB});
  const auto other = get_simulator().run_until_ready(host_->backend->open_volume(VolumeId{2}, {}));
  const BlockRange range{0, 4 * kMiB / kBlockSize};
  ASSERT_TRUE(get_simulator().run_until_ready(other->write({make_extent(range, 7)})).is_ok());
  Future<Status> write = start_write(range, 8);
  EXPECT_FALSE(completes_within(write, 20s));
  EXPECT_THAT(cluster_->check_redundancy().problems, Contains(HasSubstr("storage0 is full")));

  cluster_->delete_volume(VolumeId{2});
  EXPECT_TRUE(completes_within(write, 20s));
  EXPECT_EQ(read_blocks(range), Stamps(range.count, 8));
  EXPECT_TRUE(cluster_->wait_until_healthy());
}

TEST_F(OperationsTest, DiscardInSameBatchMakesRoomOnFullDevice) {
  start_cluster({.node_count = 3, .device_size_bytes = 8 * kMiB});
  constexpr std::uint64_t kCount = 5 * kMiB / kBlockSize;
  write_blocks({kCount, kCount}, 7);
  Future<Status> write =
      volume_->write({make_extent({0, kCount}, 8), make_extent({kCount, kCount}, 0)});
  EXPECT_TRUE(completes_within(write, 5s));
  EXPECT_EQ(get_allocated_bytes(0), kCount * kBlockSize);
}

TEST_F(OperationsTest, RecycledSlotShowsNoOldData) {
  start_three_nodes();
  write_blocks({0, kChunkBlockCount}, 7);
  write_blocks({0, 4}, 0);
  write_blocks({4, kChunkBlockCount - 4}, 0);
  EXPECT_EQ(get_allocated_bytes(0), 0U);
  write_blocks({kChunkBlockCount + 1, 1}, 8);
  EXPECT_THAT(read_blocks({kChunkBlockCount - 1, 4}), ElementsAre(0, 0, 8, 0));
  EXPECT_EQ(find_stamp(0, 7).size(), kChunkBlockCount - 1);
}

TEST_F(OperationsTest, LargeThinVolumeIsMappedAndZeroedQuickly) {
  start_cluster({.device_size_bytes = kTiB, .placement = {}});
  const BlockRange volume_range{0, 500 * kGiB / kBlockSize};
  const BlockRange data_range{300 * kGiB / kBlockSize - 2, 5};
  write_blocks(data_range, 7);
  auto search = volume_->find_allocated_ranges(volume_range);
  ASSERT_TRUE(completes_within(search, 100ms));
  EXPECT_THAT(*search.take_value(), ElementsAre(data_range));

  Future<Status> write = start_write(volume_range, 0);
  ASSERT_TRUE(completes_within(write, 1s));
  EXPECT_THAT(*get_simulator().run_until_ready(volume_->find_allocated_ranges(volume_range)),
              IsEmpty());
}

TEST_F(OperationsTest, ClusterWithTwoRacksIsNotReady) {
  cluster_.emplace(BackendClusterOptions{.rack_count = 2});
  get_simulator().run_for(3s);
  EXPECT_FALSE(cluster_->get_managers().front().process->controller->is_ready());
  EXPECT_THAT(cluster_->check_redundancy().problems, ElementsAre(HasSubstr("three racks")));
}

TEST_F(OperationsTest, DeviceWithForeignDataIsNotFormatted) {
  start_three_nodes();
  restart_with_contents(0, {{0, make_blocks(Stamps{7}).bytes}});
  const Status status =
      get_simulator().run_until_ready(get_node(0).process->shards[0]).get_status();
  EXPECT_THAT(std::string(status.get_message()), HasSubstr("no valid superblock"));
  EXPECT_EQ(decode_stamps(get_device(0).get_contents(0, kBlockSize)), Stamps{7});
}

}  // namespace
}  // namespace twinblk::testing
