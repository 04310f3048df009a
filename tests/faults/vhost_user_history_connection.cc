#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <vector>

#include "faults/history_connection.h"
#include "host/frontend/vhost_user/client.h"

namespace twinblk {
namespace {

using namespace vhost_user;

constexpr std::uint64_t kSlotBytes = kMiB;

class VhostUserHistoryConnection final : public HistoryConnection {
 public:
  VhostUserHistoryConnection(std::string socket_path, std::uint32_t queue_depth)
      : socket_path_(std::move(socket_path)), slots_(queue_depth) {
    reset_guest();
  }

  bool connect_to_server(const std::function<bool()>& should_continue) override {
    should_continue_ = should_continue;
    is_started_ = false;
    is_connected_ = client_->connect_to_server(socket_path_).is_ok();
    // A reply after the end of the previous session does not answer the repeated request.
    if (client_->get_ring(0).take_completion()) {
      reset_guest();
      is_connected_ = false;
    }
    return is_connected_;
  }

  bool is_connected() const override { return is_connected_; }

  // A request that is already in the ring only gets its new contents.
  void send_request(HistoryRequest& request) override {
    auto slot = std::ranges::find(slots_, &request, &Slot::request);
    const bool is_in_ring = slot != slots_.end();
    if (!is_in_ring) {
      slot = std::ranges::find(slots_, nullptr, &Slot::request);
      CHECK(slot != slots_.end());
      *slot = {.request = &request};
    }
    request.cookie = slot - slots_.begin();
    if (request.event.type == EventType::kWrite) {
      std::ranges::copy(request.data.get_bytes(), get_payload(request));
    }
    if (!is_in_ring) {
      submit_request(request);
    }
  }

  void process_events() override {
    if (!std::exchange(is_started_, true) && !client_->start_device().is_ok()) {
      is_connected_ = false;
      return;
    }
    DriverRing& ring = client_->get_ring(0);
    std::array descriptors{pollfd{.fd = ring.get_call_descriptor().get(), .events = POLLIN},
                           pollfd{.fd = client_->get_socket(), .events = POLLIN}};
    poll(descriptors.data(), descriptors.size(), 1);
    eventfd_t count = 0;
    eventfd_read(descriptors[0].fd, &count);
    is_connected_ = descriptors[1].revents == 0;
    while (const std::optional<vring_used_elem> used = ring.take_completion()) {
      CHECK(used->id < slots_.size() && slots_[used->id].request != nullptr &&
                !slots_[used->id].is_complete,
            "the server completed the unused head={}", used->id);
      slots_[used->id].is_complete = true;
    }
  }

  std::optional<bool> take_result(HistoryRequest& request) override {
    const auto head = static_cast<std::uint16_t>(request.cookie);
    if (!slots_[head].is_complete) {
      return std::nullopt;
    }
    slots_[head] = {};
    if (request.event.type == EventType::kRead) {
      std::copy_n(get_payload(request), request.data.get_size(),
                  request.data.get_mutable_bytes().data());
    }
    return client_->get_ring(0).get_status(head) == VIRTIO_BLK_S_OK;
  }

  void close_connection() override { client_->close_connection(); }

 private:
  struct Slot {
    const HistoryRequest* request = nullptr;
    bool is_complete = false;
  };

  void reset_guest() {
    Result<Client> client = Client::create({.ring_size = kMaxRingSize,
                                            .data_bytes = slots_.size() * kSlotBytes,
                                            .wait_for_input = [this](int socket) {
                                              pollfd descriptor{.fd = socket, .events = POLLIN};
                                              poll(&descriptor, 1, 50);
                                              return should_continue_();
                                            }});
    CHECK(client.is_ok(), "{}", client.get_status());
    client_ = std::make_unique<Client>(*std::move(client));
    std::ranges::fill(slots_, Slot{});
  }

  static std::uint64_t get_payload_address(const HistoryRequest& request) {
    return static_cast<std::uint64_t>(request.cookie) * kSlotBytes;
  }

  std::byte* get_payload(const HistoryRequest& request) const {
    return &client_->get_memory()[get_payload_address(request)];
  }

  void submit_request(const HistoryRequest& request) {
    const ByteRange range = request.event.range;
    std::uint64_t sector = range.offset / kSectorBytes;
    std::uint64_t payload_bytes = range.size_bytes;
    std::uint32_t type =
        request.event.type == EventType::kRead ? VIRTIO_BLK_T_IN : VIRTIO_BLK_T_OUT;
    if (request.event.type == EventType::kZero) {
      type = request.event.request_id % 2 == 0 ? VIRTIO_BLK_T_WRITE_ZEROES : VIRTIO_BLK_T_DISCARD;
      const virtio_blk_discard_write_zeroes payload{
          .sector = std::exchange(sector, 0),
          .num_sectors = static_cast<std::uint32_t>(range.size_bytes / kSectorBytes)};
      std::ranges::copy(std::as_bytes(std::span(&payload, 1)), get_payload(request));
      payload_bytes = sizeof(payload);
    }
    std::vector<FileRange> buffers;
    for (std::uint64_t offset = 0; offset < payload_bytes; offset += kMaxSegmentBytes) {
      buffers.push_back({std::min<std::uint64_t>(payload_bytes - offset, kMaxSegmentBytes),
                         get_payload_address(request) + offset});
    }
    const auto head = static_cast<std::uint16_t>(request.cookie);
    client_->get_ring(0).prepare_request(head, type, sector, buffers);
    client_->get_ring(0).submit_request(head);
  }

  std::string socket_path_;
  std::vector<Slot> slots_;  // By head.
  std::unique_ptr<Client> client_;
  std::function<bool()> should_continue_;
  bool is_connected_ = false;
  bool is_started_ = false;  // The rings start after the repeated requests have their new contents.
};

}  // namespace

std::unique_ptr<HistoryConnection> create_vhost_user_history_connection(std::string socket_path,
                                                                        std::uint32_t queue_depth) {
  return std::make_unique<VhostUserHistoryConnection>(std::move(socket_path), queue_depth);
}

}  // namespace twinblk
