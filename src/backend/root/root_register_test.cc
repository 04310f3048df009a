#include <gmock/gmock.h>

#include "backend/root/deleted_volumes.h"
#include "backend/root/replica_calls.h"
#include "backend/root/root_replica.h"
#include "backend/root/root_slot.h"
#include "backend/root/test_cluster.h"
#include "proto/control.pb.h"

namespace twinblk::stripe::testing {
namespace {

constexpr VolumeId kVolumeId{5};

class RootRegisterTest : public ::testing::Test, protected RootCluster {
 protected:
  RootRegisterTest() : RootCluster(/*seed=*/1, /*server_count=*/4) {
    EXPECT_TRUE(run(writer_->create_root()).is_ok());
    EXPECT_TRUE(wait_until_healthy());
    empty_records_ = get_records(0);
    root_ = *run(writer_->acquire_root(Epoch{1}, {kCreatedRootVersion}));
  }

  template <typename T>
  T run(Future<T> future) {
    return simulator.run_until_ready(future, seconds(10));
  }
  Future<Result<proto::Root>> start_commit(std::uint64_t sequence) {
    root_.set_destaged_sequence(sequence);
    return writer_->commit_root(root_);
  }
  ErrorCode commit_sequence(std::uint64_t sequence) {
    return run(start_commit(sequence)).get_status().get_code();
  }
  Result<proto::Root> acquire_root(std::uint64_t epoch, RootRequirement requirement = {}) {
    return run(host_.open_register(kVolumeId)->acquire_root(Epoch{epoch}, requirement));
  }
  proto::RootSlot get_slot(std::size_t index) const {
    proto::RootSlot slot;
    const auto record = get_records(index).find(make_slot_record_key(kRootGroupId, 5));
    EXPECT_TRUE(record == get_records(index).end() || slot.ParseFromString(record->second));
    return slot;
  }
  ReplicaCaller get_caller(Process& process) {
    return {process.loop, process.rpc_client, process.groups};
  }
  proto::RootReplicaAddress get_address(std::size_t index) const {
    return list_replicas(table.group, {proto::GroupMember::IN_SYNC}).at(index);
  }

