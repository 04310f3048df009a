#include "manager/volumes/root_maintenance.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "backend/client/stripe_client.h"
#include "backend/root/root_client.h"
#include "backend/volume/snapshot_reader.h"
#include "base/probe.h"
#include "manager/images/deferred_references.h"
#include "manager/placement/group_controller.h"
#include "manager/restore/metadata_completeness.h"
#include "manager/snapshots/snapshot_records.h"
#include "manager/status/lost_block_monitor.h"
#include "manager/volumes/abandoned_volumes.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/log_key_copier.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/root_leases.h"
#include "manager/volumes/volume_deletion.h"
#include "metadata/lease/root_lease_transitions.h"

namespace twinblk {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kStepTimeout = std::chrono::seconds(20);
// A holder gives up recoding while the backend is nearly full, or a stripe is unreadable.
constexpr Duration kRecodingInterval = std::chrono::minutes(1);
constexpr std::size_t kMaxTaskCount = 64;

bool needs_parent_release(const proto::VolumeRecord& record) {
  return record.has_released_parent() && !is_unverified(record);
}

// Succeeds if the parent is deleted too.
Future<Status> remove_clone_reference(Operation& operation, std::uint64_t clone_id,
                                      std::uint64_t parent_id, std::uint64_t snapshot_id) {
  proto::RootChanges changes;
  proto::SnapshotReference& reference = *changes.add_removed_references();
  reference.set_snapshot_id(snapshot_id);
  reference.set_kind(proto::SnapshotReference::CLONE);
  reference.set_owner_id(clone_id);
  const Status removal = co_await remove_deferred_reference(operation.context, parent_id, clone_id);
  CO_RETURN_IF_ERROR(removal);
  while (true) {
    const auto catalog = co_await change_root(operation, parent_id, changes);
    if (catalog.is_ok() || catalog.get_status().get_code() == ErrorCode::kNotFound) {
      COUNT_PROBE("manager.clone_reference_removed");
      co_return Status();
    }
    const Status status = co_await operation.wait_before_retry(catalog.get_status());
    CO_RETURN_IF_ERROR(status);
  }
}

// A clone, image or export has a record before it has a reference, so verified records list them
// all.
Future<Result<bool>> check_records_refer_to(ManagerContext& context, std::uint64_t volume_id) {
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const MetadataCache& cache = context.cache;
  const auto is_clone = [&](const proto::VolumeRecord& record) {
    return record.parent().volume_id() == volume_id;
  };
  const auto is_image = [&](const proto::ImageRecord& record) {
    return record.source_volume_id() == volume_id;
  };
  const auto may_be_export = [&](const KeyValue& entry) {
    const auto record = parse_record<proto::SnapshotExportRecord>(entry);
    return !record.is_ok() || record->snapshot().volume_id() == volume_id;
  };
  const std::vector<KeyValue> exports =
      context.store.get_replica().list_entries(std::string(kSnapshotExportKeyPrefix));
  co_return !require_complete_metadata(context).is_ok() ||
      std::ranges::any_of(std::views::values(cache.get_volumes()), is_clone) ||
      std::ranges::any_of(std::views::values(cache.get_image_table().get_images()), is_image) ||
      std::ranges::any_of(exports, may_be_export);
}

// True if the checkpoint, the index or a commit record is lost, and with it the references.
Future<bool> check_for_lost_map(ManagerContext& context, stripe::GroupDirectory& groups,
                                stripe::RootRegister& root_register, VolumeId volume_id) {
  stripe::StripeClient client(context.loop, context.rpc_client, groups);
  const auto store = client.open_store(volume_id, Epoch{0});
  // No snapshot has the id zero, so an intact map gives kNotFound.
  stripe::SnapshotReaderOptions options{.volume_id = volume_id,
                                        .memory = stripe::create_map_memory(kMiB)};
  const Result<std::unique_ptr<stripe::SnapshotReader>> reader =
      co_await stripe::open_snapshot_reader(context.loop, *store, root_register, options);
  co_return reader.get_status().get_code() == ErrorCode::kCorruption;
}

}  // namespace

