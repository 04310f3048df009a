// A volume whose root or map is lost with its drives can still be detached and deleted.

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class LostVolumeDeletionTest : public ScriptedFixture {
 protected:
  // After the superblocks, the log of a small drive and its layout.
  static constexpr std::uint64_t kFirstUnitBlock = 2 + 2 * kMiB / kBlockSize + 2;

  template <typename Request, typename Response>
  Status call_manager(SimulatedCluster::AdminMethod<Request, Response> method, Request request) {
    return run_operation(cluster->call_manager_with_retries(method, std::move(request), kTimeout))
        .get_status();
  }

  void destroy_and_abandon_nodes(const std::vector<SimulatedNode*>& nodes) {
    admin::v1::AbandonStorageRequest request;
    request.set_accept_data_loss(true);
    for (SimulatedNode* node : nodes) {
      request.add_node_names(node->name);
      cluster->wipe_node(*node);
    }
    for (SimulatedNode* node : nodes) {
      cluster->start_node(*node);
    }
    simulator->run_for(3s);
    ASSERT_OK(call_manager(&Manager::abandon_storage, request));
    simulator->run_for(10s);
  }

  void detach_and_delete_volume() {
    ASSERT_OK(run_operation(detach_volume()));
    admin::v1::DeleteVolumeRequest request;
    request.set_name(kVolumeName);
    ASSERT_OK(call_manager(&Manager::delete_volume, request));
  }
};

TEST_F(LostVolumeDeletionTest, VolumeThatLosesItsRootDuringAMoveReturnsAndCanBeDeleted) {
  start_cluster();
  cluster->permit_data_errors();
  ASSERT_OK(write_block(*owner, 0, 1));
  SimulatedNode& destination = find_spare_host();
  admin::v1::MigrateVolumeRequest request;
  request.set_name(kVolumeName);
  request.set_host(destination.name);
  ASSERT_OK(call_manager(&Manager::migrate_volume, request));
  set_storage_paused(true);
  get_guest(destination).start_ring();
  ASSERT_TRUE(
      simulator->run_until([&] { return read_record().lease().host() == destination.name; }, 10s));
  ASSERT_NO_FATAL_FAILURE(destroy_and_abandon_nodes(cluster->list_nodes(NodeType::kStorage)));
  admin::v1::AbortMigrationRequest abort;
  abort.set_name(kVolumeName);
  EXPECT_EQ(call_manager(&Manager::abort_migration, abort).get_code(), ErrorCode::kRefused);
  EXPECT_EQ(read_record().attachment().host(), owner->name);
  detach_and_delete_volume();
}

// The image's reference is in the lost map, so no holder can remove it.
TEST_F(LostVolumeDeletionTest, SourceOfADeletedImageIsFreedWithoutItsMap) {
  options.storage_count = 3;
  start_cluster();
  cluster->permit_data_errors();
  ASSERT_OK(write_block(*owner, 0, 1));
  admin::v1::CreateImageRequest creation;
  creation.set_name("image");
  creation.set_volume_name(kVolumeName);
  ASSERT_OK(call_manager(&Manager::create_image, creation));
  ASSERT_OK(run_operation(detach_volume()));
  simulator->run_for(10s);
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    SimulatedDevice& device = *node->devices.front();
    for (const std::uint64_t block : device.get_written_blocks()) {
      if (block >= kFirstUnitBlock) {
        device.corrupt_bytes(block * kBlockSize);
      }
    }
  }
  ASSERT_GT(cluster->count_stored_bytes(), 0U);
  ASSERT_NO_FATAL_FAILURE(detach_and_delete_volume());
  admin::v1::DeleteImageRequest deletion;
  deletion.set_name("image");
  ASSERT_OK(call_manager(&Manager::delete_image, deletion));
  simulator->run_for(60s);
  EXPECT_EQ(cluster->count_stored_bytes(), 0U);
}

}  // namespace
}  // namespace twinblk