  Process host_{*this, "host0", "host"};
  std::unique_ptr<RootRegister> writer_ = host_.open_register(kVolumeId);
  Records empty_records_;
  proto::Root root_;
};

TEST_F(RootRegisterTest, NewHolderAdoptsLastCommitAndFencesOldHolder) {
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  const Result<proto::Root> root = acquire_root(2, {{Epoch{1}, 2}, Sequence{10}});
  EXPECT_EQ(get_root_version(*root), (RootVersion{Epoch{2}, 2}));
  EXPECT_NE(root->writer_id(), root_.writer_id());
  EXPECT_EQ(commit_sequence(11), ErrorCode::kFenced);
  ASSERT_TRUE(run(writer_->create_root()).is_ok());
  EXPECT_EQ(run(writer_->read_root())->destaged_sequence(), 10U);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(get_root_version(get_slot(index)), get_root_version(*root));
  }
}

TEST_F(RootRegisterTest, EpochIsAcquiredOnlyOnce) {
  EXPECT_EQ(acquire_root(1).get_status().get_code(), ErrorCode::kFenced);
  EXPECT_EQ(run(writer_->acquire_root(Epoch{1}, {})).get_status().get_code(), ErrorCode::kFenced);
  EXPECT_EQ(commit_sequence(1), ErrorCode::kOk);
}

TEST_F(RootRegisterTest, OvertakenHolderGetsNewWriterIdAndSuccessorsRoot) {
  const std::unique_ptr<RootRegister> successor = host_.open_register(kVolumeId);
  proto::Root root = *run(successor->acquire_root(Epoch{2}, {}));
  root.set_destaged_sequence(20);
  ASSERT_TRUE(run(successor->commit_root(root)).is_ok());
  root = *run(writer_->acquire_root(Epoch{3}, {}));
  EXPECT_EQ(root.destaged_sequence(), 20U);
  EXPECT_NE(root.writer_id(), root_.writer_id());
}

TEST_F(RootRegisterTest, DelayedDuplicateDoesNotLowerRoot) {
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  proto::UpdateRootRequest duplicate;
  duplicate.set_volume_id(5);
  duplicate.set_lease_epoch(1);
  duplicate.set_writer_id(root_.writer_id());
  duplicate.set_commit_number(get_slot(0).root_commit_number());
  duplicate.set_root(get_slot(0).root());
  ASSERT_EQ(commit_sequence(11), ErrorCode::kOk);
  for (std::size_t index = 0; index < 3; ++index) {
    *duplicate.mutable_replica() = get_address(index);
    EXPECT_TRUE(run(get_caller(host_).call_replica<proto::RootSlotResponse>(duplicate)).is_ok());
  }
  EXPECT_EQ(acquire_root(2)->destaged_sequence(), 11U);
}

TEST_F(RootRegisterTest, MissingRootIsRefused) {
  const std::unique_ptr<RootRegister> other = host_.open_register(VolumeId{6});
  EXPECT_EQ(run(other->acquire_root(Epoch{1}, {})).get_status().get_code(), ErrorCode::kRefused);
  EXPECT_EQ(run(other->read_root()).get_status().get_code(), ErrorCode::kRefused);
}

TEST_F(RootRegisterTest, RootBelowAnchorIsRefusedUntilCurrentDriveReturns) {
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  stop_server(2);
  restart_server(0, empty_records_);
  restart_server(1, empty_records_);
  const std::unique_ptr<RootRegister> successor = host_.open_register(kVolumeId);
  for (const RootRequirement requirement :
       {RootRequirement{{Epoch{1}, 2}}, RootRequirement{{}, Sequence{10}}}) {
    EXPECT_EQ(run(successor->acquire_root(Epoch{2}, requirement)).get_status().get_code(),
              ErrorCode::kRefused);
  }
  EXPECT_EQ(get_root_version(get_slot(0)), kCreatedRootVersion);
  // The current drive is replaced meanwhile, so its root arrives by the hand-over.
  simulator.run_for(2 * replacement_delay);
  ASSERT_TRUE(is_healthy());
  start_server(2);
  ASSERT_TRUE(simulator.run_until([this] { return get_records(2).empty(); }, seconds(10)));
  EXPECT_EQ(run(successor->acquire_root(Epoch{2}, {{Epoch{1}, 2}}))->destaged_sequence(), 10U);
}

TEST_F(RootRegisterTest, ReturningMemberRestoresTheRootOnRolledBackMembers) {
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  stop_server(2);
  restart_server(0, empty_records_);
  restart_server(1, empty_records_);
  simulator.run_for(seconds(3));
  start_server(2);
  simulator.run_for(seconds(3));
  ASSERT_TRUE(is_healthy());
  EXPECT_EQ(run(writer_->read_root())->destaged_sequence(), 10U);
  stop_server(2);
  EXPECT_EQ(acquire_root(2, {{Epoch{1}, 2}}).get_status().get_message(), "ok");
}

TEST_F(RootRegisterTest, CommitWaitsAfterJointRollbackUntilCurrentDriveReturns) {
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  const Records current_records = get_records(2);
  for (std::size_t index = 0; index < 3; ++index) {
    restart_server(index, empty_records_);
  }
  Future<Result<proto::Root>> commit = start_commit(11);
  simulator.run_for(seconds(10));
  ASSERT_FALSE(commit.is_ready());
  EXPECT_EQ(get_root_version(get_slot(0)), kCreatedRootVersion);
  restart_server(2, current_records);
  const Result<proto::Root> root = run(std::move(commit));
  EXPECT_EQ(get_root_version(get_slot(0)), get_root_version(*root));
}

TEST_F(RootRegisterTest, OldDisksInTurnKeepRootAndFence) {
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  ASSERT_TRUE(acquire_root(2).is_ok());
  for (std::size_t index = 0; index < 3; ++index) {
    restart_server(index, empty_records_);
    ASSERT_TRUE(wait_until_healthy());
  }
  EXPECT_EQ(commit_sequence(11), ErrorCode::kFenced);
  EXPECT_EQ(acquire_root(3)->destaged_sequence(), 10U);
}

TEST_F(RootRegisterTest, RestartedReplicaWaitsForNewGroupVersion) {
  table.is_manager_running = false;
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  restart_server(0, empty_records_);
  Future<Result<proto::Root>> commit = start_commit(11);
  simulator.run_for(seconds(5));
  EXPECT_FALSE(commit.is_ready());
  EXPECT_THAT(host_.groups.slow_drive_ids, ::testing::ElementsAre(DriveId{1}));
  table.is_manager_running = true;
  EXPECT_TRUE(run(std::move(commit)).is_ok());
}

TEST_F(RootRegisterTest, OldDiskDoesNotAnswerReadsBeforeItCatchesUp) {
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  fabric.set_partitioned("storage0", "storage1", true);
  fabric.set_partitioned("storage0", "storage2", true);
  restart_server(0, empty_records_);
  EXPECT_EQ(run(writer_->read_root())->destaged_sequence(), 10U);
  EXPECT_FALSE(is_healthy());
}

TEST_F(RootRegisterTest, TwoOldDisksDoNotCatchUpFromEachOther) {
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  fabric.set_partitioned("storage0", "storage2", true);
  fabric.set_partitioned("storage1", "storage2", true);
  restart_server(0, empty_records_);
  restart_server(1, empty_records_);
  simulator.run_for(seconds(3));
  EXPECT_EQ(run(writer_->read_root())->destaged_sequence(), 10U);
}

TEST_F(RootRegisterTest, PowerLossResolvesWhileOneReplicaStaysDown) {
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  for (std::size_t index = 0; index < 3; ++index) {
    stop_server(index);
  }
  simulator.run_for(seconds(2));
  start_server(1);
  simulator.run_for(seconds(2));
  servers[2].records = empty_records_;
  start_server(2);
  EXPECT_EQ(acquire_root(2)->destaged_sequence(), 10U);
}

TEST_F(RootRegisterTest, CommitNeedsTwoReplicas) {
  stop_server(0);
  ASSERT_EQ(commit_sequence(10), ErrorCode::kOk);
  stop_server(1);
  Future<Result<proto::Root>> commit = start_commit(11);
  simulator.run_for(replacement_delay / 2);
  EXPECT_FALSE(commit.is_ready());
  simulator.run_for(replacement_delay);
  EXPECT_TRUE(commit.is_ready());
  EXPECT_EQ(get_root_version(get_slot(3)), get_root_version(get_slot(2)));
}

TEST_F(RootRegisterTest, DrainMovesEveryRootBeforeItErases) {
  for (std::uint64_t id = 100; id < 600; ++id) {
    ASSERT_TRUE(run(host_.open_register(VolumeId{id})->create_root()).is_ok());
  }
  servers[0].is_draining = true;
  ASSERT_TRUE(simulator.run_until([this] { return get_records(0).empty(); }, seconds(10)));
  EXPECT_EQ(table.group.members_size(), 3);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_records(3).size(), 502U);
  EXPECT_EQ(get_records(3), get_records(1));
}

