#include "backend/volume/block_reader.h"

#include <algorithm>
#include <utility>

#include "backend/volume/stripe_batch.h"
#include "base/block_ranges.h"

namespace twinblk::stripe {
namespace {

// A scan of the map looks at this much at a time.
constexpr std::size_t kScanLeafCount = 16;
constexpr std::size_t kScanEntryCount = 4096;
constexpr std::size_t kScanSummaryCount = 4096;

bool is_valid_range(BlockRange range) {
  return range.first <= kAllBlocks.count && range.count <= kAllBlocks.count - range.first;
}

// True if each block of `range` has one of the sorted `entries`, of at least `min_generation`.
bool covers_range(const std::vector<MapEntry>& entries, BlockRange range,
                  std::uint64_t min_generation) {
  std::uint64_t next_block = range.first;
  for (auto entry = std::ranges::upper_bound(entries, range.first, {}, &MapEntry::get_end);
       entry != entries.end() && next_block < range.get_end() && entry->first_block <= next_block &&
       entry->generation >= min_generation;
       ++entry) {
    next_block = entry->get_end();
  }
  return next_block >= range.get_end();
}

Location get_visible_location(Versions versions, const GenerationSet& generations) {
  const MapEntry* entry = find_visible_version(versions, generations);
  return entry != nullptr ? entry->location : Location::kUnwritten;
}

void append_range(std::vector<BlockRange>& ranges, BlockRange range) {
  if (!ranges.empty() && ranges.back().get_end() == range.first) {
    ranges.back().count += range.count;
  } else {
    ranges.push_back(range);
  }
}

// The extents of a read. Those at `extent_indexes` await the bytes of `requests`.
struct ReadPlan {
  std::vector<Extent> extents;
  absl::InlinedVector<std::size_t, 4> extent_indexes;
  std::vector<RunRequest> requests;
};

ReadPlan plan_read(const VolumeContext& context, BlockRange range,
                   const std::vector<MapEntry>& entries) {
  ReadPlan plan;
  plan.extents.reserve(entries.size());
  plan.requests.reserve(entries.size());
  MapEntry previous{narrow_to_32_bits(range.first), 0};
  const auto add_hole = [&](std::uint64_t end) {
    if (end > previous.get_end()) {
      plan.extents.push_back({{previous.get_end(), end - previous.get_end()}, {}, true});
    }
  };
  for (const MapEntry& entry : entries) {
    add_hole(entry.first_block);
    const auto buffer = context.unwritten_stripes.find(get_ordinal(entry.location));
    if (!entry.has_data()) {
      plan.extents.push_back({entry.get_range(), {}, entry.location == Location::kUnwritten});
    } else if (buffer != context.unwritten_stripes.end() &&
               get_page(entry.location) < buffer->second->get_page_count()) {
      plan.extents.push_back(
          {entry.get_range(), buffer->second->get_page(get_page(entry.location))});
    } else if (entry.continues_run(previous) && plan.extents.back().is_zero()) {
      ++plan.extents.back().range.count;
      plan.extents.back().data.checksums.push_back(entry.checksum);
      plan.requests.back().run.checksums.push_back(entry.checksum);
    } else {
      plan.extent_indexes.push_back(plan.extents.size());
      plan.extents.push_back({entry.get_range(),
                              {.checksums = {entry.checksum},
                               .key_id = context.stripes.get_key_id(get_ordinal(entry.location))}});
      plan.requests.push_back(context.stripes.create_request(entry.location, entry.checksum));
    }
    previous = entry;
  }
  add_hole(range.get_end());
  return plan;
}

}  // namespace

Status describe_read_error(VolumeId volume_id, BlockRange range, const Status& status) {
  return make_error(
      status.get_code() == ErrorCode::kNotFound ? ErrorCode::kCorruption : status.get_code(),
      "volume_id={}: cannot read block={} count={}: {}", volume_id, range.first, range.count,
      status);
}

Future<Status> BlockReader::prepare_lookup(BlockRange range) {
  if (!is_valid_range(range)) {
    co_return make_error(ErrorCode::kInvalidArgument, "block={} count={} exceeds the volume",
                         range.first, range.count);
  }
  while (!context_.map.tree) {
    CO_RETURN_IF_ERROR(context_.commits.get_failure());
    if (!context_.map.load_status.is_ok()) {
      co_return describe_read_error(context_.options.volume_id, range, context_.map.load_status);
    }
    co_await context_.changed.wait();
  }
  co_return Status{};
}

Future<Status> BlockReader::prepare_read(BlockRange range, ReadSource source) {
  const Status status = co_await prepare_lookup(range);
  CO_RETURN_IF_ERROR(status);
  if (source.generations->empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "volume_id={} is deleted",
                         context_.options.volume_id);
  }
  co_return Status{};
}

