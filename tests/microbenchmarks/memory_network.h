#pragma once

#include <deque>
#include <memory>

#include "io/net/network.h"

namespace twinblk {

// One end of a connection that passes buffers by reference.
class MemoryStream final : public Stream {
 public:
  const PeerIdentity& get_peer() const override { return identity_; }
  Future<Result<Buffer>> receive() override {
    if (unread_.empty()) {
      return receiver_.get_future();
    }
    auto result = Future<Result<Buffer>>::make_ready(std::move(unread_.front()));
    unread_.pop_front();
    return result;
  }
  void send(Buffer data) override {
    if (peer->receiver_.has_future()) {
      peer->receiver_.set_value(std::move(data));
    } else {
      peer->unread_.push_back(std::move(data));
    }
  }
  std::size_t get_unsent_bytes() const override { return 0; }
  Future<> wait_until_sent(std::size_t /*limit_bytes*/) override { return Future<>::make_ready(); }
  bool is_peer_closed() const override { return false; }

  MemoryStream* peer = nullptr;

 private:
  PeerIdentity identity_{.name = "peer", .role = "host"};
  std::deque<Buffer> unread_;
  Promise<Result<Buffer>> receiver_;
};

class MemoryNetwork final : public Network {
 public:
  Result<std::unique_ptr<Listener>> listen(const std::string& /*address*/) override {
    return std::make_unique<MemoryListener>(acceptor_);
  }
  Future<Result<std::unique_ptr<Stream>>> connect(Endpoint /*endpoint*/) override {
    auto client = std::make_unique<MemoryStream>();
    auto server = std::make_unique<MemoryStream>();
    client->peer = server.get();
    server->peer = client.get();
    acceptor_.set_value(std::move(server));
    co_return std::move(client);
  }

 private:
  using Acceptor = Promise<std::unique_ptr<Stream>>;
  struct MemoryListener final : Listener {
    explicit MemoryListener(Acceptor& network_acceptor) : acceptor(network_acceptor) {}
    Future<std::unique_ptr<Stream>> accept() override { return acceptor.get_future(); }
    Acceptor& acceptor;
  };

  Acceptor acceptor_;
};

}  // namespace twinblk
