#include "manager/transfers/transfer_commands.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>

#include "manager/command_binding.h"
#include "manager/snapshots/snapshot_exports.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_rename.h"
#include "metadata/snapshot_export.h"
#include "metadata/transfer.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using ExportRecord = proto::SnapshotExportRecord;

constexpr Duration kPingTimeout = std::chrono::seconds(2);
constexpr int kMaxRandomHostCount = 3;
constexpr std::size_t kMaxRepositoryPathBytes = 4096;

// A path need not be UTF-8, which the messages that carry keys require.
std::string make_repository_key(std::string_view path) {
  return fmt::format("backup_repositories/{:02x}", fmt::join(std::as_bytes(std::span(path)), ""));
}

std::vector<ExportRecord> list_transfer_exports(const ManagerContext& context,
                                                std::uint64_t snapshot_id) {
  auto records = list_cached_records<ExportRecord>(context, kSnapshotExportKeyPrefix);
  std::erase_if(records, [&](const ExportRecord& record) {
    return !record.is_transfer() || record.snapshot().id() != snapshot_id;
  });
  return records;
}

bool is_usable_host(const proto::NodeRecord* node) {
  return node != nullptr && node->role() == proto::NODE_ROLE_HOST && !node->is_removed() &&
         !node->is_draining();
}

// Returns the requested host, if any. Otherwise it prefers `candidates` to a random host.
Future<Result<std::string>> choose_host(ManagerContext& context,
                                        const api::OpenTransferRequest& request,
                                        std::vector<std::string> candidates) {
  if (!request.host().empty()) {
    CO_RETURN_IF_ERROR(validate_name("host", request.host()));
    co_return request.host();
  }
  std::vector<std::string> hosts;
  for (const auto& [name, node] : context.cache.get_nodes()) {
    if (is_usable_host(&node)) {
      hosts.push_back(name);
    }
  }
  const auto is_avoided = [&](const std::string& name) {
    return std::ranges::count(request.avoided_hosts(), name) > 0;
  };
  std::erase_if(candidates, is_avoided);
  std::vector<std::string> avoided_hosts;
  std::ranges::copy_if(hosts, std::back_inserter(avoided_hosts), is_avoided);
  std::erase_if(hosts, is_avoided);
  // Each failed ping leads to the next, and an avoided host may be the only one that answers.
  for (int count = 0; count < kMaxRandomHostCount && !hosts.empty(); ++count) {
    std::swap(hosts[context.loop.generate_random() % hosts.size()], hosts.back());
    candidates.push_back(std::move(hosts.back()));
    hosts.pop_back();
  }
  if (!avoided_hosts.empty()) {
    candidates.push_back(avoided_hosts[context.loop.generate_random() % avoided_hosts.size()]);
  }
  for (const std::string& name : candidates) {
    if (const proto::NodeRecord* node = context.cache.find_node(name); is_usable_host(node)) {
      const Endpoint endpoint{name, node->shards(0).address()};
      const auto ping = co_await context.ping_shard(endpoint, kPingTimeout);
      if (ping.is_ok()) {
        co_return name;
      }
    }
  }
  co_return Status(ErrorCode::kTimeout, "no host that accepts a transfer has answered");
}

Status make_replacement_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound, "{} was replaced during the transfer", name);
}

Future<Result<api::OpenTransferResponse>> open_snapshot_transfer(
    Operation& operation, const api::OpenTransferRequest& request) {
  ManagerContext& context = operation.context;
  std::vector<std::string> candidates;
  for (const ExportRecord& record : list_transfer_exports(context, request.id())) {
    candidates.push_back(record.host());
  }
  const auto host = co_await choose_host(context, request, candidates);
  CO_RETURN_IF_ERROR(host);
  api::AttachSnapshotRequest attachment;
  attachment.set_name(request.name());
  attachment.set_host(*host);
  Result<ExportRecord> record = co_await resolve_export_request(context, attachment);
  CO_RETURN_IF_ERROR(record);
  if (record->snapshot().id() != request.id()) {
    co_return make_replacement_error(request.name());
  }
  record->set_is_transfer(true);
  const auto started = co_await start_snapshot_export(operation, *record);
  CO_RETURN_IF_ERROR(started);
  // A new revision keeps the record from expiring.
  const std::string key = make_snapshot_export_key(record->host(), get_export_name(*record));
  const Result<ExportRecord> renewed = co_await context.records.write_record(key, *record);
  CO_RETURN_IF_ERROR(renewed);
  api::OpenTransferResponse response;
  response.set_host(*host);
  response.set_address(get_export_endpoint(context, *record).address);
  response.set_export_instance(fmt::format("{:x}", record->id()));
  co_return std::move(response);
}

