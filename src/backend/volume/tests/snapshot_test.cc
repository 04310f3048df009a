// Schedules that break simpler designs of snapshots, references, reverts and flattening.

#include <gmock/gmock.h>

#include "backend/volume/format/map_format.h"
#include "backend/volume/tests/snapshot_fixture.h"

namespace twinblk::stripe {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

class MapSnapshotTest : public SnapshotTest {
 protected:
  MapSnapshotTest() { open_volume(); }

  // Snapshot 1 has the value 10 in `range`, and snapshot 2 has 11.
  void take_two_snapshots(BlockRange range) {
    stage_blocks(range, 10);
    take_snapshot(1);
    stage_blocks(range, 11);
    take_snapshot(2);
  }
  std::uint64_t collect_and_count_blocks() {
    release_volume();
    sweep_stripes();
    return verify_volume({.is_released = true}).usage.live_bytes / kBlockSize;
  }
  void reopen_as_clone(std::uint64_t block_count) {
    holder.reset();
    set_parent(block_count);
    open_volume();
  }
  void commit_base_extent(Extent extent) {
    ASSERT_TRUE(run_operation(get_volume().commit_base_extents({std::move(extent)})).is_ok());
  }
  std::vector<BlockRange> find_inherited_ranges() {
    return *run_operation(get_volume().find_inherited_ranges(kAllBlocks));
  }
  ErrorCode try_changes(proto::RootChanges changes) {
    return run_operation(get_volume().commit_changes(std::move(changes))).get_status().get_code();
  }
};

TEST_F(MapSnapshotTest, SnapshotOmitsExtentsThatAreStagedDuringItsCommit) {
  stage_blocks({0, 2}, 10);
  auto commit = start_commit(make_snapshot_change(1));
  stage_blocks({1, 1}, 11);
  ASSERT_TRUE(run_operation(std::move(commit)).is_ok());
  take_snapshot(1);
  EXPECT_THAT(read_snapshot(1, {0, 2}), ElementsAre(10, 10));
  EXPECT_EQ(get_catalog().snapshots(0).sequence(), 1U);
}

// Counterexample 1.
TEST_F(MapSnapshotTest, OverwriteDuringCollectionDoesNotCancelTheRelocationOfASnapshotsBlock) {
  write_blocks({0, 1024}, 10);
  finish_background_work();
  for (std::uint64_t block = 0; block < 1024; block += 4) {
    stage_zeroes({block + 1, 3});
  }
  storage.policy.garbage_allowance = 100;
  take_snapshot(1);
  finish_background_work();
  const StripeId victim = find_block(0, 10).first->stored.pointer.id;
  storage.is_write_blocked = [](const StripeWriteOptions& write) {
    return write.traffic == Traffic::kBackground;
  };
  auto release = get_volume().collect_before_release();
  finish_background_work();
  write_blocks({0, 1}, 11);
  storage.is_write_blocked = {};
  ASSERT_TRUE(run_operation(std::move(release)).is_ok());
  ASSERT_FALSE(storage.stripes.contains(victim));
  crash_and_reopen();
  EXPECT_EQ(read_value(0), 11U);
  EXPECT_THAT(read_snapshot(1, {0, 1}), ElementsAre(10));
}

// Counterexample 3.
TEST_F(MapSnapshotTest, ReferencedSnapshotOutlivesItsVolumeUntilItsLastReference) {
  take_two_snapshots({0, 200});
  commit_changes(make_reference_change(1, 50, /*is_added=*/true));
  commit_changes(make_deletion(1));
  proto::RootChanges deletion = make_reference_change(1, 51, /*is_added=*/true);
  deletion.set_deletes_volume(true);
  commit_changes(deletion);
  commit_changes(make_reference_change(1, 50, /*is_added=*/false));
  EXPECT_EQ(collect_and_count_blocks(), 200U);
  EXPECT_THAT(read_snapshot(1, {0, 200}), Each(10));
  EXPECT_EQ(storage.root->reference_count(), 1U);
  EXPECT_EQ(run_operation(get_volume().read({0, 1})).get_status().get_code(),
            ErrorCode::kFailedPrecondition);
  commit_changes(make_reference_change(1, 51, /*is_added=*/false));
  EXPECT_EQ(collect_and_count_blocks(), 0U);
}

// Counterexample 3.
TEST_F(MapSnapshotTest, ReaderOfADeletedSnapshotFailsInsteadOfReadingAnOlderOne) {
  take_two_snapshots({0, 200});
  write_blocks({0, 200}, 12);
  const auto reader = *open_reader(2);
  commit_changes(make_deletion(2));
  finish_background_work();
  EXPECT_EQ(get_volume().get_usage().live_bytes, 400 * kBlockSize);
  EXPECT_EQ(run_operation(reader->read({0, 1})).get_status().get_code(), ErrorCode::kNotFound);
  storage.root->set_is_tombstone(true);
  EXPECT_EQ(open_reader(1).get_status().get_code(), ErrorCode::kNotFound);
}

// Counterexample 4.
TEST_F(MapSnapshotTest, DiffAcrossARevertHasTheRevertedBlocks) {
  stage_blocks({0, 100}, 9);
  take_two_snapshots({5, 3});
  const auto reader = *open_reader(2);
  revert_volume(1);
  take_snapshot(3);
  EXPECT_THAT(*run_operation(reader->find_changed_ranges(3, kAllBlocks)),
              ElementsAre(BlockRange{5, 3}));
  EXPECT_THAT(*run_operation((*open_reader(3))->find_changed_ranges(1, kAllBlocks)), IsEmpty());
  EXPECT_EQ(collect_and_count_blocks(), 103U);
}

TEST_F(MapSnapshotTest, DiffHasADiscardOfALeafsBlockThatNoCheckpointHasMerged) {
  stage_blocks({0, 8}, 10);
  take_snapshot(1);
  release_volume();
  stage_zeroes({6, 4});
  take_snapshot(2);
  const auto reader = *open_reader(2);
  ASSERT_TRUE(reader->get_root().has_last_commit());
  EXPECT_THAT(*run_operation(reader->find_changed_ranges(1, kAllBlocks)),
              ElementsAre(BlockRange{6, 2}));
}

// Counterexample 5.
TEST_F(MapSnapshotTest, FlatteningGivesASnapshotTheBlocksThatTheVolumeHasOverwritten) {
  reopen_as_clone(4);
  stage_blocks({0, 1}, 10);
  take_snapshot(1);
  stage_zeroes({2, 1});
  write_blocks({1, 1}, 11);
  EXPECT_THAT(find_inherited_ranges(), ElementsAre(BlockRange{1, 3}));
  commit_base_extent(create_extent({0, 5}, 5));
  EXPECT_THAT(find_inherited_ranges(), IsEmpty());
  EXPECT_THAT(read_snapshot(1, {0, 5}), ElementsAre(10, 5, 5, 5, kUnwrittenValue));
  EXPECT_THAT(read_values({0, 4}), ElementsAre(10, 11, kZeroedValue, 5));
}

TEST_F(MapSnapshotTest, IndependentCommitsNeitherPublishNorTrustStagedExtents) {
  reopen_as_clone(2);
  take_snapshot(1);
  stage_blocks({0, 200}, 10);
  commit_changes(make_deletion(1));
  commit_base_extent(create_extent({0, 2}, 5));
  crash_and_reopen();
  EXPECT_THAT(read_values({0, 3}), ElementsAre(5, 5, kUnwrittenValue));
  EXPECT_EQ(storage.root->destaged_sequence(), 1U);
}

// Counterexample 15.
TEST_F(MapSnapshotTest, RevertKeepsLaterSnapshotsAndTheBlocksOfItsDeletedTarget) {
  take_two_snapshots({0, 1});
  revert_volume(1);
  EXPECT_EQ(collect_and_count_blocks(), 2U);
  revert_volume(2);
  EXPECT_EQ(read_value(0), 11U);
  revert_volume(1);
  commit_changes(make_deletion(1));
  commit_changes(make_deletion(2));
  EXPECT_EQ(collect_and_count_blocks(), 1U);
  EXPECT_EQ(read_value(0), 10U);
}

// Counterexample 22.
TEST_F(MapSnapshotTest, ReloadedReaderLosesItsParentTogetherWithItsUnwrittenBlocks) {
  reopen_as_clone(1);
  take_snapshot(1);
  const auto reader = *open_reader(1);
  commit_base_extent(create_extent({0, 1}, 5));
  proto::RootChanges changes;
  changes.set_removes_parent(true);
  commit_changes(changes);
  EXPECT_EQ(reader->get_root().required_features(), kSnapshotFeature | kParentFeature);
  ASSERT_TRUE(run_operation(reader->reload_root()).is_ok());
  EXPECT_EQ(reader->get_root().required_features(), kSnapshotFeature);
  EXPECT_THAT(read_through(*reader, {0, 1}), ElementsAre(5));
}

TEST_F(MapSnapshotTest, RepeatedRevertRequestKeepsLaterWrites) {
  take_two_snapshots({0, 1});
  ASSERT_EQ(commit_with_changes(make_revert(1, 77)), ErrorCode::kOk);
  write_blocks({0, 1}, 12);
  crash_and_reopen();
  ASSERT_EQ(commit_with_changes(make_revert(1, 77)), ErrorCode::kOk);
  EXPECT_EQ(read_value(0), 12U);
}

TEST_F(MapSnapshotTest, RevertsDoNotGrowTheCatalog) {
  take_snapshot(1);
  for (int index = 0; index < 100; ++index) {
    write_blocks({0, 1}, 10);
    revert_volume(1);
  }
  EXPECT_EQ(get_catalog().hidden_ranges_size(), 1);
  EXPECT_EQ(get_catalog().recent_revert_ids_size(), 64);
  EXPECT_EQ(collect_and_count_blocks(), 0U);
}

TEST_F(MapSnapshotTest, RejectedChangesCommitNothingAndKeepTheHolder) {
  holder.reset();
  storage.root->mutable_legacy_layer()->set_block_count(1);
  reopen_as_clone(1);
  take_snapshot(1);
  stage_blocks({0, 1}, 10);
  proto::RootChanges changes = make_deletion(1);
  changes.set_removes_parent(true);
  EXPECT_EQ(try_changes(changes), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(try_changes(make_reference_change(2, 50, /*is_added=*/true)), ErrorCode::kNotFound);
  EXPECT_EQ(try_changes(make_snapshot_change(2)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(commit_with_changes(make_snapshot_change(0)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(commit_with_changes(make_revert(2, 1)), ErrorCode::kNotFound);
  EXPECT_EQ(storage.root->destaged_sequence(), 1U);
  take_snapshot(2);
  EXPECT_THAT(read_snapshot(1, {0, 1}), ElementsAre(kUnwrittenValue));
  EXPECT_THAT(read_snapshot(2, {0, 1}), ElementsAre(10));
}

TEST_F(MapSnapshotTest, AbandonedDeletionWaitsForTheRevertThatNeedsItsSnapshot) {
  take_two_snapshots({0, 1});
  storage.is_write_blocked = [](const StripeWriteOptions& write) {
    return write.space_class == SpaceClass::kDestage;
  };
  stage_blocks({0, 64}, 12);
  auto revert = start_commit(make_revert(1, 1));
  static_cast<void>(get_volume().commit_changes(make_deletion(1)));
  finish_background_work();
  storage.is_write_blocked = {};
  EXPECT_TRUE(run_operation(std::move(revert)).is_ok());
  finish_background_work();
  EXPECT_EQ(get_catalog().snapshots_size(), 1);
  EXPECT_EQ(read_value(0), 10U);
}

TEST_F(MapSnapshotTest, DeletionFreesSpaceInAFullCluster) {
  take_two_snapshots({0, 640});
  finish_background_work();
  storage.destage_limit_bytes = 0;
  const std::uint64_t raw_bytes = storage.raw_bytes;
  commit_changes(make_deletion(1));
  finish_background_work();
  EXPECT_LT(storage.raw_bytes, raw_bytes * 6 / 10);
}

TEST_F(MapSnapshotTest, LeafThatIsUnreadableDuringADeletionIsPrunedWhenItReturns) {
  // Without padding, no stripe is collected, which would make its blocks readable again.
  options.stripe_data_page_count = 63;
  crash_and_reopen();
  take_two_snapshots({0, 2048});
  release_volume();
  const auto [stripe, page] = find_first_leaf();
  stripe->unreadable_pages = {page};
  commit_changes(make_deletion(1));
  release_volume();
  EXPECT_GT(get_volume().get_usage().snapshot_bytes, 0U);
  EXPECT_EQ(run_operation((*open_reader(2))->read({0, 1})).get_status().get_code(),
            ErrorCode::kCorruption);
  stripe->unreadable_pages.clear();
  verify_volume();
  crash_and_reopen();
  EXPECT_EQ(collect_and_count_blocks(), 2048U);
}

TEST_F(MapSnapshotTest, LostStripeIsCorruptionAndNotAMissingSnapshot) {
  take_two_snapshots({0, 64});
  release_volume();
  storage.erase_stripe(find_block(0, 10).first->stored.pointer.id);
  EXPECT_EQ(run_operation((*open_reader(1))->read({0, 1})).get_status().get_code(),
            ErrorCode::kCorruption);
  storage.erase_stripe(decode_stripe_id(storage.root->checkpoint().id()));
  EXPECT_EQ(open_reader(1).get_status().get_code(), ErrorCode::kCorruption);
}

TEST_F(MapSnapshotTest, PayersStoreServesBlocksAndLeaves) {
  take_two_snapshots({0, 64});
  release_volume();
  const auto reader = *open_reader(1);
  storage.counters = {};
  FakeStorage payer_storage = storage;
  FakeStripeStore payer_store(loop, payer_storage);
  EXPECT_THAT(run_operation(reader->find_written_ranges(kAllBlocks, &payer_store))->allocated,
              ElementsAre(BlockRange{0, 64}));
  EXPECT_TRUE(run_operation(reader->read({0, 1}, &payer_store)).is_ok());
  EXPECT_EQ(payer_storage.counters.device_read_count, 2U);
  EXPECT_EQ(storage.counters.device_read_count, 0U);
}

}  // namespace
}  // namespace twinblk::stripe
