// Faults of the write log's hosts and managers that may cost only a short time.

#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class LogLivenessTest : public ScriptedFixture {
 protected:
  void restart_mirror() {
    SimulatedNode& host = find_current_mirror();
    cluster->crash_node(host, CrashMode::kProcessKill);
    cluster->start_node(host);
  }

  // Each restart of the mirror seals a fragment with one record.
  void start_with_fragments(int fragment_count) {
    options.cache_size_bytes = 64 * kMiB;
    options.storage_size_bytes = kLargeDriveBytes;
    start_cluster();
    set_backend_reachable(*owner, false);
    ASSERT_OK(write_block(*owner, 0, 1));
    while (read_record().fragments_size() < fragment_count) {
      restart_mirror();
      ASSERT_OK(write_block(*owner, 0, 1));
    }
  }

  Status migrate_volume(const SimulatedNode& destination, const std::string& name = kVolumeName) {
    admin::v1::MigrateVolumeRequest request;
    request.set_name(name);
    request.set_host(destination.name);
    return get_status(run_operation(cluster->call_manager(&Manager::migrate_volume, request, 20s)));
  }

  void expect_seal_by_stop_of_mirror(const Future<>& stop) {
    ASSERT_TRUE(simulator->run_until([&] { return stop.is_ready(); }, kTimeout));
    ASSERT_EQ(find_open_fragment(read_record()), nullptr);
  }
};

TEST_F(LogLivenessTest, RestartWithManyFragmentsDestagesAndServes) {
  start_with_fragments(128);
  cluster->crash_node(*owner, CrashMode::kProcessKill);
  cluster->start_node(*owner);
  set_backend_reachable(*owner, true);
  ASSERT_EQ(read_block(*owner, 0), 1);
  ASSERT_OK(write_block(*owner, 0, 2));
}

TEST_F(LogLivenessTest, WritesContinueThroughAnyNumberOfMirrorChanges) {
  start_with_fragments(1);
  constexpr int kChangeCount = kMaxFragmentCount + 10;
  for (int change = 0; change < kChangeCount; ++change) {
    restart_mirror();
    ASSERT_OK(write_block(*owner, static_cast<std::uint64_t>(change), change % 255 + 1));
  }
  simulator->run_for(20s);
  SimulatedNode& new_owner = find_current_mirror();
  cluster->wipe_node(*owner);
  ASSERT_OK(run_operation(attach_volume(new_owner)));
  for (int change = 0; change < kChangeCount; ++change) {
    ASSERT_EQ(read_block(new_owner, static_cast<std::uint64_t>(change)), change % 255 + 1);
  }
}

// Until the drain, the host keeps the lease to collect the garbage when it returns.
TEST_F(LogLivenessTest, DetachAndDrainReleaseLeaseOfStoppedHost) {
  start_cluster();
  simulator->run_until_ready(cluster->stop_host(*owner, /*is_announced=*/true));
  ASSERT_OK(run_operation(detach_volume()));
  admin::v1::DrainNodeRequest request;
  request.set_name(owner->name);
  ASSERT_OK(get_status(run_operation(cluster->call_manager(&Manager::drain_node, request, 5s))));
  EXPECT_EQ(read_record().lease().host(), "");
}

// The lease commits and anchors root changes while it waits for the log.
TEST_F(LogLivenessTest, OwnCommitsDuringRecoveryAreNoRollbackOfTheRoot) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  admin::v1::CreateImageRequest creation;
  creation.set_name("image");
  creation.set_volume_name(kVolumeName);
  ASSERT_OK(
      get_status(run_operation(cluster->call_manager(&Manager::create_image, creation, kTimeout))));
  ASSERT_OK(write_block(*owner, 0, 2));
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  cluster->start_node(*owner);
  admin::v1::DeleteImageRequest deletion;
  deletion.set_name("image");
  ASSERT_OK(get_status(run_operation(
      cluster->call_manager_with_retries(&Manager::delete_image, deletion, kTimeout))));
  simulator->run_for(20s);
  cluster->start_node(*mirror);
  simulator->run_for(5s);
  EXPECT_EQ(read_block(*owner, 0), 2);
}

TEST_F(LogLivenessTest, VolumeReturnsFromDestinationThatReachesNoManager) {
  start_cluster();
  const SimulatedNode& destination = find_spare_host();
  ASSERT_OK(migrate_volume(destination));
  get_guest(destination).start_ring();
  simulator->run_for(3s);
  ASSERT_EQ(read_record().migration().phase(), proto::Migration::MOVED);
  for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->get_fabric().set_partitioned(destination.name, manager->name, true);
  }
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 1}, 1), 10s));
}

