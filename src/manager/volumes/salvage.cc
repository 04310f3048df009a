#include "manager/volumes/salvage.h"

#include <algorithm>

#include "backend/root/root_client.h"
#include "backend/volume/map_loader.h"
#include "base/probe.h"
#include "manager/images/clone_creation.h"
#include "manager/images/parent_chain.h"
#include "manager/images/snapshot_access.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/salvage_scan.h"
#include "manager/volumes/salvage_size.h"
#include "manager/volumes/unreadable_ranges.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_check.h"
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

std::unique_ptr<stripe::RootRegister> open_root_register(ManagerContext& context,
                                                         const proto::VolumeRecord& source) {
  return stripe::create_root_register(context.loop, context.rpc_client,
                                      context.volume_roots->get_groups(), VolumeId{source.id()},
                                      stripe::GroupId{source.root_group_id()});
}

// A root waits for its drives for as long as it takes, so this names the cause instead. It fails
// with kRefused if the replicas answer without the root.
Future<Result<proto::Root>> read_source_root(Operation& operation,
                                             const proto::VolumeRecord& source) {
  ManagerContext& context = operation.context;
  const auto root_register = open_root_register(context, source);
  Result<proto::Root> root =
      co_await limit_duration(context.loop, kRootTimeout, root_register->read_root());
  if (!root.is_ok()) {
    const bool is_missing = root.get_status().get_code() == ErrorCode::kRefused;
    co_return make_error(
        is_missing ? ErrorCode::kRefused : ErrorCode::kFailedPrecondition,
        "cannot read the root of volume {} in group {:x}: {}. If `twinblk status` shows a storage "
        "node that is down or lacks its device, restore it and repeat the salvage",
        source.name(), source.root_group_id(), root.get_status().get_message());
  }
  co_return std::move(root);
}

Future<Result<bool>> check_map_is_lost(Operation& operation, const proto::VolumeRecord& source,
                                       proto::Root root) {
  ManagerContext& context = operation.context;
  operation.pending_step =
      fmt::format("the storage nodes have not returned the map of volume {}", source.name());
  SnapshotAccess& access = context.volume_roots->get_snapshot_access();
  const stripe::VolumeOptions options{.volume_id = VolumeId{source.id()}, .memory = access.memory};
  co_await context.volume_roots->get_groups().read_current_groups();
  const auto store = access.stripe_client.open_store(options.volume_id, Epoch{0});
  const auto root_register = open_root_register(context, source);
  co_return co_await stripe::check_map_is_lost(context.loop, *store, *root_register, options,
                                               std::move(root));
}

struct SourceState {
  std::optional<proto::Root> root;  // Absent if it is lost.
  // No lease holder can add the snapshot that a clone needs.
  bool needs_full_copy = false;
  SalvageLayers layers;        // What remains for a full copy.
  WrappedKeys inherited_keys;  // Without a root: those of the parent that `layers` includes.
};

// B5: no lease holder acquires a root below its anchor.
bool is_root_outdated(const proto::VolumeRecord& source, const proto::Root& root) {
  return !stripe::get_root_version(root).satisfies_anchor(decode_root_anchor(source));
}

