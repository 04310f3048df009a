#include "host/write/commit_queue.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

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

}  // namespace
}  // namespace twinblk
