#include "manager/keys/root_keys.h"

#include <algorithm>
#include <utility>

#include "backend/root/root_client.h"
#include "base/probe.h"
#include "manager/keys/key_states.h"
#include "manager/keys/master_keys.h"
#include "manager/snapshots/snapshot_exports.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/volume_roots.h"
#include "metadata/lease/migration_transitions.h"
#include "metadata/lease/root_lease_transitions.h"

namespace twinblk {
namespace {

constexpr Duration kRootTimeout = std::chrono::seconds(2);

// Returns a volume whose master key is not in `state`, unless `state` has that of any volume.
std::optional<proto::VolumeRecord> find_foreign_volume(const MetadataCache& cache,
                                                       const proto::MasterKeyState& state) {
  const proto::VolumeRecord* foreign = nullptr;
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    if (has_master_key(state, volume.master_key_id())) {
      return std::nullopt;
    }
    if (volume.master_key_id() != 0 &&
        std::ranges::count(state.lost_ids(), volume.master_key_id()) == 0) {
      foreign = &volume;
    }
  }
  return foreign != nullptr ? std::optional(*foreign) : std::nullopt;
}

// A restored record may be older than a rotation. Returns the record's id if the root gives none.
Future<std::uint64_t> read_root_master_key_id(ManagerContext& context, proto::VolumeRecord volume) {
  if (volume.root_commit_number() != 0) {
    const Result<proto::Root> root =
        co_await read_volume_root(context, volume.id(), volume.root_group_id());
    if (root.is_ok() && !root->keys().empty()) {
      co_return root->keys(0).master_key_id();
    }
  }
  co_return volume.master_key_id();
}

// Call it after etcd shows that the volume may get a key, and before that key is wrapped. A
// rotation then either waits for the volume, or began before this read of the source.
Future<Status> reload_active_key(ManagerContext& context) {
  const Status status = co_await context.master_keys->reload_keys();
  CO_RETURN_IF_ERROR(status);
  const proto::MasterKeyState state = get_own_key_state(context);
  const std::optional<proto::VolumeRecord> volume = find_foreign_volume(context.cache, state);
  if (!volume) {
    co_return Status();
  }
  const std::uint64_t needed_id = co_await read_root_master_key_id(context, *volume);
  if (has_master_key(state, needed_id)) {
    co_return Status();
  }
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "manager {0} lacks master key {1}, which the other volumes use; restore "
                       "it, or add the line `lost {1}` to the keys to continue without it",
                       context.node_name, format_master_key_id(volume->master_key_id()));
}

// A host asks every manager for its keys.
Future<Status> require_key_on_any_manager(ManagerContext& context, std::uint64_t master_key_id) {
  if (context.master_keys->get_keys().keys.contains(master_key_id)) {
    co_return Status();
  }
  Future<Status> own_result = context.master_keys->require_key(master_key_id);
  const KeyStates states = co_await collect_other_key_states(context, /*should_reload=*/false);
  for (const auto& [manager, state] : states) {
    if (has_master_key(state, master_key_id)) {
      co_return Status();
    }
  }
  co_return co_await own_result;
}

// Returns the keys of the clone's parent that `root` lacks, wrapped by the active master key.
Future<Result<WrappedKeys>> inherit_keys(ManagerContext& context, const proto::VolumeRecord& clone,
                                         const proto::Root& root) {
  const Result<proto::Root> parent = co_await read_volume_root(context, clone.parent().volume_id(),
                                                               clone.parent().root_group_id());
  CO_RETURN_IF_ERROR(parent);
  if (parent->keys_size() >= stripe::kMaxRootKeyCount) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "volume {} would descend from {} encrypted volumes, flattened ones "
                         "included; delete it, and export and import its parent instead",
                         clone.name(), parent->keys_size());
  }
  WrappedKeys keys;
  for (const proto::WrappedKey& key : parent->keys()) {
    if (std::ranges::count(root.keys(), key.id(), &proto::WrappedKey::id) == 0) {
      if (keys.empty()) {
        const Status status = co_await reload_active_key(context);
        CO_RETURN_IF_ERROR(status);
      }
      Result<proto::WrappedKey> rewrapped = co_await context.master_keys->rewrap_key(key);
      CO_RETURN_IF_ERROR(rewrapped);
      *keys.Add() = *std::move(rewrapped);
    }
  }
  co_return std::move(keys);
}

