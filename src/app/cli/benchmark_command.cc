#include <csignal>
#include <fstream>

#include "app/cli/admin_session.h"
#include "app/cli/benchmark_volumes.h"
#include "app/cli/commands.h"
#include "app/daemon/config/config.h"
#include "app/daemon/daemons.h"

namespace twinblk {
namespace {

std::atomic<bool> is_interrupted = false;
// Lets a caller match its own samples, such as CPU times, to the measured interval.
std::vector<double> interval_boundaries;

void record_interval_boundary() {
  const std::chrono::duration<double> time = std::chrono::system_clock::now().time_since_epoch();
  interval_boundaries.push_back(time.count());
}

struct BenchmarkArguments {
  BenchmarkOptions options;
  std::vector<std::string> nbd_uris;
  std::string workloads_path;
  std::string host;
  bool is_single_host = false;
  bool should_keep_volumes = false;
  std::uint64_t volume_count = 1;
  std::string simple_option;  // One of the given options that only --profile simple uses.
};

// The first signal ends the run and deletes its volumes; a second one ends the process.
void install_signal_handlers() {
  struct sigaction action{};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  ::sigaction(SIGINT, &action, nullptr);
  ::sigaction(SIGTERM, &action, nullptr);
}

// Rate control would treat load above the paid rates as unpaid.
double get_paid_rate_scale(const BenchmarkOptions& options) {
  return options.profile == BenchmarkProfile::kFullHost ? std::max(options.rate_scale, 1.0) : 1;
}

std::vector<BenchmarkVolume> plan_cluster_volumes(const BenchmarkArguments& arguments) {
  if (arguments.options.profile == BenchmarkProfile::kFullHost) {
    return make_full_host_volumes(!arguments.is_single_host,
                                  get_paid_rate_scale(arguments.options));
  }
  // Together the volumes have the paid rate of a full host.
  std::vector<BenchmarkVolume> volumes(
      arguments.volume_count,
      {.size_bytes = divide_rounding_up(arguments.options.working_set_bytes, kMiB) * kMiB,
       .paid_iops = std::min<std::uint64_t>(20'000, 60'000 / arguments.volume_count)});
  for (std::size_t index = 0; index < volumes.size(); ++index) {
    volumes[index].name = fmt::format("bench-{:02}", index);
  }
  return volumes;
}

Status print_report(const Invocation& invocation, const BenchmarkReport& report,
                    const Json& counters) {
  Json value = Json::parse(format_report_as_json(report));
  value["interval_unix_seconds"] = interval_boundaries;
  value["host_counters"] = counters;
  std::string text = format_report_as_text(report);
  if (!counters.is_null()) {
    text +=
        "\nCounters of the measured host, over the measured interval:\n" + format_fields(counters);
  }
  RETURN_IF_ERROR(print_result(invocation, value, text));
  if (!report.is_correct()) {
    return make_error(ErrorCode::kCorruption, "a request failed or a read was wrong: {}",
                      report.failures.front());
  }
  return {};
}

Status run_on_cluster(const Invocation& invocation, const BenchmarkArguments& arguments,
                      BenchmarkOptions& options, std::optional<ProgressLine>& progress) {
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  BenchmarkVolumes volumes(*std::move(client), invocation.timeout);
  options.volumes = plan_cluster_volumes(arguments);
  options.rate_scale /= get_paid_rate_scale(arguments.options);
  options.require_atomic_blocks = true;
  options.report_interval_boundary = [&] {
    record_interval_boundary();
    volumes.sample_counters();
  };
  const Status creation = volumes.create_volumes(options, arguments.host);
  const Result<BenchmarkReport> report = creation.is_ok() ? run_benchmark(options) : creation;
  progress->set_text("deleting the volumes");
  Status deletion = arguments.should_keep_volumes ? Status() : volumes.delete_volumes();
  progress.reset();
  if (!report.is_ok() && !deletion.is_ok()) {
    return make_error(report.get_status().get_code(), "{}\n{}", report.get_status(), deletion);
  }
  RETURN_IF_ERROR(report);
  RETURN_IF_ERROR(print_report(invocation, *report, volumes.summarize_counters()));
  return deletion;
}

Status load_workloads(const BenchmarkArguments& arguments, BenchmarkOptions& options) {
  if (!arguments.nbd_uris.empty() || !arguments.host.empty() || !arguments.simple_option.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--workloads excludes --uri, --host and the options of --profile simple");
  }
  std::ifstream file(arguments.workloads_path);
  if (!file) {
    return make_error(ErrorCode::kInvalidArgument, "cannot open --workloads {}",
                      arguments.workloads_path);
  }
  Result<std::vector<BenchmarkVolume>> volumes = parse_volume_workloads(file);
  RETURN_IF_ERROR(volumes);
  options.profile = BenchmarkProfile::kSimple;
  options.volumes = *std::move(volumes);
  return {};
}

Status run_command(const Invocation& invocation, const BenchmarkArguments& arguments) {
  BenchmarkOptions options = arguments.options;
  if (options.profile != BenchmarkProfile::kSimple && !arguments.simple_option.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} requires --profile simple",
                      arguments.simple_option);
  }
  if (!arguments.nbd_uris.empty() && !arguments.host.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "pass either --uri or --host, not both");
  }
  if (!arguments.workloads_path.empty()) {
    RETURN_IF_ERROR(load_workloads(arguments, options));
  } else {
    options.volumes = make_volumes_from_uris(options.profile, arguments.nbd_uris);
  }
  if (!options.volumes.empty() && options.protocol != BenchmarkProtocol::kNbd) {
    return make_error(ErrorCode::kInvalidArgument, "--uri and --workloads require --protocol nbd");
  }
  raise_file_limit();
  install_signal_handlers();
  std::optional<ProgressLine> progress("connecting");
  options.report_progress = std::bind_front(&ProgressLine::set_text, &*progress);
  options.report_interval_boundary = record_interval_boundary;
  options.is_interrupted = &is_interrupted;
  options.stall_timeout = invocation.timeout;
  if (options.volumes.empty()) {
    return run_on_cluster(invocation, arguments, options, progress);
  }
  const Result<BenchmarkReport> report = run_benchmark(options);
  progress.reset();
  RETURN_IF_ERROR(report);
  return print_report(invocation, *report, nullptr);
}

