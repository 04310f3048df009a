// Exact interleavings of leases, seals and recovery. journal/decisions/invariant-mutations.md names
// the defect that each test detects.

#include <gmock/gmock.h>

#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using LeaseTest = ScriptedFixture;
using LeaseClockDriftTest = SeededFixture;
using SealTest = ScriptedFixture;
using RecoveryTest = ScriptedFixture;
using CorruptHostTest = SeededFixture;
using RefusalTest = ScriptedFixture;

// I6.
TEST_P(LeaseClockDriftTest, IsolatedOwnerServesNoReadAfterNewHostHasWritten) {
  options.max_clock_drift_ppm = 45000;
  start_cluster(GetParam());
  ASSERT_OK(write_block(*owner, 0, 1));
  SimulatedNode& new_owner = find_spare_host();
  cluster->get_fabric().set_isolated(owner->name, true);
  ASSERT_OK(run_operation(attach_volume(new_owner)));
  ASSERT_OK(write_block(new_owner, 0, 2));
  EXPECT_FALSE(run_operation(get_guest(*owner).read_block(0), 5s).is_ok());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaseClockDriftTest, testing::Range<std::uint64_t>(1, 17));

// I6.
TEST_F(LeaseTest, ReadThatOutlastsLeaseReturnsNoData) {
  options.recent_data_bytes = 0;
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  cluster->get_fabric().set_isolated(owner->name, true);
  set_device_latency(*owner, 1500ms);
  EXPECT_FALSE(run_operation(get_guest(*owner).read_block(0), 5s).is_ok());
}

// I11.
TEST_F(LeaseTest, DetachFencesOwnerThatReachesOnlyItsMirror) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->get_fabric().set_partitioned(owner->name, manager->name, true);
  }
  ASSERT_OK(run_operation(detach_volume()));
  EXPECT_FALSE(run_operation(get_guest(*owner).read_block(0), 1s).is_ok());
  EXPECT_FALSE(write_block(*owner, 0, 2).is_ok());
}

// I1.
TEST_F(SealTest, NoWriteIsAcknowledgedBeforeItsFragmentIsStored) {
  start_cluster();
  // The owner's read of the record succeeds, and the transition that follows it is lost.
  cluster->get_metadata_server().get_options().late_commit_probability = 1;
  cluster->get_metadata_server().get_options().max_commit_delay = 1h;
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  const std::uint64_t initial_epoch = read_record().epoch();
  EXPECT_FALSE(run_operation(get_guest(*owner).write_blocks({0, 1}, 1), 5s).is_ok());
  ASSERT_EQ(read_record().epoch(), initial_epoch);
}

// I8.
TEST_F(SealTest, MirrorThatReturnsDuringSealCompletesNoRequest) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  SimulatedMetadataOptions& metadata = cluster->get_metadata_server().get_options();
  metadata.min_latency = metadata.max_latency = 50ms;
  cluster->set_paused(*mirror, true);
  Future<Status> write = get_guest(*owner).write_blocks({0, 1}, 2);
  ASSERT_TRUE(simulator->run_until([this] { return read_record().fragments(0).is_sealed(); }));
  cluster->set_paused(*mirror, false);
  const Future<Result<int>> read = get_guest(*owner).read_block(0);
  simulator->run_for(metadata.min_latency / 2);
  EXPECT_FALSE(write.is_ready());
  EXPECT_FALSE(read.is_ready());
  ASSERT_OK(run_operation(std::move(write)));
}

// I8.
TEST_F(SealTest, WritesResumeIfMirrorReturnsWhileMetadataIsUnavailable) {
  start_cluster();
  cluster->get_metadata_server().set_available(false);
  cluster->set_paused(*mirror, true);
  Future<Status> write = get_guest(*owner).write_blocks({0, 1}, 1);
  simulator->run_for(5s);
  cluster->set_paused(*mirror, false);
  ASSERT_OK(run_operation(std::move(write), 3s));
  EXPECT_EQ(read_block(*owner, 0), 1);
}

// I3.
TEST_F(RecoveryTest, RecoveredRecordIsNotDestagedBeforeSeal) {
  start_cluster();
  // This opens the connection for appends.
  ASSERT_OK(write_block(*owner, 1, 1));
  cluster->get_fabric().set_link_blocked(mirror->name, owner->name, true);
  const Future<Status> write = get_guest(*owner).write_blocks({0, 1}, 1);
  simulator->run_for(5ms);
  cluster->get_fabric().set_isolated(owner->name, true);
  const Future<Status> attach = attach_volume(find_spare_host());
  // The new holder has loaded the record, and waits for the old lease to expire.
  simulator->run_for(400ms);
  cluster->get_metadata_server().set_available(false);
  simulator->run_for(3s);
  ASSERT_FALSE(read_record().fragments(0).is_sealed());
  EXPECT_EQ(read_backend_block(0), 0);
}