RootMaintenance::RootMaintenance(AdminServices& services, stripe::GroupDirectory& groups)
    : services_(services), context_(services.context), groups_(groups), task_(run_continuously()) {}

Future<> RootMaintenance::run_continuously() {
  const Future<> log_key_copies = copy_log_keys_continuously(context_);
  const Future<> lost_block_reports = monitor_lost_blocks(context_);
  const Future<> abandoned_volume_deletions = delete_abandoned_volumes(services_, groups_);
  while (true) {
    co_await context_.loop.sleep_for(kPollInterval);
    if (context_.store.check_state().is_ok()) {
      start_volume_tasks();
      start_recoding_tasks();
      start_tombstone_tasks();
    }
  }
}

void RootMaintenance::start_volume_tasks() {
  std::vector<std::uint64_t> held_ids;
  std::vector<std::uint64_t> uncollected_ids;
  std::vector<std::uint64_t> unflattened_ids;
  std::vector<std::uint64_t> flattened_ids;
  for (const auto& [volume_id, record] : context_.cache.get_work_set(needs_parent_release)) {
    flattened_ids.push_back(volume_id);
  }
  for (const auto& [volume_id, record] : context_.cache.get_work_set(has_root_work)) {
    if (!record->lease().host().empty()) {
      held_ids.push_back(volume_id);
    } else {
      (needs_flattening(*record) ? unflattened_ids : uncollected_ids).push_back(volume_id);
    }
  }
  start_tasks(holder_checks_, &RootMaintenance::keep_root_lease, std::move(held_ids));
  start_tasks(collections_, &RootMaintenance::keep_root_lease, std::move(uncollected_ids));
  start_tasks(flattenings_, &RootMaintenance::keep_root_lease, std::move(unflattened_ids));
  start_tasks(parent_releases_, &RootMaintenance::release_parent, std::move(flattened_ids));
}

// Every holder rewrites the stripes of closed groups, and nearly every volume has some.
void RootMaintenance::start_recoding_tasks() {
  if (services_.placement.get_table().list_closed_groups().empty()) {
    next_recoding_times_.clear();
    next_holder_check_times_.clear();
    return;
  }
  const TimePoint now = context_.loop.get_time();
  std::vector<std::uint64_t> unheld_ids;
  std::vector<std::uint64_t> logged_ids;
  // Nearly every volume would be in a work set, so each call continues a scan instead.
  constexpr int kMaxScannedCount = 4096;
  const auto& volumes = context_.cache.get_volumes();
  auto entry = volumes.lower_bound(next_recoding_id_);
  for (int count = 0; count < kMaxScannedCount && entry != volumes.end(); ++count, ++entry) {
    const auto& [volume_id, record] = *entry;
    if (record.lease().host().empty()) {
      if (next_recoding_times_[volume_id] <= now) {
        unheld_ids.push_back(volume_id);
      }
    } else if (!record.fragments().empty() && next_holder_check_times_[volume_id] <= now) {
      logged_ids.push_back(volume_id);
    }
  }
  next_recoding_id_ = entry != volumes.end() ? entry->first : 0;
  start_tasks(recodings_, &RootMaintenance::grant_recoding_lease, std::move(unheld_ids));
  start_tasks(recoding_holder_checks_, &RootMaintenance::check_recoding_holder,
              std::move(logged_ids));
}

void RootMaintenance::start_tombstone_tasks() {
  std::vector<std::uint64_t> volume_ids;
  for (const KeyValue& entry :
       context_.store.get_replica().list_entries(std::string(kPendingTombstoneKeyPrefix))) {
    std::uint64_t volume_id = 0;
    if (absl::SimpleHexAtoi(entry.key.substr(kPendingTombstoneKeyPrefix.size()), &volume_id)) {
      volume_ids.push_back(volume_id);
    }
  }
  start_tasks(tombstones_, &RootMaintenance::commit_pending_tombstone, std::move(volume_ids));
}

