// I9: replay tells a torn batch from a corrupt one.

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The parameter is the number of records that are written and trimmed first. With many, the last
// batch overwrites an earlier use of its segment, and not the stamp.
class TornRecordTest : public testing::TestWithParam<std::uint64_t>, protected LogHarness {
 protected:
  static constexpr std::uint64_t kWriterId = 77;
  static constexpr std::uint64_t kBlockCount = 12;  // Its header has two sectors.

  struct CapturedWrite {
    std::uint64_t offset = 0;
    Buffer bytes;
  };

  TornRecordTest() : LogHarness(2 * kMiB) { options.writer_id = kWriterId; }

  // Captures the device before the last record, and that record's writes.
  void append_last_record() {
    ASSERT_TRUE(is_ok(open_log()));
    for (std::uint64_t sequence = 1; sequence <= GetParam(); ++sequence) {
      ASSERT_TRUE(is_ok(append_record(make_key(2, sequence), 1 + sequence % 5)));
      ASSERT_TRUE(is_ok(trim_volume(2, sequence)));
    }
    simulator.run_for(std::chrono::seconds(1));
    earlier_image = device.take_snapshot();
    interceptor.on_write = [&](std::uint64_t offset, const BufferList& data, Durability&) {
      if (writes.empty() || offset == writes.front().offset) {
        writes.push_back({offset, Buffer::copy_from(concatenate_buffers(data).get_bytes())});
      }
    };
    ASSERT_TRUE(is_ok(append_record(key, kBlockCount)));
    interceptor.on_write = nullptr;
    options.writer_id = kWriterId + 1;
  }

  // Opens the earlier image, with the last batch's space changed by `modify`.
  void open_with_batch(const std::function<void(std::span<std::byte>)>& modify) {
    crash();
    device.restore_snapshot(earlier_image);
    Buffer bytes = device.get_contents(writes.front().offset, writes.front().bytes.get_size());
    modify(bytes.get_mutable_bytes());
    write_pages(writes.front().offset / kBlockSize, bytes);
    ASSERT_TRUE(is_ok(open_log()));
  }

  void expect_no_corruption() {
    const Status status = verify_record(key, kBlockCount);
    EXPECT_TRUE(status.is_ok() || status.get_code() == ErrorCode::kNotFound);
    EXPECT_THAT(log->list_incomplete_writers(), IsEmpty());
  }

  const RecordKey key = make_key(1, 1);
  SimulatedDevice::Snapshot earlier_image;
  std::vector<CapturedWrite> writes;
};

TEST_P(TornRecordTest, AnyUnwrittenSectorIsNoCorruption) {
  append_last_record();
  const std::span<const std::byte> batch = writes.front().bytes.get_bytes();
  for (std::size_t offset = 0; offset < batch.size(); offset += kSectorSize) {
    SCOPED_TRACE(offset);
    open_with_batch([&](std::span<std::byte> bytes) {
      std::ranges::copy(batch.first(offset), bytes.begin());
      std::ranges::copy(batch.subspan(offset + kSectorSize),
                        bytes.subspan(offset + kSectorSize).begin());
    });
    expect_no_corruption();
  }
}

TEST_P(TornRecordTest, AnyZeroedSectorWithContentsIsReportedAfterEveryRestart) {
  append_last_record();
  const std::span<const std::byte> batch = writes.front().bytes.get_bytes();
  for (std::size_t offset = 0; offset < batch.size(); offset += kSectorSize) {
    SCOPED_TRACE(offset);
    open_with_batch([&](std::span<std::byte> bytes) {
      std::ranges::copy(batch, bytes.begin());
      std::ranges::fill(bytes.subspan(offset, kSectorSize), std::byte{0});
    });
    ASSERT_TRUE(is_ok(restart()));
    if (offset < 2 * kSectorSize) {
      EXPECT_THAT(log->list_incomplete_writers(), ElementsAre(kWriterId));
    } else {
      EXPECT_EQ(log->is_damaged(key), offset >= kBlockSize);
      EXPECT_TRUE(log->find_header(key));
    }
  }
}

