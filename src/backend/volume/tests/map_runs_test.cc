// A checkpoint stores scattered changes as a run, and keeps the map's leaves.

#include <gmock/gmock.h>

#include "backend/api/layered_volume.h"
#include "backend/volume/format/stripe_reader.h"
#include "backend/volume/map/map_memory.h"
#include "backend/volume/map/overlay.h"
#include "backend/volume/remaining_volume.h"
#include "backend/volume/tests/snapshot_fixture.h"

namespace twinblk::stripe {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

// The volume has the value 10 in about 20 leaves, all in its checkpoint.
class MapRunsTest : public SnapshotTest {
 protected:
  static constexpr std::uint64_t kBlockCount = 20'000;
  static constexpr std::uint64_t kLeafBlockCount = 1000;

  void SetUp() override {
    // Without padding, a stripe is collected only for its dead pages.
    options.stripe_data_page_count = 63;
    options.cheap_leaf_count = 4;
    open_volume();
    write_blocks({0, kBlockCount}, 10);
    release_volume();
    index_pages_ = read_last_checkpoint().index_pages;
  }

  // Writes one block of each leaf, and awaits the checkpoint.
  void write_scattered_blocks(std::uint64_t offset, std::uint64_t value) {
    for (std::uint64_t block = offset; block < kBlockCount; block += kLeafBlockCount) {
      stage_blocks({block, 1}, value);
    }
    commit_extents();
    ASSERT_TRUE(simulator.run_until([this] { return !storage.root->has_last_commit(); },
                                    std::chrono::hours(24)));
    finish_background_work();
  }

  Checkpoint read_last_checkpoint() {
    const StripePointer pointer = get_checkpoint(*storage.root)->pointer;
    return run_operation(read_checkpoint(observer.store, pointer, {}))->checkpoint;
  }

  void expect_runs() {
    const Checkpoint checkpoint = read_last_checkpoint();
    EXPECT_THAT(checkpoint.run_pages, Not(IsEmpty()));
    EXPECT_EQ(checkpoint.index_pages, index_pages_);
    verify_volume();
  }

  void expect_merged_leaves(std::uint64_t live_block_count = kBlockCount) {
    EXPECT_THAT(read_last_checkpoint().run_pages, IsEmpty());
    EXPECT_EQ(get_volume().get_usage().live_bytes, live_block_count * kBlockSize);
    verify_volume();
  }

  StripePointer find_first_run_stripe() {
    const Checkpoint checkpoint = read_last_checkpoint();
    const Ordinal ordinal = get_ordinal(checkpoint.run_pages.at(0).location);
    return std::ranges::find(checkpoint.live_stripes, ordinal, &StripeDescriptor::ordinal)
        ->stored.pointer;
  }

  std::set<std::uint32_t>& lose_first_run_page() {
    auto& pages = storage.stripes.at(find_first_run_stripe().id).unreadable_pages;
    pages.insert(get_page(read_last_checkpoint().run_pages.at(0).location));
    return pages;
  }

