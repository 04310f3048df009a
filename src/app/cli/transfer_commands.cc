#include "app/cli/transfer_commands.h"

#include <random>

#include "app/cli/commands.h"
#include "app/transfer/cluster_snapshot.h"
#include "app/transfer/volume_copy.h"

namespace twinblk {
namespace {

using namespace admin::v1;

struct ImageArguments {
  StagingOptions target;  // An export uses only the name and the host.
  std::string path;
  std::string format;
};

Status import_volume(const Invocation& invocation, ImageArguments& arguments) {
  const auto image = open_disk_image(arguments.path, arguments.format);
  RETURN_IF_ERROR(image);
  const auto session = open_transfer_session(invocation);
  RETURN_IF_ERROR(session);
  const CreateVolumeRequest& volume = arguments.target.volume;
  RETURN_IF_ERROR(import_image(**session, **image, arguments.target,
                               show_progress("importing " + volume.name())));
  return print_result(
      invocation, {{"name", volume.name()}, {"size_bytes", volume.size_bytes()}},
      fmt::format("Imported {} ({}).\n", volume.name(), format_size(volume.size_bytes())));
}

// Returns the volume's size.
Result<std::uint64_t> write_image(TransferSession& session, const std::string& snapshot_name,
                                  const ImageArguments& arguments) {
  const auto snapshot = open_cluster_snapshot(session, snapshot_name, arguments.target.host);
  RETURN_IF_ERROR(snapshot);
  const std::uint64_t size_bytes = (*snapshot)->get_description().size_bytes();
  RETURN_IF_ERROR(
      create_disk_image(arguments.path, arguments.format, size_bytes, [&](DiskImage& image) {
        return export_snapshot(**snapshot, image, show_progress("exporting " + snapshot_name));
      }));
  return size_bytes;
}

Result<std::uint64_t> write_current_image(TransferSession& session, const std::string& volume_name,
                                          const ImageArguments& arguments) {
  const std::string snapshot_name =
      fmt::format("{}@export-{:08x}", volume_name, std::random_device()());
  CreateSnapshotsRequest creation;
  creation.add_names(snapshot_name);
  RETURN_IF_ERROR(session.call_manager<CreateSnapshotsResponse>(creation));
  Result<std::uint64_t> size_bytes = write_image(session, snapshot_name, arguments);
  DeleteSnapshotRequest deletion;
  deletion.set_name(snapshot_name);
  if (const auto response = session.call_manager<DeleteSnapshotResponse>(deletion);
      !response.is_ok()) {
    fmt::print(stderr, "twinblk: run `twinblk snapshot delete {}`, which failed: {}\n",
               snapshot_name, response.get_status());
  }
  return size_bytes;
}

Status export_volume(const Invocation& invocation, ImageArguments& arguments) {
  const auto session = open_transfer_session(invocation);
  RETURN_IF_ERROR(session);
  const std::string& name = arguments.target.volume.name();
  const Result<std::uint64_t> size_bytes = name.find('@') == std::string::npos
                                               ? write_current_image(**session, name, arguments)
                                               : write_image(**session, name, arguments);
  RETURN_IF_ERROR(size_bytes);
  return print_result(
      invocation, {{"name", name}, {"size_bytes", *size_bytes}},
      fmt::format("Exported {} ({}) to {}.\n", name, format_size(*size_bytes), arguments.path));
}

std::pair<Command, StagingOptions*> add_image_command(
    Command group, const CommandSpecification& specification, const std::string& name_description,
    Status (*run)(const Invocation&, ImageArguments&)) {
  const auto arguments = std::make_shared<ImageArguments>();
  const Command command = group.add_command(
      specification, [=](const Invocation& invocation) { return run(invocation, *arguments); });
  command
      .add_value({"NAME", "", name_description}, parse_api_name,
                 *arguments->target.volume.mutable_name())
      .set_required();
  command.add_text({"FILE", "", "The disk image on this machine"}, arguments->path).set_required();
  command.add_value(
      {"--format", "raw|qcow2", "Default: qcow2 if FILE ends in .qcow2, otherwise raw"},
      make_choice_parser({"raw", "qcow2"}), arguments->format);
  return {command, &arguments->target};
}

}  // namespace

Result<std::unique_ptr<TransferSession>> open_transfer_session(const Invocation& invocation) {
  const Result<ClientConfig> config = load_selected_config(invocation);
  RETURN_IF_ERROR(config);
  Result<AdminClient> client = AdminClient::create(config->managers, config->tls);
  RETURN_IF_ERROR(client);
  return std::make_unique<TransferSession>(*std::move(client), config->tls, invocation.timeout);
}

backup::ProgressCallback show_progress(const std::string& activity) {
  return [activity, line = std::make_shared<ProgressLine>(activity)](std::uint64_t done_bytes,
                                                                     std::uint64_t total_bytes) {
    line->set_text(fmt::format("{}: {}{}", activity, format_size(done_bytes),
                               total_bytes != 0 ? " of " + format_size(total_bytes) : ""));
  };
}

void add_host_option(Command command, std::string& host) {
  command.add_value({"--host", "HOST", "The host that relays the data (default: any)"},
                    parse_api_name, host);
}

void add_staging_options(Command command, StagingOptions& options) {
  command
      .add_callback({"--iops", "N", "The paid rate of the new volume"},
                    make_integer_parser(1, kMaxIops),
                    std::bind_front(&CreateVolumeRequest::set_paid_iops, &options.volume))
      .set_required();
  add_host_option(command, options.host);
}

void add_volume_transfer_commands(Command volume_group) {
  const auto [import_command, target] =
      add_image_command(volume_group,
                        {"import", "Create a volume from a disk image",
                         "volume import vm1 debian.qcow2 --iops 3000", kTransferTimeout},
                        "The name of the new volume", import_volume);
  add_staging_options(import_command, *target);
  const auto [export_command, source] = add_image_command(
      volume_group,
      {"export", "Copy a snapshot, or a volume at one instant, to a new disk image",
       "volume export vm1@monday vm1.qcow2", kTransferTimeout},
      "VOLUME or VOLUME@SNAPSHOT", export_volume);
  add_host_option(export_command, source->host);
}

}  // namespace twinblk
