#include "host/mirror/copy_appender.h"

#include <utility>

namespace twinblk {
namespace {

constexpr Duration kStageTimeout = std::chrono::seconds(2);

}  // namespace

CopyAppender::CopyAppender(const CopyClient& client, proto::Copy copy, Epoch epoch)
    : client_(client),
      copy_(std::move(copy)),
      epoch_(epoch),
      is_local_(copy_.host() == client.get_local_host()) {}

Result<rpc::ClientConnection*> CopyAppender::get_connection(Channel channel) {
  if (connection_ == nullptr || channel != connection_channel_) {
    auto connection = client_.get_connection(copy_.host(), channel);
    RETURN_IF_ERROR(connection);
    connection_ = *std::move(connection);
    connection_channel_ = channel;
  }
  return connection_.get();
}

void CopyAppender::start_append(Attempt& attempt, Sequence sequence, const RecordHeader& header,
                                const BlockData& data, Route route, TimePoint now) {
  static const std::uint32_t method_id = rpc::compute_method_id(kAppendMethodName);
  const RecordKey key{client_.get_volume_id(), epoch_, sequence};
  if (is_local_) {
    attempt.result =
        client_.get_local_service().start_append({key, header, data}, {copy_.incarnation()});
    return;
  }
  attempt.result = attempt.call.emplace().get_future();
  const Result<rpc::ClientConnection*> connection = get_connection(route.channel);
  if (!connection.is_ok()) {
    attempt.result = Future<Status>::make_ready(connection.get_status());
    return;
  }
  (*connection)
      ->start_call(*attempt.call,
                   encode_append({key, header, copy_.incarnation(), route.stage_id}, data),
                   {method_id, to_integer(key.volume_id), now});
}

Status CopyAppender::finish_append(Attempt& attempt, Sequence sequence) {
  Status status = attempt.result.take_value();
  if (is_local_) {
    return client_.get_local_service().finish_append({client_.get_volume_id(), epoch_, sequence},
                                                     {copy_.incarnation()}, std::move(status));
  }
  if (!status.is_ok()) {
    // The host may have another address by the next attempt.
    connection_.reset();
  }
  return status;
}

TimePoint CopyAppender::get_progress_time(const Attempt& attempt) const {
  if (is_local_) {
    return client_.get_local_service().get_progress_time();
  }
  return attempt.call ? attempt.call->get_progress_time() : TimePoint::min();
}

Future<Status> CopyAppender::stage_data(const BlockData& data, Route route) {
  if (is_local_) {
    co_return Status();
  }
  const Result<rpc::ClientConnection*> connection = get_connection(route.channel);
  CO_RETURN_IF_ERROR(connection);
  proto::StageDataRequest request;
  request.set_volume_id(to_integer(client_.get_volume_id()));
  request.set_epoch(to_integer(epoch_));
  request.set_stage_id(route.stage_id);
  request.mutable_checksums()->Add(data.checksums.begin(), data.checksums.end());
  Future<Result<rpc::Frame>> call =
      (*connection)
          ->call_method(rpc::get_method_id<proto::StageDataRequest>(), request, {data.bytes},
                        kStageTimeout, request.volume_id());
  const Result<rpc::Frame> response = co_await call;
  co_return response.get_status();
}

}  // namespace twinblk
