#include <algorithm>
#include <array>
#include <chrono>
#include <thread>

#include "app/cli/admin_session.h"
#include "app/cli/commands.h"
#include "app/cli/hypervisor_settings.h"
#include "app/cli/shared_options.h"
#include "app/cli/volume_activity.h"
#include "app/daemon/config/config.h"

namespace twinblk {
namespace {

using namespace admin::v1;

// Null if the response has only their total size.
Json convert_unreadable_ranges(const Volume& volume) {
  Json ranges = volume.unreadable_bytes() == 0 ? Json::array() : Json();
  for (const UnreadableRange& range : volume.unreadable_ranges()) {
    ranges.push_back({{"offset_bytes", range.offset_bytes()}, {"size_bytes", range.size_bytes()}});
  }
  return ranges;
}

// The numbers are not rounded, because they are the input of file system tools.
std::string format_unreadable_ranges(const Volume& volume) {
  if (volume.unreadable_ranges().empty()) {
    return "";
  }
  std::string text = fmt::format(
      "{} of {} had no intact replica{}, in these ranges:\n",
      format_size(volume.unreadable_bytes()), volume.salvaged_from(),
      volume.has_outdated_blocks()
          ? " or map. The salvage stored zeroes, or unverified contents that may be older"
          : ". The salvage stored zeroes instead");
  for (const UnreadableRange& range : volume.unreadable_ranges()) {
    text +=
        fmt::format("  offset_bytes={} size_bytes={}\n", range.offset_bytes(), range.size_bytes());
  }
  return text;
}

Json convert_to_json(const Volume& volume) {
  const auto make_statistic = [&](std::uint64_t value) {
    return volume.has_statistics() ? Json(value) : Json();
  };
  Json result{
      {"name", volume.name()},
      {"id", volume.id()},
      {"id_string", std::to_string(volume.id())},
      {"size_bytes", volume.size_bytes()},
      {"paid_iops", volume.paid_iops()},
      {"weight", volume.weight()},
      {"limit_iops", volume.limit_iops() != 0 ? Json(volume.limit_iops()) : Json()},
      {"state", volume.state()},
      {"labels",
       std::map<std::string, std::string>(volume.labels().begin(), volume.labels().end())},
      {"is_protected", volume.is_protected()},
      {"creation_time", make_nullable(volume.creation_time())},
      {"used_bytes", volume.used_bytes()},
      {"total_read_bytes", volume.total_read_bytes()},
      {"total_write_bytes", volume.total_write_bytes()},
      {"attached_host", make_nullable(volume.attached_host())},
      {"lease_holder", make_nullable(volume.lease_holder())},
      {"mirror_host", make_nullable(volume.mirror_host())},
      {"open_fragment_hosts", Json(volume.open_fragment_hosts())},
      {"copy_hosts", Json(volume.copy_hosts())},
      {"migration_phase", make_nullable(volume.migration_phase())},
      {"migration_source", make_nullable(volume.migration_source())},
      {"migration_destination", make_nullable(volume.migration_destination())},
      {"epoch", volume.epoch()},
      {"fragment_count", volume.fragment_count()},
      {"dirty_bytes", make_statistic(volume.dirty_bytes())},
      {"dirty_budget_bytes", make_statistic(volume.dirty_budget_bytes())},
      {"single_copy_bytes", make_statistic(volume.single_copy_bytes())},
      {"read_hit_bytes", make_statistic(volume.read_hit_bytes())},
      {"read_miss_bytes", make_statistic(volume.read_miss_bytes())},
      {"write_bytes", make_statistic(volume.write_bytes())},
      {"destaged_bytes", make_statistic(volume.destaged_bytes())},
      {"remirrored_bytes", make_statistic(volume.remirrored_bytes())},
      {"delivered_iops", make_statistic(volume.delivered_iops())},
      {"throttle_reason", describe_throttling(volume)},
      {"nbd_uri", make_nullable(volume.nbd_uri())},
      {"vhost_user_socket", make_nullable(volume.vhost_user_socket())},
      {"image", make_nullable(volume.image())},
      {"is_encrypted", volume.is_encrypted()},
      {"plaintext_bytes", volume.has_plaintext_bytes() ? Json(volume.plaintext_bytes()) : Json()},
      {"is_flattening", volume.is_flattening()},
      {"flatten_remaining_bytes", make_statistic(volume.flatten_remaining_bytes())},
      {"parent_snapshot", make_nullable(volume.parent_snapshot())},
      {"salvaged_from", make_nullable(volume.salvaged_from())},
      {"has_outdated_blocks", volume.has_outdated_blocks()},
      {"unreadable_bytes", volume.unreadable_bytes()},
      {"unreadable_ranges", convert_unreadable_ranges(volume)},
      {"problem", make_nullable(volume.problem())}};
  result.update(describe_activity(volume));
  return result;
}

// Rounds up to whole sectors, as qemu-img does.
Result<std::uint64_t> parse_volume_size(std::string_view text) {
  const Result<std::uint64_t> size_bytes = make_size_parser(1, kMaxVolumeSizeBytes)(text);
  RETURN_IF_ERROR(size_bytes);
  return divide_rounding_up(*size_bytes, 512) * 512;
}

// Prints `summary` on success.
template <typename Request>
Status change_volume(const Invocation& invocation, const Request& request,
                     const std::string& activity, const std::string& summary) {
  const Result<Volume> volume = call_cluster<Volume>(invocation, request, activity);
  RETURN_IF_ERROR(volume);
  return print_result(invocation, convert_to_json(*volume), summary + "\n");
}

Status create_volume(const Invocation& invocation, const CreateVolumeRequest& request) {
  if (request.size_bytes() == 0 && request.image().empty() && request.snapshot().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--size is required without --image or --snapshot");
  }
  const auto volume = call_cluster<Volume>(invocation, request, "creating " + request.name());
  RETURN_IF_ERROR(volume);
  return print_result(invocation, convert_to_json(*volume),
                      fmt::format("Created {} with {} and {} paid IOPS.\n", request.name(),
                                  format_size(volume->size_bytes()), request.paid_iops()));
}

Status attach_volume(const Invocation& invocation, const AttachVolumeRequest& request) {
  const auto response = call_cluster<AttachVolumeResponse>(
      invocation, request, fmt::format("attaching {} to {}", request.name(), request.host()));
  RETURN_IF_ERROR(response);
  return print_hypervisor_settings(
      invocation, fmt::format("Attached {} to {}.", request.name(), request.host()), request.name(),
      response->nbd_uri(), response->vhost_user_socket());
}

struct MigrateOptions {
  std::string name;
  std::string host;
  bool should_commit = false;
  bool should_abort = false;
};

Status migrate_volume(const Invocation& invocation, const MigrateOptions& options) {
  const std::string& name = options.name;
  if (std::ranges::count(
          std::array{!options.host.empty(), options.should_commit, options.should_abort}, true) !=
      1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pass exactly one of --to, --commit and --abort");
  }
  if (options.should_commit) {
    CommitMigrationRequest request;
    request.set_name(name);
    return change_volume(invocation, request, "moving " + name,
                         fmt::format("Moved {} to its destination.", name));
  }
  if (options.should_abort) {
    AbortMigrationRequest request;
    request.set_name(name);
    return change_volume(invocation, request, "aborting the migration of " + name,
                         fmt::format("{} is not migrating.", name));
  }
  MigrateVolumeRequest request;
  request.set_name(name);
  request.set_host(options.host);
  const auto response = call_cluster<AttachVolumeResponse>(
      invocation, request, fmt::format("preparing {} for {}", options.host, name));
  RETURN_IF_ERROR(response);
  return print_hypervisor_settings(
      invocation,
      fmt::format("{} moves to {} when the guest starts there, or with --commit. The sockets are "
                  "new, so give virsh migrate the XML below with --xml.",
                  name, options.host),
      name, response->nbd_uri(), response->vhost_user_socket());
}

void add_migrate_command(Command group) {
  const auto options = std::make_shared<MigrateOptions>();
  const Command command = group.add_command(
      {"migrate", "Prepare, commit or abort the live migration of an attached volume",
       "volume migrate vm1 --to host1"},
      [options](const Invocation& invocation) { return migrate_volume(invocation, *options); });
  command.add_value({"NAME", "", "The name of the volume"}, parse_api_name, options->name)
      .set_required();
  command.add_value({"--to", "HOST", "Export it on this host too, and warm that host's cache"},
                    parse_api_name, options->host);
  command.add_flag("--commit", "Move it now, without waiting for the destination's guest",
                   options->should_commit);
  command.add_flag("--abort", "Keep it on the source, unless the destination has written",
                   options->should_abort);
}

Status detach_volume(const Invocation& invocation, const DetachVolumeRequest& request) {
  return change_volume(invocation, request, "detaching " + request.name(),
                       fmt::format("Detached {}.", request.name()));
}

Status destage_volume(const Invocation& invocation, const DestageVolumeRequest& request) {
  return change_volume(invocation, request, "destaging " + request.name(),
                       fmt::format("The writes to {} so far are on the backend.", request.name()));
}

Status update_volume(const Invocation& invocation, const UpdateVolumeRequest& request) {
  if (!request.has_paid_iops() && !request.has_weight() && !request.has_limit_iops() &&
      !request.has_size_bytes() && !request.has_is_protected() && request.labels().empty() &&
      request.removed_label_keys().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "nothing to update; pass --iops, --weight, --limit-iops, --size, --label, "
                      "--remove-label, --protect or --unprotect");
  }
  return change_volume(invocation, request, "updating " + request.name(),
                       fmt::format("Updated {}.", request.name()));
}

Status rename_volume(const Invocation& invocation, const RenameVolumeRequest& request) {
  return change_volume(invocation, request, "renaming " + request.name(),
                       fmt::format("Renamed {} to {}.", request.name(), request.new_name()));
}

Status revert_volume(const Invocation& invocation, const RevertVolumeRequest& request) {
  RevertVolumeRequest completed = request;
  if (request.snapshot_name().starts_with(request.name() + "@")) {
    completed.mutable_snapshot_name()->erase(0, request.name().size() + 1);
  }
  return change_volume(
      invocation, completed, "reverting " + request.name(),
      fmt::format("Reverted {} to snapshot {}.", request.name(), completed.snapshot_name()));
}

// Shows the remaining bytes of volume `name` until it is stopped.
void follow_flattening(const std::stop_token& stop_token, const Invocation& invocation,
                       const std::string& name) {
  ProgressLine progress("flattening " + name);
  Result<AdminClient> client = connect_to_cluster(invocation);
  ShowVolumeRequest request;
  request.set_name(name);
  while (client.is_ok() && !stop_token.stop_requested()) {
    const Result<Volume> volume = client->call<Volume>(request, std::chrono::seconds(1));
    if (volume.is_ok() && volume->flatten_remaining_bytes() != 0) {
      progress.set_text(fmt::format("flattening {}: {} remaining", name,
                                    format_size(volume->flatten_remaining_bytes())));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(250));
  }
}

Status flatten_volume(const Invocation& invocation, const FlattenVolumeRequest& request) {
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  std::jthread progress(follow_flattening, std::cref(invocation), request.name());
  const Result<Volume> volume = client->call<Volume>(request, invocation.timeout);
  progress = {};
  RETURN_IF_ERROR(volume);
  return print_result(
      invocation, convert_to_json(*volume),
      fmt::format("{} {}.\n", request.name(),
                  volume->is_flattening() ? "is being flattened" : "depends on no other volume"));
}

Status encrypt_volume(const Invocation& invocation, const EncryptVolumeRequest& request) {
  const auto volume = call_cluster<Volume>(invocation, request, "encrypting " + request.name());
  RETURN_IF_ERROR(volume);
  return print_result(invocation, convert_to_json(*volume),
                      fmt::format("New writes to {} are encrypted. {}\n", request.name(),
                                  volume->has_plaintext_bytes()
                                      ? "So are all of its own stored blocks."
                                      : "Its stored blocks are rewritten while it is attached."));
}

Status salvage_volume(const Invocation& invocation, const SalvageVolumeRequest& request) {
  SalvageVolumeRequest completed = request;
  if (completed.target_name().empty()) {
    completed.set_target_name(request.name() + "-salvaged");
  }
  const auto volume = call_cluster<Volume>(invocation, completed, "salvaging " + request.name());
  RETURN_IF_ERROR(volume);
  return print_result(
      invocation, convert_to_json(*volume),
      fmt::format("Copied what the backend holds of {} into {}. It lacks recent "
                  "writes, so check its file system before use.\n{}{}",
                  request.name(), completed.target_name(),
                  volume->has_outdated_blocks() ? "It may also lack earlier writes.\n" : "",
                  format_unreadable_ranges(*volume)));
}

Status delete_volume(const Invocation& invocation, const DeleteVolumeRequest& request) {
  return run_deletion<DeleteVolumeResponse>(invocation, request, "volume");
}

Status show_volume(const Invocation& invocation, const ShowVolumeRequest& request) {
  const auto volume = call_cluster<Volume>(invocation, request, "querying " + request.name());
  RETURN_IF_ERROR(volume);
  const Json value = convert_to_json(*volume);
  Json fields = value;
  fields.erase("unreadable_ranges");
  fields.erase("id_string");
  return print_result(invocation, value, format_fields(fields) + format_unreadable_ranges(*volume));
}

Status print_volume_list(const Invocation& invocation, const ListVolumesRequest& request) {
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  std::optional<ProgressLine> progress("listing volumes");
  const Result<std::vector<Volume>> volumes = list_volumes(*client, invocation.timeout, request);
  progress.reset();
  RETURN_IF_ERROR(volumes);
  Json values = Json::array();
  for (const Volume& volume : *volumes) {
    values.push_back(convert_to_json(volume));
  }
  return print_result(invocation, values,
                      format_table(values, {"name", "size_bytes", "paid_iops", "state",
                                            "attached_host", "mirror_host", "dirty_bytes"}));
}

void add_list_command(Command group) {
  const auto request = std::make_shared<ListVolumesRequest>();
  const Command list = group.add_command(
      {"list", "List volumes", "volume list --label tenant=42 --json"},
      [request](const Invocation& invocation) { return print_volume_list(invocation, *request); });
  add_label_option(list, "Only volumes with this label; repeatable", *request->mutable_labels());
  list.add_value({"--prefix", "TEXT", "Only volumes whose name starts with this"}, parse_api_name,
                 *request->mutable_name_prefix());
  list.add_value({"--host", "HOST", "Only volumes that are attached to this host"}, parse_api_name,
                 *request->mutable_attached_host());
}

template <typename Request>
void add_volume_parameters(Command command, Request* request, bool is_rate_required) {
  command.add_callback(
      {"--size", "SIZE", "The capacity, such as 10GiB or 500GB; rounded up to 512 bytes"},
      parse_volume_size, std::bind_front(&Request::set_size_bytes, request));
  const Option iops = command.add_callback(
      {"--iops", "N", "The paid rate, in requests of up to 16 KiB per second"},
      make_integer_parser(1, kMaxIops), std::bind_front(&Request::set_paid_iops, request));
  command.add_callback({"--weight", "N", "The share of spare capacity (default: the paid rate)"},
                       make_integer_parser(1, kMaxIops),
                       std::bind_front(&Request::set_weight, request));
  command.add_callback({"--limit-iops", "N", "The highest rate (default: 0, which is unlimited)"},
                       make_integer_parser(0, kMaxIops),
                       std::bind_front(&Request::set_limit_iops, request));
  add_label_option(command, "Set a label; repeatable", *request->mutable_labels());
  command.add_flag_callback("--protect", "Refuse to delete or revert it",
                            std::bind_front(&Request::set_is_protected, request, true));
  if (is_rate_required) {
    iops.set_required();
  }
}

void add_update_commands(Command group) {
  const auto [update, update_request] = add_request_command(
      group, {"update", "Change a volume's rates, or grow it", "volume update vm1 --iops 5000"},
      update_volume);
  add_volume_parameters(update, update_request, false);
  update.add_repeated_option({"--remove-label", "KEY", "Remove a label; repeatable"},
                             [request = update_request](const std::string& key) {
                               request->add_removed_label_keys(key);
                               return parse_api_name(key).get_status();
                             });
  update.add_flag_callback(
      "--unprotect", "Allow its deletion again",
      std::bind_front(&UpdateVolumeRequest::set_is_protected, update_request, false));

  const auto [rename, rename_request] = add_request_command(
      group, {"rename", "Rename a detached volume", "volume rename vm1 db1"}, rename_volume);
  rename
      .add_value({"NEW_NAME", "", "Its new name"}, parse_api_name,
                 *rename_request->mutable_new_name())
      .set_required();
}

void add_encrypt_command(Command group) {
  const auto [command, request] =
      add_request_command(group,
                          {"encrypt", "Encrypt a volume that stores plaintext, while it serves",
                           "volume encrypt vm1", kCopyTimeout},
                          encrypt_volume);
  command.add_flag_callback(
      "--no-wait", "Return once the volume has its key",
      std::bind_front(&EncryptVolumeRequest::set_returns_after_start, request, true));
}

}  // namespace

