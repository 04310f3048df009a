#include "manager/snapshots/snapshot_schedules.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/schedule.h"
#include "manager/snapshots/snapshot_commands.h"
#include "manager/snapshots/snapshot_records.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/volume_catalog.h"
#include "metadata/transfer.h"
#include "proto/snapshot_schedule.pb.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using Schedule = proto::SnapshotScheduleRecord;

constexpr std::size_t kMaxNameLength = 64 - kScheduledTimePattern.size();
constexpr std::uint32_t kMaxKeepCount = 1000;
constexpr std::size_t kPageSize = 1000;
constexpr std::size_t kMaxConcurrentRunCount = 32;
constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kSliceInterval = std::chrono::milliseconds(20);
constexpr Duration kRunTimeout = std::chrono::seconds(15);
constexpr Duration kSlotTimeout = std::chrono::seconds(1);
constexpr Duration kDestageTimeout = std::chrono::seconds(2);
constexpr std::time_t kRetryDelaySeconds = 30;

std::string make_schedule_key(std::uint64_t volume_id, std::string_view name) {
  return fmt::format("{}{:016x}/{}", kScheduleKeyPrefix, volume_id, name);
}

// Returns a record with revision zero if the volume has no such schedule.
Future<Result<Schedule>> read_schedule(Operation& operation, std::string full_name) {
  const Result<SnapshotName> name = parse_snapshot_name(full_name);
  CO_RETURN_IF_ERROR(name);
  const Result<NamedVolume> volume = co_await read_named_volume(operation, name->volume);
  CO_RETURN_IF_ERROR(volume);
  const std::uint64_t volume_id = volume->get_record().id();
  auto schedule = co_await operation.context.records.read_record<Schedule>(
      make_schedule_key(volume_id, name->snapshot));
  CO_RETURN_IF_ERROR(schedule);
  schedule->set_volume_id(volume_id);
  schedule->set_name(name->snapshot);
  co_return std::move(schedule);
}

// A change counts as an update of the volume, so that a late call cannot undo a later one (I26).
Future<Status> commit_schedule_change(Operation& operation, std::uint64_t volume_id,
                                      Transaction transaction) {
  Result<proto::VolumeView> view = co_await operation.context.records.read_view(volume_id);
  CO_RETURN_IF_ERROR(view);
  if (view->volume().update_command_id() == operation.get_command_id()) {
    co_return Status();
  }
  // A lift gives the volume the schedules of the verified history.
  CO_RETURN_IF_ERROR(require_verified_snapshots(view->volume()));
  CO_RETURN_IF_ERROR(check_bound_update(operation, view->volume()));
  view->mutable_volume()->set_update_command_id(operation.get_command_id());
  co_return co_await commit_volume(operation, *view, std::move(transaction));
}

std::time_t get_unix_time(const AdminServices& services) {
  return services.get_unix_time_ms() / 1000;
}

// Oldest first.
std::vector<std::string> list_scheduled_snapshots(const ManagerContext& context,
                                                  const Schedule& schedule) {
  const std::string prefix = make_snapshot_key(schedule.volume_id(), schedule.name());
  std::vector<std::string> names;
  for (const KeyValue& entry : context.store.get_replica().list_entries(prefix)) {
    std::string name = schedule.name() + entry.key.substr(prefix.size());
    if (parse_scheduled_name(schedule.name(), name)) {
      names.push_back(std::move(name));
    }
  }
  return names;
}

// What one manager remembers of a schedule.
struct ScheduleState {
  Revision revision = 0;
  ScheduleTimer timer;
  Future<> run = Future<>::make_ready();
};

Future<Status> destage_snapshot(AdminServices& services, proto::SnapshotRecord snapshot) {
  Operation operation(services);
  while (true) {
    Status status = co_await wait_until_destaged(operation, snapshot);
    if (status.is_ok()) {
      co_return status;
    }
    status = co_await operation.wait_before_retry(status);
    CO_RETURN_IF_ERROR(status);
  }
}