// The only other host that could mirror has been drained when the mirror fails.
class DrainedLastMirrorTest : public ScriptedFixture {
 protected:
  void SetUp() override {
    options.host_count = 3;
    start_cluster();
    drained_host = find_spare_host().name;
    admin::v1::DrainNodeRequest request;
    request.set_name(drained_host);
    ASSERT_OK(get_status(run_operation(cluster->call_manager(&Manager::drain_node, request, 20s))));
    simulator->run_for(2s);
    cluster->crash_node(*mirror, CrashMode::kPowerLoss);
    write = get_guest(*owner).write_blocks({0, 1}, 1);
    simulator->run_for(12s);
  }

  std::string drained_host;
  Future<Status> write;
};

TEST_F(DrainedLastMirrorTest, HostStaysUnusedUntilUndrain) {
  ASSERT_FALSE(list_volume_hosts(read_record()).contains(drained_host));
  ASSERT_FALSE(write.is_ready());
  admin::v1::UndrainNodeRequest request;
  request.set_name(drained_host);
  ASSERT_OK(get_status(run_operation(cluster->call_manager(&Manager::undrain_node, request, 20s))));
  ASSERT_OK(run_operation(std::move(write), 3s));
}

TEST_F(DrainedLastMirrorTest, WriteCompletesWithoutAnOperator) {
  admin::v1::ShowVolumeRequest request;
  request.set_name(kVolumeName);
  const auto volume = run_operation(cluster->call_manager(&Manager::show_volume, request, 20s));
  const bool names_command = volume->problem().find("node undrain") != std::string::npos;
  // The second step is to find out which command ends the wait.
  const int step_count = write.is_ready() ? 0 : 2 - (names_command ? 1 : 0);
  expect_at_most("operator_step_count", step_count, 0, ExpectedFailure{.regression_limit = 1});
}

TEST_F(LogLivenessTest, BacklogOnHungMirrorDeviceIsCopied) {
  start_cluster();
  set_backend_reachable(*owner, false);
  ASSERT_OK(write_block(*owner, 0, 1));
  set_device_latency(*mirror, 1h);
  ASSERT_OK(write_block(*owner, 1, 1));
  simulator->run_for(8s);
  ASSERT_FALSE(has_copy_on_host(read_record(), mirror->name));
  const SimulatedNode& new_owner = find_current_mirror();
  cluster->wipe_node(*owner);
  ASSERT_OK(run_operation(attach_volume(new_owner)));
  EXPECT_EQ(read_block(new_owner, 0), 1);
}

TEST_F(LogLivenessTest, BacklogOnUnreadableMirrorDeviceIsCopied) {
  start_cluster();
  set_storage_paused(true);
  ASSERT_OK(write_block(*owner, 0, 1));
  mirror->devices.front()->get_options().read_error_probability = 1;
  // The scrub reads the record within 60 s.
  simulator->run_for(75s);
  ASSERT_FALSE(has_copy_on_host(read_record(), mirror->name));
  mirror->devices.front()->get_options().read_error_probability = 0;
  set_storage_paused(false);
  ASSERT_OK(wait_for_full_health());
}

TEST_F(LogLivenessTest, BacklogOnIdleMirrorWithHungReadIsCopied) {
  start_cluster();
  set_storage_paused(true);
  ASSERT_OK(write_block(*owner, 0, 1));
  simulator->run_for(5s);
  set_device_latency(*mirror, 1h);
  simulator->run_for(70s);
  EXPECT_FALSE(has_copy_on_host(read_record(), mirror->name));
}

TEST_F(LogLivenessTest, RepairLeavesPreferredTargetWithHungDevice) {
  options.host_count = 6;
  start_cluster();
  set_backend_reachable(*owner, false);
  ASSERT_OK(write_block(*owner, 0, 1));
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  ASSERT_TRUE(simulator->run_until([this] { return read_record().fragments_size() == 2; }));
  set_device_latency(find_current_mirror(), 1h);
  simulator->run_for(8s);
  EXPECT_FALSE(has_copy_on_host(read_record(), mirror->name));
}

TEST_F(LogLivenessTest, MigrationOfOtherVolumeDoesNotHideHungMirrorDevice) {
  options.host_count = 3;
  options.cache_size_bytes = 256 * kMiB;
  options.storage_size_bytes = kLargeDriveBytes;
  start_cluster();
  ScriptedGuest& guest = get_guest(*owner);
  admin::v1::CreateVolumeRequest creation;
  creation.set_name("other");
  creation.set_size_bytes(kMiB);
  creation.set_paid_iops(1000);
  ASSERT_OK(
      get_status(run_operation(cluster->call_manager(&Manager::create_volume, creation, 20s))));
  admin::v1::AttachVolumeRequest attachment;
  attachment.set_name(creation.name());
  attachment.set_host(mirror->name);
  ASSERT_OK(
      get_status(run_operation(cluster->call_manager(&Manager::attach_volume, attachment, 20s))));
  ASSERT_OK(migrate_volume(*owner, creation.name()));
  set_device_latency(*mirror, 1h);
  ASSERT_OK(run_operation(guest.write_blocks({0, 16}, 1), 500ms));
}

