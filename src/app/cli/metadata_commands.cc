#include <fmt/format.h>

#include <filesystem>

#include "app/cli/admin_session.h"
#include "app/cli/commands.h"
#include "io/whole_file.h"
#include "metadata/replica/backup_file.h"
#include "proto/admin_backup.pb.h"

namespace twinblk {
namespace {

using namespace admin::v1;

constexpr Duration kRestoreTimeout = std::chrono::minutes(5);

struct MetadataArguments {
  std::string path;
  std::vector<std::string> lost_nodes;
  bool accept_metadata_loss = false;
  bool abandon_refusals = false;
};

// Only an earlier backup or an empty file, as from mktemp, may be replaced.
Status check_backup_path(const std::string& path) {
  const std::filesystem::file_status status = std::filesystem::symlink_status(path);
  if (!std::filesystem::exists(status)) {
    return {};
  }
  if (std::filesystem::is_regular_file(status) &&
      std::filesystem::file_size(path) <= kMaxBackupBytes) {
    const Result<std::string> contents = read_whole_file(path);
    RETURN_IF_ERROR(contents);
    if (contents->empty() || decode_backup(*contents).is_ok()) {
      return {};
    }
  }
  return make_error(
      ErrorCode::kAlreadyExists,
      "{} exists and is not a regular file with a metadata backup; choose another path", path);
}

Status back_up_metadata(const Invocation& invocation, const MetadataArguments& arguments) {
  RETURN_IF_ERROR(check_backup_path(arguments.path));
  const auto backup = call_cluster<BackupMetadataResponse>(invocation, BackupMetadataRequest{},
                                                           "reading the metadata");
  RETURN_IF_ERROR(backup);
  RETURN_IF_ERROR(replace_file(arguments.path, backup->contents()));
  const Json value{{"file", arguments.path},
                   {"generation", backup->generation()},
                   {"key_count", backup->key_count()},
                   {"size_bytes", backup->contents().size()}};
  return print_result(invocation, value, format_fields(value));
}

Result<RestoreMetadataResponse> call_bound_restore(const Invocation& invocation,
                                                   RestoreMetadataRequest request) {
  using Clock = std::chrono::steady_clock;
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  const ProgressLine progress("waiting for the nodes' reports");
  const Clock::time_point deadline = Clock::now() + invocation.timeout;
  BindCommandRequest binding_request;
  binding_request.set_is_restore(true);
  const auto binding = client->call<CommandBinding>(binding_request, invocation.timeout);
  RETURN_IF_ERROR(binding);
  request.set_bound_generation(binding->metadata_generation());
  return client->call<RestoreMetadataResponse>(request, deadline - Clock::now());
}

Status restore_metadata(const Invocation& invocation, const MetadataArguments& arguments) {
  RestoreMetadataRequest request;
  request.set_accept_metadata_loss(arguments.accept_metadata_loss);
  request.set_abandon_refusals(arguments.abandon_refusals);
  for (const std::string& name : arguments.lost_nodes) {
    RETURN_IF_ERROR(parse_api_name(name));
    request.add_lost_nodes(name);
  }
  if (!arguments.path.empty()) {
    Result<std::string> contents = read_whole_file(arguments.path);
    RETURN_IF_ERROR(contents);
    if (contents->empty()) {
      return make_error(ErrorCode::kCorruption, "{} is empty; use another backup, or none",
                        arguments.path);
    }
    request.set_contents(*std::move(contents));
  }
  const auto result = call_bound_restore(invocation, std::move(request));
  RETURN_IF_ERROR(result);
  const std::vector refused(result->refused_volumes().begin(), result->refused_volumes().end());
  std::string text = fmt::format("Restored {} volumes as generation {}.\n", result->volume_count(),
                                 result->generation());
  if (!refused.empty()) {
    text += fmt::format("These are refused; `twinblk volume show` gives the cause: {}\n",
                        fmt::join(refused, ", "));
  }
  return print_result(invocation,
                      {{"generation", result->generation()},
                       {"volume_count", result->volume_count()},
                       {"refused_volumes", refused}},
                      text);
}

}  // namespace

void add_metadata_commands(Command root) {
  const Command group = root.add_group(
      {"metadata", "Back up and restore the records in etcd", "metadata backup cluster.backup"});
  const auto arguments = std::make_shared<MetadataArguments>();
  group
      .add_command({"backup", "Write every record to a file", "metadata backup cluster.backup"},
                   [=](const Invocation& call) { return back_up_metadata(call, *arguments); })
      .add_text({"FILE", "", "The file to create or replace"}, arguments->path)
      .set_required();
  const Command restore = group.add_command(
      {"restore", "Rebuild the records from a backup and from what the nodes have seen since",
       "metadata restore cluster.backup", kRestoreTimeout},
      [=](const Invocation& call) { return restore_metadata(call, *arguments); });
  restore.add_text({"FILE", "", "A backup; optional while a storage node has its replica"},
                   arguments->path);
  restore.add_text_list(
      {"--lost-node", "NODE", "Do not wait for this node, which is lost for good"},
      arguments->lost_nodes);
  restore.add_flag("--accept-metadata-loss",
                   "Required by --lost-node. What only those nodes know is discarded, which can "
                   "undo confirmed commands and serve old data",
                   arguments->accept_metadata_loss);
  restore.add_flag("--abandon-refusals",
                   "The state directories that an earlier restore lacked are lost for good. Its "
                   "refused volumes stay refused, and those that it did not list are deleted",
                   arguments->abandon_refusals);
}

}  // namespace twinblk
