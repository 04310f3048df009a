#include "host/log/format/segment_stamper.h"

#include <algorithm>
#include <vector>

#include "base/probe.h"
#include "host/log/format/batch_header.h"

namespace twinblk::log_internal {
namespace {

constexpr std::uint64_t kStampWritePages = 68;
// The writes in flight while appends may soon wait for a segment. Otherwise there is one.
constexpr std::size_t kUrgentWriteCount = 4;

Future<> track_write(LogState& state, Future<Status> write) {
  state.record_write_start(state.loop.get_time());
  const Status status = co_await write;
  state.record_write_end(state.loop.get_time());
  state.record_write_status(status);
  // Only the reserve is left, so appends queue behind this work. The device has not stalled (I28).
  if (state.segments.get_prepared_count() <= 1) {
    state.write_load.backlog_time = state.loop.get_time();
  }
}

}  // namespace

Future<bool> stamp_next_segment(LogState& state) {
  const std::optional<std::uint32_t> index = state.segments.begin_stamping();
  if (!index) {
    co_return false;
  }
  COUNT_PROBE("log.segment_stamped");
  Buffer pattern = Buffer::allocate(kStampWritePages * kBlockSize);
  fill_with_stamp(pattern.get_mutable_bytes());
  const SegmentIdentity segment = state.segments.get_identity(*index);
  std::vector<Future<>> writes;
  for (std::uint64_t page = segment.first_page; page < segment.end_page; page += kStampWritePages) {
    BufferList pages;
    pages.push_back(
        pattern.get_slice(0, std::min(kStampWritePages, segment.end_page - page) * kBlockSize));
    writes.push_back(track_write(
        state, state.device.write(page * kBlockSize, std::move(pages), Durability::kVolatile)));
    if (state.segments.get_prepared_count() >= kMinIdlePreparedCount) {
      co_await wait_for_any(writes.back());
      co_await state.loop.yield_to_requests();
    } else if (writes.size() >= kUrgentWriteCount) {
      co_await wait_for_any(writes[writes.size() - kUrgentWriteCount]);
    }
  }
  for (Future<>& write : writes) {
    co_await write;
  }
  co_await track_write(state, state.device.sync());
  if (state.device_status.is_ok()) {
    state.segments.finish_stamping(get_stamp_fingerprint());
  }
  co_return state.device_status.is_ok();
}

}  // namespace twinblk::log_internal
