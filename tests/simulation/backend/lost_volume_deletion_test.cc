// A volume whose root or map is lost with its drives can still be detached and deleted.

#include <gmock/gmock.h>

#include "metadata/lease/lease_transitions.h"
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

  // The restarted copies end no fragment without the root, and no registration shows that their
  // former processes have ended.
  void destroy_root_and_displace_hosts() {
    cluster->permit_data_errors();
    for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      cluster->crash_node(*host, CrashMode::kPowerLoss);
    }
    ASSERT_NO_FATAL_FAILURE(destroy_and_abandon_nodes(cluster->list_nodes(NodeType::kStorage)));
    for (SimulatedNode* host : {owner, mirror}) {
      SimulatedNode& duplicate = cluster->add_duplicate(*host);
      cluster->start_node(duplicate);
      ASSERT_TRUE(simulator->run_until([&] { return cluster->is_displaced(*host); }, 60s));
      cluster->crash_node(duplicate, CrashMode::kPowerLoss);
    }
    for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      cluster->start_node(*host);
    }
    simulator->run_for(30s);
    ASSERT_THAT(read_record().refusal(), testing::HasSubstr("has its root"));
    ASSERT_NE(find_open_fragment(read_record()), nullptr);
  }

  void corrupt_all_units() {
    for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      SimulatedDevice& device = *node->devices.front();
      for (const std::uint64_t block : device.get_written_blocks()) {
        if (block >= kFirstUnitBlock) {
          device.corrupt_bytes(block * kBlockSize);
        }
      }
    }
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

TEST_F(LostVolumeDeletionTest, VolumeWithoutARootIsDetachedAfterItsHostsWereDisplaced) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_NO_FATAL_FAILURE(destroy_root_and_displace_hosts());
  detach_and_delete_volume();
}

TEST_F(LostVolumeDeletionTest, UnwrittenVolumeWithoutARootIsDetachedAfterItsHostsWereDisplaced) {
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(destroy_root_and_displace_hosts());
  detach_and_delete_volume();
}

TEST_F(LostVolumeDeletionTest, DetachOfAVolumeWithoutItsMapWaitsForTheSeal) {
  options.storage_count = 3;
  start_cluster();
  cluster->permit_data_errors();
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(run_operation(destage_volume()));
  cluster->crash_node(*owner, CrashMode::kProcessKill);
  corrupt_all_units();
  cluster->start_node(*owner);
  simulator->run_for(30s);
  ASSERT_THAT(read_record().refusal(), testing::HasSubstr("its map has lost"));
  ASSERT_NE(find_open_fragment(read_record()), nullptr);
  // Only the seal needs the mirror's answer.
  cluster->get_fabric().set_partitioned(owner->name, find_current_mirror().name, true);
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
  corrupt_all_units();
  ASSERT_GT(cluster->count_stored_bytes(), 0U);
  ASSERT_NO_FATAL_FAILURE(detach_and_delete_volume());
  admin::v1::DeleteImageRequest deletion;
  deletion.set_name("image");
  ASSERT_OK(call_manager(&Manager::delete_image, deletion));
  simulator->run_for(60s);
  EXPECT_EQ(cluster->count_stored_bytes(), 0U);
}

TEST_F(LostVolumeDeletionTest, SourceOfADeletedImageIsFreedWithARolledBackRoot) {
  options.storage_count = 3;
  start_cluster();
  cluster->permit_data_errors();
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(run_operation(destage_volume()));
  std::map<SimulatedNode*, SimulatedDevice::Snapshot> drives;
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    drives[node] = node->devices.front()->take_snapshot();
  }
  admin::v1::CreateImageRequest creation;
  creation.set_name("image");
  creation.set_volume_name(kVolumeName);
  ASSERT_OK(call_manager(&Manager::create_image, creation));
  ASSERT_OK(run_operation(detach_volume()));
  simulator->run_for(10s);
  for (auto& [node, contents] : drives) {
    cluster->crash_node(*node, CrashMode::kPowerLoss);
    node->devices.front()->restore_snapshot(std::move(contents));
    cluster->start_node(*node);
  }
  simulator->run_for(10s);
  ASSERT_NO_FATAL_FAILURE(detach_and_delete_volume());
  admin::v1::DeleteImageRequest deletion;
  deletion.set_name("image");
  ASSERT_OK(call_manager(&Manager::delete_image, deletion));
  simulator->run_for(60s);
  EXPECT_EQ(cluster->count_stored_bytes(), 0);
}

}  // namespace
}  // namespace twinblk
