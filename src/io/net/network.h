#pragma once

#include <chrono>
#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/future.h"
#include "base/status.h"
#include "base/types.h"

namespace twinblk {

// A node to connect to. Its certificate must have `name`; `address` is HOST:PORT.
struct Endpoint {
  std::string name;
  std::string address;

  auto operator<=>(const Endpoint&) const = default;
};

// The authenticated identity of the other side of a stream; empty on a Unix socket.
struct PeerIdentity {
  std::string name;
  std::string role;  // "host", "storage", "manager", "etcd" or "admin".
};

// An ordered byte stream, used by one thread. Destruction closes it and may drop unsent data.
class Stream {
 public:
  virtual ~Stream() = default;

  virtual const PeerIdentity& get_peer() const = 0;

  // Returns at least one byte, or kUnavailable at the end of the stream. At most one call may be
  // outstanding. The result may share a large allocation, so copy what is retained for long.
  virtual Future<Result<Buffer>> receive() = 0;

  // Like receive(), but a stream may save a copy: it then stores the bytes at the start of
  // `destination` and returns a slice of that.
  virtual Future<Result<Buffer>> receive_into(const Buffer& /*destination*/) { return receive(); }

  // From now on, all input is read as background work.
  virtual void expect_bulk_input() {}

  // While it is set, large transfers in both directions precede background work, because small
  // messages are likely to wait behind them.
  virtual void set_mixed_traffic(bool /*has_mixed_traffic*/) {}

  // Queues data. Everything queued before the event loop next polls is sent together. Data for a
  // broken stream is dropped; receive() reports the failure.
  virtual void send(Buffer data) = 0;

  virtual std::size_t get_unsent_bytes() const = 0;

  // Completes when at most `limit_bytes` are unsent or the stream is broken. Any number of calls
  // may be outstanding.
  virtual Future<> wait_until_sent(std::size_t limit_bytes) = 0;

  // True if the peer has closed its side, even while received data is still unread.
  virtual bool is_peer_closed() const = 0;
  // The same, but false if the peer is known to be still receiving.
  virtual bool is_peer_disconnected() const { return is_peer_closed(); }
  // The socket whose POLLRDHUP is is_peer_closed(), or -1.
  virtual int get_descriptor() const { return -1; }
};

// Destruction stops listening.
class Listener {
 public:
  virtual ~Listener() = default;

  // Returns the next authenticated stream. At most one call may be outstanding.
  virtual Future<std::unique_ptr<Stream>> accept() = 0;
};

// Mutually authenticated TCP connections between nodes.
// A new attempt restarts the kernel's exponential SYN back-off.
inline constexpr Duration kTransportConnectTimeout = std::chrono::seconds(2);

class Network {
 public:
  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address) = 0;
  // May wait forever or return kTimeout; destroy the Future to abandon the attempt.
  virtual Future<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) = 0;
  // After this time, a new attempt is more likely to succeed than a pending connect().
  virtual Duration get_connect_timeout() const { return kTransportConnectTimeout; }

  // Signs with this node's key, so that every node can verify it without asking another.
  virtual Result<std::string> sign_message(std::string_view /*message*/) {
    return Status(ErrorCode::kUnsupported, "this network has no key");
  }
  // Returns the signer. A signature stays valid when the signer's certificate expires.
  virtual Result<PeerIdentity> verify_signature(std::string_view /*message*/,
                                                std::string_view /*signature*/) {
    return Status(ErrorCode::kUnsupported, "this network has no certificate authority");
  }
  // The time until this node's certificate or its issuer's expires, if it has one.
  virtual std::optional<std::chrono::seconds> get_certificate_lifetime() { return std::nullopt; }
  // Increases when changed certificates are loaded. Zero if they cannot change.
  virtual std::uint64_t get_credentials_version() { return 0; }
};

}  // namespace twinblk
