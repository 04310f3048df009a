#include "host/volume/attached_volume.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/probe.h"
#include "host/volume/sliced_read.h"
#include "metadata/lease/migration_transitions.h"

namespace twinblk {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(20);
// A failure repeats only one slice of a forwarded read.
constexpr std::uint64_t kForwardedSliceBlocks = kMiB / kBlockSize;

std::uint64_t count_padding_ios(ByteRange range) {
  return count_paid_ios(get_covering_blocks(range).get_size_bytes()) -
         count_paid_ios(range.size_bytes);
}

}  // namespace

AttachedVolume::AttachedVolume(ShardContext& context, VolumeMetadata& metadata,
                               const ReadStatistics& reads, std::function<void()> on_guest_start,
                               std::function<void()> drop_closed_writes)
    : loop_(context.loop),
      metadata_(metadata),
      reads_(reads),
      link_(context, metadata),
      on_guest_start_(std::move(on_guest_start)),
      drop_closed_writes_(std::move(drop_closed_writes)),
      export_id_(metadata.get_local_export_id()),
      admission_(loop_),
      tracker_(context.monitor, metadata.get_record().name(), reads,
               std::bind_front(&AttachedVolume::find_stage, this)),
      scheduler_(
          loop_, commit_queue_, tracker_,
          {.get_usage =
               [this] { return session_ != nullptr ? session_->get_usage() : std::nullopt; },
           .read_blocks = [this](BlockRange range) { return read_partial_block(range); },
           .get_volume_size_bytes = [this] { return is_serving() ? get_size_bytes() : UINT64_MAX; },
           .prepare_admission = [this] { drop_superseded_writes(); },
           .decrypt_extent =
               [this](Extent extent) {
                 return metadata_.get_keys().decrypt_extents(std::vector{std::move(extent)});
               }}),
      rate_updates_(follow_rate()) {
  admission_.get_link_share().set_monitor(&context.link);
  admission_.join_shard(
      context.cpu_monitor, [this] { return tracker_.count_pending_requests(); },
      [this] { commit_queue_.notify_progress(); });
}

void AttachedVolume::drop_superseded_writes() {
  if (!is_waiting_for_move_ && !is_migration_open(metadata_.get_record().migration())) [[likely]] {
    return;
  }
  drop_superseded_records();
  const bool can_admit = session_ != nullptr && session_->get_usage().has_value();
  if (scheduler_.has_waiting_writes() && (is_waiting_for_move_ || !can_admit)) {
    drop_closed_writes_();
  }
  is_waiting_for_move_ = !can_admit && scheduler_.has_waiting_writes();
}

void AttachedVolume::drop_superseded_records(bool has_lost_lease) {
  if (commit_queue_.get_writer() == nullptr && commit_queue_.get_record_count() > 0 &&
      metadata_.get_record().has_migration() &&
      (has_lost_lease || metadata_.get_local_generation() != session_generation_)) {
    drop_closed_writes_();
    commit_queue_.drop_abandoned_records();
  }
}

void AttachedVolume::set_guest_size_bytes(std::uint64_t size_bytes) {
  if (export_id_ == metadata_.get_local_export_id()) {
    metadata_.set_guest_size_bytes(size_bytes);
  }
}

bool AttachedVolume::is_migration_destination() const {
  const proto::Migration& migration = metadata_.get_record().migration();
  return is_migration_open(migration) && migration.id() == export_id_;
}

std::uint64_t AttachedVolume::get_incoming_guest_size_bytes() const {
  return is_migration_destination() ? metadata_.get_guest_size_bytes() : 0;
}

void AttachedVolume::cancel_queries() {
  while (!active_queries_.empty()) {
    ActiveQuery& query = active_queries_.front();
    active_queries_.pop_front();
    query.cancel();
    query.cancellation.set_value();
  }
}

void AttachedVolume::set_session(LeaseSession* session) {
  cancel_queries();
  if (session != nullptr) {
    drop_superseded_records(metadata_.get_record().migration().phase() !=
                            proto::Migration::COMPLETED);
    session_generation_ = metadata_.get_local_generation();
  }
  session_ = session;
  unattached_session_ = nullptr;
}

