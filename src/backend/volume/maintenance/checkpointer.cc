#include "backend/volume/maintenance/checkpointer.h"

#include <algorithm>
#include <map>
#include <utility>

#include "backend/volume/maintenance/leaf_merger.h"
#include "backend/volume/maintenance/merge_policy.h"
#include "backend/volume/maintenance/run_writer.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr std::size_t kMaxUndersizedMapStripeCount = 3;
// The runs are rewritten as one when there are this many, or when their pages have fewer current
// entries than this on average, which is about half of a page.
constexpr std::size_t kMaxRunCount = 8;
constexpr std::size_t kMinEntriesPerRunPage = 160;
constexpr Duration kRunConfirmationTimeout = std::chrono::seconds(1);

using PageCounts = absl::flat_hash_map<Ordinal, std::uint32_t>;
using PageLists = std::array<const std::vector<PageReference>*, 4>;  // Each may be null.

// The sorted items of resident pages: leaf references or live bitmaps.
struct PagedItems {
  std::vector<std::uint64_t> keys;
  std::vector<std::uint64_t> changed_keys;  // Including those of removed items.
  std::size_t page_capacity = 0;
  std::function<Buffer(std::size_t first_index, std::size_t count)> encode_page;
};

class Checkpointer {
 public:
  explicit Checkpointer(VolumeContext& context) : context_(context) {}

  Future<Status> write_and_publish(bool is_idle) {
    // The frozen overlay no longer counts for it.
    const bool is_memory_needed = context_.memory.is_checkpoint_needed();
    co_await freeze_overlay();
    StripeBatch batch(context_, StripeBatch::Contents::kMapPages);
    bool should_merge = is_memory_needed;
    if (!should_merge) {
      should_merge = co_await should_merge_leaves(context_, *tree_->catalog, is_idle);
    }
    Future<> update = should_merge ? merge_changes(batch) : defer_changes(batch);
    co_await update;
    tree_->summarize_leaves();
    co_await write_bitmap_pages(batch);
    batch.close_stripe();
    co_await batch.wait_for_writes();
    co_await list_live_stripes(batch);
    checkpoint_.index_pages = tree_->index_pages;
    checkpoint_.bitmap_pages = tree_->bitmap_pages;
    checkpoint_.run_pages = tree_->run_pages;
    Result<std::vector<StoredStripe>> stripes =
        co_await write_record(context_, encode_checkpoint(checkpoint_), Traffic::kBackground);
    CO_RETURN_IF_ERROR(stripes);
    const Status status = co_await publish_checkpoint(batch, std::move(*stripes));
    CO_RETURN_IF_ERROR(status);
    co_await evict_leaves(replaced_leaf_pages_);
    co_return Status{};
  }

 private:
  Future<> merge_changes(StripeBatch& batch) {
    context_.map.is_merging_leaves = true;
    context_.update_memory_usage();
    const PageCounts counts = co_await count_map_pages(PageLists{&context_.map.tree->leaves,
                                                                 &context_.map.tree->index_pages,
                                                                 &context_.map.tree->bitmap_pages});
    choose_sparse_stripes(counts);
    MergedLeaves merged = co_await merge_leaves(context_, batch, *tree_->catalog, sparse_stripes_);
    tree_->leaves = std::move(merged.leaves);
    tree_->deferred = std::move(merged.deferred);
    checkpoint_.deferred_entries = tree_->deferred.list_entries(kAllBlocks);
    replaced_leaf_pages_ = std::move(merged.replaced_pages);
    co_await write_index_pages(batch, std::move(merged.changed_keys));
  }

  Future<bool> can_keep_runs(const std::vector<PageReference>& pages) {
    const PageCounts counts = co_await count_map_pages(PageLists{&pages});
    // Each run has at most one stripe that is not full.
    if (counts.size() >= pages.size() / context_.options.stripe_data_page_count + kMaxRunCount ||
        pages.size() >= tree_->deferred.count_entries() / kMinEntriesPerRunPage + kMaxRunCount) {
      co_return false;
    }
    // The next holder would refuse a checkpoint with a lost run, which this one can still replace.
    std::map<Ordinal, StripePointer> pointers;
    for (const auto& [ordinal, count] : counts) {
      pointers[ordinal] = context_.stripes.find_stripe(ordinal)->descriptor.stored.pointer;
    }
    for (const auto& [ordinal, pointer] : pointers) {
      const Status status = co_await limit_duration(context_.loop, kRunConfirmationTimeout,
                                                    context_.store.confirm_stripe(pointer));
      if (!status.is_ok()) {
        co_return false;
      }
    }
    co_return true;
  }