Future<Result<Buffer>> BlockReader::get_leaf(const PageReference& leaf, StripeStore& store) {
  if (Buffer page = context_.memory.find_leaf(leaf.location, /*is_use=*/true); !page.is_empty()) {
    return Future<Result<Buffer>>::make_ready(std::move(page));
  }
  // Another payer's store may be throttled, or destroyed before a second waiter has its page.
  if (&store != &context_.store) {
    return read_leaf(leaf, store);
  }
  const auto [waiters, is_first] = leaf_waiters_.try_emplace(leaf.location);
  Future<Result<Buffer>> page = waiters->second.emplace_back().get_future();
  if (is_first) {
    leaf_loads_.add_task(read_shared_leaf(leaf));
  }
  return page;
}

Future<Result<Buffer>> BlockReader::read_leaf(PageReference leaf, StripeStore& store) {
  const DeletionQueue::ReadGuard guard(context_.deletions);
  std::vector<RunRequest> requests(1,
                                   context_.stripes.create_request(leaf.location, leaf.checksum));
  std::vector<Result<Buffer>> pages =
      co_await read_runs(store, std::move(requests), Traffic::kGuestRead);
  if (pages[0].is_ok()) {
    context_.memory.insert_leaf(leaf.location, *pages[0]);
  }
  co_return std::move(pages[0]);
}

Future<> BlockReader::read_shared_leaf(PageReference leaf) {
  const Result<Buffer> page = co_await read_leaf(leaf, context_.store);
  const auto waiters = leaf_waiters_.extract(leaf.location);
  for (Promise<Result<Buffer>>& waiter : waiters.mapped()) {
    waiter.set_value(page);
  }
}

// Omits the pages that cannot hold an entry that a state with `generations` sees.
BlockReader::Lookup BlockReader::plan_lookup(BlockRange range,
                                             const GenerationSet& generations) const {
  Lookup lookup{range};
  if (range.count == 0 || generations.empty()) {
    return lookup;
  }
  for (const Overlay* overlay : context_.map.list_overlays()) {
    overlay->append_entries(range, lookup.entries);
  }
  if (!lookup.entries.empty()) {
    lookup.entries = list_visible_entries(lookup.entries, generations);
  }
  const MapTree& tree = *context_.map.tree;
  const std::uint64_t highest = generations.back().get_end() - 1;
  for (std::size_t leaf = tree.find_leaf(range.first);
       leaf < tree.leaves.size() && tree.leaves[leaf].get_first_block() < range.get_end();) {
    const BlockRange part = tree.get_leaf_range(leaf).intersect(range);
    const std::size_t end = tree.find_next_leaf(leaf);
    for (std::size_t index = std::exchange(leaf, end); index < end; ++index) {
      // A relocated or flattened entry of an overlay may be older than the leaf's.
      const Generation generation = tree.leaves[index].summary.max_generation;
      if (covers_range(lookup.entries, part, std::min<std::uint64_t>(generation, highest))) {
        break;
      }
      if (index + 1 == end || tree.leaves[index + 1].summary.max_generation < highest) {
        lookup.page_indexes.push_back(index);
      }
      // A leaf with another page is one segment, so this entry hides that page's.
      if (has_generation(generations, generation)) {
        break;
      }
    }
  }
  return lookup;
}

// Covers a prefix of `remainder`, and omits the leaves whose blocks have no entry of `generations`.
BlockReader::Lookup BlockReader::plan_scan(BlockRange remainder,
                                           const GenerationSet& generations) const {
  Lookup lookup{remainder};
  const auto overlays = context_.map.list_committed_overlays();
  for (const Overlay* overlay : overlays) {
    lookup.range = overlay->limit_range(lookup.range, kScanEntryCount);
  }
  const MapTree& tree = *context_.map.tree;
  const std::size_t first_leaf = tree.find_leaf(remainder.first);
  std::uint64_t next_block = remainder.first;
  for (std::size_t leaf = first_leaf; next_block < lookup.range.get_end() &&
                                      lookup.page_indexes.size() < kScanLeafCount &&
                                      leaf < first_leaf + kScanSummaryCount;) {
    const BlockRange part = tree.get_leaf_range(leaf).intersect(lookup.range);
    next_block = part.get_end();
    const std::size_t entry_count = lookup.entries.size();
    for (const Overlay* overlay : overlays) {
      overlay->append_entries(part, lookup.entries);
    }
    const std::size_t end = std::min(tree.find_next_leaf(leaf), tree.leaves.size());
    const bool is_needed =
        std::ranges::any_of(
            std::span(lookup.entries).subspan(entry_count),
            [&](const MapEntry& entry) { return has_generation(generations, entry.generation); }) ||
        std::ranges::any_of(std::span(tree.leaves).subspan(leaf, end - leaf),
                            [&](const PageReference& page) {
                              return page.summary.may_have_generations(generations);
                            });
    for (std::size_t index = std::exchange(leaf, end); is_needed && index < end; ++index) {
      lookup.page_indexes.push_back(index);
    }
  }
  lookup.range.count = next_block - remainder.first;
  return lookup;
}

