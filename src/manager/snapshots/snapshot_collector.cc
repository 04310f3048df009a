#include "manager/snapshots/snapshot_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "base/probe.h"
#include "manager/snapshots/snapshot_exports.h"
#include "manager/snapshots/snapshot_records.h"
#include "manager/volumes/root_changes.h"

namespace twinblk {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kSweepInterval = std::chrono::seconds(10);
// The manager of an older attempt has stopped. Ending a running attempt only makes it repeat.
constexpr Duration kAttemptTimeout = std::chrono::seconds(10);
// A call that adds the references of an unfinished export may still be in flight for this long.
constexpr Duration kLateReferenceDelay = std::chrono::seconds(60);
// The storage nodes poll twice meanwhile, and so learn that the host may no longer read (I23).
constexpr Duration kRevocationDelay = std::chrono::seconds(12);
// A running command renews its transfer several times meanwhile, and reopens an ended one.
constexpr Duration kTransferTimeout = std::chrono::seconds(40);
constexpr Duration kRootChangeTimeout = std::chrono::seconds(30);
constexpr std::size_t kMaxConcurrentVolumeCount = 256;
constexpr std::size_t kSweepSliceVolumeCount = 1000;

// What one commit removes from a root, and the records that ask for it.
struct Removals {
  proto::RootChanges changes;
  Transaction erasure;
  Revision latest_revision = 0;

  bool add_record(const std::string& key, Revision revision) {
    if (erasure.mutations.size() == kMaxTransactionKeyCount) {
      return false;
    }
    erasure.mutations.push_back({key, std::nullopt});
    latest_revision = std::max(latest_revision, revision);
    return true;
  }
};

Future<Status> erase_pending_snapshots(ManagerContext& context, std::uint64_t volume_id,
                                       std::set<std::uint64_t> snapshot_ids) {
  Result<proto::VolumeRecord> volume = co_await context.records.read_volume(volume_id);
  CO_RETURN_IF_ERROR(volume);
  CO_RETURN_IF_ERROR(require_verified_snapshots(*volume));
  auto& pending = *volume->mutable_pending_snapshots();
  const auto end = std::remove_if(pending.begin(), pending.end(), [&](const auto& snapshot) {
    return snapshot_ids.contains(snapshot.id());
  });
  if (end == pending.end()) {
    co_return Status();
  }
  pending.erase(end, pending.end());
  const auto stored = co_await context.records.write_record(make_volume_key(volume_id), *volume);
  co_return stored.get_status();
}

Future<Status> change_root_for_removals(Operation& operation, std::uint64_t volume_id,
                                        const Removals& removals) {
  ManagerContext& context = operation.context;
  Status status;
  if (context.has_metadata_replicas) {
    status = co_await context.replicas.wait_until_durable(removals.latest_revision);
    CO_RETURN_IF_ERROR(status);
  }
  // Otherwise a later lease holder would add the snapshot again.
  const auto& ids = removals.changes.deleted_snapshot_ids();
  std::set<std::uint64_t> snapshot_ids(ids.begin(), ids.end());
  status = co_await erase_pending_snapshots(context, volume_id, std::move(snapshot_ids));
  CO_RETURN_IF_ERROR(status);
  const auto catalog = co_await change_root(operation, volume_id, removals.changes);
  co_return catalog.get_status();
}

Future<Status> apply_removals(AdminServices& services, std::uint64_t volume_id, Removals removals) {
  Operation operation(services);
  while (true) {
    Status status = co_await change_root_for_removals(operation, volume_id, removals);
    if (status.is_ok() || services.context.cache.is_volume_deleted(volume_id)) {
      break;
    }
    status = co_await operation.wait_before_retry(status);
    CO_RETURN_IF_ERROR(status);
  }
  COUNT_PROBE("manager.snapshot_removed");
  const auto revision = co_await services.context.records.commit(std::move(removals.erasure));
  co_return revision.get_status();
}

Future<Status> erase_committed_snapshots(AdminServices& services, std::uint64_t volume_id) {
  Operation operation(services);
  while (true) {
    const auto catalog = co_await change_root(operation, volume_id, proto::RootChanges());
    Status status = catalog.get_status();
    if (catalog.is_ok()) {
      std::set<std::uint64_t> ids;
      for (const proto::SnapshotCatalog::Snapshot& snapshot : catalog->snapshots()) {
        ids.insert(snapshot.id());
      }
      status = co_await erase_pending_snapshots(services.context, volume_id, std::move(ids));
    }
    if (status.is_ok()) {
      co_return status;
    }
    status = co_await operation.wait_before_retry(status);
    CO_RETURN_IF_ERROR(status);
  }
}

class SnapshotCollector {
 public:
  explicit SnapshotCollector(AdminServices& services)
      : services_(services), context_(services.context) {}

