#include "host/recovery/log_recovery.h"

#include <spdlog/spdlog.h>

#include <tuple>

#include "base/probe.h"
#include "host/mirror/commit_witness.h"
#include "host/mirror/recovery_plan.h"
#include "host/recovery/fragment_repairer.h"
#include "host/recovery/tail_replication.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/witness_host.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;

constexpr Duration kFenceGracePeriod = milliseconds(100);
constexpr Duration kRetryInterval = milliseconds(200);
// If the index and the root load within this time, the seal can share a transaction with the next
// fragment.
constexpr Duration kIndexGracePeriod = milliseconds(100);
constexpr Duration kTailGracePeriod = milliseconds(200);
// If the storage nodes answer within this time, the seal needs no earlier transaction.
constexpr Duration kBackendGracePeriod = milliseconds(500);
constexpr Duration kObservedEndTimeout = std::chrono::seconds(3);
constexpr Duration kCopyProbeInterval = std::chrono::seconds(1);
constexpr std::size_t kRecordsPerSlice = 512;

// As LogReader::list_records(). A dropped data record becomes one that zeroes no block.
Future<Result<std::vector<RecordHeader>>> list_headers(LeaseScope& scope, SequenceRange range) {
  const proto::Fragment* fragment = find_fragment(scope.metadata.get_record(), range.first);
  if (fragment != nullptr && fragment->dropped_record_count() > 0) {
    range.last = get_last_kept_sequence(*fragment);
    if (range.is_empty()) {
      std::vector<RecordHeader> headers(Sequence{fragment->last_sequence()} - range.first + 1,
                                        {.is_zero = true});
      for (const proto::ZeroRecord& record : fragment->zero_records()) {
        const Sequence sequence{record.sequence()};
        if (sequence >= range.first && sequence - range.first < headers.size()) {
          headers[sequence - range.first].range = {record.first_block(), record.block_count()};
        }
      }
      return Future<Result<std::vector<RecordHeader>>>::make_ready(std::move(headers));
    }
  }
  return scope.log_reader.list_records(range);
}

Future<Result<DirtyIndex>> load_index(LeaseScope& scope, RecoveryPlan plan) {
  DirtyIndex index(plan.trim_sequence);
  Future<Result<std::vector<RecordHeader>>> next_page;
  const auto request_page = [&](Sequence first) {
    if (first <= plan.last_sequence) {
      next_page = list_headers(scope, {first, plan.last_sequence});
    }
  };
  request_page(plan.trim_sequence + 1);
  while (index.get_committed_sequence() < plan.last_sequence) {
    const Result<std::vector<RecordHeader>> headers = co_await next_page;
    CO_RETURN_IF_ERROR(headers);
    request_page(index.get_committed_sequence() + headers->size() + 1);
    for (std::size_t position = 0; position < headers->size(); ++position) {
      index.add_record((*headers)[position]);
      if ((position + 1) % kRecordsPerSlice == 0) {
        co_await scope.context.loop.yield();
      }
    }
  }
  co_return std::move(index);
}

// I7. Only the fragment's writer knows which records were committed, and so are on both copies. No
// later one was acknowledged or read (I3), and keeping it could leave the log with a single copy.
void drop_uncommitted_tail(const VolumeMetadata& metadata, const proto::Fragment& open,
                           RecoveryPlan& plan) {
  const VolumeMetadata::CommittedEnd& end = metadata.get_committed_end();
  if (end.epoch == Epoch{open.epoch()} && plan.trim_sequence <= end.sequence &&
      end.sequence < plan.last_sequence) {
    COUNT_PROBE("host.uncommitted_tail_dropped");
    plan.last_sequence = end.sequence;
  }
}

