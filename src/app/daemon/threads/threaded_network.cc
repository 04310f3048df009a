#include "app/daemon/threads/threaded_network.h"

#include <algorithm>
#include <utility>

#include "app/daemon/threads/worker_thread.h"
#include "base/synchronization.h"

namespace twinblk {
namespace {

// The caller learns of progress in steps of this size.
constexpr std::size_t kProgressStepBytes = 256 * kKiB;

// Belongs to the worker thread.
struct Connection {
  std::unique_ptr<Stream> stream;
  std::uint64_t queued_bytes = 0;  // Since it was opened.
};

Future<Result<PeerIdentity>> open_connection(Network& network, Endpoint endpoint,
                                             std::optional<Connection>* connection) {
  Future<Result<std::unique_ptr<Stream>>> attempt = network.connect(std::move(endpoint));
  Result<std::unique_ptr<Stream>> stream = co_await attempt;
  CO_RETURN_IF_ERROR(stream);
  co_return connection->emplace(*std::move(stream)).stream->get_peer();
}

// Returns the number of bytes that were sent or dropped since the connection was opened.
Future<std::uint64_t> wait_for_progress(Connection& connection) {
  Stream& stream = *connection.stream;
  co_await stream.wait_until_sent(std::max(stream.get_unsent_bytes(), kProgressStepBytes) -
                                  kProgressStepBytes);
  // TLS counts its own bytes as unsent.
  co_return connection.queued_bytes - std::min(connection.queued_bytes, stream.get_unsent_bytes());
}

class ThreadedStream final : public Stream {
 public:
  explicit ThreadedStream(WorkerThread& worker) : worker_(worker), connection_(worker) {}

  Future<Status> connect(std::unique_ptr<Network>* network, Endpoint endpoint) {
    std::function<Future<Result<PeerIdentity>>()> start = [=, slot = connection_.get_slot()] {
      return open_connection(**network, endpoint, slot);
    };
    Future<Result<PeerIdentity>> attempt = worker_.call(std::move(start));
    Result<PeerIdentity> peer = co_await attempt;
    CO_RETURN_IF_ERROR(peer);
    peer_ = *std::move(peer);
    descriptor_ = (*connection_.get_slot())->stream->get_descriptor();
    co_return Status();
  }

  const PeerIdentity& get_peer() const override { return peer_; }

  Future<Result<Buffer>> receive() override {
    return worker_.call<Result<Buffer>>(
        [slot = connection_.get_slot()] { return (*slot)->stream->receive(); });
  }

  void send(Buffer data) override {
    queued_bytes_ += data.get_size();
    worker_.get_loop().post([data = std::move(data), slot = connection_.get_slot()]() mutable {
      (*slot)->queued_bytes += data.get_size();
      (*slot)->stream->send(std::move(data));
    });
    if (!progress_updates_.is_pending()) {
      progress_updates_ = follow_progress();
    }
  }

  std::size_t get_unsent_bytes() const override { return queued_bytes_ - sent_bytes_; }

  Future<> wait_until_sent(std::size_t limit_bytes) override {
    while (get_unsent_bytes() > limit_bytes) {
      co_await progress_.wait();
    }
  }

  // Only servers ask, and receive() reports the end of the stream.
  bool is_peer_closed() const override { return false; }
  int get_descriptor() const override { return descriptor_; }

 private:
  Future<> follow_progress() {
    const std::function<Future<std::uint64_t>()> start = [slot = connection_.get_slot()] {
      return wait_for_progress(**slot);
    };
    while (sent_bytes_ < queued_bytes_) {
      Future<std::uint64_t> progress = worker_.call(start);
      sent_bytes_ = co_await progress;
      progress_.notify_all();
    }
  }

  WorkerThread& worker_;
  WorkerObject<std::optional<Connection>> connection_;
  PeerIdentity peer_;
  int descriptor_ = -1;  // It stays open until `connection_` is destroyed.
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  Condition progress_;
  Future<> progress_updates_;
};

class ThreadedNetwork final : public Network {
 public:
  explicit ThreadedNetwork(std::unique_ptr<WorkerThread> worker)
      : worker_(std::move(worker)), network_(*worker_) {}

  Future<Status> create_network(TlsOptions options) {
    return worker_->call<Status>(
        [options = std::move(options), loop = &worker_->get_loop(), slot = network_.get_slot()] {
          Result<std::unique_ptr<Network>> network = create_tls_network(*loop, options);
          if (!network.is_ok()) {
            return Future<Status>::make_ready(network.get_status());
          }
          *slot = *std::move(network);
          return Future<Status>::make_ready();
        });
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return make_error(ErrorCode::kUnsupported, "a threaded network cannot listen on address={}",
                      address);
  }

  Future<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) override {
    auto stream = std::make_unique<ThreadedStream>(*worker_);
    Future<Status> attempt = stream->connect(network_.get_slot(), std::move(endpoint));
    const Status status = co_await attempt;
    CO_RETURN_IF_ERROR(status);
    co_return std::move(stream);
  }

  Duration get_connect_timeout() const override { return kTlsConnectTimeout; }

 private:
  std::unique_ptr<WorkerThread> worker_;
  WorkerObject<std::unique_ptr<Network>> network_;
};

}  // namespace

Future<Result<std::unique_ptr<Network>>> create_threaded_network(UringEventLoop& loop,
                                                                 TlsOptions options) {
  Result<std::unique_ptr<WorkerThread>> worker = WorkerThread::start_thread(loop, "streaming");
  CO_RETURN_IF_ERROR(worker);
  auto network = std::make_unique<ThreadedNetwork>(std::move(*worker));
  Future<Status> created = network->create_network(std::move(options));
  const Status status = co_await created;
  CO_RETURN_IF_ERROR(status);
  co_return std::move(network);
}

}  // namespace twinblk