TEST_P(TornRecordTest, InterruptedStoreToAMappingIsNoCorruption) {
  interceptor.is_sector_atomic = false;
  append_last_record();
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const std::span<const std::byte> stored = writes[index].bytes.get_bytes();
    // The first and the last sector have no other that shows the interruption.
    for (const std::size_t size_bytes : {8UL, 64UL, 544UL, stored.size() - kSectorSize + 8}) {
      SCOPED_TRACE(size_bytes);
      open_with_batch([&](std::span<std::byte> bytes) {
        if (index > 0) {
          std::ranges::copy(writes[index - 1].bytes.get_bytes(), bytes.begin());
        }
        std::ranges::copy(stored.first(size_bytes), bytes.begin());
      });
      expect_no_corruption();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(NewAndReusedSpace, TornRecordTest, testing::Values(0, 301));

class StampingTest : public testing::Test, protected LogHarness {
 protected:
  void SetUp() override { ASSERT_TRUE(is_ok(open_log())); }

  void append_behind_pending_batch() {
    device.get_options() = {.sync_latency = std::chrono::seconds(1)};
    const Future<Status> first = log->append(make_record(make_key(1, 1)));
    simulator.run_for(std::chrono::milliseconds(1));
    device.get_options().sync_latency = {};
    ASSERT_TRUE(is_ok(append_record(make_key(2, 1))));
    ASSERT_FALSE(first.is_ready());
  }
};

TEST_F(StampingTest, ReusedSegmentsAreNotStampedAgain) {
  const std::uint64_t initial_count = get_probe_count("log.segment_stamped");
  for (std::uint64_t sequence = 1; sequence <= 200; ++sequence) {
    ASSERT_TRUE(is_ok(append_record(make_key(1, sequence), kMaxRecordDataBlocks)));
    ASSERT_TRUE(is_ok(trim_volume(1, sequence)));
  }
  EXPECT_LT(get_probe_count("log.segment_stamped") - initial_count, 10U);
}

TEST_F(StampingTest, SpaceThatReturnsFromTheReadCacheIsNoCorruption) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 20, kMaxRecordDataBlocks)));
  ASSERT_TRUE(is_ok(trim_volume(1, 20)));
  log->set_space_limit(2 * kMiB);
  simulator.run_for(std::chrono::seconds(10));
  ASSERT_LE(log->get_used_end(), 2 * kMiB);
  write_pages(2 * kMiB / kBlockSize, Buffer::allocate_zeroed(8 * kMiB));
  log->set_space_limit(16 * kMiB);
  ASSERT_TRUE(is_ok(append_records(1, 21, 30, kMaxRecordDataBlocks)));
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_THAT(log->list_incomplete_writers(), IsEmpty());
}

TEST_F(StampingTest, CorruptRecordAfterAnUnwrittenBatchIsDamaged) {
  append_behind_pending_batch();
  corrupt_page(find_data_page(make_key(2, 1)));
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_FALSE(log->find_header(make_key(1, 1)));
  EXPECT_TRUE(log->is_damaged(make_key(2, 1)));
}

TEST_F(StampingTest, CorruptHeaderAfterAnUnwrittenBatchIsReported) {
  append_behind_pending_batch();
  corrupt_page(find_data_page(make_key(2, 1)) - 1);
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_FALSE(log->list_incomplete_writers().empty());
}

class ReorderedBatchTest : public StampingTest {
 protected:
  // Submits one batch of `record_count` records that takes `latency`, and then one that is fast.
  void submit_batches(Duration latency, std::uint64_t record_count = 1) {
    device.get_options() = {.sync_latency = latency};
    for (std::uint64_t sequence = 1; sequence <= record_count; ++sequence) {
      slow_appends.push_back(log->append(make_record(make_key(1, sequence), 0)));
    }
    simulator.run_for(std::chrono::microseconds(100));
    device.get_options().sync_latency = {};
    fast_append = log->append(make_record(make_key(2, 1)));
    simulator.run_for(std::chrono::microseconds(300));
    interceptor.on_write = [&](std::uint64_t, const BufferList& data, Durability&) {
      rewrite_count += has_frame_type(data.front(), FrameType::kBatchHeader) ? 1 : 0;
    };
  }

  Status wait_for_fast_append() { return simulator.run_until_ready(std::move(fast_append)); }

  std::vector<Future<Status>> slow_appends;
  Future<Status> fast_append;
  int rewrite_count = 0;
};

TEST_F(ReorderedBatchTest, ShortDelayCausesNoRewrite) {
  submit_batches(std::chrono::microseconds(700));
  ASSERT_TRUE(is_ok(wait_for_fast_append()));
  EXPECT_TRUE(slow_appends.front().is_ready());
  simulator.run_for(std::chrono::seconds(1));
  EXPECT_EQ(rewrite_count, 0);
}

TEST_F(ReorderedBatchTest, CorruptHeaderAfterSeveralUnwrittenGroupsIsReported) {
  submit_batches(std::chrono::seconds(1), 200);
  ASSERT_TRUE(is_ok(wait_for_fast_append()));
  EXPECT_EQ(rewrite_count, 3);
  corrupt_page(find_data_page(make_key(2, 1)) - 1);
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_FALSE(log->list_incomplete_writers().empty());
}

TEST_F(ReorderedBatchTest, BatchCompletesAfterTheRewriteOfItsHeader) {
  submit_batches(std::chrono::milliseconds(10));
  device.get_options().sync_latency = std::chrono::milliseconds(100);
  ASSERT_TRUE(is_ok(wait_for_fast_append()));
  simulator.run_for(std::chrono::milliseconds(50));
  ASSERT_FALSE(slow_appends.front().is_ready());
  EXPECT_TRUE(is_ok(simulator.run_until_ready(std::move(slow_appends.front()))));
}

TEST_F(ReorderedBatchTest, FailureOfTheEarlierBatchFailsTheLaterOne) {
  submit_batches(std::chrono::microseconds(700));
  device.get_options().write_error_probability = 1;
  EXPECT_EQ(wait_for_fast_append().get_code(), ErrorCode::kIoError);
}

TEST_F(ReorderedBatchTest, FailureOfTheRewriteFailsTheLaterBatch) {
  submit_batches(std::chrono::seconds(1));
  device.get_options().write_error_probability = 1;
  EXPECT_EQ(wait_for_fast_append().get_code(), ErrorCode::kIoError);
}

}  // namespace
}  // namespace twinblk::log_internal
