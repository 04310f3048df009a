#include <gmock/gmock.h>

#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/image_operator.h"
#include "support/cluster/scripted_fixture.h"
#include "support/cluster/simulated_migration.h"

namespace twinblk {
namespace {

using Migration = proto::Migration;
using testing::HasSubstr;

class MigrationTest : public ScriptedFixture {
 protected:
  // Block 0 holds 1, and the destination is neither the source nor its mirror.
  void start_with_one_block() {
    start_cluster();
    ASSERT_OK(write_block(*owner, 0, 1));
    destination = &find_spare_host();
  }

  void start_prepared() {
    start_with_one_block();
    ASSERT_OK(prepare_migration(*destination));
  }

  template <typename Request, typename Response>
  Result<Response> run_command(SimulatedCluster::AdminMethod<Request, Response> method,
                               Request request = {}) {
    request.set_name(kVolumeName);
    return run_operation(cluster->call_manager_with_retries(method, request, kTimeout));
  }

  Status prepare_migration(const SimulatedNode& host) {
    admin::v1::MigrateVolumeRequest request;
    request.set_host(host.name);
    return run_command(&Manager::migrate_volume, request).get_status();
  }
  Status commit_migration() { return run_command(&Manager::commit_migration).get_status(); }
  Status abort_migration() { return run_command(&Manager::abort_migration).get_status(); }
  admin::v1::Volume show_volume() { return *run_command(&Manager::show_volume); }

  bool wait_for_phase(Migration::Phase phase) {
    return simulator->run_until([&] { return read_record().migration().phase() == phase; },
                                kTimeout);
  }

  // Requests are delayed until the partition ends, not lost.
  void set_managers_reachable(const SimulatedNode& host, bool is_reachable) {
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->get_fabric().set_partitioned(host.name, manager->name, !is_reachable);
    }
  }

  // Puts the blocks into the read cache of `host`.
  void cache_blocks(const SimulatedNode& host, BlockRange range, int value) {
    ASSERT_OK(run_operation(get_guest(host).write_blocks(range, value)));
    ASSERT_OK(run_operation(destage_volume()));
    expect_blocks(host, range, value);
  }

  // The order is not sequential, which would cause read-ahead.
  void expect_blocks(const SimulatedNode& host, BlockRange range, int value) {
    for (std::uint64_t index = 0; index < range.count; ++index) {
      const std::uint64_t block = range.first + index * 37 % range.count;
      EXPECT_EQ(read_block(host, block), value) << "block=" << block;
    }
  }

  SimulatedNode* destination = nullptr;
};

TEST_F(MigrationTest, ReadsOfDestinationSeeWritesOfSourceAndDoNotMoveLease) {
  start_prepared();
  EXPECT_EQ(read_block(*destination, 0), 1);
  ASSERT_OK(write_block(*owner, 0, 2));
  EXPECT_EQ(read_block(*destination, 0), 2);
  simulator->run_for(30s);
  const admin::v1::Volume volume = show_volume();
  EXPECT_EQ(volume.state(), "migrating");
  EXPECT_EQ(volume.lease_holder(), owner->name);
  EXPECT_EQ(volume.migration_destination(), destination->name);
}

TEST_F(MigrationTest, ProblemNamesTheCommandThatServesAReaderWhoseOtherHostIsDead) {
  start_prepared();
  cluster->get_fabric().set_isolated(owner->name, true);
  Future<Result<int>> read = get_guest(*destination).read_block(0);
  simulator->run_for(10s);
  EXPECT_THAT(show_volume().problem(), HasSubstr("--commit"));
  expect_at_most("waiting_read_count", read.is_ready() ? 0 : 1, 0,
                 ExpectedFailure{.regression_limit = 1});
  ASSERT_OK(commit_migration());
  EXPECT_EQ(*run_operation(std::move(read)), 1);
}

// The source is cut off with an admitted write, and the destination has read its block.
class AdmittedWriteTest : public MigrationTest {
 protected:
  static constexpr SubmitterId kSubmitterId{1};

