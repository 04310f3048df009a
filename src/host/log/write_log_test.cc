// The contract of a running log.

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr VolumeId kVolume{1};

SequenceRange make_range(std::uint64_t first, std::uint64_t last) {
  return {Sequence{first}, Sequence{last}};
}

class WriteLogTest : public testing::Test, protected LogHarness {
 protected:
  void SetUp() override { ASSERT_TRUE(is_ok(open_log())); }

  std::uint64_t get_write_count() const { return device.get_counters().write_count; }
  Result<BlockData> read_blocks(const RecordKey& key, std::uint64_t offset, std::uint64_t count) {
    const BlockRange range{log->find_header(key)->range.first + offset, count};
    return simulator.run_until_ready(log->read(key, range));
  }
};

TEST_F(WriteLogTest, ConcurrentAppendsAndTrimShareOneWriteWithoutCopyingData) {
  const Record first_record = make_record(make_key(1, 1));
  bool is_data_shared = false;
  interceptor.on_write = [&](std::uint64_t, const BufferList& data, Durability&) {
    is_data_shared = data[1].get_bytes().data() == first_record.data.bytes.get_bytes().data();
  };
  const std::uint64_t write_count = get_write_count();
  std::vector<Future<Status>> operations;
  operations.push_back(log->append(first_record));
  for (std::uint64_t sequence = 2; sequence <= 200; ++sequence) {
    operations.push_back(log->append(make_record(make_key(1, sequence), sequence < 40 ? 1 : 0)));
  }
  operations.push_back(log->trim(VolumeId{2}, Sequence{5}));
  for (Future<Status>& operation : operations) {
    EXPECT_TRUE(is_ok(simulator.run_until_ready(operation)));
  }
  EXPECT_EQ(get_write_count(), write_count + 1);
  EXPECT_TRUE(is_data_shared);
}

TEST_F(WriteLogTest, EveryAppendTakesOneDeviceLatencyAcrossSegments) {
  const Duration latency = std::chrono::microseconds(100);
  device.get_options() = {.min_latency = latency, .max_latency = latency};
  for (std::uint64_t sequence = 1; sequence <= 1000; ++sequence) {
    const Duration start_time = simulator.get_elapsed_time();
    ASSERT_TRUE(is_ok(append_record(make_key(1, sequence))));
    ASSERT_LT(simulator.get_elapsed_time() - start_time, latency * 11 / 10) << sequence;
  }
}

TEST_F(WriteLogTest, NeighbouringRecordsShareOneRead) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 8, 2)));
  std::vector<RecordKey> keys;
  for (std::uint64_t sequence = 1; sequence <= 8; ++sequence) {
    keys.push_back(make_key(1, sequence));
  }
  const std::uint64_t read_count = device.get_counters().read_count;
  const std::vector<BlockData> records = simulator.run_until_ready(log->read_records(keys));
  EXPECT_EQ(device.get_counters().read_count, read_count + 1);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    EXPECT_TRUE(are_equal(records.at(index), make_record(keys[index], 2).data)) << index;
  }
}

TEST_F(WriteLogTest, ReadOfSeveralRecordsOmitsCorruptUnreadableAndMissingOnes) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 9)));
  corrupt_page(find_data_page(make_key(1, 2)));
  interceptor.unreadable_pages = {find_data_page(make_key(1, 9))};
  const std::vector<RecordKey> keys{make_key(1, 1), make_key(1, 2), make_key(1, 9), make_key(2, 1)};
  const std::vector<BlockData> records = simulator.run_until_ready(log->read_records(keys));
  EXPECT_TRUE(are_equal(records.at(0), make_record(keys[0]).data));
  for (std::size_t index = 1; index < keys.size(); ++index) {
    EXPECT_TRUE(records.at(index).bytes.is_empty()) << index;
  }
}

TEST_F(WriteLogTest, SmallAppendDoesNotWaitForBulkAppends) {
  device.get_options().min_latency = device.get_options().max_latency;
  Future<Status> last_bulk_append;
  for (std::uint64_t sequence = 1; sequence <= 20; ++sequence) {
    last_bulk_append = log->append(make_record(make_key(2, sequence), 64));
  }
  EXPECT_TRUE(is_ok(append_record(make_key(1, 1))));
  EXPECT_FALSE(last_bulk_append.is_ready());
}

