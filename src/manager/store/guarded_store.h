#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "io/loop/event_loop.h"
#include "manager/store/cluster_membership.h"
#include "manager/store/metadata_history.h"
#include "manager/store/position_signer.h"
#include "manager/store/verified_store.h"
#include "metadata/metadata_store.h"
#include "metadata/replica/metadata_replica.h"

namespace twinblk {

// GenerationRecord.witness_name if a manager has seen the revision that etcd lacks.
inline constexpr const char* kManagerWitnessName = "a manager";

// A manager's view of etcd. Every call fails with kUnavailable from the detection of a rollback
// until a restore completes (I21). Its revisions include the generation's base, so they also
// increase across a restore into another etcd. It owns the manager's one watch.
class GuardedStore final : public MetadataStore {
 public:
  GuardedStore(EventLoop& loop, Network& network, MetadataStore& raw_store);

  // It asks etcd for the value only if the watch is behind the barrier.
  Future<Result<KeyValue>> read_key(std::string key) override;
  Future<Result<KeyValueList>> read_prefix(std::string prefix) override;
  Future<Result<Revision>> commit(Transaction transaction) override;
  Future<Result<Revision>> commit_barrier() override;
  // Returns only the latest change of each key.
  Future<Result<KeyValueList>> wait_for_changes(std::string prefix, Revision revision) override;
  Future<std::vector<Status>> list_member_errors() override {
    return raw_store_.list_member_errors();
  }
  bool has_member(std::string_view name) const override { return raw_store_.has_member(name); }
  Future<MemberCertificates> list_member_certificates() override {
    return raw_store_.list_member_certificates();
  }

  // Fails with kRefused, naming the next step, if the metadata is rolled back or being restored.
  Status check_state() const;
  // The same, but it fails only if etcd confirms it: the watch may not show a restore's end yet.
  Future<Status> confirm_state();
  // An etcd without a placement map may have been emptied. This waits until running nodes would
  // have reported that, and fails if they do.
  Future<Status> wait_for_witnesses();
  // Afterwards get_position() has the term that follows the latest outage of etcd.
  Future<Status> wait_until_usable();
  // Replaces a watch that has stalled by a read of every key.
  void request_reload() {
    needs_snapshot_ = true;
    reload_requested_.notify_all();
  }
  // True if a running node may not have sent its position since the latest term began.
  bool is_term_recent() const;
  // Fails if the node belongs to another cluster. Fails too if etcd lacks a revision that the node
  // has seen, and then records the rollback if the node proves it or a second one claims it.
  Future<Status> verify_position(std::string node_name, proto::MetadataPosition position);
  // The same for a node whose device has `lost_object`, which etcd lacks as of `history`. It always
  // fails.
  Future<Status> report_lost_object(MetadataHistory history, std::string node_name,
                                    std::string lost_object);
  // Call it at the start. If etcd lacks these revocations of an earlier process, it was rolled
  // back.
  void set_stored_revocations(std::uint64_t cluster_id, Revision revision) {
    stored_revocations_.set_cluster_id(cluster_id);
    stored_revocations_.set_revision(revision);
  }
  // The part of verify_position() that applies during a restore.
  Status check_cluster_ids(const std::string& node_name, const proto::MetadataPosition& position);
  std::vector<std::string> list_refused_nodes() const {
    return membership_.list_recent_refusals(loop_.get_time());
  }
  const ClusterMembership& get_membership() const { return membership_; }

  // These describe the latest revision that the watch has delivered.
  proto::MetadataPosition get_position() const;
  // For the response to a node that is at `node_position`.
  proto::MetadataPosition sign_position(const proto::MetadataPosition& node_position);
  // The same for a pushed record, with the revision of the latest read_history() in the same term.
  proto::MetadataPosition sign_read_position();
  // The same for an earlier revision of this generation, or for the watch's if that is lower.
  proto::MetadataPosition sign_earlier_position(Revision revision);
  const MetadataHistory& get_history() const { return history_; }
  const MetadataReplica& get_replica() const { return replica_; }

  // For the restore, which works while the other methods fail.
  MetadataStore& get_raw_store() { return raw_store_; }
  // Reads linearizably. The revisions in the two records are etcd's own, for a conditional write.
  Future<Result<MetadataHistory>> read_history();

 private:
  bool is_usable() const;
  Revision get_base() const;
  Revision add_base(Revision raw_revision) const;
  // Call when a raw operation that began at `start_revision` has returned `raw_revision`, and etcd
  // was at `raw_store_revision`.
  Status finish_operation(Revision start_revision, Revision raw_revision,
                          Revision raw_store_revision);
  // True if etcd has lost the cluster of `position`, which a refused node has sent.
  bool shows_emptied_etcd(const proto::MetadataPosition& position) const;
  Future<Status> verify_history(std::string node_name, proto::MetadataPosition position);
  Status verify_claim(const MetadataHistory& history, const std::string& node_name,
                      const proto::MetadataPosition& position);
  // Without `node_name`, the position is this manager's own.
  Future<Status> compare_position(MetadataHistory history, std::optional<std::string> node_name,
                                  proto::MetadataPosition position);
  // `generation` has its witness, and etcd's own revision.
  Future<Status> record_rollback(proto::GenerationRecord generation);

  Future<> follow_store();
  Future<Status> verify_store();
  bool lacks_stored_revocations() const;
  Future<Status> load_snapshot();
  Future<Status> apply_next_changes();
  Status apply_entries(KeyValueList list);
  // Returns the version in `entry`, or zero if it is not that of the placement map's version.
  std::uint64_t record_map_revision(const KeyValue& entry);
  void record_map_delivery(std::uint64_t version);

  EventLoop& loop_;
  VerifiedStore raw_store_;
  PositionSigner signer_;
  MetadataReplica replica_;
  ClusterMembership membership_{replica_};
  MetadataHistory history_;
  std::map<std::uint64_t, TimePoint> map_changes_;  // When the watch delivered each version.
  std::uint64_t latest_map_version_ = 0;
  Revision latest_map_revision_ = 0;
  std::set<std::string> node_keys_;  // Of the hosts and storage nodes.
  Revision loaded_revision_ = 0;
  TimePoint load_time_;
  TimePoint term_time_;  // When the watch delivered the history records.
  proto::MetadataPosition read_position_;
  proto::MetadataPosition stored_revocations_;  // Only its cluster_id and revision.
  Revision latest_revision_ = 0;
  Revision term_revision_ = 0;  // etcd's own revision of the terms, after verify_store().
  // The history that wait_for_changes() has returned so far is not a part of etcd's.
  bool has_replaced_history_ = false;
  bool is_verified_ = false;
  bool needs_snapshot_ = true;
  bool needs_term_ = true;
  Status watch_error_;  // Of the latest step of follow_store().
  Condition progress_;
  Condition reload_requested_;
  Future<> follow_task_;
};

}  // namespace twinblk
