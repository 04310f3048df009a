#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "manager/context.h"
#include "proto/survey.pb.h"
#include "rpc/rpc_server.h"

namespace twinblk {

// Looks for evidence that a process runs although a new connection to it fails, as it does when a
// name server or one manager's link is down (I25).
class ProcessDetector {
 public:
  explicit ProcessDetector(ManagerContext& context) : context_(context) {}

  // `server` must be destroyed before this object.
  void register_method(RpcServer& server);
  void record_request(const std::string& node_name, std::uint64_t incarnation);
  // True if the process answers any manager, or sends one a request. Takes at most 2 s.
  Future<bool> detect_process(proto::DetectProcessRequest request);

 private:
  Future<Result<proto::EmptyResponse>> detect_locally(proto::DetectProcessRequest request);
  Future<Result<Message<proto::EmptyResponse>>> handle_request(proto::DetectProcessRequest request);

  ManagerContext& context_;
  // By node name and incarnation.
  std::map<std::pair<std::string, std::uint64_t>, std::weak_ptr<Condition>> awaited_requests_;
};

}  // namespace twinblk
