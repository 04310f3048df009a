#include "host/root_lease/flatten_job.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "backend/api/extents.h"
#include "backend/conversion/chunk_format.h"
#include "backend/conversion/image_layout.h"
#include "base/block_ranges.h"
#include "base/probe.h"
#include "host/write/block_encoding.h"
#include "metadata/lease/lost_ranges.h"
#include "metadata/lease/root_lease_transitions.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kWindowBlockCount = 64 * kMiB / kBlockSize;
constexpr std::uint64_t kMaxReadBlockCount = 64;
constexpr std::size_t kMaxConcurrentReadCount = 16;
constexpr std::uint64_t kMaxCommitBytes = 16 * kMiB;
constexpr std::uint64_t kMinCommitBytes = kMiB;
// The guests' writes and the host's other jobs use the same share of the free space.
constexpr std::uint64_t kShareDivisor = 16;
constexpr std::uint64_t kReportBlockCount = 256 * kMiB / kBlockSize;
constexpr Duration kUpdateRetryInterval = std::chrono::milliseconds(200);
constexpr Duration kKeyTimeout = std::chrono::seconds(15);
constexpr Duration kPassRetryInterval = std::chrono::seconds(15);

}  // namespace

FlattenJob::FlattenJob(LeaseScope& scope, CommittingVolume& volume, const RootState& root,
                       std::function<void()> on_parent_removed)
    : scope_(scope),
      volume_(volume),
      root_(root),
      on_parent_removed_(std::move(on_parent_removed)),
      task_(flatten_continuously()) {}

bool FlattenJob::is_record_outdated() const {
  const proto::VolumeRecord& record = scope_.metadata.get_record();
  return (record.has_legacy_layer() && !root_.legacy_layer) ||
         (record.has_parent() && !root_.parent);
}

bool FlattenJob::has_work() const {
  return !task_.is_ready() &&
         (needs_flattening(scope_.metadata.get_record()) || is_record_outdated());
}

void FlattenJob::fill_report(proto::VolumeReport& report) const {
  report.set_flatten_remaining_bytes(remaining_block_count_ * kBlockSize);
  if (has_work() && (root_.host_share_bytes == 0 || !status_.is_ok())) {
    report.set_flatten_problem(root_.host_share_bytes == 0 ? "the storage nodes are full"
                                                           : std::string(status_.get_message()));
  }
}

Future<> FlattenJob::flatten_continuously() {
  // has_work() requires that the constructor has returned.
  co_await scope_.context.loop.yield();
  while (true) {
    if (!has_work()) {
      co_await scope_.metadata.wait_for_change();
    } else if (is_record_outdated()) {
      co_await update_record(root_, 0, std::nullopt);
    } else {
      status_ = co_await flatten_layer();
      if (!status_.is_ok()) {
        spdlog::warn("volume={}: flattening failed: {}", scope_.metadata.get_record().name(),
                     status_);
        co_await scope_.context.loop.sleep_for(kPassRetryInterval);
        // Other volumes may wait for a root lease on this host. A later one tries again.
        if (is_without_hosts(scope_.metadata.get_record())) {
          co_return;
        }
      }
    }
  }
}

Future<Status> FlattenJob::flatten_layer() {
  Pass pass{.is_legacy_layer = root_.legacy_layer.has_value()};
  BlockRange range;
  proto::RootChanges removal;
  std::uint64_t window_block_count = kWindowBlockCount;
  if (pass.is_legacy_layer) {
    pass.source = scope_.context.backend.open_legacy_layer(*root_.legacy_layer);
    const std::uint64_t end = root_.legacy_layer->block_count();
    std::uint64_t first = std::min(scope_.metadata.get_record().converted_block_count(), end);
    pass.stripe_exponents = root_.legacy_layer->stripe_exponents();
    if (!pass.stripe_exponents.empty()) {
      window_block_count = conversion::kImageRegionBlockCount;
      first -= first % window_block_count;
    }
    range = {first, end - first};
    removal.set_removes_legacy_layer(true);
  } else {
    const auto& parent = *root_.parent;
    pass.source = scope_.context.backend.open_snapshot(
        {VolumeId{parent.volume_id()}, parent.root_group_id(), parent.snapshot_id()});
    range = {0, parent.block_count()};
    removal.set_removes_parent(true);
  }
  for (std::uint64_t first = range.first; first < range.get_end(); first += window_block_count) {
    remaining_block_count_ = range.get_end() - first;
    const BlockRange window = range.intersect({first, window_block_count});
    const Status status = co_await copy_window(pass, window);
    CO_RETURN_IF_ERROR(status);
  }
  const Status status = co_await write_extents(pass, range.get_end());
  CO_RETURN_IF_ERROR(status);
  if (!pass.read_error.is_ok()) {
    remaining_block_count_ = range.get_end() - pass.copied_end;
    co_await report_progress(pass);
    co_return pass.read_error;
  }
  const Result<ChangedRoot> changed = co_await volume_.commit_changes(removal);
  CO_RETURN_IF_ERROR(changed);
  COUNT_PROBE("host.layer_flattened");
  remaining_block_count_ = 0;
  while (root_.version < changed->state.version) {
    co_await scope_.metadata.wait_for_change();
  }
  co_return Status();
}