  // Keeps the leaves and the index pages, and adds a run.
  Future<> defer_changes(StripeBatch& batch) {
    COUNT_PROBE("stripe_volume.checkpoint_with_runs");
    const MapTree& previous = *context_.map.tree;
    tree_->leaves = previous.leaves;
    tree_->index_pages = previous.index_pages;
    tree_->deferred = co_await defer_frozen_entries(context_);
    const bool keeps_runs = co_await can_keep_runs(previous.run_pages);
    if (keeps_runs) {
      tree_->run_pages = previous.run_pages;
      co_await write_run(context_.loop, context_.map.frozen, batch, tree_->run_pages);
      co_return;
    }
    COUNT_PROBE("stripe_volume.runs_rewritten");
    co_await write_run(context_.loop, tree_->deferred, batch, tree_->run_pages);
    // The bitmap pages that share stripes with the old runs move too.
    PageCounts counts = co_await count_map_pages(PageLists{&previous.bitmap_pages});
    const PageCounts leaf_counts =
        co_await count_map_pages(PageLists{&previous.leaves, &previous.index_pages});
    for (const auto& [ordinal, count] : leaf_counts) {
      counts.erase(ordinal);
    }
    choose_sparse_stripes(counts);
  }

  Future<> evict_leaves(std::span<const Location> pages) {
    for (std::size_t index = 0; index < pages.size(); ++index) {
      context_.memory.erase_leaf(pages[index]);
      if ((index + 1) % kSliceLength == 0) {
        co_await context_.loop.yield_to_requests();
      }
    }
  }

  Future<> freeze_overlay() {
    const Semaphore::Permit permit = co_await context_.commits.acquire_mutex();
    context_.map.frozen = std::exchange(context_.map.committed, {});
    context_.update_memory_usage();
    start_live_count_ = context_.stripes.get_totals().live_page_count;
    tree_->catalog = context_.map.catalog;
    tree_->lost_index_pages = context_.map.tree->lost_index_pages;
    layer_features_ = get_layer_features(context_.commits.get_root());
    checkpoint_.catalog = *context_.map.catalog;
    checkpoint_.record_number = context_.commits.get_record_number();
    checkpoint_.watermark = context_.commits.take_watermark();
  }

  Future<PageCounts> count_map_pages(PageLists lists) {
    PageCounts counts;
    for (const std::vector<PageReference>* pages : lists) {
      for (std::size_t index = 0; pages != nullptr && index < pages->size(); ++index) {
        ++counts[get_ordinal((*pages)[index].location)];
        if (index % (16 * kSliceLength) == 0) {
          co_await context_.loop.yield_to_requests();
        }
      }
    }
    co_return std::move(counts);
  }

  // Chooses the map stripes whose remaining pages, which `counts` has, are copied.
  void choose_sparse_stripes(const PageCounts& counts) {
    std::vector<Ordinal> undersized;
    for (const auto& [ordinal, count] : counts) {
      const LiveStripe* stripe = context_.stripes.find_stripe(ordinal);
      if (stripe != nullptr && 2 * count < stripe->descriptor.stored.pointer.page_count) {
        sparse_stripes_.insert(ordinal);
      } else if (context_.stripes.get_undersized_ordinals().contains(ordinal)) {
        undersized.push_back(ordinal);
      }
    }
    if (undersized.size() >= kMaxUndersizedMapStripeCount) {
      sparse_stripes_.insert(undersized.begin(), undersized.end());
    }
  }

