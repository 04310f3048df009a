#include "host/recovery/tail_replication.h"

#include <algorithm>

#include "base/probe.h"
#include "metadata/lease_transitions.h"
#include "mirror/recovery_plan.h"

namespace twinblk {
namespace {

constexpr Duration kInspectionGracePeriod = std::chrono::milliseconds(100);
constexpr Duration kPromptCopyDuration = std::chrono::milliseconds(500);
constexpr Duration kThirdHostTimeout = std::chrono::seconds(10);
// If more targets are slow, the source probably is.
constexpr int kMaxSlowHostCount = 2;

// See CopySelection::destaged_sequence.
bool can_store_locally(const LeaseScope& scope, Sequence destaged_sequence) {
  const CopyService& service = scope.copies.get_local_service();
  return service.can_store_records() &&
         service.find_log()->get_trim_sequence(scope.metadata.get_id()) <= destaged_sequence;
}

// Returns the hosts of the fragment that store all of `range` afterwards.
Future<std::vector<std::string>> complete_own_copies(LeaseScope& scope,
                                                     const proto::Fragment& fragment,
                                                     SequenceRange range, Sequence trim_sequence,
                                                     const CopyReports& reports) {
  const Epoch epoch{fragment.epoch()};
  std::vector<std::string> complete_hosts;
  for (const proto::Copy& copy : fragment.copies()) {
    const auto report = reports.find(copy.host());
    // The listed device may return in place of another one.
    if (report == reports.end() ||
        report->second.body.device_generation() != copy.device_generation()) {
      continue;
    }
    SequenceSet missing = make_sequence_set(range) - report->second.get_stored_records(epoch);
    Status status;
    if (!missing.empty()) {
      COUNT_PROBE("host.tail_synced");
      Future<Status> copied =
          scope.log_reader.copy_records(epoch, std::move(missing), copy.host(), trim_sequence);
      status = co_await limit_duration(scope.context.loop, kPromptCopyDuration, std::move(copied));
    }
    if (status.is_ok()) {
      complete_hosts.push_back(copy.host());
    }
  }
  co_return complete_hosts;
}

Future<Result<std::vector<proto::Copy>>> copy_to_third_host(LeaseScope& scope, Epoch epoch,
                                                            SequenceRange range,
                                                            CopySelection selection) {
  for (int slow_host_count = 0;;) {
    std::vector<proto::Copy> targets = co_await select_copies(scope.copies, selection);
    if (targets.empty()) {
      // A host in the same rack is the last resort.
      if (selection.retained_hosts.empty() ||
          selection.retained_hosts.front() == scope.copies.get_local_host() ||
          selection.excluded_hosts.contains(scope.copies.get_local_host()) ||
          !can_store_locally(scope, selection.destaged_sequence)) {
        co_return Status(ErrorCode::kUnavailable, "no other host can store the tail");
      }
      targets.emplace_back().set_host(selection.retained_hosts.front());
      targets.push_back(scope.context.identity);
    }
    const std::string host = targets[selection.retained_hosts.size()].host();
    Future<Status> copied = scope.log_reader.copy_records(epoch, make_sequence_set(range), host,
                                                          selection.destaged_sequence);
    if (slow_host_count < kMaxSlowHostCount && !selection.avoided_hosts.contains(host)) {
      Future<> timer = scope.context.loop.sleep_for(kPromptCopyDuration);
      co_await wait_for_any(copied, timer);
      if (!copied.is_ready()) {
        ++slow_host_count;
        selection.avoided_hosts.insert(host);
        continue;
      }
    }
    const Status status = co_await copied;
    if (!status.is_ok()) {
      selection.excluded_hosts.insert(host);
    } else if (selection.retained_hosts.empty()) {
      selection.retained_hosts.push_back(host);
    } else {
      co_return targets;
    }
  }
}

}  // namespace

Future<proto::FragmentTail> replicate_tail(LeaseScope& scope, proto::Fragment fragment,
                                           SequenceRange range, CopySelection selection,
                                           const CopyReports& reports) {
  proto::FragmentTail tail;
  tail.set_first_sequence(to_integer(range.last + 1));
  selection.excluded_hosts = list_copy_hosts(fragment);
  selection.retained_hosts =
      co_await complete_own_copies(scope, fragment, range, selection.destaged_sequence, reports);
  if (range.is_empty() || selection.retained_hosts.size() == 2) {
    co_return tail;
  }
  tail.set_first_sequence(to_integer(range.first));
  auto copied = copy_to_third_host(scope, Epoch{fragment.epoch()}, range, std::move(selection));
  const auto copies =
      co_await limit_duration(scope.context.loop, kThirdHostTimeout, std::move(copied));
  if (copies.is_ok()) {
    COUNT_PROBE("host.tail_copied_to_third_host");
    tail.mutable_copies()->Add(copies->begin(), copies->end());
  } else {
    COUNT_PROBE("host.tail_has_one_copy");
  }
  co_return tail;
}

Future<std::optional<proto::FragmentTail>> replicate_sealed_tail(LeaseScope& scope,
                                                                 CopySelection selection) {
  const proto::VolumeRecord& record = scope.metadata.get_record();
  if (record.fragments().empty()) {
    co_return std::nullopt;
  }
  const proto::Fragment fragment = *record.fragments().rbegin();
  if (!has_unresolved_tail(fragment) || !fragment.tail().copies().empty()) {
    co_return std::nullopt;
  }
  const Sequence start =
      std::max(selection.destaged_sequence, Sequence{fragment.tail().first_sequence() - 1});
  CopyClient::Predicate is_sufficient = [](const CopyReports& reports) { return !reports.empty(); };
  Future<CopyReports> inspection = scope.copies.inspect_copies(
      list_copy_hosts(fragment), std::move(is_sufficient), kInspectionGracePeriod);
  const CopyReports reports = co_await inspection;
  const SequenceRange range = get_untrimmed_range(fragment, start, {});
  co_return co_await replicate_tail(scope, fragment, range, std::move(selection), reports);
}

}  // namespace twinblk
