// The space limit, the capacity guarantee and relocation.

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {
namespace {

class LogSpaceTest : public testing::Test, protected LogHarness {
 protected:
  void SetUp() override {
    options.initial_limit_bytes = 4 * kMiB;
    ASSERT_TRUE(is_ok(open_log()));
  }

  // Leaves one record of volume 1 in each of many segments. Only small records share them.
  void scatter_records(std::uint64_t count) {
    for (std::uint64_t sequence = 1; sequence <= count; ++sequence) {
      ASSERT_TRUE(is_ok(append_record(make_key(1, sequence))));
      ASSERT_TRUE(is_ok(append_records(2, 14 * sequence - 13, 14 * sequence, kMaxSmallBlockCount)));
      ASSERT_TRUE(is_ok(trim_volume(2, 14 * sequence)));
    }
  }

  void expect_records(std::uint64_t first, std::uint64_t last) {
    for (std::uint64_t sequence = first; sequence <= last; ++sequence) {
      EXPECT_TRUE(is_ok(verify_record(make_key(1, sequence))));
    }
  }

  void lower_limit_and_wait() {
    log->set_space_limit(2 * kMiB);
    simulator.run_for(std::chrono::seconds(6));
    ASSERT_LE(log->get_used_end(), 2 * kMiB);
  }
};

TEST_F(LogSpaceTest, VolumeThatStopsTrimmingPinsNoSegments) {
  scatter_records(150);
  EXPECT_LE(log->get_used_end(), 4 * kMiB);
  EXPECT_LT(device.get_written_blocks().back() * kBlockSize, 4 * kMiB);
  ASSERT_TRUE(is_ok(restart()));
  expect_records(1, 150);
}

TEST_F(LogSpaceTest, VolumeThatStopsTrimmingAmongLargeRecordsPinsNoSegments) {
  constexpr std::uint64_t kRecordCount = 100;
  for (std::uint64_t sequence = 1; sequence <= kRecordCount; ++sequence) {
    const std::uint64_t block_count = sequence % 2 == 0 ? kMaxSmallBlockCount + 1 : 1;
    ASSERT_TRUE(is_ok(append_record(make_key(1, sequence), block_count)));
    ASSERT_TRUE(is_ok(append_records(2, 4 * sequence - 3, 4 * sequence, 16)));
    ASSERT_TRUE(is_ok(trim_volume(2, 4 * sequence)));
  }
  EXPECT_LE(log->get_used_end(), 4 * kMiB);
  EXPECT_LT(device.get_written_blocks().back() * kBlockSize, 4 * kMiB);
  ASSERT_TRUE(is_ok(restart()));
  for (std::uint64_t sequence = 1; sequence <= kRecordCount; ++sequence) {
    const std::uint64_t block_count = sequence % 2 == 0 ? kMaxSmallBlockCount + 1 : 1;
    EXPECT_TRUE(is_ok(verify_record(make_key(1, sequence), block_count)));
  }
}

TEST_F(LogSpaceTest, FullLogRefusesAppendsButAcceptsTrimsAndAHigherLimit) {
  std::uint64_t sequence = 1;
  while (append_record(make_key(1, sequence)).is_ok()) {
    ++sequence;
  }
  EXPECT_GT(log->get_total_cost_bytes(), log->get_guaranteed_cost_bytes(4 * kMiB));
  EXPECT_TRUE(has_code(append_record(make_key(1, sequence)), ErrorCode::kNoSpace));
  ASSERT_TRUE(is_ok(trim_volume(1, 1)));
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_EQ(log->get_trim_sequence(VolumeId{1}), Sequence{1});
  log->set_space_limit(5 * kMiB);
  EXPECT_TRUE(is_ok(append_record(make_key(1, sequence))));
  expect_records(2, sequence);
}

TEST_F(LogSpaceTest, TrimBeyondLargestSequenceIsRejectedAndFreesNothing) {
  ASSERT_TRUE(is_ok(append_record(make_key(1, 1))));
  EXPECT_TRUE(has_code(trim_volume(1, UINT64_MAX), ErrorCode::kInvalidArgument));
  expect_records(1, 1);
}

TEST_F(LogSpaceTest, UsedEndFallsToALoweredLimitAndTheRestMayBeOverwritten) {
  log->set_space_limit(12 * kMiB);
  scatter_records(35);
  ASSERT_GT(log->get_used_end(), 8 * kMiB);
  options.initial_limit_bytes = 2 * kMiB;
  ASSERT_TRUE(is_ok(restart()));
  simulator.run_for(std::chrono::seconds(6));
  EXPECT_GT(log->get_used_end(), 8 * kMiB) << "the limit starts at the used end";
  lower_limit_and_wait();
  write_pages(2 * kMiB / kBlockSize, Buffer::allocate_zeroed(14 * kMiB));
  ASSERT_TRUE(is_ok(restart()));
  expect_records(1, 35);
}

TEST_F(LogSpaceTest, RelocationNeedsNeitherSummariesNorBatchHeaders) {
  log->set_space_limit(12 * kMiB);
  scatter_records(35);
  simulator.run_for(std::chrono::milliseconds(1));
  for (const FrameType type : {FrameType::kSummary, FrameType::kBatchHeader}) {
    for (const std::uint64_t page : find_frame_pages(type)) {
      corrupt_page(page);
    }
  }
  lower_limit_and_wait();
  expect_records(1, 35);
}

TEST_F(LogSpaceTest, RelocatedCorruptRecordStaysListedAsDamaged) {
  log->set_space_limit(12 * kMiB);
  scatter_records(35);
  corrupt_page(find_data_page(make_key(1, 35)));
  lower_limit_and_wait();
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_THAT(log->list_fragments(VolumeId{1})[0].damaged, testing::ElementsAre(Sequence{35}));
  EXPECT_TRUE(has_code(verify_record(make_key(1, 35)), ErrorCode::kCorruption));
  ASSERT_TRUE(is_ok(append_record(make_key(1, 35))));
  ASSERT_TRUE(is_ok(restart()));
  expect_records(1, 35);
}

// A record of three blocks, high in the log, whose middle block is bad.
class DamagedRelocationTest : public LogSpaceTest {
 protected:
  void SetUp() override {
    LogSpaceTest::SetUp();
    log->set_space_limit(12 * kMiB);
    scatter_records(35);
    ASSERT_TRUE(is_ok(append_record(record.key, 3)));
    bad_page = find_data_page(record.key) + 1;
  }

  void expect_intact_blocks() {
    EXPECT_TRUE(log->is_damaged(record.key));
    for (const std::uint64_t offset : {0U, 1U, 2U}) {
      const Result<BlockData> data =
          simulator.run_until_ready(log->read(record.key, {record.header.range.first + offset, 1}));
      ASSERT_EQ(data.get_status().get_code(),
                offset == 1 ? ErrorCode::kCorruption : ErrorCode::kOk);
      EXPECT_TRUE(offset == 1 || are_equal(*data, record.data.get_slice(offset, 1)));
    }
  }

  const Record record = make_record(make_key(3, 1), 3);
  std::uint64_t bad_page = 0;
};

TEST_F(DamagedRelocationTest, IntactBlocksOfACorruptRecordAreKept) {
  corrupt_page(bad_page);
  lower_limit_and_wait();
  expect_intact_blocks();
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(is_ok(restart()));
    expect_intact_blocks();
  }
  ASSERT_TRUE(is_ok(append_record(record.key, 3)));
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_FALSE(log->is_damaged(record.key));
  EXPECT_TRUE(is_ok(verify_record(record.key, 3)));
}

TEST_F(DamagedRelocationTest, IntactBlocksOfAReplayedRecordAreKept) {
  corrupt_page(bad_page);
  ASSERT_TRUE(is_ok(restart()));
  lower_limit_and_wait();
  expect_intact_blocks();
}

TEST_F(DamagedRelocationTest, IntactBlocksBesideABadSectorAreKept) {
  interceptor.unreadable_pages.insert(bad_page);
  log->set_space_limit(2 * kMiB);
  simulator.run_for(std::chrono::minutes(6));
  ASSERT_LE(log->get_used_end(), 2 * kMiB);
  expect_intact_blocks();
}

TEST_F(DamagedRelocationTest, SectorThatFailsForFourMinutesIsKept) {
  interceptor.unreadable_pages.insert(bad_page);
  log->set_space_limit(2 * kMiB);
  simulator.run_for(std::chrono::minutes(4));
  interceptor.unreadable_pages.clear();
  lower_limit_and_wait();
  EXPECT_TRUE(is_ok(verify_record(record.key, 3)));
}

TEST_F(DamagedRelocationTest, DeviceThatFailsAllReadsLosesNothing) {
  device.get_options().read_error_probability = 1;
  log->set_space_limit(2 * kMiB);
  simulator.run_for(std::chrono::minutes(6));
  device.get_options().read_error_probability = 0;
  lower_limit_and_wait();
  EXPECT_TRUE(is_ok(verify_record(record.key, 3)));
  expect_records(1, 35);
}

TEST_F(LogSpaceTest, RelocationOutlastsTransientReadErrors) {
  log->set_space_limit(12 * kMiB);
  scatter_records(35);
  interceptor.unreadable_pages.insert(find_data_page(make_key(1, 35)));
  log->set_space_limit(4 * kMiB);
  simulator.run_for(std::chrono::seconds(10));
  ASSERT_THAT(log->list_fragments(VolumeId{1})[0].damaged, testing::ElementsAre(Sequence{35}));
  interceptor.unreadable_pages.clear();
  simulator.run_for(std::chrono::seconds(1));
  expect_records(1, 35);
}

TEST_F(LogSpaceTest, RepairOfUnreadableRecordUnblocksAppendsToFullLog) {
  ASSERT_TRUE(is_ok(append_record(make_key(1, 1))));
  interceptor.unreadable_pages.insert(find_data_page(make_key(1, 1)));
  // Each later segment keeps more records than the first, which is therefore compacted.
  Future<Status> append;
  for (std::uint64_t sequence = 1; !append.is_pending(); ++sequence) {
    ASSERT_LT(sequence, 1000U);
    const bool is_kept = sequence > 64 && sequence % 8 == 0;
    append = log->append(make_record(make_key(is_kept ? 3 : 2, sequence), kMaxSmallBlockCount));
    simulator.run_for(std::chrono::milliseconds(10));
    ASSERT_TRUE(is_ok(trim_volume(2, sequence)));
  }
  simulator.run_for(std::chrono::seconds(1));
  ASSERT_FALSE(append.is_ready());
  Future<Status> repair = log->append(make_record(make_key(1, 1), 1));
  simulator.run_for(std::chrono::milliseconds(200));
  ASSERT_TRUE(append.is_ready() && repair.is_ready());
  interceptor.unreadable_pages.clear();
  expect_records(1, 1);
}

TEST_F(LogSpaceTest, CompactionResumesAfterACrashWithACorruptRelocationSource) {
  options.initial_limit_bytes = get_geometry().get_first_page(3) * kBlockSize;
  ASSERT_TRUE(is_ok(restart()));
  log->set_space_limit(options.initial_limit_bytes);
  ASSERT_TRUE(is_ok(append_records(1, 1, 2)));
  ASSERT_TRUE(is_ok(append_record(make_key(2, 1), 64)));
  // The first checkpoint after the compaction would drop the source segment.
  SimulatedDevice::Snapshot snapshot;
  interceptor.on_write = [&](std::uint64_t, const BufferList& data, Durability&) {
    if (snapshot.empty() && has_frame_type(data.front(), FrameType::kCheckpoint)) {
      snapshot = device.take_snapshot();
    }
  };
  ASSERT_TRUE(has_code(append_record(make_key(2, 2), 64), ErrorCode::kNoSpace));
  ASSERT_TRUE(simulator.run_until([&] { return !snapshot.empty(); }));
  crash();
  device.restore_snapshot(snapshot);
  corrupt_page(find_data_page(make_key(1, 1)));
  ASSERT_TRUE(is_ok(open_log()));
  EXPECT_GT(log->get_used_end(), options.initial_limit_bytes);
  ASSERT_TRUE(is_ok(trim_volume(2, 1)));
  simulator.run_for(std::chrono::seconds(6));
  EXPECT_LE(log->get_used_end(), options.initial_limit_bytes);
  expect_records(1, 2);
}

TEST(LogSteadyStateTest, RecordsThatAreTrimmedWithinTwoSecondsAreNeverRelocated) {
  LogHarness harness(256 * kMiB);
  harness.options.initial_limit_bytes = 64 * kMiB;
  ASSERT_TRUE(is_ok(harness.open_log()));
  const std::uint64_t read_count = harness.device.get_counters().read_count;
  // Volume v writes 100 records a second and trims each after v * 0.25 s.
  for (std::uint64_t sequence = 1; sequence <= 800; ++sequence) {
    for (std::uint64_t volume = 1; volume <= 8; ++volume) {
      const std::uint64_t block_count = (sequence + volume) % 30 == 0 ? 64 : 4;
      static_cast<void>(harness.log->append(make_record(make_key(volume, sequence), block_count)));
      if (sequence % 5 == 0 && sequence > volume * 25) {
        static_cast<void>(harness.log->trim(VolumeId{volume}, Sequence{sequence - volume * 25}));
      }
    }
    harness.simulator.run_for(std::chrono::milliseconds(10));
  }
  EXPECT_GT(harness.device.get_counters().written_bytes, 128 * kMiB);
  EXPECT_EQ(harness.device.get_counters().read_count, read_count);
  EXPECT_THAT(harness.log->list_fragments(VolumeId{8})[0].ranges,
              testing::ElementsAre(SequenceRange{Sequence{601}, Sequence{800}}));
}

TEST(LogCapacityTest, GuaranteeExceedsThreeQuartersOfTheLimitFrom256MiB) {
  for (const std::uint64_t size_bytes : {256 * kMiB, 300 * kMiB, kGiB, 250 * kGiB, 2 * kTiB}) {
    LogHarness harness(size_bytes);
    ASSERT_TRUE(is_ok(harness.open_log()));
    for (std::uint64_t percent = 25; percent <= 100; ++percent) {
      const std::uint64_t limit_bytes = size_bytes / 100 * percent;
      EXPECT_GT(harness.log->get_guaranteed_cost_bytes(limit_bytes), limit_bytes / 4 * 3)
          << size_bytes << " " << percent;
    }
  }
}

TEST(LogCapacityTest, SmallestDeviceWrapsWithTheLargestRecords) {
  LogHarness harness(kMiB);
  ASSERT_TRUE(is_ok(harness.open_log()));
  for (std::uint64_t sequence = 1; sequence <= 20; ++sequence) {
    ASSERT_TRUE(is_ok(harness.append_record(make_key(1, sequence), kMaxRecordDataBlocks)));
    ASSERT_TRUE(is_ok(harness.trim_volume(1, sequence - 1)));
  }
}

}  // namespace
}  // namespace twinblk::log_internal
