// Storage nodes that start on another device, as they do before their file systems are mounted.

#include "backend_fixture.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class AbsentDeviceTest : public BackendFixture {
 protected:
  using Devices = std::map<std::size_t, SimulatedDevice::Snapshot>;  // By node index.

  // Long enough for the managers to record the high-water marks.
  static constexpr Duration kMarkInterval = 11s;

  void SetUp() override {
    start_three_nodes();
    write_blocks({0, 1}, 7);
    get_simulator().run_for(kMarkInterval);
  }

  // Restarts the nodes on `devices` and returns the devices that they had.
  Devices exchange_devices(const Devices& devices) {
    Devices previous_devices;
    for (const auto& [index, contents] : devices) {
      cluster_->stop_node(get_node(index));
      previous_devices[index] = get_device(index).take_snapshot();
      get_device(index).restore_snapshot(contents);
      cluster_->start_node(get_node(index));
    }
    return previous_devices;
  }

  Devices copy_devices() {
    Devices devices;
    for (std::size_t index = 0; index < 3; ++index) {
      devices[index] = get_device(index).take_snapshot();
    }
    return devices;
  }

  void expect_group_lost() {
    EXPECT_EQ(get_simulator().run_until_ready(volume_->read({0, 1})).get_status().get_code(),
              ErrorCode::kRefused);
    EXPECT_EQ(cluster_->check_redundancy().level, RedundancyLevel::kCritical);
  }

  void expect_recovery(std::uint64_t expected_stamp) {
    ASSERT_TRUE(cluster_->wait_until_healthy());
    get_simulator().run_for(100ms);  // A shard fetches the map with its promotion.
    for (std::size_t index = 0; index < 3; ++index) {
      const Result<Buffer> bytes =
          cluster_->read_replica(get_endpoint(get_node(index)), kVolumeId, {0, 1});
      ASSERT_TRUE(bytes.is_ok()) << "index=" << index << ": " << bytes.get_status().get_message();
      EXPECT_THAT(decode_stamps(*bytes), ElementsAre(expected_stamp)) << "index=" << index;
    }
  }

  const Devices empty_devices_{{0, {}}, {1, {}}, {2, {}}};
};

TEST_F(AbsentDeviceTest, WriteWaitsUntilOriginalDevicesReturn) {
  const Devices original_devices = exchange_devices(empty_devices_);
  Future<Status> write = start_write({0, 1}, 8);
  EXPECT_FALSE(completes_within(write, 30s));
  expect_group_lost();
  EXPECT_THAT(cluster_->check_redundancy().problems,
              Contains(HasSubstr("storage0 runs on an empty or outdated device")));

  exchange_devices(original_devices);
  ASSERT_TRUE(completes_within(write, 5s));
  expect_recovery(8);
}

TEST_F(AbsentDeviceTest, OneOriginalDeviceRestoresGroupAfterRepeatedAbsences) {
  const Devices original_devices = exchange_devices(empty_devices_);
  for (int count = 0; count < 3; ++count) {
    get_simulator().run_for(kMarkInterval);
    exchange_devices(empty_devices_);
  }
  expect_group_lost();
  exchange_devices({{1, original_devices.at(1)}});
  expect_recovery(7);
  write_blocks({0, 1}, 8);
  expect_recovery(8);
  for (const proto::PlacementMap map = cluster_->get_map(); const auto& shard : map.shards()) {
    EXPECT_TRUE(shard.absent_devices().empty());
  }
}

TEST_F(AbsentDeviceTest, SupersededDevicesDoNotVouchForEachOther) {
  Devices outdated_devices = exchange_devices({{0, {}}, {1, {}}});
  ASSERT_TRUE(cluster_->wait_until_healthy());
  write_blocks({0, 1}, 8);
  outdated_devices[2] = {};
  const Devices current_devices = exchange_devices(outdated_devices);
  expect_group_lost();

  exchange_devices({{0, current_devices.at(0)}});
  expect_recovery(8);
}

TEST_F(AbsentDeviceTest, OneEmptyDeviceThatCannotCatchUpDoesNotDelayWrites) {
  for (const char* name : {"storage1", "storage2"}) {
    cluster_->get_fabric().set_partitioned("storage0", name, true);
  }
  const Devices original_devices = exchange_devices({{0, {}}});
  Future<Status> write = start_write({0, 1}, 8);
  ASSERT_TRUE(completes_within(write, 1s));

  // The original device has missed that write.
  cluster_->get_fabric().heal_partitions();
  const Devices current_devices = exchange_devices({{0, original_devices.at(0)}, {1, {}}, {2, {}}});
  expect_group_lost();
  exchange_devices({{2, current_devices.at(2)}});
  expect_recovery(8);
}

