#include <set>

#include "host/frontend/nbd/test_client.h"

namespace twinblk::nbd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::uint32_t kConnectionRequestLimit = 2048;

class NbdServerTest : public SimulatedNbdTest {
 protected:
  // Leaves a write of "old" at offset 0 unread behind a full request budget.
  std::unique_ptr<TestClient> block_connection_before_write() {
    std::unique_ptr<TestClient> client = connect_client();
    volume_.set_stalled(true);
    for (std::uint32_t index = 0; index < kConnectionRequestLimit + 10; ++index) {
      client->send_write(kMiB, "x");
    }
    client->send_write(0, "old");
    simulator_.run_for(10ms);
    EXPECT_EQ(volume_.get_request_count(), kConnectionRequestLimit);
    return client;
  }

  void expect_new_write_wins(TestClient& client, Duration stall_duration) {
    client.send_write(0, "new");
    simulator_.run_for(stall_duration);
    volume_.set_stalled(false);
    EXPECT_EQ(client.receive_error_number(), 0);
    simulator_.run_for(1s);
    EXPECT_EQ(client.read_data(0, 3), "new");
  }
};

TEST_F(NbdServerTest, UnalignedWritesTrimsAndZeroesAreReadBack) {
  const auto client = connect_client();
  EXPECT_EQ(client->write_data(4093, "abcdefg"), 0);
  EXPECT_EQ(client->exchange_request({.type = kCommandTrim, .offset = 4094, .length = 1}), 0);
  EXPECT_EQ(client->exchange_request({.flags = kFlagFua | kFlagNoHole | kFlagFastZero,
                                      .type = kCommandWriteZeroes,
                                      .offset = 4098,
                                      .length = ~0U}),
            0);
  EXPECT_EQ(client->read_data(4093, 7), std::string("a\0cde\0\0", 7));
}

TEST_F(NbdServerTest, MaximumPayloadFitsAtTheEndOfTheVolume) {
  const auto client = connect_client();
  const std::string data(kMaxRequestBytes, 'd');
  EXPECT_EQ(client->write_data(kVolumeBytes - data.size(), data), 0);
  EXPECT_TRUE(client->read_data(kVolumeBytes - data.size(), kMaxRequestBytes) == data);
}

TEST_F(NbdServerTest, FlushAndEmptyRequestsDoNotReachTheVolume) {
  const auto client = connect_client();
  for (const std::uint16_t type :
       {kCommandFlush, kCommandRead, kCommandWrite, kCommandTrim, kCommandWriteZeroes}) {
    EXPECT_EQ(client->exchange_request({.flags = kFlagFua, .type = type}), 0);
  }
  EXPECT_EQ(volume_.get_request_count(), 0);
}

TEST_F(NbdServerTest, InvalidRequestsGetErrorsAndTheConnectionContinues) {
  const auto client = connect_client();
  const std::vector<RequestHeader> invalid_requests = {
      {.type = 99},
      {.flags = kFlagNoHole, .type = kCommandTrim, .length = 1},
      {.flags = kFlagDontFragment, .type = kCommandRead, .length = 1},
      {.type = kCommandRead, .length = kMaxRequestBytes + 1},
      {.type = kCommandRead, .offset = kVolumeBytes, .length = 1},
      {.type = kCommandTrim, .offset = ~0ULL, .length = 2},
      {.type = kCommandBlockStatus, .length = 512}};
  for (const RequestHeader& request : invalid_requests) {
    EXPECT_EQ(client->exchange_request(request), kErrorInvalid);
  }
  EXPECT_EQ(client->write_data(0, std::string(kMaxRequestBytes + 1, 'x')), kErrorInvalid);
  EXPECT_EQ(client->write_data(kVolumeBytes - 1, "ab"), kErrorNoSpace);
  EXPECT_EQ(volume_.get_request_count(), 0);
  EXPECT_EQ(client->write_data(0, "a"), 0);
}

