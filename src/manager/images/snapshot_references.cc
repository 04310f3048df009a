#include "manager/images/snapshot_references.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <string>
#include <utility>

#include "base/probe.h"
#include "manager/conversion/legacy_volumes.h"
#include "manager/images/clone_creation.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/volume_roots.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kScanInterval = 1s;
constexpr Duration kAttemptTimeout = 10s;
constexpr Duration kRetryInterval = 1s;
// The creating command normally completes its own clone.
constexpr Duration kCloneCompletionDelay = 5s;
// An incomplete image's request for its reference may still be on its way to the lease holder.
constexpr Duration kLateRequestDelay = 15s;
constexpr std::size_t kMaxConcurrentAttemptCount = 16;

bool is_incomplete_clone(const proto::VolumeRecord& volume) {
  return volume.parent().is_incomplete() && !is_unverified(volume) &&
         volume.deletion_phase() == proto::VolumeRecord::NOT_DELETED;
}

Future<Status> release_image(Operation& operation, KeyValue entry, TimePoint start_time) {
  ManagerContext& context = operation.context;
  const Result<proto::ImageRecord> record =
      co_await context.records.read_record<proto::ImageRecord>(entry.key);
  if (!record.is_ok() || record->revision() == 0) {
    co_return record.get_status();
  }
  // No restore may bring back an image whose snapshot is gone.
  const Status status = co_await operation.confirm_allocation();
  CO_RETURN_IF_ERROR(status);
  // Such a clone was stored before the image's deletion, so the cache that has `entry` has it too.
  if (std::ranges::any_of(context.cache.get_work_set(is_incomplete_clone), [&](const auto& clone) {
        return clone.second->parent().snapshot_id() == record->image().id();
      })) {
    co_return Status(ErrorCode::kTimeout, "a clone of the image has no reference yet");
  }
  CO_RETURN_IF_ERROR(require_referenced_clones(context, *record));
  const bool is_final =
      record->is_complete() || context.loop.get_time() >= start_time + kLateRequestDelay;
  proto::RootChanges changes;
  *changes.add_removed_references() = make_image_reference(*record);
  // An interrupted creation may have added only the snapshot.
  changes.add_deleted_snapshot_ids(record->image().id());
  const auto catalog = co_await change_root(operation, record->source_volume_id(), changes);
  if (catalog.get_status().get_code() != ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(catalog);
  }
  if (!is_final) {
    co_return Status(ErrorCode::kTimeout,
                     "the reference of an incomplete image may still be added");
  }
  COUNT_PROBE("image.reference_released");
  Transaction transaction;
  transaction.comparisons.push_back({entry.key, record->revision()});
  transaction.mutations.push_back({entry.key, std::nullopt});
  const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
  co_return revision.get_status();
}

Future<Status> resume_clone(Operation& operation, std::uint64_t volume_id) {
  Result<proto::VolumeView> view = co_await operation.context.records.read_view(volume_id);
  CO_RETURN_IF_ERROR(view);
  if (!is_incomplete_clone(view->volume())) {
    co_return Status();
  }
  COUNT_PROBE("image.clone_resumed");
  co_return co_await complete_root_creation(operation, *view);
}

// Runs one task for each record that needs it, until the cache no longer shows that need.
class ReferenceMaintainer {
 public:
  explicit ReferenceMaintainer(AdminServices& services)
      : services_(services), context_(services.context) {}

  Future<> scan_periodically() {
    while (true) {
      co_await context_.loop.sleep_for(kScanInterval);
      previous_tasks_ = std::exchange(tasks_, {});
      for (const KeyValue& entry :
           context_.store.get_replica().list_entries(std::string(kReleasedImageKeyPrefix))) {
        if (context_.cache.get_entry_revision(entry.key) == entry.revision) {
          keep_task(fmt::format("{}@{}", entry.key, entry.revision), 0s,
                    [entry, now = context_.loop.get_time()](Operation& operation) {
                      return release_image(operation, entry, now);
                    });
        }
      }
      for (const std::uint64_t id :
           std::views::keys(context_.cache.get_work_set(is_incomplete_clone))) {
        keep_task(make_volume_key(id), kCloneCompletionDelay,
                  [id](Operation& operation) { return resume_clone(operation, id); });
      }
      previous_tasks_.clear();
    }
  }

 private:
  using Step = std::function<Future<Status>(Operation&)>;

  void keep_task(const std::string& key, Duration delay, Step step) {
    auto previous = previous_tasks_.extract(key);
    tasks_[key] =
        previous ? std::move(previous.mapped()) : repeat_step(key, delay, std::move(step));
  }

  Future<> repeat_step(std::string key, Duration delay, Step step) {
    co_await context_.loop.sleep_for(delay);
    // It remembers for how long the volume has been refused, which a root lease waits for.
    Operation operation(services_);
    for (Backoff backoff(kRetryInterval, kAttemptTimeout);;) {
      {
        const Semaphore::Permit permit = co_await attempts_.acquire();
        const Status status =
            co_await limit_duration(context_.loop, kAttemptTimeout, step(operation));
        spdlog::debug("updating the reference of etcd key={}: {}", key, status);
      }
      co_await context_.loop.sleep_for(backoff.take_delay());
    }
  }

  AdminServices& services_;
  ManagerContext& context_;
  Semaphore attempts_{kMaxConcurrentAttemptCount};
  std::map<std::string, Future<>> tasks_;
  std::map<std::string, Future<>> previous_tasks_;  // Empty between scans.
};

}  // namespace

proto::SnapshotReference make_image_reference(const proto::ImageRecord& record) {
  proto::SnapshotReference reference;
  reference.set_snapshot_id(record.image().id());
  reference.set_kind(proto::SnapshotReference::IMAGE);
  reference.set_owner_id(record.image().id());
  return reference;
}

proto::SnapshotReference make_clone_reference(const proto::VolumeRecord& clone) {
  proto::SnapshotReference reference;
  reference.set_snapshot_id(clone.parent().snapshot_id());
  reference.set_kind(proto::SnapshotReference::CLONE);
  reference.set_owner_id(clone.id());
  return reference;
}

proto::RootChanges make_hidden_snapshot_changes(const proto::SnapshotReference& reference) {
  proto::RootChanges changes;
  changes.add_added_snapshot_ids(reference.snapshot_id());
  *changes.add_added_references() = reference;
  changes.add_deleted_snapshot_ids(reference.snapshot_id());
  return changes;
}

void add_image_release(proto::ImageRecord record, Transaction& transaction) {
  record.clear_revision();
  record.set_format_version(kRecordFormatVersion);
  transaction.mutations.push_back(
      {fmt::format("{}{:016x}", kReleasedImageKeyPrefix, record.image().id()),
       record.SerializeAsString()});
}

Future<> maintain_references(AdminServices& services) {
  ReferenceMaintainer maintainer(services);
  co_await maintainer.scan_periodically();
}

}  // namespace twinblk
