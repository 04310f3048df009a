#include "host/mirror/recovery_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "host/mirror/copy_service.h"
#include "metadata/incarnation.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

const CopyReport* find_report(const CopyReports& reports, const proto::Copy& copy) {
  const auto report = reports.find(copy.host());
  return report == reports.end() ? nullptr : &report->second;
}

std::string describe_copy(const proto::Fragment& fragment, const proto::Copy& copy,
                          const CopyReports& reports) {
  const CopyReport* report = find_report(reports, copy);
  std::string_view state = "lacks records";
  if (report == nullptr) {
    state = "does not answer";
  } else if (report->body.is_device_failed()) {
    state = "has a failed cache device";
  } else if (!fragment.is_sealed() && find_same_device_report(reports, copy) == nullptr) {
    state = "has an empty or old cache device";
  } else if (!fragment.is_sealed() && report->body.incarnation() != copy.incarnation()) {
    state = "restarted and cannot prove alone that its copy is current";
  }
  return fmt::format("{} {}", copy.host(), state);
}

Status make_refusal(const proto::VolumeRecord& record, const proto::Fragment& fragment,
                    const CopyReports& reports) {
  std::vector<std::string> causes;
  for (const proto::Copy& copy : fragment.copies()) {
    causes.push_back(describe_copy(fragment, copy, reports));
  }
  for (const proto::Copy& copy : fragment.tail().copies()) {
    if (std::ranges::count(fragment.copies(), copy.host(), &proto::Copy::host) == 0) {
      causes.push_back(describe_copy(fragment, copy, reports));
    }
  }
  return make_error(ErrorCode::kRefused,
                    "volume {} is refused because its writes of epoch {} have no usable copy: {}. "
                    "It recovers by itself when a missing host returns with its cache device",
                    record.name(), fragment.epoch(), fmt::join(causes, "; "));
}

Status make_rollback_refusal(const proto::VolumeRecord& record, Sequence end, Sequence committed) {
  const proto::Fragment& last = *record.fragments().rbegin();
  return make_error(
      ErrorCode::kRefused,
      "volume {0} is refused because its log of epoch {1} ends at sequence={2} "
      "on {3}, before committed_sequence={4}. The copies are corrupt or rolled back; `twinblk "
      "volume salvage {0}` copies the destaged data",
      record.name(), last.epoch(), end, fmt::join(list_copy_hosts(last), " and "), committed);
}

Status make_corruption_refusal(const proto::VolumeRecord& record, Sequence end) {
  const proto::Fragment& last = *record.fragments().rbegin();
  return make_error(
      ErrorCode::kRefused,
      "volume {0} is refused because its log of epoch {1} may continue after "
      "sequence={2} in a batch header that is corrupt on {3}. `twinblk volume salvage "
      "{0}` copies the destaged data",
      record.name(), last.epoch(), end, fmt::join(list_copy_hosts(last), " and "));
}

// I9. True if the copy shows that it never acknowledged the record.
bool proves_absence(const proto::Copy& copy, Epoch epoch, Sequence sequence,
                    const CopyReports& reports) {
  const CopyReport* report = find_same_device_report(reports, copy);
  return report != nullptr &&
         std::ranges::count(report->body.incomplete_incarnations(), copy.incarnation()) == 0 &&
         !boost::icl::contains(report->get_stored_records(epoch), to_integer(sequence));
}

bool may_drop_record(const proto::Fragment& fragment, Sequence sequence,
                     const CopyReports& reports) {
  return fragment.is_rollback_risk_accepted() ||
         (fragment.has_observed_last_sequence() &&
          sequence > Sequence{fragment.observed_last_sequence()}) ||
         std::ranges::any_of(fragment.copies(), [&](const proto::Copy& copy) {
           return proves_absence(copy, Epoch{fragment.epoch()}, sequence, reports);
         });
}

// The end of `stored`, before the first record that no copy can read and that was not acknowledged.
Sequence find_kept_end(const proto::Fragment& fragment, const SequenceSet& stored,
                       SequenceRange committed, const CopyReports& reports) {
  const Sequence end = find_prefix_end(stored, committed.first - 1);
  SequenceSet damaged = make_sequence_set({std::max(committed.first, committed.last + 1), end});
  for (const proto::Copy& copy : fragment.copies()) {
    if (const CopyReport* report = find_same_device_report(reports, copy)) {
      damaged -= report->get_intact_records(Epoch{fragment.epoch()});
    }
  }
  for (auto sequence = elements_begin(damaged); sequence != elements_end(damaged); ++sequence) {
    if (may_drop_record(fragment, Sequence{*sequence}, reports)) {
      return Sequence{*sequence} - 1;
    }
  }
  return end;
}

