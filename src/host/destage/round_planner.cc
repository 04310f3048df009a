#include "host/destage/round_planner.h"

#include <algorithm>
#include <utility>

#include "backend/chunk/placement/discard_cost.h"
#include "base/paid_io.h"
#include "base/probe.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kMaxRoundRecords = 8192;
// Guest requests run between slices.
constexpr std::uint64_t kRecordsPerSlice = 16;
constexpr std::uint64_t kPrefetchDistance = 4;
// Bounds each search of the index for the remainder of a divided record.
constexpr std::uint64_t kSearchBlockCount = 4096;
// Overwrites may defer a block for this many lengths of the backlog.
constexpr std::uint64_t kMaxDeferredBacklogCount = 2;

}  // namespace

struct RoundPlanner::RoundSize {
  Limits limits;
  std::uint64_t data_bytes = 0;
  std::uint64_t io_count = 0;
  std::uint64_t zero_blocks = 0;
  std::uint64_t zero_extent_count = 0;

  void add_range(BlockRange range, bool is_zero) {
    if (is_zero) {
      zero_blocks += range.count;
      ++zero_extent_count;
      io_count += placement::estimate_extra_discard_ios(range);
    } else {
      data_bytes += range.get_size_bytes();
      io_count += count_paid_ios(range.get_size_bytes());
    }
  }

  bool is_full() const {
    return data_bytes >= kMaxRoundBytes || io_count >= limits.io_count ||
           data_bytes + io_count * kBlockSize >= limits.cost_bytes ||
           zero_blocks >= kMaxRoundZeroBlocks || zero_extent_count >= kMaxRoundRecords;
  }
};

RoundPlanner::RoundPlanner(ShardContext& context, VolumeContents& contents,
                           const std::set<Sequence>& cuts,
                           std::function<bool(Sequence)> has_two_copies)
    : context_(context),
      contents_(contents),
      index_(contents.get_index()),
      cuts_(cuts),
      has_two_copies_(std::move(has_two_copies)),
      recovered_sequence_(index_.get_committed_sequence()) {}

Future<RoundPlanner::Plan> RoundPlanner::plan_round(LogPosition start, Limits limits,
                                                    RoundContents& round) {
  const Sequence target = std::min(limits.last_sequence, start.sequence + kMaxRoundRecords);
  round.reserve_extents(std::min(target - start.sequence, context_.options.max_round_io_count));
  RoundSize size{limits};
  LogPosition position = start;
  for (std::uint64_t count = 1; position.sequence < target && !size.is_full(); ++count) {
    contents_.prefetch_record(position.sequence + 1 + kPrefetchDistance);
    position = plan_record(position, size, round);
    if (count % kRecordsPerSlice == 0) {
      co_await context_.loop.yield_to_requests();
    }
  }
  co_return Plan{position, size.io_count};
}

LogPosition RoundPlanner::plan_record(LogPosition start, RoundSize& size, RoundContents& round) {
  const Sequence sequence = start.sequence + 1;
  const RecordHeader header = index_.get_header(sequence);
  if (header.is_zero && sequence > recovered_sequence_) {
    // The later records of this range are all in the log, and are written in their turn.
    add_extent({header.range, sequence}, size, round);
    return {sequence};
  }
  BlockRange range = header.range;
  if (start.block_count > 0) {
    const std::uint64_t first = range.first + start.block_count;
    range = range.intersect({first, kSearchBlockCount - first % kSearchBlockCount});
  }
  for (const DirtyExtent& extent : index_.find_extents(range)) {
    if (extent.sequence != sequence && try_defer_blocks(extent, sequence)) {
      continue;
    }
    if (header.is_zero && size.is_full()) {
      COUNT_PROBE("host.destage_record_split");
      return {start.sequence, extent.range.first - header.range.first};
    }
    add_extent(extent, size, round);
  }
  return range.get_end() == header.range.get_end()
             ? LogPosition{sequence}
             : LogPosition{start.sequence, range.get_end() - header.range.first};
}

void RoundPlanner::add_extent(const DirtyExtent& extent, RoundSize& size, RoundContents& round) {
  remove_range(deferred_blocks_, extent.range);
  round.add_extent(extent);
  size.add_range(extent.range, index_.get_header(extent.sequence).is_zero);
}

bool RoundPlanner::try_defer_blocks(const DirtyExtent& later, Sequence sequence) {
  // I13 and I18.
  const auto next_cut = cuts_.lower_bound(sequence);
  if ((next_cut != cuts_.end() && later.sequence > *next_cut) || !has_two_copies_(later.sequence)) {
    return false;
  }
  Sequence oldest = sequence;
  for (auto entry = deferred_blocks_.lower_bound(narrow_to_32_bits(later.range.first));
       entry != deferred_blocks_.end() && entry->second.first_block < later.range.get_end();
       ++entry) {
    oldest = std::min(oldest, entry->second.oldest_sequence);
  }
  if (sequence > oldest + kMaxDeferredBacklogCount * (index_.get_committed_sequence() - sequence)) {
    COUNT_PROBE("host.deferred_block_destaged");
    return false;
  }
  assign_range(deferred_blocks_, later.range, DeferredRange{.oldest_sequence = oldest});
  return true;
}

}  // namespace twinblk
