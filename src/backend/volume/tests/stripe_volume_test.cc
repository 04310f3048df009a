#include <gmock/gmock.h>

#include "backend/volume/format/stripe_reader.h"
#include "backend/volume/map/map_memory.h"
#include "backend/volume/tests/volume_fixture.h"

namespace twinblk::stripe {
namespace {

using std::chrono::seconds;
using testing::Each;
using testing::ElementsAre;

class StripeVolumeTest : public VolumeTest {
 protected:
  StripeVolumeTest() { open_volume(); }

  ErrorCode get_read_error(std::uint64_t block) {
    return run_operation(get_volume().read({block, 1})).get_status().get_code();
  }

  // Leaves 8 stripes, in which the odd blocks below 512 are live, checkpointed and not collected.
  void create_sparse_stripes() {
    storage.policy.garbage_allowance = 100;
    write_blocks({0, 512}, 10);
    for (std::uint64_t block = 0; block < 512; block += 2) {
      stage_zeroes({block, 1});
    }
    commit_extents();
    finish_background_work();
    ASSERT_EQ(get_volume().get_usage().live_bytes, 256 * kBlockSize);
  }

  // Returns once collection has read its blocks. It cannot write them until resume_collection().
  void start_blocked_collection() {
    auto is_reached = std::make_shared<bool>(false);
    storage.is_write_blocked = [is_reached](const StripeWriteOptions& write) {
      *is_reached |= write.traffic == Traffic::kBackground;
      return write.traffic == Traffic::kBackground;
    };
    storage.policy.garbage_allowance = 0.2;
    commit_extents();
    ASSERT_TRUE(simulator.run_until([&] { return *is_reached; }));
  }
  // The checkpoint that follows stays blocked, so that the next holder has to replay the record.
  void resume_collection() {
    const std::uint64_t count = get_probe_count("collection");
    storage.is_write_blocked = [count](const StripeWriteOptions& write) {
      return write.traffic == Traffic::kBackground && get_probe_count("collection") > count;
    };
    ASSERT_TRUE(simulator.run_until([&] { return get_probe_count("collection") > count; }));
  }
};

// B5. The remaining stripes hold guest blocks, relocated blocks, map pages and records.
TEST_F(StripeVolumeTest, OnlyTheRootThatAddsAStripeConfirmsIt) {
  create_sparse_stripes();
  stage_blocks({1024, 512}, 11);
  finish_background_work();
  ASSERT_TRUE(
      run_operation(get_volume().commit_acknowledged_sequence(Sequence{1000}, false)).is_ok());
  start_blocked_collection();
  storage.is_write_blocked = nullptr;
  finish_background_work();
  stage_zeroes({1024, 1});
  commit_extents();
  ASSERT_GT(get_probe_count("collection"), 0U);
  for (const auto& [id, stripe] : storage.stripes) {
    EXPECT_EQ(stripe.confirmation_count, 1U) << fmt::format("stripe_id={}", id);
  }
}

TEST_F(StripeVolumeTest, WrongRangeStagesNothing) {
  const std::vector<Extent> extents{create_extent({0, 1}, 10), Extent{{kAllBlocks.count, 1}}};
  EXPECT_EQ(run_operation(get_volume().stage_extents({}, extents)).get_code(),
            ErrorCode::kInvalidArgument);
  EXPECT_THAT(read_values({0, 8}), Each(kUnwrittenValue));
}

TEST_F(StripeVolumeTest, WrongChecksumCommitsNothing) {
  // The block is in the stripe with the commit record, and then in a full one.
  for (const std::uint64_t block_count : {2U, options.stripe_data_page_count}) {
    Extent damaged = create_extent({4, block_count}, 10);
    damaged.data.checksums[1] ^= 1;
    std::ignore =
        run_operation(get_volume().stage_extents({}, {create_extent({0, 1}, 10), damaged}));
    const auto commit = run_operation(get_volume().commit_extents(Sequence{1}, Sequence{1}));
    EXPECT_EQ(commit.get_status().get_code(), ErrorCode::kCorruption);
    crash_and_reopen();
    EXPECT_THAT(read_values({0, 8}), Each(kUnwrittenValue));
  }
}

TEST_F(StripeVolumeTest, WritesDoNotWaitForTheMapButReadsDo) {
  write_blocks({0, 1}, 10);
  storage.is_read_blocked = [](Traffic) { return true; };
  crash_and_reopen();
  stage_blocks({100, 200}, 11);
  auto read = get_volume().read({0, 1});
  finish_background_work();
  EXPECT_FALSE(read.is_ready());
  storage.is_read_blocked = {};
  EXPECT_THAT(decode_values(*run_operation(std::move(read)), {0, 1}), ElementsAre(10));
}

TEST_F(StripeVolumeTest, ColdReadTakesTwoDeviceReadsAndThenOne) {
  write_blocks({0, 4000}, 10);
  release_volume();
  crash_and_reopen();
  finish_background_work();
  storage.counters = {};
  EXPECT_EQ(read_value(2000), 10U);
  EXPECT_EQ(storage.counters.device_read_count, 2U);
  EXPECT_EQ(read_value(2001), 10U);
  EXPECT_EQ(storage.counters.device_read_count, 3U);
  EXPECT_EQ(storage.counters.device_read_bytes, 3 * kBlockSize);
}

TEST_F(StripeVolumeTest, SequentialReadsOverlapAndShareTheirLeaves) {
  write_blocks({0, 4096}, 10);
  release_volume();
  crash_and_reopen();
  finish_background_work();
  storage.counters = {};
  const Duration start_time = simulator.get_elapsed_time();
  std::vector<Future<Result<std::vector<Extent>>>> reads;
  for (std::uint64_t block = 0; block < 4096; block += 32) {
    reads.push_back(get_volume().read({block, 32}));
  }
  for (auto& read : reads) {
    EXPECT_EQ(simulator.run_until_ready(read)->size(), 1U);
  }
  EXPECT_LE(simulator.get_elapsed_time() - start_time, 2 * storage.max_delay);
  EXPECT_LE(storage.counters.device_read_bytes, (4096 + 6) * kBlockSize);
}

// B1. The fake store aborts if an id is written twice.
TEST_F(StripeVolumeTest, FailedWritesAreRepeatedUnderNewIdsAndThenExcluded) {
  storage.write_failure_probability = 0.4;
  write_blocks({0, 1000}, 10);
  release_volume();
  sweep_stripes();
  EXPECT_GT(storage.counters.failed_write_count, 0U);
  EXPECT_EQ(verify_volume({.is_released = true}).usage.raw_bytes, storage.raw_bytes);
}

// B1.
TEST_F(StripeVolumeTest, MisplacedPageIsAnErrorAndNeverData) {
  write_blocks({0, 8}, 10);
  FakeStripe& stripe = *find_block(0, 10).first;
  std::swap(stripe.pages[0], stripe.pages[1]);
  EXPECT_EQ(get_read_error(0), ErrorCode::kCorruption);
  EXPECT_EQ(read_value(2), 10U);
}

// B3.
TEST_F(StripeVolumeTest, CheckpointAndCollectionPublishNoStagedBlock) {
  create_sparse_stripes();
  stage_blocks({0, 300}, 11);
  stage_zeroes({300, 100});
  release_volume();
  EXPECT_EQ(read_value(1), 11U);
  crash_and_reopen();
  const std::vector<std::uint64_t> values = read_values({0, 512});
  for (std::size_t block = 0; block < values.size(); ++block) {
    ASSERT_EQ(values[block], block % 2 == 1 ? 10 : kUnwrittenValue);
  }
}

// B3, and counterexample 12: stripes sync long before their commit, which has only last versions.
TEST_F(StripeVolumeTest, CommitHasTheLastVersionsOfItsSpanAndNoLaterOnes) {
  stage_blocks({0, 640}, 10);
  finish_background_work();
  ASSERT_NE(find_block(639, 10).first, nullptr);
  stage_blocks({0, 1}, 11);
  stage_zeroes({1, 1});
  auto commit = start_commit();
  stage_blocks({0, 640}, 12);
  EXPECT_EQ(run_operation(std::move(commit))->destaged_sequence, sequence);
  crash_and_reopen();
  EXPECT_THAT(read_values({0, 3}), ElementsAre(11, kUnwrittenValue, 10));
}

TEST_F(StripeVolumeTest, FencedHolderCommitsAndDeletesNothing) {
  write_blocks({0, 8}, 10);
  // Later, the holder's checkpoint may already have met the fence, which ends all staging.
  ASSERT_TRUE(run_operation(get_volume().stage_extents({}, {Extent{{0, 8}}})).is_ok());
  auto notification = get_volume().wait_for_commit({Epoch{100}});
  const std::unique_ptr<Holder> fenced = open_volume();
  EXPECT_EQ(run_operation(fenced->volume->commit_extents(sequence, {})).get_status().get_code(),
            ErrorCode::kFenced);
  run_operation(std::move(notification));
  EXPECT_EQ(run_operation(fenced->volume->collect_before_release()).get_code(), ErrorCode::kFenced);
  EXPECT_THAT(read_values({0, 8}), Each(10));
}

TEST_F(StripeVolumeTest, AbandonedCommitEndsAllCommits) {
  stage_blocks({0, 8}, 10);
  static_cast<void>(start_commit());
  EXPECT_EQ(run_operation(start_commit()).get_status().get_code(), ErrorCode::kFailedPrecondition);
}

// B6 and counterexample 1.
TEST_F(StripeVolumeTest, ReplayOmitsRelocationsOfBlocksThatChangedMeanwhile) {
  create_sparse_stripes();
  start_blocked_collection();
  for (std::uint64_t block = 1; block < 512; block += 64) {
    stage_zeroes({block, 1});
    stage_blocks({block + 2, 1}, 11);
  }
  commit_extents();
  resume_collection();
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (std::uint64_t block = 1; block < 512; block += 64) {
      ASSERT_THAT(read_values({block, 5}),
                  ElementsAre(kUnwrittenValue, kUnwrittenValue, 11, kUnwrittenValue, 10));
    }
    crash_and_reopen();
  }
  verify_volume();
}

// B6.
TEST_F(StripeVolumeTest, UnreadableBlockStaysAnErrorAndItsStripeIsKept) {
  create_sparse_stripes();
  const auto [stripe, page] = find_block(65, 10);
  const StripeId id = stripe->stored.pointer.id;
  stripe->unreadable_pages = {page};
  release_volume();
  sweep_stripes();
  EXPECT_EQ(get_read_error(65), ErrorCode::kCorruption);
  EXPECT_EQ(read_value(67), 10U);
  ASSERT_TRUE(storage.stripes.contains(id));
  stripe->unreadable_pages.clear();
  EXPECT_EQ(read_value(65), 10U);
  verify_volume();
}

TEST_F(StripeVolumeTest, UnreadableLeafFailsOnlyItsBlocksAndStopsNoCheckpoint) {
  // Without padding, no stripe is collected, which would make its blocks readable again.
  options.stripe_data_page_count = 63;
  crash_and_reopen();
  write_blocks({0, 4000}, 10);
  release_volume();
  const auto [stripe, page] = find_first_leaf();
  stripe->unreadable_pages = {page};
  for (std::uint64_t value = 11; value < 14; ++value) {
    stage_zeroes({8, 2});
    write_blocks({value, 100}, value);
    release_volume();
    crash_and_reopen();
  }
  EXPECT_EQ(get_read_error(0), ErrorCode::kCorruption);
  EXPECT_THAT(read_values({11, 3}), ElementsAre(11, 12, 13));
  EXPECT_EQ(read_value(3999), 10U);
  EXPECT_EQ(run_checker()->lost_map_page_count, 1U);
  stripe->unreadable_pages.clear();
  verify_volume();
  write_blocks({3999, 1}, 14);
  release_volume();
  EXPECT_THAT(read_values({7, 5}), ElementsAre(10, kUnwrittenValue, kUnwrittenValue, 10, 11));
  verify_volume();
}

TEST_F(StripeVolumeTest, MissingRecordFailsReadsUntilItReturns) {
  finish_background_work();
  write_blocks({0, 8}, 10);
  auto record = storage.stripes.extract(decode_stripe_id(storage.root->last_commit().id()));
  crash_and_reopen();
  EXPECT_EQ(get_read_error(100), ErrorCode::kCorruption);
  storage.stripes.insert(std::move(record));
  write_blocks({8, 1}, 11);
  EXPECT_THAT(read_values({7, 2}), ElementsAre(10, 11));
}

// B7.
TEST_F(StripeVolumeTest, NothingIsDeletedOrExcludedBeforeItsCommitIsAnchored) {
  create_sparse_stripes();
  is_anchoring = false;
  storage.counters = {};
  auto release = get_volume().collect_before_release();
  finish_background_work();
  get_volume().record_anchor({Epoch{100}, 1000});
  finish_background_work();
  sweep_stripes();
  EXPECT_EQ(storage.counters.deleted_stripe_count, 0U);
  EXPECT_FALSE(release.is_ready());
  is_anchoring = true;
  EXPECT_TRUE(run_operation(std::move(release)).is_ok());
  EXPECT_GE(storage.counters.deleted_stripe_count, 7U);
}

// B7 and counterexample 19.
TEST_F(StripeVolumeTest, WatermarkDoesNotCoverUncommittedStripes) {
  write_blocks({1000, 1}, 10);
  stage_blocks({0, 640}, 11);
  release_volume();
  sweep_stripes();
  commit_extents();
  EXPECT_THAT(read_values({0, 640}), Each(11));
  verify_volume();
}

TEST_F(StripeVolumeTest, ReadInProgressDelaysTheDeletionOfItsStripe) {
  create_sparse_stripes();
  ASSERT_EQ(read_value(1), 10U);
  storage.is_read_blocked = [](Traffic traffic) { return traffic == Traffic::kGuestRead; };
  auto read = get_volume().read({1, 1});
  write_blocks({0, 512}, 11);
  finish_background_work();
  storage.is_read_blocked = {};
  EXPECT_THAT(decode_values(*run_operation(std::move(read)), {1, 1}), ElementsAre(10));
  finish_background_work();
  EXPECT_EQ(find_block(1, 10).first, nullptr);
}

// The servers delete by the anchored checkpoint, and know nothing of reads.
TEST_F(StripeVolumeTest, ReadInProgressDelaysTheEvidenceAgainstItsStripe) {
  create_sparse_stripes();
  ASSERT_EQ(read_value(1), 10U);
  storage.is_read_blocked = [](Traffic traffic) { return traffic == Traffic::kGuestRead; };
  auto read = get_volume().read({1, 1});
  write_blocks({0, 512}, 11);
  finish_background_work();
  sweep_stripes();
  storage.is_read_blocked = {};
  const Result<std::vector<Extent>> extents = run_operation(std::move(read));
  ASSERT_TRUE(extents.is_ok());
  EXPECT_THAT(decode_values(*extents, {1, 1}), ElementsAre(10));
}

// Counterexample 11.
TEST_F(StripeVolumeTest, EvidenceExcludesMissedDeletionsAndLateStripesOfAFencedHolder) {
  storage.delete_failure_probability = 1;
  create_sparse_stripes();
  const std::unique_ptr<Holder> fenced = open_volume();
  release_volume();
  ASSERT_TRUE(
      run_operation(fenced->volume->stage_extents({}, {create_extent({0, 128}, 11)})).is_ok());
  finish_background_work();
  const CheckReport report = verify_volume({.is_released = true});
  EXPECT_GE(report.garbage.stripe_count, 9U);
  sweep_stripes();
  EXPECT_EQ(storage.raw_bytes, report.usage.raw_bytes);
}

TEST_F(StripeVolumeTest, EvidenceExcludesOnlyWhatItsWatermarkOrATombstoneCovers) {
  proto::Root root = *storage.root;
  const StripeId id{kVolumeId, Epoch{1}, WriterId{2}, 1000};
  EXPECT_FALSE(run_operation(load_deletion_evidence(observer.store, root))->excludes_stripe(id));
  release_volume();
  const DeletionEvidence evidence =
      *run_operation(load_deletion_evidence(observer.store, *storage.root));
  EXPECT_TRUE(evidence.excludes_stripe(id));
  EXPECT_FALSE(evidence.excludes_stripe({kVolumeId, Epoch{2}}));
  EXPECT_FALSE(evidence.excludes_stripe({VolumeId{8}}));
  EXPECT_FALSE(evidence.excludes_stripe({kVolumeId, Epoch{1}, storage.fence_writer_id, 1000}));
  root.set_is_tombstone(true);
  EXPECT_TRUE(run_operation(load_deletion_evidence(observer.store, root))
                  ->excludes_stripe({kVolumeId, Epoch{2}}));
}

// B8 and counterexample 9.
TEST_F(StripeVolumeTest, DiscardsAndCollectionEmptyAFullCluster) {
  write_blocks({0, 2048}, 10);
  finish_background_work();
  const std::uint64_t full_bytes = storage.raw_bytes;
  storage.destage_limit_bytes = full_bytes;
  storage.reserved_limit_bytes = full_bytes + 4 * kMiB;
  storage.policy.garbage_allowance = 0.1;
  for (std::uint64_t block = 0; block < 2048; block += 2) {
    stage_zeroes({block, 1});
  }
  commit_extents();
  write_blocks({5000, 40}, 11);
  finish_background_work();
  EXPECT_LT(storage.raw_bytes, full_bytes * 65 / 100);
  verify_volume();
}

// B8 and counterexample 9.
TEST_F(StripeVolumeTest, CollectionDoesNotTurnCodedStripesIntoLargerReplicas) {
  create_sparse_stripes();
  const FakeStripe* stripe = find_block(1, 10).first;
  const std::uint64_t count = get_probe_count("collection");
  storage.policy.usual_code = {};
  release_volume();
  EXPECT_EQ(get_probe_count("collection"), count);
  EXPECT_EQ(find_block(1, 10).first, stripe);
}

TEST_F(StripeVolumeTest, IdleVolumeRecodesReplicatedStripesByItself) {
  storage.policy.usual_code = {};
  write_blocks({0, 2048}, 10);
  storage.policy.usual_code = {8, 3};
  simulator.run_for(4 * options.idle_interval);
  EXPECT_LT(storage.raw_bytes, 2048 * kBlockSize * 17 / 10);
}

TEST_F(StripeVolumeTest, DiscardsLeaveNoEntriesExceptOverAParent) {
  holder.reset();
  set_parent(5000);
  open_volume();
  for (std::uint64_t parity = 0; parity < 2; ++parity) {
    for (std::uint64_t block = parity; block < 20000; block += 2) {
      stage_zeroes({block, 1});
    }
    commit_extents();
    release_volume();
  }
  const WrittenRanges ranges = *run_operation(get_volume().find_written_ranges(kAllBlocks));
  EXPECT_THAT(ranges.zeroed, ElementsAre(BlockRange{0, 5000}));
  // A leaf, an index page and the checkpoint.
  EXPECT_EQ(verify_volume().usage.stored_bytes, 3 * kBlockSize);
}

TEST_F(StripeVolumeTest, MemoryPressureForcesACheckpointAndLimitsTheCache) {
  options.stripe_data_page_count = 1024;
  options.memory = create_map_memory(32 * kKiB);
  crash_and_reopen();
  for (std::uint64_t block = 0; block < 12000; block += 2000) {
    write_blocks({block, 2000}, 10);
    finish_background_work();
    ASSERT_FALSE(storage.root->has_last_commit());
  }
  EXPECT_THAT(read_values({0, 12000}), Each(10));
  EXPECT_LE(options.memory->get_used_bytes(), 32 * kKiB);
}

TEST_F(StripeVolumeTest, GuestWaitsForCollectionThatIsFarBehind) {
  storage.policy.garbage_allowance = 100;
  write_blocks({0, 8192}, 10);
  for (std::uint64_t block = 0; block < 8192; block += 8) {
    stage_zeroes({block, 7});
  }
  commit_extents();
  finish_background_work();
  storage.is_read_blocked = [](Traffic) { return true; };
  storage.policy.garbage_allowance = 0.5;
  commit_extents();
  finish_background_work();
  auto stage = get_volume().stage_extents({}, {create_extent({0, 1}, 11)});
  finish_background_work();
  EXPECT_FALSE(stage.is_ready());
  storage.is_read_blocked = {};
  EXPECT_TRUE(run_operation(std::move(stage)).is_ok());
}

TEST_F(StripeVolumeTest, GarbageStaysBoundedUnderAWriterThatOutrunsTheCheckpoints) {
  constexpr std::uint64_t kBlockCount = 8192;
  write_blocks({0, kBlockCount}, 10);
  RandomSource& random = simulator.get_random();
  storage.is_write_blocked = [&random](const StripeWriteOptions& write) {
    return write.traffic == Traffic::kBackground && random.generate_bool(0.5);
  };
  for (int commit = 0; commit < 120; ++commit) {
    for (std::uint64_t block = 0; block < kBlockCount; block += 20) {
      stage_blocks({block + random.generate_below(12), 1}, 11);
    }
    commit_extents();
    ASSERT_LT(storage.raw_bytes, 4 * kBlockCount * kBlockSize) << "commit=" << commit;
  }
}

TEST_F(StripeVolumeTest, RootWithUnknownFeaturesIsRefused) {
  holder.reset();
  storage.root->set_required_features(std::uint64_t{1} << 63);
  options.epoch = Epoch{2};
  EXPECT_EQ(run_operation(open_stripe_volume(loop, observer.store, observer.root, options))
                .get_status()
                .get_code(),
            ErrorCode::kUnsupported);
}

// Counterexample 13. The parameter is the time between commits of one block each.
class SlowVolumeTest : public VolumeTest, public testing::WithParamInterface<int> {};

TEST_P(SlowVolumeTest, RecordsAndUndersizedStripesStayBounded) {
  options.stripe_data_page_count = 1024;
  storage.policy.min_coded_page_count = 32;
  open_volume();
  for (std::uint64_t index = 0; index < 600; ++index) {
    write_blocks({index * 1'000'003, 1}, 10);
    if (index % 3 == 0) {
      // A copy keeps the volume from changing during the check.
      Simulator check_simulator;
      SimulatedEventLoop check_loop(check_simulator);
      FakeStorage copy = storage;
      Holder reader(check_loop, copy);
      const CheckReport report = *check_simulator.run_until_ready(
          check_volume(reader.store, reader.root, {.reads_data = false}));
      ASSERT_LE(report.commit_record_count, 64U);
      ASSERT_LE(report.undersized_stripe_count, 64U);
    }
    simulator.run_for(seconds(GetParam()));
  }
  EXPECT_LT(storage.counters.stripe_write_count, 600 * 12 / 10);
  verify_volume();
}

INSTANTIATE_TEST_SUITE_P(Intervals, SlowVolumeTest, testing::Values(0, 10));

TEST_F(StripeVolumeTest, CommitsWaitForABlockedCheckpointAtTheRecordLimit) {
  // The commits' stripes are neither undersized nor numerous enough for the other limits.
  options.stripe_data_page_count = 8;
  crash_and_reopen();
  write_blocks({0, 8192}, 10);
  finish_background_work();
  storage.is_write_blocked = [](const StripeWriteOptions& write) {
    return write.traffic == Traffic::kBackground;
  };
  Future<Result<CommitState>> commit;
  std::uint64_t record_count = 0;
  for (; record_count < 100 && !commit.is_pending(); ++record_count) {
    stage_blocks({record_count, 2}, 10);
    commit = start_commit();
    finish_background_work();
  }
  EXPECT_THAT(record_count, testing::AllOf(testing::Ge(60U), testing::Le(64U)));
  storage.is_write_blocked = {};
  EXPECT_TRUE(run_operation(std::move(commit)).is_ok());
}

}  // namespace
}  // namespace twinblk::stripe