  Future<> remove_continuously() {
    while (true) {
      co_await context_.loop.sleep_for(kPollInterval);
      std::erase_if(tasks_, [](const auto& task) { return task.second.is_ready(); });
      previous_times_ = std::exchange(observation_times_, {});
      std::map<std::uint64_t, Removals> removals;
      Transaction expiry = find_deleted_snapshots(removals);
      find_ended_exports(removals);
      start_tasks(removals);
      if (!expiry.mutations.empty()) {
        COUNT_PROBE("manager.snapshot_attempt_expired");
        std::ignore = co_await context_.records.commit(std::move(expiry));
      }
    }
  }

  Future<> sweep_continuously() {
    while (true) {
      co_await context_.loop.sleep_for(kSweepInterval);
      co_await erase_orphaned_records();
      co_await end_unusable_exports();
    }
  }

 private:
  // How long this manager has seen `key`.
  Duration observe_key(const std::string& key) {
    const TimePoint now = context_.loop.get_time();
    const TimePoint first_time = previous_times_.try_emplace(key, now).first->second;
    observation_times_[key] = first_time;
    return now - first_time;
  }

  // Returns the transaction that ends the expired attempts.
  Transaction find_deleted_snapshots(std::map<std::uint64_t, Removals>& removals) {
    Transaction expiry;
    for (proto::SnapshotRecord& snapshot :
         list_cached_records<proto::SnapshotRecord>(context_, kSnapshotRemovalKeyPrefix)) {
      const std::string key = make_snapshot_removal_key(snapshot);
      if (snapshot.state() == proto::SnapshotRecord::DELETING) {
        Removals& removal = removals[snapshot.volume_id()];
        if (removal.add_record(key, snapshot.revision())) {
          removal.changes.add_deleted_snapshot_ids(snapshot.id());
        }
      } else if (observe_key(key) >= kAttemptTimeout &&
                 expiry.mutations.size() < kMaxTransactionKeyCount) {
        snapshot.set_state(proto::SnapshotRecord::DELETING);
        add_conditional_write(expiry, key, snapshot);
      }
    }
    return expiry;
  }

  void find_ended_exports(std::map<std::uint64_t, Removals>& removals) {
    for (const proto::SnapshotExportRecord& record :
         list_cached_records<proto::SnapshotExportRecord>(context_, kEndedExportKeyPrefix)) {
      const std::string key = make_ended_export_key(record);
      const bool was_active = record.state() == proto::SnapshotExportRecord::ACTIVE;
      if (observe_key(key) < (was_active ? kRevocationDelay : kLateReferenceDelay)) {
        continue;
      }
      Removals& removal = removals[record.snapshot().volume_id()];
      if (removal.add_record(key, record.revision())) {
        add_export_references(record, *removal.changes.mutable_removed_references());
      }
    }
  }

  Future<> run_task(std::uint64_t volume_id, Removals removals) {
    Future<Status> task = apply_removals(services_, volume_id, std::move(removals));
    const Status status =
        co_await limit_duration(context_.loop, kRootChangeTimeout, std::move(task));
    if (!status.is_ok()) {
      spdlog::debug("volume_id={} keeps its deleted snapshots for now: {}", volume_id, status);
    }
  }

  // It continues after the volume that it started last, so that failing volumes starve no other.
  void start_tasks(std::map<std::uint64_t, Removals>& removals) {
    while (!removals.empty() && tasks_.size() < kMaxConcurrentVolumeCount) {
      const auto next = removals.upper_bound(last_volume_id_);
      auto removal = removals.extract(next != removals.end() ? next : removals.begin());
      last_volume_id_ = removal.key();
      if (!tasks_.contains(last_volume_id_)) {
        tasks_[last_volume_id_] = run_task(last_volume_id_, std::move(removal.mapped()));
      }
    }
  }

