#pragma once

#include <map>
#include <memory>
#include <set>

#include "backend/node/repair/member_repair.h"
#include "base/task_set.h"

namespace twinblk::stripe {

// Rebuilds the missing units of one drive, least redundant first across its groups, and erases the
// units of groups that have released it (B11). The references outlive it.
class DriveRepair {
 public:
  using Members = std::map<GroupId, std::shared_ptr<MemberRepair>>;

  DriveRepair(ServerContext& server, ExclusionChecker& exclusions, Semaphore& listings,
              DriveStore& drive);

  // Follows the directory. A group's new version starts a new MemberRepair.
  void update_members();
  const Members& get_members() const { return members_; }

  void describe_drive(proto::DriveStatus& status) const;

 private:
  bool is_released(GroupId group_id) const;
  Future<> erase_released_units();
  Future<> rebuild_units();
  Future<> verify_inherited_units();

  DriveRepairContext context_;
  Members members_;
  TimePoint next_warning_time_;
  // A group once for each of its rebuilds in progress, and once while it has inherited units: those
  // that an earlier process copied for a replacement, and may not have read back.
  std::multiset<GroupId> unverified_group_ids_;
  bool has_listed_inherited_units_ = false;
  Future<> erasure_;
  TaskSet workers_;
};

}  // namespace twinblk::stripe
