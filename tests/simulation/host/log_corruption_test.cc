// I9: corruption or a rollback of both copies is not taken for a torn tail.

#include <gmock/gmock.h>

#include <algorithm>

#include "base/probe.h"
#include "metadata/lease/witness_host.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class LogCorruptionTest : public ScriptedFixture {
 protected:
  static constexpr int kMarkedValue = 0xa5;
  enum class Page : std::uint8_t { kData, kBatchHeader };

  void restart_both_hosts() {
    for (SimulatedNode* host : {owner, mirror}) {
      cluster->crash_node(*host, CrashMode::kProcessKill);
      cluster->start_node(*host);
    }
  }

  // Changes a page of the one-block record with kMarkedValue on both copies.
  void corrupt_marked_record(Page page) {
    for (const SimulatedNode* host : {owner, mirror}) {
      SimulatedDevice& device = *host->devices.front();
      const std::vector<std::uint64_t> blocks = device.get_written_blocks();
      const auto block = std::ranges::find_if(blocks, [&](std::uint64_t index) {
        const Buffer bytes = device.get_contents(index * kBlockSize, kBlockSize);
        return std::ranges::count(bytes.get_bytes(), std::byte{kMarkedValue}) == kBlockSize;
      });
      ASSERT_NE(block, blocks.end());
      device.corrupt_bytes((*block - (page == Page::kBatchHeader ? 1 : 0)) * kBlockSize + 50);
    }
  }

  ErrorCode get_read_error(std::uint64_t block) {
    return run_operation(get_guest(*owner).read_block(block)).get_status().get_code();
  }
};

TEST_F(LogCorruptionTest, CorruptLastRecordFailsItsReadsUntilItIsOverwritten) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  simulator->run_for(300ms);
  corrupt_marked_record(Page::kData);
  restart_both_hosts();
  ASSERT_EQ(get_read_error(0), ErrorCode::kCorruption);
  EXPECT_FALSE(run_operation(cluster->wait_for_health("ok", 3s)).is_ok());
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(wait_for_full_health());
}

TEST_F(LogCorruptionTest, CorruptRecordWithoutCommitMarkIsNotServedStale) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  corrupt_marked_record(Page::kData);
  restart_both_hosts();
  EXPECT_NE(get_read_error(0), ErrorCode::kOk);
}

TEST_F(LogCorruptionTest, CorruptRecordIsDetectedWithoutAWitness) {
  options.host_count = 2;
  start_cluster();
  ASSERT_OK(write_block(*owner, 1, 1));
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  corrupt_marked_record(Page::kData);
  restart_both_hosts();
  EXPECT_EQ(get_read_error(0), ErrorCode::kCorruption);
  EXPECT_EQ(read_block(*owner, 1), 1);
}

TEST_F(LogCorruptionTest, CorruptBatchHeaderIsDetectedWithoutAWitness) {
  options.host_count = 2;
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  corrupt_marked_record(Page::kBatchHeader);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_both_hosts();
    ASSERT_EQ(get_read_error(0), ErrorCode::kRefused);
  }
  EXPECT_THAT(read_record().refusal(), testing::HasSubstr("batch header that is corrupt"));
}

TEST_F(LogCorruptionTest, CorruptMiddleRecordKeepsLaterWrites) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  ASSERT_OK(write_block(*owner, 1, 1));
  simulator->run_for(300ms);
  corrupt_marked_record(Page::kData);
  restart_both_hosts();
  EXPECT_EQ(read_block(*owner, 1), 1);
  EXPECT_EQ(get_read_error(0), ErrorCode::kCorruption);
}

TEST_F(LogCorruptionTest, CorruptBatchHeaderRefusesVolumeAfterEveryRestart) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  simulator->run_for(300ms);
  corrupt_marked_record(Page::kBatchHeader);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    restart_both_hosts();
    ASSERT_EQ(get_read_error(0), ErrorCode::kRefused);
  }
  EXPECT_THAT(read_record().refusal(), testing::HasSubstr("committed_sequence=1"));
}

TEST_F(LogCorruptionTest, GapBeforeMoreThanUncommittedLimitRefusesVolume) {
  options.cache_size_bytes = 2 * kGiB;
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({1, 1536}, 1)));
  corrupt_marked_record(Page::kBatchHeader);
  restart_both_hosts();
  EXPECT_EQ(get_read_error(1), ErrorCode::kRefused);
}

