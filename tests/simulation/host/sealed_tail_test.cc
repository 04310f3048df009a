// I7: a seal never makes a volume depend on an unacknowledged record that has one copy.

#include "base/probe.h"
#include "host/mirror/recovery_plan.h"
#include "manager/store/records.h"
#include "metadata/lease/lease_transitions.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class SealedTailTest : public ScriptedFixture {
 protected:
  static constexpr std::uint64_t kBacklogBlockCount = 3072;
  static constexpr std::uint64_t kTailBlock = kBacklogBlockCount;

  // Copying the backlog to another host takes about 0.8 s.
  void start_with_backlog() {
    options.cache_size_bytes = 512 * kMiB;
    options.storage_size_bytes = kLargeDriveBytes;
    options.cache_device.service_time = 1ms;
    start_cluster();
    set_units_reachable_from_hosts(false);
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, kBacklogBlockCount}, 1)));
    ASSERT_OK(write_block(*owner, kTailBlock, 1));
    simulator->run_for(1s);
    ASSERT_EQ(read_record().fragments_size(), 1);
  }

  Status prepare_migration(const SimulatedNode& destination) {
    admin::v1::MigrateVolumeRequest request;
    request.set_name(kVolumeName);
    request.set_host(destination.name);
    return get_status(
        run_operation(cluster->call_manager(&Manager::migrate_volume, request, kTimeout)));
  }

  void remove_lost_host(const SimulatedNode& host) {
    admin::v1::RemoveNodeRequest request;
    request.set_name(host.name);
    request.set_accept_rollback_risk(true);
    ASSERT_OK(get_status(run_operation(
        cluster->call_manager_with_retries(&Manager::remove_node, request, kTimeout))));
  }

  void write_tail_to_owner_only() {
    cluster->get_fabric().set_isolated(mirror->name, true);
    cluster->get_fabric().set_partitioned(owner->name, mirror->name, true);
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->get_fabric().set_partitioned(owner->name, manager->name, true);
    }
    tail_write = get_guest(*owner).write_blocks({kTailBlock, 1}, 2);
    simulator->run_for(5ms);
  }

  void write_tail_to_mirror_only() {
    set_device_latency(*owner, 1h);
    tail_write = get_guest(*owner).write_blocks({kTailBlock, 1}, 2);
    simulator->run_for(5ms);
    owner->devices.front()->get_options() = {};
  }

  void lose_mirror_after_seal() {
    ASSERT_TRUE(simulator->run_until([this] { return read_record().fragments(0).is_sealed(); }));
    cluster->wipe_node(*mirror);
  }

  void lose_owner_and_expect_all_writes(const SimulatedNode& new_owner) {
    ASSERT_EQ(read_block(new_owner, kTailBlock), 2);
    ASSERT_TRUE(has_copy_on_host(read_record().fragments(0), mirror->name));
    cluster->wipe_node(*owner);
    cluster->get_fabric().set_isolated(mirror->name, false);
    simulator->run_for(15s);
    expect_contents(new_owner, 2);
  }

  void expect_contents(const SimulatedNode& host, int expected_tail_value) {
    ASSERT_EQ(read_block(host, 0), 1);
    ASSERT_EQ(read_block(host, kTailBlock), expected_tail_value);
    ASSERT_OK(write_block(host, 1, 3));
    set_units_reachable_from_hosts(true);
    ASSERT_OK(run_operation(destage_volume()));
    EXPECT_EQ(read_backend_block(0), 1);
    EXPECT_EQ(read_backend_block(1), 3);
    EXPECT_EQ(read_backend_block(kTailBlock), expected_tail_value);
  }

  Future<Status> tail_write;
};

TEST_F(SealedTailTest, ForcedAttachSurvivesLossOfOnlyFencedCopy) {
  start_with_backlog();
  const SimulatedNode& new_owner = find_spare_host();
  write_tail_to_owner_only();
  ASSERT_OK(run_operation(attach_volume(new_owner)));
  lose_owner_and_expect_all_writes(new_owner);
}

