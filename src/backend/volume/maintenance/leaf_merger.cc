#include "backend/volume/maintenance/leaf_merger.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "backend/volume/map/block_versions.h"
#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr std::size_t kMaxLeafReadCount = 512;  // At a time.
// More entries than this fill two leaves.
constexpr std::size_t kMaxPendingEntryCount = 2 * kBlockSize / sizeof(std::uint32_t);
constexpr std::size_t kLeafSizeSlack = 64;

std::size_t measure_entries(std::span<const MapEntry> entries) {
  ByteWriter writer;
  write_entries(writer, entries);
  return writer.get_size();
}

// Extends the last of `entries` if `entry` continues it without data. Returns false otherwise.
bool extend_last_entry(std::vector<MapEntry>& entries, const MapEntry& entry) {
  if (entry.has_data() || entries.empty() || entries.back().location != entry.location ||
      entries.back().generation != entry.generation ||
      entries.back().get_end() != entry.first_block) {
    return false;
  }
  entries.back().block_count += entry.block_count;
  return true;
}

// Removes the entries that start below `block` from the sorted `entries`, and returns them.
std::span<const MapEntry> take_entries_below(std::span<const MapEntry>& entries,
                                             std::uint64_t block) {
  const std::span taken(entries.begin(),
                        std::ranges::lower_bound(entries, block, {}, &MapEntry::first_block));
  entries = entries.subspan(taken.size());
  return taken;
}

void append_entries(std::span<const MapEntry> entries, std::vector<MapEntry>& output) {
  output.insert(output.end(), entries.begin(), entries.end());
}

class LeafMerger {
 public:
  LeafMerger(VolumeContext& context, StripeBatch& batch, const proto::SnapshotCatalog& catalog)
      : context_(context),
        tree_(*context.map.tree),
        batch_(batch),
        generation_tree_(catalog),
        volume_generations_(list_volume_generations(catalog)),
        affected_generations_(list_affected_generations(*tree_.catalog, catalog)) {}

  Future<MergedLeaves> merge_all(const absl::flat_hash_set<Ordinal>& sparse_stripes) {
    if (tree_.leaves.empty()) {
      co_await merge_range(kAllBlocks, std::vector<MapEntry>(), /*copies_unchanged=*/false);
    }
    std::vector<std::size_t> dirty_indexes;
    for (std::size_t index = 0; index < tree_.leaves.size();) {
      const std::size_t end = tree_.find_next_leaf(index);
      if (index / kSliceLength != end / kSliceLength) {
        co_await context_.loop.yield_to_requests();
      }
      for (const bool is_dirty = is_leaf_dirty(index, sparse_stripes); index < end; ++index) {
        if (is_dirty) {
          dirty_indexes.push_back(index);
        }
      }
      if (dirty_indexes.size() >= kMaxLeafReadCount || end == tree_.leaves.size()) {
        co_await merge_dirty_leaves(dirty_indexes);
        dirty_indexes.clear();
      }
    }
    co_await skip_to_leaf(tree_.leaves.size());
    flush_entries();
    co_return std::move(result_);
  }

 private:
  // Apart from those that the overlay replaces.
  bool may_have_unneeded_entries(const PageReference& page) const {
    return page.summary.is_stale || page.summary.may_have_generations(affected_generations_);
  }

  bool is_leaf_dirty(std::size_t index, const absl::flat_hash_set<Ordinal>& sparse_stripes) const {
    const BlockRange range = tree_.get_leaf_range(index);
    const auto is_page_dirty = [&](const PageReference& page) {
      return may_have_unneeded_entries(page) || sparse_stripes.contains(get_ordinal(page.location));
    };
    return context_.map.frozen.overlaps_range(range) || tree_.deferred.overlaps_range(range) ||
           std::ranges::any_of(
               std::span(tree_.leaves).subspan(index, tree_.find_next_leaf(index) - index),
               is_page_dirty);
  }

