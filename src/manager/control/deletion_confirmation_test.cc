// What one storage server's claims about volumes do to the other servers.

#include "backend/root/deleted_volumes.h"
#include "backend/root/root_client.h"
#include "backend/root/root_replica.h"
#include "backend/root/root_slot.h"
#include "manager/test_fixture.h"
#include "metadata/placement/group_cache.h"
#include "proto/volume_claims.pb.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::Pair;

class DeletionConfirmationTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_storage_nodes(3);
    for (const char* name : {"a", "b", "c", "d"}) {
      ids_.push_back(create_volume(name));
    }
    groups_ = create_group_directory(peer_.loop, rpc_client_, client_);
    simulator.run_until_ready(groups_->read_current_groups());
  }

  DriveStore& get_drive(std::size_t index) {
    StripeServer& node = *storage_nodes[index]->server;
    return *node.find_drive(DriveId{node.create_status().drives(0).id()});
  }

  void store_record(std::size_t index, const std::string& key, const std::string& value) {
    ASSERT_TRUE(wait_for(get_drive(index).write_records({{key, value}})).is_ok());
  }

  // Every other member then merges its roots and ranges.
  void restart_first_node() {
    TestStorageNode& node = *storage_nodes[0];
    node.server.reset();
    const ShardOptions options{.node_name = "storage0",
                               .rack = "rack0",
                               .incarnation = node.loop.generate_random() | 1,
                               .listen_address = "storage0",
                               .advertised_address = "storage0",
                               .managers = {{"manager0", "manager0"}}};
    node.server =
        *wait_for(start_stripe_server(node.loop, node.network, {&node.device},
                                      {.shard = options, .requires_capabilities = false}));
    simulator.run_for(30s);
    EXPECT_THAT(get_status().problems(), ::testing::IsEmpty());
  }

  // Of the two other servers.
  int count_deleting_drives(std::uint64_t volume_id) {
    return (is_volume_deleted(get_drive(1), volume_id) ? 1 : 0) +
           (is_volume_deleted(get_drive(2), volume_id) ? 1 : 0);
  }

  void delete_volume(const std::string& name) {
    ASSERT_TRUE(run_command(&Manager::delete_volume, name).is_ok());
    simulator.run_for(10s);
  }

  std::vector<std::pair<std::uint64_t, std::uint64_t>> confirm_range(std::uint64_t first_id,
                                                                     std::uint64_t last_id) {
    proto::ConfirmDeletionsRequest request;
    encode_range({first_id, last_id}, *request.add_ranges());
    const auto response =
        wait_for(client_.call<proto::ConfirmDeletionsResponse>(request, kTestTimeout));
    std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
    for (const DeletedRange range : decode_ranges(response->ranges())) {
      ranges.emplace_back(range.first_id, range.last_id);
    }
    return ranges;
  }

  std::vector<std::uint64_t> ids_;
  TestProcess peer_{simulator, fabric, {"storage0", "storage"}};
  RpcClient rpc_client_{peer_.loop, peer_.network};
  ManagerClient client_{peer_.loop, rpc_client_, {{"manager0", "manager0"}}};
  std::unique_ptr<GroupCache> groups_;
};

TEST_F(DeletionConfirmationTest, ManagerConfirmsOnlyAllocatedIdsWithoutARecord) {
  EXPECT_THAT(confirm_range(1, UINT64_MAX - 1), ::testing::IsEmpty());
  for (const char* name : {"a", "c", "d"}) {
    delete_volume(name);
  }
  EXPECT_THAT(confirm_range(1, UINT64_MAX - 1),
              ElementsAre(Pair(ids_[0], ids_[0]), Pair(ids_[2], ids_[3])));
  EXPECT_THAT(confirm_range(ids_[1], ids_[2]), ElementsAre(Pair(ids_[2], ids_[2])));
}

TEST_F(DeletionConfirmationTest, RangeOfOneDriveSpreadsOnlyForDeletedVolumes) {
  store_record(0, fmt::format("deleted/{:016x}", ids_[3] + 100), fmt::format("{:016x}", ids_[0]));
  simulator.run_for(20s);
  restart_first_node();
  for (const std::uint64_t volume_id : {ids_[0], ids_[3], ids_[3] + 1}) {
    EXPECT_EQ(count_deleting_drives(volume_id), 0);
  }
  delete_volume("b");
  EXPECT_EQ(count_deleting_drives(ids_[1]), 2);
  EXPECT_EQ(count_deleting_drives(ids_[2]), 0);
}

TEST_F(DeletionConfirmationTest, TombstoneFenceOfOneReplicaIsNotMerged) {
  const GroupId group_id{read_record(ids_[0]).root_group_id()};
  const std::string key = make_slot_record_key(group_id, ids_[0]);
  const std::string intact_slot = get_drive(1).get_records().at(key);
  proto::RootSlot slot;
  ASSERT_TRUE(slot.ParseFromString(intact_slot));
  slot.set_fence_epoch(to_integer(kTombstoneEpoch));
  store_record(0, key, slot.SerializeAsString());
  restart_first_node();
  EXPECT_EQ(get_drive(1).get_records().at(key), intact_slot);
}

TEST_F(DeletionConfirmationTest, MemberRelaysOnlyTheTombstoneOfADeletedVolume) {
  const GroupId group_id{read_record(ids_[0]).root_group_id()};
  Future<Status> commit =
      commit_tombstone(peer_.loop, rpc_client_, *groups_, VolumeId{ids_[0]}, group_id);
  simulator.run_for(20s);
  EXPECT_FALSE(commit.is_ready());
  EXPECT_EQ(count_deleting_drives(ids_[0]), 0);
  delete_volume("a");
  ASSERT_TRUE(commit.is_ready());
  EXPECT_TRUE(commit.get_value().is_ok());
}

}  // namespace
}  // namespace twinblk::stripe