void AttachedVolume::set_error(const Status& error) {
  if (error.get_code() == error_.get_code() && error.get_message() == error_.get_message()) {
    return;
  }
  error_ = error;
  if (!error.is_ok()) {
    cancel_queries();
    scheduler_.fail_waiting_writes(error);
    commit_queue_.fail_completions(error);
  }
  metadata_.notify_changed();
}

template <typename T>
Future<Result<T>> AttachedVolume::query_under_lease(Query<T> query, ForwardedQuery<T> forward,
                                                    ByteRange range, Future<Result<T>> result) {
  const BlockRange blocks = get_covering_blocks(range);
  bool is_unanswered = false;
  const absl::Cleanup decrement_count = [&] { unanswered_read_count_ -= is_unanswered ? 1 : 0; };
  for (bool is_retry = false;; is_retry = true) {
    if (is_retry || (!result.is_pending() && !result.is_ready())) {
      while (error_.is_ok() && !is_serving()) {
        if (forward == nullptr || !link_.should_forward_reads()) {
          co_await metadata_.wait_for_change();
          continue;
        }
        const Semaphore::Permit permit =
            co_await forwarded_blocks_.acquire(std::min(blocks.count, kForwardedSliceBlocks));
        if (!link_.should_forward_reads()) {
          continue;
        }
        Future<Result<T>> attempt = can_read_without_attachment()
                                        ? query_unattached_session(query, blocks)
                                        : std::invoke(forward, link_, range);
        Result<T> answer = co_await attempt;
        if (error_.is_ok() && answer.get_status().get_code() != ErrorCode::kUnavailable) {
          co_return answer;
        }
        if (!std::exchange(is_unanswered, true) && unanswered_read_count_++ == 0) {
          metadata_.notify_changed();
        }
      }
      CO_RETURN_IF_ERROR(error_);
      result = std::invoke(query, session_->get_contents(), blocks);
    }
    if (!result.is_ready()) {
      ActiveQuery active(active_queries_, [&result] { result = {}; });
      co_await wait_for_any(result, active.cancelled);
    }
    // I6: the lease is checked after the data was read.
    if (!result.is_ready() || !session_->is_serving()) {
      COUNT_PROBE("host.read_repeated_after_lease_check");
      continue;
    }
    if (WritePause& pause = session_->get_write_pause(); pause.has_write_in(blocks)) {
      co_await pause.wait_for_release();
      continue;
    }
    if (result.get_value().get_status().get_code() != ErrorCode::kUnavailable) {
      co_return result.take_value();
    }
    COUNT_PROBE("host.dirty_read_repeated");
    if (is_retry) {
      co_await loop_.sleep_for(kRetryInterval);
    }
  }
}

template <typename T>
Future<Result<T>> AttachedVolume::query_unattached_session(Query<T> query, BlockRange blocks) {
  Future<Result<T>> result = std::invoke(query, unattached_session_->get_contents(), blocks);
  // Until the end, so that a result belongs to the present session.
  ActiveQuery active(active_queries_, [&result] { result = {}; });
  co_await wait_for_any(result, active.cancelled);
  const Status status = co_await confirmer_.refresh_record();
  if (status.is_ok() && result.is_ready() && can_read_without_attachment() &&
      result.get_value().get_status().get_code() != ErrorCode::kUnavailable) {
    COUNT_PROBE("migration.read_under_own_lease");
    co_return result.take_value();
  }
  co_return make_error(ErrorCode::kUnavailable, "the lease of the read is not confirmed");
}

