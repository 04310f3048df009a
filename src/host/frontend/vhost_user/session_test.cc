// Messages, changes of guest memory, the dirty log, ring stops and reconnects.

#include <fcntl.h>
#include <sys/socket.h>

#include <fstream>
#include <set>

#include "host/frontend/vhost_user/ring/inflight_tracker.h"
#include "host/frontend/vhost_user/test_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::vhost_user {
namespace {

using enum MessageType;
using testing::UnorderedElementsAre;

class VhostUserSessionTest : public VhostUserTest {
 protected:
  using Pages = std::set<std::uint64_t>;

  void enable_log(std::uint64_t log_bytes = 4096) {
    const FileDescriptor file = *create_shared_file("log", log_bytes);
    log_ = *SharedMapping::map_file(file.get(), {log_bytes});
    send_command(kSetLogBase, encode_payload(FileRange{log_bytes}), file.get());
    send_command(kSetFeatures, encode_payload(kFeatures));
    RingAddresses addresses = get_ring().get_addresses();
    addresses.flags = kRingFlagLog;
    send_command(kSetRingAddresses, encode_payload(addresses));
  }

  Pages take_dirty_pages() {
    Pages pages;
    for (std::uint64_t page = 0; page < 8 * log_->get_bytes().size(); ++page) {
      if ((std::to_integer<int>(log_->get_bytes()[page / 8]) >> page % 8 & 1) != 0) {
        pages.insert(page);
      }
    }
    std::ranges::fill(log_->get_bytes(), std::byte{0});
    return pages;
  }

  Pages find_changed_pages(const Buffer& previous_memory) {
    Pages pages;
    for (std::uint64_t offset = 0; offset < previous_memory.get_size(); offset += kLogPageBytes) {
      if (std::memcmp(&previous_memory.get_bytes()[offset], &client.get_memory()[offset],
                      kLogPageBytes) != 0) {
        pages.insert(offset / kLogPageBytes);
      }
    }
    return pages;
  }

  void change_region(MessageType type, const MemoryRegion& region) {
    send_command(type, encode_payload(SingleRegion{.region = region}),
                 client.get_memory_descriptor());
  }

  // Leaves the writes with heads 5 and 2 unfinished, between two requests that are finished.
  void submit_unfinished_writes() {
    ASSERT_EQ(execute_request(VIRTIO_BLK_T_OUT), VIRTIO_BLK_S_OK);
    server.volume.set_stalled(true);
    store_in_guest(kMiB, last_data_.get_bytes());
    submit_request(5, VIRTIO_BLK_T_OUT);
    submit_request(2, VIRTIO_BLK_T_OUT, 0, {{kBlockSize, kMiB}});
    ASSERT_EQ(execute_request(VIRTIO_BLK_T_FLUSH, 0, {}), VIRTIO_BLK_S_OK);
  }

  bool has_last_unfinished_write() {
    return have_equal_bytes(server.volume.get_last_written_buffer(), last_data_);
  }

