#pragma once

// Collects what a restore can begin from, and selects one (I22). It performs no I/O.

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/types.h"
#include "manager/store/metadata_history.h"
#include "manager/store/replica_nodes.h"
#include "proto/metadata.pb.h"

namespace twinblk {

using ReportingShard = std::pair<std::string, std::uint32_t>;  // Node name and shard index.
using RestoreReports = std::map<ReportingShard, proto::RestoreReportRequest>;

// Every key at one revision: etcd's own contents, a backup or a storage node's replica.
struct RestoreSource {
  // True if the source reflects the position's revision.
  bool contains_position(const proto::MetadataPosition& position) const {
    return position.revision() <= history.revision && history.is_compatible_with(position);
  }
  // True if the source had the recent entry's term at its revision. A node can take such an entry
  // to another branch, whose first term begins after the node's position but not after the entry.
  bool contains_entry(const proto::MetadataEntry& entry) const;
  // True if the position precedes the latest refusal that the source has not lifted.
  bool follows_refusal_after(const proto::MetadataPosition& position) const;

  proto::MetadataSnapshot snapshot;
  MetadataHistory history;
  ReplicaNodeConfiguration replica_nodes;
  bool is_etcd = false;
  Revision command_revision = 0;  // No later change can stem from a command.
  // For each reported term that is not known to continue the source, by id: the first revision that
  // the two histories may not share.
  std::map<std::uint64_t, Revision> branch_revisions;
};

// What other sources have stored since they left the selected one. A key may occur repeatedly.
struct DiscardedRecords {
  struct Node {
    proto::NodeRecord record;
    std::uint64_t first_term_id = 0;  // The source's term at record.first_revision().
  };

  std::vector<Node> nodes;
  std::vector<proto::VolumeRecord> volumes;  // Only those with a fragment that opened since.
};

// What the nodes know now or, as the restore_id of a refusal, what they knew before it.
enum class Evidence : std::uint64_t { kCurrent = 0 };  // NOLINT(performance-enum-size)

std::vector<proto::NodeRecord> list_snapshot_nodes(const proto::MetadataSnapshot& snapshot);
// True if a restore waits for the node.
inline bool is_reporting_node(const proto::NodeRecord& node) {
  return !node.is_removed() && node.role() != proto::NODE_ROLE_MANAGER;
}

// Zero if `terms` does not reach back to `revision`.
std::uint64_t find_term_id(const proto::TermList& terms, Revision revision);
// True if the positions' terms show that their histories differ at `revision`.
bool are_diverged_at(const proto::MetadataPosition& first, const proto::MetadataPosition& second,
                     Revision revision);

// True if the shard has a replica, and its drives do not show that to be rolled back.
bool has_current_replica(const proto::RestoreReportRequest& report);

bool lists_refusal(const proto::MetadataPosition& position, std::uint64_t restore_id);
// Sets has_unknown_deletion if one of `reports`, which precede the refusal, shows that.
void record_unknown_deletion(const RestoreReports& reports, proto::Refusal& refusal);

class RestoreSources {
 public:
  // `generation` is the record of the running restore.
  explicit RestoreSources(const proto::GenerationRecord& generation)
      : cluster_id_(generation.cluster_id()), witness_(generation.witness()) {}

  // These ignore what is invalid or belongs to another cluster.
  void add_snapshot(proto::MetadataSnapshot snapshot, bool is_etcd = false);
  // Both arguments stem from one read, and have etcd's own revisions.
  void add_etcd_contents(const proto::GenerationRecord& generation, KeyValueList contents);
  // Fails while another process with the same name, which has seen more, keeps reporting.
  Status add_report(const ReportingShard& shard, proto::RestoreReportRequest report, TimePoint now);
  // Fails if the page does not follow the shard's previous one.
  Status add_replica_page(const ReportingShard& shard, proto::MetadataSnapshot page);

  // Determines the refusals that no restore has lifted. The other methods take the evidence only
  // of these, and reflect the reports as of this call.
  void update_refusals();
  const std::vector<proto::Refusal>& get_refusals() const { return refusals_; }

  const RestoreReports& get_reports(Evidence evidence) const {
    return evidence == Evidence::kCurrent ? reports_ : former_reports_.at(evidence);
  }
  // Returns null if the reports contradict every source. The result lives as long as this object.
  const RestoreSource* select_source(Evidence evidence) const;
  // True if every replica node has sent or named a replica, and no write quorum of them shares a
  // command that `source` lacks.
  bool has_every_confirmed_command(const RestoreSource& source, Evidence evidence) const;
  // The storage nodes whose own replica, on a discarded branch, may have confirmed an undrain that
  // `source` does not contradict.
  std::set<std::string> list_undrained_nodes(const RestoreSource& source) const;
  DiscardedRecords list_discarded_records(const RestoreSource& source) const;
  // The shards whose replica may be a better source than the selected one.
  std::set<ReportingShard> list_needed_replicas(Evidence evidence) const;
  // One such replica of each shard, except for `lost_nodes` that are silent.
  std::map<ReportingShard, Evidence> list_replicas_to_request(
      const std::set<std::string>& lost_nodes, TimePoint now) const;

 private:
  struct Votes {
    std::size_t supporting_count = 0;
    std::size_t opposing_count = 0;
    int replica_balance = 0;  // Of the shards with a replica: supporting minus opposing ones.
    bool has_later_replica = false;
  };

  bool is_candidate(const RestoreSource& source, Evidence evidence) const;
  // Returns null unless a source is at exactly that position.
  const RestoreSource* find_source(const proto::MetadataPosition& position) const;
  bool lacks_confirmed_command(const RestoreSource& source, Evidence evidence) const;
  bool has_write_quorum(const RestoreSource& source, Evidence evidence) const;
  void add_reported_history(const proto::MetadataPosition& position);
  Votes count_votes(const RestoreSource& source, Evidence evidence) const;

  std::uint64_t cluster_id_;
  proto::MetadataPosition witness_;
  std::deque<RestoreSource> sources_;
  RestoreReports reports_;
  std::vector<proto::Refusal> refusals_;
  std::map<Evidence, RestoreReports> former_reports_;
  // By the id of a reported term: its history through its first revision.
  std::map<std::uint64_t, MetadataHistory> reported_histories_;
  std::map<ReportingShard, TimePoint> report_times_;
  std::map<ReportingShard, proto::MetadataSnapshot> partial_replicas_;
  std::set<std::pair<ReportingShard, Revision>> received_replicas_;
};

}  // namespace twinblk
