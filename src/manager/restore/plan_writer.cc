#include "manager/restore/plan_writer.h"

#include <algorithm>
#include <deque>
#include <tuple>

#include "backend/conversion/freeze_record.h"
#include "base/types.h"
#include "manager/placement/table_store.h"
#include "manager/store/records.h"

namespace twinblk {
namespace {

constexpr std::size_t kMaxTransactionBytes = kMiB;
constexpr std::size_t kMaxOutstandingCommitCount = 8;

// The last transaction begins the new generation. It also holds the table's header and version,
// which must have the same revision, and the id counter, which makes an unwritten volume look
// deleted.
bool belongs_to_last_transaction(std::string_view key) {
  return key.starts_with(kHistoryKeyPrefix) || key == stripe::kTableHeaderKey ||
         key == stripe::kTableVersionKey || key == conversion::kChunkPlacementKey ||
         key == kClusterKey;
}

// Commits mutations in their order. Only those of one kind in one family of keys, such as the
// writes of snapshots/, may pass each other.
class MutationWriter {
 public:
  MutationWriter(MetadataStore& store, Revision claim_revision, std::string_view prefix)
      : store_(store),
        claim_revision_(claim_revision),
        prefix_(prefix),
        revision_(claim_revision) {}

  // If it returns true, call send_transaction() before the next mutation.
  bool add_mutation(const std::string& key, std::optional<std::string> value) {
    if (belongs_to_last_transaction(key)) {
      last_transaction_.mutations.push_back({prefix_ + key, std::move(value)});
      return false;
    }
    const std::pair group(std::string_view(key).substr(0, key.find('/')), value.has_value());
    has_new_group_ |= std::exchange(group_, group) != group;
    size_bytes_ += value ? value->size() : 0;
    transaction_.mutations.push_back({prefix_ + key, std::move(value)});
    return transaction_.mutations.size() == kMaxTransactionKeyCount ||
           size_bytes_ >= kMaxTransactionBytes;
  }

  Future<Status> send_transaction() {
    // A transaction that begins a group may also end the previous one, so it runs alone.
    const bool is_alone = std::exchange(has_new_group_, false);
    const Status status = co_await wait_for_commits(is_alone ? 0 : kMaxOutstandingCommitCount - 1);
    CO_RETURN_IF_ERROR(status);
    size_bytes_ = 0;
    if (!transaction_.mutations.empty()) {
      transaction_.comparisons = {{kGenerationKey, claim_revision_}};
      commits_.push_back(store_.commit(std::exchange(transaction_, {})));
    }
    co_return co_await wait_for_commits(is_alone ? 0 : kMaxOutstandingCommitCount);
  }

  // Returns the last revision.
  Future<Result<Revision>> finish_writes() {
    Status status = co_await send_transaction();
    CO_RETURN_IF_ERROR(status);
    transaction_ = std::move(last_transaction_);
    has_new_group_ = true;
    status = co_await send_transaction();
    CO_RETURN_IF_ERROR(status);
    co_return revision_;
  }

 private:
  Future<Status> wait_for_commits(std::size_t max_outstanding_count) {
    for (; commits_.size() > max_outstanding_count; commits_.pop_front()) {
      Future<Result<Revision>>& commit = commits_.front();
      const Result<Revision> revision = co_await commit;
      CO_RETURN_IF_ERROR(revision);
      revision_ = std::max(revision_, *revision);
    }
    co_return Status();
  }

  MetadataStore& store_;
  Revision claim_revision_;
  std::string prefix_;
  Revision revision_;
  Transaction transaction_;
  std::size_t size_bytes_ = 0;
  std::pair<std::string_view, bool> group_;  // The latest mutation's family, and whether it writes.
  bool has_new_group_ = false;
  Transaction last_transaction_;
  std::deque<Future<Result<Revision>>> commits_;
};

// Changes the keys after `prefix` from `contents` to `values`, while the generation record has
// `claim_revision`. Returns the last revision.
Future<Result<Revision>> replace_values(MetadataStore& store, Revision claim_revision,
                                        std::string_view prefix, const PlanValues& contents,
                                        const PlanValues& values) {
  MutationWriter writer(store, claim_revision, prefix);
  // Deletions come first, so that no interruption leaves two volumes with one name.
  for (const auto& [key, value] : contents) {
    if (!values.contains(key) && writer.add_mutation(key, std::nullopt)) {
      const Status status = co_await writer.send_transaction();
      CO_RETURN_IF_ERROR(status);
    }
  }
  for (const auto& [key, value] : values) {
    const auto entry = contents.find(key);
    if ((entry == contents.end() || entry->second != value) && writer.add_mutation(key, value)) {
      const Status status = co_await writer.send_transaction();
      CO_RETURN_IF_ERROR(status);
    }
  }
  co_return co_await writer.finish_writes();
}

PlanValues take_values(KeyValueList& contents) {
  PlanValues values;
  for (KeyValue& entry : std::exchange(contents.entries, {})) {
    values.emplace_hint(values.end(), std::move(entry.key), std::move(entry.value).value_or(""));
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
  Result<KeyValueList> list = co_await store.read_prefix("");
  CO_RETURN_IF_ERROR(list);
  PlanValues contents = take_values(*list);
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
  Result<KeyValueList> list = co_await store.read_prefix(std::string(kStagedKeyPrefix));
  CO_RETURN_IF_ERROR(list);
  PlanValues contents = take_values(*list);
  PlanValues staged = take_nested_values(contents, kStagedKeyPrefix);
  if (!is_complete_plan(staged, restore_id)) {
    staged.clear();
  }
  co_return std::move(staged);
}

}  // namespace twinblk
