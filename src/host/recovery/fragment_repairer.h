#pragma once

#include <map>
#include <set>
#include <string>

#include "host/mirror/copy_selection.h"
#include "host/recovery/refusal_tracker.h"
#include "host/volume/dirty_index.h"
#include "host/volume/lease_scope.h"

namespace twinblk {

// Verifies that every record that is not destaged has two intact copies, and restores them: it
// rewrites damaged or missing records in place and replaces unreachable copies of sealed fragments,
// and those on draining hosts. It merges sealed fragments when there are many. FragmentWriter
// watches the reachability of the open fragment's copies.
class FragmentRepairer {
 public:
  FragmentRepairer(LeaseScope& scope, const DirtyIndex& index, RefusalTracker& refusal_tracker,
                   VolumeStatistics& statistics);

  // As of the last inspection. A sealed fragment is not redundant before it has been inspected.
  bool is_redundant(const proto::Fragment& fragment) const;
  // Why the last repair did not succeed.
  const Status& get_status() const { return status_; }

 private:
  std::set<std::string> list_inspected_hosts() const;
  Future<> inspect_during_round();
  Future<> repair_continuously();
  // Returns true if nothing needed repair.
  Future<bool> run_round();
  Future<> record_planned_stops(const std::set<std::string>& hosts, const CopyReports& reports);
  SequenceRange get_required_range(const proto::Fragment& fragment, Sequence committed) const;
  SequenceSet find_missing_records(const proto::Fragment& fragment, Sequence committed,
                                   const CopyReport& report) const;
  bool is_complete(const proto::Fragment& fragment, Sequence committed, const std::string& host,
                   const CopyReports& reports) const;
  Status validate_available(const proto::VolumeRecord& record, Sequence committed,
                            const CopyReports& reports) const;
  Future<CopyReports> inspect_targets(const std::vector<proto::Copy>& targets);
  Future<Status> complete_copies(const proto::Fragment& fragment, Sequence committed,
                                 const CopyReports& reports);
  // Gives each tail a second copy ahead of the backlog, since reads may wait for it. Returns true
  // if the round must start again.
  Future<bool> repair_tails(const proto::VolumeRecord& record, const CopyReports& reports);
  Future<> retry_pending_tails();
  // Requires that `reports` show every fragment to be redundant.
  Future<> relist_restarted_copies(const proto::VolumeRecord& record, const CopyReports& reports);
  CopySelection make_selection(const proto::Fragment& fragment) const;
  Future<Status> repair_fragment(const proto::Fragment& fragment, Sequence committed,
                                 const CopyReports& reports);
  Future<> move_draining_copies(const proto::Fragment& fragment);
  Future<> advance_revision();
  Future<Status> replace_copies(const proto::Fragment& fragment, std::vector<std::string> retained,
                                bool absorbs_predecessor = false);
  // Returns true if it has removed a fragment.
  Future<bool> merge_smallest_fragment();

  LeaseScope& scope_;
  const DirtyIndex& index_;
  RefusalTracker& refusal_tracker_;
  VolumeStatistics& statistics_;
  // By fragment epoch and whether it was sealed at the inspection.
  std::map<std::pair<std::uint64_t, bool>, bool> redundancy_;
  std::set<std::string> failed_targets_;  // The hosts whose last copy of records failed.
  std::string interrupted_target_;  // It has a part of a fragment that it does not count for yet.
  // Of the hosts that answered the last inspection and get no renewals, which announce a stop.
  std::map<std::string, std::uint64_t> inspected_incarnations_;
  Status status_;
  Future<> relisting_;  // It runs beside the rounds, so a silent manager delays no inspection.
  Future<> task_;
};

}  // namespace twinblk
