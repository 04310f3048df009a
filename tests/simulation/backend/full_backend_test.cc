#include <gmock/gmock.h>

#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class FullBackendTest : public ScriptedFixture {
 protected:
  FullBackendTest() {
    options.storage_count = 3;
    options.storage_size_bytes = 32 * kMiB;
    volume_size_bytes = 512 * kMiB;
    options.destage_delay = 200ms;
  }

  admin::v1::ClusterStatus get_status() { return *run_operation(cluster->get_status()); }

  admin::v1::Volume show_volume() {
    admin::v1::ShowVolumeRequest request;
    request.set_name(kVolumeName);
    return *run_operation(cluster->call_manager(&Manager::show_volume, request, kTimeout));
  }

  Future<Status> write_next_step() {
    end_block += step_block_count;
    return get_guest(*owner).write_blocks({end_block - step_block_count, step_block_count}, 1);
  }

  // Returns the write that the full dirty budget holds.
  Future<Status> write_until_held() {
    while (true) {
      Future<Status> write = write_next_step();
      if (!simulator->run_until([&] { return write.is_ready(); }, 20s)) {
        return write;
      }
      CHECK(write.get_value().is_ok(), "{}", write.get_value());
    }
  }

  std::uint64_t step_block_count = 16;
  std::uint64_t end_block = 0;
};

TEST_F(FullBackendTest, StatusWarnsBeforeTheBackendIsFull) {
  start_cluster();
  while (get_status().warnings().empty()) {
    ASSERT_OK(run_operation(write_next_step()));
    ASSERT_OK(run_operation(destage_volume()));
  }
  const admin::v1::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "ok");
  EXPECT_THAT(status.warnings(), Contains(testing::ContainsRegex("storage. is 8.% full")));
}

TEST_F(FullBackendTest, DiscardPassesHeldWritesAndResumesThem) {
  start_cluster();
  Future<Status> held_write = write_until_held();
  const admin::v1::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "critical");
  EXPECT_THAT(status.problems(), Contains(testing::ContainsRegex("storage. is full")));
  EXPECT_THAT(status.problems(), testing::Not(Contains(HasSubstr("fewer than three racks"))));
  const admin::v1::Volume volume = show_volume();
  EXPECT_THAT(volume.problem(), HasSubstr("the backend is full"));
  EXPECT_THAT(volume.throttle_reasons(), Contains("backend_full"));
  EXPECT_EQ(read_block(*owner, 0), 1);

  // The discard overlaps no dirty block, so it frees space only if it passes the held write.
  ASSERT_OK(run_operation(get_guest(*owner).discard_blocks({0, end_block / 2})));
  ASSERT_OK(run_operation(std::move(held_write)));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(wait_for_full_health());
  for (std::uint64_t block = 0; block < end_block; block += step_block_count / 2) {
    EXPECT_EQ(read_backend_block(block), block < end_block / 2 ? 0 : 1) << "block=" << block;
    EXPECT_EQ(read_block(*owner, block), block < end_block / 2 ? 0 : 1) << "block=" << block;
  }
}

TEST_F(FullBackendTest, MisalignedDiscardPassesHeldWrites) {
  start_cluster();
  const Future<Status> held_write = write_until_held();
  BlockVolume& volume = get_guest(*owner).get_volume();
  ASSERT_OK(run_operation(volume.write_zeroes({kBlockSize + 512, 2 * kBlockSize})));
  ASSERT_OK(run_operation(volume.write_zeroes({kBlockSize, 512})));
  EXPECT_EQ(read_block(*owner, 0), 1);
  EXPECT_EQ(read_block(*owner, 1), 0);
}

