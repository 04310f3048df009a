#include "manager/volumes/salvage.h"

#include <algorithm>
#include <array>
#include <functional>
#include <iterator>
#include <memory>
#include <vector>

#include "backend/api/read_only_volume.h"
#include "backend/chunk/image/clone_volume.h"
#include "base/block_ranges.h"
#include "base/probe.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/unreadable_ranges.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_roots.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kBatchBlockCount = 8 * kMiB / kBlockSize;
constexpr std::uint64_t kScanBlockCount = kGiB / kBlockSize;
// A range that fails is read again in this many concurrent parts, so a batch takes three more
// steps.
constexpr std::uint64_t kSplitCount = 16;

// The extents cover the range that was read, with zeroes in the unreadable ranges.
struct SalvagedBlocks {
  std::vector<Extent> extents;
  std::vector<BlockRange> unreadable_ranges;
};

// The released chunks of a deleted image would read as zeroes.
class DeletedImage final : public ReadOnlyVolume {
 public:
  Future<Result<std::vector<Extent>>> read(BlockRange /*range*/) override {
    co_return Status(ErrorCode::kCorruption, "the image was deleted");
  }
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    co_return std::vector<BlockRange>(1, range);
  }
  void set_rate(const VolumeRate& /*rate*/) override {}
};

Future<Result<SalvagedBlocks>> read_intact_blocks(BackendVolume& volume, BlockRange range) {
  Result<std::vector<Extent>> extents = co_await volume.read(range);
  SalvagedBlocks blocks;
  if (extents.get_status().get_code() != ErrorCode::kCorruption) {
    CO_RETURN_IF_ERROR(extents);
    blocks.extents = *std::move(extents);
    co_return blocks;
  }
  if (range.count == 1) {
    COUNT_PROBE("manager.unreadable_block_salvaged");
    blocks.extents.push_back({range});
    blocks.unreadable_ranges.push_back(range);
    co_return blocks;
  }
  const std::uint64_t part_block_count = divide_rounding_up(range.count, kSplitCount);
  std::vector<Future<Result<SalvagedBlocks>>> reads;
  for (std::uint64_t first = range.first; first < range.get_end(); first += part_block_count) {
    reads.push_back(read_intact_blocks(volume, range.intersect({first, part_block_count})));
  }
  for (Future<Result<SalvagedBlocks>>& read : reads) {
    Result<SalvagedBlocks> part = co_await read;
    CO_RETURN_IF_ERROR(part);
    std::ranges::move(part->extents, std::back_inserter(blocks.extents));
    std::ranges::copy(part->unreadable_ranges, std::back_inserter(blocks.unreadable_ranges));
  }
  co_return blocks;
}

std::vector<std::byte> join_extents(const std::vector<Extent>& extents, BlockRange range) {
  std::vector<std::byte> bytes(range.get_size_bytes());
  for (const Extent& extent : extents) {
    std::ranges::copy(extent.data.bytes.get_bytes(),
                      &bytes[(extent.range.first - range.first) * kBlockSize]);
  }
  return bytes;
}

Status make_outdated_target_error(const proto::VolumeRecord& source, const std::string& target_name,
                                  std::string_view cause) {
  return make_error(ErrorCode::kAlreadyExists,
                    "volume {} is from an earlier salvage of {} and {}; pass --to with a new name",
                    target_name, source.name(), cause);
}

Status check_existing_target(const Operation& operation, const proto::VolumeRecord& source,
                             const NamedVolume& target) {
  const proto::Salvage& salvage = target.name.salvage();
  const proto::VolumeRecord& record = target.get_record();
  if (salvage.source_volume_id() != source.id()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume {} exists and is not a salvaged copy of {}; choose another name",
                      record.name(), source.name());
  }
  if (salvage.is_complete() && salvage.command_id() == operation.get_command_id()) {
    return {};
  }
  if (record.attachment().generation() != 0) {
    return make_outdated_target_error(source, record.name(), "was attached since");
  }
  if (record.size_bytes() < source.size_bytes()) {
    return make_outdated_target_error(source, record.name(), "is smaller than its source is now");
  }
  return {};
}

Future<Status> prepare_source(Operation& operation, const proto::VolumeRecord& source) {
  const VolumeHealth health = co_await check_volume_health(operation.context, source);
  if (health.is_refused) {
    co_return Status();
  }
  if (health.has_partial_view) {
    co_return make_error(ErrorCode::kFailedPrecondition, "volume {} may be intact: {}",
                         source.name(), health.problem);
  }
  // An image is older than its clones.
  const VolumeId oldest_id{source.has_image() ? source.image().id() : source.id()};
  if (!operation.services.placement.may_have_lost_blocks(oldest_id)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "volume {} is not refused, and a salvaged copy would lack its recent "
                         "writes; attach it and copy it with an NBD client instead",
                         source.name());
  }
  // The log is intact, and may replace lost blocks.
  admin::v1::DestageVolumeRequest request;
  request.set_name(source.name());
  const Result<admin::v1::Volume> destaged = co_await try_destage_volume(operation, request);
  co_return destaged.get_status();
}

