#include "host/log/write_log.h"

#include <algorithm>
#include <limits>
#include <map>
#include <tuple>

#include "base/probe.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/log/checkpoint_io.h"
#include "host/log/commit_stream.h"
#include "host/log/format/segment_stamper.h"
#include "host/log/pending_appends.h"
#include "host/log/record_reader.h"
#include "host/log/relocator.h"
#include "host/log/replay/replay.h"

namespace twinblk {
namespace log_internal {
namespace {

// journal/decisions/commit-pipeline.md compares 1, 2 and 4 commits in flight.
constexpr StreamOptions kSmallStreamOptions{.max_commits_in_flight = 2, .max_batch_pages = 256};
constexpr StreamOptions kBulkStreamOptions{.max_commits_in_flight = 2, .max_batch_pages = 256};
// Under a lower limit a second open segment would take too much of the space.
constexpr std::uint32_t kMinSegmentCountForBulkStream = 8;
constexpr std::size_t kMaxPendingTrimCount = 65536;
constexpr std::uint64_t kTrimSliceRecordCount = 256;

Status validate_record(const Record& record) {
  RETURN_IF_ERROR(validate_record_header(record.key, record.header));
  const std::uint64_t block_count = record.header.is_zero ? 0 : record.header.range.count;
  if (record.data.bytes.get_size() != block_count * kBlockSize ||
      record.data.checksums.size() != block_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size_bytes={} checksum_count={} do not match data_block_count={}",
                      record.data.bytes.get_size(), record.data.checksums.size(), block_count);
  }
  return {};
}

class SegmentedWriteLog final : public WriteLog {
 public:
  SegmentedWriteLog(std::unique_ptr<LogState> state, std::uint64_t writer_id)
      : state_(std::move(state)),
        writer_id_(writer_id),
        appends_(*state_),
        small_stream_(*state_, kSmallStreamOptions),
        bulk_stream_(*state_, kBulkStreamOptions) {
    small_stream_.share_segments_with(bulk_stream_);
  }

  Future<Status> start(std::uint64_t initial_limit_bytes) {
    const std::uint32_t limit = std::max(state_->geometry.count_segments_below(initial_limit_bytes),
                                         state_->segments.find_allocated_end());
    // Replay can leave every segment live, for example when the source of an interrupted relocation
    // is corrupt. No space is lent yet, so the next segment then serves as the reserve (I12).
    state_->segments.set_target_limit(std::min(limit + 1, state_->geometry.segment_count));
    state_->segments.set_target_limit(limit);
    co_await take_checkpoint();
    tasks_.add_task(run_stamping());
    relocator_.emplace(*state_, appends_, small_stream_, bulk_stream_);
    tasks_.add_task(run_checkpoints());
    co_return state_->device_status;
  }

  std::uint64_t get_format_id() const override { return state_->format_id; }
  std::uint64_t get_high_water_mark() const override { return state_->high_water_mark; }
  Status get_device_status() const override { return state_->device_status; }
  WriteLoad get_write_load() const override { return state_->write_load; }
  std::size_t count_hung_locations() const override {
    std::size_t count = 0;
    std::uint64_t counted_end_page = 0;
    for (const auto& [pages, read_count] : state_->hung_read_counts) {
      if (const auto [end_page, first_page] = pages; first_page >= counted_end_page) {
        ++count;
        counted_end_page = end_page;
      }
    }
    return count;
  }
  std::optional<TimePoint> find_read_stall_start_time() const override {
    return state_->read_stall_start_time;
  }

  Future<> raise_high_water_mark(std::uint64_t mark) override {
    required_mark_ = std::max(required_mark_, mark);
    while (state_->device_status.is_ok() && state_->high_water_mark < mark) {
      state_->request_checkpoint();
      co_await checkpoint_ended_.wait();
    }
  }

