#include "host/recovery/backend_evidence.h"

#include <absl/container/btree_set.h>

#include <vector>

namespace twinblk {
namespace {

constexpr std::uint64_t kRegionBlockCount = 4 * kMiB / kBlockSize;
constexpr std::uint64_t kRecordsPerSlice = 512;

Future<absl::btree_set<std::uint64_t>> list_dirty_regions(EventLoop& loop,
                                                          const DirtyIndex& index) {
  absl::btree_set<std::uint64_t> regions;
  for (Sequence sequence = index.get_trim_sequence(); sequence < index.get_committed_sequence();) {
    const BlockRange range = index.get_header(++sequence).range;
    for (std::uint64_t region = range.first / kRegionBlockCount;
         region * kRegionBlockCount < range.get_end(); ++region) {
      regions.insert(region);
    }
    if (to_integer(sequence) % kRecordsPerSlice == 0) {
      co_await loop.yield();
    }
  }
  co_return regions;
}

}  // namespace

Future<Sequence> find_commit_on_backend(EventLoop& loop, BackendVolume& backend,
                                        const DirtyIndex& index, Epoch lease_epoch) {
  const absl::btree_set<std::uint64_t> regions = co_await list_dirty_regions(loop, index);
  std::vector<BlockRange> ranges;
  for (const std::uint64_t region : regions) {
    ranges.push_back({region * kRegionBlockCount, kRegionBlockCount});
  }
  const CommitEvidence evidence = co_await backend.find_latest_commit(std::move(ranges));
  co_return evidence.epoch == lease_epoch ? evidence.sequence : Sequence{0};
}

}  // namespace twinblk