TEST_F(SealedTailTest, MigrationFenceSurvivesLossOfOnlyFencedCopy) {
  start_with_backlog();
  const SimulatedNode& destination = find_spare_host();
  ASSERT_OK(prepare_migration(destination));
  write_tail_to_mirror_only();
  cluster->crash_node(*owner, CrashMode::kDiscardUnsyncedWrites);
  ASSERT_OK(write_block(destination, 2, 4));
  ASSERT_EQ(read_block(destination, kTailBlock), 2);
  cluster->wipe_node(*mirror);
  cluster->start_node(*owner);
  simulator->run_for(15s);
  expect_contents(destination, 2);
}

TEST_F(SealedTailTest, TakeoverSurvivesLossOfMirror) {
  start_with_backlog();
  write_tail_to_mirror_only();
  cluster->crash_node(*owner, CrashMode::kDiscardUnsyncedWrites);
  lose_mirror_after_seal();
  cluster->start_node(*owner);
  expect_contents(*owner, 2);
}

TEST_F(SealedTailTest, NewOwnerInRackOfOnlyFencedCopyStoresTail) {
  options.host_count = 3;
  options.rack_count = 2;
  options.storage_rack_count = 3;
  start_with_backlog();
  const SimulatedNode& new_owner = find_spare_host();
  write_tail_to_owner_only();
  const Future<Status> attach = attach_volume(new_owner);
  simulator->run_for(3s);
  cluster->wipe_node(*owner);
  cluster->get_fabric().set_isolated(mirror->name, false);
  expect_contents(new_owner, 2);
}

TEST_F(SealedTailTest, SealDoesNotWaitForSlowThirdHostAndSurvivesLossOfSource) {
  start_with_backlog();
  const SimulatedNode& new_owner = find_spare_host();
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    set_device_latency(*host, host == owner || host == mirror ? 100us : 2500ms);
  }
  write_tail_to_owner_only();
  const Future<Status> attach = attach_volume(new_owner);
  simulator->run_for(1s);
  ASSERT_TRUE(read_record().fragments(0).is_sealed());
  cluster->wipe_node(*owner);
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    set_device_latency(*host, 100us);
  }
  cluster->get_fabric().set_isolated(mirror->name, false);
  simulator->run_for(20s);
  const int tail_value = read_block(new_owner, kTailBlock);
  ASSERT_TRUE(tail_value == 1 || tail_value == 2);
  expect_contents(new_owner, tail_value);
}

TEST_F(SealedTailTest, SurvivorDropsTailWhoseOnlyDeviceHangs) {
  start_with_backlog();
  const SimulatedNode& new_owner = find_spare_host();
  write_tail_to_owner_only();
  set_device_latency(*owner, 1h);
  const Future<Status> hung_write = get_guest(*owner).write_blocks({5, 1}, 2);
  simulator->run_for(5ms);
  ASSERT_OK(run_operation(attach_volume(new_owner)));
  cluster->get_fabric().set_isolated(mirror->name, false);
  expect_contents(new_owner, 1);
}

// The tail's source is lost before any of it has been copied.
class PendingTailTest : public SealedTailTest {
 protected:
  void SetUp() override {
    start_with_backlog();
    new_owner = &find_spare_host();
    write_tail_to_owner_only();
    set_device_latency(*owner, 1h);
    const Future<Status> attach = attach_volume(*new_owner);
    ASSERT_TRUE(simulator->run_until(
        [this] { return read_record().fragments(0).tail().is_copy_pending(); }));
    cluster->wipe_node(*owner);
  }

  const SimulatedNode* new_owner = nullptr;
};

TEST_F(PendingTailTest, SurvivorDropsTail) {
  cluster->get_fabric().set_isolated(mirror->name, false);
  simulator->run_for(20s);
  expect_contents(*new_owner, 1);
}

TEST_F(PendingTailTest, VolumeServesAfterPlannedRestartOfSurvivor) {
  cluster->get_fabric().set_isolated(mirror->name, false);
  cluster->set_paused(cluster->get_node(new_owner->name), true);
  simulator->run_until_ready(cluster->stop_host(*mirror, /*is_announced=*/true));
  cluster->start_node(*mirror);
  cluster->set_paused(cluster->get_node(new_owner->name), false);
  simulator->run_for(30s);
  ASSERT_EQ(read_record().refusal(), "");
  expect_contents(*new_owner, 1);
}

