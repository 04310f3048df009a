#include "faults/request_generator.h"

#include <algorithm>

#include "base/types.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kSectorSize = 512;
constexpr std::size_t kRecentModificationCount = 64;

}  // namespace

RequestGenerator::RequestGenerator(std::uint64_t seed, std::uint64_t size_bytes,
                                   std::uint32_t large_permille)
    : random_(seed),
      size_bytes_(size_bytes),
      large_permille_(large_permille),
      recent_modifications_(kRecentModificationCount, {0, kBlockSize}) {}

ByteRange RequestGenerator::draw_range() {
  const std::uint64_t region_percent = draw_below(100);
  std::uint64_t region_bytes = size_bytes_;
  if (region_percent < 50) {
    region_bytes = region_percent < 20 ? 16 * kBlockSize : kMiB;
  }
  ByteRange range{draw_below(region_bytes / kBlockSize) * kBlockSize, kBlockSize};
  const std::uint64_t size_permille = draw_below(1000);
  if (size_permille < large_permille_) {
    range.size_bytes *= 1 + draw_below(256);
  } else if (size_permille < 150) {
    range.size_bytes *= 1 + draw_below(16);
  } else if (size_permille < 350) {
    range.offset += draw_below(8) * kSectorSize;
    range.size_bytes = (1 + draw_below(16)) * kSectorSize;
  }
  range.size_bytes = std::min(range.size_bytes, size_bytes_ - range.offset);
  return range;
}

HistoryEvent RequestGenerator::draw_read() {
  return {.type = EventType::kRead,
          .range = draw_below(3) == 0 ? recent_modifications_[draw_below(kRecentModificationCount)]
                                      : draw_range()};
}

HistoryEvent RequestGenerator::draw_modification() {
  const ByteRange range = draw_range();
  recent_modifications_[draw_below(kRecentModificationCount)] = range;
  return {.type = draw_below(20) == 0 ? EventType::kZero : EventType::kWrite, .range = range};
}

}  // namespace twinblk