// True if one of `names` after the first is in the root, and so outlasts a loss of the write log.
Future<bool> wait_for_destaged_successor(AdminServices& services, std::uint64_t volume_id,
                                         std::vector<std::string> names) {
  const MetadataCache& cache = services.context.cache;
  for (const std::string& name : names | std::views::drop(1)) {
    const proto::VolumeRecord* volume = cache.find_volume(volume_id);
    const auto snapshot =
        parse_record<proto::SnapshotRecord>(cache.get_entry(make_snapshot_key(volume_id, name)));
    if (volume == nullptr || !snapshot.is_ok() || snapshot->id() == 0) {
      continue;
    }
    if (snapshot->sequence() <= volume->trim_sequence()) {
      co_return true;
    }
    Future<Status> destage = limit_duration(services.context.loop, kDestageTimeout,
                                            destage_snapshot(services, *snapshot));
    const Status status = co_await destage;
    if (status.get_code() != ErrorCode::kNotFound) {
      co_return status.is_ok();
    }
  }
  co_return false;
}

// A command that waits for its volume's hosts does not count as a run after kSlotTimeout.
template <typename Response>
Future<Status> wait_for_command(EventLoop& loop, Future<Result<Response>> command,
                                std::size_t& run_count) {
  Future<> timer = loop.sleep_for(kSlotTimeout);
  co_await wait_for_any(command, timer);
  --run_count;
  const Result<Response> response = co_await command;
  ++run_count;
  co_return response.get_status();
}

// Creates or deletes one snapshot. Returns false if neither is due.
Future<Result<bool>> run_step(Operation& operation, const Schedule& schedule, ScheduleState& state,
                              std::size_t& run_count) {
  ManagerContext& context = operation.context;
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const proto::VolumeRecord* volume = context.cache.find_volume(schedule.volume_id());
  const std::string key = make_schedule_key(schedule.volume_id(), schedule.name());
  if (volume == nullptr || context.cache.get_entry_revision(key) != schedule.revision()) {
    co_return false;
  }
  // The binding keeps the step from acting on another volume that has taken the name.
  api::CommandBinding binding;
  binding.set_command_id(operation.id);
  binding.set_revision(context.cache.get_revision());
  binding.set_fence_revision(
      context.cache.get_entry_revision(make_command_fence_key(operation.id)));
  binding.set_metadata_generation(context.store.get_history().generation.generation());
  binding.set_volume_id(volume->id());
  binding.set_next_volume_id(volume->id() + 1);
  // The time is read after the synchronization, so that a delayed step does not recreate a snapshot
  // that the retention has deleted.
  const std::time_t now = get_unix_time(operation.services);
  const IntervalPlan plan =
      state.timer.plan_interval(schedule.name(), schedule.interval_seconds(),
                                list_scheduled_snapshots(context, schedule), now);
  const std::vector<std::string>& names = plan.past_names;
  // Deletions come first, since a creation may fail or outlast the interval.
  bool should_delete = names.size() > schedule.keep_count();
  const std::string volume_name = volume->name();
  if (should_delete) {
    // A run does not count while it waits, or volumes that cannot destage would stop all others.
    --run_count;
    should_delete = co_await wait_for_destaged_successor(operation.services, volume->id(), names);
    ++run_count;
    if (context.cache.get_entry_revision(key) != schedule.revision()) {
      co_return false;
    }
    if (!should_delete) {
      state.timer.advance_next_run(now + kRetryDelaySeconds);
    }
  }
  if (!should_delete) {
    if (!state.timer.decide_creation(plan, now)) {
      co_return false;
    }
    api::CreateSnapshotsRequest request;
    request.add_names(volume_name + "@" + plan.due_name);
    *request.mutable_binding() = binding;
    auto creation = run_operation(operation.services, try_create_snapshots, request, kRunTimeout);
    const Status created = co_await wait_for_command(context.loop, std::move(creation), run_count);
    CO_RETURN_IF_ERROR(created);
    co_return true;
  }
  api::DeleteSnapshotRequest request;
  request.set_name(volume_name + "@" + names.front());
  bind_snapshot(context.cache, make_binding_request(request), binding);
  *request.mutable_binding() = binding;
  auto deletion = run_operation(operation.services, try_delete_snapshot, request, kRunTimeout);
  const Status deleted = co_await wait_for_command(context.loop, std::move(deletion), run_count);
  CO_RETURN_IF_ERROR(deleted);
  co_return true;
}

class Scheduler {
 public:
  explicit Scheduler(AdminServices& services) : services_(services), context_(services.context) {}

