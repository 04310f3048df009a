#include "manager/images/clone_creation.h"

#include <string>
#include <utility>

#include "backend/api/layered_volume.h"
#include "backend/api/root_register.h"
#include "backend/volume/map/snapshot_catalog.h"
#include "base/probe.h"
#include "manager/images/deferred_references.h"
#include "manager/images/image_catalog.h"
#include "manager/images/parent_chain.h"
#include "manager/images/snapshot_references.h"
#include "manager/keys/root_keys.h"
#include "manager/snapshots/snapshot_records.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_deletion.h"

namespace twinblk {
namespace {

// A root has room for more, so that a volume at this limit can still be salvaged, and an image that
// an earlier release made of one can be cloned.
constexpr int kMaxLineageKeyCount = 48;
static_assert(kMaxLineageKeyCount < stripe::kMaxRootKeyCount);

// What the name of an image or a snapshot denotes.
struct NamedParent {
  std::string description;
  std::uint64_t volume_id = 0;
  std::uint64_t snapshot_id = 0;
  std::uint64_t size_bytes = 0;
  Transaction::Comparison comparison;
};

Future<Result<NamedParent>> find_parent_image(ManagerContext& context, std::string name,
                                              proto::VolumeRecord& clone) {
  const Result<proto::ImageRecord> record = co_await read_image(context, name);
  CO_RETURN_IF_ERROR(record);
  if (record->revision() == 0) {
    co_return make_error(ErrorCode::kNotFound, "image {} does not exist; see `twinblk image list`",
                         name);
  }
  if (!record->is_complete()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "image {0} is incomplete; wait for `twinblk image create {0} "
                         "--from-volume {1}`, or repeat it",
                         name, record->source_name());
  }
  *clone.mutable_image() = record->image();
  NamedParent parent{"image " + name,
                     record->source_volume_id(),
                     record->image().id(),
                     record->image().size_bytes(),
                     {make_image_key(name), record->revision()}};
  co_return std::move(parent);
}

Future<Result<NamedParent>> find_parent_snapshot(ManagerContext& context, std::string name,
                                                 proto::VolumeRecord& clone) {
  const Result<proto::SnapshotRecord> record = co_await find_snapshot(context, name);
  CO_RETURN_IF_ERROR(record);
  clone.set_parent_name(name);
  NamedParent parent{"snapshot " + name,
                     record->volume_id(),
                     record->id(),
                     record->size_bytes(),
                     {make_snapshot_key(record->volume_id(), record->name()), record->revision()}};
  co_return std::move(parent);
}

// No command can flatten a deleted volume, so the creation of a clone does.
Future<Status> limit_chain_length(ManagerContext& context, proto::VolumeRecord parent,
                                  std::string description) {
  if (list_ancestor_ids(context.cache, parent).size() < kMaxParentCount) {
    co_return Status();
  }
  if (!is_hidden(parent)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "a clone of {} would have more than {} ancestors; run `twinblk volume "
                         "flatten` on volume {} or on one of its ancestors",
                         description, kMaxParentCount, parent.name());
  }
  if (!parent.should_flatten()) {
    COUNT_PROBE("image.deleted_parent_flattened");
    parent.set_should_flatten(true);
    const std::string key = make_volume_key(parent.id());
    const Result<proto::VolumeRecord> stored = co_await context.records.write_record(key, parent);
    CO_RETURN_IF_ERROR(stored);
  }
  co_return make_error(ErrorCode::kTimeout,
                       "{} is being flattened, since a clone would have more than {} ancestors",
                       description, kMaxParentCount);
}

// kNotFound means that the snapshot will never be in its root. Sets `generations` to those that the
// snapshot sees, if they are known.
Future<Status> add_clone_reference(Operation& operation, const proto::VolumeRecord& clone,
                                   stripe::GenerationSet& generations) {
  const proto::SnapshotReference reference = make_clone_reference(clone);
  proto::RootChanges changes;
  if (reference.snapshot_id() == make_salvage_snapshot_id(clone.id())) {
    changes = make_hidden_snapshot_changes(reference);
  } else {
    *changes.add_added_references() = reference;
  }
  const Result<proto::VolumeRecord> parent =
      co_await operation.context.records.read_volume(clone.parent().volume_id());
  CO_RETURN_IF_ERROR(parent);
  RootChangeOptions options;
  for (const proto::PendingSnapshot& pending : parent->pending_snapshots()) {
    if (pending.id() == reference.snapshot_id()) {
      options.min_destaged_sequence = Sequence{pending.sequence()};
    }
  }
  const auto catalog = co_await change_root(operation, parent->id(), changes, options);
  Status status = catalog.get_status();
  if (status.get_code() == ErrorCode::kRefused) {
    status = co_await defer_clone_reference(operation, clone, status);
  }
  CO_RETURN_IF_ERROR(status);
  if (const auto* snapshot =
          catalog.is_ok() ? stripe::find_snapshot(*catalog, reference.snapshot_id()) : nullptr) {
    generations = stripe::list_snapshot_generations(*catalog, *snapshot);
  }
  co_return co_await add_late_parent_keys(operation, clone);
}

Status make_deletion_error(const proto::VolumeRecord& clone) {
  return make_error(ErrorCode::kFailedPrecondition, "a concurrent command deleted volume {}",
                    clone.name());
}

// The deletion of the clone may have removed its reference before this call added it.
Future<Status> repeat_deletion(ManagerContext& context, proto::VolumeRecord clone) {
  COUNT_PROBE("image.clone_deleted_during_creation");
  Transaction transaction;
  clone.clear_revision();
  clone.set_deletion_phase(proto::VolumeRecord::UNREFERENCED);
  add_volume_deletion(clone, context.store.get_history().generation.generation(), transaction);
  const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  co_return make_deletion_error(clone);
}

}  // namespace