proto::WrappedKey generate_distinct_key(MasterKeys& master_keys, const WrappedKeys& other_keys) {
  while (true) {
    proto::WrappedKey key = master_keys.generate_volume_key();
    if (std::ranges::count(other_keys, key.id(), &proto::WrappedKey::id) == 0) {
      return key;
    }
  }
}

enum class KeyAccess : std::uint8_t { kAllKeys, kWriteKey };

Future<Result<KeyAccess>> authorize_host(ManagerContext& context, std::string host,
                                         const proto::VolumeRecord& volume) {
  if (get_export_id(volume, host) != 0) {
    co_return KeyAccess::kAllKeys;
  }
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  for (const proto::SnapshotExportRecord& record : list_active_exports(context, host)) {
    if (record.snapshot().volume_id() == volume.id()) {
      co_return KeyAccess::kAllKeys;
    }
  }
  // It encrypts the plaintext blocks that it copies.
  if (volume.lease().host() == host && needs_flattening(volume)) {
    co_return KeyAccess::kWriteKey;
  }
  co_return make_error(ErrorCode::kPermissionDenied,
                       "host {} exports neither volume {} nor one of its snapshots", host,
                       volume.name());
}

}  // namespace

Future<Result<proto::Root>> read_volume_root(ManagerContext& context, std::uint64_t volume_id,
                                             std::uint64_t root_group_id) {
  // B5: the record is read first, so a root below its anchor is rolled back. A volume that is
  // deleted, or that a restore does not list, has an empty record and so no anchor.
  const auto volume =
      co_await context.records.read_record<proto::VolumeRecord>(make_volume_key(volume_id));
  CO_RETURN_IF_ERROR(volume);
  const RootVersion anchor = decode_root_anchor(*volume);
  const auto root_register = stripe::create_root_register(
      context.loop, context.rpc_client, context.volume_roots->get_groups(), VolumeId{volume_id},
      stripe::GroupId{root_group_id});
  Result<proto::Root> root =
      co_await limit_duration(context.loop, kRootTimeout, root_register->read_root());
  if (root.get_status().get_code() == ErrorCode::kTimeout) {
    co_return make_error(ErrorCode::kTimeout, "the storage nodes of root group {:x} do not answer",
                         root_group_id);
  }
  if (root.is_ok() && !root->is_tombstone() &&
      !stripe::get_root_version(*root).satisfies_anchor(anchor)) {
    co_return make_error(ErrorCode::kRefused,
                         "the drives of root group {:x} are rolled back: the root of volume {} has "
                         "epoch={} commit_number={}, expected at least epoch={} commit_number={}; "
                         "return their current contents",
                         root_group_id, volume->name(), root->epoch(), root->commit_number(),
                         anchor.epoch, anchor.commit_number);
  }
  co_return std::move(root);
}

