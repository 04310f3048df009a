#include "manager/keys/key_commands.h"

#include <algorithm>
#include <map>
#include <utility>

#include "manager/keys/master_keys.h"
#include "manager/keys/root_keys.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_roots.h"
#include "metadata/lease/root_lease_transitions.h"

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
  Transaction transaction;
  co_return co_await commit_volume(operation, *view, std::move(transaction));
}

Future<Status> add_own_key(Operation& operation, const proto::VolumeRecord& volume) {
  ManagerContext& context = operation.context;
  const Result<std::uint64_t> master_key_id = co_await select_master_key(context);
  CO_RETURN_IF_ERROR(master_key_id);
  proto::RootChanges changes;
  *changes.mutable_own_key() = context.master_keys->generate_volume_key();
  // The holder knows which of its own records are plaintext, but not which recovered ones.
  const RootChangeOptions options{.should_destage = true};
  const auto catalog = co_await change_root(operation, volume.id(), changes, options);
  CO_RETURN_IF_ERROR(catalog);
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

// Returns whether the volume has keys, once its root shows that they need only that master key.
Future<Result<bool>> try_rotate_volume(Operation& operation, const VolumeRotation& rotation) {
  ManagerContext& context = operation.context;
  const Result<proto::VolumeRecord> volume =
      co_await context.records.read_volume(rotation.volume_id);
  CO_RETURN_IF_ERROR(volume);
  if (volume->root_commit_number() == 0) {
    co_return Status(ErrorCode::kTimeout, "its creation or conversion has not finished");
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
  if (request.returns_after_start() || record.attachment().host().empty()) {
    co_return describe_volume(volume->name, record);
  }
  const VolumeHealth health = co_await check_lasting_refusal(operation, record);
  if (health.is_refused) {
    co_return make_error(ErrorCode::kRefused, "volume {} is refused: {}", record.name(),
                         health.problem);
  }
  const proto::VolumeReport& report = health.holder_report;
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
  const MasterKeySet& set = context.master_keys->get_keys();
  auto volume_counts = count_volumes_by_master_key(context.cache);
  for (const auto& [id, secret] : set.keys) {
    volume_counts.try_emplace(id);
  }
  api::ListMasterKeysResponse response;
  response.set_manager(context.node_name);
  response.set_problem(load_status.is_ok() ? "" : std::string(load_status.get_message()));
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
  const Result<std::uint64_t> active_id = co_await select_master_key(context);
  CO_RETURN_IF_ERROR(active_id);
  if (request.master_key_id() != format_master_key_id(*active_id)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the active master key of manager {} is {}, not {:.16}; give every "
                         "manager the same keys",
                         context.node_name, format_master_key_id(*active_id),
                         request.master_key_id());
  }
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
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

std::vector<std::string> list_master_key_warnings(const ManagerContext& context) {
  std::vector<std::string> warnings;
  const auto volume_counts = count_volumes_by_master_key(context.cache);
  if (context.master_keys == nullptr || volume_counts.empty()) {
    return warnings;
  }
  if (const Status& status = context.master_keys->get_load_status(); !status.is_ok()) {
    warnings.emplace_back(status.get_message());
  }
  for (const auto& [id, volume_count] : volume_counts) {
    if (!context.master_keys->get_keys().keys.contains(id)) {
      warnings.push_back(fmt::format(
          "manager {} lacks master key {}, without which volume_count={} cannot be attached",
          context.node_name, format_master_key_id(id), volume_count));
    }
  }
  return warnings;
}

}  // namespace twinblk
