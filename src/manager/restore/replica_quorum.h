#pragma once

#include <string>
#include <vector>

#include "metadata/coalesced_read.h"
#include "metadata/metadata_store.h"

namespace twinblk {

struct ManagerContext;

// Asks the storage nodes that keep a replica of the metadata to store what this manager has seen,
// and compares their positions with etcd. Calls fail with kRefused if that shows a rollback (I21).
class ReplicaQuorum {
 public:
  explicit ReplicaQuorum(ManagerContext& context) : context_(context) {}

  // Waits until a majority of the replicas is durable through the manager's latest revision, so
  // that no restore undoes it (I22). Commands must work while the storage nodes are down, so it
  // also succeeds if they are silent for a second or lag by 10 s.
  Future<Status> replicate_revisions();
  // The same, but it waits until at least half of the keepers have answered. Call it between the
  // allocation of an id and a write under that id, which a rolled-back etcd may have allocated
  // twice.
  Future<Status> confirm_history();
  // Describes each keeper that answers, but whose replica has not been current for 10 s.
  Future<std::vector<std::string>> list_lagging_replicas();

 private:
  Future<Status> run_round();

  ManagerContext& context_;
  Revision durable_revision_ = 0;    // In a majority of the replicas.
  Revision confirmed_revision_ = 0;  // Seen before half of the keepers had a valid position.
  CoalescedRead round_{[this] { return run_round(); }};
};

}  // namespace twinblk