 private:
  std::shared_ptr<SharedMapping> log_;
  Buffer last_data_ = make_random_buffer(kBlockSize, 7);
};

TEST_F(VhostUserSessionTest, InvalidMessageClosesOnlyItsConnection) {
  struct Case {
    MessageType type;
    std::string payload;
    std::vector<int> descriptors;
  };
  const int memory = client.get_memory_descriptor();
  const int event = get_ring().get_kick_descriptor().get();
  const auto encode_table = [](std::uint32_t count, MemoryRegion region) {
    return fmt::format("{0}{1}{1}", encode_payload(MemoryTableHeader{count}),
                       encode_payload(region));
  };
  const std::string zero = encode_payload<std::uint64_t>(0);
  const std::vector<Case> cases = {
      {MessageType{999}},
      {kGetFeatures, "x"},
      {kSetOwner, std::string(kMaxPayloadBytes + 1, 'x')},
      {kSetFeatures, "short"},
      {kSetFeatures, encode_payload(make_bit(VIRTIO_F_RING_PACKED))},
      {kSetProtocolFeatures, encode_payload(make_bit(60))},
      {kSetMemoryTable, encode_table(1, {0, 4096})},
      {kSetMemoryTable, encode_table(1, {0, 0}), {memory}},
      {kSetMemoryTable, encode_table(1, {0, kGiB}), {memory}},
      {kSetMemoryTable, encode_table(1, {0, 4096, 0, UINT64_MAX}), {memory}},
      {kSetMemoryTable, encode_table(1, {UINT64_MAX, 4096}), {memory}},
      {kSetMemoryTable, encode_table(1, {0, 4096}), {event}},
      {kSetMemoryTable, encode_table(2, {0, 4096}), {memory, memory}},
      {kSetMemoryTable, encode_payload(MemoryTableHeader{1}), {memory}},
      {kAddMemoryRegion, encode_payload(SingleRegion{0, {0, 4096}})},
      {kRemoveMemoryRegion, encode_payload(SingleRegion{0, {0, 4096}})},
      {kSetLogBase, encode_payload(FileRange{kGiB}), {memory}},
      {kSetRingSize, encode_payload(RingState{kMaxQueueCount, 8})},
      {kSetRingBase, encode_payload(RingState{0, 65536})},
      {kGetRingBase, encode_payload(RingState{UINT32_MAX})},
      {kSetRingKick, encode_payload(kRingHasNoDescriptor)},
      {kSetRingCall, zero},
      {kSetRingCall, zero, {memory}},
      {kSetBackendChannel},
      {kGetConfig, encode_payload(ConfigHeader{0, 8})},
      {kGetConfig, encode_payload(ConfigHeader{UINT32_MAX, 8}) + zero},
      {kGetInflightRegion, encode_payload(InflightDescription{.queue_count = 257})},
      {kSetInflightRegion, encode_payload(InflightDescription{{4096}, 1}), {memory}},
      {kSetInflightRegion, encode_payload(InflightDescription{{kMiB, 1}, 1}), {memory}}};
  for (std::size_t index = 0; index < cases.size(); ++index) {
    Client other = server.connect_client();
    const auto& [type, payload, descriptors] = cases[index];
    const Result<Message> reply = other.call_server(type, payload, descriptors);
    EXPECT_TRUE(!reply.is_ok() || reply->payload == encode_payload<std::uint64_t>(1)) << index;
    EXPECT_EQ(other.receive_reply().get_status().get_code(), ErrorCode::kUnavailable) << index;
  }
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  EXPECT_FALSE(client.send_command(kSetRingSize, encode_payload(RingState{0, 1024})).is_ok());
}

TEST_F(VhostUserSessionTest, MessageMayArriveByteByByte) {
  for (const char byte : encode_payload(MessageHeader{kGetRingBase, kVersion, sizeof(RingState)}) +
                             encode_payload(RingState{1})) {
    ASSERT_EQ(send(client.get_socket(), &byte, 1, 0), 1);
    server.run_iterations(3);
  }
  EXPECT_EQ(client.receive_reply()->payload, encode_payload(RingState{1, 0}));
}

TEST_F(VhostUserSessionTest, InvalidRingHaltsWithoutClosingTheConnection) {
  const RingAddresses valid = get_ring().get_addresses();
  const auto is_served = [&](std::uint32_t size, const RingAddresses& addresses) {
    stop_ring(0);
    send_command(kSetRingSize, encode_payload(RingState{0, size}));
    send_command(kSetRingAddresses, encode_payload(addresses));
    send_command(kSetRingKick, encode_payload<std::uint64_t>(0),
                 get_ring().get_kick_descriptor().get());
    server.run_iterations();
    return get_ring().get_used_index() == 1;
  };
  stop_ring(0);
  submit_request(0, VIRTIO_BLK_T_IN);
  for (const std::uint32_t size : {0U, 100U, 2048U}) {
    EXPECT_FALSE(is_served(size, valid));
  }
  const MemoryRegion region = client.get_memory_region();
  for (const auto field : {&RingAddresses::descriptor_address, &RingAddresses::available_address,
                           &RingAddresses::used_address}) {
    for (const std::uint64_t address :
         {valid.*field + 1, region.frontend_address + region.size_bytes - 16, std::uint64_t{0}}) {
      RingAddresses addresses = valid;
      addresses.*field = address;
      EXPECT_FALSE(is_served(128, addresses));
    }
  }
  EXPECT_TRUE(is_served(128, valid));
}

TEST_F(VhostUserSessionTest, RequestsSurviveTheReplacementOfTheirRegion) {
  const Buffer data = make_random_buffer(2 * kBlockSize, 1);
  ASSERT_TRUE(wait_for(server.volume.write(0, data)).is_ok());
  server.volume.set_stalled(true);
  submit_request(0, VIRTIO_BLK_T_IN);
  server.run_iterations();
  const MemoryRegion whole = client.get_memory_region();
  change_region(kRemoveMemoryRegion, whole);
  submit_request(1, VIRTIO_BLK_T_IN, 0, {{2 * kBlockSize, kMiB - 100}});
  server.volume.set_stalled(false);
  EXPECT_EQ(collect_completions(1), Heads{0});
  EXPECT_TRUE(have_equal_bytes(load_from_guest(kFirstPage), data.get_slice(0, kBlockSize)));

  change_region(kAddMemoryRegion,
                {kMiB, whole.size_bytes - kMiB, whole.frontend_address + kMiB, kMiB});
  change_region(kAddMemoryRegion, {0, kMiB, whole.frontend_address, 0});
  EXPECT_EQ(collect_completions(1), Heads{1});
  EXPECT_TRUE(have_equal_bytes(load_from_guest({2 * kBlockSize, kMiB - 100}), data));
}

TEST_F(VhostUserSessionTest, TruncatedMemoryClosesTheConnectionAndWritesNothing) {
  constexpr std::uint64_t kAddress = kGiB;
  for (const std::uint32_t type : std::array<std::uint32_t, 2>{VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_IN}) {
    for (const std::uint64_t size_bytes : {kBlockSize, kMiB}) {
      replace_client();
      const FileDescriptor file = *create_shared_file("payload", kMiB);
      send_command(kAddMemoryRegion, encode_payload(SingleRegion{0, {kAddress, kMiB}}), file.get());
      ASSERT_EQ(ftruncate(file.get(), static_cast<off_t>(size_bytes - kBlockSize)), 0);
      EXPECT_EQ(execute_request(type, 0, {{size_bytes, kAddress}}), -1);
      EXPECT_TRUE(is_connection_closed());
    }
  }
  EXPECT_TRUE(server.volume.get_last_written_buffer().is_empty());
}

TEST_F(VhostUserSessionTest, TruncatedRingOrInflightRegionClosesTheConnection) {
  for (const auto get_descriptor :
       {&Client::get_memory_descriptor, &Client::get_inflight_descriptor}) {
    replace_client();
    submit_unfinished_writes();
    ASSERT_EQ(ftruncate((client.*get_descriptor)(), 0), 0);
    server.volume.set_stalled(false);
    server.run_iterations();
    EXPECT_TRUE(is_connection_closed());
  }
}

TEST_F(VhostUserSessionTest, DirtyLogHasExactlyThePagesThatTheServerChanged) {
  replace_client({.ring_size = 1024, .data_bytes = 4 * kMiB});
  // The used element and the used index are then in different pages.
  for (int count = 0; count < 600; ++count) {
    ASSERT_EQ(execute_request(VIRTIO_BLK_T_FLUSH, 0, {}), VIRTIO_BLK_S_OK);
  }
  ASSERT_TRUE(wait_for(server.volume.write(0, make_random_buffer(kMiB, 1))).is_ok());
  // Logging starts while the requests are in flight.
  server.volume.set_stalled(true);
  submit_request(0, VIRTIO_BLK_T_IN, 0, {{512, kBlockSize - 100}, {512 * kKiB, kMiB + 9}});
  submit_request(1, VIRTIO_BLK_T_OUT, 4096, {{kBlockSize, 2 * kMiB}});
  server.run_iterations();
  enable_log();
  submit_request(2, VIRTIO_BLK_T_GET_ID, 0, {{20, 3 * kMiB}});
  submit_request(3, VIRTIO_BLK_T_SCSI_CMD);
  const Buffer previous_memory = Buffer::copy_from(client.get_memory());
  server.volume.set_stalled(false);
  server.run_iterations();
  EXPECT_EQ(stop_ring(0), 604U);
  const Pages dirty_pages = take_dirty_pages();
  EXPECT_EQ(dirty_pages, find_changed_pages(previous_memory));
  // Read data, the serial number, four status bytes and the used ring.
  EXPECT_EQ(dirty_pages.size(), 2 + 129 + 1 + 4 + 3);
}

TEST_F(VhostUserSessionTest, ReconnectDuringLoggingMarksEveryPageOnce) {
  replace_client({.features = kFeatures});
  enable_log();
  EXPECT_LT(take_dirty_pages().size(), 3U);
  server.restart_server();
  reconnect_client();
  enable_log();
  EXPECT_EQ(take_dirty_pages().size(), client.get_memory().size() / kLogPageBytes);
  enable_log();
  EXPECT_LT(take_dirty_pages().size(), 3U);
}

TEST_F(VhostUserSessionTest, DirtyLogIgnoresPagesBeyondItAndStopsWithTheFeature) {
  enable_log(1);
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN, 0, {{2 * kBlockSize, 7 * kBlockSize}}),
            VIRTIO_BLK_S_OK);
  EXPECT_EQ(take_dirty_pages(), Pages{7});
  send_command(kSetFeatures, encode_payload(ClientOptions().features));
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  EXPECT_EQ(take_dirty_pages(), Pages{});
}

