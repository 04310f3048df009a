#include "host/destage/log_damage_tracker.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "backend/api/extents.h"
#include "base/block_ranges.h"
#include "base/probe.h"
#include "host/log/bad_sector_timeout.h"
#include "metadata/lease/lost_ranges.h"

namespace twinblk {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
// For how long every read must have failed before a block is marked as lost.
constexpr Duration kCorruptionTimeout = std::chrono::seconds(10);
constexpr Duration kPublicationTimeout = std::chrono::seconds(2);
constexpr Duration kPublicationRetryInterval = std::chrono::seconds(1);
constexpr std::uint64_t kRegionBlockCount = kGiB / kBlockSize;
// A clone's guest has loaded the parent's roots by then, and a short lease has ended.
constexpr Duration kParentCheckDelay = std::chrono::seconds(5);
constexpr Duration kVerificationRetryInterval = std::chrono::seconds(10);
constexpr Duration kVerificationStallTimeout = std::chrono::seconds(5);

}  // namespace

LogDamageTracker::LogDamageTracker(LeaseScope& scope, const DirtyIndex& index,
                                   std::function<bool()> is_log_available)
    : scope_(scope),
      index_(index),
      is_log_available_(std::move(is_log_available)),
      lost_ranges_(decode_lost_ranges(scope.metadata.get_record().lost_ranges())),
      stored_ranges_(lost_ranges_) {}

void LogDamageTracker::start_verification(BackendVolume& own_layers, const RootState& root) {
  is_verification_urgent_ = root.has_lost_blocks || !lost_ranges_.empty();
  verification_progress_time_ = scope_.context.loop.get_time();
  // Any update makes the managers examine the volume's snapshots.
  if (root.has_lost_blocks && !scope_.metadata.get_record().has_had_lost_blocks()) {
    stored_ranges_.reset();
  }
  if (is_verification_urgent_ || root.parent) {
    verification_ = verify_lost_ranges(own_layers, root);
  }
}

Future<> LogDamageTracker::wait_for_verification() {
  EventLoop& loop = scope_.context.loop;
  while (is_verification_urgent_ && verification_.is_pending() &&
         loop.get_time() < verification_progress_time_ + kVerificationStallTimeout) {
    co_await loop.sleep_for(kRetryInterval);
  }
}

Future<> LogDamageTracker::verify_lost_ranges(BackendVolume& own_layers, RootState root) {
  EventLoop& loop = scope_.context.loop;
  Future<> delay = is_verification_urgent_ ? loop.yield() : loop.sleep_for(kParentCheckDelay);
  co_await delay;
  LowerLayer lower_layer;
  // The parent's layers are opened for each attempt, since flattening may drop them.
  while (root.parent && scope_.metadata.get_record().has_parent()) {
    const std::shared_ptr<LayeredVolume> parent =
        scope_.context.backend.open_snapshot(decode_snapshot_address(*root.parent));
    const Result<bool> has_lost_blocks = co_await parent->check_for_lost_blocks();
    if (has_lost_blocks.is_ok()) {
      lower_layer = {parent, *has_lost_blocks ? root.parent->block_count() : 0};
      break;
    }
    co_await loop.sleep_for(kVerificationRetryInterval);
  }
  if (!is_verification_urgent_ && lower_layer.block_count == 0) {
    co_return;
  }
  const BlockRange volume_range{
      0, divide_rounding_up(scope_.metadata.get_record().size_bytes(), kBlockSize)};
  for (std::uint64_t first = 0; first < volume_range.count; first += kRegionBlockCount) {
    // A region that fails keeps its recorded ranges.
    std::ignore = co_await verify_region(own_layers, lower_layer,
                                         volume_range.intersect({first, kRegionBlockCount}));
    verification_progress_time_ = loop.get_time();
  }
  last_round_.clear();
  co_await publish_lost_ranges();
  scope_.metadata.notify_changed();
}

Future<Status> LogDamageTracker::verify_region(BackendVolume& own_layers, LowerLayer parent,
                                               BlockRange region) {
  verified_region_ = region;
  region_writes_ = last_round_;
  const absl::Cleanup end_region = [this] { verified_region_.reset(); };
  Result<WrittenRanges> written = co_await own_layers.find_written_ranges(region);
  CO_RETURN_IF_ERROR(written);
  const VolumeRate rate = scope_.metadata.get_rate();
  const ReadPayer payer{scope_.metadata.get_id(), rate.paid_iops, rate.weight};
  Future<Result<WrittenRanges>> query = add_lower_layer(*std::move(written), region, parent, payer);
  written = co_await query;
  CO_RETURN_IF_ERROR(written);
  const std::vector<BlockRange> writes = merge_ranges(std::exchange(region_writes_, {}));
  std::vector<BlockRange> ranges =
      subtract_ranges(lost_ranges_, subtract_ranges(std::vector(1, region), writes));
  std::ranges::copy(subtract_ranges(written->lost, writes), std::back_inserter(ranges));
  lost_ranges_ = merge_ranges(std::move(ranges));
  co_return Status();
}

