#include "manager/volumes/volume_rename.h"

#include "manager/command_binding.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/volume_catalog.h"
#include "metadata/transfer.h"

namespace twinblk {
namespace {

Status validate_rename(const Operation& operation, const NamedVolume& volume) {
  const proto::VolumeRecord& record = volume.get_record();
  // The name is part of the export's socket paths and URI.
  RETURN_IF_ERROR(require_detached(record, "rename"));
  RETURN_IF_ERROR(check_bound_update(operation, record));
  RETURN_IF_ERROR(require_finished_salvage(volume.name, record));
  // The restore that lifts a refusal would bring the former name back.
  if (is_unverified(record)) {
    return make_error(ErrorCode::kRefused, "volume {} is refused: {}", record.name(),
                      record.refusal());
  }
  return {};
}

}  // namespace

Future<Status> commit_rename(Operation& operation, proto::VolumeRecord& record,
                             proto::NameRecord name_record, std::string new_name) {
  const std::string former_key = make_name_key(record.name());
  record.set_former_name(record.name());
  record.set_name(new_name);
  record.set_rename_count(record.rename_count() + 1);
  record.set_update_command_id(operation.get_command_id());
  name_record.clear_revision();
  Transaction transaction;
  operation.add_fence_comparison(transaction);
  transaction.mutations.push_back({former_key, std::nullopt});
  add_conditional_write(transaction, make_name_key(new_name), name_record);
  add_conditional_write(transaction, make_volume_key(record.id()), record);
  // The tombstone keeps a late call of the volume's creation from using the former name.
  const Result<Revision> revision =
      co_await commit_deletion(operation.context, former_key, record.id(), std::move(transaction));
  co_return revision.get_status();
}

Future<Result<admin::v1::Volume>> try_rename_volume(Operation& operation,
                                                    const admin::v1::RenameVolumeRequest& request) {
  CO_RETURN_IF_ERROR(refuse_staging_name(request.name()));
  CO_RETURN_IF_ERROR(refuse_staging_name(request.new_name()));
  Operation target_lookup(operation.services);
  const Result<NamedVolume> target = co_await read_named_volume(target_lookup, request.new_name());
  Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  if (target.get_status().get_code() != ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(target);
    const proto::VolumeRecord& stored = target->get_record();
    const std::uint64_t bound_id = operation.volume_id.value_or(0);
    const bool is_repeated = bound_id != 0
                                 ? bound_id == stored.id()
                                 : volume.get_status().get_code() == ErrorCode::kNotFound &&
                                       stored.former_name() == request.name();
    if (is_repeated) {
      co_return describe_volume(target->name, stored);
    }
    CO_RETURN_IF_ERROR(volume);
    co_return make_error(ErrorCode::kAlreadyExists, "volume {} already exists; choose another name",
                         stored.name());
  }
  CO_RETURN_IF_ERROR(volume);
  CO_RETURN_IF_ERROR(validate_rename(operation, *volume));
  proto::VolumeRecord& record = *volume->view.mutable_volume();
  const Status status = co_await commit_rename(operation, record, volume->name, request.new_name());
  CO_RETURN_IF_ERROR(status);
  co_return describe_volume(volume->name, record);
}

}  // namespace twinblk
