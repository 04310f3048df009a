#pragma once

#include <memory>
#include <string>

#include "io/net/socket.h"

namespace twinblk {

// Tries each address of HOST:PORT, without waiting long for a silent one. A host name is resolved
// on another thread; if that is slow or fails, its previous addresses are used.
Future<Result<std::unique_ptr<Socket>>> connect_tcp_socket(std::shared_ptr<Reactor> reactor,
                                                           std::string address);

// Returns a listening socket. Blocks while a host name is resolved.
Result<FileDescriptor> listen_on_tcp_socket(const std::string& address);

// Returns HOST:PORT.
std::string format_tcp_address(const SocketAddress& address);

}  // namespace twinblk
