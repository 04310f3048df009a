#pragma once

#include <map>
#include <set>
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

  // Makes the replica nodes store the manager's latest revision. It also succeeds if they are
  // silent for a second or lag by 10 s.
  Future<Status> replicate_revisions();
  // True if a write quorum (ReplicaNodeQuorum) has `revision`, so that no restore undoes it (I22).
  bool is_durable(Revision revision) const;
  Future<Status> wait_until_durable(Revision revision);
  // Makes the replica nodes store the position of a durable `revision` on their drives, which then
  // show a rollback of etcd and the state directories past it (I21). It waits until one drive has
  // it, unless none is writable. The second makes one attempt, and continues in the background.
  Future<Status> wait_until_on_drives(Revision revision);
  Future<Status> try_store_on_drives(Revision revision);
  // As wait_until_durable(), for the replica of one selected replica node.
  Future<Status> wait_until_stored(const std::string& name, Revision revision);
  // Waits until a write quorum has answered. Call it between the allocation of an id and a write
  // under that id, which a rolled-back etcd may have allocated twice.
  Future<Status> confirm_history();
  // Call it before a lease update. If etcd may just have been rolled back, it checks the positions
  // of the replica nodes that answer in time. The update's commit fails if they have shown a
  // rollback.
  Future<Status> check_recent_term();
  // These two surround the commit that opens a fragment (I1). They wait for a write quorum and no
  // further replica node, and fail with kUnavailable, naming the others, if there is none. The
  // first checks the replica nodes' positions if the last poll had no quorum, and the second makes
  // them sync the latest revision.
  Future<Status> check_write_quorum();
  Future<Status> sync_write_quorum() { return quorum_sync_.request_read(); }
  // Describes each replica node that answers, but whose replica has not been current for 10 s.
  Future<std::vector<std::string>> list_lagging_replicas();
  // The replica nodes that store the manager's latest revision within a second.
  Future<std::set<std::string>> list_current_replica_nodes();
  // Changes the ReplicaNodeConfiguration whenever other replica nodes are selected, and repeats
  // the attempts to store a position on the drives. It never completes.
  Future<> change_replica_nodes_continuously();

 private:
  // `entry` is that of kReplicaNodesKey. Returns false, and updates it, if the replica nodes have
  // changed.
  Future<Result<bool>> poll_replica_nodes(KeyValue& entry);
  Future<Status> run_round();
  Future<Status> run_drive_round();
  Future<Status> poll_positions();
  Future<Status> poll_write_quorum(bool needs_sync);
  Future<Status> repeat_rounds(CoalescedRead& round, Revision revision,
                               const Revision& reached_revision);

  ManagerContext& context_;
  Revision durable_revision_ = 0;    // In a write quorum of the replicas.
  Revision confirmed_revision_ = 0;  // Seen before a write quorum had a valid position.
  std::map<std::string, Revision> stored_revisions_;  // By name. No entry is erased.
  CoalescedRead round_{[this] { return run_round(); }};
  Revision drive_revision_ = 0;           // Of the position on the drives.
  Revision required_drive_revision_ = 0;  // Of the latest change that was to be made durable.
  CoalescedRead drive_round_{[this] { return run_drive_round(); }};
  std::uint64_t polled_term_id_ = 0;  // Of the latest complete poll_positions().
  CoalescedRead position_poll_{[this] { return poll_positions(); }};
  bool lacks_write_quorum_ = false;  // In the latest poll_write_quorum().
  CoalescedRead quorum_check_{[this] { return poll_write_quorum(/*needs_sync=*/false); }};
  CoalescedRead quorum_sync_{[this] { return poll_write_quorum(/*needs_sync=*/true); }};
};

}  // namespace twinblk
