#pragma once

#include <deque>
#include <list>
#include <memory>
#include <string>

#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"
#include "io/net/socket.h"
#include "io/tls/tls_credentials.h"
#include "io/tls/tls_worker_pool.h"

namespace twinblk {

// Accepts connections in the background and runs their TLS handshakes concurrently.
class SocketListener : public Listener {
 public:
  // Null `credentials` disable TLS. `description` names the socket in errors. If there is a
  // `socket_handler`, it receives the connections instead of accept().
  SocketListener(UringEventLoop& loop, std::unique_ptr<Socket> socket, std::string description,
                 std::shared_ptr<TlsCredentials> credentials = nullptr,
                 Duration handshake_timeout = {}, SocketHandler socket_handler = nullptr);

  Future<std::unique_ptr<Stream>> accept() override;

 private:
  Future<> accept_connections();
  void start_stream(FileDescriptor descriptor, const SocketAddress& peer_address);
  Future<> run_handshake(std::unique_ptr<Socket> socket, std::string peer_description);
  void deliver_stream(std::unique_ptr<Stream> stream);
  void log_rejection(const Status& status);

  UringEventLoop& loop_;
  std::unique_ptr<Socket> socket_;
  std::string description_;
  std::shared_ptr<TlsCredentials> credentials_;
  std::shared_ptr<TlsWorkerPool> workers_;
  std::size_t pending_step_count_ = 0;
  Duration handshake_timeout_;
  SocketHandler socket_handler_;
  TimePoint next_log_time_;
  std::deque<std::unique_ptr<Stream>> established_streams_;
  Promise<std::unique_ptr<Stream>> accept_promise_;
  // Oldest first.
  std::list<Future<>> handshakes_;
  Future<> accept_task_;
};

}  // namespace twinblk