TEST_F(VhostUserSessionTest, StopCompletesFetchedRequestsAndLeavesTheRestInTheRing) {
  submit_unfinished_writes();
  send_command(kSetRingEnable, encode_payload(RingState{0, 0}));
  submit_request(9, VIRTIO_BLK_T_IN);
  ASSERT_TRUE(client.send_request(kGetRingBase, encode_payload(RingState{0})).is_ok());
  EXPECT_EQ(client.receive_reply().get_status().get_code(), ErrorCode::kTimeout);
  server.volume.set_stalled(false);
  EXPECT_EQ(client.receive_reply()->payload, encode_payload(RingState{0, 4}));
  EXPECT_EQ(get_ring().get_used_index(), 4);
  EXPECT_EQ(stop_ring(1), 0U);

  const Buffer stopped_memory = Buffer::copy_from(client.get_memory());
  eventfd_write(get_ring().get_kick_descriptor().get(), 1);
  server.run_iterations();
  EXPECT_EQ(find_changed_pages(stopped_memory), Pages{});
  take_event(get_ring().get_kick_descriptor());
  ASSERT_TRUE(client.start_device().is_ok());
  EXPECT_EQ(collect_completions(3), (Heads{5, 2, 9}));
}

TEST_F(VhostUserSessionTest, OnlyRingStartNotifiesTheVolume) {
  EXPECT_EQ(server.volume.get_guest_start_count(), 2U);
  EXPECT_TRUE(server.connect_client().read_config().is_ok());
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  stop_ring(0);
  stop_ring(1);
  EXPECT_EQ(server.volume.get_guest_start_count(), 2U);
  ASSERT_TRUE(client.start_device().is_ok());
  EXPECT_EQ(server.volume.get_guest_start_count(), 4U);
}