// I9. A process that has run since the fragment opened holds every acknowledged record. A restarted
// one may run on a rolled-back or corrupt device, so it is believed only together with the other,
// or if it ends where both together did before.
std::optional<Sequence> find_open_fragment_end(const proto::Fragment& fragment, Sequence start,
                                               Sequence committed, const CopyReports& reports) {
  std::optional<Sequence> trusted_end;
  SequenceSet all_records;
  int same_device_count = 0;
  bool has_believed_copy = false;
  for (const proto::Copy& copy : fragment.copies()) {
    const CopyReport* report = find_same_device_report(reports, copy);
    if (report == nullptr) {
      continue;
    }
    ++same_device_count;
    has_believed_copy |= fragment.is_rollback_risk_accepted() &&
                         (!copy.is_abandoned() ||
                          std::ranges::all_of(fragment.copies(), &proto::Copy::is_abandoned));
    const SequenceSet records = report->get_stored_records(Epoch{fragment.epoch()});
    all_records += records;
    const Sequence end = find_prefix_end(records, start);
    has_believed_copy |= fragment.has_observed_last_sequence() &&
                         find_kept_end(fragment, records, {start + 1, committed}, reports) ==
                             Sequence{fragment.observed_last_sequence()};
    if (report->body.incarnation() == copy.incarnation()) {
      trusted_end = std::min(trusted_end.value_or(end), end);
    }
  }
  if (trusted_end) {
    return trusted_end;
  }
  if (has_believed_copy || same_device_count == fragment.copies_size()) {
    return find_kept_end(fragment, all_records, {start + 1, committed}, reports);
  }
  return std::nullopt;
}

// The report, if it comes from `process` or from one that started after `process` had ended.
const CopyReport* find_successor_report(const CopyReports& reports, const proto::Copy& process) {
  const CopyReport* report = find_same_device_report(reports, process);
  return report != nullptr &&
                 has_same_device_lock(report->body.incarnation(), process.incarnation())
             ? report
             : nullptr;
}

// The lease needs the owner and a grant from each copy, so it ends with the first of them. A host
// with another device lock may be a replacement or a clone of the machine, which says nothing about
// the old process (I25). If both copies have one, at most one of them is a clone.
TimePoint find_lease_end(const proto::Fragment& fragment, const CopyReports& reports) {
  if (const CopyReport* owner = find_successor_report(reports, fragment.owner())) {
    return owner->receive_time;
  }
  std::optional<TimePoint> verified_end;
  TimePoint latest_end = TimePoint::min();
  for (const proto::Copy& copy : fragment.copies()) {
    if (const CopyReport* report = find_report(reports, copy)) {
      const auto remaining =
          std::min<std::uint64_t>(report->body.lease_remaining_ns(), kLeasePeriod.count());
      const TimePoint end = report->receive_time + Duration(remaining);
      latest_end = std::max(latest_end, end);
      if (find_successor_report(reports, copy) != nullptr) {
        verified_end = std::min(verified_end.value_or(end), end);
      }
    }
  }
  return verified_end.value_or(latest_end);
}

// Another host knows it as the owner or from the witness, whom an operator can overrule.
Sequence find_committed_sequence(const proto::Fragment& fragment, const CopyReports& reports) {
  Sequence committed{fragment.is_rollback_risk_accepted() ? 0 : fragment.witnessed_sequence()};
  for (const auto& [host, report] : reports) {
    if (std::ranges::count(fragment.copies(), host, &proto::Copy::host) > 0 ||
        (!fragment.is_sealed() && !fragment.is_rollback_risk_accepted())) {
      committed = std::max(committed, report.get_committed_sequence(Epoch{fragment.epoch()}));
    }
  }
  return committed;
}

// The first record that may be uncommitted if the fragment's owner has sent `last_sequence`.
Sequence find_tail_start(const proto::Fragment& fragment, Sequence last_sequence,
                         const CopyReports& reports) {
  return std::max(find_committed_sequence(fragment, reports),
                  last_sequence - std::min(to_integer(last_sequence), kMaxUncommittedRecords)) +
         1;
}

