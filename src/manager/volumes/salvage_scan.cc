#include "manager/volumes/salvage_scan.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backend/api/extents.h"
#include "backend/root/root_client.h"
#include "base/block_ranges.h"
#include "base/probe.h"
#include "manager/images/parent_chain.h"
#include "manager/images/snapshot_access.h"
#include "manager/keys/master_keys.h"
#include "manager/status/fleet_survey.h"
#include "manager/volumes/block_scan.h"
#include "manager/volumes/unreadable_ranges.h"
#include "manager/volumes/volume_roots.h"

namespace twinblk {
namespace {

using Ranges = std::vector<BlockRange>;

constexpr std::uint64_t kMinCopyBlockCount = 256 * kKiB / kBlockSize;
constexpr Duration kSpacePollInterval = std::chrono::seconds(1);

void add_ranges(Ranges& ranges, const Ranges& added) {
  ranges.insert(ranges.end(), added.begin(), added.end());
  ranges = merge_ranges(std::move(ranges));
}

class SalvageScan {
 public:
  // Without `remaining`, the source is the target's parent.
  SalvageScan(Operation& operation, NamedVolume& target, std::optional<RemainingContents> remaining)
      : operation_(operation),
        context_(operation.context),
        access_(context_.volume_roots->get_snapshot_access()),
        name_(target.name),
        target_(*target.view.mutable_volume()),
        remaining_(std::move(remaining)),
        root_register_(stripe::create_root_register(
            context_.loop, context_.rpc_client, context_.volume_roots->get_groups(),
            VolumeId{target_.id()}, stripe::GroupId{target_.root_group_id()})) {}

  Future<Status> scan_source() {
    Status status = co_await acquire_target();
    CO_RETURN_IF_ERROR(status);
    if (remaining_) {
      source_ = remaining_->layers;
      status = co_await store_source_keys();
      CO_RETURN_IF_ERROR(status);
    } else {
      Result<SalvageLayers> layers = co_await open_parent_layers(context_, target_);
      CO_RETURN_IF_ERROR(layers);
      source_ = *std::move(layers);
    }
    const BlockRange source_range{
        0, remaining_ ? remaining_->block_count : target_.parent().block_count()};
    if (name_.salvage().verified_block_count() > 0) {
      COUNT_PROBE("manager.salvage_resumed");
    }
    for (std::uint64_t first = name_.salvage().verified_block_count(); first < source_range.count;
         first += kScanRegionBlockCount) {
      status = co_await scan_region(source_range.intersect({first, kScanRegionBlockCount}));
      CO_RETURN_IF_ERROR(status);
    }
    name_.mutable_salvage()->set_is_complete(true);
    encode_root_anchor(writer_->get_commit_state().version, target_);
    // Otherwise the target would keep the source's lost stripes, or exceed the depth of a chain.
    if (target_.has_parent()) {
      target_.set_should_flatten(
          source_.is_damaged || name_.salvage().unreadable_block_count() > 0 ||
          list_ancestor_ids(context_.cache, target_).size() > kMaxParentCount);
    }
    writer_.reset();
    co_return co_await advance_epoch();
  }

 private:
  Future<Status> acquire_target() {
    if (!target_.lease().host().empty()) {
      co_return make_error(ErrorCode::kTimeout, "{} holds the lease of volume {}",
                           target_.lease().host(), target_.name());
    }
    name_.mutable_salvage()->set_command_id(operation_.get_command_id());
    Status status = co_await advance_epoch();
    CO_RETURN_IF_ERROR(status);
    status = co_await operation_.confirm_allocation();
    CO_RETURN_IF_ERROR(status);
    operation_.pending_step = "the storage nodes are not ready";
    co_await context_.volume_roots->get_groups().read_current_groups();
    const stripe::VolumeOptions options{.volume_id = VolumeId{target_.id()},
                                        .epoch = Epoch{target_.epoch()},
                                        .requirement = {decode_root_anchor(target_)},
                                        .memory = access_.memory};
    store_ = access_.stripe_client.open_store(options.volume_id, options.epoch);
    auto writer =
        co_await stripe::open_stripe_volume(context_.loop, *store_, *root_register_, options);
    CO_RETURN_IF_ERROR(writer);
    writer_ = *std::move(writer);
    co_return Status();
  }

