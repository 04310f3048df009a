#include "backend/volume/map_loader.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kMaxSummaryReadCount = 128;  // In progress.
constexpr std::size_t kMaxPageReadCount = 2048;

Status make_corruption_error(const VolumeContext& context, std::string_view cause) {
  return make_error(ErrorCode::kCorruption, "volume_id={}: {}", context.options.volume_id, cause);
}

// Returns the records after `checkpoint_number`, oldest first.
Future<Result<std::vector<LoadedCommitRecord>>> read_records(VolumeContext& context,
                                                             std::uint64_t checkpoint_number) {
  std::vector<LoadedCommitRecord> records;
  for (std::optional<StoredStripe> next = get_last_commit(context.root); next;) {
    Result<LoadedCommitRecord> loaded =
        co_await read_commit_record(context.store, *next, Traffic::kGuestRead);
    CO_RETURN_IF_ERROR(loaded);
    const std::uint64_t number = loaded->record.number;
    const bool is_oldest = number - 1 == checkpoint_number;
    next = is_oldest ? std::nullopt : loaded->record.predecessor;
    if (number <= checkpoint_number || (!is_oldest && !next) ||
        (!records.empty() && number + 1 != records.back().record.number)) {
      co_return make_corruption_error(context, "the commit records are not consecutive");
    }
    records.push_back(std::move(*loaded));
  }
  std::ranges::reverse(records);
  co_return std::move(records);
}

// Each ordinal must be added once, and only a data stripe of the checkpoint may be removed.
Status validate_ordinals(const VolumeContext& context, const Checkpoint& checkpoint,
                         const std::vector<LoadedCommitRecord>& records) {
  const auto find_stripe = [&checkpoint](Ordinal ordinal) -> const StripeDescriptor* {
    const auto found =
        std::ranges::lower_bound(checkpoint.live_stripes, ordinal, {}, &StripeDescriptor::ordinal);
    return found != checkpoint.live_stripes.end() && found->ordinal == ordinal ? &*found : nullptr;
  };
  const Ordinal limit{context.root.next_stripe_ordinal()};
  bool is_valid = checkpoint.live_stripes.empty() || checkpoint.live_stripes.back().ordinal < limit;
  absl::flat_hash_set<Ordinal> changed;
  for (const LoadedCommitRecord& loaded : records) {
    for (const AddedStripe& stripe : loaded.record.added_stripes) {
      const Ordinal ordinal = stripe.descriptor.ordinal;
      is_valid &= ordinal < limit && !find_stripe(ordinal) && changed.insert(ordinal).second;
    }
    for (const Ordinal ordinal : loaded.record.removed_stripes) {
      const StripeDescriptor* stripe = find_stripe(ordinal);
      is_valid &= stripe != nullptr && stripe->has_data() && changed.insert(ordinal).second;
    }
  }
  return is_valid ? Status{} : make_corruption_error(context, "a stripe ordinal is invalid");
}

// Skips the records above `max_generation`.
Future<Result<Overlay>> replay_records(VolumeContext& context,
                                       std::vector<LoadedCommitRecord> records,
                                       Generation max_generation) {
  std::erase_if(records, [max_generation](const LoadedCommitRecord& loaded) {
    return loaded.record.generation > max_generation;
  });
  std::vector<StripeDescriptor> stripes;
  for (const LoadedCommitRecord& loaded : records) {
    for (const AddedStripe& stripe : loaded.record.added_stripes) {
      stripes.push_back(stripe.descriptor);
    }
  }
  std::deque<Future<Result<std::vector<MapEntry>>>> reads;
  auto next_stripe = stripes.begin();
  Overlay overlay;
  for (const LoadedCommitRecord& loaded : records) {
    for (const AddedStripe& stripe : loaded.record.added_stripes) {
      while (reads.size() < kMaxSummaryReadCount && next_stripe != stripes.end()) {
        reads.push_back(read_summary(context.store, *next_stripe++, Traffic::kGuestRead));
      }
      const Result<std::vector<MapEntry>> summary = co_await reads.front();
      reads.pop_front();
      CO_RETURN_IF_ERROR(summary);
      for (const MapEntry& entry : *summary) {
        if (stripe.applied_pages.has_page(get_page(entry.location))) {
          overlay.assign_entry(entry);
        }
      }
      co_await context.loop.yield();
    }
    for (const MapEntry& entry : loaded.record.zero_entries) {
      overlay.assign_entry(entry);
    }
  }
  co_return std::move(overlay);
}

