// Replays a block trace through LRU, ARC and the cache's index, and prints one line of ratios for
// each cache size. bench/cache_traces.py runs it, and journal/measurements/read-cache.md has the
// columns.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <array>
#include <cstdio>
#include <fstream>
#include <list>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "host/read_cache/access_tracker.h"
#include "host/read_cache/cache_index.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kSectorSize = 512;
constexpr Duration kDestageInterval = std::chrono::seconds(10);

BlockRange cover_bytes(std::uint64_t offset, std::uint64_t size_bytes) {
  const std::uint64_t first = offset / kBlockSize;
  return {first, divide_rounding_up(offset + size_bytes, kBlockSize) - first};
}

struct Request {
  BlockRange range;
  bool is_write = false;
};

std::vector<Request> load_requests(std::string_view format, const char* path) {
  constexpr unsigned kScsiWriteOpcode = 0x2A;
  std::vector<Request> requests;
  std::ifstream input(path);
  for (std::string line; std::getline(input, line);) {
    std::uint64_t start = 0;
    std::uint64_t size = 0;
    if (format == "csv") {
      unsigned opcode = 0;
      if (std::sscanf(line.c_str(), "%*u,%*u,%x,%lu,%lu", &opcode, &size, &start) == 3) {
        requests.push_back({cover_bytes(start * kSectorSize, size), opcode == kScsiWriteOpcode});
      }
    } else if (std::sscanf(line.c_str(), "%lu %lu", &start, &size) == 2) {
      const std::uint64_t unit = format == "pages" ? kBlockSize : kSectorSize;
      requests.push_back({cover_bytes(start * unit, size * unit)});
    }
  }
  return requests;
}

// Disjoint lists of blocks, each with its most recent block at the front.
class RecencyLists {
 public:
  static constexpr std::size_t kListCount = 4;

  // Returns kListCount for an unknown block.
  std::size_t find_list(std::uint64_t block) const {
    const auto entry = entries_.find(block);
    return entry == entries_.end() ? kListCount : entry->second.first;
  }
  std::size_t get_size(std::size_t list) const { return lists_[list].size(); }

  void push_block(std::size_t list, std::uint64_t block) {
    if (const auto entry = entries_.find(block); entry != entries_.end()) {
      lists_[entry->second.first].erase(entry->second.second);
    }
    entries_[block] = {list, lists_[list].insert(lists_[list].begin(), block)};
  }

  std::uint64_t pop_oldest(std::size_t list) {
    const std::uint64_t block = lists_[list].back();
    lists_[list].pop_back();
    entries_.erase(block);
    return block;
  }

 private:
  std::array<std::list<std::uint64_t>, kListCount> lists_;
  absl::flat_hash_map<std::uint64_t, std::pair<std::size_t, std::list<std::uint64_t>::iterator>>
      entries_;
};

std::uint64_t count_lru_misses(const std::vector<std::uint64_t>& blocks, std::size_t capacity) {
  RecencyLists lists;
  std::uint64_t miss_count = 0;
  for (const std::uint64_t block : blocks) {
    miss_count += lists.find_list(block) == 0 ? 0 : 1;
    lists.push_block(0, block);
    if (lists.get_size(0) > capacity) {
      lists.pop_oldest(0);
    }
  }
  return miss_count;
}

