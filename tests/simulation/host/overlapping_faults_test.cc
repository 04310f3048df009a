// Faults that overlap with recovery, destage or reuse, as reported for other replicated stores.
// journal/decisions/reported-faults.md has the reports, by the numbers used here.

#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kBlockCount = 128;

class OverlappingFaultTest : public ScriptedFixture {
 protected:
  // Writes each block as a record of its own.
  void fill_blocks(int value) {
    for (std::uint64_t block = 0; block < kBlockCount; ++block) {
      ASSERT_OK(write_block(*owner, block, value));
    }
  }

  void expect_blocks(const SimulatedNode& host, int expected_value) {
    for (std::uint64_t block = 0; block < kBlockCount; ++block) {
      ASSERT_EQ(read_block(host, block), expected_value) << "block=" << block;
    }
  }

  void expect_backend_blocks(int expected_value) {
    for (std::uint64_t block = 0; block < kBlockCount; ++block) {
      ASSERT_EQ(read_backend_block(block), expected_value) << "block=" << block;
    }
  }
};

// The parameter is the seed, and also selects the moment of the fault.
class OverlappingFaultSweepTest : public OverlappingFaultTest,
                                  public testing::WithParamInterface<std::uint64_t> {};

// 1.
TEST_F(OverlappingFaultTest, AppendThatArrivesAfterNewerWriteDoesNotReplaceIt) {
  options.host_count = 6;
  start_cluster();
  set_backend_reachable(*owner, false);
  ASSERT_OK(write_block(*owner, 1, 1));
  cluster->get_fabric().set_link_blocked(owner->name, mirror->name, true);
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(write_block(*owner, 0, 2));
  cluster->get_fabric().set_link_blocked(owner->name, mirror->name, false);
  simulator->run_for(300ms);
  cluster->wipe_node(*owner);
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  EXPECT_EQ(read_block(*mirror, 0), 2);
}

// 4.
TEST_F(OverlappingFaultTest, MirrorThatRejoinsAndTakesOverAtOnceServesWritesThatItMissed) {
  options.cache_size_bytes = 32 * kMiB;
  start_cluster();
  set_backend_reachable(*owner, false);
  fill_blocks(1);
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  fill_blocks(2);
  cluster->start_node(*mirror);
  simulator->run_for(50ms);
  cluster->wipe_node(*owner);
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  expect_blocks(*mirror, 2);
}

// 5.
TEST_P(OverlappingFaultSweepTest, CrashDuringRemirroringKeepsCompleteCopy) {
  options.host_count = 6;
  start_cluster(GetParam());
  set_backend_reachable(*owner, false);
  fill_blocks(1);
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  ASSERT_TRUE(simulator->run_until([this] { return read_record().fragments_size() == 2; }));
  SimulatedNode& target = find_current_mirror();
  const DeviceCounters& counters = target.devices.front()->get_counters();
  const std::uint64_t crash_written_bytes = counters.written_bytes + GetParam() * 64 * kKiB;
  ASSERT_TRUE(simulator->run_until([&] { return counters.written_bytes >= crash_written_bytes; }));
  cluster->crash_node(target, CrashMode::kPowerLoss);
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  for (SimulatedNode* host : {&target, owner, mirror}) {
    cluster->start_node(*host);
  }
  // Recovery from two restarted copies needs the backend's versions.
  const std::uint64_t epoch = read_record().last_fragment_epoch();
  set_backend_reachable(*owner, true);
  ASSERT_TRUE(simulator->run_until([&] { return read_record().last_fragment_epoch() > epoch; }));
  set_backend_reachable(*owner, false);
  expect_blocks(*owner, 1);
  ASSERT_EQ(query_trim_sequence(*owner), 0U);
  set_backend_reachable(*owner, true);
  ASSERT_OK(wait_for_full_health());
  cluster->wipe_node(*owner);
  ASSERT_OK(run_operation(attach_volume(target)));
  expect_blocks(target, 1);
}

// 5.
TEST_F(OverlappingFaultTest, LossOfOwnerDuringRemirroringKeepsAbsentCompleteCopy) {
  options.host_count = 6;
  start_cluster();
  set_backend_reachable(*owner, false);
  fill_blocks(1);
  // The owner has not read any record for the new copy when it is lost.
  set_device_latency(*owner, 1s);
  cluster->set_paused(*mirror, true);
  ASSERT_TRUE(simulator->run_until([this] { return read_record().fragments_size() == 2; }));
  SimulatedNode& target = find_current_mirror();
  simulator->run_for(800ms);
  cluster->wipe_node(*owner);
  cluster->set_paused(*mirror, false);
  ASSERT_OK(run_operation(attach_volume(target)));
  expect_blocks(target, 1);
}

