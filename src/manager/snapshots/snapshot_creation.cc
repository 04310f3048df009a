// One attempt of `snapshot create`. docs/design/snapshots.md explains why it satisfies B9.

#include <algorithm>
#include <chrono>
#include <set>
#include <vector>

#include "base/probe.h"
#include "manager/snapshots/snapshot_collector.h"
#include "manager/snapshots/snapshot_commands.h"
#include "manager/snapshots/snapshot_description.h"
#include "manager/status/volume_health.h"
#include "manager/volumes/volume_catalog.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/transfer.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

// The last transaction has three keys for each member.
constexpr int kMaxGroupSize = 32;
static_assert(std::size_t{3} * kMaxGroupSize < kMaxTransactionKeyCount);
constexpr std::size_t kMaxSnapshotCount = 4000;
constexpr int kPruneInterval = 32;
// A lease holder answers without any I/O.
constexpr Duration kHolderTimeout = std::chrono::seconds(1);

struct Member {
  proto::VolumeRecord volume;
  proto::SnapshotRecord snapshot;  // It has a revision if the name exists.
  // Present while a fragment is open. Otherwise the record states where the log ends.
  std::optional<Endpoint> writer;
};

template <typename T>
Future<Result<std::vector<T>>> collect_results(std::vector<Future<Result<T>>> futures) {
  std::vector<T> values;
  for (Future<Result<T>>& future : futures) {
    co_await wait_for_any(future);
  }
  for (Future<Result<T>>& future : futures) {
    CO_RETURN_IF_ERROR(future.get_value());
    values.push_back(*future.take_value());
  }
  co_return std::move(values);
}

Result<std::vector<SnapshotName>> parse_names(const api::CreateSnapshotsRequest& request) {
  if (request.names().empty() || request.names_size() > kMaxGroupSize) {
    return make_error(ErrorCode::kInvalidArgument, "a group has 1 to {} snapshots, not {}",
                      kMaxGroupSize, request.names_size());
  }
  std::vector<SnapshotName> names;
  std::set<std::string> volume_names;
  for (const std::string& text : request.names()) {
    Result<SnapshotName> name = parse_snapshot_name(text);
    RETURN_IF_ERROR(name);
    if (!volume_names.insert(name->volume).second) {
      return make_error(ErrorCode::kInvalidArgument, "the group names volume {} twice",
                        name->volume);
    }
    names.push_back(*std::move(name));
  }
  return names;
}

Future<Result<Member>> read_member(Operation& operation, SnapshotName name) {
  RecordStore& records = operation.context.records;
  const auto name_record =
      co_await records.read_record<proto::NameRecord>(make_name_key(name.volume));
  CO_RETURN_IF_ERROR(name_record);
  if (name_record->revision() == 0) {
    co_return make_unknown_volume_error(name.volume);
  }
  auto snapshot_read = records.read_record<proto::SnapshotRecord>(
      make_snapshot_key(name_record->volume_id(), name.snapshot));
  const Result<proto::VolumeView> view = co_await records.read_view(name_record->volume_id());
  CO_RETURN_IF_ERROR(view);
  const Result<proto::SnapshotRecord> snapshot = co_await snapshot_read;
  CO_RETURN_IF_ERROR(snapshot);
  CO_RETURN_IF_ERROR(operation.check_binding());
  CO_RETURN_IF_ERROR(validate_creating_command(operation, view->volume()));
  CO_RETURN_IF_ERROR(require_finished_salvage(*name_record, view->volume()));
  Member member{.volume = view->volume(), .snapshot = *snapshot};
  member.snapshot.set_name(name.snapshot);
  if (find_open_fragment(member.volume) != nullptr) {
    const proto::NodeRecord* holder = find_view_node(*view, member.volume.lease().host());
    member.writer = holder != nullptr ? get_volume_endpoint(*holder, member.volume) : Endpoint();
  }
  co_return std::move(member);
}

// An existing group satisfies a repeated command, but snapshots of different instants do not.
Status validate_existing_group(const std::vector<Member>& members, const Member& existing) {
  for (const Member& member : members) {
    if (member.snapshot.group_id() != existing.snapshot.group_id()) {
      return make_error(ErrorCode::kAlreadyExists,
                        "snapshot {}@{} already exists, and was not taken together with {}@{}; "
                        "choose another name or delete it",
                        existing.volume.name(), existing.snapshot.name(), member.volume.name(),
                        member.snapshot.name());
    }
  }
  return {};
}