TEST_F(RootRegisterTest, TombstoneEndsEveryWriter) {
  Process manager(*this, "manager0", "manager");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(run(commit_tombstone(manager.loop, manager.rpc_client, manager.groups, kVolumeId,
                                     kRootGroupId))
                    .is_ok());
  }
  EXPECT_EQ(commit_sequence(1), ErrorCode::kFenced);
  EXPECT_EQ(acquire_root(1000).get_status().get_code(), ErrorCode::kRefused);
  EXPECT_TRUE(run(writer_->create_root()).is_ok());
  EXPECT_TRUE(run(writer_->read_root())->is_tombstone());
}

TEST_F(RootRegisterTest, OnlyOutgoingMemberMayMergeRoots) {
  proto::MergeRootsRequest request;
  *request.mutable_replica() = get_address(0);
  const auto response =
      run(get_caller(*servers[3].process).call_replica<proto::EmptyResponse>(request));
  EXPECT_EQ(response.get_status().get_code(), ErrorCode::kPermissionDenied);
}

TEST(RootSlotTest, RivalFencesOfOneEpochCancelEachOther) {
  proto::UpdateRootRequest fence;
  fence.set_volume_id(5);
  fence.set_lease_epoch(2);
  std::array<proto::RootSlot, 2> slots;
  for (const std::size_t index : {0U, 1U}) {
    fence.set_writer_id(index + 1);
    ASSERT_TRUE(apply_update(slots[index], fence).is_ok());
  }
  merge_slot(slots[0], slots[1]);
  for (const std::size_t index : {0U, 1U}) {
    fence.set_writer_id(index + 1);
    ASSERT_TRUE(apply_update(slots[0], fence).is_ok());
    EXPECT_FALSE(has_fence(slots[0], fence));
  }
}

