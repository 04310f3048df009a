// A write that the vhost-user frontend repeats after a restart of the host takes effect once.

#include "host/frontend/connection_group_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::vhost_user {
namespace {

class RepeatedGuestWriteTest : public ConnectionGroupTest {
 protected:
  static constexpr FileRange kTwoPages{.size_bytes = 2 * kBlockSize};

  void submit_two_blocks(std::size_t queue_index = 0) {
    std::ranges::fill(client.get_memory().first(kTwoPages.size_bytes), std::byte{'R'});
    submit_request(0, VIRTIO_BLK_T_OUT, 0, {kTwoPages}, queue_index);
    server.run_iterations();
  }

  // The guest's write takes effect only if `is_applied`, and is not answered.
  void interrupt_guest_write(bool is_applied, std::size_t queue_index = 0) {
    server.volume.set_stalled(true);
    server.volume.set_full(!is_applied);
    submit_two_blocks(queue_index);
    server.restart_server();
    server.volume.set_stalled(false);
    server.volume.set_full(false);
    server.run_iterations();
  }

  void write_through_nbd(std::uint32_t size_bytes = kBlockSize) {
    send_write(socket, size_bytes, 'N');
    server.run_iterations();
  }

  // The first byte of each block.
  std::string read_blocks() {
    const Buffer bytes = read_volume({0, kTwoPages.size_bytes});
    return {static_cast<char>(bytes.get_bytes()[0]),
            static_cast<char>(bytes.get_bytes()[kBlockSize])};
  }

  const FileDescriptor socket = connect_nbd_client();
};

TEST_F(RepeatedGuestWriteTest, DoesNotUndoAnOverwrite) {
  interrupt_guest_write(/*is_applied=*/true);
  ASSERT_EQ(read_blocks(), "RR");
  write_through_nbd(kTwoPages.size_bytes);
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(get_ring().get_status(0), VIRTIO_BLK_S_OK);
  EXPECT_EQ(read_blocks(), "NN");
}

TEST_F(RepeatedGuestWriteTest, WritesTheOtherBlocks) {
  interrupt_guest_write(/*is_applied=*/false);
  write_through_nbd();
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), "NR");
}

TEST_F(RepeatedGuestWriteTest, DoesNotUndoALaterWriteOfAnotherQueue) {
  client.close_connection();
  replace_client({.queue_count = 2, .enables_each_ring_at_once = true});
  interrupt_guest_write(/*is_applied=*/true, /*queue_index=*/1);
  client.get_memory()[kTwoPages.size_bytes] = std::byte{'N'};
  submit_request(0, VIRTIO_BLK_T_OUT, 0, {{.size_bytes = kBlockSize, .offset = 2 * kBlockSize}});
  reconnect_client();
  ASSERT_EQ(collect_completions(1, 0), Heads{0});
  ASSERT_EQ(collect_completions(1, 1), Heads{0});
  EXPECT_EQ(read_blocks(), "NR");
}

TEST_F(RepeatedGuestWriteTest, WaitsForAnUnfinishedOverwrite) {
  interrupt_guest_write(/*is_applied=*/true);
  server.volume.set_stalled(true);
  write_through_nbd();
  reconnect_client();
  server.run_iterations();
  server.volume.set_stalled(false);
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), "NR");
}

TEST_F(RepeatedGuestWriteTest, IsNotLostToAFailedOverwrite) {
  interrupt_guest_write(/*is_applied=*/false);
  server.volume.set_error({ErrorCode::kIoError, "injected"});
  write_through_nbd();
  server.volume.set_error({});
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), "RR");
}

TEST_F(RepeatedGuestWriteTest, IsNotLostToAPartialOverwrite) {
  interrupt_guest_write(/*is_applied=*/false);
  write_through_nbd(kSectorBytes);
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_volume({kSectorBytes, 1}).get_bytes().front(), std::byte{'R'});
}

TEST_F(RepeatedGuestWriteTest, WriteThatBeganAfterTheOverwriteIsNotOmitted) {
  interrupt_guest_write(/*is_applied=*/false, /*queue_index=*/1);
  write_through_nbd();
  server.volume.set_full(true);
  reconnect_client();
  submit_two_blocks();
  client.close_connection();
  server.run_iterations();
  server.volume.set_full(false);
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), "RR");
}