  // `indexes` has every page of its leaves.
  Future<> merge_dirty_leaves(std::span<const std::size_t> indexes) {
    const std::vector<Result<Buffer>> pages = co_await read_leaves(indexes);
    for (std::size_t position = 0; position < indexes.size();) {
      co_await skip_to_leaf(indexes[position]);
      const std::size_t page_count = tree_.find_next_leaf(next_index_) - next_index_;
      co_await merge_next_leaf(std::span(pages).subspan(position, page_count));
      position += page_count;
    }
  }

  Future<std::vector<Result<Buffer>>> read_leaves(std::span<const std::size_t> indexes) {
    std::vector<Result<Buffer>> pages;
    std::vector<RunRequest> requests;
    for (const std::size_t index : indexes) {
      const PageReference& leaf = tree_.leaves[index];
      pages.emplace_back(context_.memory.find_leaf(leaf.location, /*is_use=*/false));
      if (pages.back()->is_empty()) {
        requests.push_back(context_.stripes.create_request(leaf.location, leaf.checksum));
      }
    }
    std::vector<Result<Buffer>> loaded =
        co_await read_runs(context_.store, std::move(requests), Traffic::kBackground,
                           context_.loop.sleep_for(kBackgroundReadTimeout));
    auto next = loaded.begin();
    for (Result<Buffer>& page : pages) {
      if (page->is_empty()) {
        page = std::move(*next++);
      }
    }
    co_return std::move(pages);
  }

  // Keeps the unchanged leaves before `index`, except those that fill up a nearly empty leaf.
  Future<> skip_to_leaf(std::size_t index) {
    while (next_index_ < index && !pending_.empty() && measure_entries(pending_) < kBlockSize / 4) {
      COUNT_PROBE("stripe_volume.joined_leaves");
      std::vector<std::size_t> indexes(tree_.find_next_leaf(next_index_) - next_index_);
      std::iota(indexes.begin(), indexes.end(), next_index_);
      const std::vector<Result<Buffer>> pages = co_await read_leaves(indexes);
      co_await merge_next_leaf(pages);
    }
    keep_leaves(index);
  }

  void keep_leaves(std::size_t end_index) {
    if (next_index_ < end_index) {
      flush_entries();
    }
    for (; next_index_ < end_index; ++next_index_) {
      result_.leaves.push_back(tree_.leaves[next_index_]);
    }
  }

  static Result<std::vector<MapEntry>> decode_pages(std::span<const Result<Buffer>> pages,
                                                    BlockRange range) {
    std::vector<MapEntry> entries;
    for (const Result<Buffer>& page : pages) {
      RETURN_IF_ERROR(page);
      Result<std::vector<MapEntry>> page_entries = decode_leaf(page->get_bytes(), range);
      if (!page_entries.is_ok() || pages.size() == 1) {
        return page_entries;
      }
      entries.insert(entries.end(), page_entries->begin(), page_entries->end());
    }
    return entries;
  }

  Future<> merge_next_leaf(std::span<const Result<Buffer>> pages) {
    const PageReference& leaf = tree_.leaves[next_index_];
    const BlockRange range = tree_.get_leaf_range(next_index_);
    const std::span references = std::span(tree_.leaves).subspan(next_index_, pages.size());
    for (const PageReference& page : references) {
      result_.changed_keys.push_back(page.first_key);
    }
    Result<std::vector<MapEntry>> entries = decode_pages(pages, range);
    if (!entries.is_ok()) {
      defer_changes(range, entries.get_status());
      keep_leaves(next_index_ + pages.size());
      result_.leaves.back().summary.is_stale |= !affected_generations_.empty();
      co_return;
    }
    if (!context_.memory.find_leaf(leaf.location, /*is_use=*/false).is_empty()) {
      cached_ranges_.push_back(range);
    }
    // An unreadable predecessor must not come to cover these blocks.
    if (pending_.empty() && next_index_ > 0 && !pending_key_) {
      pending_key_ = make_leaf_key(range.first);
    }
    next_index_ += pages.size();
    // Entries without data may have to be divided or joined.
    bool copies_unchanged =
        std::ranges::all_of(*entries, [](const MapEntry& entry) { return entry.has_data(); });
    for (const PageReference& page : references) {
      result_.replaced_pages.push_back(page.location);
      copies_unchanged &= !may_have_unneeded_entries(page);
    }
    co_await merge_range(range, std::move(*entries), copies_unchanged);
  }