  Future<Status> append(Record record) override {
    if (!state_->device_status.is_ok()) [[unlikely]] {
      return Future<Status>::make_ready(state_->device_status);
    }
    if (Status status = validate_record(record); !status.is_ok()) [[unlikely]] {
      return Future<Status>::make_ready(std::move(status));
    }
    const bool is_bulk = record.data.bytes.get_size() > kMaxSmallBytes &&
                         state_->segments.get_limit() >= kMinSegmentCountForBulkStream;
    return appends_.append_record(record, is_bulk ? bulk_stream_ : small_stream_);
  }

  Future<Status> trim(VolumeId volume_id, Sequence sequence, RootVersion anchor) override {
    const TrimPoint stored{volume_id, get_trim_sequence(volume_id), get_anchor(volume_id)};
    if (!state_->device_status.is_ok() ||
        (sequence <= stored.sequence && stored.anchor.satisfies_anchor(anchor))) {
      return Future<Status>::make_ready(state_->device_status);
    }
    const TrimPoint raised{volume_id, std::max(sequence, stored.sequence),
                           merge_anchors(anchor, stored.anchor)};
    if (const Status status = validate_trim(stored, raised); !status.is_ok()) {
      return Future<Status>::make_ready(status);
    }
    const auto pending =
        pending_trims_.emplace(std::pair(volume_id, raised.sequence), PendingTrim{raised.anchor});
    small_stream_.enqueue_entry(make_trim_entry(raised), {},
                                std::bind_front(&SegmentedWriteLog::complete_trim_entry, this));
    if (small_stream_.is_waiting_for_segment()) {
      state_->segments.notify_change();
    }
    return pending->second.promise.get_future();
  }

  void raise_commit_mark(const RecordKey& mark) override {
    if (!state_->index.raise_commit_mark(mark) || !state_->device_status.is_ok()) {
      return;
    }
    // If it finds no room in the queue or on the device, the next checkpoint has it.
    if (queued_mark_token_.use_count() > kMaxQueuedMarkCount) {
      state_->request_checkpoint();
      return;
    }
    LogEntry entry{.key = mark};
    entry.slot.type = EntryType::kCommitMark;
    small_stream_.enqueue_entry(entry, {},
                                [token = queued_mark_token_](const LogEntry&, const Status&) {});
  }

  std::optional<RecordKey> find_commit_mark(VolumeId volume_id) const override {
    return state_->index.find_commit_mark(volume_id);
  }

  void discard_records(VolumeId volume_id, Epoch epoch, Sequence last_kept) override {
    state_->index.discard_records(volume_id, epoch, last_kept);
    appends_.discard_records(volume_id, epoch, last_kept);
  }

  void remove_volume(VolumeId volume_id) override {
    end_trims(volume_id, Status());
    state_->index.remove_volume(volume_id);
    appends_.remove_volume(volume_id);
    if (state_->replayed_checkpoint) {
      state_->request_checkpoint();
    }
  }

  std::vector<VolumeId> list_volumes() const override { return state_->index.list_volumes(); }

  bool has_pending_trim(VolumeId volume_id) const override {
    const auto pending = pending_trims_.lower_bound({volume_id, Sequence{}});
    return pending != pending_trims_.end() && pending->first.first == volume_id;
  }

  Sequence get_trim_sequence(VolumeId volume_id) const override {
    return state_->index.get_trim_sequence(volume_id);
  }

  RootVersion get_anchor(VolumeId volume_id) const override {
    return state_->index.get_anchor(volume_id);
  }

  std::vector<std::uint64_t> list_incomplete_writers() const override {
    return state_->incomplete_writer_ids;
  }

  std::vector<FragmentContents> list_fragments(VolumeId volume_id) const override {
    return state_->index.list_fragments(volume_id);
  }

  bool is_damaged(const RecordKey& key) const override { return state_->index.is_damaged(key); }

  std::optional<RecordHeader> find_header(const RecordKey& key) const override {
    const RecordSlot* slot = state_->index.find_slot(key);
    return slot != nullptr ? std::optional(slot->get_header()) : std::nullopt;
  }