proto::ParentSnapshot make_parent(const proto::VolumeRecord& volume, std::uint64_t snapshot_id,
                                  std::uint64_t size_bytes) {
  proto::ParentSnapshot parent;
  parent.set_volume_id(volume.id());
  parent.set_root_group_id(volume.root_group_id());
  parent.set_snapshot_id(snapshot_id);
  parent.set_block_count(divide_rounding_up(size_bytes, kBlockSize));
  parent.set_is_incomplete(true);
  return parent;
}

Status require_complete_clone(const proto::VolumeRecord& volume) {
  if (volume.parent().is_incomplete()) {
    return make_error(ErrorCode::kTimeout,
                      "volume {} is an incomplete clone, which waits for its parent's destage",
                      volume.name());
  }
  return {};
}

Future<Status> require_key_capacity(ManagerContext& context, proto::VolumeRecord volume) {
  if (volume.master_key_id() == 0) {
    co_return Status();
  }
  const Result<proto::Root> root =
      co_await read_volume_root(context, volume.id(), volume.root_group_id());
  CO_RETURN_IF_ERROR(root);
  if (root->keys_size() >= kMaxLineageKeyCount) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "a clone of volume {0} would descend from {1} encrypted volumes, flattened "
        "ones included; export and import {0} instead",
        volume.name(), root->keys_size());
  }
  co_return Status();
}

Future<Result<Transaction>> set_clone_parent(ManagerContext& context,
                                             const admin::v1::CreateVolumeRequest& request,
                                             proto::VolumeRecord& volume) {
  Transaction conditions;
  if (request.image().empty() && request.snapshot().empty()) {
    co_return conditions;
  }
  if (!request.image().empty() && !request.snapshot().empty()) {
    co_return Status(ErrorCode::kInvalidArgument, "image and snapshot exclude each other");
  }
  if (request.is_unencrypted()) {
    co_return Status(ErrorCode::kInvalidArgument, "a clone cannot be unencrypted");
  }
  Future<Result<NamedParent>> lookup =
      request.image().empty() ? find_parent_snapshot(context, request.snapshot(), volume)
                              : find_parent_image(context, request.image(), volume);
  const Result<NamedParent> parent = co_await lookup;
  CO_RETURN_IF_ERROR(parent);
  if (volume.size_bytes() == 0) {
    volume.set_size_bytes(parent->size_bytes);
  }
  if (volume.size_bytes() < parent->size_bytes) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "size_bytes={} is smaller than {} with size_bytes={}", volume.size_bytes(),
                         parent->description, parent->size_bytes);
  }
  Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  if (context.cache.find_volume(parent->volume_id) == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "{} was deleted", parent->description);
  }
  const proto::VolumeRecord parent_volume = *context.cache.find_volume(parent->volume_id);
  if (parent_volume.root_commit_number() == 0) {
    co_return make_error(ErrorCode::kTimeout, "{} has no root yet", parent->description);
  }
  CO_RETURN_IF_ERROR(require_complete_clone(parent_volume));
  status = co_await limit_chain_length(context, parent_volume, parent->description);
  CO_RETURN_IF_ERROR(status);
  if (request.image().empty()) {
    status = co_await require_key_capacity(context, parent_volume);
    CO_RETURN_IF_ERROR(status);
  }
  *volume.mutable_parent() = make_parent(parent_volume, parent->snapshot_id, parent->size_bytes);
  conditions.comparisons.push_back(parent->comparison);
  co_return conditions;
}

Future<Status> complete_clone(Operation& operation, proto::VolumeView& view) {
  const proto::VolumeRecord clone = view.volume();
  if (!clone.parent().is_incomplete() || is_unverified(clone)) {
    co_return Status();
  }
  stripe::GenerationSet generations;
  const Status status = co_await add_clone_reference(operation, clone, generations);
  Result<proto::VolumeView> current = co_await operation.context.records.read_view(clone.id());
  if (current.get_status().get_code() == ErrorCode::kNotFound) {
    co_return co_await repeat_deletion(operation.context, clone);
  }
  CO_RETURN_IF_ERROR(current);
  // Callers keep references to the record.
  *view.mutable_volume() = current->volume();
  *view.mutable_nodes() = current->nodes();
  if (is_hidden(view.volume())) {
    co_return make_deletion_error(clone);
  }
  if (!view.volume().parent().is_incomplete()) {
    co_return Status();
  }
  // A converted clone has data of its own before it is complete.
  if (status.get_code() == ErrorCode::kNotFound && !clone.has_legacy_layer() &&
      view.volume().attachment().generation() == 0) {
    COUNT_PROBE("image.clone_of_deleted_snapshot_removed");
    const Status deletion = co_await delete_volume_record(operation, view.volume());
    CO_RETURN_IF_ERROR(deletion);
    co_return make_error(ErrorCode::kNotFound,
                         "volume {} was not created, because its parent was deleted: {}",
                         clone.name(), status.get_message());
  }
  CO_RETURN_IF_ERROR(status);
  view.mutable_volume()->mutable_parent()->clear_is_incomplete();
  view.mutable_volume()->clear_parent_generations();
  for (const BlockRange& range : generations) {
    proto::GenerationRange& stored = *view.mutable_volume()->add_parent_generations();
    stored.set_first_generation(range.first);
    stored.set_generation_count(range.count);
  }
  Transaction transaction;
  co_return co_await commit_volume(operation, view, std::move(transaction));
}

}  // namespace twinblk
