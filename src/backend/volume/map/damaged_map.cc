#include "backend/volume/map/damaged_map.h"

#include <algorithm>
#include <utility>

#include "backend/api/layered_volume.h"
#include "backend/volume/map/map_loading_steps.h"
#include "backend/volume/map/stripe_search.h"
#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// A change that depends on a lost one is skipped, except for a revert. Its target is then a lost
// snapshot, which precedes the generations of the records since the last missing one.
void apply_possible_changes(std::span<const LoadedCommitRecord> records,
                            proto::SnapshotCatalog& catalog) {
  Generation first_generation = kBaseGeneration;
  std::uint64_t next_number = 0;
  for (const LoadedCommitRecord& loaded : records) {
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

// The parts of a map that are readable.
struct MapParts {
  Checkpoint checkpoint;
  bool is_checkpoint_lost = false;
  RecordChain chain;
};

Future<Result<MapParts>> read_named_parts(VolumeContext& context) {
  COUNT_PROBE("stripe_volume.damaged_map_loaded");
  MapParts parts;
  if (const std::optional<StoredStripe> stripe = get_checkpoint(context.root)) {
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

Future<Status> adopt_parts(VolumeContext& context, MapParts parts, bool is_for_salvage) {
  const proto::Root& root = context.root;
  const auto& [checkpoint, is_checkpoint_lost, chain] = parts;
  Overlay base;
  if (is_checkpoint_lost) {
    base.assign_entry(
        {0, narrow_to_32_bits(kAllBlocks.count), Location::kLost, 0, kBaseGeneration});
  }
  ReplayedEntries entries = co_await replay_records(context, chain.records, std::move(base));
  if (!is_loss(entries.status)) {
    CO_RETURN_IF_ERROR(entries.status);
  }
  Result<std::shared_ptr<MapTree>> tree =
      co_await read_tree(context, checkpoint, find_checkpoint_generation(root, chain.records));
  CO_RETURN_IF_ERROR(tree);

  const auto catalog = std::make_shared<proto::SnapshotCatalog>(checkpoint.catalog);
  apply_possible_changes(chain.records, *catalog);
  const Generation inexact_generation =
      is_checkpoint_lost || is_for_salvage
          ? kBaseGeneration
          : find_inexact_generation(root, checkpoint, chain, entries);
  while (!catalog->snapshots().empty() &&
         catalog->snapshots().rbegin()->generation() >= inexact_generation) {
    catalog->mutable_snapshots()->RemoveLast();
  }
  if (is_for_salvage) {
    proto::SnapshotCatalog::Snapshot& remaining_state = *catalog->add_snapshots();
    remaining_state.set_id(kRemainingStateId);
    remaining_state.set_sequence(root.destaged_sequence());
    remaining_state.set_generation(get_open_generation(root));
  }

  add_stripe_pointers(context, checkpoint, chain.records);
  context.frozen = std::move(entries.overlay);
  context.tree = *std::move(tree);
  context.set_catalog(catalog);
  context.update_memory_usage();
  co_return Status{};
}

// The newest stripe that a lost checkpoint or commit record may have named.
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

}  // namespace

Future<Status> load_damaged_map(VolumeContext& context) {
  Result<MapParts> parts = co_await read_named_parts(context);
  CO_RETURN_IF_ERROR(parts);
  co_return co_await adopt_parts(context, *std::move(parts), /*is_for_salvage=*/false);
}

Future<Status> load_remaining_state(VolumeContext& context) {
  Result<MapParts> parts = co_await read_named_parts(context);
  CO_RETURN_IF_ERROR(parts);
  if (parts->is_checkpoint_lost || !parts->chain.status.is_ok()) {
    const std::optional<StripeId> last_id = find_last_lost_id(context.root, *parts);
    Result<std::vector<LoadedCommitRecord>> records = co_await search_records(
        context.store, parts->checkpoint, std::move(parts->chain.records), last_id);
    CO_RETURN_IF_ERROR(records);
    parts->chain.records = *std::move(records);
  }
  co_return co_await adopt_parts(context, *std::move(parts), /*is_for_salvage=*/true);
}

Future<Result<std::vector<BlockRange>>> find_unverified_ranges(VolumeContext& context) {
  const Result<MapParts> parts = co_await read_named_parts(context);
  CO_RETURN_IF_ERROR(parts);
  std::vector<BlockRange> ranges;
  if (parts->is_checkpoint_lost) {
    ranges.push_back(kAllBlocks);
  } else if (!parts->chain.status.is_ok()) {
    const std::optional<StripeId> last_id = find_last_lost_id(context.root, *parts);
    Result<std::vector<LoadedCommitRecord>> records =
        co_await search_records(context.store, parts->checkpoint, parts->chain.records, last_id);
    CO_RETURN_IF_ERROR(records);
    records->resize(records->size() - parts->chain.records.size());
    Overlay no_entries;
    const ReplayedEntries entries =
        co_await replay_records(context, *records, std::move(no_entries));
    if (!is_loss(entries.status)) {
      CO_RETURN_IF_ERROR(entries.status);
    }
    for (const MapEntry& entry : entries.overlay.list_entries(kAllBlocks)) {
      ranges.push_back(entry.get_range());
    }
  }
  co_return merge_ranges(std::move(ranges));
}

Future<Result<bool>> load_state_without_root(VolumeContext& context) {
  const Result<std::optional<Checkpoint>> checkpoint = co_await search_checkpoint(context.store);
  CO_RETURN_IF_ERROR(checkpoint);
  MapParts parts{.checkpoint = checkpoint->value_or(Checkpoint())};
  std::vector<LoadedCommitRecord> no_records;
  Result<std::vector<LoadedCommitRecord>> records =
      co_await search_records(context.store, parts.checkpoint, std::move(no_records), std::nullopt);
  CO_RETURN_IF_ERROR(records);
  if (records->empty() && !*checkpoint) {
    co_return false;
  }
  parts.chain.records = *std::move(records);
  // No generation of the stripes is higher.
  context.root.set_closed_generation_count(kMaxGeneration / 2);
  const Status status = co_await adopt_parts(context, std::move(parts), /*is_for_salvage=*/true);
  CO_RETURN_IF_ERROR(status);
  co_return true;
}

}  // namespace twinblk::stripe
