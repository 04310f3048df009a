#include "manager/store/metadata_cache.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "base/probe.h"
#include "manager/store/record_validation.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/witness_host.h"
#include "metadata/revocations.h"

namespace twinblk {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxWatchOutage = std::chrono::seconds(2);
constexpr Duration kLoadTimeout = std::chrono::milliseconds(200);
constexpr Duration kSynchronizationTimeout = std::chrono::seconds(2);

template <typename Map, typename Key>
const typename Map::mapped_type* find_value(const Map& map, const Key& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

template <typename Record>
Status replace_record(std::map<std::string, Record>& records, const std::string& key,
                      const KeyValue& entry) {
  Result<Record> record = parse_record<Record>(entry);
  if (record.is_ok() && entry.value) {
    records[key] = std::move(*record);
  } else {
    records.erase(key);
  }
  return record.get_status();
}

}  // namespace

MetadataCache::MetadataCache(EventLoop& loop, GuardedStore& store)
    : loop_(loop),
      store_(store),
      watch_error_(ErrorCode::kUnavailable, "the records are not loaded yet") {
  follow_task_ = follow_store();
}

Status MetadataCache::check_freshness() const {
  if (!is_loaded_ ||
      (first_failure_time_ && loop_.get_time() - *first_failure_time_ > kMaxWatchOutage)) {
    return make_error(ErrorCode::kUnavailable, "etcd is unavailable: {}", watch_error_);
  }
  return {};
}

Future<Status> MetadataCache::wait_until_loaded() {
  if (!is_loaded_) {
    co_await wait_at_most(loop_, kLoadTimeout, progress_.wait());
  }
  co_return is_loaded_ ? Status() : check_freshness();
}

Future<Status> MetadataCache::synchronize() {
  const Result<bool> is_current = co_await try_synchronize(kSynchronizationTimeout);
  CO_RETURN_IF_ERROR(is_current);
  if (!*is_current) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the manager's cache at revision={} lags behind etcd at revision={}",
                         revision_, store_.get_position().latest_revision());
  }
  co_return Status();
}

Future<Result<bool>> MetadataCache::try_synchronize(Duration watch_timeout) {
  if (is_synchronized_) {
    co_return true;
  }
  const Revision known_revision = revision_;
  // The watch covers every key, so revision_ reaches any revision that a barrier reports.
  const Result<Revision> revision = co_await store_.commit_barrier();
  if (!revision.is_ok()) {
    co_return make_error(ErrorCode::kUnavailable, "etcd is unavailable: {}", revision.get_status());
  }
  if (*revision < known_revision) {
    co_return make_error(ErrorCode::kUnavailable, "etcd went back from revision={} to {}",
                         known_revision, *revision);
  }
  co_return co_await wait_for_revision(*revision, watch_timeout);
}

Future<bool> MetadataCache::wait_for_revision(Revision revision, Duration timeout) {
  const TimePoint deadline = loop_.get_time() + timeout;
  while (!is_loaded_ || revision_ < revision) {
    if (loop_.get_time() >= deadline) {
      co_return false;
    }
    co_await wait_at_most(loop_, deadline - loop_.get_time(), progress_.wait());
  }
  co_return true;
}

Future<> MetadataCache::follow_store() {
  bool needs_snapshot = true;
  while (true) {
    Future<Status> step = needs_snapshot ? load_records() : apply_next_changes();
    const Status status = co_await step;
    if (!status.is_ok()) {
      watch_error_ = status;
      first_failure_time_ = first_failure_time_.value_or(loop_.get_time());
      if (watch_error_.get_code() == ErrorCode::kNotFound) {
        COUNT_PROBE("manager.cache_reload");
        needs_snapshot = true;
      }
      co_await loop_.sleep_for(kRetryDelay);
      continue;
    }
    needs_snapshot = false;
    is_loaded_ = true;
    first_failure_time_.reset();
    progress_.notify_all();
  }
}

// The store has read every key, and shares the entries with this copy.
Future<Status> MetadataCache::load_records() {
  const Status status = co_await store_.wait_until_usable();
  CO_RETURN_IF_ERROR(status);
  records_ = {};
  records_.entries = store_.get_replica();
  revision_ = records_.fleet_change_revision = store_.get_history().revision;
  if (get_entry_revision(kRevocationsKey) == 0) {
    apply_entry({.key = kRevocationsKey});
  }
  for (const MetadataReplica::SharedEntry& entry : records_.entries.get_entries()) {
    apply_entry(*entry);
  }
  co_return Status();
}

Future<Status> MetadataCache::apply_next_changes() {
  Result<KeyValueList> changes = co_await store_.wait_for_changes("", revision_);
  CO_RETURN_IF_ERROR(changes);
  for (KeyValue& entry : changes->entries) {
    apply_entry(entry);
    records_.entries.apply_entry(std::move(entry));
  }
  revision_ = std::max(revision_, changes->revision);
  co_return Status();
}

