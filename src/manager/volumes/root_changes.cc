#include "manager/volumes/root_changes.h"

#include <utility>

#include "manager/volumes/attachment.h"
#include "manager/volumes/root_leases.h"
#include "manager/volumes/volume_host_call.h"
#include "proto/root_lease.pb.h"

namespace twinblk {
namespace {

// B10: a deletion commits the tombstone at once unless it finds this flag, so neither a concurrent
// deletion nor one after a restore may miss it.
Future<Status> announce_references(Operation& operation, proto::VolumeView& view) {
  if (!view.volume().may_have_references()) {
    view.mutable_volume()->set_may_have_references(true);
    Transaction transaction;
    const Status status = co_await commit_volume(operation, view, std::move(transaction));
    CO_RETURN_IF_ERROR(status);
  }
  co_return co_await wait_for_durable_records(operation);
}

}  // namespace

Future<Result<proto::SnapshotCatalog>> change_root(Operation& operation, std::uint64_t volume_id,
                                                   proto::RootChanges changes,
                                                   RootChangeOptions options) {
  Result<proto::VolumeView> view = co_await operation.context.records.read_view(volume_id);
  CO_RETURN_IF_ERROR(view);
  const proto::VolumeRecord& record = view->volume();
  if (record.root_commit_number() == 0) {
    co_return make_error(ErrorCode::kTimeout, "volume {} has no root yet", record.name());
  }
  if (options.should_destage && is_unverified(record)) {
    co_return Status(ErrorCode::kRefused, record.refusal());
  }
  if (!changes.added_references().empty()) {
    const Status status = co_await announce_references(operation, *view);
    CO_RETURN_IF_ERROR(status);
  }
  const Status status = co_await ensure_lease_holder(operation, *view, kMaxLeaseCountForCommand);
  CO_RETURN_IF_ERROR(status);

  proto::ChangeRootRequest request;
  request.set_volume_id(volume_id);
  request.set_min_lease_epoch(record.lease().epoch());
  request.set_min_revision(record.revision());
  *request.mutable_changes() = std::move(changes);
  if (options.should_destage && !record.fragments().empty()) {
    request.set_destage_operation_id(operation.id);
  }
  request.set_min_destaged_sequence(to_integer(options.min_destaged_sequence));
  operation.pending_step = fmt::format("lease holder {} has not changed the root of volume {}",
                                       record.lease().host(), record.name());
  Result<proto::ChangeRootResponse> response = co_await call_volume_host<proto::ChangeRootResponse>(
      operation, *view, record.lease().host(), std::move(request));
  CO_RETURN_IF_ERROR(response);
  if (!response->missing_snapshot_error().empty()) {
    co_return Status(ErrorCode::kNotFound, response->missing_snapshot_error());
  }
  co_return std::move(*response->mutable_catalog());
}

}  // namespace twinblk
