// Units that arrive in parts.

#include <gtest/gtest.h>

#include "backend/node/store/device_store_fixture.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

class UnitPartsTest : public testing::Test, public StoreFixture {
 protected:
  static constexpr std::uint32_t kPageCount = 12;

  void SetUp() override { ASSERT_TRUE(restart_store().is_ok()); }

  Future<Status> start_part(std::uint32_t first_page, std::uint32_t page_count) {
    const BlockData data = make_pages(1, 2 * kPageCount).get_slice(first_page, page_count);
    return store->write_unit_part(make_unit(1, kPageCount), first_page, {data.bytes},
                                  data.checksums, SpaceClass::kDestage, loop.get_time());
  }

  ErrorCode write_part(std::uint32_t first_page, std::uint32_t page_count) {
    return wait_for(start_part(first_page, page_count)).get_code();
  }
};

TEST_F(UnitPartsTest, UnitIsAbsentUntilItsLastPartAndThenSurvivesAPowerLoss) {
  ASSERT_EQ(write_part(0, 4), ErrorCode::kOk);
  EXPECT_EQ(verify_unit(1, kPageCount), ErrorCode::kNotFound);
  device.get_options() = {.min_latency = 50ms, .max_latency = 50ms};
  const Future<Status> slow_part = start_part(4, 4);
  simulator.run_for(1ms);
  device.get_options() = {};
  ASSERT_EQ(write_part(8, 4), ErrorCode::kOk);
  ASSERT_TRUE(restart_store(CrashMode::kDiscardUnsyncedWrites).is_ok());
  EXPECT_EQ(verify_unit(1, kPageCount), ErrorCode::kOk);
}

TEST_F(UnitPartsTest, PartThatDoesNotContinueTheUnitIsRefused) {
  EXPECT_EQ(write_part(4, 8), ErrorCode::kFailedPrecondition);
  ASSERT_EQ(write_part(0, 4), ErrorCode::kOk);
  EXPECT_EQ(write_part(0, 4), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(write_part(8, 4), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(write_part(4, 9), ErrorCode::kFailedPrecondition);
  ASSERT_TRUE(restart_store().is_ok());
  EXPECT_EQ(write_part(4, 8), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(verify_unit(1, kPageCount), ErrorCode::kNotFound);
}

TEST_F(UnitPartsTest, AbandonedPartsFreeTheirSpace) {
  const std::uint64_t available_bytes = store->get_available_bytes();
  ASSERT_EQ(write_part(0, 4), ErrorCode::kOk);
  EXPECT_LT(store->get_available_bytes(), available_bytes);
  simulator.run_for(15s);
  EXPECT_EQ(store->get_available_bytes(), available_bytes);
  EXPECT_EQ(write_part(4, 8), ErrorCode::kFailedPrecondition);
}

TEST_F(UnitPartsTest, WholeUnitSupersedesItsParts) {
  ASSERT_EQ(write_part(0, 4), ErrorCode::kOk);
  ASSERT_EQ(write_unit(1, kPageCount), ErrorCode::kOk);
  EXPECT_EQ(write_part(4, 8), ErrorCode::kFailedPrecondition);
  ASSERT_TRUE(restart_store().is_ok());
  EXPECT_EQ(verify_unit(1, kPageCount), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblk::stripe
