#include <algorithm>

#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

// A request without any stall takes about one millisecond.
constexpr Duration kNoStall = 20ms;

// Stores the whole volume on the backend. Its reads then miss the much smaller cache.
class BackendFixture : public ScenarioFixture {
 protected:
  void start_with_filled_backend() {
    options.cluster.cache_size_bytes = 4 * kMiB;
    options.cluster.storage_count = options.cluster.rack_count = 5;
    options.volumes[0] = {.size_bytes = 8 * kMiB,
                          .max_think_time = 10ms,
                          .max_request_blocks = 32,
                          .multi_block_fraction = 1,
                          .write_fraction = 0.9,
                          .hot_fraction = 0};
    start_scenario();
    volume->get_options() = {.size_bytes = 8 * kMiB, .max_think_time = 100ms, .hot_fraction = 0};
    ASSERT_OK(scenario->wait_for_requests(*volume));
    ASSERT_OK(scenario->run_step("destage", volume->destage_volume(60s)));
    volume->set_enabled(true);
    volume->reset_statistics();
    storage = cluster->list_nodes(NodeType::kStorage);
    std::ranges::sort(storage, std::greater{}, [](const SimulatedNode* node) {
      return std::pair(node->devices.front()->get_written_blocks().size(), node->name);
    });
  }

  void expect_full_health() {
    ASSERT_OK(scenario->run_step("health", cluster->wait_for_health("ok", 60s)));
  }

  std::vector<SimulatedNode*> storage;  // The fullest first.
};

class StorageFailureTest : public BackendFixture, public testing::WithParamInterface<NodeFault> {};
using BackendTest = BackendFixture;

TEST_P(StorageFailureTest, WritesDoNotStallAndReadsStallUnder300Ms) {
  start_with_filled_backend();
  // A partial write of a block that is not cached includes a backend read.
  volume->get_options().unaligned_fraction = 0;
  inject_fault(*storage[0], GetParam());
  simulator->run_for(20s);
  expect_latencies_below(kNoStall, 300ms);
}

INSTANTIATE_TEST_SUITE_P(Faults, StorageFailureTest,
                         testing::Values(NodeFault::kKill, NodeFault::kPowerLoss, NodeFault::kPause,
                                         NodeFault::kIsolation, NodeFault::kSlowDevice),
                         get_fault_name);

TEST_F(BackendTest, UnitsOfADeletedVolumeAreFoundUntilTheirIsolatedNodeReturns) {
  is_recovery_expected = false;
  start_with_filled_backend();
  cluster->get_fabric().set_isolated(storage[0]->name, true);
  EXPECT_TRUE(scenario->verify_deletion().get_message().ends_with("remain without any volume"));
  end_faults(*storage[0]);
  ASSERT_OK(scenario->verify_deletion());
}

TEST_F(BackendTest, ThreeCopiesAreRestoredWithoutOperator) {
  start_with_filled_backend();
  // Some group is on all three nodes at some time, so its data must have been copied.
  for (std::size_t index = 0; index < 3; ++index) {
    cluster->wipe_node(*storage[index]);
    simulator->run_for(20s);
  }
  ASSERT_OK(scenario->run_step("read", volume->find_attached_guest()->read_whole_volume()));
}

TEST_F(BackendTest, ReturningNodeCopiesOnlyWhatChanged) {
  start_with_filled_backend();
  volume->get_options().hot_fraction = 1;
  const SimulatedDevice& device = *storage[0]->devices.front();
  inject_fault(*storage[0], NodeFault::kKill);
  simulator->run_for(3s);
  volume->set_enabled(false);
  const std::uint64_t initial_written_bytes = device.get_counters().written_bytes;
  cluster->start_node(*storage[0]);
  expect_full_health();
  EXPECT_LT(device.get_counters().written_bytes - initial_written_bytes,
            device.get_written_blocks().size() * kBlockSize / 4);
}

TEST_F(BackendTest, EveryNodeInTurnReturnsWithEmptyDisk) {
  start_with_filled_backend();
  for (SimulatedNode* node : cluster->list_nodes()) {
    cluster->wipe_node(*node);
    cluster->start_node(*node);
    simulator->run_for(1s);
    expect_full_health();
  }
}

