#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/task_set.h"
#include "manager/placement/cluster_space.h"
#include "manager/placement/group_controller.h"
#include "manager/placement/suspension_monitor.h"
#include "manager/placement/table_store.h"

namespace twinblk::stripe {

// Reads the table, polls the servers, and commits what the planners decide, until it is destroyed.
// The commit compares with the read's revision, so no manager acts on a status that is older than
// the table that it changes. The constructor's references outlive it.
class ControlLoop {
 public:
  ControlLoop(EventLoop& loop, TableStore& store, RpcClient& rpc_client,
              const std::function<ClusterInventory()>& get_inventory, ControllerOptions options);

  SuspensionMonitor& get_monitor() { return monitor_; }
  const std::optional<proto::ClusterSpace>& get_space() const { return space_.get_space(); }

 private:
  Future<> run_rounds();
  // Returns true if the table changed.
  Future<Result<bool>> run_round();
  Future<> poll_with_witnesses(std::vector<ServerPoll> servers);
  std::vector<Endpoint> list_suspects() const;
  std::vector<Endpoint> choose_witnesses();
  // Such a server is not suspended, so its drives' space must not be left at an old value.
  void request_space_through_witnesses();
  Future<> fetch_space(Endpoint witness, Endpoint server);
  bool should_add_new_drives(std::size_t new_drive_count);
  bool should_plan_groups(const FleetView& view, const TableChanges& changes);
  // Fills `changes` with what the servers know and the table lacks. Returns false if there is none.
  Future<Result<bool>> plan_recovery(const FleetView& view, TableChanges& changes);
  void request_refreshes(const std::vector<GroupId>& changed_group_ids);
  Future<> request_refresh(Endpoint server);

  EventLoop& loop_;
  TableStore& store_;
  RpcClient& rpc_client_;
  const std::function<ClusterInventory()>& get_inventory_;
  ControllerOptions options_;
  Duration poll_period_;  // Of four polls.
  SuspensionMonitor monitor_;
  SpaceTracker space_;
  TimePoint next_space_time_;
  std::vector<ServerPoll> polls_;
  // The drives that wait to be added: their number, when that last changed, and since when any do.
  std::size_t new_drive_count_ = 0;
  TimePoint discovery_time_;
  TimePoint first_discovery_time_;
  // The latest planner input that needed no change, and when it is planned again regardless.
  std::uint64_t settled_digest_ = 0;
  std::uint64_t input_digest_ = 0;
  TimePoint next_plan_time_;
  TaskSet refresh_requests_;
  TaskSet space_requests_;
  Future<> task_;
};

}  // namespace twinblk::stripe
