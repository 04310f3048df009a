#include "host/recovery/fragment_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/probe.h"
#include "host/mirror/copy_selection.h"
#include "host/mirror/recovery_plan.h"
#include "host/recovery/tail_replication.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;

// Inspections also tell the copies of sealed fragments that the holder is alive.
constexpr Duration kInspectionInterval = std::chrono::seconds(1);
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

// Any listed copy asks for the lease unless it gets renewals or inspections, and that would stall
// the guest of an owner that only lacks the managers.
std::set<std::string> FragmentRepairer::list_inspected_hosts() const {
  const proto::VolumeRecord& record = scope_.metadata.get_record();
  std::set<std::string> hosts;
  for (const proto::Fragment& fragment : record.fragments()) {
    if ((fragment.is_sealed() && find_open_fragment(record) != nullptr) ||
        !get_required_range(fragment, index_.get_committed_sequence()).is_empty()) {
      hosts.merge(list_copy_hosts(fragment));
    }
  }
  return hosts;
}

Future<> FragmentRepairer::inspect_during_round() {
  Future<CopyReports> inspection;
  while (true) {
    co_await scope_.context.loop.sleep_for(kInspectionInterval);
    if (find_open_fragment(scope_.metadata.get_record()) != nullptr) {
      inspection = scope_.copies.inspect_copies(
          list_inspected_hosts(), [](const CopyReports&) { return false; }, Duration::zero());
    }
  }
}

Future<> FragmentRepairer::repair_continuously() {
  while (true) {
    const std::uint64_t epoch = scope_.metadata.get_record().epoch();
    Future<bool> round = run_round();
    Future<> inspections = round.is_ready() ? Future<>() : inspect_during_round();
    const bool is_healthy = co_await round;
    inspections = {};
    co_await wait_at_most(scope_.context.loop, is_healthy ? kInspectionInterval : kRetryInterval,
                          scope_.metadata.wait_for_new_epoch(epoch));
    co_await scope_.context.loop.yield_to_requests();
  }
}

Future<bool> FragmentRepairer::run_round() {
  const proto::VolumeRecord record = scope_.metadata.get_record();
  const Sequence committed = index_.get_committed_sequence();
  const std::set<std::string> hosts = list_inspected_hosts();
  CopyClient::Predicate is_sufficient = [&](const CopyReports& reports) {
    return validate_available(record, committed, reports).is_ok();
  };
  const CopyReports reports = co_await scope_.copies.inspect_live_copies(
      hosts, std::move(is_sufficient), kInspectionGracePeriod);
  scope_.log_reader.record_silent_hosts(hosts, reports);
  co_await record_planned_stops(hosts, reports);
  if (find_highest_trim_sequence(record, reports) > index_.get_destaged_sequence()) {
    // An earlier holder destaged more than this lease knew, so the read cache may be out of date.
    COUNT_PROBE("host.higher_trim_point_found");
    scope_.end_session();
    co_return false;
  }
  const Status availability = validate_available(record, committed, reports);
  if (find_tail_resolution(record, reports)) {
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
  co_await refusal_tracker_.record_availability(availability, reports);
  const bool should_restart = co_await repair_tails(record, reports);
  if (should_restart) {
    co_return false;
  }
  const Future<> tail_retries = retry_pending_tails();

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
    if (!relisting_.is_pending()) {
      relisting_ = relist_restarted_copies(record, reports);
    }
    for (const proto::Fragment& fragment : record.fragments()) {
      co_await move_draining_copies(fragment);
    }
  }
  const bool has_merged = co_await merge_smallest_fragment();
  co_return is_healthy && !has_merged;
}

Future<> FragmentRepairer::record_planned_stops(const std::set<std::string>& hosts,
                                                const CopyReports& reports) {
  CopyService& service = scope_.context.transport.local_service;
  // The hosts that have become silent since the previous round remain.
  std::map<std::string, std::uint64_t> incarnations = std::exchange(inspected_incarnations_, {});
  std::erase_if(incarnations, [&](const auto& entry) {
    return !hosts.contains(entry.first) || reports.contains(entry.first);
  });
  for (const auto& [host, report] : reports) {
    if (report.body.is_stopping()) {
      service.record_stop_notice(scope_.metadata.get_id(), host);
    } else if (const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
               open == nullptr || !has_copy_on_host(*open, host)) {
      inspected_incarnations_[host] = report.body.incarnation();
    }
  }
  if (incarnations.empty()) {
    co_return;
  }
  // A planned stop can begin and end between two inspections, but the node's record shows it.
  std::ignore = co_await scope_.metadata.refresh_record();
  for (const auto& [host, incarnation] : incarnations) {
    const proto::NodeRecord* node = scope_.copies.get_directory().find_host(host);
    if (node != nullptr && node->stopping_incarnation() == incarnation) {
      service.record_stop_notice(scope_.metadata.get_id(), host);
    }
  }
}