  Future<Result<BlockData>> read(RecordKey key, BlockRange range) override {
    const RecordSlot* slot = state_->index.find_slot(key);
    if (slot == nullptr) {
      return Future<Result<BlockData>>::make_ready(
          make_record_error(ErrorCode::kNotFound, key, "not found"));
    }
    const RecordHeader header = slot->get_header();
    if (header.is_zero || range.count == 0 || range.first < header.range.first ||
        range.first >= header.range.get_end() ||
        range.count > header.range.get_end() - range.first) {
      return Future<Result<BlockData>>::make_ready(make_record_error(
          ErrorCode::kInvalidArgument, key,
          fmt::format("no data for first_block={} block_count={}", range.first, range.count)));
    }
    Promise<Result<BlockData>> promise;
    Future<Result<BlockData>> future = promise.get_future();
    tasks_.add_task(read_record(*state_, {key, *slot}, range, std::move(promise)));
    return future;
  }

  Future<std::vector<BlockData>> read_records(std::vector<RecordKey> keys) override {
    Promise<std::vector<BlockData>> promise;
    Future<std::vector<BlockData>> future = promise.get_future();
    tasks_.add_task(read_whole_records(*state_, std::move(keys), std::move(promise)));
    return future;
  }

  std::uint64_t get_cost_bytes(VolumeId volume_id) const override {
    return state_->index.get_cost_bytes(volume_id) + appends_.get_cost_bytes(volume_id);
  }

  std::uint64_t get_total_cost_bytes() const override {
    return state_->index.get_total_cost_bytes() + appends_.get_total_cost_bytes();
  }

  void set_space_limit(std::uint64_t limit_bytes) override {
    state_->segments.set_target_limit(state_->geometry.count_segments_below(limit_bytes));
  }

  std::uint64_t get_used_end() const override {
    return state_->geometry.get_first_page(state_->segments.get_used_end()) * kBlockSize;
  }

  // When an append fails, one segment is in reserve, one is the relocation target, and all others
  // are above the compaction threshold.
  std::uint64_t get_guaranteed_cost_bytes(std::uint64_t limit_bytes) const override {
    const std::uint64_t segment_count =
        std::max(state_->geometry.count_segments_below(limit_bytes), 2U) - 2;
    return segment_count * state_->geometry.get_compaction_threshold_pages() * kBlockSize;
  }

 private:
  static constexpr Sequence kLastSequence{std::numeric_limits<std::uint64_t>::max()};

  struct PendingTrim {
    RootVersion anchor;
    Promise<Status> promise;
    bool is_durable = false;  // It completes when its records have been freed.
  };

  void complete_trim_entry(const LogEntry& entry, const Status& status) {
    if (status.is_ok()) {
      accept_durable_trim(extract_trim_point(entry));
    } else {
      state_->request_checkpoint();
    }
  }

  void accept_durable_trim(const TrimPoint& trim_point) {
    const auto begin = pending_trims_.lower_bound({trim_point.volume_id, Sequence{}});
    const auto end = pending_trims_.upper_bound({trim_point.volume_id, trim_point.sequence});
    if (begin == end) {
      return;
    }
    for (auto pending = begin; pending != end; ++pending) {
      if (PendingTrim& trim = pending->second; trim_point.anchor.satisfies_anchor(trim.anchor)) {
        trim.is_durable = true;
        state_->index.raise_anchor(trim_point.volume_id, trim.anchor);
      }
    }
    tasks_.add_task(apply_durable_trims(trim_point.volume_id));
  }

  // Raises the trim point in slices. A checkpoint meanwhile records the pending, higher one.
  Future<> apply_durable_trims(VolumeId volume_id) {
    for (bool has_yielded = false;;) {
      const auto end = pending_trims_.upper_bound({volume_id, kLastSequence});
      const auto pending = std::find_if(pending_trims_.lower_bound({volume_id, Sequence{}}), end,
                                        [](const auto& item) { return item.second.is_durable; });
      if (pending == end) {
        co_return;
      }
      const Sequence target = pending->first.second;
      const Sequence step = state_->index.limit_trim(volume_id, target, kTrimSliceRecordCount);
      if (step == target) {
        state_->index.trim_volume(volume_id, target);
        pending->second.promise.set_value(Status());
        pending_trims_.erase(pending);
        continue;
      }
      if (std::exchange(has_yielded, true)) {
        state_->index.trim_volume(volume_id, step);
      }
      co_await state_->loop.yield_to_requests();
    }
  }

