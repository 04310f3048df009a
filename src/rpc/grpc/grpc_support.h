#pragma once

// Mutual TLS and error conversion for gRPC, which carries the operator API and etcd's API.

#include <grpcpp/grpcpp.h>

#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/types.h"
#include "io/net/network.h"
#include "io/tls/tls_network.h"

namespace twinblk {

struct GrpcCredentials {
  std::shared_ptr<grpc::ChannelCredentials> client;
  std::shared_ptr<grpc::ServerCredentials> server;  // Requires a client certificate.
  TlsOptions files;                                 // In-memory copies of the latest valid files.
};

// New connections follow valid changes of the files after about a second.
// Also redirects gRPC's log to spdlog's debug level, since its failures are returned as errors.
Result<GrpcCredentials> load_grpc_credentials(const TlsOptions& tls);

// Returns a channel with its own connection, to a server whose certificate has endpoint.name.
std::shared_ptr<grpc::Channel> create_grpc_channel(
    const GrpcCredentials& credentials, const Endpoint& endpoint,
    grpc::ChannelArguments arguments = {},
    std::chrono::milliseconds connect_timeout = std::chrono::seconds(2));

// `builder` has the services. Fails if another process listens on `address`.
Result<std::unique_ptr<grpc::Server>> start_grpc_server(const GrpcCredentials& credentials,
                                                        const std::string& address,
                                                        grpc::ServerBuilder& builder);

// The name and role in the client's certificate; empty if it has none.
PeerIdentity get_grpc_peer(const grpc::ServerContextBase& context);

// The client's certificate and the intermediate authorities that it has sent, in PEM.
std::string get_grpc_peer_chain(const grpc::ServerContextBase& context);

// Includes the authorities. Call it after the call has ended. Empty if it did not reach the server.
std::optional<std::chrono::seconds> get_server_certificate_lifetime(
    const GrpcCredentials& credentials, const grpc::ClientContext& context);
std::string get_server_serial_number(const grpc::ClientContext& context);

void set_grpc_timeout(grpc::ClientContext& context, Duration timeout);

// A failure becomes kTimeout, kUnsupported or kUnavailable, and names the endpoint.
Status convert_transport_status(const grpc::Status& status, const Endpoint& endpoint);

}  // namespace twinblk
