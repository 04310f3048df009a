#pragma once

#include <optional>
#include <string>

#include "base/root_version.h"
#include "base/status.h"
#include "host/mirror/copy_report.h"
#include "proto/control.pb.h"
#include "proto/metadata.pb.h"

namespace twinblk {

// What a new lease holder may conclude from the copies that it has fenced.
struct RecoveryPlan {
  Sequence trim_sequence{};
  RootVersion anchor;        // See find_highest_anchor().
  Sequence last_sequence{};  // The end of the log; the open fragment is sealed here (I7).
  // The previous owner may serve reads until then, so the fragment is sealed no earlier (I6).
  TimePoint earliest_seal_time;
  // Only restarted copies decided the end of the open fragment, so all of them may be rolled back.
  bool may_be_rolled_back = false;
};

// Performs no I/O. Fails with kRefused, naming the hosts, unless the reports account for every
// acknowledged record (I9, I10). `known_committed` is a record of the open fragment that other
// evidence shows to have been committed.
Result<RecoveryPlan> plan_recovery(const proto::VolumeRecord& record, const CopyReports& reports,
                                   Sequence known_committed = {});

// The report, unless the host's device was replaced or rolled back since `copy` was recorded.
const CopyReport* find_same_device_report(const CopyReports& reports, const proto::Copy& copy);

// The untrimmed records of the open fragment that may not have been committed.
SequenceRange find_tail(const proto::Fragment& open, const RecoveryPlan& plan,
                        const CopyReports& reports);

// I7. Finds a sealed fragment that is unavailable, or whose pending tail is on a failed device, and
// that may end where one surviving copy does. The transition drops records only if an operator has
// accepted that, or if no read can have seen them. Commit it with find_highest_trim_sequence().
std::optional<proto::UpdateLeaseRequest> find_tail_resolution(const proto::VolumeRecord& record,
                                                              const CopyReports& reports);
proto::UpdateLeaseRequest make_tail_resolution(const proto::VolumeRecord& record,
                                               const proto::Fragment& fragment, Sequence last_kept);

// I13: a volume's trim point is the maximum over its record and its copies.
Sequence find_highest_trim_sequence(const proto::VolumeRecord& record, const CopyReports& reports);

// B5: merges the anchors of the record and of all reports.
RootVersion find_highest_anchor(const proto::VolumeRecord& record, const CopyReports& reports);

// The fragment's kept records above `trim_sequence`. An open fragment ends at `last_sequence`.
SequenceRange get_untrimmed_range(const proto::Fragment& fragment, Sequence trim_sequence,
                                  Sequence last_sequence);

// Fails with kRefused, naming the hosts, if a record in `range` is on none of the fragment's copies
// that answered. A record that is damaged on every copy fails only its own reads.
Status validate_fragment_available(const proto::VolumeRecord& record,
                                   const proto::Fragment& fragment, SequenceRange range,
                                   const CopyReports& reports);

}  // namespace twinblk
