// A record that the destage cannot read takes no space, and costs only its own blocks.

#include <gmock/gmock.h>

#include <algorithm>

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using testing::HasSubstr;

class UnreadableRecordTest : public ScriptedFixture {
 protected:
  static constexpr int kMarkedValue = 0xa5;
  static constexpr std::uint64_t kMarkedBlock = 4000;

  UnreadableRecordTest() {
    options.recent_data_bytes = 0;
    options.storage_size_bytes = kLargeDriveBytes;
  }

  // Returns the page with this index among those that have kMarkedValue.
  static std::uint64_t find_marked_page(const SimulatedNode& host, std::size_t index) {
    const SimulatedDevice& device = *host.devices.front();
    std::vector<std::uint64_t> pages = device.get_written_blocks();
    std::erase_if(pages, [&](std::uint64_t page) {
      const Buffer bytes = device.get_contents(page * kBlockSize, kBlockSize);
      return std::ranges::count(bytes.get_bytes(), std::byte{kMarkedValue}) != kBlockSize;
    });
    return pages.at(index);
  }

  static void corrupt_marked_page(const SimulatedNode& host, std::size_t index = 0) {
    host.devices.front()->corrupt_bytes(find_marked_page(host, index) * kBlockSize + 50);
  }

  void write_corrupt_record() {
    ASSERT_OK(write_block(*owner, kMarkedBlock, kMarkedValue));
    corrupt_marked_page(*owner);
    corrupt_marked_page(*mirror);
  }

  void write_range(BlockRange range, int value) {
    for (std::uint64_t first = range.first; first < range.get_end(); first += 64) {
      ASSERT_OK(run_operation(get_guest(*owner).write_blocks(range.intersect({first, 64}), value)));
    }
  }

  // The destage writes a round of lower blocks before it fails at kMarkedBlock.
  void stall_destage_in_second_round() {
    options.cache_size_bytes = 512 * kMiB;
    start_cluster();
    ASSERT_OK(write_block(*owner, 0, 1));
    ASSERT_OK(run_operation(destage_volume()));
    ASSERT_OK(write_block(*owner, kMarkedBlock, kMarkedValue));
    ASSERT_NO_FATAL_FAILURE(write_range({0, 1200}, 2));
    corrupt_marked_page(*owner);
    cluster->crash_node(*mirror, CrashMode::kProcessKill);
  }

  ErrorCode get_read_error(const SimulatedNode& host, std::uint64_t block) {
    return run_operation(get_guest(host).read_block(block)).get_status().get_code();
  }

  std::string get_problem() {
    admin::v1::ShowVolumeRequest request;
    request.set_name(kVolumeName);
    return run_operation(cluster->call_manager(&Manager::show_volume, request, 20s))->problem();
  }

  Result<admin::v1::Volume> salvage_volume() {
    admin::v1::SalvageVolumeRequest request;
    request.set_name(kVolumeName);
    request.set_target_name("copy");
    return run_operation(cluster->call_manager(&Manager::salvage_volume, request, 30s));
  }
};

TEST_F(UnreadableRecordTest, StalledDestageKeepsNoStripesAndResumesWithTheCopy) {
  ASSERT_NO_FATAL_FAILURE(stall_destage_in_second_round());
  simulator->run_for(20s);
  EXPECT_LT(cluster->count_stored_bytes(), kMiB);
  cluster->start_node(*mirror);
  ASSERT_TRUE(simulator->run_until([&] { return read_record().refusal().empty(); }, kTimeout));
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(kMarkedBlock), kMarkedValue);
  EXPECT_EQ(read_backend_block(0), 2);
}

TEST_F(UnreadableRecordTest, SalvageCompletesBesideAStalledDestage) {
  ASSERT_NO_FATAL_FAILURE(stall_destage_in_second_round());
  ASSERT_TRUE(simulator->run_until([&] { return !read_record().refusal().empty(); }, kTimeout));
  ASSERT_OK(get_status(salvage_volume()));
  EXPECT_EQ(read_backend_block(0), 1);
}

