#include "host/destage/round_destager.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <tuple>

#include "backend/api/extents.h"
#include "base/block_ranges.h"
#include "base/probe.h"
#include "host/destage/dropped_blocks.h"

namespace twinblk {
namespace {

// Sending a round at twice its rate leaves half of its duration for the backend's latency.
constexpr double kRoundLatencyFactor = 2.5;
// Bounds what the latency adds to the part of a round that is above the paid rate.
constexpr Duration kMaxSpareRoundDuration = std::chrono::milliseconds(250);
constexpr std::uint64_t kMinRoundCostBytes = 256 * kKiB;
constexpr std::uint64_t kMinRoundIoCount = 16;
constexpr Duration kMaxPipelinedWriteDuration = std::chrono::milliseconds(250);
constexpr std::size_t kMaxVolumeRoundCount = 4;
// Bounds a shard's memory for the data of rounds.
constexpr std::uint64_t kMaxExtraRoundCount = 6;

}  // namespace

RoundDestager::RoundDestager(LeaseScope& scope, VolumeContents& contents,
                             VolumeStatistics& statistics, Callbacks callbacks)
    : Destager(scope, contents, statistics, std::move(callbacks)),
      planner_(scope.context, contents, cuts_, callbacks_.has_two_copies),
      due_sequence_(index_.get_committed_sequence()),
      task_(destage_continuously()) {}

std::uint64_t RoundDestager::get_max_round_io_count() const {
  const std::optional<BackendThrottling> throttling = get_throttling();
  const auto paid_iops = static_cast<double>(scope_.metadata.get_rate().paid_iops);
  if (!throttling) {
    // Slow start: after a move, nothing shows yet whether the backend is saturated.
    const auto paid_io_count =
        static_cast<std::uint64_t>(paid_iops * qos::to_seconds(kThrottledRoundDuration));
    return std::min(std::max({kMinRoundIoCount, paid_io_count, planned_io_count_}),
                    scope_.context.options.max_round_io_count);
  }
  const double iops = std::max(throttling->iops, throttling->is_oversubscribed ? 0 : paid_iops);
  // If the latency limited a round's rate, the price would not, and the weights would not apply.
  const Duration duration =
      std::max(kThrottledRoundDuration,
               qos::to_duration(kRoundLatencyFactor * qos::to_seconds(throttling->write_latency)));
  const double io_count =
      std::max(iops * qos::to_seconds(std::min(duration, kMaxSpareRoundDuration)),
               std::min(iops, paid_iops) * qos::to_seconds(duration));
  return std::max(kMinRoundIoCount, static_cast<std::uint64_t>(io_count));
}

Sequence RoundDestager::find_due_sequence() {
  const TimePoint now = loop_.get_time();
  const Duration delay = scope_.context.options.destage_delay;
  if (checkpoints_.empty() || now - checkpoints_.back().first >= delay / 2) {
    checkpoints_.emplace_back(now, index_.get_committed_sequence());
  }
  // A checkpoint's oldest record is already half a delay older than the checkpoint.
  while (!checkpoints_.empty() && now - checkpoints_.front().first >= delay / 2) {
    due_sequence_ = checkpoints_.front().second;
    checkpoints_.pop_front();
  }
  cuts_.erase(cuts_.begin(), cuts_.upper_bound(index_.get_destaged_sequence()));
  const Sequence last_cut = cuts_.empty() ? Sequence{0} : *cuts_.rbegin();
  return is_under_pressure() ? index_.get_committed_sequence() : std::max(last_cut, due_sequence_);
}

Future<> RoundDestager::destage_continuously() {
  while (true) {
    if (index_.get_destaged_sequence() == index_.get_committed_sequence()) {
      co_await became_dirty_.wait();
      continue;
    }
    const Sequence target = find_due_sequence();
    if (target <= index_.get_destaged_sequence()) {
      const TimePoint due_time =
          checkpoints_.front().first + scope_.context.options.destage_delay / 2;
      co_await wait_at_most(loop_, due_time - loop_.get_time(), became_urgent_.wait());
      continue;
    }
    ExtentWriter writer = std::bind_front(&RoundDestager::write_extents, this);
    Status status = co_await rewrite_dropped_blocks(contents_, std::move(writer));
    if (status.is_ok()) {
      status = co_await run_rounds(target);
    }
    status_ = status;
    is_backend_full_ = status_.get_code() == ErrorCode::kNoSpace;
    if (is_backend_full_) {
      co_await write_discards_early();
    }
    if (scope_.is_ended) {
      co_return;
    }
    if (!status_.is_ok()) {
      COUNT_PROBE("host.destage_round_failed");
      co_await loop_.sleep_for(kRetryInterval);
    }
  }
}

std::uint64_t RoundDestager::get_max_round_cost_bytes() const {
  const std::uint64_t budget_bytes = callbacks_.get_usage().budget_bytes;
  return budget_bytes == 0 ? UINT64_MAX
                           : std::max(kMinRoundCostBytes, budget_bytes / kPressureDivisor);
}

bool RoundDestager::has_full_round(Sequence start, Sequence target) const {
  const std::uint64_t max_io_count = get_max_round_io_count();
  // Shorter rounds belong to a slow start or to a low throttled rate, which latency does not limit.
  if (2 * max_io_count < scope_.context.options.max_round_io_count || target <= start) {
    return false;
  }
  // Beyond the paid rate, more rounds would only lengthen a slow backend's queues.
  if (write_duration_ > kMaxPipelinedWriteDuration &&
      static_cast<double>(max_io_count) >
          static_cast<double>(rate_.paid_iops) * qos::to_seconds(write_duration_) / 2) {
    return false;
  }
  const std::uint64_t data_bytes = index_.get_data_bytes(start, target);
  return std::max(target - start, count_paid_ios(data_bytes)) >= max_io_count ||
         data_bytes >= RoundPlanner::kMaxRoundBytes ||
         index_.get_cost_bytes(start, target) >= get_max_round_cost_bytes();
}

// Their records stay in the log, and are written again in their turn.
Future<> RoundDestager::write_discards_early() {
  Sequence& sequence = early_discard_sequence_;
  sequence = std::max(sequence, index_.get_destaged_sequence());
  for (const Sequence last = index_.get_committed_sequence();
       sequence < last && !scope_.is_ended;) {
    RoundContents round(scope_, contents_);
    for (std::uint64_t zero_blocks = 0;
         sequence < last && zero_blocks < RoundPlanner::kMaxRoundZeroBlocks;) {
      if (const RecordHeader header = index_.get_header(++sequence); header.is_zero) {
        for (const DirtyExtent& extent : index_.find_extents(header.range)) {
          if (extent.sequence == sequence) {
            COUNT_PROBE("host.discard_destaged_early");
            round.add_extent(extent);
            zero_blocks += extent.range.count;
          }
        }
      }
      if (to_integer(sequence) % kRecordsPerSlice == 0) {
        co_await loop_.yield_to_requests();
      }
    }
    Result<std::vector<Extent>> extents = co_await round.read_extents();
    if (extents.is_ok()) {
      // A part that is refused needs a new chunk record or block table, so it frees no space.
      std::ignore = co_await write_extents(*std::move(extents));
    }
  }
}

Future<Status> RoundDestager::start_round(Sequence target, std::deque<Round>& rounds) {
  co_await loop_.yield_to_requests();
  RoundContents contents(scope_, contents_);
  const LogPosition start = rounds.empty() ? get_destaged_position() : rounds.back().end;
  const RoundPlanner::Limits limits{target, get_max_round_io_count(), get_max_round_cost_bytes()};
  const RoundPlanner::Plan plan = co_await planner_.plan_round(start, limits, contents);
  // The slow start begins again after throttling, whose report may expire during a stall.
  planned_io_count_ = (get_throttling() ? 0 : planned_io_count_) + plan.io_count;
  if (const bool is_periodic = plan.end.sequence == target && cuts_.empty() && status_.is_ok();
      std::exchange(is_periodic_, is_periodic) != is_periodic) {
    handle_new_work();
  }
  Result<std::vector<Extent>> extents = co_await contents.read_extents();
  CO_RETURN_IF_ERROR(extents);
  std::vector<BlockRange> ranges = list_ranges(*extents);
  const auto overlaps = [&](const Round& round) { return have_common_block(round.ranges, ranges); };
  while (std::ranges::any_of(rounds, overlaps)) {
    COUNT_PROBE("host.destage_round_waited_for_overlap");
    const Status status = co_await complete_oldest_round(rounds);
    CO_RETURN_IF_ERROR(status);
  }
  if (!rounds.empty()) {
    COUNT_PROBE("host.destage_round_pipelined");
  }
  rounds.push_back({start, plan.end, std::move(ranges), write_extents(*std::move(extents))});
  co_return Status();
}

Future<Status> RoundDestager::complete_oldest_round(std::deque<Round>& rounds) {
  const Status status = co_await rounds.front().write;
  // I13: a round marks no record if an earlier one has failed.
  const bool follows_gap = rounds.front().start != get_destaged_position();
  const LogPosition end = rounds.front().end;
  rounds.pop_front();
  if (!status.is_ok() || follows_gap) {
    co_return status;
  }
  co_await mark_destaged(end.sequence);
  destaged_block_count_ = end.block_count;
  scope_.metadata.notify_changed();
  co_return Status();
}

Future<Status> RoundDestager::run_rounds(Sequence target) {
  std::uint64_t& shard_count = scope_.context.extra_round_count;
  std::uint64_t own_count = 0;
  const auto set_extra_round_count = [&](std::uint64_t count) {
    shard_count += count - std::exchange(own_count, count);
  };
  const absl::Cleanup release_extra_rounds = [&] { set_extra_round_count(0); };
  std::deque<Round> rounds;
  Status status = co_await start_round(target, rounds);
  while (status.is_ok() && !rounds.empty()) {
    set_extra_round_count(rounds.size() - 1);
    const Sequence start = rounds.back().end.sequence;
    const bool has_room = rounds.size() < kMaxVolumeRoundCount &&
                          shard_count < kMaxExtraRoundCount && !rounds.front().write.is_ready() &&
                          !is_backend_full_ && !scope_.is_ended;
    target = has_room && has_full_round(start, index_.get_committed_sequence())
                 ? find_due_sequence()
                 : start;
    if (has_full_round(start, target)) {
      set_extra_round_count(rounds.size());
      status = co_await start_round(target, rounds);
    } else {
      status = co_await complete_oldest_round(rounds);
    }
  }
  // The other rounds must end before any of them is repeated.
  while (!rounds.empty()) {
    COUNT_PROBE("host.destage_round_ended_after_failure");
    const Status later_status = co_await complete_oldest_round(rounds);
    status = later_status.get_code() == ErrorCode::kNoSpace ? later_status : status;
  }
  co_return status;
}

}  // namespace twinblk
