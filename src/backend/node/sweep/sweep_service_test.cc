#include "backend/node/sweep/sweep_service.h"

#include <gmock/gmock.h>

#include "backend/root/test_cluster.h"
#include "metadata/manager_client.h"
#include "proto/volume_claims.pb.h"

namespace twinblk::stripe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;
using ::testing::UnorderedElementsAre;

constexpr VolumeId kVolumeId{5};
constexpr Duration kSweepTime = seconds(15);

constexpr StripeId make_id(std::uint64_t epoch, std::uint64_t writer_id, std::uint64_t counter) {
  return {kVolumeId, Epoch{epoch}, WriterId{writer_id}, counter};
}

constexpr StripeId kLiveId = make_id(1, 3, 1);

class FakeRootReader final : public RootReader {
 public:
  Future<Result<DeletionEvidence>> load_evidence(proto::Root root) override {
    if (!root.has_anchored_checkpoint()) {
      co_return DeletionEvidence{.volume_id = kVolumeId, .is_tombstone = root.is_tombstone()};
    }
    ++load_count;
    CO_RETURN_IF_ERROR(error);
    DeletionEvidence evidence{kVolumeId, false, Watermark{Epoch{2}, WriterId{7}, 10}};
    evidence.live_stripes.assign(live_stripe_count, kLiveId);
    co_return evidence;
  }
  Future<Result<std::set<StripeId>>> list_needed_stripes(proto::Root /*root*/) override {
    CO_RETURN_IF_ERROR(error);
    std::set<StripeId> ids;
    ids.insert(kLiveId);
    co_return ids;
  }

  std::size_t live_stripe_count = 1;
  int load_count = 0;
  Status error;
};

// The swept drive is no member of the root group.
class SweepTest : public ::testing::Test, protected RootCluster {
 protected:
  SweepTest() : RootCluster(/*seed=*/1, /*server_count=*/4) {
    EXPECT_TRUE(simulator.run_until_ready(writer_->create_root()).is_ok());
    root_ = *simulator.run_until_ready(writer_->acquire_root(Epoch{2}, {}));
    sweep_ = start_sweep_service(servers[3].process->context, reader_);
  }

  void commit_root() { root_ = *simulator.run_until_ready(writer_->commit_root(root_)); }
  void anchor_checkpoint(StripeId id = make_id(2, 7, 10)) {
    encode_stripe_id(id, *root_.mutable_anchored_checkpoint()->mutable_id());
    commit_root();
  }
  void store_units(const std::vector<StripeId>& ids) {
    for (const StripeId& id : ids) {
      drive_.units[id] = {.descriptor = {.stripe_id = id}};
    }
  }
  std::vector<StripeId> list_units_after_sweep() {
    simulator.run_for(kSweepTime);
    std::vector<StripeId> ids;
    ids.reserve(drive_.units.size());
    for (const auto& [id, unit] : drive_.units) {
      ids.push_back(id);
    }
    return ids;
  }
  std::vector<StripeId> find_excluded(std::vector<StripeId> ids) {
    return simulator.run_until_ready(sweep_->find_excluded_stripes(std::move(ids)), seconds(20));
  }

  const StripeId garbage_id_ = make_id(1, 3, 2);
  const StripeId uncommitted_id_ = make_id(2, 7, 11);
  const StripeId successor_id_ = make_id(3, 1, 0);
  const StripeId rootless_id_{VolumeId{6}, Epoch{1}, WriterId{1}, 1};
  Process host_{*this, "host0", "host"};
  std::unique_ptr<RootRegister> writer_ = host_.open_register(kVolumeId);
  proto::Root root_;
  MemoryDrive& drive_ = servers[3].process->drive;
  std::shared_ptr<FakeRootReader> reader_ = std::make_shared<FakeRootReader>();
  std::unique_ptr<ExclusionChecker> sweep_;
};

TEST_F(SweepTest, DeletesOnlyWhatAnchoredCheckpointExcludes) {
  store_units({kLiveId, garbage_id_, uncommitted_id_, successor_id_, rootless_id_});
  encode_stripe_id(make_id(2, 7, 10), *root_.mutable_checkpoint()->mutable_id());
  commit_root();
  EXPECT_EQ(list_units_after_sweep().size(), 5U);
  anchor_checkpoint();
  table.is_manager_running = false;
  EXPECT_THAT(list_units_after_sweep(),
              ElementsAre(kLiveId, uncommitted_id_, successor_id_, rootless_id_));
  EXPECT_EQ(reader_->load_count, 1);
}