// Returns the items of all `pages`, in order.
template <typename Item>
Future<Result<std::vector<Item>>> read_items(
    VolumeContext& context, const StripeTable& stripes, std::span<const PageReference> pages,
    Result<std::vector<Item>> (*decode_page)(std::span<const std::byte>), Traffic traffic) {
  std::vector<Item> items;
  while (!pages.empty()) {
    std::vector<RunRequest> requests;
    for (const PageReference& page : pages.first(std::min(pages.size(), kMaxPageReadCount))) {
      requests.push_back(stripes.create_request(page.location, page.checksum));
    }
    pages = pages.subspan(requests.size());
    const std::vector<Result<Buffer>> buffers =
        co_await read_runs(context.store, std::move(requests), traffic);
    for (const Result<Buffer>& buffer : buffers) {
      CO_RETURN_IF_ERROR(buffer);
      const Result<std::vector<Item>> page_items = decode_page(buffer->get_bytes());
      CO_RETURN_IF_ERROR(page_items);
      items.insert(items.end(), page_items->begin(), page_items->end());
      co_await context.loop.yield();
    }
  }
  co_return std::move(items);
}

Future<Result<std::shared_ptr<MapTree>>> read_tree(VolumeContext& context,
                                                   const Checkpoint& checkpoint) {
  StripeTable map_stripes(context.options.stripe_data_page_count);
  for (const StripeDescriptor& stripe : checkpoint.live_stripes) {
    if (!stripe.has_data()) {
      map_stripes.add_pointer(stripe.ordinal, stripe.stored.pointer, stripe.key_id);
    }
  }
  Result<std::vector<PageReference>> leaves = co_await read_items(
      context, map_stripes, checkpoint.index_pages, decode_index_page, Traffic::kGuestRead);
  CO_RETURN_IF_ERROR(leaves);
  if (std::ranges::adjacent_find(*leaves, std::greater_equal(), &PageReference::first_key) !=
      leaves->end()) {
    co_return make_corruption_error(context, "the map's leaves are not sorted");
  }
  auto tree = std::make_shared<MapTree>(
      MapTree{std::move(*leaves), checkpoint.index_pages, checkpoint.bitmap_pages});
  tree->catalog = std::make_shared<proto::SnapshotCatalog>(checkpoint.catalog);
  for (const PageReference& leaf : tree->leaves) {
    tree->snapshot_block_count += leaf.summary.snapshot_block_count;
  }
  for (const MapEntry& entry : checkpoint.deferred_entries) {
    tree->deferred.assign_entry(entry);
  }
  co_return std::move(tree);
}

void adopt_checkpoints(VolumeContext& context, std::vector<StoredStripe> record_parts) {
  const std::optional<StoredStripe> latest = get_checkpoint(context.root);
  if (!latest) {
    return;
  }
  const RootVersion version = get_root_version(context.root);
  const StripePointer anchored = decode_stripe_pointer(context.root.anchored_checkpoint());
  if (context.root.has_anchored_checkpoint() && anchored != latest->pointer) {
    context.checkpoints.push_back({version, anchored, {{anchored}}});
  }
  record_parts.push_back(*latest);
  context.checkpoints.push_back({version, latest->pointer, std::move(record_parts)});
}

