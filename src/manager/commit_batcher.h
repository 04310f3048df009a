#pragma once

#include <deque>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/task_set.h"
#include "io/event_loop.h"
#include "metadata/metadata_store.h"

namespace twinblk {

// Combines transactions into one whose success equals the success of each.
class TransactionMerger {
 public:
  // Returns false, and adds nothing, if `transaction` does not fit, uses a key that an earlier one
  // writes, or writes a key that an earlier one compares.
  bool add_transaction(const Transaction& transaction);
  Transaction take_transaction();

 private:
  std::map<std::string, Revision> comparisons_;
  std::map<std::string, std::optional<std::string>> mutations_;
};

// Group commit for the metadata store. A transaction is sent at once while few are in flight.
// Otherwise it waits and shares a store transaction with others, which multiplies etcd's throughput
// in a burst and keeps the backlog here, where an expired request costs nothing.
class CommitBatcher {
 public:
  CommitBatcher(EventLoop& loop, MetadataStore& store) : loop_(loop), store_(store) {}

  // As MetadataStore::commit(). Transactions of one batch return the same revision. One whose
  // Future is destroyed before it is sent has no effect.
  Future<Result<Revision>> commit(Transaction transaction);

 private:
  struct Request {
    Transaction transaction;
    TimePoint deadline;
    Promise<Result<Revision>> result;
  };

  Future<> send_batches();
  std::vector<Request> take_batch();
  Future<> commit_batch(std::span<Request> batch);

  EventLoop& loop_;
  MetadataStore& store_;
  std::deque<Request> queue_;
  std::size_t sender_count_ = 0;
  TaskSet senders_;
};

}  // namespace twinblk
