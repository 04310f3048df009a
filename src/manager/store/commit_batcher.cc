#include "manager/store/commit_batcher.h"

#include <algorithm>

#include "base/probe.h"
#include "manager/store/records.h"

namespace twinblk {
namespace {

// Leaves room for the keys that other layers add to a merged transaction.
constexpr std::size_t kMaxMergedKeyCount = kMaxTransactionKeyCount - 4;
constexpr std::size_t kMaxSenderCount = 3;
constexpr std::size_t kMaxQueuedCount = 65'536;
// Below the timeout of a host, which has to repeat an update whose result it missed.
constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(1500);

void add_node_version_write(Transaction& transaction) {
  if (std::ranges::any_of(transaction.mutations, [](const Transaction::Mutation& mutation) {
        return mutation.key.starts_with(kNodeKeyPrefix);
      })) {
    transaction.mutations.push_back({kNodeVersionKey, "1"});
  }
}

}  // namespace

bool TransactionMerger::add_transaction(const Transaction& transaction) {
  const bool is_first = comparisons_.empty() && mutations_.empty();
  if (!is_first &&
      std::max(comparisons_.size() + transaction.comparisons.size(),
               mutations_.size() + transaction.mutations.size()) > kMaxMergedKeyCount) {
    return false;
  }
  for (const auto& [key, revision] : transaction.comparisons) {
    const auto compared = comparisons_.find(key);
    if (mutations_.contains(key) ||
        (compared != comparisons_.end() && compared->second != revision)) {
      return false;
    }
  }
  for (const auto& [key, value] : transaction.mutations) {
    const auto written = mutations_.find(key);
    if (comparisons_.contains(key) || (written != mutations_.end() && written->second != value)) {
      return false;
    }
  }
  for (const auto& [key, revision] : transaction.comparisons) {
    comparisons_.emplace(key, revision);
  }
  for (const auto& [key, value] : transaction.mutations) {
    mutations_.emplace(key, value);
  }
  return true;
}

Transaction TransactionMerger::take_transaction() {
  Transaction transaction;
  for (const auto& [key, revision] : std::exchange(comparisons_, {})) {
    transaction.comparisons.push_back({key, revision});
  }
  for (auto& [key, value] : std::exchange(mutations_, {})) {
    transaction.mutations.push_back({key, std::move(value)});
  }
  return transaction;
}

Future<Result<Revision>> CommitBatcher::commit(Transaction transaction, CommitPriority priority) {
  std::deque<Request>& queue = queues_.at(to_integer(priority));
  if (queue.size() >= kMaxQueuedCount) {
    return Future<Result<Revision>>::make_ready(make_error(
        ErrorCode::kUnavailable, "transaction_count={} are waiting for it", queue.size()));
  }
  queue.push_back({std::move(transaction), loop_.get_time() + kMaxQueueDelay});
  Future<Result<Revision>> result = queue.back().result.get_future();
  if (sender_count_ < kMaxSenderCount) {
    senders_.add_task(send_batches());
  }
  return result;
}

Future<> CommitBatcher::send_batches() {
  ++sender_count_;
  for (std::vector<Request> batch = take_batch(); !batch.empty(); batch = take_batch()) {
    co_await commit_batch(batch, /*may_condense=*/batch.size() > 1);
  }
  --sender_count_;
}

// A key's revision never returns to an earlier one, except to zero, so a lagging cache suffices.
bool CommitBatcher::fail_if_outdated(Request& request) const {
  for (const auto& [key, revision] : request.transaction.comparisons) {
    if (revision != 0 && cache_.get_entry_revision(key) > revision) {
      request.result.set_value(make_error(ErrorCode::kConflict, "key={} has changed", key));
      return true;
    }
  }
  return false;
}

std::vector<CommitBatcher::Request> CommitBatcher::take_batch() {
  std::vector<Request> batch;
  TransactionMerger merger;
  const TimePoint now = loop_.get_time();
  for (std::deque<Request>& queue : queues_) {
    for (; !queue.empty(); queue.pop_front()) {
      Request& request = queue.front();
      if (now >= request.deadline) {
        COUNT_PROBE("manager.queued_commit_expired");
        request.result.set_value(
            make_error(ErrorCode::kUnavailable, "earlier transactions have not completed"));
      } else if (request.result.has_future() && !fail_if_outdated(request)) {
        if (!merger.add_transaction(request.transaction)) {
          return batch;
        }
        batch.push_back(std::move(request));
      }
    }
  }
  return batch;
}

// Most of a lease update's cost in etcd is the comparison of its hosts' records. If they equal the
// cache's snapshot, it suffices that no node record has changed since that snapshot.
bool CommitBatcher::condense_node_comparisons(Transaction& transaction) const {
  const auto is_implied = [this](const Transaction::Comparison& comparison) {
    return comparison.key.starts_with(kNodeKeyPrefix) && comparison.expected_revision != 0 &&
           comparison.expected_revision == cache_.get_entry_revision(comparison.key);
  };
  if (std::erase_if(transaction.comparisons, is_implied) == 0) {
    return false;
  }
  transaction.comparisons.push_back({kNodeVersionKey, cache_.get_entry_revision(kNodeVersionKey)});
  return true;
}

Future<> CommitBatcher::commit_batch(std::span<Request> batch, bool may_condense) {
  if (batch.empty()) {
    co_return;
  }
  TransactionMerger merger;
  for (const Request& request : batch) {
    CHECK(merger.add_transaction(request.transaction));
  }
  Transaction transaction = merger.take_transaction();
  add_node_version_write(transaction);
  const bool is_condensed = may_condense && condense_node_comparisons(transaction);
  Future<Result<Revision>> commit = store_.commit(std::move(transaction));
  const Result<Revision> revision = co_await commit;
  if (batch.size() > 1 && revision.get_status().get_code() == ErrorCode::kConflict) {
    co_await resolve_conflict(batch, is_condensed);
    co_return;
  }
  for (Request& request : batch) {
    request.result.set_value(revision);
  }
}

// A conflict changes nothing and does not name its key. The cache usually reveals the failing
// requests. Bisection always does, but repeats the work of the others at each level.
Future<> CommitBatcher::resolve_conflict(std::span<Request> batch, bool was_condensed) {
  std::ignore = co_await cache_.synchronize();
  // Whether requests fit into one transaction depends on their order, which remove_if keeps.
  const auto outdated =
      std::ranges::remove_if(batch, [this](Request& request) { return fail_if_outdated(request); });
  if (!outdated.empty() || was_condensed) {
    co_await commit_batch(batch.first(batch.size() - outdated.size()));
    co_return;
  }
  COUNT_PROBE("manager.commit_batch_split");
  Future<> first_half = commit_batch(batch.first(batch.size() / 2));
  co_await commit_batch(batch.subspan(batch.size() / 2));
  co_await first_half;
}

}  // namespace twinblk