TEST_F(UnreadableRecordTest, CorruptRecordFailsOnlyItsBlockUntilThatIsOverwritten) {
  start_cluster();
  ASSERT_OK(write_block(*owner, kMarkedBlock, 1));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_EQ(read_block(*owner, kMarkedBlock), 1);
  ASSERT_NO_FATAL_FAILURE(write_corrupt_record());
  // More than the cache holds.
  ASSERT_NO_FATAL_FAILURE(write_range({0, 3000}, 2));
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(get_read_error(*owner, kMarkedBlock), ErrorCode::kCorruption);
  simulator->run_for(2s);
  EXPECT_THAT(get_problem(), HasSubstr(fmt::format("offset_bytes={}", kMarkedBlock * kBlockSize)));
  const Result<admin::v1::Volume> copy = salvage_volume();
  ASSERT_OK(copy.get_status());
  ASSERT_EQ(copy->unreadable_bytes(), kBlockSize);
  EXPECT_EQ(copy->unreadable_ranges(0).offset_bytes(), kMarkedBlock * kBlockSize);

  ASSERT_OK(run_operation(attach_volume(*mirror)));
  EXPECT_EQ(get_read_error(*mirror, kMarkedBlock), ErrorCode::kCorruption);
  EXPECT_EQ(read_block(*mirror, 2999), 2);
  ASSERT_OK(write_block(*mirror, kMarkedBlock, 3));
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(kMarkedBlock), 3);
}

TEST_F(UnreadableRecordTest, SnapshotBehindACorruptRecordStopsNoWrite) {
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(write_corrupt_record());
  admin::v1::CreateSnapshotsRequest request;
  request.add_names(fmt::format("{}@hourly", kVolumeName));
  ASSERT_OK(
      get_status(run_operation(cluster->call_manager(&Manager::create_snapshots, request, 20s))));
  ASSERT_OK(write_block(*owner, kMarkedBlock, 1));
  ASSERT_NO_FATAL_FAILURE(write_range({0, 3000}, 2));
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(kMarkedBlock), 1);
  ASSERT_OK(wait_for_full_health());
}

TEST_F(UnreadableRecordTest, CopiesThatAreCorruptInDifferentBlocksLoseNothing) {
  constexpr BlockRange kRange{0, 32};
  start_cluster();
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks(kRange, kMarkedValue)));
  corrupt_marked_page(*owner, 3);
  corrupt_marked_page(*mirror, 20);
  ASSERT_OK(run_operation(destage_volume()));
  for (std::uint64_t block = kRange.first; block < kRange.get_end(); ++block) {
    EXPECT_EQ(read_backend_block(block), kMarkedValue);
  }
}

TEST_F(UnreadableRecordTest, ReadSpansBlocksThatAreCorruptOnDifferentCopies) {
  constexpr BlockRange kRange{0, 32};
  start_cluster();
  set_units_reachable_from_hosts(false);
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks(kRange, kMarkedValue)));
  corrupt_marked_page(*owner, 3);
  corrupt_marked_page(*mirror, 4);
  const Result<int> value = run_operation(get_guest(*owner).read_blocks(kRange));
  ASSERT_OK(value.get_status());
  EXPECT_EQ(*value, kMarkedValue);
}

TEST_F(UnreadableRecordTest, RecordThatIsCorruptInDifferentBlocksRegainsTwoIntactCopies) {
  constexpr BlockRange kRange{0, 32};
  start_cluster();
  set_units_reachable_from_hosts(false);
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks(kRange, kMarkedValue)));
  corrupt_marked_page(*owner, 3);
  corrupt_marked_page(*mirror, 4);
  std::ignore = run_operation(get_guest(*owner).read_blocks(kRange));
  simulator->run_for(60s);
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  const Result<int> value = run_operation(get_guest(*owner).read_blocks(kRange));
  ASSERT_OK(value.get_status());
  EXPECT_EQ(*value, kMarkedValue);
}

TEST_F(UnreadableRecordTest, SmallRecordThatIsCorruptInDifferentBlocksLosesNothing) {
  start_cluster();
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 2}, kMarkedValue)));
  corrupt_marked_page(*owner, 0);
  corrupt_marked_page(*mirror, 1);
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(0), kMarkedValue);
  EXPECT_EQ(read_backend_block(1), kMarkedValue);
}

