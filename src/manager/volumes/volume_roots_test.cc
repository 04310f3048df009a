#include "manager/volumes/volume_roots.h"

#include "backend/root/root_client.h"
#include "manager/test_fixture.h"
#include "manager/volumes/volume_deletion.h"

namespace twinblk {
namespace {

using std::chrono::seconds;

class VolumeRootsTest : public ManagerTest {
 protected:
  void set_storage_paused(bool is_paused) {
    for (const std::unique_ptr<TestStorageNode>& node : storage_nodes) {
      is_paused ? node->loop.pause() : node->loop.resume();
    }
  }
  Result<proto::Root> read_root(const proto::VolumeRecord& record) {
    FakeHost& host = *hosts[0];
    const auto groups = stripe::create_group_directory(host.loop, host.rpc_client, host.client);
    return wait_for(stripe::create_root_register(host.loop, host.rpc_client, *groups,
                                                 VolumeId{record.id()},
                                                 stripe::GroupId{record.root_group_id()})
                        ->read_root());
  }
  std::size_t count_pending_tombstones() {
    return wait_for(first_manager->store.read_prefix(std::string(kPendingTombstoneKeyPrefix)))
        ->entries.size();
  }
};

TEST_F(VolumeRootsTest, CreationStoresRootAndAnchor) {
  const proto::VolumeRecord record = read_record(create_volume("a"));
  EXPECT_NE(record.root_group_id(), 0U);
  EXPECT_EQ(decode_root_anchor(record), stripe::kCreatedRootVersion);
  EXPECT_EQ(stripe::get_root_version(*read_root(record)), stripe::kCreatedRootVersion);
}

TEST_F(VolumeRootsTest, AttachCompletesInterruptedCreation) {
  create_volume("a");
  set_storage_paused(true);
  EXPECT_EQ(get_code(wait_for(get_manager().create_volume(make_creation("b"), seconds(1)))),
            ErrorCode::kTimeout);
  restart_manager();
  const std::uint64_t volume_id = run_command(&Manager::show_volume, "b")->id();
  Future<Result<api::AttachVolumeResponse>> attach = start_attach("b", "host0");
  simulator.run_for(seconds(5));
  EXPECT_EQ(read_record(volume_id).attachment().host(), "");
  set_storage_paused(false);
  ASSERT_TRUE(wait_for(std::move(attach)).is_ok());
  EXPECT_EQ(decode_root_anchor(read_record(volume_id)), stripe::kCreatedRootVersion);
  EXPECT_TRUE(read_root(read_record(volume_id)).is_ok());
}

TEST_F(VolumeRootsTest, DeletionLeadsToTombstoneAfterOutageAndManagerCrash) {
  const proto::VolumeRecord kept = read_record(create_volume("kept"));
  const proto::VolumeRecord deleted = read_record(create_volume("deleted"));
  set_storage_paused(true);
  ASSERT_TRUE(run_command(&Manager::delete_volume, "deleted")->was_present());
  restart_manager();
  simulator.run_for(seconds(20));
  EXPECT_EQ(count_pending_tombstones(), 1U);
  set_storage_paused(false);
  simulator.run_for(seconds(20));
  EXPECT_EQ(count_pending_tombstones(), 0U);
  EXPECT_TRUE(read_root(deleted)->is_tombstone());
  EXPECT_FALSE(read_root(kept)->is_tombstone());
}

TEST_F(VolumeRootsTest, RestoredVolumeGetsNoTombstone) {
  const proto::VolumeRecord record = read_record(create_volume("a"));
  Transaction transaction;
  add_volume_deletion(record, 0, transaction);
  std::erase_if(transaction.mutations, [](const auto& mutation) { return !mutation.value; });
  ASSERT_TRUE(wait_for(first_manager->store.commit(transaction)).is_ok());
  simulator.run_for(seconds(5));
  EXPECT_EQ(count_pending_tombstones(), 0U);
  EXPECT_FALSE(read_root(record)->is_tombstone());
}

}  // namespace
}  // namespace twinblk
