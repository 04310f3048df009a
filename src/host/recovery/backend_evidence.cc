#include "host/recovery/backend_evidence.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <deque>

namespace twinblk {
namespace {

constexpr std::uint64_t kRegionBlockCount = 4 * kMiB / kBlockSize;
constexpr std::uint64_t kMaxQueryRegionCount = 256;
constexpr std::size_t kMaxConcurrentQueries = 16;
constexpr Duration kQueryTimeout = std::chrono::seconds(2);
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
  Sequence committed{};
  std::deque<Future<Result<WrittenRanges>>> queries;
  for (auto next = regions.begin(); next != regions.end() || !queries.empty();) {
    if (next != regions.end() && queries.size() < kMaxConcurrentQueries) {
      const std::uint64_t first = *next;
      std::uint64_t count = 0;
      for (; next != regions.end() && *next == first + count && count < kMaxQueryRegionCount;
           ++next) {
        ++count;
      }
      queries.push_back(
          backend.find_written_ranges({first * kRegionBlockCount, count * kRegionBlockCount}));
      continue;
    }
    const auto ranges = co_await limit_duration(loop, kQueryTimeout, std::move(queries.front()));
    queries.pop_front();
    if (!ranges.is_ok()) {
      break;
    }
    if (ranges->latest_commit.epoch == lease_epoch) {
      committed = std::max(committed, ranges->latest_commit.sequence);
    }
  }
  co_return committed;
}

}  // namespace twinblk
