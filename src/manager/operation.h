#pragma once

// An operator's command is a function that makes one attempt from the current records.
// run_operation() repeats it, so a retry inside a manager and a retry by the operator on another
// manager take the same path.

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "backend/api/backend.h"
#include "base/backoff.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "manager/binding_request.h"
#include "manager/context.h"
#include "manager/placement/comparison_tracker.h"
#include "manager/placement/group_controller.h"
#include "manager/status/fleet_survey.h"
#include "manager/store/volume_id_allocator.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Further ones wait in order. Each step of a command then queues behind a bounded amount of work,
// so an overload delays the commands instead of making the hosts' calls time out.
inline constexpr std::uint64_t kMaxStormCommandCount = 256;
// A command that takes longer probably waits for a failed node, and must not stop the others.
inline constexpr Duration kMaxStormSlotDuration = std::chrono::seconds(3);

// What the commands of one manager share.
struct AdminServices {
  ManagerContext& context;
  stripe::GroupController& placement;
  std::function<std::int64_t()> get_unix_time_ms;
  SharedKeyCommitter shared_keys{context.cache, context.records};
  VolumeIdAllocator id_allocator{context.loop, shared_keys};
  Semaphore storm_command_slots{kMaxStormCommandCount};
  PagedSurvey list_survey;
  TaskSet notifications;
  // By the key of each snapshot schedule whose latest run on this manager has failed.
  std::map<std::string, std::string> schedule_failures;
  stripe::ComparisonTracker stop_comparisons;  // See list_backend_stop_blockers().
};

// Writing this key ends the binding of the command, and those of the few others that share it.
std::string make_command_fence_key(std::uint64_t command_id);

// The state that lasts through all attempts of one command.
class Operation {
 public:
  explicit Operation(AdminServices& admin_services);

  // Takes the ids and generations from the client instead of from the first attempt.
  void set_binding(const admin::v1::CommandBinding& command_binding);
  // Makes `transaction` conflict once the client has ended the binding.
  void add_fence_comparison(Transaction& transaction) const;
  // Fails if the binding is known to have ended, by its client or by a restore.
  Status check_binding() const;
  // The error of a command whose bound state has ended; `change` says how. It is kFenced if this
  // call has changed nothing, so that a client without an earlier call may bind the command again.
  Status make_superseded_error(std::string_view change) const;
  // It is the same in every call of a bound command.
  std::uint64_t get_command_id() const { return binding ? binding->command_id() : id; }

  // Waits before the next attempt, or returns `error` if the command fails with it. kConflict and
  // kTimeout (something is still in progress) are retried. So is kUnavailable, which stands for
  // this manager's access to etcd, but only briefly so that the client can use another manager.
  Future<Status> wait_before_retry(Status error);
  // Call it before a command that may have changed a record succeeds.
  Future<Status> replicate_changes();
  // Call it before any other answer. It fails if the answer came from a rolled-back etcd, which the
  // nodes may not have reported yet.
  Future<Status> confirm_answer();
  // Call it before a write to the backend under a new id; see ReplicaQuorum::confirm_history().
  Future<Status> confirm_allocation();
  // Returns kUnavailable once another manager reaches nodes that the command needs and this one
  // does not reach. The client then repeats the command there.
  Future<Status> wait_for_partial_view();
  Status make_timeout_error(Duration timeout) const;

  AdminServices& services;
  ManagerContext& context;
  const std::uint64_t id;
  std::optional<admin::v1::CommandBinding> binding;
  // What the command waits for, as a clause for the timeout's message.
  std::string pending_step = "etcd has not answered";
  // The volume that the name denoted at first, so that a retry never acts on a successor.
  std::optional<std::uint64_t> volume_id;
  // Other volumes whose lease holders the command waits for.
  std::set<std::uint64_t> other_volume_ids;
  // The attachment generation that the command found at first.
  std::optional<std::uint64_t> replaceable_generation;
  std::optional<std::uint64_t> migration_id;  // The migration that the command acts on.
  std::optional<TimePoint> first_refusal_time;
  // The creation that the image's record belonged to at first.
  std::optional<std::uint64_t> image_request_id;
  bool needs_replicas = true;  // False for a command that changes no record.
  // It has adopted the command's only record, so its journal should keep that record.
  std::string adopting_host;
  // A restore waits for this storage node, so its replica can stand in for the others.
  std::string undrained_node;
  bool has_set_draining = false;
  // Only this manager cannot perform the command, so its kUnavailable is returned at once.
  bool needs_other_manager = false;

 private:
  Future<Status> store_in_journals(Revision revision);

  bool is_first_attempt_ = true;
  Backoff backoff_;
  std::optional<TimePoint> first_outage_time_;
};

