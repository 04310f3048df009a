// `backup prune` and `backup schedule`.

#include <fmt/ranges.h>

#include <ranges>

#include "app/cli/repository_command.h"
#include "app/cli/shared_options.h"
#include "app/cli/transfer_commands.h"
#include "app/transfer/backup_scheduler.h"

namespace twinblk {
namespace {

using backup::Repository;

constexpr std::uint64_t kMaxKeepCount = 1'000'000;
constexpr std::uint64_t kMaxJobCount = 64;

struct PruneArguments {
  RepositoryOptions repository;
  std::string volume_name;
  backup::RetentionPolicy retention;
  bool is_dry_run = false;
};

struct ScheduleArguments {
  RepositoryOptions repository;
  BackupSchedulerOptions scheduler;
  bool selects_all_volumes = false;
  bool is_single_pass = false;
  std::string metrics_address;
};

Result<std::string> parse_volume_name(std::string_view text) {
  if (text.empty() || text.find('@') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "expected the name of a volume, but got '{}'",
                      text);
  }
  return parse_api_name(text);
}

Result<std::string> parse_schedule_name(std::string_view text) {
  if (text.size() > backup::kMaxScheduleNameLength) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' exceeds {} characters", text,
                      backup::kMaxScheduleNameLength);
  }
  return parse_name(text);
}

void add_retention_options(Command command, backup::RetentionPolicy& policy) {
  const auto parse_count = make_integer_parser(0, kMaxKeepCount);
  command.add_value({"--keep-last", "N", "Keep each volume's N newest backups"}, parse_count,
                    policy.last_count);
  for (const auto& [option, periods, count] :
       {std::tuple("--keep-hourly", "hours", &policy.hourly_count),
        std::tuple("--keep-daily", "days (UTC)", &policy.daily_count),
        std::tuple("--keep-weekly", "weeks", &policy.weekly_count),
        std::tuple("--keep-monthly", "months", &policy.monthly_count)}) {
    command.add_value(
        {option, "N",
         fmt::format("Keep the newest of each of the last N {} with a backup", periods)},
        parse_count, *count);
  }
}

Status validate_prune_arguments(const PruneArguments& arguments) {
  if (arguments.retention.is_empty()) {
    return {ErrorCode::kInvalidArgument,
            "no backup would be kept; pass --keep-last, --keep-hourly, --keep-daily, --keep-weekly "
            "or --keep-monthly with at least 1"};
  }
  return {};
}

Status run_prune(const PruneArguments& arguments, const Invocation& invocation,
                 const Repository& repository) {
  std::optional<ProgressLine> progress("verifying and pruning");
  const auto reports =
      prune_backups(repository, arguments.volume_name, arguments.retention, arguments.is_dry_run);
  progress.reset();
  RETURN_IF_ERROR(reports);
  if (reports->empty() && !arguments.volume_name.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "the repository has no complete backup of {}; see `twinblk backup list`",
                      arguments.volume_name);
  }
  Json backups = Json::array();
  std::uint64_t deleted_count = 0;
  bool is_space_freed = true;
  std::vector<std::string> problems;
  for (const backup::PruneReport& report : *reports) {
    if (!report.damage.is_ok()) {
      problems.emplace_back(report.damage.get_message());
      continue;
    }
    is_space_freed &= report.is_space_freed;
    for (const backup::DatedBackup& backup : std::views::reverse(report.backups)) {
      deleted_count += backup.keep_reason.empty() ? 1U : 0U;
      backups.push_back({{"name", backup.name},
                         {"snapshot_time", backup.snapshot_time},
                         {"action", backup.keep_reason.empty() ? "delete" : "keep"},
                         {"reason", make_nullable(backup.keep_reason)},
                         {"id", backup.entry.snapshot_id}});
    }
  }
  if (!problems.empty()) {
    return make_error(ErrorCode::kCorruption,
                      "{}\n{} backup(s) of other volumes were deleted. Run `twinblk backup "
                      "verify`, repair or delete the damaged backups, and repeat the command",
                      fmt::join(problems, "\n"), deleted_count);
  }
  return print_result(
      invocation,
      {{"backups", backups},
       {"deleted_count", deleted_count},
       {"is_dry_run", arguments.is_dry_run},
       {"is_space_freed", is_space_freed}},
      fmt::format(
          "{}{} {} backup(s).{}\n",
          format_table(backups, {"name", "snapshot_time", "action", "reason"}),
          arguments.is_dry_run ? "Would delete" : "Deleted", deleted_count,
          is_space_freed
              ? ""
              : " Some space is freed only when the incomplete backups are finished or deleted."));
}

Status validate_schedule_arguments(const ScheduleArguments& arguments) {
  const BackupSchedulerOptions& options = arguments.scheduler;
  if (std::ranges::count(
          std::array{!options.volume_names.empty(), !options.selection.labels().empty(),
                     arguments.selects_all_volumes},
          true) != 1) {
    return {ErrorCode::kInvalidArgument, "pass exactly one of VOLUME..., --label and --all"};
  }
  for (const std::string& name : options.volume_names) {
    RETURN_IF_ERROR(parse_volume_name(name));
  }
  if (options.schedule.interval_seconds == 0 ||
      options.schedule.interval_seconds > kMaxScheduleIntervalSeconds) {
    return {ErrorCode::kInvalidArgument, "--every must be from 1s to 366d"};
  }
  if (options.max_wait < std::chrono::seconds(2)) {
    return {ErrorCode::kInvalidArgument, "--max-wait must be at least 2s"};
  }
  if (arguments.is_single_pass && !arguments.metrics_address.empty()) {
    return {ErrorCode::kInvalidArgument, "--once serves no metrics; omit --metrics-address"};
  }
  return {};
}

