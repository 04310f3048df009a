#pragma once

#include <array>
#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/task_set.h"
#include "io/loop/event_loop.h"
#include "manager/store/metadata_cache.h"
#include "metadata/metadata_store.h"

namespace twinblk {

// Written with every node record.
inline constexpr const char* kNodeVersionKey = "node-version";

// Combines transactions into one whose success equals the success of each.
class TransactionMerger {
 public:
  // Returns false, and adds nothing, if `transaction` does not fit, compares a key that an earlier
  // one writes, or writes a key that an earlier one compares or gives another value.
  bool add_transaction(const Transaction& transaction);
  Transaction take_transaction();

 private:
  std::map<std::string, Revision> comparisons_;
  std::map<std::string, std::optional<std::string>> mutations_;
};

// kUrgent is for a transaction that a guest is waiting for.
enum class CommitPriority : std::uint8_t { kUrgent, kNormal };

// Group commit for the metadata store. A transaction is sent at once while few are in flight.
// Otherwise it waits and shares a store transaction with others, which multiplies etcd's throughput
// in a burst and keeps the backlog here, where an expired request costs nothing.
class CommitBatcher {
 public:
  CommitBatcher(MetadataStore& store, MetadataCache& cache)
      : loop_(cache.get_loop()), store_(store), cache_(cache) {}

  // As MetadataStore::commit(). Transactions of one batch return the same revision. One whose
  // Future is destroyed before it is sent has no effect.
  Future<Result<Revision>> commit(Transaction transaction,
                                  CommitPriority priority = CommitPriority::kNormal);

 private:
  struct Request {
    Transaction transaction;
    TimePoint deadline;
    Promise<Result<Revision>> result;
  };

  Future<> send_batches();
  std::vector<Request> take_batch();
  // Returns false if it changed nothing.
  bool condense_node_comparisons(Transaction& transaction) const;
  bool fail_if_outdated(Request& request) const;
  Future<> commit_batch(std::span<Request> batch, bool may_condense = false);
  Future<> resolve_conflict(std::span<Request> batch, bool was_condensed);

  EventLoop& loop_;
  MetadataStore& store_;
  MetadataCache& cache_;
  std::array<std::deque<Request>, 2> queues_;  // By priority.
  std::size_t sender_count_ = 0;
  TaskSet senders_;
};

}  // namespace twinblk