void add_simple_options(Command command, BenchmarkArguments& arguments) {
  const auto add_option = [&](OptionSpecification specification, auto parser, auto& value) {
    specification.description = "simple: " + specification.description;
    command.add_callback(specification, parser,
                         [&arguments, &value, name = specification.name](auto result) {
                           value = result;
                           arguments.simple_option = name;
                         });
  };
  SimpleWorkload& simple = arguments.options.simple;
  add_option({"--request-size", "SIZE", "a multiple of 4KiB (default: 4KiB)"},
             make_size_parser(kBlockSize, kMaxRequestBytes), simple.request_size_bytes);
  add_option({"--write-fraction", "FRACTION", "the share of writes (default: 1)"},
             make_real_parser(0, 1), simple.write_fraction);
  add_option({"--rate", "N", "open-loop requests per second and volume (default: closed loop)"},
             make_real_parser(0, 10'000'000), simple.requests_per_second);
  add_option({"--queue-depth", "N", "of each volume in a closed loop (default: 1)"},
             make_integer_parser(1, 1024), simple.queue_depth);
  add_option({"--volumes", "N", "the volumes to create on a cluster (default: 1)"},
             make_integer_parser(1, 1000), arguments.volume_count);
}

void add_working_set_options(Command command, BenchmarkOptions& options) {
  command.add_value({"--working-set", "SIZE", "Make it several times the cache (default: 4GiB)"},
                    make_size_parser(kMiB, kMaxVolumeSizeBytes), options.working_set_bytes);
  command.add_callback({"--other-working-set", "SIZE",
                        "full-host: that of the other hosts together (default: the same)"},
                       make_size_parser(kMiB, kMaxVolumeSizeBytes), [&](std::uint64_t size_bytes) {
                         options.other_working_set_bytes = size_bytes;
                       });
  command.add_callback(
      {"--zipf", "EXPONENT",
       "The skew of the offsets; 0 is uniform (default: 0.99 for full-host, 0 for simple)"},
      make_real_parser(0, 2), [&](double exponent) {
        options.full_host_zipf_exponent = exponent;
        options.simple.zipf_exponent = exponent;
      });
  command.add_flag_callback("--no-prefill", "Do not write the working set first",
                            [&] { options.should_prefill = false; });
}

}  // namespace

