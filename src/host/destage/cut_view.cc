#include "host/destage/cut_view.h"

#include <algorithm>
#include <utility>

#include "backend/api/extents.h"
#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kRecordsPerSlice = 64;
constexpr Duration kRetryInterval = std::chrono::milliseconds(20);

}  // namespace

CutView::CutView(EventLoop& loop, VolumeContents& contents, BackendVolume& stored)
    : loop_(loop),
      contents_(contents),
      stored_(stored),
      cut_(contents.get_index().get_committed_sequence()) {}

Future<> CutView::load_index() {
  const DirtyIndex& index = contents_.get_index();
  for (Sequence sequence = index.get_destaged_sequence() + 1; sequence <= cut_;
       sequence = std::max(sequence, index.get_destaged_sequence()) + 1) {
    assign_range(records_, index.get_header(sequence).range, Entry{.sequence = sequence});
    if (to_integer(sequence) % kRecordsPerSlice == 0) {
      co_await loop_.yield_to_requests();
    }
  }
}

std::vector<DirtyExtent> CutView::find_dirty_extents(BlockRange range) const {
  std::vector<DirtyExtent> extents;
  for (auto record = records_.lower_bound(narrow_to_32_bits(range.first));
       record != records_.end() && record->second.first_block < range.get_end(); ++record) {
    const Entry& entry = record->second;
    if (entry.sequence > contents_.get_index().get_destaged_sequence()) {
      extents.push_back(
          {range.intersect({entry.first_block, record->first - entry.first_block + 1ULL}),
           entry.sequence});
    }
  }
  return extents;
}

Future<Result<std::vector<Extent>>> CutView::read(BlockRange range) {
  while (true) {
    Result<std::vector<Extent>> extents = co_await read_once(range);
    if (extents.get_status().get_code() != ErrorCode::kUnavailable) {
      co_return std::move(extents);
    }
    co_await loop_.sleep_for(kRetryInterval);
  }
}

Future<Result<std::vector<Extent>>> CutView::read_once(BlockRange range) {
  std::vector<BlockRange> dirty_ranges;
  std::vector<Future<Result<Extent>>> log_reads;
  for (const DirtyExtent& extent : find_dirty_extents(range)) {
    COUNT_PROBE("image.dirty_blocks_copied");
    dirty_ranges.push_back(extent.range);
    log_reads.push_back(contents_.read_dirty_extent(extent));
  }
  ExtentReads backend_reads;
  for (const BlockRange& clean_range : subtract_ranges({range}, dirty_ranges)) {
    backend_reads.push_back(stored_.read(clean_range));
  }
  std::vector<Extent> extents;
  for (Future<Result<Extent>>& read : log_reads) {
    Result<Extent> extent = co_await read;
    CO_RETURN_IF_ERROR(extent);
    extents.push_back(*std::move(extent));
  }
  auto collection = collect_extents(std::move(backend_reads), std::move(extents));
  co_return co_await collection;
}

Future<Result<std::vector<BlockRange>>> CutView::find_allocated_ranges(BlockRange range) {
  // The log is consulted first: a block that leaves it later is on the backend by then.
  std::vector<BlockRange> allocated;
  for (const DirtyExtent& extent : find_dirty_extents(range)) {
    if (!contents_.get_index().get_header(extent.sequence).is_zero) {
      allocated.push_back(extent.range);
    }
  }
  const Result<std::vector<BlockRange>> destaged = co_await stored_.find_allocated_ranges(range);
  CO_RETURN_IF_ERROR(destaged);
  allocated.insert(allocated.end(), destaged->begin(), destaged->end());
  co_return merge_ranges(std::move(allocated));
}

}  // namespace twinblk