Status validate_volume(const ManagerContext& context, const proto::VolumeRecord& volume) {
  if (!volume.refusal().empty()) {
    return make_error(ErrorCode::kRefused, "volume {} is refused: {}", volume.name(),
                      volume.refusal());
  }
  RETURN_IF_ERROR(refuse_staging_name(volume.name()));
  if (volume.root_commit_number() == 0) {
    return make_error(ErrorCode::kTimeout, "volume {} has no root yet", volume.name());
  }
  if (context.store.get_replica().list_entries(make_snapshot_key(volume.id(), "")).size() >=
      kMaxSnapshotCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} has the maximum of {} snapshots; delete one first", volume.name(),
                      kMaxSnapshotCount);
  }
  return {};
}

Future<> ping_host(ManagerContext& context, Endpoint host, Condition& answered) {
  const Result<proto::EmptyResponse> response =
      co_await context.ping_shard(std::move(host), kHolderTimeout);
  if (response.is_ok()) {
    answered.notify_all();
  }
}

// It does not wait for the other hosts once one has answered.
Future<bool> check_any_host_answers(ManagerContext& context, const proto::VolumeRecord& volume) {
  Condition answered;
  Future<> answer = answered.wait();
  TaskSet pings;
  for (const std::string& name : list_volume_hosts(volume)) {
    if (const proto::NodeRecord* host = context.cache.find_node(name)) {
      pings.add_task(ping_host(context, get_volume_endpoint(*host, volume), answered));
    }
  }
  Future<> timer = context.loop.sleep_for(kHolderTimeout);
  co_await wait_for_any(answer, timer);
  co_return answer.is_ready();
}

// The snapshot of a detached volume includes the writes that only its log has.
Future<Status> require_available_log(Operation& operation, const Member& member) {
  if (member.writer || member.volume.fragments().empty()) {
    co_return Status();
  }
  const bool has_running_host = co_await check_any_host_answers(operation.context, member.volume);
  if (has_running_host) {
    co_return Status();
  }
  const VolumeHealth health = co_await check_volume_health(operation.context, member.volume);
  co_return health.is_refused ? make_error(ErrorCode::kTimeout, "volume {} is refused: {}",
                                           member.volume.name(), health.problem)
                              : Status();
}

class CreationAttempt {
 public:
  CreationAttempt(Operation& operation, std::vector<Member>& members)
      : operation_(operation), context_(operation.context), members_(members) {
    const std::uint64_t group_id = context_.loop.generate_random() | 1;
    for (Member& member : members_) {
      member.snapshot.set_id(context_.loop.generate_random() | 1);
      member.snapshot.set_volume_id(member.volume.id());
      member.snapshot.set_root_group_id(member.volume.root_group_id());
      member.snapshot.set_sequence(to_integer(get_last_sealed_sequence(member.volume)));
      member.snapshot.set_group_id(group_id);
      member.snapshot.set_group_size(static_cast<std::uint32_t>(members_.size()));
      member.snapshot.set_command_id(operation.get_command_id());
      if (member.writer) {
        writable_members_.push_back(&member);
        operation.other_volume_ids.insert(member.volume.id());
      }
    }
  }

  Future<Status> create_snapshots() {
    // No pause then includes a TLS handshake, or waits for a host that is dead.
    const auto pings = co_await call_writers<proto::EmptyResponse>(&CreationAttempt::make_ping);
    CO_RETURN_IF_ERROR(pings);
    Status status = co_await store_attempt(proto::SnapshotRecord::CREATING);
    CO_RETURN_IF_ERROR(status);
    // A restore that lost the attempt would leave its snapshots in the roots for good.
    if (context_.has_metadata_replicas) {
      operation_.pending_step =
          "too few of the storage nodes that replicate the metadata have answered";
      status = co_await context_.replicas.wait_until_durable(attempt_revision_);
    }
    if (status.is_ok()) {
      operation_.pending_step = "the volumes' hosts have not committed the snapshots";
      status = co_await cut_logs();
    }
    if (status.is_ok()) {
      status = co_await commit_snapshots();
    }
    if (!status.is_ok()) {
      COUNT_PROBE("manager.snapshot_attempt_failed");
      // It conflicts if the commit did succeed. After another failure the collector repeats it.
      std::ignore = co_await store_attempt(proto::SnapshotRecord::DELETING);
    }
    co_return status;
  }

