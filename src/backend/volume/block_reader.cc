#include "backend/volume/block_reader.h"

#include <algorithm>
#include <utility>

#include "backend/volume/stripe_batch.h"

namespace twinblk::stripe {
namespace {

// A scan of the map looks at this much at a time.
constexpr std::size_t kScanLeafCount = 16;
constexpr std::size_t kScanEntryCount = 4096;

// Delays the deletion of the stripes that the map refers to at its construction.
class ReadGuard {
 public:
  explicit ReadGuard(VolumeContext& context)
      : context_(context), count_(context.read_counts.try_emplace(context.read_generation).first) {
    ++count_->second;
  }
  ReadGuard(const ReadGuard&) = delete;
  ReadGuard& operator=(const ReadGuard&) = delete;
  ~ReadGuard() {
    if (--count_->second == 0) {
      if (count_->first < context_.read_generation) {
        context_.changed.notify_all();
      }
      context_.read_counts.erase(count_);
    }
  }

 private:
  VolumeContext& context_;
  std::map<std::uint64_t, std::uint32_t>::iterator count_;
};

// Adds the layer's entries within `gaps` to `entries`, and returns the remaining gaps.
std::vector<BlockRange> fill_gaps(const Overlay& layer, const std::vector<BlockRange>& gaps,
                                  std::vector<MapEntry>& entries) {
  std::vector<BlockRange> remaining;
  for (const BlockRange& gap : gaps) {
    std::uint64_t next_block = gap.first;
    for (const MapEntry& entry : layer.list_entries(gap)) {
      if (entry.first_block > next_block) {
        remaining.push_back({next_block, entry.first_block - next_block});
      }
      next_block = entry.get_end();
      if (entry.location != Location::kUnwritten) {
        entries.push_back(entry);
      }
    }
    if (next_block < gap.get_end()) {
      remaining.push_back({next_block, gap.get_end() - next_block});
    }
  }
  return remaining;
}

// Adds the parts of `source` that are within `gaps` to `entries`.
void copy_entries(const std::vector<MapEntry>& source, const std::vector<BlockRange>& gaps,
                  std::vector<MapEntry>& entries) {
  for (const MapEntry& entry : source) {
    for (auto gap = std::ranges::upper_bound(gaps, entry.first_block, {}, &BlockRange::get_end);
         gap != gaps.end() && gap->first < entry.get_end(); ++gap) {
      entries.push_back(entry.clip_to_range(*gap));
    }
  }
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
  std::vector<std::size_t> extent_indexes;
  std::vector<RunRequest> requests;
};

ReadPlan plan_read(const VolumeContext& context, BlockRange range,
                   const std::vector<MapEntry>& entries) {
  ReadPlan plan;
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
      plan.extents.push_back({entry.get_range(), {.checksums = {entry.checksum}}});
      plan.requests.push_back(context.stripes.create_request(entry.location, entry.checksum));
    }
    previous = entry;
  }
  add_hole(range.get_end());
  return plan;
}

// A stripe or a page that the map needs is damage, not an object that the caller asked for.
Status describe_read_error(VolumeId volume_id, BlockRange range, const Status& status) {
  return make_error(
      status.get_code() == ErrorCode::kNotFound ? ErrorCode::kCorruption : status.get_code(),
      "volume_id={}: cannot read block={} count={}: {}", volume_id, range.first, range.count,
      status);
}

}  // namespace

Future<Status> BlockReader::prepare_lookup(BlockRange range) {
  if (range.first > kAllBlocks.count || range.count > kAllBlocks.count - range.first) {
    co_return make_error(ErrorCode::kInvalidArgument, "block={} count={} exceeds the volume",
                         range.first, range.count);
  }
  while (!context_.tree) {
    CO_RETURN_IF_ERROR(context_.failure);
    if (!context_.load_status.is_ok()) {
      co_return describe_read_error(context_.options.volume_id, range, context_.load_status);
    }
    co_await context_.changed.wait();
  }
  co_return Status{};
}

BlockReader::Layers BlockReader::list_layers(bool includes_uncommitted) const {
  Layers layers{&context_.staged, &context_.sealed, &context_.committed, &context_.frozen,
                &context_.tree->deferred};
  layers.erase(layers.begin(), layers.begin() + (includes_uncommitted ? 0 : 2));
  std::erase_if(layers, [](const Overlay* layer) { return layer->is_empty(); });
  return layers;
}

Future<Result<Buffer>> BlockReader::get_leaf(const PageReference& leaf) {
  if (Buffer page = context_.memory.find_leaf(leaf.location, /*is_use=*/true); !page.is_empty()) {
    return Future<Result<Buffer>>::make_ready(std::move(page));
  }
  const auto [waiters, is_first] = leaf_waiters_.try_emplace(leaf.location);
  Future<Result<Buffer>> page = waiters->second.emplace_back().get_future();
  if (is_first) {
    leaf_loads_.add_task(load_leaf(leaf));
  }
  return page;
}

