#include "host/write/write_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

Buffer create_filled_buffer(std::size_t size_bytes, int value) {
  Buffer buffer = Buffer::allocate(size_bytes);
  std::ranges::fill(buffer.get_mutable_bytes(), static_cast<std::byte>(value));
  return buffer;
}

// Records stay in the CommitQueue, and edge reads complete when the test says so.
class WriteSchedulerTest : public testing::Test {
 protected:
  void start_write(std::uint64_t offset, std::uint64_t size_bytes, int value) {
    writes.push_back(
        scheduler.modify_range({offset, size_bytes}, create_filled_buffer(size_bytes, value)));
    run_ready_coroutines();
  }

  void start_discard(ByteRange range) {
    writes.push_back(scheduler.modify_range(range, {}));
    run_ready_coroutines();
  }

  void complete_read(std::uint64_t block, Result<BufferList> result) {
    edge_reads.at(block).set_value(std::move(result));
    edge_reads.erase(block);
    run_ready_coroutines();
  }

  void complete_read(std::uint64_t block) {
    complete_read(block, BufferList{create_filled_buffer(kBlockSize, kOldValue)});
  }

  int get_byte(std::uint64_t offset) const {
    return static_cast<int>(commit_queue.find_block(offset / kBlockSize)
                                .value()
                                .bytes.get_bytes()[offset % kBlockSize]);
  }

  static constexpr int kOldValue = 99;

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  VolumeAdmission admission{loop};
  CommitQueue commit_queue{admission};
  WritePause pause{loop};
  RequestMonitor monitor{loop, std::chrono::seconds(1)};
  ReadStatistics reads;
  RequestTracker tracker{monitor, "volume0", reads,
                         [](const auto&) { return RequestStage::kLimit; }};
  std::map<std::uint64_t, Promise<Result<BufferList>>> edge_reads;
  DirtyUsage usage{.budget_bytes = kGiB};
  WriteScheduler scheduler{
      loop,
      commit_queue,
      tracker,
      {.get_usage = [this] { return usage; },
       .read_blocks = [this](BlockRange range) { return edge_reads[range.first].get_future(); },
       .get_volume_size_bytes = [] { return kGiB + 1024; }}};
  std::vector<Future<Status>> writes;
};

TEST_F(WriteSchedulerTest, SequentialMisalignedWritesReadTheirEdgesConcurrently) {
  constexpr int kWriteCount = 8;
  for (int index = 0; index < kWriteCount; ++index) {
    start_write(512 + static_cast<std::uint64_t>(index) * kBlockSize, kBlockSize, index);
  }
  ASSERT_EQ(edge_reads.size(), kWriteCount + 1);
  for (std::uint64_t block = kWriteCount; block > 0; --block) {
    complete_read(block);
  }
  EXPECT_EQ(commit_queue.get_record_count(), 0);
  complete_read(0);
  EXPECT_TRUE(edge_reads.empty());
  for (std::uint64_t block = 1; block <= kWriteCount; ++block) {
    EXPECT_EQ(get_byte(block * kBlockSize + 511), block - 1);
    EXPECT_EQ(get_byte(block * kBlockSize + 512), block == kWriteCount ? kOldValue : block);
  }
}

TEST_F(WriteSchedulerTest, WriteWithMergedEdgesStillFollowsEarlierWriteOfItsInterior) {
  start_write(kBlockSize, 512, 1);
  start_write(512, 2 * kBlockSize, 2);
  complete_read(0);
  complete_read(2);
  EXPECT_EQ(commit_queue.get_record_count(), 0);
  complete_read(1);
  EXPECT_EQ(get_byte(kBlockSize), 2);
}

TEST_F(WriteSchedulerTest, DroppedRequestsDoNotCountAgainstTheLimit) {
  admission.set_rate(/*paid_iops=*/500, /*limit_iops=*/500);
  std::vector<Future<>> waiting_reads;
  for (std::uint64_t index = 0; index < 64; ++index) {
    start_write(index * kMiB, kMiB, 1);
    waiting_reads.push_back(admission.wait_for_limit(kMiB));
  }
  scheduler.cancel_waiting_pieces(SubmitterId::kNone);
  waiting_reads.clear();
  simulator.run_until_ready(admission.wait_for_limit(kBlockSize));
  // Only the first write was admitted.
  EXPECT_GT(simulator.get_elapsed_time(), std::chrono::milliseconds(10));
  EXPECT_LE(simulator.get_elapsed_time(), std::chrono::milliseconds(130));
}

