#include "manager/volumes/salvage.h"

#include <algorithm>

#include "backend/root/root_client.h"
#include "base/probe.h"
#include "manager/images/clone_creation.h"
#include "manager/images/parent_chain.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/salvage_scan.h"
#include "manager/volumes/salvage_size.h"
#include "manager/volumes/unreadable_ranges.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_roots.h"

namespace twinblk {
namespace {

constexpr Duration kRootTimeout = std::chrono::seconds(20);

Status make_outdated_target_error(const proto::VolumeRecord& source, const std::string& target_name,
                                  std::string_view cause) {
  return make_error(ErrorCode::kAlreadyExists,
                    "volume {} is from an earlier salvage of {} and {}; pass --to with a new name",
                    target_name, source.name(), cause);
}

Status check_existing_target(const Operation& operation, const proto::VolumeRecord& source,
                             const NamedVolume& target) {
  const proto::Salvage& salvage = target.name.salvage();
  const proto::VolumeRecord& record = target.get_record();
  if (salvage.source_volume_id() != source.id()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume {} exists and is not a salvaged copy of {}; choose another name",
                      record.name(), source.name());
  }
  if (salvage.is_complete() && salvage.command_id() == operation.get_command_id()) {
    return {};
  }
  // It may have been completed and written since the record was stored.
  if (is_unverified(record)) {
    return make_outdated_target_error(source, record.name(), "is refused itself");
  }
  if (record.attachment().generation() != 0) {
    return make_outdated_target_error(source, record.name(), "was attached since");
  }
  if (record.size_bytes() < source.size_bytes()) {
    return make_outdated_target_error(source, record.name(), "is smaller than its source is now");
  }
  return {};
}

// A root waits for its drives for as long as it takes, so this names the cause instead.
Future<Result<proto::Root>> read_source_root(Operation& operation,
                                             const proto::VolumeRecord& source) {
  ManagerContext& context = operation.context;
  const auto root_register = stripe::create_root_register(
      context.loop, context.rpc_client, context.volume_roots->get_groups(), VolumeId{source.id()},
      stripe::GroupId{source.root_group_id()});
  Result<proto::Root> root =
      co_await limit_duration(context.loop, kRootTimeout, root_register->read_root());
  if (!root.is_ok()) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "cannot read the root of volume {} in group {:x}: {}. If `twinblk status` shows a storage "
        "node that is down or lacks its device, restore it and repeat the salvage",
        source.name(), source.root_group_id(), root.get_status().get_message());
  }
  co_return std::move(root);
}

Future<Status> prepare_source(Operation& operation, const proto::VolumeRecord& source) {
  const VolumeHealth health = co_await check_volume_health(operation.context, source);
  if (health.is_refused) {
    // A root lease waits until the refusal has lasted.
    operation.first_refusal_time =
        operation.first_refusal_time.value_or(operation.context.loop.get_time());
    co_return Status();
  }
  if (health.has_partial_view) {
    co_return make_error(ErrorCode::kFailedPrecondition, "volume {} may be intact: {}",
                         source.name(), health.problem);
  }
  const auto cluster = co_await operation.context.records.read_record<proto::ClusterRecord>(
      std::string(kClusterKey));
  CO_RETURN_IF_ERROR(cluster);
  // After an accepted loss, any volume may have lost blocks, or inherit them.
  if (cluster->abandon_count() == 0) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "volume {} is not refused, and a salvaged copy would lack its recent "
                         "writes; attach it and copy it with an NBD client instead",
                         source.name());
  }
  // The log is intact, and may replace lost blocks.
  admin::v1::DestageVolumeRequest request;
  request.set_name(source.name());
  const Result<admin::v1::Volume> destaged = co_await try_destage_volume(operation, request);
  co_return destaged.get_status();
}

Future<Result<NamedVolume>> create_target(Operation& operation,
                                          const admin::v1::SalvageVolumeRequest& request,
                                          const proto::VolumeRecord& source) {
  if (source.root_commit_number() == 0) {
    co_return make_error(ErrorCode::kTimeout, "volume {} has no root yet", source.name());
  }
  const Result<proto::Root> root = co_await read_source_root(operation, source);
  CO_RETURN_IF_ERROR(root);
  const Result<std::uint64_t> size_bytes =
      co_await find_salvage_size(operation.context, source, *root);
  CO_RETURN_IF_ERROR(size_bytes);
  NamedVolume target;
  target.name.mutable_salvage()->set_source_name(source.name());
  target.name.mutable_salvage()->set_source_volume_id(source.id());
  target.name.mutable_salvage()->set_command_id(operation.get_command_id());
  proto::VolumeRecord& record = *target.view.mutable_volume();
  record.set_name(request.target_name());
  record.set_size_bytes(*size_bytes);
  record.set_paid_iops(source.paid_iops());
  record.set_weight(source.weight());
  record.set_limit_iops(source.limit_iops());
  *record.mutable_parent() = make_parent(source, /*snapshot_id=*/0, *size_bytes);
  const Status status = co_await add_unlisted_ancestors(operation.context, *root, record);
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(assign_root_group(operation, record));
  Transaction conditions;
  co_return co_await insert_volume(operation, std::move(target), std::move(conditions));
}

