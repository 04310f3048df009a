#include <unistd.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "fuzz_targets.h"
#include "host/frontend/vhost_user/holder/unserved_connection.h"
#include "host/frontend/vhost_user/ring/inflight_tracker.h"
#include "host/frontend/vhost_user/test_server.h"

namespace twinblk {
namespace {

using namespace vhost_user;
using enum MessageType;

constexpr std::uint16_t kRingSize = 8;
constexpr std::uint16_t kRequestCount = 4;
constexpr std::uint64_t kDataBytes = 64 * kKiB;
// In the inputs, which cannot know the address at which the client maps its memory.
constexpr std::uint64_t kFrontendAddress = 0x10000000;

// A started device. MemoryVolume aborts on a request that violates the BlockVolume contract.
struct StartedDevice {
  StartedDevice() { CHECK(client.start_device().is_ok()); }

  static UringEventLoop& get_loop() {
    static const std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create();
    return *loop;
  }

  void submit_requests() {
    DriverRing& ring = client.get_ring(0);
    const virtio_blk_discard_write_zeroes range{.sector = 1, .num_sectors = 16};
    std::memcpy(client.get_memory().data(), &range, sizeof(range));
    ring.prepare_request(0, VIRTIO_BLK_T_OUT, 3, std::array{FileRange{1024, 100}});
    ring.prepare_request(1, VIRTIO_BLK_T_IN, 0,
                         std::array{FileRange{100, 8000}, FileRange{61340, 999}});
    ring.prepare_request(2, VIRTIO_BLK_T_DISCARD, 0, std::array{FileRange{sizeof(range), 0}});
    ring.prepare_request(3, VIRTIO_BLK_T_GET_ID, 0, std::array{FileRange{20, 200}});
    for (std::uint16_t head = 0; head < kRequestCount; ++head) {
      ring.submit_request(head);
    }
  }

  // The parts of guest memory that the server interprets.
  std::vector<std::span<std::byte>> list_guest_inputs() {
    const DriverRing& ring = client.get_ring(0);
    const std::span<std::byte> memory = client.get_memory();
    const std::uint64_t available_address =
        ring.get_addresses().available_address - client.get_memory_region().frontend_address;
    std::vector<std::span<std::byte>> parts = {
        memory.first(16), std::as_writable_bytes(ring.get_descriptors()),
        memory.subspan(available_address, get_available_offset(kRingSize) + 2)};
    for (std::uint16_t head = 0; head < kRequestCount; ++head) {
      parts.push_back(
          memory.subspan(ring.get_status_address(head) - sizeof(virtio_blk_outhdr), 128));
    }
    return parts;
  }

  // Whatever a frontend did, the next one is served.
  void verify_next_client() {
    client.close_connection();
    server.volume.set_stalled(false);
    client = server.connect_client();
    CHECK(client.start_device().is_ok());
    submit_requests();
    CHECK(
        server.run_until([this] { return client.get_ring(0).get_used_index() == kRequestCount; }));
  }