TEST_F(VhostUserSessionTest, ReconnectedGuestCountsAsStoppedUntilItsNextRequestOrStart) {
  EXPECT_FALSE(server.volume.is_guest_possibly_stopped());
  submit_unfinished_writes();
  server.restart_server();
  submit_request(9, VIRTIO_BLK_T_OUT);
  server.volume.set_stalled(false);
  reconnect_client();
  ASSERT_EQ(collect_completions(3), (Heads{9, 2, 5}));
  EXPECT_TRUE(server.volume.is_guest_possibly_stopped());
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN, 0, {kFirstPage}, 1), VIRTIO_BLK_S_OK);
  EXPECT_FALSE(server.volume.is_guest_possibly_stopped());

  reconnect_client();
  EXPECT_TRUE(server.volume.is_guest_possibly_stopped());
  stop_ring(0);
  stop_ring(1);
  ASSERT_TRUE(client.start_device().is_ok());
  EXPECT_FALSE(server.volume.is_guest_possibly_stopped());

  reconnect_client();
  client.close_connection();
  EXPECT_TRUE(server.run_until([&] { return !server.volume.is_guest_possibly_stopped(); }));
}

// The write with head 5 completes last, because the one with head 2 replaces its data.
TEST_F(VhostUserSessionTest, RestartedServerRepeatsUnfinishedRequestsOnceAndKeepsTheLastWrite) {
  submit_unfinished_writes();
  for (int count = 0; count < 2; ++count) {
    server.restart_server();
    reconnect_client();
    server.run_iterations();
    EXPECT_TRUE(has_last_unfinished_write());
  }
  server.restart_server();
  submit_request(9, VIRTIO_BLK_T_IN);
  server.volume.set_stalled(false);
  take_event(get_ring().get_kick_descriptor());
  reconnect_client();
  EXPECT_EQ(collect_completions(4), (Heads{9, 2, 5}));
  EXPECT_TRUE(has_last_unfinished_write());
  EXPECT_EQ(stop_ring(0), 5U);
}

