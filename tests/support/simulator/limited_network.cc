#include "support/simulator/limited_network.h"

namespace twinblk {

// The receiver waits for the bandwidth of both ends.
class LimitedNetwork::LimitedStream final : public Stream {
 public:
  LimitedStream(LimitedNetwork& network, std::unique_ptr<Stream> stream)
      : network_(network), stream_(std::move(stream)) {}

  const PeerIdentity& get_peer() const override { return stream_->get_peer(); }
  Future<Result<Buffer>> receive() override {
    return network_.fabric_.bandwidths.empty() ? stream_->receive() : receive_at_bandwidth();
  }
  void send(Buffer data) override { stream_->send(std::move(data)); }
  std::size_t get_unsent_bytes() const override { return stream_->get_unsent_bytes(); }
  Future<> wait_until_sent(std::size_t limit_bytes) override {
    return stream_->wait_until_sent(limit_bytes);
  }
  bool is_peer_closed() const override { return stream_->is_peer_closed(); }

 private:
  Future<Result<Buffer>> receive_at_bandwidth() {
    Result<Buffer> data = co_await stream_->receive();
    CO_RETURN_IF_ERROR(data);
    const Duration delay = std::max(reserve_bandwidth(network_.name_, data->get_size()),
                                    reserve_bandwidth(get_peer().name, data->get_size()));
    if (delay > Duration::zero()) {
      co_await network_.loop_.sleep_for(delay);
    }
    co_return data;
  }

  Duration reserve_bandwidth(const std::string& node_name, std::size_t size_bytes) {
    const auto entry = network_.fabric_.bandwidths.find(node_name);
    if (entry == network_.fabric_.bandwidths.end()) {
      return {};
    }
    NodeBandwidth& bandwidth = entry->second;
    const Duration now = network_.loop_.get_simulator().get_elapsed_time();
    const auto service_time = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
        static_cast<double>(size_bytes) / bandwidth.bytes_per_second));
    bandwidth.service_time += service_time;
    bandwidth.busy_until = std::max(bandwidth.busy_until, now) + service_time;
    return bandwidth.busy_until - now;
  }

  LimitedNetwork& network_;
  std::unique_ptr<Stream> stream_;
};

class LimitedNetwork::LimitedListener final : public Listener {
 public:
  LimitedListener(LimitedNetwork& network, std::unique_ptr<Listener> listener)
      : network_(network), listener_(std::move(listener)) {}

  Future<std::unique_ptr<Stream>> accept() override {
    std::unique_ptr<Stream> stream = co_await listener_->accept();
    co_return std::make_unique<LimitedStream>(network_, std::move(stream));
  }

 private:
  LimitedNetwork& network_;
  std::unique_ptr<Listener> listener_;
};

Result<std::unique_ptr<Listener>> LimitedNetwork::listen(const std::string& address) {
  Result<std::unique_ptr<Listener>> listener = network_.listen(address);
  RETURN_IF_ERROR(listener);
  return std::unique_ptr<Listener>(std::make_unique<LimitedListener>(*this, *std::move(listener)));
}

Future<Result<std::unique_ptr<Stream>>> LimitedNetwork::connect(Endpoint endpoint) {
  Future<Result<std::unique_ptr<Stream>>> connection = network_.connect(std::move(endpoint));
  Result<std::unique_ptr<Stream>> stream = co_await connection;
  CO_RETURN_IF_ERROR(stream);
  co_return std::unique_ptr<Stream>(std::make_unique<LimitedStream>(*this, *std::move(stream)));
}

}  // namespace twinblk
