#include "backend/client/unit_read.h"

#include "backend/client/unit_requests.h"

namespace twinblk::stripe {
namespace {

Status send_request(StripeClientContext& client, const proto::ReadUnitRequest& request,
                    Channel channel, TimePoint now, rpc::FrameCall& call) {
  const Result<Endpoint> endpoint = find_endpoint(client.groups, DriveId{request.drive_id()});
  RETURN_IF_ERROR(endpoint);
  Result<rpc::EncodedFrame> frame = rpc::serialize_message(request, {});
  RETURN_IF_ERROR(frame);
  client.rpc_client.get_connection(*endpoint, channel)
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
  if (Status status = send_request(client, request, channel, now, *call_); !status.is_ok()) {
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
