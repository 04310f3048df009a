#include "backend/node/space_service.h"

namespace twinblk::stripe {
namespace {

constexpr Duration kRelayTimeout = std::chrono::seconds(1);

Future<Result<Message<proto::StripeServerStatus>>> report_space(
    ServerContext& context, const ServedDrives& drives, bool is_manager,
    proto::GetDriveSpaceRequest request) {
  if (is_manager && !request.node_name().empty()) {
    const Endpoint endpoint{request.node_name(), request.address()};
    const CallOptions options{.timeout = kRelayTimeout};
    request.Clear();
    co_return co_await context.rpc_client.call<proto::StripeServerStatus>(endpoint, request,
                                                                          options);
  }
  Message<proto::StripeServerStatus> response;
  for (const auto& [drive_id, drive] : drives) {
    if (drive.get_store().get_failure().is_ok()) {
      proto::DriveStatus& status = *response.body.add_drives();
      status.set_id(to_integer(drive_id));
      drive.get_store().fill_space(status);
    }
  }
  co_return std::move(response);
}

}  // namespace

void register_space_method(ServerContext& context, const ServedDrives& drives) {
  context.rpc_server.register_method<proto::GetDriveSpaceRequest, proto::StripeServerStatus>(
      {"manager", "storage"}, [&context, &drives](const PeerIdentity& peer, const auto& request) {
        return report_space(context, drives, peer.role == "manager", request.body);
      });
}

}  // namespace twinblk::stripe