Future<Result<BufferList>> AttachedVolume::read_blocks(ByteRange range) {
  const BlockRange blocks = get_covering_blocks(range);
  Future<Result<BufferList>> result;
  if (error_.is_ok() && is_serving()) {
    result = session_->get_contents().read_blocks(blocks);
    // I6: the lease is checked after the data was read.
    if (result.is_ready() && result.get_value().is_ok() && is_serving() &&
        !session_->get_write_pause().has_write_in(blocks)) {
      return result;
    }
  } else if (blocks.count > kForwardedSliceBlocks && link_.should_forward_reads()) {
    return forward_in_slices(range);
  }
  return query_under_lease(&VolumeContents::read_blocks, &MigrationLink::read_blocks, range,
                           std::move(result));
}

Future<Result<BufferList>> AttachedVolume::read_partial_block(BlockRange range) {
  Future<Result<BufferList>> read = read_blocks(to_byte_range(range));
  admission_.record_overhead(read.is_ready() ? 0 : 1);
  return read;
}

Future<Result<BufferList>> AttachedVolume::forward_in_slices(ByteRange range) {
  const BlockRange blocks = get_covering_blocks(range);
  SliceReads reads;
  for (std::uint64_t first = blocks.first; first < blocks.get_end();
       first += kForwardedSliceBlocks) {
    reads.push_back(query_under_lease(&VolumeContents::read_blocks, &MigrationLink::read_blocks,
                                      limit_to_blocks(range, {first, kForwardedSliceBlocks})));
  }
  return join_slices(std::move(reads));
}

// Only the wait for the lease is limited. A read that is queued for a device keeps its position.
template <typename T>
Future<> AttachedVolume::answer_peer(Future<Result<T>> query, Promise<Result<T>> promise) {
  const absl::Cleanup fail_unanswered_query = [&promise] {
    promise.set_value(Status(ErrorCode::kUnavailable, "this host does not serve the volume"));
  };
  do {
    Future<> timer = loop_.sleep_for(MigrationLink::kForwardTimeout);
    co_await wait_for_any(query, timer);
  } while (!query.is_ready() && is_serving());
  if (query.is_ready()) {
    promise.set_value(query.take_value());
  }
}

template <typename T>
Future<Result<T>> AttachedVolume::query_for_peer(Query<T> query, BlockRange range) {
  Promise<Result<T>> promise;
  Future<Result<T>> result = promise.get_future();
  peer_queries_.add_task(
      answer_peer(query_under_lease<T>(query, nullptr, to_byte_range(range)), std::move(promise)));
  return result;
}

Future<Result<BufferList>> AttachedVolume::read_for_peer(BlockRange range) {
  return query_for_peer(&VolumeContents::read_blocks, range);
}

Future<Result<std::vector<BlockRange>>> AttachedVolume::find_allocated_ranges_for_peer(
    BlockRange range) {
  return query_for_peer(&VolumeContents::find_allocated_ranges, range);
}

Future<> AttachedVolume::follow_rate() {
  while (true) {
    const VolumeRate rate = metadata_.get_rate();
    admission_.get_link_share().set_rate(rate.paid_iops, rate.weight);
    if (admission_.set_rate(rate.paid_iops, rate.limit_iops)) {
      commit_queue_.notify_progress();
    }
    co_await metadata_.wait_for_change();
  }
}

Future<Result<BufferList>> AttachedVolume::read_within_share(ByteRange range, TimePoint now) {
  const std::uint64_t slice_bytes = admission_.record_read_arrival(range.size_bytes, now);
  return slice_bytes == 0
             ? read_blocks(range)
             : read_in_slices(admission_, range, slice_bytes, now,
                              std::bind_front(&AttachedVolume::read_with_permit, this));
}

// A clone's misses are counted only when they complete, so its recent ones predict the next.
bool AttachedVolume::predict_image_miss(std::uint64_t size_bytes) {
  constexpr std::uint64_t kMaxMissCreditBytes = 4 * kMiB;
  const std::uint64_t new_bytes =
      reads_.miss_bytes - std::exchange(credited_miss_bytes_, reads_.miss_bytes);
  miss_credit_bytes_ = std::min(miss_credit_bytes_ + 2 * new_bytes, kMaxMissCreditBytes);
  if (!metadata_.get_record().has_parent() || miss_credit_bytes_ < size_bytes) {
    return false;
  }
  miss_credit_bytes_ -= size_bytes;
  return true;
}

