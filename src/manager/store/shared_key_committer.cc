#include "manager/store/shared_key_committer.h"

#include <iterator>
#include <tuple>
#include <utility>

#include "base/probe.h"

namespace twinblk {

Future<Result<Revision>> SharedKeyCommitter::commit(const std::string& key, Builder build) {
  const auto [queue, is_new] = queues_.try_emplace(key);
  queue->second.push_back({std::move(build)});
  Future<Result<Revision>> result = queue->second.back().result.get_future();
  if (is_new) {
    tasks_.add_task(serve_queue(key));
  }
  return result;
}

std::vector<SharedKeyCommitter::Request> SharedKeyCommitter::take_requests(
    Queue& queue, Batch& batch, TransactionMerger& merger) {
  std::vector<Request> requests;
  for (; !queue.empty(); queue.pop_front()) {
    Request& request = queue.front();
    if (!request.result.has_future()) {
      continue;
    }
    Batch next_batch = batch;
    const Result<Transaction> transaction = request.build(next_batch);
    if (transaction.is_ok() && merger.add_transaction(*transaction)) {
      batch = std::move(next_batch);
      requests.push_back(std::move(request));
    } else if (requests.empty()) {
      request.result.set_value(transaction.get_status());
    } else {
      break;
    }
  }
  return requests;
}

Future<Result<KeyValue>> SharedKeyCommitter::read_after_conflict(KeyValue entry) {
  if (cache_.get_entry_revision(entry.key) > entry.revision) {
    return Future<Result<KeyValue>>::make_ready(cache_.get_entry(entry.key));
  }
  return records_.read_entry(std::move(entry.key));
}

Future<> SharedKeyCommitter::serve_queue(std::string key) {
  Queue& queue = queues_.at(key);
  KeyValue entry = cache_.get_entry(key);
  while (!queue.empty()) {
    // A builder may need the other keys of the transactions that have changed this one.
    std::ignore = co_await cache_.wait_for_revision(entry.revision, RecordStore::kMaxWatchDelay);
    if (cache_.get_revision() >= entry.revision) {
      entry = cache_.get_entry(key);
    }
    Batch batch{entry};
    TransactionMerger merger;
    std::vector<Request> requests = take_requests(queue, batch, merger);
    if (requests.empty()) {
      break;
    }
    Transaction transaction = merger.take_transaction();
    transaction.comparisons.push_back({key, entry.revision});
    transaction.mutations.push_back({key, batch.entry.value});
    const Result<Revision> revision = co_await records_.commit(std::move(transaction));
    if (revision.is_ok()) {
      entry = std::move(batch.entry);
      entry.revision = *revision;
    } else if (revision.get_status().get_code() == ErrorCode::kConflict) {
      Result<KeyValue> current_entry = co_await read_after_conflict(entry);
      if (current_entry.is_ok() && current_entry->revision != entry.revision) {
        COUNT_PROBE("manager.shared_key_batch_repeated");
        entry = *std::move(current_entry);
        queue.insert(queue.begin(), std::move_iterator(requests.begin()),
                     std::move_iterator(requests.end()));
        continue;
      }
    }
    for (Request& request : requests) {
      request.result.set_value(revision);
    }
  }
  queues_.erase(key);
}

}  // namespace twinblk
