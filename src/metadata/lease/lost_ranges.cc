#include "metadata/lease/lost_ranges.h"

#include <utility>

#include "base/block_ranges.h"

namespace twinblk {

LostRanges encode_lost_ranges(const std::vector<BlockRange>& ranges) {
  constexpr int kMaxRangeCount = 64;
  LostRanges encoded;
  for (const BlockRange& range : ranges) {
    if (encoded.size() < kMaxRangeCount) {
      encoded.Add()->set_first_block(range.first);
    }
    proto::LostRange& last = *encoded.rbegin();
    last.set_block_count(range.get_end() - last.first_block());
  }
  return encoded;
}

std::vector<BlockRange> decode_lost_ranges(const LostRanges& encoded) {
  std::vector<BlockRange> ranges;
  for (const proto::LostRange& range : encoded) {
    ranges.push_back({range.first_block(), range.block_count()});
  }
  return merge_ranges(std::move(ranges));
}

}  // namespace twinblk
