#include "host/destage/destager.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/paid_io.h"
#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

// A commit spans up to a quarter of the budget that admission sees, and is credited before its
// records are freed. That budget leaves room for it in the log.
constexpr std::uint64_t kCreditDivisor = 5;
constexpr std::uint64_t kMinRoundIoCount = 16;
// Guest requests run between slices.
constexpr std::uint64_t kRecordsPerSlice = 16;
constexpr std::uint64_t kPrefetchDistance = 4;
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
// After this, a span gives up its stripes, which take space and delay the root's new snapshots.
constexpr Duration kRoundRetryTimeout = std::chrono::seconds(2);
constexpr Duration kStalledWriteDuration = std::chrono::seconds(10);
// The free space never shrinks a budget below this, until it stops all writes.
constexpr std::uint64_t kMinSpaceBudgetBytes = kMiB * kCreditDivisor / (kCreditDivisor - 1);
constexpr std::uint64_t kMinFullStripeBudgetBytes = 32 * kMiB;

}  // namespace

Destager::Destager(LeaseScope& scope, VolumeContents& contents, VolumeStatistics& statistics,
                   Callbacks callbacks, CommittingVolume& volume, RootState root)
    : scope_(scope),
      loop_(scope.context.loop),
      contents_(contents),
      index_(contents.get_index()),
      statistics_(statistics),
      callbacks_(std::move(callbacks)),
      volume_(volume),
      root_(std::move(root)),
      pacer_(scope, contents,
             {callbacks_.get_usage, callbacks_.get_overhead_ratio, [this] { update_credit(); },
              [this] { handle_new_work(); }}),
      root_updates_(follow_root()),
      task_(destage_continuously()) {
  damage_.start_verification(volume_, root_);
}

void Destager::handle_commit() {
  if (pacer_.is_rate_update_due()) {
    handle_new_work();
  }
}

void Destager::handle_new_work() {
  has_new_work_.notify_all();
  pacer_.update_rate();
  if (pacer_.get_rate().is_destage_urgent || is_span_full() || is_backlog_awaited()) {
    became_urgent_.notify_all();
  }
}

Status Destager::get_status() const {
  const Duration write_duration =
      write_start_time_ ? loop_.get_time() - *write_start_time_ : Duration();
  if (write_duration >= kStalledWriteDuration) {
    return make_error(ErrorCode::kTimeout, "a write has waited for the backend for duration_s={}",
                      write_duration / std::chrono::seconds(1));
  }
  return status_;
}

double Destager::compute_space_fraction() const {
  const ShardContext& context = scope_.context;
  const std::uint64_t host_limit_bytes =
      std::max(context.dirty_limit_bytes, context.granted_budget_bytes) *
      context.options.shard.shard_count;
  return static_cast<double>(root_.host_share_bytes) / static_cast<double>(host_limit_bytes);
}

// A quarter of such a budget makes undersized stripes, which collection has to copy again, and so
// many commits that they wait for checkpoints.
bool Destager::has_little_space() const {
  return compute_space_fraction() < 1 &&
         callbacks_.get_usage().budget_bytes < kMinFullStripeBudgetBytes;
}

void Destager::adjust_usage(DirtyUsage& usage) const {
  ShardContext& context = scope_.context;
  context.granted_budget_bytes -= std::exchange(counted_budget_bytes_, usage.budget_bytes);
  context.granted_budget_bytes += usage.budget_bytes;
  usage.has_transit_queue = pacer_.has_transit_queue();
  const Sequence trimmed = index_.get_trim_sequence();
  // A budget that is mostly a reserve for stalls has short spans.
  const bool is_small = usage.get_burst_fraction(pacer_.get_rate().paid_iops) < 0.5;
  // B8: all budgets of the host together, with their credits, stay within its share of the space.
  if (const double fraction = compute_space_fraction(); fraction < 1) {
    usage.budget_bytes =
        std::clamp(static_cast<std::uint64_t>(fraction * static_cast<double>(usage.budget_bytes)),
                   std::min(usage.budget_bytes, kMinSpaceBudgetBytes), usage.budget_bytes);
  }
  const std::uint64_t max_credit_bytes = usage.budget_bytes / kCreditDivisor / (is_small ? 2 : 1);
  usage.budget_bytes -= max_credit_bytes;
  if (credited_sequence_ > trimmed) {
    usage.credited_bytes =
        std::min(index_.get_cost_bytes(trimmed, credited_sequence_), max_credit_bytes);
    usage.cost_bytes -= usage.credited_bytes;
    usage.record_count -= std::min(credited_sequence_ - trimmed, kMaxCreditedRecordCount);
  }
  usage.admits_only_discards = is_backend_full();
  usage.is_space_exhausted = root_.is_space_exhausted;
}

