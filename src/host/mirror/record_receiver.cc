#include "host/mirror/record_receiver.h"

#include <utility>

#include "base/probe.h"
#include "host/mirror/copy_service.h"
#include "io/loop/sliced_checksums.h"

namespace twinblk {
namespace {

// Twice what an owner has uncommitted.
constexpr std::uint64_t kMaxStagedBytesPerVolume = 8 * kMiB;
constexpr Duration kStagedDataLifetime = std::chrono::seconds(5);

}  // namespace

void RecordReceiver::register_methods(RpcServer& server) {
  server.add_method(
      {kAppendMethodName, {"host"}, std::bind_front(&RecordReceiver::handle_append, this)});
  server.add_method(
      {proto::StageDataRequest::default_instance().GetTypeName(),
       {"host"},
       [this](RpcServer::IncomingCall call) { tasks_.add_task(handle_stage(std::move(call))); }});
}

void RecordReceiver::handle_append(RpcServer::IncomingCall call) {
  BlockData data;
  const Result<AppendRequest> request = decode_append(call.get_frame(), data);
  const Status status = request.is_ok() ? call.check_access({to_integer(request->key.volume_id)})
                                        : request.get_status();
  if (!status.is_ok()) {
    call.send_status(status);
    return;
  }
  if (data.bytes.get_size() > kMaxSmallBytes) {
    call.expect_bulk_input();
  }
  const auto append = appends_.emplace(appends_.end(), *this, std::move(call), *request);
  append->position = append;
  append->result = start_append(*request, std::move(data));
  append->wait_for(append->result);
}

Future<Status> RecordReceiver::start_append(const AppendRequest& request, BlockData data) {
  bool is_verified = false;
  if (request.stage_id != 0) {
    auto staged = staged_.extract({request.key.volume_id, request.key.epoch, request.stage_id});
    if (staged.empty()) {
      COUNT_PROBE("mirror.staged_data_missing");
      return Future<Status>::make_ready(make_error(ErrorCode::kNotFound,
                                                   "volume_id={} has no data with stage_id={}",
                                                   request.key.volume_id, request.stage_id));
    }
    COUNT_PROBE("mirror.staged_data_appended");
    data = std::move(staged.mapped().data);
    is_verified = staged.mapped().is_verified;
  }
  if (!is_verified && data.bytes.get_size() > kMaxSmallBytes) {
    return verify_and_append(request, std::move(data));
  }
  if (Status status = is_verified ? Status() : data.verify_checksums(); !status.is_ok()) {
    return Future<Status>::make_ready(std::move(status));
  }
  return service_.start_append({request.key, request.header, std::move(data)},
                               {request.incarnation});
}

Future<Status> RecordReceiver::verify_and_append(AppendRequest request, BlockData data) {
  Future<Status> step = verify_checksums_in_slices(loop_, data);
  const Status status = co_await step;
  CO_RETURN_IF_ERROR(status);
  step =
      service_.start_append({request.key, request.header, std::move(data)}, {request.incarnation});
  co_return co_await step;
}

void RecordReceiver::IncomingAppend::resume() {
  call.send_status(
      receiver.service_.finish_append(request.key, {request.incarnation}, result.take_value()));
  receiver.appends_.erase(position);
}

Future<> RecordReceiver::handle_stage(RpcServer::IncomingCall call) {
  Message<proto::StageDataRequest> request;
  Status status = call.get_frame().take_message(request.body, request.payload);
  const proto::StageDataRequest& body = request.body;
  const StageKey key{VolumeId{body.volume_id()}, Epoch{body.epoch()}, body.stage_id()};
  BlockData data{concatenate_buffers(request.payload),
                 {body.checksums().begin(), body.checksums().end()}};
  if (status.is_ok()) {
    status = call.check_access({body.volume_id()});
  }
  if (status.is_ok()) {
    status = store_staged_data(key, data);
  }
  if (status.is_ok()) {
    call.expect_bulk_input();
    Future<Status> verification = verify_checksums_in_slices(loop_, std::move(data));
    status = co_await verification;
    if (const auto staged = staged_.find(key); staged != staged_.end()) {
      staged->second.is_verified = status.is_ok();
    }
  }
  call.send_status(status);
}

Status RecordReceiver::store_staged_data(const StageKey& key, const BlockData& data) {
  const VolumeId volume_id = std::get<VolumeId>(key);
  const std::size_t size_bytes = data.bytes.get_size();
  if (volume_id == VolumeId{0} || size_bytes <= kMaxSmallBytes ||
      size_bytes > kMaxRecordDataBlocks * kBlockSize ||
      size_bytes != data.checksums.size() * kBlockSize || staged_.contains(key)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume_id={} stage_id={} with size_bytes={} and checksum_count={} is not a "
                      "new large record",
                      volume_id, std::get<std::uint64_t>(key), size_bytes, data.checksums.size());
  }
  std::uint64_t total_bytes = size_bytes;
  auto staged = staged_.erase(staged_.lower_bound({volume_id, Epoch{}, 0}),
                              staged_.lower_bound({volume_id, std::get<Epoch>(key), 0}));
  for (; staged != staged_.end() && std::get<VolumeId>(staged->first) == volume_id; ++staged) {
    total_bytes += staged->second.data.bytes.get_size();
  }
  if (total_bytes > kMaxStagedBytesPerVolume) {
    return make_error(ErrorCode::kNoSpace, "volume_id={} has reached the limit of staged_bytes={}",
                      volume_id, kMaxStagedBytesPerVolume);
  }
  staged_.emplace(key, StagedData{data, loop_.get_time() + kStagedDataLifetime});
  return {};
}

void RecordReceiver::remove_expired_data() {
  const TimePoint now = loop_.get_time();
  absl::erase_if(staged_, [now](const auto& entry) { return entry.second.expiry < now; });
}

}  // namespace twinblk