TEST_F(VhostUserSessionTest, RestartedServerDoesNotRepeatABatchThatWasPublishedButNotFinished) {
  submit_unfinished_writes();
  server.volume.set_stalled(false);
  ASSERT_EQ(collect_completions(2), (Heads{5, 2}));
  server.restart_server();
  const auto region =
      *SharedMapping::map_file(client.get_inflight_descriptor(), {InflightTracker::kQueueBytes});
  const std::span<std::byte> bytes = region->get_bytes();
  constexpr std::size_t kUsedIndexOffset = 14;
  EXPECT_EQ(std::exchange(bytes[kUsedIndexOffset], std::byte{2}), std::byte{4});
  for (const std::size_t head : {5U, 2U}) {
    std::byte& flag = bytes[InflightTracker::kHeaderBytes + head * InflightTracker::kEntryBytes];
    EXPECT_EQ(std::exchange(flag, std::byte{1}), std::byte{0});
  }
  reconnect_client();
  EXPECT_EQ(collect_completions(1), Heads{});
  EXPECT_EQ(stop_ring(0), 4U);
}

TEST_F(VhostUserSessionTest, StopBeforeEnableFinishesTheRequestsOfThePreviousServer) {
  submit_unfinished_writes();
  server.restart_server();
  server.volume.set_stalled(false);
  ASSERT_TRUE(client.connect_to_server(server.get_socket_path()).is_ok());
  ASSERT_TRUE(client.start_device(/*should_enable=*/false).is_ok());
  EXPECT_EQ(collect_completions(1), Heads{});
  EXPECT_EQ(stop_ring(0), 4U);
  EXPECT_EQ(collect_completions(2), (Heads{5, 2}));
}

TEST_F(VhostUserSessionTest, ReconnectWaitsForTheWritesOfTheClosedConnection) {
  submit_unfinished_writes();
  const std::uint64_t request_count = server.volume.get_request_count();
  reconnect_client();
  submit_request(0, VIRTIO_BLK_T_IN, 0, {kFirstPage}, 1);
  server.run_iterations();
  EXPECT_EQ(server.volume.get_request_count(), request_count);
  server.volume.set_stalled(false);
  EXPECT_THAT(collect_completions(3), UnorderedElementsAre(5, 2));
  EXPECT_EQ(collect_completions(1, 1), Heads{0});
}

TEST_F(VhostUserSessionTest, NewConnectionDoesNotWaitForUnadmittedWritesOfTheClosedOne) {
  server.volume.set_full(true);
  submit_request(5, VIRTIO_BLK_T_OUT);
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_FLUSH, 0, {}), VIRTIO_BLK_S_OK);
  replace_client();
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
}

TEST_F(VhostUserSessionTest, SecondConnectionIsServedOnlyAfterTheFirstHasStopped) {
  Client first = std::move(client);
  replace_client();
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), -1);
  for (const std::uint32_t index : {0U, 1U}) {
    EXPECT_EQ(collect_completions(1), Heads{});
    ASSERT_TRUE(first.call_server(kGetRingBase, encode_payload(RingState{index})).is_ok());
  }
  EXPECT_EQ(collect_completions(1), Heads{0});
}

TEST_F(VhostUserSessionTest, GrowthIsAnnouncedUntilTheConfigurationIsRead) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
  const FileDescriptor channel(sockets[0]);
  send_command(kSetBackendChannel, {}, FileDescriptor(sockets[1]).get());
  EXPECT_EQ(client.read_config()->capacity * kSectorBytes, TestServer::kVolumeBytes);
  server.volume.grow_volume(2 * TestServer::kVolumeBytes);
  MessageReader reader;
  for (int count = 0; count < 2; ++count) {
    for (int attempt = 0; !*reader.receive_available(channel.get()); ++attempt) {
      ASSERT_LT(attempt, 6000);
      wait_for(loop->sleep_for(std::chrono::milliseconds(10)));
    }
    EXPECT_EQ(reader.take_message().header.type, kConfigChanged);
  }
  EXPECT_EQ(client.read_config()->capacity * kSectorBytes, 2 * TestServer::kVolumeBytes);
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_OUT, TestServer::kVolumeBytes / kSectorBytes),
            VIRTIO_BLK_S_OK);
}

