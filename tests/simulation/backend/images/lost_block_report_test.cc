// The health, `volume check` and `volume salvage` know of every block that reads as lost.

#include <algorithm>

#include "clone_fixture.h"

namespace twinblk {
namespace {

using testing::HasSubstr;

class LostBlockReportTest : public CloneFixture {
 protected:
  static constexpr int kMarkedValue = 0xa5;

  LostBlockReportTest() {
    options.recent_data_bytes = 0;
    options.key_source = nullptr;
  }

  // Corrupts both log copies of every other block, starting at block 0.
  void write_corrupt_blocks(std::uint64_t count) {
    for (std::uint64_t index = 0; index < count; ++index) {
      write_blocks("source", {2 * index, 1}, kMarkedValue);
    }
    for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      SimulatedDevice& device = *host->devices.front();
      for (const std::uint64_t page : device.get_written_blocks()) {
        const Buffer bytes = device.get_contents(page * kBlockSize, kBlockSize);
        if (std::ranges::count(bytes.get_bytes(), std::byte{kMarkedValue}) == kBlockSize) {
          device.corrupt_bytes(page * kBlockSize + 50);
        }
      }
    }
  }

  // The volume itself has overwritten the lost block 0 of source@damaged.
  void create_damaged_snapshot() {
    start_cluster({0, 64});
    write_corrupt_blocks(1);
    apply_command(&Manager::destage_volume, "source");
    create_snapshot("source@damaged");
    overwrite_blocks("source", {0, 1});
  }

  void overwrite_blocks(const std::string& name, BlockRange range) {
    write_blocks(name, range, 2);
    apply_command(&Manager::destage_volume, name);
  }

  void delete_snapshot(const std::string& name) { apply_command(&Manager::delete_snapshot, name); }

  std::string get_health() {
    simulator.run_for(10s);
    return simulator.run_until_ready(cluster->get_status())->health();
  }
};

TEST_F(LostBlockReportTest, InheritedBlockIsReportedUntilItIsOverwritten) {
  create_damaged_snapshot();
  attach_new_clone("clone", "source@damaged");
  delete_snapshot("source@damaged");
  EXPECT_EQ(get_health(), "critical");
  EXPECT_EQ(apply_command(&Manager::check_volume, "clone").lost_block_count(), 1);
  auto request = make_request<admin::v1::SalvageVolumeRequest>("clone");
  request.set_target_name("copy");
  const Result<admin::v1::Volume> copy = run_command(&Manager::salvage_volume, request);
  ASSERT_OK(copy.get_status());
  EXPECT_EQ(copy->unreadable_bytes(), kBlockSize);
  overwrite_blocks("clone", {0, 1});
  EXPECT_EQ(get_health(), "ok");
  EXPECT_TRUE(apply_command(&Manager::check_volume, "clone").is_consistent());
}

TEST_F(LostBlockReportTest, CloneThatWasNeverAttachedIsReported) {
  create_damaged_snapshot();
  ASSERT_OK(get_status(
      run_command(&Manager::create_volume, make_clone_request("clone", "source@damaged"))));
  delete_snapshot("source@damaged");
  EXPECT_EQ(get_health(), "critical");
  EXPECT_THAT(apply_command(&Manager::show_volume, "clone").problem(), HasSubstr("offset_bytes=0"));
  EXPECT_FALSE(apply_command(&Manager::check_volume, "clone").is_consistent());
  delete_volume("clone");
  EXPECT_EQ(get_health(), "ok");
}

TEST_F(LostBlockReportTest, BlockThatOnlyASnapshotHasIsReportedUntilThatIsDeleted) {
  create_damaged_snapshot();
  create_snapshot("source@intact");
  EXPECT_EQ(get_health(), "critical");
  EXPECT_THAT(apply_command(&Manager::show_volume, "source").problem(),
              HasSubstr("source@damaged"));
  delete_snapshot("source@damaged");
  EXPECT_EQ(get_health(), "ok");
}

TEST_F(LostBlockReportTest, BlockThatOnlyAnImageHasIsReportedUntilThatIsDeleted) {
  start_cluster({0, 64});
  write_corrupt_blocks(1);
  apply_command(&Manager::destage_volume, "source");
  create_image("base");
  delete_volume("source");
  EXPECT_EQ(get_health(), "critical");
  apply_command(&Manager::delete_image, "base");
  EXPECT_EQ(get_health(), "ok");
}

TEST_F(LostBlockReportTest, BlockThatARevertBringsBackIsReported) {
  create_damaged_snapshot();
  apply_command(&Manager::detach_volume, "source");
  auto request = make_request<admin::v1::RevertVolumeRequest>("source");
  request.set_snapshot_name("damaged");
  ASSERT_OK(get_status(run_command(&Manager::revert_volume, request)));
  delete_snapshot("source@damaged");
  EXPECT_EQ(get_health(), "critical");
}

TEST_F(LostBlockReportTest, BlockWhoseHolderCrashedWithoutAManagerIsReported) {
  options.destage_delay = 1s;
  start_cluster({0, 64});
  write_corrupt_blocks(1);
  kill_managers();
  simulator.run_for(20s);
  cluster->crash_node(cluster->get_node("host0"), CrashMode::kProcessKill);
  cluster->start_node(cluster->get_node("host0"));
  restart_managers();
  simulator.run_for(10s);
  EXPECT_EQ(get_health(), "critical");
  EXPECT_THAT(apply_command(&Manager::show_volume, "source").problem(),
              HasSubstr("offset_bytes=0"));
}

TEST_F(LostBlockReportTest, OverwritesUnderAnotherLeaseEndTheReportOfManyRanges) {
  constexpr std::uint64_t kRangeCount = 200;
  options.cache_size_bytes = 512 * kMiB;
  options.storage_size_bytes = kGiB;
  start_cluster({0, 64});
  write_corrupt_blocks(kRangeCount);
  apply_command(&Manager::destage_volume, "source");
  ASSERT_EQ(apply_command(&Manager::check_volume, "source").lost_block_count(), kRangeCount);
  attach_volume("source", "host1");
  ASSERT_EQ(get_health(), "critical");
  for (std::uint64_t index = 0; index < kRangeCount; ++index) {
    write_blocks("source", {2 * index, 1}, 2);
  }
  apply_command(&Manager::destage_volume, "source");
  EXPECT_EQ(get_health(), "ok");
}

}  // namespace
}  // namespace twinblk