  Status validate_trim(const TrimPoint& stored, const TrimPoint& raised) const {
    const VolumeId volume_id = raised.volume_id;
    RETURN_IF_ERROR(
        validate_record_header({volume_id, Epoch{}, raised.sequence}, {.is_zero = true}));
    if (pending_trims_.size() >= kMaxPendingTrimCount) {
      return make_error(ErrorCode::kUnavailable, "pending_trim_count={} is at its limit",
                        pending_trims_.size());
    }
    // The other half is for anchors, commit marks and the trim points that replay brings back.
    const std::uint64_t max_volume_count = state_->geometry.get_trim_capacity() / 2;
    const bool is_new = stored.sequence == Sequence{0} && !stored.has_anchor();
    if ((!is_new && stored.has_anchor() == raised.has_anchor()) ||
        state_->index.get_volume_count() + pending_trims_.size() < max_volume_count) {
      return {};
    }
    const std::vector<TrimPoint> trim_points = list_trim_points();
    if (is_new ? trim_points.size() >= max_volume_count
               : count_trim_slots(trim_points) >= 2 * max_volume_count) {
      return make_error(ErrorCode::kNoSpace, "volume_id={} exceeds the limit of {} trim points",
                        volume_id, max_volume_count);
    }
    return {};
  }

  // Completes all pending trims of the volume without applying them.
  void end_trims(VolumeId volume_id, const Status& status) {
    const auto begin = pending_trims_.lower_bound({volume_id, Sequence{}});
    const auto end = pending_trims_.upper_bound({volume_id, kLastSequence});
    for (auto pending = begin; pending != end; ++pending) {
      pending->second.promise.set_value(status);
    }
    pending_trims_.erase(begin, end);
  }

  // Returns the highest durable or pending trim point and anchor of each volume.
  std::vector<TrimPoint> list_trim_points() const {
    std::vector<TrimPoint> all_points = state_->index.list_trim_points();
    for (const auto& [key, pending] : pending_trims_) {
      all_points.push_back({key.first, key.second, pending.anchor});
    }
    std::ranges::sort(all_points, {}, &TrimPoint::volume_id);
    std::vector<TrimPoint> merged;
    for (const TrimPoint& point : all_points) {
      if (merged.empty() || merged.back().volume_id != point.volume_id) {
        merged.push_back(point);
      }
      merged.back().sequence = std::max(merged.back().sequence, point.sequence);
      merged.back().anchor = merge_anchors(merged.back().anchor, point.anchor);
    }
    return merged;
  }

  // Replay brings back the trim points of any number of removed volumes. Until enough are removed
  // again, the replayed checkpoint stays, and with it the segments that hold them.
  bool exceeds_trim_capacity() const {
    return state_->replayed_checkpoint &&
           count_trim_slots(list_trim_points()) > state_->geometry.get_trim_capacity();
  }

  Future<Status> store_checkpoint(Checkpoint& checkpoint, std::uint64_t mark) {
    checkpoint.number = ++state_->checkpoint_number;
    checkpoint.high_water_mark = mark;
    state_->record_write_start(state_->loop.get_time());
    const Status status =
        co_await write_checkpoint(state_->device, checkpoint, state_->first_checkpoint_copy);
    state_->record_write_end(state_->loop.get_time());
    state_->record_write_status(status);
    if (status.is_ok()) {
      state_->raise_high_water_mark(mark);
    }
    co_return status;
  }

