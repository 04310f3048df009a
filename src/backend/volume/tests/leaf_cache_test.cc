#include <gtest/gtest.h>

#include "backend/volume/map/map_memory.h"
#include "base/work_counters.h"

namespace twinblk::stripe {
namespace {

TEST(LeafCacheTest, LimitEvictsTheOldestLeavesDespiteAFreeBudget) {
  const auto memory = std::make_shared<MapMemory>(kGiB, 64 * kKiB);
  Condition pressure;
  MapMemory::Account account(memory, pressure);
  for (std::uint32_t page = 0; page < 100; ++page) {
    account.insert_leaf(make_location(Ordinal{1}, page), Buffer::allocate(kBlockSize));
  }
  EXPECT_LE(memory->get_used_bytes(), 64 * kKiB);

  const std::uint64_t hit_count = get_work_count(WorkKind::kReadLeafHits);
  const std::uint64_t miss_count = get_work_count(WorkKind::kReadLeafMisses);
  for (std::uint32_t page = 0; page < 100; ++page) {
    EXPECT_EQ(account.find_leaf(make_location(Ordinal{1}, page), /*is_use=*/true).is_empty(),
              page < 85);
  }
  EXPECT_EQ(get_work_count(WorkKind::kReadLeafHits) - hit_count, 15);
  EXPECT_EQ(get_work_count(WorkKind::kReadLeafMisses) - miss_count, 85);
}

}  // namespace
}  // namespace twinblk::stripe