  // Removes the pages of `entries` from the live bitmaps, except those of the entries that
  // `keep_versions` returns for a segment.
  void drop_entries(const std::vector<MapEntry>& entries,
                    absl::FunctionRef<Versions(BlockRange, Versions)> keep_versions) {
    std::vector<bool> is_kept(entries.size());
    visit_segments(entries, [&](BlockRange segment, Versions versions) {
      for (const MapEntry* entry : keep_versions(segment, versions)) {
        is_kept[static_cast<std::size_t>(entry - entries.data())] = true;
      }
    });
    for (std::size_t index = 0; index < entries.size(); ++index) {
      if (!is_kept[index] && entries[index].has_data()) {
        context_.stripes.remove_live_page(entries[index].location);
      }
    }
  }

  void defer_changes(BlockRange range, const Status& status) {
    COUNT_PROBE("stripe_volume.deferred_changes");
    spdlog::warn("volume_id={}: the map leaf of block={} count={} is unreadable: {}",
                 context_.options.volume_id, range.first, range.count, status);
    std::vector<MapEntry> entries = context_.map.frozen.list_entries(range);
    tree_.deferred.append_entries(range, entries);
    drop_entries(entries, [this](BlockRange segment, Versions versions) {
      for (const MapEntry* entry : versions) {
        result_.deferred.assign_entry(entry->clip_to_range(segment));
      }
      return versions;
    });
  }

  Versions append_segment(BlockRange segment, Versions versions) {
    const Versions needed = generation_tree_.select_needed_versions(versions);
    // Two segments become one only if each has one entry.
    const std::size_t count = pending_.size();
    const bool may_join = needed.size() == 1 && (count < 2 || pending_[count - 2].first_block !=
                                                                  pending_.back().first_block);
    for (const MapEntry* version : needed) {
      const MapEntry entry = version->clip_to_range(segment);
      if (!may_join || !extend_last_entry(pending_, entry)) {
        pending_.push_back(entry);
      }
    }
    return needed;
  }

  void merge_all_entries(BlockRange slice, std::vector<MapEntry> changes,
                         std::span<const MapEntry> leaf_entries) {
    changes.reserve(changes.size() + leaf_entries.size());
    for (const MapEntry& entry : leaf_entries) {
      if (entry.get_range().overlaps(slice)) {
        changes.push_back(entry.clip_to_range(slice));
      }
    }
    drop_entries(changes, [this](BlockRange segment, Versions versions) {
      return append_segment(segment, versions);
    });
  }

  // A checkpoint changes about one entry in 64, so this copies the others in runs.
  void merge_changed_entries(BlockRange slice, std::vector<MapEntry> changes,
                             std::span<const MapEntry> leaf_entries) {
    take_entries_below(leaf_entries, slice.first);
    std::vector<BlockRange> ranges(changes.size());
    std::ranges::transform(changes, ranges.begin(), &MapEntry::get_range);
    std::span<const MapEntry> remainder = leaf_entries;
    for (const BlockRange& range : merge_ranges(std::move(ranges))) {
      take_entries_below(remainder, range.first);
      append_entries(take_entries_below(remainder, range.get_end()), changes);
    }
    drop_entries(changes, [&](BlockRange segment, Versions versions) {
      append_entries(take_entries_below(leaf_entries, segment.first), pending_);
      take_entries_below(leaf_entries, segment.get_end());
      return append_segment(segment, versions);
    });
    append_entries(take_entries_below(leaf_entries, slice.get_end()), pending_);
  }