TEST_F(PendingTailTest, CrashedSurvivorDoesNotDropTail) {
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  cluster->get_fabric().set_isolated(mirror->name, false);
  cluster->start_node(*mirror);
  simulator->run_for(30s);
  EXPECT_NE(read_record().refusal(), "");
}

TEST_F(SealedTailTest, AttachIsPromptIfEveryThirdHostIsSlow) {
  start_with_backlog();
  set_device_latency(*owner, 100us);
  set_device_latency(*mirror, 100us);
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 1024}, 1)));
  cluster->wipe_node(*owner);
  for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    host->devices.front()->get_options().service_time = host == mirror ? 1ms : 25ms;
  }
  const Duration start_time = simulator->get_elapsed_time();
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  expect_at_most("slow_third_host_delays_seal",
                 std::chrono::duration<double>(simulator->get_elapsed_time() - start_time).count(),
                 5);
  expect_contents(*mirror, 1);
}

TEST_F(SealedTailTest, OwnerRepeatsTailThatNoSecondHostCouldTake) {
  options.host_count = 2;
  start_with_backlog();
  write_tail_to_mirror_only();
  cluster->set_paused(*owner, true);
  lose_mirror_after_seal();
  cluster->set_paused(*owner, false);
  cluster->start_node(*mirror);
  ASSERT_OK(run_operation(std::move(tail_write)));
  expect_contents(*owner, 2);
}

TEST_F(SealedTailTest, DetachedVolumeOfTwoHostsSurvivesLossOfMirrorAfterTakeover) {
  options.host_count = 2;
  start_with_backlog();
  write_tail_to_mirror_only();
  cluster->set_paused(*owner, true);
  ASSERT_OK(run_operation(detach_volume()));
  cluster->wipe_node(*mirror);
  cluster->set_paused(*owner, false);
  cluster->start_node(*mirror);
  ASSERT_OK(run_operation(attach_volume(*owner)));
  expect_contents(*owner, 1);
}

// The mirror has taken the lease and destaged the tail to all replicas but one when it is lost.
TEST_F(SealedTailTest, DroppedTailThatWasPartlyDestagedHasEqualReplicas) {
  options.host_count = 2;
  options.storage_count = 3;
  start_cluster();
  write_tail_to_mirror_only();
  const std::vector<SimulatedNode*> storage_nodes = cluster->list_nodes(NodeType::kStorage);
  cluster->get_fabric().set_partitioned(mirror->name, storage_nodes.front()->name, true);
  cluster->set_paused(*owner, true);
  ASSERT_OK(run_operation(detach_volume()));
  simulator->run_for(300ms);
  ASSERT_EQ(read_record().fragments_size(), 1);
  cluster->wipe_node(*mirror);
  cluster->get_fabric().heal_partitions();
  cluster->set_paused(*owner, false);
  cluster->start_node(*mirror);
  ASSERT_OK(run_operation(attach_volume(*owner)));
  const int value = read_block(*owner, kTailBlock);
  for (SimulatedNode* replica : storage_nodes) {
    ASSERT_OK(wait_for_full_health());
    cluster->crash_node(*replica, CrashMode::kProcessKill);
    EXPECT_EQ(read_backend_block(kTailBlock), value) << "without " << replica->name;
    cluster->start_node(*replica);
  }
}

