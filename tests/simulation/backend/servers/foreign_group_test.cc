// What a storage server obtains from the groups in which it has no drive (I23).

#include "backend/client/unit_requests.h"
#include "backend/root/replica_calls.h"
#include "backend/root/root_client.h"
#include "base/probe.h"
#include "proto/control.pb.h"
#include "server_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::stripe::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

class ForeignGroupTest : public ServerFixture {
 protected:
  void start_with_peer(std::size_t server_count) {
    peer_ = nullptr;
    start_cluster({.server_count = server_count});
    peer_ = cluster_->create_client("storage99", "storage");
  }

  ErrorCode read_tail_page(const StripePointer& stripe, std::uint32_t page,
                           std::uint32_t checksum) {
    proto::ReadStripeTailRequest request;
    request.set_drive_id(get_table().find_group(stripe.group_id)->members(0).drive_id());
    encode_stripe_pointer(stripe, *request.mutable_stripe());
    request.set_first_page(page);
    request.add_checksums(checksum);
    return run_operation(call_drive<proto::EmptyResponse>(peer_->rpc_client, *peer_->groups,
                                                          request, {.timeout = 5s}))
        .get_status()
        .get_code();
  }

  template <typename Request>
  Result<proto::RootSlotResponse> call_replica(const ReplicaCaller& caller,
                                               const Request& request) {
    return run_operation(caller.call_replica<proto::RootSlotResponse>(request));
  }

  std::unique_ptr<TestClient> peer_;
};

TEST_F(ForeignGroupTest, ServerReadsTheTailOfAStripeButNoBlock) {
  start_with_peer(3);
  const Extent extent = make_extent({0, 2}, 7);
  expect_completion(holder_->commit_extents({extent}), 1s);
  StripePointer stripe = decode_stripe_pointer(holder_->get_volume().get_root().last_commit());
  ASSERT_EQ(stripe.page_count, 3U);
  EXPECT_EQ(read_tail_page(stripe, 2, stripe.last_page_checksum), ErrorCode::kOk);
  const std::uint32_t checksum = extent.data.checksums[1];
  EXPECT_EQ(read_tail_page(stripe, 1, checksum), ErrorCode::kPermissionDenied);
  stripe.page_count = 2;
  stripe.last_page_checksum = checksum;
  EXPECT_EQ(read_tail_page(stripe, 1, checksum), ErrorCode::kPermissionDenied);
}

TEST_F(ForeignGroupTest, SweepReadsACheckpointThroughAMemberWhileOneIsPaused) {
  start_with_peer(12);
  write_blocks({0, 4}, 7);
  const auto store = host_->stripes.open_store(record_.id, record_.epoch);
  std::vector<StripeId> orphan_ids;
  for (std::uint64_t counter = 0; counter < 40; ++counter) {
    orphan_ids.push_back({record_.id, record_.epoch, WriterId{3}, counter});
    ASSERT_TRUE(
        run_operation(store->write_stripe(orphan_ids.back(), {make_extent({0, 1}, 8).data}, {}))
            .is_ok());
  }
  ASSERT_TRUE(take_new_lease().is_ok());
  write_blocks({0, 1}, 9);
  expect_completion(holder_->get_volume().collect_before_release(), 20s);
  const GroupId group_id{holder_->get_volume().get_root().anchored_checkpoint().group_id()};
  TestServer& paused = cluster_->get_server_of_drive(
      DriveId{get_table().find_group(group_id)->members(0).drive_id()});
  paused.process->loop.pause();
  const std::uint64_t read_count = get_probe_counter("stripe_sweep.tail_read_through_member");
  get_simulator().run_for(30s);
  for (std::size_t index = 0; index < 12; ++index) {
    for (const StripeId& id : orphan_ids) {
      EXPECT_TRUE(&get_server(index) == &paused || !get_drive(index).find_unit(id)) << index;
    }
  }
  EXPECT_GT(get_probe_counter("stripe_sweep.tail_read_through_member"), read_count);
  EXPECT_THAT(read_on_new_host({0, 2}), ElementsAre(9, 7));
}

TEST_F(ForeignGroupTest, ServerReadsNoWrappedKeyAndSetsNoFence) {
  start_with_peer(3);
  const proto::StripeGroup& group = *get_table().find_group(record_.root_group_id);
  proto::Root root;
  root.add_keys()->set_wrapped_bytes("wrapped key");
  const VolumeId volume_id{to_integer(record_.id) + 1};
  const auto root_register = create_root_register(host_->loop, host_->rpc_client, *host_->groups,
                                                  volume_id, record_.root_group_id);
  ASSERT_TRUE(run_operation(root_register->create_root(root)).is_ok());
  const ReplicaCaller caller{peer_->loop, peer_->rpc_client, *peer_->groups};
  const ReplicaCaller sweep{peer_->loop, peer_->rpc_client, *peer_->groups, /*omits_keys=*/true};
  for (const proto::RootReplicaAddress& replica :
       list_replicas(group, {proto::GroupMember::IN_SYNC})) {
    EXPECT_EQ(run_operation(caller.list_slots(replica, 0)).get_status().get_code(),
              ErrorCode::kPermissionDenied);
    const Result<proto::ListRootsResponse> page = run_operation(sweep.list_slots(replica, 0));
    EXPECT_EQ(page->slots_size(), 2);
    EXPECT_THAT(page->SerializeAsString(), Not(HasSubstr("wrapped key")));
    proto::ReadRootRequest read;
    read.set_volume_id(to_integer(volume_id));
    proto::UpdateRootRequest fence;
    fence.set_volume_id(to_integer(record_.id));
    fence.set_lease_epoch(1000);
    fence.set_writer_id(1);
    for (const std::uint64_t relay_id : {std::uint64_t{0}, replica.drive_id()}) {
      *fence.mutable_replica() = replica;
      fence.mutable_replica()->set_relay_drive_id(relay_id);
      *read.mutable_replica() = fence.replica();
      EXPECT_EQ(call_replica(caller, fence).get_status().get_code(), ErrorCode::kPermissionDenied);
      EXPECT_EQ(call_replica(caller, read).get_status().get_code(), ErrorCode::kPermissionDenied);
      EXPECT_THAT(call_replica(sweep, read)->slot().root(), Not(HasSubstr("wrapped key")));
    }
  }
  // The error alone does not show that the fence had no effect.
  write_blocks({0, 1}, 7);
}

