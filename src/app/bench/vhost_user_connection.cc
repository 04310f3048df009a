#include "app/bench/vhost_user_connection.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "host/frontend/vhost_user/client.h"

namespace twinblk {
namespace {

using namespace vhost_user;

// The generator has at most 1 GiB and kMaxRingSize requests in flight, each with one partial
// segment, and far less than that prepared or unverified. Only the pages that are used take memory.
constexpr std::uint64_t kSegmentCount = 2 * (kGiB / kMaxSegmentBytes + kMaxRingSize);

bool wait_for_input(int socket, Duration timeout) {
  pollfd descriptor{.fd = socket, .events = POLLIN};
  return poll(&descriptor, 1, static_cast<int>(timeout / std::chrono::milliseconds(1))) != 0;
}

class VhostUserConnection final : public BlockConnection {
 public:
  VhostUserConnection(Client client, std::uint64_t size_bytes)
      : client_(std::move(client)), size_bytes_(size_bytes) {
    std::iota(free_heads_.rbegin(), free_heads_.rend(), 0);
    std::iota(free_segments_.rbegin(), free_segments_.rend(), 0);
  }

  std::uint64_t get_size_bytes() const override { return size_bytes_; }

  void allocate_segments(LoadRequest& request) override {
    const std::uint64_t size_bytes = request.range.get_size_bytes();
    for (std::uint64_t offset = 0; offset < size_bytes; offset += kMaxSegmentBytes) {
      request.segments.push_back(client_.get_memory().subspan(
          take_last(free_segments_) * kMaxSegmentBytes,
          std::min<std::uint64_t>(size_bytes - offset, kMaxSegmentBytes)));
    }
  }

  void free_segments(LoadRequest& request) override {
    for (const std::span<std::byte> segment : request.segments) {
      free_segments_.push_back(get_guest_address(segment) / kMaxSegmentBytes);
    }
  }

  Status send_request(LoadRequest& request) override {
    if (request.segments.size() > kMaxDataSegmentCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "request_size_bytes={} exceeds the {} segments of {} bytes of virtio-blk",
                        request.range.get_size_bytes(), kMaxDataSegmentCount, kMaxSegmentBytes);
    }
    const std::uint16_t head = take_last(free_heads_);
    requests_[head] = &request;
    absl::InlinedVector<FileRange, 4> buffers;
    for (const std::span<std::byte> segment : request.segments) {
      buffers.push_back({segment.size(), get_guest_address(segment)});
    }
    request.sent_time = get_current_time();
    DriverRing& ring = client_.get_ring(0);
    ring.prepare_request(head, request.is_write ? VIRTIO_BLK_T_OUT : VIRTIO_BLK_T_IN,
                         request.range.first * (kBlockSize / kSectorBytes), buffers);
    ring.submit_request(head);
    return {};
  }

  bool may_have_events() const override { return client_.get_ring(0).has_completion(); }

  pollfd get_poll_descriptor() const override {
    return {.fd = client_.get_ring(0).get_call_descriptor().get(), .events = POLLIN};
  }

  Status process_events(const pollfd& descriptor) override {
    eventfd_t count = 0;
    eventfd_read(descriptor.fd, &count);
    while (const std::optional<vring_used_elem> used = client_.get_ring(0).take_completion()) {
      if (used->id >= requests_.size() || requests_[used->id] == nullptr) {
        return make_error(ErrorCode::kCorruption, "the server completed the unused head={}",
                          used->id);
      }
      complete_request(static_cast<std::uint16_t>(used->id));
    }
    return {};
  }

  Status check_connection() const override {
    return wait_for_input(client_.get_socket(), Duration::zero())
               ? Status(ErrorCode::kUnavailable, "the server closed the connection")
               : Status();
  }

 private:
  std::uint64_t get_guest_address(std::span<std::byte> segment) const {
    return static_cast<std::uint64_t>(segment.data() - client_.get_memory().data());
  }

  template <typename T>
  static T take_last(std::vector<T>& values) {
    CHECK(!values.empty());
    const T value = values.back();
    values.pop_back();
    return value;
  }

  void complete_request(std::uint16_t head) {
    LoadRequest& request = *std::exchange(requests_[head], nullptr);
    request.completed_time = get_current_time();
    request.error_number = client_.get_ring(0).get_status(head) == VIRTIO_BLK_S_OK ? 0 : EIO;
    request.is_complete = true;
    free_heads_.push_back(head);
  }

  Client client_;
  std::uint64_t size_bytes_;
  std::vector<LoadRequest*> requests_{kMaxRingSize};  // By head.
  std::vector<std::uint16_t> free_heads_ = std::vector<std::uint16_t>(kMaxRingSize);
  std::vector<std::uint64_t> free_segments_ = std::vector<std::uint64_t>(kSegmentCount);
};

}  // namespace

Result<std::unique_ptr<BlockConnection>> connect_over_vhost_user(const std::string& socket_path,
                                                                 Duration timeout) {
  Result<Client> client = Client::create(
      {.ring_size = kMaxRingSize,
       .data_bytes = kSegmentCount * kMaxSegmentBytes,
       .wait_for_input = [=](int socket) { return wait_for_input(socket, timeout); }});
  RETURN_IF_ERROR(client);
  RETURN_IF_ERROR(client->connect_to_server(socket_path));
  const Result<virtio_blk_config> config = client->read_config();
  RETURN_IF_ERROR(config);
  RETURN_IF_ERROR(client->start_device());
  return std::make_unique<VhostUserConnection>(*std::move(client), config->capacity * kSectorBytes);
}

}  // namespace twinblk
