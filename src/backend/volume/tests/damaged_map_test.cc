// A lost page of the map costs only the blocks that nothing else locates.

#include <gmock/gmock.h>

#include "backend/volume/remaining_volume.h"
#include "backend/volume/tests/snapshot_fixture.h"
#include "base/block_ranges.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::stripe {
namespace {

using testing::Each;
using testing::ElementsAre;

class DamagedMapTest : public SnapshotTest {
 protected:
  using Page = std::pair<FakeStripe*, std::uint32_t>;

  void SetUp() override {
    // Without padding, a stripe is collected only for its dead pages.
    options.stripe_data_page_count = 63;
    open_volume();
  }

  // Returns the newest page that `decode_page` accepts.
  template <typename Decoder>
  Page find_map_page(Decoder decode_page) {
    for (auto next = storage.stripes.rbegin(); next != storage.stripes.rend(); ++next) {
      for (std::uint32_t page = 0; page < next->second.pages.size(); ++page) {
        if (const auto items = decode_page(next->second.pages[page].bytes.get_bytes());
            items.is_ok() && !items->empty()) {
          return {&next->second, page};
        }
      }
    }
    return {nullptr, 0};
  }

  static void lose_page(Page page) {
    ASSERT_NE(page.first, nullptr);
    page.first->unreadable_pages.insert(page.second);
  }
  void lose_last_record() {
    storage.erase_stripe(decode_stripe_id(storage.root->last_commit().id()));
  }

  // Leaves one dead page in a stripe of each of the first two leaves.
  void write_stripes_with_dead_pages() {
    write_blocks({0, 4000}, 10);
    write_blocks({5, 1}, 11);
    write_blocks({3000, 1}, 11);
    release_volume();
    holder.reset();
  }

  // The snapshot 1 and the value 10 are in the checkpoint. The value 11 is in the last record.
  void write_checkpoint_and_record() {
    write_blocks({0, 100}, 10);
    take_snapshot(1);
    release_volume();
    write_blocks({50, 10}, 11);
  }

  std::unique_ptr<BackendVolume> open_remains(RemainingVolumeOptions remaining) {
    remaining.volume_id = kVolumeId;
    remaining.memory = options.memory;
    Result<RemainingVolume> opened = run_operation(open_remaining_volume(
        loop, std::make_unique<FakeStripeStore>(loop, storage),
        std::make_unique<FakeRootRegister>(loop, storage), std::move(remaining)));
    return std::move(opened->volume);
  }
  std::unique_ptr<BackendVolume> open_remains() { return open_remains({.root = storage.root}); }

  Values read_remains(BackendVolume& volume, BlockRange range) {
    return decode_values(*run_operation(volume.read(range)), range);
  }
  std::vector<BlockRange> list_unverified_ranges(BackendVolume& volume) {
    return run_operation(volume.find_written_ranges({0, 1000}))->lost;
  }

  ErrorCode get_read_error(std::uint64_t block) {
    return run_operation(get_volume().read({block, 1})).get_status().get_code();
  }