// Megiddo and Modha, "ARC: A Self-Tuning, Low Overhead Replacement Cache", FAST 2003.
std::uint64_t count_arc_misses(const std::vector<std::uint64_t>& blocks, std::size_t capacity) {
  enum List : std::uint8_t { kRecent, kFrequent, kRecentGhosts, kFrequentGhosts, kNone };
  RecencyLists lists;
  const auto get_size = [&](List list) { return static_cast<double>(lists.get_size(list)); };
  const auto limit = static_cast<double>(capacity);
  double recent_target = 0;
  std::uint64_t miss_count = 0;
  for (const std::uint64_t block : blocks) {
    const std::size_t list = lists.find_list(block);
    const double ghost_ratio = get_size(kFrequentGhosts) / std::max(get_size(kRecentGhosts), 1.0);
    if (list == kRecentGhosts) {
      recent_target = std::min(limit, recent_target + std::max(1.0, ghost_ratio));
    } else if (list == kFrequentGhosts) {
      recent_target = std::max(0.0, recent_target - std::max(1.0, 1 / ghost_ratio));
    } else if (list == kNone && get_size(kRecent) + get_size(kRecentGhosts) == limit) {
      lists.pop_oldest(get_size(kRecent) < limit ? kRecentGhosts : kRecent);
    } else if (list == kNone && get_size(kRecentGhosts) + get_size(kFrequentGhosts) == limit) {
      lists.pop_oldest(kFrequentGhosts);
    }
    const bool is_miss = list > kFrequent;
    if (is_miss && get_size(kRecent) + get_size(kFrequent) == limit) {
      const bool should_evict_recent =
          get_size(kRecent) > 0 &&
          (get_size(kRecent) > recent_target ||
           (list == kFrequentGhosts && get_size(kRecent) == recent_target));
      lists.push_block(should_evict_recent ? kRecentGhosts : kFrequentGhosts,
                       lists.pop_oldest(should_evict_recent ? kRecent : kFrequent));
    }
    lists.push_block(list == kNone ? kRecent : kFrequent, block);
    miss_count += is_miss ? 1 : 0;
  }
  return miss_count;
}

// Counts the blocks of device operations, each of which covers consecutive slots.
struct OperationCounter {
  void add_slot(std::uint64_t slot) {
    if (slot != kNoSlot) {
      ++block_count;
      operation_count += slot == next_slot ? 0 : 1;
      next_slot = slot + 1;
    }
  }

  std::uint64_t block_count = 0;
  std::uint64_t operation_count = 0;
  std::uint64_t next_slot = kNoSlot;
};

struct BlockCounts {
  std::uint64_t miss_count = 0;
  std::uint64_t backend_read_count = 0;
  OperationCounter device_writes;
  OperationCounter device_reads;
};

// Requests are one millisecond apart. Fills and read-ahead complete at once. A written block is a
// hit in the log until the next destage.
class IndexReplay {
 public:
  // Without `is_complete`, there is no read-ahead and no admission of writes, as in LRU and ARC.
  IndexReplay(std::uint64_t capacity, bool is_complete)
      : index_(2 * capacity * kBlockSize + 4 * kMiB, capacity * kBlockSize + 4 * kMiB),
        tenant_id_(*index_.add_tenant()),
        is_complete_(is_complete) {
    index_.move_start_offset(capacity * kBlockSize + 4 * kMiB);
  }

  BlockCounts replay_requests(const std::vector<Request>& requests) {
    for (const Request& request : requests) {
      time_ += std::chrono::milliseconds(1);
      counts_.device_reads.next_slot = counts_.device_writes.next_slot = kNoSlot;
      if (!request.is_write) {
        replay_read(request.range);
      } else if (is_complete_) {
        for (std::uint64_t block = request.range.first; block < request.range.get_end(); ++block) {
          dirty_blocks_.insert(block);
        }
      }
      if (time_.time_since_epoch() % kDestageInterval == Duration::zero()) {
        destage_blocks();
      }
    }
    return counts_;
  }

 private:
  // Returns the number of blocks that were not resident.
  std::uint64_t fill_range(BlockRange range, std::uint64_t first_counted_block, FillCause cause,
                           std::uint64_t step_end = 0) {
    std::vector<BlockLocation> locations(range.count);
    index_.find_blocks(tenant_id_, range, first_counted_block, locations, step_end);
    std::uint64_t fill_count = 0;
    for (std::uint64_t offset = 0; offset < range.count; ++offset) {
      if (dirty_blocks_.contains(range.first + offset)) {
        continue;
      }
      if (!locations[offset].is_resident()) {
        ++fill_count;
        counts_.device_writes.add_slot(
            index_.insert_block(tenant_id_, range.first + offset, 0, cause));
      } else if (cause != FillCause::kReadAhead) {
        counts_.device_reads.add_slot(locations[offset].slot);
      }
    }
    counts_.backend_read_count += fill_count;
    return fill_count;
  }

