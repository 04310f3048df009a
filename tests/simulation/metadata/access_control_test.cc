// I23: a node with a valid certificate reaches only the data that is assigned to it.

#include "rpc/access_control.h"

#include <gmock/gmock.h>

#include "base/probe.h"
#include "host/mirror/test_link.h"
#include "proto/control.pb.h"
#include "proto/mirror.pb.h"
#include "proto/stripe_root_service.pb.h"
#include "proto/stripe_unit.pb.h"
#include "rpc/rpc_client.h"
#include "support/cluster/scenario_fixture.h"
#include "support/cluster/simulated_migration.h"

namespace twinblk {
namespace {

using testing::HasSubstr;

// Sends requests with the certificate of any node.
class TestPeer {
 public:
  TestPeer(SimulatedCluster& cluster, const PeerIdentity& identity)
      : network(cluster.get_fabric(), cluster.get_operator_loop(), identity),
        client(cluster.get_operator_loop(), network),
        simulator_(cluster.get_simulator()) {}

  template <typename Response, typename Request>
  Result<Response> call_node(const std::string& name, const Request& request) {
    const auto response = simulator_.run_until_ready(
        client.call<Response>({name, name + ":7000"}, request, {.timeout = 2s}));
    RETURN_IF_ERROR(response);
    return response->body;
  }

  Status fetch_capability(std::uint64_t object_id) {
    proto::GetCapabilityRequest request;
    request.set_object_id(object_id);
    const auto capability = call_node<proto::SignedCapability>("manager0", request);
    RETURN_IF_ERROR(capability);
    client.get_capabilities().store_capability(*capability);
    return {};
  }

  SimulatedNetwork network;
  RpcClient client;

 private:
  Simulator& simulator_;
};

class AccessControlTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    start_scenario();
    volume_id = show_volume().id();
  }

  template <typename Request>
  Status send_request(TestPeer& peer, const std::string& node_name, Request request = {}) {
    request.set_volume_id(volume_id);
    return peer.call_node<proto::EmptyResponse>(node_name, request).get_status();
  }

  static bool is_denied(const Status& status) {
    return status.get_message().find("has no capability") != std::string_view::npos;
  }

  // Returns the number of storage nodes that accept the peer's reads of the volume.
  int count_accepting_storage_nodes(TestPeer& peer) {
    const proto::ReadUnitRequest request;
    return static_cast<int>(std::ranges::count_if(
        cluster->list_nodes(NodeType::kStorage),
        [&](const auto* node) { return !is_denied(send_request(peer, node->name, request)); }));
  }

  void expect_all_requests_denied(TestPeer& peer) {
    proto::InspectCopyRequest fence;
    fence.set_lease_epoch(1000);
    proto::TrimLogRequest trim;
    trim.set_lease_epoch(1000);
    trim.set_sequence(100'000);
    for (const std::string& host : {owner->name, mirror->name}) {
      EXPECT_PRED1(is_denied, send_request(peer, host, fence));
      EXPECT_PRED1(is_denied, send_request(peer, host, trim));
      EXPECT_PRED1(is_denied, send_request<proto::RepairRecordRequest>(peer, host));
      EXPECT_PRED1(is_denied, send_request<proto::StageDataRequest>(peer, host));
      const AppendRequest append{{VolumeId{volume_id}}, {{0, 1}, true}};
      EXPECT_PRED1(is_denied, send_append_frame(cluster->get_simulator(), peer.client,
                                                {host, host + ":7000"}, encode_append(append, {})));
      EXPECT_PRED1(is_denied, send_request<proto::RenewLeaseRequest>(peer, host));
      EXPECT_PRED1(is_denied, send_request<proto::ListRecordsRequest>(peer, host));
      EXPECT_PRED1(is_denied, send_request<proto::ReadRecordRequest>(peer, host));
    }
    for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      EXPECT_PRED1(is_denied, send_request<proto::WriteUnitRequest>(peer, node->name));
      EXPECT_PRED1(is_denied, send_request<proto::VerifyUnitRequest>(peer, node->name));
      EXPECT_PRED1(is_denied, send_request<proto::DeleteUnitsRequest>(peer, node->name));
      EXPECT_PRED1(is_denied, send_request<proto::ListVolumeUnitsRequest>(peer, node->name));
      EXPECT_PRED1(is_denied, send_request<proto::UpdateRootRequest>(peer, node->name));
      EXPECT_PRED1(is_denied, send_request<proto::ReadRootRequest>(peer, node->name));
    }
    EXPECT_EQ(count_accepting_storage_nodes(peer), 0);
  }

  proto::Capability make_capability(const std::string& host) const {
    proto::Capability capability;
    capability.set_object_id(volume_id);
    capability.set_host(host);
    capability.set_version(1000);
    return capability;
  }

  std::uint64_t volume_id = 0;
};

