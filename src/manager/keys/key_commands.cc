#include "manager/keys/key_commands.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <utility>

#include "manager/keys/key_states.h"
#include "manager/keys/master_keys.h"
#include "manager/keys/root_keys.h"
#include "manager/snapshots/snapshot_records.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_roots.h"
#include "metadata/lease/root_lease_transitions.h"
#include "metadata/snapshot_export.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

std::map<std::uint64_t, std::uint64_t> count_volumes_by_master_key(const MetadataCache& cache) {
  std::map<std::uint64_t, std::uint64_t> volume_counts;
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    ++volume_counts[volume.master_key_id()];
  }
  volume_counts.erase(0);
  return volume_counts;
}

// Describes an export or image of the volume whose reference ends without a command, unless another
// export needs one.
std::string describe_transient_export(const ManagerContext& context, std::uint64_t volume_id) {
  using Record = proto::SnapshotExportRecord;
  std::string description;
  for (const auto& image :
       list_cached_records<proto::ImageRecord>(context, kReleasedImageKeyPrefix)) {
    if (image.source_volume_id() == volume_id) {
      description = fmt::format("the deleted image {}", image.image().name());
    }
  }
  for (const Record& record : list_cached_records<Record>(context, kEndedExportKeyPrefix)) {
    if (record.snapshot().volume_id() == volume_id) {
      description = fmt::format("the ended export of {}", get_export_name(record));
    }
  }
  for (const Record& record : list_cached_records<Record>(context, kSnapshotExportKeyPrefix)) {
    if (record.snapshot().volume_id() == volume_id) {
      if (!record.is_transfer()) {
        return {};
      }
      description = fmt::format("a backup or export of snapshot {}", record.snapshot().name());
    }
  }
  return description;
}

Future<Status> commit_own_key(Operation& operation, const proto::VolumeRecord& volume) {
  ManagerContext& context = operation.context;
  Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  if (const std::string description = describe_transient_export(context, volume.id());
      !description.empty()) {
    co_return make_error(ErrorCode::kTimeout, "volume {} is encrypted once {} has released it",
                         volume.name(), description);
  }
  Result<std::uint64_t> master_key_id = co_await select_master_key(operation);
  CO_RETURN_IF_ERROR(master_key_id);
  proto::RootChanges changes;
  *changes.mutable_own_key() = context.master_keys->generate_volume_key();
  status = co_await store_pending_key_id(operation, volume.id(), changes.own_key().id());
  CO_RETURN_IF_ERROR(status);
  // A rotation that has read the record before that change began before this read of the source.
  master_key_id = co_await select_master_key(operation);
  CO_RETURN_IF_ERROR(master_key_id);
  if (*master_key_id != changes.own_key().master_key_id()) {
    co_return Status(ErrorCode::kConflict, "the active master key has changed");
  }
  const auto catalog = co_await change_root(operation, volume.id(), changes);
  co_return catalog.get_status();
}

Future<Status> add_own_key(Operation& operation, const proto::VolumeRecord& volume) {
  ManagerContext& context = operation.context;
  if (is_unverified(volume)) {
    co_return Status(ErrorCode::kRefused, volume.refusal());
  }
  const Status status = co_await commit_own_key(operation, volume);
  CO_RETURN_IF_ERROR(status);
  // The root may have had a key that a restored record does not show.
  const Result<proto::Root> root =
      co_await read_volume_root(context, volume.id(), volume.root_group_id());
  CO_RETURN_IF_ERROR(root);
  if (root->keys().empty()) {
    co_return make_error(ErrorCode::kConflict, "the root of volume {} has no key", volume.name());
  }
  co_return co_await store_master_key_id(operation, volume.id(), root->keys(0).master_key_id());
}

void add_key_problems(const std::string& manager, const proto::MasterKeyState& state,
                      const std::map<std::uint64_t, std::uint64_t>& volume_counts,
                      MasterKeyReport& report) {
  if (!state.load_error().empty()) {
    report.problems.push_back(state.load_error());
  }
  for (const auto& [id, volume_count] : volume_counts) {
    if (!has_master_key(state, id)) {
      (std::ranges::count(state.lost_ids(), id) > 0 ? report.warnings : report.problems)
          .push_back(fmt::format(
              "manager {} lacks master key {}, without which volume_count={} cannot be attached",
              manager, format_master_key_id(id), volume_count));
    }
  }
}

}  // namespace