  // `open_range` is that of a later write of zeroes by another connection, unless it is empty.
  void move_with_admitted_write(ByteRange open_range = {}) {
    start_prepared();
    cluster->get_fabric().set_isolated(owner->name, true);
    admitted_write = get_guest(*owner).get_volume().modify_range({0, kBlockSize}, {}, kSubmitterId);
    if (open_range.size_bytes > 0) {
      open_write = get_guest(*owner).get_volume().modify_range(open_range, {}, SubmitterId{2});
    }
    ASSERT_OK(commit_migration());
    ASSERT_EQ(read_block(*destination, 0), 1);
    ASSERT_FALSE(admitted_write.is_ready());
  }

  void close_connection() {
    get_guest(*owner).get_volume().cancel_waiting_modifications(kSubmitterId, kWholeVolume);
  }

  void end_partition() {
    cluster->get_fabric().set_isolated(owner->name, false);
    simulator->run_for(20s);
    EXPECT_TRUE(admitted_write.is_ready());
  }

  Future<Status> admitted_write;
  Future<Status> open_write;
};

TEST_F(AdmittedWriteTest, WriteOfOpenConnectionTakesVolumeBack) {
  ASSERT_NO_FATAL_FAILURE(move_with_admitted_write());
  end_partition();
  ASSERT_OK(run_operation(std::move(admitted_write)));
  EXPECT_EQ(read_block(*owner, 0), 0);
}

TEST_F(AdmittedWriteTest, WriteOfClosedConnectionDoesNotTakeVolumeBack) {
  ASSERT_NO_FATAL_FAILURE(move_with_admitted_write());
  close_connection();
  end_partition();
  ASSERT_EQ(read_record().migration().phase(), Migration::MOVED);
  EXPECT_EQ(read_block(*owner, 0), 1);
  ASSERT_OK(write_block(*destination, 1, 2));
  EXPECT_EQ(read_block(*destination, 0), 1);
}

TEST_F(AdmittedWriteTest, WriteOfClosedConnectionIsDroppedBesideOneOfAnOpenConnection) {
  ASSERT_NO_FATAL_FAILURE(move_with_admitted_write({kBlockSize, kBlockSize}));
  close_connection();
  end_partition();
  ASSERT_OK(run_operation(std::move(open_write)));
  EXPECT_EQ(read_block(*owner, 0), 1);
}

TEST_F(AdmittedWriteTest, PartialWriteOfOpenConnectionContainsNoDataOfClosedConnection) {
  ASSERT_NO_FATAL_FAILURE(move_with_admitted_write({0, 512}));
  close_connection();
  end_partition();
  ASSERT_OK(run_operation(std::move(open_write)));
  const auto buffers = run_operation(get_guest(*owner).get_volume().read({0, kBlockSize}));
  const Buffer block = concatenate_buffers(*buffers);
  EXPECT_EQ(block.get_bytes().front(), std::byte{0});
  EXPECT_EQ(block.get_bytes().back(), std::byte{1});
}

TEST_F(AdmittedWriteTest, WriteOfClosedConnectionIsDroppedIfSourceMissedMoveAndAbort) {
  ASSERT_NO_FATAL_FAILURE(move_with_admitted_write());
  close_connection();
  admin::v1::AbortMigrationRequest request;
  request.set_name(kVolumeName);
  const auto command = cluster->call_manager(&Manager::abort_migration, request, kTimeout);
  ASSERT_TRUE(wait_for_phase(Migration::ABORTED));
  end_partition();
  EXPECT_EQ(read_block(*owner, 0), 1);
  ASSERT_OK(write_block(*owner, 0, 2));
  EXPECT_EQ(read_block(*owner, 0), 2);
}

TEST_F(MigrationTest, HostThatMissedGrowthRejectsNoRequestForTheNewRange) {
  start_prepared();
  set_managers_reachable(*owner, false);
  admin::v1::UpdateVolumeRequest update;
  update.set_name(kVolumeName);
  update.set_size_bytes(2 * volume_size_bytes);
  // The growth takes effect, and the command waits for the owner to store it in the root.
  auto growth = cluster->call_manager(&Manager::update_volume, update, kTimeout);
  simulator->run_for(1500ms);
  BlockVolume& source_volume = get_guest(*owner).get_volume();
  const Future<> refreshed = source_volume.refresh_size();
  auto forwarded_read = get_guest(*destination).read_block(volume_size_bytes / kBlockSize);
  simulator->run_for(3s);
  ASSERT_EQ(source_volume.get_size_bytes(), volume_size_bytes);
  EXPECT_FALSE(refreshed.is_ready());

  set_managers_reachable(*owner, true);
  ASSERT_TRUE(run_operation(std::move(forwarded_read)).is_ok());
  ASSERT_TRUE(simulator->run_until([&] { return refreshed.is_ready(); }, kTimeout));
  EXPECT_EQ(source_volume.get_size_bytes(), update.size_bytes());
  EXPECT_TRUE(run_operation(std::move(growth)).is_ok());
}

TEST_F(MigrationTest, RequestBeyondTheSizeOfBothHostsNeedsNoManager) {
  start_prepared();
  set_managers_reachable(*owner, false);
  set_managers_reachable(*destination, false);
  for (SimulatedNode* host : {owner, destination}) {
    const Future<> refreshed = get_guest(*host).get_volume().refresh_size();
    simulator->run_for(1s);
    EXPECT_TRUE(refreshed.is_ready());
  }
}

TEST_F(MigrationTest, ConcurrentRequestsBeyondTheSizeShareOneConfirmation) {
  start_prepared();
  std::vector<Future<>> refreshes(512);
  for (Future<>& refresh : refreshes) {
    refresh = get_guest(*owner).get_volume().refresh_size();
  }
  simulator->run_for(100ms);
  EXPECT_TRUE(refreshes.back().is_ready());
}

TEST_F(MigrationTest, LargeDiscardsDoNotLengthenThePause) {
  options.cache_size_bytes = 512 * kMiB;
  options.storage_size_bytes = kLargeDriveBytes;
  options.host_cpu = CpuModel{.event_time = 5us};
  volume_size_bytes = 500 * kGiB;
  start_with_one_block();
  cache_blocks(*owner, {64, 64}, 2);
  ASSERT_OK(prepare_migration(*destination));
  constexpr std::uint64_t kBlockCount = kGiB / kBlockSize;
  for (std::uint64_t index = 0; index < 2000; ++index) {
    const BlockRange range{(1 + index % 499) * kBlockCount, kBlockCount};
    ASSERT_OK(run_operation(get_guest(*owner).discard_blocks(range)));
  }
  const Duration start_time = simulator->get_elapsed_time();
  ASSERT_OK(write_block(*destination, 1, 3));
  EXPECT_LT(simulator->get_elapsed_time() - start_time, 20ms);
  expect_blocks(*destination, {64, 64}, 2);
}

TEST_F(MigrationTest, FirstWriteMovesVolumeInOneTransactionWhateverIsDirty) {
  options.cache_size_bytes = 512 * kMiB;
  options.storage_size_bytes = kLargeDriveBytes;
  start_prepared();
  for (std::uint64_t block = 1; block <= 2000; ++block) {
    ASSERT_OK(write_block(*owner, block, 2));
  }
  const std::uint64_t epoch = read_record().epoch();
  const Duration start_time = simulator->get_elapsed_time();
  ASSERT_OK(write_block(*destination, 1, 3));
  // The root's fence and write-back follow the transaction (B4).
  expect_at_most(
      "migration_pause_ms",
      std::chrono::duration<double, std::milli>(simulator->get_elapsed_time() - start_time).count(),
      10, ExpectedFailure{.regression_limit = 13, .is_deterministic = false});

  const proto::VolumeRecord record = read_record();
  EXPECT_EQ(record.lease().epoch(), epoch + 1);
  EXPECT_EQ(record.epoch(), epoch + 2);
  EXPECT_TRUE(has_copy_on_host(*find_open_fragment(record), destination->name));
  EXPECT_EQ(read_block(*destination, 0), 1);
  EXPECT_EQ(read_block(*destination, 1), 3);
  EXPECT_EQ(read_block(*destination, 2000), 2);
}

TEST_F(MigrationTest, SourceIsRefusedRightAfterWriteOfDestination) {
  start_prepared();
  EXPECT_EQ(read_block(*owner, 0), 1);
  ASSERT_OK(write_block(*destination, 0, 2));
  Future<Result<int>> read = get_guest(*owner).read_block(0);
  EXPECT_EQ(write_block(*owner, 0, 3).get_code(), ErrorCode::kFenced);
  const Result<int> value = run_operation(std::move(read));
  EXPECT_EQ(value.get_status().get_code(), ErrorCode::kFenced);
  EXPECT_EQ(read_block(*destination, 0), 2);
  EXPECT_THAT(std::string(abort_migration().get_message()), HasSubstr("has written"));
  ASSERT_OK(commit_migration());
}

TEST_F(MigrationTest, AbortBeforeMoveKeepsFragmentAndEndsExportOfDestination) {
  start_prepared();
  const std::uint64_t fragment_epoch = find_open_fragment(read_record())->epoch();
  ASSERT_OK(abort_migration());
  ASSERT_OK(abort_migration());
  EXPECT_EQ(guests[destination->name], nullptr);
  ASSERT_OK(write_block(*owner, 0, 2));
  EXPECT_EQ(find_open_fragment(read_record())->epoch(), fragment_epoch);
  EXPECT_THAT(std::string(commit_migration().get_message()), HasSubstr("was cancelled"));
}

TEST_F(MigrationTest, RingStartMovesVolumeButOnlyWriteReturnsIt) {
  start_prepared();
  get_guest(*destination).start_ring();
  ASSERT_TRUE(wait_for_phase(Migration::MOVED));
  EXPECT_EQ(read_block(*owner, 0), 1);
  simulator->run_for(30s);
  EXPECT_EQ(show_volume().lease_holder(), destination->name);

  get_guest(*owner).start_ring();
  simulator->run_for(30s);
  EXPECT_EQ(read_record().migration().phase(), Migration::MOVED);
  ASSERT_OK(write_block(*owner, 0, 2));
  EXPECT_EQ(read_record().migration().phase(), Migration::ABORTED);
}

// A QEMU in the state postmigrate reconnects and starts its rings.
TEST_F(MigrationTest, RingStartOnRestartedSourceLeavesVolumeWithDestination) {
  start_prepared();
  ASSERT_OK(commit_migration());
  cluster->crash_node(*owner, CrashMode::kProcessKill);
  cluster->start_node(*owner);
  get_guest(*owner).start_ring();
  simulator->run_for(30s);
  ASSERT_EQ(read_record().migration().phase(), Migration::MOVED);
  ASSERT_OK(write_block(*destination, 0, 2));
  EXPECT_TRUE(wait_for_phase(Migration::COMPLETED));
}

// That QEMU repeats the write that its guest has left in a ring.
class RepeatedWriteTest : public MigrationTest {
 protected:
  void repeat_write_after_move() {
    start_prepared();
    cluster->crash_node(*owner, CrashMode::kProcessKill);
    get_guest(*destination).start_ring();
    ASSERT_TRUE(wait_for_phase(Migration::MOVED));
    cluster->start_node(*owner);
    get_guest(*owner).get_volume().set_guest_possibly_stopped(true);
    repeated_write = get_guest(*owner).write_blocks({0, 1}, 2);
    simulator->run_for(30s);
    ASSERT_EQ(read_record().migration().phase(), Migration::MOVED);
  }

