#include "support/checkers/history/volume_history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace twinblk {
namespace {

using testing::HasSubstr;

constexpr ByteRange kBlock{0, kBlockSize};

Buffer make_zeroes(std::size_t size_bytes = kBlockSize) {
  return Buffer::allocate_zeroed(size_bytes);
}

// Returns `base` with `patch` copied to `offset`.
Buffer apply_patch(const Buffer& base, std::size_t offset, const Buffer& patch) {
  Buffer result = Buffer::copy_from(base.get_bytes());
  std::ranges::copy(patch.get_bytes(), result.get_mutable_bytes().data() + offset);
  return result;
}

class VolumeHistoryTest : public testing::Test {
 protected:
  Buffer write_range(ByteRange range = kBlock) {
    const VolumeHistory::Write write = history.begin_write(session, range);
    history.complete_modification(write.id);
    return write.data;
  }

  void read_data(const Buffer& data, std::uint64_t offset = 0) {
    history.complete_read(history.begin_read(session, {offset, data.get_size()}), {data});
  }

  void expect_valid() {
    const Status status = history.check_history();
    EXPECT_TRUE(status.is_ok()) << status.get_message();
  }

  void expect_violation(const std::string& expected_text = "not linearizable:") {
    EXPECT_THAT(std::string(history.check_history().get_message()), HasSubstr(expected_text));
  }

