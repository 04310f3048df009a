#include "host/read_cache/run_placement.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <optional>

#include "base/probe.h"

namespace twinblk {
namespace {

// One saved device operation may evict ten entries that the policy would evict when it next reaches
// them, or one that would survive one more pass.
constexpr std::uint32_t kOperationCost = 10;
constexpr std::uint32_t kProhibitiveCost = kOperationCost * kLineBlockCount;

// Only the ways of one group have adjacent slots.
std::uint32_t count_runs(const LineWays& ways) {
  std::uint32_t run_count = 1;
  for (std::size_t index = 1; index < ways.size(); ++index) {
    run_count += ways[index] != ways[index - 1] + 1 || ways[index] % kLineBlockCount == 0 ? 1 : 0;
  }
  return run_count;
}

std::uint32_t compute_eviction_cost(const CacheSet& set, std::uint32_t way, std::uint32_t line_tag,
                                    absl::FunctionRef<bool(std::uint32_t)> is_protected) {
  const std::uint32_t tag = set.get_key(way).tag;
  if (tag == 0) {
    return 0;
  }
  const std::uint32_t pass_count = set.get_remaining_pass_count(way);
  if (pass_count > 1 || tag == line_tag || set.get_queue(way) == CacheSet::Queue::kStream ||
      is_protected(tag)) {
    return kProhibitiveCost;
  }
  return pass_count == 0 ? 1 : kOperationCost;
}

// Returns the first of the ways.size() adjacent ways that cost least, if that is within `max_cost`.
std::optional<std::uint32_t> find_window(const CacheSet& set, std::uint32_t way_count,
                                         const LineWays& ways, std::uint32_t max_cost,
                                         absl::FunctionRef<bool(std::uint32_t)> is_protected) {
  const std::uint32_t end_way = std::min(way_count, set.get_allocated_way_count());
  std::array<std::uint32_t, kMaxWayCount> costs{};
  for (std::uint32_t way = 0; way < end_way; ++way) {
    costs[way] = compute_eviction_cost(set, way, set.get_key(ways.front()).tag, is_protected);
  }
  for (const std::uint32_t way : ways) {
    costs[way] = 0;
  }
  // Counting streams keeps a scan from growing into the ways that a move leaves.
  const std::uint32_t spare_count = way_count - set.get_entry_count() + set.get_stream_count();
  const std::uint32_t max_eviction_count =
      std::max(get_spare_way_limit(way_count), spare_count) - spare_count;
  const auto length = static_cast<std::uint32_t>(ways.size());
  std::optional<std::uint32_t> best_way;
  std::uint32_t best_cost = max_cost + 1;
  std::uint32_t cost = 0;
  std::uint32_t eviction_count = 0;
  for (std::uint32_t way = 0; way < end_way && best_cost > 0; ++way) {
    cost += costs[way];
    eviction_count += costs[way] > 0 ? 1 : 0;
    if (way >= length) {
      cost -= costs[way - length];
      eviction_count -= costs[way - length] > 0 ? 1 : 0;
    }
    if (way % kLineBlockCount + 1 >= length && cost < best_cost &&
        eviction_count <= max_eviction_count) {
      best_cost = cost;
      best_way = way + 1 - length;
    }
  }
  return best_way;
}

}  // namespace

void gather_entries(CacheSet& set, std::uint32_t way_count, LineWays& ways,
                    absl::FunctionRef<bool(std::uint32_t)> is_protected,
                    absl::FunctionRef<void(std::uint32_t)> evict) {
  // A stream depends on the order of its ways, which is that of its evictions.
  if (std::ranges::any_of(ways, [&](std::uint32_t way) {
        return set.get_queue(way) == CacheSet::Queue::kStream;
      })) {
    return;
  }
  const std::uint32_t run_count = count_runs(ways);
  const std::optional<std::uint32_t> first_way =
      run_count > 1
          ? find_window(set, way_count, ways, (run_count - 1) * kOperationCost, is_protected)
          : std::nullopt;
  LineWays sources = ways;
  if (first_way) {
    COUNT_PROBE("cache.blocks_gathered");
    std::iota(ways.begin(), ways.end(), *first_way);
    for (const std::uint32_t way : ways) {
      if (set.get_key(way).tag != 0 && !std::ranges::binary_search(sources, way)) {
        evict(way);
      }
    }
  }
  // A read is one operation only if the blocks ascend with their ways.
  std::ranges::sort(sources, {}, [&](std::uint32_t way) { return set.get_key(way).line_offset; });
  for (std::size_t index = 0; index < ways.size(); ++index) {
    if (const std::uint32_t source = sources[index]; source != ways[index]) {
      set.swap_ways(source, ways[index]);
      std::replace(sources.begin() + index + 1, sources.end(), ways[index], source);
    }
  }
}

}  // namespace twinblk
