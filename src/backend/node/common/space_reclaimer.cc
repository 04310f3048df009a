#include "backend/node/common/space_reclaimer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace twinblk::storage {
namespace {

// Space that is written again at once is not worth freeing.
constexpr Duration kStartDelay = std::chrono::milliseconds(500);
// A file system blocks the file's other I/O during a discard, so they are short and leave it idle
// for most of the time.
constexpr std::uint64_t kMaxDiscardBytes = 4 * kMiB;
constexpr int kIdleFactor = 3;
constexpr int kMaxFailureCount = 16;  // Consecutive ones.
constexpr std::size_t kMaxRangeCount = 1 << 20;

}  // namespace

void SpaceReclaimer::add_free_range(std::uint64_t offset, std::uint64_t size_bytes) {
  if (is_supported_ && free_ranges_.iterative_size() < kMaxRangeCount) {
    free_ranges_.add(RangeSet::interval_type::right_open(offset, offset + size_bytes));
    if (!task_.is_pending()) {
      task_ = discard_free_ranges();
    }
  }
}

Future<> SpaceReclaimer::claim_range(std::uint64_t offset, std::uint64_t size_bytes) {
  const auto range = RangeSet::interval_type::right_open(offset, offset + size_bytes);
  free_ranges_.subtract(range);
  if (discarding_range_ && boost::icl::intersects(*discarding_range_, range)) {
    COUNT_PROBE("storage.write_waited_for_discard");
    return discard_completed_.wait();
  }
  return Future<>::make_ready();
}

Future<> SpaceReclaimer::discard_free_ranges() {
  co_await loop_.sleep_for(kStartDelay);
  for (int failure_count = 0; !free_ranges_.empty();) {
    const std::uint64_t offset = boost::icl::first(*free_ranges_.begin());
    const std::uint64_t size_bytes =
        std::min<std::uint64_t>(boost::icl::length(*free_ranges_.begin()), kMaxDiscardBytes);
    discarding_range_ = RangeSet::interval_type::right_open(offset, offset + size_bytes);
    free_ranges_.subtract(*discarding_range_);
    const TimePoint start_time = loop_.get_time();
    const Status status = co_await device_.discard(offset, size_bytes);
    discarding_range_.reset();
    discard_completed_.notify_all();
    failure_count = status.is_ok() ? 0 : failure_count + 1;
    if (status.get_code() == ErrorCode::kUnsupported || failure_count == kMaxFailureCount) {
      spdlog::info("freed space is reused but no longer discarded: {}", status);
      is_supported_ = false;
      free_ranges_.clear();
    }
    co_await loop_.sleep_for(kIdleFactor * (loop_.get_time() - start_time));
  }
}

}  // namespace twinblk::storage