// The tail is destaged and trimmed on one copy of the next fragment, which then misses its drop.
class MissedDropTest : public SealedTailTest {
 protected:
  void fail_over_with_pending_tail() {
    options.host_count = 6;
    options.rack_count = 6;
    start_with_backlog();
    holder = &find_spare_host();
    // The owner is lost below, so it must not be the holder's mirror.
    admin::v1::DrainNodeRequest drain;
    drain.set_name(owner->name);
    drain.set_mode(admin::v1::DrainNodeRequest::START);
    ASSERT_OK(
        get_status(run_operation(cluster->call_manager(&Manager::drain_node, drain, kTimeout))));
    write_tail_to_owner_only();
    set_device_latency(*owner, 1s);
    simulator->run_for(20ms);  // Until the owner has synced the tail.
    ASSERT_OK(run_operation(attach_volume(*holder)));
    ASSERT_TRUE(has_single_copy_tail(read_record().fragments(0)));
    cluster->get_metadata_server().set_available(false);
    ASSERT_OK(run_operation(get_guest(*holder).write_blocks({2, 2048}, 4)));
    const proto::Fragment open = *find_open_fragment(read_record());
    trimmed_host =
        &cluster->get_node(open.copies(open.copies(0).host() == holder->name ? 1 : 0).host());
    set_device_latency(*owner, 100us);
  }

  // Requires that the holder cannot complete a trim.
  void trim_one_copy_and_start_drop() {
    cluster->set_units_reachable(*holder, true);
    simulator->run_for(15s);
    ASSERT_GE(query_trim_sequence(*trimmed_host), read_record().fragments(0).last_sequence());

    cluster->set_units_reachable(*holder, false);
    cluster->crash_node(*owner, CrashMode::kPowerLoss);
    cluster->get_fabric().set_isolated(trimmed_host->name, true);
    cluster->get_fabric().set_isolated(mirror->name, false);
    simulator->run_for(15s);
    cluster->get_metadata_server().set_available(true);
  }

  // The holder's own next lease would store the trim point.
  void drop_tail_in_takeover() {
    const auto set_managers_reachable = [this](bool is_reachable) {
      for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
        cluster->get_fabric().set_partitioned(holder->name, manager->name, !is_reachable);
      }
    };
    cluster->get_metadata_server().set_available(false);
    set_managers_reachable(false);
    simulator->run_for(15s);
    cluster->get_metadata_server().set_available(true);
    ASSERT_TRUE(
        simulator->run_until([this] { return has_dropped_records(read_record()); }, kTimeout));
    set_managers_reachable(true);
  }

  void lose_holder_after_seal() {
    EXPECT_TRUE(simulator->run_until(
        [this] {
          const proto::VolumeRecord record = read_record();
          const proto::Fragment* open = find_open_fragment(record);
          return open == nullptr || !has_copy_on_host(*open, trimmed_host->name);
        },
        kTimeout));
    cluster->wipe_node(*holder);
    cluster->start_node(*owner);
    cluster->get_fabric().set_isolated(trimmed_host->name, false);
    set_units_reachable_from_hosts(true);
  }

  SimulatedNode* holder = nullptr;
  const SimulatedNode* trimmed_host = nullptr;
};

// The root has decided that the dropped record took effect, and every reader agrees with it.
TEST_F(MissedDropTest, TrimPointOfReturningCopyDoesNotChangeDroppedTail) {
  ASSERT_NO_FATAL_FAILURE(fail_over_with_pending_tail());
  set_device_latency(*holder, 1h);
  ASSERT_NO_FATAL_FAILURE(trim_one_copy_and_start_drop());
  ASSERT_NO_FATAL_FAILURE(drop_tail_in_takeover());
  cluster->set_units_reachable(*holder, true);
  ASSERT_EQ(read_block(*holder, kTailBlock), 2);
  cluster->get_fabric().set_isolated(trimmed_host->name, false);
  ASSERT_TRUE(has_copy_on_host(read_record(), trimmed_host->name));
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  cluster->set_units_reachable(*mirror, true);
  EXPECT_EQ(read_block(*mirror, kTailBlock), 2);
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(kTailBlock), 2);
}

TEST_F(MissedDropTest, NextLeaseOfHolderStoresItsUnreportedTrimPoint) {
  options.destage_delay = 1s;
  ASSERT_NO_FATAL_FAILURE(fail_over_with_pending_tail());
  cluster->get_fabric().set_link_blocked(trimmed_host->name, holder->name, true);
  ASSERT_NO_FATAL_FAILURE(trim_one_copy_and_start_drop());
  lose_holder_after_seal();
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  EXPECT_EQ(read_block(*mirror, 0), 1);
  EXPECT_EQ(read_block(*mirror, 2), 4);
  EXPECT_EQ(read_block(*mirror, kTailBlock), 2);
}