// 6.
TEST_P(OverlappingFaultSweepTest, ReplicaThatLostPowerDuringRebuildHoldsAllDataOnceHealthy) {
  options.storage_count = 3;
  start_cluster(GetParam());
  fill_blocks(1);
  ASSERT_OK(run_operation(destage_volume()));
  SimulatedNode& node = cluster->get_node("storage0");
  const DeviceCounters& counters = node.devices.front()->get_counters();
  const std::uint64_t crash_written_bytes = counters.written_bytes + GetParam() * 64 * kKiB;
  cluster->wipe_node(node);
  cluster->start_node(node);
  ASSERT_TRUE(simulator->run_until([&] { return counters.written_bytes >= crash_written_bytes; }));
  cluster->crash_node(node, CrashMode::kPowerLoss);
  cluster->start_node(node);
  ASSERT_OK(wait_for_full_health());
  admin::v1::AbandonStorageRequest request;
  request.set_accept_data_loss(true);
  for (const char* name : {"storage1", "storage2"}) {
    request.add_node_names(name);
    cluster->wipe_node(cluster->get_node(name));
    cluster->start_node(cluster->get_node(name));
  }
  // A root is read only from two replicas.
  simulator->run_for(3s);
  ASSERT_OK(get_status(run_operation(
      cluster->call_manager_with_retries(&Manager::abandon_storage, request, kTimeout))));
  expect_backend_blocks(1);
}

// 7.
TEST_F(OverlappingFaultTest, TwoOfThreeReplicasThatReturnAfterLongOutageServeNoOldData) {
  options.storage_count = 3;
  start_cluster();
  const std::vector<SimulatedNode*> storage = cluster->list_nodes(NodeType::kStorage);
  for (const int value : {1, 2}) {
    fill_blocks(value);
    ASSERT_OK(run_operation(destage_volume()));
    cluster->crash_node(*storage.at(static_cast<std::size_t>(value)), CrashMode::kPowerLoss);
  }
  fill_blocks(3);
  simulator->run_for(10min);
  cluster->start_node(*storage[1]);
  cluster->start_node(*storage[2]);
  expect_blocks(*owner, 3);
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(wait_for_full_health());
  cluster->wipe_node(*storage[0]);
  expect_backend_blocks(3);
}

// 8.
TEST_P(OverlappingFaultSweepTest, PowerLossAfterAnyDeviceWriteLeavesOldOrNewContents) {
  options.destage_delay = 0s;
  start_cluster(GetParam());
  const auto count_device_writes = [this] {
    std::uint64_t write_count = 0;
    for (const SimulatedNode* node : cluster->list_nodes()) {
      write_count += node->devices.empty() ? 0 : node->devices.front()->get_counters().write_count;
    }
    return write_count;
  };
  // One write causes fewer than 24 device writes: log appends, destage and trim.
  int previous_value = 0;
  for (int value = 1; value <= 24; ++value) {
    const std::uint64_t last_write = count_device_writes() + static_cast<std::uint64_t>(value);
    Future<Status> write = get_guest(*owner).write_blocks({0, 1}, value);
    simulator->run_until([&] { return count_device_writes() >= last_write; }, 100ms);
    for (SimulatedNode* node : cluster->list_nodes()) {
      cluster->crash_node(*node, CrashMode::kPowerLoss);
    }
    for (SimulatedNode* node : cluster->list_nodes()) {
      cluster->start_node(*node);
    }
    const bool is_acknowledged = write.is_ready() && write.get_value().is_ok();
    const int stored_value = read_block(*owner, 0);
    ASSERT_TRUE(stored_value == value || (!is_acknowledged && stored_value == previous_value))
        << "value=" << value << " stored_value=" << stored_value;
    previous_value = stored_value;
    ASSERT_OK(run_operation(destage_volume()));
  }
}

