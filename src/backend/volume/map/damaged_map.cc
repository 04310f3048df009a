#include "backend/volume/map/damaged_map.h"

#include <algorithm>
#include <utility>

#include "backend/api/layered_volume.h"
#include "backend/volume/map/map_loading_steps.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// A change that depends on a lost one is skipped, except for a revert. Its target is then a lost
// snapshot, which precedes `first_generation`, the lowest generation that `records` can have.
void apply_possible_changes(std::span<const LoadedCommitRecord> records,
                            Generation first_generation, proto::SnapshotCatalog& catalog) {
  for (const LoadedCommitRecord& loaded : records) {
    const CommitRecord& record = loaded.record;
    const proto::RootChanges& changes = record.changes;
    if (proto::SnapshotCatalog next = catalog;
        apply_catalog_changes(changes, record.sequence, record.generation, next).is_ok()) {
      catalog = std::move(next);
    } else if (changes.has_revert()) {
      proto::SnapshotCatalog::HiddenRange& range = *catalog.add_hidden_ranges();
      range.set_target_generation(first_generation - 1);
      range.set_next_generation(record.generation + 1);
    }
  }
}

// Returns the lowest generation that may lack an entry. A snapshot below it is exact.
Generation find_inexact_generation(const proto::Root& root, const Checkpoint& checkpoint,
                                   const RecordChain& chain, const ReplayedEntries& entries) {
  // Flattening adds entries below every snapshot, which only the lower layer can replace.
  if ((!chain.status.is_ok() || entries.first_incomplete_generation == kBaseGeneration) &&
      (!root.has_checkpoint_layer_features() ||
       root.checkpoint_layer_features() != get_layer_features(root))) {
    return kBaseGeneration;
  }
  if (chain.status.is_ok() && entries.first_incomplete_generation != kBaseGeneration) {
    return entries.first_incomplete_generation;
  }
  const auto& snapshots = checkpoint.catalog.snapshots();
  return snapshots.empty() ? kBaseGeneration : snapshots.rbegin()->generation() + 1;
}

void add_stripe_pointers(VolumeContext& context, const Checkpoint& checkpoint,
                         std::span<const LoadedCommitRecord> records) {
  const auto add_pointer = [&context](const StripeDescriptor& stripe) {
    context.stripes.add_pointer(stripe.ordinal, stripe.stored.pointer, stripe.key_id);
  };
  std::ranges::for_each(checkpoint.live_stripes, add_pointer);
  for (const LoadedCommitRecord& loaded : records) {
    std::ranges::for_each(loaded.record.added_stripes, add_pointer, &AddedStripe::descriptor);
  }
}

}  // namespace

Future<Status> load_damaged_map(VolumeContext& context) {
  COUNT_PROBE("stripe_volume.damaged_map_loaded");
  const proto::Root& root = context.root;
  Checkpoint checkpoint;
  Overlay base;
  if (const std::optional<StoredStripe> stripe = get_checkpoint(root)) {
    Result<LoadedCheckpoint> loaded =
        co_await read_checkpoint(context.store, stripe->pointer, Traffic::kGuestRead);
    if (is_loss(loaded.get_status())) {
      base.assign_entry(
          {0, narrow_to_32_bits(kAllBlocks.count), Location::kLost, 0, kBaseGeneration});
    } else {
      CO_RETURN_IF_ERROR(loaded);
      checkpoint = std::move(loaded->checkpoint);
    }
  }
  const bool is_checkpoint_lost = !base.is_empty();
  RecordChain chain = co_await read_record_chain(context, checkpoint.record_number);
  if (!is_loss(chain.status)) {
    CO_RETURN_IF_ERROR(chain.status);
  }
  if (is_checkpoint_lost && root.closed_generation_count() > 0) {
    // The checkpoint may have had a newer version of a snapshot's relocated block.
    std::erase_if(chain.records, [](const LoadedCommitRecord& loaded) {
      return loaded.record.generation == kBaseGeneration;
    });
  }
  ReplayedEntries entries = co_await replay_records(context, chain.records, std::move(base));
  if (!is_loss(entries.status)) {
    CO_RETURN_IF_ERROR(entries.status);
  }
  Result<std::shared_ptr<MapTree>> tree =
      co_await read_tree(context, checkpoint, find_checkpoint_generation(root, chain.records));
  CO_RETURN_IF_ERROR(tree);

  const auto catalog = std::make_shared<proto::SnapshotCatalog>(checkpoint.catalog);
  apply_possible_changes(chain.records, find_checkpoint_generation(root, chain.records), *catalog);
  const Generation inexact_generation =
      is_checkpoint_lost ? kBaseGeneration
                         : find_inexact_generation(root, checkpoint, chain, entries);
  while (!catalog->snapshots().empty() &&
         catalog->snapshots().rbegin()->generation() >= inexact_generation) {
    catalog->mutable_snapshots()->RemoveLast();
  }
  proto::SnapshotCatalog::Snapshot& remaining_state = *catalog->add_snapshots();
  remaining_state.set_id(kRemainingStateId);
  remaining_state.set_sequence(root.destaged_sequence());
  remaining_state.set_generation(get_open_generation(root));

  add_stripe_pointers(context, checkpoint, chain.records);
  context.frozen = std::move(entries.overlay);
  context.tree = *std::move(tree);
  context.set_catalog(catalog);
  context.update_memory_usage();
  co_return Status{};
}

}  // namespace twinblk::stripe
