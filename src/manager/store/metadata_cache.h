#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "io/loop/event_loop.h"
#include "manager/store/guarded_store.h"
#include "manager/store/image_table.h"
#include "manager/store/partner_selector.h"
#include "manager/store/records.h"
#include "manager/store/replica_nodes.h"
#include "proto/security.pb.h"

namespace twinblk {

// A copy of the managers' records, kept current by one watch. It may lag, but always reflects whole
// transactions in commit order. Returned pointers and references are valid until the caller
// suspends.
class MetadataCache {
 public:
  // It depends only on the record.
  using VolumePredicate = bool (*)(const proto::VolumeRecord&);
  using WorkSet = std::map<std::uint64_t, const proto::VolumeRecord*>;  // By id.

  MetadataCache(EventLoop& loop, GuardedStore& store);

  EventLoop& get_loop() const { return loop_; }
  Revision get_revision() const { return revision_; }
  bool is_loaded() const { return is_loaded_; }
  // Fails with kUnavailable before the first load, and once the watch has failed for some time.
  Status check_freshness() const;
  // Waits briefly for the first load, so that a request that arrives at startup succeeds.
  Future<Status> wait_until_loaded();
  // Waits until the cache reflects every transaction that committed before the call.
  Future<Status> synchronize();
  // The same, but it returns false if the watch takes longer than `watch_timeout`.
  Future<Result<bool>> try_synchronize(Duration watch_timeout);
  // Returns false after `timeout`.
  Future<bool> wait_for_revision(Revision revision, Duration timeout);
  // Requires a synchronization that began after the request that `function` serves had arrived.
  // Until `function` returns, which a coroutine does at its first suspension, that one stands for
  // every further synchronization, and for the barrier of every read of a record.
  template <typename Function>
  auto run_synchronized(Function&& function) {
    const bool was_synchronized = std::exchange(is_synchronized_, !first_failure_time_);
    const absl::Cleanup restore = [&] { is_synchronized_ = was_synchronized; };
    return std::forward<Function>(function)();
  }
  bool is_synchronized() const { return is_synchronized_; }
  // Any key's value as of the watch's position.
  KeyValue get_entry(const std::string& key) const;
  Revision get_entry_revision(const std::string& key) const;

  // Applies a volume or node record that this manager read or wrote, ahead of the watch.
  void apply_early(const KeyValue& entry);

  // These return null for a record that is not in the cache.
  const proto::VolumeRecord* find_volume(std::uint64_t volume_id) const;
  const proto::NodeRecord* find_node(const std::string& name) const;
  const proto::HighWaterMarkRecord* find_mark(const std::string& mark_key) const;

  const std::map<std::uint64_t, proto::VolumeRecord>& get_volumes() const {
    return records_.volumes;
  }
  // The volumes that satisfy `needs_work`. Only the first call after a load or a new term scans all
  // volumes; each change of a record then updates the set.
  const WorkSet& get_work_set(VolumePredicate needs_work);
  const std::map<std::string, proto::NameRecord>& get_names() const { return records_.names; }
  const std::map<std::string, proto::NodeRecord>& get_nodes() const { return records_.nodes; }
  const ImageTable& get_image_table() const { return records_.images; }
  // With the cause.
  const std::map<std::string, Status>& get_unreadable_keys() const {
    return records_.unreadable_keys;
  }
  // The volumes that name `host` as attachment, lease holder or copy.
  const std::set<std::uint64_t>& get_host_volume_ids(const std::string& host) const;
  // No record that a SyncHostResponse for `host` may have has changed after this revision, except
  // those of volumes in which the host has no role (list_contacted_hosts()).
  Revision get_host_change_revision(const std::string& host) const;
  const std::vector<std::string>& select_partners(const proto::NodeRecord& host) {
    return records_.partner_selector.select_partners(host.name(), host.rack());
  }
  const std::vector<std::string>& select_rack_partners(const proto::NodeRecord& host) {
    return records_.partner_selector.select_rack_partners(host.name(), host.rack());
  }

  std::vector<proto::NodeRecord> list_storage_nodes() const;
  const ReplicaNodeConfiguration& get_replica_nodes();
  // True only if this cluster allocated the id and the volume or image was deleted since.
  bool is_volume_deleted(std::uint64_t volume_id) const;
  // The latest such ids, of those whose deletion this cache has watched.
  std::vector<std::uint64_t> list_recently_deleted_ids() const;
  // `observer` gets the record whenever it is loaded; an absent one is empty.
  void set_revocation_observer(std::function<void(proto::RevocationRecord)> observer) {
    revocation_observer_ = std::move(observer);
  }
  // Passes the record in `entry` to the observer, unless it is unparsable.
  Status apply_revocations(const KeyValue& entry);

 private:
  struct Records {
    MetadataReplica entries;  // Only the watch changes it.
    proto::ClusterRecord cluster;
    std::map<std::uint64_t, proto::VolumeRecord> volumes;
    // For find_volume(), which every sync calls for each of its volumes.
    absl::flat_hash_map<std::uint64_t, const proto::VolumeRecord*> volumes_by_id;
    std::map<VolumePredicate, WorkSet> work_sets;
    std::map<std::string, proto::NameRecord> names;
    std::map<std::string, proto::NodeRecord> nodes;
    std::map<std::string, proto::HighWaterMarkRecord> marks;  // By key.
    std::map<std::string, std::set<std::uint64_t>> volume_ids_by_host;
    absl::flat_hash_map<std::string, Revision> host_change_revisions;
    Revision fleet_change_revision = 0;  // Of the load, a term or a node's record.
    std::map<std::string, Status> unreadable_keys;
    ImageTable images;
    std::deque<std::uint64_t> removed_ids;  // Of the latest volumes and images, oldest first.
    PartnerSelector partner_selector;
    std::optional<ReplicaNodeConfiguration> replica_nodes;  // Computed on demand.
  };

  Future<> follow_store();
  Future<Status> load_records();
  Future<Status> apply_next_changes();
  void apply_entry(const KeyValue& entry);
  Status apply_volume(const KeyValue& entry);
  void record_host_changes(const proto::VolumeRecord& volume, Revision revision);
  Status apply_image(const KeyValue& entry);
  void record_removal(std::uint64_t id);
  Status apply_node(const KeyValue& entry);

  EventLoop& loop_;
  GuardedStore& store_;
  Records records_;
  Revision revision_ = 0;
  bool is_loaded_ = false;
  bool is_synchronized_ = false;  // Inside run_synchronized().
  Status watch_error_;
  std::optional<TimePoint> first_failure_time_;
  Condition progress_;
  std::function<void(proto::RevocationRecord)> revocation_observer_;
  Future<> follow_task_;
};

}  // namespace twinblk