Future<> LogDamageTracker::store_lost_ranges() {
  while (stored_ranges_ != lost_ranges_ && !scope_.is_ended) {
    const std::vector<BlockRange> ranges = lost_ranges_;
    proto::UpdateLeaseRequest request;
    *request.mutable_set_lost_ranges()->mutable_ranges() = encode_lost_ranges(ranges);
    const auto record = co_await scope_.update_lease(std::move(request), Sequence{0});
    if (record.is_ok()) {
      stored_ranges_ = ranges;
    } else {
      co_await scope_.context.loop.sleep_for(kPublicationRetryInterval);
    }
  }
}

Future<> LogDamageTracker::publish_lost_ranges() {
  if (stored_ranges_ != lost_ranges_ && !publication_.is_pending()) {
    publication_ = store_lost_ranges();
    Future<> timer = scope_.context.loop.sleep_for(kPublicationTimeout);
    co_await wait_for_any(publication_, timer);
  }
}

bool LogDamageTracker::is_overwritten(const DirtyExtent& block) const {
  // B9: a snapshot needs the blocks that only later records overwrite.
  return !scope_.pending_snapshots.find_next_cut(index_.get_destaged_sequence()) &&
         std::ranges::count(index_.find_extents(block.range), block.sequence,
                            &DirtyExtent::sequence) == 0;
}

Future<bool> LogDamageTracker::wait_for_extents(std::vector<DirtyExtent> extents, Status& status,
                                                ExpiredBlocks& expired_blocks) {
  EventLoop& loop = scope_.context.loop;
  std::vector<DirtyExtent> blocks;
  for (const DirtyExtent& extent : extents) {
    for (std::uint64_t block = extent.range.first; block < extent.range.get_end(); ++block) {
      blocks.push_back({{block, 1}, extent.sequence});
    }
  }
  bool has_overwritten_block = false;
  for (TimePoint damage_time = loop.get_time(); !scope_.is_ended && !blocks.empty();) {
    co_await loop.sleep_for(kRetryInterval);
    const std::vector<DirtyExtent> pending_blocks = std::exchange(blocks, {});
    bool is_interrupted = false;  // No further block is read in this pass.
    for (const DirtyExtent& block : pending_blocks) {
      // While a copy is absent, the other records of a longer span may be unreadable too.
      if ((is_log_damage(status) || is_log_available_()) && is_overwritten(block)) {
        has_overwritten_block = true;
        continue;
      }
      if (is_interrupted) {
        blocks.push_back(block);
        continue;
      }
      const Result<BlockData> data =
          co_await scope_.log_reader.read_blocks_in_background(block.sequence, block.range);
      if (data.is_ok()) {
        continue;
      }
      status = data.get_status();
      const ErrorCode code = status.get_code();
      const Duration timeout =
          code == ErrorCode::kCorruption ? kCorruptionTimeout : kBadSectorTimeout;
      is_interrupted = !is_log_damage(status) || !is_log_available_();
      if (is_interrupted) {
        damage_time = loop.get_time();
      } else if (loop.get_time() >= damage_time + timeout) {
        expired_blocks[{block.sequence, block.range.first}] = code;
        continue;
      } else {
        status = make_error(code,
                            "the unreadable block at offset_bytes={} counts as lost after "
                            "timeout_s={}, unless it is overwritten: {}",
                            block.range.first * kBlockSize, timeout / std::chrono::seconds(1),
                            data.get_status().get_message());
      }
      blocks.push_back(block);
    }
  }
  co_return has_overwritten_block;
}

void LogDamageTracker::record_writes(const std::vector<Extent>& extents) {
  if (verification_.is_pending()) {
    last_round_ = list_ranges(extents);
  }
  if (verified_region_) {
    std::ranges::copy_if(last_round_, std::back_inserter(region_writes_),
                         std::bind_front(&BlockRange::overlaps, *verified_region_));
    region_writes_ = merge_ranges(std::move(region_writes_));
  }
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
