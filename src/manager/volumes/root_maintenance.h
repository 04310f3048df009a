#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "backend/api/group_directory.h"
#include "manager/operation.h"
#include "proto/stripe_root_service.pb.h"

namespace twinblk {

// Finishes the work on roots that the records ask for, whichever manager stored them: it grants and
// replaces root leases, commits tombstones, and removes the references of flattened and deleted
// clones. Every manager runs one. The references outlive it.
class RootMaintenance {
 public:
  RootMaintenance(AdminServices& services, stripe::GroupDirectory& groups);

 private:
  using Step = Future<Status> (RootMaintenance::*)(Operation&, std::uint64_t volume_id);
  using Tasks = std::map<std::uint64_t, Future<>>;  // By volume id.

  Future<> run_continuously();
  void start_volume_tasks();
  void start_recoding_tasks();
  void start_tombstone_tasks();
  void start_tasks(Tasks& tasks, Step step, std::vector<std::uint64_t> volume_ids);
  Future<> run_step(Step step, std::uint64_t volume_id);

  Future<Status> keep_root_lease(Operation& operation, std::uint64_t volume_id);
  Future<Status> grant_recoding_lease(Operation& operation, std::uint64_t volume_id);
  Future<Status> check_recoding_holder(Operation& operation, std::uint64_t volume_id);
  Future<Status> release_parent(Operation& operation, std::uint64_t volume_id);
  Future<Status> commit_pending_tombstone(Operation& operation, std::uint64_t volume_id);

  AdminServices& services_;
  ManagerContext& context_;
  stripe::GroupDirectory& groups_;
  // Each kind has its own limit, so that none delays another.
  Tasks holder_checks_;
  Tasks collections_;
  Tasks flattenings_;
  Tasks parent_releases_;
  Tasks recodings_;
  Tasks recoding_holder_checks_;
  Tasks tombstones_;
  std::uint64_t next_recoding_id_ = 0;  // Where the scan continues.
  // By volume id.
  std::map<std::uint64_t, TimePoint> next_recoding_times_;
  std::map<std::uint64_t, TimePoint> next_holder_check_times_;
  Future<> task_;
};

}  // namespace twinblk