Future<> Destager::follow_root() {
  while (true) {
    const Result<RootState> root = co_await volume_.wait_for_change(root_);
    if (!root.is_ok()) {
      handle_failure(root.get_status());
      co_return;
    }
    apply_root(*root);
  }
}

void Destager::apply_root(const RootState& root) {
  if (root.version >= root_.version) {
    root_ = root;
  }
  scope_.metadata.raise_root_anchor(root.version);
  if (is_backend_full()) {
    has_new_work_.notify_all();
    became_urgent_.notify_all();
  }
  scope_.metadata.notify_changed();
  callbacks_.on_usage_change();
}

SpanSize Destager::get_size_after(Sequence sequence) const {
  const Sequence committed = index_.get_committed_sequence();
  return {index_.get_cost_bytes(sequence, committed), committed - sequence};
}

// After the loss or the drain of a copy, a move or a restart.
bool Destager::has_sealed_backlog() const {
  const proto::Fragment* fragment =
      find_fragment(scope_.metadata.get_record(), index_.get_destaged_sequence() + 1);
  return fragment != nullptr && fragment->is_sealed();
}

bool Destager::has_pending_snapshot() const {
  return scope_.pending_snapshots.find_next_cut(index_.get_destaged_sequence()).has_value();
}

// With a fixed delay, a snapshot waits for that like any write.
bool Destager::is_backlog_awaited() const {
  const HostOptions& options = scope_.context.options;
  return has_sealed_backlog() ||
         (options.max_destage_delay > options.destage_delay && has_pending_snapshot());
}

bool Destager::is_span_full() const {
  const SpanLimits limits = pacer_.get_steady_limits().value_or(kMaxSpanLimits);
  return get_size_after(index_.get_destaged_sequence()).divide_by(limits.start_size) >= 1;
}

// False if an operator or the volume's health may be waiting for the backlog.
bool Destager::may_extend_span() const {
  return loop_.get_cluster_version().allows(Release::kVersion2) && get_loss_status().is_ok() &&
         !root_.legacy_layer &&
         (root_.key_id == 0 || last_plaintext_sequence_ <= index_.get_destaged_sequence()) &&
         !has_pending_snapshot();
}

bool Destager::is_commit_urgent() {
  cuts_.erase(cuts_.begin(), cuts_.upper_bound(index_.get_destaged_sequence()));
  // A discard in a full cluster should free its space at once.
  return !cuts_.empty() || (has_little_space() ? pacer_.is_behind() : pacer_.is_under_pressure()) ||
         is_backend_full() || is_backlog_awaited();
}

Future<> Destager::destage_continuously() {
  // The callbacks require that the constructor has returned.
  co_await loop_.yield_to_requests();
  // A recovered record may have any age.
  Sequence due_sequence = index_.get_committed_sequence();
  // For the records above due_sequence.
  SpanTimer timer(scope_.context.options.destage_delay, scope_.context.options.max_destage_delay);
  timer.restart_timer(loop_.get_time());
  Sequence end{};  // Of the latest span.
  ExpiredBlocks expired_blocks;
  bool has_overwritten_block = false;
  while (!scope_.is_ended) {
    const Sequence destaged = index_.get_destaged_sequence();
    const Sequence committed = index_.get_committed_sequence();
    const TimePoint now = loop_.get_time();
    if (destaged == committed) {
      co_await has_new_work_.wait();
      timer.restart_timer(loop_.get_time());
      continue;
    }
    // It stays zero for the rest of an overdue backlog.
    Duration write_duration{};
    if (destaged >= due_sequence) {
      const TimePoint due_time =
          timer.update_timer(index_.get_data_bytes(destaged, committed), may_extend_span(), now);
      if (now < due_time && !is_commit_urgent() && !is_span_full()) {
        co_await wait_at_most(loop_, due_time - now, became_urgent_.wait());
        continue;
      }
      due_sequence = committed;
      write_duration = timer.get_write_duration();
      timer.restart_timer(now);
    }
    // A repeated span never shrinks, since the read cache may have its blocks already. One that
    // includes the overwrite of a damaged record does not need that record.
    end = std::exchange(has_overwritten_block, false) || is_log_damage(status_)
              ? index_.get_committed_sequence()
              : std::max(end, find_span_end());
    // B9. No snapshot is taken below the committed sequence, so this shrinks no repeated span.
    end = std::min(end, scope_.pending_snapshots.find_next_cut(destaged).value_or(end));
    std::vector<DirtyExtent> unreadable_extents;
    {
      SpanReader span(scope_, contents_, expired_blocks, is_log_damage(status_));
      status_ = co_await commit_span(span, end, write_duration);
      unreadable_extents = span.get_unreadable_extents();
    }
    expired_blocks.erase(expired_blocks.begin(),
                         expired_blocks.lower_bound({index_.get_destaged_sequence() + 1, 0}));
    // Every error but that of a read has ended the session.
    if (!status_.is_ok() && !scope_.is_ended) {
      COUNT_PROBE("host.destage_round_failed");
      const Status status = co_await volume_.discard_writes();
      if (!status.is_ok()) {
        handle_failure(status);
      }
      has_overwritten_block =
          co_await damage_.wait_for_extents(std::move(unreadable_extents), status_, expired_blocks);
    }
  }
}