  // The schedules whose last run has failed have their own slots, so that they delay no others.
  Future<> poll_schedules(bool selects_failed_schedules) {
    std::size_t& run_count = selects_failed_schedules ? retry_count_ : run_count_;
    while (true) {
      co_await context_.loop.sleep_for(kPollInterval);
      if (context_.store.check_state().is_ok() &&
          !(selects_failed_schedules && services_.schedule_failures.empty())) {
        co_await start_due_runs(selects_failed_schedules, run_count);
      }
    }
  }

 private:
  Future<> start_due_runs(bool selects_failed_schedules, std::size_t& run_count) {
    std::erase_if(states_, [&](const auto& entry) {
      return entry.second.run.is_ready() && context_.cache.get_entry_revision(entry.first) == 0;
    });
    std::erase_if(services_.schedule_failures,
                  [&](const auto& entry) { return !states_.contains(entry.first); });
    const MetadataReplica& replica = context_.store.get_replica();
    std::vector<KeyValue> page = replica.list_entries(kScheduleKeyPrefix, "", kPageSize);
    while (!page.empty()) {
      for (const KeyValue& entry : page) {
        if (services_.schedule_failures.contains(entry.key) != selects_failed_schedules) {
          continue;
        }
        while (run_count >= kMaxConcurrentRunCount) {
          co_await context_.loop.sleep_for(kSliceInterval);
        }
        start_run_if_due(entry, run_count);
      }
      co_await context_.loop.sleep_for(kSliceInterval);
      page = replica.list_entries(kScheduleKeyPrefix, page.back().key, kPageSize);
    }
  }

  void start_run_if_due(const KeyValue& entry, std::size_t& run_count) {
    const std::time_t now = get_unix_time(services_);
    ScheduleState& state = states_[entry.key];
    if (!state.run.is_ready() ||
        (state.revision == entry.revision && !state.timer.is_run_due(now))) {
      return;
    }
    const Result<Schedule> schedule = parse_record<Schedule>(entry);
    if (schedule.is_ok() && schedule->interval_seconds() != 0 && schedule->keep_count() != 0) {
      state.revision = entry.revision;
      state.run = run_schedule(*schedule, now, state, run_count);
    }
  }

  Future<> run_schedule(Schedule schedule, std::time_t now, ScheduleState& state,
                        std::size_t& run_count) {
    state.timer.record_run(schedule.interval_seconds(), now);
    ++run_count;
    Result<bool> has_changed = co_await erase_orphaned_schedule(schedule);
    if (has_changed.is_ok() && !*has_changed) {
      do {
        Operation operation(services_);
        has_changed = co_await run_step(operation, schedule, state, run_count);
      } while (has_changed.is_ok() && *has_changed);
    }
    --run_count;
    record_outcome(schedule, has_changed.get_status());
    if (!has_changed.is_ok()) {
      spdlog::warn("schedule={} of volume_id={} failed: {}", schedule.name(), schedule.volume_id(),
                   has_changed.get_status());
      state.timer.advance_next_run(now + kRetryDelaySeconds);
    }
  }

  void record_outcome(const Schedule& schedule, const Status& status) {
    const std::string key = make_schedule_key(schedule.volume_id(), schedule.name());
    const proto::VolumeRecord* volume = context_.cache.find_volume(schedule.volume_id());
    // `status` reports this manager's access to etcd itself.
    if (status.is_ok() || status.get_code() == ErrorCode::kUnavailable || volume == nullptr) {
      services_.schedule_failures.erase(key);
    } else {
      services_.schedule_failures[key] =
          fmt::format("snapshot schedule {}@{} failed: {}", volume->name(), schedule.name(),
                      status.get_message());
    }
  }

  Future<Result<bool>> erase_orphaned_schedule(const Schedule& schedule) {
    if (!is_volume_deleted_or_hidden(context_.cache, schedule.volume_id())) {
      co_return false;
    }
    Transaction transaction;
    add_conditional_deletion(transaction, make_schedule_key(schedule.volume_id(), schedule.name()),
                             schedule.revision());
    const Result<Revision> revision = co_await context_.records.commit(std::move(transaction));
    if (revision.get_status().get_code() != ErrorCode::kConflict) {
      CO_RETURN_IF_ERROR(revision);
    }
    co_return true;
  }

