#include "backend/volume/remaining_volume.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "backend/api/read_only_volume.h"
#include "backend/volume/block_reader.h"
#include "backend/volume/map/damaged_map.h"
#include "backend/volume/map/lost_leaves.h"
#include "backend/volume/map/stripe_search.h"
#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using Ranges = std::vector<BlockRange>;

proto::Root make_substitute_root() {
  proto::Root root;
  // No generation of the stripes is higher.
  root.set_closed_generation_count(kMaxGeneration / 2);
  return root;
}

// The entries of the records for a range of blocks.
struct MapWindow {
  MapWindow(const VolumeContext& volume, BlockRange initial_range)
      : context(volume.loop, volume.store, volume.root_register, volume.options,
                volume.commits.get_root()),
        range(initial_range) {}

  // Drops the second half of the entries, and of the range, if they exceed `max_bytes`.
  void limit_memory(std::uint64_t max_bytes) {
    if (context.map.frozen.get_memory_bytes() <= max_bytes) {
      return;
    }
    COUNT_PROBE("stripe_volume.salvage_window_shrunk");
    const std::vector<MapEntry> entries = context.map.frozen.list_entries(range);
    range = context.map.frozen.limit_range(range, std::max<std::size_t>(entries.size() / 2, 1));
    context.map.frozen = {};
    for (const MapEntry& entry : entries) {
      assign_entry(entry);
    }
  }

  void assign_entry(const MapEntry& entry) {
    if (entry.get_range().overlaps(range)) {
      context.map.frozen.assign_entry(entry);
    }
  }

  VolumeContext context;
  BlockReader reader{context};
  BlockRange range;
  Ranges verified_ranges;
};

class OpenRemainingVolume final : public ReadOnlyVolume {
 public:
  OpenRemainingVolume(EventLoop& loop, std::unique_ptr<StripeStore> store,
                      std::unique_ptr<RootRegister> root_register, RemainingVolumeOptions options)
      : store_(std::move(store)),
        root_register_(std::move(root_register)),
        options_(std::move(options)),
        context_(loop, *store_, *root_register_,
                 {.volume_id = options_.volume_id, .memory = options_.memory},
                 options_.root.value_or(make_substitute_root())) {}