TEST_F(WriteSchedulerTest, SmallDiscardsAboveThePaidRateAreLimitedByTheWindow) {
  admission.set_rate(/*paid_iops=*/500, /*limit_iops=*/0);
  admission.set_window(/*is_local_copy=*/true, 16 * kBlockSize);
  admission.record_write_arrival(32 * kMiB, loop.get_time());
  for (std::uint64_t index = 0; index < 500; ++index) {
    start_discard({2 * index * kBlockSize, kBlockSize});
  }
  EXPECT_LE(commit_queue.get_record_count(), 17);
  EXPECT_EQ(scheduler.find_delay_reason(), VolumeAdmission::Reason::kFairShare);
}

TEST_F(WriteSchedulerTest, WriteToTheEndOfTheVolumeIsPaddedWithZeroes) {
  start_write(kGiB + 512, 512, 1);
  complete_read(kGiB / kBlockSize);
  EXPECT_EQ(get_byte(kGiB + 511), kOldValue);
  EXPECT_EQ(get_byte(kGiB + 1023), 1);
  EXPECT_EQ(get_byte(kGiB + 1024), 0);
}

TEST_F(WriteSchedulerTest, WaitingDiscardsAreCancelledAndFailed) {
  usage.cost_bytes = 2 * kGiB;
  start_discard({0, 3 * kMiB});
  scheduler.cancel_waiting_pieces(SubmitterId::kNone);
  start_discard({0, 3 * kMiB});
  scheduler.fail_waiting_writes({ErrorCode::kFenced, "the lease has moved"});
  usage.cost_bytes = 0;
  simulator.run_for(std::chrono::seconds(1));
  ASSERT_EQ(commit_queue.get_record_count(), 0);
  EXPECT_EQ(writes[0].get_value().get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(writes[1].get_value().get_code(), ErrorCode::kFenced);
}

TEST_F(WriteSchedulerTest, OverlappingModificationsKeepTheirOrderUnderRandomLimits) {
  constexpr std::uint64_t kUnitCount = 12;
  for (int round = 0; round < 500; ++round) {
    std::map<std::uint64_t, int> expected_values;
    for (int value = 1; value <= 20; ++value) {
      usage.cost_bytes = loop.generate_random() % 2 * 2 * kGiB;
      usage.is_backend_full = loop.generate_random() % 4 == 0;
      const std::uint64_t offset = loop.generate_random() % kUnitCount * kMiB;
      if (loop.generate_random() % 2 == 0) {
        start_discard({offset, 2 * kMiB});
        expected_values[offset] = expected_values[offset + kMiB] = 0;
      } else {
        start_write(offset, kBlockSize, value);
        expected_values[offset] = value;
      }
      commit_queue.notify_progress();
      run_ready_coroutines();
    }
    usage = {.budget_bytes = kGiB};
    commit_queue.notify_progress();
    ASSERT_TRUE(simulator.run_until([this] { return !scheduler.has_waiting_writes(); },
                                    std::chrono::seconds(10)));
    for (const auto& [offset, value] : expected_values) {
      ASSERT_EQ(get_byte(offset), value);
    }
    while (commit_queue.get_record_count() > 0) {
      commit_queue.pop_record(pause).completion.set_value(Status());
    }
  }
}

TEST_F(WriteSchedulerTest, CancellationEndsAWriteThatWaitsForItsEdgeRead) {
  Future<Status> closed_write =
      scheduler.modify_range({0, 512}, create_filled_buffer(512, 1), SubmitterId{7});
  start_write(0, kBlockSize, 2);
  scheduler.cancel_waiting_pieces(SubmitterId{7});
  run_ready_coroutines();
  ASSERT_TRUE(closed_write.is_ready());
  EXPECT_EQ(closed_write.get_value().get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(commit_queue.get_record_count(), 1);
  EXPECT_EQ(get_byte(0), 2);
}

TEST_F(WriteSchedulerTest, CancellationEndsAWriteBehindTheEdgeReadOfAnotherSubmitter) {
  start_write(0, 512, 1);
  Future<Status> closed_write =
      scheduler.modify_range({0, kBlockSize}, create_filled_buffer(kBlockSize, 2), SubmitterId{7});
  start_write(0, kBlockSize, 3);
  scheduler.cancel_waiting_pieces(SubmitterId{7});
  run_ready_coroutines();
  ASSERT_TRUE(closed_write.is_ready());
  EXPECT_EQ(closed_write.get_value().get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(commit_queue.get_record_count(), 0);
  complete_read(0);
  EXPECT_EQ(get_byte(0), 3);
}

TEST_F(WriteSchedulerTest, FailedEdgeReadFailsOnlyItsOwnWrite) {
  start_write(0, 512, 1);
  start_write(512, 512, 2);
  complete_read(0, make_error(ErrorCode::kCorruption, "no intact replica"));
  complete_read(0);
  EXPECT_EQ(writes[0].get_value().get_code(), ErrorCode::kCorruption);
  EXPECT_EQ(get_byte(0), kOldValue);
  EXPECT_EQ(get_byte(512), 2);
}

TEST_F(WriteSchedulerTest, FailureDuringEdgeReadSubmitsNoRecord) {
  start_write(0, 512, 1);
  scheduler.fail_waiting_writes(make_error(ErrorCode::kRefused, "no copy"));
  complete_read(0);
  EXPECT_EQ(writes[0].get_value().get_code(), ErrorCode::kRefused);
  EXPECT_EQ(commit_queue.get_record_count(), 0);
}

TEST_F(WriteSchedulerTest, CancellationDropsOnlyWaitingPiecesOfItsSubmitter) {
  const auto submit_write = [this](std::uint64_t block, SubmitterId submitter_id) {
    return scheduler.modify_range({block * kBlockSize, kBlockSize},
                                  create_filled_buffer(kBlockSize, 1), submitter_id);
  };
  const Future<Status> admitted_write = submit_write(0, SubmitterId{1});
  usage.cost_bytes = 2 * kGiB;
  Future<Status> cancelled_write = submit_write(1, SubmitterId{1});
  const Future<Status> other_write = submit_write(2, SubmitterId{2});
  run_ready_coroutines();
  usage.cost_bytes = 0;
  scheduler.cancel_waiting_pieces(SubmitterId{1});
  run_ready_coroutines();
  EXPECT_EQ(cancelled_write.get_value().get_code(), ErrorCode::kUnavailable);
  EXPECT_FALSE(admitted_write.is_ready());
  EXPECT_FALSE(commit_queue.find_block(1).has_value());
  EXPECT_EQ(get_byte(2 * kBlockSize), 1);
}

TEST_F(WriteSchedulerTest, CancellationDropsEveryPieceOfTheModificationsThatOverlapItsRange) {
  usage.cost_bytes = 2 * kGiB;
  const Buffer data = create_filled_buffer(kMiB, 1);
  Future<Status> cancelled_write = scheduler.modify_range({0, kMiB}, data, SubmitterId{1});
  const Future<Status> other_write = scheduler.modify_range({kMiB, kMiB}, data, SubmitterId{1});
  scheduler.cancel_waiting_pieces(SubmitterId{1}, {kMiB - 1, 1});
  run_ready_coroutines();
  EXPECT_EQ(cancelled_write.get_value().get_code(), ErrorCode::kUnavailable);
  EXPECT_FALSE(other_write.is_ready());
}

// Recovery takes a record for committed if more data follows it.
TEST_F(WriteSchedulerTest, EdgeOfEarlyDiscardWaitsAtLimitOfUncommittedBytes) {
  usage.is_backend_full = true;
  while (commit_queue.get_cost_bytes() < kMaxUncommittedBytes) {
    commit_queue.push_record({.header = {{0, kMaxRecordDataBlocks}}}, {}, loop.get_time());
  }
  const Future<Status> discard = scheduler.modify_range({kMiB, 512}, {});
  run_ready_coroutines();
  ASSERT_TRUE(edge_reads.empty());
  usage.cost_bytes = 2 * kGiB;
  commit_queue.pop_record(pause);
  run_ready_coroutines();
  EXPECT_EQ(edge_reads.size(), 1U);
}

TEST_F(WriteSchedulerTest, CancelledDiscardCompletesOnlyAfterItsAdmittedPiece) {
  usage = {.budget_bytes = kMiB, .cost_bytes = 2 * kMiB, .is_backend_full = true};
  // Its partial first block waits like a write, and its second block passes that.
  const Future<Status> discard =
      scheduler.modify_range({512, 2 * kBlockSize - 512}, {}, SubmitterId{1});
  run_ready_coroutines();
  ASSERT_EQ(commit_queue.get_record_count(), 1);
  scheduler.cancel_waiting_pieces(SubmitterId{1});
  run_ready_coroutines();
  EXPECT_FALSE(discard.is_ready());
}

}  // namespace
}  // namespace twinblk