TEST_F(NbdServerTest, StructuredRepliesCarryDataAndErrorMessages) {
  const auto client = start_handshake();
  client->select_allocation_context();
  client->start_transmission();
  EXPECT_EQ(client->write_data(5, "abc"), 0);
  const RequestHeader read{
      .flags = kFlagDontFragment, .type = kCommandRead, .cookie = 77, .offset = 5, .length = 3};
  EXPECT_EQ(client->exchange_structured_request(read).payload, encode_string(Uint64(5)) + "abc");
  EXPECT_EQ(client->exchange_structured_request({.type = kCommandRead}).header.type, kChunkNone);
  EXPECT_THAT(client->exchange_structured_request({.type = kCommandBlockStatus}).payload,
              HasSubstr("length"));
  volume_.set_error(make_error(ErrorCode::kFenced, "fenced"));
  EXPECT_EQ(client->exchange_structured_request(read).payload,
            encode_string(ErrorPayload{.error = kErrorIo, .message_length = 6}) + "fenced");
}

TEST_F(NbdServerTest, BlockStatusMergesExtentsAndHonoursRequestOne) {
  constexpr std::uint32_t kHole = kStateHole | kStateZero;
  const auto client = start_handshake();
  client->select_allocation_context();
  client->start_transmission();
  EXPECT_EQ(client->write_data(kGiB + 4095, "ab"), 0);
  RequestHeader request{.type = kCommandBlockStatus, .length = 2 * kGiB};
  EXPECT_EQ(client->exchange_structured_request(request).payload,
            encode_string(Uint32(1), ExtentDescriptor{kGiB, kHole}, ExtentDescriptor{8192, 0},
                          ExtentDescriptor{kGiB - 8192, kHole}));
  request.flags = kFlagRequestOne;
  EXPECT_EQ(client->exchange_structured_request(request).payload,
            encode_string(Uint32(1), ExtentDescriptor{kGiB, kHole}));
  request.offset = kGiB + 3;
  request.length = 10;
  EXPECT_EQ(client->exchange_structured_request(request).payload,
            encode_string(Uint32(1), ExtentDescriptor{10, 0}));
}

TEST_F(NbdServerTest, BlockStatusOfFragmentedDataIsComputedInSlices) {
  constexpr std::uint32_t kRangeCount = 10'000;
  const auto client = start_handshake();
  client->select_allocation_context();
  client->start_transmission();
  std::string expected = encode_string(Uint32(1));
  for (std::uint64_t index = 0; index < kRangeCount; ++index) {
    std::ignore = volume_.write(2 * index * kBlockSize, Buffer::allocate_zeroed(1));
    expected += encode_string(ExtentDescriptor{index == 0 ? 4093U : 4096U, 0},
                              ExtentDescriptor{4096, kStateHole | kStateZero});
  }
  const RequestHeader request{
      .type = kCommandBlockStatus, .offset = 3, .length = kRangeCount * 8192 - 3};
  EXPECT_TRUE(client->exchange_structured_request(request).payload == expected);
  EXPECT_LT(volume_.get_max_range_count(), kRangeCount);
}

TEST_F(NbdServerTest, OutstandingRequestsFinishBeforeDisconnect) {
  for (const RequestHeader& last_request :
       {RequestHeader{.type = kCommandDisconnect}, RequestHeader{.magic = 1}}) {
    const auto client = connect_client();
    volume_.set_stalled(true);
    client->send_write(0, "a");
    client->send_message(last_request);
    simulator_.run_for(1min);
    volume_.set_stalled(false);
    EXPECT_EQ(client->receive_error_number(), 0);
    EXPECT_TRUE(client->wait_for_disconnect());
  }
}

TEST_F(NbdServerTest, WriteInProgressDoesNotChangeWithMemoryOfClient) {
  const auto client = connect_client();
  fabric_.get_options().rechunk_probability = 0;
  volume_.set_stalled(true);
  Buffer data = Buffer::allocate_zeroed(kBlockSize);
  client->send_message(RequestHeader{.type = kCommandWrite, .length = kBlockSize});
  client->send_buffer(data);
  simulator_.run_for(10ms);
  data.get_mutable_bytes().front() = std::byte{1};
  ASSERT_EQ(volume_.get_last_written_buffer().get_size(), kBlockSize);
  EXPECT_EQ(volume_.get_last_written_buffer().get_bytes().front(), std::byte{0});
}

