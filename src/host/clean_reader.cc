#include "host/clean_reader.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/probe.h"

namespace twinblk {
namespace {

using ReadResult = Result<std::vector<Extent>>;

// One paid I/O, which a separate read would cost as well.
constexpr std::uint64_t kMaxSpannedBlockCount = 4;

Future<ReadResult> join_reads(std::vector<Future<ReadResult>> reads) {
  std::vector<Extent> extents;
  for (Future<ReadResult>& read : reads) {
    ReadResult result = co_await read;
    CO_RETURN_IF_ERROR(result);
    std::ranges::move(*result, std::back_inserter(extents));
  }
  co_return extents;
}

// `extents` cover `ranges`, and both are sorted.
std::vector<Extent> select_ranges(const std::vector<Extent>& extents,
                                  const std::vector<BlockRange>& ranges) {
  std::vector<Extent> selected;
  auto extent = extents.begin();
  for (BlockRange range : ranges) {
    while (range.count > 0) {
      while (extent->range.get_end() <= range.first) {
        ++extent;
      }
      const BlockRange part = extent->range.intersect(range);
      selected.push_back(
          {part, extent->is_zero()
                     ? BlockData()
                     : extent->data.get_slice(part.first - extent->range.first, part.count)});
      range = {part.get_end(), range.count - part.count};
    }
  }
  return selected;
}

Future<ReadResult> read_span(BackendVolume& backend, std::vector<BlockRange> ranges) {
  const BlockRange span{ranges.front().first, ranges.back().get_end() - ranges.front().first};
  ReadResult extents = co_await backend.read(span);
  if (ranges.size() == 1) {
    co_return extents;
  }
  if (extents.is_ok()) {
    co_return select_ranges(*extents, ranges);
  }
  COUNT_PROBE("host.spanning_read_failed");
  std::vector<Future<ReadResult>> reads;
  reads.reserve(ranges.size());
  for (const BlockRange& range : ranges) {
    reads.push_back(backend.read(range));
  }
  Future<ReadResult> result = join_reads(std::move(reads));
  co_return co_await result;
}

}  // namespace

Future<ReadResult> read_clean_blocks(BackendVolume& backend, BlockRange range,
                                     const DirtyExtents& dirty_extents) {
  if (dirty_extents.empty()) {
    return backend.read(range);
  }
  std::vector<Future<ReadResult>> reads;
  std::vector<BlockRange> span;
  const auto add_clean_range = [&](std::uint64_t first, std::uint64_t end) {
    if (first == end) {
      return;
    }
    if (!span.empty() && first - span.back().get_end() > kMaxSpannedBlockCount) {
      reads.push_back(read_span(backend, std::exchange(span, {})));
    }
    span.push_back({first, end - first});
  };
  std::uint64_t next_block = range.first;
  for (const DirtyExtent& extent : dirty_extents) {
    add_clean_range(std::exchange(next_block, extent.range.get_end()), extent.range.first);
  }
  add_clean_range(next_block, range.get_end());
  if (!span.empty()) {
    reads.push_back(read_span(backend, std::move(span)));
  }
  return join_reads(std::move(reads));
}

}  // namespace twinblk