Status print_pass(const Invocation& invocation, const std::vector<VolumeRunResult>& results) {
  if (results.empty()) {
    return {ErrorCode::kNotFound, "no volume is selected; check --label and `twinblk volume list`"};
  }
  Json values = Json::array();
  std::vector<std::string> failures;
  for (const auto& [volume_name, status, report] : results) {
    if (!status.is_ok()) {
      failures.push_back(fmt::format("{}: {}", volume_name, status));
    }
    std::uint64_t stored_bytes = 0;
    for (const backup::CreationReport& creation : report.creations) {
      stored_bytes += creation.stored_bytes;
    }
    values.push_back(
        {{"volume", volume_name},
         {"new_backup",
          make_nullable(report.creations.empty() ? "" : report.creations.back().manifest.name())},
         {"stored_bytes", stored_bytes},
         {"pruned_count", report.pruned_count}});
  }
  if (!failures.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} of {} volume(s) failed; repeat the command to continue them\n{}",
                      failures.size(), results.size(), fmt::join(failures, "\n"));
  }
  return print_result(
      invocation, values,
      format_table(values, {"volume", "new_backup", "stored_bytes", "pruned_count"}));
}

Status run_schedule(const ScheduleArguments& arguments, const Invocation& invocation,
                    const Repository& repository) {
  BackupSchedulerOptions options = arguments.scheduler;
  options.repository_url = arguments.repository.url;
  options.run_timeout = invocation.timeout;
  options.open_session = std::bind_front(open_transfer_session, invocation);
  BackupScheduler scheduler(repository, std::move(options));
  if (!arguments.is_single_pass) {
    return scheduler.run_forever(arguments.metrics_address);
  }
  std::optional<ProgressLine> progress("backing up and pruning");
  const auto results = scheduler.run_once();
  progress.reset();
  RETURN_IF_ERROR(results);
  return print_pass(invocation, *results);
}

void add_prune_command(Command group) {
  const auto arguments = std::make_shared<PruneArguments>();
  const Command command = add_repository_command(
      group,
      {"prune", "Verify each volume's newest backup, and delete those that no rule keeps",
       "backup prune vm1 --keep-last 3 --keep-daily 7 --keep-weekly 4"},
      arguments->repository,
      [=](const Invocation& invocation, const Repository& repository) {
        return run_prune(*arguments, invocation, repository);
      },
      [=] { return validate_prune_arguments(*arguments); });
  command.add_value({"VOLUME", "", "Only the backups of this volume"}, parse_volume_name,
                    arguments->volume_name);
  add_retention_options(command, arguments->retention);
  command.add_flag("--dry-run", "Only show what would be deleted", arguments->is_dry_run);
}

void add_schedule_command(Command group) {
  const auto arguments = std::make_shared<ScheduleArguments>();
  BackupSchedulerOptions& options = arguments->scheduler;
  const Command command = add_repository_command(
      group,
      {"schedule",
       "Snapshot, back up and prune volumes in each interval until it is stopped; --timeout limits "
       "one volume's run",
       "backup schedule --label backup=hourly --every 1h --keep-last 24 --keep-daily 7"},
      arguments->repository,
      [=](const Invocation& invocation, const Repository& repository) {
        return run_schedule(*arguments, invocation, repository);
      },
      [=] { return validate_schedule_arguments(*arguments); });
  command.add_text_list({"VOLUME", "", "The volumes"}, options.volume_names);
  add_label_option(command, "Select the volumes with this label, also later ones; repeatable",
                   *options.selection.mutable_labels());
  command.add_flag("--all", "Select every volume, also later ones", arguments->selects_all_volumes);
  command
      .add_value({"--every", "DURATION", "The interval, such as 15m, 1h or 7d"},
                 parse_interval_seconds, options.schedule.interval_seconds)
      .set_required();
  add_retention_options(command, options.schedule.retention);
  command.add_value(
      {"--name", "NAME", "Part of the names of its snapshots and backups (default: default)"},
      parse_schedule_name, options.schedule.name);
  command.add_value(
      {"--jobs", "N", fmt::format("How many volumes run at once (default: {})", options.job_count)},
      make_integer_parser(1, kMaxJobCount), options.job_count);
  command.add_value(
      {"--max-wait", "DURATION",
       "Fail a volume's run if the cluster makes no progress for this long (default: 5m)"},
      parse_seconds, options.max_wait);
  command.add_flag("--once", "Do what the current interval lacks, and exit",
                   arguments->is_single_pass);
  command.add_callback({"--metrics-address", "HOST:PORT", "Serve Prometheus metrics there"},
                       parse_address,
                       [&text = arguments->metrics_address](const NetworkAddress& address) {
                         text = address.format_address();
                       });
  add_host_option(command, options.host);
  add_creation_options(command, arguments->repository);
}

}  // namespace

void add_retention_commands(Command backup_group) {
  add_prune_command(backup_group);
  add_schedule_command(backup_group);
}

}  // namespace twinblk