  void replay_read(BlockRange range) {
    const AccessPattern pattern =
        tracker_.record_read(range, time_, is_complete_ ? index_.get_slot_count() : 0);
    const auto miss_count =
        fill_range(range, pattern.first_counted_block, pattern.get_fill_cause(), pattern.step_end);
    counts_.miss_count += miss_count;
    if (miss_count > 0) {
      tracker_.record_miss();
    }
    fill_range(pattern.read_ahead, pattern.read_ahead.get_end(), FillCause::kReadAhead);
  }

  void destage_blocks() {
    const std::array<std::uint32_t, kLineBlockCount> checksums{};
    while (!dirty_blocks_.empty()) {
      BlockRange range{dirty_blocks_.extract(dirty_blocks_.begin()).value(), 1};
      while (range.get_end() % kLineBlockCount != 0 && dirty_blocks_.erase(range.get_end()) > 0) {
        ++range.count;
      }
      for (const std::uint64_t slot :
           index_.write_blocks(tenant_id_, range, checksums, /*may_admit=*/true)) {
        counts_.device_writes.add_slot(slot);
      }
    }
  }

  CacheIndex index_;
  TenantId tenant_id_;
  bool is_complete_;
  AccessTracker tracker_;
  TimePoint time_;
  std::set<std::uint64_t> dirty_blocks_;
  BlockCounts counts_;
};

void compare_policies(const std::vector<Request>& requests) {
  std::vector<std::uint64_t> blocks;
  for (const auto& [range, is_write] : requests) {
    for (std::uint64_t block = range.first; !is_write && block < range.get_end(); ++block) {
      blocks.push_back(block);
    }
  }
  const std::size_t footprint =
      absl::flat_hash_set<std::uint64_t>(blocks.begin(), blocks.end()).size();
  const auto get_ratio = [&](std::uint64_t block_count) {
    return static_cast<double>(block_count) / static_cast<double>(blocks.size());
  };
  fmt::print(
      "size blocks LRU ARC policy complete backend_reads written_blocks device_writes "
      "device_reads\n");
  for (const std::uint64_t percent : {1U, 10U, 40U}) {
    const std::uint64_t capacity =
        divide_rounding_up(footprint * percent, 100UL * kLineBlockCount) * kLineBlockCount;
    const BlockCounts policy = IndexReplay(capacity, false).replay_requests(requests);
    const BlockCounts complete = IndexReplay(capacity, true).replay_requests(requests);
    fmt::print("{}% {} {:.4f} {:.4f} {:.4f} {:.4f} {:.4f} {:.4f} {:.4f} {:.4f}\n", percent,
               capacity, get_ratio(count_lru_misses(blocks, capacity)),
               get_ratio(count_arc_misses(blocks, capacity)), get_ratio(policy.miss_count),
               get_ratio(complete.miss_count), get_ratio(complete.backend_read_count),
               get_ratio(complete.device_writes.block_count),
               get_ratio(complete.device_writes.operation_count),
               get_ratio(complete.device_reads.operation_count));
  }
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  const std::string_view format = argument_count == 3 ? arguments[1] : "";
  if (format != "sectors" && format != "pages" && format != "csv") {
    fmt::print(stderr,
               "usage: cache_trace_benchmark FORMAT PATH\n"
               "  sectors  lines of \"START COUNT\" in 512-byte sectors\n"
               "  pages    lines of \"START COUNT\" in 4 KiB pages\n"
               "  csv      lines of \"VERSION,TIME,SCSI_OPCODE,SIZE_BYTES,START_SECTOR\"\n");
    return 2;
  }
  const auto requests = twinblk::load_requests(format, arguments[2]);
  if (std::ranges::all_of(requests, &twinblk::Request::is_write)) {
    fmt::print(stderr, "path={} has no reads in format={}\n", arguments[2], format);
    return 1;
  }
  twinblk::compare_policies(requests);
  return 0;
}
