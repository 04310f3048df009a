#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "host/frontend/block_volume.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// The socket paths of all hosts. Like QEMU, a client finds an export by its path alone.
class SimulatedSockets {
 public:
  // Runs on the host's event loop. It is cancelled when the socket closes.
  using Client = std::function<Future<>(EventLoop& loop, BlockVolume& volume)>;

  // Listens on `path` until the result, which owns `guest`, is destroyed. Fails if it is in use.
  Result<std::unique_ptr<Export>> listen_on_path(const std::string& path, EventLoop& loop,
                                                 BlockVolume& volume,
                                                 std::unique_ptr<Export> guest);
  // Returns false if nothing listens on `path`.
  bool start_client(const std::string& path, const Client& client);

 private:
  class Socket;

  std::map<std::string, Socket*> sockets_;
};

}  // namespace twinblk
