// Formatting, and the state after crashes and corruption.

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class ReplayTest : public testing::Test, protected LogHarness {
 protected:
  void SetUp() override { ASSERT_TRUE(is_ok(open_log())); }

  void stop_when_idle() {
    simulator.run_for(std::chrono::milliseconds(10));
    crash();
  }
  void expect_open_error(ErrorCode expected_code, const std::string& expected_text) {
    const std::uint64_t write_count = device.get_counters().write_count;
    const Status status = open_log();
    EXPECT_TRUE(has_code(status, expected_code));
    EXPECT_THAT(std::string(status.get_message()), HasSubstr(expected_text));
    EXPECT_EQ(device.get_counters().write_count, write_count);
  }
};

TEST_F(ReplayTest, HighWaterMarkRevealsARollbackDespiteRestarts) {
  const std::uint64_t format_id = log->get_format_id();
  ASSERT_TRUE(is_ok(append_records(1, 1, 3)));
  const SimulatedDevice::Snapshot snapshot = device.take_snapshot();
  ASSERT_TRUE(is_ok(append_record(make_key(1, 4))));
  const std::uint64_t mark = log->get_high_water_mark();
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_EQ(log->get_high_water_mark(), mark);
  crash();
  device.restore_snapshot(snapshot);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    ASSERT_TRUE(is_ok(restart()));
    EXPECT_LT(log->get_high_water_mark(), mark);
    EXPECT_EQ(log->get_format_id(), format_id);
  }
}

// Like file system metadata, the block ends with the CRC32C of its other bytes.
Buffer make_self_checksummed_block(std::byte contents) {
  Buffer block = Buffer::allocate(kBlockSize);
  const std::span<std::byte> body = block.get_mutable_bytes().first(kBlockSize - 4);
  std::ranges::fill(body, contents);
  const std::uint32_t checksum = compute_crc32c(body);
  std::memcpy(body.data() + body.size(), &checksum, sizeof(checksum));
  return block;
}

TEST_F(ReplayTest, StalePageThatEndsInItsOwnCrcIsDetected) {
  const Buffer stale_block = make_self_checksummed_block(std::byte{1});
  const Buffer new_block = make_self_checksummed_block(std::byte{2});
  ASSERT_EQ(compute_crc32c(stale_block.get_bytes()), compute_crc32c(new_block.get_bytes()));
  const RecordKey key = make_key(1, 1);
  const Record record{key, {{0, 1}}, BlockData::from_bytes(new_block)};
  ASSERT_TRUE(is_ok(simulator.run_until_ready(log->append(record))));

  write_pages(find_frame_pages(FrameType::kBatchHeader).front() + 1, stale_block);
  EXPECT_TRUE(has_code(simulator.run_until_ready(log->read(key, {0, 1})).get_status(),
                       ErrorCode::kCorruption));
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_TRUE(log->is_damaged(key));
}

TEST_F(ReplayTest, TrimPointSurvivesSegmentReuse) {
  ASSERT_TRUE(is_ok(trim_volume(7, 42)));
  for (std::uint64_t sequence = 1; sequence <= 200; ++sequence) {
    ASSERT_TRUE(is_ok(append_record(make_key(1, sequence), 16)));
    ASSERT_TRUE(is_ok(trim_volume(1, sequence)));
  }
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_EQ(log->get_trim_sequence(VolumeId{7}), Sequence{42});
  EXPECT_EQ(log->get_total_cost_bytes(), 0U);
}

TEST_F(ReplayTest, ReadsSummariesInsteadOfData) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 45, 64)));
  stop_when_idle();
  const std::uint64_t read_bytes = device.get_counters().read_bytes;
  ASSERT_TRUE(is_ok(open_log()));
  EXPECT_EQ(log->get_total_cost_bytes(), 45 * kMaxRecordPages * kBlockSize);
  EXPECT_LT(device.get_counters().read_bytes - read_bytes, 2 * kMiB);
}

TEST_F(ReplayTest, SummariesAndCheckpointsOfSeveralPagesReplay) {
  for (std::uint64_t volume = 1; volume <= 400; ++volume) {
    static_cast<void>(log->trim(VolumeId{volume}, Sequence{1}));
  }
  for (std::uint64_t sequence = 2; sequence <= 20001; ++sequence) {
    static_cast<void>(log->append(make_record(make_key(1, sequence), 0)));
    simulator.run_for(std::chrono::microseconds(1));
  }
  stop_when_idle();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    const std::uint64_t sealed_count = get_probe_count("log.segment_sealed_by_replay");
    ASSERT_TRUE(is_ok(restart()));
    EXPECT_EQ(log->get_total_cost_bytes(), 20000 * kBlockSize);
    EXPECT_EQ(log->list_volumes().size(), 400U);
    EXPECT_EQ(get_probe_count("log.segment_sealed_by_replay") - sealed_count,
              restart_count == 0 ? 1U : 0U);
  }
}

