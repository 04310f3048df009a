// P1 when one host of a volume's log restarts and the other one is lost for good.

#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kCleanBlock = 40;
constexpr std::uint64_t kDirtyBlock = 80;

class RestartWithFailureTest : public ScriptedFixture {
 protected:
  // kCleanBlock holds 1 in the owner's read cache, and kDirtyBlock holds 2 in the log.
  void start_with_two_blocks() {
    start_cluster();
    ASSERT_OK(write_block(*owner, kCleanBlock, 1));
    ASSERT_OK(run_operation(destage_volume()));
    ASSERT_EQ(read_block(*owner, kCleanBlock), 1);
    ASSERT_OK(write_block(*owner, kDirtyBlock, 2));
  }

  // Returns the duration of the stop.
  Duration stop_host(SimulatedNode& host) {
    const Duration start_time = simulator->get_elapsed_time();
    simulator->run_until_ready(cluster->stop_host(host, /*is_announced=*/true));
    return simulator->get_elapsed_time() - start_time;
  }

  // `failed_host` loses power after `delay`, counted from the start of the stop.
  void restart_during_failure(SimulatedNode& host, SimulatedNode& failed_host, Duration delay) {
    Future<> stop = cluster->stop_host(host, /*is_announced=*/true);
    simulator->run_for(delay);
    cluster->crash_node(failed_host, CrashMode::kPowerLoss);
    simulator->run_until_ready(std::move(stop));
    cluster->start_node(host);
  }

  // The destination has just probed its partners, and reached only `future_mirror`.
  void start_with_prepared_migration() {
    options.rack_count = 2;
    options.storage_rack_count = 3;
    start_with_two_blocks();
    destination = &cluster->get_node("host2");
    future_mirror = &cluster->get_node(mirror->name == "host1" ? "host3" : "host1");
    ASSERT_OK(run_operation(destage_volume()));
    cluster->get_fabric().set_partitioned(destination->name, mirror->name, true);
    admin::v1::MigrateVolumeRequest request;
    request.set_name(kVolumeName);
    request.set_host(destination->name);
    const auto volume =
        run_operation(cluster->call_manager(&Manager::migrate_volume, request, kTimeout));
    ASSERT_OK(volume.get_status());
    cluster->get_fabric().set_partitioned(destination->name, mirror->name, false);
  }

  void crash_right_after_move() {
    get_guest(*destination).start_ring();
    ASSERT_TRUE(simulator->run_until(
        [&] { return read_record().attachment().host() == destination->name; }, kTimeout));
    cluster->crash_node(*destination, CrashMode::kPowerLoss);
  }

  void expect_service(const SimulatedNode& host) {
    ASSERT_OK(run_operation(attach_volume(host)));
    EXPECT_EQ(read_block(host, kCleanBlock), 1);
    EXPECT_EQ(read_block(host, kDirtyBlock), 2);
    ASSERT_OK(write_block(host, kDirtyBlock, 3));
  }

  SimulatedNode* destination = nullptr;
  SimulatedNode* future_mirror = nullptr;
};

// The parameter is the time of the failure in milliseconds.
class FailureTimeTest : public RestartWithFailureTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override { start_with_two_blocks(); }
  static Duration get_delay() { return std::chrono::milliseconds(GetParam()); }
};

TEST_P(FailureTimeTest, OwnerRestartsWithWarmCacheAndMirrorIsLost) {
  restart_during_failure(*owner, *mirror, get_delay());
  expect_service(*owner);
  set_backend_reachable(*owner, false);
  EXPECT_EQ(read_block(*owner, kCleanBlock), 1);
}

TEST_P(FailureTimeTest, MirrorRestartsAndOwnerIsLost) {
  restart_during_failure(*mirror, *owner, get_delay());
  expect_service(*mirror);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, FailureTimeTest,
                         testing::Values(0, 100, 250, 376, 380, 450, 1000, 3000),
                         testing::PrintToStringParamName());

TEST_F(RestartWithFailureTest, OnlyPossibleMirrorIsSealedBeforeItStops) {
  options.host_count = 2;
  start_with_two_blocks();
  EXPECT_LT(stop_host(*mirror), 500ms);
  EXPECT_EQ(find_open_fragment(read_record()), nullptr);
  cluster->start_node(*mirror);
  expect_service(*owner);
}

TEST_F(RestartWithFailureTest, BothHostsStopTogetherAndOneNeverReturns) {
  start_with_two_blocks();
  Future<> mirror_stop = cluster->stop_host(*mirror, /*is_announced=*/true);
  EXPECT_LT(stop_host(*owner), 500ms);
  simulator->run_until_ready(std::move(mirror_stop));
  cluster->start_node(*mirror);
  expect_service(*mirror);
}