Future<Result<NamedVolume>> create_target(Operation& operation,
                                          const admin::v1::SalvageVolumeRequest& request,
                                          const proto::VolumeRecord& source) {
  NamedVolume target;
  target.name.mutable_salvage()->set_source_name(source.name());
  target.name.mutable_salvage()->set_source_volume_id(source.id());
  proto::VolumeRecord& record = *target.view.mutable_volume();
  record.set_name(request.target_name());
  record.set_size_bytes(source.size_bytes());
  record.set_paid_iops(source.paid_iops());
  record.set_weight(source.weight());
  record.set_limit_iops(source.limit_iops());
  co_return co_await insert_volume(operation, std::move(target));
}

// One attempt to copy a volume or to verify its copy, under one epoch of the target.
class SalvageCopier {
 public:
  SalvageCopier(Operation& operation, const proto::VolumeRecord& source, NamedVolume& target)
      : operation_(operation),
        source_(source),
        name_(target.name),
        target_(*target.view.mutable_volume()),
        block_count_(divide_rounding_up(source.size_bytes(), kBlockSize)) {}

  Future<Status> copy_volume() {
    Status status = co_await advance_epoch();
    CO_RETURN_IF_ERROR(status);
    status = co_await operation_.confirm_allocation();
    CO_RETURN_IF_ERROR(status);
    co_await open_volumes();

    // An earlier attempt may have written the recorded batch to only some replicas (I15).
    const BlockRange interrupted_batch{name_.salvage().batch_first_block(),
                                       name_.salvage().batch_block_count()};
    if (interrupted_batch.count > 0) {
      COUNT_PROBE("manager.salvage_resumed");
      status = co_await copy_batch(interrupted_batch);
      CO_RETURN_IF_ERROR(status);
    }
    // The source may have been written since another command's copy, unless one refusal has lasted.
    proto::Salvage& salvage = *name_.mutable_salvage();
    const std::uint64_t refused_epoch = source_.refusal().empty() ? 0 : source_.epoch();
    if (salvage.command_id() != operation_.get_command_id() &&
        (refused_epoch == 0 || refused_epoch != salvage.refused_source_epoch())) {
      salvage.clear_batch_first_block();
      salvage.clear_batch_block_count();
      salvage.clear_unreadable_run_lengths();
      salvage.clear_unreadable_block_count();
      salvage.set_refused_source_epoch(refused_epoch);
    }
    salvage.set_command_id(operation_.get_command_id());
    status = co_await visit_batches(salvage.batch_first_block() + salvage.batch_block_count(),
                                    &SalvageCopier::record_and_copy_batch);
    CO_RETURN_IF_ERROR(status);

    // Storage nodes release the chunks of a deleted volume, which then read as zeroes.
    const Result<proto::VolumeRecord> source =
        co_await operation_.context.records.read_volume(source_.id());
    CO_RETURN_IF_ERROR(source);
    name_.mutable_salvage()->set_is_complete(true);
    co_return co_await advance_epoch();
  }

  // Fails with kAlreadyExists unless the complete target equals the source. It changes neither.
  Future<Status> verify_copy() {
    co_await open_volumes();
    name_.mutable_salvage()->clear_unreadable_run_lengths();
    name_.mutable_salvage()->clear_unreadable_block_count();
    co_return co_await visit_batches(0, &SalvageCopier::verify_batch);
  }

 private:
  Future<> open_volumes() {
    operation_.pending_step = "the storage nodes are not ready";
    Backend& backend = operation_.services.backend;
    // Only a restore brings back a clone without its image.
    if (source_.has_image() && operation_.context.cache.is_volume_deleted(source_.image().id())) {
      auto object = co_await backend.open_volume(VolumeId{source_.id()}, Epoch{source_.epoch()});
      reader_ = std::make_unique<CloneVolume>(std::move(object), std::make_unique<DeletedImage>(),
                                              source_.image().size_bytes());
    } else {
      auto source_opening = open_stored_volume(backend, source_);
      reader_ = co_await source_opening;
    }
    writer_ = co_await backend.open_volume(VolumeId{target_.id()}, Epoch{target_.epoch()});
    const VolumeRate rate{source_.paid_iops(), source_.weight(), 0};
    reader_->set_rate(rate);
    writer_->set_rate(rate);
  }

  // Also stores the name record, so that the next commit of any other attempt fails.
  Future<Status> advance_epoch() {
    target_.set_epoch(target_.epoch() + 1);
    Transaction transaction;
    add_conditional_write(transaction, make_name_key(target_.name()), name_);
    add_conditional_write(transaction, make_volume_key(target_.id()), target_);
    const Result<Revision> revision =
        co_await operation_.context.records.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
    name_.set_revision(*revision);
    target_.set_revision(*revision);
    co_return Status();
  }

