#include "manager/keys/key_commands.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/probe.h"
#include "manager/keys/key_states.h"
#include "manager/keys/master_keys.h"
#include "manager/keys/root_keys.h"
#include "manager/restore/metadata_completeness.h"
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

constexpr std::size_t kRotationPageSize = 32;
constexpr Duration kVolumeRotationTimeout = std::chrono::seconds(20);

std::map<std::uint64_t, std::uint64_t> count_volumes_by_master_key(const MetadataCache& cache) {
  std::map<std::uint64_t, std::uint64_t> volume_counts;
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    ++volume_counts[volume.master_key_id()];
  }
  volume_counts.erase(0);
  return volume_counts;
}

Future<Status> store_master_key_id(Operation& operation, std::uint64_t volume_id,
                                   std::uint64_t master_key_id) {
  Result<proto::VolumeView> view = co_await operation.context.records.read_view(volume_id);
  if (!view.is_ok() || view->volume().master_key_id() == master_key_id) {
    co_return view.get_status();
  }
  view->mutable_volume()->set_master_key_id(master_key_id);
  view->mutable_volume()->clear_pending_key_id();
  Transaction transaction;
  co_return co_await commit_volume(operation, *view, std::move(transaction));
}

// The lease holder then accepts only that key from a request that names the new record.
Future<Status> store_pending_key_id(Operation& operation, std::uint64_t volume_id,
                                    std::uint64_t key_id) {
  Result<proto::VolumeView> view = co_await operation.context.records.read_view(volume_id);
  CO_RETURN_IF_ERROR(view);
  view->mutable_volume()->set_pending_key_id(key_id);
  Transaction transaction;
  co_return co_await commit_volume(operation, *view, std::move(transaction));
}

// Describes an export of the volume whose reference ends without a command, unless another export
// needs one.
std::string describe_transient_export(const ManagerContext& context, std::uint64_t volume_id) {
  using Record = proto::SnapshotExportRecord;
  std::string description;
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

struct VolumeRotation {
  std::uint64_t volume_id = 0;
  std::uint64_t master_key_id = 0;
};

// Afterwards each earlier request of `volume encrypt` has taken effect, or never will.
Future<Status> fence_pending_key(Operation& operation, std::uint64_t volume_id) {
  constexpr std::uint64_t kInvalidKeyId = std::uint64_t{1} << 32;
  COUNT_PROBE("manager.pending_key_fenced");
  const Status status = co_await store_pending_key_id(operation, volume_id, kInvalidKeyId);
  CO_RETURN_IF_ERROR(status);
  proto::RootChanges no_changes;
  const auto catalog = co_await change_root(operation, volume_id, std::move(no_changes));
  co_return catalog.get_status();
}

// Returns whether the volume has keys, once its root shows that they need only that master key.
Future<Result<bool>> try_rotate_volume(Operation& operation, const VolumeRotation& rotation) {
  ManagerContext& context = operation.context;
  const Result<proto::VolumeRecord> volume =
      co_await context.records.read_volume(rotation.volume_id);
  CO_RETURN_IF_ERROR(volume);
  // The creation of a clone can add keys until it is complete.
  if (volume->root_commit_number() == 0 ||
      (volume->parent().is_incomplete() && !is_hidden(*volume))) {
    co_return Status(ErrorCode::kTimeout, "its creation or conversion has not finished");
  }
  if (volume->pending_key_id() != 0 && volume->master_key_id() == 0) {
    const Status status = co_await fence_pending_key(operation, volume->id());
    CO_RETURN_IF_ERROR(status);
  }
  const Result<proto::Root> root =
      co_await read_volume_root(context, volume->id(), volume->root_group_id());
  CO_RETURN_IF_ERROR(root);
  proto::RootChanges changes;
  for (const proto::WrappedKey& key : root->keys()) {
    if (key.master_key_id() != rotation.master_key_id) {
      Result<proto::WrappedKey> rewrapped = co_await context.master_keys->rewrap_key(key);
      CO_RETURN_IF_ERROR(rewrapped);
      if (rewrapped->master_key_id() != rotation.master_key_id) {
        co_return Status(ErrorCode::kFailedPrecondition, "the active master key has changed");
      }
      *changes.add_stored_keys() = *std::move(rewrapped);
    }
  }
  if (root->keys().empty()) {
    if (volume->master_key_id() != 0 && !root->is_tombstone()) {
      co_return Status(ErrorCode::kRefused,
                       "it is encrypted, but its root has no key, so that root was rolled back");
    }
    co_return false;
  }
  // The record changes only after an anchored commit (B5), so no accepted root needs the old key.
  if (!changes.stored_keys().empty() || volume->master_key_id() != rotation.master_key_id) {
    const auto catalog = co_await change_root(operation, volume->id(), changes);
    CO_RETURN_IF_ERROR(catalog);
  }
  const Status status =
      co_await store_master_key_id(operation, volume->id(), rotation.master_key_id);
  CO_RETURN_IF_ERROR(status);
  if (!changes.stored_keys().empty()) {
    co_return Status(ErrorCode::kConflict, "a concurrent rotation may have changed its root first");
  }
  co_return true;
}

Status require_key_source(const ManagerContext& context) {
  return context.master_keys != nullptr
             ? Status()
             : Status(ErrorCode::kUnsupported, "this manager has no master key source");
}

Status require_active_key(const std::string& manager, const proto::MasterKeyState& state,
                          const std::string& master_key_id) {
  if (!state.load_error().empty()) {
    return {ErrorCode::kFailedPrecondition, state.load_error()};
  }
  if (master_key_id != format_master_key_id(state.active_id())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the active master key of manager {} is {}, not {:.16}; give every "
                      "manager the same keys",
                      manager, format_master_key_id(state.active_id()), master_key_id);
  }
  return {};
}

