#include "backend/volume/maintenance/leaf_merger.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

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

// Applies sorted changes to sorted entries.
class EntryMerger {
 public:
  EntryMerger(StripeTable& stripes, std::vector<MapEntry> entries, std::vector<MapEntry>& output,
              bool keeps_unwritten)
      : stripes_(stripes),
        entries_(std::move(entries)),
        output_(output),
        keeps_unwritten_(keeps_unwritten) {}

  void apply_change(const MapEntry& change) {
    for (; index_ < entries_.size() && entries_[index_].first_block < change.get_end(); ++index_) {
      MapEntry& entry = entries_[index_];
      if (entry.first_block < change.first_block) {
        append_entry(entry.clip_to_range({0, change.first_block}));
      } else if (entry.has_data()) {
        stripes_.remove_live_page(entry.location);
      }
      if (entry.get_end() > change.get_end()) {
        entry = entry.clip_to_range({change.get_end(), kAllBlocks.count});
        break;
      }
    }
    append_entry(change);
  }

  void append_remainder() {
    for (; index_ < entries_.size(); ++index_) {
      append_entry(entries_[index_]);
    }
  }

 private:
  void append_entry(const MapEntry& entry) {
    if (!entry.has_data() && !output_.empty() && output_.back().location == entry.location &&
        output_.back().get_end() == entry.first_block) {
      output_.back().block_count += entry.block_count;
    } else if (keeps_unwritten_ || entry.location != Location::kUnwritten) {
      output_.push_back(entry);
    }
  }

  StripeTable& stripes_;
  std::vector<MapEntry> entries_;
  std::size_t index_ = 0;
  std::vector<MapEntry>& output_;
  bool keeps_unwritten_;
};

class LeafMerger {
 public:
  LeafMerger(VolumeContext& context, StripeBatch& batch)
      : context_(context), tree_(*context.tree), batch_(batch) {}

  Future<MergedLeaves> merge_all(const absl::flat_hash_set<Ordinal>& sparse_stripes) {
    std::vector<std::size_t> dirty_indexes;
    for (std::size_t index = 0; index < tree_.leaves.size(); ++index) {
      const BlockRange range = tree_.get_leaf_range(index);
      if (context_.frozen.overlaps_range(range) || tree_.deferred.overlaps_range(range) ||
          sparse_stripes.contains(get_ordinal(tree_.leaves[index].location))) {
        dirty_indexes.push_back(index);
      }
      if (index % kSliceLength == 0) {
        co_await context_.loop.yield_to_requests();
      }
    }
    if (tree_.leaves.empty()) {
      co_await merge_range(kAllBlocks, std::vector<MapEntry>());
    }
    for (std::span<const std::size_t> remainder = dirty_indexes; !remainder.empty();) {
      const auto indexes = remainder.first(std::min(remainder.size(), kMaxLeafReadCount));
      remainder = remainder.subspan(indexes.size());
      const std::vector<Result<Buffer>> pages = co_await read_leaves(indexes);
      for (std::size_t position = 0; position < indexes.size(); ++position) {
        co_await skip_to_leaf(indexes[position]);
        co_await merge_next_leaf(pages[position]);
      }
    }
    co_await skip_to_leaf(tree_.leaves.size());
    flush_entries();
    co_return std::move(result_);
  }

 private:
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
      const std::vector<Result<Buffer>> pages = co_await read_leaves(std::span(&next_index_, 1));
      co_await merge_next_leaf(pages[0]);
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

  Future<> merge_next_leaf(const Result<Buffer>& page) {
    const PageReference& leaf = tree_.leaves[next_index_];
    const BlockRange range = tree_.get_leaf_range(next_index_);
    Result<std::vector<MapEntry>> entries =
        page.is_ok() ? decode_leaf(page->get_bytes(), range) : page.get_status();
    if (!entries.is_ok()) {
      defer_changes(range, entries.get_status());
      keep_leaves(next_index_ + 1);
      co_return;
    }
    if (!context_.memory.find_leaf(leaf.location, /*is_use=*/false).is_empty()) {
      cached_ranges_.push_back(range);
    }
    // An unreadable predecessor must not come to cover these blocks.
    if (pending_.empty() && next_index_ > 0) {
      pending_key_ = leaf.first_key;
    }
    result_.changed_keys.push_back(leaf.first_key);
    ++next_index_;
    if (tree_.deferred.overlaps_range(range)) {
      entries = merge_changes(std::move(*entries), tree_.deferred.list_entries(range));
    }
    co_await merge_range(range, std::move(*entries));
  }

  std::vector<MapEntry> merge_changes(std::vector<MapEntry> entries,
                                      const std::vector<MapEntry>& changes) {
    std::vector<MapEntry> output;
    EntryMerger merger(context_.stripes, std::move(entries), output, /*keeps_unwritten=*/true);
    for (const MapEntry& change : changes) {
      merger.apply_change(change);
    }
    merger.append_remainder();
    return output;
  }

  void defer_changes(BlockRange range, const Status& status) {
    COUNT_PROBE("stripe_volume.deferred_changes");
    spdlog::warn("volume_id={}: the map leaf of block={} count={} is unreadable: {}",
                 context_.options.volume_id, range.first, range.count, status);
    for (const MapEntry& entry :
         merge_changes(tree_.deferred.list_entries(range), context_.frozen.list_entries(range))) {
      result_.deferred.assign_entry(entry);
    }
  }

  Future<> merge_range(BlockRange range, std::vector<MapEntry> entries) {
    EntryMerger merger(context_.stripes, std::move(entries), pending_, /*keeps_unwritten=*/false);
    while (range.count > 0) {
      for (const MapEntry& change : context_.frozen.list_next_slice(range)) {
        merger.apply_change(change);
      }
      if (range.count == 0) {
        merger.append_remainder();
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
    const EncodedLeaf encoded = encode_leaf(pending_, size_limit);
    const std::uint64_t key = pending_key_.value_or(pending_.front().first_block);
    pending_key_.reset();
    const PageReference leaf = batch_.append_map_page(key, encoded.page);
    result_.leaves.push_back(leaf);
    result_.changed_keys.push_back(key);
    // A new leaf is cached if it replaces a cached one.
    const std::uint32_t middle = pending_[encoded.entry_count / 2].first_block;
    const auto cached = std::ranges::upper_bound(cached_ranges_, middle, {}, &BlockRange::get_end);
    if (cached != cached_ranges_.end() && cached->first <= middle) {
      context_.memory.insert_leaf(leaf.location, encoded.page);
    }
    pending_.erase(pending_.begin(),
                   pending_.begin() + static_cast<std::ptrdiff_t>(encoded.entry_count));
  }

  VolumeContext& context_;
  const MapTree& tree_;
  StripeBatch& batch_;
  std::size_t next_index_ = 0;     // Of the first old leaf that is neither kept nor merged.
  std::vector<MapEntry> pending_;  // Merged, but in no new leaf yet.
  std::optional<std::uint64_t> pending_key_;
  std::vector<BlockRange> cached_ranges_;
  MergedLeaves result_;
};

}  // namespace

Future<MergedLeaves> merge_leaves(VolumeContext& context, StripeBatch& batch,
                                  const absl::flat_hash_set<Ordinal>& sparse_stripes) {
  LeafMerger merger(context, batch);
  co_return co_await merger.merge_all(sparse_stripes);
}

}  // namespace twinblk::stripe