Sequence Destager::find_span_end() const {
  // Short spans free the log, and the copies of a sealed fragment, in smaller steps.
  SpanKind kind = pacer_.get_steady_limits() ? SpanKind::kSteady : SpanKind::kLong;
  if (pacer_.is_behind() || has_sealed_backlog() ||
      !loop_.get_cluster_version().allows(Release::kVersion2)) {
    kind = SpanKind::kShort;
  }
  const SpanSize max_size = compute_max_span_size(
      kind, callbacks_.get_usage().budget_bytes * (has_little_space() ? 2 : 1));
  const Sequence destaged = index_.get_destaged_sequence();
  const auto counts =
      std::views::iota(std::uint64_t{1},
                       std::min(index_.get_committed_sequence() - destaged, max_size.record_count));
  const auto count = std::ranges::partition_point(counts, [&](std::uint64_t record_count) {
    return index_.get_cost_bytes(destaged, destaged + record_count) < max_size.cost_bytes;
  });
  return destaged + *count;
}

// A span follows the time, or the guest's later writes if those are ahead.
Future<> Destager::wait_for_round(double staged_fraction) {
  const TimePoint due_time =
      progress_.start_time +
      qos::to_duration(staged_fraction * qos::to_seconds(progress_.duration));
  while (loop_.get_time() < due_time && !is_commit_urgent() && may_extend_span()) {
    const SpanLimits limits = pacer_.get_steady_limits().value_or(kMaxSpanLimits);
    if (get_size_after(progress_.end).divide_by(limits.growth_size) >= staged_fraction) {
      co_return;
    }
    COUNT_PROBE("host.destage_round_delayed");
    co_await wait_at_most(loop_, due_time - loop_.get_time(), has_new_work_.wait());
  }
}

std::uint64_t Destager::get_max_round_io_count() const {
  const std::optional<BackendThrottling> throttling = pacer_.get_throttling();
  if (!throttling) {
    return SpanReader::kMaxRoundBlockCount;
  }
  const double io_count = throttling->iops * qos::to_seconds(DestagePacer::kThrottledRoundDuration);
  return std::max(kMinRoundIoCount, static_cast<std::uint64_t>(io_count));
}

