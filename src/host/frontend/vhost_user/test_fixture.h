#pragma once

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <vector>

#include "host/frontend/vhost_user/test_server.h"
#include "io/test_fixture.h"

namespace twinblk::vhost_user {

inline constexpr FileRange kFirstPage{.size_bytes = kBlockSize};

// A started device with two queues.
class VhostUserTest : public LoopTest {
 protected:
  static constexpr std::uint64_t kDataBytes = 64 * kMiB;
  using Heads = std::vector<std::uint32_t>;

  VhostUserTest() { replace_client(); }

  void replace_client(ClientOptions options = {.queue_count = 2, .data_bytes = kDataBytes}) {
    client = server.connect_client(std::move(options));
    ASSERT_TRUE(client.start_device().is_ok());
  }

  void reconnect_client() {
    ASSERT_TRUE(client.connect_to_server(server.get_socket_path()).is_ok());
    ASSERT_TRUE(client.start_device().is_ok());
  }

  DriverRing& get_ring() { return client.get_ring(0); }

  void submit_request(std::uint16_t head, std::uint32_t type, std::uint64_t sector = 0,
                      const std::vector<FileRange>& buffers = {kFirstPage},
                      std::size_t queue_index = 0) {
    client.get_ring(queue_index).prepare_request(head, type, sector, buffers);
    client.get_ring(queue_index).submit_request(head);
  }

  // Runs the server until `count` requests have completed, or for as long as that could take.
  Heads collect_completions(std::size_t count, std::size_t queue_index = 0) {
    Heads heads;
    server.run_until([&] {
      while (const auto used = client.get_ring(queue_index).take_completion()) {
        heads.push_back(used->id);
        last_written_bytes = used->len;
      }
      return heads.size() >= count;
    });
    return heads;
  }

  // Returns the status, or -1 if the request does not complete.
  int execute_request(std::uint32_t type, std::uint64_t sector = 0,
                      const std::vector<FileRange>& buffers = {kFirstPage},
                      std::size_t queue_index = 0) {
    submit_request(0, type, sector, buffers, queue_index);
    const bool is_complete = collect_completions(1, queue_index) == Heads{0};
    return is_complete ? client.get_ring(queue_index).get_status(0) : -1;
  }

  void store_in_guest(std::uint64_t address, std::span<const std::byte> bytes) {
    std::ranges::copy(bytes, client.get_memory().subspan(address).begin());
  }
  Buffer load_from_guest(FileRange range) {
    return Buffer::copy_from(client.get_memory().subspan(range.offset, range.size_bytes));
  }
  Buffer read_volume(ByteRange range) {
    return concatenate_buffers(*wait_for(server.volume.read(range)));
  }

  void send_command(MessageType type, std::string_view payload, int descriptor = -1) {
    ASSERT_TRUE(client.send_command(type, payload, descriptor).is_ok());
  }
  std::uint32_t stop_ring(std::uint32_t index) {
    const auto reply =
        client.call_server(MessageType::kGetRingBase, encode_payload(RingState{index}));
    return reply->decode_payload<RingState>()->value;
  }
  bool is_connection_closed() {
    return client.call_server(MessageType::kGetFeatures).get_status().get_code() ==
           ErrorCode::kUnavailable;
  }

  static bool take_event(const FileDescriptor& descriptor) {
    eventfd_t count = 0;
    return eventfd_read(descriptor.get(), &count) == 0;
  }

  TestServer server{*loop, directory.get_path() / "disk.vhost"};
  Client client;
  std::uint32_t last_written_bytes = 0;
};

}  // namespace twinblk::vhost_user
