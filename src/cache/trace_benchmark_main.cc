// Replays a block trace through the cache's index, LRU and ARC, and prints their miss ratios.
// Writes only update resident blocks in all three, so only reads are replayed.
//
//   zstdcat P3.lis.zst | cache_trace_benchmark sectors /dev/stdin

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <array>
#include <cstdio>
#include <fstream>
#include <list>
#include <string>
#include <vector>

#include "cache/access_tracker.h"
#include "cache/cache_index.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kSectorSize = 512;

BlockRange cover_bytes(std::uint64_t offset, std::uint64_t size_bytes) {
  const std::uint64_t first = offset / kBlockSize;
  return {first, divide_rounding_up(offset + size_bytes, kBlockSize) - first};
}

std::vector<BlockRange> load_reads(std::string_view format, const char* path) {
  std::vector<BlockRange> reads;
  std::ifstream input(path);
  for (std::string line; std::getline(input, line);) {
    std::uint64_t start = 0;
    std::uint64_t size = 0;
    if (format == "csv") {
      if (std::sscanf(line.c_str(), "%*u,%*u,28,%lu,%lu", &size, &start) == 2) {
        reads.push_back(cover_bytes(start * kSectorSize, size));
      }
    } else if (std::sscanf(line.c_str(), "%lu %lu", &start, &size) == 2) {
      const std::uint64_t unit = format == "pages" ? kBlockSize : kSectorSize;
      reads.push_back(cover_bytes(start * unit, size * unit));
    }
  }
  return reads;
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

// Read-ahead is omitted, since LRU and ARC have none. Reads are one millisecond apart.
std::uint64_t count_index_misses(const std::vector<BlockRange>& reads, CacheIndex& index) {
  const TenantId tenant_id = *index.add_tenant();
  AccessTracker tracker;
  TimePoint time;
  std::uint64_t miss_count = 0;
  for (const BlockRange& range : reads) {
    const AccessPattern pattern =
        tracker.record_read(range, time += std::chrono::milliseconds(1), 0);
    std::vector<BlockLocation> locations(range.count);
    index.find_blocks(tenant_id, range, !pattern.is_sequential && !pattern.is_repeated, locations);
    for (std::uint64_t offset = 0; offset < range.count; ++offset) {
      if (!locations[offset].is_resident()) {
        ++miss_count;
        index.insert_block(tenant_id, range.first + offset, 0, pattern.is_sequential);
      }
    }
  }
  return miss_count;
}

void compare_policies(const std::vector<BlockRange>& reads) {
  std::vector<std::uint64_t> blocks;
  for (const BlockRange& range : reads) {
    for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
      blocks.push_back(block);
    }
  }
  const std::size_t footprint =
      absl::flat_hash_set<std::uint64_t>(blocks.begin(), blocks.end()).size();
  const auto get_ratio = [&](std::uint64_t miss_count) {
    return static_cast<double>(miss_count) / static_cast<double>(blocks.size());
  };
  fmt::print("{:>5} {:>8} {:>7} {:>7} {:>7}\n", "size", "blocks", "LRU", "ARC", "twinblk");
  for (const std::uint64_t percent : {1U, 10U, 40U}) {
    const std::uint64_t space_bytes =
        divide_rounding_up(footprint * percent, 100UL * kLineBlockCount) * kLineBlockCount *
        kBlockSize;
    const std::uint64_t start_offset = space_bytes + 4 * kMiB;
    CacheIndex index(start_offset + space_bytes, start_offset);
    index.move_start_offset(start_offset);
    const std::uint64_t capacity = index.get_slot_count();
    fmt::print("{:>4}% {:>8} {:>7.4f} {:>7.4f} {:>7.4f}\n", percent, capacity,
               get_ratio(count_lru_misses(blocks, capacity)),
               get_ratio(count_arc_misses(blocks, capacity)),
               get_ratio(count_index_misses(reads, index)));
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
  const std::vector<twinblk::BlockRange> reads = twinblk::load_reads(format, arguments[2]);
  if (reads.empty()) {
    fmt::print(stderr, "path={} has no reads in format={}\n", arguments[2], format);
    return 1;
  }
  twinblk::compare_policies(reads);
  return 0;
}