class JointRollbackTest : public LogCorruptionTest {
 protected:
  // The snapshots hold a record that is overwritten afterwards.
  void start_and_overwrite_after_snapshots() {
    start_cluster();
    if (const std::string host = get_witness_host(read_record().fragments(0)); !host.empty()) {
      witness = &cluster->get_node(host);
    }
    ASSERT_OK(write_block(*owner, 0, 1));
    for (SimulatedNode* host : {owner, mirror}) {
      snapshots[host->name] = host->devices.front()->take_snapshot();
    }
    if (witness != nullptr) {
      witness_snapshot = witness->devices.front()->take_snapshot();
    }
    ASSERT_OK(write_block(*owner, 0, 2));
  }

  void remove_host_with_accepted_risk(const SimulatedNode& host) {
    admin::v1::RemoveNodeRequest removal;
    removal.set_name(host.name);
    removal.set_accept_rollback_risk(true);
    const auto response =
        run_operation(cluster->call_manager_with_retries(&Manager::remove_node, removal, 20s));
    ASSERT_OK(response.get_status());
  }

  std::string get_problem() {
    admin::v1::ShowVolumeRequest request;
    request.set_name(kVolumeName);
    return run_operation(cluster->call_manager(&Manager::show_volume, request, 20s))->problem();
  }

  // The mirror is lost, and the owner returns with its snapshot.
  void accept_rolled_back_survivor() {
    cluster->crash_node(*mirror, CrashMode::kPowerLoss);
    cluster->crash_node(*owner, CrashMode::kPowerLoss);
    owner->devices.front()->restore_snapshot(snapshots[owner->name]);
    cluster->start_node(*owner);
    simulator->run_for(10s);
    remove_host_with_accepted_risk(*mirror);
    mirror = &cluster->add_node(NodeType::kHost, mirror->rack);
    cluster->start_node(*mirror);
    simulator->run_for(10s);
  }

  // A restarted manager has forgotten the high-water marks that it had not stored.
  void roll_back_both_hosts(bool should_restart_managers) {
    if (should_lose_witness) {
      cluster->crash_node(*witness, CrashMode::kPowerLoss);
      witness->devices.front()->restore_snapshot(witness_snapshot);
    }
    for (SimulatedNode* node : cluster->list_nodes()) {
      if (snapshots.contains(node->name)) {
        cluster->crash_node(*node, CrashMode::kPowerLoss);
        node->devices.front()->restore_snapshot(snapshots[node->name]);
      } else if (node->type == NodeType::kManager && should_restart_managers) {
        cluster->crash_node(*node, CrashMode::kProcessKill);
      }
      cluster->start_node(*node);
    }
  }

  // The owner cannot commit the root during `delay`, so only a high-water mark shows the rollback.
  void roll_back_without_root_commit(Duration delay, bool should_restart_managers) {
    start_and_overwrite_after_snapshots();
    for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      cluster->get_fabric().set_partitioned(owner->name, node->name, true);
    }
    simulator->run_for(delay);
    roll_back_both_hosts(should_restart_managers);
    cluster->get_fabric().heal_partitions();
  }

  // The storage nodes stay paused.
  void restart_both_hosts_and_lose(SimulatedNode& lost_host) {
    set_storage_paused(true);
    restart_both_hosts();
    simulator->run_for(5s);
    cluster->wipe_node(lost_host);
  }

  std::map<std::string, SimulatedDevice::Snapshot> snapshots;
  SimulatedNode* witness = nullptr;
  SimulatedDevice::Snapshot witness_snapshot;
  // It is rolled back too, since it would hide the absence of the other evidence.
  bool should_lose_witness = true;
};

TEST_F(JointRollbackTest, DataOfDestageCommandIsServed) {
  start_and_overwrite_after_snapshots();
  ASSERT_OK(run_operation(destage_volume()));
  roll_back_both_hosts(/*should_restart_managers=*/true);
  EXPECT_EQ(read_block(*owner, 0), 2);
  simulator->run_for(5s);
  EXPECT_EQ(read_backend_block(0), 2);
}

TEST_F(JointRollbackTest, NewerVersionOnBackendRefusesVolume) {
  options.destage_delay = 200ms;
  start_and_overwrite_after_snapshots();
  simulator->run_for(1s);
  roll_back_both_hosts(/*should_restart_managers=*/true);
  EXPECT_EQ(get_read_error(0), ErrorCode::kRefused);
  simulator->run_for(5s);
  EXPECT_EQ(read_backend_block(0), 2);
}