Future<CopyReports> fence_hosts(LeaseScope& scope, const proto::VolumeRecord& record) {
  const std::set<std::string> hosts = list_volume_hosts(record);
  CopyClient::Predicate is_sufficient = [&](const CopyReports& reports) {
    const Result<RecoveryPlan> plan = plan_recovery(record, reports);
    const auto has_answered = [&](const proto::Copy& copy) {
      return reports.contains(copy.host());
    };
    return plan.is_ok() &&
           (!plan->may_be_rolled_back ||
            std::ranges::all_of(find_open_fragment(record)->copies(), has_answered));
  };
  CopyReports reports =
      co_await scope.copies.inspect_copies(hosts, std::move(is_sufficient), kFenceGracePeriod);
  scope.log_reader.record_silent_hosts(hosts, reports);
  for (const auto& [host, report] : reports) {
    scope.metadata.get_usage().add_recovered_report(report.body.usage());
  }
  co_return reports;
}

// Fails if a host of the tail has begun to drain.
Future<Status> commit_seal(LeaseScope& scope, const RecoveryPlan& plan, proto::FragmentTail tail) {
  proto::UpdateLeaseRequest request;
  request.mutable_reconfigure()->set_last_sequence(to_integer(plan.last_sequence));
  *request.mutable_reconfigure()->mutable_tail() = std::move(tail);
  while (true) {
    request.mutable_reconfigure()->set_expected_epoch(scope.metadata.get_record().epoch());
    const auto record = co_await scope.update_lease(request, plan.trim_sequence);
    if (record.is_ok() || (record.get_status().get_code() == ErrorCode::kFailedPrecondition &&
                           !request.reconfigure().tail().copies().empty())) {
      co_return record.get_status();
    }
    co_await scope.context.loop.sleep_for(kRetryInterval);
  }
}

// The seal waits for no slow copy of the tail, large index, or slow or refused root. It is left to
// the session if it needs no tail, and the index and the root are ready.
Future<Status> end_open_fragment(LeaseScope& scope, const proto::Fragment& open,
                                 const RecoveryPlan& plan, const CopyReports& reports,
                                 Future<Result<DirtyIndex>>& index,
                                 Future<Result<RootState>>& root) {
  EventLoop& loop = scope.context.loop;
  const SequenceRange range = find_tail(open, plan, reports);
  CopySelection selection{.destaged_sequence = plan.trim_sequence};
  auto replication = replicate_tail(scope, open, range, selection, reports);
  Future<> timer = loop.sleep_for(kTailGracePeriod);
  if (loop.get_time() < plan.earliest_seal_time) {
    COUNT_PROBE("host.waited_for_lease_expiry");
    co_await loop.sleep_until(plan.earliest_seal_time);
  }
  co_await wait_for_any(replication, timer);
  if (replication.is_ready() && replication.get_value().is_ok()) {
    if (replication.get_value()->copies().empty()) {
      timer = loop.sleep_for(kIndexGracePeriod);
      co_await wait_for_any(index, timer);
      if (root.is_pending()) {
        co_await wait_for_any(root, timer);
      }
      if (index.is_ready() && !root.is_pending() &&
          (!root.is_ready() || root.get_value().is_ok())) {
        co_return Status();
      }
    }
    const Status status = co_await commit_seal(scope, plan, *replication.get_value());
    if (status.is_ok()) {
      co_return status;
    }
  }
  // The FragmentRepairer copies the tail.
  replication = {};
  const Result<proto::FragmentTail> tail = co_await make_pending_tail(scope, range);
  CO_RETURN_IF_ERROR(tail);
  COUNT_PROBE("host.sealed_before_tail_copy");
  co_return co_await commit_seal(scope, plan, *tail);
}

// Completes when `copy` stores every untrimmed record of the fragment.
Future<> complete_copy(LeaseScope& scope, const proto::Fragment& open, const proto::Copy& copy,
                       const RecoveryPlan& plan, const CopyReport& report) {
  const Epoch epoch{open.epoch()};
  const SequenceSet missing =
      make_sequence_set(get_untrimmed_range(open, plan.trim_sequence, plan.last_sequence)) -
      report.get_stored_records(epoch);
  while (true) {
    const Status status =
        co_await scope.log_reader.copy_records(epoch, missing, copy.host(), plan.trim_sequence);
    if (status.is_ok()) {
      co_return;
    }
    co_await scope.context.loop.sleep_for(kBackendGracePeriod);
  }
}

