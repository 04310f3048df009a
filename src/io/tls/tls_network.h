#pragma once

#include <chrono>
#include <filesystem>
#include <memory>

#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"

namespace twinblk {

// A server that thousands of peers connect to at once answers the last after many seconds. A client
// that gave up earlier would only queue another handshake (journal/decisions/fleet-runs.md).
inline constexpr Duration kTlsConnectTimeout = std::chrono::seconds(20);

struct TlsOptions {
  // PEM files.
  std::filesystem::path ca_certificate_path;
  std::filesystem::path certificate_path;
  std::filesystem::path private_key_path;
  // A listener closes a connection whose handshake takes longer.
  Duration handshake_timeout = std::chrono::seconds(10);
};

// Returns a Network of mutual TLS 1.3 connections for use on the thread of `loop`. Listeners and
// streams may outlive it. Addresses are HOST:PORT, or [HOST]:PORT for an IPv6 literal. connect()
// returns kPermissionDenied if the peer's certificate is invalid or has another name. New
// connections follow changes of the files.
Result<std::unique_ptr<Network>> create_tls_network(UringEventLoop& loop,
                                                    const TlsOptions& options);

// Returns the name and role in a PEM certificate.
Result<PeerIdentity> read_certificate_identity(const std::filesystem::path& certificate_path);

}  // namespace twinblk
