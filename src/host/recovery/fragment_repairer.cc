#include "host/recovery/fragment_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/probe.h"
#include "metadata/lease_transitions.h"
#include "mirror/copy_selection.h"
#include "mirror/recovery_plan.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;

constexpr Duration kRetryInterval = milliseconds(100);
constexpr Duration kInspectionGracePeriod = milliseconds(200);

}  // namespace

FragmentRepairer::FragmentRepairer(LeaseScope& scope, const DirtyIndex& index,
                                   RefusalTracker& refusal_tracker, VolumeStatistics& statistics)
    : scope_(scope),
      index_(index),
      refusal_tracker_(refusal_tracker),
      statistics_(statistics),
      task_(repair_continuously()) {}

bool FragmentRepairer::is_redundant(const proto::Fragment& fragment) const {
  const auto entry = redundancy_.find({fragment.epoch(), fragment.is_sealed()});
  return entry == redundancy_.end() ? !fragment.is_sealed() : entry->second;
}

SequenceRange FragmentRepairer::get_required_range(const proto::Fragment& fragment,
                                                   Sequence committed) const {
  return get_untrimmed_range(fragment, index_.get_destaged_sequence(), committed);
}

SequenceSet FragmentRepairer::find_missing_records(const proto::Fragment& fragment,
                                                   Sequence committed,
                                                   const CopyReport& report) const {
  return make_sequence_set(get_required_range(fragment, committed)) -
         report.get_intact_records(Epoch{fragment.epoch()});
}

bool FragmentRepairer::is_complete(const proto::Fragment& fragment, Sequence committed,
                                   const std::string& host, const CopyReports& reports) const {
  const auto report = reports.find(host);
  return report != reports.end() && !report->second.body.is_device_failed() &&
         find_missing_records(fragment, committed, report->second).empty();
}

Status FragmentRepairer::validate_available(const proto::VolumeRecord& record, Sequence committed,
                                            const CopyReports& reports) const {
  for (const proto::Fragment& fragment : record.fragments()) {
    RETURN_IF_ERROR(validate_fragment_available(record, fragment,
                                                get_required_range(fragment, committed), reports));
  }
  return {};
}

Future<> FragmentRepairer::repair_continuously() {
  while (true) {
    const std::uint64_t epoch = scope_.metadata.get_record().epoch();
    const bool is_healthy = co_await run_round();
    co_await wait_at_most(scope_.context.loop, is_healthy ? kInspectionInterval : kRetryInterval,
                          scope_.metadata.wait_for_new_epoch(epoch));
    co_await scope_.context.loop.yield_to_requests();
  }
}

Future<bool> FragmentRepairer::run_round() {
  const proto::VolumeRecord record = scope_.metadata.get_record();
  const Sequence committed = index_.get_committed_sequence();
  std::set<std::string> hosts;
  for (const proto::Fragment& fragment : record.fragments()) {
    if (!get_required_range(fragment, committed).is_empty()) {
      hosts.merge(list_copy_hosts(fragment));
    }
  }
  CopyClient::Predicate is_sufficient = [&](const CopyReports& reports) {
    return validate_available(record, committed, reports).is_ok();
  };
  const CopyReports reports = co_await scope_.copies.inspect_copies(hosts, std::move(is_sufficient),
                                                                    kInspectionGracePeriod);
  scope_.log_reader.record_silent_hosts(hosts, reports);
  for (const auto& [host, report] : reports) {
    if (report.body.is_stopping()) {
      scope_.context.transport.local_service.record_stop_notice(scope_.metadata.get_id(), host);
    }
  }
  if (find_highest_trim_sequence(record, reports) > index_.get_destaged_sequence()) {
    // An earlier holder destaged more than this lease knew, so the read cache may be out of date.
    COUNT_PROBE("host.higher_trim_point_found");
    scope_.end_session();
    co_return false;
  }
  const Status availability = validate_available(record, committed, reports);
  if (!availability.is_ok() && find_tail_resolution(record, reports)) {
    // The next recovery commits it, and loads an index without any dropped record.
    scope_.end_session();
    co_return false;
  }

  redundancy_.clear();
  std::vector<const proto::Fragment*> degraded;
  for (const proto::Fragment& fragment : record.fragments()) {
    const bool is_intact = get_required_range(fragment, committed).is_empty() ||
                           (is_complete(fragment, committed, fragment.copies(0).host(), reports) &&
                            is_complete(fragment, committed, fragment.copies(1).host(), reports));
    redundancy_[{fragment.epoch(), fragment.is_sealed()}] = is_intact;
    if (!is_intact) {
      degraded.push_back(&fragment);
    }
  }
  co_await refusal_tracker_.record_availability(availability);
  for (const proto::Fragment& fragment : record.fragments()) {
    // The resolution also stores the trim point, below which a copy need not be complete.
    if (has_unresolved_tail(fragment) && is_redundant(fragment)) {
      const auto request = make_tail_resolution(record, fragment, get_last_kept_sequence(fragment));
      std::ignore = co_await scope_.update_lease(request, index_.get_destaged_sequence());
    }
  }

  Status round_status;
  for (const proto::Fragment* fragment : degraded) {
    const Status status = co_await repair_fragment(*fragment, committed, reports);
    if (!status.is_ok() && !get_required_range(*fragment, committed).is_empty()) {
      round_status = status;
    }
  }
  status_ = round_status;
  const bool is_healthy = degraded.empty();
  if (is_healthy) {
    for (const proto::Fragment& fragment : record.fragments()) {
      co_await move_draining_copies(fragment);
    }
  }
  const bool has_merged = co_await merge_smallest_fragment();
  co_return is_healthy && !has_merged;
}

