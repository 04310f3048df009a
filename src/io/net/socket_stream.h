#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/net/network.h"
#include "io/net/socket.h"
#include "io/tls/peer_revocations.h"
#include "io/tls/tls_session.h"

namespace twinblk {

// A Stream over a connected socket, with or without TLS. The kernel never holds a pointer to its
// memory, and its futures do not refer to it, so it can be destroyed at any time.
class SocketStream final : public Stream {
 public:
  // `description` names the peer in errors.
  SocketStream(std::unique_ptr<Socket> socket, std::string description);
  ~SocketStream() override;

  // Protects all further data. `ciphertext` is what receive() returned beyond the handshake. No
  // data may be unsent and no receive() outstanding.
  void start_tls(std::unique_ptr<TlsSession> tls, std::span<const std::byte> ciphertext);

  const PeerIdentity& get_peer() const override;
  Future<Result<Buffer>> receive() override;
  // After expect_bulk_input() it may wait for nearly all of `destination`, so the peer must be
  // sending that much.
  Future<Result<Buffer>> receive_into(const Buffer& destination) override;
  void expect_bulk_input() override { has_bulk_input_ = true; }
  void set_mixed_traffic(bool has_mixed_traffic) override {
    has_mixed_traffic_ = has_mixed_traffic;
  }
  void send(Buffer data) override;
  std::size_t get_unsent_bytes() const override;
  Future<> wait_until_sent(std::size_t limit_bytes) override;
  bool is_peer_closed() const override;
  bool is_peer_disconnected() const override;
  int get_descriptor() const override { return socket_->get_descriptor(); }

 private:
  struct SendWaiter {
    std::size_t limit_bytes;
    Promise<void> promise;
  };

  // Each direction is a task of its own, so that bulk data in one does not delay the other.
  struct ReceiveTask final : Reactor::Task {
    explicit ReceiveTask(SocketStream& owner) : stream(owner) {}
    bool run_slice() override;
    Reactor::Priority get_priority() const override {
      return stream.get_transfer_priority(stream.has_bulk_input_ ||
                                          stream.destination_.get_size() > kMaxSmallBytes);
    }

    SocketStream& stream;
  };

  struct SendTask final : Reactor::Task {
    explicit SendTask(SocketStream& owner) : stream(owner) {}
    bool run_slice() override;
    Reactor::Priority get_priority() const override {
      return stream.get_transfer_priority(stream.bulk_output_bytes_ > 0);
    }
    bool should_run_next() const override { return has_just_encrypted; }

    SocketStream& stream;
    bool has_just_encrypted = false;
  };

  Reactor::Priority get_transfer_priority(bool is_large) const;
  void handle_events(std::uint32_t epoll_events);
  void schedule_sending();

  bool is_input_needed() const;
  void receive_slice();
  void update_low_water_mark();
  void accept_plaintext(std::size_t size_bytes);
  void accept_ciphertext(std::span<const std::byte> ciphertext);
  void deliver_destination(std::size_t size_bytes);
  void deliver_input();
  Result<Buffer> take_input();

  bool can_send() const { return is_writable_ && get_unsent_bytes() > 0; }
  std::size_t get_send_slice_bytes() const;
  void send_slice();
  void send_plaintext();
  void send_ciphertext();
  void encrypt_slice();
  std::size_t send_vectors(std::span<iovec> vectors);
  void consume_queue(std::size_t size_bytes);
  void fail_sending();
  void notify_send_waiters();

  std::unique_ptr<Socket> socket_;
  std::unique_ptr<TlsSession> tls_;
  std::optional<RevocationWatch> revocation_watch_;  // Ends before the socket is closed.
  bool has_mixed_traffic_ = false;

  bool is_readable_ = true;
  bool has_hangup_event_ = false;
  bool has_bulk_input_ = false;
  // Of the outstanding receive_into(); may be empty.
  Buffer destination_;
  int low_water_mark_bytes_ = 1;  // The socket's SO_RCVLOWAT.
  Buffer input_;
  // Reported after input_.
  Status receive_status_;
  Promise<Result<Buffer>> receive_promise_;

  bool is_writable_ = true;
  bool has_send_failed_ = false;
  std::vector<Buffer> queue_;
  // The first unsent byte is at front_offset_ in queue_[front_index_].
  std::size_t front_index_ = 0;
  std::size_t front_offset_ = 0;
  std::size_t queued_bytes_ = 0;
  std::size_t bulk_output_bytes_ = 0;  // The prefix of queue_ that is sent as background work.
  std::vector<SendWaiter> send_waiters_;

  ReceiveTask receive_task_{*this};
  SendTask send_task_{*this};
  std::string description_;
};

}  // namespace twinblk