  // More commits than may wait for a checkpoint.
  void expect_progress(std::uint64_t first_block) {
    for (std::uint64_t index = 0; index < 100; ++index) {
      stage_blocks({first_block + index, 1}, 20);
      const Future<Result<CommitState>> commit = start_commit();
      ASSERT_TRUE(simulator.run_until([&] { return commit.is_ready(); }, std::chrono::minutes(1)));
    }
  }
};

TEST_F(DamagedMapTest, LostBitmapPageIsRebuiltFromTheLeaves) {
  write_stripes_with_dead_pages();
  ASSERT_NO_FATAL_FAILURE(lose_page(find_map_page(decode_bitmap_page)));
  open_volume();
  ASSERT_NO_FATAL_FAILURE(expect_progress(6));
  release_volume();
  EXPECT_THAT(read_values({4, 3}), ElementsAre(10, 11, 20));
  EXPECT_EQ(verify_volume().usage.live_bytes, 4000 * kBlockSize);
}

// B6. The relocation of the dead page would give block 5 its former contents.
TEST_F(DamagedMapTest, StripeIsNotCollectedWhileItsBitmapAndALeafAreLost) {
  write_stripes_with_dead_pages();
  const Page leaf = find_first_leaf();
  ASSERT_NO_FATAL_FAILURE(lose_page(find_map_page(decode_bitmap_page)));
  ASSERT_NO_FATAL_FAILURE(lose_page(leaf));
  for (int count = 0; count < 2; ++count) {
    crash_and_reopen();
    ASSERT_NO_FATAL_FAILURE(expect_progress(6));
    for (std::uint64_t block = 200; block < 4000; block += 64) {
      stage_blocks({block, 48}, 21);
    }
    commit_extents();
    release_volume();
    EXPECT_EQ(get_read_error(5), ErrorCode::kCorruption);
  }
  leaf.first->unreadable_pages.erase(leaf.second);
  crash_and_reopen();
  write_blocks({3999, 1}, 22);
  release_volume();
  EXPECT_THAT(read_values({4, 3}), ElementsAre(10, 11, 20));
  verify_volume();
}

TEST_F(DamagedMapTest, LostIndexPageFailsOnlyItsBlocksAndIsUsedWhenItReturns) {
  write_blocks({0, 4000}, 10);
  release_volume();
  write_blocks({10, 1}, 11);
  holder.reset();
  const Page page = find_map_page(decode_index_page);
  ASSERT_NO_FATAL_FAILURE(lose_page(page));
  open_volume();
  ASSERT_EQ(get_read_error(10), ErrorCode::kOk);
  for (std::uint64_t snapshot_id = 1; snapshot_id <= 2; ++snapshot_id) {
    ASSERT_NO_FATAL_FAILURE(expect_progress(100 * snapshot_id));
    take_snapshot(snapshot_id);
    release_volume();
    sweep_stripes();
    crash_and_reopen();
  }
  EXPECT_EQ(get_read_error(2000), ErrorCode::kCorruption);
  EXPECT_EQ(read_value(10), 11U);
  EXPECT_THAT(read_values({100, 200}), Each(20));
  EXPECT_THAT(read_snapshot(1, {100, 100}), Each(20));

  page.first->unreadable_pages.clear();
  finish_background_work();
  EXPECT_EQ(get_volume().get_failure().get_code(), ErrorCode::kFenced);
  crash_and_reopen();
  release_volume();
  EXPECT_THAT(read_values({9, 2}), ElementsAre(10, 11));
  EXPECT_THAT(read_snapshot(1, {199, 2}), ElementsAre(20, 10));
  verify_volume();
}

TEST_F(DamagedMapTest, SnapshotReaderUsesAnIndexPageThatReturns) {
  write_blocks({0, 4000}, 10);
  take_snapshot(1);
  release_volume();
  holder.reset();
  const Page page = find_map_page(decode_index_page);
  ASSERT_NO_FATAL_FAILURE(lose_page(page));
  const std::unique_ptr<SnapshotReader> reader = *open_reader(1);
  ASSERT_EQ(run_operation(reader->read({9, 1})).get_status().get_code(), ErrorCode::kCorruption);
  page.first->unreadable_pages.clear();
  simulator.run_for(std::chrono::seconds(6));
  ASSERT_TRUE(run_operation(reader->read({9, 1})).is_ok());
  EXPECT_THAT(read_through(*reader, {0, 4000}), Each(10));
}

TEST_F(DamagedMapTest, SnapshotReaderListsALostLeafAsAllocated) {
  write_blocks({0, 4000}, 10);
  take_snapshot(1);
  release_volume();
  ASSERT_NO_FATAL_FAILURE(lose_page(find_first_leaf()));
  holder.reset();
  const std::unique_ptr<SnapshotReader> reader = *open_reader(1);
  const Result<WrittenRanges> written = run_operation(reader->find_written_ranges({0, 9000}));
  ASSERT_TRUE(written.is_ok());
  EXPECT_THAT(written->allocated, ElementsAre(BlockRange{0, 4000}));
}

TEST_F(DamagedMapTest, LostRecordSparesOnlyTheSnapshotsOfTheCheckpoint) {
  write_checkpoint_and_record();
  const StripeId record_id = decode_stripe_id(storage.root->last_commit().id());
  take_snapshot(2);
  holder.reset();
  storage.erase_stripe(record_id);
  ASSERT_TRUE(open_reader(1).is_ok());
  EXPECT_THAT(read_snapshot(1, {0, 100}), Each(10));
  EXPECT_EQ(open_reader(2).get_status().get_code(), ErrorCode::kCorruption);
}

// A crash may leave the record of a snapshot that the next holder takes with other contents.
TEST_F(DamagedMapTest, SnapshotIsExactOrRefusedWhicheverRecordIsLost) {
  constexpr BlockRange kRange{0, 200};
  write_blocks(kRange, 1);
  auto& random = simulator.get_random();
  std::map<std::uint64_t, Values> snapshots;
  int readable_count = 0;
  for (std::uint64_t value = 2; value < 14; ++value) {
    write_blocks({random.generate_between(0, 99), random.generate_between(1, 100)}, value);
    const std::optional<proto::Root> root = storage.root;
    take_snapshot(value);
    if (value % 3 == 0) {
      holder.reset();
      storage.root = root;
      open_volume();
      stage_blocks({0, 10}, 100 + value);
      take_snapshot(value);
    }
    snapshots[value] = read_values(kRange);
  }
  holder.reset();
  for (auto& [id, stripe] : storage.stripes) {
    stripe.unreadable_pages.insert(static_cast<std::uint32_t>(stripe.pages.size() - 1));
    for (const auto& [snapshot_id, expected] : snapshots) {
      const auto reader = open_reader(snapshot_id);
      const Result<std::vector<Extent>> extents =
          reader.is_ok() ? run_operation((*reader)->read(kRange)) : reader.get_status();
      if (extents.is_ok()) {
        ASSERT_EQ(decode_values(*extents, kRange), expected) << snapshot_id;
        ++readable_count;
      }
    }
    stripe.unreadable_pages.clear();
  }
  EXPECT_GT(readable_count, 0);
}

TEST_F(DamagedMapTest, UncommittedRecordDoesNotReplaceTheLostOne) {
  write_checkpoint_and_record();
  const std::optional<proto::Root> root = storage.root;
  take_snapshot(2);
  const StripeId uncommitted_id = decode_stripe_id(storage.root->last_commit().id());
  holder.reset();
  storage.root = root;
  open_volume();
  stage_blocks({0, 10}, 12);
  take_snapshot(2);
  holder.reset();
  lose_last_record();
  ASSERT_TRUE(storage.stripes.contains(uncommitted_id));
  EXPECT_EQ(open_reader(2).get_status().get_code(), ErrorCode::kCorruption);
}

TEST_F(DamagedMapTest, SnapshotInARecordBeforeTheLostOneIsReadable) {
  write_checkpoint_and_record();
  take_snapshot(2);
  write_blocks({51, 1}, 12);
  holder.reset();
  lose_last_record();
  ASSERT_TRUE(open_reader(2).is_ok());
  EXPECT_THAT(read_snapshot(2, {49, 3}), ElementsAre(10, 11, 11));
}

// Only the lost record shows that the one of snapshot 3 was committed.
TEST_F(DamagedMapTest, EverySnapshotOfAnEarlierHolderSurvivesALostRecord) {
  write_checkpoint_and_record();
  take_snapshot(2);
  take_snapshot(3);
  crash_and_reopen();
  write_blocks({51, 1}, 12);
  holder.reset();
  lose_last_record();
  int refused_count = 0;
  for (const std::uint64_t snapshot_id : {1U, 2U, 3U}) {
    refused_count += open_reader(snapshot_id).is_ok() ? 0 : 1;
  }
  expect_at_most("refused_snapshot_count", refused_count, 0,
                 ExpectedFailure{.regression_limit = 1});
}

// The snapshot would otherwise read zeroes in place of its flattened blocks.
TEST_F(DamagedMapTest, SnapshotIsUnreadableIfALostRecordMayHaveReplacedItsParent) {
  holder.reset();
  set_parent(200);
  open_volume();
  take_snapshot(1);
  release_volume();
  ASSERT_TRUE(run_operation(get_volume().commit_base_extents({create_extent({0, 8}, 9)})).is_ok());
  proto::RootChanges removal;
  removal.set_removes_parent(true);
  commit_changes(removal);
  holder.reset();
  lose_last_record();
  EXPECT_EQ(open_reader(1).get_status().get_code(), ErrorCode::kCorruption);
}

TEST_F(DamagedMapTest, RemainingStateHasTheCheckpointAndTheRecordsAfterALostOne) {
  write_checkpoint_and_record();
  const StripeId record_id = decode_stripe_id(storage.root->last_commit().id());
  write_blocks({51, 1}, 12);
  holder.reset();
  storage.erase_stripe(record_id);
  EXPECT_THAT(read_remains(*open_remains(), {49, 3}), ElementsAre(10, 10, 12));
  EXPECT_THAT(list_unverified_ranges(*open_remains()),
              ElementsAre(BlockRange{0, 51}, BlockRange{52, 948}));
  open_volume();
  finish_background_work();
  EXPECT_FALSE(get_volume().get_map_status().is_ok());
}

TEST_F(DamagedMapTest, RemainingStateHasTheRecordsBeforeALostOneAndItsOtherStripes) {
  write_checkpoint_and_record();
  stage_extents({Extent{.range = {0, 2}}});
  commit_extents();
  write_blocks({200, 70}, 12);
  const StripeId record_id = decode_stripe_id(storage.root->last_commit().id());
  write_blocks({201, 1}, 13);
  holder.reset();
  storage.erase_stripe(record_id);
  const std::unique_ptr<BackendVolume> reader = open_remains();
  EXPECT_TRUE(run_operation(reader->read({0, 2}))->front().is_zero());
  EXPECT_THAT(read_remains(*reader, {49, 2}), ElementsAre(10, 11));
  EXPECT_THAT(read_remains(*reader, {200, 3}), ElementsAre(12, 13, 12));
}

TEST_F(DamagedMapTest, RemainingStateOfALostCheckpointHasTheBlocksOfTheSurvivingStripes) {
  write_blocks({0, 200}, 9);
  write_checkpoint_and_record();
  holder.reset();
  storage.erase_stripe(decode_stripe_id(storage.root->checkpoint().id()));
  const std::unique_ptr<BackendVolume> reader = open_remains();
  EXPECT_THAT(read_remains(*reader, {0, 50}), Each(10));
  EXPECT_THAT(read_remains(*reader, {50, 10}), Each(11));
  EXPECT_THAT(read_remains(*reader, {100, 100}), Each(9));
  EXPECT_THAT(list_unverified_ranges(*reader), ElementsAre(BlockRange{0, 50}, BlockRange{60, 940}));
}

TEST_F(DamagedMapTest, RemainingStateOfALostCheckpointHasMoreBlocksThanFitIntoMemory) {
  for (std::uint64_t value = 1; value <= 10; ++value) {
    write_blocks({(value * 3 % 10) * 100, 100}, value);
  }
  take_snapshot(1);
  write_blocks({250, 500}, 11);
  release_volume();
  const Values expected = read_values({0, 1000});
  holder.reset();
  storage.erase_stripe(decode_stripe_id(storage.root->checkpoint().id()));
  const auto volume = open_remains({.root = storage.root, .max_entry_bytes = 4 * kKiB});
  EXPECT_EQ(read_remains(*volume, {0, 1000}), expected);
  EXPECT_THAT(*run_operation(volume->find_allocated_ranges({0, 2000})),
              ElementsAre(BlockRange{0, 1000}));
}

TEST_F(DamagedMapTest, SnapshotOfALostCheckpointShowsNoLaterWrite) {
  for (std::uint64_t value = 1; value <= 3; ++value) {
    write_blocks({0, 126}, value);
    take_snapshot(value);
  }
  release_volume();
  holder.reset();
  storage.erase_stripe(decode_stripe_id(storage.root->checkpoint().id()));
  RemainingVolumeOptions remaining{.root = storage.root, .snapshot_id = 2};
  EXPECT_THAT(read_remains(*open_remains(remaining), {0, 126}), Each(testing::Le(2)));
  remaining.generations = {{0, 3}};
  EXPECT_THAT(read_remains(*open_remains(remaining), {0, 126}), Each(2));
}

TEST_F(DamagedMapTest, EveryWrongBlockIsUnverifiedWhicheverStripeIsLost) {
  constexpr BlockRange kRange{0, 400};
  write_blocks(kRange, 1);
  auto& random = simulator.get_random();
  std::uint64_t wrong_count = 0;
  for (std::uint64_t value = 2; value < 50; ++value) {
    const BlockRange range{random.generate_between(0, 299), random.generate_between(1, 100)};
    if (value % 4 == 0) {
      stage_extents({Extent{.range = range}});
      commit_extents();
    } else {
      write_blocks(range, value);
    }
    if (value % 10 == 3) {
      take_snapshot(value);
    } else if (value % 10 == 6) {
      revert_volume(value - 3);
    } else if (value % 17 == 0) {
      release_volume();
    }
    const Values expected = read_values(kRange);
    holder.reset();
    for (auto& [id, stripe] : storage.stripes) {
      stripe.unreadable_pages.insert(static_cast<std::uint32_t>(stripe.pages.size() - 1));
      const std::unique_ptr<BackendVolume> volume = open_remains();
      const std::vector<BlockRange> unverified = list_unverified_ranges(*volume);
      const Result<std::vector<Extent>> extents = run_operation(volume->read(kRange));
      const Values values = extents.is_ok() ? decode_values(*extents, kRange) : expected;
      for (std::uint64_t block = 0; block < kRange.count; ++block) {
        if (values[block] != expected[block]) {
          ++wrong_count;
          ASSERT_FALSE(clip_ranges(unverified, {block, 1}).empty()) << value << " " << block;
        }
      }
      stripe.unreadable_pages.clear();
    }
    open_volume();
  }
  EXPECT_GT(wrong_count, 0U);
}

TEST_F(DamagedMapTest, RemainingStateOmitsTheBlocksOfARevertToALostSnapshot) {
  write_checkpoint_and_record();
  revert_volume(1);
  write_blocks({51, 1}, 12);
  holder.reset();
  storage.erase_stripe(decode_stripe_id(storage.root->checkpoint().id()));
  EXPECT_THAT(read_remains(*open_remains(), {50, 2}), ElementsAre(10, 12));
}

TEST_F(DamagedMapTest, RemainingStateOfALostIndexHasTheBlocksOfTheCheckpointsStripes) {
  write_checkpoint_and_record();
  holder.reset();
  ASSERT_NO_FATAL_FAILURE(lose_page(find_map_page(decode_index_page)));
  const std::unique_ptr<BackendVolume> volume = open_remains();
  EXPECT_THAT(read_remains(*volume, {49, 2}), ElementsAre(10, 11));
  EXPECT_THAT(list_unverified_ranges(*volume), ElementsAre(BlockRange{0, 50}, BlockRange{60, 940}));
}

// The summaries of the checkpoint's stripes still locate them.
TEST_F(DamagedMapTest, RemainingStateHasTheBlocksOfALostLeaf) {
  write_blocks({0, 4000}, 10);
  release_volume();
  ASSERT_NO_FATAL_FAILURE(lose_page(find_first_leaf()));
  holder.reset();
  const std::unique_ptr<BackendVolume> volume = open_remains();
  for (std::uint64_t block = 0; block < 4000; ++block) {
    ASSERT_TRUE(run_operation(volume->read({block, 1})).is_ok()) << block;
  }
  EXPECT_THAT(read_remains(*volume, {0, 4000}), Each(10));
}

TEST_F(DamagedMapTest, LostLeafYieldsNoDeadPageAndIsUnverifiedUntilItIsOverwritten) {
  write_blocks({0, 4000}, 10);
  write_blocks({5, 1}, 11);
  stage_extents({Extent{.range = {6, 1}}});
  commit_extents();
  release_volume();
  write_blocks({8, 1}, 12);
  const Values expected = read_values({7, 3993});
  ASSERT_NO_FATAL_FAILURE(lose_page(find_first_leaf()));
  holder.reset();
  const auto volume = open_remains({.root = storage.root, .max_entry_bytes = 4 * kKiB});
  EXPECT_THAT(read_remains(*volume, {4, 2}), ElementsAre(10, 11));
  EXPECT_TRUE(run_operation(volume->read({6, 1}))->front().is_zero());
  EXPECT_EQ(read_remains(*volume, {7, 3993}), expected);
  EXPECT_THAT(run_operation(volume->find_written_ranges({0, 100}))->lost,
              ElementsAre(BlockRange{0, 8}, BlockRange{9, 91}));
  EXPECT_THAT(run_operation(volume->find_written_ranges({2000, 2000}))->lost, testing::IsEmpty());
}

// Only the leaf says that the snapshot's version is discarded.
TEST_F(DamagedMapTest, DiscardedBlockOfALostLeafIsUnverified) {
  write_blocks({0, 4000}, 10);
  take_snapshot(1);
  stage_extents({Extent{.range = {6, 1}}});
  commit_extents();
  write_blocks({7, 1}, 11);
  release_volume();
  ASSERT_NO_FATAL_FAILURE(lose_page(find_first_leaf()));
  holder.reset();
  EXPECT_THAT(clip_ranges(list_unverified_ranges(*open_remains()), {6, 1}), testing::SizeIs(1));
  EXPECT_THAT(read_remains(*open_remains(), {7, 2}), ElementsAre(11, 10));
  EXPECT_THAT(read_remains(*open_remains({.root = storage.root, .snapshot_id = 1}), {0, 4000}),
              Each(10));
}

TEST_F(DamagedMapTest, LeafThatALaterCheckpointHasDeletedIsNotTakenForLost) {
  write_blocks({0, 4000}, 10);
  release_volume();
  const std::unique_ptr<BackendVolume> volume = open_remains();
  write_blocks({0, 4000}, 11);
  release_volume();
  sweep_stripes();
  EXPECT_EQ(run_operation(volume->read({0, 4000})).get_status().get_code(), ErrorCode::kConflict);
}

TEST_F(DamagedMapTest, StripesOfALostLastRecordCountIfTheLogIsTrimmedBeyondTheOthers) {
  write_blocks({0, 10}, 10);
  write_blocks({0, 70}, 11);
  const Sequence trim_sequence = get_volume().get_commit_state().destaged_sequence;
  holder.reset();
  lose_last_record();
  EXPECT_THAT(read_remains(*open_remains({}), {0, 10}), Each(10));
  EXPECT_THAT(read_remains(*open_remains({.trim_sequence = trim_sequence}), {0, 63}), Each(11));
}

// Collection, reverts and crashes leave stripes whose blocks are not current.
TEST_F(DamagedMapTest, StripesAloneYieldTheContentsAtAnyTime) {
  constexpr BlockRange kRange{0, 600};
  write_blocks(kRange, 1);
  auto& random = simulator.get_random();
  for (std::uint64_t value = 2; value < 80; ++value) {
    write_blocks({random.generate_between(0, 499), random.generate_between(1, 100)}, value);
    if (value % 20 == 5) {
      take_snapshot(value);
    } else if (value % 20 == 12) {
      revert_volume(value - 7);
    } else if (value % 7 == 0) {
      release_volume();
    }
    const Values expected = read_values(kRange);
    stage_blocks({0, 200}, 1000);
    simulator.run_for(std::chrono::milliseconds(value % 10));
    holder.reset();
    ASSERT_EQ(read_remains(*open_remains({}), kRange), expected) << value;
    open_volume();
  }
}

TEST_F(DamagedMapTest, LostExtentFailsItsReadsInEveryStateThatSeesIt) {
  write_blocks({0, 8}, 10);
  take_snapshot(1);
  stage_extents({Extent{.range = {2, 2}, .is_lost = true}});
  take_snapshot(2);
  write_blocks({3, 1}, 11);
  for (int count = 0; count < 2; ++count) {
    crash_and_reopen();
    EXPECT_EQ(get_read_error(2), ErrorCode::kCorruption);
    EXPECT_THAT(read_values({3, 2}), ElementsAre(11, 10));
    EXPECT_THAT(read_snapshot(1, {0, 8}), Each(10));
    const std::unique_ptr<SnapshotReader> reader = *open_reader(2);
    EXPECT_EQ(run_operation(reader->read({3, 1})).get_status().get_code(), ErrorCode::kCorruption);
    EXPECT_THAT(run_operation(get_volume().find_written_ranges({0, 8}))->allocated,
                ElementsAre(BlockRange{0, 8}));
    EXPECT_EQ(run_checker()->lost_block_count, 2U);
    release_volume();
  }
}

TEST_F(DamagedMapTest, DiscardedExtentsLeaveNoStripeAndNoEntry) {
  write_blocks({0, 8}, 10);
  release_volume();
  const std::uint64_t raw_bytes = storage.raw_bytes;
  stage_blocks({0, 500}, 11);
  run_operation(get_volume().discard_staged_extents());
  finish_background_work();
  EXPECT_EQ(storage.raw_bytes, raw_bytes);
  write_blocks({7, 1}, 12);
  EXPECT_THAT(read_values({6, 3}), ElementsAre(10, 12, kUnwrittenValue));
  verify_volume();
}

}  // namespace
}  // namespace twinblk::stripe
