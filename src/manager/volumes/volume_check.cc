#include "manager/volumes/volume_check.h"

#include <algorithm>
#include <iterator>

#include "backend/client/stripe_client.h"
#include "backend/root/root_client.h"
#include "backend/volume/map/snapshot_catalog.h"
#include "backend/volume/snapshot_reader.h"
#include "backend/volume/volume_checker.h"
#include "base/block_ranges.h"
#include "base/root_version.h"
#include "manager/images/snapshot_access.h"
#include "manager/volumes/block_scan.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_roots.h"

namespace twinblk {
namespace {

admin::v1::VolumeCheck convert_report(const stripe::CheckReport& report) {
  admin::v1::VolumeCheck check;
  check.set_is_consistent(report.is_consistent());
  check.set_is_fully_redundant(report.is_fully_redundant());
  check.mutable_problems()->Add(report.problems.begin(), report.problems.end());
  check.set_commit_number(report.state.version.commit_number);
  check.set_destaged_sequence(to_integer(report.state.destaged_sequence));
  check.set_commit_record_count(report.commit_record_count);
  check.set_live_bytes(report.usage.live_bytes);
  check.set_stored_bytes(report.usage.stored_bytes);
  check.set_raw_bytes(report.usage.raw_bytes);
  check.set_stripe_count(report.usage.stripe_count);
  check.set_snapshot_count(report.snapshot_count);
  check.set_reference_count(report.reference_count);
  check.set_missing_unit_count(report.missing_unit_count);
  check.set_damaged_unit_count(report.damaged_unit_count);
  check.set_unreachable_unit_count(report.unreachable_unit_count);
  check.set_lost_stripe_count(report.lost_stripe_count);
  check.set_unavailable_stripe_count(report.unavailable_stripe_count);
  check.set_lost_block_count(report.lost_block_count);
  check.set_lost_map_page_count(report.lost_map_page_count);
  check.set_inconsistency_count(report.inconsistency_count);
  check.set_deletable_bytes(report.garbage.raw_bytes);
  check.set_pending_bytes(report.pending.raw_bytes);
  check.set_leaked_bytes(report.leaked.raw_bytes);
  return check;
}

// B5. `record` was read before the root, so the root is at least as new unless it is rolled back.
void compare_with_record(const stripe::CommitState& root, const proto::VolumeRecord& record,
                         stripe::CheckReport& report) {
  if (!root.version.satisfies_anchor(decode_root_anchor(record)) ||
      root.destaged_sequence <
          get_min_destaged_sequence(record, Sequence{record.trim_sequence()})) {
    ++report.inconsistency_count;
    report.problems.push_back(fmt::format(
        "the root is rolled back: it has commit_number={} and destaged_sequence={}, but the "
        "volume's record has commit_number={} and trim_sequence={}",
        root.version.commit_number, root.destaged_sequence, record.root_commit_number(),
        record.trim_sequence()));
  }
}

// Reads the blocks that the volume's parent or legacy layer supplies.
Future<Status> check_lower_layers(ManagerContext& context, const proto::VolumeRecord& record,
                                  stripe::StripeStore& store, stripe::RootRegister& root_register,
                                  stripe::CheckReport& report) {
  const SnapshotAddress address{VolumeId{record.id()}, record.root_group_id(), kRemainingStateId};
  const stripe::SnapshotReaderOptions options{address.volume_id, address.snapshot_id,
                                              context.volume_roots->get_snapshot_access().memory};
  const auto own_layer =
      co_await stripe::open_snapshot_reader(context.loop, store, root_register, options);
  CO_RETURN_IF_ERROR(own_layer);
  const std::unique_ptr<LayeredVolume> layers = open_snapshot(context, address);
  const BlockRange lower_range{0, stripe::get_lower_block_count((*own_layer)->get_root())};
  std::vector<BlockRange> lost_ranges;
  for (std::uint64_t first = 0; first < lower_range.count; first += kScanRegionBlockCount) {
    const BlockRange region = lower_range.intersect({first, kScanRegionBlockCount});
    const Result<std::vector<BlockRange>> allocated =
        co_await layers->find_allocated_ranges(region);
    CO_RETURN_IF_ERROR(allocated);
    const Result<WrittenRanges> own = co_await (*own_layer)->find_written_ranges(region);
    CO_RETURN_IF_ERROR(own);
    const std::vector<BlockRange> batches =
        split_into_batches(subtract_ranges(*allocated, own->allocated));
    for (const BlockRange batch : batches) {
      std::vector<Extent> readable;
      const auto unreadable = co_await find_unreadable_ranges(*layers, batch, readable);
      CO_RETURN_IF_ERROR(unreadable);
      std::ranges::copy(subtract_ranges(*unreadable, own->allocated),
                        std::back_inserter(lost_ranges));
    }
  }
  for (const BlockRange& range : lost_ranges) {
    report.lost_block_count += range.count;
  }
  if (!lost_ranges.empty()) {
    report.problems.push_back(fmt::format(
        "range_count={} of inherited or unconverted blocks from block={} on is unreadable",
        lost_ranges.size(), lost_ranges.front().first));
  }
  co_return Status();
}

}  // namespace

Future<Result<admin::v1::VolumeCheck>> try_check_volume(
    Operation& operation, const admin::v1::CheckVolumeRequest& request) {
  const Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  const proto::VolumeRecord& record = volume->get_record();
  ManagerContext& context = operation.context;
  stripe::GroupDirectory& groups = context.volume_roots->get_groups();
  operation.pending_step = fmt::format("the check of volume {} has not finished", record.name());
  co_await groups.read_current_groups();
  stripe::StripeClient client(context.loop, context.rpc_client, groups);
  const VolumeId volume_id{record.id()};
  const auto store = client.open_store(volume_id, Epoch{0});
  const auto root_register = stripe::create_root_register(
      context.loop, context.rpc_client, groups, volume_id, stripe::GroupId{record.root_group_id()});
  const stripe::CheckOptions options{.reads_data = !request.skips_data(), .loop = &context.loop};
  Result<stripe::CheckReport> report =
      co_await stripe::check_volume(*store, *root_register, options);
  if (!report.is_ok()) {
    co_return make_error(ErrorCode::kCorruption, "volume {} cannot be checked: {}", record.name(),
                         report.get_status());
  }
  compare_with_record(report->state, record, *report);
  if (options.reads_data && (record.has_parent() || record.has_legacy_layer())) {
    const Status status =
        co_await check_lower_layers(context, record, *store, *root_register, *report);
    if (!status.is_ok()) {
      ++report->inconsistency_count;
      report->problems.push_back(
          fmt::format("its inherited or unconverted blocks cannot be checked: {}", status));
    }
  }
  admin::v1::VolumeCheck check = convert_report(*report);
  check.set_name(record.name());
  co_return check;
}

}  // namespace twinblk
