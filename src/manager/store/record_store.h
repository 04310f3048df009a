#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "manager/store/commit_batcher.h"
#include "manager/store/metadata_cache.h"
#include "manager/store/records.h"
#include "metadata/metadata_store.h"
#include "proto/control.pb.h"

namespace twinblk {

// Typed, linearizable access to the records. Volume and node records that pass through it also
// update the cache. A store that fails or times out gives kUnavailable. Under load, reads share
// one barrier and come from the cache, and commits are batched.
class RecordStore {
 public:
  // After this, a caller does without the watch.
  static constexpr Duration kMaxWatchDelay = std::chrono::milliseconds(50);

  RecordStore(MetadataStore& store, MetadataCache& cache)
      : store_(store), cache_(cache), batcher_(store, cache) {}

  // Calls `function`, which returns a Future of a Result. One barrier serves all reads that it
  // makes before it first suspends, and they do not suspend it, unless the watch lags.
  template <typename Function>
  std::invoke_result_t<Function> run_after_barrier(Function function) {
    const Result<bool> is_synchronized = co_await try_synchronize();
    CO_RETURN_IF_ERROR(is_synchronized);
    auto result = *is_synchronized ? cache_.run_synchronized(function) : function();
    co_return co_await result;
  }

  Future<Result<KeyValue>> read_entry(std::string key);
  // A missing key gives an empty record with revision zero.
  template <typename Record>
  Future<Result<Record>> read_record(std::string key) {
    const Result<KeyValue> entry = co_await read_entry(std::move(key));
    CO_RETURN_IF_ERROR(entry);
    co_return parse_record<Record>(*entry);
  }

  // Returns kNotFound only for a volume that this cluster certainly deleted.
  Future<Result<proto::VolumeRecord>> read_volume(std::uint64_t volume_id);
  // Reads the volume, and then the hosts that it names and `extra_hosts`, except unknown ones.
  Future<Result<proto::VolumeView>> read_view(std::uint64_t volume_id,
                                              std::set<std::string> extra_hosts);
  Future<Result<proto::VolumeView>> read_view(std::uint64_t volume_id) {
    return read_view(volume_id, {});
  }
  Future<Result<bool>> has_key_with_prefix(std::string prefix);

  Future<Result<Revision>> commit(Transaction transaction,
                                  CommitPriority priority = CommitPriority::kNormal);

  // Replaces one record if its key still has record.revision(), and returns the stored record.
  template <typename Record>
  Future<Result<Record>> write_record(std::string key, Record record) {
    Transaction transaction;
    add_conditional_write(transaction, key, record);
    const Result<Revision> revision = co_await commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
    record.set_revision(*revision);
    co_return std::move(record);
  }

 private:
  Future<Result<bool>> try_synchronize();
  Future<Result<proto::VolumeView>> read_volume_and_hosts(std::uint64_t volume_id,
                                                          std::set<std::string> extra_hosts);

  MetadataStore& store_;
  MetadataCache& cache_;
  CommitBatcher batcher_;
  std::size_t direct_read_count_ = 0;  // In progress.
};

// Returns null if the view lacks the host.
const proto::NodeRecord* find_view_node(const proto::VolumeView& view, const std::string& host);

}  // namespace twinblk