// True for a request that changes no record.
template <typename Request>
inline constexpr bool kIsQuery = std::is_same_v<Request, admin::v1::BindCommandRequest> ||
                                 std::is_same_v<Request, admin::v1::ShowVolumeRequest> ||
                                 std::is_same_v<Request, admin::v1::CheckVolumeRequest> ||
                                 std::is_same_v<Request, admin::v1::ListVolumesRequest> ||
                                 std::is_same_v<Request, admin::v1::ListSnapshotsRequest> ||
                                 std::is_same_v<Request, admin::v1::ShowSnapshotRequest> ||
                                 std::is_same_v<Request, admin::v1::DiffSnapshotRequest> ||
                                 std::is_same_v<Request, admin::v1::ListSnapshotSchedulesRequest> ||
                                 std::is_same_v<Request, admin::v1::ListRevocationsRequest> ||
                                 std::is_same_v<Request, admin::v1::ListMasterKeysRequest> ||
                                 std::is_same_v<Request, admin::v1::ListStopBlockersRequest> ||
                                 std::is_same_v<Request, admin::v1::GetUpgradeStatusRequest> ||
                                 std::is_same_v<Request, admin::v1::ListImagesRequest>;

// True for a command that a mass boot, an evacuation or a lost rack issues by the thousand.
template <typename Request>
inline constexpr bool kIsStormCommand = std::is_same_v<Request, admin::v1::CreateVolumeRequest> ||
                                        std::is_same_v<Request, admin::v1::AttachVolumeRequest> ||
                                        std::is_same_v<Request, admin::v1::DetachVolumeRequest> ||
                                        std::is_same_v<Request, admin::v1::MigrateVolumeRequest> ||
                                        std::is_same_v<Request, admin::v1::CommitMigrationRequest>;

template <typename Request, typename Response>
using Attempt = Future<Result<Response>> (*)(Operation&, const Request&);

template <typename Request, typename Response>
Future<Result<Response>> repeat_attempt(Operation& operation, Attempt<Request, Response> attempt,
                                        const Request& request) {
  while (true) {
    Status status = co_await operation.context.store.confirm_state();
    CO_RETURN_IF_ERROR(status);
    status = co_await operation.context.cache.wait_until_loaded();
    if (status.is_ok()) {
      status = co_await operation.context.store.wait_for_witnesses();
    }
    if (status.is_ok()) {
      status = operation.check_binding();
    }
    if (status.is_ok()) {
      const auto start_attempt = [&] { return attempt(operation, request); };
      // Some queries answer without etcd.
      Future<Result<Response>> running_attempt =
          kIsQuery<Request> ? start_attempt()
                            : operation.context.records.run_after_barrier(start_attempt);
      Result<Response> response = co_await running_attempt;
      status = response.get_status();
      if (status.is_ok() && !kIsQuery<Request>) {
        status = co_await operation.replicate_changes();
      } else {
        const Status confirmation = co_await operation.confirm_answer();
        CO_RETURN_IF_ERROR(confirmation);
      }
      if (status.is_ok()) {
        co_return std::move(response);
      }
    }
    status = co_await operation.wait_before_retry(status);
    CO_RETURN_IF_ERROR(status);
  }
}

template <typename Request, typename Response>
Future<Result<Response>> repeat_attempt_in_slot(Operation& operation,
                                                Attempt<Request, Response> attempt,
                                                const Request& request) {
  std::string first_step =
      std::exchange(operation.pending_step, "earlier commands occupy the manager");
  Semaphore::Permit slot = co_await operation.services.storm_command_slots.acquire();
  operation.pending_step = std::move(first_step);
  Future<Result<Response>> result = repeat_attempt(operation, attempt, request);
  Future<> timer = operation.context.loop.sleep_for(kMaxStormSlotDuration);
  co_await wait_for_any(result, timer);
  slot = {};
  co_return co_await result;
}

template <typename Request, typename Response>
Future<Result<Response>> run_operation(AdminServices& services, Attempt<Request, Response> attempt,
                                       Request request, Duration timeout) {
  Operation operation(services);
  operation.needs_replicas = !std::is_same_v<Request, admin::v1::DestageVolumeRequest>;
  if constexpr (BindableRequest<Request>) {
    if (request.has_binding()) {
      operation.set_binding(request.binding());
    }
  }
  Future<> timer = services.context.loop.sleep_for(timeout);
  Future<Result<Response>> result = kIsStormCommand<Request>
                                        ? repeat_attempt_in_slot(operation, attempt, request)
                                        : repeat_attempt(operation, attempt, request);
  Future<Status> partial_view = operation.wait_for_partial_view();
  co_await wait_for_any(result, timer, partial_view);
  if (!result.is_ready()) {
    co_return partial_view.is_ready() ? partial_view.take_value()
                                      : operation.make_timeout_error(timeout);
  }
  co_return result.take_value();
}

}  // namespace twinblk