TEST_F(WriteLogTest, ListsOutOfOrderRecordsAsMaximalRanges) {
  for (const std::uint64_t sequence : {5UL, 1UL, 3UL, 1UL << 62, 4UL, 7UL}) {
    ASSERT_TRUE(is_ok(append_record(make_key(1, sequence, 9))));
  }
  ASSERT_TRUE(is_ok(append_record(make_key(1, 2, 3), 0)));
  const std::vector<FragmentContents> fragments = log->list_fragments(kVolume);
  ASSERT_EQ(fragments.size(), 2U);
  EXPECT_EQ(fragments[0].epoch, Epoch{3});
  EXPECT_THAT(fragments[1].ranges, ElementsAre(make_range(1, 1), make_range(3, 5), make_range(7, 7),
                                               make_range(1UL << 62, 1UL << 62)));
}

TEST_F(WriteLogTest, PendingRecordHasCostButIsNotListed) {
  Future<Status> append = log->append(make_record(make_key(1, 1), 2));
  EXPECT_FALSE(log->find_header(make_key(1, 1)));
  EXPECT_THAT(log->list_volumes(), IsEmpty());
  EXPECT_EQ(log->get_cost_bytes(kVolume), 3 * kBlockSize);
  ASSERT_TRUE(is_ok(simulator.run_until_ready(append)));
  EXPECT_EQ(log->get_cost_bytes(kVolume), 3 * kBlockSize);
  EXPECT_EQ(log->get_total_cost_bytes(), 3 * kBlockSize);
}

TEST_F(WriteLogTest, DuplicateWaitsForTheOriginalAndIsNotWritten) {
  const std::uint64_t write_count = get_write_count();
  static_cast<void>(log->append(make_record(make_key(1, 1))));
  Future<Status> duplicate = log->append(make_record(make_key(1, 1)));
  EXPECT_FALSE(duplicate.is_ready());
  EXPECT_TRUE(is_ok(simulator.run_until_ready(duplicate)));
  EXPECT_TRUE(is_ok(append_record(make_key(1, 1))));
  EXPECT_EQ(get_write_count(), write_count + 1);
  EXPECT_EQ(log->get_total_cost_bytes(), 2 * kBlockSize);
  EXPECT_TRUE(has_code(append_record(make_key(1, 1), 2), ErrorCode::kAlreadyExists));
}

TEST_F(WriteLogTest, InvalidRecordsAreRejected) {
  std::vector<Record> records(5, make_record(make_key(1, 1)));
  records[0].header.range.count = 2;
  records[1].header.range.first = kMaxVolumeSizeBytes / kBlockSize;
  records[2].header.is_zero = true;
  records[3].key.sequence = Sequence{~0UL};
  records[4] = make_record(make_key(1, 1), kMaxRecordDataBlocks + 1);
  for (const Record& record : records) {
    EXPECT_TRUE(
        has_code(simulator.run_until_ready(log->append(record)), ErrorCode::kInvalidArgument));
  }
  EXPECT_EQ(log->get_total_cost_bytes(), 0U);
}

TEST_F(WriteLogTest, TrimFreesAllEpochsOnlyWhenDurable) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 3)));
  ASSERT_TRUE(is_ok(append_record(make_key(1, 4, 2))));
  Future<Status> trim = log->trim(kVolume, Sequence{4});
  EXPECT_TRUE(log->find_header(make_key(1, 1)));
  EXPECT_EQ(log->get_trim_sequence(kVolume), Sequence{0});
  ASSERT_TRUE(is_ok(simulator.run_until_ready(trim)));
  EXPECT_TRUE(is_ok(trim_volume(1, 2)));
  EXPECT_TRUE(is_ok(append_record(make_key(1, 4, 3))));
  EXPECT_EQ(log->get_trim_sequence(kVolume), Sequence{4});
  EXPECT_THAT(log->list_fragments(kVolume), IsEmpty());
  EXPECT_THAT(log->list_volumes(), ElementsAre(kVolume));
  EXPECT_EQ(log->get_total_cost_bytes(), 0U);
}

TEST_F(WriteLogTest, AnchorsMergeAndAreDurableWithoutAHigherTrimPoint) {
  const RootVersion expected{Epoch{5}, 1UL << 40};
  Future<Status> first = log->trim(kVolume, Sequence{0}, {Epoch{5}, 2});
  Future<Status> second = log->trim(kVolume, Sequence{0}, {Epoch{4}, 1UL << 40});
  EXPECT_EQ(log->get_anchor(kVolume), RootVersion());
  ASSERT_TRUE(is_ok(simulator.run_until_ready(first)));
  ASSERT_TRUE(is_ok(simulator.run_until_ready(second)));
  // The first restart reads the batch, and the second one a checkpoint.
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EXPECT_EQ(log->get_anchor(kVolume), expected);
    EXPECT_THAT(log->list_volumes(), ElementsAre(kVolume));
    ASSERT_TRUE(is_ok(restart()));
  }
  ASSERT_TRUE(is_ok(trim_volume(1, 3)));
  EXPECT_EQ(log->get_anchor(kVolume), expected);
  log->remove_volume(kVolume);
  EXPECT_THAT(log->list_volumes(), IsEmpty());
}