TEST_F(JointRollbackTest, ReportedHighWaterMarkRefusesVolumeBeforeItIsStored) {
  options.manager_count = 1;
  roll_back_without_root_commit(1500ms, /*should_restart_managers=*/false);
  EXPECT_EQ(get_read_error(0), ErrorCode::kRefused);
}

TEST_F(JointRollbackTest, StoredHighWaterMarkRefusesVolumeAfterARestartOfTheManagers) {
  roll_back_without_root_commit(12s, /*should_restart_managers=*/true);
  EXPECT_EQ(get_read_error(0), ErrorCode::kRefused);
}

TEST_F(JointRollbackTest, DestagedWriteIsNotServedStaleWhileStorageIsSilent) {
  options.destage_delay = 200ms;
  start_and_overwrite_after_snapshots();
  simulator->run_for(1s);
  set_storage_paused(true);
  roll_back_both_hosts(/*should_restart_managers=*/true);
  Future<Result<int>> read = get_guest(*owner).read_block(0);
  simulator->run_for(20s);
  ASSERT_FALSE(read.is_ready());
  set_storage_paused(false);
  EXPECT_EQ(run_operation(std::move(read)).get_status().get_code(), ErrorCode::kRefused);
  EXPECT_EQ(read_backend_block(0), 2);
}

TEST_F(JointRollbackTest, CurrentDevicesServeAfterRollbackWhileStorageWasSilent) {
  options.destage_delay = 200ms;
  start_and_overwrite_after_snapshots();
  simulator->run_for(1s);
  set_storage_paused(true);
  ASSERT_OK(write_block(*owner, 0, 3));
  std::map<std::string, SimulatedDevice::Snapshot> current_snapshots;
  for (SimulatedNode* host : {owner, mirror}) {
    current_snapshots[host->name] = host->devices.front()->take_snapshot();
  }
  roll_back_both_hosts(/*should_restart_managers=*/true);
  simulator->run_for(6s);
  set_storage_paused(false);
  ASSERT_EQ(get_read_error(0), ErrorCode::kRefused);
  snapshots = std::move(current_snapshots);
  roll_back_both_hosts(/*should_restart_managers=*/false);
  EXPECT_EQ(read_block(*owner, 0), 3);
}

TEST_F(JointRollbackTest, WaitForStorageIsReportedAndDelaysNoPlannedStop) {
  start_and_overwrite_after_snapshots();
  set_storage_paused(true);
  restart_both_hosts();
  simulator->run_for(3s);
  admin::v1::ShowVolumeRequest request;
  request.set_name(kVolumeName);
  const auto volume = run_operation(cluster->call_manager(&Manager::show_volume, request, 20s));
  EXPECT_THAT(volume->problem(), testing::HasSubstr("waits for the storage nodes"));
  const Future<> stop = cluster->stop_host(*owner, /*is_announced=*/true);
  EXPECT_TRUE(simulator->run_until([&] { return stop.is_ready(); }, 1s));
}

TEST_F(JointRollbackTest, LossOfOneCopyWhileStorageIsSilentNeedsNoOperator) {
  start_and_overwrite_after_snapshots();
  restart_both_hosts_and_lose(*mirror);
  set_storage_paused(false);
  EXPECT_EQ(read_block(*owner, 0), 2);
}

TEST_F(JointRollbackTest, LossOfHolderWhileStorageIsSilentNeedsNoOperator) {
  start_and_overwrite_after_snapshots();
  restart_both_hosts_and_lose(*owner);
  set_storage_paused(false);
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  EXPECT_EQ(read_block(*mirror, 0), 2);
}

TEST_F(JointRollbackTest, LossOfLongerCopyWhileStorageIsSilentNeedsNoOperator) {
  start_and_overwrite_after_snapshots();
  set_device_latency(*owner, 1h);
  const Future<Status> tail_write = get_guest(*owner).write_blocks({1, 1}, 3);
  simulator->run_for(5ms);
  cluster->crash_node(*owner, CrashMode::kDiscardUnsyncedWrites);
  set_device_latency(*owner, 100us);
  restart_both_hosts_and_lose(*mirror);
  set_storage_paused(false);
  EXPECT_EQ(read_block(*owner, 0), 2);
}

