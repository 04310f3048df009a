#pragma once

#include <string>

#include "support/cluster/volume_workload.h"

namespace twinblk {

// The operator's commands for one migration of a volume whose attached host is known. While it
// exists the attachment counts as changing, and at first the destination's guest only reads.
class SimulatedMigration {
 public:
  SimulatedMigration(VolumeWorkload& volume, std::string destination);
  SimulatedMigration(const SimulatedMigration&) = delete;
  SimulatedMigration& operator=(const SimulatedMigration&) = delete;
  // Lets every guest write again.
  ~SimulatedMigration();

  Future<Status> prepare_destination(Duration timeout);
  // Call it while the destination's guest has only read. Records a violation if another guest has
  // moved the volume.
  void verify_not_moved();
  Future<Status> commit_migration(Duration timeout);
  // Aborts the migration unless it has completed. After success the volume's attached host is
  // known again, and an aborted migration must not have failed a request of the source.
  Future<Status> settle_migration(Duration timeout);

 private:
  VolumeWorkload& volume_;
  std::string source_;
  std::string destination_;
  bool is_prepared_ = false;
};

}  // namespace twinblk
