#include "backend/volume/map/damaged_map.h"

#include <algorithm>
#include <utility>

#include "backend/api/layered_volume.h"
#include "backend/volume/map/stripe_search.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

Generation find_generation_after_snapshots(const proto::SnapshotCatalog& catalog) {
  const auto& snapshots = catalog.snapshots();
  return snapshots.empty() ? kBaseGeneration : snapshots.rbegin()->generation() + 1;
}

// Returns the lowest generation that may lack an entry. A snapshot below it is exact.
// `preceding_catalog` is from before any lost record.
Generation find_inexact_generation(const proto::Root& root, const MapParts& parts,
                                   const proto::SnapshotCatalog& preceding_catalog,
                                   const ReplayedEntries& entries) {
  const RecordChain& chain = parts.chain;
  // Flattening adds entries below every snapshot, which only the lower layer can replace.
  if ((!chain.status.is_ok() || entries.first_incomplete_generation == kBaseGeneration) &&
      (!root.has_checkpoint_layer_features() ||
       root.checkpoint_layer_features() != get_layer_features(root))) {
    return kBaseGeneration;
  }
  if (entries.first_incomplete_generation == kBaseGeneration) {
    return find_generation_after_snapshots(parts.checkpoint.catalog);
  }
  return chain.status.is_ok() ? entries.first_incomplete_generation
                              : std::min(entries.first_incomplete_generation,
                                         find_generation_after_snapshots(preceding_catalog));
}

// Adds the records between the checkpoint and the lost record, if only they can have the snapshot.
// Returns the catalog after them.
Future<proto::SnapshotCatalog> add_preceding_records(VolumeContext& context,
                                                     std::uint64_t snapshot_id, MapParts& parts) {
  std::vector<LoadedCommitRecord>& records = parts.chain.records;
  const auto adds_snapshot = [snapshot_id](const LoadedCommitRecord& loaded) {
    return std::ranges::count(loaded.record.changes.added_snapshot_ids(), snapshot_id) > 0;
  };
  if (snapshot_id == kRemainingStateId || parts.is_checkpoint_lost || parts.chain.status.is_ok() ||
      find_snapshot(parts.checkpoint.catalog, snapshot_id) != nullptr ||
      std::ranges::any_of(records, adds_snapshot)) {
    co_return parts.checkpoint.catalog;
  }
  const Result<std::vector<LoadedCommitRecord>> found =
      co_await search_preceding_records(context.store, parts.checkpoint, records,
                                        find_last_lost_id(context.commits.get_root(), parts));
  // After an error the snapshot is unreadable, until a later load succeeds.
  if (!found.is_ok()) {
    co_return parts.checkpoint.catalog;
  }
  records.insert(records.begin(), found->begin(), found->end());
  const MapParts preceding_parts{.checkpoint = {.catalog = parts.checkpoint.catalog},
                                 .chain = {*found}};
  co_return derive_catalog(preceding_parts);
}

Future<Status> load_parts(VolumeContext& context, std::uint64_t snapshot_id) {
  const bool is_remaining_state = snapshot_id == kRemainingStateId;
  Result<MapParts> parts = co_await read_named_parts(context);
  CO_RETURN_IF_ERROR(parts);
  const proto::SnapshotCatalog preceding_catalog =
      co_await add_preceding_records(context, snapshot_id, *parts);
  const proto::Root& root = context.commits.get_root();
  auto& [checkpoint, is_checkpoint_lost, chain] = *parts;
  Result<std::shared_ptr<MapTree>> tree =
      co_await read_tree(context, checkpoint, find_checkpoint_generation(root, chain.records));
  // Without a page of its runs, no entry of the checkpoint is known to be current.
  if (is_loss(tree.get_status())) {
    is_checkpoint_lost = true;
    tree =
        std::make_shared<MapTree>(MapTree{.catalog = std::make_shared<proto::SnapshotCatalog>()});
  }
  CO_RETURN_IF_ERROR(tree);
  Overlay base;
  if (is_checkpoint_lost) {
    base.assign_entry(
        {0, narrow_to_32_bits(kAllBlocks.count), Location::kLost, 0, kBaseGeneration});
  }
  ReplayedEntries entries = co_await replay_records(context, chain.records, std::move(base));
  if (!is_loss(entries.status)) {
    CO_RETURN_IF_ERROR(entries.status);
  }

  const auto catalog = std::make_shared<proto::SnapshotCatalog>(derive_catalog(*parts));
  const Generation inexact_generation =
      is_checkpoint_lost || is_remaining_state
          ? kBaseGeneration
          : find_inexact_generation(root, *parts, preceding_catalog, entries);
  while (!catalog->snapshots().empty() &&
         catalog->snapshots().rbegin()->generation() >= inexact_generation) {
    catalog->mutable_snapshots()->RemoveLast();
  }
  if (is_remaining_state) {
    proto::SnapshotCatalog::Snapshot& remaining_state = *catalog->add_snapshots();
    remaining_state.set_id(kRemainingStateId);
    remaining_state.set_sequence(root.destaged_sequence());
    remaining_state.set_generation(get_open_generation(root));
  }

  add_stripe_pointers(context, *parts);
  context.map.frozen = std::move(entries.overlay);
  context.map.tree = *std::move(tree);
  context.map.set_catalog(catalog);
  context.update_memory_usage();
  co_return Status{};
}

}  // namespace

