#include "backend/volume/committer.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using CatalogPointer = std::shared_ptr<const proto::SnapshotCatalog>;

// Applies `changes` to `root`, and returns its catalog, or null if that is unchanged.
Result<CatalogPointer> prepare_changes(const VolumeContext& context,
                                       const proto::RootChanges& changes, proto::Root& root) {
  if (changes.ByteSizeLong() == 0) {
    return CatalogPointer();
  }
  const auto catalog = std::make_shared<proto::SnapshotCatalog>(*context.map.catalog);
  RETURN_IF_ERROR(apply_root_changes(changes, root, *catalog));
  return catalog->SerializeAsString() == context.map.catalog->SerializeAsString() ? nullptr
                                                                                  : catalog;
}

void add_changes(CommitRecord& record, const VolumeContext& context, const proto::Root& next_root,
                 const proto::RootChanges& changes) {
  record.generation = get_open_generation(context.commits.get_root());
  record.sequence = Sequence{next_root.destaged_sequence()};
  record.changes = changes;
  // Only the root holds keys, so that a rotation or a tombstone removes their old wrappings.
  record.changes.clear_own_key();
  record.changes.clear_stored_keys();
  record.changes.clear_size_bytes();
  // A later program must not replay a change that this one has ignored.
  record.changes.DiscardUnknownFields();
}

// The caller holds the mutex of the commits until the record is published.
LoadedCommitRecord create_record(const VolumeContext& context,
                                 std::span<const StripeDescriptor> stripes,
                                 const OverlayContents& contents) {
  LoadedCommitRecord loaded{{.number = context.commits.get_record_number() + 1,
                             .predecessor = get_last_commit(context.commits.get_root()),
                             .zero_entries = contents.zero_entries}};
  for (const StripeDescriptor& stripe : stripes) {
    loaded.record.added_stripes.push_back({stripe, contents.get_referenced_pages(stripe.ordinal)});
  }
  return loaded;
}

// Returns the stripe that ends in the record.
Future<Result<StoredStripe>> write_in_open_stripe(StripeBatch& batch,
                                                  const OverlayContents& contents,
                                                  CommitRecord& record) {
  record.own_applied_pages = contents.get_referenced_pages(batch.get_open_ordinal());
  const Result<StripeDescriptor> stripe =
      co_await batch.write_with_record(encode_commit_record(record));
  CO_RETURN_IF_ERROR(stripe);
  record.added_stripes.push_back({*stripe, record.own_applied_pages});
  co_return stripe->stored;
}

Future<Result<StoredStripe>> write_in_own_stripes(VolumeContext& context,
                                                  LoadedCommitRecord& loaded,
                                                  bool fails_without_space = false) {
  Result<std::vector<StoredStripe>> stripes = co_await write_record(
      context, encode_commit_record(loaded.record), Traffic::kDestage, fails_without_space);
  CO_RETURN_IF_ERROR(stripes);
  loaded.record_stripes = std::move(*stripes);
  co_return loaded.record_stripes.back();
}

Future<Status> publish_record(VolumeContext& context, const proto::Root& root,
                              const LoadedCommitRecord& loaded, const Overlay& changes,
                              CatalogPointer catalog) {
  context.commits.begin_record();
  std::vector<StripeDescriptor> added_stripes;
  added_stripes.reserve(loaded.record.added_stripes.size());
  for (const auto& [descriptor, applied_pages] : loaded.record.added_stripes) {
    added_stripes.push_back(descriptor);
  }
  const Status status =
      co_await context.commits.publish_root(root, added_stripes, loaded.record_stripes);
  CO_RETURN_IF_ERROR(status);
  if (catalog) {
    context.map.set_catalog(std::move(catalog));
  }
  co_await apply_overlay(context.loop, changes, context.map.committed);
  context.add_record(loaded);
  context.update_memory_usage();
  co_return Status{};
}

proto::Root advance_sequences(proto::Root root, Sequence destaged, Sequence acknowledged) {
  if (to_integer(destaged) > root.destaged_sequence()) {
    root.clear_has_inherited_sequence();
  }
  root.set_destaged_sequence(to_integer(destaged));
  root.set_acknowledged_sequence(std::max(root.acknowledged_sequence(), to_integer(acknowledged)));
  return root;
}

}  // namespace

CommitState get_commit_state(const proto::Root& root) {
  return {get_root_version(root), Sequence{root.destaged_sequence()},
          Sequence{root.acknowledged_sequence()}};
}