TEST_F(ReplayTest, ReformattedDeviceHasNoRecordsOfTheEarlierFormat) {
  const std::uint64_t format_id = log->get_format_id();
  // These records lie beyond the first MiB, in segments whose generations the new format repeats.
  ASSERT_TRUE(is_ok(append_records(1, 1, 200)));
  stop_when_idle();
  write_pages(0, Buffer::allocate_zeroed(kMiB));
  ASSERT_TRUE(is_ok(open_log()));
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_NE(log->get_format_id(), format_id);
  EXPECT_THAT(log->list_volumes(), IsEmpty());
}

TEST_F(ReplayTest, GuestDataThatResemblesABatchHeaderIsNotReplayed) {
  const std::uint64_t page = get_geometry().get_first_page(0) + 1;
  LogEntry forged_entry{make_key(9, 1), {.page = static_cast<std::uint32_t>(page)}};
  forged_entry.slot.type = EntryType::kZero;
  ByteWriter body;
  const EncodedEntry encoded_entry = encode_entry(forged_entry);
  body.write_bytes(std::as_bytes(std::span(encoded_entry)));
  Record record = make_record(make_key(1, 1));
  record.data = BlockData::from_bytes(
      encode_frame({FrameType::kBatchHeader, log->get_format_id() + 1, 1, page}, body.get_bytes()));
  ASSERT_TRUE(is_ok(simulator.run_until_ready(log->append(record))));
  ASSERT_TRUE(has_frame_type(get_page(page), FrameType::kBatchHeader));
  corrupt_page(page - 1);
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_THAT(log->list_volumes(), IsEmpty());
}

// Each batch holds one entry, so a page affects at most one record. A lost trim point must leave
// the records that it freed in place (I13).
TEST_F(ReplayTest, AnySingleCorruptOrUnreadablePageLosesAtMostOneRecord) {
  constexpr std::uint64_t kRecordCount = 120;
  for (std::uint64_t sequence = 1; sequence <= kRecordCount; ++sequence) {
    ASSERT_TRUE(is_ok(append_record(make_key(1, sequence))));
    if (sequence % 40 == 0) {
      ASSERT_TRUE(is_ok(trim_volume(1, sequence - 25 - sequence / 4)));
    }
  }
  stop_when_idle();
  const SimulatedDevice::Snapshot snapshot = device.take_snapshot();
  for (const std::uint64_t page : device.get_written_blocks()) {
    for (const bool is_unreadable : {false, true}) {
      device.restore_snapshot(snapshot);
      interceptor.unreadable_pages.clear();
      if (is_unreadable) {
        interceptor.unreadable_pages.insert(page);
      } else {
        corrupt_page(page);
      }
      ASSERT_TRUE(is_ok(open_log())) << page;
      std::uint64_t lost_count = 0;
      for (std::uint64_t sequence = to_integer(log->get_trim_sequence(VolumeId{1})) + 1;
           sequence <= kRecordCount; ++sequence) {
        const Status status = verify_record(make_key(1, sequence));
        ASSERT_FALSE(has_code(status, ErrorCode::kInternal)) << page;
        lost_count += status.is_ok() ? 0U : 1U;
      }
      const bool is_redundant =
          page < get_geometry().get_first_page(0) ||
          (page + 1 - get_geometry().get_first_page(0)) % get_geometry().segment_page_count == 0;
      EXPECT_LE(lost_count, is_redundant ? 0U : 1U) << page;
      crash();
    }
  }
}

// The parameter selects the first or the second of a checkpoint's two writes.
class TornCheckpointTest : public ReplayTest, public testing::WithParamInterface<int> {
 protected:
  // The checkpoint spans two pages, and the trim point that changes is in the second.
  static constexpr std::uint64_t kVolumeCount = 400;

  // Reuses segments until a checkpoint is written, and crashes after one sector of that write.
  // Returns the last acknowledged trim point of the last volume.
  std::uint64_t tear_next_checkpoint() {
    int write_count = 0;
    std::uint64_t trim_sequence = 0;
    std::optional<SimulatedDevice::Snapshot> torn_state;
    interceptor.on_write = [&](std::uint64_t offset, const BufferList& data, Durability&) {
      if (has_frame_type(data.front(), FrameType::kCheckpoint) && write_count++ == GetParam()) {
        Buffer page = Buffer::copy_from(get_page(offset / kBlockSize).get_bytes());
        std::memcpy(page.get_mutable_bytes().data(), data.front().get_bytes().data(), kSectorSize);
        torn_state = device.take_snapshot();
        (*torn_state)[offset / kBlockSize] = std::move(page);
        torn_offset = offset;
      }
    };
    while (!torn_state) {
      trim_sequence = to_integer(log->get_trim_sequence(VolumeId{kVolumeCount}));
      CHECK(append_record(make_key(kVolumeCount, trim_sequence + 1), 16).is_ok());
      CHECK(trim_volume(kVolumeCount, trim_sequence + 1).is_ok());
    }
    interceptor.on_write = nullptr;
    crash();
    device.restore_snapshot(*std::move(torn_state));
    return trim_sequence;
  }