TEST_F(WriteLogTest, KeyIdSurvivesRestartsAndDistinguishesRecords) {
  Record record = make_record(make_key(1, 1));
  record.header.key_id = UINT32_MAX;
  ASSERT_TRUE(is_ok(simulator.run_until_ready(log->append(record))));
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(is_ok(restart()));
    EXPECT_EQ(log->find_header(record.key)->key_id, UINT32_MAX);
  }
  EXPECT_TRUE(has_code(append_record(record.key), ErrorCode::kAlreadyExists));
}

TEST_F(WriteLogTest, TrimPointsBeyondTheCheckpointCapacityAreRefused) {
  std::uint64_t volume = 1;
  while (trim_volume(volume, 1).is_ok()) {
    ++volume;
  }
  EXPECT_GT(volume, 900U);
  EXPECT_TRUE(has_code(trim_volume(volume, 1), ErrorCode::kNoSpace));
  EXPECT_TRUE(is_ok(trim_volume(1, 2)));
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_EQ(log->list_volumes().size(), volume - 1);
}

TEST_F(WriteLogTest, DiscardFreesTheDurableAndPendingTailOfOneEpoch) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 5)));
  ASSERT_TRUE(is_ok(append_record(make_key(1, 4, 2))));
  Future<Status> append = log->append(make_record(make_key(1, 6)));
  log->discard_records(kVolume, Epoch{1}, Sequence{3});
  EXPECT_EQ(log->get_total_cost_bytes(), 8 * kBlockSize);
  EXPECT_TRUE(is_ok(simulator.run_until_ready(append)));
  EXPECT_THAT(log->list_fragments(kVolume)[0].ranges, ElementsAre(make_range(1, 3)));
  EXPECT_THAT(log->list_fragments(kVolume)[1].ranges, ElementsAre(make_range(4, 4)));
}

TEST_F(WriteLogTest, PendingOperationsDoNotRecreateARemovedVolume) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 5)));
  Future<Status> append = log->append(make_record(make_key(1, 6)));
  Future<Status> trim = log->trim(kVolume, Sequence{2});
  log->remove_volume(kVolume);
  EXPECT_TRUE(is_ok(simulator.run_until_ready(append)));
  EXPECT_TRUE(is_ok(simulator.run_until_ready(trim)));
  EXPECT_THAT(log->list_volumes(), IsEmpty());
  EXPECT_EQ(log->get_total_cost_bytes(), 0U);
}

TEST_F(WriteLogTest, ReadReturnsAnySubrangeAndRejectsOthers) {
  const RecordKey key = make_key(1, 1);
  ASSERT_TRUE(is_ok(append_record(key, 10)));
  ASSERT_TRUE(is_ok(append_record(make_key(1, 2), 0)));
  EXPECT_TRUE(are_equal(*read_blocks(key, 3, 2), make_record(key, 10).data.get_slice(3, 2)));
  EXPECT_TRUE(has_code(read_blocks(key, 9, 2), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_code(read_blocks(key, 1, ~0UL), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_code(read_blocks(make_key(1, 2), 0, 1), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      has_code(simulator.run_until_ready(log->read(make_key(1, 3), {0, 1})), ErrorCode::kNotFound));
}

TEST_F(WriteLogTest, ReadSurvivesACorruptBatchHeader) {
  const RecordKey key = make_key(1, 1);
  ASSERT_TRUE(is_ok(append_record(key, 10)));
  corrupt_page(find_data_page(key) - 1);
  EXPECT_TRUE(are_equal(*read_blocks(key, 3, 2), make_record(key, 10).data.get_slice(3, 2)));
}

TEST_F(WriteLogTest, ReadRejectsAnIntactPageOfAnotherRecord) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 2)));
  write_pages(find_data_page(make_key(1, 1)), get_page(find_data_page(make_key(1, 2))));
  EXPECT_TRUE(has_code(verify_record(make_key(1, 1)), ErrorCode::kCorruption));
}

TEST_F(WriteLogTest, ReadRejectsAnIntactBatchOfAnotherRecord) {  // I17.
  // The same seed gives the same format id and layout.
  LogHarness other;
  ASSERT_TRUE(is_ok(other.open_log()));
  ASSERT_TRUE(is_ok(other.append_record(make_key(2, 1), 10)));
  ASSERT_TRUE(is_ok(append_record(make_key(1, 1), 10)));
  const std::uint64_t page = find_data_page(make_key(1, 1));
  ASSERT_EQ(other.log->get_format_id(), log->get_format_id());
  ASSERT_EQ(other.find_data_page(make_key(2, 1)), page);
  write_pages(page - 1, other.get_page(page - 1));
  write_pages(page, other.get_page(page));
  EXPECT_TRUE(has_code(read_blocks(make_key(1, 1), 0, 1), ErrorCode::kCorruption));
}

