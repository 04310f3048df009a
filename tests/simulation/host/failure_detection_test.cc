// A copy or a storage node is replaced if it fails or is slow, but not if it only has a queue.

#include "base/probe.h"
#include "proto/stripe_placement.pb.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

WorkloadOptions make_writer(std::size_t worker_count, std::uint64_t max_request_blocks) {
  return {.size_bytes = 4 * kMiB,
          .worker_count = worker_count,
          .max_request_blocks = max_request_blocks,
          .multi_block_fraction = max_request_blocks > 2 ? 1.0 : 0.0,
          .unaligned_fraction = 0,
          .write_fraction = 0.95,
          .hot_fraction = 0};
}

class FailureDetectionTest : public ScenarioFixture {
 protected:
  std::uint64_t count_seals() const { return seal_counter_ - initial_seal_count_; }

  void set_think_time(Duration max_think_time) {
    for (const std::unique_ptr<VolumeWorkload>& workload : scenario->get_volumes()) {
      workload->get_options().max_think_time = max_think_time;
      workload->reset_statistics();
    }
  }

  Duration get_max_write_latency() {
    Duration latency{};
    for (const std::unique_ptr<VolumeWorkload>& workload : scenario->get_volumes()) {
      latency = std::max(latency, workload->get_statistics().writes.max_latency);
    }
    return latency;
  }

  // Three hosts whose volumes write rarely until set_think_time() is called.
  void start_writers(std::size_t volume_count, WorkloadOptions workload) {
    options.cluster.host_count = 3;
    options.cluster.cache_size_bytes = 1024 * kMiB;
    options.cluster.storage_size_bytes = 256 * kMiB;
    workload.max_think_time = 2s;
    options.volumes.assign(volume_count, workload);
    start_scenario();
  }

  const std::atomic<std::uint64_t>& seal_counter_ = get_probe_counter("host.live_fragment_sealed");
  const std::uint64_t initial_seal_count_ = seal_counter_;
};

TEST_F(FailureDetectionTest, KilledMirrorStallsWritesForLessThan50Ms) {
  start_scenario();
  inject_fault(*mirror, NodeFault::kKill);
  simulator->run_for(1s);
  expect_latencies_below(50ms, 50ms);
}

TEST_F(FailureDetectionTest, PausedMirrorStallsWritesForLessThan250Ms) {
  start_scenario();
  inject_fault(*mirror, NodeFault::kPause);
  simulator->run_for(1s);
  expect_latencies_below(250ms, 250ms);
}

TEST_F(FailureDetectionTest, MirrorWithSlowDeviceOrNetworkIsReplacedWithin2Seconds) {
  start_scenario();
  mirror->devices.front()->get_options() = {.min_latency = 40ms, .max_latency = 50ms};
  simulator->run_for(2s);
  const std::string second_mirror = show_volume().mirror_host();
  EXPECT_NE(second_mirror, mirror->name);
  end_faults(*mirror);
  simulator->run_for(11s);
  cluster->get_fabric().set_extra_latency(second_mirror, 20ms);
  simulator->run_for(2s);
  EXPECT_NE(show_volume().mirror_host(), second_mirror);
  cluster->get_fabric().set_extra_latency(second_mirror, {});
}

TEST_F(FailureDetectionTest, OwnerPauseSealsNothing) {
  start_scenario();
  for (const Duration pause : {200ms, 450ms, 700ms}) {
    inject_fault(*owner, NodeFault::kPause);
    simulator->run_for(pause);
    end_faults(*owner);
    simulator->run_for(3s);
  }
  EXPECT_EQ(count_seals(), 0U);
}

TEST_F(FailureDetectionTest, OverloadedCpusOfAllHostsSealNothing) {
  start_writers(12, make_writer(32, 2));
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->get_process(*host).set_cpu_model({.event_time = 1ms});
  }
  set_think_time(100ms);
  simulator->run_for(10s);
  EXPECT_EQ(count_seals(), 0U);
  EXPECT_GT(get_max_write_latency(), 300ms);
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->get_process(*host).set_cpu_model({});
  }
  set_think_time(2s);
}

// The host is slow, but never taken for failed, and its own volumes keep their mirrors.
TEST_F(FailureDetectionTest, OverloadedCpuOfOneHostOnlyMovesEachOfItsMirroredCopiesOnce) {
  start_writers(12, make_writer(32, 2));
  const auto count_mirrored_copies = [this] {
    return std::ranges::count_if(scenario->get_volumes(), [this](const auto& workload) {
      return simulator->run_until_ready(workload->show_volume(10s))->mirror_host() == mirror->name;
    });
  };
  const auto copy_count = static_cast<std::uint64_t>(count_mirrored_copies());
  const std::uint64_t initial_move_count = get_probe_counter("host.slow_copy_replaced");
  cluster->get_process(*mirror).set_cpu_model({.event_time = 1ms});
  set_think_time(100ms);
  simulator->run_for(3s);
  EXPECT_EQ(count_seals(), 0U);
  simulator->run_for(7s);
  EXPECT_EQ(count_seals(), copy_count);
  EXPECT_EQ(get_probe_counter("host.slow_copy_replaced"), initial_move_count + copy_count);
  EXPECT_GT(get_max_write_latency(), 300ms);
  cluster->get_process(*mirror).set_cpu_model({});
  set_think_time(2s);
  EXPECT_EQ(count_mirrored_copies(), 0);
}

TEST_F(FailureDetectionTest, OverloadedCacheDeviceSealsNothing) {
  start_writers(12, make_writer(24, 64));
  // 80 MB/s.
  mirror->devices.front()->get_options().service_time = 200us;
  set_think_time(100ms);
  simulator->run_for(2500ms);
  EXPECT_EQ(count_seals(), 0U);
  EXPECT_GT(get_max_write_latency(), 300ms);
  set_think_time(2s);
}