  // Returns the pages that hold `items`. It keeps those of `old_pages` whose items are unchanged.
  Future<std::vector<PageReference>> rewrite_pages(StripeBatch& batch,
                                                   const std::vector<PageReference>& old_pages,
                                                   const PagedItems& items) {
    std::vector<bool> is_changed(old_pages.size() + 1);
    for (std::size_t index = 0; index < items.changed_keys.size(); ++index) {
      is_changed[find_page_index(old_pages, items.changed_keys[index])] = true;
      if (index % kSliceLength == 0) {
        co_await context_.loop.yield_to_requests();
      }
    }
    const auto find_item = [&](std::size_t page_index) {
      const std::uint64_t key =
          page_index < old_pages.size() ? old_pages[page_index].first_key : UINT64_MAX;
      return static_cast<std::size_t>(std::ranges::lower_bound(items.keys, key) -
                                      items.keys.begin());
    };
    std::vector<PageReference> pages;
    std::size_t next_item = 0;  // The first that is in none of `pages`.
    for (std::size_t index = 0; index <= old_pages.size(); ++index) {
      const std::size_t end_item = find_item(index);
      const bool is_old_page = index < old_pages.size();
      if (is_old_page &&
          std::ranges::count(tree_->lost_index_pages, old_pages[index].location) == 0 &&
          (is_changed[index] || sparse_stripes_.contains(get_ordinal(old_pages[index].location)) ||
           (end_item > next_item && end_item - next_item < items.page_capacity / 4))) {
        continue;
      }
      while (next_item < end_item) {
        const std::size_t count = divide_rounding_up(
            end_item - next_item, divide_rounding_up(end_item - next_item, items.page_capacity));
        pages.push_back(
            batch.append_map_page(items.keys[next_item], items.encode_page(next_item, count)));
        next_item += count;
        co_await batch.wait_for_capacity();
        co_await context_.loop.yield_to_requests();
      }
      if (is_old_page) {
        pages.push_back(old_pages[index]);
        next_item = find_item(index + 1);
      }
    }
    co_return std::move(pages);
  }

  Future<> write_index_pages(StripeBatch& batch, std::vector<std::uint64_t> changed_keys) {
    PagedItems items{.changed_keys = std::move(changed_keys), .page_capacity = kIndexPageCapacity};
    for (const PageReference& leaf : tree_->leaves) {
      items.keys.push_back(leaf.first_key);
      if (leaf.summary != LeafSummary{}) {
        items.page_capacity = kSummarizedIndexPageCapacity;
      }
    }
    items.encode_page = [this](std::size_t first_index, std::size_t count) {
      return encode_index_page(std::span(tree_->leaves).subspan(first_index, count));
    };
    tree_->index_pages = co_await rewrite_pages(batch, context_.map.tree->index_pages, items);
  }

  // A stripe whose pages are all live has no stored bitmap.
  Future<> write_bitmap_pages(StripeBatch& batch) {
    const OverlayContents contents = co_await summarize_overlay(context_.loop, context_.map.frozen);
    PagedItems items{.page_capacity = kBitmapPageCapacity};
    for (const Ordinal ordinal : context_.stripes.take_removed_ordinals()) {
      items.changed_keys.push_back(to_integer(ordinal));
    }
    std::vector<const LiveStripe*> stripes;
    const auto add_stripe = [&](LiveStripe& stripe) {
      const Ordinal ordinal = stripe.descriptor.ordinal;
      if (stripe.record_number > checkpoint_.record_number) {
        return;
      }
      const bool is_new = stripe.record_number > context_.commits.get_checkpoint_record_number();
      if (is_new) {
        // The merge has removed the pages of the overlay's unneeded entries.
        context_.stripes.set_live_pages(
            stripe, stripe.live_pages.intersect(contents.get_referenced_pages(ordinal)));
      }
      const bool is_stored =
          stripe.live_page_count > 0 && stripe.live_page_count < stripe.descriptor.data_page_count;
      if (std::exchange(stripe.is_bitmap_changed, false) || (is_new && is_stored)) {
        items.changed_keys.push_back(to_integer(ordinal));
      }
      if (is_stored) {
        items.keys.push_back(to_integer(ordinal));
        stripes.push_back(&stripe);
      }
    };
    co_await context_.stripes.visit_stripes(context_.loop, add_stripe);
    items.encode_page = [&stripes](std::size_t first_index, std::size_t count) {
      std::vector<LiveBitmap> bitmaps;
      for (const LiveStripe* stripe : std::span(stripes).subspan(first_index, count)) {
        bitmaps.push_back({stripe->descriptor.ordinal, stripe->live_pages});
      }
      return encode_bitmap_page(bitmaps);
    };
    tree_->bitmap_pages = co_await rewrite_pages(batch, context_.map.tree->bitmap_pages, items);
  }