TEST_F(MissedDropTest, CopyThatMissedTheDropServesAfterTheLossOfTheOther) {
  options.destage_delay = 1s;
  ASSERT_NO_FATAL_FAILURE(fail_over_with_pending_tail());
  cluster->get_fabric().set_link_blocked(trimmed_host->name, holder->name, true);
  ASSERT_NO_FATAL_FAILURE(trim_one_copy_and_start_drop());
  // The root would tell any later holder the trim point.
  set_backend_reachable_from_hosts(false);
  ASSERT_NO_FATAL_FAILURE(drop_tail_in_takeover());
  lose_holder_after_seal();
  Future<Status> attach = attach_volume(*mirror);
  simulator->run_for(12s);
  // Only the root shows that the tail took effect.
  ASSERT_FALSE(attach.is_ready());
  set_backend_reachable_from_hosts(true);
  ASSERT_OK(run_operation(std::move(attach)));
  EXPECT_EQ(read_block(*mirror, 0), 1);
  EXPECT_EQ(read_block(*mirror, 2), 4);
  EXPECT_EQ(read_block(*mirror, kTailBlock), 2);
}

TEST_F(SealedTailTest, DiscardInDroppedTailTakesEffectWithoutDelay) {
  options.host_count = 2;
  volume_size_bytes = 8 * kGiB;
  start_with_backlog();
  set_device_latency(*owner, 1h);
  const Future<Status> discard =
      get_guest(*owner).discard_blocks({kTailBlock, volume_size_bytes / kBlockSize - kTailBlock});
  // Only the first batch hangs, so the log keeps working.
  const DeviceCounters& counters = owner->devices.front()->get_counters();
  const std::uint64_t written_bytes = counters.written_bytes;
  ASSERT_TRUE(simulator->run_until([&] { return counters.written_bytes > written_bytes; }, 1ms));
  owner->devices.front()->get_options() = {};
  simulator->run_for(5ms);
  cluster->set_paused(*owner, true);
  ASSERT_OK(run_operation(detach_volume()));
  cluster->wipe_node(*mirror);
  cluster->set_paused(*owner, false);
  cluster->start_node(*mirror);
  ASSERT_OK(run_operation(attach_volume(*owner)));
  ASSERT_EQ(read_record().fragments(0).dropped_record_count(), 8U);
  ASSERT_EQ(read_block(*owner, volume_size_bytes / kBlockSize - 1), 0);
  expect_contents(*owner, 0);
}

TEST_F(SealedTailTest, TailIsCopiedAgainDuringRepairOfBacklog) {
  options.host_count = 3;
  start_with_backlog();
  SimulatedNode& third_host = find_spare_host();
  third_host.devices.front()->get_options().service_time = 10ms;
  write_tail_to_mirror_only();
  cluster->wipe_node(*owner);
  cluster->set_paused(third_host, true);
  const Future<Status> attach = attach_volume(*mirror);
  // The third host returns between the searches for the tail's target and for the backlog's.
  const auto& failure_count = get_probe_counter("host.tail_has_one_copy");
  const std::uint64_t initial_count = failure_count;
  ASSERT_TRUE(simulator->run_until([&] { return failure_count > initial_count; }, kTimeout));
  cluster->set_paused(third_host, false);
  ASSERT_EQ(read_block(*mirror, kTailBlock), 2);
  EXPECT_TRUE(has_copy_on_host(read_record(), owner->name));
}

// The volume serves on its mirror, while the only hosts that could take the tail are slow.
class SlowTailCopyTest : public SealedTailTest {
 protected:
  void SetUp() override {
    start_with_backlog();
    write_tail_to_mirror_only();
    cluster->set_paused(*owner, true);
    for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      set_device_latency(*host, host == mirror ? 100us : 1500ms);
    }
    ASSERT_OK(run_operation(attach_volume(*mirror), 2s));
    ASSERT_EQ(read_block(*mirror, 0), 1);
    ASSERT_TRUE(has_single_copy_tail(read_record().fragments(0)));
  }

  void stop_metadata_and_restore_latency() {
    cluster->get_metadata_server().set_available(false);
    for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      set_device_latency(*host, 100us);
    }
  }
};

