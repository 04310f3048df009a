#include "app/cli/admin_session.h"
#include "app/cli/commands.h"

namespace twinblk {
namespace {

using namespace admin::v1;

Json convert_to_json(const Snapshot& snapshot) {
  const auto& hosts = snapshot.attached_hosts();
  return {{"name", snapshot.name()},
          {"volume", snapshot.volume()},
          {"snapshot", snapshot.snapshot()},
          {"id", snapshot.id()},
          {"size_bytes", snapshot.size_bytes()},
          {"creation_time", snapshot.creation_time()},
          {"group_id", snapshot.group_id()},
          {"group_size", snapshot.group_size()},
          {"attached_hosts", std::vector<std::string>(hosts.begin(), hosts.end())}};
}

Status create_snapshots(const Invocation& invocation, const std::vector<std::string>& names) {
  CreateSnapshotsRequest request;
  for (const std::string& name : names) {
    RETURN_IF_ERROR(parse_api_name(name));
    request.add_names(name);
  }
  const auto response =
      call_cluster<CreateSnapshotsResponse>(invocation, request, "taking snapshots");
  RETURN_IF_ERROR(response);
  Json values = Json::array();
  std::string text;
  for (const Snapshot& snapshot : response->snapshots()) {
    values.push_back(convert_to_json(snapshot));
    values.back()["was_present"] = response->was_present();
    text += response->was_present() ? fmt::format("{} was created at {}, and is unchanged.\n",
                                                  snapshot.name(), snapshot.creation_time())
                                    : fmt::format("Created {}.\n", snapshot.name());
  }
  return print_result(invocation, values, text);
}

Status print_snapshot_list(const Invocation& invocation, const ListSnapshotsRequest& request) {
  Json values = Json::array();
  RETURN_IF_ERROR(read_pages<ListSnapshotsResponse>(
      invocation, request, "listing snapshots", [&](const ListSnapshotsResponse& page) {
        for (const Snapshot& snapshot : page.snapshots()) {
          values.push_back(convert_to_json(snapshot));
        }
      }));
  return print_result(invocation, values,
                      format_table(values, {"name", "size_bytes", "creation_time", "group_size"}));
}

Status show_snapshot(const Invocation& invocation, const ShowSnapshotRequest& request) {
  const auto snapshot = call_cluster<Snapshot>(invocation, request, "reading " + request.name());
  RETURN_IF_ERROR(snapshot);
  const Json value = convert_to_json(*snapshot);
  return print_result(invocation, value, format_fields(value));
}

Status delete_snapshot(const Invocation& invocation, const DeleteSnapshotRequest& request) {
  return run_deletion<DeleteSnapshotResponse>(invocation, request, "snapshot");
}

Status attach_snapshot(const Invocation& invocation, const AttachSnapshotRequest& request) {
  const auto response = call_cluster<AttachSnapshotResponse>(
      invocation, request, fmt::format("attaching {} to {}", request.name(), request.host()));
  RETURN_IF_ERROR(response);
  const Json value{{"nbd_uri", response->nbd_uri()},
                   {"dirty_bitmap", make_nullable(response->dirty_bitmap())}};
  return print_result(invocation, value, format_fields(value));
}

Status detach_snapshot(const Invocation& invocation, const DetachSnapshotRequest& request) {
  const auto response =
      call_cluster<DetachSnapshotResponse>(invocation, request, "detaching " + request.name());
  RETURN_IF_ERROR(response);
  return print_result(
      invocation, {{"name", request.name()}, {"was_present", response->was_present()}},
      response->was_present()
          ? fmt::format("Detached {} from {}.\n", request.name(), request.host())
          : fmt::format("{} is not attached to {}.\n", request.name(), request.host()));
}

Status print_snapshot_diff(const Invocation& invocation, const DiffSnapshotRequest& request) {
  Json value{{"extents", Json::array()}};
  Json& extents = value["extents"];
  RETURN_IF_ERROR(read_pages<DiffSnapshotResponse>(
      invocation, request, "comparing " + request.name(), [&](const DiffSnapshotResponse& page) {
        for (const SnapshotExtent& extent : page.extents()) {
          extents.push_back({{"offset_bytes", extent.offset_bytes()},
                             {"size_bytes", extent.size_bytes()},
                             {"is_zero", extent.is_zero()}});
        }
      }));
  // format_table() would round the offsets.
  std::string text = fmt::format("{:>15}  {:>15}  type\n", "offset_bytes", "size_bytes");
  if (!invocation.is_json) {
    for (const Json& extent : extents) {
      text += fmt::format("{:15}  {:15}  {}\n", extent["offset_bytes"].get<std::uint64_t>(),
                          extent["size_bytes"].get<std::uint64_t>(),
                          extent["is_zero"].get<bool>() ? "zero" : "data");
    }
  }
  return print_result(invocation, value, text);
}

void add_export_commands(Command group) {
  const auto [attach, attach_request] = add_request_command(
      group,
      {"attach", "Export VOLUME@SNAPSHOT read-only over NBD, once it is destaged",
       "snapshot attach vm1@tuesday --host host0 --since monday", kCopyTimeout},
      attach_snapshot);
  attach
      .add_value({"--host", "HOST", "The host that serves it"}, parse_api_name,
                 *attach_request->mutable_host())
      .set_required();
  attach.add_value({"--since", "SNAPSHOT", "Offer the changes as qemu:dirty-bitmap:SNAPSHOT"},
                   parse_api_name, *attach_request->mutable_since());

  const auto [detach, detach_request] = add_request_command(
      group,
      {"detach", "End the export of VOLUME@SNAPSHOT", "snapshot detach vm1@tuesday --host host0"},
      detach_snapshot);
  detach
      .add_value({"--host", "HOST", "The host that serves it"}, parse_api_name,
                 *detach_request->mutable_host())
      .set_required();
}

}  // namespace

void add_snapshot_commands(Command root) {
  const Command group = root.add_group(
      {"snapshot", "Manage point-in-time states of volumes", "snapshot create vm1@monday"});
  const auto names = std::make_shared<std::vector<std::string>>();
  group
      .add_command(
          {"create", "Take snapshots of up to 32 volumes at one instant",
           "snapshot create vm1-root@monday vm1-data@monday"},
          [names](const Invocation& invocation) { return create_snapshots(invocation, *names); })
      .add_text_list({"NAME", "", "VOLUME@SNAPSHOT, for each volume"}, *names)
      .set_required();

  const auto list_request = std::make_shared<ListSnapshotsRequest>();
  group
      .add_command({"list", "List the snapshots of one volume, or of all", "snapshot list vm1"},
                   [list_request](const Invocation& invocation) {
                     return print_snapshot_list(invocation, *list_request);
                   })
      .add_value({"VOLUME", "", "The name of the volume"}, parse_api_name,
                 *list_request->mutable_volume_name());

  add_request_command(group, {"show", "Describe VOLUME@SNAPSHOT", "snapshot show vm1@monday"},
                      show_snapshot);
  add_request_command(group,
                      {"delete", "Delete VOLUME@SNAPSHOT; its clones and exports keep working",
                       "snapshot delete vm1@monday"},
                      delete_snapshot);
  add_export_commands(group);
  const auto [diff, diff_request] = add_request_command(
      group,
      {"diff", "List the changed ranges of VOLUME@SNAPSHOT, once it is destaged",
       "snapshot diff vm1@tuesday --since monday", kCopyTimeout},
      print_snapshot_diff);
  diff.add_value({"--since", "SNAPSHOT", "Compare with this snapshot instead of with zeroes"},
                 parse_api_name, *diff_request->mutable_since());
}

}  // namespace twinblk
