#include "host/read_cache/cache_index.h"

#include <gtest/gtest.h>

#include <set>

#include "support/simulator/random_source.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kMaxBlockCount = kMaxVolumeSizeBytes / kBlockSize;

BlockLocation find_block(CacheIndex& index, TenantId tenant_id, std::uint64_t block) {
  BlockLocation location;
  index.find_blocks(tenant_id, {block, 1}, block + 1, {&location, 1});
  return location;
}

TEST(CacheIndexTest, ScatteredBlocksFillSpaceWithinMemoryLimit) {
  for (const std::uint64_t device_size_bytes : {4 * kMiB, 5 * kMiB, 16 * kMiB, 1 * kGiB}) {
    CacheIndex index(device_size_bytes, device_size_bytes / 4);
    ASSERT_TRUE(index.move_start_offset(device_size_bytes / 4));
    const TenantId tenant_id = *index.add_tenant();
    const std::uint64_t space_block_count = device_size_bytes / 4 * 3 / kBlockSize;
    RandomSource random(1);
    for (std::uint64_t count = 0; count < 2 * space_block_count; ++count) {
      index.insert_block(tenant_id, random.generate_below(kMaxBlockCount), 0,
                         FillCause::kRandomRead);
    }
    EXPECT_LE(index.get_size_bytes(), device_size_bytes / 500);
    EXPECT_GE(index.get_entry_count(tenant_id),
              space_block_count * (device_size_bytes < kGiB ? 66 : 99) / 100);
  }
}

TEST(CacheIndexTest, IndexOfProductionDeviceGrowsWithUse) {
  constexpr std::uint64_t kDeviceSizeBytes = 2'000'000'000'000;
  CacheIndex index(kDeviceSizeBytes, kDeviceSizeBytes / 4);
  ASSERT_TRUE(index.move_start_offset(kDeviceSizeBytes / 4));
  EXPECT_LT(index.get_size_bytes(), 50 * kMiB);
  EXPECT_GT(index.get_slot_count() * kBlockSize, kDeviceSizeBytes / 100 * 74);
  EXPECT_LE(index.get_size_bytes() + index.get_set_count() * CacheSet::kMaxHeapSizeBytes,
            kDeviceSizeBytes / 500);
}

TEST(CacheIndexTest, SlotsAreDistinctAndAboveStartOffset) {
  CacheIndex index(64 * kMiB, 16 * kMiB);
  const TenantId tenant_id = *index.add_tenant();
  for (const std::uint64_t offset : {16 * kMiB, 50 * kMiB + 1, 64 * kMiB, 30 * kMiB}) {
    while (!index.move_start_offset(offset)) {
    }
    std::set<std::uint64_t> slots;
    for (std::uint64_t block = 0; block < 30'000; ++block) {
      index.insert_block(tenant_id, block, 0, FillCause::kRandomRead);
    }
    for (std::uint64_t block = 0; block < 30'000; ++block) {
      const BlockLocation location = find_block(index, tenant_id, block);
      if (location.is_resident()) {
        ASSERT_GE(location.slot * kBlockSize, offset);
        ASSERT_LT(location.slot * kBlockSize, 64 * kMiB);
        ASSERT_TRUE(slots.insert(location.slot).second);
      }
    }
    EXPECT_EQ(slots.size(), index.get_slot_count());
  }
}

TEST(CacheIndexTest, FullCacheAdmitsOnlyWrittenBlocksThatHaveGhosts) {
  CacheIndex index(64 * kMiB, 16 * kMiB);
  ASSERT_TRUE(index.move_start_offset(16 * kMiB));
  const TenantId tenant_id = *index.add_tenant();
  const std::uint64_t block_count = index.get_slot_count() * 5 / 4;
  for (std::uint64_t block = 0; block < block_count; ++block) {
    index.insert_block(tenant_id, block, 0, FillCause::kRandomRead);
  }
  std::uint64_t new_count = 0;
  for (std::uint64_t block = block_count; block < block_count + 1000; ++block) {
    new_count += index.insert_block(tenant_id, block, 0, FillCause::kWrite) != kNoSlot ? 1 : 0;
  }
  EXPECT_LT(new_count, 10);
  for (std::uint64_t block = 0; block < 1000; ++block) {
    index.insert_block(tenant_id, block, 0, FillCause::kWrite);
    ASSERT_TRUE(find_block(index, tenant_id, block).is_resident()) << "block=" << block;
  }
}

