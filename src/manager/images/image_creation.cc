#include "manager/images/image_creation.h"

#include <memory>
#include <utility>

#include "base/probe.h"
#include "manager/command_binding.h"
#include "manager/images/clone_creation.h"
#include "manager/images/image_catalog.h"
#include "manager/images/snapshot_access.h"
#include "manager/images/snapshot_references.h"
#include "manager/restore/metadata_completeness.h"
#include "manager/store/image_table.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_roots.h"
#include "metadata/transfer.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kQueryBlockCount = kGiB / kBlockSize;

Future<Status> require_not_refused(Operation& operation, const proto::VolumeRecord& volume) {
  const VolumeHealth health = co_await check_lasting_refusal(operation, volume);
  if (health.is_refused) {
    co_return make_error(ErrorCode::kRefused, "volume {} is refused: {}", volume.name(),
                         health.problem);
  }
  co_return Status();
}

// Stores `record` with a new id, and releases the snapshot of its previous one.
Future<Status> assign_new_id(Operation& operation, const proto::VolumeRecord& source,
                             proto::ImageRecord& record) {
  const std::string key = make_image_key(record.image().name());
  Result<Transaction> conditions = Transaction();
  if (record.revision() == 0) {
    conditions = co_await check_tombstones(operation, key);
    CO_RETURN_IF_ERROR(conditions);
  } else {
    add_image_release(record, *conditions);
  }
  record.set_source_name(source.name());
  record.set_source_volume_id(source.id());
  record.set_is_snapshot(true);
  VolumeIdAllocator::TransactionFactory make_transaction = [&](std::uint64_t id) {
    record.mutable_image()->set_id(id);
    Transaction transaction = *conditions;
    operation.add_fence_comparison(transaction);
    add_conditional_write(transaction, key, record);
    return transaction;
  };
  const Result<Revision> revision =
      co_await operation.services.id_allocator.commit_creation(std::move(make_transaction));
  CO_RETURN_IF_ERROR(revision);
  record.set_revision(*revision);
  co_return Status();
}

// Fails with kConflict if the stored record has changed.
Future<Status> require_unchanged_record(ManagerContext& context, const proto::ImageRecord& record,
                                        bool may_have_reference) {
  const Result<proto::ImageRecord> current = co_await read_image(context, record.image().name());
  CO_RETURN_IF_ERROR(current);
  if (current->revision() == record.revision()) {
    co_return Status();
  }
  // The image's release may have ended before this call added the reference.
  if (may_have_reference && current->image().id() != record.image().id()) {
    COUNT_PROBE("image.deleted_during_creation");
    Transaction transaction;
    add_image_release(record, transaction);
    const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
  }
  co_return make_error(ErrorCode::kConflict, "another call changed image {}",
                       record.image().name());
}

// The destage has a request of its own. One that also added the reference could outlast the command
// and the image's deletion.
Future<Status> take_snapshot(Operation& operation, const proto::ImageRecord& record) {
  proto::RootChanges changes;
  const RootChangeOptions options{.should_destage = true};
  auto catalog = co_await change_root(operation, record.source_volume_id(), changes, options);
  CO_RETURN_IF_ERROR(catalog);
  Status status =
      co_await require_unchanged_record(operation.context, record, /*may_have_reference=*/false);
  CO_RETURN_IF_ERROR(status);
  changes = make_hidden_snapshot_changes(make_image_reference(record));
  catalog = co_await change_root(operation, record.source_volume_id(), changes);
  status =
      co_await require_unchanged_record(operation.context, record, /*may_have_reference=*/true);
  CO_RETURN_IF_ERROR(status);
  co_return catalog.get_status();
}

// It reads the maps of the image's chain, and no data.
Future<Result<std::uint64_t>> count_data_bytes(ManagerContext& context,
                                               const proto::VolumeRecord& source,
                                               std::uint64_t image_id) {
  const std::unique_ptr<LayeredVolume> image =
      open_snapshot(context, {VolumeId{source.id()}, source.root_group_id(), image_id});
  image->set_rate({source.paid_iops(), source.weight()});
  const BlockRange image_range{0, divide_rounding_up(source.size_bytes(), kBlockSize)};
  std::uint64_t data_bytes = 0;
  for (std::uint64_t first = 0; first < image_range.count; first += kQueryBlockCount) {
    const BlockRange region = image_range.intersect({first, kQueryBlockCount});
    const auto allocated = co_await image->find_allocated_ranges(region);
    CO_RETURN_IF_ERROR(allocated);
    for (const BlockRange& range : *allocated) {
      data_bytes += range.get_size_bytes();
    }
  }
  co_return data_bytes;
}