// Otherwise a delayed promotion would bind the replica to a device that has missed the write.
TEST_F(AbsentDeviceTest, JoiningReplicaRefusesWritesUntilMapRecordsItsDevice) {
  for (const char* name : {"storage1", "storage2"}) {
    cluster_->get_fabric().set_partitioned("storage0", name, true);
  }
  exchange_devices({{0, {}}});
  write_blocks({0, 1}, 8);
  ASSERT_EQ(cluster_->find_replica_nodes(kVolumeId, 0).size(), 2U);

  exchange_devices({{0, {}}});
  auto& start = get_node(0).process->shards.front();
  ASSERT_TRUE(get_simulator().run_until(
      [&] { return start.is_ready() && (*start.get_value())->create_status().replicas_size() > 0; },
      1s));
  SimulatedEventLoop& manager_loop = cluster_->get_managers().front().process->loop;
  manager_loop.pause();
  Future<Status> write = start_write({0, 1}, 9);
  EXPECT_FALSE(completes_within(write, 5s));
  manager_loop.resume();
  EXPECT_TRUE(completes_within(write, 5s));
}

TEST_F(AbsentDeviceTest, AbsenceKeepsHighWaterMarks) {
  const Devices old_images = copy_devices();
  write_blocks({0, 1}, 8);
  get_simulator().run_for(kMarkInterval);
  const Devices original_devices = exchange_devices(empty_devices_);
  get_simulator().run_for(kMarkInterval);
  exchange_devices(old_images);
  expect_group_lost();

  exchange_devices(original_devices);
  expect_recovery(8);
}

TEST_F(AbsentDeviceTest, WriteWaitsWhileOldImagesReplaceOriginalDevices) {
  const Devices old_images = copy_devices();
  write_blocks({0, 1}, 8);
  get_simulator().run_for(kMarkInterval);
  const Devices original_devices = exchange_devices(old_images);
  Future<Status> write = start_write({1, 1}, 9);
  EXPECT_FALSE(completes_within(write, 30s));
  expect_group_lost();

  exchange_devices(original_devices);
  ASSERT_TRUE(completes_within(write, 5s));
  EXPECT_THAT(read_blocks({0, 2}), ElementsAre(8, 9));
}

TEST_F(AbsentDeviceTest, OriginalDeviceIsOutdatedOnceItsOldImageHasCaughtUp) {
  const Devices old_images = copy_devices();
  write_blocks({0, 1}, 8);
  get_simulator().run_for(kMarkInterval);
  // These take the original's journal sequence far beyond its mark.
  for (int count = 0; count < 100; ++count) {
    write_blocks({0, 1}, 8);
  }
  const Devices original_devices = exchange_devices({{0, old_images.at(0)}});
  ASSERT_TRUE(cluster_->wait_until_healthy());
  write_blocks({0, 1}, 9);
  exchange_devices({{0, original_devices.at(0)}, {1, {}}, {2, {}}});
  expect_group_lost();
}

TEST_F(AbsentDeviceTest, OriginalOfImageThatReturnedAfterItsReplacementIsOutdated) {
  const Devices old_images = copy_devices();
  for (int count = 0; count < 100; ++count) {
    write_blocks({0, 1}, 8);
  }
  const Devices original_devices = exchange_devices({{0, {}}});
  ASSERT_TRUE(cluster_->wait_until_healthy());
  get_simulator().run_for(1s);  // The map no longer lists the original.
  exchange_devices({{0, old_images.at(0)}});
  ASSERT_TRUE(cluster_->wait_until_healthy());
  write_blocks({0, 1}, 9);
  exchange_devices({{0, original_devices.at(0)}, {1, {}}, {2, {}}});
  expect_group_lost();
}

// storage1 keeps its device. storage4, in the same rack, starts late, so its lost groups get
// joining replicas on storage1, whose other groups are then rebalanced to storage4.
class MostlyAbsentDeviceTest : public AbsentDeviceTest {
 protected:
  void SetUp() override { start_cluster({.node_count = 6}); }
};

TEST_F(MostlyAbsentDeviceTest, OriginalDevicesMayReturnTogetherWhileGroupsAreLost) {
  constexpr BlockRange kRange{0, 64 * kChunkBlockCount};
  write_blocks(kRange, 7);
  const Devices original_devices = exchange_devices({{0, {}}, {2, {}}, {3, {}}, {4, {}}, {5, {}}});
  cluster_->stop_node(get_node(4));
  get_simulator().run_for(2s);
  cluster_->start_node(get_node(4));
  get_simulator().run_for(20s);
  ASSERT_EQ(cluster_->check_redundancy().level, RedundancyLevel::kCritical);

  exchange_devices(original_devices);
  ASSERT_TRUE(cluster_->wait_until_healthy());
  EXPECT_EQ(read_blocks(kRange), Stamps(kRange.count, 7));
  get_simulator().run_for(20s);
  for (const proto::PlacementMap map = cluster_->get_map(); const auto& group : map.groups()) {
    EXPECT_EQ(group.replicas_size(), placement::kReplicaCount);
  }
}

}  // namespace
}  // namespace twinblk::testing