Future<Result<std::vector<MapEntry>>> BlockReader::load_entries(Lookup lookup, StripeStore& store) {
  absl::InlinedVector<std::pair<BlockRange, Future<Result<Buffer>>>, 1> leaves;
  leaves.reserve(lookup.page_indexes.size());
  for (const std::size_t index : lookup.page_indexes) {
    leaves.emplace_back(context_.map.tree->get_leaf_range(index).intersect(lookup.range),
                        get_leaf(context_.map.tree->leaves[index], store));
  }
  for (std::pair<BlockRange, Future<Result<Buffer>>>& leaf : leaves) {
    const Result<Buffer> page = co_await leaf.second;
    if (!page.is_ok()) {
      co_return describe_read_error(context_.options.volume_id, leaf.first, page.get_status());
    }
    Result<std::vector<MapEntry>> entries = decode_leaf(page->get_bytes(), leaf.first);
    CO_RETURN_IF_ERROR(entries);
    if (lookup.entries.empty()) {
      lookup.entries = *std::move(entries);
    } else {
      lookup.entries.insert(lookup.entries.end(), entries->begin(), entries->end());
    }
  }
  co_return std::move(lookup.entries);
}

Future<Result<std::vector<Extent>>> BlockReader::read_blocks(BlockRange range, ReadSource source) {
  if (!context_.map.tree || !is_valid_range(range) || source.generations->empty()) {
    const Status status = co_await prepare_read(range, source);
    CO_RETURN_IF_ERROR(status);
  }
  const DeletionQueue::ReadGuard guard(context_.deletions);
  // A revert replaces the volume's generations.
  const std::shared_ptr<const GenerationSet> generations = source.generations;
  const Result<std::vector<MapEntry>> entries =
      co_await load_entries(plan_lookup(range, *generations), source.store);
  CO_RETURN_IF_ERROR(entries);
  const std::vector<MapEntry> visible = list_visible_entries(*entries, *generations);
  if (const auto lost = std::ranges::find(visible, Location::kLost, &MapEntry::location);
      lost != visible.end()) {
    co_return describe_read_error(context_.options.volume_id, lost->get_range(),
                                  Status(ErrorCode::kCorruption, "its last write is lost"));
  }
  ReadPlan plan = plan_read(context_, range, visible);
  std::vector<Result<Buffer>> buffers =
      co_await read_runs(source.store, std::move(plan.requests), Traffic::kGuestRead);
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    Extent& extent = plan.extents[plan.extent_indexes[index]];
    if (!buffers[index].is_ok()) {
      // After a failure, uncommitted stripes are dropped and a later holder deletes others.
      CO_RETURN_IF_ERROR(context_.commits.get_failure());
      co_return describe_read_error(context_.options.volume_id, extent.range,
                                    buffers[index].get_status());
    }
    extent.data.bytes = std::move(*buffers[index]);
  }
  co_return std::move(plan.extents);
}

Future<Result<WrittenRanges>> BlockReader::find_written_ranges(BlockRange range,
                                                               ReadSource source) {
  WrittenRanges ranges;
  do {
    const Status status = co_await prepare_read(range, source);
    CO_RETURN_IF_ERROR(status);
    BlockRange slice = range;
    const MapTree& tree = *context_.map.tree;
    if (const std::size_t last = tree.find_leaf(range.first) + kScanLeafCount - 1;
        last < tree.leaves.size()) {
      slice.count = std::min(slice.count, tree.get_leaf_range(last).get_end() - slice.first);
    }
    for (const Overlay* overlay : context_.map.list_overlays()) {
      slice = overlay->limit_range(slice, kScanEntryCount);
    }
    const std::shared_ptr<const GenerationSet> generations = source.generations;
    const Result<std::vector<MapEntry>> entries =
        co_await load_entries(plan_lookup(slice, *generations), source.store);
    CO_RETURN_IF_ERROR(entries);
    for (const MapEntry& entry : list_visible_entries(*entries, *generations)) {
      if (entry.location != Location::kUnwritten) {
        append_range(entry.location == Location::kZeroed ? ranges.zeroed : ranges.allocated,
                     entry.get_range());
      }
      if (entry.location == Location::kLost) {
        append_range(ranges.lost, entry.get_range());
      }
    }
    range = {slice.get_end(), range.count - slice.count};
    co_await context_.loop.yield_to_small_requests();
  } while (range.count > 0);
  co_return std::move(ranges);
}