TEST_F(VhostUserSessionTest, RestoredGuestIsToldOfGrowthOnlyIfItHasMissedIt) {
  // Like QEMU, it reads the configuration before it gets the guest, and after each announcement.
  const auto list_sizes_after_restore = [&](std::size_t expected_count) {
    stop_ring(0);
    stop_ring(1);
    client.close_connection();
    server.restart_server();
    client.drop_inflight_region();
    EXPECT_TRUE(client.connect_to_server(server.get_socket_path()).is_ok());
    std::array<int, 2> sockets{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
    const FileDescriptor channel(sockets[0]);
    send_command(kSetBackendChannel, {}, FileDescriptor(sockets[1]).get());
    std::vector<std::uint64_t> sizes{client.read_config()->capacity * kSectorBytes};
    EXPECT_TRUE(client.start_device().is_ok());
    MessageReader reader;
    for (int count = 0; count < 30 || (count < 1000 && sizes.size() < expected_count); ++count) {
      wait_for(loop->sleep_for(std::chrono::milliseconds(10)));
      if (*reader.receive_available(channel.get())) {
        reader.take_message();
        sizes.push_back(client.read_config()->capacity * kSectorBytes);
      }
    }
    return sizes;
  };
  constexpr std::uint64_t kNewBytes = 2 * TestServer::kVolumeBytes;
  ASSERT_TRUE(client.read_config().is_ok());
  EXPECT_THAT(list_sizes_after_restore(1), testing::ElementsAre(TestServer::kVolumeBytes));
  server.volume.grow_volume(kNewBytes);
  EXPECT_THAT(list_sizes_after_restore(3),
              testing::ElementsAre(kNewBytes, kNewBytes - kSectorBytes, kNewBytes));
  EXPECT_THAT(list_sizes_after_restore(1), testing::ElementsAre(kNewBytes));
}

TEST_F(VhostUserSessionTest, DestinationThatCannotBeBlockedIsRefused) {
  const auto is_accepted = [&](std::uint64_t protocol_features) {
    Client destination = *Client::create(
        {.protocol_features = protocol_features, .wait_for_input = [&](int socket) {
           return server.run_until([socket] { return TestServer::is_readable(socket); });
         }});
    return destination.connect_to_server(server.get_socket_path()).is_ok();
  };
  constexpr std::uint64_t kOldFeatures = kProtocolFeatures & ~kProtocolStatus;
  EXPECT_FALSE(is_accepted(kOldFeatures));
  EXPECT_TRUE(is_accepted(kProtocolFeatures));
  client.close_connection();
  server.run_iterations();
  EXPECT_TRUE(is_accepted(kOldFeatures));
  server.volume.set_migration_destination();
  EXPECT_FALSE(is_accepted(kOldFeatures));
  EXPECT_TRUE(is_accepted(kProtocolFeatures));
}

TEST_F(VhostUserSessionTest, DeviceThatIsResetWithoutARingStopStartsAgain) {
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  send_command(kSetRingEnable, encode_payload(RingState{0, 0}));
  send_command(kSetRingEnable, encode_payload(RingState{1, 0}));
  send_command(kResetOwner, {});
  const std::span<std::byte> rings = client.get_memory().subspan(kDataBytes);
  std::ranges::fill(rings, std::byte{0xaa});
  send_command(kSetRingSize, encode_payload(RingState{0, 128}));
  EXPECT_EQ(std::ranges::count(rings, std::byte{0xaa}), std::ssize(rings));

  std::ranges::fill(rings, std::byte{0});
  get_ring() = DriverRing(client.get_memory(), kDataBytes, 128, /*has_event_index=*/true);
  client.drop_inflight_region();
  ASSERT_TRUE(client.start_device().is_ok());
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  EXPECT_EQ(server.get_export().describe_guest_problem().find("guest with"), std::string::npos);
}

TEST_F(VhostUserSessionTest, RestartedServerKnowsTheSizeThatARunningGuestHasRead) {
  server.volume.grow_volume(2 * TestServer::kVolumeBytes);
  ASSERT_TRUE(client.read_config().is_ok());
  server.volume.grow_volume(3 * TestServer::kVolumeBytes);
  server.restart_server();
  EXPECT_EQ(server.volume.get_guest_size_bytes(), 2 * TestServer::kVolumeBytes);
}

TEST_F(VhostUserSessionTest, RequestBeyondOutdatedSizeIsServed) {
  server.volume.set_refreshed_size(2 * TestServer::kVolumeBytes);
  constexpr std::uint64_t kSector = TestServer::kVolumeBytes / kSectorBytes;
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN, kSector), VIRTIO_BLK_S_OK);
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN, 2 * kSector), VIRTIO_BLK_S_IOERR);
}