TEST_F(LogLivenessTest, PlannedStopOfHostWithOnlySealedFragmentsCopiesNothing) {
  options.host_count = 6;
  start_cluster();
  set_units_reachable_from_hosts(false);
  ASSERT_OK(write_block(*owner, 0, 1));
  // It is in the owner's rack, so the owner gets no copy of the next fragment.
  ASSERT_OK(run_operation(attach_volume(cluster->get_node("host3"))));
  simulator->run_for(3s);
  simulator->run_until_ready(cluster->stop_host(*owner, /*is_announced=*/true));
  simulator->run_for(8s);
  EXPECT_TRUE(has_copy_on_host(read_record(), owner->name));
}

// Until its first batch completes, a saturated device resembles a hung one.
TEST_F(LogLivenessTest, FirstBurstOnSlowCacheDeviceSealsNoFragment) {
  options.cache_size_bytes = 512 * kMiB;
  options.storage_size_bytes = kLargeDriveBytes;
  start_cluster();
  SimulatedDevice& device = *mirror->devices.front();
  device.get_options().service_time = 800us;
  const Future<Result<Buffer>> reads_of_other_guests = device.read(0, 4 * kMiB);
  const std::atomic<std::uint64_t>& seal_count = get_probe_counter("host.live_fragment_sealed");
  const std::uint64_t initial_count = seal_count;
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 256}, 1)));
  expect_at_most("saturated_cache_seals", static_cast<double>(seal_count - initial_count), 0,
                 ExpectedFailure{.regression_limit = 1});
}

TEST_F(LogLivenessTest, PauseDuringPlannedStopDoesNotSkipSeal) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  cluster->wipe_node(*owner);
  const Future<> stop = cluster->stop_host(*mirror, /*is_announced=*/true);
  simulator->run_for(700ms);
  cluster->set_paused(*mirror, true);
  simulator->run_for(20s);
  cluster->set_paused(*mirror, false);
  expect_seal_by_stop_of_mirror(stop);
}

TEST_F(LogLivenessTest, SealDoesNotWaitForIndex) {
  options.cache_size_bytes = 64 * kMiB;
  options.storage_size_bytes = kLargeDriveBytes;
  start_with_fragments(100);
  // The index needs a round trip for each fragment that the new holder has no copy of.
  const SimulatedNode& new_owner = cluster->add_node(NodeType::kHost, "rack9");
  simulator->run_for(3s);
  // The new host may have caused a new fragment, which its seal would remove if it were empty.
  ASSERT_OK(write_block(*owner, 0, 1));
  const std::uint64_t epoch = read_record().last_fragment_epoch();
  cluster->get_fabric().set_extra_latency(new_owner.name, 50ms);
  const Future<Status> attach = attach_volume(new_owner);
  simulator->run_for(4s);
  ASSERT_FALSE(attach.is_ready());
  const proto::Fragment fragment = *read_record().fragments().rbegin();
  ASSERT_EQ(fragment.epoch(), epoch);
  EXPECT_TRUE(fragment.is_sealed());
}

class SilentManagerTest : public ScenarioFixture {
 protected:
  void start_and_pause_managers() {
    options.cluster.host_count = 2;
    options.cluster.manager_count = 1;
    options.cluster.cache_size_bytes = 64 * kMiB;
    options.cluster.storage_size_bytes = 512 * kMiB;
    options.volumes.resize(24);
    start_scenario();
    cluster->set_paused(cluster->get_node("manager0"), true);
    simulator->run_for(5s);
  }
};

TEST_F(SilentManagerTest, WritesContinueAfterPauseOfMirror) {
  start_and_pause_managers();
  cluster->set_paused(*mirror, true);
  simulator->run_for(1500ms);
  cluster->set_paused(*mirror, false);
  simulator->run_for(3s);
  for (const auto& workload : scenario->get_volumes()) {
    workload->reset_statistics();
  }
  simulator->run_for(30s);
  for (const auto& workload : scenario->get_volumes()) {
    EXPECT_GT(workload->get_statistics().writes.success_count, 0U);
    EXPECT_LT(workload->get_statistics().writes.max_latency / 1ms, 1000);
  }
}

TEST_F(SilentManagerTest, PlannedStopOfIsolatedHostEndsWithinSeconds) {
  start_and_pause_managers();
  cluster->set_paused(*mirror, true);
  simulator->run_for(5s);
  const Future<> stop = cluster->stop_host(*owner, /*is_announced=*/true);
  ASSERT_TRUE(simulator->run_until([&] { return stop.is_ready(); }, 4s));
}

}  // namespace
}  // namespace twinblk
