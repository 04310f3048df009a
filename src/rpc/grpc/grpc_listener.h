#pragma once

#include <grpcpp/grpcpp.h>

#include <memory>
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

 private:
  void accept_connections(const std::stop_token& stop_token, const std::string& address);

  FileDescriptor socket_;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor_;
  std::jthread thread_;
};

}  // namespace twinblk
