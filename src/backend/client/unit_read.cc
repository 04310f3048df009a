#include "backend/client/unit_read.h"

#include "backend/client/unit_requests.h"

namespace twinblk::stripe {
namespace {

// RpcClient's own lookup compares strings, a dozen times in a large cluster.
Result<rpc::ClientConnection*> find_connection(StripeClientContext& client, DriveId drive_id,
                                               DriveHistory& history, Channel channel) {
  const proto::Drive* drive = client.groups.find_drive(drive_id);
  if (drive == nullptr || drive->address() != history.endpoint.address ||
      drive->node_name() != history.endpoint.name) {
    history.read_connections = {};
    Result<Endpoint> endpoint = find_endpoint(client.groups, drive_id);
    RETURN_IF_ERROR(endpoint);
    history.endpoint = *std::move(endpoint);
  }
  std::shared_ptr<rpc::ClientConnection>& connection =
      history.read_connections[to_integer(channel)];
  if (connection == nullptr) {
    connection = client.rpc_client.get_connection(history.endpoint, channel);
  }
  return connection.get();
}

Status send_request(StripeClientContext& client, DriveHistory& history,
                    const proto::ReadUnitRequest& request, Channel channel, TimePoint now,
                    rpc::FrameCall& call) {
  const Result<rpc::ClientConnection*> connection =
      find_connection(client, DriveId{request.drive_id()}, history, channel);
  RETURN_IF_ERROR(connection);
  Result<rpc::EncodedFrame> frame = rpc::serialize_message(request, {});
  RETURN_IF_ERROR(frame);
  (*connection)
      ->start_call(call, *std::move(frame),
                   {rpc::get_method_id<proto::ReadUnitRequest>(),
                    get_required_access(request).object_id, now});
  return {};
}

}  // namespace

UnitRead::UnitRead(StripeClientContext& client, DriveHistory& history,
                   const proto::ReadUnitRequest& request, Channel channel, TimePoint now,
                   Receiver receiver)
    : history_(history),
      receiver_(std::move(receiver)),
      start_time_(now),
      call_(std::in_place),
      frame_(call_->get_future()) {
  ++history_.outstanding_read_count;
  if (Status status = send_request(client, history, request, channel, now, *call_);
      !status.is_ok()) {
    frame_ = Future<Result<rpc::Frame>>::make_ready(std::move(status));
  }
  wait_for(frame_);
}

UnitRead::~UnitRead() { history_.outstanding_read_count -= call_ ? 1 : 0; }

void UnitRead::start_timeout(EventLoop& loop) {
  if (!frame_.is_ready() && !timeout_.is_pending()) {
    timeout_ = fail_unless_peer_answers(loop);
  }
}

Future<> UnitRead::fail_unless_peer_answers(EventLoop& loop) {
  co_await loop.sleep_until(start_time_ + kQueuedCallTimeout);
  while (call_->probe_peer()) {
    co_await loop.sleep_for(kQueuedCallTimeout);
  }
  if (!frame_.is_ready()) {
    frame_ = Future<Result<rpc::Frame>>::make_ready(
        make_error(ErrorCode::kTimeout, "no connection within timeout_ms={}",
                   kQueuedCallTimeout / std::chrono::milliseconds(1)));
    wait_for(frame_);
  }
}

void UnitRead::resume() {
  timeout_ = {};
  call_.reset();
  --history_.outstanding_read_count;
  Result<rpc::Frame>& frame = frame_.get_value();
  Response response = Message<proto::ReadUnitResponse>();
  if (Status status = frame.is_ok() ? frame->take_message(response->body, response->payload)
                                    : frame.get_status();
      !status.is_ok()) {
    response = std::move(status);
  }
  receiver_(response);
}

}  // namespace twinblk::stripe
