#include "backend/node/unit_service.h"

#include "backend/client/test_cluster.h"
#include "backend/node/store/device_store_fixture.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;
using enum ErrorCode;

// One server, whose drive has unit index 2 of a group that also lists a drive of node "member".
class UnitServiceTest : public ::testing::Test, protected StoreFixture {
 protected:
  static constexpr GroupId kGroupId{5};

  struct Peer {
    Peer(UnitServiceTest& test, const std::string& name, const std::string& role)
        : network(test.fabric, test.loop, {.name = name, .role = role}),
          client(test.loop, network) {}

    SimulatedNetwork network;
    RpcClient client;
  };

  UnitServiceTest() {
    CHECK(restart_store().is_ok());
    drive_id = store->get_drive_id();
    drives.try_emplace(drive_id, std::move(store));
    groups.drives[DriveId{9}].set_node_name("member");
    group.set_id(to_integer(kGroupId));
    group.set_version(10);
    group.set_kind(proto::StripeGroup::UNITS);
    group.set_data_count(1);
    group.add_members()->set_drive_id(9);
    proto::GroupMember& own = *group.add_members();
    own.set_drive_id(to_integer(drive_id));
    own.set_unit_index(2);
    own.set_state(proto::GroupMember::IN_SYNC);
    service.start_serving();
    rpc_server.start(*server.network.listen("server:1"));
  }

  DeviceStore& get_store() { return drives.at(drive_id).get_store(); }
  template <typename Request>
  Request make_request(std::uint64_t counter) const {
    Request request;
    request.set_volume_id(to_integer(make_id(counter).volume_id));
    request.set_drive_id(to_integer(drive_id));
    request.set_unit_index(2);
    encode_stripe_id(make_id(counter), *request.mutable_stripe_id());
    return request;
  }
  proto::WriteUnitRequest make_write(std::uint64_t counter) const {
    auto request = make_request<proto::WriteUnitRequest>(counter);
    request.set_lease_epoch(1);
    request.set_group_id(to_integer(kGroupId));
    request.set_group_version(10);
    request.set_stripe_page_count(4);
    const BlockChecksums checksums = make_pages(counter, 4).checksums;
    request.mutable_checksums()->Add(checksums.begin(), checksums.end());
    return request;
  }
  template <typename Response = proto::EmptyResponse, typename Request>
  Future<Result<Message<Response>>> call(Peer& peer, const Request& request, BufferList data = {}) {
    return peer.client.call<Response>({"server", "server:1"}, request, {.timeout = 10s}, data);
  }
  Future<Result<Message<proto::WriteUnitResponse>>> send_write(
      Peer& peer, const proto::WriteUnitRequest& request) {
    return call<proto::WriteUnitResponse>(peer, request,
                                          {make_pages(request.stripe_id().counter(), 4).bytes});
  }
  Future<Result<Message<proto::UnitListing>>> list_group(Peer& peer, std::uint64_t version) {
    proto::ListGroupUnitsRequest request;
    request.set_drive_id(to_integer(drive_id));
    request.set_group_id(to_integer(kGroupId));
    request.set_group_version(version);
    return call<proto::UnitListing>(peer, request);
  }
  template <typename T>
  ErrorCode get_code(Future<T> future) {
    return wait_for(std::move(future)).get_status().get_code();
  }

  SimulatedFabric fabric{simulator};
  Peer server{*this, "server", "storage"};
  Peer host{*this, "host", "host"};
  Peer member{*this, "member", "storage"};
  Peer stranger{*this, "stranger", "storage"};
  testing::ManualDirectory groups;
  proto::StripeGroup& group = groups.groups[kGroupId];
  DriveId drive_id{};
  ServedDrives drives;
  RpcServer rpc_server{loop};
  ServerContext context{loop, server.client, rpc_server, groups};
  UnitService service{context, drives};
};