TEST(CacheIndexTest, FullCacheStoresFirstMissesOnlyWhileTheyAreReadAgain) {
  CacheIndex index(64 * kMiB, 16 * kMiB);
  ASSERT_TRUE(index.move_start_offset(16 * kMiB));
  const std::array tenant_ids{*index.add_tenant(), *index.add_tenant()};
  RandomSource random(1);
  // Reads new blocks `read_count` times each, and counts those that their first miss stores.
  const auto count_fills = [&](TenantId tenant_id, int block_count, int read_count) {
    int fill_count = 0;
    for (int count = 0; count < block_count; ++count) {
      const std::uint64_t block = random.generate_below(kMaxBlockCount);
      for (int read_index = 0; read_index < read_count; ++read_index) {
        BlockLocation location;
        index.find_blocks(tenant_id, {block, 1}, 0, {&location, 1});
        const std::uint64_t slot = index.insert_block(tenant_id, block, 0, FillCause::kRandomRead);
        fill_count += read_index == 0 && slot != kNoSlot ? 1 : 0;
      }
      EXPECT_TRUE(read_count == 1 || find_block(index, tenant_id, block).is_resident());
    }
    return fill_count;
  };
  count_fills(tenant_ids[0], 100'000, 1);
  EXPECT_LT(count_fills(tenant_ids[0], 1000, 1), 100);
  EXPECT_EQ(count_fills(tenant_ids[1], 1000, 1), 1000);
  count_fills(tenant_ids[0], 30'000, 2);
  EXPECT_EQ(count_fills(tenant_ids[0], 1000, 2), 1000);
}

TEST(CacheIndexTest, RunTakesAdjacentSlotsOfAFullCacheUnlessTheyAreReserved) {
  for (const bool is_reserved : {false, true}) {
    CacheIndex index(64 * kMiB, 16 * kMiB);
    ASSERT_TRUE(index.move_start_offset(16 * kMiB));
    const std::array tenant_ids{*index.add_tenant(), *index.add_tenant()};
    index.set_weight(tenant_ids[1], is_reserved ? 1 : 0);
    // The ways alternate between the tenants, and between the probation and main queues.
    for (std::uint64_t count = 0; count < index.get_slot_count() / 2; ++count) {
      index.insert_block(tenant_ids[0], count * kLineBlockCount, 0, FillCause::kRandomRead);
      index.insert_block(tenant_ids[1], count * kLineBlockCount, 0, FillCause::kFrequentImport);
    }
    const std::uint64_t neighbor_entry_count = index.get_entry_count(tenant_ids[1]);
    int run_count = 0;
    for (std::uint64_t block = kMaxBlockCount - 1600, next_slot = 0; block < kMaxBlockCount;
         ++block) {
      const std::uint64_t slot =
          index.insert_block(tenant_ids[0], block, 0, FillCause::kRandomRead);
      run_count += std::exchange(next_slot, slot + 1) == slot ? 0 : 1;
    }
    if (is_reserved) {
      EXPECT_EQ(index.get_entry_count(tenant_ids[1]), neighbor_entry_count);
    } else {
      EXPECT_LT(run_count, 300);
    }
  }
}

TEST(CacheIndexTest, UsedSetsFollowInsertionsPromotionsAndRemovals) {
  using enum CacheSet::Queue;
  CacheIndex index(16 * kMiB, 4 * kMiB);
  const std::array tenant_ids{*index.add_tenant(), *index.add_tenant()};
  RandomSource random(1);
  for (int round = 0; round < 100; ++round) {
    index.move_start_offset(random.generate_between(4, 6) * kMiB);
    for (int count = 0; count < 500; ++count) {
      const bool is_rare = random.generate_bool(0.02);
      const TenantId tenant_id = tenant_ids.at(is_rare ? 1 : 0);
      const std::uint64_t block = random.generate_below(is_rare ? 50 : 8000) * 7;
      BlockLocation location;
      index.find_blocks(tenant_id, {block, 1}, 0, {&location, 1});
      index.insert_block(
          tenant_id, block, 0,
          random.generate_bool(0.3) ? FillCause::kSequentialRead : FillCause::kRandomRead);
      index.remove_blocks(tenant_id, {block + 7, 1});
    }
    for (const TenantId tenant_id : tenant_ids) {
      for (const CacheSet::Queue queue : {kStream, kProbation, kMain}) {
        for (std::uint64_t set_index = 0; set_index < index.get_set_count(); ++set_index) {
          ASSERT_EQ(index.find_used_set(tenant_id, set_index, queue) != set_index,
                    index.list_blocks_in_set(tenant_id, set_index, queue).empty());
        }
      }
    }
  }
}

TEST(CacheIndexTest, SweepRemovesOnlyGivenRangeOfGivenTenant) {
  CacheIndex index(64 * kMiB, 16 * kMiB);
  ASSERT_TRUE(index.move_start_offset(16 * kMiB));
  const TenantId swept_id = *index.add_tenant();
  const TenantId other_id = *index.add_tenant();
  constexpr BlockRange kInserted{kMaxBlockCount - 3000, 3000};
  constexpr BlockRange kRemoved{kInserted.first + 5, 2990};
  for (std::uint64_t block = kInserted.first; block < kInserted.get_end(); ++block) {
    index.insert_block(swept_id, block, 0, FillCause::kRandomRead);
    index.insert_block(other_id, block, 0, FillCause::kRandomRead);
  }
  for (std::uint64_t set_index = 0; set_index < index.get_set_count(); ++set_index) {
    index.remove_blocks_in_set(swept_id, kRemoved, set_index);
  }
  for (std::uint64_t block = kInserted.first; block < kInserted.get_end(); ++block) {
    ASSERT_NE(find_block(index, swept_id, block).is_resident(), kRemoved.overlaps({block, 1}));
  }
  EXPECT_EQ(index.get_entry_count(other_id), kInserted.count);
}

}  // namespace
}  // namespace twinblk
