#pragma once

#include <functional>
#include <optional>

#include "backend/client/client_context.h"
#include "rpc/client_connection.h"

namespace twinblk::stripe {

// One call that reads pages of a unit. It needs no coroutine, and until start_timeout() no timer.
// Destruction abandons it.
class UnitRead final : private Continuation, public Pooled {
 public:
  using Response = Result<Message<proto::ReadUnitResponse>>;
  // The event loop calls it once. It does not destroy the UnitRead.
  using Receiver = std::function<void(const Response& response)>;

  // Sends `request`, which it does not retain. `client` and `history` outlive it.
  UnitRead(StripeClientContext& client, DriveHistory& history,
           const proto::ReadUnitRequest& request, Channel channel, TimePoint now,
           Receiver receiver);
  ~UnitRead();

  // See rpc::Call. Call it before the event loop runs again.
  void set_payload_destination(Buffer destination) {
    call_->set_payload_destination(std::move(destination));
  }
  // From now on the call fails if its server is silent, as with make_queued_call_options() (I28).
  void start_timeout(EventLoop& loop);

 private:
  void resume() override;
  Future<> fail_unless_peer_answers(EventLoop& loop);

  DriveHistory& history_;
  Receiver receiver_;
  TimePoint start_time_;
  std::optional<rpc::FrameCall> call_;  // Empty once `receiver_` has been called.
  Future<Result<rpc::Frame>> frame_;
  Future<> timeout_;
};

}  // namespace twinblk::stripe