TEST_F(NbdServerTest, TruncatedWriteChangesNothing) {
  auto client = connect_client();
  client->send_message(RequestHeader{.type = kCommandWrite, .length = 8}, Uint32(~0U));
  simulator_.run_for(10ms);
  client = connect_client();
  simulator_.run_for(10ms);
  EXPECT_EQ(volume_.get_request_count(), 0);
}

TEST_F(NbdServerTest, NewConnectionWaitsForUnreadWritesOfClosedConnection) {
  block_connection_before_write().reset();
  expect_new_write_wins(*connect_client(), 100ms);
  EXPECT_EQ(volume_.get_request_count(), kConnectionRequestLimit + 13);
}

TEST_F(NbdServerTest, NewConnectionReadsOnlyAfterSubmittedWritesOfClosedConnectionFinish) {
  auto client = connect_client();
  volume_.set_stalled(true);
  client->send_write(0, "old");
  simulator_.run_for(10ms);
  client.reset();
  client = connect_client();
  client->send_message(RequestHeader{.type = kCommandRead, .length = 3});
  simulator_.run_for(1min);
  EXPECT_EQ(volume_.get_request_count(), 1);
  volume_.set_stalled(false);
  simulator_.run_for(10ms);
  EXPECT_EQ(volume_.get_request_count(), 2);
}

TEST_F(NbdServerTest, NewConnectionDropsUnadmittedWritesOfClosedConnectionOnly) {
  auto client = connect_client();
  const auto open_client = connect_client();
  ASSERT_EQ(client->write_data(0, "old"), 0);
  volume_.set_full(true);
  client->send_write(0, "new");
  open_client->send_write(kBlockSize, "new");
  simulator_.run_for(10ms);
  client.reset();
  client = connect_client();
  client->send_message(RequestHeader{.type = kCommandTrim, .offset = 3, .length = 1});
  simulator_.run_for(3s);
  ASSERT_EQ(volume_.get_request_count(), 2);
  EXPECT_EQ(client->receive_error_number(), 0);
  EXPECT_EQ(client->read_data(0, 3), "old");
  // An error reply to its write would arrive first.
  EXPECT_EQ(open_client->exchange_request({.type = kCommandFlush}), 0);
}

TEST_F(NbdServerTest, UnreadWritesOfClosedConnectionAreDroppedInLongStall) {
  block_connection_before_write().reset();
  expect_new_write_wins(*connect_client(), 1min);
  EXPECT_EQ(volume_.get_request_count(), kConnectionRequestLimit + 2);
}

TEST_F(NbdServerTest, UnreadWriteDoesNotOverwriteOneFromAnotherOpenConnection) {
  const auto client = connect_client();
  block_connection_before_write().reset();
  simulator_.run_for(1ms);
  expect_new_write_wins(*client, 100ms);
}

TEST_F(NbdServerTest, BlockedOpenConnectionLosesNoRequest) {
  const auto blocked_client = block_connection_before_write();
  const auto client = connect_client();
  EXPECT_EQ(client->exchange_request({.type = kCommandFlush}), 0);
  volume_.set_stalled(false);
  simulator_.run_for(1s);
  EXPECT_EQ(client->read_data(0, 3), "old");
}

TEST_F(NbdServerTest, ClientThatDoesNotReadIsLimitedAndDoesNotBlockOthers) {
  const auto stopped_client = connect_client();
  for (int index = 0; index < 1000; ++index) {
    stopped_client->send_message(RequestHeader{.type = kCommandRead, .length = 4 * kMiB});
  }
  simulator_.run_for(1s);
  EXPECT_LE(volume_.get_request_count(), 9);
  EXPECT_EQ(connect_client()->write_data(0, std::string(kMaxRequestBytes, 'a')), 0);
}

