#include "app/cli/admin_session.h"
#include "app/cli/commands.h"

namespace twinblk {
namespace {

using namespace admin::v1;

constexpr Duration kDrainTimeout = std::chrono::hours(24);

Json convert_to_json(const Drive& drive) {
  return {{"node", drive.node_name()},
          {"id", drive.id()},
          {"rack", drive.rack()},
          {"state", drive.state()},
          {"error", make_nullable(drive.error())},
          {"size_bytes", drive.size_bytes()},
          {"allocated_bytes", drive.has_allocated_bytes() ? Json(drive.allocated_bytes()) : Json()},
          {"group_count", drive.group_count()},
          {"path", make_nullable(drive.path())},
          {"serial_number", make_nullable(drive.serial_number())}};
}

Status print_drive_list(const Invocation& invocation, const ListDrivesRequest& request) {
  const auto response =
      call_cluster<ListDrivesResponse>(invocation, request, "querying the storage nodes");
  RETURN_IF_ERROR(response);
  Json values = Json::array();
  for (const Drive& drive : response->drives()) {
    values.push_back(convert_to_json(drive));
  }
  return print_result(invocation, values,
                      format_table(values, {"node", "id", "rack", "state", "allocated_bytes",
                                            "size_bytes", "group_count", "serial_number", "path"}));
}

// The request's drive_id is a path.
Result<std::string> find_drive_id(const Invocation& invocation, const UpdateDriveRequest& request) {
  ListDrivesRequest query;
  query.set_node_name(request.node_name());
  const auto response =
      call_cluster<ListDrivesResponse>(invocation, query, "querying " + request.node_name());
  RETURN_IF_ERROR(response);
  std::vector<std::string> ids;
  for (const Drive& drive : response->drives()) {
    if (drive.path() == request.drive_id()) {
      ids.push_back(drive.id());
    }
  }
  if (ids.size() != 1) {
    return make_error(
        ErrorCode::kNotFound,
        "{0} reports {1} drives with the path {2}; pass an id from `twinblk drive list {0}`",
        request.node_name(), ids.size(), request.drive_id());
  }
  return ids.front();
}

Status update_drive(const Invocation& invocation, UpdateDriveRequest request) {
  if (request.drive_id().starts_with('/')) {
    const Result<std::string> id = find_drive_id(invocation, request);
    RETURN_IF_ERROR(id);
    request.set_drive_id(*id);
  }
  const auto drive =
      call_cluster<Drive>(invocation, request, "waiting for drive " + request.drive_id());
  RETURN_IF_ERROR(drive);
  return print_result(
      invocation, convert_to_json(*drive),
      fmt::format("Drive {} of {} is {}.\n", drive->id(), drive->node_name(),
                  request.action() == UpdateDriveRequest::DRAIN ? "empty" : drive->state()));
}

void add_update_command(Command group, const CommandSpecification& specification,
                        UpdateDriveRequest::Action action) {
  const auto request = std::make_shared<UpdateDriveRequest>();
  request->set_action(action);
  const Command command = group.add_command(specification, [request](const Invocation& invocation) {
    return update_drive(invocation, *request);
  });
  command.add_value({"NODE", "", "The storage node"}, parse_api_name, *request->mutable_node_name())
      .set_required();
  command
      .add_value({"DRIVE", "", "The id or path that `twinblk drive list` prints"}, parse_api_name,
                 *request->mutable_drive_id())
      .set_required();
}

}  // namespace

void add_drive_commands(Command root) {
  const Command group =
      root.add_group({"drive", "List and retire the drives of the stripe backend", "drive list"});
  const auto request = std::make_shared<ListDrivesRequest>();
  group
      .add_command(
          {"list", "List the drives of all storage nodes, or of one", "drive list storage3"},
          [request](const Invocation& invocation) {
            return print_drive_list(invocation, *request);
          })
      .add_value({"NODE", "", "The storage node"}, parse_api_name, *request->mutable_node_name());
  add_update_command(group,
                     {"drain", "Move a drive's data to other drives",
                      "drive drain storage3 5f0c19a27be4d361", kDrainTimeout},
                     UpdateDriveRequest::DRAIN);
  add_update_command(group,
                     {"undrain", "Use a drained or removed drive again",
                      "drive undrain storage3 5f0c19a27be4d361"},
                     UpdateDriveRequest::UNDRAIN);
  add_update_command(group,
                     {"remove", "Drain a drive, and stop expecting it to work or return",
                      "drive remove storage3 5f0c19a27be4d361", kDrainTimeout},
                     UpdateDriveRequest::REMOVE);
}

}  // namespace twinblk
