#include "manager/keys/key_rotation.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "manager/keys/key_states.h"
#include "manager/keys/master_keys.h"
#include "manager/keys/root_keys.h"
#include "manager/restore/metadata_completeness.h"
#include "manager/snapshots/snapshot_records.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/volume_deletion.h"
#include "metadata/lease/root_lease_transitions.h"
#include "proto/stripe_root_service.pb.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

constexpr std::size_t kRotationPageSize = 32;
constexpr Duration kVolumeRotationTimeout = std::chrono::seconds(20);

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

// True if a record asks for the removal of one of the volume's references.
bool has_ending_reference(const ManagerContext& context, std::uint64_t volume_id) {
  const auto is_export = [&](const proto::SnapshotExportRecord& record) {
    return record.snapshot().volume_id() == volume_id;
  };
  const auto is_flattened_clone = [&](const auto& entry) {
    return entry.second.released_parent().volume_id() == volume_id;
  };
  const auto tombstones =
      context.store.get_replica().list_entries(std::string(kPendingTombstoneKeyPrefix));
  const auto is_deleted_clone = [&](const KeyValue& entry) {
    proto::PendingTombstoneRecord record;
    return record.ParseFromString(entry.value.value_or("")) &&
           record.parent_volume_id() == volume_id;
  };
  return std::ranges::any_of(
             list_cached_records<proto::SnapshotExportRecord>(context, kEndedExportKeyPrefix),
             is_export) ||
         std::ranges::count(
             list_cached_records<proto::ImageRecord>(context, kReleasedImageKeyPrefix), volume_id,
             &proto::ImageRecord::source_volume_id) > 0 ||
         std::ranges::any_of(tombstones, is_deleted_clone) ||
         std::ranges::any_of(context.cache.get_volumes(), is_flattened_clone);
}

// Nothing can read a deleted volume without references, so it needs no key.
Future<Result<bool>> check_unreferenced(ManagerContext& context, proto::VolumeRecord volume) {
  const Result<proto::Root> root =
      co_await read_volume_root(context, volume.id(), volume.root_group_id());
  CO_RETURN_IF_ERROR(root);
  co_return root->is_tombstone() || root->reference_count() == 0;
}

// True for a deleted volume whose record goes without any command. Nothing can come to use it
// again.
Future<Result<bool>> check_awaiting_removal(ManagerContext& context, proto::VolumeRecord volume) {
  if (!is_hidden(volume)) {
    co_return false;
  }
  for (const auto& [name, image] : context.cache.get_image_table().get_images()) {
    if (image.source_volume_id() == volume.id()) {
      co_return false;
    }
  }
  for (const auto& record :
       list_cached_records<proto::SnapshotExportRecord>(context, kSnapshotExportKeyPrefix)) {
    if (record.snapshot().volume_id() == volume.id()) {
      co_return false;
    }
  }
  std::vector<proto::VolumeRecord> clones;
  for (const auto& [clone_id, clone] : context.cache.get_volumes()) {
    if (clone.parent().volume_id() == volume.id()) {
      clones.push_back(clone);
    }
  }
  for (const proto::VolumeRecord& clone : clones) {
    Result<bool> is_awaiting = co_await check_awaiting_removal(context, clone);
    if (!is_awaiting.is_ok() || !*is_awaiting) {
      co_return std::move(is_awaiting);
    }
  }
  if (!clones.empty() || has_ending_reference(context, volume.id())) {
    co_return true;
  }
  // The reference of a clone whose record a restore has lost stays for good.
  co_return co_await check_unreferenced(context, volume);
}

// A salvage after the loss of the root unwraps the record's copy of its own key.
Future<Status> store_log_key(Operation& operation, const proto::Root& root) {
  Result<proto::VolumeView> view = co_await operation.context.records.read_view(root.volume_id());
  const auto key = std::ranges::find(root.keys(), root.key_id(), &proto::WrappedKey::id);
  if (!view.is_ok() || key == root.keys().end() ||
      view->volume().log_key().master_key_id() == key->master_key_id()) {
    co_return view.get_status();
  }
  *view->mutable_volume()->mutable_log_key() = *key;
  Transaction transaction;
  co_return co_await commit_volume(operation, *view, std::move(transaction));
}

// Returns whether the volume has keys, once its root shows that they need only that master key.
Future<Result<bool>> try_rotate_volume(Operation& operation, const VolumeRotation& rotation) {
  ManagerContext& context = operation.context;
  const Result<proto::VolumeRecord> volume =
      co_await context.records.read_volume(rotation.volume_id);
  CO_RETURN_IF_ERROR(volume);
  // Its keys under the new master key would stay in the drives' freed space.
  if (volume->master_key_id() != 0 && volume->root_commit_number() != 0) {
    const Result<bool> is_awaiting_removal = co_await check_awaiting_removal(context, *volume);
    CO_RETURN_IF_ERROR(is_awaiting_removal);
    if (*is_awaiting_removal) {
      const Result<bool> is_unreferenced = co_await check_unreferenced(context, *volume);
      CO_RETURN_IF_ERROR(is_unreferenced);
      if (*is_unreferenced) {
        co_return false;
      }
      co_return Status(ErrorCode::kTimeout, "its deletion has not finished");
    }
  }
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
    if (catalog.get_status().get_code() == ErrorCode::kRefused && is_hidden(*volume)) {
      co_return make_error(ErrorCode::kRefused,
                           "it is deleted, but still in use. Run `twinblk volume flatten` for its "
                           "clones, and remove its images and snapshot exports ({})",
                           catalog.get_status().get_message());
    }
    CO_RETURN_IF_ERROR(catalog);
  }
  const Status status =
      co_await store_master_key_id(operation, volume->id(), rotation.master_key_id);
  CO_RETURN_IF_ERROR(status);
  if (!changes.stored_keys().empty()) {
    co_return Status(ErrorCode::kConflict, "a concurrent rotation may have changed its root first");
  }
  const Status copy_status = co_await store_log_key(operation, *root);
  CO_RETURN_IF_ERROR(copy_status);
  co_return true;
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

}  // namespace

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

}  // namespace twinblk