// Another manager would wrap new keys with an older master key, or could unwrap none.
Future<Status> require_active_key_elsewhere(ManagerContext& context, std::string master_key_id) {
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const KeyStates states = co_await collect_other_key_states(context, /*should_reload=*/true);
  for (const auto& [manager, state] : states) {
    CO_RETURN_IF_ERROR(require_active_key(manager, state, master_key_id));
  }
  co_return Status();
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
  const Status load_status = co_await context.master_keys->reload_keys();
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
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

Future<Result<api::RotateMasterKeyResponse>> try_rotate_master_key(
    Operation& operation, const api::RotateMasterKeyRequest& request) {
  ManagerContext& context = operation.context;
  CO_RETURN_IF_ERROR(require_key_source(context));
  const Result<std::uint64_t> active_id = co_await select_master_key(operation);
  CO_RETURN_IF_ERROR(active_id);
  CO_RETURN_IF_ERROR(
      require_active_key(context.node_name, get_own_key_state(context), request.master_key_id()));
  // The listings follow, so a volume that they lack gets its keys from these sources.
  if (request.page_token() == 0) {
    const Status status = co_await require_active_key_elsewhere(context, request.master_key_id());
    CO_RETURN_IF_ERROR(status);
  }
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(require_complete_metadata(context));
  std::vector<std::uint64_t> volume_ids;
  const auto& volumes = context.cache.get_volumes();
  for (auto entry = volumes.upper_bound(request.page_token());
       entry != volumes.end() && volume_ids.size() < kRotationPageSize; ++entry) {
    volume_ids.push_back(entry->first);
  }
  api::RotateMasterKeyResponse response;
  response.set_next_page_token(volume_ids.size() == kRotationPageSize ? volume_ids.back() : 0);
  std::vector<std::pair<std::string, Future<Result<bool>>>> rotations;
  rotations.reserve(volume_ids.size());
  for (const std::uint64_t volume_id : volume_ids) {
    rotations.emplace_back(
        volumes.at(volume_id).name(),
        run_operation(operation.services, try_rotate_volume, VolumeRotation{volume_id, *active_id},
                      kVolumeRotationTimeout));
  }
  for (auto& [name, rotation] : rotations) {
    const Result<bool> has_keys = co_await rotation;
    if (has_keys.is_ok()) {
      response.set_volume_count(response.volume_count() + (*has_keys ? 1 : 0));
    } else if (has_keys.get_status().get_code() != ErrorCode::kNotFound) {
      response.add_problems(
          fmt::format("volume {}: {}", name, has_keys.get_status().get_message()));
    }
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