TEST_F(UnitServiceTest, ListingWaitsForOlderWritesAndLaterOnesAreRefused) {
  ASSERT_EQ(get_code(send_write(host, make_write(1))), kOk);
  EXPECT_EQ(get_store().get_group_version(kGroupId), 10);
  device.get_options().min_latency = device.get_options().max_latency = 500ms;
  auto slow_write = send_write(host, make_write(2));
  simulator.run_for(10ms);
  device.get_options() = {};
  group.set_version(11);
  EXPECT_EQ(wait_for(list_group(member, 11))->body.units_size(), 2);
  EXPECT_EQ(get_store().get_group_version(kGroupId), 11);
  EXPECT_EQ(get_code(std::move(slow_write)), kOk);
  EXPECT_EQ(get_code(send_write(host, make_write(3))), kConflict);
  group.set_version(10);  // The persisted version suffices.
  EXPECT_EQ(get_code(send_write(host, make_write(3))), kConflict);
  EXPECT_EQ(get_code(list_group(member, 12)), kUnavailable);
}

TEST_F(UnitServiceTest, WriterWithNewerVersionNeedsNoManager) {
  proto::WriteUnitRequest request = make_write(1);
  request.set_group_version(11);
  EXPECT_EQ(get_code(send_write(host, request)), kOk);
}

TEST_F(UnitServiceTest, WriteMustMatchItsVolumeEpochIndexAndRole) {
  const auto write_changed = [this](Peer& peer, auto change) {
    proto::WriteUnitRequest request = make_write(1);
    change(request);
    return get_code(send_write(peer, request));
  };
  const auto use_repair_class = [](auto& request) { request.set_space_class(2); };
  EXPECT_EQ(write_changed(host, [](auto& request) { request.set_volume_id(7); }),
            kPermissionDenied);
  EXPECT_EQ(write_changed(host, [](auto& request) { request.set_lease_epoch(0); }),
            kPermissionDenied);
  EXPECT_EQ(write_changed(host, [](auto& request) { request.set_unit_index(1); }),
            kInvalidArgument);
  EXPECT_EQ(write_changed(host, use_repair_class), kPermissionDenied);
  EXPECT_EQ(write_changed(stranger, use_repair_class), kPermissionDenied);
  EXPECT_EQ(get_store().get_index().get_unit_count(), 0);
  EXPECT_EQ(write_changed(member, use_repair_class), kOk);
  EXPECT_EQ(get_code(list_group(stranger, 10)), kPermissionDenied);
  EXPECT_EQ(get_code(list_group(host, 10)), kPermissionDenied);
  EXPECT_EQ(get_code(call(stranger, make_request<proto::VerifyUnitRequest>(1))), kPermissionDenied);
}

TEST_F(UnitServiceTest, OnlyTheVolumesOwnHolderListsAndDeletesItsUnits) {
  for (std::uint64_t counter = 0; counter < 6; ++counter) {
    ASSERT_EQ(get_code(send_write(host, make_write(counter))), kOk);
  }
  proto::ListVolumeUnitsRequest listing;
  listing.set_volume_id(2);
  listing.set_drive_id(to_integer(drive_id));
  EXPECT_EQ(wait_for(call<proto::UnitListing>(host, listing))->body.units_size(), 2);
  proto::DeleteUnitsRequest deletion;
  deletion.set_drive_id(to_integer(drive_id));
  encode_stripe_id(make_id(1), *deletion.add_stripe_ids());
  EXPECT_EQ(get_code(call(host, deletion)), kPermissionDenied);
  deletion.set_volume_id(2);
  EXPECT_EQ(get_code(call(host, deletion)), kFenced);
  deletion.set_lease_epoch(1);
  EXPECT_EQ(get_code(call(member, deletion)), kPermissionDenied);
  EXPECT_EQ(get_code(call(host, deletion)), kOk);
  EXPECT_TRUE(get_store().was_recently_deleted(make_id(1)));
  EXPECT_EQ(get_store().get_index().get_unit_count(), 5);
}