Future<Result<api::OpenTransferResponse>> open_staging_transfer(
    Operation& operation, const api::OpenTransferRequest& request) {
  ManagerContext& context = operation.context;
  operation.volume_id = request.id();
  operation.replaceable_generation.reset();
  Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  if (request.cursor() > volume->name.transfer_cursor()) {
    volume->name.set_transfer_cursor(request.cursor());
    const auto name =
        co_await context.records.write_record(make_name_key(request.name()), volume->name);
    CO_RETURN_IF_ERROR(name);
  }
  const std::vector<std::string> candidates{volume->get_record().attachment().host()};
  const auto host = co_await choose_host(context, request, candidates);
  CO_RETURN_IF_ERROR(host);
  api::AttachVolumeRequest attachment;
  attachment.set_name(request.name());
  attachment.set_host(*host);
  attachment.set_force(true);
  const auto attached = co_await try_attach_any_volume(operation, attachment);
  CO_RETURN_IF_ERROR(attached);
  // The first attachment has chosen the shard key.
  volume = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  const proto::NodeRecord* node = find_view_node(volume->view, *host);
  if (node == nullptr) {
    co_return make_error(ErrorCode::kConflict, "{} has moved to another host", request.name());
  }
  api::OpenTransferResponse response;
  response.set_host(*host);
  response.set_address(get_volume_endpoint(*node, volume->get_record()).address);
  response.set_export_instance(fmt::format("{:x}", request.id()));
  response.set_cursor(volume->name.transfer_cursor());
  co_return std::move(response);
}

Future<Status> end_snapshot_transfers(ManagerContext& context, std::uint64_t snapshot_id) {
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  for (const ExportRecord& record : list_transfer_exports(context, snapshot_id)) {
    Transaction transaction;
    add_export_end(record, transaction);
    const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
  }
  co_return Status();
}

Future<Status> publish_staging_volume(Operation& operation,
                                      const api::CloseTransferRequest& request) {
  RecordStore& records = operation.context.records;
  const std::string& name = request.volume_name();
  CO_RETURN_IF_ERROR(validate_name("volume", name));
  CO_RETURN_IF_ERROR(refuse_staging_name(name));
  Result<proto::VolumeRecord> volume = co_await records.read_volume(request.id());
  CO_RETURN_IF_ERROR(volume);
  if (volume->name() == name) {
    co_return Status();
  }
  if (!is_staging_name(volume->name()) || is_unverified(*volume) ||
      volume->deletion_phase() != proto::VolumeRecord::NOT_DELETED) {
    co_return make_error(ErrorCode::kFailedPrecondition, "{} is not a usable staging volume",
                         volume->name());
  }
  CO_RETURN_IF_ERROR(require_detached(*volume, "publish"));
  auto name_record = co_await records.read_record<proto::NameRecord>(make_name_key(name));
  CO_RETURN_IF_ERROR(name_record);
  if (name_record->revision() != 0 && name_record->volume_id() != volume->id()) {
    co_return make_error(ErrorCode::kAlreadyExists, "volume {} already exists", name);
  }
  name_record->set_volume_id(volume->id());
  co_return co_await commit_rename(operation, *volume, *name_record, name);
}

}  // namespace

Future<Result<api::OpenTransferResponse>> try_open_transfer(
    Operation& operation, const api::OpenTransferRequest& request) {
  return is_staging_name(request.name()) ? open_staging_transfer(operation, request)
                                         : open_snapshot_transfer(operation, request);
}

Future<Result<api::CloseTransferResponse>> try_close_transfer(
    Operation& operation, const api::CloseTransferRequest& request) {
  Future<Status> closure = request.volume_name().empty()
                               ? end_snapshot_transfers(operation.context, request.id())
                               : publish_staging_volume(operation, request);
  const Status status = co_await closure;
  CO_RETURN_IF_ERROR(status);
  co_return api::CloseTransferResponse();
}

Future<Result<api::RegisterRepositoryResponse>> try_register_repository(
    Operation& operation, const api::RegisterRepositoryRequest& request) {
  if (!request.path().starts_with('/') || request.path().size() > kMaxRepositoryPathBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "path must be absolute, and at most {} bytes",
                         kMaxRepositoryPathBytes);
  }
  ManagerContext& context = operation.context;
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const std::string key = make_repository_key(request.path());
  api::RegisterRepositoryResponse response;
  response.set_was_registered(context.cache.get_entry_revision(key) != 0);
  if (!response.was_registered() && !request.is_dry_run()) {
    Transaction transaction;
    transaction.mutations.push_back({key, "1"});
    const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
  }
  co_return std::move(response);
}

Future<Status> reset_transfer_cursor(ManagerContext& context, std::string volume_name) {
  if (!is_staging_name(volume_name)) {
    co_return Status();
  }
  const std::string key = make_name_key(volume_name);
  auto name = co_await context.records.read_record<proto::NameRecord>(key);
  if (name.is_ok() && name->transfer_cursor() != 0) {
    name->clear_transfer_cursor();
    name = co_await context.records.write_record(key, *name);
  }
  co_return name.get_status();
}

}  // namespace twinblk
