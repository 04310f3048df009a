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

TEST(LatentDamageTest, RewriteErasesADeletedRecordAlthoughACrashInterruptedTheFirst) {
  const std::string secret = "wrapped key";
  const auto has_secret = [&secret](const auto& block) {
    return !std::ranges::search(block.second.get_bytes(), std::as_bytes(std::span(secret))).empty();
  };
  for (Duration delay = 0ms; delay < 100ms; delay = 2 * delay + 100us) {
    StoreFixture drive(kGiB);
    ASSERT_TRUE(drive.restart_store().is_ok());
    // It fills both halves.
    for (int index = 0; index < 700; ++index) {
      ASSERT_TRUE(drive.wait_for(drive.store->write_records({{"root", secret}})).is_ok());
    }
    ASSERT_TRUE(drive.wait_for(drive.store->write_records({{"root", std::nullopt}})).is_ok());
    std::uint64_t unit_count = 0;
    for (const Duration duration : {delay, Duration(10s)}) {
      drive.store->request_metadata_rewrite();
      for (int step = 0; step < 4; ++step) {
        drive.simulator.run_for(duration / 4);
        ASSERT_EQ(drive.write_unit(unit_count++, 1), ErrorCode::kOk);
      }
      ASSERT_TRUE(drive.restart_store().is_ok());
    }
    EXPECT_EQ(std::ranges::count_if(drive.device.take_snapshot(), has_secret), 0);
    for (std::uint64_t counter = 0; counter < unit_count; ++counter) {
      EXPECT_EQ(drive.verify_unit(counter, 1), ErrorCode::kOk);
    }
  }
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