  TestServer server{get_loop(), std::filesystem::temp_directory_path() /
                                    fmt::format("twinblk-fuzz-{}", getpid())};
  Client client = server.connect_client({.ring_size = kRingSize, .data_bytes = kDataBytes});
};

std::string_view take_bytes(std::string_view& input, std::size_t size_bytes) {
  const std::string_view bytes = input.substr(0, size_bytes);
  input.remove_prefix(bytes.size());
  return bytes;
}

// The input is the guest's memory, followed by the inflight region that a restarted server finds.
bool run_rings(std::string_view input) {
  StartedDevice device;
  device.submit_requests();
  for (const std::span<std::byte> part : device.list_guest_inputs()) {
    std::ranges::copy(std::as_bytes(std::span(take_bytes(input, part.size()))), part.begin());
  }
  device.server.volume.set_stalled(input.size() % 2 == 0);
  device.server.run_iterations(4);
  device.server.restart_server();
  device.server.volume.set_stalled(false);
  CHECK(pwrite(device.client.get_inflight_descriptor(), input.data(), input.size(), 0) >= 0);
  CHECK(device.client.connect_to_server(device.server.get_socket_path()).is_ok());
  CHECK(device.client.start_device().is_ok(), "guest memory made the server close the connection");
  device.server.run_iterations(4);
  CHECK(device.client.call_server(kGetRingBase, encode_payload(RingState{})).is_ok());
  const bool is_accepted = device.client.get_ring(0).get_used_index() >= kRequestCount;
  device.verify_next_client();
  return is_accepted;
}

enum class FileKind : std::uint8_t { kNone, kMemory, kEvent, kInflight };

// The input is messages, each a type, a FileKind and a payload size in one byte, and the payload.
bool run_messages(std::string_view input) {
  StartedDevice device;
  Client& client = device.client;
  device.server.volume.set_stalled(true);
  device.submit_requests();
  const std::array descriptors = {-1, client.get_memory_descriptor(),
                                  client.get_ring(0).get_kick_descriptor().get(),
                                  client.get_inflight_descriptor()};
  bool is_accepted = true;
  while (is_accepted && input.size() >= 3) {
    const std::string_view header = take_bytes(input, 3);
    const MessageType type{static_cast<std::uint8_t>(header[0])};
    const int descriptor = descriptors[static_cast<std::uint8_t>(header[1]) % descriptors.size()];
    if (type == kGetRingBase) {
      device.server.volume.set_stalled(false);
    }
    is_accepted = client
                      .call_server(type, take_bytes(input, static_cast<std::uint8_t>(header[2])),
                                   {&descriptor, descriptor < 0 ? 0U : 1U})
                      .is_ok();
  }
  is_accepted = is_accepted && client.call_server(kGetFeatures).is_ok();
  device.verify_next_client();
  return is_accepted;
}

// The input is as above. A holder gets the settings, answers the other messages, and hands the
// connection over.
bool run_handover(std::string_view input) {
  StartedDevice device;
  const std::array descriptors = {-1, device.client.get_memory_descriptor(),
                                  device.client.get_ring(0).get_kick_descriptor().get(),
                                  device.client.get_inflight_descriptor()};
  std::array<int, 2> ends{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
  FileDescriptor frontend(ends[0]);
  const auto connection =
      FrontendConnection::create(FileDescriptor(ends[1]).get(), device.server.get_socket_path());
  constexpr ConnectionId kId{1};
  connection->get_state().held_id = kId;
  Settings settings = connection->get_settings();
  while (input.size() >= 3) {
    const std::string_view header = take_bytes(input, 3);
    const int descriptor = descriptors[static_cast<std::uint8_t>(header[1]) % descriptors.size()];
    const std::string payload(take_bytes(input, static_cast<std::uint8_t>(header[2])));
    Message message = *make_message(MessageType{static_cast<std::uint8_t>(header[0])},
                                    *make_setting(payload, descriptor));
    std::ignore = message.header.type == kSetSetting
                      ? receive_setting(message, settings)
                      : send_message(frontend.get(), message.header.type, 0, payload,
                                     {&descriptor, descriptor < 0 ? 0U : 1U});
  }
  auto holder = UnservedConnection::take_over(kId, std::move(settings));
  CHECK(!holder || device.server.run_until([&] { return !holder->make_progress(true); }));
  const bool is_accepted = connection->get_state().held_id != kId;
  device.server.run_iterations(4);
  frontend = {};
  device.verify_next_client();
  return is_accepted;
}

template <typename... Parts>
std::string encode_step(MessageType type, FileKind kind, const Parts&... parts) {
  const std::string payload = (std::string() + ... + encode_payload(parts));
  return std::string{static_cast<char>(type), static_cast<char>(kind),
                     static_cast<char>(payload.size())} +
         payload;
}

}  // namespace

FuzzTarget create_vhost_user_ring_target() {
  StartedDevice device;
  device.submit_requests();
  std::string memory;
  for (const std::span<std::byte> part : device.list_guest_inputs()) {
    memory.append(reinterpret_cast<const char*>(part.data()), part.size());
  }
  device.server.volume.set_stalled(true);
  device.server.run_iterations();
  std::string inflight_region(16 + 16 * kRingSize, '\0');
  CHECK(pread(device.client.get_inflight_descriptor(), inflight_region.data(),
              inflight_region.size(), 0) > 0);
  return {.name = "vhost_user_ring",
          .run_input = run_rings,
          .seed_inputs = {memory, memory + inflight_region},
          .mutation_count = 1500};
}

FuzzTarget create_vhost_user_message_target() {
  using enum FileKind;
  const MemoryRegion region{0, kDataBytes + DriverRing::kMemoryBytes, kFrontendAddress, 0};
  const std::uint64_t ring_address = kFrontendAddress + kDataBytes;
  const RingAddresses addresses{0,
                                kRingFlagLog,
                                ring_address,
                                ring_address + 5 * kBlockSize,
                                ring_address + 4 * kBlockSize,
                                kDataBytes + 5 * kBlockSize};
  const std::string running = encode_step(kSetLogBase, kMemory, FileRange{64, kDataBytes - 64}) +
                              encode_step(kSetFeatures, kNone, kFeatures) +
                              encode_step(kSetMemoryTable, kMemory, MemoryTableHeader{1}, region) +
                              encode_step(kSetRingAddresses, kNone, addresses) +
                              encode_step(kRemoveMemoryRegion, kNone, SingleRegion{0, region}) +
                              encode_step(kAddMemoryRegion, kMemory, SingleRegion{0, region}) +
                              encode_step(kGetConfig, kNone, ConfigHeader{0, 8}, std::uint64_t{0});
  const std::string restart =
      encode_step(kGetRingBase, kNone, RingState{}) +
      encode_step(kGetInflightRegion, kNone, InflightDescription{{}, 1, kRingSize}) +
      encode_step(kSetInflightRegion, kMemory, InflightDescription{{32 * kKiB}, 1, kRingSize}) +
      encode_step(kSetRingSize, kNone, RingState{0, kRingSize}) +
      encode_step(kSetRingBase, kNone, RingState{0, 1}) +
      encode_step(kSetRingKick, kEvent, std::uint64_t{0}) +
      encode_step(kSetRingCall, kNone, kRingHasNoDescriptor) +
      encode_step(kSetRingEnable, kNone, RingState{0, 1});
  return {.name = "vhost_user_message",
          .run_input = run_messages,
          .seed_inputs = {running + restart, running, restart},
          .mutation_count = 1500};
}

FuzzTarget create_vhost_user_handover_target() {
  const std::string settings =
      encode_step(kSetSetting, FileKind::kInflight, SettingHeader{.slot = {kSetInflightRegion}},
                  InflightDescription{{InflightTracker::kQueueBytes}, 1, kRingSize}) +
      encode_step(kSetSetting, FileKind::kEvent, SettingHeader{.slot = {kSetRingKick}},
                  std::uint64_t{0});
  std::vector<std::string> inputs = create_vhost_user_message_target().seed_inputs;
  for (std::string& input : inputs) {
    input.insert(0, settings);
  }
  return {.name = "vhost_user_handover",
          .run_input = run_handover,
          .seed_inputs = std::move(inputs),
          .mutation_count = 500};
}

}  // namespace twinblk