  Future<> merge_range(BlockRange range, std::vector<MapEntry> leaf_entries,
                       bool copies_unchanged) {
    while (range.count > 0) {
      const BlockRange slice = tree_.deferred.limit_range(
          context_.map.frozen.limit_range(range, kSliceLength), kSliceLength);
      range = {slice.get_end(), range.count - slice.count};
      std::vector<MapEntry> changes = context_.map.frozen.list_entries(slice);
      tree_.deferred.append_entries(slice, changes);
      if (copies_unchanged) {
        merge_changed_entries(slice, std::move(changes), leaf_entries);
      } else {
        merge_all_entries(slice, std::move(changes), leaf_entries);
      }
      while (pending_.size() > kMaxPendingEntryCount) {
        write_leaf(kBlockSize);
      }
      co_await batch_.wait_for_capacity();
      co_await context_.loop.yield_to_requests();
    }
  }

  // Divides the pending entries evenly, so that one insertion does not create a tiny leaf.
  void flush_entries() {
    while (!pending_.empty()) {
      const std::size_t size_bytes = measure_entries(pending_);
      const std::size_t leaf_count = divide_rounding_up(size_bytes, kBlockSize - kLeafSizeSlack);
      write_leaf(size_bytes / leaf_count + kLeafSizeSlack);
    }
    pending_key_.reset();
  }

  void write_leaf(std::size_t size_limit) {
    std::uint64_t key = pending_key_.value_or(make_leaf_key(pending_.front().first_block));
    pending_key_.reset();
    EncodedLeaf encoded = encode_leaf(pending_, size_limit);
    // A leaf ends between segments, and has at least one.
    auto end = std::ranges::upper_bound(pending_, pending_.front().first_block, {},
                                        &MapEntry::first_block);
    const std::uint32_t end_block = encoded.entry_count < pending_.size()
                                        ? pending_[encoded.entry_count].first_block
                                        : UINT32_MAX;
    end = std::ranges::lower_bound(end, pending_.end(), end_block, {}, &MapEntry::first_block);
    const std::span<const MapEntry> entries(pending_.begin(), end);
    for (std::span<const MapEntry> remainder = entries; !remainder.empty(); ++key) {
      if (encoded.entry_count != entries.size()) {
        encoded = encode_leaf(remainder, kBlockSize);
      }
      append_page(key, encoded.page, remainder.first(encoded.entry_count), entries);
      remainder = remainder.subspan(encoded.entry_count);
      if (!remainder.empty()) {
        COUNT_PROBE("stripe_volume.continued_leaf");
      }
    }
    pending_.erase(pending_.begin(), end);
  }

  void append_page(std::uint64_t key, const Buffer& page, std::span<const MapEntry> page_entries,
                   std::span<const MapEntry> leaf_entries) {
    PageReference& reference = result_.leaves.emplace_back(batch_.append_map_page(key, page));
    reference.summary = summarize_leaf_page(page_entries, leaf_entries, volume_generations_);
    result_.changed_keys.push_back(key);
    // A new leaf is cached if it replaces a cached one.
    const std::uint32_t middle = page_entries[page_entries.size() / 2].first_block;
    const auto cached = std::ranges::upper_bound(cached_ranges_, middle, {}, &BlockRange::get_end);
    if (cached != cached_ranges_.end() && cached->first <= middle) {
      context_.memory.insert_leaf(reference.location, page);
    }
  }

  VolumeContext& context_;
  const MapTree& tree_;
  StripeBatch& batch_;
  GenerationTree generation_tree_;
  const GenerationSet volume_generations_;
  const GenerationSet affected_generations_;
  std::size_t next_index_ = 0;     // Of the first old leaf that is neither kept nor merged.
  std::vector<MapEntry> pending_;  // Of merged segments that are in no new leaf yet.
  std::optional<std::uint64_t> pending_key_;
  std::vector<BlockRange> cached_ranges_;
  MergedLeaves result_;
};

}  // namespace

Future<MergedLeaves> merge_leaves(VolumeContext& context, StripeBatch& batch,
                                  const proto::SnapshotCatalog& catalog,
                                  const absl::flat_hash_set<Ordinal>& sparse_stripes) {
  LeafMerger merger(context, batch, catalog);
  co_return co_await merger.merge_all(sparse_stripes);
}

}  // namespace twinblk::stripe