// The health counts a copy as verified only if it is listed with its host's present process.
Future<> FragmentRepairer::relist_restarted_copies(const proto::VolumeRecord& record,
                                                   const CopyReports& reports) {
  std::vector<proto::UpdateLeaseRequest> requests;
  for (const proto::Fragment& fragment : record.fragments()) {
    if (!fragment.is_sealed() || get_required_range(fragment, {}).is_empty()) {
      continue;
    }
    proto::UpdateLeaseRequest request;
    request.mutable_replace_copies()->set_fragment_epoch(fragment.epoch());
    bool has_restarted_copy = false;
    for (proto::Copy copy : fragment.copies()) {
      const proto::CopyReport& report = reports.at(copy.host()).body;
      has_restarted_copy |= report.incarnation() != copy.incarnation();
      copy.set_incarnation(report.incarnation());
      copy.set_device_generation(report.device_generation());
      *request.mutable_replace_copies()->add_copies() = std::move(copy);
    }
    if (has_restarted_copy) {
      requests.push_back(std::move(request));
    }
  }
  std::int64_t revision = record.revision();
  for (proto::UpdateLeaseRequest& request : requests) {
    request.mutable_replace_copies()->set_expected_revision(revision);
    const auto result = co_await scope_.update_lease(request, index_.get_destaged_sequence());
    if (!result.is_ok()) {
      co_return;
    }
    COUNT_PROBE("host.restarted_copy_relisted");
    revision = result->revision();
  }
}

Future<bool> FragmentRepairer::repair_tails(const proto::VolumeRecord& record,
                                            const CopyReports& reports) {
  for (const proto::Fragment& fragment : record.fragments()) {
    SequenceRange range = get_required_range(fragment, {});
    range.first = std::max(range.first, Sequence{fragment.tail().first_sequence()});
    Result<proto::FragmentTail> tail = proto::FragmentTail();
    if (has_single_copy_tail(fragment) && !is_redundant(fragment) &&
        validate_fragment_available(record, fragment, range, reports).is_ok()) {
      CopySelection selection = make_selection(fragment);
      selection.fallback_hosts = list_volume_hosts(record);
      tail = co_await replicate_tail(scope_, fragment, range, selection, reports);
      if (!tail.is_ok() && selection.avoided_hosts != failed_targets_) {
        failed_targets_ = std::move(selection.avoided_hosts);
        co_return true;
      }
    } else if (!has_unresolved_tail(fragment) || !is_redundant(fragment)) {
      continue;
    }
    if (!tail.is_ok()) {
      COUNT_PROBE("host.tail_has_one_copy");
      continue;
    }
    proto::UpdateLeaseRequest request;
    if (tail->copies().empty()) {
      request = make_tail_resolution(scope_.metadata.get_record(), fragment,
                                     get_last_kept_sequence(fragment));
    } else {
      request.mutable_set_tail_copies()->set_fragment_epoch(fragment.epoch());
      *request.mutable_set_tail_copies()->mutable_copies() = tail->copies();
    }
    // It also stores the trim point, below which a copy need not be complete.
    const auto result = co_await scope_.update_lease(request, index_.get_destaged_sequence());
    if (has_single_copy_tail(fragment) && (!result.is_ok() || has_pending_tail(record, fragment))) {
      co_return true;
    }
  }
  co_return false;
}

// A target may appear during the round's other repairs, which can take minutes.
Future<> FragmentRepairer::retry_pending_tails() {
  const proto::VolumeRecord& current = scope_.metadata.get_record();
  while (std::ranges::any_of(current.fragments(),
                             std::bind_front(has_pending_tail, std::cref(current)))) {
    co_await scope_.context.loop.sleep_for(kRetryInterval);
    const proto::VolumeRecord record = current;
    CopyClient::Predicate is_sufficient = [](const CopyReports& reports) {
      return !reports.empty();
    };
    Future<CopyReports> inspection = scope_.copies.inspect_copies(
        list_inspected_hosts(), std::move(is_sufficient), kInspectionGracePeriod);
    const CopyReports reports = co_await inspection;
    std::ignore = co_await repair_tails(record, reports);
  }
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
  statistics_.remirrored_bytes += scope_.log_reader.take_copied_bytes();  // Of a tail.
  for (const auto& [host, report] : reports) {
    const Status status = co_await scope_.log_reader.copy_records(
        Epoch{fragment.epoch()}, find_missing_records(fragment, committed, report), host,
        index_.get_destaged_sequence(), &scope_.context.link);
    const std::uint64_t copied_bytes = scope_.log_reader.take_copied_bytes();
    statistics_.remirrored_bytes += copied_bytes;
    // The next attempt continues after any progress, since another host would start from zero.
    if (!status.is_ok() && copied_bytes > 0) {
      interrupted_target_ = host;
    }
    if (status.is_ok() || copied_bytes > 0) {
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

CopySelection FragmentRepairer::make_selection(const proto::Fragment& fragment) const {
  CopySelection selection{.destaged_sequence = index_.get_destaged_sequence(),
                          .avoided_hosts = failed_targets_};
  if (!interrupted_target_.empty()) {
    selection.preferred_hosts = {interrupted_target_};
  } else if (!fragment.tail().copies().empty()) {
    selection.preferred_hosts = {fragment.tail().copies(0).host(),
                                 fragment.tail().copies(1).host()};
  } else if (const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record())) {
    selection.preferred_hosts = {open->copies(0).host(), open->copies(1).host()};
  }
  return selection;
}

Future<Status> FragmentRepairer::replace_copies(const proto::Fragment& fragment,
                                                std::vector<std::string> retained,
                                                bool absorbs_predecessor) {
  const Sequence last{fragment.last_sequence()};
  CopySelection selection = make_selection(fragment);
  selection.retained_hosts = std::move(retained);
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
  interrupted_target_.clear();
  spdlog::info("volume={}: fragment epoch={} now has copies on {} and {}", record->name(),
               fragment.epoch(), targets.front().host(), targets.back().host());
  co_return Status();
}

}  // namespace twinblk