TEST_F(JointRollbackTest, SurvivorOfLossWhileStorageIsSilentServesAfterAnotherCrash) {
  start_and_overwrite_after_snapshots();
  restart_both_hosts_and_lose(*mirror);
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  cluster->start_node(*owner);
  set_storage_paused(false);
  EXPECT_EQ(read_block(*owner, 0), 2);
}

TEST_F(JointRollbackTest, BackendShowsRollbackToSurvivorOfLoss) {
  options.destage_delay = 200ms;
  start_and_overwrite_after_snapshots();
  simulator->run_for(1s);
  set_storage_paused(true);
  roll_back_both_hosts(/*should_restart_managers=*/true);
  restart_both_hosts_and_lose(*owner);
  ASSERT_TRUE(read_record().fragments(0).has_observed_last_sequence());
  set_storage_paused(false);
  EXPECT_EQ(run_operation(attach_volume(*mirror)).get_code(), ErrorCode::kRefused);
  EXPECT_EQ(read_backend_block(0), 2);
}

TEST_F(JointRollbackTest, CurrentDeviceThatReturnsWhileStorageIsSilentKeepsItsRecords) {
  start_and_overwrite_after_snapshots();
  set_storage_paused(true);
  // They keep the current device's high-water mark above that of the restarted snapshot.
  for (int count = 0; count < 10; ++count) {
    ASSERT_OK(write_block(*owner, 1, count));
  }
  const SimulatedDevice::Snapshot current = mirror->devices.front()->take_snapshot();
  roll_back_both_hosts(/*should_restart_managers=*/true);
  simulator->run_for(5s);
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  mirror->devices.front()->restore_snapshot(current);
  cluster->start_node(*mirror);
  simulator->run_for(3s);
  set_storage_paused(false);
  EXPECT_EQ(read_block(*owner, 0), 2);
}

// Only the fragment's witness knows of the second write, once one message has arrived.
TEST_F(JointRollbackTest, WriteThatOnlyTheWitnessSawIsNotServedStale) {
  should_lose_witness = false;
  start_and_overwrite_after_snapshots();
  simulator->run_for(1ms);
  roll_back_both_hosts(/*should_restart_managers=*/true);
  const Result<int> value = run_operation(get_guest(*owner).read_block(0));
  EXPECT_FALSE(value.is_ok() && *value != 2);
}

TEST_F(JointRollbackTest, WriteThatOnlyALateWitnessSawIsNotServedStale) {
  should_lose_witness = false;
  start_and_overwrite_after_snapshots();
  simulator->run_for(1ms);
  cluster->get_fabric().set_isolated(witness->name, true);
  roll_back_both_hosts(/*should_restart_managers=*/true);
  Future<Result<int>> read = get_guest(*owner).read_block(0);
  simulator->run_for(20s);
  ASSERT_FALSE(read.is_ready());
  cluster->get_fabric().set_isolated(witness->name, false);
  EXPECT_EQ(run_operation(std::move(read)).get_status().get_code(), ErrorCode::kRefused);
}

TEST_F(JointRollbackTest, RootDetectsTheRollbackInAClusterOfTwoHosts) {
  options.host_count = 2;
  should_lose_witness = false;
  start_and_overwrite_after_snapshots();
  simulator->run_for(120ms);
  roll_back_both_hosts(/*should_restart_managers=*/true);
  EXPECT_EQ(get_read_error(0), ErrorCode::kRefused);
}

TEST_F(JointRollbackTest, RootDetectsTheRollbackWhileTheWitnessIsDown) {
  start_and_overwrite_after_snapshots();
  cluster->crash_node(*witness, CrashMode::kPowerLoss);
  ASSERT_OK(write_block(*owner, 0, 3));
  simulator->run_for(1100ms);
  roll_back_both_hosts(/*should_restart_managers=*/true);
  EXPECT_EQ(get_read_error(0), ErrorCode::kRefused);
}

TEST_F(JointRollbackTest, AcceptedRiskServesASurvivorThatIsOlderThanTheRoot) {
  options.host_count = 2;
  start_and_overwrite_after_snapshots();
  ASSERT_OK(write_block(*owner, 0, 3));
  simulator->run_for(220ms);
  accept_rolled_back_survivor();
  EXPECT_EQ(read_block(*owner, 0), 1);
  // The new log still ends before the sequence that the root had.
  ASSERT_OK(write_block(*owner, 1, 4));
  restart_both_hosts();
  EXPECT_EQ(read_block(*owner, 0), 1);
  EXPECT_EQ(read_block(*owner, 1), 4);
}