Future<> BlockReader::load_leaf(PageReference leaf) {
  const ReadGuard guard(context_);
  std::vector<RunRequest> requests(1,
                                   context_.stripes.create_request(leaf.location, leaf.checksum));
  const std::vector<Result<Buffer>> pages =
      co_await read_runs(context_.store, std::move(requests), Traffic::kGuestRead);
  if (pages[0].is_ok()) {
    context_.memory.insert_leaf(leaf.location, *pages[0]);
  }
  const auto waiters = leaf_waiters_.extract(leaf.location);
  for (Promise<Result<Buffer>>& waiter : waiters.mapped()) {
    waiter.set_value(pages[0]);
  }
}

Future<Result<std::vector<MapEntry>>> BlockReader::find_entries(BlockRange range, Layers layers) {
  std::vector<MapEntry> entries;
  std::vector<BlockRange> gaps(range.count > 0 ? 1 : 0, range);
  for (const Overlay* layer : layers) {
    gaps = fill_gaps(*layer, gaps, entries);
  }
  const MapTree& tree = *context_.tree;
  std::vector<std::pair<BlockRange, Future<Result<Buffer>>>> leaves;
  std::size_t index = 0;
  for (const BlockRange& gap : gaps) {
    for (index = std::max(index, find_page_index(tree.leaves, gap.first));
         index < tree.leaves.size() && tree.leaves[index].first_key < gap.get_end(); ++index) {
      leaves.emplace_back(tree.get_leaf_range(index).intersect(range),
                          get_leaf(tree.leaves[index]));
    }
  }
  for (std::pair<BlockRange, Future<Result<Buffer>>>& leaf : leaves) {
    const Result<Buffer> page = co_await leaf.second;
    if (!page.is_ok()) {
      co_return describe_read_error(context_.options.volume_id, leaf.first, page.get_status());
    }
    const Result<std::vector<MapEntry>> leaf_entries = decode_leaf(page->get_bytes(), leaf.first);
    CO_RETURN_IF_ERROR(leaf_entries);
    copy_entries(*leaf_entries, gaps, entries);
  }
  std::ranges::sort(entries, {}, &MapEntry::first_block);
  co_return std::move(entries);
}

Future<Result<std::vector<Extent>>> BlockReader::read_blocks(BlockRange range) {
  const Status status = co_await prepare_lookup(range);
  CO_RETURN_IF_ERROR(status);
  const ReadGuard guard(context_);
  const Result<std::vector<MapEntry>> entries = co_await find_entries(range, list_layers(true));
  CO_RETURN_IF_ERROR(entries);
  ReadPlan plan = plan_read(context_, range, *entries);
  std::vector<Result<Buffer>> buffers =
      co_await read_runs(context_.store, std::move(plan.requests), Traffic::kGuestRead);
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    Extent& extent = plan.extents[plan.extent_indexes[index]];
    if (!buffers[index].is_ok()) {
      // After a failure, uncommitted stripes are dropped and a later holder deletes others.
      CO_RETURN_IF_ERROR(context_.failure);
      co_return describe_read_error(context_.options.volume_id, extent.range,
                                    buffers[index].get_status());
    }
    extent.data.bytes = std::move(*buffers[index]);
  }
  co_return std::move(plan.extents);
}

Future<Status> BlockReader::visit_entries(BlockRange range, bool includes_uncommitted,
                                          absl::FunctionRef<void(const MapEntry&)> visit_entry) {
  const Status status = co_await prepare_lookup(range);
  CO_RETURN_IF_ERROR(status);
  while (range.count > 0) {
    BlockRange slice = range;
    const std::vector<PageReference>& leaves = context_.tree->leaves;
    if (const std::size_t end = find_page_index(leaves, range.first) + kScanLeafCount;
        end < leaves.size()) {
      slice.count = std::min(slice.count, leaves[end].first_key - slice.first);
    }
    Layers layers = list_layers(includes_uncommitted);
    for (const Overlay* layer : layers) {
      if (const auto first = layer->list_entries(slice, kScanEntryCount);
          first.size() == kScanEntryCount) {
        slice.count = first.back().get_end() - slice.first;
      }
    }
    const Result<std::vector<MapEntry>> entries = co_await find_entries(slice, std::move(layers));
    CO_RETURN_IF_ERROR(entries);
    std::ranges::for_each(*entries, visit_entry);
    range = {slice.get_end(), range.count - slice.count};
    co_await context_.loop.yield_to_small_requests();
  }
  co_return Status{};
}

Future<Result<WrittenRanges>> BlockReader::find_written_ranges(BlockRange range) {
  WrittenRanges ranges;
  const auto add_entry = [&ranges](const MapEntry& entry) {
    append_range(entry.has_data() ? ranges.allocated : ranges.zeroed, entry.get_range());
  };
  const Status status = co_await visit_entries(range, /*includes_uncommitted=*/true, add_entry);
  CO_RETURN_IF_ERROR(status);
  co_return std::move(ranges);
}

Future<Result<MapDigest>> BlockReader::compute_map_digest() {
  const Semaphore::Permit permit = co_await context_.commit_mutex.acquire();
  CO_RETURN_IF_ERROR(context_.failure);
  MapDigest digest{get_root_version(context_.root)};
  const auto add_entry = [&digest](const MapEntry& entry) { digest.value += hash_entry(entry); };
  const Status status =
      co_await visit_entries(kAllBlocks, /*includes_uncommitted=*/false, add_entry);
  CO_RETURN_IF_ERROR(status);
  co_return digest;
}

}  // namespace twinblk::stripe