  Future<Status> repeated_write;
};

TEST_F(RepeatedWriteTest, FailsOnceTheDestinationHasWritten) {
  ASSERT_NO_FATAL_FAILURE(repeat_write_after_move());
  ASSERT_OK(write_block(*destination, 1, 3));
  EXPECT_EQ(run_operation(std::move(repeated_write)).get_code(), ErrorCode::kFenced);
  EXPECT_EQ(read_block(*destination, 0), 1);
}

TEST_F(RepeatedWriteTest, TakesVolumeBackOnceItsGuestRuns) {
  ASSERT_NO_FATAL_FAILURE(repeat_write_after_move());
  get_guest(*owner).get_volume().set_guest_possibly_stopped(false);
  ASSERT_OK(run_operation(std::move(repeated_write)));
  EXPECT_EQ(read_block(*owner, 0), 2);
}

TEST_F(MigrationTest, RingStartOnSourceDuringHandoverDoesNotUndoMove) {
  start_prepared();
  set_managers_reachable(*destination, false);
  get_guest(*destination).start_ring();
  simulator->run_for(100ms);
  get_guest(*owner).start_ring();
  simulator->run_for(100ms);
  set_managers_reachable(*destination, true);
  simulator->run_for(30s);
  EXPECT_EQ(read_record().migration().phase(), Migration::MOVED);
}

// I24. The source learns of its new export and of the end of its old one from the same record.
TEST_F(MigrationTest, RingStartOnEndedExportDoesNotMoveVolumeInLaterMigration) {
  start_prepared();
  ASSERT_OK(commit_migration());
  admin::v1::MigrateVolumeRequest request;
  request.set_name(kVolumeName);
  request.set_host(owner->name);
  auto preparation = cluster->call_manager(&Manager::migrate_volume, request, kTimeout);
  // A failed read shows that the export has ended but still has its connections.
  while (run_operation(get_guest(*owner).read_block(0), 1ms).get_status().get_code() !=
         ErrorCode::kFenced) {
    ASSERT_FALSE(preparation.is_ready());
  }
  get_guest(*owner).start_ring();
  ASSERT_TRUE(run_operation(std::move(preparation)).is_ok());
  simulator->run_for(30s);
  EXPECT_EQ(read_record().migration().phase(), Migration::PREPARED);
}

TEST_F(MigrationTest, WriteOfSourceUndoesCommit) {
  start_prepared();
  ASSERT_OK(commit_migration());
  EXPECT_EQ(show_volume().attached_host(), destination->name);
  ASSERT_OK(write_block(*owner, 1, 2));
  EXPECT_EQ(show_volume().attached_host(), owner->name);
  EXPECT_EQ(read_block(*owner, 0), 1);
}

TEST_F(MigrationTest, AbortReturnsVolumeFromDeadDestinationOnceTheSourceHasAClient) {
  start_prepared();
  const std::string uri = show_volume().nbd_uri();
  ASSERT_OK(commit_migration());
  cluster->crash_node(*destination, CrashMode::kPowerLoss);
  EXPECT_THAT(std::string(abort_migration().get_message()), HasSubstr("no guest is connected"));
  ASSERT_TRUE(cluster->get_sockets().start_client(
      uri.substr(uri.find('=') + 1),
      [](EventLoop& loop, BlockVolume& /*volume*/) { return loop.sleep_for(1h); }));
  Future<Result<int>> read = get_guest(*owner).read_block(0);
  ASSERT_OK(abort_migration());
  EXPECT_EQ(*run_operation(std::move(read)), 1);
  ASSERT_OK(write_block(*owner, 0, 2));
}

TEST_F(MigrationTest, AbortDoesNotWaitForADeadSource) {
  start_prepared();
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  const Duration start_time = simulator->get_elapsed_time();
  ASSERT_OK(abort_migration());
  EXPECT_LT(simulator->get_elapsed_time() - start_time, 10s);
  EXPECT_EQ(read_record().migration().phase(), Migration::ABORTED);
  simulator->run_for(1s);
  EXPECT_EQ(guests.at(destination->name), nullptr);
  ASSERT_OK(run_operation(attach_volume(*destination)));
  EXPECT_EQ(read_block(*destination, 0), 1);
}

TEST_F(MigrationTest, WriteOfDeadDestinationPreventsReturn) {
  start_prepared();
  ASSERT_OK(write_block(*destination, 0, 2));
  cluster->crash_node(*destination, CrashMode::kPowerLoss);
  ASSERT_EQ(read_record().migration().phase(), Migration::MOVED);
  EXPECT_EQ(write_block(*owner, 0, 3).get_code(), ErrorCode::kFenced);
  cluster->start_node(*destination);
  EXPECT_EQ(read_block(*destination, 0), 2);
}

TEST_F(MigrationTest, DestinationFencesIsolatedSource) {
  start_prepared();
  ASSERT_OK(write_block(*owner, 0, 2));
  cluster->get_fabric().set_isolated(owner->name, true);
  ASSERT_OK(write_block(*destination, 1, 3));
  EXPECT_EQ(read_block(*destination, 0), 2);
  Future<Result<int>> read = get_guest(*owner).read_block(1);
  simulator->run_for(3s);
  EXPECT_FALSE(read.is_ready());
  cluster->get_fabric().set_isolated(owner->name, false);
  EXPECT_EQ(run_operation(std::move(read)).get_status().get_code(), ErrorCode::kFenced);
}

TEST_F(MigrationTest, SourceResumesIfDestinationDiesAfterRelease) {
  start_prepared();
  set_managers_reachable(*destination, false);
  const std::uint64_t lease_epoch = read_record().lease().epoch();
  const Future<Status> write = get_guest(*destination).write_blocks({0, 1}, 2);
  simulator->run_for(100ms);
  cluster->crash_node(*destination, CrashMode::kPowerLoss);
  Future<Status> source_write = get_guest(*owner).write_blocks({1, 1}, 3);
  simulator->run_for(2s);
  EXPECT_GT(read_record().lease().epoch(), lease_epoch);
  ASSERT_OK(run_operation(std::move(source_write)));
  EXPECT_EQ(read_block(*owner, 0), 1);
}

TEST_F(MigrationTest, SourceLeavesReleasedLeaseToDestinationThatWaitsForManager) {
  start_prepared();
  set_managers_reachable(*destination, false);
  const std::uint64_t lease_epoch = read_record().lease().epoch();
  const Future<Status> write = get_guest(*destination).write_blocks({0, 1}, 2);
  simulator->run_for(2900ms);
  ASSERT_EQ(read_record().lease().epoch(), lease_epoch);
  simulator->run_for(200ms);
  EXPECT_GT(read_record().lease().epoch(), lease_epoch);
}

TEST_F(MigrationTest, DelayedHandoverDoesNotSealBeforeLaterWritesOfSource) {
  start_prepared();
  set_managers_reachable(*destination, false);
  Future<Status> write = get_guest(*destination).write_blocks({0, 1}, 2);
  simulator->run_for(100ms);
  cluster->set_paused(*destination, true);
  ASSERT_OK(write_block(*owner, 1, 3));
  set_managers_reachable(*destination, true);
  simulator->run_for(1s);
  cluster->set_paused(*destination, false);
  ASSERT_OK(run_operation(std::move(write)));
  EXPECT_EQ(read_block(*destination, 1), 3);
}

TEST_F(MigrationTest, ForcedAttachToDestinationEndsRightToReturn) {
  start_prepared();
  ASSERT_OK(commit_migration());
  const ScriptedGuest* guest = guests[destination->name];
  ASSERT_OK(run_operation(attach_volume(*destination)));
  EXPECT_TRUE(simulator->run_until([&] { return guests[owner->name] == nullptr; }, kTimeout));
  EXPECT_EQ(guests[destination->name], guest);
}

TEST_F(MigrationTest, CommandsNameWhatPreventsMigration) {
  start_with_one_block();
  EXPECT_THAT(std::string(commit_migration().get_message()), HasSubstr("is not migrating"));
  EXPECT_THAT(std::string(prepare_migration(*owner).get_message()), HasSubstr("already attached"));
  ASSERT_OK(prepare_migration(*destination));
  ASSERT_OK(prepare_migration(*destination));
  EXPECT_THAT(std::string(prepare_migration(*mirror).get_message()), HasSubstr("--abort"));
  ASSERT_OK(run_operation(detach_volume()));
  EXPECT_THAT(std::string(prepare_migration(*mirror).get_message()), HasSubstr("is detached"));
  EXPECT_TRUE(simulator->run_until([&] { return guests[destination->name] == nullptr; }, kTimeout));
}

TEST_F(MigrationTest, DestinationHitsBlocksThatSourceCachedBeforeOrDuringMigration) {
  start_with_one_block();
  cache_blocks(*owner, {100, 64}, 2);
  ASSERT_OK(prepare_migration(*destination));
  cache_blocks(*owner, {300, 64}, 3);
  expect_blocks(*owner, {300, 64}, 3);
  // These are overwritten and trimmed after they were sent.
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({100, 16}, 4)));
  ASSERT_OK(run_operation(destage_volume()));
  simulator->run_for(1s);
  ASSERT_OK(commit_migration());

  expect_blocks(*destination, {100, 16}, 4);
  expect_blocks(*destination, {116, 48}, 2);
  expect_blocks(*destination, {300, 64}, 3);
  EXPECT_EQ(show_volume().read_miss_bytes(), 0);
}

