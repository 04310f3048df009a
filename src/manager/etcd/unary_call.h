#pragma once

#include <memory>

#include "manager/etcd/completion_dispatcher.h"
#include "manager/etcd/etcd_requests.h"
#include "proto/etcd.grpc.pb.h"
#include "rpc/grpc/grpc_support.h"

namespace twinblk {

struct CallCanceller {
  void operator()(grpc::ClientContext* context) const { context->TryCancel(); }
};
// Cancels a call when its owner is destroyed.
using CallGuard = std::unique_ptr<grpc::ClientContext, CallCanceller>;

// True for the error of a read or a compaction at a revision that etcd has compacted.
inline bool is_compacted(const Status& status) {
  return !status.is_ok() && status.get_message().ends_with("required revision has been compacted");
}

template <typename Response>
struct UnaryCall {
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> reader;
  Response response;
  grpc::Status status;
};

template <typename Stub, typename Request, typename Response>
using UnaryMethod = std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> (Stub::*)(
    grpc::ClientContext*, const Request&, grpc::CompletionQueue*);

// Calls an etcd member, which must have a leader. `member` outlives the result.
template <typename Stub, typename Request, typename Response>
Future<Result<Response>> call_unary_method(CompletionDispatcher& dispatcher, const Endpoint& member,
                                           std::shared_ptr<grpc::Channel> channel,
                                           UnaryMethod<Stub, Request, Response> method,
                                           const Request& request, Duration timeout) {
  const auto call = std::make_shared<UnaryCall<Response>>();
  require_leader(call->context);
  set_grpc_timeout(call->context, timeout);
  Stub stub(channel);
  call->reader = (stub.*method)(&call->context, request, dispatcher.get_queue());
  Future<bool> completion;
  call->reader->Finish(&call->response, &call->status, dispatcher.create_tag(call, completion));
  const CallGuard guard(&call->context);
  co_await completion;
  CO_RETURN_IF_ERROR(convert_transport_status(call->status, member));
  co_return std::move(call->response);
}

}  // namespace twinblk