TEST_F(RecoveryTest, BlockNeverReturnsToEarlierWriteWhileRecordsAreSentAgain) {
  options.cache_size_bytes = 256 * kMiB;
  options.storage_size_bytes = kLargeDriveBytes;
  start_cluster();
  // These open the connections for large and small appends. After a small write, the large one
  // would be sent as small records.
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({1, 64}, 3)));
  ASSERT_OK(write_block(*owner, 1, 3));
  SimulatedFabric& fabric = cluster->get_fabric();
  fabric.set_link_blocked(mirror->name, owner->name, true);
  const Future<Status> first_write = get_guest(*owner).write_blocks({0, 1}, 1);
  // This separates the commits of the other two.
  const Future<Status> large_write = get_guest(*owner).write_blocks({1, 512}, 3);
  const Future<Status> second_write = get_guest(*owner).write_blocks({0, 1}, 2);
  simulator->run_for(20ms);
  fabric.set_isolated(owner->name, true);
  simulator->run_for(5s);
  ASSERT_EQ(read_backend_block(0), 2);
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    set_device_latency(*host, 5ms);
  }
  fabric.heal_partitions();
  while (!second_write.is_ready()) {
    ASSERT_EQ(read_block(*owner, 0), 2);
  }
}

// I7.
TEST_F(RecoveryTest, RecordBeyondSealDoesNotHideRecordOfNextFragment) {
  options.host_count = 8;
  start_cluster();
  for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->set_units_reachable(*host, false);
  }
  ASSERT_OK(write_block(*owner, 0, 1));
  // Only the owner stores the second record, and it never learns of the seal.
  for (const std::string& peer : {mirror->name, std::string("manager0"), std::string("manager1")}) {
    cluster->get_fabric().set_partitioned(owner->name, peer, true);
  }
  const Future<Status> abandoned_write = get_guest(*owner).write_blocks({1, 1}, 2);
  simulator->run_for(5ms);
  SimulatedNode& second_owner = find_spare_host();
  ASSERT_OK(run_operation(attach_volume(second_owner)));
  ASSERT_OK(write_block(second_owner, 2, 3));
  SimulatedNode& third_owner = find_spare_host();
  ASSERT_OK(run_operation(attach_volume(third_owner)));
  cluster->set_units_reachable(third_owner, true);
  EXPECT_EQ(read_block(third_owner, 2), 3);
  EXPECT_EQ(read_block(third_owner, 1), 0);
}

// I9.
TEST_F(RecoveryTest, EmptiedCopyThatAnswersReceivesItsRecordsAgain) {
  start_cluster();
  set_backend_reachable(*owner, false);
  ASSERT_OK(write_block(*owner, 0, 1));
  cluster->wipe_node(*mirror);
  cluster->start_node(*mirror);
  simulator->run_for(3s);
  cluster->wipe_node(*owner);
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  EXPECT_EQ(read_block(*mirror, 0), 1);
}

// I12. A device that completes no write stands for one without free space.
TEST_F(RecoveryTest, AttachDoesNotWaitForCopyThatCannotStoreItsMissingRecords) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  SimulatedNode& new_owner = find_spare_host();
  cluster->get_fabric().set_partitioned(owner->name, mirror->name, true);
  cluster->wipe_node(*owner);
  cluster->start_node(*owner);
  simulator->run_for(500ms);
  set_device_latency(*owner, 1h);
  ASSERT_OK(run_operation(attach_volume(new_owner), 3s));
  EXPECT_EQ(read_block(new_owner, 0), 1);
}

// I9.
TEST_F(RecoveryTest, HealthIsNotOkWhileRestartedCopyOfSealedFragmentIsUnverified) {
  options.host_count = 6;
  start_cluster();
  set_backend_reachable(*owner, false);
  SimulatedDevice& device = *mirror->devices.front();
  const SimulatedDevice::Snapshot snapshot = device.take_snapshot();
  ASSERT_OK(write_block(*owner, 0, 1));
  // The slow mirror is replaced, but remains a complete copy of the sealed fragment.
  set_device_latency(*mirror, 500ms);
  ASSERT_OK(write_block(*owner, 1, 1));
  device.get_options() = {};
  ASSERT_OK(wait_for_full_health());
  ASSERT_TRUE(has_copy_on_host(read_record().fragments(0), mirror->name));
  ASSERT_NE(&find_current_mirror(), mirror);

  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  device.restore_snapshot(snapshot);
  cluster->start_node(*mirror);
  simulator->run_for(50ms);
  if (!run_operation(cluster->wait_for_health("ok", 3s)).is_ok()) {
    set_backend_reachable(*owner, true);
    ASSERT_OK(wait_for_full_health());
  }
  cluster->wipe_node(*owner);
  SimulatedNode& new_owner = find_spare_host();
  ASSERT_OK(run_operation(attach_volume(new_owner)));
  EXPECT_EQ(read_block(new_owner, 0), 1);
}