TEST_F(AccessControlTest, UnrelatedHostIsDeniedByManagersHostsAndStorageNodes) {
  TestPeer peer(*cluster, {find_spare_host().name, "host"});
  EXPECT_EQ(peer.fetch_capability(volume_id).get_code(), ErrorCode::kPermissionDenied);
  expect_all_requests_denied(peer);
  proto::UpdateLeaseRequest acquisition;
  acquisition.mutable_acquire()->set_expected_epoch(show_volume().epoch());
  for (const std::string& claimed_name : {find_spare_host().name, owner->name}) {
    acquisition.mutable_caller()->set_host(claimed_name);
    EXPECT_EQ(send_request(peer, "manager0", acquisition).get_code(), ErrorCode::kPermissionDenied);
  }
  EXPECT_EQ(send_request<proto::DestageVolumeRequest>(peer, owner->name).get_code(),
            ErrorCode::kPermissionDenied);
  expect_latencies_below(300ms, 300ms);
}

TEST_F(AccessControlTest, CapabilityIsUselessUnlessAManagerSignedItForThePresenter) {
  TestPeer peer(*cluster, {find_spare_host().name, "host"});
  TestPeer manager(*cluster, {"manager0", "manager"});
  const proto::Capability own = make_capability(find_spare_host().name);
  proto::SignedCapability altered = *sign_capability(manager.network, make_capability("host9"));
  const proto::SignedCapability of_other_host = altered;
  altered.set_capability(own.SerializeAsString());
  for (const auto& capability : {*sign_capability(peer.network, own), of_other_host, altered}) {
    peer.client.get_capabilities().store_capability(capability);
    expect_all_requests_denied(peer);
  }
  expect_latencies_below(300ms, 300ms);
}

TEST_F(AccessControlTest, PreviousOwnerLosesAccessWhenTheVolumeMoves) {
  TestPeer peer(*cluster, {owner->name, "host"});
  ASSERT_OK(peer.fetch_capability(volume_id));
  EXPECT_EQ(count_accepting_storage_nodes(peer), 4);
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment(mirror->name, 10s)));
  simulator->run_for(5s);
  EXPECT_EQ(count_accepting_storage_nodes(peer), 0);
  EXPECT_EQ(peer.fetch_capability(volume_id).get_code(), ErrorCode::kPermissionDenied);
}

TEST_F(AccessControlTest, LateWriteOfThePreviousOwnerIsCountedAsFenced) {
  TestPeer peer(*cluster, {owner->name, "host"});
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment(mirror->name, 10s)));
  simulator->run_for(5s);
  const std::uint64_t initial_count = get_probe_counter("rpc.request_fenced");
  proto::WriteUnitRequest write;
  write.set_lease_epoch(1);
  EXPECT_EQ(send_request(peer, "storage0", write).get_code(), ErrorCode::kFenced);
  EXPECT_GT(get_probe_counter("rpc.request_fenced"), initial_count);
}

TEST_F(AccessControlTest, DestinationOfAnAbortedMigrationHasNoAccess) {
  TestPeer peer(*cluster, {find_spare_host().name, "host"});
  SimulatedMigration migration(*volume, find_spare_host().name);
  ASSERT_OK(scenario->run_step("prepare", migration.prepare_destination(10s)));
  std::ignore = peer.fetch_capability(volume_id);
  ASSERT_OK(scenario->run_step("abort", migration.settle_migration(10s)));
  EXPECT_EQ(count_accepting_storage_nodes(peer), 0);
  EXPECT_PRED1(is_denied, send_request<proto::ReadRecordRequest>(peer, mirror->name));
}

TEST_F(AccessControlTest, VolumeIdZeroNeedsACapabilityThatNoManagerIssues) {
  TestPeer peer(*cluster, {find_spare_host().name, "host"});
  volume_id = 0;
  EXPECT_EQ(peer.fetch_capability(volume_id).get_code(), ErrorCode::kPermissionDenied);
  expect_all_requests_denied(peer);
}

TEST_F(AccessControlTest, HolderCannotUseTheEpochOfALaterLease) {
  TestPeer peer(*cluster, {owner->name, "host"});
  ASSERT_OK(peer.fetch_capability(volume_id));
  const std::uint64_t later_epoch = show_volume().epoch() + 1;
  proto::WriteUnitRequest write;
  write.set_lease_epoch(later_epoch);
  EXPECT_PRED1(is_denied, send_request(peer, "storage0", write));
  const auto expect_denial = [&](auto request) {
    request.set_lease_epoch(later_epoch);
    EXPECT_PRED1(is_denied, send_request(peer, mirror->name, request)) << request.GetTypeName();
  };
  expect_denial(proto::TrimLogRequest());
  expect_denial(proto::RepairRecordRequest());
  expect_denial(proto::InspectCopyRequest());
}

