#include "rpc/rpc_server.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "base/probe.h"
#include "base/synchronization.h"
#include "proto/control.pb.h"
#include "rpc/later_version.h"

namespace twinblk {
namespace {

// At one of these limits, the server stops reading from the connection.
constexpr std::size_t kMaxConnectionRequestCount = 4096;
constexpr std::uint64_t kMaxConnectionRequestBytes = 128 * kMiB;
constexpr std::size_t kMaxUnsentBytes = 16 * kMiB;
// Clients send a larger payload only on a channel for bulk data.
constexpr std::uint64_t kMaxRequestPathPayloadBytes = 256 * kKiB;

// Handlers outlive connections, so a client that reconnects could exceed the limits above without
// bound. Past this total, requests are refused.
constexpr std::uint64_t kMaxServerRequestBytes = kGiB;
// An estimate of the coroutine frames of one request.
constexpr std::uint64_t kRequestOverheadBytes = kKiB;
constexpr std::size_t kMaxConnectionCount = 65536;

// Clients close idle connections sooner. This releases those whose client vanished.
constexpr Duration kIdleTimeout = std::chrono::minutes(12);
constexpr Duration kStartTimeout = std::chrono::seconds(10);

}  // namespace

struct RpcServer::Connection {
  const std::optional<AccessTable>& access_table;
  const ClusterVersion& version;
  std::shared_ptr<std::uint64_t> server_request_bytes;
  PeerIdentity peer;
  Stream* stream = nullptr;  // Null after the connection has closed.
  std::size_t request_count = 0;
  std::uint64_t request_bytes = 0;
  std::uint64_t completed_count = 0;
  bool was_refused = false;
  Condition request_completed;
};

RpcServer::IncomingCall::IncomingCall(std::shared_ptr<Connection> connection, rpc::Frame frame)
    : connection_(std::move(connection)), frame_(std::move(frame)) {
  ++connection_->request_count;
  connection_->request_bytes += get_memory_bytes();
  *connection_->server_request_bytes += get_memory_bytes();
}

RpcServer::IncomingCall::~IncomingCall() {
  if (connection_ == nullptr) {
    return;
  }
  --connection_->request_count;
  ++connection_->completed_count;
  connection_->request_bytes -= get_memory_bytes();
  *connection_->server_request_bytes -= get_memory_bytes();
  connection_->request_completed.notify_all();
}

std::uint64_t RpcServer::IncomingCall::get_memory_bytes() const {
  return kRequestOverheadBytes + frame_.header.body_bytes + frame_.header.payload_bytes;
}

void RpcServer::IncomingCall::expect_bulk_input() const {
  if (connection_->stream != nullptr) {
    connection_->stream->expect_bulk_input();
  }
}

const PeerIdentity& RpcServer::IncomingCall::get_peer() const { return connection_->peer; }

Status RpcServer::IncomingCall::check_access(AccessRequest request) const {
  const std::optional<AccessTable>& table = connection_->access_table;
  return table ? table->check_access(connection_->peer, request) : Status();
}

void RpcServer::IncomingCall::send_response(const google::protobuf::MessageLite& body,
                                            BufferList payload) {
  if (connection_->stream == nullptr) {
    return;
  }
  Result<rpc::EncodedFrame> response = rpc::encode_frame(
      rpc::FrameKind::kResponse, frame_.header.call_id, frame_.header.method_id, body,
      std::move(payload), rpc::FrameVersion::describe_process(connection_->version));
  if (response.is_ok()) {
    rpc::send_frame(*connection_->stream, *std::move(response));
  } else {
    send_status(make_error(ErrorCode::kInternal, "cannot send {}: {}", body.GetTypeName(),
                           response.get_status()));
  }
}

void RpcServer::IncomingCall::send_status(const Status& status) {
  if (connection_->stream != nullptr) {
    rpc::send_frame(
        *connection_->stream,
        rpc::encode_status_frame(frame_.header.call_id, frame_.header.method_id, status,
                                 rpc::FrameVersion::describe_process(connection_->version)));
  }
}

RpcServer::RpcServer(EventLoop& loop) : loop_(loop) {}

RpcServer::~RpcServer() = default;

void RpcServer::start(std::unique_ptr<Listener> listener) {
  tasks_.add_task(accept_connections(std::move(listener)));
}

void RpcServer::set_starting(bool is_starting) {
  is_starting_ = is_starting;
  started_.notify_all();
}

// The handler does not suspend, so the capability applies to the connection's next request.
void RpcServer::require_capabilities(Network& network) {
  using Response = Result<Message<proto::EmptyResponse>>;
  AccessTable& table = access_table_.emplace(network);
  register_method<proto::SignedCapability, proto::EmptyResponse>(
      {"host"}, [&table](const PeerIdentity& peer, const auto& request) {
        const Status status = table.add_capability(peer, request.body);
        return Future<Response>::make_ready(
            status.is_ok() ? Response(Message<proto::EmptyResponse>()) : Response(status));
      });
}

void RpcServer::report_certificate_lifetime(Network& network) {
  register_method<proto::GetCertificateLifetimeRequest, proto::CertificateLifetime>(
      {"manager"}, [&network](const PeerIdentity& /*peer*/, const auto& /*request*/) {
        Message<proto::CertificateLifetime> response;
        if (const auto lifetime = network.get_certificate_lifetime()) {
          response.body.set_remaining_seconds(lifetime->count());
        }
        return Future<Result<Message<proto::CertificateLifetime>>>::make_ready(std::move(response));
      });
}

void RpcServer::add_method(Method method) {
  const std::uint32_t method_id = rpc::compute_method_id(method.name);
  CHECK(!methods_.contains(method_id) && method_id != rpc::get_method_id<proto::PingRequest>(),
        "method_id={:#x} of method={} is already registered", method_id, method.name);
  methods_.emplace(method_id, std::move(method));
}

Future<> RpcServer::accept_connections(std::unique_ptr<Listener> listener) {
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener->accept();
    if (connection_count_ < kMaxConnectionCount) {
      tasks_.add_task(serve_connection(std::move(stream)));
    } else {
      spdlog::warn("closing the RPC connection from peer={}: connection_count={} is the limit",
                   stream->get_peer().name, connection_count_);
    }
  }
}

