#include "app/cli/admin_session.h"
#include "app/cli/commands.h"
#include "app/cli/shared_options.h"

namespace twinblk {
namespace {

using namespace admin::v1;

Json convert_to_json(const SnapshotSchedule& schedule) {
  return {{"name", schedule.name()},
          {"interval_seconds", schedule.interval_seconds()},
          {"keep_count", schedule.keep_count()}};
}

Status set_schedule(const Invocation& invocation, const SnapshotSchedule& schedule) {
  SetSnapshotScheduleRequest request;
  *request.mutable_schedule() = schedule;
  RETURN_IF_ERROR(
      call_cluster<SnapshotSchedule>(invocation, request, "setting " + schedule.name()));
  const Json value = convert_to_json(schedule);
  return print_result(invocation, value, format_fields(value));
}

Status delete_schedule(const Invocation& invocation, const DeleteSnapshotScheduleRequest& request) {
  return run_deletion<DeleteSnapshotScheduleResponse>(invocation, request, "schedule");
}

Status print_schedule_list(const Invocation& invocation,
                           const ListSnapshotSchedulesRequest& request) {
  Json values = Json::array();
  RETURN_IF_ERROR(read_pages<ListSnapshotSchedulesResponse>(
      invocation, request, "listing schedules", [&](const ListSnapshotSchedulesResponse& page) {
        for (const SnapshotSchedule& schedule : page.schedules()) {
          values.push_back(convert_to_json(schedule));
        }
      }));
  return print_result(invocation, values,
                      format_table(values, {"name", "interval_seconds", "keep_count"}));
}

}  // namespace

void add_schedule_commands(Command root) {
  const std::string example = "schedule set vm1@hourly --every 1h --keep 24";
  const Command group =
      root.add_group({"schedule", "Take and delete snapshots periodically", example});
  const auto [set, schedule] = add_request_command(
      group, {"set", "Create or change the schedule VOLUME@SCHEDULE", example}, set_schedule);
  set.add_callback({"--every", "DURATION", "The interval, such as 15m, 1h or 7d"},
                   parse_interval_seconds,
                   std::bind_front(&SnapshotSchedule::set_interval_seconds, schedule))
      .set_required();
  set.add_callback({"--keep", "N", "How many of its latest snapshots to keep"},
                   make_integer_parser(1, 1000),
                   std::bind_front(&SnapshotSchedule::set_keep_count, schedule))
      .set_required();

  const auto list_request = std::make_shared<ListSnapshotSchedulesRequest>();
  group
      .add_command({"list", "List the schedules of one volume, or of all", "schedule list vm1"},
                   [=](const Invocation& invocation) {
                     return print_schedule_list(invocation, *list_request);
                   })
      .add_value({"VOLUME", "", "The name of the volume"}, parse_api_name,
                 *list_request->mutable_volume_name());
  add_request_command(
      group,
      {"delete", "Delete VOLUME@SCHEDULE, and keep its snapshots", "schedule delete vm1@hourly"},
      delete_schedule);
}

}  // namespace twinblk
