// A write that the vhost-user frontend repeats after a restart of the host takes effect once.

#include <thread>

#include "host/frontend/connection_group_fixture.h"
#include "io/whole_file.h"
#include "support/checkers/targets/target_check.h"
#include "support/simulator/random_source.h"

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

TEST_F(RepeatedGuestWriteTest, DoesNotUndoAnOverwriteThatPrecededTheRestart) {
  interrupt_guest_write(/*is_applied=*/true);
  write_through_nbd();
  server.restart_server();
  send_bytes(socket,
             nbd::encode_string(nbd::RequestHeader{
                 .type = nbd::kCommandWriteZeroes, .offset = kBlockSize, .length = kBlockSize}));
  server.run_iterations();
  server.restart_server();
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), std::string("N\0", 2));
}

// An earlier release stores the frontend record, but does not remove the overwrite file.
TEST_F(RepeatedGuestWriteTest, IsNotLostToAnOutdatedOverwriteFile) {
  const std::string path = server.get_socket_path().native() + ".frontend.overwrites";
  server.restart_server();
  write_through_nbd();
  const std::string outdated_contents = *read_whole_file(path);
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // Two ticks of a file's st_ctim.
  reconnect_client();
  EXPECT_FALSE(std::filesystem::exists(path));
  ASSERT_TRUE(replace_file(path, outdated_contents).is_ok());
  interrupt_guest_write(/*is_applied=*/false);
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), "RR");
}

TEST_F(RepeatedGuestWriteTest, DoesNotUndoAPartialOverwrite) {
  interrupt_guest_write(/*is_applied=*/true);
  write_through_nbd(kSectorBytes);
  reconnect_client();
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_blocks(), "NR");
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

TEST_F(RepeatedGuestWriteTest, TakesEffectOnceInEachBlockAfterRandomOverwrites) {
  constexpr std::uint32_t kSectorCount = 40;
  RandomSource random(1);
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    const bool is_applied = random.generate_bool(0.5);
    const std::uint64_t first = random.generate_below(16);
    const std::uint64_t end = first + 1 + random.generate_below(24);
    ASSERT_TRUE(wait_for(server.volume.write_zeroes({0, kSectorCount * kSectorBytes})).is_ok());
    std::ranges::fill(client.get_memory().first(kSectorCount * kSectorBytes), std::byte{'R'});
    server.volume.set_stalled(true);
    server.volume.set_full(!is_applied);
    submit_request(0, VIRTIO_BLK_T_OUT, first, {{.size_bytes = (end - first) * kSectorBytes}});
    server.run_iterations();
    server.restart_server();
    server.volume.set_stalled(false);
    server.volume.set_full(false);
    server.run_iterations();

    std::string expected(kSectorCount, '\0');
    expected.replace(first, end - first, end - first, 'R');
    for (int index = 0; index < 3; ++index) {
      const std::uint64_t sector = random.generate_below(kSectorCount - 10);
      const std::uint64_t count = 1 + random.generate_below(10);
      const auto length = static_cast<std::uint32_t>(count * kSectorBytes);
      const nbd::RequestHeader header{
          .type = nbd::kCommandWrite, .offset = sector * kSectorBytes, .length = length};
      send_bytes(socket, nbd::encode_string(header, std::string(length, 'N')));
      server.run_iterations();
      receive_available_bytes(socket);
      expected.replace(sector, count, count, 'N');
    }
    const std::string overwritten = expected;
    for (std::uint64_t sector = first; sector < end && !is_applied; ++sector) {
      if (overwritten.find('R', sector / 8 * 8) < sector / 8 * 8 + 8) {
        expected[sector] = 'R';
      }
    }
    reconnect_client();
    ASSERT_EQ(collect_completions(1), Heads{0});
    std::string actual;
    for (std::uint64_t sector = 0; sector < kSectorCount; ++sector) {
      actual += static_cast<char>(read_volume({sector * kSectorBytes, 1}).get_bytes().front());
    }
    EXPECT_EQ(actual, expected) << "round=" << round;
  }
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