TEST_F(JointRollbackTest, AcceptedRiskServesTheDestagedWritesThatTheSurvivorLacks) {
  options.host_count = 2;
  options.destage_delay = 200ms;
  start_and_overwrite_after_snapshots();
  simulator->run_for(600ms);
  ASSERT_EQ(read_backend_block(0), 2);
  ASSERT_EQ(read_record().trim_sequence(), 0);
  accept_rolled_back_survivor();
  EXPECT_EQ(read_block(*owner, 0), 2);
  ASSERT_OK(write_block(*owner, 0, 3));
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(0), 3);
}

// The witness receives the write, and its device is emptied.
class EmptiedWitnessTest : public JointRollbackTest {
 protected:
  void SetUp() override {
    should_lose_witness = false;
    start_and_overwrite_after_snapshots();
    simulator->run_for(20ms);
  }
};

TEST_F(EmptiedWitnessTest, RollbackOfBothCopiesIsNotServed) {
  cluster->wipe_node(*witness);
  roll_back_both_hosts(/*should_restart_managers=*/true);
  const Future<Result<int>> read = get_guest(*owner).read_block(0);
  simulator->run_for(20s);
  EXPECT_FALSE(read.is_ready());
  EXPECT_THAT(get_problem(), testing::HasSubstr("waits for its witness " + witness->name));
}

TEST_F(EmptiedWitnessTest, ReturnOfTheDeviceShowsTheRollback) {
  const SimulatedDevice::Snapshot current = witness->devices.front()->take_snapshot();
  cluster->wipe_node(*witness);
  roll_back_both_hosts(/*should_restart_managers=*/true);
  simulator->run_for(5s);
  cluster->crash_node(*witness, CrashMode::kPowerLoss);
  witness->devices.front()->restore_snapshot(current);
  cluster->start_node(*witness);
  EXPECT_EQ(get_read_error(0), ErrorCode::kRefused);
}

TEST_F(EmptiedWitnessTest, AcceptedRiskOutlastsTheReadmissionOfTheWitness) {
  cluster->wipe_node(*witness);
  cluster->start_node(*witness);
  for (SimulatedNode* host : {owner, mirror}) {
    cluster->crash_node(*host, CrashMode::kPowerLoss);
  }
  remove_host_with_accepted_risk(*witness);
  admin::v1::UndrainNodeRequest undrain;
  undrain.set_name(witness->name);
  ASSERT_TRUE(run_operation(cluster->call_manager(&Manager::undrain_node, undrain, 20s)).is_ok());
  restart_both_hosts();
  EXPECT_EQ(read_block(*owner, 0), 2);
}

TEST_F(EmptiedWitnessTest, IdleOwnerEndsItsDependenceOnTheFormerDevice) {
  cluster->wipe_node(*witness);
  cluster->start_node(*witness);
  simulator->run_for(2s);
  EXPECT_EQ(get_problem(), "");
  EXPECT_NE(get_witness_host(*read_record().fragments().rbegin()), "");
  restart_both_hosts();
  EXPECT_EQ(read_block(*owner, 0), 2);
}

// The witness is rolled back with both copies, after one write every 100 ms.
class RolledBackWitnessRun final : public JointRollbackTest {
 public:
  // The devices return to their state before the last `write_count` writes.
  bool are_writes_reverted(int earlier_write_count, int write_count) {
    start_and_overwrite_after_snapshots();
    write_periodically(earlier_write_count, 2);
    for (SimulatedNode* host : {owner, mirror}) {
      snapshots[host->name] = host->devices.front()->take_snapshot();
    }
    witness_snapshot = witness->devices.front()->take_snapshot();
    write_periodically(write_count, 3);
    simulator->run_for(20ms);
    roll_back_both_hosts(/*should_restart_managers=*/true);
    const Result<int> value = run_operation(get_guest(*owner).read_block(0));
    return value.is_ok() && *value != 3;
  }

 private:
  void write_periodically(int write_count, int value) {
    for (int count = 0; count < write_count; ++count) {
      simulator->run_for(100ms);
      EXPECT_TRUE(write_block(*owner, 0, value).is_ok());
    }
  }

  void TestBody() override {}
};