// I20.
TEST_F(MigrationTest, RecordThatIsTrimmedBeforeDestinationHearsOfItInvalidatesHotSet) {
  start_with_one_block();
  cache_blocks(*owner, {100, 64}, 2);
  ASSERT_OK(prepare_migration(*destination));
  cluster->set_paused(*destination, true);
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({100, 32}, 3)));
  ASSERT_OK(run_operation(destage_volume()));
  const std::uint64_t handover_count = get_probe_counter("migration.lease_handed_over");
  cluster->set_paused(*destination, false);
  ASSERT_OK(write_block(*destination, 0, 4));
  EXPECT_EQ(get_probe_counter("migration.lease_handed_over"), handover_count + 1);

  expect_blocks(*destination, {132, 32}, 2);
  EXPECT_EQ(show_volume().read_miss_bytes(), 0);
  expect_blocks(*destination, {100, 32}, 3);
}

// I20.
TEST_F(MigrationTest, HostThatVolumeReturnsToUsesNothingFromItsEarlierLease) {
  start_with_one_block();
  cache_blocks(*owner, {100, 64}, 2);
  ASSERT_OK(prepare_migration(*destination));
  ASSERT_OK(run_operation(get_guest(*destination).write_blocks({100, 64}, 3)));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(prepare_migration(*owner));
  ASSERT_OK(write_block(*owner, 0, 4));
  expect_blocks(*owner, {100, 64}, 3);
}