Future<Result<BufferList>> AttachedVolume::read_with_permit(ByteRange range,
                                                            ReadWindow::Permit permit) {
  const std::uint64_t miss_bytes = reads_.miss_bytes;
  Future<Result<BufferList>> read = read_blocks(range);
  const bool is_local = reads_.miss_bytes == miss_bytes && is_serving() &&
                        !predict_image_miss(get_covering_blocks(range).get_size_bytes());
  if (read.is_ready()) {
    return read;
  }
  if (!is_local) {
    permit.mark_remote();
  }
  return hold_permit(std::move(read), std::move(permit));
}

// A small hit completes without a coroutine frame.
Future<Result<BufferList>> AttachedVolume::read(ByteRange range) {
  const TimePoint now = loop_.get_time();
  RequestTimer timer = tracker_.start_request(RequestType::kRead, range, range.size_bytes, now);
  Future<> admission = admission_.wait_for_limit(range.size_bytes);
  if (admission.is_ready()) {
    admission = loop_.yield_to_small_writes();
  }
  if (!admission.is_ready()) {
    return read_after_admission(range, std::move(timer), std::move(admission));
  }
  return read_admitted_range(range, timer, now);
}

Future<Result<BufferList>> AttachedVolume::read_after_admission(ByteRange range, RequestTimer timer,
                                                                Future<> admission) {
  co_await admission;
  co_return co_await read_admitted_range(range, timer, loop_.get_time());
}

Future<Result<BufferList>> AttachedVolume::read_admitted_range(ByteRange range, RequestTimer& timer,
                                                               TimePoint now) {
  timer.mark_admitted();
  Future<Result<BufferList>> result = read_within_share(range, now);
  if (!result.is_ready()) {
    return wait_for_read(range, std::move(timer), std::move(result));
  }
  finish_read(range, timer, result.get_value());
  return result;
}

Future<Result<BufferList>> AttachedVolume::wait_for_read(ByteRange range, RequestTimer timer,
                                                         Future<Result<BufferList>> result) {
  Result<BufferList> buffers = co_await result;
  admission_.record_overhead(count_padding_ios(range));
  finish_read(range, timer, buffers);
  co_return std::move(buffers);
}

void AttachedVolume::finish_read(ByteRange range, RequestTimer& timer,
                                 Result<BufferList>& buffers) {
  const BlockRange blocks = get_covering_blocks(range);
  const TimePoint now = loop_.get_time();
  timer.finish_request(now);
  admission_.record_read_completion(range.size_bytes, now);
  if (session_ != nullptr) {
    session_->record_read(blocks);
  }
  if (buffers.is_ok() && blocks.get_size_bytes() != range.size_bytes) {
    *buffers = slice_buffers(*buffers, range.offset % kBlockSize, range.size_bytes);
  }
}

Future<Status> AttachedVolume::modify_range(ByteRange range, Buffer data,
                                            SubmitterId submitter_id) {
  if (!error_.is_ok()) {
    return Future<Status>::make_ready(error_);
  }
  if (session_ == nullptr) {
    // A waiting write moves a migrating volume to this host.
    metadata_.notify_changed();
  }
  admission_.record_overhead(data.is_empty() ? 0 : count_padding_ios(range));
  return scheduler_.modify_range(range, std::move(data), submitter_id);
}

Future<Status> AttachedVolume::write(std::uint64_t offset, Buffer data) {
  const ByteRange range{offset, data.get_size()};
  return modify_range(range, std::move(data), SubmitterId::kNone);
}

Future<Status> AttachedVolume::write_zeroes(ByteRange range) {
  return modify_range(range, {}, SubmitterId::kNone);
}

Future<Result<std::vector<ByteRange>>> AttachedVolume::find_allocated_ranges(ByteRange range) {
  return convert_to_byte_ranges(query_under_lease(&VolumeContents::find_allocated_ranges,
                                                  &MigrationLink::find_allocated_ranges, range),
                                range);
}

}  // namespace twinblk