 private:
  bool needs_pause() const { return writable_members_.size() > 1; }

  static proto::PingRequest make_ping(const Member& /*member*/, bool /*should_pause*/) {
    return {};
  }

  static proto::CutSnapshotRequest make_cut_request(const Member& member, bool should_pause) {
    proto::CutSnapshotRequest request;
    request.set_volume_id(member.volume.id());
    request.set_lease_epoch(member.volume.lease().epoch());
    request.set_snapshot_id(member.snapshot.id());
    request.set_should_pause(should_pause);
    return request;
  }

  static proto::ResumeWritesRequest make_resume_request(const Member& member,
                                                        bool /*should_pause*/) {
    proto::ResumeWritesRequest request;
    request.set_volume_id(member.volume.id());
    request.set_lease_epoch(member.volume.lease().epoch());
    request.set_snapshot_id(member.snapshot.id());
    return request;
  }

  // Any failure asks for another attempt.
  template <typename Response, typename Request>
  Future<Result<Response>> call_writer(const Member& member, Request request) {
    const Endpoint endpoint = member.writer.value_or(Endpoint());
    Result<Response> response =
        co_await context_.call_shard<Response>(endpoint, std::move(request), kHolderTimeout);
    if (!response.is_ok()) {
      co_return make_error(ErrorCode::kTimeout, "host {} has not taken snapshot {}@{} ({})",
                           member.volume.lease().host(), member.volume.name(),
                           member.snapshot.name(), response.get_status());
    }
    co_return std::move(response);
  }

  template <typename Response, typename Request>
  Future<Result<std::vector<Response>>> call_writers(Request (*make_request)(const Member&, bool)) {
    std::vector<Future<Result<Response>>> calls;
    calls.reserve(writable_members_.size());
    for (const Member* member : writable_members_) {
      calls.push_back(call_writer<Response>(*member, make_request(*member, needs_pause())));
    }
    return collect_results(std::move(calls));
  }

  // These records are the evidence that a holder's cut may be deleted if the attempt fails.
  Future<Status> store_attempt(proto::SnapshotRecord::State state) {
    Transaction transaction;
    for (const Member& member : members_) {
      proto::SnapshotRecord record = member.snapshot;
      record.set_state(state);
      record.set_revision(attempt_revision_);
      add_conditional_write(transaction, make_snapshot_removal_key(record), record);
    }
    const Result<Revision> revision = co_await context_.records.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
    attempt_revision_ = *revision;
    co_return Status();
  }

  // Every pause begins before the last cut returns and ends after it, so they overlap.
  Future<Status> cut_logs() {
    const auto cuts =
        co_await call_writers<proto::CutSnapshotResponse>(&CreationAttempt::make_cut_request);
    Status pause_status;
    if (needs_pause()) {
      const auto responses =
          co_await call_writers<proto::EmptyResponse>(&CreationAttempt::make_resume_request);
      pause_status = responses.get_status();
    }
    CO_RETURN_IF_ERROR(cuts);
    for (std::size_t index = 0; index < cuts->size(); ++index) {
      writable_members_[index]->snapshot.set_sequence((*cuts)[index].sequence());
    }
    co_return pause_status;
  }

  // A new holder would not know the cut, and a new fragment or a revert may have passed it.
  static bool is_cut_valid(const Member& member, const proto::VolumeRecord& volume) {
    return volume.last_fragment_epoch() == member.volume.last_fragment_epoch() &&
           volume.deletion_phase() == proto::VolumeRecord::NOT_DELETED &&
           volume.size_bytes() == member.volume.size_bytes() &&
           (member.writer
                ? volume.lease().epoch() == member.volume.lease().epoch()
                : get_last_sealed_sequence(volume) == Sequence{member.snapshot.sequence()});
  }