Future<Status> destage_intact_log(Operation& operation, const proto::VolumeRecord& source,
                                  const proto::Root& root) {
  const auto cluster = co_await operation.context.records.read_record<proto::ClusterRecord>(
      std::string(kClusterKey));
  CO_RETURN_IF_ERROR(cluster);
  // After an accepted loss, any volume may have lost blocks, or inherit them.
  Result<bool> has_lost_blocks = cluster->abandon_count() > 0 || root.has_lost_blocks();
  if (!*has_lost_blocks && root.has_parent()) {
    const auto parent = open_snapshot(operation.context, decode_snapshot_address(root.parent()));
    has_lost_blocks = co_await parent->check_for_lost_blocks();
    // An ancestor has lost its map or its root.
    if (const ErrorCode code = has_lost_blocks.get_status().get_code();
        code == ErrorCode::kCorruption || code == ErrorCode::kRefused) {
      has_lost_blocks = true;
    }
    CO_RETURN_IF_ERROR(has_lost_blocks);
  }
  // Nothing records a page that is corrupt beyond its code.
  if (!*has_lost_blocks) {
    admin::v1::CheckVolumeRequest check_request;
    check_request.set_name(source.name());
    const Result<admin::v1::VolumeCheck> check =
        co_await try_check_volume(operation, check_request);
    has_lost_blocks =
        check.is_ok() &&
        check->lost_block_count() + check->lost_map_page_count() + check->lost_stripe_count() > 0;
  }
  if (!*has_lost_blocks) {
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

Future<Result<SourceState>> prepare_source(Operation& operation,
                                           const proto::VolumeRecord& source) {
  const VolumeHealth health =
      co_await check_volume_health(operation.context, source, /*probes_all_silent_hosts=*/true);
  if (health.is_refused) {
    // A root lease waits until the refusal has lasted.
    operation.first_refusal_time =
        operation.first_refusal_time.value_or(operation.context.loop.get_time());
  } else if (health.has_partial_view) {
    co_return make_error(ErrorCode::kFailedPrecondition, "volume {} may be intact: {}",
                         source.name(), health.problem);
  }
  if (source.root_commit_number() == 0) {
    co_return make_error(ErrorCode::kTimeout, "volume {} has no root yet", source.name());
  }
  const Result<proto::Root> root = co_await read_source_root(operation, source);
  if (root.get_status().get_code() == ErrorCode::kRefused) {
    co_return SourceState{.needs_full_copy = true};
  }
  CO_RETURN_IF_ERROR(root);
  SourceState state{.root = *root};
  if (is_root_outdated(source, *root)) {
    state.needs_full_copy = true;
    co_return std::move(state);
  }
  // A holder that has the whole map in memory replaces the lost part at its next checkpoint.
  if (!health.holder_report.is_serving() || !health.holder_report.problem().empty()) {
    const Result<bool> is_map_lost = co_await check_map_is_lost(operation, source, *root);
    CO_RETURN_IF_ERROR(is_map_lost);
    state.needs_full_copy = *is_map_lost;
  }
  if (!state.needs_full_copy && !health.is_refused) {
    const Status status = co_await destage_intact_log(operation, source, *root);
    CO_RETURN_IF_ERROR(status);
  }
  co_return std::move(state);
}

WrappedKeys list_source_keys(const proto::VolumeRecord& source, const SourceState& state) {
  WrappedKeys keys = state.root ? state.root->keys() : state.inherited_keys;
  if (!state.root && source.has_log_key()) {
    *keys.Add() = source.log_key();
  }
  return keys;
}

Future<Result<NamedVolume>> create_target(Operation& operation,
                                          const admin::v1::SalvageVolumeRequest& request,
                                          const proto::VolumeRecord& source,
                                          const SourceState& state, const SalvagedLog& log) {
  // A restored record may precede a growth. The root of an earlier release has no size.
  proto::VolumeRecord grown_source = source;
  grown_source.set_size_bytes(
      std::max(source.size_bytes(), state.root ? state.root->size_bytes() : 0));
  Future<Result<std::uint64_t>> size_query =
      state.needs_full_copy ? find_full_copy_size(grown_source, *state.layers.volume, log)
                            : find_salvage_size(operation.context, grown_source, *state.root);
  const Result<std::uint64_t> size_bytes = co_await size_query;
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
  target.name.mutable_salvage()->set_is_full_copy(state.needs_full_copy);
  if (!state.needs_full_copy) {
    *record.mutable_parent() = make_parent(source, /*snapshot_id=*/0, *size_bytes);
    const Status status = co_await add_unlisted_ancestors(operation.context, *state.root, record);
    CO_RETURN_IF_ERROR(status);
  }
  // A clone of an encrypted volume gets its key with those that it inherits.
  if (const bool is_plaintext = list_source_keys(source, state).empty();
      is_plaintext || state.needs_full_copy) {
    const Result<std::uint64_t> master_key_id = co_await select_master_key(operation);
    // A lost master key must not prevent the salvage of a volume that never needed it.
    if (!is_plaintext || operation.needs_other_manager) {
      CO_RETURN_IF_ERROR(master_key_id);
    }
    record.set_master_key_id(master_key_id.is_ok() ? *master_key_id : 0);
  }
  const Status status = co_await assign_responsive_root_group(operation, record);
  CO_RETURN_IF_ERROR(status);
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

// Deletes an incomplete target, and asks for another attempt.
Future<Status> reject_target(Operation& operation, const proto::VolumeRecord& source,
                             const NamedVolume& target) {
  if (target.name.salvage().is_complete()) {
    co_return make_outdated_target_error(source, target.get_record().name(),
                                         "differs from what the backend holds now");
  }
  COUNT_PROBE("manager.salvage_restarted");
  const Status status = co_await delete_volume_record(operation, target.get_record());
  CO_RETURN_IF_ERROR(status);
  co_return Status(ErrorCode::kConflict, "the source has changed, so the salvage starts again");
}

// Accepts another command's target only if it has the source's current contents.
Future<Status> adopt_target(Operation& operation, const proto::VolumeRecord& source,
                            const NamedVolume& target) {
  const Result<proto::Root> root = co_await read_source_root(operation, source);
  CO_RETURN_IF_ERROR(root);
  // Every write and every revert of the source advances its destaged sequence.
  if (target.name.salvage().has_source_sequence() &&
      target.name.salvage().source_sequence() == root->destaged_sequence()) {
    co_return Status();
  }
  co_return co_await reject_target(operation, source, target);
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
  // The scan would take every block for unreadable.
  const Result<proto::Root> root = co_await read_source_root(operation, source);
  CO_RETURN_IF_ERROR(root);
  const Result<bool> is_map_lost = co_await check_map_is_lost(operation, source, *root);
  CO_RETURN_IF_ERROR(is_map_lost);
  if (*is_map_lost) {
    co_return make_error(ErrorCode::kTimeout, "volume {} has no complete checkpoint",
                         source.name());
  }
  co_return co_await replace_unreadable_blocks(operation, target);
}

Future<Status> load_inherited_keys(ManagerContext& context, const proto::ParentSnapshot& parent,
                                   SourceState& state) {
  const Result<proto::Root> root =
      co_await read_volume_root(context, parent.volume_id(), parent.root_group_id());
  if (root.is_ok()) {
    state.inherited_keys = root->keys();
  }
  co_return root.get_status().get_code() == ErrorCode::kRefused ? Status() : root.get_status();
}

Future<Status> load_remaining_contents(Operation& operation, const proto::VolumeRecord& source,
                                       SourceState& state, SalvagedLog& log) {
  operation.pending_step =
      fmt::format("the search for the stripes of volume {} is incomplete", source.name());
  const Sequence destaged{state.root ? state.root->destaged_sequence() : 0};
  Status status = co_await log.load_index(destaged);
  CO_RETURN_IF_ERROR(status);
  Result<SalvageLayers> layers =
      co_await open_source_layers(operation.context, source, state.root, log.get_trim_sequence());
  CO_RETURN_IF_ERROR(layers);
  state.layers = *std::move(layers);
  if (!state.root && source.has_parent()) {
    status = co_await load_inherited_keys(operation.context, source.parent(), state);
    CO_RETURN_IF_ERROR(status);
  }
  if (!state.layers.has_stripes && log.list_ranges(stripe::kAllBlocks).empty()) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "cannot read the root of volume {} in group {:x}, and no reachable stripe or log has "
        "a write of it, so nothing can be salvaged unless a drive returns with the "
        "root",
        source.name(), source.root_group_id());
  }
  co_return Status();
}

Future<Status> complete_full_copy(Operation& operation, const proto::VolumeRecord& source,
                                  const SourceState& state, SalvagedLog& log, NamedVolume& target) {
  proto::Salvage& salvage = *target.name.mutable_salvage();
  const std::uint64_t sequence = to_integer(log.get_last_sequence());
  if (salvage.has_source_sequence() && salvage.source_sequence() != sequence) {
    co_return co_await reject_target(operation, source, target);
  }
  if (salvage.is_complete()) {
    co_return Status();
  }
  salvage.set_source_sequence(sequence);
  salvage.set_has_outdated_blocks(state.layers.has_stripes || log.is_incomplete());
  RemainingContents contents{
      .layers = state.layers,
      .log = log,
      .keys = list_source_keys(source, state),
      .block_count = divide_rounding_up(target.get_record().size_bytes(), kBlockSize)};
  if (!contents.keys.empty() && operation.context.master_keys == nullptr) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "volume {} is encrypted, but manager {} has no master key", source.name(),
                         operation.context.node_name);
  }
  const Status status = co_await complete_root_creation(operation, target.view);
  CO_RETURN_IF_ERROR(status);
  co_return co_await copy_remaining_blocks(operation, target, std::move(contents));
}

