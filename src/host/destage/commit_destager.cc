#include "host/destage/commit_destager.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "base/paid_io.h"
#include "base/probe.h"
#include "host/destage/round_contents.h"

namespace twinblk {
namespace {

// A commit spans up to a quarter of the budget that admission sees, and is credited before its
// records are freed. That budget leaves room for it in the log.
constexpr std::uint64_t kCreditDivisor = 5;
// Bounds a commit's memory, and what a crash makes the next holder write again.
constexpr std::uint64_t kMaxSpanCostBytes = kGiB;
constexpr std::uint64_t kMaxSpanRecordCount = 1 << 17;
// Keeps the commits of a small budget from becoming smaller than one record.
constexpr std::uint64_t kMinSpanCostBytes = 256 * kKiB;
constexpr std::uint64_t kMaxRoundBlockCount = 1024;
constexpr std::uint64_t kMinRoundBlockCount = 16;
// The free space never shrinks a budget below this, until it stops all writes.
constexpr std::uint64_t kMinSpaceBudgetBytes = kMiB;

}  // namespace

CommitDestager::CommitDestager(LeaseScope& scope, VolumeContents& contents,
                               VolumeStatistics& statistics, Callbacks callbacks,
                               CommittingVolume& volume, RootState root)
    : Destager(scope, contents, statistics, std::move(callbacks)),
      volume_(volume),
      root_(root),
      root_updates_(follow_root()),
      task_(destage_continuously()) {
  is_backend_full_ = root_.host_share_bytes == 0;
}

void CommitDestager::adjust_usage(DirtyUsage& usage) const {
  const Sequence trimmed = index_.get_trim_sequence();
  // A budget that is mostly a reserve for stalls has short spans.
  const bool is_small = usage.get_burst_fraction(rate_.paid_iops) < 0.5;
  const std::uint64_t max_credit_bytes = usage.budget_bytes / kCreditDivisor / (is_small ? 2 : 1);
  usage.budget_bytes -= max_credit_bytes;
  if (credited_sequence_ > trimmed) {
    usage.credited_bytes =
        std::min(index_.get_cost_bytes(trimmed, credited_sequence_), max_credit_bytes);
    usage.cost_bytes -= usage.credited_bytes;
    usage.record_count -= std::min(credited_sequence_ - trimmed, kMaxSpanRecordCount);
  }

  // B8: all budgets of the host together stay within its share of the free space.
  const std::uint64_t host_limit_bytes =
      scope_.context.dirty_limit_bytes * scope_.context.options.shard.shard_count;
  if (root_.host_share_bytes < host_limit_bytes) {
    const double fraction =
        static_cast<double>(root_.host_share_bytes) / static_cast<double>(host_limit_bytes);
    usage.budget_bytes =
        std::clamp(static_cast<std::uint64_t>(fraction * static_cast<double>(usage.budget_bytes)),
                   std::min(usage.budget_bytes, kMinSpaceBudgetBytes), usage.budget_bytes);
  }
  usage.admits_only_discards = is_backend_full_;
}

Future<> CommitDestager::follow_root() {
  while (true) {
    const Result<RootState> root = co_await volume_.wait_for_change(root_);
    if (!root.is_ok()) {
      handle_failure(root.get_status());
      co_return;
    }
    apply_root(*root);
  }
}

void CommitDestager::apply_root(const RootState& root) {
  if (root.version >= root_.version) {
    root_ = root;
  }
  scope_.metadata.raise_root_anchor(root.version);
  is_backend_full_ = root_.host_share_bytes == 0;
  if (is_backend_full_) {
    became_urgent_.notify_all();
  }
  scope_.metadata.notify_changed();
  callbacks_.on_usage_change();
}

bool CommitDestager::is_commit_urgent() {
  cuts_.erase(cuts_.begin(), cuts_.upper_bound(index_.get_destaged_sequence()));
  // A discard in a full cluster should free its space at once.
  return !cuts_.empty() || is_under_pressure() || is_backend_full_;
}

Future<> CommitDestager::destage_continuously() {
  // The callbacks require that the constructor has returned.
  co_await loop_.yield_to_requests();
  // A recovered record may have any age.
  Sequence due_sequence = index_.get_committed_sequence();
  TimePoint dirty_time = loop_.get_time();  // No record above due_sequence is older.
  Sequence end{};                           // Of the latest span.
  while (!scope_.is_ended) {
    const Sequence destaged = index_.get_destaged_sequence();
    const TimePoint due_time = dirty_time + scope_.context.options.destage_delay;
    if (destaged == index_.get_committed_sequence()) {
      co_await became_dirty_.wait();
      dirty_time = loop_.get_time();
      continue;
    }
    const bool is_urgent = is_commit_urgent();
    if (destaged >= due_sequence && !is_urgent && loop_.get_time() < due_time) {
      co_await wait_at_most(loop_, due_time - loop_.get_time(), became_urgent_.wait());
      continue;
    }
    if (destaged >= due_sequence) {
      due_sequence = index_.get_committed_sequence();
      dirty_time = loop_.get_time();
    }
    // A repeated span never shrinks, since its blocks may be written already. Only one that
    // includes the overwrite gets past a record that is corrupt on every copy.
    end = status_.get_code() == ErrorCode::kCorruption ? index_.get_committed_sequence()
                                                       : std::max(end, find_span_end());
    // B9. No snapshot is taken below the committed sequence, so this shrinks no repeated span.
    end = std::min(end, scope_.pending_snapshots.find_next_cut(destaged).value_or(end));
    status_ = co_await commit_span(end);
    if (!status_.is_ok()) {
      COUNT_PROBE("host.destage_round_failed");
      co_await loop_.sleep_for(kRetryInterval);
    }
  }
}

Sequence CommitDestager::find_span_end() const {
  const Sequence destaged = index_.get_destaged_sequence();
  const std::uint64_t budget_bytes = callbacks_.get_usage().budget_bytes;
  const std::uint64_t max_cost_bytes =
      budget_bytes == 0
          ? kMaxSpanCostBytes
          : std::clamp(budget_bytes / kPressureDivisor, kMinSpanCostBytes, kMaxSpanCostBytes);
  const auto counts = std::views::iota(
      std::uint64_t{1}, std::min(index_.get_committed_sequence() - destaged, kMaxSpanRecordCount));
  const auto count = std::ranges::partition_point(counts, [&](std::uint64_t record_count) {
    return index_.get_cost_bytes(destaged, destaged + record_count) < max_cost_bytes;
  });
  return destaged + *count;
}

std::uint64_t CommitDestager::count_data_blocks(const DirtyExtent& extent) const {
  return index_.get_header(extent.sequence).is_zero ? 1 : extent.range.count;
}

std::vector<DirtyExtent> CommitDestager::take_round(Span& span) const {
  std::uint64_t max_io_count = kMaxRoundBlockCount;
  if (const std::optional<BackendThrottling> throttling = get_throttling()) {
    max_io_count = std::max(
        kMinRoundBlockCount,
        static_cast<std::uint64_t>(throttling->iops * qos::to_seconds(kThrottledRoundDuration)));
  }
  std::vector<DirtyExtent> extents;
  auto entry = span.begin();
  for (std::uint64_t block_count = 0, io_count = 0;
       entry != span.end() && block_count < kMaxRoundBlockCount && io_count < max_io_count;
       ++entry) {
    const std::uint64_t first = entry->second.first_block;
    extents.push_back({{first, entry->first - first + 1}, entry->second.sequence});
    block_count += count_data_blocks(extents.back());
    io_count += count_paid_ios(count_data_blocks(extents.back()) * kBlockSize);
  }
  span.erase(span.begin(), entry);
  return extents;
}

Future<Result<std::vector<Extent>>> CommitDestager::read_round(std::vector<DirtyExtent> extents) {
  // Neighbouring records then share a read of the log.
  std::ranges::sort(extents, {}, &DirtyExtent::sequence);
  RoundContents round(scope_, contents_);
  round.reserve_extents(extents.size());
  for (std::size_t index = 0; index < extents.size(); ++index) {
    if (index % kRecordsPerSlice == 0) {
      co_await loop_.yield_to_requests();
    }
    round.add_extent(extents[index]);
  }
  co_return co_await round.read_extents();
}

// The backend buffers several stripes, so under throttling only the sent blocks show the rate.
void CommitDestager::update_credit() {
  double fraction = progress_.staged_fraction;
  if (const std::optional<BackendThrottling> throttling = get_throttling()) {
    const std::uint64_t sent_count =
        throttling->commit_sequence == progress_.end ? throttling->sent_block_count : 0;
    fraction = std::min(
        fraction, static_cast<double>(sent_count) / static_cast<double>(progress_.block_count + 1));
  }
  const auto record_count = static_cast<double>(progress_.end - progress_.start);
  credited_sequence_ = std::max(
      credited_sequence_, progress_.start + static_cast<std::uint64_t>(fraction * record_count));
  callbacks_.on_usage_change();
}

Future<Result<RootState>> CommitDestager::commit_with_snapshots(Sequence end) {
  PendingSnapshots& pending = scope_.pending_snapshots;
  Semaphore::Permit permit;
  if (pending.find_next_cut(end) == end) {
    permit = co_await pending.lock_additions();
  }
  const std::vector<std::uint64_t> snapshot_ids = pending.list_snapshot_ids(end);
  proto::RootChanges changes;
  changes.mutable_added_snapshot_ids()->Add(snapshot_ids.begin(), snapshot_ids.end());
  const Result<RootState> root =
      co_await volume_.commit_writes(index_.get_committed_sequence(), std::move(changes));
  CO_RETURN_IF_ERROR(root);
  for (const std::uint64_t snapshot_id : snapshot_ids) {
    pending.mark_finished(snapshot_id);
  }
  co_return root;
}

Future<Status> CommitDestager::commit_span(Sequence end) {
  const Sequence start = index_.get_destaged_sequence();
  Span span;
  for (Sequence sequence = start; sequence < end;) {
    ++sequence;
    assign_range(span, index_.get_header(sequence).range, SpanEntry{.sequence = sequence});
    if (to_integer(sequence) % kRecordsPerSlice == 0) {
      co_await loop_.yield_to_requests();
    }
  }
  volume_.begin_commit(end);
  const std::size_t extent_count = span.size();
  const TimePoint span_time = loop_.get_time();
  progress_ = {start, end};
  for (const auto& [last_block, entry] : span) {
    progress_.block_count += count_data_blocks(
        {{entry.first_block, last_block - entry.first_block + 1U}, entry.sequence});
  }
  // The next round is read from the log while the previous one is written.
  Future<Status> write = Future<Status>::make_ready();
  for (bool is_last = false; !is_last;) {
    const std::size_t written_count = extent_count - span.size();
    is_last = span.empty();
    Future<Result<std::vector<Extent>>> read = read_round(take_round(span));
    const Status status = co_await write;
    CO_RETURN_IF_ERROR(status);
    progress_.staged_fraction =
        static_cast<double>(written_count) / static_cast<double>(extent_count + 1);
    update_credit();
    Result<std::vector<Extent>> extents = co_await read;
    CO_RETURN_IF_ERROR(extents);
    write = write_extents(*std::move(extents));
  }
  if (scope_.is_ended) {
    co_return Status(ErrorCode::kUnavailable, "the lease has ended");
  }
  const auto start_time = write_start_times_.insert(loop_.get_time());
  const absl::Cleanup erase_start_time = [&] { write_start_times_.erase(start_time); };
  const Result<RootState> root = co_await commit_with_snapshots(end);
  if (!root.is_ok()) {
    handle_failure(root.get_status());
    co_return root.get_status();
  }
  COUNT_PROBE("host.span_committed");
  detect_latency_bound(std::max(end - start, count_paid_ios(progress_.block_count * kBlockSize)),
                       loop_.get_time() - span_time);
  credited_sequence_ = std::max(credited_sequence_, end);
  // B5: the anchor precedes every trim point that depends on it.
  apply_root(*root);
  co_await mark_destaged(end);
  scope_.metadata.notify_changed();
  co_return Status();
}

}  // namespace twinblk
