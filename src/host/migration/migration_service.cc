#include "host/migration/migration_service.h"

#include "metadata/lease/migration_transitions.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

template <typename Response>
using Reply = Future<Result<Message<Response>>>;

// An unaligned guest request of the maximum size touches one more block.
constexpr std::uint64_t kMaxForwardedBlockCount = kMaxRequestBytes / kBlockSize + 1;

Reply<proto::AdoptVolumeResponse> handle_request(VolumeController& controller,
                                                 proto::AwaitDestinationRequest request) {
  auto response = co_await controller.get_migration().wait_as_destination(request.should_move());
  CO_RETURN_IF_ERROR(response);
  co_return Message<proto::AdoptVolumeResponse>{.body = *std::move(response)};
}

Reply<proto::PullChangesResponse> handle_request(VolumeController& controller,
                                                 const proto::PullChangesRequest& request) {
  return Reply<proto::PullChangesResponse>::make_ready(
      controller.get_migration().pull_changes(request));
}

Reply<proto::GetPeerSizeResponse> handle_request(VolumeController& controller,
                                                 proto::GetPeerSizeRequest /*request*/) {
  // A restarted host exports the volume only after it has read the current record.
  if (controller.find_current_export() == nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "the volume is not exported yet");
  }
  Message<proto::GetPeerSizeResponse> response;
  response.body.set_size_bytes(controller.get_metadata().get_record().size_bytes());
  co_return response;
}

Reply<proto::EmptyResponse> handle_request(VolumeController& controller,
                                           proto::RefreshRecordRequest /*request*/) {
  const Status status = co_await controller.get_metadata().refresh_record();
  CO_RETURN_IF_ERROR(status);
  co_return Message<proto::EmptyResponse>();
}

Reply<proto::ForwardReadResponse> handle_request(VolumeController& controller,
                                                 proto::ForwardReadRequest request) {
  VolumeMetadata& metadata = controller.get_metadata();
  if (request.first_block() + request.block_count() >
      divide_rounding_up(metadata.get_record().size_bytes(), kBlockSize)) {
    const Status status = co_await metadata.refresh_record();
    if (!status.is_ok()) {
      co_return make_error(ErrorCode::kUnavailable, "the volume may have grown: {}", status);
    }
  }
  AttachedVolume* attached = controller.find_current_export();
  if (attached == nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "the volume is not exported yet");
  }
  const BlockRange range{request.first_block(), request.block_count()};
  const std::uint64_t block_count = divide_rounding_up(attached->get_size_bytes(), kBlockSize);
  if (range.count == 0 || range.first >= block_count || range.count > block_count - range.first ||
      (!request.is_block_status() && range.count > kMaxForwardedBlockCount)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "first_block={} and block_count={} are outside the limits", range.first,
                         range.count);
  }
  const std::uint64_t padding_bytes =
      std::uint64_t{request.head_padding_bytes()} + request.tail_padding_bytes();
  if (padding_bytes >= range.get_size_bytes()) {
    co_return make_error(ErrorCode::kInvalidArgument, "padding_bytes={} fills block_count={}",
                         padding_bytes, range.count);
  }
  if (!controller.may_peer_access({range.first * kBlockSize + request.head_padding_bytes(),
                                   range.get_size_bytes() - padding_bytes})) {
    co_return make_error(ErrorCode::kUnavailable, "a write of a closed connection is unfinished");
  }
  Message<proto::ForwardReadResponse> response;
  if (request.is_block_status()) {
    const auto ranges = co_await attached->find_allocated_ranges_for_peer(range);
    CO_RETURN_IF_ERROR(ranges);
    for (const BlockRange& part : *ranges) {
      response.body.add_first_blocks(part.first);
      response.body.add_block_counts(part.count);
    }
  } else {
    Result<BufferList> data = co_await attached->read_for_peer(range);
    CO_RETURN_IF_ERROR(data);
    response.payload = *std::move(data);
  }
  // I24: the reader's export may have ended while the read was waiting.
  if (!controller.get_migration().may_answer_peer(request.key().migration_id())) {
    co_return make_error(ErrorCode::kFenced, "the other export of migration_id={} has ended",
                         request.key().migration_id());
  }
  co_return response;
}

template <typename Request, typename Response>
Reply<Response> dispatch_request(VolumeController* controller, PeerIdentity peer, Request request) {
  const proto::Migration& migration = controller == nullptr
                                          ? proto::Migration::default_instance()
                                          : controller->get_metadata().get_record().migration();
  if (controller == nullptr || migration.id() != request.key().migration_id() ||
      !is_migration_open(migration)) {
    co_return make_error(ErrorCode::kFenced, "volume_id={} has no open migration_id={} here",
                         request.key().volume_id(), request.key().migration_id());
  }
  if (peer.role == "host" && peer.name != controller->get_migration().get_peer_host()) {
    co_return make_error(ErrorCode::kPermissionDenied, "host={} has no part in migration_id={}",
                         peer.name, migration.id());
  }
  const auto pin = controller->pin_controller();
  co_return co_await handle_request(*controller, std::move(request));
}

template <typename Request, typename Response>
void add_method(RpcServer& server, std::string role, const ControllerLookup& find_controller) {
  server.register_method<Request, Response>(
      {std::move(role)}, [find_controller](const PeerIdentity& peer, Message<Request> request) {
        VolumeController* controller = find_controller(VolumeId{request.body.key().volume_id()});
        return dispatch_request<Request, Response>(controller, peer, std::move(request.body));
      });
}

}  // namespace

void register_migration_methods(RpcServer& server, const ControllerLookup& find_controller) {
  using namespace proto;
  add_method<AwaitDestinationRequest, AdoptVolumeResponse>(server, "manager", find_controller);
  add_method<PullChangesRequest, PullChangesResponse>(server, "host", find_controller);
  add_method<ForwardReadRequest, ForwardReadResponse>(server, "host", find_controller);
  add_method<GetPeerSizeRequest, GetPeerSizeResponse>(server, "host", find_controller);
  add_method<RefreshRecordRequest, EmptyResponse>(server, "host", find_controller);
}

}  // namespace twinblk
