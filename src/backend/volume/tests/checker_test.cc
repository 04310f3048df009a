// Shows that the checker reports each kind of defect.

#include <gmock/gmock.h>

#include "backend/volume/format/stripe_reader.h"
#include "backend/volume/tests/volume_fixture.h"

namespace twinblk::stripe {
namespace {

using testing::Contains;
using testing::HasSubstr;

class VolumeCheckerTest : public VolumeTest {
 protected:
  VolumeCheckerTest() {
    // Without padding, these stripes have too little garbage to be collected.
    options.stripe_data_page_count = 63;
    open_volume();
    write_blocks({0, 630}, 10);
    write_blocks({0, 1}, 11);
    release_volume();
    digest_ = verify_volume({.is_released = true}).map_digest;
    holder.reset();
    checkpoint_ =
        run_operation(read_checkpoint(observer.store, get_checkpoint(*storage.root)->pointer,
                                      Traffic::kBackground))
            ->checkpoint;
  }

  StoredStripe write_tail(const StripeTail& tail) {
    const StripeId id{kVolumeId, storage.fence_epoch, storage.fence_writer_id, next_counter_++};
    return *run_operation(
        observer.store.write_stripe(id, {*encode_tail(tail, kMaxStripePageCount)}, {}));
  }

  // Makes the root name `checkpoint_`, as a defective writer would, and returns the report.
  CheckReport check_forged_checkpoint() {
    set_checkpoint(*storage.root, write_tail({.record = encode_checkpoint(checkpoint_)}));
    *storage.root->mutable_anchored_checkpoint() = storage.root->checkpoint();
    CheckReport report = *run_checker();
    EXPECT_FALSE(report.is_consistent());
    return report;
  }

