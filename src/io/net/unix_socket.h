#pragma once

// Unencrypted streams. Their PeerIdentity is empty.

#include <filesystem>
#include <memory>
#include <string>

#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"
#include "io/net/socket.h"

namespace twinblk {

Result<SocketAddress> make_unix_address(const std::string& path);

// Removes a socket file that has no listener. Returns kAlreadyExists if it has one or `path` is not
// a socket.
Status remove_stale_socket(const std::string& path);

// Creates a socket file with mode 0600, which the Listener removes on destruction. Replaces a
// socket file that has no listener; returns kAlreadyExists if it has one or `path` is not a socket.
// If there is a `socket_handler`, it receives the connections instead of Listener::accept().
Result<std::unique_ptr<Listener>> listen_on_unix_socket(UringEventLoop& loop,
                                                        const std::filesystem::path& path,
                                                        SocketHandler socket_handler = nullptr);

Future<Result<std::unique_ptr<Stream>>> connect_to_unix_socket(UringEventLoop& loop,
                                                               std::filesystem::path path);

// For load generators; nodes use create_tls_network(). `address` is HOST:PORT.
Future<Result<std::unique_ptr<Stream>>> connect_to_plain_tcp(UringEventLoop& loop,
                                                             std::string address);

}  // namespace twinblk