// I9. Lets either restarted copy end the fragment alone, while its seal waits for the backend.
Future<> store_observed_end(LeaseScope& scope, const proto::Fragment& open,
                            const RecoveryPlan& plan, const CopyReports& reports) {
  EventLoop& loop = scope.context.loop;
  co_await loop.sleep_for(kBackendGracePeriod);
  std::vector<Future<>> completions;
  for (const proto::Copy& copy : open.copies()) {
    const CopyReport* report = find_same_device_report(reports, copy);
    if (report == nullptr) {
      co_return;
    }
    completions.push_back(complete_copy(scope, open, copy, plan, *report));
  }
  // I6: one copy alone may be a clone, which says nothing about the read lease.
  co_await loop.sleep_until(plan.earliest_seal_time);
  proto::UpdateLeaseRequest request;
  request.mutable_set_observed_end()->set_fragment_epoch(open.epoch());
  request.mutable_set_observed_end()->set_last_sequence(to_integer(plan.last_sequence));
  while (!open.has_observed_last_sequence() ||
         Sequence{open.observed_last_sequence()} < plan.last_sequence) {
    const auto record = co_await scope.update_lease(request, plan.trim_sequence);
    if (record.is_ok()) {
      COUNT_PROBE("host.observed_end_stored");
      break;
    }
    co_await loop.sleep_for(kBackendGracePeriod);
  }
  for (Future<>& completion : completions) {
    co_await completion;
  }
}

// Such a copy may have returned with records that `reports` lacked.
Future<bool> check_for_restarted_copy(LeaseScope& scope, const proto::Fragment& open,
                                      const CopyReports& reports) {
  Future<CopyReports> probe =
      scope.copies.probe_hosts(list_copy_hosts(open), [](const CopyReports&) { return false; }, {});
  const CopyReports current = co_await probe;
  co_return std::ranges::any_of(open.copies(), [&](const proto::Copy& copy) {
    const CopyReport* earlier = find_same_device_report(reports, copy);
    const CopyReport* later = find_same_device_report(current, copy);
    return later != nullptr &&
           (earlier == nullptr || earlier->body.incarnation() != later->body.incarnation());
  });
}

// The last record of `open` that its witness or the root knows to be committed. It does not wait
// for the witness if the root already rules out a log that ends at `last_sequence`.
Future<Sequence> read_evidence(LeaseScope& scope, const proto::Fragment& open,
                               Sequence last_sequence, Future<Result<RootState>>& root) {
  scope.recovery_wait = RecoveryWait::kWitness;
  Future<Sequence> witnessed = query_witness(scope.copies, open);
  co_await wait_for_any(witnessed, root);
  if (witnessed.is_ready()) {
    scope.recovery_wait = RecoveryWait::kRoot;
  }
  co_await wait_for_any(root);
  if (!root.get_value().is_ok()) {
    co_return Sequence{0};
  }
  const Sequence acknowledged = root.get_value()->acknowledged_sequence;
  if (acknowledged <= last_sequence) {
    co_await wait_for_any(witnessed);
  }
  co_return witnessed.is_ready() ? std::max(witnessed.get_value(), acknowledged) : acknowledged;
}

