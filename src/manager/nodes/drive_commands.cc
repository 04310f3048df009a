#include "manager/nodes/drive_commands.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <vector>

#include "manager/command_binding.h"
#include "manager/conversion/converter.h"
#include "manager/placement/group_controller.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using Descriptions = std::vector<stripe::DriveDescription>;

// `node_name` may be empty.
Future<Result<stripe::GroupController*>> find_controller(Operation& operation,
                                                         std::string node_name) {
  operation.needs_replicas = false;
  if (!node_name.empty()) {
    CO_RETURN_IF_ERROR(validate_name("node", node_name));
    const Status status = co_await operation.context.cache.synchronize();
    CO_RETURN_IF_ERROR(status);
    const proto::NodeRecord* node = operation.context.cache.find_node(node_name);
    if (node == nullptr || node->role() != proto::NODE_ROLE_STORAGE) {
      co_return make_error(
          ErrorCode::kNotFound,
          "no storage node named {} is registered; `twinblk status` lists the nodes", node_name);
    }
  }
  co_return &operation.services.placement;
}

api::Drive describe_drive(const stripe::DriveDescription& description) {
  api::Drive drive;
  drive.set_node_name(description.drive.node_name());
  drive.set_id(fmt::format("{:016x}", description.drive.id()));
  drive.set_rack(description.drive.rack());
  drive.set_state(description.state);
  drive.set_error(description.error);
  drive.set_size_bytes(description.drive.size_bytes());
  if (description.error.empty()) {
    drive.set_allocated_bytes(description.status.allocated_bytes());
  }
  drive.set_group_count(description.group_count);
  drive.set_path(description.status.path());
  drive.set_serial_number(description.status.serial_number());
  return drive;
}

// The controller deletes the entry of a missing drive once no group lists it.
Future<Result<api::Drive>> query_drive(stripe::GroupController& controller, std::string node_name,
                                       std::uint64_t drive_id, bool is_undrained) {
  const Result<Descriptions> drives = co_await controller.describe_drives();
  CO_RETURN_IF_ERROR(drives);
  for (const stripe::DriveDescription& description : *drives) {
    if (description.drive.id() == drive_id) {
      co_return describe_drive(description);
    }
  }
  stripe::DriveDescription deleted{.state = is_undrained ? "missing" : "removed",
                                   .error = "is not listed"};
  deleted.drive.set_id(drive_id);
  deleted.drive.set_node_name(std::move(node_name));
  co_return describe_drive(deleted);
}

Future<Status> store_drive_flags(Operation& operation, stripe::GroupController& controller,
                                 std::string node_name, stripe::DriveId drive_id, bool is_draining,
                                 bool is_removed) {
  Transaction mark;
  mark_update(operation.context, make_drive_update_key(to_integer(drive_id)), mark);
  const Status status =
      co_await controller.set_drive_flags(node_name, drive_id, is_draining, is_removed);
  if (!status.is_ok() || mark.mutations.empty()) {
    co_return status;
  }
  const Result<Revision> revision = co_await operation.context.records.commit(std::move(mark));
  co_return revision.get_status();
}

Future<Status> start_drain(Operation& operation, stripe::GroupController& controller,
                           std::string node_name, stripe::DriveId drive_id) {
  if (!operation.has_set_draining) {
    Status status = co_await controller.read_current_table();
    CO_RETURN_IF_ERROR(status);
    const proto::Drive* known = controller.get_table().find_drive(drive_id);
    const bool is_removed = known != nullptr && known->is_removed();
    status = co_await store_drive_flags(operation, controller, node_name, drive_id,
                                        /*is_draining=*/true, is_removed);
    CO_RETURN_IF_ERROR(status);
    operation.has_set_draining = true;
  }
  const proto::Drive* drive = controller.get_table().find_drive(drive_id);
  if (drive != nullptr && !drive->is_draining()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "a concurrent command undrained drive {:016x}", drive->id());
  }
  co_return Status();
}

}  // namespace

Future<Result<api::ListDrivesResponse>> try_list_drives(Operation& operation,
                                                        const api::ListDrivesRequest& request) {
  const auto controller = co_await find_controller(operation, request.node_name());
  CO_RETURN_IF_ERROR(controller);
  Result<Descriptions> drives = co_await (*controller)->describe_drives();
  CO_RETURN_IF_ERROR(drives);
  std::ranges::sort(*drives, {}, [](const auto& entry) {
    return std::pair(std::string_view(entry.drive.node_name()), entry.drive.id());
  });
  api::ListDrivesResponse response;
  for (const stripe::DriveDescription& description : *drives) {
    if (request.node_name().empty() || description.drive.node_name() == request.node_name()) {
      *response.add_drives() = describe_drive(description);
    }
  }
  co_return response;
}

Future<Result<api::Drive>> try_update_drive(Operation& operation,
                                            const api::UpdateDriveRequest& request) {
  using Request = api::UpdateDriveRequest;
  const std::string& node_name = request.node_name();
  std::uint64_t id = 0;
  if (node_name.empty() || !absl::SimpleHexAtoi(request.drive_id(), &id) ||
      request.action() < Request::DRAIN || request.action() > Request::REMOVE) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "expected a node_name, an action and a hexadecimal drive_id; `twinblk "
                         "drive list` lists the drives");
  }
  const auto found = co_await find_controller(operation, node_name);
  CO_RETURN_IF_ERROR(found);
  operation.needs_replicas = true;
  if (request.action() != Request::UNDRAIN && operation.context.converter->needs_node(node_name)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "storage node {} holds chunks until the conversion to stripes ends, so "
                         "drive {:016x} cannot be drained or removed yet",
                         node_name, id);
  }
  stripe::GroupController& controller = **found;
  const stripe::DriveId drive_id{id};
  Future<Status> change =
      request.action() == Request::UNDRAIN
          ? store_drive_flags(operation, controller, node_name, drive_id, false, false)
          : start_drain(operation, controller, node_name, drive_id);
  Status status = co_await change;
  CO_RETURN_IF_ERROR(status);
  Result<api::Drive> drive =
      co_await query_drive(controller, node_name, id, request.action() == Request::UNDRAIN);
  if (!drive.is_ok() || request.action() == Request::UNDRAIN) {
    co_return drive;
  }
  if (drive->group_count() > 0) {
    co_return make_error(
        ErrorCode::kTimeout,
        "drive {:016x} is draining and still holds {} groups; each needs another drive with space, "
        "in a node and rack that its code allows. `twinblk drive undrain` ends the drain",
        id, drive->group_count());
  }
  if (request.action() == Request::REMOVE &&
      (drive->state() != "removed" || controller.get_table().find_drive(drive_id) == nullptr)) {
    status = co_await store_drive_flags(operation, controller, node_name, drive_id, true,
                                        /*is_removed=*/true);
    CO_RETURN_IF_ERROR(status);
    drive->set_state("removed");
  }
  co_return drive;
}

}  // namespace twinblk
