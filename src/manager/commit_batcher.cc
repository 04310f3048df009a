#include "manager/commit_batcher.h"

#include <algorithm>

#include "base/probe.h"
#include "manager/records.h"

namespace twinblk {
namespace {

// Leaves room for the keys that other layers add to a merged transaction.
constexpr std::size_t kMaxMergedKeyCount = kMaxTransactionKeyCount - 4;
constexpr std::size_t kMaxSenderCount = 4;
constexpr std::size_t kMaxQueuedCount = 65'536;
// A host has abandoned its request by then.
constexpr Duration kMaxQueueDelay = std::chrono::seconds(2);

}  // namespace

bool TransactionMerger::add_transaction(const Transaction& transaction) {
  const bool is_first = comparisons_.empty() && mutations_.empty();
  if (!is_first && std::max(comparisons_.size() + transaction.comparisons.size(),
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
  for (const Transaction::Mutation& mutation : transaction.mutations) {
    if (mutations_.contains(mutation.key) || comparisons_.contains(mutation.key)) {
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

Future<Result<Revision>> CommitBatcher::commit(Transaction transaction) {
  if (queue_.size() >= kMaxQueuedCount) {
    return Future<Result<Revision>>::make_ready(make_error(
        ErrorCode::kUnavailable, "transaction_count={} are waiting for it", queue_.size()));
  }
  queue_.push_back({std::move(transaction), loop_.get_time() + kMaxQueueDelay});
  Future<Result<Revision>> result = queue_.back().result.get_future();
  if (sender_count_ < kMaxSenderCount) {
    senders_.add_task(send_batches());
  }
  return result;
}

Future<> CommitBatcher::send_batches() {
  ++sender_count_;
  for (std::vector<Request> batch = take_batch(); !batch.empty(); batch = take_batch()) {
    co_await commit_batch(batch);
  }
  --sender_count_;
}

std::vector<CommitBatcher::Request> CommitBatcher::take_batch() {
  std::vector<Request> batch;
  TransactionMerger merger;
  for (const TimePoint now = loop_.get_time(); !queue_.empty(); queue_.pop_front()) {
    Request& request = queue_.front();
    if (now >= request.deadline) {
      COUNT_PROBE("manager.queued_commit_expired");
      request.result.set_value(
          make_error(ErrorCode::kUnavailable, "earlier transactions have not completed"));
    } else if (request.result.has_future()) {
      if (!merger.add_transaction(request.transaction)) {
        break;
      }
      batch.push_back(std::move(request));
    }
  }
  return batch;
}

// A conflict changes nothing and does not name its key, so bisection finds the failing requests.
Future<> CommitBatcher::commit_batch(std::span<Request> batch) {
  TransactionMerger merger;
  for (const Request& request : batch) {
    CHECK(merger.add_transaction(request.transaction));
  }
  Future<Result<Revision>> commit = store_.commit(
      batch.size() == 1 ? std::move(batch.front().transaction) : merger.take_transaction());
  const Result<Revision> revision = co_await commit;
  if (batch.size() > 1 && revision.get_status().get_code() == ErrorCode::kConflict) {
    COUNT_PROBE("manager.commit_batch_split");
    Future<> first_half = commit_batch(batch.first(batch.size() / 2));
    co_await commit_batch(batch.subspan(batch.size() / 2));
    co_await first_half;
    co_return;
  }
  for (Request& request : batch) {
    request.result.set_value(revision);
  }
}

}  // namespace twinblk