TEST_F(RestartWithFailureTest, OldDiskAfterPlannedStopIsRefusedUntilMirrorReturns) {
  start_with_two_blocks();
  const SimulatedDevice::Snapshot old_disk = owner->devices.front()->take_snapshot();
  ASSERT_OK(write_block(*owner, kDirtyBlock, 3));
  set_backend_reachable(*owner, false);
  stop_host(*owner);
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  set_backend_reachable(*owner, true);
  owner->devices.front()->restore_snapshot(old_disk);
  cluster->start_node(*owner);
  EXPECT_EQ(run_operation(get_guest(*owner).read_block(kDirtyBlock)).get_status().get_code(),
            ErrorCode::kRefused);
  cluster->start_node(*mirror);
  ASSERT_OK(wait_for_full_health());
  EXPECT_EQ(read_block(*owner, kDirtyBlock), 3);
}

TEST_F(RestartWithFailureTest, StopWithoutMetadataStoreEndsAndLosesNothing) {
  start_with_two_blocks();
  cluster->get_metadata_server().set_available(false);
  EXPECT_LT(stop_host(*owner), 7s);
  EXPECT_NE(find_open_fragment(read_record()), nullptr);
  cluster->get_metadata_server().set_available(true);
  cluster->start_node(*owner);
  expect_service(*owner);
}

TEST_F(RestartWithFailureTest, OldDisksOfBothHostsAfterPlannedStopAreRefused) {
  start_with_two_blocks();
  const SimulatedDevice::Snapshot owner_disk = owner->devices.front()->take_snapshot();
  const SimulatedDevice::Snapshot mirror_disk = mirror->devices.front()->take_snapshot();
  ASSERT_OK(write_block(*owner, kDirtyBlock, 3));
  set_backend_reachable(*owner, false);
  stop_host(*owner);
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  set_backend_reachable(*owner, true);
  owner->devices.front()->restore_snapshot(owner_disk);
  mirror->devices.front()->restore_snapshot(mirror_disk);
  cluster->start_node(*owner);
  cluster->start_node(*mirror);
  EXPECT_EQ(run_operation(get_guest(*owner).read_block(kDirtyBlock)).get_status().get_code(),
            ErrorCode::kRefused);
}

TEST_F(RestartWithFailureTest, ProcessThatIsSupersededDuringItsStopExits) {
  start_with_two_blocks();
  Future<> stop = cluster->stop_host(*owner, /*is_announced=*/true);
  simulator->run_for(1ms);
  cluster->set_paused(*owner, true);
  cluster->start_node(cluster->add_duplicate(*owner));
  simulator->run_for(10s);
  cluster->set_paused(*owner, false);
  // The other timeouts of a stop are at least 2 s.
  EXPECT_TRUE(simulator->run_until([&] { return stop.is_ready(); }, 1500ms));
  expect_service(*mirror);
}

TEST_F(RestartWithFailureTest, StoppingMirrorDoesNotBelieveStaleCacheOfManager) {
  start_with_two_blocks();
  for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->get_fabric().set_partitioned(host->name, host == owner ? "manager1" : "manager0",
                                          true);
  }
  simulator->run_for(5s);
  SimulatedNode& stale_manager = cluster->get_node("manager1");
  cluster->set_metadata_reachable(stale_manager, false);
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  ASSERT_OK(write_block(*owner, kDirtyBlock, 2));
  SimulatedNode& second_mirror = find_current_mirror();
  cluster->start_node(*mirror);

  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  Future<> stop = cluster->stop_host(second_mirror, /*is_announced=*/true);
  simulator->run_for(500ms);
  cluster->set_metadata_reachable(stale_manager, true);
  simulator->run_until_ready(std::move(stop));
  EXPECT_EQ(find_open_fragment(read_record()), nullptr);
}

TEST_F(RestartWithFailureTest, MoveOpensNoFragmentOnReplacedDevice) {
  start_with_prepared_migration();
  cluster->wipe_node(*future_mirror);
  cluster->start_node(*future_mirror);
  simulator->run_for(1s);
  ASSERT_OK(run_operation(cluster->wait_for_health("ok", 0s)));
  crash_right_after_move();
  cluster->start_node(*destination);
  expect_service(*destination);
}

TEST_F(RestartWithFailureTest, MoveOpensNoFragmentOnHostThatStoppedAsPlanned) {
  start_with_prepared_migration();
  stop_host(*future_mirror);
  crash_right_after_move();
  cluster->start_node(*future_mirror);
  expect_service(*owner);
}

}  // namespace
}  // namespace twinblk