// Replaces, removes or keeps random bytes.
std::string mutate_bytes(std::string bytes, RandomSource& random) {
  for (std::uint64_t count = random.generate() % 4; count != 0 && !bytes.empty(); --count) {
    const std::size_t index = random.generate() % bytes.size();
    const auto byte = static_cast<char>(random.generate() >> (random.generate() % 64));
    bytes.replace(index, 1, random.generate() % 3, byte);
  }
  return bytes;
}

// For a replica without a server.
struct UnservedRanges {
  explicit UnservedRanges(ReplicaCaller caller)
      : rpc_server(caller.loop),
        context{caller.loop, caller.rpc_client, rpc_server, caller.groups} {}

  RpcServer rpc_server;
  ServerContext context;
  DeletedVolumes deleted_volumes{context};
};

TEST_F(RootRegisterTest, MutatedRequestsAndRecordsLeaveOnlyValidSlots) {
  RandomSource& random = simulator.get_random();
  const ServerProcess& server = *servers[0].process;
  std::uint64_t accepted_count = 0;
  std::uint64_t refused_count = 0;
  for (int iteration = 0; iteration < 2000; ++iteration) {
    SimulatedEventLoop loop(simulator);
    MemoryDrive drive(loop, DriveId{1});
    drive.session_id = server.drive.session_id;
    for (const auto& [key, value] : server.drive.records) {
      drive.records[key] = mutate_bytes(value, random);
    }
    UnservedRanges ranges(get_caller(host_));
    RootReplica replica(get_caller(host_), drive, kRootGroupId, ranges.deleted_volumes);
    proto::StripeGroup group;
    std::ignore = group.ParseFromString(drive.records.begin()->second);
    group.set_version(table.group.version());
    replica.apply_group(group);
    proto::UpdateRootRequest update;
    update.set_volume_id(5);
    update.set_lease_epoch(2);
    update.set_writer_id(9);
    update.set_commit_number(2);
    update.set_root(root_.SerializeAsString());
    std::ignore = update.ParseFromString(mutate_bytes(update.SerializeAsString(), random));
    *update.mutable_replica() = get_address(0);
    ++(run(replica.update_root(update)).is_ok() ? accepted_count : refused_count);
    proto::ListRootsRequest list;
    *list.mutable_replica() = get_address(0);
    if (const Result<proto::ListRootsResponse> page = replica.list_roots(list); page.is_ok()) {
      for (const proto::RootSlot& slot : page->slots()) {
        ASSERT_TRUE(validate_slot(slot).is_ok());
        const Result<proto::Root> root = decode_root(slot);
        ASSERT_TRUE(!root.is_ok() || root->volume_id() == slot.volume_id());
      }
    }
  }
  EXPECT_GT(accepted_count, 100U);
  EXPECT_GT(refused_count, 100U);
}

TEST_F(RootRegisterTest, MutatedMergesNeverLowerRootOrFence) {
  MemoryDrive drive(host_.loop, DriveId{1});
  UnservedRanges ranges(get_caller(host_));
  RootReplica replica(get_caller(host_), drive, kRootGroupId, ranges.deleted_volumes);
  replica.apply_group(create_root_group(kRootGroupId, {DriveId{1}},
                                        [](DriveId) { return RootMemberObservation{1}; }));
  simulator.run_for(seconds(1));
  proto::MergeRootsRequest original;
  *original.add_slots() = get_slot(0);
  proto::ReadRootRequest read;
  read.set_volume_id(5);
  read.mutable_replica()->set_group_version(1);
  std::map<bool, int> counts_by_outcome;
  for (int iteration = 0; iteration < 2000; ++iteration) {
    proto::MergeRootsRequest request;
    std::ignore =
        request.ParseFromString(mutate_bytes(original.SerializeAsString(), simulator.get_random()));
    *request.mutable_replica() = read.replica();
    const proto::RootSlot before = replica.read_root(read)->slot();
    ++counts_by_outcome[run(replica.merge_roots(request)).is_ok()];
    const proto::RootSlot after = replica.read_root(read)->slot();
    ASSERT_TRUE(validate_slot(after).is_ok());
    ASSERT_GE(after.fence_epoch(), before.fence_epoch());
    ASSERT_GE(get_root_version(after), get_root_version(before));
  }
  EXPECT_GT(counts_by_outcome[true], 100);
  EXPECT_GT(counts_by_outcome[false], 100);
}

}  // namespace
}  // namespace twinblk::stripe::testing