Future<Result<std::vector<BlockRange>>> FlattenJob::plan_reads(Pass& pass, BlockRange window) {
  const Result<std::vector<BlockRange>> inherited = co_await volume_.find_inherited_ranges(window);
  if (!inherited.is_ok() || inherited->empty()) {
    co_return inherited;
  }
  pass.source->set_rate(scope_.metadata.get_rate());
  const Result<WrittenRanges> written = co_await pass.source->find_written_ranges(window);
  CO_RETURN_IF_ERROR(written);
  const std::vector<BlockRange> unneeded = subtract_ranges({window}, *inherited);
  for (const BlockRange& range : subtract_ranges(written->zeroed, unneeded)) {
    add_extent(pass, {.range = range});
  }
  std::vector<BlockRange> reads;
  for (const BlockRange& range : subtract_ranges(written->allocated, unneeded)) {
    for (std::uint64_t first = range.first; first < range.get_end(); first += kMaxReadBlockCount) {
      reads.push_back(range.intersect({first, kMaxReadBlockCount}));
    }
  }
  co_return conversion::sort_by_object_block(pass.stripe_exponents, reads);
}

Future<Status> FlattenJob::copy_window(Pass& pass, BlockRange window) {
  const Result<std::vector<BlockRange>> ranges = co_await plan_reads(pass, window);
  CO_RETURN_IF_ERROR(ranges);
  for (auto range = ranges->begin(); range != ranges->end();) {
    const std::uint64_t max_block_count =
        std::clamp(root_.host_share_bytes / kShareDivisor, kMinCommitBytes, kMaxCommitBytes) /
        kBlockSize;
    std::vector<Future<Status>> reads;
    for (std::uint64_t block_count = pass.buffered_block_count;
         range != ranges->end() && reads.size() < kMaxConcurrentReadCount &&
         (reads.empty() || block_count < max_block_count);
         block_count += range++->count) {
      reads.push_back(read_range(pass, *range));
    }
    for (Future<Status>& read : reads) {
      const Status status = co_await read;
      CO_RETURN_IF_ERROR(status);
    }
    pass.unreadable_ranges = merge_ranges(std::move(pass.unreadable_ranges));
    if (pass.buffered_block_count >= max_block_count) {
      const BlockRange last = conversion::map_to_object(pass.stripe_exponents, *std::prev(range));
      const Status status = co_await write_extents(pass, last.get_end());
      CO_RETURN_IF_ERROR(status);
    }
  }
  co_return Status();
}

void FlattenJob::add_extent(Pass& pass, Extent extent) const {
  // Stored zeroes are needed only to hide a lower layer that remains.
  if (!extent.is_zero() || (!extent.is_unwritten && pass.is_legacy_layer && root_.parent)) {
    pass.buffered_block_count += extent.is_zero() ? 1 : extent.range.count;
    pass.extents.push_back(std::move(extent));
  }
}

Future<Status> FlattenJob::read_range(Pass& pass, BlockRange range) {
  const VolumeRate rate = scope_.metadata.get_rate();
  const ReadPayer payer{scope_.metadata.get_id(), rate.paid_iops, rate.weight};
  Result<std::vector<Extent>> extents = co_await pass.source->read_for_payer(range, payer);
  if (extents.is_ok()) {
    for (Extent& extent : *extents) {
      add_extent(pass, std::move(extent));
    }
    co_return Status();
  }
  const ErrorCode code = extents.get_status().get_code();
  if (code != ErrorCode::kCorruption && code != ErrorCode::kRefused) {
    co_return extents.get_status();
  }
  if (range.count > 1) {
    const BlockRange first_half{range.first, range.count / 2};
    const BlockRange second_half{first_half.get_end(), range.count - first_half.count};
    const Status status = co_await read_range(pass, first_half);
    CO_RETURN_IF_ERROR(status);
    co_return co_await read_range(pass, second_half);
  }
  COUNT_PROBE("host.flatten_skipped_block");
  const BlockRange block = conversion::map_to_object(pass.stripe_exponents, range);
  if (pass.is_legacy_layer) {
    pass.unreadable_ranges.push_back(block);
  }
  if (block.first < pass.first_unreadable_block) {
    pass.first_unreadable_block = block.first;
    pass.read_error = make_error(code,
                                 "inherited block={} is unreadable; overwrite it, and delete the "
                                 "snapshots that precede that: {}",
                                 range.first, extents.get_status());
  }
  co_return Status();
}