using CloneMigrationTest = ScenarioFixture;

TEST_F(CloneMigrationTest, DestinationPrefetchesImageBlocksThatGuestReads) {
  options.volumes[0].hot_fraction = 0;
  start_scenario();
  ImageOperator images(*scenario);
  const std::string image_name = simulator->run_until_ready(images.create_image(*volume, 60s));
  VolumeWorkload& clone =
      *simulator->run_until_ready(images.create_clone(image_name, volume->get_options()));
  clone.get_options().write_fraction = 0;
  ASSERT_OK(scenario->run_step("attach", clone.change_attachment("host1", 10s)));
  SimulatedGuest& source_guest = *clone.find_attached_guest();
  clone.set_enabled(false);
  {
    SimulatedMigration migration(clone, "host2");
    ASSERT_OK(scenario->run_step("prepare", migration.prepare_destination(10s)));
    ASSERT_OK(scenario->run_step("read", source_guest.read_whole_volume()));
    simulator->run_for(1s);
    ASSERT_OK(scenario->run_step("commit", migration.commit_migration(10s)));
  }
  ASSERT_OK(scenario->run_step("end", clone.change_attachment("host2", 10s)));
  ASSERT_OK(scenario->run_step("read", clone.find_attached_guest()->read_whole_volume()));
  const admin::v1::Volume report = *simulator->run_until_ready(clone.show_volume(10s));
  EXPECT_GT(report.read_hit_bytes(), 9 * report.read_miss_bytes());
  clone.get_options().write_fraction = 0.5;
}

}  // namespace
}  // namespace twinblk