TEST_F(SweepTest, DeletesLateUnitOfFencedWriter) {
  store_units({kLiveId});
  anchor_checkpoint();
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(kLiveId));
  store_units({garbage_id_});
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(kLiveId));
}

TEST_F(SweepTest, LargeVolumeIsSweptAfterANewEpochAndOtherwiseRarely) {
  reader_->live_stripe_count = 500'000;
  store_units({kLiveId});
  anchor_checkpoint();
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(kLiveId));
  anchor_checkpoint(make_id(2, 7, 20));
  store_units({garbage_id_});
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(kLiveId, garbage_id_));
  EXPECT_EQ(reader_->load_count, 1);
  simulator.run_for(seconds(200));
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(kLiveId));
  EXPECT_EQ(reader_->load_count, 2);

  anchor_checkpoint(make_id(3, 1, 1));
  store_units({garbage_id_});
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(kLiveId));
}

TEST_F(SweepTest, UnreadableCheckpointIsNoEvidence) {
  reader_->error = make_error(ErrorCode::kCorruption, "the checkpoint is unreadable");
  store_units({garbage_id_});
  anchor_checkpoint();
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(garbage_id_));
  EXPECT_THAT(find_excluded({garbage_id_}), IsEmpty());
  reader_->error = {};
  EXPECT_THAT(list_units_after_sweep(), IsEmpty());
}

TEST_F(SweepTest, TombstoneDeletesEveryUnitOfItsVolume) {
  store_units({rootless_id_});
  for (std::uint64_t counter = 0; counter < 1000; ++counter) {
    store_units({make_id(1 + (counter % 4), 7, counter)});
  }
  Process manager(*this, "manager0", "manager");
  ASSERT_TRUE(simulator
                  .run_until_ready(commit_tombstone(manager.loop, manager.rpc_client,
                                                    manager.groups, kVolumeId, kRootGroupId))
                  .is_ok());
  EXPECT_THAT(find_excluded({kLiveId, rootless_id_}), ElementsAre(kLiveId));
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(rootless_id_));
}

TEST_F(SweepTest, TombstoneFlagUnderLeaseEpochIsNoEvidence) {
  store_units({kLiveId});
  root_.set_is_tombstone(true);
  commit_root();
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(kLiveId));
  EXPECT_THAT(find_excluded({kLiveId}), IsEmpty());
}

TEST_F(SweepTest, RepairIsToldOnlyOfExcludedStripes) {
  anchor_checkpoint();
  const std::vector<StripeId> ids{uncommitted_id_, garbage_id_, rootless_id_, kLiveId};
  EXPECT_THAT(find_excluded(ids), ElementsAre(garbage_id_));
  fabric.set_isolated("storage3", true);
  EXPECT_THAT(find_excluded(ids), IsEmpty());
}

TEST_F(SweepTest, UnreferencedStripeIsNamedButKept) {
  const std::vector<StripeId> ids{kLiveId, uncommitted_id_, rootless_id_};
  store_units(ids);
  EXPECT_THAT(simulator.run_until_ready(sweep_->check_references(ids)),
              UnorderedElementsAre(Pair(kLiveId, true), Pair(uncommitted_id_, false),
                                   Pair(rootless_id_, true)));
  EXPECT_EQ(list_units_after_sweep(), ids);
  reader_->error = make_error(ErrorCode::kCorruption, "the checkpoint is unreadable");
  EXPECT_THAT(simulator.run_until_ready(sweep_->check_references(ids)),
              UnorderedElementsAre(Pair(kLiveId, true), Pair(uncommitted_id_, true),
                                   Pair(rootless_id_, true)));
}

TEST_F(SweepTest, RootIsLostOnlyAfterACompleteListingLacksIt) {
  fabric.set_isolated("storage3", true);
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(simulator.run_until_ready(sweep_->check_references({rootless_id_})), IsEmpty());
  }
  fabric.set_isolated("storage3", false);
  simulator.run_for(kSweepTime);
  EXPECT_THAT(simulator.run_until_ready(sweep_->check_references({rootless_id_})),
              ElementsAre(Pair(rootless_id_, true)));
}

TEST_F(SweepTest, EveryVolumeWithoutARootInOneCheckGetsAVerdict) {
  StripeId other_id = rootless_id_;
  other_id.volume_id = VolumeId{to_integer(rootless_id_.volume_id) + 1};
  const std::vector<StripeId> ids{rootless_id_, other_id};
  simulator.run_until_ready(sweep_->check_references(ids));
  EXPECT_THAT(simulator.run_until_ready(sweep_->check_references(ids)),
              ElementsAre(Pair(rootless_id_, true), Pair(other_id, true)));
}

