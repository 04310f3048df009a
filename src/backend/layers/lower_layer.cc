#include "backend/layers/lower_layer.h"

#include <utility>

#include "backend/api/extents.h"
#include "base/block_ranges.h"

namespace twinblk {
namespace {

std::vector<BlockRange> unite_ranges(std::vector<BlockRange> first,
                                     const std::vector<BlockRange>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return merge_ranges(std::move(first));
}

}  // namespace

Future<Result<std::vector<Extent>>> add_lower_layer(std::vector<Extent> extents, BlockRange range,
                                                    LowerLayer layer, ReadPayer payer) {
  const BlockRange layer_range{0, layer.block_count};
  if (range.first >= layer.block_count) {
    co_return std::move(extents);
  }
  std::vector<Extent> upper_extents;
  ExtentReads reads;
  for (Extent& extent : extents) {
    if (extent.is_unwritten && extent.range.overlaps(layer_range)) {
      const BlockRange inherited = extent.range.intersect(layer_range);
      reads.push_back(layer.volume->read_for_payer(inherited, payer));
      extent.range = {inherited.get_end(), extent.range.count - inherited.count};
    }
    if (extent.range.count > 0) {
      upper_extents.push_back(std::move(extent));
    }
  }
  auto collection = collect_extents(std::move(reads), std::move(upper_extents));
  co_return co_await collection;
}

Future<Result<WrittenRanges>> add_lower_layer(WrittenRanges written, BlockRange range,
                                              LowerLayer layer, ReadPayer payer) {
  if (range.first >= layer.block_count) {
    co_return std::move(written);
  }
  const BlockRange inherited = range.intersect({0, layer.block_count});
  const Result<WrittenRanges> lower =
      co_await layer.volume->find_written_ranges_for_payer(inherited, payer);
  CO_RETURN_IF_ERROR(lower);
  if (!lower->lost.empty()) {
    written.lost = unite_ranges(
        std::move(written.lost),
        subtract_ranges(subtract_ranges(lower->lost, written.zeroed), written.allocated));
  }
  written.allocated =
      unite_ranges(std::move(written.allocated), subtract_ranges(lower->allocated, written.zeroed));
  written.zeroed =
      unite_ranges(std::move(written.zeroed), subtract_ranges(lower->zeroed, written.allocated));
  written.is_throttled |= lower->is_throttled;
  co_return std::move(written);
}

WrittenRanges add_unreadable_layer(WrittenRanges written, BlockRange range,
                                   const LowerLayer& layer) {
  const std::vector<BlockRange> inherited(1, range.intersect({0, layer.block_count}));
  written.allocated =
      unite_ranges(std::move(written.allocated), subtract_ranges(inherited, written.zeroed));
  return written;
}

}  // namespace twinblk