  std::vector<PageReference> index_pages_;
};

TEST_F(MapRunsTest, RunsSurviveAReleaseTheSweepAndANewHolder) {
  write_scattered_blocks(1, 11);
  write_scattered_blocks(2, 12);
  stage_zeroes({2, 2});
  write_scattered_blocks(1, 13);
  release_volume();
  sweep_stripes();
  verify_volume({.is_released = true});
  crash_and_reopen();
  finish_background_work();
  expect_runs();
  EXPECT_THAT(read_values({0, 5}), ElementsAre(10, 13, kUnwrittenValue, kUnwrittenValue, 10));
  EXPECT_THAT(read_values({1000, 4}), ElementsAre(10, 13, 12, 10));
}

TEST_F(MapRunsTest, RunsOfTheSameBlocksAreRewrittenAsOne) {
  for (std::uint64_t value = 11; value < 41; ++value) {
    write_scattered_blocks(1, value);
    EXPECT_LE(read_last_checkpoint().run_pages.size(), 8U);
  }
  expect_runs();
  // Only the leaves' versions of the written blocks still count.
  EXPECT_EQ(get_volume().get_usage().live_bytes,
            (kBlockCount + kBlockCount / kLeafBlockCount) * kBlockSize);
  crash_and_reopen();
  EXPECT_THAT(read_values({1000, 3}), ElementsAre(10, 40, 10));
}

TEST_F(MapRunsTest, BusyVolumeKeepsHalfOfItsAllowanceInRunsAndAnIdleOneMergesThem) {
  storage.policy.garbage_allowance = 0.11;
  std::uint64_t max_live_bytes = 0;
  for (std::uint64_t offset = 0; offset < 90; ++offset) {
    write_scattered_blocks(offset, 11);
    max_live_bytes = std::max(max_live_bytes, get_volume().get_usage().live_bytes);
  }
  EXPECT_GT(max_live_bytes, kBlockCount * 104 / 100 * kBlockSize);
  EXPECT_LE(max_live_bytes, kBlockCount * 106 / 100 * kBlockSize);
  ASSERT_THAT(read_last_checkpoint().run_pages, Not(IsEmpty()));
  simulator.run_for(3 * options.idle_interval);
  expect_merged_leaves();
}

TEST_F(MapRunsTest, RunsAreLimitedByThePaidRate) {
  write_blocks({0, 3 * kBlockCount}, 10);
  for (const std::uint64_t paid_iops : {2U, 1U}) {
    storage.policy.garbage_allowance = 0.1;
    release_volume();
    storage.policy.garbage_allowance = 0.5;
    get_volume().set_paid_iops(paid_iops);
    for (std::uint64_t block = 0; block < 3 * kBlockCount; block += 25) {
      stage_blocks({block, 1}, 11);
    }
    commit_extents();
    finish_background_work();
    ASSERT_FALSE(storage.root->has_last_commit());
    EXPECT_EQ(read_last_checkpoint().run_pages.empty(), paid_iops == 1);
  }
}

TEST_F(MapRunsTest, MergeYieldsWithinTheRunsOfOneLeaf) {
  options.min_merged_block_count = UINT64_MAX;
  crash_and_reopen();
  constexpr std::uint64_t kEntryCount = 100'000;
  std::vector<Extent> extents;
  extents.reserve(kEntryCount);
  for (std::uint64_t index = 0; index < kEntryCount; ++index) {
    extents.push_back({{kBlockCount + 2 * index, 1}});
  }
  stage_extents(std::move(extents));
  write_scattered_blocks(1, 11);
  expect_runs();
  const std::uint64_t event_count = simulator.get_event_count();
  storage.policy.garbage_allowance = 0.1;
  finish_background_work();
  EXPECT_GT(simulator.get_event_count() - event_count, kEntryCount / kSliceLength);
  expect_merged_leaves();
}

TEST_F(MapRunsTest, AdjacentBlocksAreMergedAtOnce) {
  write_blocks({0, 100}, 11);
  release_volume();
  expect_merged_leaves();
}

TEST_F(MapRunsTest, NoRunIsWrittenBeforeTheUpgradeIsFinalized) {
  loop.get_cluster_version().set_release(Release::kVersion1);
  write_scattered_blocks(1, 11);
  expect_merged_leaves();
}

TEST_F(MapRunsTest, B8NearlyFullClusterMergesTheRunsWithoutAnotherCommit) {
  stage_zeroes({500, 10});
  write_scattered_blocks(1, 11);
  expect_runs();
  storage.policy.garbage_allowance = 0.1;
  finish_background_work();
  expect_merged_leaves(kBlockCount - 10);
}

TEST_F(MapRunsTest, RunsAreMergedWhenTheirMemoryIsNeeded) {
  // Overlays may take 512 bytes, and the runs take 380.
  options.memory = create_map_memory(2 * kKiB);
  crash_and_reopen();
  write_scattered_blocks(1, 11);
  expect_runs();
  storage.is_write_blocked = [](const StripeWriteOptions&) { return true; };
  Condition pressure;
  const MapMemory::Account empty_volume(options.memory, pressure);
  MapMemory::Account other_volume(options.memory, pressure);
  other_volume.set_index_usage(400, 0);
  EXPECT_TRUE(other_volume.is_checkpoint_needed());
  finish_background_work();
  EXPECT_FALSE(other_volume.is_checkpoint_needed());
  storage.is_write_blocked = nullptr;
  finish_background_work();
  expect_merged_leaves();
}

TEST_F(MapRunsTest, SnapshotsAndTheirDifferenceIncludeTheRunsUntilADeletionMergesThem) {
  write_scattered_blocks(1, 11);
  take_snapshot(1);
  write_scattered_blocks(2, 12);
  take_snapshot(2);
  write_scattered_blocks(1, 13);
  expect_runs();
  EXPECT_THAT(read_snapshot(1, {0, 3}), ElementsAre(10, 11, 10));
  EXPECT_THAT(read_snapshot(2, {0, 3}), ElementsAre(10, 11, 12));
  EXPECT_THAT(*run_operation((*open_reader(2))->find_changed_ranges(1, {0, 2000})),
              ElementsAre(BlockRange{2, 1}, BlockRange{1002, 1}));
  commit_changes(make_deletion(1));
  finish_background_work();
  expect_merged_leaves(kBlockCount + kBlockCount / kLeafBlockCount);
  EXPECT_THAT(read_snapshot(2, {0, 3}), ElementsAre(10, 11, 12));
}

// B6. The bitmaps still have the leaves' versions of the blocks in the runs.
TEST_F(MapRunsTest, CollectionDoesNotRelocateABlockThatARunReplaces) {
  options.min_merged_block_count = UINT64_MAX;
  storage.policy.usual_code = {};
  crash_and_reopen();
  write_blocks({0, 2000}, 11);
  storage.policy.garbage_allowance = 0.1;
  release_volume();
  storage.policy.garbage_allowance = 0.5;
  stage_zeroes({2, 1});
  write_scattered_blocks(1, 12);
  const FakeStripe* stripe = find_block(0, 11).first;
  const StripeId stripe_id = stripe->stored.pointer.id;
  // The wider code makes the replicated stripes garbage.
  storage.policy.usual_code = {8, 3};
  release_volume();
  ASSERT_FALSE(storage.stripes.contains(stripe_id));
  ASSERT_THAT(read_last_checkpoint().run_pages, Not(IsEmpty()));
  crash_and_reopen();
  EXPECT_THAT(read_values({0, 4}), ElementsAre(11, 12, kUnwrittenValue, 11));
  verify_volume();
}

TEST_F(MapRunsTest, B5LostRunPageRefusesTheVolumeUntilItReturns) {
  take_snapshot(1);
  write_scattered_blocks(1, 11);
  take_snapshot(2);
  release_volume();
  holder.reset();
  std::set<std::uint32_t>& lost_pages = lose_first_run_page();
  open_volume();
  EXPECT_EQ(run_operation(get_volume().read({1, 1})).get_status().get_code(),
            ErrorCode::kCorruption);
  EXPECT_FALSE(get_volume().get_map_status().is_ok());
  EXPECT_EQ(open_reader(2).get_status().get_code(), ErrorCode::kCorruption);
  const auto remaining_state = open_reader(kRemainingStateId);
  EXPECT_EQ(run_operation((*remaining_state)->read({1, 1})).get_status().get_code(),
            ErrorCode::kCorruption);
  EXPECT_FALSE(run_checker().is_ok());
  lost_pages.clear();
  finish_background_work();
  EXPECT_THAT(read_values({0, 3}), ElementsAre(10, 11, 10));
}

TEST_F(MapRunsTest, SalvageWithoutARunPageCopiesByTheSummariesAndListsEveryBlock) {
  write_scattered_blocks(1, 11);
  holder.reset();
  lose_first_run_page();
  const Result<RemainingVolume> remaining = run_operation(open_remaining_volume(
      loop, std::make_unique<FakeStripeStore>(loop, storage),
      std::make_unique<FakeRootRegister>(loop, storage),
      {.volume_id = kVolumeId, .memory = options.memory, .root = storage.root}));
  EXPECT_THAT(decode_values(*run_operation(remaining->volume->read({0, 3})), {0, 3}),
              ElementsAre(10, 11, 10));
  EXPECT_THAT(run_operation(remaining->volume->find_written_ranges({0, 100}))->lost,
              ElementsAre(BlockRange{0, 100}));
}

TEST_F(MapRunsTest, HolderReplacesALostRunPageWithinEightCheckpoints) {
  write_scattered_blocks(1, 11);
  lose_first_run_page();
  for (std::uint64_t value = 12; value < 20; ++value) {
    write_scattered_blocks(2, value);
  }
  crash_and_reopen();
  EXPECT_THAT(read_values({0, 3}), ElementsAre(10, 11, 19));
}

TEST_F(MapRunsTest, NextCheckpointReplacesALostStripeOfTheRuns) {
  write_scattered_blocks(1, 11);
  storage.erase_stripe(find_first_run_stripe().id);
  write_scattered_blocks(2, 12);
  crash_and_reopen();
  EXPECT_THAT(read_values({0, 3}), ElementsAre(10, 11, 12));
}

TEST_F(MapRunsTest, OnlyAClosedGroupWithMapPagesCausesAMerge) {
  write_scattered_blocks(1, 11);
  const StripePointer stripe = find_first_run_stripe();
  get_volume().set_closed_groups({GroupId{to_integer(stripe.group_id) + 1000}});
  finish_background_work();
  expect_runs();
  get_volume().set_closed_groups({stripe.group_id});
  EXPECT_TRUE(simulator.run_until([&] { return !storage.stripes.contains(stripe.id); },
                                  std::chrono::minutes(1)));
}

TEST_F(MapRunsTest, RunsOverALostLeafStayReadableThroughAMerge) {
  write_scattered_blocks(1, 11);
  const auto [stripe, page] = find_first_leaf();
  stripe->unreadable_pages.insert(page);
  storage.policy.garbage_allowance = 0.1;
  crash_and_reopen();
  finish_background_work();
  storage.policy.garbage_allowance = 0.5;
  write_scattered_blocks(2, 12);
  crash_and_reopen();
  EXPECT_THAT(read_values({1, 2}), ElementsAre(11, 12));
  EXPECT_EQ(run_operation(get_volume().read({0, 1})).get_status().get_code(),
            ErrorCode::kCorruption);
}

template <std::size_t kSize>
Bytes make_bytes(const std::array<std::uint8_t, kSize>& values) {
  const auto bytes = std::as_bytes(std::span(values));
  return {bytes.begin(), bytes.end()};
}

TEST(RunFormatTest, RunPageHasTheDocumentedBytes) {
  const std::vector<MapEntry> entries = {{9, 1, make_location(Ordinal{1}, 2), 0x04030201, 2},
                                         {3, 4, Location::kZeroed, 0, 1}};
  const Bytes expected =
      make_bytes<16>({4, 0x0d, 18, 2, 0x84, 0x20, 1, 2, 3, 4, 0x27, 13, 1, 1, 0, 0});
  EXPECT_TRUE(std::ranges::equal(encode_run_page(entries).page.get_bytes().first(16), expected));
  EXPECT_EQ(*decode_run_page(expected), entries);
}

TEST(RunFormatTest, CheckpointWithRunsHasTheDocumentedBytes) {
  const Checkpoint checkpoint{.record_number = 5,
                              .run_pages = {{0, make_location(Ordinal{1}, 2), 0x04030201}}};
  Bytes expected = make_bytes<26>(
      {2, 1, 5, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0x84, 0x20, 1, 2, 3, 4});
  EXPECT_EQ(encode_checkpoint(checkpoint), expected);
  EXPECT_EQ(decode_checkpoint(expected, kVolumeId)->run_pages, checkpoint.run_pages);
  expected[1] = std::byte{3};
  EXPECT_EQ(decode_checkpoint(expected, kVolumeId).get_status().get_code(),
            ErrorCode::kUnsupported);
}

}  // namespace
}  // namespace twinblk::stripe
