// Reads that hang on a device that completes others.

#include <random>

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {
namespace {

using namespace std::chrono_literals;

class HungReadTest : public testing::Test, protected LogHarness {
 protected:
  static constexpr std::uint64_t kBlockCount = 64;

  void SetUp() override {
    ASSERT_TRUE(is_ok(open_log()));
    ASSERT_TRUE(is_ok(append_records(1, 1, 20, kBlockCount)));
    ASSERT_TRUE(is_ok(trim_volume(1, 18)));
  }

  Future<Result<BlockData>> read_last_record() {
    return log->read(last_key, log->find_header(last_key)->range);
  }

  std::size_t count_damaged_records() { return log->list_fragments(VolumeId{1})[0].damaged.size(); }

  const RecordKey last_key = make_key(1, 20);
};

TEST_F(HungReadTest, RecordIsDamagedUntilItsReadEnds) {
  interceptor.hung_pages = {find_data_page(last_key)};
  Future<Result<BlockData>> read = read_last_record();
  simulator.run_for(11s);
  ASSERT_TRUE(read.is_ready());
  EXPECT_TRUE(has_code(read.get_value(), ErrorCode::kTimeout));
  EXPECT_TRUE(read_last_record().is_ready());
  EXPECT_EQ(count_damaged_records(), 1U);
  EXPECT_EQ(log->count_hung_locations(), 1U);
  interceptor.hung_pages.clear();
  interceptor.reads_released.notify_all();
  simulator.run_for(1s);
  EXPECT_TRUE(is_ok(verify_record(last_key, kBlockCount)));
  EXPECT_EQ(count_damaged_records(), 0U);
  EXPECT_FALSE(log->find_read_stall_start_time());
}

TEST_F(HungReadTest, ReadOfSeveralRecordsReturnsTheOthers) {
  interceptor.hung_pages = {find_data_page(last_key)};
  const std::vector<RecordKey> keys{last_key, make_key(1, 19)};
  // The second batch does not read the hung location again.
  for (const Duration timeout : {11s, 1s}) {
    Future<std::vector<BlockData>> batch = log->read_records(keys);
    simulator.run_for(timeout);
    ASSERT_TRUE(batch.is_ready());
    EXPECT_TRUE(batch.get_value()[0].bytes.is_empty());
    EXPECT_TRUE(are_equal(batch.get_value()[1], make_record(keys[1], kBlockCount).data));
  }
}

TEST_F(HungReadTest, IdleDeviceIsNotStalled) {
  interceptor.hung_pages = {find_data_page(last_key)};
  const Future<Result<BlockData>> read = read_last_record();
  for (int count = 0; count < 60; ++count) {
    simulator.run_for(500ms);
    ASSERT_LT(loop.get_time() - log->find_read_stall_start_time().value_or(loop.get_time()), 6s);
  }
}

TEST_F(HungReadTest, SuccessiveRecordsOnOneSectorAreOneLocation) {
  const std::uint64_t page = find_data_page(last_key) + kBlockCount / 2;
  interceptor.hung_pages = {page};
  ASSERT_TRUE(has_code(verify_record(last_key, kBlockCount), ErrorCode::kTimeout));
  ASSERT_TRUE(is_ok(trim_volume(1, 20)));
  constexpr std::uint64_t kOtherBlockCount = 21;
  // Only a full log reuses the segment. It is full without any free segment as a reserve, so the
  // reuse follows the trim of the first records.
  Status status;
  for (std::uint64_t sequence = 1; status.is_ok(); ++sequence) {
    if (!append_record(make_key(2, sequence), kOtherBlockCount).is_ok()) {
      ASSERT_TRUE(is_ok(trim_volume(2, to_integer(log->get_trim_sequence(VolumeId{2})) + 9)));
      ASSERT_TRUE(is_ok(append_record(make_key(2, sequence), kOtherBlockCount)));
    }
    status = verify_record(make_key(2, sequence), kOtherBlockCount);
  }
  EXPECT_TRUE(has_code(status, ErrorCode::kTimeout));
  EXPECT_EQ(log->count_hung_locations(), 1U);
}

TEST_F(HungReadTest, SegmentIsReusedOnlyAfterItsHungReadEnds) {
  const std::uint64_t hung_page = find_data_page(make_key(1, 2)) + kBlockCount / 2;
  interceptor.hung_pages = {hung_page};
  ASSERT_TRUE(is_ok(trim_volume(1, 20)));
  int failure_count = 0;
  std::minstd_rand random(1);
  std::uint64_t sequence = 1;
  const auto append_and_read_records = [&] {
    for (int count = 0; count < 1000; ++count, ++sequence) {
      const std::uint64_t block_count = 1 + random() % kBlockCount;
      ASSERT_TRUE(is_ok(append_record(make_key(2, sequence), block_count)));
      failure_count += verify_record(make_key(2, sequence), block_count).is_ok() ? 0 : 1;
      ASSERT_TRUE(is_ok(trim_volume(2, sequence)));
    }
  };
  append_and_read_records();
  EXPECT_EQ(failure_count, 1);
  interceptor.reads_released.notify_all();
  append_and_read_records();
  EXPECT_EQ(failure_count, 2);
}

// Only a full log reuses the segment.
TEST_F(HungReadTest, ReuseOfHungSectorLeavesFewReadsPending) {
  interceptor.hung_pages = {find_data_page(make_key(1, 2)) + kBlockCount / 2};
  ASSERT_TRUE(is_ok(trim_volume(1, 20)));
  int failure_count = 0;
  const std::uint64_t initial_count = get_probe_count("log.hung_read_abandoned");
  std::minstd_rand random(1);
  for (std::uint64_t sequence = 1; failure_count < 30; ++sequence) {
    ASSERT_LT(sequence, 20000U) << failure_count;
    const std::uint64_t block_count = 1 + random() % kBlockCount;
    // It waits if a record that must be relocated is on the hung sector.
    Future<Status> append = log->append(make_record(make_key(2, sequence), block_count));
    if (!simulator.run_until([&] { return append.is_ready(); }, 1s) ||
        !append.get_value().is_ok()) {
      ASSERT_TRUE(is_ok(trim_volume(2, sequence - 1)));
      ASSERT_TRUE(is_ok(append_record(make_key(2, sequence), block_count)));
    }
    if (!verify_record(make_key(2, sequence), block_count).is_ok()) {
      ++failure_count;
      // A relocation would wait for the record's repair.
      ASSERT_TRUE(is_ok(trim_volume(2, sequence)));
    }
  }
  const std::uint64_t hung_count = get_probe_count("log.hung_read_abandoned") - initial_count;
  EXPECT_LE(hung_count, 4U);
}

TEST_F(HungReadTest, UnreadableCheckpointsAreRewritten) {
  simulator.run_for(1s);
  for (const std::uint64_t page :
       {std::uint64_t{0}, get_geometry().checkpoint_page_count, find_data_page(last_key)}) {
    device.make_block_unreadable(page);
  }
  ASSERT_TRUE(has_code(verify_record(last_key, kBlockCount), ErrorCode::kIoError));
  simulator.run_for(2s);
  EXPECT_FALSE(log->find_read_stall_start_time());
  EXPECT_TRUE(is_ok(restart()));
}

TEST_F(HungReadTest, QueuedReadSucceeds) {
  device.get_options().service_time = 2s;
  EXPECT_TRUE(is_ok(verify_record(last_key, kBlockCount)));
}

TEST_F(HungReadTest, RelocationKeepsRecordUntilItIsRepaired) {
  interceptor.hung_pages = {find_data_page(last_key)};
  log->set_space_limit(4 * kMiB);
  simulator.run_for(100s);
  ASSERT_EQ(count_damaged_records(), 1U);
  ASSERT_GT(log->get_used_end(), 4 * kMiB);
  ASSERT_TRUE(is_ok(append_record(last_key, kBlockCount)));
  simulator.run_for(10s);
  EXPECT_LE(log->get_used_end(), 4 * kMiB);
  EXPECT_TRUE(is_ok(verify_record(last_key, kBlockCount)));
}

}  // namespace
}  // namespace twinblk::log_internal
