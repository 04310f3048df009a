#include <filesystem>

#include "app/cli/admin_session.h"
#include "app/cli/commands.h"
#include "app/daemon/config/config.h"
#include "app/local_cluster/local_cluster.h"
#include "app/local_cluster/node_process.h"

namespace twinblk {
namespace {

constexpr Duration kStartTimeout = std::chrono::minutes(5);

struct ClusterArguments {
  std::string directory;
  std::string node_name;
  ClusterOptions options;
};

// Returns the result that all cluster commands print.
Result<Json> describe_cluster(const std::string& directory) {
  const Result<ClusterState> state = load_cluster_state(directory);
  RETURN_IF_ERROR(state);
  Json nodes = Json::array();
  for (const ClusterNode& node : state->nodes) {
    const std::optional<pid_t> pid = find_process(state->get_lock_path(node));
    nodes.push_back({{"name", node.name},
                     {"role", node.role},
                     {"rack", node.rack},
                     {"pid", pid ? Json(*pid) : Json()},
                     {"data_directory", state->get_data_directory(node).string()},
                     {"config_file", state->get_config_path(node).string()},
                     {"log_file", state->get_log_path(node).string()},
                     {"ports", state->list_listening_ports(node)}});
  }
  return Json{{"nodes", nodes}, {"client_config_file", state->get_client_config_path().string()}};
}

std::string format_nodes(const Json& cluster) {
  return format_table(cluster.at("nodes"), {"name", "role", "rack", "pid", "data_directory"});
}

Status run_up(const Invocation& invocation, const ClusterArguments& arguments) {
  std::optional<ProgressLine> progress("starting the nodes");
  const auto status = start_cluster(arguments.directory, arguments.options, invocation.timeout,
                                    std::bind_front(&ProgressLine::set_text, &*progress));
  progress.reset();
  RETURN_IF_ERROR(status);
  Result<Json> cluster = describe_cluster(arguments.directory);
  RETURN_IF_ERROR(cluster);
  (*cluster)["health"] = status->health();
  (*cluster)["problems"] = std::vector(status->problems().begin(), status->problems().end());
  return print_result(invocation, *cluster,
                      fmt::format("{}\n{}To use the cluster: export TWINBLK_CONFIG={}\n",
                                  format_nodes(*cluster), format_health(*status),
                                  quote_for_shell(format_field(*cluster, "client_config_file"))));
}

Status run_status(const Invocation& invocation, const ClusterArguments& arguments) {
  const Result<Json> cluster = describe_cluster(arguments.directory);
  RETURN_IF_ERROR(cluster);
  return print_result(invocation, *cluster, format_nodes(*cluster));
}

Status run_start(const Invocation& invocation, const ClusterArguments& arguments) {
  {
    ProgressLine progress("starting " + arguments.node_name);
    RETURN_IF_ERROR(start_cluster_node(arguments.directory, arguments.node_name, invocation.timeout,
                                       std::bind_front(&ProgressLine::set_text, &progress)));
  }
  return run_status(invocation, arguments);
}

Status run_down(const Invocation& invocation, const ClusterArguments& arguments) {
  {
    const ProgressLine progress("stopping the nodes");
    RETURN_IF_ERROR(stop_cluster(arguments.directory, invocation.timeout));
  }
  const Result<Json> cluster = describe_cluster(arguments.directory);
  RETURN_IF_ERROR(cluster);
  return print_result(invocation, *cluster,
                      fmt::format("Stopped. To resume: twinblk cluster up {}\n",
                                  quote_for_shell(arguments.directory)));
}

Result<std::string> parse_directory(std::string_view text) {
  RETURN_IF_ERROR(parse_text(text));
  std::error_code error;
  const auto path = std::filesystem::weakly_canonical(std::filesystem::absolute(text), error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "'{}': {}", text, error.message());
  }
  return (path.has_filename() ? path : path.parent_path()).string();
}

Result<std::string> validate_cpu_list(std::string_view text) {
  RETURN_IF_ERROR(parse_cpu_list(text));
  return std::string(text);
}

Result<std::uint64_t> parse_nanoseconds(std::string_view text) {
  const Result<Duration> duration = parse_duration(text);
  RETURN_IF_ERROR(duration);
  return static_cast<std::uint64_t>(duration->count());
}

void add_cluster_options(Command command, ClusterOptions& options) {
  const auto add_option = [&](const OptionSpecification& specification, auto parser) {
    command.add_callback(specification, parser,
                         [&options, name = specification.name.substr(2)](const auto& value) {
                           options[name] = value;
                         });
  };
  const auto parse_count = make_integer_parser(0, 256);
  const auto parse_shard_count = make_integer_parser(1, kMaxShardCount);
  const auto parse_device_size = make_size_parser(kMinDeviceBytesPerShard, kMaxDeviceBytes);
  add_option({"--hosts", "N", "At least 2; a larger number adds hosts (default: 3)"}, parse_count);
  add_option({"--storage-nodes", "N", "At least 3; a larger number adds nodes (default: 4)"},
             parse_count);
  add_option({"--racks", "N", "At least 3 (default: 3)"}, parse_count);
  add_option({"--managers", "N", "Each is active (default: 1)"}, make_integer_parser(1, 16));
  add_option({"--etcd-members", "N", "3 tolerate one failure (default: 1)"},
             make_integer_parser(1, 7));
  add_option({"--cache-size", "SIZE", "Each host's cache device, fully allocated (default: 1GiB)"},
             parse_device_size);
  add_option({"--storage-size", "SIZE", "Each storage node's sparse space (default: 1TiB)"},
             parse_device_size);
  add_option({"--storage-drives", "N", "The drives that share it (default: 1)"},
             make_integer_parser(1, 64));
  add_option({"--storage-directory", "DIR2", "Holds the storage nodes' data (default: DIR)"},
             parse_directory);
  add_option({"--storage-iops", "N", "Model a slower device under each storage node"},
             make_integer_parser(0, kMaxIops));
  add_option({"--storage-bandwidth", "BYTES_PER_SECOND", "Likewise, as in 100MB"}, parse_bandwidth);
  add_option({"--host-shards", "N", "Threads per host (default: 1 to 4, by cores and cache size)"},
             parse_shard_count);
  add_option({"--host-back-threads", "N",
              "Threads per host for backend traffic (default: by shards and cores)"},
             parse_shard_count);
  add_option({"--storage-shards", "N", "Threads per storage node, at most one for each drive"},
             parse_shard_count);
  add_option({"--cpus", "LIST",
              "Pin the hosts, then the storage nodes, to these CPUs while they last, as in 8-31"},
             validate_cpu_list);
  add_option({"--dirty-fraction", "FRACTION",
              "The share of a cache for own dirty data, and again for mirrored (default: 0.2)"},
             make_real_parser(kMinDirtyFraction, kMaxDirtyFraction));
  add_option({"--destage-delay", "DURATION",
              "How long a write waits to be merged with later ones (default: 10s to 5m)"},
             parse_nanoseconds);
}

}  // namespace

void add_cluster_commands(Command root) {
  const Command group = root.add_group(
      {"cluster", "Run a cluster of local processes on loopback", "cluster up demo"});
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto add_command = [&](const CommandSpecification& specification, auto run) {
    const Command command = group.add_command(
        specification, [=](const Invocation& invocation) { return run(invocation, *arguments); });
    command.add_text({"DIR", "", "The cluster's directory"}, arguments->directory).set_required();
    return command;
  };
  add_cluster_options(
      add_command({"up", "Create or resume a cluster, and return when it is healthy",
                   "cluster up demo --hosts 4 --cache-size 2GiB", kStartTimeout},
                  run_up),
      arguments->options);
  add_command({"status", "List the nodes and their processes", "cluster status demo --json"},
              run_status);
  add_command({"start", "Restart one stopped node", "cluster start demo host0", kStartTimeout},
              run_start)
      .add_text({"NODE", "", "The name of the node"}, arguments->node_name)
      .set_required();
  add_command({"down", "Stop all processes and keep the data", "cluster down demo"}, run_down);
}

}  // namespace twinblk