TEST_F(WriteLogTest, DamagedRecordStaysListedUntilADuplicateReplacesIt) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 30, 10)));
  corrupt_page(find_data_page(make_key(1, 2)) + 4);
  interceptor.unreadable_pages = {find_data_page(make_key(1, 3))};
  EXPECT_TRUE(is_ok(read_blocks(make_key(1, 2), 0, 4)));
  EXPECT_TRUE(has_code(read_blocks(make_key(1, 2), 4, 1), ErrorCode::kCorruption));
  EXPECT_TRUE(has_code(verify_record(make_key(1, 3), 10), ErrorCode::kIoError));
  EXPECT_THAT(log->list_fragments(kVolume)[0].ranges, ElementsAre(make_range(1, 30)));
  EXPECT_THAT(log->list_fragments(kVolume)[0].damaged, ElementsAre(Sequence{2}, Sequence{3}));

  const std::uint64_t cost_bytes = log->get_total_cost_bytes();
  ASSERT_TRUE(is_ok(append_records(1, 2, 3, 10)));
  EXPECT_THAT(log->list_fragments(kVolume)[0].damaged, IsEmpty());
  EXPECT_EQ(log->get_total_cost_bytes(), cost_bytes);
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_TRUE(is_ok(verify_record(make_key(1, 2), 10)));
  EXPECT_TRUE(is_ok(verify_record(make_key(1, 3), 10)));
}

TEST_F(WriteLogTest, SlowReadOfATrimmedRecordNeverSeesItsSegmentReused) {
  const RecordKey key = make_key(1, 1);
  ASSERT_TRUE(is_ok(append_record(key)));
  device.get_options() = {.min_latency = std::chrono::seconds(9),
                          .max_latency = std::chrono::seconds(9)};
  Future<Result<BlockData>> read = log->read(key, make_record(key).header.range);
  device.get_options() = {};
  for (std::uint64_t sequence = 2; sequence <= 1000; ++sequence) {
    ASSERT_TRUE(is_ok(append_record(make_key(1, sequence), 4)));
    ASSERT_TRUE(is_ok(trim_volume(1, sequence)));
  }
  ASSERT_FALSE(read.is_ready());
  EXPECT_TRUE(are_equal(*simulator.run_until_ready(read), make_record(key).data));
}

TEST_F(WriteLogTest, FailedWriteFailsAllLaterAppendsAndTrimsButNotReads) {
  ASSERT_TRUE(is_ok(append_record(make_key(1, 1))));
  device.get_options().write_error_probability = 1;
  Future<Status> trim = log->trim(kVolume, Sequence{1});
  EXPECT_TRUE(has_code(append_record(make_key(1, 2)), ErrorCode::kIoError));
  EXPECT_TRUE(has_code(simulator.run_until_ready(trim), ErrorCode::kIoError));
  device.get_options().write_error_probability = 0;
  EXPECT_TRUE(has_code(log->get_device_status(), ErrorCode::kIoError));
  EXPECT_TRUE(has_code(append_record(make_key(1, 1)), ErrorCode::kIoError));
  EXPECT_TRUE(has_code(trim_volume(1, 1), ErrorCode::kIoError));
  EXPECT_FALSE(log->find_header(make_key(1, 2)));
  EXPECT_TRUE(is_ok(verify_record(make_key(1, 1))));
}

TEST_F(WriteLogTest, OneFailedAppendFailsTheDevice) {  // I4.
  ASSERT_TRUE(is_ok(append_record(make_key(1, 1))));
  simulator.run_for(std::chrono::seconds(1));
  device.get_options().write_error_probability = 1;
  EXPECT_TRUE(has_code(append_record(make_key(1, 2)), ErrorCode::kIoError));
  EXPECT_TRUE(has_code(log->get_device_status(), ErrorCode::kIoError));
}

TEST_F(WriteLogTest, FuturesMayOutliveTheLog) {
  ASSERT_TRUE(is_ok(append_record(make_key(1, 1))));
  const auto read = log->read(make_key(1, 1), log->find_header(make_key(1, 1))->range);
  const Future<Status> append = log->append(make_record(make_key(1, 2)));
  simulator.run_for(std::chrono::microseconds(5));
  log.reset();
  simulator.run_for(std::chrono::seconds(1));
  EXPECT_FALSE(read.is_ready());
  EXPECT_FALSE(append.is_ready());
}

}  // namespace
}  // namespace twinblk::log_internal
