// What a storage server obtains from the groups in which it has no drive (I23).

#include "backend/client/unit_requests.h"
#include "backend/root/replica_calls.h"
#include "base/probe.h"
#include "proto/control.pb.h"
#include "server_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::stripe::testing {
namespace {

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

// The sweep lists the roots of all groups. Nothing authenticates a root or a tombstone.
TEST_F(ForeignGroupTest, ServerReadsNoRoot) {
  start_with_peer(3);
  const ReplicaCaller caller{peer_->loop, peer_->rpc_client, *peer_->groups};
  int root_count = 0;
  for (const proto::RootReplicaAddress& replica : list_replicas(
           *get_table().find_group(record_.root_group_id), {proto::GroupMember::IN_SYNC})) {
    const Result<proto::ListRootsResponse> page = run_operation(caller.list_slots(replica, 0));
    root_count += page.is_ok() ? page->slots_size() : 0;
    proto::UpdateRootRequest fence;
    fence.set_volume_id(to_integer(record_.id));
    fence.set_lease_epoch(1000);
    fence.set_writer_id(1);
    for (const std::uint64_t relay_id : {std::uint64_t{0}, replica.drive_id()}) {
      *fence.mutable_replica() = replica;
      fence.mutable_replica()->set_relay_drive_id(relay_id);
      EXPECT_EQ(run_operation(caller.call_replica<proto::RootSlotResponse>(fence))
                    .get_status()
                    .get_code(),
                ErrorCode::kPermissionDenied);
    }
  }
  expect_at_most("listed_root_count", root_count, 0, ExpectedFailure{.regression_limit = 3});
}

}  // namespace
}  // namespace twinblk::stripe::testing