TEST_F(NbdServerTest, StoppedClientWithSeveralConnectionsDoesNotBlockOthers) {
  const auto client = connect_client();
  // Ten connections exceed the limit of unsent bytes, so some of them are closed.
  for (const std::size_t connection_count : {4U, 10U}) {
    std::vector<std::unique_ptr<TestClient>> stopped_clients(connection_count);
    for (auto& stopped : stopped_clients) {
      stopped = connect_client();
      stopped->send_message(RequestHeader{.type = kCommandRead, .length = kMaxRequestBytes});
    }
    const std::uint64_t request_count = volume_.get_request_count();
    simulator_.run_for(10ms);
    client->send_write(kGiB, std::string(connection_count, 'a'));
    simulator_.run_for(30s);
    ASSERT_GT(volume_.get_request_count(), request_count);
    ASSERT_EQ(volume_.get_last_written_buffer().get_size(), connection_count);
    if (connection_count == 4) {
      EXPECT_EQ(stopped_clients[0]->receive_error_number(), 0);
      EXPECT_EQ(stopped_clients[0]->receive_string(kMaxRequestBytes).size(), kMaxRequestBytes);
    }
  }
}

class StoppedClientsTest : public NbdServerTest {
 protected:
  void stop_clients() {
    for (int count = 0; count < 12; ++count) {
      stopped_clients.push_back(connect_client());
      stopped_clients.back()->send_message(
          RequestHeader{.type = kCommandRead, .length = kMaxRequestBytes});
    }
    simulator_.run_for(100ms);
  }

  // Returns the seconds for ten writes of another client.
  double measure_writes(std::size_t size_bytes) {
    const auto client = connect_client();
    stop_clients();
    const Duration start_time = simulator_.get_elapsed_time();
    for (std::size_t count = 0; count < 10; ++count) {
      client->send_write(kGiB, std::string(size_bytes + count, 'a'));
      EXPECT_TRUE(simulator_.run_until(
          [&] { return volume_.get_last_written_buffer().get_size() == size_bytes + count; },
          1min));
    }
    return std::chrono::duration<double>(simulator_.get_elapsed_time() - start_time).count();
  }

  std::vector<std::unique_ptr<TestClient>> stopped_clients;
};

TEST_F(StoppedClientsTest, RequestsOfUsualSizeDoNotWait) { EXPECT_LT(measure_writes(kMiB), 0.2); }

TEST_F(StoppedClientsTest, LargeRequestsDoNotWait) { EXPECT_LE(measure_writes(4 * kMiB), 1); }

TEST_F(StoppedClientsTest, LargeReadsDoNotWait) {
  std::string data(5 * kMiB + 1, 'a');
  for (std::size_t offset = 0; offset < data.size(); offset += 1000) {
    data[offset] = static_cast<char>(offset / 1000);
  }
  const auto length = static_cast<std::uint32_t>(data.size());
  const auto client = connect_client();
  ASSERT_EQ(client->write_data(kGiB + 1, data), 0);
  const auto structured_client = start_handshake();
  structured_client->select_allocation_context();
  structured_client->start_transmission();
  stop_clients();
  const Duration start_time = simulator_.get_elapsed_time();
  EXPECT_TRUE(client->read_data(kGiB + 1, length) == data);
  const auto chunk = structured_client->exchange_structured_request(
      {.flags = kFlagDontFragment, .type = kCommandRead, .offset = kGiB + 1, .length = length});
  EXPECT_TRUE(chunk.payload == encode_string(Uint64(kGiB + 1), data));
  EXPECT_LT(simulator_.get_elapsed_time() - start_time, 1500ms);
}

TEST_F(StoppedClientsTest, ReadThatIsSentInPartsPrecedesLaterReplies) {
  stop_clients();
  simulator_.run_for(1s);
  TestClient& client = *stopped_clients.back();
  client.send_message(RequestHeader{.type = kCommandFlush, .cookie = 7});
  EXPECT_EQ(client.receive_error_number(), 0);
  EXPECT_TRUE(client.receive_string(kMaxRequestBytes) == std::string(kMaxRequestBytes, '\0'));
  EXPECT_EQ(client.receive_struct<SimpleReply>().cookie, 7);
}