Status require_key_source(const ManagerContext& context) {
  return context.master_keys != nullptr
             ? Status()
             : Status(ErrorCode::kUnsupported, "this manager has no master key source");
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

Future<Status> store_pending_key_id(Operation& operation, std::uint64_t volume_id,
                                    std::uint64_t key_id) {
  Result<proto::VolumeView> view = co_await operation.context.records.read_view(volume_id);
  CO_RETURN_IF_ERROR(view);
  view->mutable_volume()->set_pending_key_id(key_id);
  Transaction transaction;
  co_return co_await commit_volume(operation, *view, std::move(transaction));
}

Future<Result<std::uint64_t>> select_master_key(Operation& operation) {
  ManagerContext& context = operation.context;
  if (context.master_keys == nullptr) {
    co_return std::uint64_t{0};
  }
  std::string previous_step = std::exchange(operation.pending_step, kKeySourceStep);
  const Status status = co_await reload_active_key(context);
  if (status.is_ok()) {
    operation.pending_step = std::move(previous_step);
    co_return context.master_keys->get_keys().active_id;
  }
  const KeyStates states = co_await collect_other_key_states(context, /*should_reload=*/true);
  for (const auto& [manager, state] : states) {
    if (state.load_error().empty() && !find_foreign_volume(context.cache, state)) {
      operation.needs_other_manager = true;
      co_return make_error(ErrorCode::kUnavailable, "{}; use manager {}", status.get_message(),
                           manager);
    }
  }
  co_return status;
}

Future<Status> require_master_key(ManagerContext& context, const proto::VolumeRecord& volume) {
  if (volume.master_key_id() == 0 || context.master_keys == nullptr) {
    co_return Status();
  }
  const Status status = co_await require_key_on_any_manager(context, volume.master_key_id());
  if (status.is_ok()) {
    co_return status;
  }
  const std::uint64_t needed_id = co_await read_root_master_key_id(context, volume);
  if (needed_id == volume.master_key_id()) {
    co_return status;
  }
  co_return co_await require_key_on_any_manager(context, needed_id);
}

Future<Status> add_initial_keys(ManagerContext& context, proto::VolumeRecord& volume,
                                proto::Root& root) {
  if (context.master_keys == nullptr) {
    co_return Status();
  }
  if (volume.has_parent()) {
    Result<WrappedKeys> keys = co_await inherit_keys(context, volume, root);
    CO_RETURN_IF_ERROR(keys);
    *root.mutable_keys() = *std::move(keys);
  }
  if (root.keys().empty()) {
    if (volume.master_key_id() == 0) {
      co_return Status();
    }
    const Status status = co_await reload_active_key(context);
    CO_RETURN_IF_ERROR(status);
  }
  const proto::WrappedKey key = generate_distinct_key(*context.master_keys, root.keys());
  root.set_key_id(key.id());
  *root.add_keys() = key;
  volume.set_master_key_id(key.master_key_id());
  co_return Status();
}

Future<Status> add_late_parent_keys(Operation& operation, const proto::VolumeRecord& clone) {
  ManagerContext& context = operation.context;
  // The parent of a converted clone is an image's hidden volume, which never gets a key.
  if (context.master_keys == nullptr || clone.has_legacy_layer()) {
    co_return Status();
  }
  const Result<proto::Root> root =
      co_await read_volume_root(context, clone.id(), clone.root_group_id());
  if (!root.is_ok() || root->is_tombstone() || root->keys_size() > 1) {
    co_return root.get_status();
  }
  Result<WrappedKeys> keys = co_await inherit_keys(context, clone, *root);
  if (!keys.is_ok() || keys->empty()) {
    co_return keys.get_status();
  }
  COUNT_PROBE("manager.late_parent_keys_added");
  proto::RootChanges changes;
  if (root->key_id() == 0) {
    *changes.mutable_own_key() = generate_distinct_key(*context.master_keys, *keys);
  }
  *changes.mutable_stored_keys() = *std::move(keys);
  const auto catalog = co_await change_root(operation, clone.id(), changes);
  co_return catalog.get_status();
}

Future<Result<proto::GetVolumeKeysResponse>> issue_volume_keys(ManagerContext& context,
                                                               std::string host,
                                                               std::uint64_t volume_id) {
  const Result<proto::VolumeRecord> volume = co_await context.records.read_volume(volume_id);
  CO_RETURN_IF_ERROR(volume);
  const Result<KeyAccess> access = co_await authorize_host(context, host, *volume);
  CO_RETURN_IF_ERROR(access);
  proto::GetVolumeKeysResponse response;
  if (context.master_keys == nullptr) {
    co_return response;
  }
  // kUnavailable makes the host ask another manager.
  const Result<proto::Root> root =
      co_await read_volume_root(context, volume_id, volume->root_group_id());
  if (!root.is_ok()) {
    co_return Status(ErrorCode::kUnavailable, std::string(root.get_status().get_message()));
  }
  for (const proto::WrappedKey& key : root->keys()) {
    if (*access == KeyAccess::kWriteKey && key.id() != root->key_id()) {
      continue;
    }
    const Result<VolumeSecret> secret = co_await context.master_keys->unwrap_key(key);
    if (!secret.is_ok()) {
      co_return Status(ErrorCode::kUnavailable, std::string(secret.get_status().get_message()));
    }
    (*response.mutable_keys())[key.id()].assign(reinterpret_cast<const char*>(secret->bytes.data()),
                                                secret->bytes.size());
  }
  co_return std::move(response);
}

}  // namespace twinblk
