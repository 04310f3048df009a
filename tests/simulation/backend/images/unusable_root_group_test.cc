// Commands whose root group is rolled back or has just become silent.

#include "manager/keys/master_keys.h"
#include "simulation/backend/images/clone_fixture.h"

namespace twinblk {
namespace {

class UnusableRootGroupTest : public CloneFixture {
 protected:
  static admin::v1::CreateVolumeRequest make_creation(const std::string& name) {
    auto request = make_request<admin::v1::CreateVolumeRequest>(name);
    request.set_size_bytes(16 * kMiB);
    request.set_paid_iops(500);
    return request;
  }

  admin::v1::RotateMasterKeyResponse rotate_master_key() {
    admin::v1::RotateMasterKeyRequest request;
    request.set_master_key_id(format_master_key_id(options.key_source->key_set.active_id));
    const auto response = run_command(&Manager::rotate_master_key, request);
    admin::v1::RotateMasterKeyResponse failure;
    failure.add_problems(std::string(response.get_status().get_message()));
    return response.is_ok() ? *response : failure;
  }
};

TEST_F(UnusableRootGroupTest, KeyRotationDoesNotTrustARootBelowItsAnchor) {
  options.storage_count = 3;
  start_cluster();
  auto request = make_creation("late");
  request.set_is_unencrypted(true);
  require_success(run_command(&Manager::create_volume, request).get_status());
  delete_volume("source");
  const std::vector<SimulatedNode*> nodes = cluster->list_nodes(NodeType::kStorage);
  const std::array old_images{nodes[0]->devices[0]->take_snapshot(),
                              nodes[1]->devices[0]->take_snapshot()};
  apply_command(&Manager::encrypt_volume, "late");
  attach_volume("late", "host0");
  write_blocks("late", {0, 8}, 2);
  apply_command(&Manager::detach_volume, "late");
  simulator.run_for(10s);
  for (SimulatedNode* node : nodes) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
  }
  for (std::size_t index = 0; index < old_images.size(); ++index) {
    nodes[index]->devices[0]->restore_snapshot(old_images[index]);
    cluster->start_node(*nodes[index]);
  }
  simulator.run_for(5s);

  const std::uint64_t old_id = options.key_source->key_set.active_id;
  options.key_source->add_key();
  EXPECT_THAT(rotate_master_key().problems(), testing::Contains(testing::HasSubstr("rolled back")));
  cluster->start_node(*nodes[2]);
  require_success(simulator.run_until_ready(cluster->wait_for_health("ok", kTimeout)));
  ASSERT_EQ(rotate_master_key().volume_count(), 1);
  options.key_source->key_set.keys.erase(old_id);
  restart_managers();
  attach_volume("late", "host1");
  EXPECT_EQ(read_blocks("late", {0, 8}), 2);
}

TEST_F(UnusableRootGroupTest, ExportWaitsWhileARolledBackRootLacksItsSnapshot) {
  options.storage_count = 3;
  options.key_source = nullptr;
  start_cluster();
  apply_command(&Manager::destage_volume, "source");
  const std::vector<SimulatedNode*> nodes = cluster->list_nodes(NodeType::kStorage);
  const std::array old_images{nodes[0]->devices[0]->take_snapshot(),
                              nodes[1]->devices[0]->take_snapshot()};
  create_snapshot("source@base");
  auto attachment = make_request<admin::v1::AttachSnapshotRequest>("source@base");
  attachment.set_host("host1");
  require_success(run_command(&Manager::attach_snapshot, attachment).get_status());
  apply_command(&Manager::detach_volume, "source");
  simulator.run_for(10s);
  cluster->crash_node(cluster->get_node("host1"), CrashMode::kProcessKill);
  for (SimulatedNode* node : nodes) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
  }
  for (std::size_t index = 0; index < old_images.size(); ++index) {
    nodes[index]->devices[0]->restore_snapshot(old_images[index]);
    cluster->start_node(*nodes[index]);
  }
  cluster->start_node(cluster->get_node("host1"));
  simulator.run_for(5s);

  ASSERT_NE(guests["source@base"], nullptr);
  Future<Result<int>> read = guests["source@base"]->read_blocks({0, 8});
  simulator.run_for(5s);
  ASSERT_FALSE(read.is_ready()) << read.get_value().get_status().get_message();
  cluster->start_node(*nodes[2]);
  EXPECT_EQ(*simulator.run_until_ready(read, 20s), 1);
}

TEST_F(UnusableRootGroupTest, NewVolumesAvoidAGroupThatHasJustBecomeSilent) {
  options.storage_count = 9;
  start_cluster();
  // Of the pairs of nodes in two racks, some share a root group.
  for (const char* second_name : {"storage4", "storage5", "storage7", "storage8"}) {
    const std::array nodes{&cluster->get_node("storage6"), &cluster->get_node(second_name)};
    for (SimulatedNode* node : nodes) {
      cluster->set_paused(*node, true);
    }
    std::vector<Future<Result<admin::v1::Volume>>> creations;
    for (int index = 0; index < 30; ++index) {
      const auto request = make_creation(fmt::format("{}-{}", second_name, index));
      creations.push_back(cluster->call_manager(&Manager::create_volume, request, 3s));
    }
    simulator.run_for(4s);
    for (Future<Result<admin::v1::Volume>>& creation : creations) {
      EXPECT_EQ(creation.get_value().get_status().get_message(), "ok");
    }
    for (SimulatedNode* node : nodes) {
      cluster->set_paused(*node, false);
    }
    require_success(simulator.run_until_ready(cluster->wait_for_health("ok", kTimeout)));
  }
}

}  // namespace
}  // namespace twinblk