// The choice is random, so that volumes whose steps always fail do not exclude the others.
void RootMaintenance::start_tasks(Tasks& tasks, Step step, std::vector<std::uint64_t> volume_ids) {
  std::erase_if(tasks, [](const auto& entry) { return entry.second.is_ready(); });
  for (; !volume_ids.empty() && tasks.size() < kMaxTaskCount; volume_ids.pop_back()) {
    std::swap(volume_ids[context_.loop.generate_random() % volume_ids.size()], volume_ids.back());
    if (!tasks.contains(volume_ids.back())) {
      tasks[volume_ids.back()] = run_step(step, volume_ids.back());
    }
  }
}

Future<> RootMaintenance::run_step(Step step, std::uint64_t volume_id) {
  Operation operation(services_);
  const Status status =
      co_await limit_duration(context_.loop, kStepTimeout, (this->*step)(operation, volume_id));
  if (!status.is_ok()) {
    spdlog::debug("volume_id={}: work on its root is still pending: {}", volume_id, status);
  }
}

Future<Status> RootMaintenance::keep_root_lease(Operation& operation, std::uint64_t volume_id) {
  Result<proto::VolumeView> view = co_await context_.records.read_view(volume_id);
  CO_RETURN_IF_ERROR(view);
  proto::VolumeRecord& record = *view->mutable_volume();
  if (is_hidden(record) && !record.lease().host().empty()) {
    // No holder acquires a missing root, or the tombstone of a record that a restore brought back.
    const std::unique_ptr<stripe::RootRegister> root_register =
        stripe::create_root_register(context_.loop, context_.rpc_client, groups_,
                                     VolumeId{volume_id}, stripe::GroupId{record.root_group_id()});
    const Result<proto::Root> root = co_await root_register->read_root();
    Result<bool> may_be_needed = !root.is_ok() || !root->is_tombstone();
    if (root.is_ok() ? *may_be_needed : root.get_status().get_code() == ErrorCode::kRefused) {
      may_be_needed = co_await check_records_refer_to(context_, volume_id);
      CO_RETURN_IF_ERROR(may_be_needed);
      // Otherwise the holder reports the end of the last reference. None acquires a rolled-back
      // root.
      if (root.is_ok() && !*may_be_needed &&
          stripe::get_root_version(*root).satisfies_anchor(decode_root_anchor(record))) {
        const bool is_lost =
            co_await check_for_lost_map(context_, groups_, *root_register, VolumeId{volume_id});
        may_be_needed = !is_lost;
      }
    }
    if (!*may_be_needed) {
      record.set_deletion_phase(proto::VolumeRecord::UNREFERENCED);
    }
  }
  if (record.deletion_phase() == proto::VolumeRecord::UNREFERENCED) {
    Transaction transaction;
    add_volume_deletion(record, context_.store.get_history().generation.generation(), transaction);
    const Result<Revision> revision = co_await context_.records.commit(std::move(transaction));
    co_return revision.get_status();
  }
  if (!has_root_work(record)) {
    co_return Status();
  }
  const std::size_t max_lease_count =
      needs_flattening(record) && record.deletion_phase() != proto::VolumeRecord::HIDDEN
          ? kMaxLeaseCountForFlattening
          : kMaxLeaseCountForCollection;
  co_return co_await ensure_lease_holder(operation, *view, max_lease_count);
}

Future<Status> RootMaintenance::grant_recoding_lease(Operation& operation,
                                                     std::uint64_t volume_id) {
  Result<proto::VolumeView> view = co_await context_.records.read_view(volume_id);
  CO_RETURN_IF_ERROR(view);
  const Status status = co_await ensure_lease_holder(operation, *view, kMaxLeaseCountForFlattening);
  if (status.is_ok()) {
    next_recoding_times_[volume_id] = context_.loop.get_time() + kRecodingInterval;
  }
  co_return status;
}