// Returns the result of `evidence`, or nothing if a copy restarts or the witness is drained during
// a long wait for it.
Future<std::optional<Sequence>> wait_for_evidence(LeaseScope& scope, const proto::Fragment& open,
                                                  const RecoveryPlan& plan,
                                                  const CopyReports& reports,
                                                  Future<Sequence>& evidence) {
  const Future<> end_update = store_observed_end(scope, open, plan, reports);
  Future<> timer = scope.context.loop.sleep_for(kBackendGracePeriod);
  co_await wait_for_any(evidence, timer);
  while (!evidence.is_ready()) {
    timer = scope.context.loop.sleep_for(kCopyProbeInterval);
    co_await wait_for_any(evidence, timer);
    const bool has_restarted_copy = co_await check_for_restarted_copy(scope, open, reports);
    const proto::Fragment* current = find_open_fragment(scope.metadata.get_record());
    if (has_restarted_copy ||
        (current != nullptr && get_witness_host(*current) != get_witness_host(open))) {
      co_return std::nullopt;
    }
  }
  co_return evidence.get_value();
}

// The root's replicas may be unreachable for long, and the sealed log needs two copies meanwhile.
Future<> repair_log_until_root_answers(LeaseScope& scope, RefusalTracker& refusal_tracker,
                                       VolumeStatistics& statistics, const DirtyIndex& index,
                                       Future<Result<RootState>>& root) {
  Future<> timer = scope.context.loop.sleep_for(kBackendGracePeriod);
  co_await wait_for_any(root, timer);
  if (root.is_pending()) {
    COUNT_PROBE("host.log_repaired_without_root");
    const FragmentRepairer repairer(scope, index, refusal_tracker, statistics);
    scope.recovery_wait = RecoveryWait::kRoot;
    co_await wait_for_any(root);
    scope.recovery_wait = RecoveryWait::kNone;
  }
}

// Returns nothing if the recovery must start again. That is also the case if other evidence shows a
// record beyond the plan's end to be committed, which is then stored in `known_committed`.
Future<std::optional<RecoveredLog>> execute_plan(LeaseScope& scope, RefusalTracker& refusal_tracker,
                                                 VolumeStatistics& statistics,
                                                 const proto::VolumeRecord& record,
                                                 RecoveryPlan plan, const CopyReports& reports,
                                                 Sequence& known_committed,
                                                 RootAcquisition& acquisition) {
  Future<Result<RootState>> root = acquisition.acquire_root(plan.trim_sequence);
  const proto::Fragment* open = find_open_fragment(record);
  if (open != nullptr) {
    COUNT_PROBE("host.open_fragment_recovered");
    drop_uncommitted_tail(scope.metadata, *open, plan);
  }
  Future<Result<DirtyIndex>> index_load = load_index(scope, plan);
  // I7: a seal is final, so it waits for all evidence. An earlier release has no lease_epoch.
  if (open != nullptr && plan.may_be_rolled_back && open->lease_epoch() != 0) {
    Future<Sequence> evidence = read_evidence(scope, *open, plan.last_sequence, root);
    const std::optional<Sequence> committed =
        co_await wait_for_evidence(scope, *open, plan, reports, evidence);
    scope.recovery_wait = RecoveryWait::kNone;
    // I11: no seal follows a refusal, so only the observed end shows a detach that it is fenced.
    if (root.is_ready() && root.get_value().get_status().get_code() == ErrorCode::kRefused &&
        !open->has_observed_last_sequence()) {
      Future<> end_update = store_observed_end(scope, *open, plan, reports);
      co_await wait_at_most(scope.context.loop, kObservedEndTimeout, std::move(end_update));
    }
    if (!committed || (root.is_ready() && !root.get_value().is_ok())) {
      co_return std::nullopt;
    }
    if (open->is_rollback_risk_accepted() && *committed > plan.last_sequence) {
      COUNT_PROBE("host.root_overruled");
      co_await acquisition.accept_log_end(plan.last_sequence);
      co_return std::nullopt;
    }
    known_committed = std::max(known_committed, *committed);
    if (known_committed > plan.last_sequence) {
      COUNT_PROBE("host.rollback_found_on_backend");
      co_return std::nullopt;
    }
  }
  if (open != nullptr && (!index_load.is_ready() || index_load.get_value().is_ok())) {
    const Status status = co_await end_open_fragment(scope, *open, plan, reports, index_load, root);
    if (!status.is_ok()) {
      co_return std::nullopt;
    }
  }
  Result<DirtyIndex> index = co_await index_load;
  if (!index.is_ok()) {
    COUNT_PROBE("host.index_load_failed");
    spdlog::warn("volume={}: cannot load the index: {}", record.name(), index.get_status());
    co_return std::nullopt;
  }
  RecoveredLog recovered{.index = std::move(*index)};
  // The repairer would end a refusal of the root.
  if (acquisition.get_refusal().is_ok()) {
    co_await repair_log_until_root_answers(scope, refusal_tracker, statistics, recovered.index,
                                           root);
  }
  co_await wait_for_any(root);
  if (!root.get_value().is_ok()) {
    co_return std::nullopt;
  }
  const Status status = co_await acquisition.align_index(recovered.index);
  if (!status.is_ok()) {
    co_return std::nullopt;
  }
  recovered.root = acquisition.take_root();
  co_return std::move(recovered);
}

}  // namespace