TEST_F(SweepTest, TimeoutIsNoEvidenceOfAReference) {
  const std::vector<StripeId> ids{kLiveId, uncommitted_id_};
  store_units(ids);
  reader_->error = make_error(ErrorCode::kTimeout, "the checkpoint's drives do not answer");
  EXPECT_THAT(simulator.run_until_ready(sweep_->check_references(ids)), IsEmpty());
}

// Its manager has no method at first.
class ConfirmedSweepTest : public SweepTest {
 protected:
  ConfirmedSweepTest() {
    rpc_server_.start(*manager_.network.listen("manager0"));
    servers[3].process->context.manager_client = &client_;
  }
  ~ConfirmedSweepTest() override {
    sweep_.reset();
    stop_server(3);
  }

  template <typename Request, typename Response>
  void add_method(const Response& response) {
    rpc_server_.register_method<Request, Response>(
        {"storage"}, [&response](const PeerIdentity&, const Message<Request>&) {
          return Future<Result<Message<Response>>>::make_ready(Message<Response>{response});
        });
  }

  Process manager_{*this, "manager0", "manager"};
  proto::GetRootGroupResponse root_group_;
  proto::ConfirmDeletionsResponse deletions_;
  RpcServer rpc_server_{manager_.loop};
  Process caller_{*this, "storage3", "storage"};
  ManagerClient client_{caller_.loop, caller_.rpc_client, {{"manager0", "manager0"}}};
};

TEST_F(ConfirmedSweepTest, RootInAnotherGroupThanTheRecordsExcludesNothing) {
  add_method<proto::GetRootGroupRequest>(root_group_);
  root_group_.set_root_group_id(to_integer(kRootGroupId) + 1);
  anchor_checkpoint();
  EXPECT_THAT(find_excluded({garbage_id_}), IsEmpty());
  store_units({garbage_id_});
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(garbage_id_));
}

TEST_F(ConfirmedSweepTest, SweepNeedsAManagerOnceForEachVolume) {
  add_method<proto::GetRootGroupRequest>(root_group_);
  root_group_.set_root_group_id(to_integer(kRootGroupId));
  fabric.set_isolated("manager0", true);
  store_units({garbage_id_});
  anchor_checkpoint();
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(garbage_id_));
  EXPECT_THAT(simulator.run_until_ready(sweep_->check_references({garbage_id_})), IsEmpty());
  fabric.set_isolated("manager0", false);
  EXPECT_THAT(list_units_after_sweep(), IsEmpty());
  fabric.set_isolated("manager0", true);
  store_units({garbage_id_});
  EXPECT_THAT(list_units_after_sweep(), IsEmpty());
}

TEST_F(ConfirmedSweepTest, TombstoneDeletesNothingUntilAManagerConfirmsIt) {
  add_method<proto::ConfirmDeletionsRequest>(deletions_);
  store_units({kLiveId});
  simulator.run_for(kSweepTime);
  ASSERT_TRUE(simulator
                  .run_until_ready(commit_tombstone(manager_.loop, manager_.rpc_client,
                                                    manager_.groups, kVolumeId, kRootGroupId))
                  .is_ok());
  EXPECT_THAT(find_excluded({kLiveId}), IsEmpty());
  EXPECT_THAT(list_units_after_sweep(), ElementsAre(kLiveId));
  proto::DeletedVolumeRange& range = *deletions_.add_ranges();
  range.set_first_volume_id(to_integer(kVolumeId));
  range.set_last_volume_id(to_integer(kVolumeId));
  EXPECT_THAT(list_units_after_sweep(), IsEmpty());
}

TEST_F(ConfirmedSweepTest, ManagerWithoutTheMethodsConfirmsNothing) {
  store_units({kLiveId, garbage_id_});
  anchor_checkpoint();
  EXPECT_THAT(list_units_after_sweep(), ::testing::SizeIs(2));
  ASSERT_TRUE(simulator
                  .run_until_ready(commit_tombstone(manager_.loop, manager_.rpc_client,
                                                    manager_.groups, kVolumeId, kRootGroupId))
                  .is_ok());
  EXPECT_THAT(list_units_after_sweep(), ::testing::SizeIs(2));
}

}  // namespace
}  // namespace twinblk::stripe::testing