// Its records are copied under its successor's epoch, in which their sequences were never used.
Future<bool> FragmentRepairer::merge_smallest_fragment() {
  const proto::VolumeRecord& record = scope_.metadata.get_record();
  const int fragment_count = record.fragments_size();
  if (fragment_count <= kMaxWritableFragmentCount) {
    co_return false;
  }
  std::optional<proto::Fragment> merged;
  std::uint64_t min_cost_bytes = UINT64_MAX;
  for (int index = 0; index + 1 < fragment_count; ++index) {
    const proto::Fragment& fragment = record.fragments(index);
    const proto::Fragment& successor = record.fragments(index + 1);
    const SequenceRange range = get_required_range(fragment, {});
    if (!range.is_empty() && fragment.dropped_record_count() == 0 && successor.is_sealed() &&
        is_redundant(fragment) && is_redundant(successor) &&
        index_.get_cost_bytes(range.first - 1, range.last) < min_cost_bytes) {
      min_cost_bytes = index_.get_cost_bytes(range.first - 1, range.last);
      merged = successor;
      merged->set_first_sequence(fragment.first_sequence());
    }
  }
  if (merged) {
    std::vector<std::string> hosts{merged->copies(0).host(), merged->copies(1).host()};
    std::ignore = co_await replace_copies(*merged, std::move(hosts), /*absorbs_predecessor=*/true);
  }
  co_return record.fragments_size() < fragment_count;
}

Future<Status> FragmentRepairer::repair_fragment(const proto::Fragment& fragment,
                                                 Sequence committed, const CopyReports& reports) {
  CO_RETURN_IF_ERROR(validate_fragment_available(scope_.metadata.get_record(), fragment,
                                                 get_required_range(fragment, committed), reports));
  CopyReports retained;
  std::vector<std::string> retained_hosts;
  for (const proto::Copy& copy : fragment.copies()) {
    const auto report = reports.find(copy.host());
    if (is_complete(fragment, committed, copy.host(), reports) ||
        (report != reports.end() && !report->second.body.is_device_failed() &&
         !report->second.body.is_full())) {
      retained.insert(*report);
      retained_hosts.push_back(copy.host());
    }
  }
  const Status status = co_await complete_copies(fragment, committed, retained);
  if (!status.is_ok() || retained.size() == 2 || !fragment.is_sealed()) {
    co_return status;
  }
  for (const proto::Copy& copy : fragment.copies()) {
    // Its device is intact, and it will probably return before a new copy would be complete.
    if (!reports.contains(copy.host()) &&
        scope_.context.transport.local_service.is_restart_expected(scope_.metadata.get_id(),
                                                                   copy.host())) {
      COUNT_PROBE("host.remirror_deferred");
      co_return Status();
    }
  }
  co_return co_await replace_copies(fragment, std::move(retained_hosts));
}

