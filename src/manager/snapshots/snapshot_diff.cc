// `snapshot diff`, which a manager computes from the volume's map.

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/block_ranges.h"
#include "manager/images/snapshot_access.h"
#include "manager/snapshots/snapshot_commands.h"
#include "manager/snapshots/snapshot_records.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using Ranges = std::vector<BlockRange>;

constexpr int kMaxPageExtentCount = 65536;
// A window grows while it finds few changes, and its limit bounds the memory of one query.
constexpr std::uint64_t kMinWindowBlockCount = kGiB / kBlockSize;
constexpr std::uint64_t kMaxWindowBlockCount = 16 * kMinWindowBlockCount;
// Changes that are closer share one query of the allocation.
constexpr std::uint64_t kMaxGapBlockCount = 256;

class PageBuilder {
 public:
  // A zero `base_id` compares with zeroes.
  PageBuilder(LayeredVolume& volume, std::uint64_t size_bytes, std::uint64_t base_id)
      : volume_(volume), size_bytes_(size_bytes), base_id_(base_id) {}

  bool is_full() const { return page_.extents_size() >= kMaxPageExtentCount; }
  api::DiffSnapshotResponse& get_page() { return page_; }

  Future<Status> add_extents_from(std::uint64_t block) {
    const std::uint64_t end_block = divide_rounding_up(size_bytes_, kBlockSize);
    for (std::uint64_t count = kMinWindowBlockCount; block < end_block && !is_full();
         count = std::min(2 * count, kMaxWindowBlockCount)) {
      const BlockRange window{block, std::min(count, end_block - block)};
      const Status status = co_await add_window(window);
      CO_RETURN_IF_ERROR(status);
      block = window.get_end();
    }
    co_return Status();
  }

 private:
  Future<Status> add_window(BlockRange window) {
    if (base_id_ == 0) {
      const Result<Ranges> allocated = co_await volume_.find_allocated_ranges(window);
      CO_RETURN_IF_ERROR(allocated);
      for (const BlockRange& range : *allocated) {
        add_extent(range, /*is_zero=*/false);
      }
      co_return Status();
    }
    const Result<Ranges> changed = co_await volume_.find_changed_ranges(base_id_, window);
    CO_RETURN_IF_ERROR(changed);
    for (auto next = changed->begin(); next != changed->end() && !is_full();) {
      Ranges neighbours{*next++};
      while (next != changed->end() &&
             next->first - neighbours.back().get_end() <= kMaxGapBlockCount) {
        neighbours.push_back(*next++);
      }
      const Status status = co_await add_changes(std::move(neighbours));
      CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

  Future<Status> add_changes(Ranges changed) {
    const BlockRange span{changed[0].first, changed.back().get_end() - changed[0].first};
    const Result<Ranges> allocated = co_await volume_.find_allocated_ranges(span);
    CO_RETURN_IF_ERROR(allocated);
    const Ranges zeroed = subtract_ranges(changed, *allocated);
    const Ranges written = subtract_ranges(changed, zeroed);
    auto zero = zeroed.begin();
    for (auto data = written.begin(); data != written.end() || zero != zeroed.end();) {
      const bool is_zero =
          data == written.end() || (zero != zeroed.end() && zero->first < data->first);
      add_extent(is_zero ? *zero++ : *data++, is_zero);
    }
    co_return Status();
  }

  void add_extent(BlockRange range, bool is_zero) {
    if (is_full()) {
      return;
    }
    const std::uint64_t offset = range.first * kBlockSize;
    auto& extents = *page_.mutable_extents();
    if (extents.empty() || extents.rbegin()->is_zero() != is_zero ||
        extents.rbegin()->offset_bytes() + extents.rbegin()->size_bytes() != offset) {
      extents.Add()->set_offset_bytes(offset);
    }
    api::SnapshotExtent& extent = *extents.rbegin();
    extent.set_size_bytes(std::min(range.get_end() * kBlockSize, size_bytes_) -
                          extent.offset_bytes());
    extent.set_is_zero(is_zero);
  }

  LayeredVolume& volume_;
  std::uint64_t size_bytes_;
  std::uint64_t base_id_;
  api::DiffSnapshotResponse page_;
};

}  // namespace

Future<Result<api::DiffSnapshotResponse>> try_diff_snapshot(
    Operation& operation, const api::DiffSnapshotRequest& request) {
  ManagerContext& context = operation.context;
  const Result<proto::SnapshotRecord> snapshot = co_await find_snapshot(context, request.name());
  CO_RETURN_IF_ERROR(snapshot);
  Result<proto::SnapshotRecord> base = proto::SnapshotRecord();
  if (!request.since().empty()) {
    const std::string volume_name = parse_snapshot_name(request.name())->volume;
    base = co_await find_base_snapshot(context, volume_name, *snapshot, request.since());
    CO_RETURN_IF_ERROR(base);
  }
  // The ids keep a listing from continuing in a later snapshot of the same name.
  const std::string token_prefix = fmt::format("{:x}-{:x}-", snapshot->id(), base->id());
  std::uint64_t first_block = 0;
  if (absl::string_view token = request.page_token();
      !token.empty() &&
      !(absl::ConsumePrefix(&token, token_prefix) && absl::SimpleAtoi(token, &first_block))) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "page_token does not belong to the present snapshots of these names");
  }
  Status status;
  if (request.page_token().empty()) {
    const proto::SnapshotRecord& latest =
        base->sequence() > snapshot->sequence() ? *base : *snapshot;
    status = co_await wait_until_destaged(operation, latest);
    CO_RETURN_IF_ERROR(status);
  }
  operation.pending_step = "the storage nodes have not returned the volume's map";
  const std::unique_ptr<LayeredVolume> volume = open_snapshot(
      context, {VolumeId{snapshot->volume_id()}, snapshot->root_group_id(), snapshot->id()});
  PageBuilder builder(*volume, snapshot->size_bytes(), base->id());
  status = co_await builder.add_extents_from(first_block);
  CO_RETURN_IF_ERROR(status);
  api::DiffSnapshotResponse& page = builder.get_page();
  page.set_snapshot_id(fmt::format("{:016x}", snapshot->id()));
  if (base->id() != 0) {
    page.set_since_id(fmt::format("{:016x}", base->id()));
  }
  if (builder.is_full()) {
    const api::SnapshotExtent& last = *page.extents().rbegin();
    page.set_next_page_token(
        fmt::format("{}{}", token_prefix,
                    divide_rounding_up(last.offset_bytes() + last.size_bytes(), kBlockSize)));
  }
  co_return std::move(page);
}

}  // namespace twinblk
