#include "host/destage/log_damage_tracker.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "backend/api/extents.h"
#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
// For how long every read must have failed before a block is marked as lost.
constexpr Duration kCorruptionTimeout = std::chrono::seconds(10);
constexpr Duration kDeviceErrorTimeout = std::chrono::minutes(5);

}  // namespace

Future<Status> LogDamageTracker::read_needed_parts(DirtyExtent extent, bool may_skip_overwritten) {
  DirtyExtents parts{extent};
  // B9: a snapshot needs the blocks that only later records overwrite.
  if (may_skip_overwritten &&
      !scope_.pending_snapshots.find_next_cut(index_.get_destaged_sequence())) {
    parts = index_.find_extents(extent.range);
  }
  for (const DirtyExtent& part : parts) {
    if (part.sequence == extent.sequence) {
      const Result<BlockData> data =
          co_await scope_.log_reader.read_blocks_in_background(part.sequence, part.range);
      CO_RETURN_IF_ERROR(data);
    }
  }
  co_return Status();
}

Future<LossPolicy> LogDamageTracker::wait_for_extent(DirtyExtent extent, Status& status) {
  EventLoop& loop = scope_.context.loop;
  for (TimePoint damage_time = loop.get_time(); !scope_.is_ended;) {
    co_await loop.sleep_for(kRetryInterval);
    const Status error = co_await read_needed_parts(extent, is_log_damage(status));
    if (error.is_ok()) {
      break;
    }
    status = error;
    if (!is_log_damage(error) || !is_log_available_()) {
      damage_time = loop.get_time();
      continue;
    }
    const bool is_corrupt = error.get_code() == ErrorCode::kCorruption;
    const Duration timeout = is_corrupt ? kCorruptionTimeout : kDeviceErrorTimeout;
    if (loop.get_time() >= damage_time + timeout) {
      co_return is_corrupt ? LossPolicy::kCorruptBlocks : LossPolicy::kUnreadableBlocks;
    }
    status =
        make_error(error.get_code(),
                   "the unreadable blocks in offset_bytes={} size_bytes={} count as lost after "
                   "timeout_s={}, unless they are overwritten: {}",
                   extent.range.first * kBlockSize, extent.range.get_size_bytes(),
                   timeout / std::chrono::seconds(1), error.get_message());
  }
  co_return LossPolicy::kNone;
}

void LogDamageTracker::record_writes(const std::vector<Extent>& extents) {
  if (!lost_ranges_.empty()) {
    lost_ranges_ = subtract_ranges(lost_ranges_, list_ranges(extents));
  }
  const std::size_t range_count = lost_ranges_.size();
  for (const Extent& extent : extents) {
    if (extent.is_lost) {
      COUNT_PROBE("host.lost_block_destaged");
      spdlog::error("volume={}: the block at offset_bytes={} is lost on every copy of the log",
                    scope_.metadata.get_record().name(), extent.range.first * kBlockSize);
      lost_ranges_.push_back(extent.range);
    }
  }
  if (lost_ranges_.size() > range_count) {
    lost_ranges_ = merge_ranges(std::move(lost_ranges_));
  }
}

Status LogDamageTracker::get_loss_status() const {
  if (lost_ranges_.empty()) {
    return {};
  }
  return make_error(
      ErrorCode::kCorruption,
      "range_count={} from offset_bytes={} on was unreadable on every copy of the "
      "write log, and fails its reads until it is overwritten; `twinblk volume salvage "
      "{}` lists the ranges",
      lost_ranges_.size(), lost_ranges_.front().first * kBlockSize,
      scope_.metadata.get_record().name());
}

}  // namespace twinblk
