#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "io/net/network.h"

namespace twinblk {

inline std::string copy_to_string(const Buffer& buffer) {
  return {reinterpret_cast<const char*>(buffer.get_bytes().data()), buffer.get_size()};
}

// A network with one stream, which delivers fixed input and then ends. The input's first byte is
// not delivered; it selects the chunk size. The network must outlive the stream and the listener.
class ScriptedNetwork final : public Network {
 public:
  explicit ScriptedNetwork(std::string_view input) : input_(input) {
    if (!input_.empty()) {
      const std::size_t selector = static_cast<unsigned char>(input_.front());
      chunk_bytes_ = 1 + selector * selector;
      input_.remove_prefix(1);
    }
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& /*address*/) override {
    return std::make_unique<ScriptedListener>(*this);
  }

  Future<Result<std::unique_ptr<Stream>>> connect(Endpoint /*endpoint*/) override {
    co_return co_await open_stream();
  }

  // Call it after starting the code under test, so that the stream finds its calls queued.
  void deliver_stream() { stream_.set_value(std::make_unique<ScriptedStream>(*this)); }
  bool is_stream_closed() const { return is_stream_closed_; }

 private:
  class ScriptedStream final : public Stream {
   public:
    explicit ScriptedStream(ScriptedNetwork& network) : network_(network) {}
    ~ScriptedStream() override { network_.is_stream_closed_ = true; }

    const PeerIdentity& get_peer() const override { return peer_; }
    Future<Result<Buffer>> receive() override {
      const std::string_view chunk = network_.input_.substr(0, network_.chunk_bytes_);
      network_.input_.remove_prefix(chunk.size());
      if (chunk.empty()) {
        co_return make_error(ErrorCode::kUnavailable, "end of input");
      }
      co_return Buffer::copy_from(std::as_bytes(std::span(chunk)));
    }
    void send(Buffer /*data*/) override {}
    std::size_t get_unsent_bytes() const override { return 0; }
    Future<> wait_until_sent(std::size_t /*limit_bytes*/) override {
      return Future<>::make_ready();
    }
    bool is_peer_closed() const override { return false; }

   private:
    ScriptedNetwork& network_;
    PeerIdentity peer_{.name = "peer", .role = "host"};
  };

  class ScriptedListener final : public Listener {
   public:
    explicit ScriptedListener(ScriptedNetwork& network) : network_(network) {}
    Future<std::unique_ptr<Stream>> accept() override { return network_.open_stream(); }

   private:
    ScriptedNetwork& network_;
  };

  Future<std::unique_ptr<Stream>> open_stream() { return stream_.get_future(); }

  std::string_view input_;
  std::size_t chunk_bytes_ = 1;
  Promise<std::unique_ptr<Stream>> stream_;
  bool is_stream_closed_ = false;
};

}  // namespace twinblk