// 9.
TEST_F(OverlappingFaultTest, VolumeWithNameOfDeletedOneReadsZeroesFromReusedDevices) {
  start_cluster();
  fill_blocks(1);
  ASSERT_OK(run_operation(destage_volume()));
  expect_blocks(*owner, 1);
  ASSERT_OK(write_block(*owner, 0, 2));
  // The mirror misses the deletion and keeps the dirty record.
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  ASSERT_OK(run_operation(detach_volume()));
  admin::v1::DeleteVolumeRequest request;
  request.set_name(kVolumeName);
  ASSERT_OK(get_status(run_operation(
      cluster->call_manager_with_retries(&Manager::delete_volume, request, kTimeout))));
  create_volume();
  expect_blocks(*owner, 0);
  cluster->start_node(*mirror);
  simulator->run_for(50ms);
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  expect_blocks(*mirror, 0);
}

// 11. Simulated devices have no bandwidth limit, so this detects only waiting for destage.
TEST_F(OverlappingFaultTest, WritesDoNotWaitForDestageOfTheSameBlocks) {
  options.cache_size_bytes = 256 * kMiB;
  options.storage_size_bytes = kLargeDriveBytes;
  start_cluster();
  fill_blocks(1);
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    set_device_latency(*node, 50ms);
  }
  const Future<Status> destage = destage_volume();
  std::uint64_t write_count = 0;
  for (; !destage.is_ready(); ++write_count) {
    const BlockRange range{write_count % kBlockCount, 1};
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks(range, 2), 2ms));
  }
  EXPECT_GT(write_count, kBlockCount);
}

// 12.
TEST_F(OverlappingFaultTest, DetachAndAttachCompleteWhileLogIsFull) {
  start_cluster();
  set_units_reachable_from_hosts(false);
  std::uint64_t block_count = 0;
  while (run_operation(get_guest(*owner).write_blocks({block_count, 1}, 1), 2s).is_ok()) {
    ++block_count;
  }
  ASSERT_GT(block_count, 0U);
  ASSERT_OK(run_operation(detach_volume(), 3s));
  ASSERT_OK(run_operation(attach_volume(*mirror), 3s));
  EXPECT_EQ(read_block(*mirror, block_count - 1), 1);
  Future<Status> write = get_guest(*mirror).write_blocks({0, 1}, 2);
  set_units_reachable_from_hosts(true);
  ASSERT_OK(run_operation(std::move(write)));
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(0), 2);
  EXPECT_EQ(read_backend_block(block_count - 1), 1);
}

// 13.
TEST_P(OverlappingFaultSweepTest, OverlappingWritesReachBackendInOrderDespiteReorderedCompletions) {
  options.destage_delay = 0s;
  start_cluster(GetParam());
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    node->devices.front()->get_options().max_latency = 20ms;
  }
  RandomSource& random = simulator->get_random();
  std::vector<int> expected_values(kBlockCount / 4);
  for (int value = 1; value <= 200; ++value) {
    const std::uint64_t first = random.generate_below(expected_values.size());
    const std::uint64_t count = random.generate_between(1, expected_values.size() - first);
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({first, count}, value)));
    std::ranges::fill(std::span(expected_values).subspan(first, count), value);
    if (random.generate_bool(0.05)) {
      const std::vector<SimulatedNode*> storage = cluster->list_nodes(NodeType::kStorage);
      cluster->get_fabric().reset_connections(random.choose_element(storage)->name);
    }
    simulator->run_for(random.generate_duration(0s, 10ms));
  }
  ASSERT_OK(run_operation(destage_volume()));
  for (std::uint64_t block = 0; block < expected_values.size(); ++block) {
    EXPECT_EQ(read_backend_block(block), expected_values[block]) << "block=" << block;
  }
}

// 14.
TEST_F(OverlappingFaultTest, DirtyBlockThatIsCorruptOnBothCopiesIsNotReadFromBackend) {
  options.recent_data_bytes = 0;
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(write_block(*owner, 0, 2));
  const auto corrupt_device = [](const SimulatedNode& host) {
    SimulatedDevice& device = *host.devices.front();
    for (const std::uint64_t block : device.get_written_blocks()) {
      device.corrupt_bytes(block * kBlockSize + 2000);
    }
  };
  corrupt_device(*owner);
  corrupt_device(*mirror);
  EXPECT_EQ(run_operation(get_guest(*owner).read_block(0)).get_status().get_code(),
            ErrorCode::kCorruption);
  ASSERT_OK(write_block(*owner, 0, 3));
  EXPECT_EQ(read_block(*owner, 0), 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverlappingFaultSweepTest, testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace twinblk