// Each discard writes two partial blocks, and together they exceed the margin of the admission.
TEST_F(FullBackendTest, ManyMisalignedDiscardsCompleteAndResumeWrites) {
  options.storage_size_bytes = 64 * kMiB;
  options.stripes.stripe_data_page_count = 256;
  step_block_count = 256;
  start_cluster(get_test_seed());
  Future<Status> held_write = write_until_held();
  BlockVolume& volume = get_guest(*owner).get_volume();
  const std::uint64_t middle_block = end_block / 2;
  for (std::uint64_t block = 0; block + 8 < middle_block; block += 8) {
    ASSERT_OK(run_operation(volume.write_zeroes({block * kBlockSize + 512, kBlockSize})));
  }
  ASSERT_OK(run_operation(
      volume.write_zeroes({middle_block * kBlockSize + 512, middle_block / 2 * kBlockSize})));
  ASSERT_OK(run_operation(std::move(held_write)));
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_block(*owner, 2), 1);
  EXPECT_EQ(read_block(*owner, middle_block + 1), 0);
}

TEST_F(FullBackendTest, DiscardThatOverlapsHeldWritesKeepsCallOrder) {
  start_cluster();
  Future<Status> earlier_write = write_until_held();
  Future<Status> discard = get_guest(*owner).discard_blocks({0, end_block});
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({end_block - 1, 1}, 2)));
  ASSERT_OK(run_operation(std::move(earlier_write)));
  ASSERT_OK(run_operation(std::move(discard)));
  EXPECT_EQ(read_block(*owner, 0), 0);
  EXPECT_EQ(read_block(*owner, end_block - 2), 0);
  EXPECT_EQ(read_block(*owner, end_block - 1), 2);
}

// B8. Three replicas take 3 raw bytes for a byte, and the usual 3+3 takes 2.
TEST_F(FullBackendTest, ClusterThatFillsDuringARackOutageAdmitsWritesAfterIt) {
  options.host_count = 3;
  options.manager_count = 1;
  options.storage_count = 6;
  options.storage_rack_count = 3;
  options.storage_size_bytes = options.cache_size_bytes = 64 * kMiB;
  options.destage_delay = 1s;
  options.stripes.stripe_data_page_count = 1024;
  step_block_count = 64;
  start_cluster(get_test_seed());
  std::vector<SimulatedNode*> rack = cluster->list_nodes(NodeType::kStorage);
  std::erase_if(rack, [](const SimulatedNode* node) { return node->rack != "storage-rack0"; });
  for (SimulatedNode* node : rack) {
    cluster->crash_node(*node, CrashMode::kPowerLoss);
  }
  Future<Status> held_write = write_until_held();
  const std::uint64_t outage_end_block = end_block;
  for (SimulatedNode* node : rack) {
    cluster->start_node(*node);
  }
  while (simulator->run_until([&] { return held_write.is_ready(); }, 60s)) {
    held_write = write_until_held();
  }
  // Without the outage the cluster holds 1.48 times as much.
  EXPECT_GE(static_cast<double>(end_block) / static_cast<double>(outage_end_block), 1.25);
}

// The two other hosts grant a budget that is far above what the owner's device would allow.
TEST_F(FullBackendTest, HostWithASmallDeviceAdmitsOnlyWhatFits) {
  options.cache_size_bytes = 256 * kMiB;
  start_cluster();
  ASSERT_OK(run_operation(detach_volume()));
  simulator->run_for(5s);
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  SimulatedDeviceOptions failing{
      .read_error_probability = 1, .write_error_probability = 1, .sync_error_probability = 1};
  owner->devices.front() =
      std::make_unique<SimulatedDevice>(cluster->get_operator_loop(), 4 * kMiB, failing);
  cluster->start_node(*owner);
  simulator->run_for(5s);
  ASSERT_OK(run_operation(attach_volume(*owner)));
  simulator->run_for(3s);
  cluster->set_units_reachable(*owner, false);
  Future<Status> held_write = write_until_held();
  cluster->set_units_reachable(*owner, true);
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(run_operation(std::move(held_write)));
}