// Takes the source's snapshot, unless the target has one, and notes its sequence in `target`.
Future<Status> take_snapshot(Operation& operation, NamedVolume& target) {
  const Status status = co_await complete_root_creation(operation, target.view);
  CO_RETURN_IF_ERROR(status);
  const proto::ParentSnapshot& parent = target.get_record().parent();
  proto::RootChanges no_changes;
  const auto catalog = co_await change_root(operation, parent.volume_id(), std::move(no_changes));
  CO_RETURN_IF_ERROR(catalog);
  for (const proto::SnapshotCatalog::Snapshot& snapshot : catalog->snapshots()) {
    if (snapshot.id() == parent.snapshot_id()) {
      target.name.mutable_salvage()->set_source_sequence(snapshot.sequence());
    }
  }
  co_return Status();
}

// Accepts another command's target only if it has the source's current contents. Otherwise it
// deletes an incomplete one, and asks for another attempt.
Future<Status> adopt_target(Operation& operation, const proto::VolumeRecord& source,
                            const NamedVolume& target) {
  const Result<proto::Root> root = co_await read_source_root(operation, source);
  CO_RETURN_IF_ERROR(root);
  // Every write and every revert of the source advances its destaged sequence.
  if (target.name.salvage().has_source_sequence() &&
      target.name.salvage().source_sequence() == root->destaged_sequence()) {
    co_return Status();
  }
  if (target.name.salvage().is_complete()) {
    co_return make_outdated_target_error(source, target.get_record().name(),
                                         "differs from what the backend holds now");
  }
  COUNT_PROBE("manager.salvage_restarted");
  const Status status = co_await delete_volume_record(operation, target.get_record());
  CO_RETURN_IF_ERROR(status);
  co_return Status(ErrorCode::kConflict, "the source has changed, so the salvage starts again");
}

Future<Status> complete_target(Operation& operation, const proto::VolumeRecord& source,
                               NamedVolume& target) {
  const bool is_complete = target.name.salvage().is_complete();
  // The incomplete copy of an earlier release has no parent, and is never current.
  if (!is_complete && target.get_record().has_parent()) {
    const Status status = co_await take_snapshot(operation, target);
    CO_RETURN_IF_ERROR(status);
  }
  if (target.name.salvage().command_id() != operation.get_command_id() ||
      !target.name.salvage().has_source_sequence()) {
    const Status status = co_await adopt_target(operation, source, target);
    CO_RETURN_IF_ERROR(status);
  }
  if (is_complete) {
    co_return Status();
  }
  co_return co_await replace_unreadable_blocks(operation, target);
}

}  // namespace

Future<Result<admin::v1::Volume>> try_salvage_volume(
    Operation& operation, const admin::v1::SalvageVolumeRequest& request) {
  const Result<NamedVolume> source = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(source);
  Operation target_lookup(operation.services);
  Result<NamedVolume> target = co_await read_named_volume(target_lookup, request.target_name());
  const bool is_new = target.get_status().get_code() == ErrorCode::kNotFound;
  if (!is_new) {
    CO_RETURN_IF_ERROR(target);
    CO_RETURN_IF_ERROR(check_existing_target(operation, source->get_record(), *target));
  }
  if (is_new || !target->name.salvage().is_complete() ||
      target->name.salvage().command_id() != operation.get_command_id()) {
    Status status = co_await prepare_source(operation, source->get_record());
    CO_RETURN_IF_ERROR(status);
    if (is_new) {
      target = co_await create_target(operation, request, source->get_record());
    }
    CO_RETURN_IF_ERROR(target);
    status = co_await complete_target(operation, source->get_record(), *target);
    CO_RETURN_IF_ERROR(status);
  }
  admin::v1::Volume volume = describe_volume(target->name, target->get_record());
  describe_unreadable_ranges(target->name.salvage(), volume);
  co_return volume;
}

}  // namespace twinblk
