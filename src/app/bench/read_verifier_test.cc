#include "app/bench/read_verifier.h"

#include <gtest/gtest.h>

#include <deque>

namespace twinblk {
namespace {

using Block = std::vector<std::byte>;

class ReadVerifierTest : public testing::Test {
 protected:
  struct Write {
    ReadVerifier::Operation operation;
    Block data = Block(kBlockSize);
  };

  Write& start_write(std::uint64_t block = 0) {
    Write& write = writes.emplace_back();
    verifier.prepare_write(write.operation, {block, 1});
    verifier.generate_data(write.operation, 0, write.data);
    verifier.start_write(write.operation);
    return write;
  }

  Write& finish_write(Write& write) {
    verifier.finish_write(write.operation, true);
    return write;
  }

  ReadOutcome verify_data(const Block& data) {
    ReadVerifier::Operation read;
    start_read(read);
    verifier.finish_read(read);
    return verifier.verify_block(read, 0, data).outcome;
  }

  void start_read(ReadVerifier::Operation& read) {
    verifier.prepare_read(read, {0, 1});
    verifier.start_read(read);
  }

  ReadVerifier verifier{/*volume_key=*/7, /*block_count=*/2};
  std::deque<Write> writes;
};

TEST_F(ReadVerifierTest, OnlyLatestOfSerialWritesIsCorrect) {
  EXPECT_EQ(verify_data(Block(kBlockSize)), ReadOutcome::kCorrect);
  const Write& first = finish_write(start_write());
  const Write& second = finish_write(start_write());
  EXPECT_EQ(verify_data(second.data), ReadOutcome::kCorrect);
  EXPECT_EQ(verify_data(first.data), ReadOutcome::kWrong);
  EXPECT_EQ(verify_data(Block(kBlockSize)), ReadOutcome::kWrong);
  EXPECT_EQ(verify_data(finish_write(start_write(1)).data), ReadOutcome::kWrong);
}

TEST_F(ReadVerifierTest, ConcurrentWritesMayTakeEffectInAnyOrder) {
  Write& slow = start_write();
  const Write& first = finish_write(start_write());
  const Write& second = finish_write(start_write());
  finish_write(slow);
  EXPECT_EQ(verify_data(slow.data), ReadOutcome::kCorrect);
  EXPECT_EQ(verify_data(second.data), ReadOutcome::kCorrect);
  EXPECT_EQ(verify_data(first.data), ReadOutcome::kWrong);
  finish_write(start_write());
  EXPECT_EQ(verify_data(slow.data), ReadOutcome::kWrong);
}

TEST_F(ReadVerifierTest, ReadMayReturnDataThatWasCurrentAtItsStart) {
  const Write& first = finish_write(start_write());
  ReadVerifier::Operation read;
  start_read(read);
  finish_write(start_write());
  verifier.finish_read(read);
  finish_write(start_write());
  EXPECT_EQ(verifier.verify_block(read, 0, first.data).outcome, ReadOutcome::kCorrect);
}

TEST_F(ReadVerifierTest, MixIsTornDuringWriteAndWrongAfterIt) {
  Block mix = finish_write(start_write()).data;
  Write& write = start_write();
  std::copy_n(write.data.begin(), 512, mix.begin());
  EXPECT_EQ(verify_data(mix), ReadOutcome::kTorn);
  finish_write(write);
  EXPECT_EQ(verify_data(mix), ReadOutcome::kWrong);
}

TEST_F(ReadVerifierTest, ChangeOfAnyByteIsWrong) {
  const Write& write = finish_write(start_write());
  for (std::size_t offset = 0; offset < kBlockSize; ++offset) {
    Block data = write.data;
    data[offset] ^= std::byte{1};
    ASSERT_EQ(verify_data(data), ReadOutcome::kWrong) << offset;
  }
}

}  // namespace
}  // namespace twinblk
