#include "backend/volume/checker/catalog.h"

#include <utility>

#include "backend/volume/map/snapshot_catalog.h"

namespace twinblk::stripe {
namespace {

Status list_live_stripes(Catalog& catalog) {
  for (const StripeDescriptor& stripe : catalog.checkpoint.live_stripes) {
    catalog.stripes.emplace(stripe.ordinal, stripe);
  }
  std::uint64_t number = catalog.checkpoint.record_number;
  for (const CommitRecord& record : catalog.records) {
    bool is_valid = record.number == ++number;
    for (const AddedStripe& stripe : record.added_stripes) {
      is_valid &= catalog.stripes.emplace(stripe.descriptor.ordinal, stripe.descriptor).second;
    }
    for (const Ordinal ordinal : record.removed_stripes) {
      is_valid &= catalog.stripes.erase(ordinal) == 1;
    }
    if (!is_valid) {
      return make_error(ErrorCode::kCorruption, "record_number={} does not follow record_number={}",
                        record.number, number - 1);
    }
  }
  for (const auto& [ordinal, stripe] : catalog.stripes) {
    catalog.needed_ids.insert(stripe.stored.pointer.id);
  }
  for (const StoredStripe& stripe : catalog.record_stripes) {
    catalog.needed_ids.insert(stripe.pointer.id);
  }
  return {};
}

}  // namespace

Future<Result<Catalog>> load_catalog(StripeStore& store, proto::Root root) {
  CO_RETURN_IF_ERROR(validate_root(root));
  Catalog catalog{root};
  if (root.is_tombstone()) {
    co_return std::move(catalog);
  }
  if (const std::optional<StoredStripe> stripe = get_checkpoint(root)) {
    Result<LoadedCheckpoint> loaded =
        co_await read_checkpoint(store, stripe->pointer, Traffic::kBackground);
    CO_RETURN_IF_ERROR(loaded);
    catalog.checkpoint = std::move(loaded->checkpoint);
    catalog.record_stripes = std::move(loaded->record_parts);
    catalog.record_stripes.push_back(*stripe);
  }
  std::optional<StoredStripe> next = get_last_commit(root);
  for (std::uint64_t number = UINT64_MAX; next && number > catalog.checkpoint.record_number + 1;) {
    Result<LoadedCommitRecord> loaded =
        co_await read_commit_record(store, *next, Traffic::kBackground);
    CO_RETURN_IF_ERROR(loaded);
    number = std::min(number - 1, loaded->record.number);
    next = loaded->record.predecessor;
    catalog.records.insert(catalog.records.begin(), std::move(loaded->record));
    catalog.record_stripes.insert(catalog.record_stripes.end(), loaded->record_stripes.begin(),
                                  loaded->record_stripes.end());
  }
  CO_RETURN_IF_ERROR(list_live_stripes(catalog));
  catalog.snapshots = catalog.checkpoint.catalog;
  for (const CommitRecord& record : catalog.records) {
    CO_RETURN_IF_ERROR(apply_catalog_changes(record.changes, record.sequence, record.generation,
                                             catalog.snapshots));
  }
  co_return std::move(catalog);
}

}  // namespace twinblk::stripe
