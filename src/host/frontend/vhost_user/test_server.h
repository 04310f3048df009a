#pragma once

#include <poll.h>

#include <filesystem>
#include <memory>

#include "host/frontend/memory_volume.h"
#include "host/frontend/vhost_user/client.h"
#include "host/frontend/vhost_user/vhost_user_server.h"
#include "io/loop/reactor.h"

namespace twinblk::vhost_user {

// A server on a MemoryVolume that runs on the caller's thread, and only while the caller waits.
class TestServer {
 public:
  static constexpr std::uint64_t kVolumeBytes = 8 * kGiB;

  TestServer(UringEventLoop& loop, std::filesystem::path socket_path)
      : loop_(loop), socket_path_(std::move(socket_path)) {
    restart_server();
  }

  // Leaves the frontend's memory as a killed process would.
  void restart_server() {
    server_.reset();
    server_ = *create_vhost_user_server(loop_, socket_path_, "disk", volume, group);
  }

  // The server uses no timer for messages and requests, so a count of iterations is a deadline.
  // Large copies get a share of real time, so an iteration includes all of their slices.
  void run_iterations(std::size_t count = 100) {
    for (std::size_t index = 0; index < count; ++index) {
      do {
        loop_.run_until_ready(loop_.yield());
      } while (loop_.get_reactor()->has_background_task());
    }
  }

  template <typename Predicate>
  bool run_until(Predicate is_finished, std::size_t max_iteration_count = 5000) {
    for (std::size_t index = 0; index < max_iteration_count; ++index) {
      if (is_finished()) {
        return true;
      }
      run_iterations(1);
    }
    return false;
  }

  static bool is_readable(int descriptor) {
    pollfd request{.fd = descriptor, .events = POLLIN};
    return poll(&request, 1, 0) == 1;
  }

  Client connect_client(ClientOptions options = {}) {
    options.wait_for_input = [this](int socket) {
      return run_until([socket] { return is_readable(socket); });
    };
    Client client = *Client::create(std::move(options));
    const Status status = client.connect_to_server(socket_path_);
    CHECK(status.is_ok(), "{}", status);
    return client;
  }

  const std::filesystem::path& get_socket_path() const { return socket_path_; }

  const Export& get_export() const { return *server_; }

  MemoryVolume volume{kVolumeBytes};
  const std::shared_ptr<ConnectionGroup> group = std::make_shared<ConnectionGroup>();

 private:
  UringEventLoop& loop_;
  std::filesystem::path socket_path_;
  std::unique_ptr<Export> server_;
};

}  // namespace twinblk::vhost_user
