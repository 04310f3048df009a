#include "backend/volume/map_loader.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "backend/api/layered_volume.h"
#include "backend/volume/map/damaged_map.h"
#include "backend/volume/map/live_bitmaps.h"
#include "backend/volume/map/map_loading_steps.h"
#include "base/backoff.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMaxRetryInterval = std::chrono::seconds(5);

Status make_corruption_error(const VolumeContext& context, std::string_view cause) {
  return make_error(ErrorCode::kCorruption, "volume_id={}: {}", context.options.volume_id, cause);
}

// Each ordinal must be added once, and only a data stripe of the checkpoint may be removed.
Status validate_ordinals(const VolumeContext& context, const Checkpoint& checkpoint,
                         const std::vector<LoadedCommitRecord>& records) {
  const auto find_stripe = [&checkpoint](Ordinal ordinal) -> const StripeDescriptor* {
    const auto found =
        std::ranges::lower_bound(checkpoint.live_stripes, ordinal, {}, &StripeDescriptor::ordinal);
    return found != checkpoint.live_stripes.end() && found->ordinal == ordinal ? &*found : nullptr;
  };
  const Ordinal limit{context.commits.get_root().next_stripe_ordinal()};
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

void adopt_checkpoints(VolumeContext& context, std::vector<StoredStripe> record_parts) {
  const std::optional<StoredStripe> latest = get_checkpoint(context.commits.get_root());
  if (!latest) {
    return;
  }
  const RootVersion version = context.commits.get_version();
  const StripePointer anchored =
      decode_stripe_pointer(context.commits.get_root().anchored_checkpoint());
  if (context.commits.get_root().has_anchored_checkpoint() && anchored != latest->pointer) {
    context.deletions.add_checkpoint({{version}, anchored, {{anchored}}});
  }
  record_parts.push_back(*latest);
  context.deletions.add_checkpoint({{version}, latest->pointer, std::move(record_parts)});
}

// A later holder, or the writer of a reader's root, may have deleted the stripes that a load needs.
Future<Result<bool>> check_root_is_current(VolumeContext& context) {
  const Result<proto::Root> root = co_await context.root_register.read_root();
  CO_RETURN_IF_ERROR(root);
  co_return get_root_version(*root) <= context.commits.get_version();
}

// Skips the entries of the records above `max_generation`. It changes `context` only if it
// succeeds.
Future<Status> load_entries(VolumeContext& context, Generation max_generation) {
  Result<LoadedCheckpoint> loaded = LoadedCheckpoint{};
  if (const std::optional<StoredStripe> stripe = get_checkpoint(context.commits.get_root())) {
    loaded = co_await read_checkpoint(context.store, stripe->pointer, Traffic::kGuestRead);
    CO_RETURN_IF_ERROR(loaded);
  }
  const Checkpoint& checkpoint = loaded->checkpoint;
  Future<Result<std::shared_ptr<MapTree>>> tree_read = read_tree(context, checkpoint, std::nullopt);
  const RecordChain chain = co_await read_record_chain(context, checkpoint.record_number);
  CO_RETURN_IF_ERROR(chain.status);
  const std::vector<LoadedCommitRecord>& records = chain.records;
  CO_RETURN_IF_ERROR(validate_ordinals(context, checkpoint, records));
  const auto catalog = std::make_shared<proto::SnapshotCatalog>(checkpoint.catalog);
  std::vector<LoadedCommitRecord> replayed_records;
  for (const LoadedCommitRecord& item : records) {
    const CommitRecord& record = item.record;
    CO_RETURN_IF_ERROR(
        apply_catalog_changes(record.changes, record.sequence, record.generation, *catalog));
    if (record.generation <= max_generation) {
      replayed_records.push_back(item);
    }
  }
  Overlay no_entries;
  ReplayedEntries entries =
      co_await replay_records(context, replayed_records, std::move(no_entries));
  CO_RETURN_IF_ERROR(entries.status);
  Result<std::shared_ptr<MapTree>> tree = co_await tree_read;
  if (is_loss(tree.get_status())) {
    const Result<bool> is_current = co_await check_root_is_current(context);
    if (is_current.is_ok() && *is_current) {
      tree = co_await read_tree(context, checkpoint,
                                find_checkpoint_generation(context.commits.get_root(), records));
    }
  }
  CO_RETURN_IF_ERROR(tree);

  for (const StripeDescriptor& stripe : checkpoint.live_stripes) {
    context.stripes.add_stripe(stripe, PageBitmap::create_full(stripe.data_page_count), 0);
    if (context.stripes.get_stripe_count() % kSliceLength == 0) {
      co_await context.loop.yield();
    }
  }
  context.commits.record_checkpoint(checkpoint.record_number);
  for (const LoadedCommitRecord& record : records) {
    context.add_record(record);
  }
  adopt_checkpoints(context, std::move(loaded->record_parts));
  context.map.committed = std::move(entries.overlay);
  context.map.tree = std::move(*tree);
  context.map.set_catalog(catalog);
  context.update_memory_usage();
  co_return Status{};
}

Future<Status> load_all_entries(VolumeContext& context) {
  return load_entries(context, kMaxGeneration);
}

constexpr std::array kLoadSteps = {load_all_entries, load_live_bitmaps};

// A later holder may have deleted the stripes that the load needs.
Future<> detect_fence(VolumeContext& context) {
  const Result<proto::Root> root = co_await context.root_register.read_root();
  if (root.is_ok() && root->epoch() > context.commits.get_root().epoch()) {
    context.commits.record_failure(make_error(ErrorCode::kFenced,
                                              "volume_id={}: the root has epoch={}",
                                              context.options.volume_id, root->epoch()));
  }
}

}  // namespace