  // The deletion of a volume removes its snapshots from the root, but leaves their records.
  Future<> erase_orphaned_records() {
    const MetadataReplica& replica = context_.store.get_replica();
    std::string after_key;
    for (std::size_t volume_count = 1;; ++volume_count) {
      const std::vector<KeyValue> first = replica.list_entries(kSnapshotKeyPrefix, after_key, 1);
      if (first.empty()) {
        co_return;
      }
      after_key = first[0].key;
      const auto snapshot = parse_record<proto::SnapshotRecord>(first[0]);
      if (!snapshot.is_ok()) {
        continue;
      }
      const std::string prefix = make_snapshot_key(snapshot->volume_id(), "");
      if (is_volume_deleted_or_hidden(context_.cache, snapshot->volume_id())) {
        Transaction erasure{.mutations = {{after_key, std::nullopt}}};
        for (KeyValue& entry :
             replica.list_entries(prefix, after_key, kMaxTransactionKeyCount - 1)) {
          erasure.mutations.push_back({std::move(entry.key), std::nullopt});
        }
        after_key = erasure.mutations.back().key;
        std::ignore = co_await context_.records.commit(std::move(erasure));
      } else {
        // It follows every character of a name.
        const std::string end_key = prefix + "~";
        after_key = std::max(after_key, end_key);
      }
      if (volume_count % kSweepSliceVolumeCount == 0) {
        co_await context_.loop.sleep_for(kPollInterval);
      }
    }
  }

  bool is_snapshot_deleted(const proto::SnapshotRecord& snapshot) const {
    const auto current = parse_record<proto::SnapshotRecord>(
        context_.cache.get_entry(make_snapshot_key(snapshot.volume_id(), snapshot.name())));
    return current.is_ok() && current->id() != snapshot.id();
  }

  // Those of removed hosts, those that no repeated command can complete, and the transfers that no
  // command has renewed.
  Future<> end_unusable_exports() {
    const auto previous_times = std::exchange(renewal_times_, {});
    for (const proto::SnapshotExportRecord& record :
         list_cached_records<proto::SnapshotExportRecord>(context_, kSnapshotExportKeyPrefix)) {
      bool is_expired = false;
      // No command can renew one while etcd is unavailable.
      if (record.is_transfer() && context_.cache.check_freshness().is_ok()) {
        const TimePoint now = context_.loop.get_time();
        const std::pair key(record.id(), record.revision());
        const auto previous = previous_times.find(key);
        renewal_times_[key] = previous != previous_times.end() ? previous->second : now;
        is_expired = now - renewal_times_[key] >= kTransferTimeout;
      }
      const proto::NodeRecord* host = context_.cache.find_node(record.host());
      if (is_expired || (host != nullptr && host->is_removed()) ||
          ((record.state() == proto::SnapshotExportRecord::STARTING || record.is_transfer()) &&
           is_snapshot_deleted(record.snapshot()))) {
        Transaction transaction;
        add_export_end(record, transaction);
        std::ignore = co_await context_.records.commit(std::move(transaction));
      }
    }
  }

  AdminServices& services_;
  ManagerContext& context_;
  std::map<std::string, TimePoint> observation_times_;
  std::map<std::string, TimePoint> previous_times_;  // Those of the previous poll.
  // When a sweep first saw each transfer with each revision.
  std::map<std::pair<std::uint64_t, Revision>, TimePoint> renewal_times_;
  std::uint64_t last_volume_id_ = 0;
  std::map<std::uint64_t, Future<>> tasks_;  // By volume id.
};

}  // namespace

Future<> collect_snapshots_continuously(AdminServices& services) {
  SnapshotCollector collector(services);
  Future<> removal = collector.remove_continuously();
  Future<> sweep = collector.sweep_continuously();
  co_await wait_for_any(removal, sweep);
}

Future<> prune_pending_snapshots(AdminServices& services, std::uint64_t volume_id) {
  std::ignore = co_await limit_duration(services.context.loop, kRootChangeTimeout,
                                        erase_committed_snapshots(services, volume_id));
}

}  // namespace twinblk