  Future<> take_checkpoint() {
    // A restart alone must not raise the mark, or it could conceal a rollback.
    const std::uint64_t mark =
        std::max(required_mark_,
                 pending_trims_.empty() ? state_->high_water_mark : ++state_->last_assigned_mark);
    if (exceeds_trim_capacity()) {
      COUNT_PROBE("log.replayed_checkpoint_kept");
      std::ignore = co_await store_checkpoint(*state_->replayed_checkpoint, mark);
      co_return;
    }
    state_->is_checkpoint_requested = false;
    state_->replayed_checkpoint.reset();
    Checkpoint checkpoint{.format_id = state_->format_id,
                          .geometry = state_->geometry,
                          .trim_points = list_trim_points(),
                          .commit_marks = state_->index.list_commit_marks(),
                          .writer_id = writer_id_,
                          .incomplete_writer_ids = state_->incomplete_writer_ids};
    state_->segments.begin_checkpoint(checkpoint);
    const Status status = co_await store_checkpoint(checkpoint, mark);
    if (status.is_ok()) {
      state_->segments.finish_checkpoint();
      for (const TrimPoint& trim_point : checkpoint.trim_points) {
        accept_durable_trim(trim_point);
      }
    }
  }

  // A checkpoint that only prepares segments ahead is background work.
  Future<> wait_until_idle_or_urgent() {
    Future<> idle = state_->loop.yield_to_requests();
    while (!idle.is_ready() && !state_->is_checkpoint_requested &&
           state_->segments.get_prepared_count() >= kMinIdlePreparedCount) {
      Future<> changed = state_->segments.wait_for_change();
      co_await wait_for_any(idle, changed);
    }
  }

  Future<> run_stamping() {
    while (state_->device_status.is_ok()) {
      const bool has_stamped = co_await stamp_next_segment(*state_);
      if (!has_stamped) {
        co_await state_->segments.wait_for_change();
      }
    }
  }

  Future<> run_checkpoints() {
    while (state_->device_status.is_ok()) {
      // A checkpoint needs no free segment, so it carries the trims that cannot get one (I12).
      if (small_stream_.is_waiting_for_segment() && small_stream_.drop_queued_trims()) {
        COUNT_PROBE("log.trim_in_checkpoint");
        state_->request_checkpoint();
      }
      if (exceeds_trim_capacity()
              ? required_mark_ > state_->high_water_mark
              : state_->is_checkpoint_requested || state_->segments.needs_checkpoint()) {
        co_await wait_until_idle_or_urgent();
        if (state_->device_status.is_ok()) {
          co_await take_checkpoint();
        }
        checkpoint_ended_.notify_all();
      } else {
        co_await state_->segments.wait_for_change();
      }
    }
    checkpoint_ended_.notify_all();
    while (!pending_trims_.empty()) {
      end_trims(pending_trims_.begin()->first.first, state_->device_status);
    }
  }

  const std::unique_ptr<LogState> state_;
  const std::uint64_t writer_id_;
  PendingAppends appends_;
  std::multimap<std::pair<VolumeId, Sequence>, PendingTrim> pending_trims_;
  std::uint64_t required_mark_ = 0;
  Condition checkpoint_ended_;
  static constexpr long kMaxQueuedMarkCount = 4096;
  // Each commit mark holds a reference until it is written or dropped.
  std::shared_ptr<int> queued_mark_token_ = std::make_shared<int>();
  CommitStream small_stream_;
  CommitStream bulk_stream_;
  std::optional<Relocator> relocator_;
  TaskSet tasks_;
};

}  // namespace
}  // namespace log_internal

Future<Result<std::unique_ptr<WriteLog>>> open_write_log(EventLoop& loop, Device& device,
                                                         WriteLogOptions options) {
  Result<std::unique_ptr<log_internal::LogState>> state =
      co_await log_internal::replay_log(loop, device, options.segment_size_bytes);
  CO_RETURN_IF_ERROR(state);
  (*state)->has_atomic_sectors = device.has_atomic_sectors();
  auto write_log =
      std::make_unique<log_internal::SegmentedWriteLog>(*std::move(state), options.writer_id);
  const Status status = co_await write_log->start(options.initial_limit_bytes);
  CO_RETURN_IF_ERROR(status);
  co_return std::move(write_log);
}

}  // namespace twinblk
