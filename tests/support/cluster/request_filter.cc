#include "support/cluster/request_filter.h"

#include <cstring>
#include <utility>
#include <vector>

#include "rpc/frame.h"

namespace twinblk {

class RequestFilter::FilteredStream final : public Stream {
 public:
  FilteredStream(RequestFilter& filter, std::unique_ptr<Stream> stream)
      : filter_(filter), stream_(std::move(stream)) {}

  // rpc::send_frame() starts each frame with a buffer that holds its header and body.
  void send(Buffer data) override {
    if (remaining_payload_bytes_ == 0) {
      rpc::FrameHeader header;
      CHECK(data.get_size() >= sizeof(header));
      std::memcpy(&header, data.get_bytes().data(), sizeof(header));
      remaining_payload_bytes_ = header.payload_bytes;
      is_frame_held_ = filter_.method_ids_.contains(header.method_id);
    } else {
      remaining_payload_bytes_ -= data.get_size();
    }
    if (!is_frame_held_) {
      return stream_->send(std::move(data));
    }
    held_buffers_.push_back(std::move(data));
    if (!release_.is_pending()) {
      release_ = send_after_release();
    }
  }

  const PeerIdentity& get_peer() const override { return stream_->get_peer(); }
  Future<Result<Buffer>> receive() override { return stream_->receive(); }
  std::size_t get_unsent_bytes() const override { return stream_->get_unsent_bytes(); }
  Future<> wait_until_sent(std::size_t limit_bytes) override {
    return stream_->wait_until_sent(limit_bytes);
  }
  bool is_peer_closed() const override { return stream_->is_peer_closed(); }

 private:
  Future<> send_after_release() {
    co_await filter_.released_.wait();
    for (Buffer& buffer : std::exchange(held_buffers_, {})) {
      stream_->send(std::move(buffer));
    }
  }

  RequestFilter& filter_;
  std::unique_ptr<Stream> stream_;
  std::size_t remaining_payload_bytes_ = 0;
  bool is_frame_held_ = false;
  std::vector<Buffer> held_buffers_;
  Future<> release_;
};

class RequestFilter::FilteredNetwork final : public Network {
 public:
  FilteredNetwork(RequestFilter& filter, Network& network) : filter_(filter), network_(network) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return network_.listen(address);
  }

  Future<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) override {
    Result<std::unique_ptr<Stream>> stream = co_await network_.connect(endpoint);
    CO_RETURN_IF_ERROR(stream);
    co_return std::make_unique<FilteredStream>(filter_, *std::move(stream));
  }

  Result<PeerIdentity> verify_signature(std::string_view message,
                                        std::string_view signature) override {
    return network_.verify_signature(message, signature);
  }

 private:
  RequestFilter& filter_;
  Network& network_;
};

std::unique_ptr<Network> RequestFilter::wrap_network(Network& network) {
  return std::make_unique<FilteredNetwork>(*this, network);
}

void RequestFilter::release_requests() {
  method_ids_.clear();
  released_.notify_all();
}

}  // namespace twinblk