Future<Status> FlattenJob::encrypt_plaintext_extents(std::vector<Extent>& extents) {
  VolumeKeys& keys = scope_.metadata.get_keys();
  for (Extent& extent : extents) {
    const std::uint32_t key_id = root_.key_id;
    if (key_id == 0 || extent.is_zero() || extent.data.key_id != 0) {
      continue;
    }
    if (!keys.has_key(key_id)) {
      co_await wait_at_most(scope_.context.loop, kKeyTimeout, keys.wait_for_key(key_id));
    }
    const std::shared_ptr<BlockCipher> cipher = keys.find_cipher(key_id);
    if (cipher == nullptr) {
      co_return make_error(ErrorCode::kUnavailable,
                           "its plaintext blocks need the volume's key: {}",
                           keys.get_fetch_error().is_ok() ? "no manager has answered"
                                                          : keys.get_fetch_error().get_message());
    }
    COUNT_PROBE("host.flatten_encrypted_extent");
    extent.data = encode_blocks(cipher.get(), extent.range.first, std::move(extent.data.bytes));
    co_await scope_.context.loop.yield_to_small_requests();
  }
  co_return Status();
}

Future<Status> FlattenJob::write_extents(Pass& pass, std::uint64_t end_block) {
  if (!pass.extents.empty()) {
    // B8. The report lets the storage nodes free the converted part of a legacy layer. Only that
    // copy frees the chunks that guests have overwritten, so it does not wait.
    if (root_.host_share_bytes == 0) {
      COUNT_PROBE("host.flatten_waited_for_space");
      co_await report_progress(pass);
    }
    while (root_.host_share_bytes == 0 && !pass.is_legacy_layer) {
      co_await scope_.metadata.wait_for_change();
    }
    const Status status = co_await encrypt_plaintext_extents(pass.extents);
    CO_RETURN_IF_ERROR(status);
    sort_extents(pass.extents);
    Future<Result<RootState>> commit = volume_.commit_base_extents(std::exchange(pass.extents, {}));
    const Result<RootState> root = co_await commit;
    CO_RETURN_IF_ERROR(root);
    COUNT_PROBE("host.base_extents_committed");
    status_ = pass.read_error;
    scope_.metadata.raise_root_anchor(root->version);
  }
  pass.copied_end = std::min(end_block, pass.first_unreadable_block);
  pass.written_end = std::max(pass.written_end, end_block);
  pass.unreported_block_count += std::exchange(pass.buffered_block_count, 0);
  if (pass.unreported_block_count >= kReportBlockCount) {
    co_await report_progress(pass);
  }
  co_return Status();
}

Future<> FlattenJob::report_progress(Pass& pass) {
  pass.unreported_block_count = 0;
  std::optional<proto::ConversionPass> report;
  if (!pass.unreadable_ranges.empty()) {
    report.emplace().set_end_block(pass.written_end);
    *report->mutable_unreadable_ranges() = encode_lost_ranges(pass.unreadable_ranges);
  }
  return update_record(root_, pass.is_legacy_layer ? pass.copied_end : 0, std::move(report));
}

// B7: the same transaction stores the anchor of the commits that the report depends on.
Future<> FlattenJob::update_record(RootState root, std::uint64_t converted_block_count,
                                   std::optional<proto::ConversionPass> pass) {
  if (!root.parent) {
    on_parent_removed_();
  }
  scope_.metadata.raise_root_anchor(root.version);
  proto::UpdateLeaseRequest request;
  request.mutable_remove_layers()->set_removes_legacy_layer(!root.legacy_layer);
  request.mutable_remove_layers()->set_removes_parent(!root.parent);
  if (root.legacy_layer && !root.legacy_layer->stripe_exponents().empty()) {
    request.mutable_remove_layers()->set_converted_object_block_count(converted_block_count);
    converted_block_count -= converted_block_count % conversion::kImageRegionBlockCount;
  }
  request.mutable_remove_layers()->set_converted_block_count(converted_block_count);
  if (pass) {
    *request.mutable_remove_layers()->mutable_conversion_pass() = *std::move(pass);
  }
  while (true) {
    const auto record = co_await scope_.update_lease(request, Sequence{0});
    if (record.is_ok()) {
      co_return;
    }
    co_await scope_.context.loop.sleep_for(kUpdateRetryInterval);
  }
}

}  // namespace twinblk
