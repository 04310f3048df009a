#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "manager/placement/controller_options.h"
#include "manager/placement/fleet_view.h"

namespace twinblk::stripe {

// Decides from successive polls which drives are suspended and which are overdue or provisional. It
// performs no I/O.
//
// A server's own statement that a drive has failed or is missing suspends the drive at once. A
// silent server's drives are suspended only if other servers cannot reach it either, so a manager
// that is paused or partly cut off suspends nothing. A drive whose own latency is far above the
// others' is suspended until that ends, and replaced like a lost one. A lower latency that
// is still an outlier, called elevated, suspends the drive if it lasts, but never replaces it.
class SuspensionMonitor {
 public:
  explicit SuspensionMonitor(const ControllerOptions& options) : options_(options) {}

  // Ignores a drive that no poll has shown. Reports that are only late, because the server answers
  // the reporter's pings, need a failed poll or an elevated latency too.
  void record_slow_report(DriveId drive_id, const std::string& reporter, TimePoint now,
                          bool is_only_late = false);
  // It only sets Drive.fault_reporter.
  void record_failed_request(DriveId drive_id, const std::string& reporter);
  // Updates the suspension in each drive's record, and sets is_overdue. The poll of `view` began at
  // `poll_time`.
  void update_drives(FleetView& view, TimePoint poll_time, TimePoint now);

 private:
  // Reports about one drive without a long gap between them.
  struct ReportSeries {
    std::string first_reporter;
    TimePoint first_time;
    TimePoint last_time;
    bool is_only_late = true;
    bool is_confirmed = false;  // By a second reporter or by its duration.
  };
  // Consecutive polls that showed an elevated latency.
  struct LatencySeries {
    TimePoint first_time;
    std::uint64_t last_latency_us = 0;
    int sample_count = 0;  // An idle drive repeats its last latency, which is no new sample.

    void add_sample(std::uint64_t latency_us, TimePoint now);
  };
  struct History {
    std::optional<TimePoint> provisional_time;  // Since when every poll has shown that.
    std::uint64_t session_id = 0;
    int failed_poll_count = 0;
    TimePoint first_failure_time;
    // Of the latest poll at which its server's planned stop deferred its replacement.
    TimePoint planned_stop_time = TimePoint::min();
    std::optional<ReportSeries> reports;
    std::optional<TimePoint> high_latency_time;  // Since when every poll has shown that.
    LatencySeries elevated_latencies;
    std::string new_fault_reporter;  // Since the previous poll.
    // Since when the table has had a fault_reporter without a new report to this manager.
    std::optional<TimePoint> fault_report_time;
    // At the latest poll during its suspension. An idle drive repeats it after its readmission.
    std::uint64_t suspended_latency_us = 0;
    bool has_relapsed = false;
    bool was_absent = false;        // During its latest suspension.
    bool is_reported_slow = false;  // Since the previous poll.
    // Earlier reports concern requests that waited for its previous process or during its silence.
    TimePoint min_report_time = TimePoint::min();
    // The table's suspension state and count, and when this manager first saw them.
    std::optional<std::pair<bool, std::uint32_t>> suspension;
    TimePoint transition_time;
  };

  void record_poll(DriveView& drive, History& history, TimePoint poll_time, TimePoint now) const;
  static void update_fault_reporter(DriveView& drive, History& history, TimePoint now);
  // Returns the rack whose drives the hosts' reports suspend next, although they name several.
  std::optional<std::uint32_t> find_longest_reported_rack(const FleetView& view, TimePoint now);
  void record_latencies(const FleetView& view, TimePoint now);
  bool is_down(const DriveView& drive, const History& history, TimePoint now) const;
  void update_suspension(DriveView& drive, const History& history, bool is_slow,
                         TimePoint now) const;

  ControllerOptions options_;
  std::map<DriveId, History> histories_;
};

}  // namespace twinblk::stripe