TEST_F(BackendTest, EveryNodeInTurnReturnsWithOldDisk) {
  start_with_filled_backend();
  for (SimulatedNode* node : cluster->list_nodes()) {
    if (node->devices.empty()) {
      continue;
    }
    SimulatedDevice& device = *node->devices.front();
    const SimulatedDevice::Snapshot snapshot = device.take_snapshot();
    simulator->run_for(2s);
    cluster->crash_node(*node, CrashMode::kPowerLoss);
    device.restore_snapshot(snapshot);
    cluster->start_node(*node);
    simulator->run_for(1s);
    expect_full_health();
  }
}

TEST_F(BackendTest, ScrubRepairsCorruptReplicasThatNoGuestReads) {
  options.cluster.scrub_interval = 5s;
  start_with_filled_backend();
  volume->set_enabled(false);
  // Without repair, some blocks would end with three corrupt replicas.
  for (SimulatedNode* node : storage) {
    SimulatedDevice& device = *node->devices.front();
    const std::vector<std::uint64_t> blocks = device.get_written_blocks();
    for (std::size_t index = blocks.size() / 4; index < blocks.size(); ++index) {
      device.corrupt_bytes(blocks[index] * kBlockSize + 100);
    }
    simulator->run_for(3 * options.cluster.scrub_interval);
    expect_full_health();
  }
}

TEST_F(BackendTest, EveryStorageNodeIsReplacedOnline) {
  start_with_filled_backend();
  for (SimulatedNode* node : storage) {
    cluster->add_node(NodeType::kStorage, node->rack);
    ASSERT_OK(scenario->run_step("decommission", cluster->decommission_node(*node, 60s)));
  }
  expect_latencies_below(300ms, 300ms);
}

TEST_F(BackendTest, LossOfManagersAndMetadataCausesNoStall) {
  start_with_filled_backend();
  inject_fault(cluster->get_node("manager0"), NodeFault::kKill);
  simulator->run_for(5s);
  cluster->get_metadata_server().set_available(false);
  simulator->run_for(5s);
  inject_fault(cluster->get_node("manager1"), NodeFault::kPowerLoss);
  const SimulatedDevice& log_device = *owner->devices.front();
  const std::uint64_t initial_written_bytes = log_device.get_counters().written_bytes;
  simulator->run_for(60s);
  expect_latencies_below(kNoStall, kNoStall);
  // The log has wrapped, so destage and trim continued too.
  EXPECT_GT(log_device.get_counters().written_bytes - initial_written_bytes,
            2 * log_device.get_size_bytes());
}

// A paused process leaves its requests unanswered, whereas a killed one refuses them.
TEST_F(BackendTest, PausedManagersAndMetadataCauseNoStallInAnyCombination) {
  start_with_filled_backend();
  for (const auto& [are_managers_paused, is_metadata_paused] :
       {std::pair(true, false), std::pair(false, true), std::pair(true, true)}) {
    SCOPED_TRACE(fmt::format("are_managers_paused={} is_metadata_paused={}", are_managers_paused,
                             is_metadata_paused));
    volume->start_burst();
    for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->set_paused(*manager, are_managers_paused);
    }
    cluster->get_metadata_server().set_available(!is_metadata_paused);
    simulator->run_for(30s);
    expect_latencies_below(kNoStall, kNoStall);
  }
}

TEST_F(BackendTest, RepeatedPowerLossOfWholeClusterKeepsAcknowledgedWrites) {
  start_with_filled_backend();
  for (const CrashMode mode :
       {CrashMode::kPowerLoss, CrashMode::kDiscardUnsyncedWrites, CrashMode::kProcessKill}) {
    volume->start_burst();
    simulator->run_for(500us);
    for (SimulatedNode* node : cluster->list_nodes()) {
      cluster->crash_node(*node, mode);
    }
    for (SimulatedNode* node : cluster->list_nodes()) {
      cluster->start_node(*node);
    }
    expect_service_by(simulator->get_elapsed_time() + 10s);
    ASSERT_OK(scenario->run_step("read", volume->find_attached_guest()->read_whole_volume()));
  }
}

}  // namespace
}  // namespace twinblk