  // The blocks are copied without being decrypted.
  Future<Status> store_source_keys() {
    proto::RootChanges changes;
    for (const proto::WrappedKey& key : remaining_->keys) {
      Result<proto::WrappedKey> rewrapped = co_await context_.master_keys->rewrap_key(key);
      CO_RETURN_IF_ERROR(rewrapped);
      *changes.add_stored_keys() = *std::move(rewrapped);
    }
    const Result<stripe::CommitState> state = co_await writer_->commit_changes(changes);
    co_return state.get_status();
  }

  // Lists the unverified blocks of the current region before `block`, none of which is copied.
  void skip_to_block(std::uint64_t block) {
    proto::Salvage& salvage = *name_.mutable_salvage();
    const std::uint64_t first = salvage.verified_block_count();
    if (first < block) {
      append_unreadable_ranges(clip_ranges(unverified_ranges_, {first, block - first}), salvage);
      salvage.set_verified_block_count(block);
    }
  }

  // Also stores the name record, so that the next commit of any other attempt fails.
  Future<Status> advance_epoch() {
    target_.set_epoch(target_.epoch() + 1);
    Transaction transaction;
    add_conditional_write(transaction, make_name_key(target_.name()), name_);
    add_conditional_write(transaction, make_volume_key(target_.id()), target_);
    const Result<Revision> revision = co_await context_.records.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
    name_.set_revision(*revision);
    target_.set_revision(*revision);
    co_return Status();
  }

  Future<Status> scan_region(BlockRange region) {
    operation_.pending_step = fmt::format("the salvage has reached offset {} of {} bytes",
                                          region.first * kBlockSize, target_.size_bytes());
    Result<WrittenRanges> written = co_await source_.volume->find_written_ranges(region);
    // The reads then find the blocks of the lost map pages.
    if (written.get_status().get_code() == ErrorCode::kCorruption) {
      written = WrittenRanges{.allocated = Ranges(1, region),
                              .lost = Ranges(source_.is_damaged ? 1 : 0, region)};
    }
    CO_RETURN_IF_ERROR(written);
    const Ranges stored = remaining_ ? remaining_->log.list_ranges(region)
                                     : list_replaced_ranges(region, written->lost);
    unverified_ranges_ = std::move(written->lost);
    if (remaining_) {
      unverified_ranges_ = subtract_ranges(unverified_ranges_, stored);
      add_ranges(unverified_ranges_, remaining_->log.list_unverified_ranges(region));
    }
    add_ranges(written->allocated, stored);
    const Ranges batches = split_into_batches(written->allocated);
    for (const BlockRange batch : batches) {
      for (BlockRange part{batch.first, 0}; part.get_end() < batch.get_end();) {
        const std::uint64_t block_count = co_await wait_for_space();
        part = batch.intersect({part.get_end(), block_count});
        const Status status = co_await scan_batch(part);
        CO_RETURN_IF_ERROR(status);
      }
    }
    skip_to_block(region.get_end());
    co_return Status();
  }

  // A clone needs blocks of its own wherever its parent may fail a read. Hosts read nothing of a
  // damaged ancestor's snapshot, not even its verified blocks.
  Ranges list_replaced_ranges(BlockRange range, const Ranges& listed_ranges) const {
    return source_.is_damaged ? Ranges(1, range) : listed_ranges;
  }

  // Commits the replaced parts of `extents`, and zeroes for the other replaced blocks.
  Future<Status> replace_blocks(BlockRange batch, std::vector<Extent> extents, Ranges& unreadable) {
    add_ranges(unreadable, clip_ranges(unverified_ranges_, batch));
    const Ranges replaced = list_replaced_ranges(batch, unreadable);
    if (replaced.empty()) {
      co_return Status();
    }
    std::vector<Extent> replacements;
    for (const Extent& extent : extents) {
      for (const BlockRange part :
           extent.is_zero() ? Ranges() : clip_ranges(replaced, extent.range)) {
        replacements.push_back(slice_extent(extent, part));
        unreported_bytes_ += part.get_size_bytes();
        if (!clip_ranges(unreadable, part).empty()) {
          name_.mutable_salvage()->set_has_outdated_blocks(true);
        }
      }
    }
    for (const BlockRange range :
         subtract_ranges(replaced, merge_ranges(list_ranges(replacements)))) {
      replacements.push_back({range});
    }
    sort_extents(replacements);
    const auto state = co_await writer_->commit_base_extents(std::move(replacements));
    co_return state.get_status();
  }