// `target` is kNotFound if it does not exist yet.
Future<Status> salvage_into_target(Operation& operation,
                                   const admin::v1::SalvageVolumeRequest& request,
                                   const proto::VolumeRecord& source, Result<NamedVolume>& target) {
  Result<SourceState> state = co_await prepare_source(operation, source);
  CO_RETURN_IF_ERROR(state);
  SalvagedLog log(operation.context, source);
  if (state->needs_full_copy) {
    const Status status = co_await load_remaining_contents(operation, source, *state, log);
    CO_RETURN_IF_ERROR(status);
  }
  if (!target.is_ok()) {
    target = co_await create_target(operation, request, source, *state, log);
    CO_RETURN_IF_ERROR(target);
  }
  if (target->name.salvage().is_full_copy() != state->needs_full_copy) {
    co_return co_await reject_target(operation, source, *target);
  }
  Future<Status> completion = state->needs_full_copy
                                  ? complete_full_copy(operation, source, *state, log, *target)
                                  : complete_target(operation, source, *target);
  co_return co_await completion;
}

}  // namespace

Future<bool> check_snapshot_survives_lost_map(Operation& operation, std::uint64_t volume_id,
                                              std::uint64_t snapshot_id) {
  const Result<proto::VolumeRecord> record =
      co_await operation.context.records.read_volume(volume_id);
  if (!record.is_ok()) {
    co_return false;
  }
  const Result<proto::Root> root = co_await read_source_root(operation, *record);
  if (!root.is_ok()) {
    co_return false;
  }
  const Result<bool> is_map_lost = co_await check_map_is_lost(operation, *record, *root);
  if (!is_map_lost.is_ok() || !*is_map_lost) {
    co_return false;
  }
  const std::unique_ptr<LayeredVolume> snapshot =
      open_snapshot(operation.context, {VolumeId{volume_id}, record->root_group_id(), snapshot_id});
  const BlockRange first_block{0, 1};
  const auto allocated = co_await snapshot->find_allocated_ranges(first_block);
  co_return allocated.is_ok();
}

Future<Result<admin::v1::Volume>> try_salvage_volume(
    Operation& operation, const admin::v1::SalvageVolumeRequest& request) {
  const Result<NamedVolume> source = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(source);
  CO_RETURN_IF_ERROR(require_finished_salvage(source->name, source->get_record()));
  Operation target_lookup(operation.services);
  Result<NamedVolume> target = co_await read_named_volume(target_lookup, request.target_name());
  const bool is_new = target.get_status().get_code() == ErrorCode::kNotFound;
  if (!is_new) {
    CO_RETURN_IF_ERROR(target);
    CO_RETURN_IF_ERROR(check_existing_target(operation, source->get_record(), *target));
  }
  if (is_new || !target->name.salvage().is_complete() ||
      target->name.salvage().command_id() != operation.get_command_id()) {
    const Status status =
        co_await salvage_into_target(operation, request, source->get_record(), target);
    CO_RETURN_IF_ERROR(status);
  }
  admin::v1::Volume volume = describe_volume(target->name, target->get_record());
  describe_unreadable_ranges(target->name.salvage(), volume);
  co_return volume;
}

}  // namespace twinblk
