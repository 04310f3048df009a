#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "app/cli/admin_session.h"
#include "app/cli/commands.h"
#include "app/daemon/socket_export_factory.h"
#include "app/mapping/export_file.h"
#include "app/mapping/volume_mapping.h"
#include "io/machine.h"

namespace twinblk {
namespace {

using namespace admin::v1;

constexpr Duration kQueryTimeout = std::chrono::seconds(5);
constexpr Duration kHostQueryTimeout = std::chrono::seconds(1);

struct MappingOptions {
  std::string name;
  std::string host;
  std::string nbd_uri;
  std::string state_directory = "/run/twinblk-mappings";
  std::string file_path;
};

Result<Volume> fetch_volume(AdminClient& client, const std::string& name, Duration timeout) {
  ShowVolumeRequest request;
  request.set_name(name);
  return client.call<Volume>(request, timeout);
}

Result<std::string> find_nbd_uri(AdminClient& client, const MappingOptions& options,
                                 Duration timeout) {
  if (!options.nbd_uri.empty()) {
    return options.nbd_uri;
  }
  if (!options.host.empty()) {
    AttachVolumeRequest request;
    request.set_name(options.name);
    request.set_host(options.host);
    const auto response = client.call<AttachVolumeResponse>(request, timeout);
    RETURN_IF_ERROR(response);
    return response->nbd_uri();
  }
  const Result<Volume> volume = fetch_volume(client, options.name, timeout);
  RETURN_IF_ERROR(volume);
  if (volume->nbd_uri().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no host serves volume {}; pass --host with this machine's host",
                      options.name);
  }
  return volume->nbd_uri();
}

bool has_open_migration(const Volume& volume) {
  const std::string& phase = volume.migration_phase();
  return !phase.empty() && phase != "completed" && phase != "aborted";
}

// The host of a running export. It is empty if no manager answers soon, or cannot tell.
std::string find_export_host(AdminClient& client, const std::string& name,
                             const std::string& nbd_uri) {
  const Result<Volume> volume = fetch_volume(client, name, kHostQueryTimeout);
  if (!volume.is_ok() || volume->nbd_uri().empty()) {
    return {};
  }
  if (volume->nbd_uri() == nbd_uri) {
    return volume->attached_host();
  }
  if (!has_open_migration(*volume)) {
    return {};
  }
  return volume->attached_host() == volume->migration_source() ? volume->migration_destination()
                                                               : volume->migration_source();
}

// `host` is that of the export, or empty.
bool has_export_ended(const Volume& volume, const std::string& host, const std::string& nbd_uri) {
  const auto is_other_export = [&](const std::string& reported_uri) {
    return !reported_uri.empty() && reported_uri != nbd_uri;
  };
  if (has_open_migration(volume) && host != volume.attached_host()) {
    if (host.empty()) {
      return is_other_export(volume.nbd_uri()) && is_other_export(volume.migration_nbd_uri());
    }
    return (host != volume.migration_source() && host != volume.migration_destination()) ||
           is_other_export(volume.migration_nbd_uri());
  }
  return volume.attached_host().empty() || is_other_export(volume.nbd_uri());
}

// Returns NAME of nbd+unix:///NAME?socket=PATH. Of a name's characters, only '@' may be encoded.
std::string get_export_name(const std::string& nbd_uri) {
  const std::string path = nbd_uri.substr(0, nbd_uri.find('?'));
  return absl::StrReplaceAll(path.substr(path.rfind('/') + 1), {{"%40", "@"}});
}

// True if the host has recorded the export's end beside its socket.
bool has_end_marker(const std::string& nbd_uri) {
  constexpr std::string_view kParameter = "?socket=";
  const std::size_t start = nbd_uri.find(kParameter);
  if (start == std::string::npos) {
    return false;
  }
  std::string path;
  for (std::size_t index = start + kParameter.size(); index < nbd_uri.size(); ++index) {
    const bool is_encoded = nbd_uri[index] == '%';
    path += is_encoded ? absl::HexStringToBytes(nbd_uri.substr(index + 1, 2))
                       : nbd_uri.substr(index, 1);
    index += is_encoded ? 2 : 0;
  }
  return ::access((path + std::string(kEndMarkerSuffix)).c_str(), F_OK) == 0;
}

// False if no manager answers.
bool query_export_end(AdminClient& client, const MappingOptions& options) {
  if (const std::string name = get_export_name(options.nbd_uri);
      name.starts_with(options.name + "@")) {
    ListSnapshotsRequest request;
    request.set_export_name(name);
    const auto response = client.call<ListSnapshotsResponse>(request, kQueryTimeout);
    // The file name of a snapshot's socket does not depend on its directory.
    return response.is_ok() && response->has_exports() &&
           std::ranges::none_of(response->exports().ids(), [&](std::uint64_t id) {
             return absl::StrContains(options.nbd_uri,
                                      make_socket_path("/", {name, fmt::format("{:x}", id)}));
           });
  }
  const Result<Volume> volume = fetch_volume(client, options.name, kQueryTimeout);
  return volume.is_ok() ? has_export_ended(*volume, options.host, options.nbd_uri)
                        : volume.get_status().get_code() == ErrorCode::kNotFound;
}

// The generation and the revision. Only a rollback of etcd lowers it.
using MetadataVersion = std::pair<std::uint64_t, std::int64_t>;

Result<MetadataVersion> fetch_metadata_version(const Invocation& invocation, Duration timeout) {
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  const auto binding = client->call<CommandBinding>(BindCommandRequest(), timeout);
  RETURN_IF_ERROR(binding);
  return MetadataVersion(binding->metadata_generation(), binding->revision());
}

// A manager answers from an etcd that has lost the export until it detects the rollback.
bool may_be_rolled_back(const Invocation& invocation, MetadataVersion initial_version) {
  const auto version = fetch_metadata_version(invocation, kQueryTimeout);
  return !version.is_ok() || *version < initial_version;
}

Result<VolumeMapping> lock_mapping(const Invocation& invocation, const MappingOptions& options) {
  if (::geteuid() != 0) {
    return make_error(ErrorCode::kPermissionDenied, "only root can map and unmap volumes");
  }
  return VolumeMapping::acquire_lock(options.state_directory, options.name,
                                     get_current_time() + invocation.timeout);
}

Status map_volume(const Invocation& invocation, const MappingOptions& options) {
  if (!options.host.empty() && !options.nbd_uri.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--host and --nbd-uri exclude each other");
  }
  // The server recognizes the export's end by its URI.
  if (const std::string name = get_export_name(options.nbd_uri);
      !options.nbd_uri.empty() && name.substr(0, name.find('@')) != options.name) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the export's name in --nbd-uri is not {} or a snapshot of it; pass the URI as "
        "it was printed",
        options.name);
  }
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  const Result<VolumeMapping> mapping = lock_mapping(invocation, options);
  RETURN_IF_ERROR(mapping);
  const Result<std::string> nbd_uri = find_nbd_uri(*client, options, invocation.timeout);
  RETURN_IF_ERROR(nbd_uri);
  std::vector<std::string> server_arguments{
      "volume",
      "serve-file",
      options.name,
      *nbd_uri,
      mapping->get_file_path(),
      "--config",
      std::filesystem::absolute(get_client_config_path(invocation))};
  if (const std::string host =
          options.host.empty() ? find_export_host(*client, options.name, *nbd_uri) : options.host;
      !host.empty()) {
    server_arguments.insert(server_arguments.end(), {"--host", host});
  }
  const Result<std::string> device_path = mapping->map_export(*nbd_uri, server_arguments);
  RETURN_IF_ERROR(device_path);
  return print_result(invocation,
                      {{"name", options.name}, {"device", *device_path}, {"nbd_uri", *nbd_uri}},
                      *device_path + "\n");
}

