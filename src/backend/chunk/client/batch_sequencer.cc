#include "backend/chunk/client/batch_sequencer.h"

#include <algorithm>

#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk::backend {
namespace {

// Bounds the memory of a batch, and the time to add a part.
constexpr std::size_t kMaxBatchRangeCount = 16384;
// Half of the valid batch numbers remain for a volume with higher sequences.
constexpr std::uint64_t kMaxEncodedSequence = std::uint64_t{1} << (62 - kBatchCounterBits);
// It leaves room for the writes that are waiting for their numbers.
constexpr std::uint64_t kMaxCounter = (std::uint64_t{1} << kBatchCounterBits) - 1024;

// Joins adjacent ranges, so that a sequential writer's batch has one.
std::vector<BlockRange> join_disjoint_ranges(const std::vector<BlockRange>& first,
                                             const std::vector<BlockRange>& second) {
  std::vector<BlockRange> ranges(first.size() + second.size());
  std::ranges::merge(first, second, ranges.begin(), {}, &BlockRange::first, &BlockRange::first);
  std::size_t count = 0;
  for (const BlockRange range : ranges) {
    if (count > 0 && ranges[count - 1].get_end() == range.first) {
      ranges[count - 1].count += range.count;
    } else {
      ranges[count++] = range;
    }
  }
  ranges.resize(count);
  return ranges;
}

}  // namespace

BatchSequencer::Part::~Part() {
  if (sequencer_ != nullptr && --sequencer_->part_count_ == 0) {
    sequencer_->batch_ranges_ = std::vector<BlockRange>();
    sequencer_->batch_ended_.notify_all();
  }
}

void BatchSequencer::set_committed_sequence(Sequence sequence) {
  min_batch_number_ = std::min(to_integer(sequence), kMaxEncodedSequence) << kBatchCounterBits;
}

Status BatchSequencer::validate_counter() const {
  if (min_batch_number_ != 0 && batch_number_ >= min_batch_number_ + kMaxCounter) {
    return make_error(ErrorCode::kUnavailable,
                      "batch_count={} batches without a new record need a new epoch", kMaxCounter);
  }
  return {};
}

Future<BatchSequencer::Part> BatchSequencer::start_part(std::vector<BlockRange> ranges) {
  const Semaphore::Permit permit = co_await start_order_.acquire();
  if (part_count_ > 0 &&
      (batch_ranges_.size() >= kMaxBatchRangeCount || have_common_block(batch_ranges_, ranges))) {
    COUNT_PROBE("backend.write_waited_for_batch");
    co_await batch_ended_.wait();
  }
  if (part_count_ == 0) {
    batch_number_ = std::max(batch_number_ + 1, min_batch_number_);
    batch_ranges_ = std::move(ranges);
  } else {
    COUNT_PROBE("backend.write_joined_batch");
    batch_ranges_ = join_disjoint_ranges(batch_ranges_, ranges);
  }
  co_return Part(*this);
}

}  // namespace twinblk::backend