// I9.
TEST_F(RecoveryTest, LateReplacementOfCopiesDoesNotDelistNewerCopy) {
  options.host_count = 6;
  start_cluster();
  SimulatedFabric& fabric = cluster->get_fabric();
  // The owner keeps using the manager that answered last.
  fabric.set_partitioned(owner->name, "manager1", true);
  simulator->run_for(3s);
  fabric.heal_partitions();
  set_backend_reachable(*owner, false);
  ASSERT_OK(write_block(*owner, 0, 1));
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  ASSERT_TRUE(simulator->run_until([this] { return read_record().fragments_size() == 2; }));
  // This holds the request that lists the second mirror as a copy of the sealed fragment.
  fabric.set_link_blocked(owner->name, "manager0", true);
  simulator->run_for(500ms);
  ASSERT_TRUE(has_copy_on_host(read_record().fragments(0), mirror->name));
  SimulatedNode& second_mirror = find_current_mirror();
  cluster->wipe_node(second_mirror);
  ASSERT_TRUE(simulator->run_until([&] {
    const proto::VolumeRecord record = read_record();
    return !has_copy_on_host(record, mirror->name) && !has_copy_on_host(record, second_mirror.name);
  }));

  cluster->set_paused(*owner, true);
  fabric.set_link_blocked(owner->name, "manager0", false);
  simulator->run_for(500ms);
  cluster->wipe_node(*owner);
  SimulatedNode& new_owner = find_spare_host();
  ASSERT_OK(run_operation(attach_volume(new_owner)));
  EXPECT_EQ(read_block(new_owner, 0), 1);
}

// A host with undetected corruption may fail to open its log at the next start. The volume may then
// be refused, because the other copy has restarted too (I9), but only then.
TEST_P(CorruptHostTest, CrashOfBothCopiesAfterDestageLosesNothing) {
  start_cluster(GetParam());
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 32}, 1)));
  RandomSource& random = simulator->get_random();
  SimulatedNode& corrupt_host = random.generate_bool(0.5) ? *owner : *mirror;
  SimulatedDevice& device = *corrupt_host.devices.front();
  for (const std::uint64_t block : device.get_written_blocks()) {
    if (random.generate_bool(0.3)) {
      device.corrupt_bytes(block * kBlockSize + random.generate_below(kSectorSize));
    }
  }
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(wait_for_full_health());
  ASSERT_OK(write_block(*owner, 0, 2));
  for (SimulatedNode* host : {owner, mirror}) {
    cluster->crash_node(*host, CrashMode::kPowerLoss);
    cluster->start_node(*host);
  }
  if (run_operation(get_guest(*owner).read_block(0)).get_status().get_code() ==
      ErrorCode::kRefused) {
    ASSERT_THAT(read_record().refusal(),
                testing::HasSubstr(corrupt_host.name + " has a failed cache device"));
    cluster->wipe_node(corrupt_host);
    admin::v1::RemoveNodeRequest request;
    request.set_name(corrupt_host.name);
    request.set_accept_rollback_risk(true);
    ASSERT_OK(get_status(run_operation(
        cluster->call_manager_with_retries(&Manager::remove_node, request, kTimeout))));
    owner = &corrupt_host == owner ? mirror : owner;
    simulator->run_for(5s);
    ASSERT_OK(run_operation(attach_volume(*owner)));
  }
  for (std::uint64_t block = 0; block < 32; ++block) {
    EXPECT_EQ(read_block(*owner, block), block == 0 ? 2 : 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CorruptHostTest, testing::Range<std::uint64_t>(1, 33));

// I10.
TEST_F(RefusalTest, WriteThatWaitsBehindPartialWriteFailsToo) {
  options.recent_data_bytes = 0;
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  owner->devices.front()->get_options().read_error_probability = 1;
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    if (host != owner) {
      cluster->wipe_node(*host);
    }
  }
  Future<Status> partial_write = get_guest(*owner).write_bytes({0, 512}, 2);
  Future<Status> whole_write = get_guest(*owner).write_blocks({0, 1}, 3);
  EXPECT_EQ(run_operation(std::move(partial_write)).get_code(), ErrorCode::kRefused);
  EXPECT_EQ(run_operation(std::move(whole_write)).get_code(), ErrorCode::kRefused);
}

}  // namespace
}  // namespace twinblk