Future<RecoveredLog> recover_log(LeaseScope& scope, RefusalTracker& refusal_tracker,
                                 VolumeStatistics& statistics, RootAcquisition& acquisition) {
  EventLoop& loop = scope.context.loop;
  Sequence known_committed{};
  while (true) {
    const proto::VolumeRecord record = scope.metadata.get_record();
    const CopyReports reports = co_await fence_hosts(scope, record);
    if (const proto::Fragment* open = find_open_fragment(record);
        open != nullptr && open->is_rollback_risk_accepted()) {
      known_committed = {};
    }
    const Result<RecoveryPlan> plan = plan_recovery(record, reports, known_committed);
    acquisition.add_copy_anchors(reports);
    const Status availability = plan.is_ok() ? acquisition.get_refusal() : plan.get_status();
    co_await refusal_tracker.record_availability(availability, reports);
    if (const auto request = find_tail_resolution(record, reports)) {
      COUNT_PROBE("host.tail_resolved_by_survivor");
      spdlog::warn("volume={}: ending fragment epoch={} at last_kept_sequence={}", record.name(),
                   request->resolve_tail().fragment_epoch(),
                   request->resolve_tail().last_kept_sequence());
      std::ignore =
          co_await scope.update_lease(*request, find_highest_trim_sequence(record, reports));
    } else if (plan.is_ok()) {
      std::optional<RecoveredLog> recovered = co_await execute_plan(
          scope, refusal_tracker, statistics, record, *plan, reports, known_committed, acquisition);
      if (recovered) {
        if (!availability.is_ok()) {
          co_await refusal_tracker.record_availability(Status(), reports);
        }
        co_return *std::move(recovered);
      }
    }
    co_await loop.sleep_for(kRetryInterval);
  }
}

Future<RecoveredLog> acquire_root_for_log(LeaseScope& scope, RefusalTracker& refusal_tracker,
                                          RootAcquisition& acquisition, DirtyIndex index) {
  const CopyReports no_reports;
  while (true) {
    const Result<RootState> root = co_await acquisition.acquire_root(index.get_destaged_sequence());
    Status status = root.get_status();
    if (status.is_ok()) {
      status = co_await acquisition.align_index(index);
    }
    co_await refusal_tracker.record_availability(acquisition.get_refusal(), no_reports);
    // The handover has opened a fragment. Only a recovery seals it without the root, and a detach
    // or a deletion waits for that.
    if (status.get_code() == ErrorCode::kRefused) {
      COUNT_PROBE("host.handover_ended_by_refusal");
      scope.end_session();
    }
    if (status.is_ok()) {
      RecoveredLog recovered{.index = std::move(index), .root = acquisition.take_root()};
      co_return std::move(recovered);
    }
    co_await scope.context.loop.sleep_for(kRetryInterval);
  }
}

}  // namespace twinblk