// The owner reaches only the managers, so it can neither destage nor restore a second copy.
TEST_F(FailureDetectionTest, MirrorAloneHoldsTheLogThatItsOwnerSealedAfterDetach) {
  options.cluster.destage_delay = 30s;
  start_scenario();
  for (const SimulatedNode* node : cluster->list_nodes()) {
    if (node->type != NodeType::kManager) {
      cluster->get_fabric().set_link_blocked(owner->name, node->name, node != owner);
    }
  }
  const std::uint64_t initial_count = get_probe_counter("host.uncommitted_tail_dropped");
  volume->start_burst();
  simulator->run_for(50ms);
  ASSERT_OK(scenario->run_step("detach", volume->change_attachment("", 10s)));
  simulator->run_for(1s);
  cluster->wipe_node(*owner);
  cluster->get_fabric().reset_connections(owner->name);
  cluster->get_fabric().heal_partitions();
  EXPECT_EQ(get_probe_counter("host.uncommitted_tail_dropped"), initial_count + 1);
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment(mirror->name, 20s)));
  ASSERT_OK(scenario->run_step("read", volume->find_attached_guest()->read_whole_volume()));
}

// Five storage nodes of 32 MB/s, and four writers whose dirty budgets last under a second.
class SlowStorageTest : public FailureDetectionTest {
 protected:
  void start_load(std::uint64_t volume_size_bytes, Duration warm_up_duration) {
    options.cluster.storage_count = 5;
    options.cluster.storage_rack_count = 5;
    options.cluster.storage_size_bytes = kGiB;
    options.cluster.storage_device.service_time = 500us;
    options.cluster.cache_size_bytes = 32 * kMiB;
    WorkloadOptions workload = make_writer(4, 128);
    workload.size_bytes = volume_size_bytes;
    workload.multi_block_fraction = 0.1;
    workload.write_fraction = 0.6;
    options.volumes.assign(4, workload);
    start_scenario();
    simulator->run_for(warm_up_duration);
  }

  SimulatedDeviceOptions& get_slow_device() {
    return cluster->get_node("storage0").devices.front()->get_options();
  }

  bool has_suspended_drive() {
    const KeyValueList drives = cluster->get_metadata_server().read_prefix("placement/drives/");
    return std::ranges::any_of(drives.entries, [](const KeyValue& entry) {
      proto::Drive drive;
      return drive.ParseFromString(*entry.value) && drive.is_suspended();
    });
  }

  // Includes the writes that are still waiting.
  void expect_write_latency_below(Duration limit) {
    for (const std::unique_ptr<VolumeWorkload>& workload : scenario->get_volumes()) {
      ASSERT_OK(scenario->wait_for_requests(*workload));
      workload->set_enabled(true);
    }
    RecordProperty("max_write_latency_ms", std::to_string(get_max_write_latency() / 1ms));
    EXPECT_LT(get_max_write_latency() / 1ms, limit / 1ms);
  }
};

TEST_F(SlowStorageTest, ReadmittedNodeThatIsStillSlowDoesNotStallWritesAgain) {
  start_load(8 * kMiB, {});
  get_slow_device().quota_count = 5;
  const Duration deadline = simulator->get_elapsed_time() + 3s;
  while (!has_suspended_drive()) {
    ASSERT_LT(simulator->get_elapsed_time(), deadline);
    simulator->run_for(1ms);
  }
  simulator->run_for(800ms);
  set_think_time(20ms);
  simulator->run_for(5s);
  expect_write_latency_below(400ms);
}

TEST_F(SlowStorageTest, DriveThatStaysSlowIsSuspendedOnlyOnce) {
  start_load(8 * kMiB, {});
  get_slow_device().quota_count = 5;
  set_think_time(50ms);
  int suspension_count = 0;
  bool was_suspended = false;
  for (Duration elapsed_time{}; elapsed_time < 15s; elapsed_time += 100ms) {
    simulator->run_for(100ms);
    const bool is_suspended = has_suspended_drive();
    suspension_count += is_suspended && !was_suspended ? 1 : 0;
    was_suspended = is_suspended;
  }
  ASSERT_GT(suspension_count, 0);
  expect_at_most("suspension_count", suspension_count, 1,
                 ExpectedFailure{.regression_limit = 6, .is_deterministic = false});
}

// The device is healthy, and hedged reads and writes avoid the server while it waits.
TEST_F(SlowStorageTest, SchedulingDelaysBelow100MsSuspendNoDrive) {
  start_load(8 * kMiB, {});
  set_think_time(50ms);
  SimulatedNode& server = cluster->get_node("storage0");
  for (int pause_count = 0; pause_count < 80; ++pause_count) {
    cluster->set_paused(server, true);
    simulator->run_for(95ms);
    cluster->set_paused(server, false);
    simulator->run_for(10ms);
    ASSERT_FALSE(has_suspended_drive()) << "pause_count=" << pause_count;
  }
}

// I13 keeps the slow node in the groups that it shares with the emptied one. Suspending it takes
// about a second, and copying those groups at the devices' speed 1.5 s.
TEST_F(SlowStorageTest, SlowNodeDuringRebuildStallsWritesOnlyUntilItsGroupsAreCopied) {
  start_load(48 * kMiB, 10s);
  cluster->wipe_node(cluster->get_node("storage1"));
  simulator->run_for(1s);
  cluster->start_node(cluster->get_node("storage1"));
  simulator->run_for(500ms);
  get_slow_device().service_time = 20ms;
  set_think_time(20ms);
  simulator->run_for(3s);
  expect_write_latency_below(3500ms);
}

}  // namespace
}  // namespace twinblk
