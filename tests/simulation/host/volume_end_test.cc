// A volume whose size is not a multiple of the block size.

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

// No storage node answers, as if the last block were lost.
class VolumeEndTest : public ScriptedFixture {
 protected:
  static constexpr ByteRange kLastBlock{kMiB, 2048};

  void SetUp() override {
    volume_size_bytes = kLastBlock.offset + kLastBlock.size_bytes;
    start_cluster();
    set_storage_paused(true);
  }
};

TEST_F(VolumeEndTest, WriteOfTheWholeLastBlockDoesNotReadIt) {
  ASSERT_OK(run_operation(get_guest(*owner).write_bytes(kLastBlock, 7), 5s));
  set_storage_paused(false);
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  const Result<BufferList> data = run_operation(get_guest(*mirror).get_volume().read(kLastBlock));
  ASSERT_OK(data.get_status());
  EXPECT_EQ(std::ranges::count(concatenate_buffers(*data).get_bytes(), std::byte{7}),
            kLastBlock.size_bytes);
}

TEST_F(VolumeEndTest, DiscardOfTheWholeLastBlockDoesNotReadIt) {
  ASSERT_OK(run_operation(get_guest(*owner).get_volume().write_zeroes(kLastBlock), 5s));
}

using VolumeEndMigrationTest = ScriptedFixture;

TEST_F(VolumeEndMigrationTest, DestinationWithOutdatedSizeKeepsWriteBeyondOldEnd) {
  volume_size_bytes = kMiB + 512;
  start_cluster();
  const SimulatedNode& destination = find_spare_host();
  admin::v1::MigrateVolumeRequest migration;
  migration.set_name(kVolumeName);
  migration.set_host(destination.name);
  ASSERT_TRUE(
      run_operation(cluster->call_manager(&Manager::migrate_volume, migration, kTimeout)).is_ok());
  const auto set_partitioned = [&](bool is_partitioned) {
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->get_fabric().set_partitioned(destination.name, manager->name, is_partitioned);
    }
  };
  set_partitioned(true);
  admin::v1::UpdateVolumeRequest update;
  update.set_name(kVolumeName);
  update.set_size_bytes(2 * kMiB);
  std::ignore = run_operation(cluster->call_manager(&Manager::update_volume, update, 2s));
  ASSERT_EQ(read_record().size_bytes(), 2 * kMiB);
  ASSERT_OK(run_operation(get_guest(*owner).write_bytes({kMiB + 512, kBlockSize - 512}, 1)));
  Future<Status> write = get_guest(destination).write_bytes({kMiB, 512}, 1);
  simulator->run_for(1s);
  set_partitioned(false);
  ASSERT_OK(run_operation(std::move(write)));
  EXPECT_EQ(read_block(destination, kMiB / kBlockSize), 1);
}

}  // namespace
}  // namespace twinblk
