// The upgrade from format version 1. tests/integration/upgrade/test_upgrade.py opens real logs.

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {
namespace {

// Segment 20 has a summary and segment 21 has none. The record in each has CRC32C checksums.
class Version1Test : public testing::Test, protected LogHarness {
 protected:
  static constexpr std::uint64_t kBlockCount = 6;
  static constexpr std::uint32_t kFirstIndex = 20;

  Version1Test() {
    ByteWriter body;
    body.write_uint64(device.get_size_bytes());
    body.write_uint64(get_geometry().segment_page_count * kBlockSize);
    body.write_uint64(2);
    body.write_uint32(2);
    body.write_uint32(1);
    for (std::uint32_t generation = 1; generation <= 2; ++generation) {
      body.write_uint32(kFirstIndex + generation - 1);
      body.write_uint64(generation);
      write_segment(generation);
    }
    body.write_uint64(7);
    body.write_uint64(42);
    write_frame(FrameType::kCheckpoint, 1, 0, body);
    write_frame(FrameType::kCheckpoint, 1, get_geometry().checkpoint_page_count, body);
  }

  void write_frame(FrameType type, std::uint64_t generation, std::uint64_t page,
                   const ByteWriter& body) {
    write_pages(page, encode_frame({type, /*format_id=*/9, generation, page, 0, /*version=*/1},
                                   body.get_bytes()));
  }

  void write_segment(std::uint32_t generation) {
    const std::uint64_t page = get_geometry().get_first_page(kFirstIndex + generation - 1);
    const Record record = make_record(make_key(1, generation), kBlockCount);
    const BlockData data = BlockData::from_bytes(record.data.bytes, BlockChecksumType::kCrc32c);
    ByteWriter body;
    for (const std::uint64_t word :
         {1UL, 1UL, std::uint64_t{generation}, record.header.range.first | (page + 1) << 32}) {
      body.write_uint64(word);
    }
    body.write_uint32(compute_digest(data.checksums));
    body.write_uint32(kBlockCount | 1U << 19);
    if (generation == 1) {
      write_frame(FrameType::kSummary, generation, page + get_geometry().segment_page_count - 1,
                  body);
    }
    body.write_bytes(std::as_bytes(std::span(data.checksums)));
    write_frame(FrameType::kBatchHeader, generation, page, body);
    write_pages(page + 1, data.bytes);
  }

  void expect_whole_log() {
    EXPECT_EQ(log->get_trim_sequence(VolumeId{7}), Sequence{42});
    EXPECT_THAT(log->list_incomplete_writers(), testing::IsEmpty());
    for (std::uint64_t sequence = 1; sequence <= 2; ++sequence) {
      EXPECT_TRUE(is_ok(verify_record(make_key(1, sequence), kBlockCount)));
      EXPECT_TRUE(is_ok(append_record(make_key(1, sequence), kBlockCount)));
    }
  }
};

TEST_F(Version1Test, LogOpensWholeAfterACrashAtAnyWriteOfTheFirstStart) {
  const SimulatedDevice::Snapshot image = device.take_snapshot();
  bool has_opened = false;
  for (int write_limit = 1; !has_opened; ++write_limit) {
    for (const CrashMode mode : {CrashMode::kProcessKill, CrashMode::kPowerLoss}) {
      crash();
      device.restore_snapshot(image);
      int write_count = 0;
      interceptor.on_write = [&](std::uint64_t, const BufferList&, Durability&) { ++write_count; };
      {
        const auto opening = open_write_log(loop, interceptor, options);
        simulator.run_until([&] { return write_count >= write_limit || opening.is_ready(); });
        has_opened = opening.is_ready();
      }
      interceptor.on_write = nullptr;
      ASSERT_TRUE(is_ok(restart(mode))) << write_limit;
      expect_whole_log();
    }
  }
}

TEST_F(Version1Test, RelocatedRecordsStayReadable) {
  ASSERT_TRUE(is_ok(open_log()));
  log->set_space_limit(2 * kMiB);
  simulator.run_for(std::chrono::seconds(10));
  ASSERT_LE(log->get_used_end(), 2 * kMiB);
  ASSERT_TRUE(is_ok(restart()));
  expect_whole_log();
}

TEST_F(Version1Test, NewRecordIsNotVerifiedWithCrc32c) {
  ASSERT_TRUE(is_ok(open_log()));
  Record record = make_record(make_key(2, 1));
  record.data = BlockData::from_bytes(record.data.bytes, BlockChecksumType::kCrc32c);
  ASSERT_TRUE(is_ok(simulator.run_until_ready(log->append(record))));
  EXPECT_TRUE(has_code(verify_record(record.key), ErrorCode::kCorruption));
}

}  // namespace
}  // namespace twinblk::log_internal
