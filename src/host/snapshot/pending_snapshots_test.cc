#include "host/snapshot/pending_snapshots.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace twinblk {
namespace {

using testing::ElementsAre;

void add_entry(proto::VolumeRecord& record, std::uint64_t id, std::uint64_t sequence) {
  proto::PendingSnapshot& entry = *record.add_pending_snapshots();
  entry.set_id(id);
  entry.set_sequence(sequence);
}

TEST(PendingSnapshotsTest, UnitesTheRecordWithOwnCuts) {
  proto::VolumeRecord record;
  PendingSnapshots snapshots(record);
  EXPECT_TRUE(snapshots.add_cut(/*snapshot_id=*/3, Sequence{20}));
  EXPECT_TRUE(snapshots.add_cut(/*snapshot_id=*/4, Sequence{30}));
  add_entry(record, /*id=*/1, /*sequence=*/10);
  add_entry(record, /*id=*/2, /*sequence=*/20);
  add_entry(record, /*id=*/3, /*sequence=*/20);

  EXPECT_EQ(snapshots.find_next_cut(Sequence{10}), Sequence{10});
  EXPECT_EQ(snapshots.find_next_cut(Sequence{11}), Sequence{20});
  EXPECT_EQ(snapshots.find_next_cut(Sequence{21}), Sequence{30});
  EXPECT_EQ(snapshots.find_next_cut(Sequence{31}), std::nullopt);
  EXPECT_THAT(snapshots.list_snapshot_ids(Sequence{20}), ElementsAre(2, 3));
}

TEST(PendingSnapshotsTest, NeitherALateRequestNorAnOldRecordRevivesAFinishedSnapshot) {
  proto::VolumeRecord record;
  add_entry(record, /*id=*/1, /*sequence=*/10);
  PendingSnapshots snapshots(record);
  snapshots.mark_finished(1);
  snapshots.mark_finished(2);

  EXPECT_FALSE(snapshots.add_cut(/*snapshot_id=*/2, Sequence{10}));
  EXPECT_EQ(snapshots.find_next_cut(Sequence{0}), std::nullopt);
}

}  // namespace
}  // namespace twinblk
