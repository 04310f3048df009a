#include "host/snapshot/snapshot_cut_service.h"

#include "base/probe.h"
#include "host/volume/volume_controller.h"
#include "proto/snapshot_records.pb.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

Result<proto::CutSnapshotResponse> cut_log(LeaseSession& session,
                                           const proto::CutSnapshotRequest& request) {
  // The index then ends at the last acknowledged write, and no other host can have added one (I6).
  if (!session.is_serving()) {
    return make_error(ErrorCode::kConflict, "volume_id={} is not being served",
                      request.volume_id());
  }
  const Sequence sequence = session.get_contents().get_index().get_committed_sequence();
  if (!session.get_pending_snapshots().add_cut(request.snapshot_id(), sequence)) {
    return make_error(ErrorCode::kConflict, "snapshot_id={:016x} is zero or was used before",
                      request.snapshot_id());
  }
  COUNT_PROBE("host.snapshot_cut");
  if (request.should_pause()) {
    RETURN_IF_ERROR(session.get_write_pause().begin_pause(request.snapshot_id()));
  }
  proto::CutSnapshotResponse response;
  response.set_sequence(to_integer(sequence));
  return response;
}

Result<proto::EmptyResponse> resume_writes(LeaseSession& session,
                                           const proto::ResumeWritesRequest& request) {
  RETURN_IF_ERROR(session.get_write_pause().end_pause(request.snapshot_id()));
  return proto::EmptyResponse();
}

template <typename Request, typename Response>
using SessionMethod = Result<Response> (*)(LeaseSession&, const Request&);

template <typename Request, typename Response>
Future<Result<Message<Response>>> call_session(VolumeController* controller,
                                               SessionMethod<Request, Response> method,
                                               Request request) {
  LeaseSession* session = controller != nullptr ? controller->get_session() : nullptr;
  if (session == nullptr || session->get_lease_epoch() != Epoch{request.lease_epoch()} ||
      session->is_over()) {
    co_return make_error(ErrorCode::kFenced, "it does not hold lease_epoch={} of volume_id={}",
                         request.lease_epoch(), request.volume_id());
  }
  Result<Response> response = method(*session, request);
  CO_RETURN_IF_ERROR(response);
  co_return Message<Response>{.body = *std::move(response)};
}

}  // namespace

void register_snapshot_cut_methods(
    RpcServer& server, const std::function<VolumeController*(VolumeId)>& find_controller) {
  const auto add_method = [&]<typename Request, typename Response>(
                              SessionMethod<Request, Response> method) {
    server.register_method<Request, Response>(
        {"manager"},
        [find_controller, method](const PeerIdentity& /*peer*/, const Message<Request>& request) {
          return call_session(find_controller(VolumeId{request.body.volume_id()}), method,
                              request.body);
        });
  };
  add_method(cut_log);
  add_method(resume_writes);
}

}  // namespace twinblk
