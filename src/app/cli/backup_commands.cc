#include "app/cli/commands.h"
#include "app/cli/repository_command.h"
#include "app/cli/transfer_commands.h"
#include "app/transfer/cluster_snapshot.h"
#include "app/transfer/volume_copy.h"
#include "backup/backup_deletion.h"

namespace twinblk {
namespace {

using backup::Repository;

struct BackupArguments {
  RepositoryOptions repository;
  std::string name;
  std::string id;
  bool is_full = false;
  StagingOptions target;  // A creation uses only the host.
};

using BackupAction = Status (*)(const Invocation&, const Repository&, BackupArguments&);

Result<std::string> parse_backup_name(std::string_view text) {
  if (std::ranges::count(text, '@') != 1 || text.starts_with('@') || text.ends_with('@')) {
    return make_error(ErrorCode::kInvalidArgument, "expected VOLUME@SNAPSHOT");
  }
  return parse_api_name(text);
}

// A damaged backup is listed by its object's key.
Result<std::string> parse_listed_name(std::string_view text) {
  const bool is_key = text.starts_with(backup::kCompleteDirectory) ||
                      text.starts_with(backup::kIncompleteDirectory);
  return is_key ? Result<std::string>(std::string(text)) : parse_backup_name(text);
}

Json convert_to_json(const proto::BackupManifest& manifest) {
  return {{"name", manifest.name()},
          {"snapshot_id", make_nullable(manifest.snapshot_id())},
          {"snapshot_time", make_nullable(manifest.snapshot_time())},
          {"size_bytes", manifest.size_bytes()},
          {"data_bytes", manifest.data_bytes()}};
}

Status run_creation(const Invocation& invocation, const Repository& repository,
                    BackupArguments& arguments) {
  const auto session = open_transfer_session(invocation);
  RETURN_IF_ERROR(session);
  const auto snapshot = open_cluster_snapshot(**session, arguments.name, arguments.target.host);
  RETURN_IF_ERROR(snapshot);
  const auto report = create_backup(repository, **snapshot, arguments.is_full,
                                    show_progress("backing up " + arguments.name));
  RETURN_IF_ERROR(report);
  if (!report->collection_error.is_ok()) {
    fmt::print(stderr, "twinblk: warning: deleted backups keep their space: {}\n",
               report->collection_error);
  }
  Json value = convert_to_json(report->manifest);
  value.update(Json{{"was_present", report->was_present},
                    {"parent", make_nullable(report->parent_name)},
                    {"read_bytes", report->read_bytes},
                    {"stored_bytes", report->stored_bytes},
                    {"checked_bytes", report->checked_bytes}});
  return print_result(invocation, value, format_fields(value));
}

Status print_backup_list(const Invocation& invocation, const Repository& repository,
                         BackupArguments& arguments) {
  const auto listings = list_backups(repository, arguments.name);
  RETURN_IF_ERROR(listings);
  Json values = Json::array();
  for (const backup::BackupListing& listing : *listings) {
    values.push_back(convert_to_json(listing.manifest));
    values.back()["state"] = listing.state;
    values.back()["id"] = listing.id;
  }
  return print_result(
      invocation, values,
      format_table(values, {"name", "state", "snapshot_time", "size_bytes", "data_bytes", "id"}));
}

Status run_verification(const Invocation& invocation, const Repository& repository,
                        BackupArguments& arguments) {
  const auto report = verify_backups(repository, arguments.name, show_progress("verifying"));
  RETURN_IF_ERROR(report);
  if (!report->recording_error.is_ok()) {
    fmt::print(stderr, "twinblk: warning: later backups and prunes cannot use these results: {}\n",
               report->recording_error);
  }
  if (!report->problems.empty()) {
    return make_error(ErrorCode::kCorruption,
                      "{}\nRecover these objects, or repeat `backup create` for each "
                      "of these backups whose snapshot exists, and delete the others",
                      fmt::join(report->problems, "\n"));
  }
  const Json value{{"backup_count", report->backup_count},
                   {"verified_bytes", report->verified_bytes}};
  return print_result(invocation, value, format_fields(value));
}

Status run_backup_deletion(const Invocation& invocation, const Repository& repository,
                           BackupArguments& arguments) {
  std::optional<ProgressLine> progress("deleting " + arguments.name);
  const auto report = delete_backup(repository, arguments.name, arguments.id);
  progress.reset();
  RETURN_IF_ERROR(report);
  return print_result(
      invocation,
      {{"name", arguments.name},
       {"was_present", report->was_present},
       {"is_space_freed", report->is_space_freed}},
      fmt::format("{} {}.{}\n", report->was_present ? "Deleted" : "No backup is named",
                  arguments.name,
                  report->is_space_freed ? ""
                                         : " Its space is freed when the volume's incomplete "
                                           "backups are finished or deleted."));
}

// It starts again if `backup create --full` replaces the backup meanwhile.
Result<std::uint64_t> restore_latest_instance(TransferSession& session,
                                              const Repository& repository,
                                              BackupArguments& arguments) {
  Result<backup::BackupEntry> entry = repository.find_backup(arguments.name, arguments.id);
  RETURN_IF_ERROR(entry);
  while (true) {
    Result<std::uint64_t> copied_bytes =
        restore_backup(session, repository, *entry, arguments.target,
                       show_progress("restoring " + arguments.name));
    if (copied_bytes.get_status().get_code() != ErrorCode::kNotFound) {
      return copied_bytes;
    }
    const Result<backup::BackupEntry> latest = repository.find_backup(arguments.name, arguments.id);
    if (!latest.is_ok() || *latest == *entry ||
        latest->get_snapshot_part() != entry->get_snapshot_part()) {
      return copied_bytes;
    }
    entry = *latest;
  }
}

Status run_restore(const Invocation& invocation, const Repository& repository,
                   BackupArguments& arguments) {
  const auto session = open_transfer_session(invocation, arguments.repository.deadline);
  RETURN_IF_ERROR(session);
  const auto copied_bytes = restore_latest_instance(**session, repository, arguments);
  RETURN_IF_ERROR(copied_bytes);
  const admin::v1::CreateVolumeRequest& volume = arguments.target.volume;
  return print_result(invocation,
                      {{"name", volume.name()},
                       {"size_bytes", volume.size_bytes()},
                       {"copied_bytes", *copied_bytes}},
                      fmt::format("Restored {} as {} ({}).\n", arguments.name, volume.name(),
                                  format_size(volume.size_bytes())));
}

struct BackupCommand {
  Command command;
  Option name;
  BackupArguments& arguments;
};

BackupCommand add_backup_command(Command group, const CommandSpecification& specification,
                                 BackupAction action,
                                 const Parser<std::string>& name_parser = parse_backup_name) {
  const auto arguments = std::make_shared<BackupArguments>();
  const Command command =
      add_repository_command(group, specification, arguments->repository,
                             [=](const Invocation& invocation, const Repository& repository) {
                               return action(invocation, repository, *arguments);
                             });
  return {command, command.add_value({"NAME", "", "VOLUME@SNAPSHOT"}, name_parser, arguments->name),
          *arguments};
}

void add_id_option(const BackupCommand& command) {
  command.command.add_text({"--id", "ID", "Selects one of several backups with that name"},
                           command.arguments.id);
}

}  // namespace

void add_backup_commands(Command root) {
  const Command group = root.add_group(
      {"backup", "Keep snapshots in a directory or an S3 bucket",
       "backup create vm1@monday --repository file:///mnt/backups --password-file backup.key"});
  const BackupCommand create = add_backup_command(
      group,
      {"create", "Store what a snapshot has changed since the volume's nearest backup",
       "backup create vm1@monday"},
      run_creation);
  create.name.set_required();
  add_creation_options(create.command, create.arguments.repository);
  create.command.add_flag("--full", "Store all data again, and share none with earlier backups",
                          create.arguments.is_full);
  add_host_option(create.command, create.arguments.target.host);

  add_backup_command(
      group, {"list", "List all backups, or those of one volume or snapshot", "backup list"},
      print_backup_list, parse_api_name);
  add_backup_command(group,
                     {"verify", "Read and authenticate all backups, or one", "backup verify"},
                     run_verification);
  const BackupCommand deletion = add_backup_command(
      group, {"delete", "Delete a backup; all others stay complete", "backup delete vm1@monday"},
      run_backup_deletion, parse_listed_name);
  deletion.name.set_required();
  add_id_option(deletion);

  const BackupCommand restore =
      add_backup_command(group,
                         {"restore", "Create a volume from a backup, in any cluster",
                          "backup restore vm1@monday --to vm2 --iops 3000"},
                         run_restore);
  restore.name.set_required();
  add_id_option(restore);
  restore.command
      .add_value({"--to", "NAME", "The new volume"}, parse_api_name,
                 *restore.arguments.target.volume.mutable_name())
      .set_required();
  add_staging_options(restore.command, restore.arguments.target);

  add_retention_commands(group);
}

}  // namespace twinblk
