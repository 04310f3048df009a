// The lease that the transaction of an attach grants.

#include <gmock/gmock.h>

#include "base/probe.h"
#include "proto/lease_grant.pb.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class LeaseGrantTest : public ScriptedFixture {
 protected:
  static std::uint64_t count_used_grants() { return get_probe_counter("host.granted_lease_used"); }

  template <typename Response, typename Request>
  Future<Result<Message<Response>>> call_owner(const Request& request, BufferList payload = {}) {
    return observer->rpc_client.call<Response>({owner->name, owner->name + ":7000"}, request,
                                               {.timeout = 10s}, std::move(payload));
  }

  proto::PrepareAttachResponse prepare_attach() {
    proto::PrepareAttachRequest request;
    request.set_volume_id(read_record().id());
    return run_operation(call_owner<proto::PrepareAttachResponse>(request))->body;
  }
};

// I6 and I11.
TEST_F(LeaseGrantTest, GrantedLeaseServesOnlyOnceThePreviousOwnerIsFenced) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  SimulatedNode& new_owner = find_spare_host();
  cluster->get_fabric().set_isolated(owner->name, true);
  const std::uint64_t grant_count = count_used_grants();
  Future<Status> attach = attach_volume(new_owner);
  ASSERT_TRUE(simulator->run_until([&] { return read_record().attachment().host() != "host0"; }));
  EXPECT_EQ(read_record().lease().host(), new_owner.name);
  const std::uint64_t lease_epoch = read_record().lease().epoch();
  ASSERT_OK(run_operation(std::move(attach)));
  EXPECT_EQ(read_record().lease().epoch(), lease_epoch);
  EXPECT_EQ(count_used_grants(), grant_count + 1);
  EXPECT_FALSE(run_operation(get_guest(*owner).read_block(0), 5s).is_ok());
  EXPECT_EQ(read_block(new_owner, 0), 1);
}

TEST_F(LeaseGrantTest, HostThatMissesTheGrantAcquiresAnotherLease) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  SimulatedNode& new_owner = find_spare_host();
  Future<Status> attach = attach_volume(new_owner);
  ASSERT_TRUE(simulator->run_until([&] { return read_record().lease().host() == new_owner.name; }));
  const std::uint64_t granted_epoch = read_record().lease().epoch();
  cluster->crash_node(new_owner, CrashMode::kProcessKill);
  cluster->start_node(new_owner);
  ASSERT_OK(run_operation(std::move(attach)));
  EXPECT_GT(read_record().lease().epoch(), granted_epoch);
  EXPECT_EQ(read_block(new_owner, 0), 1);
}

// I24, and B1: a second session of one epoch would repeat its stripe ids.
TEST_F(LeaseGrantTest, LateGrantStartsNoSessionAfterTheShardForgotTheVolume) {
  start_cluster();
  proto::AdoptLeaseRequest late_request;
  late_request.set_nonce(prepare_attach().nonce());
  proto::VolumeRecord& granted = *late_request.mutable_view()->mutable_volume() = read_record();
  granted.clear_fragments();
  granted.set_epoch(granted.lease().epoch());
  ASSERT_OK(run_operation(detach_volume()));
  ASSERT_TRUE(simulator->run_until([this] { return read_record().lease().host().empty(); }, 5s));
  simulator->run_for(2s);

  proto::PrepareAttachRequest other_volume;
  other_volume.set_volume_id(granted.id() + 1);
  const auto current = run_operation(call_owner<proto::PrepareAttachResponse>(other_volume));
  const std::uint64_t grant_count = count_used_grants();
  const auto adoption = run_operation(call_owner<proto::AdoptVolumeResponse>(
      late_request, encode_payload(current->body.position())));
  EXPECT_EQ(adoption.get_status().get_code(), ErrorCode::kFenced);
  EXPECT_EQ(count_used_grants(), grant_count);
  EXPECT_EQ(guests[owner->name], nullptr);
}

}  // namespace
}  // namespace twinblk