  MapDigest digest_;
  Checkpoint checkpoint_;
  std::uint64_t next_counter_ = 1000;
};

TEST_F(VolumeCheckerTest, CountsDefectiveUnitsOfAReadableStripe) {
  std::vector<UnitState>& units = find_block(100, 10).first->units;
  units[0] = UnitState::kMissing;
  units[1] = UnitState::kDamaged;
  units[2] = UnitState::kUnreachable;
  const CheckReport report = *run_checker();
  EXPECT_TRUE(report.is_consistent());
  EXPECT_EQ(report.missing_unit_count, 1U);
  EXPECT_EQ(report.damaged_unit_count, 1U);
  EXPECT_EQ(report.unreachable_unit_count, 1U);
  EXPECT_EQ(report.usage.live_bytes, 630 * kBlockSize);
}

TEST_F(VolumeCheckerTest, ReportsTheLiveBlocksOfLostStripesAndPages) {
  storage.erase_stripe(find_block(1, 10).first->stored.pointer.id);
  find_block(100, 10).first->unreadable_pages = {3, 4};
  const CheckReport report = *run_checker();
  EXPECT_FALSE(report.is_consistent());
  EXPECT_EQ(report.lost_stripe_count, 2U);
  EXPECT_EQ(report.lost_block_count, 62U + 2);
}

TEST_F(VolumeCheckerTest, DoesNotReadAStripeWhoseDrivesAreUnreachable) {
  std::fill_n(find_block(100, 10).first->units.begin(), 4, UnitState::kUnreachable);
  const CheckReport report = *run_checker();
  EXPECT_FALSE(report.is_consistent());
  EXPECT_EQ(report.unavailable_stripe_count, 1U);
  EXPECT_EQ(report.lost_block_count, 0U);
}

TEST_F(VolumeCheckerTest, FailsWithoutTheCheckpoint) {
  storage.erase_stripe(get_checkpoint(*storage.root)->pointer.id);
  EXPECT_FALSE(run_checker().is_ok());
}

TEST_F(VolumeCheckerTest, StripeAboveTheWatermarkIsLeakedOnlyAfterRelease) {
  write_tail({});
  EXPECT_EQ(run_checker()->pending.stripe_count, 1U);
  EXPECT_TRUE(run_checker()->is_consistent());
  const CheckReport report = *run_checker({.is_released = true});
  EXPECT_EQ(report.leaked.unit_count, 3U);
  EXPECT_FALSE(report.is_consistent());
}

TEST_F(VolumeCheckerTest, ListedStripeWithoutReferencesIsLeaked) {
  checkpoint_.live_stripes.push_back({Ordinal{500}, write_tail({})});
  storage.root->set_next_stripe_ordinal(501);
  EXPECT_EQ(check_forged_checkpoint().leaked.stripe_count, 1U);
}

TEST_F(VolumeCheckerTest, DetectsAReferenceToAnUnlistedStripe) {
  checkpoint_.live_stripes.erase(checkpoint_.live_stripes.begin() + 1);
  EXPECT_THAT(check_forged_checkpoint().problems, Contains(HasSubstr("is not live")));
}

TEST_F(VolumeCheckerTest, DetectsAWrongBitmap) {
  checkpoint_.bitmap_pages.clear();
  EXPECT_THAT(check_forged_checkpoint().problems, Contains(HasSubstr("live bitmap")));
}

TEST_F(VolumeCheckerTest, DetectsAnEntryWithAnotherAddressThanItsSummary) {
  checkpoint_.deferred_entries = {{700, 1, make_location(checkpoint_.live_stripes[0].ordinal, 0),
                                   create_extent({0, 1}, 10).data.checksums[0]}};
  const CheckReport report = check_forged_checkpoint();
  EXPECT_THAT(report.problems, Contains(HasSubstr("differs from the summary")));
  EXPECT_NE(report.map_digest.value, digest_.value);
}

TEST_F(VolumeCheckerTest, DetectsTwoEntriesForOnePage) {
  checkpoint_.deferred_entries = {{700, 1, make_location(checkpoint_.live_stripes[0].ordinal, 1)}};
  EXPECT_THAT(check_forged_checkpoint().problems, Contains(HasSubstr("belongs to another block")));
}

TEST_F(VolumeCheckerTest, DetectsEvidenceAgainstANeededStripe) {
  checkpoint_.watermark.counter = UINT64_MAX;
  EXPECT_THAT(check_forged_checkpoint().problems, Contains(HasSubstr("excludes stripe")));
}

TEST_F(VolumeCheckerTest, DetectsAnUncountedSnapshotThatWritesCanChange) {
  checkpoint_.catalog.add_snapshots()->set_generation(kFirstGeneration);
  const CheckReport report = check_forged_checkpoint();
  EXPECT_THAT(report.problems, Contains(HasSubstr("snapshot_count=0")));
  EXPECT_THAT(report.problems, Contains(HasSubstr("is not closed")));
}

TEST_F(VolumeCheckerTest, DetectsEntriesThatNoStateNeeds) {
  checkpoint_.catalog.set_is_volume_deleted(true);
  const CheckReport report = check_forged_checkpoint();
  EXPECT_THAT(report.problems, Contains(HasSubstr("neither the volume nor a snapshot")));
  EXPECT_THAT(report.problems, Contains(HasSubstr("differs from its summary")));
}

TEST_F(VolumeCheckerTest, DetectsAnEntryThatWouldHideLaterWrites) {
  checkpoint_.deferred_entries = {{.generation = kFirstGeneration + 1}};
  EXPECT_THAT(check_forged_checkpoint().problems, Contains(HasSubstr("above the root's")));
}

TEST_F(VolumeCheckerTest, TombstoneMakesEveryStripeGarbage) {
  storage.root->set_is_tombstone(true);
  const CheckReport report = *run_checker({.is_released = true});
  EXPECT_TRUE(report.is_consistent());
  EXPECT_EQ(report.garbage.raw_bytes, storage.raw_bytes);
}

}  // namespace
}  // namespace twinblk::stripe
