#include "backend/conversion/image_layout.h"

#include <algorithm>
#include <cstdint>

#include "backend/conversion/chunk_format.h"

namespace twinblk::conversion {
namespace {

// An image's segments rotate over up to 64 chunks of 4 MiB, whatever the size of a chunk is.
constexpr std::uint64_t kSegmentBlockCount = 64 * kKiB / kBlockSize;
constexpr std::uint64_t kSegmentsPerChunk = 64;
constexpr std::uint8_t kMaxExponent = 6;

}  // namespace

BlockRange map_to_object(std::string_view exponents, BlockRange range) {
  const std::uint64_t region = range.first / kImageRegionBlockCount;
  if (region >= exponents.size() || exponents[region] == 0) {
    return range.intersect({region * kImageRegionBlockCount, kImageRegionBlockCount});
  }
  const std::uint64_t width =
      std::uint64_t{1} << std::min(static_cast<std::uint8_t>(exponents[region]), kMaxExponent);
  const std::uint64_t segment = range.first / kSegmentBlockCount;
  const std::uint64_t position = segment % (width * kSegmentsPerChunk);
  const std::uint64_t mapped =
      segment - position + position % width * kSegmentsPerChunk + position / width;
  const std::uint64_t offset = range.first % kSegmentBlockCount;
  return {mapped * kSegmentBlockCount + offset, std::min(range.count, kSegmentBlockCount - offset)};
}

std::vector<BlockRange> sort_by_object_block(std::string_view exponents,
                                             const std::vector<BlockRange>& ranges) {
  std::vector<BlockRange> parts;
  for (const BlockRange& range : ranges) {
    for (std::uint64_t first = range.first; first < range.get_end(); first += parts.back().count) {
      parts.push_back({first, map_to_object(exponents, {first, range.get_end() - first}).count});
    }
  }
  std::ranges::sort(parts, {},
                    [exponents](BlockRange part) { return map_to_object(exponents, part).first; });
  return parts;
}

}  // namespace twinblk::conversion
