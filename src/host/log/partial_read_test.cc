#include <gtest/gtest.h>

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {
namespace {

constexpr std::uint64_t kBlockCount = 10;

// The parameter is true if the log restarts before the read, so that it has no checksums in memory.
class PartialReadTest : public testing::TestWithParam<bool>, protected LogHarness {
 protected:
  void SetUp() override {
    ASSERT_TRUE(is_ok(open_log()));
    ASSERT_TRUE(is_ok(append_records(1, 1, 3, kBlockCount)));
    if (GetParam()) {
      ASSERT_TRUE(is_ok(restart()));
    }
    page_ = find_data_page(record_.key);
  }

  Status verify_blocks(std::uint64_t offset, std::uint64_t count) {
    const Result<BlockData> data = simulator.run_until_ready(
        log->read(record_.key, {record_.header.range.first + offset, count}));
    RETURN_IF_ERROR(data);
    return are_equal(*data, record_.data.get_slice(offset, count))
               ? Status()
               : make_error(ErrorCode::kInternal, "offset={} has wrong data", offset);
  }

  const Record record_ = make_record(make_key(1, 2), kBlockCount);
  std::uint64_t page_ = 0;
};

TEST_P(PartialReadTest, EveryRangeIsReturned) {
  for (std::uint64_t offset = 0; offset < kBlockCount; ++offset) {
    for (std::uint64_t count = 1; offset + count <= kBlockCount; ++count) {
      EXPECT_TRUE(is_ok(verify_blocks(offset, count)));
    }
  }
}

TEST_P(PartialReadTest, CorruptBatchHeaderIsTolerated) {
  corrupt_page(page_ - 1);
  EXPECT_TRUE(is_ok(verify_blocks(3, 2)));
}

TEST_P(PartialReadTest, OnlyARangeWithAMisplacedBlockFails) {  // I17.
  write_pages(page_ + 4, get_page(page_ + 5));
  EXPECT_TRUE(is_ok(verify_blocks(2, 2)));
  EXPECT_FALSE(log->is_damaged(record_.key));
  EXPECT_TRUE(has_code(verify_blocks(3, 2), ErrorCode::kCorruption));
  EXPECT_TRUE(log->is_damaged(record_.key));
}

TEST_P(PartialReadTest, IntactBatchOfAnotherRecordIsRejected) {  // I17.
  // The same seed gives the same format id and layout.
  LogHarness other;
  ASSERT_TRUE(is_ok(other.open_log()));
  ASSERT_TRUE(is_ok(other.append_records(2, 1, 3, kBlockCount)));
  ASSERT_EQ(other.find_data_page(make_key(2, 2)), page_);
  write_pages(page_ - 1, other.get_page(page_ - 1));
  write_pages(page_, other.get_page(page_));
  EXPECT_TRUE(has_code(verify_blocks(0, 1), ErrorCode::kCorruption));
}

TEST_P(PartialReadTest, BatchHeaderIsNeededOnlyAfterARestart) {
  interceptor.unreadable_pages = {page_ - 1, page_};
  EXPECT_TRUE(has_code(verify_blocks(3, 1), GetParam() ? ErrorCode::kIoError : ErrorCode::kOk));
}

INSTANTIATE_TEST_SUITE_P(Restart, PartialReadTest, testing::Bool());

}  // namespace
}  // namespace twinblk::log_internal
