#include "manager/placement/suspension_monitor.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "manager/placement/drive_selector.h"

namespace twinblk::stripe {
namespace {

constexpr int kMinFailedPollCount = 2;
// A suspension lasts at least eviction_delay * 2^(suspension_count - 1).
constexpr std::uint32_t kMaxSuspensionCount = 5;
constexpr int kSuspensionResetFactor = 30;  // In multiples of eviction_delay.
// A drive stays provisional for at least this many times replacement_delay.
constexpr int kProvisionalFactor = 4;
constexpr Duration kMaxReportGap = std::chrono::milliseconds(1500);
constexpr int kLastingReportFactor = 2;  // In multiples of eviction_delay.
constexpr Duration kFaultReportLifetime = std::chrono::minutes(5);
constexpr std::size_t kSlowNodeDivisor = 16;
// A latency is high if it exceeds this, and this many times the median.
constexpr std::uint64_t kMinHighLatencyUs = 500'000;
constexpr std::uint64_t kHighLatencyFactor = 4;
constexpr std::uint64_t kMinRelapseLatencyUs = 20'000;
// A latency is elevated if it exceeds this, and this many times the median.
constexpr std::uint64_t kMinElevatedLatencyUs = 50'000;
constexpr std::uint64_t kElevatedLatencyFactor = 8;
constexpr int kMinElevatedSampleCount = 6;
constexpr double kMinCapacityFraction = 0.75;  // Of the median.

// Slowness of many nodes in several racks has a common cause, such as the reporter's own link.
bool are_drives_outliers(const FleetView& view, DriveFilter is_slow) {
  std::set<std::uint32_t> nodes;
  std::set<std::uint32_t> racks;
  for (const DriveView& drive : view.get_drives()) {
    if (is_slow(drive)) {
      nodes.insert(drive.node_index);
      racks.insert(drive.rack_index);
    }
  }
  return racks.size() <= 1 || nodes.size() <= view.get_node_count() / kSlowNodeDivisor;
}

bool is_stopped_by_plan(const DriveView& drive) {
  return drive.server != nullptr && drive.server->is_stopping && !drive.server->error.is_ok();
}

// True if every group lacks at most one member, since all absent members are on one node.
bool is_one_node_absent(const FleetView& view) {
  std::set<std::uint32_t> nodes;
  for (const DriveView& drive : view.get_drives()) {
    if (drive.report == nullptr && !drive.is_removed() && !drive.is_rebuilt) {
      nodes.insert(drive.node_index);
    }
  }
  return nodes.size() == 1;
}

}  // namespace

void SuspensionMonitor::LatencySeries::add_sample(std::uint64_t latency_us, TimePoint now) {
  if (sample_count == 0) {
    first_time = now;
  }
  if (std::exchange(last_latency_us, latency_us) != latency_us) {
    sample_count = std::min(sample_count + 1, kMinElevatedSampleCount);
  }
}

void SuspensionMonitor::record_slow_report(DriveId drive_id, const std::string& reporter,
                                           TimePoint now, bool is_only_late) {
  const auto entry = histories_.find(drive_id);
  if (entry == histories_.end() || now < entry->second.min_report_time) {
    return;
  }
  entry->second.is_reported_slow = true;
  entry->second.new_fault_reporter = reporter;
  std::optional<ReportSeries>& reports = entry->second.reports;
  if (!reports || now - reports->last_time > kMaxReportGap) {
    reports = ReportSeries{.first_reporter = reporter, .first_time = now};
  }
  reports->last_time = now;
  reports->is_only_late &= is_only_late;
  reports->is_confirmed |= reporter != reports->first_reporter ||
                           now - reports->first_time >= options_.eviction_delay / 2;
}

void SuspensionMonitor::record_failed_request(DriveId drive_id, const std::string& reporter) {
  if (const auto entry = histories_.find(drive_id); entry != histories_.end()) {
    entry->second.new_fault_reporter = reporter;
  }
}

// Each change is a transaction, so the first reporter stays.
void SuspensionMonitor::update_fault_reporter(DriveView& drive, History& history, TimePoint now) {
  const std::string reporter = std::exchange(history.new_fault_reporter, {});
  if (drive.record.fault_reporter().empty()) {
    history.fault_report_time.reset();
    if (drive.report != nullptr && !reporter.empty()) {
      drive.record.set_fault_reporter(reporter);
    }
  } else if (!history.fault_report_time || reporter == drive.record.fault_reporter()) {
    history.fault_report_time = now;
  } else if (now - *history.fault_report_time > kFaultReportLifetime) {
    drive.record.clear_fault_reporter();
  }
}

// Hosts that each lack a link to one rack have no common cause. A host stops reporting once the
// drive is evicted, so the racks take turns, and no root group waits for two suspended members.
std::optional<std::uint32_t> SuspensionMonitor::find_longest_reported_rack(const FleetView& view,
                                                                           TimePoint now) {
  std::map<std::string_view, std::set<std::uint32_t>> racks_by_reporter;
  std::multimap<TimePoint, std::string_view> reporters_by_time;
  for (const DriveView& drive : view.get_drives()) {
    if (const std::optional<ReportSeries>& reports = histories_[drive.get_id()].reports;
        reports && now - reports->last_time <= kMaxReportGap) {
      racks_by_reporter[reports->first_reporter].insert(drive.rack_index);
      reporters_by_time.emplace(reports->first_time, reports->first_reporter);
    }
  }
  for (const auto& [first_time, reporter] : reporters_by_time) {
    if (const std::set<std::uint32_t>& racks = racks_by_reporter[reporter];
        racks.size() == 1 && now - first_time >= kLastingReportFactor * options_.eviction_delay) {
      return *racks.begin();
    }
  }
  return std::nullopt;
}

void SuspensionMonitor::update_drives(FleetView& view, TimePoint poll_time, TimePoint now) {
  std::erase_if(histories_,
                [&](const auto& entry) { return !view.contains_drive(to_integer(entry.first)); });
  for (DriveView& drive : view.get_drives()) {
    record_poll(drive, histories_[drive.get_id()], poll_time, now);
  }
  record_latencies(view, now);
  const bool are_reports_rare = are_drives_outliers(view, [&](const DriveView& drive) {
    const std::optional<ReportSeries>& reports = histories_[drive.get_id()].reports;
    return reports && now - reports->last_time <= kMaxReportGap;
  });
  const std::optional<std::uint32_t> reported_rack =
      are_reports_rare ? std::nullopt : find_longest_reported_rack(view, now);
  const bool is_high_latency_rare = are_drives_outliers(view, [&](const DriveView& drive) {
    return histories_[drive.get_id()].high_latency_time && !drive.record.is_suspended();
  });
  const bool is_elevated_latency_rare = are_drives_outliers(view, [&](const DriveView& drive) {
    return histories_[drive.get_id()].elevated_latencies.sample_count > 0;
  });
  const bool are_relapses_rare = are_drives_outliers(
      view, [&](const DriveView& drive) { return histories_[drive.get_id()].has_relapsed; });
  const bool is_deferral_safe = is_one_node_absent(view);
  for (DriveView& drive : view.get_drives()) {
    History& history = histories_[drive.get_id()];
    // After a failed poll or a high latency, this manager is the second observer.
    const bool is_reported = std::exchange(history.is_reported_slow, false);
    const bool is_report_confirmed =
        is_reported && (are_reports_rare || drive.rack_index == reported_rack) &&
        (drive.report == nullptr ||
         (history.reports->is_confirmed &&
          (!history.reports->is_only_late ||
           drive.report->status.operation_time_us() > kMinElevatedLatencyUs)));
    const bool is_latency_confirmed =
        history.high_latency_time && is_high_latency_rare &&
        (is_reported || now - *history.high_latency_time > 2 * options_.eviction_delay);
    const bool has_elevated_latency_lasted =
        is_elevated_latency_rare &&
        history.elevated_latencies.sample_count >= kMinElevatedSampleCount &&
        now - history.elevated_latencies.first_time > 2 * options_.eviction_delay;
    update_fault_reporter(drive, history, now);
    if (is_stopped_by_plan(drive) && is_deferral_safe) {
      history.planned_stop_time = now;
    }
    update_suspension(drive, history,
                      is_report_confirmed || is_latency_confirmed || has_elevated_latency_lasted ||
                          (history.has_relapsed && are_relapses_rare),
                      now);
    history.provisional_time = drive.record.is_provisional()
                                   ? std::optional(history.provisional_time.value_or(now))
                                   : std::nullopt;
    if (history.provisional_time && drive.report != nullptr && !drive.has_needed_predecessor &&
        now - *history.provisional_time >= kProvisionalFactor * options_.replacement_delay) {
      drive.record.set_is_provisional(false);
    }
  }
}

void SuspensionMonitor::record_poll(DriveView& drive, History& history, TimePoint poll_time,
                                    TimePoint now) const {
  const std::pair suspension(drive.record.is_suspended(), drive.record.suspension_count());
  if (std::exchange(history.suspension, suspension) != suspension) {
    history.transition_time = now;
    history.was_absent &= !drive.record.is_suspended();
  }
  if (drive.report == nullptr) {
    history.was_absent |= drive.record.is_suspended();
    history.first_failure_time =
        history.failed_poll_count == 0 ? poll_time : history.first_failure_time;
    history.failed_poll_count = std::min(history.failed_poll_count + 1, kMinFailedPollCount);
    return;
  }
  const std::uint64_t session_id = drive.report->status.session_id();
  const bool has_restarted = history.session_id != 0 && history.session_id != session_id;
  if (has_restarted || (history.failed_poll_count > 0 && drive.record.is_suspended())) {
    history.is_reported_slow = false;
    history.reports.reset();
    history.min_report_time = now + options_.eviction_delay / 2;
  }
  if (has_restarted) {
    drive.record.set_is_suspended(false);
    drive.record.set_suspension_count(0);
  }
  history.session_id = session_id;
  history.failed_poll_count = 0;
}

void SuspensionMonitor::record_latencies(const FleetView& view, TimePoint now) {
  std::vector<std::uint64_t> latencies_us;
  std::vector<std::uint64_t> capacities_iops;
  for (const DriveView& drive : view.get_drives()) {
    if (drive.report != nullptr) {
      latencies_us.push_back(drive.report->status.operation_time_us());
      capacities_iops.push_back(drive.report->status.capacity_iops());
    }
  }
  std::ranges::sort(latencies_us);
  std::ranges::sort(capacities_iops);
  for (const DriveView& drive : view.get_drives()) {
    History& history = histories_[drive.get_id()];
    const auto exceeds_limit = [&](std::uint64_t min_latency_us, std::uint64_t median_factor) {
      return drive.report != nullptr &&
             drive.report->status.operation_time_us() >
                 std::max(min_latency_us, median_factor * latencies_us[latencies_us.size() / 2]);
    };
    history.high_latency_time = exceeds_limit(kMinHighLatencyUs, kHighLatencyFactor)
                                    ? std::optional(history.high_latency_time.value_or(now))
                                    : std::nullopt;
    const std::uint64_t latency_us =
        drive.report != nullptr ? drive.report->status.operation_time_us() : 0;
    history.suspended_latency_us =
        drive.record.is_suspended() ? latency_us : history.suspended_latency_us;
    // The latency of a saturated drive includes its queue, so only its capacity shows a fault.
    const bool is_only_queued =
        drive.report != nullptr && drive.report->status.is_saturated() &&
        static_cast<double>(drive.report->status.capacity_iops()) >
            kMinCapacityFraction * static_cast<double>(capacities_iops[capacities_iops.size() / 2]);
    // Only load shows whether a device has recovered, so a readmitted drive has a lower limit. One
    // that was only absent exceeds that limit while it rejoins its groups.
    history.has_relapsed = drive.record.suspension_count() > 0 && !history.was_absent &&
                           !is_only_queued && latency_us != history.suspended_latency_us &&
                           exceeds_limit(kMinRelapseLatencyUs, kHighLatencyFactor);
    if (!is_only_queued && !drive.record.is_suspended() &&
        exceeds_limit(kMinElevatedLatencyUs, kElevatedLatencyFactor)) {
      history.elevated_latencies.add_sample(latency_us, now);
    } else {
      history.elevated_latencies = {};
    }
  }
}

bool SuspensionMonitor::is_down(const DriveView& drive, const History& history,
                                TimePoint now) const {
  if (drive.report != nullptr) {
    return false;
  }
  if (drive.server != nullptr && drive.server->error.is_ok()) {
    return true;
  }
  if (history.failed_poll_count < kMinFailedPollCount) {
    return false;
  }
  const bool has_lasted = now - history.first_failure_time >= options_.eviction_delay;
  if (drive.server == nullptr) {
    return has_lasted;
  }
  const ErrorCode code = drive.server->error.get_code();
  if (code != ErrorCode::kTimeout && code != ErrorCode::kUnavailable) {
    return has_lasted;
  }
  if (drive.server->answers_witness.value_or(false)) {
    COUNT_PROBE("stripe_placement.suspension_refuted");
  }
  // A refused connection is no transient delay, so there is nothing to wait for.
  return !drive.server->answers_witness.value_or(true) &&
         (has_lasted || code == ErrorCode::kUnavailable);
}

void SuspensionMonitor::update_suspension(DriveView& drive, const History& history, bool is_slow,
                                          TimePoint now) const {
  proto::Drive& record = drive.record;
  const Duration state_duration = now - history.transition_time;
  if (!record.is_suspended()) {
    if (is_slow || is_down(drive, history, now)) {
      record.set_is_suspended(true);
      record.set_suspension_count(std::min(record.suspension_count() + 1, kMaxSuspensionCount));
    } else if (state_duration >= kSuspensionResetFactor * options_.eviction_delay) {
      record.set_suspension_count(0);
    }
  } else if (history.high_latency_time) {
    drive.is_overdue =
        std::min(state_duration, now - *history.high_latency_time) >= options_.replacement_delay;
  } else if (drive.report != nullptr) {
    const std::uint32_t count = std::clamp(record.suspension_count(), 1U, kMaxSuspensionCount);
    record.set_is_suspended(state_duration < options_.eviction_delay * (1 << (count - 1)));
  } else {
    // A server that runs without the drive has to restart before it can have it again.
    const Duration delay = drive.is_absent
                               ? std::min(options_.eviction_delay, options_.replacement_delay)
                               : options_.replacement_delay;
    const TimePoint expected_return_time =
        std::clamp(history.planned_stop_time, history.first_failure_time,
                   history.first_failure_time + options_.planned_stop_delay);
    drive.is_overdue = std::min(state_duration, now - expected_return_time) >= delay;
  }
}

}  // namespace twinblk::stripe