Future<Result<api::Volume>> try_encrypt_volume(Operation& operation,
                                               const api::EncryptVolumeRequest& request) {
  CO_RETURN_IF_ERROR(require_key_source(operation.context));
  Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  if (volume->get_record().master_key_id() == 0) {
    Status status = co_await complete_root_creation(operation, volume->view);
    CO_RETURN_IF_ERROR(status);
    status = co_await add_own_key(operation, volume->get_record());
    CO_RETURN_IF_ERROR(status);
    volume = co_await read_named_volume(operation, request.name());
    CO_RETURN_IF_ERROR(volume);
  }
  const proto::VolumeRecord& record = volume->get_record();
  if (record.attachment().host().empty()) {
    co_return describe_volume(volume->name, record);
  }
  const VolumeHealth health = co_await check_lasting_refusal(operation, record);
  if (health.is_refused) {
    co_return make_error(ErrorCode::kRefused, "volume {} is refused: {}", record.name(),
                         health.problem);
  }
  const proto::VolumeReport& report = health.holder_report;
  if (!report.is_encrypting_writes()) {
    co_return make_error(ErrorCode::kTimeout, "host {} does not have the key of volume {} yet",
                         record.attachment().host(), record.name());
  }
  if (request.returns_after_start()) {
    co_return describe_volume(volume->name, record);
  }
  // Plaintext in the log is counted only once it is destaged.
  if (!report.has_plaintext_bytes()) {
    api::DestageVolumeRequest destage;
    destage.set_name(request.name());
    const Result<api::Volume> destaged = co_await try_destage_volume(operation, destage);
    CO_RETURN_IF_ERROR(destaged);
  }
  if (!report.has_plaintext_bytes() || report.plaintext_bytes() > 0) {
    co_return make_error(
        ErrorCode::kTimeout, "volume {} is being encrypted, with plaintext_bytes={}", record.name(),
        report.has_plaintext_bytes() ? std::to_string(report.plaintext_bytes()) : "unknown");
  }
  co_return describe_volume(volume->name, record, health);
}

Future<Result<api::ListMasterKeysResponse>> try_list_master_keys(
    Operation& operation, const api::ListMasterKeysRequest& /*request*/) {
  ManagerContext& context = operation.context;
  CO_RETURN_IF_ERROR(require_key_source(context));
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  operation.pending_step = kKeySourceStep;
  const Status load_status = co_await context.master_keys->reload_keys();
  const KeyStates other_states = co_await collect_other_key_states(context, /*should_reload=*/true);
  const MasterKeySet& set = context.master_keys->get_keys();
  auto volume_counts = count_volumes_by_master_key(context.cache);
  MasterKeyReport report;
  if (!load_status.is_ok()) {
    report.problems.emplace_back(load_status.get_message());
  }
  for (const auto& [manager, state] : other_states) {
    add_key_problems(manager, state, volume_counts, report);
  }
  for (const auto& [id, secret] : set.keys) {
    volume_counts.try_emplace(id);
  }
  api::ListMasterKeysResponse response;
  response.set_manager(context.node_name);
  response.set_problem(fmt::format("{}", fmt::join(report.problems, "\n")));
  for (const auto& [id, volume_count] : volume_counts) {
    api::MasterKey& key = *response.add_keys();
    key.set_id(format_master_key_id(id));
    key.set_state(id == set.active_id ? "active" : set.keys.contains(id) ? "available" : "missing");
    key.set_volume_count(volume_count);
  }
  co_return std::move(response);
}

Future<MasterKeyReport> check_master_keys(ManagerContext& context) {
  MasterKeyReport report;
  const auto volume_counts = count_volumes_by_master_key(context.cache);
  if (context.master_keys == nullptr || volume_counts.empty()) {
    co_return std::move(report);
  }
  co_await context.master_keys->refresh_keys();
  KeyStates states = co_await collect_other_key_states(context, /*should_reload=*/false);
  states[context.node_name] = get_own_key_state(context);
  for (const auto& [manager, state] : states) {
    add_key_problems(manager, state, volume_counts, report);
  }
  co_return std::move(report);
}

}  // namespace twinblk