  // The batches also cover what an earlier copy wrote and the source has discarded since.
  Future<Status> visit_batches(std::uint64_t first_block,
                               Future<Status> (SalvageCopier::*visit_batch)(BlockRange)) {
    for (std::uint64_t first = first_block; first < block_count_; first += kScanBlockCount) {
      operation_.pending_step = fmt::format("the copy has reached offset {} of {} bytes",
                                            first * kBlockSize, source_.size_bytes());
      const BlockRange range{first, std::min(kScanBlockCount, block_count_ - first)};
      std::vector<BlockRange> ranges;
      const std::array volumes{reader_.get(), writer_.get()};
      for (BackendVolume* volume : volumes) {
        const auto allocated = co_await volume->find_allocated_ranges(range);
        CO_RETURN_IF_ERROR(allocated);
        std::ranges::copy(*allocated, std::back_inserter(ranges));
      }
      for (const BlockRange batch : split_into_batches(merge_ranges(std::move(ranges)))) {
        const Status status = co_await std::invoke(visit_batch, this, batch);
        CO_RETURN_IF_ERROR(status);
      }
    }
    co_return Status();
  }

  Future<Status> record_and_copy_batch(BlockRange batch) {
    name_.mutable_salvage()->set_batch_first_block(batch.first);
    name_.mutable_salvage()->set_batch_block_count(batch.count);
    const Result<proto::NameRecord> stored =
        co_await operation_.context.records.write_record(make_name_key(target_.name()), name_);
    if (stored.get_status().get_code() == ErrorCode::kConflict) {
      co_return make_superseded_error();
    }
    CO_RETURN_IF_ERROR(stored);
    name_ = *stored;
    co_return co_await copy_batch(batch);
  }

  Future<Status> verify_batch(BlockRange batch) {
    const Result<SalvagedBlocks> expected = co_await read_intact_blocks(*reader_, batch);
    CO_RETURN_IF_ERROR(expected);
    append_unreadable_ranges(expected->unreadable_ranges, *name_.mutable_salvage());
    const Result<std::vector<Extent>> actual = co_await writer_->read(batch);
    if (!actual.is_ok() || join_extents(*actual, batch) != join_extents(expected->extents, batch)) {
      co_return make_outdated_target_error(source_, target_.name(),
                                           "differs from what the backend holds now");
    }
    co_return Status();
  }

  // A batch is contiguous, holes included, so that two numbers describe it.
  static std::vector<BlockRange> split_into_batches(const std::vector<BlockRange>& ranges) {
    std::vector<BlockRange> batches;
    for (const BlockRange& range : ranges) {
      for (std::uint64_t block = range.first; block < range.get_end();
           block = batches.back().get_end()) {
        if (batches.empty() || block >= batches.back().first + kBatchBlockCount) {
          batches.push_back({block, 0});
        }
        batches.back().count = std::min(range.get_end() - batches.back().first, kBatchBlockCount);
      }
    }
    return batches;
  }

  Future<Status> copy_batch(BlockRange batch) {
    Result<SalvagedBlocks> blocks = co_await read_intact_blocks(*reader_, batch);
    CO_RETURN_IF_ERROR(blocks);
    // The commit that moves past this batch stores them. A repeated batch may have other ones.
    append_unreadable_ranges(blocks->unreadable_ranges, *name_.mutable_salvage());
    const Status status = co_await writer_->write(std::move(blocks->extents));
    co_return status.get_code() == ErrorCode::kFenced ? make_superseded_error() : status;
  }

  Status make_superseded_error() const {
    return make_error(ErrorCode::kFailedPrecondition,
                      "another command took over the salvage or deleted its target; see `twinblk "
                      "volume show {}`",
                      target_.name());
  }

  Operation& operation_;
  const proto::VolumeRecord& source_;
  proto::NameRecord& name_;
  proto::VolumeRecord& target_;
  const std::uint64_t block_count_;
  std::unique_ptr<BackendVolume> reader_;
  std::unique_ptr<BackendVolume> writer_;
};

}  // namespace

Future<Result<admin::v1::Volume>> try_salvage_volume(
    Operation& operation, const admin::v1::SalvageVolumeRequest& request) {
  CO_RETURN_IF_ERROR(require_chunk_backend(operation.context, "`twinblk volume salvage`"));
  const Result<NamedVolume> source = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(source);
  Operation target_lookup(operation.services);
  Result<NamedVolume> target = co_await read_named_volume(target_lookup, request.target_name());
  const bool is_new = target.get_status().get_code() == ErrorCode::kNotFound;
  if (!is_new) {
    CO_RETURN_IF_ERROR(target);
    CO_RETURN_IF_ERROR(check_existing_target(operation, source->get_record(), *target));
  }
  if (is_new || !target->name.salvage().is_complete() ||
      target->name.salvage().command_id() != operation.get_command_id()) {
    Status status = co_await prepare_source(operation, source->get_record());
    CO_RETURN_IF_ERROR(status);
    if (is_new) {
      target = co_await create_target(operation, request, source->get_record());
    }
    CO_RETURN_IF_ERROR(target);
    SalvageCopier copier(operation, source->get_record(), *target);
    Future<Status> step =
        target->name.salvage().is_complete() ? copier.verify_copy() : copier.copy_volume();
    status = co_await step;
    CO_RETURN_IF_ERROR(status);
  }
  admin::v1::Volume volume = describe_volume(target->name, target->get_record());
  describe_unreadable_ranges(target->name.salvage(), volume);
  co_return volume;
}

}  // namespace twinblk