// The same hosts count for every record of `range`.
bool is_range_available(const proto::Fragment& fragment, SequenceRange range,
                        const CopyReports& reports) {
  const Epoch epoch{fragment.epoch()};
  SequenceSet missing = make_sequence_set(range);
  SequenceSet stored_on_all = missing;
  for (const proto::Copy& copy : get_record_copies(fragment, range.first)) {
    if (const CopyReport* report = find_report(reports, copy);
        report != nullptr && !report->body.is_unreadable()) {
      missing -= report->get_intact_records(epoch);
      stored_on_all &= report->get_stored_records(epoch);
    } else {
      stored_on_all.clear();
    }
  }
  return (missing - stored_on_all).empty();
}

bool may_drop_tail(const proto::VolumeRecord& record, const proto::Fragment& fragment,
                   const proto::Copy& survivor, Sequence survivor_end, const CopyReports& reports) {
  const auto is_decided = [&](const proto::Copy& copy) {
    return (copy.host() == survivor.host()) != copy.is_abandoned();
  };
  if (std::ranges::all_of(fragment.copies(), is_decided) &&
      std::ranges::all_of(fragment.tail().copies(), is_decided)) {
    return true;
  }
  const proto::FragmentTail& tail = fragment.tail();
  const bool has_every_committed_record =
      reports.at(survivor.host()).body.incarnation() == survivor.incarnation() ||
      (tail.has_max_committed_sequence() &&
       survivor_end >= Sequence{tail.max_committed_sequence()});
  return has_every_committed_record && has_pending_tail(record, fragment);
}

}  // namespace

const CopyReport* find_same_device_report(const CopyReports& reports, const proto::Copy& copy) {
  const CopyReport* report = find_report(reports, copy);
  return report != nullptr && report->body.device_generation() == copy.device_generation()
             ? report
             : nullptr;
}

SequenceRange find_tail(const proto::Fragment& open, const RecoveryPlan& plan,
                        const CopyReports& reports) {
  SequenceRange tail = get_untrimmed_range(open, plan.trim_sequence, plan.last_sequence);
  tail.first = std::max(tail.first, find_tail_start(open, tail.last, reports));
  return tail;
}

proto::UpdateLeaseRequest make_tail_resolution(const proto::VolumeRecord& record,
                                               const proto::Fragment& fragment,
                                               Sequence last_kept) {
  proto::UpdateLeaseRequest request;
  request.mutable_resolve_tail()->set_fragment_epoch(fragment.epoch());
  request.mutable_resolve_tail()->set_last_kept_sequence(to_integer(last_kept));
  request.mutable_resolve_tail()->set_expected_revision(record.revision());
  return request;
}

std::optional<proto::UpdateLeaseRequest> find_tail_resolution(const proto::VolumeRecord& record,
                                                              const CopyReports& reports) {
  const Sequence trim_sequence = find_highest_trim_sequence(record, reports);
  for (const proto::Fragment& fragment : record.fragments()) {
    const SequenceRange range = get_untrimmed_range(fragment, trim_sequence, {});
    // A failed device may never return the records that it lists.
    const bool has_failed_tail_source =
        has_pending_tail(record, fragment) &&
        std::ranges::any_of(fragment.copies(), [&](const proto::Copy& copy) {
          const CopyReport* report = find_report(reports, copy);
          return report != nullptr && report->body.is_device_failed();
        });
    if (!fragment.is_sealed() ||
        (!has_failed_tail_source &&
         validate_fragment_available(record, fragment, range, reports).is_ok())) {
      continue;
    }
    const Sequence tail_start = std::max(Sequence{fragment.tail().first_sequence()},
                                         find_tail_start(fragment, range.last, reports));
    for (const proto::Copy& copy : fragment.copies()) {
      const CopyReport* report = find_same_device_report(reports, copy);
      // The transition must store the survivor's final trim point.
      if (report == nullptr || report->body.is_device_failed() || report->body.has_pending_trim()) {
        continue;
      }
      const Sequence end = std::min(
          find_prefix_end(report->get_stored_records(Epoch{fragment.epoch()}), range.first - 1),
          range.last);
      // A complete copy that does not count for the tail yet takes the place of the tail's copies.
      if (end == range.last
              ? std::ranges::count(get_record_copies(fragment, end), copy.host(),
                                   &proto::Copy::host) == 0
              : end + 1 >= tail_start && may_drop_tail(record, fragment, copy, end, reports)) {
        return make_tail_resolution(record, fragment, end);
      }
    }
  }
  return std::nullopt;
}

