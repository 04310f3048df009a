#include "manager/store/verified_store.h"

#include <spdlog/spdlog.h>

#include <chrono>

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr int kMaxReadAttemptCount = 3;
constexpr Duration kMaxWatchStall = std::chrono::seconds(3);

// Every revision changes a key, so a watch of all keys delivers consecutive revisions.
std::optional<Revision> find_missing_revision(const KeyValueList& changes, Revision revision) {
  for (const KeyValue& entry : changes.entries) {
    if (entry.revision > revision + 1) {
      return revision + 1;
    }
    revision = entry.revision;
  }
  return changes.revision > revision ? std::optional(revision + 1) : std::nullopt;
}

}  // namespace

Future<Result<Revision>> VerifiedStore::commit_barrier() {
  Result<Revision> revision = co_await barrier_.request_barrier();
  if (revision.is_ok()) {
    committed_revision_ = *revision;
  }
  co_return std::move(revision);
}

template <typename T>
Future<Result<T>> VerifiedStore::read_at_least(
    Future<Result<T>> (MetadataStore::*read)(std::string), Revision T::* read_revision,
    std::string key, Revision min_revision) {
  for (int attempt = 1;; ++attempt) {
    Future<Result<T>> reply = (store_.*read)(key);
    Result<T> result = co_await reply;
    if (!result.is_ok() || (*result).*read_revision >= min_revision) {
      co_return std::move(result);
    }
    COUNT_PROBE("manager.stale_read_rejected");
    if (attempt == kMaxReadAttemptCount) {
      co_return make_error(ErrorCode::kUnavailable,
                           "etcd answered a read at revision={} after it confirmed revision={}",
                           (*result).*read_revision, min_revision);
    }
  }
}

Future<Result<KeyValue>> VerifiedStore::read_key_at_least(std::string key, Revision min_revision) {
  return read_at_least(&MetadataStore::read_key, &KeyValue::read_revision, std::move(key),
                       min_revision);
}

Future<Result<KeyValue>> VerifiedStore::read_key(std::string key) {
  const Result<Revision> revision = co_await commit_barrier();
  CO_RETURN_IF_ERROR(revision);
  co_return co_await read_key_at_least(std::move(key), *revision);
}

Future<Result<KeyValueList>> VerifiedStore::read_prefix(std::string prefix) {
  const Result<Revision> revision = co_await commit_barrier();
  CO_RETURN_IF_ERROR(revision);
  co_return co_await read_at_least(&MetadataStore::read_prefix, &KeyValueList::revision,
                                   std::move(prefix), *revision);
}

Future<Result<Revision>> VerifiedStore::commit(Transaction transaction) {
  Result<Revision> revision = co_await store_.commit(std::move(transaction));
  if (revision.is_ok()) {
    committed_revision_ = *revision;
  }
  co_return std::move(revision);
}

Future<Result<KeyValueList>> VerifiedStore::wait_for_changes(std::string prefix,
                                                             Revision revision) {
  const bool is_behind = revision < committed_revision_;
  const TimePoint start_time = loop_.get_time();
  Result<KeyValueList> changes = co_await store_.wait_for_changes(prefix, revision);
  const TimePoint stall_start_time = std::exchange(stall_start_time_, {}).value_or(start_time);
  if (!changes.is_ok() || !prefix.empty()) {
    co_return std::move(changes);
  }
  std::optional<Revision> missing_revision = find_missing_revision(*changes, revision);
  // No later event reveals the loss of the last one.
  if (is_behind && changes->entries.empty()) {
    if (loop_.get_time() - stall_start_time < kMaxWatchStall) {
      stall_start_time_ = stall_start_time;
    } else {
      missing_revision = revision + 1;
    }
  }
  if (missing_revision) {
    COUNT_PROBE("manager.watch_gap_detected");
    spdlog::warn("etcd's watch has not delivered revision={}; reading all keys again",
                 *missing_revision);
    co_return make_error(ErrorCode::kNotFound, "the watch lacks revision={}", *missing_revision);
  }
  co_return std::move(changes);
}

}  // namespace twinblk
