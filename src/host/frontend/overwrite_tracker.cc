#include "host/frontend/overwrite_tracker.h"

#include <absl/cleanup/cleanup.h>

namespace twinblk {
namespace {

// About 4 MiB. A repeated write does not omit the blocks of further ranges.
constexpr std::size_t kMaxRangeCount = 65536;

boost::icl::discrete_interval<std::uint64_t> make_interval(ByteRange range) {
  return boost::icl::discrete_interval<std::uint64_t>::right_open(range.offset,
                                                                  range.offset + range.size_bytes);
}

}  // namespace

std::shared_ptr<OverwriteTracker> OverwriteTracker::start_tracking() {
  is_tracking_ = true;
  return {this, [](OverwriteTracker* tracker) {
            tracker->is_tracking_ = false;
            tracker->counters_.clear();
          }};
}

Future<Status> OverwriteTracker::record_result(ByteRange range, Future<Status> modification,
                                               FetchCounter counter) {
  const std::uint64_t first_block = divide_rounding_up(range.offset, kBlockSize);
  const std::uint64_t end_block = (range.offset + range.size_bytes) / kBlockSize;
  if (first_block >= end_block || counters_.iterative_size() >= kMaxRangeCount) {
    co_return co_await modification;
  }
  PendingOverwrite overwrite;
  overwrite.range = to_byte_range({first_block, end_block - first_block});
  overwrite.counter = counter;
  pending_.push_back(overwrite);
  const absl::Cleanup notify_waiters = [&] {
    overwrite.unlink();
    changed_.notify_all();
  };
  const Status status = co_await modification;
  if (status.is_ok() && is_tracking_) {
    counters_.add(std::pair(make_interval(overwrite.range), to_integer(counter)));
  }
  co_return status;
}

bool OverwriteTracker::has_pending_overwrite(ByteRange range, FetchCounter counter) const {
  return std::ranges::any_of(pending_, [&](const PendingOverwrite& overwrite) {
    return overwrite.counter > counter && overwrite.range.overlaps(range) &&
           std::ranges::any_of(list_remaining_parts(range, counter),
                               [&](ByteRange part) { return part.overlaps(overwrite.range); });
  });
}

std::vector<ByteRange> OverwriteTracker::list_remaining_parts(ByteRange range,
                                                              FetchCounter counter) const {
  std::vector<ByteRange> parts;
  std::uint64_t offset = range.offset;
  const auto append_until = [&](std::uint64_t end) {
    if (offset < end) {
      parts.push_back({offset, end - offset});
    }
  };
  for (auto [entry, end] = counters_.equal_range(make_interval(range)); entry != end; ++entry) {
    if (FetchCounter{entry->second} > counter) {
      append_until(boost::icl::first(entry->first));
      offset = boost::icl::last_next(entry->first);
    }
  }
  append_until(range.offset + range.size_bytes);
  return parts;
}

}  // namespace twinblk