// storage0 and storage3 share a rack, so the rebuild takes all that repair may take on storage0.
TEST_F(FullBackendTest, AdmittedDataFitsAfterARebuildHasFilledADrive) {
  options.host_count = 2;
  options.storage_count = 4;
  options.storage_size_bytes = 64 * kMiB;
  options.cache_size_bytes = 128 * kMiB;
  start_cluster();
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    if (node->rack != "rack0") {
      cluster->crash_node(*node, CrashMode::kProcessKill);
      for (int count = 0; count < 3; ++count) {
        cluster->add_drive(*node);
      }
      cluster->start_node(*node);
    }
  }
  simulator->run_for(20s);
  while (end_block < 56 * kMiB / kBlockSize) {
    ASSERT_OK(run_operation(write_next_step()));
  }
  ASSERT_OK(run_operation(destage_volume()));
  simulator->run_for(3s);
  set_units_reachable_from_hosts(false);
  const Future<Status> held_write = write_until_held();
  cluster->crash_node(cluster->get_node("storage3"), CrashMode::kPowerLoss);
  simulator->run_for(60s);
  set_units_reachable_from_hosts(true);
  ASSERT_OK(run_operation(destage_volume()));
}

TEST_F(FullBackendTest, AdmittedDataFitsAfterTheRebuildOfSeveralServers) {
  options.host_count = 2;
  options.storage_count = 5;
  options.storage_rack_count = 5;
  options.storage_size_bytes = 16 * kMiB;
  options.cache_size_bytes = 128 * kMiB;
  step_block_count = 64;
  start_cluster();
  while (end_block < 12 * kMiB / kBlockSize) {
    ASSERT_OK(run_operation(write_next_step()));
  }
  ASSERT_OK(run_operation(destage_volume()));
  simulator->run_for(3s);
  set_units_reachable_from_hosts(false);
  const Future<Status> held_write = write_until_held();
  const std::uint64_t admitted_bytes = show_volume().dirty_bytes();
  ASSERT_GT(admitted_bytes, 0U);
  std::vector<SimulatedNode*> lost_nodes = cluster->list_nodes(NodeType::kStorage);
  lost_nodes.resize(2);
  for (SimulatedNode* node : lost_nodes) {
    cluster->crash_node(*node, CrashMode::kPowerLoss);
    simulator->run_for(20s);
  }
  set_units_reachable_from_hosts(true);
  simulator->run_for(10s);
  EXPECT_THAT(get_status().problems(), Contains(HasSubstr("is full")));
  expect_at_most(
      "undestaged_fraction",
      static_cast<double>(show_volume().dirty_bytes()) / static_cast<double>(admitted_bytes), 0);
  // The destage completes once the servers return.
  for (SimulatedNode* node : lost_nodes) {
    cluster->start_node(*node);
  }
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(end_block - step_block_count - 1), 1);
}

TEST_F(FullBackendTest, ManagerThatCannotReachADriveLearnsItsFreedSpace) {
  options.manager_count = 1;
  start_cluster();
  Future<Status> held_write = write_until_held();
  cluster->get_fabric().set_link_blocked("manager0", "storage0", true);
  cluster->get_fabric().set_link_blocked("storage0", "manager0", true);
  simulator->run_for(5s);
  ASSERT_OK(run_operation(get_guest(*owner).discard_blocks({0, end_block / 2})));
  ASSERT_OK(run_operation(std::move(held_write)));
}

class CutOffManagerTest : public FullBackendTest,
                          public testing::WithParamInterface<const char*> {};

TEST_P(CutOffManagerTest, HostLearnsTheFreedSpaceFromAnotherManager) {
  options.manager_count = 2;
  start_cluster();
  Future<Status> held_write = write_until_held();
  for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->get_fabric().set_partitioned(GetParam(), node->name, true);
  }
  simulator->run_for(5s);
  ASSERT_OK(run_operation(get_guest(*owner).discard_blocks({0, end_block / 2})));
  ASSERT_OK(run_operation(std::move(held_write)));
}

TEST_F(FullBackendTest, WritesResumeAfterADiscardWhileNoManagerReachesTheDrives) {
  options.manager_count = 1;
  start_cluster();
  Future<Status> held_write = write_until_held();
  for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->get_fabric().set_partitioned("manager0", node->name, true);
  }
  simulator->run_for(5s);
  ASSERT_OK(run_operation(get_guest(*owner).discard_blocks({0, end_block / 2})));
  const Duration start_time = simulator->get_elapsed_time();
  simulator->run_until([&] { return held_write.is_ready(); }, 10s);
  cluster->get_fabric().heal_partitions();
  ASSERT_OK(run_operation(std::move(held_write)));
  expect_at_most("stall_s",
                 std::chrono::duration<double>(simulator->get_elapsed_time() - start_time).count(),
                 5, ExpectedFailure{.regression_limit = 18});
}