// A volume whose log is unavailable may have a dead holder, and a running one uses the root only
// after a request.
Future<Status> RootMaintenance::check_recoding_holder(Operation& operation,
                                                      std::uint64_t volume_id) {
  next_holder_check_times_[volume_id] = context_.loop.get_time() + kRecodingInterval;
  const proto::RootChanges no_changes;
  while (true) {
    const Result<proto::VolumeView> view = co_await context_.records.read_view(volume_id);
    CO_RETURN_IF_ERROR(view);
    const VolumeHealth health = co_await check_volume_health(context_, view->volume());
    if (!health.is_refused || is_unverified(view->volume())) {
      co_return Status();
    }
    // Hosts that have lost only their links to the managers still serve their guest.
    if (!health.has_holder_report) {
      const bool may_serve = co_await check_holder_may_run(context_, *view);
      if (may_serve) {
        co_return Status();
      }
    }
    const auto catalog = co_await change_root(operation, volume_id, no_changes);
    if (catalog.is_ok()) {
      COUNT_PROBE("manager.refused_volume_recoded");
      co_return Status();
    }
    const Status status = co_await operation.wait_before_retry(catalog.get_status());
    CO_RETURN_IF_ERROR(status);
  }
}

Future<Status> RootMaintenance::release_parent(Operation& operation, std::uint64_t volume_id) {
  const proto::ReleasedParent parent = context_.cache.find_volume(volume_id)->released_parent();
  const Status status = co_await remove_clone_reference(operation, volume_id, parent.volume_id(),
                                                        parent.snapshot_id());
  CO_RETURN_IF_ERROR(status);
  Result<proto::VolumeView> view = co_await context_.records.read_view(volume_id);
  CO_RETURN_IF_ERROR(view);
  view->mutable_volume()->clear_released_parent();
  Transaction transaction;
  co_return co_await commit_volume(operation, *view, std::move(transaction));
}

Future<Status> RootMaintenance::commit_pending_tombstone(Operation& operation,
                                                         std::uint64_t volume_id) {
  const std::string key = make_pending_tombstone_key(volume_id);
  proto::PendingTombstoneRecord pending;
  if (!pending.ParseFromString(context_.store.get_replica().find_entry(key).value.value_or("")) ||
      pending.format_version() != kRecordFormatVersion || pending.volume_id() != volume_id) {
    co_return make_error(ErrorCode::kCorruption, "etcd key={} is not a valid record", key);
  }
  // A restore may have brought the volume back. A tombstone cannot be undone, so the deletion
  // must first be one that no later restore loses.
  const Result<proto::VolumeRecord> volume = co_await context_.records.read_volume(volume_id);
  if (!volume.is_ok()) {
    if (volume.get_status().get_code() != ErrorCode::kNotFound) {
      co_return volume.get_status();
    }
    Status status = co_await wait_for_durable_records(operation);
    CO_RETURN_IF_ERROR(status);
    status = co_await stripe::commit_tombstone(context_.loop, context_.rpc_client, groups_,
                                               VolumeId{volume_id},
                                               stripe::GroupId{pending.root_group_id()});
    CO_RETURN_IF_ERROR(status);
    COUNT_PROBE("manager.tombstone_committed");
    if (pending.parent_volume_id() != 0) {
      status = co_await remove_clone_reference(operation, volume_id, pending.parent_volume_id(),
                                               pending.parent_snapshot_id());
      CO_RETURN_IF_ERROR(status);
    }
  }
  Transaction transaction;
  transaction.comparisons.push_back(
      {make_volume_key(volume_id), volume.is_ok() ? volume->revision() : 0});
  transaction.mutations.push_back({key, std::nullopt});
  const Result<Revision> revision = co_await context_.records.commit(std::move(transaction));
  co_return revision.get_status();
}

}  // namespace twinblk
