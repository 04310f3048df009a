#include "manager/store/record_store.h"

#include <absl/cleanup/cleanup.h>

#include <vector>

#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/witness_host.h"

namespace twinblk {
namespace {

// A direct read does not depend on the watch's lag, but costs etcd and the manager a gRPC call.
constexpr std::size_t kMaxDirectReadCount = 4;

Status describe_store_error(const Status& error) {
  if (error.get_code() == ErrorCode::kConflict) {
    return make_error(ErrorCode::kConflict, "the record was changed concurrently");
  }
  return make_error(ErrorCode::kUnavailable, "etcd is unavailable: {}", error);
}

}  // namespace

Future<Result<bool>> RecordStore::try_synchronize() {
  if (!cache_.check_freshness().is_ok()) {
    co_return false;
  }
  if (direct_read_count_ >= kMaxDirectReadCount) {
    const Status status = co_await cache_.synchronize();
    CO_RETURN_IF_ERROR(status);
    co_return true;
  }
  ++direct_read_count_;
  const absl::Cleanup end_read = [this] { --direct_read_count_; };
  co_return co_await cache_.try_synchronize(kMaxWatchDelay);
}

Future<Result<KeyValue>> RecordStore::read_entry(std::string key) {
  if (cache_.is_synchronized() ||
      (direct_read_count_ >= kMaxDirectReadCount && cache_.check_freshness().is_ok())) {
    const Status status = co_await cache_.synchronize();
    CO_RETURN_IF_ERROR(status);
    co_return cache_.get_entry(key);
  }
  ++direct_read_count_;
  const absl::Cleanup end_read = [this] { --direct_read_count_; };
  Result<KeyValue> entry = co_await store_.read_key(std::move(key));
  if (!entry.is_ok()) {
    co_return describe_store_error(entry.get_status());
  }
  cache_.apply_early(*entry);
  co_return std::move(entry);
}

Future<Result<proto::VolumeRecord>> RecordStore::read_volume(std::uint64_t volume_id) {
  Result<proto::VolumeRecord> volume =
      co_await read_record<proto::VolumeRecord>(make_volume_key(volume_id));
  if (!volume.is_ok() || volume->revision() != 0) {
    co_return std::move(volume);
  }
  const Result<proto::ClusterRecord> cluster =
      co_await read_record<proto::ClusterRecord>(std::string(kClusterKey));
  CO_RETURN_IF_ERROR(cluster);
  if (!is_volume_id_allocated(*cluster, volume_id)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "etcd never allocated volume_id={}: it is empty, outdated or belongs to "
                         "another cluster",
                         volume_id);
  }
  co_return make_error(ErrorCode::kNotFound, "volume_id={} was deleted", volume_id);
}

Future<Result<proto::VolumeView>> RecordStore::read_view(std::uint64_t volume_id,
                                                         std::set<std::string> extra_hosts) {
  return run_after_barrier([this, volume_id, hosts = std::move(extra_hosts)] {
    return read_volume_and_hosts(volume_id, hosts);
  });
}

Future<Result<proto::VolumeView>> RecordStore::read_volume_and_hosts(
    std::uint64_t volume_id, std::set<std::string> extra_hosts) {
  Result<proto::VolumeRecord> volume = co_await read_volume(volume_id);
  CO_RETURN_IF_ERROR(volume);
  std::set<std::string> hosts = list_contacted_hosts(*volume);
  hosts.merge(extra_hosts);
  std::vector<Future<Result<proto::NodeRecord>>> node_reads;
  node_reads.reserve(hosts.size());
  for (const std::string& host : hosts) {
    node_reads.push_back(read_record<proto::NodeRecord>(make_node_key(host)));
  }
  proto::VolumeView view;
  *view.mutable_volume() = *std::move(volume);
  for (Future<Result<proto::NodeRecord>>& node_read : node_reads) {
    Result<proto::NodeRecord> node = co_await node_read;
    CO_RETURN_IF_ERROR(node);
    if (node->revision() != 0) {
      *view.add_nodes() = *std::move(node);
    }
  }
  co_return std::move(view);
}

Future<Result<bool>> RecordStore::has_key_with_prefix(std::string prefix) {
  const Result<KeyValueList> snapshot = co_await store_.read_prefix(std::move(prefix));
  if (!snapshot.is_ok()) {
    co_return describe_store_error(snapshot.get_status());
  }
  co_return !snapshot->entries.empty();
}

Future<Result<Revision>> RecordStore::commit(Transaction transaction, CommitPriority priority) {
  std::vector<Transaction::Mutation> mutations = transaction.mutations;
  const Result<Revision> revision = co_await batcher_.commit(std::move(transaction), priority);
  if (!revision.is_ok()) {
    co_return describe_store_error(revision.get_status());
  }
  for (Transaction::Mutation& mutation : mutations) {
    cache_.apply_early({std::move(mutation.key), std::move(mutation.value), *revision});
  }
  co_return *revision;
}

const proto::NodeRecord* find_view_node(const proto::VolumeView& view, const std::string& host) {
  for (const proto::NodeRecord& node : view.nodes()) {
    if (node.name() == host) {
      return &node;
    }
  }
  return nullptr;
}

}  // namespace twinblk
