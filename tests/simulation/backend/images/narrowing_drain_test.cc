// A drain that leaves too few servers for the erasure code needs every volume to rewrite its
// stripes.

#include "journal_loss_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

class NarrowingDrainTest : public JournalLossFixture {
 protected:
  static constexpr BlockRange kRange{0, 1024};

  NarrowingDrainTest() { options.storage_count = 6; }

  Status drain_storage_node(Duration timeout) {
    const auto request = make_request<admin::v1::DrainNodeRequest>("storage5");
    return simulator.run_until_ready(cluster->call_manager(&Manager::drain_node, request, timeout))
        .get_status();
  }
};

TEST_F(NarrowingDrainTest, VolumeWhoseLogHostsAreDownIsRewrittenAndKeepsItsDirtyData) {
  start_cluster(kRange);
  apply_command(&Manager::destage_volume, "source");
  write_blocks("source", {0, 1}, 2);
  const proto::VolumeRecord record = read_volume_records(*cluster).front();
  for (const proto::Copy& copy : record.fragments().rbegin()->copies()) {
    cluster->crash_node(cluster->get_node(copy.host()), CrashMode::kPowerLoss);
  }
  simulator.run_for(12s);
  ASSERT_OK(drain_storage_node(90s));
  cluster->crash_node(cluster->get_node("storage5"), CrashMode::kPowerLoss);

  for (const proto::Copy& copy : record.fragments().rbegin()->copies()) {
    cluster->start_node(cluster->get_node(copy.host()));
  }
  simulator.run_for(20s);
  EXPECT_EQ(read_blocks("source", {0, 1}), 2);
  EXPECT_EQ(read_blocks("source", {1, kRange.count - 1}), 1);
}

TEST_F(NarrowingDrainTest, VolumeWhoseLogHostsLackOnlyTheManagersKeepsItsLease) {
  options.host_count = 6;
  start_cluster(kRange);
  apply_command(&Manager::destage_volume, "source");
  write_blocks("source", {0, 1}, 2);
  const proto::VolumeRecord record = read_volume_records(*cluster).front();
  for (const proto::Copy& copy : record.fragments().rbegin()->copies()) {
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->get_fabric().set_partitioned(copy.host(), manager->name, true);
    }
  }
  simulator.run_for(12s);
  std::ignore = drain_storage_node(90s);
  // The check of the holder outlasts the drain.
  simulator.run_for(30s);
  ASSERT_EQ(read_volume_records(*cluster).front().epoch(), record.epoch());
  write_blocks("source", {1, 1}, 2);
  EXPECT_EQ(read_blocks("source", {0, 2}), 2);
}

TEST_F(NarrowingDrainTest, VolumeWithALostBlockDelaysNoDrain) {
  options.key_source = nullptr;
  options.cache_size_bytes = 512 * kMiB;
  start_cluster(kRange);
  apply_command(&Manager::destage_volume, "source");
  // The data and the parity of a row whose blocks all have one value.
  for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    SimulatedDevice& device = *node->devices.front();
    for (const std::uint64_t page : device.get_written_blocks()) {
      const Buffer bytes = device.get_contents(page * kBlockSize, kBlockSize);
      if (std::ranges::count(bytes.get_bytes(), bytes.get_bytes()[0]) == kBlockSize &&
          bytes.get_bytes()[0] != std::byte{0}) {
        device.make_block_unreadable(page);
      }
    }
  }
  std::ignore = drain_storage_node(40s);
  auto request = make_request<admin::v1::DrainNodeRequest>("storage5");
  request.set_mode(admin::v1::DrainNodeRequest::START);
  const admin::v1::DrainProgress progress = run_command(&Manager::drain_node, request)->drain();
  EXPECT_THAT(progress.wait_reasons(), testing::Contains(testing::HasSubstr("unreadable block")));
  expect_at_most("remaining_group_count", static_cast<double>(progress.placement_group_count()), 0,
                 ExpectedFailure{.regression_limit = 6});
  write_blocks("source", kRange, 2);
  apply_command(&Manager::detach_volume, "source");
  ASSERT_OK(drain_storage_node(90s));
}

TEST_F(NarrowingDrainTest, UnlistedVolumeDelaysNoDrainAfterItsRefusalIsAbandoned) {
  start_cluster({0, 1});
  take_backup();
  create_volume("unlisted");
  attach_volume("unlisted", "host1");
  write_blocks("unlisted", {0, 256}, 1);
  apply_command(&Manager::destage_volume, "unlisted");
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  restore_request.set_abandon_refusals(true);
  restore_backup();
  delete_volume("source");
  ASSERT_OK(drain_storage_node(90s));
  expect_nothing_leaked();
}

TEST_F(NarrowingDrainTest, AbandonedRefusalKeepsAnUnlistedAncestor) {
  start_cluster({0, 1});
  take_backup();
  create_volume("unlisted");
  attach_volume("unlisted", "host1");
  write_blocks("unlisted", {0, 256}, 2);
  create_snapshot("unlisted@base");
  attach_new_clone("clone", "unlisted@base");
  apply_command(&Manager::detach_volume, "clone");
  simulator.run_for(10s);
  SimulatedMetadataServer& etcd = cluster->get_metadata_server();
  const std::string clone_key = make_volume_key(apply_command(&Manager::show_volume, "clone").id());
  const Transaction clone_records{
      .mutations = {{clone_key, etcd.read_key(clone_key).value},
                    {"names/clone", etcd.read_key("names/clone").value}}};
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  // As if the restore had found the clone in its host's journal.
  ASSERT_OK(get_status(etcd.commit(clone_records)));
  restore_request.set_abandon_refusals(true);
  restore_backup();
  delete_volume("source");
  simulator.run_for(90s);
  attach_volume("clone", "host1");
  EXPECT_EQ(read_blocks("clone", {0, 256}), 2);
  delete_volume("clone");
  expect_nothing_leaked();
}

}  // namespace
}  // namespace twinblk