Future<> RpcServer::serve_connection(std::unique_ptr<Stream> stream) {
  const auto connection =
      std::make_shared<Connection>(Connection{.access_table = access_table_,
                                              .version = version_,
                                              .server_request_bytes = request_bytes_,
                                              .peer = stream->get_peer(),
                                              .stream = stream.get()});
  ++connection_count_;
  const absl::Cleanup close_connection = [&] {
    connection->stream = nullptr;
    --connection_count_;
  };
  rpc::FrameReader reader(*stream, rpc::FrameKind::kRequest);
  Future<Status> receiver = receive_requests(connection, reader);
  const auto count_activity = [&] {
    return reader.get_received_bytes() + connection->completed_count;
  };
  bool is_idle = false;
  while (!receiver.is_ready() && !is_idle) {
    const std::uint64_t activity_count = count_activity();
    Future<> timer = loop_.sleep_for(kIdleTimeout);
    co_await wait_for_any(receiver, timer);
    is_idle = connection->request_count == 0 && count_activity() == activity_count;
  }
  if (receiver.is_ready() && rpc::is_protocol_error(receiver.get_value())) {
    spdlog::error("closing the RPC connection from peer={}: {}", connection->peer.name,
                  receiver.get_value());
  }
}

Future<Status> RpcServer::receive_requests(std::shared_ptr<Connection> connection,
                                           rpc::FrameReader& reader) {
  while (true) {
    while (connection->request_count >= kMaxConnectionRequestCount ||
           connection->request_bytes >= kMaxConnectionRequestBytes) {
      co_await connection->request_completed.wait();
    }
    if (connection->stream->get_unsent_bytes() > kMaxUnsentBytes) {
      co_await connection->stream->wait_until_sent(kMaxUnsentBytes);
    }
    const Result<bool> has_frame = reader.parse_frame();
    CO_RETURN_IF_ERROR(has_frame);
    if (*has_frame) {
      rpc::Frame frame = reader.take_frame();
      if (rpc::get_program_release(frame.header) < version_.get_release()) {
        refuse_earlier_program(*connection, frame.header);
        continue;
      }
      // A process can be identified before it is able to serve.
      const auto can_wait = [&frame] {
        return frame.header.method_id != rpc::get_method_id<proto::GetIncarnationRequest>();
      };
      if (const Release release = rpc::get_cluster_release(frame.header);
          !version_.allows(release)) {
        const Status status = co_await rpc::admit_later_version(loop_, release, can_wait());
        CO_RETURN_IF_ERROR(status);
      }
      if (is_starting_ && can_wait()) {
        co_await wait_at_most(loop_, kStartTimeout, started_.wait());
        if (is_starting_) {
          co_return make_error(ErrorCode::kUnavailable, "the server has not started");
        }
      }
      if (frame.header.payload_bytes > kMaxRequestPathPayloadBytes) {
        connection->stream->expect_bulk_input();
      }
      dispatch_call(IncomingCall(connection, std::move(frame)));
      continue;
    }
    Result<Buffer> input = co_await reader.receive_input();
    CO_RETURN_IF_ERROR(input);
    reader.add_input(*std::move(input));
  }
}

// The response has the request's version, so that the peer can print its message. Callers of every
// release draw no conclusion from kUnavailable.
void RpcServer::refuse_earlier_program(Connection& connection, const rpc::FrameHeader& request) {
  COUNT_PROBE("rpc.earlier_program_refused");
  const Status error = make_error(
      ErrorCode::kUnavailable,
      "{0} runs twinblk {1}, but the upgrade of the cluster to {2} is finalized; run {2} on it",
      connection.peer.name, get_release_name(rpc::get_program_release(request)),
      get_release_name(version_.get_release()));
  if (!std::exchange(connection.was_refused, true)) {
    spdlog::warn("refusing all requests: {}", error);
  }
  ++connection.completed_count;
  rpc::send_frame(*connection.stream,
                  rpc::encode_status_frame(request.call_id, request.method_id, error,
                                           {.cluster_release = rpc::get_cluster_release(request)}));
}

void RpcServer::dispatch_call(IncomingCall call) {
  const std::uint32_t method_id = call.get_frame().header.method_id;
  if (method_id == rpc::get_method_id<proto::PingRequest>()) {
    call.send_status({});
    return;
  }
  const auto entry = methods_.find(method_id);
  if (entry == methods_.end()) {
    call.send_status(make_error(ErrorCode::kUnsupported, "unknown RPC method_id={:#x}", method_id));
    return;
  }
  const Method& method = entry->second;
  const PeerIdentity& peer = call.get_peer();
  if (std::ranges::find(method.allowed_roles, peer.role) == method.allowed_roles.end()) {
    call.send_status(make_error(ErrorCode::kPermissionDenied,
                                "peer={} with role={} may not call method={}", peer.name, peer.role,
                                method.name));
  } else if (*request_bytes_ > kMaxServerRequestBytes) {
    COUNT_PROBE("rpc.server_overloaded");
    call.send_status(make_error(ErrorCode::kUnavailable,
                                "RPC server is overloaded: request_bytes={} exceeds the limit {}",
                                *request_bytes_, kMaxServerRequestBytes));
  } else {
    method.start_handler(std::move(call));
  }
}

}  // namespace twinblk
