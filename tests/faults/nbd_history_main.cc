// Records and checks the histories of NBD clients; docs/design/testing.md.

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <map>

#include "faults/history_checker.h"
#include "faults/history_recorder.h"

namespace twinblk {
namespace {

volatile std::sig_atomic_t is_stopped = 0;

void add_record_options(CLI::App& command, RecordOptions& options, std::uint64_t& size_mib) {
  CLI::App& target = *command.add_option_group("export", "The export, which is overwritten");
  target.add_option("--uri", options.nbd_uri);
  target.add_option("--vhost-user-socket", options.vhost_user_socket);
  target.require_option(1);
  command.add_option("--output", options.output_path, "The history file")->required();
  command.add_option("--volume", options.header.volume)->required();
  command.add_option("--host", options.header.host, "The host that serves the URI")->required();
  command.add_option("--size-mib", size_mib, "The used part of the volume")
      ->check(CLI::PositiveNumber);
  command.add_option("--iops", options.iops)->check(CLI::PositiveNumber);
  command.add_option("--queue-depth", options.queue_depth)->check(CLI::Range(2, 1024));
  command.add_option("--large-permille", options.large_permille, "Requests of up to 1 MiB")
      ->check(CLI::Range(0, 1000));
  command.add_option("--max-write-pause-ms", options.max_write_pause_ms,
                     "Only read for random intervals of up to this length");
  command.add_option("--root-volume", options.root_volume,
                     "For a clone, the recorded volume that it descends from");
  command.add_option("--seed", options.seed);
  command.add_option("--wall-clock", options.header.clock,
                     "This machine's name, to use its wall clock instead of the monotonic clock");
  command.add_flag("--scan", options.is_scan_only, "Only read each block once, and exit");
}

Status run_recorder(RecordOptions options) {
  options.uses_wall_clock = !options.header.clock.empty();
  if (!options.uses_wall_clock) {
    options.header.clock = "monotonic";
  }
  for (const int signal_number : {SIGINT, SIGTERM}) {
    static_cast<void>(std::signal(signal_number, [](int) { is_stopped = 1; }));
  }
  return record_history(options, is_stopped);
}

Status check_files(const std::vector<std::string>& paths, const CheckOptions& options) {
  std::map<std::string, std::vector<HistoryFile>> files_by_volume;
  for (const std::string& path : paths) {
    std::ifstream input(path);
    Result<HistoryFile> file = parse_history(input);
    if (!file.is_ok()) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}", path, file.get_status());
    }
    std::vector<HistoryFile>& files = files_by_volume[file->volume];
    files.push_back(*std::move(file));
  }
  Status status;
  for (const auto& [volume, files] : files_by_volume) {
    const Result<CheckSummary> summary = check_volume(files, options);
    if (!summary.is_ok()) {
      fmt::print(stderr, "volume={}: {}\n", volume, summary.get_status());
      status = Status(ErrorCode::kCorruption, "the check failed");
      continue;
    }
    fmt::print(R"({{"volume": "{}", "session_count": {}, "attach_count": {}, "read_count": {}, )"
               R"("write_count": {}, "unacknowledged_write_count": {}, "fenced_write_count": {}, )"
               R"("error_count": {}}})"
               "\n",
               volume, summary->session_count, summary->attach_count, summary->read_count,
               summary->write_count, summary->unacknowledged_write_count,
               summary->fenced_write_count, summary->error_count);
  }
  return status;
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Records what NBD clients send and receive, and checks the records");
  app.require_subcommand(1)->option_defaults()->always_capture_default();
  RecordOptions record_options;
  std::uint64_t size_mib = record_options.size_bytes / kMiB;
  CLI::App& record = *app.add_subcommand("record", "Send requests until SIGTERM or SIGINT");
  add_record_options(record, record_options, size_mib);

  CheckOptions check_options;
  std::vector<std::string> paths;
  std::uint32_t uncertainty_ms = 0;
  CLI::App& check = *app.add_subcommand("check", "Check all files of one or more volumes");
  check.add_option("files", paths)->required()->check(CLI::ExistingFile);
  check.add_option("--clock-uncertainty-ms", uncertainty_ms,
                   "The largest difference between two machines' clocks");
  check.add_flag("--allow-errors", check_options.are_errors_allowed,
                 "Accept error replies of the attached host");
  check
      .add_option("--error-interval", check_options.error_intervals,
                  "Accept them only between these two times, in nanoseconds")
      ->allow_extra_args(false);
  CLI11_PARSE(app, argument_count, arguments);

  record_options.size_bytes = size_mib * kMiB;
  check_options.clock_uncertainty_ns = std::int64_t{uncertainty_ms} * 1'000'000;
  const Status status =
      record.parsed() ? run_recorder(record_options) : check_files(paths, check_options);
  if (!status.is_ok()) {
    fmt::print(stderr, "nbd_history: {}\n", status);
  }
  return status.is_ok() ? 0 : 1;
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  return twinblk::run_program(argument_count, arguments);
}
