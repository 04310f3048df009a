#pragma once

#include "support/cluster/scenario.h"

namespace twinblk {

// Runs the commands that maintain keys and drives.
class MaintenanceOperator {
 public:
  explicit MaintenanceOperator(Scenario& scenario)
      : cluster_(scenario.get_cluster()), random_(scenario.get_simulator().get_random()) {}

  // Adds a master key and repeats the rotation until it succeeds. Then deletes the older keys.
  Future<Status> rotate_master_key();
  // Drains a drive for a random time, and then undrains it.
  Future<Status> drain_drive();

 private:
  // The error has the first problem that the command reports.
  Future<Status> rotate_all_pages(std::uint64_t master_key_id);

  SimulatedCluster& cluster_;
  RandomSource& random_;
};

}  // namespace twinblk