TEST_F(SlowTailCopyTest, ReadOfTailWaitsForItsSecondCopy) {
  ASSERT_EQ(read_block(*mirror, kTailBlock), 2);
  EXPECT_FALSE(has_single_copy_tail(read_record().fragments(0)));
}

TEST_F(SlowTailCopyTest, TailIsReadWithoutManagers) {
  stop_metadata_and_restore_latency();
  const Result<int> value = run_operation(get_guest(*mirror).read_block(kTailBlock), 10s);
  ASSERT_OK(value.get_status());
  EXPECT_EQ(*value, 2);
  set_units_reachable_from_hosts(true);
  simulator->run_for(10s);
  EXPECT_EQ(read_block(*mirror, kTailBlock), 2);
}

TEST_F(SlowTailCopyTest, TailThatWasReadWithoutManagersSurvivesLossOfItsCopy) {
  stop_metadata_and_restore_latency();
  ASSERT_EQ(read_block(*mirror, kTailBlock), 2);
  cluster->wipe_node(*mirror);
  cluster->crash_node(*owner, CrashMode::kDiscardUnsyncedWrites);
  cluster->start_node(*owner);
  cluster->get_metadata_server().set_available(true);
  remove_lost_host(*mirror);
  const SimulatedNode& new_owner = find_spare_host();
  ASSERT_OK(run_operation(attach_volume(new_owner)));
  ASSERT_TRUE(has_dropped_records(read_record()));
  expect_contents(new_owner, 2);
}

// The slow devices keep the write uncommitted while the tail's blocks are appended again.
TEST_F(SlowTailCopyTest, TailDoesNotReplaceUncommittedWriteWithoutManagers) {
  cluster->get_metadata_server().set_available(false);
  for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    host->devices.front()->get_options() = {.sync_latency = host == mirror ? 0s : 6s};
  }
  ASSERT_OK(write_block(*mirror, kTailBlock, 3));
  simulator->run_for(20s);
  EXPECT_EQ(read_block(*mirror, kTailBlock), 3);
}

TEST_F(SealedTailTest, EmptiedOwnerOfTwoHostsStoresTailBeforeBacklog) {
  options.host_count = 2;
  start_with_backlog();
  write_tail_to_mirror_only();
  cluster->wipe_node(*owner);
  cluster->start_node(*owner);
  ASSERT_EQ(read_block(*owner, kTailBlock), 2);
  EXPECT_EQ(read_record().fragments(0).tail().copies_size(), 2);
}

// An earlier release has sealed a tail with one copy, whose host an operator has then removed.
class DroppedTailTest : public SealedTailTest {
 protected:
  void SetUp() override {
    start_with_backlog();
    write_tail_to_owner_only();
    new_owner = &find_spare_host();
    ASSERT_OK(run_operation(attach_volume(*new_owner)));
    ASSERT_OK(write_block(*new_owner, 2, 4));
    cluster->wipe_node(*owner);
    proto::VolumeRecord record = read_record();
    record.mutable_fragments(0)->clear_tail();
    Transaction transaction;
    transaction.mutations = {{make_volume_key(record.id()), record.SerializeAsString()}};
    ASSERT_OK(get_status(cluster->get_metadata_server().commit(transaction)));
    simulator->run_for(5s);
    cluster->get_fabric().set_isolated(mirror->name, false);
    simulator->run_for(20s);
    ASSERT_NE(read_record().refusal(), "");

    remove_lost_host(*owner);
    simulator->run_for(10s);
  }

  const SimulatedNode* new_owner = nullptr;
};

TEST_F(DroppedTailTest, VolumeServesEveryAcknowledgedWrite) {
  ASSERT_EQ(read_block(*new_owner, 2), 4);
  expect_contents(*new_owner, 1);
}

