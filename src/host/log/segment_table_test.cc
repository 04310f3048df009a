#include "host/log/segment_table.h"

#include <gtest/gtest.h>

namespace twinblk::log_internal {
namespace {

constexpr std::uint64_t kSegmentBytes = kMiB;
constexpr std::uint32_t kSpareCount = 8;

class SegmentTableTest : public testing::Test {
 protected:
  SegmentTableTest() { table_.set_target_limit(checkpoint_.geometry.segment_count); }

  void fill_segments(std::uint32_t count) {
    while (count > 0) {
      if (table_.begin_stamping()) {
        ++stamped_count_;
        table_.finish_stamping(1);
      } else if (table_.needs_checkpoint()) {
        Checkpoint next;
        table_.begin_checkpoint(next);
        table_.finish_checkpoint();
      } else {
        const std::uint32_t index = table_.open_segment(/*reserve_count=*/1).value();
        table_.pin_segment(index);
        table_.seal_segment(index, TimePoint());
        used_.push_back(index);
        --count;
      }
    }
  }

  void free_oldest_segments(std::uint32_t count) {
    for (; count > 0; --count, used_.pop_front()) {
      table_.unpin_segment(used_.front());
    }
  }

  std::uint32_t count_remembered_segments() const {
    std::uint32_t count = 0;
    for (std::uint32_t index = 0; index < checkpoint_.geometry.segment_count; ++index) {
      count += table_.get_segment(index).fingerprints.empty() ? 0U : 1U;
    }
    return count;
  }

  const Checkpoint checkpoint_{.geometry = *Geometry::create(512 * kSegmentBytes, kSegmentBytes)};
  SegmentTable table_{checkpoint_, (kSpareCount + 1) * kSegmentBytes};
  std::deque<std::uint32_t> used_;
  std::uint32_t stamped_count_ = 0;
};

TEST_F(SegmentTableTest, LogAboveTheSpareSizeIsStampedOnlyOnce) {
  fill_segments(100);
  const std::uint32_t initial_count = stamped_count_;
  for (int cycle = 0; cycle < 10; ++cycle) {
    free_oldest_segments(50);
    fill_segments(50);
  }
  EXPECT_LE(stamped_count_, initial_count + 5);
}

TEST_F(SegmentTableTest, DrainedLogReleasesItsFingerprints) {
  fill_segments(300);
  EXPECT_GE(count_remembered_segments(), 300U);
  free_oldest_segments(300);
  // Up to five prepared segments count as used, and two more are stamped ahead.
  EXPECT_LE(count_remembered_segments(), kSpareCount + 3 * 5 + 2);
  EXPECT_GE(count_remembered_segments(), kSpareCount);
}

}  // namespace
}  // namespace twinblk::log_internal