// The old copies stay listed until the new ones are complete. The next round repeats a failure.
Future<> FragmentRepairer::move_draining_copies(const proto::Fragment& fragment) {
  std::vector<std::string> retained;
  for (const proto::Copy& copy : fragment.copies()) {
    if (!is_draining_mirror(scope_.copies, copy.host())) {
      retained.push_back(copy.host());
    }
  }
  if (retained.size() == 2 || !fragment.is_sealed() ||
      get_required_range(fragment, index_.get_committed_sequence()).is_empty()) {
    co_return;
  }
  const Status status = co_await replace_copies(fragment, std::move(retained));
  if (status.is_ok()) {
    COUNT_PROBE("host.draining_copy_moved");
  }
}

Future<Status> FragmentRepairer::complete_copies(const proto::Fragment& fragment,
                                                 Sequence committed, const CopyReports& reports) {
  Status first_error;
  for (const auto& [host, report] : reports) {
    const Status status = co_await scope_.log_reader.copy_records(
        Epoch{fragment.epoch()}, find_missing_records(fragment, committed, report), host,
        index_.get_destaged_sequence());
    statistics_.remirrored_bytes += scope_.log_reader.take_copied_bytes();
    if (status.is_ok()) {
      failed_targets_.erase(host);
    } else {
      failed_targets_.insert(host);
    }
    if (first_error.is_ok()) {
      first_error = status;
    }
  }
  co_return first_error;
}

Future<CopyReports> FragmentRepairer::inspect_targets(const std::vector<proto::Copy>& targets) {
  return scope_.copies.inspect_copies(
      {targets.front().host(), targets.back().host()}, [](const CopyReports&) { return false; },
      Duration::zero());
}

// A replacement that failed can still commit later, until the record has another revision.
Future<> FragmentRepairer::advance_revision() {
  const proto::UpdateLeaseRequest request;
  while (true) {
    const auto record = co_await scope_.update_lease(request, index_.get_destaged_sequence());
    if (record.is_ok()) {
      co_return;
    }
    co_await scope_.context.loop.sleep_for(kRetryInterval);
  }
}

Future<Status> FragmentRepairer::replace_copies(const proto::Fragment& fragment,
                                                std::vector<std::string> retained,
                                                bool absorbs_predecessor) {
  const Sequence last{fragment.last_sequence()};
  CopySelection selection{.destaged_sequence = index_.get_destaged_sequence(),
                          .retained_hosts = std::move(retained),
                          .avoided_hosts = failed_targets_};
  if (!fragment.tail().copies().empty()) {
    selection.preferred_hosts = {fragment.tail().copies(0).host(),
                                 fragment.tail().copies(1).host()};
  } else if (const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record())) {
    selection.preferred_hosts = {open->copies(0).host(), open->copies(1).host()};
  }
  const std::vector<proto::Copy> targets =
      co_await select_copies(scope_.copies, std::move(selection));
  if (targets.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "no host in another rack can take a second copy");
  }
  CopyReports reports = co_await inspect_targets(targets);
  const Status status = co_await complete_copies(fragment, last, reports);
  CO_RETURN_IF_ERROR(status);

  // I9: a copy is delisted only after a complete replacement.
  reports = co_await inspect_targets(targets);
  proto::UpdateLeaseRequest request;
  request.mutable_replace_copies()->set_fragment_epoch(fragment.epoch());
  request.mutable_replace_copies()->set_expected_revision(scope_.metadata.get_record().revision());
  request.mutable_replace_copies()->set_absorbs_predecessor(absorbs_predecessor);
  for (const proto::Copy& target : targets) {
    if (!is_complete(fragment, last, target.host(), reports)) {
      co_return make_error(ErrorCode::kUnavailable, "the new copy on {} is incomplete",
                           target.host());
    }
    *request.mutable_replace_copies()->add_copies() = target;
  }
  const auto record =
      co_await scope_.update_lease(std::move(request), index_.get_destaged_sequence());
  if (!record.is_ok()) {
    co_await advance_revision();
    co_return record.get_status();
  }
  COUNT_PROBE("host.fragment_remirrored");
  spdlog::info("volume={}: fragment epoch={} now has copies on {} and {}", record->name(),
               fragment.epoch(), targets.front().host(), targets.back().host());
  co_return Status();
}

}  // namespace twinblk