Future<Result<CommitState>> commit_guest_blocks(VolumeContext& context, StripeBatch& batch,
                                                Sequence destaged_sequence,
                                                Sequence acknowledged_sequence,
                                                std::uint64_t size_bytes,
                                                const proto::RootChanges& changes) {
  const OverlayContents contents = co_await summarize_overlay(context.loop, context.map.sealed);
  if (batch.has_stripes_of_other_keys()) {
    batch.close_stripe();
  }
  while (true) {
    co_await batch.wait_for_writes();
    const Semaphore::Permit permit = co_await context.commits.acquire_mutex();
    proto::Root root =
        advance_sequences(context.commits.get_root(), destaged_sequence, acknowledged_sequence);
    root.set_size_bytes(std::max(root.size_bytes(), size_bytes));
    const Result<CatalogPointer> catalog = prepare_changes(context, changes, root);
    CO_RETURN_IF_ERROR(catalog);
    if (context.map.sealed.is_empty() && !*catalog) {
      const Status status = co_await context.commits.publish_root(std::move(root));
      CO_RETURN_IF_ERROR(status);
      co_return get_commit_state(context.commits.get_root());
    }
    LoadedCommitRecord loaded = create_record(context, batch.get_written_stripes(), contents);
    add_changes(loaded.record, context, root, changes);
    if (std::ranges::count(contents.zero_entries, Location::kLost, &MapEntry::location) > 0) {
      root.set_has_lost_blocks(true);
      set_required_features(root);
    }
    Future<Result<StoredStripe>> write = batch.has_open_stripe()
                                             ? write_in_open_stripe(batch, contents, loaded.record)
                                             : write_in_own_stripes(context, loaded);
    const Result<StoredStripe> last_stripe = co_await write;
    CO_RETURN_IF_ERROR(context.commits.get_failure());
    if (last_stripe.is_ok()) {
      set_last_commit(root, *last_stripe);
      const Status status =
          co_await publish_record(context, root, loaded, context.map.sealed, *catalog);
      CO_RETURN_IF_ERROR(status);
      co_return get_commit_state(context.commits.get_root());
    }
    // Other commits proceed while the data is written without the record.
    COUNT_PROBE("stripe_volume.separated_record");
    batch.close_stripe();
  }
}

Status validate_changes(const VolumeContext& context, const proto::RootChanges& changes) {
  proto::Root root = context.commits.get_root();
  return prepare_changes(context, changes, root).get_status();
}

Future<Result<CommitState>> commit_root_changes(VolumeContext& context,
                                                const proto::RootChanges& changes) {
  const Semaphore::Permit permit = co_await context.commits.acquire_mutex();
  CO_RETURN_IF_ERROR(context.commits.get_failure());
  proto::Root root = context.commits.get_root();
  root.set_size_bytes(std::max(root.size_bytes(), changes.size_bytes()));
  const Result<CatalogPointer> catalog = prepare_changes(context, changes, root);
  CO_RETURN_IF_ERROR(catalog);
  Status status;
  if (*catalog) {
    LoadedCommitRecord loaded = create_record(context, {}, {});
    add_changes(loaded.record, context, root, changes);
    const Result<StoredStripe> last_stripe = co_await write_in_own_stripes(context, loaded);
    CO_RETURN_IF_ERROR(last_stripe);
    set_last_commit(root, *last_stripe);
    const Overlay no_entries;
    status = co_await publish_record(context, root, loaded, no_entries, *catalog);
  } else {
    status = co_await context.commits.publish_root(std::move(root));
  }
  CO_RETURN_IF_ERROR(status);
  co_return get_commit_state(context.commits.get_root());
}

Future<Status> commit_relocations(VolumeContext& context, StripeBatch& batch,
                                  const Overlay& relocations,
                                  std::vector<Ordinal> removed_stripes) {
  batch.close_stripe();
  co_await batch.wait_for_writes();
  CO_RETURN_IF_ERROR(batch.get_status());
  const Semaphore::Permit permit = co_await context.commits.acquire_mutex();
  Overlay changes;
  for (BlockRange remainder = kAllBlocks; remainder.count > 0;) {
    for (const MapEntry& entry : relocations.list_next_slice(remainder)) {
      if (context.map.committed.find_location(entry)) {
        COUNT_PROBE("stripe_volume.skipped_relocation");
      } else {
        changes.assign_entry(entry);
      }
    }
    co_await context.loop.yield_to_requests();
  }
  const OverlayContents contents = co_await summarize_overlay(context.loop, changes);
  LoadedCommitRecord loaded = create_record(context, batch.get_written_stripes(), contents);
  loaded.record.removed_stripes = std::move(removed_stripes);
  const Result<StoredStripe> last_stripe =
      co_await write_in_own_stripes(context, loaded, batch.fails_without_space());
  CO_RETURN_IF_ERROR(last_stripe);
  proto::Root root = context.commits.get_root();
  set_last_commit(root, *last_stripe);
  co_return co_await publish_record(context, root, loaded, changes, nullptr);
}

}  // namespace twinblk::stripe