Future<Result<WrittenRanges>> BlockReader::find_written_ranges_by_leaf(BlockRange range,
                                                                       ReadSource source) {
  WrittenRanges ranges;
  while (range.count > 0) {
    const MapTree& tree = *context_.map.tree;
    const BlockRange part = tree.get_leaf_range(tree.find_leaf(range.first)).intersect(range);
    range = {part.get_end(), range.count - part.count};
    Result<WrittenRanges> written = co_await find_written_ranges(part, source);
    if (written.get_status().get_code() == ErrorCode::kCorruption) {
      written = WrittenRanges{.allocated = {part}};
    }
    CO_RETURN_IF_ERROR(written);
    for (const auto list :
         {&WrittenRanges::allocated, &WrittenRanges::zeroed, &WrittenRanges::lost}) {
      for (const BlockRange& item : (*written).*list) {
        append_range(ranges.*list, item);
      }
    }
  }
  co_return std::move(ranges);
}

Future<Status> BlockReader::scan_segments(BlockRange range, GenerationSet generations,
                                          SegmentVisitor visit_segment) {
  const Status status = co_await prepare_lookup(range);
  CO_RETURN_IF_ERROR(status);
  while (range.count > 0) {
    Lookup lookup = plan_scan(range, generations);
    range = {lookup.range.get_end(), range.count - lookup.range.count};
    const Result<std::vector<MapEntry>> entries =
        co_await load_entries(std::move(lookup), context_.store);
    CO_RETURN_IF_ERROR(entries);
    visit_segments(*entries, visit_segment);
    co_await context_.loop.yield_to_requests();
  }
  co_return Status{};
}

Future<Result<std::vector<BlockRange>>> BlockReader::find_changed_ranges(BlockRange range,
                                                                         GenerationSet first,
                                                                         GenerationSet second) {
  std::vector<BlockRange> ranges;
  const auto compare_states = [&](BlockRange segment, Versions versions) {
    if (get_visible_location(versions, first) != get_visible_location(versions, second)) {
      append_range(ranges, segment);
    }
  };
  const Status status =
      co_await scan_segments(range, list_differing_generations(first, second), compare_states);
  CO_RETURN_IF_ERROR(status);
  co_return std::move(ranges);
}

Future<Result<std::vector<BlockRange>>> BlockReader::find_inherited_ranges(BlockRange range) {
  Status status = co_await prepare_lookup(range);
  CO_RETURN_IF_ERROR(status);
  range.count =
      std::clamp(get_lower_block_count(context_.commits.get_root()), range.first, range.get_end()) -
      range.first;
  // An entry must not be judged by an older catalog, which lacks the snapshots that precede it.
  std::shared_ptr<const proto::SnapshotCatalog> catalog = context_.map.catalog;
  GenerationTree tree(*catalog);
  if (!tree.has_state_without_version({})) {
    co_return std::vector<BlockRange>();
  }
  std::vector<BlockRange> covered;
  const auto add_segment = [&](BlockRange segment, Versions versions) {
    if (catalog != context_.map.catalog) {
      catalog = context_.map.catalog;
      tree = GenerationTree(*catalog);
    }
    if (!tree.has_state_without_version(versions)) {
      append_range(covered, segment);
    }
  };
  status = co_await scan_segments(range, GenerationSet(1, kAllGenerations), add_segment);
  CO_RETURN_IF_ERROR(status);
  co_return subtract_ranges(std::vector(1, range), covered);
}

Future<Result<MapDigest>> BlockReader::compute_map_digest() {
  const Semaphore::Permit permit = co_await context_.commits.acquire_mutex();
  CO_RETURN_IF_ERROR(context_.commits.get_failure());
  MapDigest digest{context_.commits.get_version()};
  const auto add_segment = [&digest](BlockRange segment, Versions versions) {
    for (const MapEntry* entry : versions) {
      digest.value += hash_entry(entry->clip_to_range(segment));
    }
  };
  const Status status =
      co_await scan_segments(kAllBlocks, GenerationSet(1, kAllGenerations), add_segment);
  CO_RETURN_IF_ERROR(status);
  co_return digest;
}

}  // namespace twinblk::stripe
