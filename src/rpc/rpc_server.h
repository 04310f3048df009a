#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/future.h"
#include "base/status.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"
#include "rpc/access_control.h"
#include "rpc/frame.h"
#include "rpc/message.h"

namespace twinblk {

// Serves RPC methods on one thread. It answers proto::PingRequest for any role, and refuses
// every request of a program that is earlier than the cluster version.
//
// The handlers of one connection start in arrival order and run concurrently. A handler continues
// when its connection closes, and its PeerIdentity stays valid. Destroying the server cancels all
// handlers, so declare it after the objects that they use.
class RpcServer {
  struct Connection;

 public:
  // A request in progress. It counts towards the limits until it is destroyed, and may outlive
  // the server.
  class IncomingCall {
   public:
    IncomingCall(std::shared_ptr<Connection> connection, rpc::Frame frame);
    IncomingCall(IncomingCall&&) = default;
    ~IncomingCall();

    const PeerIdentity& get_peer() const;
    // Only before the handler first returns or suspends.
    Status check_access(AccessRequest request) const;
    // Applies Stream::expect_bulk_input() to the connection.
    void expect_bulk_input() const;
    rpc::Frame& get_frame() { return frame_; }
    void send_response(const google::protobuf::MessageLite& body, BufferList payload);
    // A successful status is sent as an empty message.
    void send_status(const Status& status);

   private:
    std::uint64_t get_memory_bytes() const;

    std::shared_ptr<Connection> connection_;
    rpc::Frame frame_;
  };

  template <typename Request, typename Response>
  using Handler =
      std::function<Future<Result<Message<Response>>>(const PeerIdentity&, Message<Request>)>;

  explicit RpcServer(EventLoop& loop);
  RpcServer(const RpcServer&) = delete;
  RpcServer& operator=(const RpcServer&) = delete;
  ~RpcServer();

  // Accepts connections until the server is destroyed.
  void start(std::unique_ptr<Listener> listener);

  // While set, a connection waits at its first request that is not a GetIncarnationRequest, and
  // closes if that takes long. So a starting process can be identified, but otherwise looks silent.
  void set_starting(bool is_starting);

  // Requires a capability for each request of a host that names a volume (I23).
  void require_capabilities(Network& network);
  // Only after require_capabilities().
  AccessTable& get_access_table() { return *access_table_; }
  // Answers a manager's GetCertificateLifetimeRequest.
  void report_certificate_lifetime(Network& network);

  // A peer whose role is not in `allowed_roles` gets kPermissionDenied. A request type may be
  // registered once; one that is not registered gets kUnsupported.
  template <typename Request, typename Response>
  void register_method(std::vector<std::string> allowed_roles, Handler<Request, Response> handler) {
    add_method({.name = Request::default_instance().GetTypeName(),
                .allowed_roles = std::move(allowed_roles),
                .start_handler = [this, handler = std::move(handler)](IncomingCall call) {
                  tasks_.add_task(run_handler<Request, Response>(handler, std::move(call)));
                }});
  }

  struct Method {
    std::string name;
    std::vector<std::string> allowed_roles;
    std::function<void(IncomingCall)> start_handler;
  };
  // The same for a handler that decodes the frame and checks the access itself.
  void add_method(Method method);

 private:
  template <typename Request, typename Response>
  static Future<> run_handler(const Handler<Request, Response>& handler, IncomingCall call) {
    Message<Request> request;
    Status status = call.get_frame().take_message(request.body, request.payload);
    if (status.is_ok()) {
      status = call.check_access(get_required_access(request.body));
    }
    if (!status.is_ok()) {
      call.send_status(status);
      co_return;
    }
    Future<Result<Message<Response>>> result = handler(call.get_peer(), std::move(request));
    co_await wait_for_any(result);
    if (Result<Message<Response>>& response = result.get_value(); response.is_ok()) {
      call.send_response(response->body, std::move(response->payload));
    } else {
      call.send_status(response.get_status());
    }
  }

  Future<> accept_connections(std::unique_ptr<Listener> listener);
  Future<> serve_connection(std::unique_ptr<Stream> stream);
  Future<Status> receive_requests(std::shared_ptr<Connection> connection, rpc::FrameReader& reader);
  void refuse_earlier_program(Connection& connection, const rpc::FrameHeader& request);
  void dispatch_call(IncomingCall call);

  EventLoop& loop_;
  ClusterVersion& version_ = loop_.get_cluster_version();
  absl::node_hash_map<std::uint32_t, Method> methods_;
  std::optional<AccessTable> access_table_;
  bool is_starting_ = false;
  Condition started_;
  std::size_t connection_count_ = 0;
  // The memory of all requests in progress, including those of closed connections.
  std::shared_ptr<std::uint64_t> request_bytes_ = std::make_shared<std::uint64_t>();
  TaskSet tasks_;
};

}  // namespace twinblk