void MetadataCache::apply_early(const KeyValue& entry) {
  // An entry at or below revision_ may have been deleted since. An early cluster record would make
  // a volume that the watch has not delivered yet look deleted.
  if (is_loaded_ && entry.value && entry.revision > revision_ &&
      (entry.key.starts_with(kVolumeKeyPrefix) || entry.key.starts_with(kNodeKeyPrefix))) {
    apply_entry(entry);
  }
}

void MetadataCache::apply_entry(const KeyValue& entry) {
  Status status;
  // Most keys are those of snapshots, which thus skip the other comparisons.
  if (entry.key.starts_with(kSnapshotKeyPrefix)) {  // NOLINT(bugprone-branch-clone)
    status = validate_uncached_record(entry);
  } else if (entry.key.starts_with(kVolumeKeyPrefix)) {
    status = apply_volume(entry);
  } else if (entry.key.starts_with(kNodeKeyPrefix)) {
    status = apply_node(entry);
  } else if (entry.key.starts_with(kNameKeyPrefix)) {
    status = replace_record(records_.names, entry.key.substr(kNameKeyPrefix.size()), entry);
  } else if (entry.key.starts_with(kMarkKeyPrefix)) {
    status = replace_record(records_.marks, entry.key, entry);
  } else if (entry.key.starts_with(kImageKeyPrefix)) {
    status = apply_image(entry);
  } else if (entry.key == kClusterKey) {
    const Result<proto::ClusterRecord> cluster = parse_record<proto::ClusterRecord>(entry);
    records_.cluster = cluster.is_ok() ? *cluster : proto::ClusterRecord();
    status = cluster.get_status();
  } else if (entry.key == kRevocationsKey) {
    status = apply_revocations(entry);
  } else {
    status = validate_uncached_record(entry);
  }
  if (entry.key == kReplicaNodesKey) {
    records_.replica_nodes.reset();
  } else if (entry.key == kTermsKey) {
    records_.work_sets.clear();
  }
  if (entry.key == kTermsKey || entry.key.starts_with(kNodeKeyPrefix)) {
    records_.fleet_change_revision = std::max(records_.fleet_change_revision, entry.revision);
  }
  if (status.is_ok()) {
    records_.unreadable_keys.erase(entry.key);
  } else if (records_.unreadable_keys.insert_or_assign(entry.key, status).second) {
    spdlog::error("{}", status);
  }
}

Status MetadataCache::apply_revocations(const KeyValue& entry) {
  const auto record = parse_record<proto::RevocationRecord>(entry);
  RETURN_IF_ERROR(record);
  if (revocation_observer_) {
    revocation_observer_(*record);
  }
  return {};
}

Status MetadataCache::apply_volume(const KeyValue& entry) {
  std::uint64_t volume_id = 0;
  if (!absl::SimpleHexAtoi(entry.key.substr(kVolumeKeyPrefix.size()), &volume_id)) {
    return entry.value ? make_error(ErrorCode::kCorruption, "etcd key={} is invalid", entry.key)
                       : Status();
  }
  if (const proto::VolumeRecord* previous = find_volume(volume_id)) {
    if (entry.value && previous->revision() >= entry.revision) {
      return {};
    }
    record_host_changes(*previous, entry.revision);
    for (const std::string& host : list_volume_hosts(*previous)) {
      records_.volume_ids_by_host[host].erase(volume_id);
    }
    for (auto& [needs_work, work_set] : records_.work_sets) {
      work_set.erase(volume_id);
    }
    records_.volumes_by_id.erase(volume_id);
    records_.volumes.erase(volume_id);
    if (!entry.value) {
      record_removal(volume_id);
    }
  }
  Result<proto::VolumeRecord> volume = parse_record<proto::VolumeRecord>(entry);
  if (volume.is_ok() && entry.value) {
    record_host_changes(*volume, entry.revision);
    for (const std::string& host : list_volume_hosts(*volume)) {
      records_.volume_ids_by_host[host].insert(volume_id);
    }
    const proto::VolumeRecord& stored = records_.volumes[volume_id] = std::move(*volume);
    records_.volumes_by_id[volume_id] = &stored;
    for (auto& [needs_work, work_set] : records_.work_sets) {
      if (needs_work(stored)) {
        work_set[volume_id] = &stored;
      }
    }
  }
  return volume.get_status();
}

void MetadataCache::record_host_changes(const proto::VolumeRecord& volume, Revision revision) {
  if (revision > records_.fleet_change_revision) {
    for (const std::string& host : list_contacted_hosts(volume)) {
      Revision& change_revision = records_.host_change_revisions[host];
      change_revision = std::max(change_revision, revision);
    }
  }
}