Future<Status> complete_image(Operation& operation, proto::ImageRecord& record) {
  ManagerContext& context = operation.context;
  const Status status = co_await take_snapshot(operation, record);
  CO_RETURN_IF_ERROR(status);
  // The volume may have grown before the snapshot.
  const auto source = co_await context.records.read_volume(record.source_volume_id());
  CO_RETURN_IF_ERROR(source);
  operation.pending_step = fmt::format("the map of volume {} has not been read", source->name());
  const auto data_bytes = co_await count_data_bytes(context, *source, record.image().id());
  CO_RETURN_IF_ERROR(data_bytes);
  record.mutable_image()->set_size_bytes(source->size_bytes());
  record.set_data_bytes(*data_bytes);
  record.set_is_complete(true);
  const std::string key = make_image_key(record.image().name());
  const Result<proto::ImageRecord> stored = co_await context.records.write_record(key, record);
  co_return stored.get_status();
}

Status check_source(const NamedVolume& volume) {
  const proto::VolumeRecord& record = volume.get_record();
  RETURN_IF_ERROR(require_finished_salvage(volume.name, record));
  if (!record.refusal().empty()) {
    return Status(ErrorCode::kRefused, record.refusal());
  }
  return {};
}

Status check_existing_image(const Operation& operation, const proto::ImageRecord& record,
                            const admin::v1::CreateImageRequest& request,
                            std::uint64_t request_id) {
  if (record.revision() != 0 && record.source_name() != request.volume_name()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "image {0} already exists from volume {1}; choose another name or run "
                      "`twinblk image delete {0}`",
                      request.name(), record.source_name());
  }
  // Two commands must not restart each other indefinitely.
  if (!record.is_complete() && operation.image_request_id &&
      record.request_id() != *operation.image_request_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "another command {} image {}; see `twinblk image list`",
                      record.revision() == 0 ? "deleted" : "is now creating", request.name());
  }
  if (!record.is_complete() && operation.binding && record.request_id() != request_id) {
    const bool is_present = record.revision() != 0;
    if (operation.binding->has_image_request_id() != is_present ||
        operation.binding->image_request_id() != record.request_id()) {
      return operation.make_superseded_error(fmt::format("{} image {}; see `twinblk image list`",
                                                         is_present ? "is creating" : "deleted",
                                                         request.name()));
    }
  }
  return {};
}

}  // namespace

Future<Result<admin::v1::Image>> try_create_image(Operation& operation,
                                                  const admin::v1::CreateImageRequest& request) {
  CO_RETURN_IF_ERROR(refuse_staging_name(request.volume_name()));
  Result<proto::ImageRecord> record = co_await read_image(operation.context, request.name());
  CO_RETURN_IF_ERROR(record);
  const std::uint64_t request_id =
      request.request_id() != 0 ? request.request_id() : operation.get_command_id();
  CO_RETURN_IF_ERROR(check_existing_image(operation, *record, request, request_id));
  Result<NamedVolume> volume = co_await read_named_volume(operation, request.volume_name());
  CO_RETURN_IF_ERROR(volume);
  const proto::VolumeRecord source = volume->get_record();
  if (record->is_complete()) {
    // A converted image has a hidden volume of its own, and was made from any older volume.
    const bool is_converted = record->source_volume_id() == record->image().id();
    if (is_converted ? source.id() > record->image().id()
                     : record->source_volume_id() != source.id()) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "image {} already exists from an earlier volume named {}",
                           request.name(), source.name());
    }
    admin::v1::Image image =
        describe_image(*record, count_clones(operation.context.cache, record->image().id()));
    image.set_was_present(record->request_id() != request_id);
    co_return std::move(image);
  }
  if (const Status status = check_source(*volume); !status.is_ok()) {
    const Status refusal = co_await require_not_refused(operation, source);
    if (record->request_id() == request_id) {
      std::ignore = co_await delete_image_record(operation, *record);
    }
    co_return refusal.is_ok() ? status : refusal;
  }

  Status status = co_await complete_root_creation(operation, volume->view);
  CO_RETURN_IF_ERROR(status);
  // A refusal has marked it incomplete, and a lift may show that it is the only copy of its data.
  if (record->image().size_bytes() != 0 && !require_complete_metadata(operation.context).is_ok()) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "image {0} may be intact, and a later `twinblk metadata restore` may "
                         "verify it; choose another name or run `twinblk image delete {0}`",
                         request.name());
  }
  // Only a clone can read an image.
  status = co_await require_key_capacity(operation.context, volume->get_record());
  CO_RETURN_IF_ERROR(status);
  // Another command's snapshot may be older than this command.
  if (record->request_id() != request_id || record->source_volume_id() != source.id()) {
    record->mutable_image()->set_name(request.name());
    record->set_request_id(request_id);
    status = co_await assign_new_id(operation, source, *record);
    CO_RETURN_IF_ERROR(status);
  }
  operation.image_request_id = request_id;
  status = co_await complete_image(operation, *record);
  if (status.get_code() == ErrorCode::kRefused || status.get_code() == ErrorCode::kNotFound ||
      status.get_code() == ErrorCode::kCorruption) {
    // No repetition can complete it.
    const Result<Revision> revision = co_await delete_image_record(operation, *record);
    CO_RETURN_IF_ERROR(revision);
  }
  CO_RETURN_IF_ERROR(status);
  co_return describe_image(*record, 0);
}

}  // namespace twinblk