// The tracker starts with the host's process.
TEST_F(RepeatedGuestWriteTest, DoesNotUndoAnOverwriteThatPrecededTheRestart) {
  interrupt_guest_write(/*is_applied=*/true);
  write_through_nbd();
  server.restart_server();
  send_bytes(socket,
             nbd::encode_string(nbd::RequestHeader{
                 .type = nbd::kCommandWriteZeroes, .offset = kBlockSize, .length = kBlockSize}));
  server.run_iterations();
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  expect_at_most("reverted_block_count",
                 static_cast<double>(std::ranges::count(read_blocks(), 'R')), 0,
                 ExpectedFailure{.regression_limit = 1});
}

TEST_F(RepeatedGuestWriteTest, DoesNotUndoAPartialOverwrite) {
  interrupt_guest_write(/*is_applied=*/true);
  write_through_nbd(kSectorBytes);
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), "NR");
}

TEST_F(RepeatedGuestWriteTest, DoesNotUndoTwoPartialOverwrites) {
  interrupt_guest_write(/*is_applied=*/true);
  write_through_nbd(kSectorBytes);
  send_bytes(socket, nbd::encode_string(nbd::RequestHeader{
                         .type = nbd::kCommandWriteZeroes, .offset = 1000, .length = 1}));
  server.run_iterations();
  const Buffer expected = read_volume({0, kTwoPages.size_bytes});
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_TRUE(
      std::ranges::equal(read_volume({0, kTwoPages.size_bytes}).get_bytes(), expected.get_bytes()));
}

TEST_F(RepeatedGuestWriteTest, WaitsForAnUnfinishedPartialOverwrite) {
  interrupt_guest_write(/*is_applied=*/true);
  server.volume.set_stalled(true);
  write_through_nbd(kSectorBytes);
  reconnect_client();
  server.run_iterations();
  server.volume.set_stalled(false);
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), "NR");
}

TEST_F(RepeatedGuestWriteTest, IsNotLostToTwoOverwritesThatTogetherCoverABlock) {
  constexpr std::uint32_t kHalfBytes = kBlockSize / 2;
  interrupt_guest_write(/*is_applied=*/false);
  write_through_nbd(kHalfBytes);
  send_bytes(socket,
             nbd::encode_string(nbd::RequestHeader{
                 .type = nbd::kCommandWriteZeroes, .offset = kHalfBytes, .length = kHalfBytes}));
  server.run_iterations();
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), "RR");
}

TEST_F(RepeatedGuestWriteTest, DoesNotUndoALaterWriteThatIsRepeatedFirst) {
  client.close_connection();
  replace_client({.queue_count = 2, .enables_each_ring_at_once = true});
  server.volume.set_stalled(true);
  submit_two_blocks(/*queue_index=*/1);
  client.get_memory()[kTwoPages.size_bytes] = std::byte{'N'};
  submit_request(0, VIRTIO_BLK_T_OUT, 0, {{.size_bytes = kBlockSize, .offset = 2 * kBlockSize}});
  server.run_iterations();
  server.restart_server();
  server.volume.set_stalled(false);
  reconnect_client();
  ASSERT_EQ(collect_completions(1, 0), Heads{0});
  ASSERT_EQ(collect_completions(1, 1), Heads{0});
  EXPECT_EQ(read_blocks(), "NR");
}

// Both writes have taken effect when the host ends, and the first one's ring is enabled first.
TEST_F(RepeatedGuestWriteTest, DoesNotTemporarilyUndoALaterWriteThatIsRepeatedLast) {
  server.volume.set_stalled(true);
  submit_two_blocks();
  client.get_memory()[kTwoPages.size_bytes] = std::byte{'N'};
  submit_request(0, VIRTIO_BLK_T_OUT, 0, {{.size_bytes = kBlockSize, .offset = 2 * kBlockSize}},
                 /*queue_index=*/1);
  server.run_iterations();
  server.restart_server();
  server.volume.set_stalled(false);
  ASSERT_EQ(read_blocks(), "NR");

  ASSERT_TRUE(client.connect_to_server(server.get_socket_path()).is_ok());
  ASSERT_TRUE(client.start_device(/*should_enable=*/false).is_ok());
  int wrong_block_count = 0;
  for (const std::uint32_t queue_index : {0U, 1U}) {
    send_command(MessageType::kSetRingEnable, encode_payload(RingState{queue_index, 1}));
    server.run_iterations();
    const std::string blocks = read_blocks();
    wrong_block_count += (blocks[0] != 'N' ? 1 : 0) + (blocks[1] != 'R' ? 1 : 0);
  }
  ASSERT_EQ(collect_completions(1, 0), Heads{0});
  ASSERT_EQ(collect_completions(1, 1), Heads{0});
  EXPECT_EQ(read_blocks(), "NR");
  EXPECT_EQ(wrong_block_count, 0);
}

