#include "host/root_lease/root_change_handler.h"

#include <utility>

namespace twinblk {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(15);
// Nothing signals that the recovery of a log lacks copies.
constexpr Duration kPollInterval = std::chrono::milliseconds(100);

Result<proto::ChangeRootResponse> make_response(Result<proto::SnapshotCatalog> catalog) {
  proto::ChangeRootResponse response;
  if (catalog.get_status().get_code() == ErrorCode::kNotFound) {
    response.set_missing_snapshot_error(std::string(catalog.get_status().get_message()));
    return response;
  }
  RETURN_IF_ERROR(catalog);
  *response.mutable_catalog() = *std::move(catalog);
  return response;
}

}  // namespace

Future<Result<proto::ChangeRootResponse>> handle_root_change(EventLoop& loop, std::string host,
                                                             VolumeController* controller,
                                                             proto::ChangeRootRequest request) {
  const Status lost_lease = make_error(
      ErrorCode::kFenced, "{} does not hold the lease of volume_id={}", host, request.volume_id());
  if (controller == nullptr) {
    co_return lost_lease;
  }
  const auto pin = controller->pin_controller();
  const proto::VolumeRecord& record = controller->get_metadata().get_record();
  if (record.revision() < request.min_revision()) {
    const Status status = co_await controller->get_metadata().refresh_record();
    CO_RETURN_IF_ERROR(status);
  }
  Future<Result<proto::SnapshotCatalog>> catalog;
  Epoch submitted_epoch{};  // Of the session that has the changes.
  for (const TimePoint deadline = loop.get_time() + kRequestTimeout; loop.get_time() < deadline;) {
    LeaseSession* session = controller->get_session();
    const Epoch epoch =
        session != nullptr && !session->is_over() ? session->get_lease_epoch() : Epoch{};
    if (submitted_epoch != Epoch{} ? epoch != submitted_epoch : record.lease().host() != host) {
      co_return lost_lease;
    }
    if (submitted_epoch == Epoch{} && epoch != Epoch{} &&
        epoch >= Epoch{request.min_lease_epoch()}) {
      const Result<RootSession*> root_session = session->prepare_root_change(
          request.destage_operation_id(), Sequence{request.min_destaged_sequence()});
      CO_RETURN_IF_ERROR(root_session);
      if (*root_session != nullptr) {
        // The session commits in order, so a rotation's request follows each one that passes here.
        if (request.changes().has_own_key() && !record.parent().is_incomplete() &&
            request.changes().own_key().id() != record.pending_key_id()) {
          co_return make_error(ErrorCode::kConflict,
                               "a concurrent command has replaced the new key of volume {}",
                               record.name());
        }
        // The last request of a batch sets the size, so it must have the largest.
        if (request.changes().size_bytes() != 0) {
          request.mutable_changes()->set_size_bytes(record.size_bytes());
        }
        catalog = (*root_session)->change_root(request.changes());
        submitted_epoch = epoch;
      }
    }
    Future<> change =
        wait_at_most(loop, kPollInterval, controller->get_metadata().wait_for_change());
    co_await wait_for_any(catalog, change);
    if (catalog.is_ready()) {
      co_return make_response(catalog.take_value());
    }
  }
  co_return make_error(ErrorCode::kTimeout, "the root of volume {} is not committed yet: {}",
                       record.name(), controller->create_report().problem());
}

}  // namespace twinblk