Status unmap_volume(const Invocation& invocation, const MappingOptions& options) {
  const Result<VolumeMapping> mapping = lock_mapping(invocation, options);
  RETURN_IF_ERROR(mapping);
  const Result<bool> was_mapped = mapping->unmap_export();
  RETURN_IF_ERROR(was_mapped);
  return print_result(invocation, {{"name", options.name}, {"was_present", *was_mapped}},
                      *was_mapped
                          ? fmt::format("Unmapped {}. Its attachment is unchanged.\n", options.name)
                          : fmt::format("{} is not mapped.\n", options.name));
}

Status serve_file(const Invocation& invocation, const MappingOptions& options) {
  // `host` is known only if a manager has just answered.
  const auto initial_version =
      fetch_metadata_version(invocation, options.host.empty() ? kHostQueryTimeout : kQueryTimeout);
  ExportClient export_client(options.nbd_uri, [&] {
    if (has_end_marker(options.nbd_uri)) {
      return true;
    }
    // A mapping outlives certificates, so each query loads them again.
    Result<AdminClient> client = connect_to_cluster(invocation);
    return client.is_ok() && query_export_end(*client, options) &&
           !(initial_version.is_ok() && may_be_rolled_back(invocation, *initial_version));
  });
  return serve_export_file(export_client, options.file_path);
}

}  // namespace

void add_mapping_commands(Command volume_group) {
  const auto options = std::make_shared<MappingOptions>();
  const auto add_command = [&](const CommandSpecification& specification, auto* run) {
    const Command command = volume_group.add_command(
        specification, [=](const Invocation& invocation) { return run(invocation, *options); });
    command.add_value({"NAME", "", "The name of the volume"}, parse_api_name, options->name)
        .set_required();
    return command;
  };
  const Command map = add_command(
      {"map", "Give this machine a block device for a volume, or adopt the volume's new size",
       "volume map vm1 --host host0"},
      map_volume);
  map.add_value({"--host", "HOST", "First attach it to this host, which runs on this machine"},
                parse_api_name, options->host);
  map.add_text({"--nbd-uri", "URI", "Map only this export (default: the current one)"},
               options->nbd_uri);
  const Command unmap =
      add_command({"unmap", "Remove a volume's block device", "volume unmap vm1"}, unmap_volume);
  for (const Command& command : {map, unmap}) {
    command.add_text(
        {"--state-directory", "DIR", "The mappings' files (default: /run/twinblk-mappings)"},
        options->state_directory);
  }
  const Command serve =
      add_command({"serve-file", "Mount an export over a file; `volume map` starts this daemon",
                   "volume serve-file vm1 \"$NBD_URI\" disk.raw", Duration::zero()},
                  serve_file);
  serve.add_text({"URI", "", "The export's NBD URI"}, options->nbd_uri).set_required();
  serve.add_text({"FILE", "", "An existing regular file"}, options->file_path).set_required();
  serve.add_value({"--host", "HOST", "The export's host, which tells its end during a migration"},
                  parse_api_name, options->host);
}

}  // namespace twinblk
