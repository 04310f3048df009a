#include "host/write/commit_queue.h"

#include <gtest/gtest.h>

#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

TEST(CommitQueueTest, OnlyGuestRecordsRemainForTheNextWriter) {
  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  VolumeAdmission admission{loop};
  CommitQueue queue{admission};
  const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(kBlockSize));
  queue.push_record({.header = {{0, 1}}, .data = data, .is_tail_copy = true}, {}, loop.get_time());
  queue.push_record({.header = {{1, 1}}, .data = data}, {}, loop.get_time());
  queue.remove_writer();
  EXPECT_FALSE(queue.find_block(0));
  EXPECT_TRUE(queue.find_block(1));
  EXPECT_EQ(queue.get_data_bytes(), kBlockSize);
}

TEST(CommitQueueTest, B9SupersededWriteIsNotAcknowledgedDuringAGroupSnapshot) {
  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  VolumeAdmission admission{loop};
  CommitQueue queue{admission};
  CommitQueue::Entry earlier{.header = {{0, 1}, true}};
  const Future<Status> completion = earlier.completion.get_future();
  queue.push_record(std::move(earlier), {}, loop.get_time());
  queue.push_record({.header = {{0, 1}, true}}, {}, loop.get_time());
  queue.remove_superseded_blocks();
  WritePause pause(loop);
  ASSERT_TRUE(pause.begin_pause(1).is_ok());
  queue.pop_record(pause);
  EXPECT_FALSE(completion.is_ready());
  ASSERT_TRUE(pause.end_pause(1).is_ok());
  EXPECT_TRUE(completion.is_ready());
}

TEST(CommitQueueTest, WriteThatADroppedRecordHasSupersededIsNotAcknowledged) {
  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  VolumeAdmission admission{loop};
  CommitQueue queue{admission};
  const auto push_write = [&](std::uint64_t block, std::uintptr_t submitter) {
    CommitQueue::Entry entry{.header = {{block, 1}, true}, .submitter_id = SubmitterId{submitter}};
    Future<Status> completion = entry.completion.get_future();
    queue.push_record(std::move(entry), {}, loop.get_time());
    return completion;
  };
  Future<Status> superseded = push_write(0, 1);
  const Future<Status> closed = push_write(0, 2);
  const Future<Status> unrelated = push_write(1, 3);
  queue.remove_superseded_blocks();
  queue.abandon_records(SubmitterId{2});
  queue.drop_abandoned_records();
  ASSERT_TRUE(superseded.is_ready());
  EXPECT_FALSE(superseded.get_value().is_ok());
  EXPECT_FALSE(unrelated.is_ready());
  EXPECT_EQ(queue.get_record_count(), 1);
  EXPECT_EQ(queue.get_data_bytes(), 0);
}

TEST(CommitQueueTest, SplitForAResendLeavesRoomForBlockedPieces) {
  constexpr std::size_t kBlockedCount = 100;
  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  VolumeAdmission admission{loop};
  CommitQueue queue{admission};
  queue.push_record({.header = {{0, kMaxRecordZeroBlocks}, true}}, {}, loop.get_time());
  for (std::uint64_t block = 1; block < kMaxUncommittedRecords - 2; block += 2) {
    queue.push_record({.header = {{block, 1}, true}}, {}, loop.get_time());
  }
  queue.set_blocked_record_count(kBlockedCount);
  queue.remove_superseded_blocks();
  EXPECT_LE(queue.get_record_count() + kBlockedCount, kMaxUncommittedRecords);
  queue.set_blocked_record_count(0);
  queue.remove_superseded_blocks();
  EXPECT_EQ(queue.get_record_count(), kMaxUncommittedRecords - 1);
}

}  // namespace
}  // namespace twinblk