TEST_F(DroppedTailTest, ImageHasEveryAcknowledgedWrite) {
  admin::v1::CreateImageRequest request;
  request.set_name("image");
  request.set_volume_name(kVolumeName);
  auto creation = cluster->call_manager(&Manager::create_image, request, kTimeout);
  simulator->run_for(100ms);
  set_units_reachable_from_hosts(true);
  const Result<admin::v1::Image> image = run_operation(std::move(creation));
  ASSERT_OK(image.get_status());
  EXPECT_EQ(image->data_bytes(), (kBacklogBlockCount + 1) * kBlockSize);
}

TEST_F(DroppedTailTest, VolumeMigrates) {
  ASSERT_OK(prepare_migration(*mirror));
  expect_contents(*mirror, 1);
}

// The source does not know that the destination has sealed and served its unacknowledged writes.
TEST_F(SealedTailTest, CrashWhileWritesAreSentAgainKeepsContentsThatWereRead) {
  options.cache_size_bytes = 512 * kMiB;
  options.storage_size_bytes = kLargeDriveBytes;
  start_cluster();
  const SimulatedNode& destination = find_spare_host();
  ASSERT_OK(prepare_migration(destination));
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({1, 64}, 3)));
  ASSERT_OK(write_block(*owner, 1, 3));
  SimulatedFabric& fabric = cluster->get_fabric();
  fabric.set_link_blocked(mirror->name, owner->name, true);
  const Future<Status> first_write = get_guest(*owner).write_blocks({0, 1}, 1);
  const Future<Status> large_write = get_guest(*owner).write_blocks({0, 64}, 2);
  simulator->run_for(50ms);
  fabric.set_isolated(owner->name, true);
  get_guest(destination).start_ring();
  ASSERT_EQ(read_block(destination, 0), 2);
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    host->devices.front()->get_options().service_time = 2ms;
  }
  fabric.heal_partitions();
  ASSERT_TRUE(simulator->run_until([&] { return first_write.is_ready(); }, kTimeout));
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->crash_node(*host, CrashMode::kDiscardUnsyncedWrites);
    cluster->start_node(*host);
  }
  EXPECT_EQ(read_block(*owner, 0), 2);
}

// A restore of the metadata may undo the record's trim point.
TEST_F(SealedTailTest, CopiesOfOpenFragmentKeepTrimPointThatIsInEtcd) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(run_operation(destage_volume()));
  simulator->run_for(3s);
  EXPECT_EQ(query_trim_sequence(*mirror), 1U);
}

// I13. Its late writes may lie below the zero ranges of its successor.
TEST_F(SealedTailTest, OwnerWithOneFencedRemoteCopyDoesNotTrimTheOther) {
  options.destage_delay = 100ms;
  start_cluster();
  owner->devices.front()->get_options().write_error_probability = 1;
  ASSERT_OK(write_block(*owner, 0, 1));
  simulator->run_for(3s);
  const proto::Fragment fragment = *find_open_fragment(read_record());
  const SimulatedNode& unfenced = cluster->get_node(fragment.copies(0).host());
  const SimulatedNode& new_owner = cluster->get_node(fragment.copies(1).host());
  set_units_reachable_from_hosts(false);
  ASSERT_OK(write_block(*owner, 1, 1));
  SimulatedFabric& fabric = cluster->get_fabric();
  for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    fabric.set_partitioned(owner->name, manager->name, true);
  }
  fabric.set_partitioned(new_owner.name, owner->name, true);
  fabric.set_partitioned(new_owner.name, unfenced.name, true);
  // A fence of the root would end the owner's commits.
  set_backend_reachable(new_owner, false);
  const Future<Status> attach = attach_volume(new_owner);
  ASSERT_TRUE(simulator->run_until([this] { return find_open_fragment(read_record()) == nullptr; },
                                   kTimeout));
  cluster->set_units_reachable(*owner, true);
  simulator->run_for(5s);
  ASSERT_EQ(read_backend_block(1), 1);
  EXPECT_LT(query_trim_sequence(unfenced), 2U);
}

}  // namespace
}  // namespace twinblk
