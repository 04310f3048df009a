#include "manager/restore/plan_writer.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "backend/conversion/freeze_record.h"
#include "base/types.h"
#include "manager/placement/table_store.h"
#include "manager/store/records.h"

namespace twinblk {
namespace {

using Mutations = std::vector<Transaction::Mutation>;

constexpr std::size_t kMaxTransactionBytes = kMiB;

// Deletions come first, so that no interruption leaves two volumes with one name.
Mutations list_mutations(const PlanValues& contents, const PlanValues& values,
                         std::string_view prefix) {
  Mutations mutations;
  for (const auto& [key, value] : contents) {
    if (!values.contains(key)) {
      mutations.push_back({fmt::format("{}{}", prefix, key), std::nullopt});
    }
  }
  for (const auto& [key, value] : values) {
    if (const auto entry = contents.find(key); entry == contents.end() || entry->second != value) {
      mutations.push_back({fmt::format("{}{}", prefix, key), value});
    }
  }
  return mutations;
}

// The last transaction begins the new generation. It also holds the table's header and version,
// which must have the same revision, and the id counter, which makes an unwritten volume look
// deleted.
std::vector<Transaction> make_transactions(Mutations mutations, std::string_view prefix) {
  Transaction last_transaction;
  std::vector<Transaction> transactions;
  std::size_t size_bytes = 0;
  for (Transaction::Mutation& mutation : mutations) {
    const std::string_view key = std::string_view(mutation.key).substr(prefix.size());
    if (key.starts_with(kHistoryKeyPrefix) || key == stripe::kTableHeaderKey ||
        key == stripe::kTableVersionKey || key == conversion::kChunkPlacementKey ||
        key == kClusterKey) {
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
  if (!last_transaction.mutations.empty()) {
    transactions.push_back(std::move(last_transaction));
  }
  return transactions;
}

// Changes the keys after `prefix` from `contents` to `values`, while the generation record has
// `claim_revision`. Returns the last revision.
Future<Result<Revision>> replace_values(MetadataStore& store, Revision claim_revision,
                                        std::string_view prefix, const PlanValues& contents,
                                        const PlanValues& values) {
  std::vector<Transaction> transactions =
      make_transactions(list_mutations(contents, values, prefix), prefix);
  Result<Revision> revision = claim_revision;
  for (Transaction& transaction : transactions) {
    transaction.comparisons = {{kGenerationKey, claim_revision}};
    revision = co_await store.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
  }
  co_return revision;
}

PlanValues convert_to_values(const KeyValueList& contents) {
  PlanValues values;
  for (const KeyValue& entry : contents.entries) {
    values.emplace_hint(values.end(), entry.key, entry.value.value_or(""));
  }
  return values;
}

bool is_complete_plan(const PlanValues& staged, std::uint64_t restore_id) {
  const auto generation = find_record<proto::GenerationRecord>(staged, kGenerationKey);
  return generation && generation->restore_id() == restore_id;
}

}  // namespace

Future<Status> write_restore_plan(MetadataStore& store, proto::GenerationRecord generation,
                                  const PlanValues& values, bool is_staged) {
  // The read precedes the claim, since other managers take over after a pause in the writes.
  const Result<KeyValueList> list = co_await store.read_prefix("");
  CO_RETURN_IF_ERROR(list);
  PlanValues contents = convert_to_values(*list);
  const PlanValues staged = take_nested_values(contents, kStagedKeyPrefix);
  if (is_complete_plan(staged, generation.restore_id()) && staged != values) {
    co_return make_error(ErrorCode::kConflict, "another manager has staged a plan");
  }
  if (generation.has_contents_revision()) {
    generation.set_contents_revision(get_contents_revision(generation));
  }
  Transaction claim;
  add_conditional_write(claim, kGenerationKey, generation);
  const Result<Revision> claim_revision = co_await store.commit(std::move(claim));
  CO_RETURN_IF_ERROR(claim_revision);
  if (*claim_revision != list->revision + 1) {
    co_return make_error(ErrorCode::kConflict, "another manager wrote after revision={}",
                         list->revision);
  }
  if (is_staged) {
    const Result<Revision> revision =
        co_await replace_values(store, *claim_revision, kStagedKeyPrefix, staged, values);
    CO_RETURN_IF_ERROR(revision);
  }
  const Result<Revision> revision =
      co_await replace_values(store, *claim_revision, std::string_view(), contents, values);
  CO_RETURN_IF_ERROR(revision);
  // The next restore deletes what this leaves.
  const PlanValues no_values;
  const PlanValues& obsolete = is_staged ? values : staged;
  std::ignore = co_await replace_values(store, *revision, kStagedKeyPrefix, obsolete, no_values);
  co_return Status();
}

Future<Result<PlanValues>> read_staged_plan(MetadataStore& store, std::uint64_t restore_id) {
  const Result<KeyValueList> list = co_await store.read_prefix(std::string(kStagedKeyPrefix));
  CO_RETURN_IF_ERROR(list);
  PlanValues contents = convert_to_values(*list);
  PlanValues staged = take_nested_values(contents, kStagedKeyPrefix);
  if (!is_complete_plan(staged, restore_id)) {
    staged.clear();
  }
  co_return std::move(staged);
}

}  // namespace twinblk
