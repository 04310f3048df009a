#include "host/recovery/log_recovery.h"

#include <spdlog/spdlog.h>

#include <tuple>

#include "base/probe.h"
#include "host/recovery/tail_replication.h"
#include "metadata/lease_transitions.h"
#include "mirror/recovery_plan.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;

constexpr Duration kFenceGracePeriod = milliseconds(100);
constexpr Duration kRetryInterval = milliseconds(200);
// If the index loads within this time, the seal can share a transaction with the next fragment.
constexpr Duration kIndexGracePeriod = milliseconds(100);
constexpr std::size_t kRecordsPerSlice = 512;

// As LogReader::list_records(). A dropped record zeroes no block.
Future<Result<std::vector<RecordHeader>>> list_headers(LeaseScope& scope, SequenceRange range) {
  const proto::Fragment* fragment = find_fragment(scope.metadata.get_record(), range.first);
  if (fragment != nullptr && fragment->dropped_record_count() > 0) {
    range.last = get_last_kept_sequence(*fragment);
    if (range.is_empty()) {
      return Future<Result<std::vector<RecordHeader>>>::make_ready(std::vector<RecordHeader>(
          Sequence{fragment->last_sequence()} - range.first + 1, {.is_zero = true}));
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
    return plan_recovery(record, reports).is_ok();
  };
  CopyReports reports =
      co_await scope.copies.inspect_copies(hosts, std::move(is_sufficient), kFenceGracePeriod);
  scope.log_reader.record_silent_hosts(hosts, reports);
  co_return reports;
}

// Fails if the tail has become unavailable. Leaves the seal to the session if that is prompt and
// needs no tail.
Future<Status> end_open_fragment(LeaseScope& scope, const proto::Fragment& open,
                                 const RecoveryPlan& plan, const CopyReports& reports,
                                 Future<Result<DirtyIndex>>& index) {
  EventLoop& loop = scope.context.loop;
  const proto::VolumeRecord& record = scope.metadata.get_record();
  const SequenceRange range = find_tail(open, plan, reports);
  const proto::FragmentTail tail =
      co_await replicate_tail(scope, open, range, plan.trim_sequence, reports);
  if (loop.get_time() < plan.earliest_seal_time) {
    COUNT_PROBE("host.waited_for_lease_expiry");
    co_await loop.sleep_until(plan.earliest_seal_time);
  }
  if (Sequence{tail.first_sequence()} > plan.last_sequence) {
    Future<> timer = loop.sleep_for(kIndexGracePeriod);
    co_await wait_for_any(index, timer);
    if (index.is_ready()) {
      co_return Status();
    }
  } else if (tail.copies().empty()) {
    // The replication also fails if its only source was lost meanwhile.
    const CopyReports later_reports = co_await fence_hosts(scope, record);
    CO_RETURN_IF_ERROR(validate_fragment_available(record, open, range, later_reports));
  }
  proto::UpdateLeaseRequest request;
  request.mutable_reconfigure()->set_last_sequence(to_integer(plan.last_sequence));
  *request.mutable_reconfigure()->mutable_tail() = tail;
  while (find_open_fragment(record) != nullptr) {
    request.mutable_reconfigure()->set_expected_epoch(record.epoch());
    const auto sealed = co_await scope.update_lease(request, plan.trim_sequence);
    if (!sealed.is_ok()) {
      co_await loop.sleep_for(kRetryInterval);
    }
  }
  co_return Status();
}

}  // namespace

Future<RecoveredLog> recover_log(LeaseScope& scope, RefusalTracker& refusal_tracker) {
  EventLoop& loop = scope.context.loop;
  while (true) {
    const proto::VolumeRecord record = scope.metadata.get_record();
    const CopyReports reports = co_await fence_hosts(scope, record);
    Result<RecoveryPlan> plan = plan_recovery(record, reports);
    co_await refusal_tracker.record_availability(plan.get_status());
    if (!plan.is_ok()) {
      if (const auto request = find_tail_resolution(record, reports)) {
        COUNT_PROBE("host.tail_resolved_by_survivor");
        spdlog::warn("volume={}: ending fragment epoch={} at last_kept_sequence={}", record.name(),
                     request->resolve_tail().fragment_epoch(),
                     request->resolve_tail().last_kept_sequence());
        std::ignore = co_await scope.update_lease(*request, Sequence{0});
      }
      co_await loop.sleep_for(kRetryInterval);
      continue;
    }
    // I16: the placement map is read after fencing.
    Future<std::unique_ptr<BackendVolume>> backend =
        scope.context.backend.open_volume(scope.metadata.get_id(), scope.copies.get_lease_epoch());
    const proto::Fragment* open = find_open_fragment(record);
    if (open != nullptr) {
      COUNT_PROBE("host.open_fragment_recovered");
      drop_uncommitted_tail(scope.metadata, *open, *plan);
    }
    Future<Result<DirtyIndex>> index_load = load_index(scope, *plan);
    if (open != nullptr) {
      const Status status = co_await end_open_fragment(scope, *open, *plan, reports, index_load);
      if (!status.is_ok()) {
        continue;
      }
    }
    Result<DirtyIndex> index = co_await index_load;
    if (!index.is_ok()) {
      COUNT_PROBE("host.index_load_failed");
      spdlog::warn("volume={}: cannot load the index: {}", record.name(), index.get_status());
      co_await loop.sleep_for(kRetryInterval);
      continue;
    }
    RecoveredLog recovered{.index = std::move(*index)};
    recovered.backend = co_await backend;
    co_return recovered;
  }
}

}  // namespace twinblk