Future<Status> load_snapshot_map(VolumeContext& context, std::uint64_t snapshot_id) {
  if (snapshot_id == kRemainingStateId) {
    co_return co_await load_remaining_state(context);
  }
  const Status status =
      co_await load_entries(context, get_open_generation(context.commits.get_root()) - 1);
  if (is_loss(status)) {
    const Result<bool> is_current = co_await check_root_is_current(context);
    if (!is_current.is_ok() || !*is_current) {
      co_return status;
    }
    const Status damaged_status = co_await load_damaged_map(context, snapshot_id);
    CO_RETURN_IF_ERROR(damaged_status);
    context.map.load_status = status;
    co_return find_snapshot(*context.map.catalog, snapshot_id) != nullptr ? Status{} : status;
  }
  CO_RETURN_IF_ERROR(status);
  // No checkpoint frees a reader's overlay.
  context.map.frozen = std::exchange(context.map.committed, {});
  context.update_memory_usage();
  co_return Status{};
}

Future<Result<bool>> check_map_is_lost(EventLoop& loop, StripeStore& store,
                                       RootRegister& root_register, VolumeOptions options,
                                       proto::Root root) {
  CO_RETURN_IF_ERROR(validate_root(root));
  VolumeContext context(loop, store, root_register, std::move(options), std::move(root));
  const Status status = co_await load_all_entries(context);
  if (!is_loss(status)) {
    CO_RETURN_IF_ERROR(status);
    co_return false;
  }
  co_return co_await check_root_is_current(context);
}

Future<> load_map(VolumeContext& context) {
  Backoff backoff(milliseconds(100), kMaxRetryInterval);
  for (const auto load_part : kLoadSteps) {
    while (context.commits.get_failure().is_ok()) {
      const Status status = co_await load_part(context);
      if (!status.is_ok()) {
        COUNT_PROBE("stripe_volume.failed_load");
        spdlog::warn("volume_id={}: cannot load the map: {}", context.options.volume_id, status);
        if (status.get_code() == ErrorCode::kUnsupported) {
          context.commits.record_failure(status);
        }
        co_await detect_fence(context);
      }
      context.map.load_status = status;
      context.changed.notify_all();
      if (status.is_ok()) {
        break;
      }
      co_await context.loop.sleep_for(backoff.take_delay());
    }
  }
}

Future<> watch_lost_index_pages(VolumeContext& context) {
  while (context.commits.get_failure().is_ok() && !context.map.tree->lost_index_pages.empty()) {
    co_await context.loop.sleep_for(kMaxRetryInterval);
    std::vector<RunRequest> requests;
    for (const PageReference& page : context.map.tree->index_pages) {
      if (std::ranges::count(context.map.tree->lost_index_pages, page.location) > 0) {
        requests.push_back(context.stripes.create_request(page.location, page.checksum));
      }
    }
    const std::vector<Result<Buffer>> pages =
        co_await read_runs(context.store, std::move(requests), Traffic::kBackground);
    if (std::ranges::any_of(pages, [](const Result<Buffer>& page) {
          return page.is_ok() && decode_index_page(page->get_bytes()).is_ok();
        })) {
      context.commits.record_failure(make_error(ErrorCode::kFenced,
                                                "volume_id={}: a lost index page has returned",
                                                context.options.volume_id));
    }
  }
}

}  // namespace twinblk::stripe
