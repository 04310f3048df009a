#include "backend/layers/written_regions.h"

#include <algorithm>
#include <utility>

namespace twinblk {

bool WrittenRegions::check_range_is_unwritten(BlockRange range, ReadPayer payer) {
  for (std::uint64_t block = range.first; block < range.get_end();) {
    if (regions_.size() > kMaxRegionCount) {
      regions_.clear();
    }
    const std::uint64_t index = block / kRegionBlockCount;
    Region& region = regions_[index];
    if (region.state == State::kUnused) {
      region.state = State::kUsed;
      return false;
    }
    if (region.state != State::kLoaded) {
      if (region.state == State::kUsed && load_count_ < kMaxLoadCount) {
        region.state = State::kLoading;
        loads_.add_task(load_region(index, payer));
      }
      return false;
    }
    const std::uint64_t end = std::min(range.get_end(), (index + 1) * kRegionBlockCount);
    for (; region.written_blocks && block < end; ++block) {
      if (region.written_blocks->test(block % kRegionBlockCount)) {
        return false;
      }
    }
    block = end;
  }
  return true;
}

Future<> WrittenRegions::load_region(std::uint64_t index, ReadPayer payer) {
  const BlockRange range{index * kRegionBlockCount, kRegionBlockCount};
  ++load_count_;
  const Result<WrittenRanges> result = co_await query_(range, payer);
  --load_count_;
  const WrittenRanges written = result.is_ok() ? *result : WrittenRanges{.allocated = {range}};
  Region region{State::kLoaded};
  if (!written.allocated.empty() || !written.zeroed.empty()) {
    region.written_blocks = std::make_unique<std::bitset<kRegionBlockCount>>();
  }
  for (const std::vector<BlockRange>* parts : {&written.allocated, &written.zeroed}) {
    for (const BlockRange& part : *parts) {
      for (std::uint64_t block = part.first; block < part.get_end(); ++block) {
        region.written_blocks->set(block - range.first);
      }
    }
  }
  regions_[index] = std::move(region);
}

}  // namespace twinblk