  Status add_member(Member& member, proto::VolumeRecord volume, Transaction& transaction) const {
    RETURN_IF_ERROR(validate_creating_command(operation_, volume));
    if (!is_cut_valid(member, volume)) {
      COUNT_PROBE("manager.snapshot_lease_changed");
      return make_error(ErrorCode::kConflict, "the lease of volume {} changed during the snapshot",
                        volume.name());
    }
    proto::SnapshotRecord& snapshot = member.snapshot;
    snapshot.set_state(proto::SnapshotRecord::READY);
    snapshot.set_size_bytes(volume.size_bytes());
    proto::PendingSnapshot& pending = *volume.add_pending_snapshots();
    pending.set_id(snapshot.id());
    pending.set_sequence(snapshot.sequence());
    add_conditional_write(transaction, make_snapshot_key(volume.id(), snapshot.name()), snapshot);
    add_conditional_write(transaction, make_volume_key(volume.id()), volume);
    add_conditional_deletion(transaction, make_snapshot_removal_key(snapshot), attempt_revision_);
    member.volume = std::move(volume);
    return {};
  }

  Future<Status> commit_snapshots() {
    const std::int64_t time_ms = operation_.services.get_unix_time_ms();
    std::vector<Future<Result<proto::VolumeRecord>>> reads;
    reads.reserve(members_.size());
    for (const Member& member : members_) {
      reads.push_back(context_.records.read_volume(member.volume.id()));
    }
    auto volumes = co_await collect_results(std::move(reads));
    CO_RETURN_IF_ERROR(volumes);
    Transaction transaction;
    operation_.add_fence_comparison(transaction);
    for (std::size_t index = 0; index < members_.size(); ++index) {
      Member& member = members_[index];
      std::vector<std::string> keys{make_snapshot_key(member.volume.id(), member.snapshot.name())};
      const Status status =
          co_await check_removal_fences(operation_, (*volumes)[index], std::move(keys));
      CO_RETURN_IF_ERROR(status);
      member.snapshot.set_creation_time_ms(time_ms);
      CO_RETURN_IF_ERROR(add_member(member, std::move((*volumes)[index]), transaction));
    }
    const Result<Revision> revision = co_await context_.records.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
    for (const Member& member : members_) {
      if (member.volume.pending_snapshots_size() % kPruneInterval == 0) {
        operation_.services.notifications.add_task(
            prune_pending_snapshots(operation_.services, member.volume.id()));
      }
    }
    co_return Status();
  }

  Operation& operation_;
  ManagerContext& context_;
  std::vector<Member>& members_;
  std::vector<Member*> writable_members_;
  Revision attempt_revision_ = 0;
};

}  // namespace

Future<Result<api::CreateSnapshotsResponse>> try_create_snapshots(
    Operation& operation, const api::CreateSnapshotsRequest& request) {
  const Result<std::vector<SnapshotName>> names = parse_names(request);
  CO_RETURN_IF_ERROR(names);
  std::vector<Future<Result<Member>>> reads;
  for (const SnapshotName& name : *names) {
    reads.push_back(read_member(operation, name));
  }
  Result<std::vector<Member>> members = co_await collect_results(std::move(reads));
  CO_RETURN_IF_ERROR(members);

  api::CreateSnapshotsResponse response;
  const auto existing = std::ranges::find_if(
      *members, [](const Member& member) { return member.snapshot.revision() != 0; });
  if (existing != members->end()) {
    const bool is_own = existing->snapshot.command_id() == operation.get_command_id();
    if (const Status status = validate_existing_group(*members, *existing); !status.is_ok()) {
      // Another call of this command may have committed between two of the reads.
      co_return is_own ? Status(ErrorCode::kConflict, std::string(status.get_message())) : status;
    }
    response.set_was_present(!is_own);
  } else {
    for (const Member& member : *members) {
      CO_RETURN_IF_ERROR(validate_volume(operation.context, member.volume));
      const Status status = co_await require_available_log(operation, member);
      CO_RETURN_IF_ERROR(status);
    }
    CreationAttempt attempt(operation, *members);
    const Status status = co_await attempt.create_snapshots();
    CO_RETURN_IF_ERROR(status);
  }
  const SnapshotDescriber describer(operation.context);
  for (const Member& member : *members) {
    *response.add_snapshots() = describer.describe_snapshot(member.volume.name(), member.snapshot);
  }
  co_return std::move(response);
}

}  // namespace twinblk
