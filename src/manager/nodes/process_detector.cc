#include "manager/nodes/process_detector.h"

#include <chrono>
#include <vector>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// A manager that has just resumed first reads the queued requests of processes that have ended.
constexpr Duration kQueuedRequestDelay = 200ms;
// A host sends a request every second.
constexpr Duration kRequestTimeout = 1300ms;
constexpr Duration kManagerTimeout = 2s;

}  // namespace

void ProcessDetector::register_method(RpcServer& server) {
  server.register_method<proto::DetectProcessRequest, proto::EmptyResponse>(
      {"manager"}, [this](const PeerIdentity& /*peer*/, auto request) {
        return handle_request(std::move(request.body));
      });
}

Future<Result<Message<proto::EmptyResponse>>> ProcessDetector::handle_request(
    proto::DetectProcessRequest request) {
  const Result<proto::EmptyResponse> response = co_await detect_locally(std::move(request));
  CO_RETURN_IF_ERROR(response);
  co_return Message<proto::EmptyResponse>();
}

void ProcessDetector::record_request(const std::string& node_name, std::uint64_t incarnation) {
  if (const auto entry = awaited_requests_.find({node_name, incarnation});
      entry != awaited_requests_.end()) {
    if (const std::shared_ptr<Condition> received = entry->second.lock()) {
      received->notify_all();
    }
  }
}

Future<Result<proto::EmptyResponse>> ProcessDetector::detect_locally(
    proto::DetectProcessRequest request) {
  const Endpoint endpoint{request.node_name(), request.address()};
  Future<Result<proto::GetIncarnationResponse>> probe =
      context_.call_shard<proto::GetIncarnationResponse>(endpoint, proto::GetIncarnationRequest(),
                                                         kQueuedRequestDelay + kRequestTimeout);
  co_await context_.loop.sleep_for(kQueuedRequestDelay);
  std::erase_if(awaited_requests_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Condition>& entry = awaited_requests_[{endpoint.name, request.incarnation()}];
  const std::shared_ptr<Condition> condition =
      entry.expired() ? std::make_shared<Condition>() : entry.lock();
  entry = condition;
  Future<> received = condition->wait();
  Future<> timer = context_.loop.sleep_for(kRequestTimeout);
  co_await wait_for_any(received, timer);
  if (received.is_ready() || (probe.is_ready() && probe.get_value().is_ok() &&
                              probe.get_value()->incarnation() == request.incarnation())) {
    co_return proto::EmptyResponse();
  }
  co_return make_error(ErrorCode::kNotFound, "node={} is silent", endpoint.name);
}

Future<bool> ProcessDetector::detect_process(proto::DetectProcessRequest request) {
  std::vector<Future<Result<proto::EmptyResponse>>> detections;
  detections.push_back(detect_locally(request));
  for (const auto& [name, node] : context_.cache.get_nodes()) {
    if (node.role() == proto::NODE_ROLE_MANAGER && name != context_.node_name &&
        !node.is_removed() && !node.shards().empty()) {
      detections.push_back(context_.call_shard<proto::EmptyResponse>(
          {name, node.shards(0).address()}, request, kManagerTimeout));
    }
  }
  for (Future<Result<proto::EmptyResponse>>& detection : detections) {
    const Result<proto::EmptyResponse> response = co_await detection;
    if (response.is_ok()) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace twinblk