void add_benchmark_command(Command root) {
  const auto arguments = std::make_shared<BenchmarkArguments>();
  BenchmarkOptions& options = arguments->options;
  const Command command = root.add_command(
      {"bench",
       "Generate load and verify every read, on temporary volumes or on any NBD server. Its "
       "--timeout limits each stall and each call to the cluster",
       "bench --profile full-host --duration 60", options.stall_timeout},
      [=](const Invocation& invocation) { return run_command(invocation, *arguments); });
  command.add_callback({"--profile", "PROFILE", "full-host (the default) or simple"},
                       make_choice_parser({"full-host", "simple"}), [&](const std::string& name) {
                         options.profile = name == "simple" ? BenchmarkProfile::kSimple
                                                            : BenchmarkProfile::kFullHost;
                       });
  command.add_callback({"--protocol", "PROTOCOL", "nbd (the default) or, on a cluster, vhost-user"},
                       make_choice_parser({"nbd", "vhost-user"}), [&](const std::string& name) {
                         options.protocol = name == "nbd" ? BenchmarkProtocol::kNbd
                                                          : BenchmarkProtocol::kVhostUser;
                       });
  command.add_text_list({"--uri", "URI", "OVERWRITE these NBD exports instead of using a cluster"},
                        arguments->nbd_uris);
  command.add_text({"--workloads", "FILE",
                    "OVERWRITE the exports in this JSON file, each with its own workload "
                    "(docs/guide/benchmark.md)"},
                   arguments->workloads_path);
  command.add_value({"--host", "HOST", "The measured host (default: the first)"}, parse_api_name,
                    arguments->host);
  command.add_flag("--single-host", "full-host: load no other host, so that none mirrors to it",
                   arguments->is_single_host);
  command.add_flag("--keep-volumes", "Leave the run's volumes attached instead of deleting them",
                   arguments->should_keep_volumes);
  command.add_value({"--duration", "DURATION", "The measured interval (default: 30s)"},
                    parse_seconds, options.duration);
  command.add_value({"--warm-up", "DURATION", "The load before that interval (default: 10s)"},
                    parse_seconds, options.warm_up);
  add_working_set_options(command, options);
  command.add_value(
      {"--sample-writes", "N",
       "Add the times of every Nth 4 KiB write to the JSON report (default: of none)"},
      make_integer_parser(1, UINT32_MAX), options.write_sample_interval);
  command.add_value(
      {"--rate-scale", "FACTOR",
       "Multiplies every open-loop rate and, above 1, the paid rates of full-host (default: 1)"},
      make_real_parser(0.001, 1000), options.rate_scale);
  command.add_value({"--threads", "N", "Of the generator (default: by rate and cores)"},
                    make_integer_parser(1, 256), options.thread_count);
  command.add_value({"--cpus", "LIST", "Instead, run one thread on each of these CPUs, as in 2-7"},
                    parse_cpu_list, options.cpus);
  command.add_value({"--seed", "N", "Of arrivals, sizes and offsets (default: 1)"},
                    make_integer_parser(0, UINT64_MAX), options.seed);
  command.add_flag("--require-atomic-blocks",
                   "Fail if a block mixes concurrent writes (always on for a cluster)",
                   options.require_atomic_blocks);
  add_simple_options(command, *arguments);
}

}  // namespace twinblk
