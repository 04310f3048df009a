#include "manager/volumes/block_scan.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk {
namespace {

using Ranges = std::vector<BlockRange>;

// A range that fails is read again in this many concurrent parts, so a batch takes three more
// steps.
constexpr std::uint64_t kSplitCount = 16;

}  // namespace

Future<Result<Ranges>> find_unreadable_ranges(BackendVolume& volume, BlockRange range,
                                              std::vector<Extent>& readable) {
  const Result<std::vector<Extent>> extents = co_await volume.read(range);
  Ranges unreadable;
  if (extents.get_status().get_code() != ErrorCode::kCorruption) {
    CO_RETURN_IF_ERROR(extents);
    std::ranges::copy(*extents, std::back_inserter(readable));
    co_return unreadable;
  }
  if (range.count == 1) {
    COUNT_PROBE("manager.unreadable_block_salvaged");
    unreadable.push_back(range);
    co_return unreadable;
  }
  const std::uint64_t part_block_count = divide_rounding_up(range.count, kSplitCount);
  std::vector<Future<Result<Ranges>>> reads;
  for (std::uint64_t first = range.first; first < range.get_end(); first += part_block_count) {
    reads.push_back(
        find_unreadable_ranges(volume, range.intersect({first, part_block_count}), readable));
  }
  for (Future<Result<Ranges>>& read : reads) {
    const Result<Ranges> part = co_await read;
    CO_RETURN_IF_ERROR(part);
    unreadable.insert(unreadable.end(), part->begin(), part->end());
  }
  co_return merge_ranges(std::move(unreadable));
}

Ranges split_into_batches(const Ranges& ranges) {
  Ranges batches;
  for (const BlockRange& range : ranges) {
    for (std::uint64_t block = range.first; block < range.get_end();
         block = batches.back().get_end()) {
      if (batches.empty() || block >= batches.back().first + kScanBatchBlockCount) {
        batches.push_back({block, 0});
      }
      batches.back().count = std::min(range.get_end() - batches.back().first, kScanBatchBlockCount);
    }
  }
  return batches;
}

}  // namespace twinblk