TEST(RolledBackWitnessTest, WritesOfMoreThanASecondAreNotReverted) {
  for (int earlier_write_count = 0; earlier_write_count < 12; ++earlier_write_count) {
    EXPECT_FALSE(RolledBackWitnessRun().are_writes_reverted(earlier_write_count, 11))
        << "earlier_write_count=" << earlier_write_count;
  }
}

TEST(RolledBackWitnessTest, NoWriteIsReverted) {
  int reverted_count = 0;
  while (reverted_count < 20 && RolledBackWitnessRun().are_writes_reverted(0, reverted_count + 1)) {
    ++reverted_count;
  }
  expect_at_most("reverted_write_count", reverted_count, 0,
                 ExpectedFailure{.regression_limit = 10});
}

TEST_F(JointRollbackTest, WitnessedWritesCostOneRootCommitASecond) {
  start_cluster();
  const auto& counter = get_probe_counter("host.commit_stored_in_root");
  const std::uint64_t initial_count = counter;
  for (int count = 0; count < 500; ++count) {
    ASSERT_OK(write_block(*owner, 0, 1));
    simulator->run_for(10ms);
  }
  simulator->run_for(10s);
  EXPECT_LE(counter - initial_count, 6U);
}

TEST_F(JointRollbackTest, RemovedWitnessIsReplaced) {
  options.host_count = 6;
  start_cluster();
  const std::string removed_host = get_witness_host(read_record().fragments(0));
  ASSERT_OK(run_operation(cluster->decommission_node(cluster->get_node(removed_host), 20s)));
  simulator->run_for(3s);
  EXPECT_THAT(get_witness_host(*read_record().fragments().rbegin()),
              testing::Not(testing::AnyOf("", removed_host)));
}

TEST_F(JointRollbackTest, WitnessKeepsCoalescedCommitsThroughItsPowerLoss) {
  should_lose_witness = false;
  start_and_overwrite_after_snapshots();
  for (int count = 0; count < 100; ++count) {
    ASSERT_OK(write_block(*owner, 1, count));
  }
  simulator->run_for(25ms);
  cluster->crash_node(*witness, CrashMode::kDiscardUnsyncedWrites);
  for (SimulatedNode* host : {owner, mirror}) {
    cluster->crash_node(*host, CrashMode::kPowerLoss);
  }
  cluster->start_node(*witness);
  simulator->run_for(200ms);
  roll_back_both_hosts(/*should_restart_managers=*/true);
  ASSERT_EQ(get_read_error(0), ErrorCode::kRefused);
  EXPECT_THAT(read_record().refusal(), testing::HasSubstr("committed_sequence=102"));
}

TEST_F(JointRollbackTest, SilentWitnessStopsNeitherWritesNorTheRecoveryFromOneCrash) {
  start_cluster();
  cluster->get_fabric().set_isolated(get_witness_host(read_record().fragments(0)), true);
  const Duration start_time = simulator->get_elapsed_time();
  for (int count = 1; count <= 10; ++count) {
    ASSERT_OK(write_block(*owner, 0, count));
  }
  EXPECT_LT(simulator->get_elapsed_time() - start_time, 50ms);
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  cluster->start_node(*owner);
  EXPECT_EQ(read_block(*owner, 0), 10);
}

TEST_F(JointRollbackTest, RecoveryFromTwoCrashesWaitsUntilALostWitnessIsRemoved) {
  start_and_overwrite_after_snapshots();
  cluster->crash_node(*witness, CrashMode::kPowerLoss);
  restart_both_hosts();
  Future<Result<int>> read = get_guest(*owner).read_block(0);
  simulator->run_for(10s);
  admin::v1::ShowVolumeRequest show;
  show.set_name(kVolumeName);
  const auto volume = run_operation(cluster->call_manager(&Manager::show_volume, show, 20s));
  EXPECT_THAT(volume->problem(), testing::HasSubstr("waits for its witness " + witness->name));
  admin::v1::RemoveNodeRequest removal;
  removal.set_name(witness->name);
  const auto refusal = run_operation(cluster->call_manager(&Manager::remove_node, removal, 5s));
  EXPECT_EQ(refusal.get_status().get_code(), ErrorCode::kFailedPrecondition);
  ASSERT_FALSE(read.is_ready());
  removal.set_accept_rollback_risk(true);
  ASSERT_TRUE(run_operation(cluster->call_manager(&Manager::remove_node, removal, 5s)).is_ok());
  const Result<int> value = run_operation(std::move(read));
  ASSERT_OK(value.get_status());
  EXPECT_EQ(*value, 2);
}