// The backend buffers several stripes, so under throttling only the sent blocks show the rate.
void Destager::update_credit() {
  double fraction = progress_.staged_fraction;
  if (const std::optional<BackendThrottling> throttling = pacer_.get_throttling()) {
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

Future<Result<RootState>> Destager::commit_with_snapshots(Sequence end) {
  PendingSnapshots& pending = scope_.pending_snapshots;
  Semaphore::Permit permit;
  if (pending.find_next_cut(end) == end) {
    permit = co_await pending.lock_additions();
  }
  const std::vector<std::uint64_t> snapshot_ids = pending.list_snapshot_ids(end);
  proto::RootChanges changes;
  changes.mutable_added_snapshot_ids()->Add(snapshot_ids.begin(), snapshot_ids.end());
  changes.set_size_bytes(scope_.metadata.get_record().size_bytes());
  const Result<RootState> root =
      co_await volume_.commit_writes(index_.get_committed_sequence(), std::move(changes));
  CO_RETURN_IF_ERROR(root);
  for (const std::uint64_t snapshot_id : snapshot_ids) {
    pending.mark_finished(snapshot_id);
  }
  co_return root;
}

Future<Result<std::vector<Extent>>> Destager::read_round(SpanReader& span) {
  if (span.get_taken_count() < span.get_extent_count()) {
    co_await wait_for_round(static_cast<double>(span.get_taken_count()) /
                            static_cast<double>(span.get_extent_count()));
  }
  std::optional<TimePoint> deadline;
  while (true) {
    Result<std::vector<Extent>> extents = co_await span.read_round(get_max_round_io_count());
    if (extents.get_status().get_code() != ErrorCode::kUnavailable) {
      co_return std::move(extents);
    }
    deadline = deadline.value_or(loop_.get_time() + kRoundRetryTimeout);
    if (loop_.get_time() >= *deadline) {
      co_return std::move(extents);
    }
    co_await loop_.sleep_for(kRetryInterval);
  }
}

Future<Status> Destager::commit_span(SpanReader& span, Sequence end, Duration write_duration) {
  const Sequence start = index_.get_destaged_sequence();
  co_await span.index_records(start, end);
  volume_.begin_commit(end);
  const std::size_t extent_count = span.get_extent_count();
  const TimePoint span_time = loop_.get_time();
  const std::uint64_t round_count = span.get_block_count() / SpanReader::kMaxRoundBlockCount;
  progress_ = {start, end,       span.get_block_count(),
               0,     span_time, compute_destage_duration(write_duration, round_count)};
  // The next round is read from the log while the previous one is written.
  Future<Status> write = Future<Status>::make_ready();
  for (bool is_last = false; !is_last;) {
    const std::size_t written_count = span.get_taken_count();
    is_last = written_count == extent_count;
    Future<Result<std::vector<Extent>>> read = read_round(span);
    const Status status = co_await write;
    CO_RETURN_IF_ERROR(status);
    progress_.staged_fraction =
        static_cast<double>(written_count) / static_cast<double>(extent_count + 1);
    update_credit();
    Result<std::vector<Extent>> extents = co_await read;
    CO_RETURN_IF_ERROR(extents);
    write = write_extents(*std::move(extents));
  }
  co_await damage_.publish_lost_ranges();
  if (scope_.is_ended) {
    co_return Status(ErrorCode::kUnavailable, "the lease has ended");
  }
  write_start_time_ = loop_.get_time();
  const absl::Cleanup end_write = [this] { write_start_time_.reset(); };
  const Result<RootState> root = co_await commit_with_snapshots(end);
  if (!root.is_ok()) {
    handle_failure(root.get_status());
    co_return root.get_status();
  }
  COUNT_PROBE("host.span_committed");
  pacer_.detect_latency_bound(
      std::max(end - start, count_paid_ios(progress_.block_count * kBlockSize)),
      loop_.get_time() - span_time);
  credited_sequence_ = std::max(credited_sequence_, end);
  // B5: the anchor precedes every trim point that depends on it.
  apply_root(*root);
  co_await mark_destaged(end);
  scope_.metadata.notify_changed();
  co_return Status();
}

void Destager::request_cut(Sequence cut) {
  cuts_.insert(cut);
  has_new_work_.notify_all();
  became_urgent_.notify_all();
}

Future<Status> Destager::write_extents(std::vector<Extent> extents) {
  if (extents.empty()) {
    co_return Status();
  }
  std::uint64_t size_bytes = 0;
  for (const Extent& extent : extents) {
    size_bytes += extent.data.bytes.get_size();
  }
  co_await loop_.yield_to_requests();
  if (scope_.is_ended) {
    co_return Status(ErrorCode::kUnavailable, "the lease has ended");
  }
  write_start_time_ = loop_.get_time();
  const absl::Cleanup end_write = [this] { write_start_time_.reset(); };
  damage_.record_writes(extents);
  const std::uint64_t io_count = std::max(extents.size(), count_paid_ios(size_bytes));
  const Status status = co_await contents_.get_backend().write(std::move(extents));
  pacer_.detect_latency_bound(io_count, loop_.get_time() - *write_start_time_);
  if (status.is_ok()) {
    statistics_.destaged_bytes += size_bytes;
  } else {
    handle_failure(status);
  }
  co_return status;
}

void Destager::handle_failure(const Status& status) {
  if (!scope_.is_ended) {
    spdlog::warn("volume={}: destage failed: {}", scope_.metadata.get_record().name(), status);
    scope_.end_session();
  }
}

Future<> Destager::mark_destaged(Sequence sequence) {
  for (std::uint64_t count = 0; index_.get_destaged_sequence() < sequence; ++count) {
    if (count % kRecordsPerSlice == 0) {
      co_await loop_.yield_to_requests();
    }
    contents_.prefetch_record(index_.get_destaged_sequence() + kPrefetchDistance);
    contents_.mark_next_destaged();
  }
}

}  // namespace twinblk