Sequence find_highest_trim_sequence(const proto::VolumeRecord& record, const CopyReports& reports) {
  std::uint64_t drop_epoch = 0;
  for (const proto::Fragment& fragment : record.fragments()) {
    drop_epoch = std::max(drop_epoch, fragment.drop_epoch());
  }
  std::uint64_t trim_sequence = record.trim_sequence();
  for (const proto::Fragment& fragment : record.fragments()) {
    // I7: a copy that was silent during a drop may have a trim point beyond the dropped records. If
    // it has an anchor, the root includes them, and every holder since has served them from there.
    // One of an earlier release hides the records that were served in their place.
    const bool needs_anchor = fragment.is_sealed() && fragment.epoch() <= drop_epoch &&
                              !fragment.is_rollback_risk_accepted();
    for (const auto& [host, report] : reports) {
      if (has_copy_on_host(fragment, host) &&
          (!needs_anchor || decode_root_anchor(report.body) != RootVersion())) {
        trim_sequence = std::max(trim_sequence, report.body.trim_sequence());
      }
    }
  }
  return Sequence{trim_sequence};
}

RootVersion find_highest_anchor(const proto::VolumeRecord& record, const CopyReports& reports) {
  RootVersion anchor = decode_root_anchor(record);
  for (const auto& [host, report] : reports) {
    anchor = merge_anchors(anchor, decode_root_anchor(report.body));
  }
  return anchor;
}

SequenceRange get_untrimmed_range(const proto::Fragment& fragment, Sequence trim_sequence,
                                  Sequence last_sequence) {
  return {std::max(trim_sequence + 1, Sequence{fragment.first_sequence()}),
          fragment.is_sealed() ? get_last_kept_sequence(fragment) : last_sequence};
}

Status validate_fragment_available(const proto::VolumeRecord& record,
                                   const proto::Fragment& fragment, SequenceRange range,
                                   const CopyReports& reports) {
  const Sequence tail_start = std::max(range.first, Sequence{fragment.tail().first_sequence()});
  const bool is_available =
      is_range_available(fragment, {range.first, std::min(range.last, tail_start - 1)}, reports) &&
      is_range_available(fragment, {tail_start, range.last}, reports);
  return is_available ? Status() : make_refusal(record, fragment, reports);
}

Result<RecoveryPlan> plan_recovery(const proto::VolumeRecord& record, const CopyReports& reports,
                                   Sequence known_committed) {
  RecoveryPlan plan;
  plan.trim_sequence = find_highest_trim_sequence(record, reports);
  plan.anchor = find_highest_anchor(record, reports);
  plan.last_sequence = get_last_sealed_sequence(record);
  if (const proto::Fragment* open = find_open_fragment(record)) {
    const Sequence committed = std::max(known_committed, find_committed_sequence(*open, reports));
    const std::optional<Sequence> end = find_open_fragment_end(
        *open, std::max(plan.last_sequence, plan.trim_sequence), committed, reports);
    if (!end) {
      return make_refusal(record, *open, reports);
    }
    if (*end < committed) {
      return make_rollback_refusal(record, *end, committed);
    }
    plan.last_sequence = *end;
    plan.may_be_rolled_back = std::ranges::none_of(open->copies(), [&](const proto::Copy& copy) {
      const CopyReport* report = find_same_device_report(reports, copy);
      return report != nullptr && report->body.incarnation() == copy.incarnation();
    });
    if (plan.may_be_rolled_back && !may_drop_record(*open, *end + 1, reports)) {
      return make_corruption_refusal(record, *end);
    }
    plan.earliest_seal_time = find_lease_end(*open, reports);
  }
  plan.trim_sequence = std::min(plan.trim_sequence, plan.last_sequence);
  for (const proto::Fragment& fragment : record.fragments()) {
    const SequenceRange range =
        get_untrimmed_range(fragment, plan.trim_sequence, plan.last_sequence);
    RETURN_IF_ERROR(validate_fragment_available(record, fragment, range, reports));
  }
  return plan;
}

}  // namespace twinblk