  // B8: the remaining space belongs to the writes that hosts have acknowledged. Returns the
  // block count of the next commit.
  Future<std::uint64_t> wait_for_space() {
    if (!source_.is_damaged) {
      co_return kScanBatchBlockCount;
    }
    const stripe::GroupDirectory& groups = context_.volume_roots->get_groups();
    const std::string pending_step = operation_.pending_step;
    proto::Salvage& salvage = *name_.mutable_salvage();
    // The share reflects a commit only after the drives' next report.
    if (unreported_bytes_ >= groups.get_space().host_share_bytes / 2) {
      co_await context_.loop.sleep_for(kSpacePollInterval);
      unreported_bytes_ = 0;
    }
    while (true) {
      const std::uint64_t share_bytes = groups.get_space().host_share_bytes;
      // A host that answers destages as its share shrinks. A silent one may still have all of the
      // former share, and all such shares are half of the space that was free then.
      std::string silent_host;
      if (share_bytes < salvage.granted_share_bytes() / 2) {
        silent_host = co_await find_silent_lease_holder();
      }
      if (share_bytes > 0 && silent_host.empty()) {
        if (share_bytes < salvage.granted_share_bytes() / 2 || salvage.granted_share_bytes() == 0) {
          salvage.set_granted_share_bytes(share_bytes);
        }
        operation_.pending_step = pending_step;
        co_return std::clamp(share_bytes / 2 / kBlockSize, kMinCopyBlockCount,
                             kScanBatchBlockCount);
      }
      operation_.pending_step =
          share_bytes == 0 ? pending_step + ", and the storage nodes are full"
                           : fmt::format(
                                 "{}, and the free space is kept for the dirty data of {}, "
                                 "which does not answer; start or remove it",
                                 pending_step, silent_host);
      co_await context_.loop.sleep_for(kSpacePollInterval);
    }
  }

  // Returns an empty name if every host that may destage a log answers.
  Future<std::string> find_silent_lease_holder() {
    std::set<ShardId> shards;
    for (const auto& [volume_id, volume] : context_.cache.get_volumes()) {
      const proto::NodeRecord* node = context_.cache.find_node(volume.lease().host());
      if (node != nullptr && !node->is_removed() && !volume.fragments().empty() &&
          volume_id != name_.salvage().source_volume_id()) {
        shards.insert({node->name(), get_shard_index(*node, volume)});
      }
    }
    const FleetSurvey survey = co_await survey_shards(context_, std::move(shards), target_.id());
    const auto silent =
        std::ranges::find_if(survey, [](const auto& entry) { return !entry.second.is_ok(); });
    co_return silent == survey.end() ? std::string() : silent->first.node_name;
  }

  // Commits `extents` and, on top of them, the log's. Updates `unreadable` accordingly.
  Future<Status> copy_batch(BlockRange batch, std::vector<Extent> extents, Ranges& unreadable) {
    Result<std::vector<Extent>> log_extents = co_await remaining_->log.read_extents(batch);
    CO_RETURN_IF_ERROR(log_extents);
    const auto is_unreadable = [this](const Extent& extent) {
      const std::uint32_t key_id = extent.data.key_id;
      return extent.is_lost || (key_id != 0 && std::ranges::count(remaining_->keys, key_id,
                                                                  &proto::WrappedKey::id) == 0);
    };
    for (const Extent& extent : extents) {
      if (is_unreadable(extent)) {
        unreadable.push_back(extent.range);
      }
    }
    std::erase_if(extents,
                  [&](const Extent& extent) { return extent.is_zero() || is_unreadable(extent); });
    unreadable = subtract_ranges(merge_ranges(std::move(unreadable)), list_ranges(*log_extents));
    for (Extent& extent : *log_extents) {
      if (is_unreadable(extent)) {
        unreadable.push_back(extent.range);
        extent = {extent.range};
      }
    }
    add_ranges(unreadable, clip_ranges(unverified_ranges_, batch));
    sort_extents(extents);
    for (const std::vector<Extent>* list : {&extents, &*log_extents}) {
      for (const Extent& extent : *list) {
        unreported_bytes_ += extent.data.bytes.get_size();
      }
    }
    const Sequence sequence = writer_->get_commit_state().destaged_sequence;
    Status status = co_await writer_->stage_extents(sequence, std::move(extents));
    CO_RETURN_IF_ERROR(status);
    status = co_await writer_->stage_extents(sequence, *std::move(log_extents));
    CO_RETURN_IF_ERROR(status);
    const Result<stripe::CommitState> state = co_await writer_->commit_extents(sequence, sequence);
    co_return state.get_status();
  }