  AdminServices& services_;
  ManagerContext& context_;
  std::size_t run_count_ = 0;
  std::size_t retry_count_ = 0;
  std::map<std::string, ScheduleState> states_;  // By key.
};

}  // namespace

Future<Result<api::SnapshotSchedule>> try_set_snapshot_schedule(
    Operation& operation, const api::SetSnapshotScheduleRequest& request) {
  const api::SnapshotSchedule& requested = request.schedule();
  CO_RETURN_IF_ERROR(refuse_staging_name(requested.name().substr(0, requested.name().find('@'))));
  Result<Schedule> schedule = co_await read_schedule(operation, requested.name());
  CO_RETURN_IF_ERROR(schedule);
  if (requested.interval_seconds() == 0 ||
      requested.interval_seconds() > kMaxScheduleIntervalSeconds || requested.keep_count() == 0 ||
      requested.keep_count() > kMaxKeepCount || schedule->name().size() > kMaxNameLength) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "interval_seconds={} must be from 1 to {}, keep_count={} from 1 to {}, "
                         "and the name {} at most {} characters",
                         requested.interval_seconds(), kMaxScheduleIntervalSeconds,
                         requested.keep_count(), kMaxKeepCount, schedule->name(), kMaxNameLength);
  }
  schedule->set_interval_seconds(requested.interval_seconds());
  schedule->set_keep_count(requested.keep_count());
  const std::string key = make_schedule_key(schedule->volume_id(), schedule->name());
  Transaction transaction;
  add_conditional_write(transaction, key, *schedule);
  const Status status =
      co_await commit_schedule_change(operation, schedule->volume_id(), std::move(transaction));
  CO_RETURN_IF_ERROR(status);
  co_return requested;
}

Future<Result<api::DeleteSnapshotScheduleResponse>> try_delete_snapshot_schedule(
    Operation& operation, const api::DeleteSnapshotScheduleRequest& request) {
  const Result<Schedule> schedule = co_await read_schedule(operation, request.name());
  CO_RETURN_IF_ERROR(schedule);
  api::DeleteSnapshotScheduleResponse response;
  if (schedule->revision() != 0) {
    Transaction transaction;
    add_conditional_deletion(transaction,
                             make_schedule_key(schedule->volume_id(), schedule->name()),
                             schedule->revision());
    const Status status =
        co_await commit_schedule_change(operation, schedule->volume_id(), std::move(transaction));
    CO_RETURN_IF_ERROR(status);
    response.set_was_present(true);
  }
  co_return std::move(response);
}

Future<Result<api::ListSnapshotSchedulesResponse>> try_list_snapshot_schedules(
    Operation& operation, const api::ListSnapshotSchedulesRequest& request) {
  ManagerContext& context = operation.context;
  std::string prefix(kScheduleKeyPrefix);
  if (!request.volume_name().empty()) {
    const Result<NamedVolume> volume = co_await read_named_record(operation, request.volume_name());
    CO_RETURN_IF_ERROR(volume);
    prefix = make_schedule_key(volume->get_record().id(), "");
  }
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const std::vector<KeyValue> page =
      context.store.get_replica().list_entries(prefix, request.page_token(), kPageSize);
  api::ListSnapshotSchedulesResponse response;
  for (const KeyValue& entry : page) {
    const Result<Schedule> record = parse_record<Schedule>(entry);
    CO_RETURN_IF_ERROR(record);
    const proto::VolumeRecord* volume = context.cache.find_volume(record->volume_id());
    if (volume != nullptr && volume->deletion_phase() == proto::VolumeRecord::NOT_DELETED) {
      api::SnapshotSchedule& schedule = *response.add_schedules();
      schedule.set_name(volume->name() + "@" + record->name());
      schedule.set_interval_seconds(record->interval_seconds());
      schedule.set_keep_count(record->keep_count());
    }
  }
  if (page.size() == kPageSize) {
    response.set_next_page_token(page.back().key);
  }
  co_return std::move(response);
}

Future<> run_snapshot_schedules(AdminServices& services) {
  Scheduler scheduler(services);
  const Future<> retries = scheduler.poll_schedules(/*selects_failed_schedules=*/true);
  co_await scheduler.poll_schedules(/*selects_failed_schedules=*/false);
}

}  // namespace twinblk
