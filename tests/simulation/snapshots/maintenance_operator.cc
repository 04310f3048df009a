#include "simulation/snapshots/maintenance_operator.h"

#include "base/probe.h"
#include "simulation/snapshots/operator_command.h"

namespace twinblk {

namespace api = admin::v1;
using namespace std::chrono_literals;

Future<Status> MaintenanceOperator::rotate_all_pages(std::uint64_t master_key_id) {
  api::RotateMasterKeyRequest request;
  request.set_master_key_id(format_master_key_id(master_key_id));
  do {
    const auto page = co_await run_command(cluster_, &Manager::rotate_master_key, request);
    CO_RETURN_IF_ERROR(page);
    if (!page->problems().empty()) {
      co_return make_error(ErrorCode::kTimeout, "key rotate: {}", page->problems(0));
    }
    request.set_page_token(page->next_page_token());
  } while (request.page_token() != 0);
  co_return Status();
}

Future<Status> MaintenanceOperator::rotate_master_key() {
  EventLoop& loop = cluster_.get_operator_loop();
  SimulatedKeySource& source = *cluster_.get_options().key_source;
  const std::uint64_t master_key_id = source.add_key();
  const TimePoint deadline = loop.get_time() + kCommandTimeout;
  Status status = co_await rotate_all_pages(master_key_id);
  while (!status.is_ok() && loop.get_time() < deadline) {
    co_await loop.sleep_for(kRetryInterval);
    status = co_await rotate_all_pages(master_key_id);
  }
  CO_RETURN_IF_ERROR(status);
  COUNT_PROBE("operator.master_keys_deleted");
  spdlog::info("operator: deleting all master keys but {}", format_master_key_id(master_key_id));
  std::erase_if(source.key_set.keys, [&](const auto& key) { return key.first != master_key_id; });
  co_return Status();
}

Future<Status> MaintenanceOperator::drain_drive() {
  const api::ListDrivesRequest list_request;
  const auto list = co_await run_command(cluster_, &Manager::list_drives, list_request);
  CO_RETURN_IF_ERROR(list);
  if (list->drives().empty()) {
    co_return Status();
  }
  const api::Drive& drive = list->drives(
      static_cast<int>(random_.generate_below(static_cast<std::uint64_t>(list->drives_size()))));
  api::UpdateDriveRequest request;
  request.set_node_name(drive.node_name());
  request.set_drive_id(drive.id());
  request.set_action(api::UpdateDriveRequest::DRAIN);
  spdlog::info("operator: {}", request.ShortDebugString());
  auto drain = cluster_.call_manager(&Manager::update_drive, request,
                                     random_.generate_duration(1ms, kCallTimeout));
  const Result<api::Drive> drained = co_await drain;
  if (drained.is_ok()) {
    COUNT_PROBE("operator.drive_drained");
  }
  request.set_action(api::UpdateDriveRequest::UNDRAIN);
  const auto undrained = co_await run_command(cluster_, &Manager::update_drive, request);
  // A fault may have replaced the drive or its node.
  co_return undrained.get_status().get_code() == ErrorCode::kNotFound ? Status()
                                                                      : undrained.get_status();
}

}  // namespace twinblk