TEST_F(JointRollbackTest, WitnessIsNotRemovedWhileBothCopiesAreDown) {
  should_lose_witness = false;
  start_and_overwrite_after_snapshots();
  simulator->run_for(25ms);
  for (SimulatedNode* host : {owner, mirror, witness}) {
    cluster->crash_node(*host, CrashMode::kPowerLoss);
  }
  admin::v1::RemoveNodeRequest removal;
  removal.set_name(witness->name);
  const auto refusal = run_operation(cluster->call_manager(&Manager::remove_node, removal, 10s));
  EXPECT_EQ(refusal.get_status().get_code(), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(refusal.get_status().get_message(), testing::HasSubstr("--accept-rollback-risk"));
  roll_back_both_hosts(/*should_restart_managers=*/true);
  EXPECT_EQ(get_read_error(0), ErrorCode::kRefused);
}

// Every machine loses power, and the witness returns with an empty device.
class LostWitnessRun final : public JointRollbackTest {
 public:
  using StoredBytes = std::map<std::string, std::string>;  // By location.
  struct Outcome {
    StoredBytes survivor_bytes;
    StoredBytes witness_bytes;
    bool has_answer = false;  // Before an operator accepts the risk.
    int read_value = 0;
  };

  Outcome execute_run(bool has_rolled_back_write) {
    start_cluster();
    witness = &cluster->get_node(get_witness_host(read_record().fragments(0)));
    EXPECT_TRUE(write_block(*owner, 0, 1).is_ok());
    simulator->run_for(20ms);
    const Duration power_loss_time = simulator->get_elapsed_time() + 3ms;
    if (has_rolled_back_write) {
      for (SimulatedNode* host : {owner, mirror}) {
        snapshots[host->name] = host->devices.front()->take_snapshot();
      }
      EXPECT_TRUE(write_block(*owner, 0, 2).is_ok());
    }
    simulator->run_for(power_loss_time - simulator->get_elapsed_time());
    Outcome outcome;
    for (const KeyValue& entry : cluster->get_metadata_server().read_prefix("").entries) {
      outcome.survivor_bytes[entry.key] = entry.value.value_or("");
    }
    for (SimulatedNode* node : cluster->list_nodes()) {
      cluster->crash_node(*node, CrashMode::kDiscardUnsyncedWrites);
      if (snapshots.contains(node->name)) {
        node->devices.front()->restore_snapshot(snapshots[node->name]);
      }
      copy_stored_bytes(*node, node == witness ? outcome.witness_bytes : outcome.survivor_bytes);
      if (node != witness) {
        cluster->start_node(*node);
      }
    }
    cluster->wipe_node(*witness);
    cluster->start_node(*witness);
    const Future<Result<int>> read = get_guest(*owner).read_block(0);
    simulator->run_for(20s);
    outcome.has_answer = read.is_ready();
    remove_host_with_accepted_risk(*witness);
    outcome.read_value = read_block(*owner, 0);
    return outcome;
  }

 private:
  void TestBody() override {}

  static void copy_stored_bytes(const SimulatedNode& node, StoredBytes& stored) {
    for (std::size_t index = 0; index < node.journals.size(); ++index) {
      stored[fmt::format("{}/journal{}", node.name, index)] = node.journals[index];
    }
    for (std::size_t index = 0; index < node.devices.size(); ++index) {
      for (const auto& [block, bytes] : node.devices[index]->take_snapshot()) {
        stored[fmt::format("{}/device{}/{}", node.name, index, block)].assign(
            reinterpret_cast<const char*>(bytes.get_bytes().data()), bytes.get_size());
      }
    }
  }
};

// The value 1 is current in the first run and stale in the second, so both need an operator.
TEST(LostWitnessTest, JointRollbackLeavesTheSurvivorsWithTheBytesOfAPowerLoss) {
  const auto power_loss = LostWitnessRun().execute_run(/*has_rolled_back_write=*/false);
  const auto rollback = LostWitnessRun().execute_run(/*has_rolled_back_write=*/true);
  EXPECT_EQ(power_loss.read_value, 1);
  EXPECT_FALSE(rollback.has_answer);
  EXPECT_TRUE(power_loss.survivor_bytes == rollback.survivor_bytes);
  EXPECT_FALSE(power_loss.witness_bytes == rollback.witness_bytes);
}

}  // namespace
}  // namespace twinblk