void add_volume_commands(Command root) {
  const Command group = root.add_group({"volume", "Create, attach and manage volumes",
                                        "volume create vm1 --size 10GiB --iops 3000"});
  const auto [create, create_request] = add_request_command(
      group, {"create", "Create a thin volume", "volume create vm1 --size 10GiB --iops 3000"},
      create_volume);
  add_volume_parameters(create, create_request, true);
  create.add_value({"--image", "IMAGE", "Make it a clone, by default of the image's size"},
                   parse_api_name, *create_request->mutable_image());
  create.add_value({"--snapshot", "VOLUME@SNAPSHOT", "Make it a clone of this snapshot"},
                   parse_api_name, *create_request->mutable_snapshot());
  create.add_flag_callback(
      "--unencrypted", "Store plaintext, which needs no master key",
      std::bind_front(&CreateVolumeRequest::set_is_unencrypted, create_request, true));

  const auto [attach, attach_request] = add_request_command(
      group,
      {"attach", "Export a volume on a host, and print its sockets and hypervisor settings",
       "volume attach vm1 --host host0"},
      attach_volume);
  attach
      .add_value({"--host", "HOST", "The host that runs the virtual machine"}, parse_api_name,
                 *attach_request->mutable_host())
      .set_required();
  attach.add_flag_callback("--force", "Fence the host that the volume is attached to",
                           std::bind_front(&AttachVolumeRequest::set_force, attach_request, true));

  add_migrate_command(group);
  add_encrypt_command(group);
  add_mapping_commands(group);
  add_request_command(group, {"detach", "Stop exporting a volume", "volume detach vm1"},
                      detach_volume);
  add_request_command(group, {"show", "Print a volume's state and counters", "volume show vm1"},
                      show_volume);
  add_list_command(group);
  add_request_command(group,
                      {"destage", "Wait until the writes so far are on the backend",
                       "volume destage vm1", kCopyTimeout},
                      destage_volume);
  add_volume_check_command(group);
  add_volume_transfer_commands(group);

  add_update_commands(group);

  const auto [revert, revert_request] =
      add_request_command(group,
                          {"revert", "Give a detached volume the contents of one of its snapshots",
                           "volume revert vm1 --to before-upgrade"},
                          revert_volume);
  revert
      .add_value({"--to", "SNAPSHOT", "The snapshot; this and all others are kept"}, parse_api_name,
                 *revert_request->mutable_snapshot_name())
      .set_required();

  const auto [flatten, flatten_request] =
      add_request_command(group,
                          {"flatten", "Copy the blocks that a clone shares with its parent",
                           "volume flatten vm1", kCopyTimeout},
                          flatten_volume);
  flatten.add_flag_callback(
      "--no-wait", "Return once the copy has started",
      std::bind_front(&FlattenVolumeRequest::set_returns_after_start, flatten_request, true));

  add_request_command(group,
                      {"delete", "Delete a detached volume and its data", "volume delete vm1"},
                      delete_volume);

  const auto [salvage, salvage_request] = add_request_command(
      group,
      {"salvage", "Copy what the backend holds of a refused volume into a new volume",
       "volume salvage vm1 --to vm1-salvaged", kCopyTimeout},
      salvage_volume);
  salvage.add_value({"--to", "NAME", "The new volume (default: NAME-salvaged)"}, parse_api_name,
                    *salvage_request->mutable_target_name());
}

}  // namespace twinblk