// The host polls one of them.
INSTANTIATE_TEST_SUITE_P(Managers, CutOffManagerTest, testing::Values("manager0", "manager1"));

TEST_F(FullBackendTest, VolumeWithHeldWritesCanBeDeleted) {
  start_cluster();
  const Future<Status> held_write = write_until_held();
  ASSERT_OK(run_operation(detach_volume()));
  admin::v1::DeleteVolumeRequest request;
  request.set_name(kVolumeName);
  ASSERT_TRUE(
      run_operation(cluster->call_manager_with_retries(&Manager::delete_volume, request, 60s))
          .is_ok());
  create_volume();
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 256}, 2)));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(wait_for_full_health());
  EXPECT_THAT(get_status().warnings(), IsEmpty());
}

class WaitingDataTest : public testing::Test {
 protected:
  explicit WaitingDataTest(std::size_t rack_count = 3, std::uint64_t waiting_size_bytes = kGiB)
      : scenario(get_test_seed(), make_options(rack_count)),
        waiting(scenario.add_volume("host0", waiting_size_bytes, 1000, /*fill_bytes=*/0)) {}

  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::off); }

  static ClusterOptions make_options(std::size_t rack_count) {
    ClusterOptions options{.storage_count = rack_count,
                           .manager_count = 1,
                           .cache_size_bytes = 128 * kMiB,
                           .storage_size_bytes = 128 * kMiB,
                           .destage_delay = 200ms};
    options.storage_rack_count = rack_count;
    return options;
  }

  // Writes 10 MiB a second to new blocks.
  void write_for(LoadedVolume& volume, Duration duration) {
    volume.choose_offset = [offset = std::uint64_t{0}, size_bytes = volume.size_bytes]() mutable {
      return (offset += 256 * kKiB) % size_bytes;
    };
    volume.load = {.request_bytes = 256 * kKiB,
                   .write_fraction = 1,
                   .queue_depth = 1,
                   .requests_per_second = 40};
    scenario.run_for(duration);
    volume.load = {};
  }

  double measure_undestaged_mib() {
    scenario.run_for(5s);
    const auto status = scenario.get_simulator().run_until_ready(cluster.get_status());
    EXPECT_THAT(status->problems(), Contains(HasSubstr("is full")));
    return static_cast<double>(status->dirty_bytes()) / kMiB;
  }

  LoadScenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  LoadedVolume& waiting;
  LoadedVolume& filler = scenario.add_volume("host1", kGiB, 1000, /*fill_bytes=*/0);
};

TEST_F(WaitingDataTest, OtherVolumesLeaveSpaceForAHostThatCannotDestage) {
  cluster.set_units_reachable(cluster.get_node("host0"), false);
  write_for(waiting, 1s);
  ASSERT_GT(waiting.completions.size(), 30U);
  write_for(filler, 20s);
  cluster.set_units_reachable(cluster.get_node("host0"), true);
  EXPECT_EQ(measure_undestaged_mib(), 0);
}

TEST_F(WaitingDataTest, RestartedManagerKeepsTheSpaceOfAHostThatCannotDestage) {
  cluster.set_units_reachable(cluster.get_node("host0"), false);
  write_for(waiting, 1s);
  write_for(filler, 20s);
  filler.load = {.request_bytes = 256 * kKiB, .write_fraction = 1, .queue_depth = 16};
  for (int count = 0; count < 3; ++count) {
    cluster.crash_node(cluster.get_node("manager0"), CrashMode::kProcessKill);
    cluster.start_node(cluster.get_node("manager0"));
    scenario.run_for(5s);
  }
  cluster.set_units_reachable(cluster.get_node("host0"), true);
  EXPECT_EQ(measure_undestaged_mib(), 0);
}