TEST_F(UnreadableRecordTest, ReplayedRecordLosesOnlyTheBlockThatIsCorruptOnBothCopies) {
  constexpr BlockRange kRange{0, 32};
  start_cluster();
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks(kRange, kMarkedValue)));
  ASSERT_OK(write_block(*owner, kMarkedBlock, 1));
  simulator->run_for(1s);
  for (SimulatedNode* host : {owner, mirror}) {
    cluster->crash_node(*host, CrashMode::kProcessKill);
    corrupt_marked_page(*host, 31);
    corrupt_marked_page(*host, host == owner ? 3 : 20);
  }
  cluster->start_node(*owner);
  cluster->start_node(*mirror);
  ASSERT_OK(run_operation(destage_volume()));
  for (std::uint64_t block = 0; block < 31; ++block) {
    EXPECT_EQ(read_backend_block(block), kMarkedValue);
  }
  EXPECT_EQ(get_read_error(*owner, 31), ErrorCode::kCorruption);
}

TEST_F(UnreadableRecordTest, LostBlockIsCriticalAcrossLeasesUntilItIsOverwritten) {
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(write_corrupt_record());
  ASSERT_OK(run_operation(detach_volume()));
  ASSERT_TRUE(simulator->run_until([&] { return read_record().lease().host().empty(); }, kTimeout));
  ASSERT_OK(run_operation(cluster->wait_for_health("critical", kTimeout)));
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  simulator->run_for(5s);
  EXPECT_THAT(get_problem(), HasSubstr(fmt::format("offset_bytes={}", kMarkedBlock * kBlockSize)));
  ASSERT_OK(write_block(*mirror, kMarkedBlock, 3));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(wait_for_full_health());
}

TEST_F(UnreadableRecordTest, BlockThatFailsBrieflyIsNotLostTogetherWithAnother) {
  options.destage_delay = 1s;
  start_cluster();
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 2}, kMarkedValue)));
  std::map<const SimulatedNode*, std::uint64_t> second_pages;
  for (const SimulatedNode* host : {owner, mirror}) {
    second_pages[host] = find_marked_page(*host, 1);
    corrupt_marked_page(*host, 0);
  }
  // The first block's timeout ends while the second one is corrupt.
  simulator->run_for(9s);
  const Buffer bytes =
      owner->devices.front()->get_contents(second_pages[owner] * kBlockSize, kBlockSize);
  for (const auto& [host, page] : second_pages) {
    host->devices.front()->corrupt_bytes(page * kBlockSize + 50);
  }
  simulator->run_for(7s);
  for (const auto& [host, page] : second_pages) {
    ASSERT_OK(run_operation(
        host->devices.front()->write(page * kBlockSize, {bytes}, Durability::kSynced)));
  }
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(get_read_error(*owner, 0), ErrorCode::kCorruption);
  EXPECT_EQ(read_backend_block(1), kMarkedValue);
}

TEST_F(UnreadableRecordTest, CorruptBlocksOfManyRoundsTakeTwoTimeouts) {
  options.cache_size_bytes = 512 * kMiB;
  start_cluster();
  constexpr std::uint64_t kRoundCount = 4;
  for (std::uint64_t round = 0; round < kRoundCount; ++round) {
    ASSERT_NO_FATAL_FAILURE(write_range({round * 1024, 1023}, 2));
    ASSERT_OK(write_block(*owner, round * 1024 + 1023, kMarkedValue));
    corrupt_marked_page(*owner);
    corrupt_marked_page(*mirror);
  }
  const Duration start_time = simulator->get_elapsed_time();
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_LT(simulator->get_elapsed_time() - start_time, 25s);
}

TEST_F(UnreadableRecordTest, OverwriteEndsTheWaitForABlockWhoseOnlyIntactCopyHangs) {
  options.destage_delay = 1s;
  start_cluster();
  ASSERT_OK(write_block(*owner, kMarkedBlock, kMarkedValue));
  corrupt_marked_page(*owner);
  mirror->devices.front()->make_block_hang(find_marked_page(*mirror, 0));
  simulator->run_for(30s);
  ASSERT_OK(write_block(*owner, kMarkedBlock, 1));
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(kMarkedBlock), 1);
}

TEST_F(UnreadableRecordTest, DevicesThatFailAllReadsForLongLoseNothing) {
  options.destage_delay = 1s;
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, kMarkedValue));
  for (const double error_probability : {1.0, 0.0}) {
    for (const SimulatedNode* host : {owner, mirror}) {
      host->devices.front()->get_options().read_error_probability = error_probability;
    }
    simulator->run_for(error_probability > 0 ? 6min : 1min);
  }
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(0), kMarkedValue);
}

}  // namespace
}  // namespace twinblk