  // Returns false if no stripe is usable.
  Future<Result<bool>> load_map() {
    Future<Result<bool>> search = options_.root ? find_parts_of_root() : find_parts_without_root();
    const Result<bool> has_stripes = co_await search;
    CO_RETURN_IF_ERROR(has_stripes);
    Result<std::shared_ptr<MapTree>> tree = co_await read_tree(
        context_, parts_.checkpoint,
        find_checkpoint_generation(context_.commits.get_root(), parts_.chain.records));
    if (is_loss(tree.get_status())) {
      COUNT_PROBE("stripe_volume.lost_run_salvaged");
      replace_tree_by_summaries();
    } else {
      CO_RETURN_IF_ERROR(tree);
      context_.map.tree = *std::move(tree);
      if (const std::size_t count = context_.map.tree->lost_index_pages.size();
          count > 0 && count == context_.map.tree->index_pages.size()) {
        replace_tree_by_summaries();
      }
    }
    add_stripe_pointers(context_, parts_);
    context_.map.set_catalog(std::make_shared<proto::SnapshotCatalog>(derive_catalog(parts_)));
    generations_ = std::make_shared<GenerationSet>(list_generations());
    co_return has_stripes;
  }

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    std::vector<Extent> extents;
    for (BlockRange part{range.first, 0}; part.get_end() < range.get_end();) {
      part = {part.get_end(), range.get_end() - part.get_end()};
      const Result<std::shared_ptr<MapWindow>> window = co_await get_window(part);
      CO_RETURN_IF_ERROR(window);
      part = (*window)->range.intersect(part);
      const ReadSource source{*store_, generations_};
      Result<std::vector<Extent>> read = co_await (*window)->reader.read_blocks(part, source);
      CO_RETURN_IF_ERROR(read);
      std::ranges::move(*read, std::back_inserter(extents));
    }
    co_return std::move(extents);
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    WrittenRanges ranges;
    for (BlockRange part{range.first, 0}; part.get_end() < range.get_end();) {
      part = {part.get_end(), range.get_end() - part.get_end()};
      const Result<std::shared_ptr<MapWindow>> window = co_await get_window(part);
      CO_RETURN_IF_ERROR(window);
      part = (*window)->range.intersect(part);
      const ReadSource source{*store_, generations_};
      Result<WrittenRanges> written =
          co_await (*window)->reader.find_written_ranges_by_leaf(part, source);
      CO_RETURN_IF_ERROR(written);
      std::ranges::copy(subtract_ranges(Ranges(1, part), (*window)->verified_ranges),
                        std::back_inserter(written->lost));
      std::ranges::copy(list_unverified_leaf_ranges(**window, part),
                        std::back_inserter(written->lost));
      for (const auto list :
           {&WrittenRanges::allocated, &WrittenRanges::zeroed, &WrittenRanges::lost}) {
        std::ranges::copy((*written).*list, std::back_inserter(ranges.*list));
        ranges.*list = merge_ranges(std::move(ranges.*list));
      }
    }
    co_return std::move(ranges);
  }

  Future<Result<Ranges>> find_allocated_ranges(BlockRange range) override {
    Result<WrittenRanges> written = co_await find_written_ranges(range);
    CO_RETURN_IF_ERROR(written);
    co_return std::move(written->allocated);
  }

  void set_rate(const VolumeRate& /*rate*/) override {}

 private:
  Future<Result<bool>> find_parts_of_root() {
    CO_RETURN_IF_ERROR(validate_root(context_.commits.get_root()));
    Result<MapParts> parts = co_await read_named_parts(context_);
    CO_RETURN_IF_ERROR(parts);
    parts_ = *std::move(parts);
    named_record_count_ = parts_.chain.records.size();
    has_lost_part_ = parts_.is_checkpoint_lost || !parts_.chain.status.is_ok();
    if (has_lost_part_) {
      const Status status =
          co_await add_found_records(find_last_lost_id(context_.commits.get_root(), parts_));
      CO_RETURN_IF_ERROR(status);
    }
    co_return true;
  }

  Future<Result<bool>> find_parts_without_root() {
    const Result<std::optional<Checkpoint>> checkpoint = co_await search_checkpoint(*store_);
    CO_RETURN_IF_ERROR(checkpoint);
    parts_.checkpoint = checkpoint->value_or(Checkpoint());
    has_lost_part_ = true;
    const Status status = co_await add_found_records(std::nullopt);
    CO_RETURN_IF_ERROR(status);
    co_return checkpoint->has_value() || !parts_.chain.records.empty();
  }

  Future<Status> add_found_records(std::optional<StripeId> last_id) {
    Result<std::vector<LoadedCommitRecord>> records =
        co_await search_records(*store_, parts_.checkpoint, std::move(parts_.chain.records),
                                last_id, options_.trim_sequence);
    CO_RETURN_IF_ERROR(records);
    parts_.chain.records = *std::move(records);
    co_return Status();
  }

  // The checkpoint still lists the stripes that its lost leaves referred to.
  void replace_tree_by_summaries() {
    parts_.chain.records.insert(parts_.chain.records.begin(),
                                make_checkpoint_record(parts_.checkpoint));
    has_lost_part_ = true;
    context_.map.tree = std::make_shared<MapTree>(
        MapTree{.catalog = std::make_shared<proto::SnapshotCatalog>(parts_.checkpoint.catalog)});
  }

  GenerationSet list_generations() const {
    if (options_.snapshot_id == 0) {
      return *context_.map.volume_generations;
    }
    if (!options_.generations.empty()) {
      return options_.generations;
    }
    const auto* snapshot = find_snapshot(*context_.map.catalog, options_.snapshot_id);
    // Every snapshot sees these two. A further one could show the volume's later writes.
    return snapshot != nullptr ? list_snapshot_generations(*context_.map.catalog, *snapshot)
                               : GenerationSet{{kBaseGeneration, kFirstGeneration + 1}};
  }

  // The result has the first block of `range`, and stays valid when another window replaces it.
  Future<Result<std::shared_ptr<MapWindow>>> get_window(BlockRange range) {
    const Semaphore::Permit permit = co_await window_mutex_.acquire();
    while (true) {
      if (!window_ || !window_->range.overlaps({range.first, 1})) {
        window_.reset();
        Result<std::shared_ptr<MapWindow>> window = co_await load_window(range.first);
        CO_RETURN_IF_ERROR(window);
        window_ = *std::move(window);
      }
      if (has_read_all_leaves_) {
        co_return window_;
      }
      const ReadSource source{*store_, generations_};
      const Result<WrittenRanges> lookup =
          co_await window_->reader.find_written_ranges(window_->range.intersect(range), source);
      if (lookup.get_status().get_code() != ErrorCode::kCorruption) {
        CO_RETURN_IF_ERROR(lookup);
        co_return window_;
      }
      const Status status = co_await load_lost_leaves();
      CO_RETURN_IF_ERROR(status);
      window_.reset();
    }
  }

  Future<Status> load_lost_leaves() {
    if (options_.root) {
      const Result<proto::Root> root = co_await root_register_->read_root();
      CO_RETURN_IF_ERROR(root);
      if (decode_stripe_id(root->checkpoint().id()) !=
          decode_stripe_id(options_.root->checkpoint().id())) {
        co_return make_error(ErrorCode::kConflict, "volume_id={} has a new checkpoint",
                             options_.volume_id);
      }
    }
    COUNT_PROBE("stripe_volume.lost_leaves_searched");
    Result<std::vector<LostLeaf>> leaves = co_await find_lost_leaves(context_);
    CO_RETURN_IF_ERROR(leaves);
    lost_leaves_ = *std::move(leaves);
    has_read_all_leaves_ = true;
    co_return Status();
  }

  // Gives the window a tree whose deferred entries stand for the lost leaves.
  Future<Status> replace_lost_leaves(MapWindow& window) {
    std::vector<LoadedCommitRecord> records(1, make_checkpoint_record(parts_.checkpoint));
    Status status = co_await remove_dead_pages(context_, records.front().record);
    CO_RETURN_IF_ERROR(status);
    const auto apply_entries = [&](const LoadedCommitRecord& /*loaded*/,
                                   const Result<std::vector<MapEntry>>& entries) {
      for (const MapEntry& entry :
           entries.is_ok() ? std::span(*entries) : std::span<const MapEntry>()) {
        const std::span<const LostLeaf> leaves =
            select_lost_leaves(lost_leaves_, entry.get_range());
        if (!leaves.empty() && entry.generation <= leaves.front().max_generation) {
          window.assign_entry(entry);
        }
      }
      window.limit_memory(options_.max_entry_bytes);
    };
    Future<Status> visit = visit_record_entries(context_, records, apply_entries);
    status = co_await visit;
    CO_RETURN_IF_ERROR(status);
    const auto tree = std::make_shared<MapTree>(*context_.map.tree);
    std::erase_if(tree->leaves, [this](const PageReference& page) {
      return !select_lost_leaves(lost_leaves_, {page.get_first_block(), 1}).empty();
    });
    tree->deferred = std::exchange(window.context.map.frozen, {});
    co_await apply_overlay(context_.loop, context_.map.tree->deferred, tree->deferred);
    window.context.map.tree = tree;
    co_return Status();
  }

  // Only a leaf has the discards, so its blocks are verified only by an entry that hides all of
  // its.
  Ranges list_unverified_leaf_ranges(const MapWindow& window, BlockRange range) const {
    Ranges unverified;
    for (const LostLeaf& leaf : select_lost_leaves(lost_leaves_, range)) {
      const BlockRange part = leaf.range.intersect(range);
      const std::uint64_t min_generation =
          std::min<std::uint64_t>(leaf.max_generation, generations_->back().get_end() - 1);
      std::vector<MapEntry> entries = window.context.map.frozen.list_entries(part);
      context_.map.tree->deferred.append_entries(part, entries);
      Ranges verified;
      for (const MapEntry& entry : list_visible_entries(entries, *generations_)) {
        if (entry.generation >= min_generation) {
          verified.push_back(entry.get_range());
        }
      }
      std::ranges::copy(subtract_ranges(Ranges(1, part), verified), std::back_inserter(unverified));
    }
    return unverified;
  }

  // One pass yields the entries and the verified ranges, so no loss can fall between the two.
  Future<Result<std::shared_ptr<MapWindow>>> load_window(std::uint64_t first_block) {
    const auto window = std::make_shared<MapWindow>(
        context_, BlockRange{first_block, kAllBlocks.count - first_block});
    window->context.map.tree = context_.map.tree;
    if (!lost_leaves_.empty()) {
      const Status status = co_await replace_lost_leaves(*window);
      CO_RETURN_IF_ERROR(status);
    }
    const std::span<const LoadedCommitRecord> records = parts_.chain.records;
    const std::span<const LoadedCommitRecord> named_records = records.last(named_record_count_);
    const Generation named_generation =
        find_checkpoint_generation(context_.commits.get_root(), named_records);
    Ranges verified(has_lost_part_ ? 0 : 1, kAllBlocks);
    const auto apply_entries = [&](const LoadedCommitRecord& loaded,
                                   const Result<std::vector<MapEntry>>& entries) {
      if (!entries.is_ok()) {
        verified.resize(is_relocation(loaded.record) ? verified.size() : 0);
        return;
      }
      const bool is_named = &loaded >= named_records.data();
      for (const MapEntry& entry : *entries) {
        // A found stripe of a later generation was never committed.
        if (is_named || entry.generation <= named_generation) {
          window->assign_entry(entry);
        }
        if (is_named && loaded.record.generation != kBaseGeneration &&
            !clip_ranges(*generations_, {entry.generation, 1}).empty()) {
          verified.push_back(entry.get_range());
        }
      }
      window->limit_memory(options_.max_entry_bytes);
    };
    Future<Status> visit = visit_record_entries(context_, records, apply_entries);
    const Status status = co_await visit;
    CO_RETURN_IF_ERROR(status);
    window->verified_ranges = merge_ranges(std::move(verified));
    add_stripe_pointers(window->context, parts_);
    window->context.map.set_catalog(context_.map.catalog);
    window->context.update_memory_usage();
    co_return window;
  }

  std::unique_ptr<StripeStore> store_;
  std::unique_ptr<RootRegister> root_register_;
  const RemainingVolumeOptions options_;
  VolumeContext context_;
  MapParts parts_;  // Its chain starts with the records that only the search has found.
  std::size_t named_record_count_ = 0;
  bool has_lost_part_ = false;        // Before the named records.
  bool has_read_all_leaves_ = false;  // That follows the first failed lookup.
  std::vector<LostLeaf> lost_leaves_;
  std::shared_ptr<const GenerationSet> generations_;
  Semaphore window_mutex_{1};
  std::shared_ptr<MapWindow> window_;
};

}  // namespace

Future<Result<RemainingVolume>> open_remaining_volume(EventLoop& loop,
                                                      std::unique_ptr<StripeStore> store,
                                                      std::unique_ptr<RootRegister> root_register,
                                                      RemainingVolumeOptions options) {
  auto volume = std::make_unique<OpenRemainingVolume>(loop, std::move(store),
                                                      std::move(root_register), std::move(options));
  const Result<bool> has_stripes = co_await volume->load_map();
  CO_RETURN_IF_ERROR(has_stripes);
  RemainingVolume remaining{std::move(volume), *has_stripes};
  co_return std::move(remaining);
}

}  // namespace twinblk::stripe