  // Adds to `extents` what the stripes have of the `unreadable` blocks whose leaves are lost.
  Future<Status> read_blocks_of_lost_leaves(BlockRange batch, const Ranges& unreadable,
                                            std::vector<Extent>& extents) {
    if (!remaining_parent_) {
      const auto layers = co_await open_remaining_parent_layers(context_, target_);
      CO_RETURN_IF_ERROR(layers);
      remaining_parent_ = layers->volume;
    }
    const Result<WrittenRanges> written = co_await remaining_parent_->find_written_ranges(batch);
    CO_RETURN_IF_ERROR(written);
    const Ranges ranges =
        subtract_ranges(unreadable, subtract_ranges(Ranges(1, batch), written->lost));
    std::vector<Extent> found;
    for (const BlockRange range : ranges) {
      const Result<Ranges> lost = co_await find_unreadable_ranges(*remaining_parent_, range, found);
      CO_RETURN_IF_ERROR(lost);
    }
    std::ranges::move(found, std::back_inserter(extents));
    co_return Status();
  }

  // The blocks stay listed, and are zeroed if this finds nothing.
  Future<Status> recover_blocks(BlockRange batch, const Ranges& unreadable,
                                std::vector<Extent>& extents) {
    while (true) {
      const Status status = co_await read_blocks_of_lost_leaves(batch, unreadable, extents);
      // The source may be attached, and write checkpoints.
      if (status.get_code() != ErrorCode::kConflict) {
        co_return status.get_code() == ErrorCode::kCorruption ? Status() : status;
      }
      remaining_parent_.reset();
    }
  }

  Future<Status> scan_batch(BlockRange batch) {
    std::vector<Extent> extents;
    Result<Ranges> unreadable = co_await find_unreadable_ranges(*source_.volume, batch, extents);
    CO_RETURN_IF_ERROR(unreadable);
    if (!source_.is_damaged && !unreadable->empty()) {
      const Status status = co_await recover_blocks(batch, *unreadable, extents);
      CO_RETURN_IF_ERROR(status);
    }
    Future<Status> commit = remaining_ ? copy_batch(batch, std::move(extents), *unreadable)
                                       : replace_blocks(batch, std::move(extents), *unreadable);
    const Status status = co_await commit;
    CO_RETURN_IF_ERROR(status);
    skip_to_block(batch.first);
    append_unreadable_ranges(*unreadable, *name_.mutable_salvage());
    name_.mutable_salvage()->set_verified_block_count(batch.get_end());
    const Result<proto::NameRecord> stored =
        co_await context_.records.write_record(make_name_key(target_.name()), name_);
    if (stored.get_status().get_code() == ErrorCode::kConflict) {
      co_return Status(ErrorCode::kFenced, "the name record has changed");
    }
    CO_RETURN_IF_ERROR(stored);
    name_ = *stored;
    co_return Status();
  }

  Operation& operation_;
  ManagerContext& context_;
  SnapshotAccess& access_;
  proto::NameRecord& name_;
  proto::VolumeRecord& target_;
  std::optional<RemainingContents> remaining_;
  SalvageLayers source_;
  std::shared_ptr<BackendVolume> remaining_parent_;  // Opened at the first unreadable block.
  Ranges unverified_ranges_;                         // Of the current region.
  std::unique_ptr<stripe::RootRegister> root_register_;
  std::unique_ptr<stripe::PacedStripeStore> store_;
  std::unique_ptr<stripe::StripeVolume> writer_;
  std::uint64_t unreported_bytes_ =
      0;  // Copied since the last wait for a report of the free space.
};

Future<Status> run_scan(Operation& operation, NamedVolume& target,
                        std::optional<RemainingContents> remaining) {
  SalvageScan scan(operation, target, std::move(remaining));
  const Status status = co_await scan.scan_source();
  if (status.get_code() == ErrorCode::kFenced) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "another command took over the salvage or deleted its target; see "
                         "`twinblk volume show {}`",
                         target.get_record().name());
  }
  co_return status;
}

}  // namespace

Future<Status> replace_unreadable_blocks(Operation& operation, NamedVolume& target) {
  return run_scan(operation, target, std::nullopt);
}

Future<Status> copy_remaining_blocks(Operation& operation, NamedVolume& target,
                                     RemainingContents contents) {
  return run_scan(operation, target, std::move(contents));
}

}  // namespace twinblk