TEST(GuestMemoryTest, OnlyADaxDeviceIsAcceptedWithItsSizeAndAlignment) {
  const TemporaryDirectory sysfs;
  const FileDescriptor file(open("/dev/null", O_RDWR | O_CLOEXEC));
  EXPECT_FALSE(read_memory_file_size(file.get()).is_ok());
  const std::filesystem::path device = sysfs.get_path() / "dev/char/1:3";
  std::filesystem::create_directories(device);
  std::ofstream(device / "size") << kGiB << "\n";
  std::ofstream(device / "align") << 2 * kMiB << "\n";
  EXPECT_FALSE(read_memory_file_size(file.get(), sysfs.get_path()).is_ok());
  std::filesystem::create_symlink("../../../bus/dax", device / "subsystem");
  const Result<MemoryFileSize> size = read_memory_file_size(file.get(), sysfs.get_path());
  ASSERT_TRUE(size.is_ok());
  EXPECT_EQ(size->file_bytes, kGiB);
  EXPECT_EQ(size->page_bytes, 2 * kMiB);
}

// QEMU 11.1 never offers this feature, so it rejects the state of a guest that has negotiated it.
TEST(VhostUserFeaturesTest, GuestCanMigrateToEveryQemu) {
  // A new feature exceeds the limit until it is known to be portable, and is listed here.
  constexpr std::uint64_t kPortableFeatures =
      kFeatureLogAll | kFeatureProtocolFeatures | kFeatureEventIndex | kFeatureIndirect |
      make_bit(VIRTIO_F_VERSION_1) | make_bit(VIRTIO_F_ANY_LAYOUT) |
      make_bit(VIRTIO_BLK_F_SEG_MAX) | make_bit(VIRTIO_BLK_F_BLK_SIZE) |
      make_bit(VIRTIO_BLK_F_TOPOLOGY) | make_bit(VIRTIO_BLK_F_MQ) | make_bit(VIRTIO_BLK_F_DISCARD) |
      make_bit(VIRTIO_BLK_F_WRITE_ZEROES);
  expect_at_most("unportable_feature_count", std::popcount(kFeatures & ~kPortableFeatures), 0,
                 ExpectedFailure{.regression_limit = 1});
}

TEST(InflightTrackerTest, CounterOfAnEarlierReleaseDoesNotOrderTheRings) {
  const FileDescriptor file = *create_shared_file("inflight", InflightTracker::kQueueBytes);
  const auto region = *SharedMapping::map_file(file.get(), {InflightTracker::kQueueBytes});
  region->get_bytes()[InflightTracker::kHeaderBytes + 8] = std::byte{100};  // Of head 0.
  InflightTracker tracker(region, 0);
  tracker.record_fetch(1);
  EXPECT_EQ(tracker.get_counter(0), 0);
  EXPECT_GT(tracker.get_counter(1), 0);
}

TEST(InflightTrackerTest, CrashInsideABatchRepeatsExactlyTheUnpublishedRequests) {
  using Heads = std::vector<std::uint16_t>;
  const Heads batch = {6, 1};
  for (int step_count = 0; step_count <= 3; ++step_count) {
    const FileDescriptor file = *create_shared_file("inflight", InflightTracker::kQueueBytes);
    const auto region = *SharedMapping::map_file(file.get(), {InflightTracker::kQueueBytes});
    InflightTracker tracker(region, 0);
    ASSERT_EQ(*tracker.recover_heads(8, UINT16_MAX), Heads{});
    for (const std::uint16_t head : Heads{6, 3, 1, 0}) {
      tracker.record_fetch(head);
    }
    if (step_count >= 1) {
      tracker.start_batch(batch);
    }
    const std::uint16_t used_index = step_count >= 2 ? 1 : UINT16_MAX;
    if (step_count >= 3) {
      tracker.finish_batch(batch, used_index);
    }
    EXPECT_EQ(*InflightTracker(region, 0).recover_heads(8, used_index),
              (step_count >= 2 ? Heads{3, 0} : Heads{6, 3, 1, 0}));
  }
}

}  // namespace
}  // namespace twinblk::vhost_user
