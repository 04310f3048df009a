#include "manager/restore/plan_writer.h"

#include <algorithm>
#include <vector>

#include "base/types.h"
#include "manager/store/records.h"

namespace twinblk {
namespace {

constexpr std::size_t kMaxTransactionBytes = kMiB;

// Deletions come first, so that no interruption leaves two volumes with one name.
std::vector<Transaction::Mutation> list_mutations(const KeyValueList& contents,
                                                  const RestorePlan& plan) {
  std::vector<Transaction::Mutation> mutations;
  for (const KeyValue& entry : contents.entries) {
    if (!entry.key.starts_with(kHistoryKeyPrefix) && !plan.values.contains(entry.key)) {
      mutations.push_back({entry.key, std::nullopt});
    }
  }
  for (const auto& [key, value] : plan.values) {
    const auto entry = std::ranges::lower_bound(contents.entries, key, {}, &KeyValue::key);
    if (entry == contents.entries.end() || entry->key != key || entry->value != value) {
      mutations.push_back({key, value});
    }
  }
  return mutations;
}

// The last transaction begins the new generation. It also holds the map and its version, which must
// have the same revision, and the id counter, which makes an unwritten volume look deleted.
std::vector<Transaction> make_transactions(const KeyValueList& contents, const RestorePlan& plan) {
  Transaction last_transaction;
  add_conditional_write(last_transaction, kGenerationKey, plan.history.generation);
  add_conditional_write(last_transaction, kTermsKey, plan.history.terms);
  std::vector<Transaction> transactions;
  std::size_t size_bytes = 0;
  for (Transaction::Mutation& mutation : list_mutations(contents, plan)) {
    if (mutation.key.starts_with("placement/") || mutation.key == kClusterKey) {
      last_transaction.mutations.push_back(std::move(mutation));
      continue;
    }
    if (transactions.empty() || transactions.back().mutations.size() == kMaxTransactionKeyCount ||
        size_bytes >= kMaxTransactionBytes) {
      transactions.emplace_back();
      size_bytes = 0;
    }
    size_bytes += mutation.value.value_or("").size();
    transactions.back().mutations.push_back(std::move(mutation));
  }
  transactions.push_back(std::move(last_transaction));
  return transactions;
}

}  // namespace

Future<Status> write_restore_plan(MetadataStore& store, proto::GenerationRecord generation,
                                  const RestorePlan& plan) {
  // The read precedes the claim, since other managers take over after a pause in the writes.
  const Result<KeyValueList> contents = co_await store.read_prefix("");
  CO_RETURN_IF_ERROR(contents);
  std::vector<Transaction> transactions = make_transactions(*contents, plan);
  if (generation.has_contents_revision()) {
    generation.set_contents_revision(get_contents_revision(generation));
  }
  Transaction claim;
  add_conditional_write(claim, kGenerationKey, generation);
  const Result<Revision> claim_revision = co_await store.commit(std::move(claim));
  CO_RETURN_IF_ERROR(claim_revision);
  if (*claim_revision != contents->revision + 1) {
    co_return make_error(ErrorCode::kConflict, "another manager wrote after revision={}",
                         contents->revision);
  }
  for (Transaction& transaction : transactions) {
    transaction.comparisons = {{kGenerationKey, *claim_revision}};
    const Result<Revision> revision = co_await store.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
  }
  co_return Status();
}

}  // namespace twinblk
