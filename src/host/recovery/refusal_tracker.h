#pragma once

#include "host/volume/lease_scope.h"

namespace twinblk {

// Decides when missing copies turn from a delay into a refusal (I10). Copies must stay missing for
// a grace period during which the managers answer; otherwise this host may be the one that is cut
// off, or the other hosts may still be starting.
class RefusalTracker {
 public:
  explicit RefusalTracker(LeaseScope& scope) : scope_(scope) {}

  // Takes the outcome of one inspection of the copies, and keeps the volume's record up to date.
  Future<> record_availability(Status availability, const CopyReports& reports);

  // Takes RootState::map_status. An error replaces the successful outcomes from now on.
  void set_map_status(const Status& status);
  const Status& get_map_status() const { return map_status_; }

  // The last outcome, which may still be within the grace period.
  const Status& get_availability() const { return availability_; }
  // The error for guests and operators, or success.
  const Status& get_refusal() const { return refusal_; }

 private:
  Future<> publish_refusal(Status refusal);

  LeaseScope& scope_;
  Status availability_;
  Status refusal_;
  Status map_status_;
  TimePoint last_inspection_time_;
  Duration missing_duration_{};
};

}  // namespace twinblk
