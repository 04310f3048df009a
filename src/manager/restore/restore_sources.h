#pragma once

// Collects what a restore can begin from, and selects one (I22). It performs no I/O.

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/types.h"
#include "manager/store/metadata_history.h"

namespace twinblk {

using ReportingShard = std::pair<std::string, std::uint32_t>;  // Node name and shard index.
using RestoreReports = std::map<ReportingShard, proto::RestoreReportRequest>;

// Every key at one revision: etcd's own contents, a backup or a storage node's replica.
struct RestoreSource {
  // True if the source reflects the position's revision.
  bool contains_position(const proto::MetadataPosition& position) const {
    return position.revision() <= history.revision && history.is_compatible_with(position);
  }

  proto::MetadataSnapshot snapshot;
  MetadataHistory history;
  bool is_etcd = false;
};

// kFormer is what the nodes knew before a restore that refused every volume.
enum class Evidence : std::uint8_t { kCurrent, kFormer };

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

  const RestoreReports& get_reports(Evidence evidence) const {
    return evidence == Evidence::kCurrent ? reports_ : former_reports_;
  }
  // Returns null if the reports contradict every source. The result lives as long as this object.
  const RestoreSource* select_source(Evidence evidence) const;
  // The shards whose replica has no command that `source` lacks, even if it is from another branch.
  std::set<ReportingShard> list_idle_branches(const RestoreSource& source) const;
  // True if a restore has refused every volume and none has lifted that. It requires a source.
  bool has_open_refusal() const;
  // The shards whose replica may be a better source than the selected one.
  std::set<ReportingShard> list_needed_replicas(Evidence evidence) const;
  // Those of both kinds, except for `lost_nodes` that are silent.
  std::set<ReportingShard> list_replicas_to_request(const std::set<std::string>& lost_nodes,
                                                    TimePoint now) const;

 private:
  struct Votes {
    std::size_t supporting_count = 0;
    std::size_t opposing_count = 0;
    int replica_balance = 0;  // Of the shards with a replica: supporting minus opposing ones.
    bool has_later_replica = false;
  };

  bool has_write_quorum(const RestoreSource& source, Evidence evidence) const;
  Votes count_votes(const RestoreSource& source, Evidence evidence) const;

  std::uint64_t cluster_id_;
  proto::MetadataPosition witness_;
  std::deque<RestoreSource> sources_;
  RestoreReports reports_;
  RestoreReports former_reports_;
  std::map<ReportingShard, TimePoint> report_times_;
  std::map<ReportingShard, proto::MetadataSnapshot> partial_replicas_;
  std::set<std::pair<ReportingShard, Revision>> received_replicas_;
};

}  // namespace twinblk