TEST_F(StoppedClientsTest, ClientThatReadsOnlyAfterItsNextRequestIsServed) {
  const auto client = connect_client();
  stop_clients();
  client->send_message(RequestHeader{.type = kCommandRead, .length = 8 * kMiB});
  client->send_write(kGiB, "a");
  simulator_.run_for(1s);
  stopped_clients.clear();
  simulator_.run_for(5s);
  EXPECT_EQ(volume_.get_last_written_buffer().get_size(), 1);
}

TEST_F(StoppedClientsTest, ErrorAfterTheFirstPartOfAReadClosesTheConnection) {
  stop_clients();
  simulator_.run_for(1s);
  volume_.set_error({ErrorCode::kCorruption, "injected"});
  TestClient& client = *stopped_clients.back();
  EXPECT_EQ(client.receive_error_number(), 0);
  std::uint64_t received_bytes = 0;
  while (!client.wait_for_disconnect()) {
    received_bytes += 1 + client.receive_string(2 * kMiB - 1).size();
    ASSERT_LT(received_bytes, kMaxRequestBytes);
  }
}

TEST_F(NbdServerTest, ClientThatStopsInsidePayloadsDoesNotBlockOthers) {
  const std::array stopped_clients{connect_client(), connect_client()};
  for (const auto& stopped : stopped_clients) {
    stopped->send_message(RequestHeader{.type = kCommandWrite, .length = kMaxRequestBytes});
  }
  const auto client = connect_client();
  client->send_write(0, "a");
  simulator_.run_for(30s);
  ASSERT_EQ(volume_.get_request_count(), 1);
  stopped_clients[0]->send_buffer(Buffer::allocate_zeroed(kMaxRequestBytes));
  EXPECT_EQ(stopped_clients[0]->receive_error_number(), 0);
}

TEST_F(NbdServerTest, RequestBeyondOutdatedSizeIsServed) {
  volume_.set_refreshed_size(2 * kVolumeBytes);
  EXPECT_EQ(connect_client()->write_data(kVolumeBytes, "a"), 0);
}

TEST_F(NbdServerTest, RequestThatWaitsForTheSizeDoesNotBlockItsConnection) {
  const auto client = connect_client();
  volume_.set_stalled(true);
  client->send_write(kVolumeBytes, "a");
  client->send_write(0, "a");
  simulator_.run_for(1min);
  EXPECT_EQ(volume_.get_request_count(), 1);
}

TEST_F(NbdServerTest, LargestRequestsThatWaitForTheSizeLeaveTheBudgetsFree) {
  const auto client = connect_client();
  volume_.set_refresh_stalled(true);
  const std::string data(kMaxRequestBytes, 'a');
  client->send_write(kVolumeBytes, data);
  client->send_write(2 * kVolumeBytes, data);
  client->send_write(0, data);
  simulator_.run_for(1min);
  ASSERT_EQ(volume_.get_request_count(), 1);
  EXPECT_EQ(client->receive_error_number(), 0);
  // This one exceeds the limit of waiting payloads.
  client->send_write(kVolumeBytes, "b");
  simulator_.run_for(1min);

  volume_.grow_volume(2 * kVolumeBytes);
  volume_.set_refresh_stalled(false);

  const std::multiset<std::uint32_t> error_numbers{client->receive_error_number(),
                                                   client->receive_error_number(),
                                                   client->receive_error_number()};
  EXPECT_EQ(error_numbers, (std::multiset<std::uint32_t>{0, 0, kErrorNoSpace}));
  EXPECT_EQ(volume_.get_request_count(), 3);
}

TEST_F(NbdServerTest, VolumeLimitAppliesAcrossConnections) {
  volume_.set_stalled(true);
  std::vector<std::unique_ptr<TestClient>> clients(5);
  for (auto& client : clients) {
    client = connect_client();
    client->send_message(RequestHeader{.type = kCommandRead, .length = kMaxRequestBytes});
  }
  simulator_.run_for(1s);
  EXPECT_EQ(volume_.get_request_count(), 2);
}

TEST_F(NbdServerTest, DestructionDisconnectsWithoutReplies) {
  const auto client = block_connection_before_write();
  server_.reset();
  volume_.set_stalled(false);
  EXPECT_TRUE(client->wait_for_disconnect());
}

}  // namespace
}  // namespace twinblk::nbd
