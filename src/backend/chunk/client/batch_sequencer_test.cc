#include "backend/chunk/client/batch_sequencer.h"

#include <gtest/gtest.h>

#include <optional>

namespace twinblk::backend {
namespace {

class BatchSequencerTest : public testing::Test {
 protected:
  Future<BatchSequencer::Part> start_part(std::vector<BlockRange> ranges) {
    Future<BatchSequencer::Part> part = sequencer_.start_part(std::move(ranges));
    run_ready_coroutines();
    return part;
  }

  static void end_part(Future<BatchSequencer::Part>& part) {
    part = {};
    run_ready_coroutines();
  }

  BatchSequencer sequencer_;
};

TEST_F(BatchSequencerTest, DisjointWritesInFlightShareBatchNumber) {
  auto first = start_part({{0, 2}, {8, 2}});
  auto second = start_part({{2, 6}, {10, 1}});
  ASSERT_TRUE(second.is_ready());
  EXPECT_EQ(second.get_value().get_batch_number(), 1U);
  end_part(first);
  end_part(second);
  EXPECT_EQ(start_part({{20, 1}}).get_value().get_batch_number(), 2U);
}

TEST_F(BatchSequencerTest, WriteOverEndedPartWaitsForWholeBatch) {
  auto first = start_part({{0, 4}});
  auto second = start_part({{4, 4}});
  end_part(first);
  auto overlapping = start_part({{3, 1}});
  auto disjoint = start_part({{20, 1}});
  EXPECT_FALSE(overlapping.is_ready());
  EXPECT_FALSE(disjoint.is_ready());
  end_part(second);
  ASSERT_TRUE(disjoint.is_ready());
  EXPECT_EQ(overlapping.get_value().get_batch_number(), 2U);
}

TEST_F(BatchSequencerTest, BatchWithManyRangesTakesNoFurtherPart) {
  std::vector<BlockRange> ranges;
  for (std::uint64_t block = 2; block < 40'000; block += 2) {
    ranges.push_back({block, 1});
  }
  const auto first = start_part(std::move(ranges));
  EXPECT_FALSE(start_part({{0, 1}}).is_ready());
}

}  // namespace
}  // namespace twinblk::backend