class WaitingRecoveryTest : public WaitingDataTest {
 protected:
  // The filler writes for `fill_duration` before the restart, and for `paced_duration` after it.
  // It then fills the cluster at full speed.
  double measure_undestaged_mib_after_restart(Duration fill_duration,
                                              Duration paced_duration = 0s) {
    SimulatedNode& host = cluster.get_node("host0");
    cluster.set_units_reachable(host, false);
    write_for(waiting, 2s);
    write_for(filler, fill_duration);
    cluster.crash_node(host, CrashMode::kProcessKill);
    for (const SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
      cluster.get_fabric().set_partitioned(host.name, node->name, true);
    }
    cluster.start_node(host);
    write_for(filler, paced_duration);
    filler.load = {.request_bytes = 256 * kKiB, .write_fraction = 1, .queue_depth = 1};
    scenario.run_for(10s);
    cluster.set_units_reachable(host, true);
    cluster.get_fabric().heal_partitions();
    scenario.run_for(5s);
    return measure_undestaged_mib();
  }
};

TEST_F(WaitingRecoveryTest, HostThatRestartsInAFullClusterKeepsItsSpace) {
  EXPECT_EQ(measure_undestaged_mib_after_restart(20s), 0);
}

TEST_F(WaitingRecoveryTest, HostThatRestartsBeforeTheFirstSurveyKeepsItsSpace) {
  expect_at_most("undestaged_mib", measure_undestaged_mib_after_restart(1s), 0,
                 ExpectedFailure{.regression_limit = 10});
}

TEST_F(WaitingRecoveryTest, HostThatRecoversWhileTheClusterFillsKeepsItsSpace) {
  EXPECT_EQ(measure_undestaged_mib_after_restart(0s, /*paced_duration=*/20s), 0);
}

TEST_F(WaitingDataTest, IdleHostAdmitsOnlyWhatFitsWhileNoManagerRuns) {
  scenario.run_for(3s);
  cluster.crash_node(cluster.get_node("manager0"), CrashMode::kProcessKill);
  write_for(filler, 20s);
  cluster.set_units_reachable(cluster.get_node("host0"), false);
  write_for(waiting, 1s);
  cluster.set_units_reachable(cluster.get_node("host0"), true);
  cluster.start_node(cluster.get_node("manager0"));
  EXPECT_EQ(measure_undestaged_mib(), 0);
}

class WaitingSnapshotTest : public WaitingDataTest {
 protected:
  WaitingSnapshotTest() : WaitingDataTest(/*rack_count=*/3, /*waiting_size_bytes=*/kMiB) {}
};

TEST_F(WaitingSnapshotTest, OtherVolumesLeaveSpaceForUndestagedSnapshots) {
  cluster.set_units_reachable(cluster.get_node("host0"), false);
  for (int index = 0; index < 12; ++index) {
    write_for(waiting, 110ms);
    scenario.run_for(100ms);
    admin::v1::CreateSnapshotsRequest request;
    request.add_names(fmt::format("{}@s{}", waiting.name, index));
    ASSERT_OK(get_status(scenario.get_simulator().run_until_ready(
        cluster.call_manager(&Manager::create_snapshots, request, 10s))));
  }
  ASSERT_GT(waiting.completions.size(), 30U);
  write_for(filler, 20s);
  cluster.set_units_reachable(cluster.get_node("host0"), true);
  filler.load = {.request_bytes = 256 * kKiB, .write_fraction = 1, .queue_depth = 1};
  scenario.run_for(5s);
  EXPECT_EQ(measure_undestaged_mib(), 0);
}

class WaitingDataRebuildTest : public WaitingDataTest {
 protected:
  WaitingDataRebuildTest() : WaitingDataTest(/*rack_count=*/4) {}
};

TEST_F(WaitingDataRebuildTest, RebuildOfARackLeavesSpaceForAHostThatCannotDestage) {
  cluster.set_units_reachable(cluster.get_node("host0"), false);
  write_for(waiting, 2s);
  write_for(filler, 20s);
  cluster.crash_node(cluster.get_node("storage3"), CrashMode::kPowerLoss);
  scenario.run_for(30s);
  cluster.set_units_reachable(cluster.get_node("host0"), true);
  expect_at_most("undestaged_mib", measure_undestaged_mib(), 0,
                 ExpectedFailure{.regression_limit = 6});
}

}  // namespace
}  // namespace twinblk
