#include "manager/volumes/unreadable_ranges.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/block_ranges.h"

namespace twinblk {
namespace {

std::vector<BlockRange> decode_ranges(const proto::Salvage& salvage) {
  const auto& lengths = salvage.unreadable_run_lengths();
  std::vector<BlockRange> ranges;
  std::uint64_t end_block = 0;
  for (int index = 0; index + 1 < lengths.size(); index += 2) {
    ranges.push_back({end_block + lengths[index], lengths[index + 1]});
    end_block = ranges.back().get_end();
  }
  return ranges;
}

std::vector<BlockRange> join_nearest_ranges(std::vector<BlockRange> ranges) {
  if (ranges.size() <= kMaxUnreadableRangeCount) {
    return ranges;
  }
  std::vector<std::size_t> indexes(ranges.size() - 1);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](std::size_t index) {
    return std::pair(ranges[index + 1].first - ranges[index].get_end(), index);
  });
  indexes.resize(ranges.size() - kMaxUnreadableRangeCount);
  for (const std::size_t index : indexes) {
    ranges[index].count = ranges[index + 1].first - ranges[index].first;
  }
  return merge_ranges(std::move(ranges));
}

}  // namespace

void append_unreadable_ranges(const std::vector<BlockRange>& ranges, proto::Salvage& salvage) {
  if (ranges.empty()) {
    return;
  }
  std::vector<BlockRange> all_ranges = decode_ranges(salvage);
  for (const BlockRange range : ranges) {
    all_ranges.push_back(range);
    salvage.set_unreadable_block_count(salvage.unreadable_block_count() + range.count);
  }
  salvage.clear_unreadable_run_lengths();
  std::uint64_t end_block = 0;
  for (const BlockRange range : join_nearest_ranges(merge_ranges(std::move(all_ranges)))) {
    salvage.add_unreadable_run_lengths(range.first - end_block);
    salvage.add_unreadable_run_lengths(range.count);
    end_block = range.get_end();
  }
}

void describe_unreadable_ranges(const proto::Salvage& salvage, admin::v1::Volume& volume) {
  for (const BlockRange range : decode_ranges(salvage)) {
    admin::v1::UnreadableRange& bytes = *volume.add_unreadable_ranges();
    bytes.set_offset_bytes(range.first * kBlockSize);
    // The volume may end inside its last block.
    bytes.set_size_bytes(
        std::min(range.get_size_bytes(), volume.size_bytes() - bytes.offset_bytes()));
  }
}

}  // namespace twinblk
