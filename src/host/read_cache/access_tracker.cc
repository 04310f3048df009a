#include "host/read_cache/access_tracker.h"

#include <algorithm>

namespace twinblk {
namespace {

constexpr Duration kRepetitionWindow = std::chrono::milliseconds(100);
constexpr std::uint64_t kSequentialBlockCount = 512 * kKiB / kBlockSize;
// A stream skips the blocks that are dirty, and parallel reads arrive out of order.
constexpr std::uint64_t kMaxGapBlockCount = 8;
constexpr std::uint64_t kMaxSequentialGapBlockCount = 256;
constexpr std::uint64_t kMaxReadAheadBlockCount = 256;
// Read-ahead beyond the end of a stream is wasted. This limits it to a quarter of the stream.
constexpr std::uint64_t kStreamBlocksPerReadAheadBlock = 8;
constexpr std::uint64_t kSlotsPerReadAheadBlock = 64;
// Read-ahead also fetches the gaps of a stream, at the cost of the volume's rate. It stops if the
// stream skips more than one block in this many, beyond what reads out of order explain.
constexpr std::uint64_t kReadBlocksPerSkippedBlock = 16;
constexpr std::uint64_t kMaxSkippedCount = kMaxSequentialGapBlockCount;
// A stream that has advanced outlives this many unrelated reads.
constexpr std::uint64_t kStreamLifetimeReadCount = 256;

}  // namespace

bool AccessTracker::is_continuation(const Stream& stream, BlockRange range) {
  const BlockRange& last = stream.last_range;
  if (stream.block_count >= kSequentialBlockCount) {
    return range.get_end() + kMaxSequentialGapBlockCount > last.first &&
           range.first <= last.get_end() + kMaxSequentialGapBlockCount;
  }
  return last.count > 0 && range.first >= last.first &&
         range.first <= last.get_end() + kMaxGapBlockCount;
}

bool AccessTracker::is_next_step(const Stream& stream, BlockRange range) {
  const std::uint64_t first = stream.first_block;
  if (range.first >= first) {
    return false;
  }
  if (stream.block_count > 0) {
    // Only its first read is known, so the step is assumed to be as long as the previous one.
    const std::uint64_t end = range.first + (stream.last_range.get_end() - first);
    return end == first || end == first + 1;
  }
  const std::uint64_t max_gap_count = stream.descended_count >= kSequentialBlockCount
                                          ? kMaxSequentialGapBlockCount
                                          : kMaxGapBlockCount;
  // Misaligned reads share a block.
  return range.get_end() <= first + 1 && first <= range.get_end() + max_gap_count;
}

void AccessTracker::start_stream(BlockRange range, TimePoint time, Stream* previous_step) {
  Stream next{.last_range = range, .last_time = time, .first_block = range.first};
  Stream* stream = previous_step;
  if (stream == nullptr) {
    stream = std::ranges::min_element(streams_, {}, &Stream::expiry);
  } else {
    next.step_end = stream->first_block;
    next.descended_count = stream->descended_count + stream->block_count + stream->last_range.count;
  }
  next.expiry = read_count_ + std::min(next.descended_count * 8, kStreamLifetimeReadCount);
  last_stream_index_ = static_cast<std::size_t>(stream - streams_.begin());
  *stream = next;
}

AccessPattern AccessTracker::record_read(BlockRange range, TimePoint time,
                                         std::uint64_t cache_slot_count) {
  ++read_count_;
  AccessPattern pattern;
  auto* stream = std::ranges::find_if(
      streams_, [&](const Stream& candidate) { return is_continuation(candidate, range); });
  if (stream != streams_.end() && !is_next_step(*stream, range)) {
    pattern = continue_stream(stream, range, time, cache_slot_count);
  } else {
    stream = std::ranges::find_if(
        streams_, [&](const Stream& candidate) { return is_next_step(candidate, range); });
    start_stream(range, time, stream == streams_.end() ? nullptr : stream);
  }
  if (const Stream& current = streams_[last_stream_index_];
      current.descended_count >= kSequentialBlockCount) {
    pattern.step_end = current.step_end;
    pattern.read_ahead = {};
  }
  return pattern;
}

AccessPattern AccessTracker::continue_stream(Stream* stream, BlockRange range, TimePoint time,
                                             std::uint64_t cache_slot_count) {
  last_stream_index_ = static_cast<std::size_t>(stream - streams_.begin());
  const BlockRange last = stream->last_range;
  const bool is_recent = time - stream->last_time < kRepetitionWindow;
  if (range.get_end() <= last.get_end()) {
    stream->skipped_count -= std::min(stream->skipped_count, range.count);
    // A stream that has stopped must not prevent the promotion of blocks near its end.
    if (!is_recent) {
      *stream = {.last_range = range,
                 .last_time = time,
                 .first_block = range.first,
                 .expiry = read_count_};
    }
    return {.is_sequential = stream->block_count >= kSequentialBlockCount,
            .first_counted_block = is_recent ? last.get_end() : 0};
  }
  const std::uint64_t old_allowance = stream->block_count / kReadBlocksPerSkippedBlock;
  stream->block_count += std::min(last.count, range.get_end() - last.get_end());
  const std::uint64_t allowance = stream->block_count / kReadBlocksPerSkippedBlock - old_allowance;
  const std::uint64_t gap_count = range.first - std::min(range.first, last.get_end());
  stream->skipped_count =
      std::clamp(stream->skipped_count + gap_count, allowance, allowance + 2 * kMaxSkippedCount) -
      allowance;
  stream->last_range = range;
  stream->last_time = time;
  if (range.get_end() > stream->step_end + 1) {
    stream->descended_count = 0;
  }
  stream->expiry = read_count_ + std::min((stream->block_count + stream->descended_count) * 8,
                                          kStreamLifetimeReadCount);
  AccessPattern pattern{.is_sequential = stream->block_count >= kSequentialBlockCount,
                        .first_counted_block = last.get_end()};
  if (!pattern.is_sequential || !stream->has_missed || stream->skipped_count > kMaxSkippedCount) {
    return pattern;
  }
  const std::uint64_t window_count =
      std::min({stream->block_count / kStreamBlocksPerReadAheadBlock, kMaxReadAheadBlockCount,
                cache_slot_count / kSlotsPerReadAheadBlock});
  const std::uint64_t first = std::max(stream->read_ahead_end, range.get_end());
  if (first - range.get_end() < window_count) {
    pattern.read_ahead = {first, window_count};
    stream->read_ahead_end = first + window_count;
  }
  return pattern;
}

}  // namespace twinblk