// It changes `context` only if it succeeds.
Future<Status> load_entries(VolumeContext& context, Generation max_generation) {
  Result<LoadedCheckpoint> loaded = LoadedCheckpoint{};
  if (const std::optional<StoredStripe> stripe = get_checkpoint(context.root)) {
    loaded = co_await read_checkpoint(context.store, stripe->pointer, Traffic::kGuestRead);
    CO_RETURN_IF_ERROR(loaded);
  }
  const Checkpoint& checkpoint = loaded->checkpoint;
  Future<Result<std::shared_ptr<MapTree>>> tree_read = read_tree(context, checkpoint);
  const Result<std::vector<LoadedCommitRecord>> records =
      co_await read_records(context, checkpoint.record_number);
  CO_RETURN_IF_ERROR(records);
  CO_RETURN_IF_ERROR(validate_ordinals(context, checkpoint, *records));
  const auto catalog = std::make_shared<proto::SnapshotCatalog>(checkpoint.catalog);
  for (const LoadedCommitRecord& item : *records) {
    const CommitRecord& record = item.record;
    CO_RETURN_IF_ERROR(
        apply_catalog_changes(record.changes, record.sequence, record.generation, *catalog));
  }
  Result<Overlay> overlay = co_await replay_records(context, *records, max_generation);
  CO_RETURN_IF_ERROR(overlay);
  Result<std::shared_ptr<MapTree>> tree = co_await tree_read;
  CO_RETURN_IF_ERROR(tree);

  for (const StripeDescriptor& stripe : checkpoint.live_stripes) {
    context.stripes.add_stripe(stripe, PageBitmap::create_full(stripe.data_page_count), 0);
    if (context.stripes.get_stripe_count() % kSliceLength == 0) {
      co_await context.loop.yield();
    }
  }
  context.checkpoint_record_number = checkpoint.record_number;
  for (const LoadedCommitRecord& record : *records) {
    context.add_record(record);
  }
  adopt_checkpoints(context, std::move(loaded->record_parts));
  context.committed = std::move(*overlay);
  context.tree = std::move(*tree);
  context.set_catalog(catalog);
  context.update_memory_usage();
  co_return Status{};
}

Future<Status> load_bitmaps(VolumeContext& context) {
  const Result<std::vector<LiveBitmap>> bitmaps =
      co_await read_items(context, context.stripes, context.tree->bitmap_pages, decode_bitmap_page,
                          Traffic::kBackground);
  CO_RETURN_IF_ERROR(bitmaps);
  for (std::size_t index = 0; index < bitmaps->size(); ++index) {
    const LiveBitmap& bitmap = (*bitmaps)[index];
    if (LiveStripe* stripe = context.stripes.find_stripe(bitmap.ordinal)) {
      context.stripes.set_live_pages(*stripe, bitmap.pages);
    }
    if (index % kSliceLength == 0) {
      co_await context.loop.yield_to_requests();
    }
  }
  co_return Status{};
}

Future<Status> load_all_entries(VolumeContext& context) {
  return load_entries(context, kMaxGeneration);
}

constexpr std::array kLoadSteps = {load_all_entries, load_bitmaps};

// A later holder may have deleted the stripes that the load needs.
Future<> detect_fence(VolumeContext& context) {
  const Result<proto::Root> root = co_await context.root_register.read_root();
  if (root.is_ok() && root->epoch() > context.root.epoch()) {
    context.record_failure(make_error(ErrorCode::kFenced, "volume_id={}: the root has epoch={}",
                                      context.options.volume_id, root->epoch()));
  }
}

}  // namespace

Future<Status> load_snapshot_map(VolumeContext& context) {
  const Status status = co_await load_entries(context, get_open_generation(context.root) - 1);
  CO_RETURN_IF_ERROR(status);
  // No checkpoint frees a reader's overlay.
  context.frozen = std::exchange(context.committed, {});
  context.update_memory_usage();
  co_return Status{};
}

Future<> load_map(VolumeContext& context) {
  Backoff backoff(milliseconds(100), milliseconds(5000));
  for (const auto load_part : kLoadSteps) {
    while (context.failure.is_ok()) {
      context.load_status = co_await load_part(context);
      context.changed.notify_all();
      if (context.load_status.is_ok()) {
        break;
      }
      COUNT_PROBE("stripe_volume.failed_load");
      spdlog::warn("volume_id={}: cannot load the map: {}", context.options.volume_id,
                   context.load_status);
      if (context.load_status.get_code() == ErrorCode::kUnsupported) {
        context.record_failure(context.load_status);
      }
      co_await detect_fence(context);
      co_await context.loop.sleep_for(backoff.take_delay());
    }
  }
}

}  // namespace twinblk::stripe
