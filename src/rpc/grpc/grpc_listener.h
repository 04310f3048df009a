#pragma once

#include <grpcpp/grpcpp.h>

#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>

#include "base/status.h"
#include "io/file_descriptor.h"
#include "rpc/grpc/grpc_support.h"

namespace twinblk {

// Accepts the connections of a long-lived gRPC server, on a thread of its own. gRPC's listener
// stops for good once the process has run out of file descriptors, and lets clients use all of
// them.
class GrpcListener {
 public:
  GrpcListener() = default;
  GrpcListener(const GrpcListener&) = delete;
  GrpcListener& operator=(const GrpcListener&) = delete;
  ~GrpcListener();

  // Call it once. `builder` has the services. Destroy the listener before the result shuts down.
  Result<std::unique_ptr<grpc::Server>> start_server(const GrpcCredentials& credentials,
                                                     const std::string& address,
                                                     grpc::ServerBuilder& builder);

  // Fails, and closes the connection, if a handshake would no longer accept `chain_pem`; see
  // get_grpc_peer_chain(). A client whose files were renewed then connects again. `peer_address` is
  // that of the call's context. Any thread may call it.
  Status verify_peer(const std::string& chain_pem, const std::string& peer_address);

 private:
  bool is_chain_trusted(const std::string& chain_pem);
  void close_connections(std::string_view peer_port);
  void accept_connections(const std::stop_token& stop_token, const std::string& address);

  FileDescriptor socket_;
  TlsOptions tls_files_;
  std::mutex mutex_;  // Guards the next three.
  // Ever accepted. gRPC closes them, after which a number may denote any other file.
  std::set<int> descriptors_;
  std::set<std::string> trusted_chains_;  // Verified since trust_time_.
  TimePoint trust_time_;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor_;
  std::jthread thread_;
};

}  // namespace twinblk