// The sweep needs the rest of the roots of all groups.
TEST_F(ForeignGroupTest, ServerReadsNoRoot) {
  start_with_peer(3);
  const ReplicaCaller sweep{peer_->loop, peer_->rpc_client, *peer_->groups, /*omits_keys=*/true};
  const ReplicaCaller caller{peer_->loop, peer_->rpc_client, *peer_->groups};
  int root_count = 0;
  for (const proto::RootReplicaAddress& replica : list_replicas(
           *get_table().find_group(record_.root_group_id), {proto::GroupMember::IN_SYNC})) {
    for (const ReplicaCaller* lister : {&sweep, &caller}) {
      const Result<proto::ListRootsResponse> page = run_operation(lister->list_slots(replica, 0));
      root_count += page.is_ok() ? page->slots_size() : 0;
    }
  }
  // The limit is one for each replica, so it fails if a listing with keys succeeds too.
  expect_at_most("listed_root_count", root_count, 0, ExpectedFailure{.regression_limit = 3});
}

// Nothing authenticates a root. Only a tombstone needs a manager's confirmation.
TEST_F(ForeignGroupTest, MemberReplacesNoRoot) {
  start_with_peer(12);
  const proto::StripeGroup& group = *get_table().find_group(record_.root_group_id);
  const DriveId own_id{group.members(0).drive_id()};
  const auto member =
      cluster_->create_client(get_table().find_drive(own_id)->node_name(), "storage");
  const ReplicaCaller caller{member->loop, member->rpc_client, *member->groups};
  proto::UpdateRootRequest update;
  update.set_volume_id(to_integer(record_.id));
  update.set_lease_epoch(1000);
  update.set_writer_id(1);
  update.set_commit_number(1);
  update.set_root("another root");
  int replica_count = 0;
  for (const GroupId group_id : get_table().list_root_groups()) {
    const proto::StripeGroup& target = *get_table().find_group(group_id);
    const bool is_own =
        std::ranges::count(target.members(), to_integer(own_id), &proto::GroupMember::drive_id) > 0;
    for (const proto::RootReplicaAddress& replica :
         list_replicas(target, {proto::GroupMember::IN_SYNC})) {
      if (DriveId{replica.drive_id()} != own_id && (!is_own || group_id == record_.root_group_id)) {
        *update.mutable_replica() = replica;
        replica_count += call_replica(caller, update).is_ok() ? 1 : 0;
      }
    }
  }
  expect_at_most("replaced_replica_count", replica_count, 0,
                 ExpectedFailure{.regression_limit = 2});
}

TEST_F(ForeignGroupTest, ServerTakesAnotherServersTableOnlyWithoutAManager) {
  start_with_peer(3);
  const DriveId drive_id = get_table().get_drives().begin()->first;
  proto::GroupTableUpdate forged;
  *forged.mutable_header() = get_table().get_header();
  forged.mutable_header()->set_version(get_table().get_version() + 1000);
  const std::string name = get_table().find_drive(drive_id)->node_name();
  cluster_->stop_server(cluster_->get_server_of_drive(drive_id), CrashMode::kProcessKill);
  const auto source = cluster_->create_client(name, "storage");
  RpcServer server(source->loop);
  server.register_method<proto::GetGroupTableRequest, proto::GroupTableUpdate>(
      {"storage"}, [&forged](const PeerIdentity&, const auto&) {
        using Response = Message<proto::GroupTableUpdate>;
        return Future<Result<Response>>::make_ready(Response{forged});
      });
  server.start(*source->network.listen(name));
  peer_->groups->prefer_managers();
  EXPECT_TRUE(run_operation(peer_->groups->read_groups_from(drive_id)).is_ok());
  EXPECT_LT(peer_->groups->get_table().get_version(), forged.header().version());
  for (TestManager& manager : cluster_->get_managers()) {
    manager.process = nullptr;
  }
  EXPECT_TRUE(run_operation(peer_->groups->read_groups_from(drive_id)).is_ok());
  EXPECT_EQ(peer_->groups->get_table().get_version(), forged.header().version());
}

}  // namespace
}  // namespace twinblk::stripe::testing
