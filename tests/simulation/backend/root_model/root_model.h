#pragma once

// An explicit-state model of one volume's root: its fence, commits, anchor and deletions (B4, B5,
// B7) on a group of three replicas and a spare one. It shares no code with src/backend/root.
//
// Every request that a holder has sent may arrive at any time and any number of times. Holder 0 has
// the root at the start. The others start in order, at any time, and stand for lease holders and
// root leases alike. Each commit is a checkpoint that replaces the volume's only live stripe.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace twinblk::root_model {

enum class Rule : std::uint8_t {
  kFenceEveryInSyncReplica,  // Instead of any two.
  kFenceJoiningReplicas,
  kWriteToJoiningReplicas,
  kOneWriterForEachEpoch,
  kRefuseLowerRoots,
  kWriteBackBeforeUse,
  kCountAcknowledgementsInOneVersion,
  kNewVersionAfterRestart,
  kSourceRefusesOlderVersions,
  kCatchUpCarriesFence,
  kMergeCancelsRivalFences,  // Instead of keeping the local one.
  kMergeEveryUnverifiedReplica,
  kKeepTwoReplicasInSync,
  kCountRacks,         // Instead of replicas.
  kHealthNeedsMerges,  // Of all active members, under the current version.
  kRequirePredecessor,
  kCheckAnchor,
  kAnchorBeforeDeletion,
  kNewHolderFencesAnchor,
  kWatermarkEndsAtOwnEpoch,
};

enum class FaultKind : std::uint8_t {
  kEviction,  // The replica may rejoin later.
  kJoin,      // Of the spare replica.
  kRestart,
  kOldDisk,  // A restart with the initial contents.
};

struct Fault {
  FaultKind kind;
  std::uint8_t replica_mask = 0;  // Zero for any one replica.
};

struct Bounds {
  std::vector<std::uint8_t> epochs{1, 2};      // Of two or three holders. Equal ones are reissued.
  std::uint8_t first_holder_commit_count = 1;  // At most two. The others commit once.
  std::vector<Fault> faults;                   // In this order, each at any time.
  // Of each replica. A fourth one is the spare.
  std::vector<std::uint8_t> racks{0, 1, 2};
  // No evicted replica returns, and the later holders start after the last fault.
  bool is_sequential = false;
  bool has_deletions = false;
  bool has_merges = false;     // Caught-up members merge the others too, and the health is checked.
  bool has_tombstone = false;  // A manager may fence the root for good at any time.
  // Otherwise only current requests arrive, and holders learn each group version at once.
  bool delays_requests = false;
  // With delays_requests: a commit is sent under every version, and may complete under any of them.
  bool commits_under_older_versions = false;
  bool delays_catch_up = false;  // Otherwise reading a source and merging it are one step.
  // Otherwise, while several old disks have yet to catch up, one in-sync replica is current. With
  // it, completed commits may be lost, but never an anchored one or a stripe that a root needs.
  bool allows_loss_of_all_replicas = false;
  std::optional<Rule> dropped_rule;
};

struct SearchResult {
  std::uint64_t state_count = 0;
  std::uint64_t finished_state_count = 0;  // In which the last holder has committed.
  std::string violation;                   // Empty if there is none.
  std::string trace;                       // A shortest schedule that leads to it.
};

SearchResult search_states(const Bounds& bounds);

}  // namespace twinblk::root_model