  bool may_have_leaves_of_lost_index_page(const StripeDescriptor& stripe) const {
    return !stripe.has_data() && std::ranges::any_of(tree_->lost_index_pages, [&](Location page) {
      return stripe.ordinal <= get_ordinal(page);
    });
  }

  Future<> list_live_stripes(const StripeBatch& batch) {
    const PageCounts map_page_counts = co_await count_map_pages(
        PageLists{&tree_->leaves, &tree_->index_pages, &tree_->bitmap_pages, &tree_->run_pages});
    std::vector<StripeDescriptor>& live = checkpoint_.live_stripes;
    const auto add_stripe = [&](const LiveStripe& stripe) {
      if (stripe.record_number > checkpoint_.record_number) {
        return;
      }
      if (stripe.live_page_count > 0 || map_page_counts.contains(stripe.descriptor.ordinal) ||
          may_have_leaves_of_lost_index_page(stripe.descriptor)) {
        live.push_back(stripe.descriptor);
      } else {
        dead_stripes_.push_back(stripe.descriptor.ordinal);
      }
    };
    co_await context_.stripes.visit_stripes(context_.loop, add_stripe);
    // The batch began after the freeze, so its ordinals are higher.
    live.insert(live.end(), batch.get_written_stripes().begin(), batch.get_written_stripes().end());
  }

  Future<Status> publish_checkpoint(const StripeBatch& batch, std::vector<StoredStripe> stripes) {
    const Semaphore::Permit permit = co_await context_.commits.acquire_mutex();
    proto::Root root = context_.commits.get_root();
    set_checkpoint(root, stripes.back());
    root.set_checkpoint_layer_features(layer_features_);
    root.set_has_inexact_bitmaps(context_.map.has_inexact_bitmaps);
    set_required_features(root);
    if (context_.commits.get_record_number() == checkpoint_.record_number) {
      root.clear_last_commit();
      root.clear_last_commit_code();
    } else {
      COUNT_PROBE("stripe_volume.commit_during_checkpoint");
    }
    const Status status = co_await context_.commits.publish_root(
        std::move(root), batch.get_written_stripes(), stripes);
    CO_RETURN_IF_ERROR(status);
    for (const StripeDescriptor& stripe : batch.get_written_stripes()) {
      context_.stripes.add_stripe(stripe, {}, 0);
    }
    const std::vector<StoredStripe> record_stripes =
        context_.commits.record_checkpoint(checkpoint_.record_number);
    context_.map.tree = std::move(tree_);
    context_.map.frozen = {};
    context_.map.is_merging_leaves = false;
    context_.retire_stripes(dead_stripes_, record_stripes);
    const StripePointer pointer = stripes.back().pointer;
    context_.deletions.add_checkpoint(
        {context_.deletions.create_barrier(context_.commits.get_version()), pointer,
         std::move(stripes)});
    // The new bitmap pages already omit them.
    context_.stripes.take_removed_ordinals();
    context_.update_memory_usage();
    // The live pages are exact only after a merge.
    if (const bool has_runs = context_.map.tree->has_runs();
        !std::exchange(context_.has_written_checkpoint, true) || !has_runs) {
      context_.garbage.record_checkpoint(
          start_live_count_,
          context_.commits.count_replayed_entries() +
              (has_runs ? context_.map.tree->deferred.count_entries() : 0),
          context_.store.get_policy().garbage_allowance);
    }
    COUNT_PROBE("stripe_volume.checkpoint");
    co_return Status{};
  }

  VolumeContext& context_;
  Checkpoint checkpoint_;
  std::uint64_t layer_features_ = 0;
  std::uint64_t start_live_count_ = 0;
  std::shared_ptr<MapTree> tree_ = std::make_shared<MapTree>();
  absl::flat_hash_set<Ordinal> sparse_stripes_;
  std::vector<Location> replaced_leaf_pages_;
  std::vector<Ordinal> dead_stripes_;
};

}  // namespace

Future<Status> write_checkpoint(VolumeContext& context, bool is_idle) {
  Checkpointer checkpointer(context);
  co_return co_await checkpointer.write_and_publish(is_idle);
}

}  // namespace twinblk::stripe
