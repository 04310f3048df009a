#include "host/snapshot/snapshot_exporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/snapshot_export.h"
#include "rpc/rpc_server.h"

namespace twinblk {

void SnapshotExporter::register_methods(RpcServer& server) {
  server.register_method<proto::SyncSnapshotExportsRequest, proto::SyncSnapshotExportsResponse>(
      {"manager"}, [this](const PeerIdentity& /*peer*/, const auto& request) {
        return handle_sync(request.body.export_id());
      });
}

Future<> SnapshotExporter::sync_continuously() {
  constexpr Duration kSyncInterval = std::chrono::seconds(2);
  while (true) {
    if (!is_synchronized_ || !exports_.empty() ||
        metadata_generation_ != context_.manager.get_journal().get_generation()) {
      std::ignore = co_await sync_.request_read();
    }
    co_await context_.loop.sleep_for(kSyncInterval);
  }
}

Future<Status> SnapshotExporter::sync_exports() {
  constexpr Duration kManagerTimeout = std::chrono::seconds(5);
  is_synchronized_ = false;
  metadata_generation_ = context_.manager.get_journal().get_generation();
  const ShardOptions& shard = context_.options.shard;
  proto::ListSnapshotExportsRequest request;
  request.set_name(shard.node_name);
  const auto response =
      co_await context_.manager.call<proto::ListSnapshotExportsResponse>(request, kManagerTimeout);
  CO_RETURN_IF_ERROR(response);
  std::erase_if(exports_, [&](const auto& entry) {
    return std::ranges::count(response->exports(), entry.first, &proto::SnapshotExportRecord::id) ==
               0 &&
           std::ranges::count(response->unreadable_names(), entry.second.name) == 0;
  });
  Status result;
  for (const proto::SnapshotExportRecord& record : response->exports()) {
    if (get_export_shard_index(record, shard.shard_count) != shard.shard_index ||
        exports_.contains(record.id())) {
      continue;
    }
    if (Status status = start_export(record); !status.is_ok()) {
      spdlog::warn("snapshot={} cannot be exported: {}", get_export_name(record), status);
      result = std::move(status);
    }
  }
  is_synchronized_ = result.is_ok() && response->unreadable_names().empty();
  co_return result;
}

Status SnapshotExporter::start_export(const proto::SnapshotExportRecord& record) {
  const ExportName name{get_export_name(record), fmt::format("{:x}", record.id())};
  auto volume = std::make_unique<SnapshotVolume>(context_, record);
  auto guest_export = context_.export_factory.create_export(name, *volume);
  RETURN_IF_ERROR(guest_export);
  exports_[record.id()] = {name.volume_name, context_.export_factory.get_nbd_socket_path(name),
                           std::move(volume), *std::move(guest_export)};
  return {};
}

Future<Result<Message<proto::SyncSnapshotExportsResponse>>> SnapshotExporter::handle_sync(
    std::uint64_t export_id) {
  const Status status = co_await sync_.request_read();
  Message<proto::SyncSnapshotExportsResponse> response;
  if (const auto entry = exports_.find(export_id); entry != exports_.end()) {
    response.body.set_nbd_socket_path(entry->second.socket_path);
    co_return response;
  }
  CO_RETURN_IF_ERROR(status);
  if (export_id != 0) {
    co_return make_error(ErrorCode::kNotFound, "export_id={:x} is not active", export_id);
  }
  co_return response;
}

}  // namespace twinblk
