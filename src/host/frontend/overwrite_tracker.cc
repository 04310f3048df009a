#include "host/frontend/overwrite_tracker.h"

#include <absl/cleanup/cleanup.h>

namespace twinblk {
namespace {

// About 3 MiB. A repeated write does not omit the blocks of further ranges.
constexpr std::size_t kMaxRangeCount = 65536;

}  // namespace

std::shared_ptr<OverwriteTracker> OverwriteTracker::start_tracking() {
  is_tracking_ = true;
  return {this, [](OverwriteTracker* tracker) {
            tracker->is_tracking_ = false;
            tracker->overwritten_blocks_.clear();
          }};
}

Future<Status> OverwriteTracker::record_result(ByteRange range, Future<Status> modification) {
  PendingOverwrite overwrite;
  const std::uint64_t first_block = divide_rounding_up(range.offset, kBlockSize);
  const std::uint64_t end_block = (range.offset + range.size_bytes) / kBlockSize;
  if (first_block >= end_block || overwritten_blocks_.iterative_size() >= kMaxRangeCount) {
    co_return co_await modification;
  }
  overwrite.blocks = BlockSet::interval_type::right_open(first_block, end_block);
  pending_.push_back(overwrite);
  const absl::Cleanup notify_waiters = [&] {
    overwrite.unlink();
    changed_.notify_all();
  };
  const Status status = co_await modification;
  if (status.is_ok() && is_tracking_) {
    overwritten_blocks_ += overwrite.blocks;
  }
  co_return status;
}

OverwriteTracker::BlockSet OverwriteTracker::find_remaining_blocks(ByteRange range) const {
  const BlockRange blocks = get_covering_blocks(range);
  return BlockSet(BlockSet::interval_type::right_open(blocks.first, blocks.get_end())) -
         overwritten_blocks_;
}

bool OverwriteTracker::has_pending_overwrite(ByteRange range) const {
  const BlockSet remaining = find_remaining_blocks(range);
  return std::ranges::any_of(pending_, [&](const PendingOverwrite& overwrite) {
    return boost::icl::intersects(remaining, overwrite.blocks);
  });
}

std::vector<ByteRange> OverwriteTracker::list_remaining_parts(ByteRange range) const {
  std::vector<ByteRange> parts;
  for (const BlockSet::interval_type& blocks : find_remaining_blocks(range)) {
    parts.push_back(
        limit_to_blocks(range, {boost::icl::first(blocks), boost::icl::length(blocks)}));
  }
  return parts;
}

}  // namespace twinblk