Future<Result<MapParts>> read_named_parts(VolumeContext& context) {
  COUNT_PROBE("stripe_volume.damaged_map_loaded");
  MapParts parts;
  if (const std::optional<StoredStripe> stripe = get_checkpoint(context.commits.get_root())) {
    Result<LoadedCheckpoint> loaded =
        co_await read_checkpoint(context.store, stripe->pointer, Traffic::kGuestRead);
    parts.is_checkpoint_lost = is_loss(loaded.get_status());
    if (!parts.is_checkpoint_lost) {
      CO_RETURN_IF_ERROR(loaded);
      parts.checkpoint = std::move(loaded->checkpoint);
    }
  }
  parts.chain = co_await read_record_chain(context, parts.checkpoint.record_number);
  if (!is_loss(parts.chain.status)) {
    CO_RETURN_IF_ERROR(parts.chain.status);
  }
  co_return std::move(parts);
}

// A change that depends on a lost one is skipped, except for a revert. Its target is then a lost
// snapshot, which precedes the generations of the records since the last missing one.
proto::SnapshotCatalog derive_catalog(const MapParts& parts) {
  proto::SnapshotCatalog catalog = parts.checkpoint.catalog;
  Generation first_generation = kBaseGeneration;
  std::uint64_t next_number = 0;
  for (const LoadedCommitRecord& loaded : parts.chain.records) {
    const CommitRecord& record = loaded.record;
    if (std::exchange(next_number, record.number + 1) != record.number ||
        first_generation == kBaseGeneration) {
      first_generation = record.generation;
    }
    if (proto::SnapshotCatalog next = catalog;
        apply_catalog_changes(record.changes, record.sequence, record.generation, next).is_ok()) {
      catalog = std::move(next);
    } else if (record.changes.has_revert() && first_generation != kBaseGeneration) {
      proto::SnapshotCatalog::HiddenRange& range = *catalog.add_hidden_ranges();
      range.set_target_generation(first_generation - 1);
      range.set_next_generation(record.generation + 1);
    }
  }
  return catalog;
}

void add_stripe_pointers(VolumeContext& context, const MapParts& parts) {
  const auto add_pointer = [&context](const StripeDescriptor& stripe) {
    context.stripes.add_pointer(stripe.ordinal, stripe.stored.pointer, stripe.key_id);
  };
  std::ranges::for_each(parts.checkpoint.live_stripes, add_pointer);
  for (const LoadedCommitRecord& loaded : parts.chain.records) {
    std::ranges::for_each(loaded.record.added_stripes, add_pointer, &AddedStripe::descriptor);
  }
}

StripeId find_last_lost_id(const proto::Root& root, const MapParts& parts) {
  if (const std::vector<LoadedCommitRecord>& records = parts.chain.records; !records.empty()) {
    const std::optional<StoredStripe>& predecessor = records.front().record.predecessor;
    if (predecessor) {
      return predecessor->pointer.id;
    }
  } else if (const std::optional<StoredStripe> last_commit = get_last_commit(root)) {
    return last_commit->pointer.id;
  }
  return decode_stripe_id(root.checkpoint().id());
}

Future<Status> load_damaged_map(VolumeContext& context, std::uint64_t snapshot_id) {
  return load_parts(context, snapshot_id);
}

Future<Status> load_remaining_state(VolumeContext& context) {
  return load_parts(context, kRemainingStateId);
}

}  // namespace twinblk::stripe
