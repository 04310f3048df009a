#include "host/write/write_scheduler.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/block_ranges.h"
#include "base/probe.h"
#include "host/write/block_encoding.h"

namespace twinblk {
namespace {

// These bound what a mirror change must send again, and what one volume queues at the devices.
constexpr std::size_t kMaxBlockedPieces = 128;
// How long after a small write the large ones are staged, which costs them a round trip.
constexpr Duration kStagingDuration = std::chrono::milliseconds(100);
// How far discards may exceed the dirty budget while the backend is full.
constexpr std::uint64_t kDiscardReserveDivisor = 8;
constexpr std::uint64_t kMinDiscardReserveBytes = 512 * kKiB;

// The size of the first record's share of `range`.
std::uint64_t get_first_piece_size(ByteRange range, bool is_zero) {
  const std::uint64_t head_offset = range.offset % kBlockSize;
  if (!is_zero) {
    return std::min(range.size_bytes, kMaxRecordDataBlocks * kBlockSize - head_offset);
  }
  if (head_offset != 0 || range.size_bytes < kBlockSize) {
    return std::min(range.size_bytes, kBlockSize - head_offset);
  }
  return std::min(range.size_bytes / kBlockSize, kMaxRecordZeroBlocks) * kBlockSize;
}

// Those of the partial first and last blocks, and one for the whole blocks.
std::uint64_t count_zeroing_records(ByteRange range) {
  const std::uint64_t edge_count = (range.offset % kBlockSize != 0 ? 1U : 0U) +
                                   ((range.offset + range.size_bytes) % kBlockSize != 0 ? 1U : 0U);
  return std::clamp<std::uint64_t>(get_covering_blocks(range).count, 1, edge_count + 1);
}

// I11: an error does not end the wait, because a later piece may still take effect.
Future<Status> wait_for_all(std::vector<Future<Status>> completions, RequestTimer timer) {
  for (Future<Status>& completion : completions) {
    co_await wait_for_any(completion);
  }
  for (Future<Status>& completion : completions) {
    CO_RETURN_IF_ERROR(completion.get_value());
  }
  timer.finish_request();
  co_return Status();
}

}  // namespace

BlockRange WriteScheduler::Piece::get_blocks() const { return get_covering_blocks(range); }

WriteScheduler::WriteScheduler(EventLoop& loop, CommitQueue& commit_queue, RequestTracker& tracker,
                               Callbacks callbacks)
    : loop_(loop),
      commit_queue_(commit_queue),
      admission_(commit_queue.get_admission()),
      tracker_(tracker),
      callbacks_(std::move(callbacks)) {
  tasks_.add_task(admit_waiting_pieces());
}

Future<Status> WriteScheduler::modify_range(ByteRange range, Buffer data,
                                            SubmitterId submitter_id) {
  const Origin origin{submitter_id, range};
  const bool is_zero = data.is_empty();
  const TimePoint now = loop_.get_time();
  admission_.record_write_arrival(data.get_size(), now);
  RequestTimer timer = tracker_.start_request(RequestType::kWrite, range, data.get_size(), now);
  if (data.get_size() <= kMaxSmallBytes) {
    last_small_write_time_ = now;
  }
  // The bytes beyond the volume's end are zeroes, so the last block's contents are not needed.
  const std::uint64_t end_offset = range.offset + range.size_bytes;
  if (end_offset % kBlockSize != 0 && end_offset == callbacks_.get_volume_size_bytes()) {
    const std::uint64_t padding_bytes = kBlockSize - end_offset % kBlockSize;
    range.size_bytes += padding_bytes;
    if (!is_zero) {
      data = concatenate_buffers({std::move(data), Buffer::allocate_zeroed(padding_bytes)});
    }
  }
  if (get_first_piece_size(range, is_zero) == range.size_bytes) {
    return enqueue_piece(range, std::move(data), origin, now, std::move(timer));
  }
  std::vector<Future<Status>> completions;
  for (std::uint64_t position = 0; position < range.size_bytes;) {
    ByteRange piece{range.offset + position, range.size_bytes - position};
    piece.size_bytes = get_first_piece_size(piece, is_zero);
    completions.push_back(enqueue_piece(
        piece, is_zero ? Buffer() : data.get_slice(position, piece.size_bytes), origin, now));
    position += piece.size_bytes;
  }
  return wait_for_all(std::move(completions), std::move(timer));
}

Future<Status> WriteScheduler::enqueue_piece(ByteRange range, Buffer data, Origin origin,
                                             TimePoint now, RequestTimer timer) {
  const std::uint64_t limit_position = admission_.reserve_position(data.get_size());
  Piece piece{range, std::move(data), limit_position, origin, std::move(timer)};
  if (piece.data.is_empty() && piece.is_partial()) {
    piece.data = Buffer::allocate_zeroed(range.size_bytes);
    piece.is_discard_edge = true;
  }
  Future<Status> completion = piece.completion.get_future();
  if (!waiting_.empty() || try_admit_piece(piece, now, /*has_waited=*/false).has_value()) {
    waiting_.push_back(std::move(piece));
    piece_enqueued_.notify_all();
  }
  return completion;
}

void WriteScheduler::drop_piece(Piece& piece, const Status& error) {
  admission_.release_position(piece.limit_position, piece.data.get_size());
  piece.completion.set_value(error);
}

void WriteScheduler::cancel_waiting_pieces(SubmitterId submitter_id, ByteRange range) {
  const auto is_cancelled = [&](const auto& piece) {
    return piece.origin.submitter_id == submitter_id && piece.origin.range.overlaps(range);
  };
  if (std::ranges::none_of(waiting_, is_cancelled) &&
      std::ranges::none_of(blocked_ranges_, is_cancelled)) {
    return;
  }
  const Status error(ErrorCode::kUnavailable,
                     "the connection closed before the modification was admitted");
  for (BlockedRange& blocked : blocked_ranges_) {
    if (is_cancelled(blocked)) {
      blocked.is_cancelled = true;
      blocked.cancellation.set_value(error);
    }
  }
  for (Piece& piece : std::exchange(waiting_, {})) {
    if (is_cancelled(piece)) {
      COUNT_PROBE("host.waiting_piece_cancelled");
      drop_piece(piece, error);
    } else {
      waiting_.push_back(std::move(piece));
    }
  }
  commit_queue_.notify_progress();
}

void WriteScheduler::fail_waiting_writes(const Status& error) {
  for (Piece& piece : std::exchange(waiting_, {})) {
    drop_piece(piece, error);
  }
  ++failure_count_;
  last_failure_ = error;
  commit_queue_.notify_progress();
}

std::optional<TimePoint> WriteScheduler::try_admit_piece(Piece& piece, TimePoint now,
                                                         bool has_waited) {
  std::optional<DirtyUsage> usage = callbacks_.get_usage();
  const std::uint64_t uncommitted_bytes = commit_queue_.get_cost_bytes() + blocked_cost_bytes_;
  if (!usage || uncommitted_bytes >= kMaxUncommittedBytes ||
      blocked_ranges_.size() >= kMaxBlockedPieces) {
    delay_reason_.reset();
    return TimePoint::max();
  }
  usage->cost_bytes += uncommitted_bytes;
  const VolumeAdmission::Write write{
      .data_bytes = piece.data.get_size(),
      .cost_bytes = RecordHeader{piece.get_blocks(), piece.data.is_empty()}.get_cost_bytes(),
      .limit_position = piece.limit_position,
      .has_waited = has_waited,
      .record_count = piece.data.is_empty() || piece.is_discard_edge
                          ? count_zeroing_records(piece.origin.range)
                          : 1};
  // A record of zeroes occupies the shards like one of a block.
  const std::uint64_t queued_bytes =
      std::max(commit_queue_.get_data_bytes(), commit_queue_.get_record_count() * kBlockSize);
  if (const auto delay =
          admission_.try_admit_write(write, *usage, queued_bytes + prepared_bytes_, now)) {
    delay_reason_ = delay->reason;
    return delay->retry_time;
  }
  early_discard_bytes_ = 0;
  if (piece.is_partial() || piece.is_large() ||
      find_blocked_range(piece.get_blocks(), blocked_ranges_.end()) != nullptr) {
    tasks_.add_task(prepare_and_submit(std::move(piece)));
  } else {
    submit_small_piece(piece, now);
  }
  return std::nullopt;
}

Future<> WriteScheduler::admit_waiting_pieces() {
  while (true) {
    if (!waiting_.empty()) {
      callbacks_.prepare_admission();
    }
    if (waiting_.empty()) {
      co_await piece_enqueued_.wait();
      continue;
    }
    const std::optional<TimePoint> retry_time =
        try_admit_piece(waiting_.front(), loop_.get_time(), /*has_waited=*/true);
    if (!retry_time) {
      waiting_.pop_front();
      continue;
    }
    admit_discards_early();
    if (*retry_time == TimePoint::max()) {
      co_await commit_queue_.wait_for_progress();
    } else {
      co_await wait_at_most(loop_, *retry_time - loop_.get_time(),
                            commit_queue_.wait_for_progress());
    }
  }
}

void WriteScheduler::admit_discards_early() {
  const std::optional<DirtyUsage> usage = callbacks_.get_usage();
  const auto is_discard = [](const Piece& piece) {
    return piece.data.is_empty() || piece.is_discard_edge;
  };
  if (!usage || !usage->is_backend_full || std::ranges::none_of(waiting_, is_discard)) {
    return;
  }
  // Destage continues in that case, so the reserve is free again once the log is empty.
  if (usage->admits_only_discards && usage->cost_bytes + commit_queue_.get_cost_bytes() == 0) {
    early_discard_bytes_ = 0;
  }
  const std::uint64_t reserve_bytes =
      std::max(usage->budget_bytes / kDiscardReserveDivisor, kMinDiscardReserveBytes);
  std::vector<BlockRange> earlier_ranges;
  for (const BlockedRange& blocked : blocked_ranges_) {
    earlier_ranges.push_back(blocked.range);
  }
  for (Piece& piece : std::exchange(waiting_, {})) {
    const bool has_reserve = early_discard_bytes_ < reserve_bytes;
    // An edge is a block of data, whose old version only collection frees (B8).
    if (piece.is_discard_edge && has_reserve && !usage->is_space_exhausted &&
        admit_edge_early(piece, earlier_ranges)) {
      continue;
    }
    const std::vector<BlockRange> blocks{piece.get_blocks()};
    std::vector<BlockRange> free_ranges;
    if (piece.data.is_empty() && has_reserve) {
      earlier_ranges = merge_ranges(std::move(earlier_ranges));
      free_ranges = subtract_ranges(blocks, earlier_ranges);
    }
    if (free_ranges.empty() ||
        commit_queue_.get_record_count() + blocked_ranges_.size() + free_ranges.size() >
            kMaxUncommittedRecords) {
      earlier_ranges.push_back(blocks.front());
      waiting_.push_back(std::move(piece));
      continue;
    }
    COUNT_PROBE("host.discard_admitted_early");
    std::vector<Future<Status>> completions;
    const auto make_part = [&](BlockRange range) {
      Piece part{.range = {range.first * kBlockSize, range.get_size_bytes()},
                 .limit_position = piece.limit_position,
                 .origin = piece.origin};
      completions.push_back(part.completion.get_future());
      return part;
    };
    for (const BlockRange& range : free_ranges) {
      early_discard_bytes_ += RecordHeader{range, true}.get_cost_bytes();
      Piece part = make_part(range);
      submit_small_piece(part, loop_.get_time());
    }
    for (const BlockRange& range : subtract_ranges(blocks, free_ranges)) {
      waiting_.push_back(make_part(range));
    }
    tasks_.add_task(complete_after(std::move(completions), std::move(piece)));
  }
}

bool WriteScheduler::admit_edge_early(Piece& piece, std::vector<BlockRange>& earlier_ranges) {
  const BlockRange block = piece.get_blocks();
  if (commit_queue_.get_record_count() + blocked_ranges_.size() >= kMaxUncommittedRecords ||
      commit_queue_.get_cost_bytes() + blocked_cost_bytes_ >= kMaxUncommittedBytes ||
      std::ranges::any_of(earlier_ranges, std::bind_front(&BlockRange::overlaps, block))) {
    return false;
  }
  earlier_ranges.push_back(block);
  early_discard_bytes_ += RecordHeader{block, false}.get_cost_bytes();
  tasks_.add_task(prepare_and_submit(std::move(piece)));
  return true;
}

Future<> WriteScheduler::complete_after(std::vector<Future<Status>> completions, Piece piece) {
  const Status status = co_await wait_for_all(std::move(completions), std::move(piece.timer));
  piece.completion.set_value(status);
}

WriteScheduler::BlockedRange* WriteScheduler::find_blocked_range(BlockRange range,
                                                                 BlockedRanges::iterator end) {
  const auto blocked =
      std::find_if(std::reverse_iterator(end), blocked_ranges_.rend(),
                   [&](const BlockedRange& candidate) { return candidate.range.overlaps(range); });
  return blocked == blocked_ranges_.rend() ? nullptr : &*blocked;
}

Future<> WriteScheduler::wait_for_earlier_pieces(BlockRange range,
                                                 BlockedRanges::iterator position) {
  while (BlockedRange* blocked = find_blocked_range(range, position)) {
    co_await blocked->unblocked.wait();
  }
}

Future<> WriteScheduler::prepare_and_submit(Piece piece) {
  const RecordHeader header{piece.get_blocks(), piece.data.is_empty()};
  const auto position = blocked_ranges_.insert(blocked_ranges_.end(),
                                               {.range = header.range, .origin = piece.origin});
  commit_queue_.set_blocked_record_count(blocked_ranges_.size());
  blocked_cost_bytes_ += header.get_cost_bytes();
  const std::uint64_t initial_failure_count = failure_count_;
  Status status;
  Future<Status> cancellation = position->cancellation.get_future();
  if (piece.is_partial()) {
    Future<Status> merge = merge_partial_blocks(piece, position);
    co_await wait_for_any(merge, cancellation);
    status = cancellation.is_ready() ? cancellation.get_value() : merge.take_value();
  }
  BlockData data;
  StageTicket ticket;
  if (status.is_ok() && piece.is_large()) {
    const std::uint64_t size_bytes = piece.data.get_size();
    prepared_bytes_ += size_bytes;
    Future<BlockData> encoding = encode_blocks_in_slices(loop_, commit_queue_.get_cipher(),
                                                         header.range.first, std::move(piece.data));
    data = co_await encoding;
    if (last_small_write_time_ > loop_.get_time() - kStagingDuration) {
      ticket = co_await commit_queue_.stage_data(data);
    }
    prepared_bytes_ -= size_bytes;
  } else if (status.is_ok()) {
    data =
        encode_blocks(commit_queue_.get_cipher().get(), header.range.first, std::move(piece.data));
  }
  Future<> turn = wait_for_earlier_pieces(header.range, position);
  co_await wait_for_any(turn, cancellation);
  if (!turn.is_ready()) {
    status = cancellation.get_value();
  }
  if (failure_count_ != initial_failure_count) {
    status = last_failure_;
  }
  piece.is_abandoned = position->is_cancelled;
  position->unblocked.notify_all();
  blocked_ranges_.erase(position);
  commit_queue_.set_blocked_record_count(blocked_ranges_.size());
  blocked_cost_bytes_ -= header.get_cost_bytes();
  if (status.is_ok()) {
    submit_piece(piece, std::move(data), ticket, loop_.get_time());
  } else {
    piece.completion.set_value(status);
  }
  commit_queue_.notify_progress();
}

// Only earlier pieces that cover this block delay the read. Later ones wait for the caller, so the
// contents cannot change afterwards.
Future<Result<BufferList>> WriteScheduler::read_edge_block(std::uint64_t block,
                                                           BlockedRanges::iterator position) {
  const BlockRange range{block, 1};
  const std::uint64_t initial_failure_count = failure_count_;
  co_await wait_for_earlier_pieces(range, position);
  // I11: the data of a closed connection must not commit as part of another's record.
  while (!commit_queue_.may_merge_block(block, position->origin.submitter_id)) {
    if (failure_count_ != initial_failure_count) {
      co_return last_failure_;
    }
    co_await commit_queue_.wait_for_progress();
  }
  if (std::optional<BlockData> uncommitted = commit_queue_.find_block(block)) {
    if (uncommitted->key_id == 0) {
      co_return BufferList{std::move(uncommitted->bytes)};
    }
    Extent extent{range, *std::move(uncommitted)};
    co_return co_await callbacks_.decrypt_extent(std::move(extent));
  }
  co_return co_await callbacks_.read_blocks(range);
}

Future<Status> WriteScheduler::merge_partial_blocks(Piece& piece,
                                                    BlockedRanges::iterator position) {
  using EdgeRead = Future<Result<BufferList>>;
  const BlockRange blocks = piece.get_blocks();
  const std::uint64_t head_bytes = piece.range.offset % kBlockSize;
  const std::uint64_t tail_bytes = blocks.get_size_bytes() - head_bytes - piece.range.size_bytes;
  const bool is_one_block = blocks.count == 1;
  EdgeRead head_read = head_bytes > 0 || is_one_block ? read_edge_block(blocks.first, position)
                                                      : EdgeRead::make_ready(BufferList());
  EdgeRead tail_read = tail_bytes > 0 && !is_one_block
                           ? read_edge_block(blocks.get_end() - 1, position)
                           : EdgeRead::make_ready(BufferList());
  const Result<BufferList> head = co_await head_read;
  CO_RETURN_IF_ERROR(head);
  const Result<BufferList> tail = co_await tail_read;
  CO_RETURN_IF_ERROR(tail);

  BufferList parts = slice_buffers(*head, 0, head_bytes);
  parts.push_back(std::move(piece.data));
  for (Buffer& part :
       slice_buffers(is_one_block ? *head : *tail, kBlockSize - tail_bytes, tail_bytes)) {
    parts.push_back(std::move(part));
  }
  piece.data = concatenate_buffers(parts);
  piece.range = {blocks.first * kBlockSize, blocks.get_size_bytes()};
  co_return Status();
}

void WriteScheduler::submit_small_piece(Piece& piece, TimePoint now) {
  submit_piece(piece,
               encode_blocks(commit_queue_.get_cipher().get(), piece.get_blocks().first,
                             std::move(piece.data)),
               {}, now);
}

void WriteScheduler::submit_piece(Piece& piece, BlockData data, const StageTicket& ticket,
                                  TimePoint now) {
  const RecordHeader header{piece.get_blocks(), data.bytes.is_empty()};
  commit_queue_.push_record({.header = header,
                             .data = std::move(data),
                             .completion = std::move(piece.completion),
                             .timer = std::move(piece.timer),
                             .is_abandoned = piece.is_abandoned,
                             .submitter_id = piece.origin.submitter_id},
                            ticket, now);
}

}  // namespace twinblk