  VolumeHistory history{1};
  SessionId session = history.open_session("first");
};

TEST_F(VolumeHistoryTest, RejectsStaleRead) {
  const Buffer old_data = write_range();
  read_data(write_range());
  expect_valid();
  read_data(old_data);
  expect_violation();
}

TEST_F(VolumeHistoryTest, AcceptsOnlyImagesThatAreAPrefixEndingDuringTheirCreation) {
  constexpr ByteRange kOtherBlock{kBlockSize, kBlockSize};
  const Buffer before = write_range();
  const std::uint64_t start_time = history.advance_time();
  const Buffer first = write_range();
  const Buffer second = write_range(kOtherBlock);
  const SnapshotInterval interval{start_time, history.advance_time()};
  const Buffer after = write_range();
  const auto is_valid = [&](const Buffer& block, const Buffer& other_block) {
    VolumeHistory copy = history;
    copy.complete_snapshot(interval, concatenate_buffers({block, other_block}));
    return copy.check_history().is_ok();
  };
  EXPECT_TRUE(is_valid(before, make_zeroes()));
  EXPECT_TRUE(is_valid(first, make_zeroes()));
  EXPECT_TRUE(is_valid(first, second));
  EXPECT_FALSE(is_valid(make_zeroes(), make_zeroes()));
  EXPECT_FALSE(is_valid(before, second));
  EXPECT_FALSE(is_valid(after, second));
}

TEST_F(VolumeHistoryTest, CloneStartsWithTheContentsOfItsImage) {
  VolumeHistory source{2};
  const Buffer data = source.begin_write(source.open_session("source"), kBlock).data;
  history.inherit_contents(source, data);
  read_data(data);
  expect_valid();
  read_data(make_zeroes());
  expect_violation();
}

TEST_F(VolumeHistoryTest, RejectsSourceThatWritesAfterDestination) {
  history.require_single_writer();
  const SessionId destination = history.open_session("destination");
  const Buffer first_data = write_range();
  history.complete_read(history.begin_read(destination, kBlock), {first_data});
  write_range();
  history.complete_modification(history.begin_write(destination, kBlock).id);
  expect_valid();
  write_range({kBlockSize, kBlockSize});
  expect_violation("a fenced session acknowledged a write");
}

TEST_F(VolumeHistoryTest, AllowsReturnToSourceOnlyIfNoWriteOfDestinationIsVisible) {
  history.require_single_writer();
  const SessionId destination = history.open_session("destination");
  write_range();
  const VolumeHistory::Write unacknowledged = history.begin_write(destination, kBlock);
  write_range({kBlockSize, kBlockSize});
  expect_valid();
  read_data(unacknowledged.data);
  write_range({kBlockSize, kBlockSize});
  expect_violation("a fenced session acknowledged a write");
}

TEST_F(VolumeHistoryTest, RejectsLostWrite) {
  write_range();
  read_data(make_zeroes());
  expect_violation();
}

TEST_F(VolumeHistoryTest, RejectsTornBlockOfUnacknowledgedWrite) {
  const Buffer old_data = write_range();
  read_data(apply_patch(old_data, 0, history.begin_write(session, kBlock).data.get_slice(0, 512)));
  expect_violation();
}

TEST_F(VolumeHistoryTest, AcceptsUnacknowledgedWriteInOnlySomeBlocks) {
  const Buffer data = history.begin_write(session, {0, 2 * kBlockSize}).data;
  read_data(apply_patch(data, 0, make_zeroes()));
  expect_valid();
}

TEST_F(VolumeHistoryTest, RejectsAcknowledgedWriteInOnlySomeBlocks) {
  read_data(apply_patch(write_range({0, 2 * kBlockSize}), kBlockSize, make_zeroes()));
  expect_violation("block=1");
}

TEST_F(VolumeHistoryTest, RejectsUnacknowledgedWriteThatDisappears) {
  const Buffer old_data = write_range();
  const Buffer new_data = history.begin_write(session, kBlock).data;
  read_data(old_data);
  read_data(new_data);
  expect_valid();
  read_data(old_data);
  expect_violation();
}

TEST_F(VolumeHistoryTest, RejectsWriteOfClosedSessionThatAppearsLate) {
  const Buffer data = history.begin_write(session, kBlock).data;
  history.close_session(session);
  session = history.open_session("second");
  read_data(make_zeroes());
  expect_valid();
  read_data(data);
  expect_violation();
}

TEST_F(VolumeHistoryTest, RejectsLostUpdateOfConcurrentPartialWrites) {
  const VolumeHistory::Write first = history.begin_write(session, {0, 512});
  const Buffer second_data = write_range({1024, 48});
  history.complete_modification(first.id);
  read_data(apply_patch(apply_patch(make_zeroes(), 0, first.data), 1024, second_data));
  expect_valid();
  read_data(apply_patch(make_zeroes(), 0, first.data));
  expect_violation();
}

TEST_F(VolumeHistoryTest, RejectsDataAfterZeroing) {
  const Buffer data = write_range();
  history.complete_modification(history.begin_zeroing(session, {512, 512}));
  read_data(apply_patch(data, 512, make_zeroes(512)));
  expect_valid();
  read_data(data);
  expect_violation();
}

TEST_F(VolumeHistoryTest, UnacknowledgedZeroingTakesEffectAtMostOnce) {
  history.begin_zeroing(session, kBlock);
  read_data(write_range());
  read_data(make_zeroes());
  expect_valid();
  write_range();
  read_data(make_zeroes());
  expect_violation();
}

TEST_F(VolumeHistoryTest, RejectsHoleForData) {
  write_range({kBlockSize, kBlockSize});
  const ByteRange range{0, 3 * kBlockSize};
  history.complete_block_status(history.begin_block_status(session, range), {{0, 2 * kBlockSize}});
  expect_valid();
  history.complete_block_status(history.begin_block_status(session, range), {kBlock});
  expect_violation("block=1");
}

TEST_F(VolumeHistoryTest, RejectsUnsortedBlockStatus) {
  history.complete_block_status(history.begin_block_status(session, kBlock),
                                {{512, 512}, {0, 512}});
  expect_violation("unsorted");
}

TEST_F(VolumeHistoryTest, RejectsMisplacedData) {
  read_data(write_range(), kBlockSize);
  expect_violation("never written");
}

TEST_F(VolumeHistoryTest, RejectsDataOfAnotherVolume) {
  write_range();
  VolumeHistory other(2);
  read_data(other.begin_write(other.open_session("other"), kBlock).data);
  expect_violation("never written");
}

TEST_F(VolumeHistoryTest, RejectsFlippedBit) {
  Buffer data = write_range();
  data.get_mutable_bytes()[1000] ^= std::byte{1};
  read_data(data);
  expect_violation("never written");
}

TEST_F(VolumeHistoryTest, RejectsShortRead) {
  history.complete_read(history.begin_read(session, kBlock), {make_zeroes(512)});
  expect_violation("size_bytes=512");
}

TEST_F(VolumeHistoryTest, RejectsAcknowledgementOfWriteBegunAfterFence) {
  const RequestId earlier_id = history.begin_write(session, kBlock).id;
  history.fence_session(session);
  history.complete_modification(earlier_id);
  expect_valid();
  write_range();
  expect_violation("fenced session");
}

TEST_F(VolumeHistoryTest, RejectsVisibleWriteBegunAfterFence) {
  history.fence_session(session);
  const Buffer data = history.begin_write(session, kBlock).data;
  session = history.open_session("second");
  read_data(data);
  expect_violation();
}

TEST_F(VolumeHistoryTest, RejectsLateAcknowledgementOfWriteThatNewHostLacks) {
  const RequestId write_id = history.begin_write(session, kBlock).id;
  history.fence_session(session);
  session = history.open_session("second");
  read_data(make_zeroes());
  history.complete_modification(write_id);
  expect_violation();
}

TEST_F(VolumeHistoryTest, RejectsStaleReadOfFencedSession) {
  const Buffer old_data = write_range();
  history.fence_session(session);
  const SessionId old_session = std::exchange(session, history.open_session("second"));
  write_range();
  session = old_session;
  read_data(old_data);
  expect_violation();
}

TEST_F(VolumeHistoryTest, RejectsReorderedWritesOnlyForCallOrderSession) {
  for (const WriteOrder write_order : {WriteOrder::kAny, WriteOrder::kCallOrder}) {
    expect_valid();
    session = history.open_session("second", write_order);
    const VolumeHistory::Write first = history.begin_write(session, kBlock);
    write_range();
    history.complete_modification(first.id);
    read_data(first.data);
  }
  expect_violation();
}

// Runs concurrent requests against one block in memory. Each takes effect at a random moment.
TEST_F(VolumeHistoryTest, AcceptsLongConcurrentHistoryOfCorrectBlock) {
  struct Client {
    int phase = 0;
    bool is_read = false;
    RequestId id{};
    ByteRange range;
    Buffer data;
  };
  std::mt19937_64 random(1);
  std::vector<Client> clients(12);
  Buffer block = make_zeroes();
  for (int step = 0; step < 30'000; ++step) {
    Client& client = clients[random() % clients.size()];
    const int phase = client.phase++ % 3;
    if (phase == 0) {
      client.range = random() % 4 == 0 ? ByteRange{random() % 7 * 512, 1024} : kBlock;
      client.is_read = random() % 2 == 0;
      if (client.is_read) {
        client.id = history.begin_read(session, client.range);
      } else if (random() % 8 == 0) {
        client.id = history.begin_zeroing(session, client.range);
        client.data = make_zeroes(client.range.size_bytes);
      } else {
        const VolumeHistory::Write write = history.begin_write(session, client.range);
        client.id = write.id;
        client.data = write.data;
      }
    } else if (phase == 1 && client.is_read) {
      client.data = block.get_slice(client.range.offset, client.range.size_bytes);
    } else if (phase == 1) {
      block = apply_patch(block, client.range.offset, client.data);
    } else if (client.is_read) {
      history.complete_read(client.id, {client.data});
    } else {
      history.complete_modification(client.id);
    }
  }
  expect_valid();
}

}  // namespace
}  // namespace twinblk