// Queue 0 has an unfinished write of two blocks, and queue 1 a later one of the first block. Only
// queue 0 is enabled again.
class TwoRepeatedGuestWritesTest : public RepeatedGuestWriteTest {
 protected:
  TwoRepeatedGuestWritesTest() {
    server.volume.set_full(true);
    submit_two_blocks();
    client.get_memory()[kTwoPages.size_bytes] = std::byte{'N'};
    submit_request(0, VIRTIO_BLK_T_OUT, 0, {{.size_bytes = kBlockSize, .offset = 2 * kBlockSize}},
                   /*queue_index=*/1);
    server.run_iterations();
    server.restart_server();
    server.volume.set_full(false);
    EXPECT_TRUE(client.connect_to_server(server.get_socket_path()).is_ok());
    EXPECT_TRUE(client.start_device(/*should_enable=*/false).is_ok());
    enable_ring(0);
  }

  void enable_ring(std::uint32_t queue_index) {
    send_command(MessageType::kSetRingEnable, encode_payload(RingState{queue_index, 1}));
    server.run_iterations();
  }
};

TEST_F(TwoRepeatedGuestWritesTest, FirstIsNotAcknowledgedBeforeTheSecondHasTakenEffect) {
  server.volume.set_full(true);
  enable_ring(1);
  server.volume.set_full(false);
  EXPECT_EQ(collect_completions(1), Heads{});
  server.volume.admit_waiting_write();
  ASSERT_TRUE(server.volume.commit_admitted_write());
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), "NR");
}

TEST_F(TwoRepeatedGuestWritesTest, FirstIsNotLostIfTheSecondFails) {
  server.volume.set_stalled(true);
  server.volume.set_error({ErrorCode::kIoError, "injected"});
  enable_ring(1);
  server.volume.set_stalled(false);
  ASSERT_EQ(collect_completions(1, 1), Heads{0});
  ASSERT_EQ(collect_completions(1), Heads{0});
  server.volume.set_error({});
  EXPECT_EQ(read_blocks(), "RR");
}

TEST_F(TwoRepeatedGuestWritesTest, FirstCompletesIfTheSecondRingIsNeverEnabled) {
  const TimePoint deadline = loop->get_time() + std::chrono::seconds(60);
  while (collect_completions(1).empty()) {
    ASSERT_LT(loop->get_time(), deadline);
    wait_for(loop->sleep_for(std::chrono::milliseconds(100)));
  }
  EXPECT_EQ(read_blocks(), "RR");
}

TEST_F(TwoRepeatedGuestWritesTest, StopOfTheFirstRingDoesNotWaitForTheSecond) {
  EXPECT_EQ(stop_ring(0), 1);
  EXPECT_EQ(read_blocks(), "RR");
}

// Three writes take more than the export's budget, and each waits for the next.
TEST_F(RepeatedGuestWriteTest, OverlappingWritesDoNotDeadlockOnTheBudget) {
  server.volume.set_stalled(true);
  for (const std::uint16_t head : std::array<std::uint16_t, 3>{0, 4, 8}) {
    submit_request(head, VIRTIO_BLK_T_OUT, 0, {{.size_bytes = kMaxRequestBytes}});
  }
  server.run_iterations();
  server.restart_server();
  server.volume.set_stalled(false);
  reconnect_client();
  EXPECT_EQ(collect_completions(3), (Heads{8, 4, 0}));
}

// Both writes have taken effect when the host ends, and the overwrite is not repeated.
TEST_F(RepeatedGuestWriteTest, DoesNotUndoAnOverwriteThatPrecededTheCrash) {
  server.volume.set_stalled(true);
  submit_two_blocks();
  write_through_nbd();
  server.restart_server();
  server.volume.set_stalled(false);
  server.run_iterations();
  ASSERT_EQ(read_blocks(), "NR");
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  const std::string blocks = read_blocks();
  expect_at_most("wrong_block_count", (blocks[0] != 'N' ? 1 : 0) + (blocks[1] != 'R' ? 1 : 0), 0,
                 ExpectedFailure{.regression_limit = 1});
}

}  // namespace
}  // namespace twinblk::vhost_user
