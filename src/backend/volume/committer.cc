#include "backend/volume/committer.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// The caller holds commit_mutex until the record is published.
LoadedCommitRecord create_record(const VolumeContext& context, const StripeBatch& batch,
                                 const OverlayContents& contents) {
  LoadedCommitRecord loaded{{.number = context.get_record_number() + 1,
                             .predecessor = get_last_commit(context.root),
                             .zero_entries = contents.zero_entries}};
  for (const StripeDescriptor& stripe : batch.get_written_stripes()) {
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
                                                  LoadedCommitRecord& loaded) {
  Result<std::vector<StoredStripe>> stripes =
      co_await write_record(context, encode_commit_record(loaded.record), Traffic::kDestage);
  CO_RETURN_IF_ERROR(stripes);
  loaded.record_stripes = std::move(*stripes);
  co_return loaded.record_stripes.back();
}

Future<Status> publish_record(VolumeContext& context, const proto::Root& root,
                              const LoadedCommitRecord& loaded, const Overlay& changes) {
  const Status status = co_await context.publish_root(root);
  CO_RETURN_IF_ERROR(status);
  co_await apply_overlay(context.loop, changes, context.committed);
  context.add_record(loaded);
  context.update_memory_usage();
  co_return Status{};
}

proto::Root advance_sequences(proto::Root root, Sequence destaged, Sequence acknowledged) {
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
                                                Sequence acknowledged_sequence) {
  const OverlayContents contents = co_await summarize_overlay(context.loop, context.sealed);
  while (true) {
    co_await batch.wait_for_writes();
    const Semaphore::Permit permit = co_await context.commit_mutex.acquire();
    proto::Root root = advance_sequences(context.root, destaged_sequence, acknowledged_sequence);
    if (context.sealed.is_empty()) {
      const Status status = co_await context.publish_root(std::move(root));
      CO_RETURN_IF_ERROR(status);
      co_return get_commit_state(context.root);
    }
    LoadedCommitRecord loaded = create_record(context, batch, contents);
    Future<Result<StoredStripe>> write = batch.has_open_stripe()
                                             ? write_in_open_stripe(batch, contents, loaded.record)
                                             : write_in_own_stripes(context, loaded);
    const Result<StoredStripe> last_stripe = co_await write;
    CO_RETURN_IF_ERROR(context.failure);
    if (last_stripe.is_ok()) {
      set_last_commit(root, *last_stripe);
      const Status status = co_await publish_record(context, root, loaded, context.sealed);
      CO_RETURN_IF_ERROR(status);
      co_return get_commit_state(context.root);
    }
    // Other commits proceed while the data is written without the record.
    COUNT_PROBE("stripe_volume.separated_record");
    batch.close_stripe();
  }
}

Future<Status> commit_relocations(VolumeContext& context, StripeBatch& batch,
                                  const Overlay& relocations,
                                  std::vector<Ordinal> removed_stripes) {
  batch.close_stripe();
  co_await batch.wait_for_writes();
  const Semaphore::Permit permit = co_await context.commit_mutex.acquire();
  Overlay changes;
  for (BlockRange remainder = kAllBlocks; remainder.count > 0;) {
    for (const MapEntry& entry : relocations.list_next_slice(remainder)) {
      if (context.committed.find_location(entry.first_block)) {
        COUNT_PROBE("stripe_volume.skipped_relocation");
      } else {
        changes.assign_entry(entry);
      }
    }
    co_await context.loop.yield_to_requests();
  }
  const OverlayContents contents = co_await summarize_overlay(context.loop, changes);
  LoadedCommitRecord loaded = create_record(context, batch, contents);
  loaded.record.removed_stripes = std::move(removed_stripes);
  const Result<StoredStripe> last_stripe = co_await write_in_own_stripes(context, loaded);
  CO_RETURN_IF_ERROR(last_stripe);
  proto::Root root = context.root;
  set_last_commit(root, *last_stripe);
  co_return co_await publish_record(context, root, loaded, changes);
}

}  // namespace twinblk::stripe
