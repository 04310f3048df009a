// Damage that only a wide search of the log, or a scrub that outlasts restarts, can find.

#include <gmock/gmock.h>

#include "backend/node/scrub.h"
#include "backend/node/store/device_store_fixture.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// Frames that follow the gap would be valid again once new frames have filled it.
TEST(LatentDamageTest, LongGapInTheLogFailsTheDrive) {
  StoreFixture drive(kGiB);
  ASSERT_TRUE(drive.restart_store().is_ok());
  const auto write_records = [&drive](int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(drive.wait_for(drive.store->write_records({{"key", "value"}})).is_ok());
    }
  };
  write_records(20);
  const std::vector<std::uint64_t> earlier_pages = drive.device.get_written_blocks();
  write_records(200);
  std::vector<std::uint64_t> gap_pages;
  std::ranges::set_difference(drive.device.get_written_blocks(), earlier_pages,
                              std::back_inserter(gap_pages));
  ASSERT_GT(gap_pages.size() * kBlockSize, kMiB);
  write_records(20);
  for (const std::uint64_t page : gap_pages) {
    drive.device.corrupt_bytes(page * kBlockSize);
  }
  EXPECT_THAT(std::string(drive.restart_store().get_message()),
              testing::HasSubstr("has lost the frame"));
}

TEST(LatentDamageTest, ScrubReachesEveryUnitAlthoughRestartsInterruptEachPass) {
  constexpr std::uint64_t kUnitCount = 20;
  StoreFixture drive;
  ASSERT_TRUE(drive.restart_store().is_ok());
  // Multiples of 4 share a group.
  for (std::uint64_t counter = 0; counter < 4 * kUnitCount; counter += 4) {
    ASSERT_EQ(drive.write_unit(counter, 4), ErrorCode::kOk);
  }
  ASSERT_TRUE(drive.wait_for(drive.store->write_records({{"key", "value"}})).is_ok());
  for (std::uint64_t counter = 0; counter < 4 * kUnitCount; counter += 4) {
    drive.device.corrupt_bytes(drive.get_first_page(counter) * kBlockSize);
  }
  for (int hour = 0; hour < 24; ++hour) {
    ASSERT_TRUE(drive.restart_store().is_ok());
    const Future<> scrub = scrub_drive(drive.loop, *drive.store, 24h);
    drive.simulator.run_for(1h);
  }
  EXPECT_EQ(drive.store->get_group_summaries().at(GroupId{1}).damaged_unit_count, kUnitCount);
}

}  // namespace
}  // namespace twinblk::stripe