TEST_F(AccessControlTest, FormerHolderOfADetachedVolumeLosesAccessAcrossRestarts) {
  TestPeer peer(*cluster, {owner->name, "host"});
  ASSERT_OK(peer.fetch_capability(volume_id));
  ASSERT_OK(scenario->run_step("detach", volume->change_attachment("", 10s)));
  simulator->run_for(10s);
  EXPECT_EQ(count_accepting_storage_nodes(peer), 0);
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
    cluster->start_node(*node);
  }
  simulator->run_for(500ms);
  EXPECT_EQ(count_accepting_storage_nodes(peer), 0);
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment(owner->name, 10s)));
}

TEST_F(AccessControlTest, FormerHolderCannotReadTheLogOfTheHostThatFencedIt) {
  TestPeer peer(*cluster, {owner->name, "host"});
  ASSERT_OK(peer.fetch_capability(volume_id));
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment(mirror->name, 10s)));
  EXPECT_PRED1(is_denied, send_request<proto::ReadRecordRequest>(peer, mirror->name));
}

TEST_F(AccessControlTest, StorageNodeReadsAndChangesOnlyItsOwnGroupsAndReadsNoWriteLog) {
  ASSERT_OK(scenario->wait_for_requests(*volume));
  simulator->run_for(3s);
  TestPeer peer(*cluster, {"storage9", "storage"});
  TestPeer manager(*cluster, {"manager0", "manager"});
  const auto drives = simulator->run_until_ready(
      cluster->call_manager(&Manager::list_drives, admin::v1::ListDrivesRequest(), 5s));
  int unit_count = 0;
  for (const admin::v1::Drive& drive : drives->drives()) {
    const std::string& name = drive.node_name();
    proto::ListVolumeUnitsRequest listing;
    listing.set_volume_id(volume_id);
    listing.set_drive_id(std::stoull(drive.id(), nullptr, 16));
    const auto expect_denial = [&](auto request) {
      request.set_drive_id(listing.drive_id());
      const Status status = get_status(peer.call_node<proto::EmptyResponse>(name, request));
      EXPECT_EQ(status.get_code(), ErrorCode::kPermissionDenied)
          << request.GetTypeName() << ": " << status.get_message();
    };
    expect_denial(listing);
    expect_denial(proto::DeleteUnitsRequest());
    const proto::UnitListing units = *manager.call_node<proto::UnitListing>(name, listing);
    for (const proto::UnitEntry& unit : units.units()) {
      ++unit_count;
      proto::ListGroupUnitsRequest group_listing;
      group_listing.set_group_id(unit.group_id());
      expect_denial(group_listing);
      proto::VerifyUnitRequest verification;
      verification.set_volume_id(volume_id);
      *verification.mutable_stripe_id() = unit.stripe_id();
      verification.set_unit_index(unit.unit_index());
      expect_denial(verification);
      proto::ReadUnitRequest read;
      read.set_volume_id(volume_id);
      *read.mutable_stripe_id() = unit.stripe_id();
      read.set_unit_index(unit.unit_index());
      read.add_first_pages(0);
      read.add_page_counts(1);
      expect_denial(read);
    }
    EXPECT_EQ(send_request<proto::UpdateRootRequest>(peer, name).get_code(),
              ErrorCode::kPermissionDenied);
  }
  EXPECT_GT(unit_count, 0);
  EXPECT_EQ(send_request<proto::ReadRecordRequest>(peer, owner->name).get_code(),
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(peer.fetch_capability(volume_id).get_code(), ErrorCode::kPermissionDenied);
}

TEST_F(AccessControlTest, RestartedStorageNodeAcceptsACapabilityWhileAllManagersAreDown) {
  TestPeer peer(*cluster, {owner->name, "host"});
  ASSERT_OK(peer.fetch_capability(volume_id));
  for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->crash_node(*manager, CrashMode::kProcessKill);
  }
  // Every connection is replaced, so each capability is presented again.
  cluster->get_fabric().reset_connections("storage1");
  simulator->run_for(60s);
  expect_latencies_below(300ms, 2s);
  SimulatedNode& storage = cluster->get_node("storage0");
  cluster->crash_node(storage, CrashMode::kProcessKill);
  cluster->start_node(storage);
  simulator->run_for(1s);
  EXPECT_EQ(count_accepting_storage_nodes(peer), 4);
}

TEST_F(AccessControlTest, ReadOnlyCapabilityAllowsOnlyBackendReads) {
  volume_id += 1000;
  TestPeer peer(*cluster, {owner->name, "host"});
  TestPeer manager(*cluster, {"manager0", "manager"});
  proto::Capability capability = make_capability(owner->name);
  capability.set_is_read_only(true);
  peer.client.get_capabilities().store_capability(*sign_capability(manager.network, capability));
  EXPECT_EQ(count_accepting_storage_nodes(peer), 4);
  EXPECT_THAT(std::string(send_request<proto::WriteUnitRequest>(peer, "storage0").get_message()),
              HasSubstr("has no capability to use"));
}

}  // namespace
}  // namespace twinblk
