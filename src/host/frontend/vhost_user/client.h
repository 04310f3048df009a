#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "host/frontend/vhost_user/message.h"
#include "host/frontend/vhost_user/ring/driver_ring.h"

namespace twinblk::vhost_user {

struct ClientOptions {
  std::uint16_t queue_count = 1;
  std::uint16_t ring_size = 128;
  std::uint64_t data_bytes = kMiB;  // Guest memory for payloads, which starts at guest address 0.
  std::uint64_t features = kFeatures & ~kFeatureLogAll;
  std::uint64_t protocol_features = kProtocolFeatures & ~(kProtocolStatus | kProtocolSharedLog);
  bool enables_each_ring_at_once = false;  // Otherwise after it has started all, as QEMU does.
  // Waits until the socket may be readable. Returns false after a timeout.
  std::function<bool(int socket)> wait_for_input;
};

// A hypervisor and its guest's memory, for the load generator and tests. It sends the messages that
// QEMU does, and waits for each to be acknowledged.
class Client {
 public:
  static Result<Client> create(ClientOptions options);

  // Negotiates the features. It replaces the previous connection, but keeps the
  // guest memory and the inflight region.
  Status connect_to_server(const std::string& socket_path);
  void close_connection() { socket_ = {}; }
  // As on a migration's destination, the next start has only the guest memory.
  void drop_inflight_region() { inflight_file_ = {}; }
  // Starts every ring at its used index.
  Status start_device(bool should_enable = true);

  Status send_request(MessageType type, std::string_view payload,
                      std::span<const int> descriptors = {});
  Result<Message> receive_reply();
  // These combine the two; the second is for messages that have no reply of their own.
  Result<Message> call_server(MessageType type, std::string_view payload = {},
                              std::span<const int> descriptors = {});
  Status send_command(MessageType type, std::string_view payload, int descriptor = -1);
  Result<virtio_blk_config> read_config();

  int get_socket() const { return socket_.get(); }
  int get_memory_descriptor() const { return memory_file_.get(); }
  int get_inflight_descriptor() const { return inflight_file_.get(); }
  std::span<std::byte> get_memory() const { return memory_->get_bytes(); }
  MemoryRegion get_memory_region() const;
  DriverRing& get_ring(std::size_t index) { return rings_[index]; }
  const DriverRing& get_ring(std::size_t index) const { return rings_[index]; }

 private:
  Status require_features(MessageType type, std::uint64_t features);
  Status share_inflight_region();
  Status start_ring(std::uint32_t index);

  ClientOptions options_;
  FileDescriptor memory_file_;
  std::shared_ptr<SharedMapping> memory_;
  std::vector<DriverRing> rings_;
  FileDescriptor inflight_file_;
  std::string inflight_description_;
  FileDescriptor socket_;
};

}  // namespace twinblk::vhost_user