Revision MetadataCache::get_host_change_revision(const std::string& host) const {
  const Revision* revision = find_value(records_.host_change_revisions, host);
  return std::max(records_.fleet_change_revision, revision != nullptr ? *revision : 0);
}

const MetadataCache::WorkSet& MetadataCache::get_work_set(VolumePredicate needs_work) {
  const auto [entry, is_new] = records_.work_sets.try_emplace(needs_work);
  WorkSet& work_set = entry->second;
  if (is_new) {
    for (const auto& [volume_id, volume] : records_.volumes) {
      if (needs_work(volume)) {
        work_set.emplace_hint(work_set.end(), volume_id, &volume);
      }
    }
  }
  return work_set;
}

Status MetadataCache::apply_image(const KeyValue& entry) {
  const proto::ImageRecord* previous =
      find_value(records_.images.get_images(), entry.key.substr(kImageKeyPrefix.size()));
  const std::uint64_t previous_id = previous != nullptr ? previous->image().id() : 0;
  Status status = records_.images.apply_entry(entry);
  if (is_volume_deleted(previous_id)) {
    record_removal(previous_id);
  }
  return status;
}

void MetadataCache::record_removal(std::uint64_t id) {
  constexpr std::size_t kMaxRemovedIdCount = 1024;
  records_.removed_ids.push_back(id);
  if (records_.removed_ids.size() > kMaxRemovedIdCount) {
    records_.removed_ids.pop_front();
  }
}

// A restore may have brought a record back.
std::vector<std::uint64_t> MetadataCache::list_recently_deleted_ids() const {
  std::vector<std::uint64_t> ids;
  std::ranges::copy_if(records_.removed_ids, std::back_inserter(ids),
                       [this](std::uint64_t id) { return is_volume_deleted(id); });
  return ids;
}

Status MetadataCache::apply_node(const KeyValue& entry) {
  const std::string name = entry.key.substr(kNodeKeyPrefix.size());
  const proto::NodeRecord* node = find_node(name);
  if (node != nullptr && entry.value && node->revision() >= entry.revision) {
    return {};
  }
  Status status = replace_record(records_.nodes, name, entry);
  node = find_node(name);
  if (node == nullptr || node->role() == proto::NODE_ROLE_STORAGE) {
    records_.replica_nodes.reset();
  }
  if (node != nullptr && node->role() == proto::NODE_ROLE_HOST && !node->is_draining() &&
      !node->is_removed() && is_fully_registered(*node)) {
    records_.partner_selector.add_candidate(name, node->rack());
  } else {
    records_.partner_selector.remove_candidate(name);
  }
  return status;
}

Revision MetadataCache::get_entry_revision(const std::string& key) const {
  return records_.entries.find_revision(key);
}

KeyValue MetadataCache::get_entry(const std::string& key) const {
  return records_.entries.find_entry(key);
}

const proto::VolumeRecord* MetadataCache::find_volume(std::uint64_t volume_id) const {
  const auto* volume = find_value(records_.volumes_by_id, volume_id);
  return volume != nullptr ? *volume : nullptr;
}

const proto::NodeRecord* MetadataCache::find_node(const std::string& name) const {
  return find_value(records_.nodes, name);
}

const proto::HighWaterMarkRecord* MetadataCache::find_mark(const std::string& mark_key) const {
  return find_value(records_.marks, mark_key);
}

const std::set<std::uint64_t>& MetadataCache::get_host_volume_ids(const std::string& host) const {
  static const std::set<std::uint64_t> no_ids;
  const std::set<std::uint64_t>* ids = find_value(records_.volume_ids_by_host, host);
  return ids != nullptr ? *ids : no_ids;
}

std::vector<proto::NodeRecord> MetadataCache::list_storage_nodes() const {
  std::vector<proto::NodeRecord> nodes;
  for (const auto& [name, node] : records_.nodes) {
    if (node.role() == proto::NODE_ROLE_STORAGE) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

const ReplicaNodeConfiguration& MetadataCache::get_replica_nodes() {
  if (!records_.replica_nodes) {
    records_.replica_nodes.emplace(get_entry(kReplicaNodesKey).value, list_storage_nodes());
  }
  return *records_.replica_nodes;
}

bool MetadataCache::is_volume_deleted(std::uint64_t volume_id) const {
  // One transaction allocates an id and creates its record, so no view has the first alone.
  return is_volume_id_allocated(records_.cluster, volume_id) &&
         !records_.volumes_by_id.contains(volume_id) &&
         !records_.images.may_contain_id(volume_id) &&
         !records_.unreadable_keys.contains(make_volume_key(volume_id));
}

}  // namespace twinblk