TEST_F(UnitServiceTest, BadSectorIsCorruptionAndUnreadableDriveIsAnIoError) {
  ASSERT_EQ(get_code(send_write(host, make_write(1))), kOk);
  auto read = make_request<proto::ReadUnitRequest>(1);
  read.add_first_pages(3);
  read.add_page_counts(1);
  const auto response = wait_for(call<proto::ReadUnitResponse>(host, read));
  EXPECT_EQ(compute_block_checksum(response->payload.at(0).get_bytes()),
            make_pages(1, 4).checksums[3]);
  device.make_block_unreadable(
      get_store().get_index().find_unit(make_id(1)).value_or(StoredUnit()).extents.at(0).first + 3);
  EXPECT_EQ(get_code(call(host, read)), kCorruption);
  EXPECT_EQ(get_store().get_group_summaries().at(kGroupId).damaged_unit_count, 1);
  device.get_options().read_error_probability = 1;
  EXPECT_EQ(get_code(call(host, read)), kIoError);
  EXPECT_FALSE(get_store().get_failure().is_ok());
}

TEST_F(UnitServiceTest, NearbyRunsShareAnOperationAndTheGapIsNotSent) {
  ASSERT_EQ(get_code(send_write(host, make_write(1))), kOk);
  const BlockChecksums stored = make_pages(1, 4).checksums;
  auto read = make_request<proto::ReadUnitRequest>(1);
  for (const std::uint32_t page : {0U, 3U, 1U}) {
    read.add_first_pages(page);
    read.add_page_counts(1);
  }
  for (const auto& [gap_count, expected_count] : {std::pair(1U, 3U), std::pair(2U, 2U)}) {
    read.set_max_gap_page_count(gap_count);
    const std::uint64_t initial_count = device.get_counters().read_count;
    const auto response = wait_for(call<proto::ReadUnitResponse>(host, read));
    EXPECT_EQ(BlockData::from_bytes(response->payload.at(0)).checksums,
              BlockChecksums({stored[0], stored[3], stored[1]}));
    EXPECT_EQ(device.get_counters().read_count - initial_count, expected_count);
  }
}

TEST_F(UnitServiceTest, GapsCountTowardsTheLimitOfARead) {
  ASSERT_EQ(get_code(send_write(host, make_write(1))), kOk);
  auto read = make_request<proto::ReadUnitRequest>(1);
  for (std::uint32_t index = 0; index < 2 * kMaxStripePageCount; ++index) {
    read.add_first_pages(index % 2 * 3);
    read.add_page_counts(1);
  }
  EXPECT_EQ(get_code(call(host, read)), kOk);
  read.set_max_gap_page_count(UINT32_MAX);
  EXPECT_EQ(get_code(call(host, read)), kInvalidArgument);
}

TEST_F(UnitServiceTest, GroupIsForgottenOnlyWithoutMembershipAndUnits) {
  ASSERT_EQ(get_code(send_write(host, make_write(1))), kOk);
  group.mutable_members()->RemoveLast();
  group.set_version(11);
  wait_for(drives.at(drive_id).persist_changed_groups(groups));
  EXPECT_EQ(get_store().get_group_version(kGroupId), 11);
  ASSERT_TRUE(wait_for(get_store().delete_units({make_id(1)})).is_ok());
  wait_for(drives.at(drive_id).persist_changed_groups(groups));
  EXPECT_EQ(get_store().get_group_version(kGroupId), 0);
}

TEST_F(UnitServiceTest, MutatedRequestsStoreOnlyIntactUnits) {
  RandomSource& random = simulator.get_random();
  const auto mutate = [&random](auto request) {
    std::string bytes = request.SerializeAsString();
    random.choose_element(bytes) = static_cast<char>(random.generate());
    request.ParseFromString(bytes);
    return request;
  };
  for (std::uint64_t counter = 0; counter < 3000; ++counter) {
    std::ignore = get_code(call(host, mutate(make_write(counter)), {make_pages(counter, 4).bytes}));
    auto read = make_request<proto::ReadUnitRequest>(random.generate_below(counter + 1));
    read.add_first_pages(
        static_cast<std::uint32_t>(random.generate() >> random.generate_below(64)));
    read.add_page_counts(1);
    std::ignore = get_code(call(host, mutate(read)));
  }
  const std::vector<UnitDescriptor> units = get_store().list_units({}, SIZE_MAX);
  EXPECT_GT(units.size(), 100);
  for (const UnitDescriptor& unit : units) {
    EXPECT_EQ(get_code(get_store().read_unit(unit.stripe_id, loop.get_time())), kOk);
  }
}

}  // namespace
}  // namespace twinblk::stripe
