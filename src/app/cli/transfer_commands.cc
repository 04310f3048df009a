#include "app/cli/transfer_commands.h"

#include <sys/utsname.h>

#include <filesystem>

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

// Equal for all attempts to export to `path` on this machine.
std::string make_export_snapshot_prefix(const std::string& path) {
  constexpr std::size_t kDigitCount = 16;
  utsname machine{};
  uname(&machine);
  std::error_code error;
  const std::string destination =
      fmt::format("{}:{}", machine.nodename,
                  std::filesystem::absolute(path, error).lexically_normal().native());
  return fmt::format(
      "export-{}-", backup::RepositoryKey("export").compute_id(destination).substr(0, kDigitCount));
}

Status export_volume(const Invocation& invocation, ImageArguments& arguments) {
  const auto session = open_transfer_session(invocation);
  RETURN_IF_ERROR(session);
  const std::string& name = arguments.target.volume.name();
  std::uint64_t size_bytes = 0;
  const auto write_image = [&](int descriptor, const std::string& snapshot_name) -> Status {
    const auto snapshot = open_cluster_snapshot(**session, snapshot_name, arguments.target.host);
    RETURN_IF_ERROR(snapshot);
    size_bytes = (*snapshot)->get_description().size_bytes();
    return write_image_file(
        descriptor, arguments.path, arguments.format, size_bytes, [&](DiskImage& image) {
          return export_snapshot(**snapshot, image, show_progress("exporting " + name));
        });
  };
  // The file appears last, so a kill at any earlier time leaves a command that can be repeated.
  RETURN_IF_ERROR(create_output_file(arguments.path, [&](int descriptor) {
    if (name.find('@') != std::string::npos) {
      return write_image(descriptor, name);
    }
    return use_temporary_snapshot(**session, name, make_export_snapshot_prefix(arguments.path),
                                  std::bind_front(write_image, descriptor));
  }));
  return print_result(
      invocation, {{"name", name}, {"size_bytes", size_bytes}},
      fmt::format("Exported {} ({}) to {}.\n", name, format_size(size_bytes), arguments.path));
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

Result<std::unique_ptr<TransferSession>> open_transfer_session(
    const Invocation& invocation, const std::optional<backup::Deadline>& deadline) {
  const Result<ClientConfig> config = load_selected_config(invocation);
  RETURN_IF_ERROR(config);
  Result<AdminClient> client = AdminClient::create(config->managers, config->tls);
  RETURN_IF_ERROR(client);
  return std::make_unique<TransferSession>(*std::move(client), config->tls,
                                           deadline.value_or(backup::Deadline(invocation.timeout)));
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