  std::uint64_t torn_offset = 0;
};

// Opening the log writes a checkpoint, which must not overwrite the only valid copy first.
TEST_P(TornCheckpointTest, TornCopyIsRewrittenFirst) {
  for (std::uint64_t volume = 1; volume <= kVolumeCount; ++volume) {
    ASSERT_TRUE(is_ok(trim_volume(volume, 1)));
  }
  tear_next_checkpoint();
  std::vector<std::uint64_t> offsets;
  interceptor.on_write = [&](std::uint64_t offset, const BufferList& data, Durability&) {
    if (has_frame_type(data.front(), FrameType::kCheckpoint)) {
      offsets.push_back(offset);
    }
  };
  EXPECT_TRUE(is_ok(open_log()));
  stop_when_idle();
  interceptor.on_write = nullptr;
  ASSERT_FALSE(offsets.empty());
  EXPECT_EQ(offsets.front(), torn_offset);
}

TEST_P(TornCheckpointTest, OtherCopyKeepsAllRecordsAndTrimPoints) {
  for (std::uint64_t volume = 1; volume <= kVolumeCount; ++volume) {
    ASSERT_TRUE(is_ok(trim_volume(volume, 1)));
  }
  ASSERT_TRUE(is_ok(append_record(make_key(1, 2))));
  for (int crash_count = 0; crash_count < 3; ++crash_count) {
    const std::uint64_t trim_sequence = tear_next_checkpoint();
    const std::uint64_t probe_count = get_probe_count("log.checkpoint_copy_invalid");
    ASSERT_TRUE(is_ok(open_log()));
    EXPECT_EQ(get_probe_count("log.checkpoint_copy_invalid"), probe_count + 1);
    EXPECT_TRUE(is_ok(verify_record(make_key(1, 2))));
    for (std::uint64_t volume = 1; volume < kVolumeCount; ++volume) {
      ASSERT_EQ(log->get_trim_sequence(VolumeId{volume}), Sequence{1}) << volume;
    }
    EXPECT_GE(log->get_trim_sequence(VolumeId{kVolumeCount}), Sequence{trim_sequence});
  }
}

INSTANTIATE_TEST_SUITE_P(EitherWrite, TornCheckpointTest, testing::Values(0, 1));

TEST_F(ReplayTest, LossOfBothCheckpointsIsAnErrorEvenIfTheyReadAsZero) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 3)));
  stop_when_idle();
  write_pages(0, Buffer::allocate_zeroed(get_geometry().get_first_page(0) * kBlockSize));
  expect_open_error(ErrorCode::kCorruption, "not blank");
}

TEST_F(ReplayTest, OtherFormatVersionIsRefused) {
  stop_when_idle();
  Buffer page = Buffer::copy_from(get_page(0).get_bytes());
  const std::size_t size_bytes =
      kFrameHeaderSize + decode_frame(page.get_bytes(), FrameType::kCheckpoint)->body.size();
  page.get_mutable_bytes()[8] = std::byte{3};
  const std::uint32_t checksum = compute_crc32c(page.get_bytes().first(size_bytes).subspan(4));
  std::memcpy(page.get_mutable_bytes().data(), &checksum, sizeof(checksum));
  write_pages(0, page);
  expect_open_error(ErrorCode::kUnsupported, "format_version=3");
}

TEST_F(ReplayTest, CheckpointWhoseGenerationWouldOverflowIsRefused) {
  stop_when_idle();
  Checkpoint checkpoint = *decode_checkpoint(get_page(0).get_bytes());
  checkpoint.last_generation = UINT64_MAX;
  for (const std::uint64_t page : {std::uint64_t{0}, get_geometry().checkpoint_page_count}) {
    write_pages(page, encode_checkpoint(checkpoint, page));
  }
  expect_open_error(ErrorCode::kCorruption, "last_generation=");
}

TEST_F(ReplayTest, UnreadableDeviceOrSegmentIsAnError) {
  ASSERT_TRUE(is_ok(append_records(1, 1, 20)));
  stop_when_idle();
  for (std::uint64_t offset = 0; offset < 40; ++offset) {
    interceptor.unreadable_pages.insert(get_geometry().get_first_page(0) + offset);
  }
  expect_open_error(ErrorCode::kIoError, "unreadable");
  device.get_options().read_error_probability = 1;
  interceptor.unreadable_pages.clear();
  expect_open_error(ErrorCode::kIoError, "read");
}

TEST(FormatTest, InvalidSizesAreRefused) {
  EXPECT_TRUE(has_code(LogHarness(kMiB - kBlockSize).open_log(), ErrorCode::kInvalidArgument));
  for (const std::uint64_t segment_size_bytes : {64 * kKiB, kMiB + 1, 8 * kMiB}) {
    LogHarness harness;
    harness.options.segment_size_bytes = segment_size_bytes;
    EXPECT_TRUE(has_code(harness.open_log(), ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace twinblk::log_internal
