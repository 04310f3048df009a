#include "app/local_cluster/local_cluster.h"

#include <algorithm>
#include <optional>
#include <random>

#include "app/daemon/config/config.h"
#include "app/daemon/storage_drives.h"
#include "app/local_cluster/files.h"
#include "app/local_cluster/node_files.h"
#include "app/local_cluster/node_process.h"
#include "app/local_cluster/port_registry.h"
#include "manager/api/admin_client.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using admin::v1::ClusterStatus;

constexpr Duration kStatusTimeout = 5s;
// Some problems, such as a refused volume, need the operator and so must not block `cluster up`.
constexpr Duration kHealthGracePeriod = 20s;

Result<AdminClient> create_admin_client(const ClusterState& state) {
  const Result<ClientConfig> config = load_client_config(state.get_client_config_path());
  RETURN_IF_ERROR(config);
  return AdminClient::create(config->managers, config->tls);
}

Result<ClusterStatus> query_status(AdminClient& client) {
  return client.call<ClusterStatus>(admin::v1::GetStatusRequest{}, kStatusTimeout);
}

// Returns an empty string if the node is ready.
std::string describe_node_blocker(const ClusterStatus& status, const ClusterNode& node) {
  for (const std::string& warning : status.warnings()) {
    if (warning.starts_with(fmt::format("node {} is refused", node.name))) {
      return warning;
    }
  }
  const auto entry = std::ranges::find(status.nodes(), node.name, &admin::v1::Node::name);
  if (entry == status.nodes().end()) {
    return node.role == "etcd" || node.has_registered ? "" : node.name + " has not registered";
  }
  return entry->state() == "down" || entry->state() == "starting"
             ? fmt::format("{} is {}", node.name, entry->state())
             : "";
}

std::string describe_cluster_blocker(const Result<ClusterStatus>& status,
                                     const ClusterState& state) {
  if (!status.is_ok()) {
    return std::string(status.get_status().get_message());
  }
  // The restore needs the nodes to keep running.
  if (status->is_restore_needed()) {
    return "";
  }
  if (!status->is_metadata_available()) {
    return "etcd is not available";
  }
  for (const ClusterNode& node : state.nodes) {
    if (std::string blocker = describe_node_blocker(*status, node); !blocker.empty()) {
      return blocker;
    }
  }
  return "";
}

Result<ClusterStatus> start_all_nodes(const ClusterState& state, NodeLauncher& launcher,
                                      TimePoint deadline, bool is_new) {
  RETURN_IF_ERROR(create_cluster_files(state));
  // A host's first start already makes its log unusable for a released version.
  for (const ClusterNode& node : state.list_nodes("storage")) {
    const Result<StorageConfig> config = load_storage_config(state.get_config_path(node));
    const Status status = config.is_ok() ? check_conversion(config->node) : Status();
    if (status.get_code() == ErrorCode::kNoSpace) {
      return make_error(ErrorCode::kNoSpace, "{}: {}", node.name, status);
    }
  }
  // etcd is last in the list and slowest to start.
  for (auto node = state.nodes.rbegin(); node != state.nodes.rend(); ++node) {
    RETURN_IF_ERROR(launcher.start_node(*node));
  }
  RETURN_IF_ERROR(launcher.wait_until_listening(state.nodes));
  Result<AdminClient> client = create_admin_client(state);
  RETURN_IF_ERROR(client);
  ClusterStatus last_status;
  std::optional<TimePoint> grace_deadline;
  RETURN_IF_ERROR(launcher.wait_until_unblocked(state.nodes, [&]() -> std::string {
    const Result<ClusterStatus> status = query_status(*client);
    if (std::string blocker = describe_cluster_blocker(status, state); !blocker.empty()) {
      return blocker;
    }
    last_status = *status;
    if (!grace_deadline) {
      grace_deadline =
          is_new ? TimePoint::max() : std::min(deadline, get_current_time() + kHealthGracePeriod);
    }
    const bool is_finished = status->problems().empty() || status->is_restore_needed() ||
                             get_current_time() > *grace_deadline;
    return is_finished ? "" : status->problems(0);
  }));
  return last_status;
}

Result<ClusterState> plan_new_cluster(const std::filesystem::path& directory,
                                      const ClusterOptions& requested_options) {
  Result<ClusterOptions> options = complete_options(requested_options, count_available_cores());
  RETURN_IF_ERROR(options);
  ClusterState state{.directory = std::filesystem::canonical(directory),
                     .id = fmt::format("{:08x}", std::random_device()()),
                     .options = *std::move(options)};
  // A failed creation deletes these, so they must not hold anything yet.
  std::vector<std::filesystem::path> paths{state.get_client_config_path()};
  for (const ClusterNode& node : list_missing_nodes(state)) {
    paths.insert(paths.end(), {state.get_data_directory(node), state.get_config_path(node)});
  }
  for (const std::filesystem::path& path : paths) {
    if (std::filesystem::exists(path)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "{} exists without {}; restore that file or use another directory",
                        path.string(), state.get_state_path().string());
    }
  }
  return state;
}

Result<ClusterState> plan_existing_cluster(const std::filesystem::path& directory,
                                           const ClusterOptions& requested_options) {
  Result<ClusterState> state = load_cluster_state(directory);
  RETURN_IF_ERROR(state);
  Result<ClusterOptions> options = merge_options(state->options, requested_options);
  RETURN_IF_ERROR(options);
  state->options = *std::move(options);
  RETURN_IF_ERROR(remove_obsolete_settings(*state));
  return state;
}

Status add_missing_nodes(ClusterState& state, TimePoint deadline) {
  const Result<std::filesystem::path> runtime_directory = create_runtime_directory();
  RETURN_IF_ERROR(runtime_directory);
  Result<PortRegistry> registry = PortRegistry::open(*runtime_directory / "ports", deadline);
  RETURN_IF_ERROR(registry);
  for (const ClusterNode& node : state.nodes) {
    for (const std::uint16_t port : node.list_reserved_ports()) {
      registry->reserve_port(port, state.get_state_path());
    }
  }
  for (ClusterNode& node : list_missing_nodes(state)) {
    const auto first_port =
        registry->allocate_ports(node.list_reserved_ports().size(), state.get_state_path());
    RETURN_IF_ERROR(first_port);
    node.first_port = *first_port;
    state.nodes.push_back(node);
  }
  return save_cluster_state(state);
}

std::size_t count_running_nodes(const ClusterState& state, std::string_view role) {
  return static_cast<std::size_t>(
      std::ranges::count_if(state.list_nodes(role), [&](const ClusterNode& node) {
        return find_process(state.get_lock_path(node)).has_value();
      }));
}

// A restarted host creates a volume's socket only after it has registered.
std::string describe_export_blocker(AdminClient& client, const ClusterNode& host) {
  const Result<std::vector<admin::v1::Volume>> volumes = list_volumes(client, kStatusTimeout);
  if (!volumes.is_ok()) {
    return std::string(volumes.get_status().get_message());
  }
  const auto volume = std::ranges::find_if(*volumes, [&](const admin::v1::Volume& candidate) {
    return candidate.attached_host() == host.name && candidate.nbd_uri().empty();
  });
  return volume != volumes->end() ? volume->name() + " is not exported yet" : "";
}

// Waits only for what the other running nodes make possible.
Status wait_until_node_ready(const ClusterState& state, const ClusterNode& node,
                             NodeLauncher& launcher) {
  const std::size_t member_count = state.list_nodes("etcd").size();
  const std::size_t running_member_count = count_running_nodes(state, "etcd");
  ClusterNode awaited_node = node;
  // An etcd member may open its peer port only after all the others have started.
  if (node.role == "etcd" && running_member_count < member_count) {
    awaited_node.port_count = 1;
  }
  RETURN_IF_ERROR(launcher.wait_until_listening({awaited_node}));
  if (2 * running_member_count <= member_count || count_running_nodes(state, "manager") == 0) {
    return {};
  }
  Result<AdminClient> client = create_admin_client(state);
  RETURN_IF_ERROR(client);
  // The managers or etcd may be paused, and a volume may need another stopped host.
  TimePoint grace_deadline = get_current_time() + kStatusTimeout;
  return launcher.wait_until_unblocked({node}, [&]() -> std::string {
    const Result<ClusterStatus> status = query_status(*client);
    std::string blocker = "the managers do not answer";
    if (status.is_ok() && status->is_metadata_available()) {
      blocker = describe_node_blocker(*status, node);
      if (!blocker.empty()) {
        grace_deadline = get_current_time() + kStatusTimeout;
      } else if (node.role == "host") {
        blocker = describe_export_blocker(*client, node);
      }
    }
    return get_current_time() < grace_deadline ? blocker : "";
  });
}

}  // namespace

Result<ClusterStatus> start_cluster(const std::filesystem::path& directory,
                                    const ClusterOptions& requested_options, Duration timeout,
                                    const ProgressCallback& report_progress) {
  const TimePoint deadline = get_current_time() + timeout;
  if (!std::filesystem::exists(directory)) {
    RETURN_IF_ERROR(complete_options(requested_options, count_available_cores()));
    std::filesystem::create_directories(directory);
  }
  const Result<FileDescriptor> lock = lock_directory(directory, deadline);
  RETURN_IF_ERROR(lock);
  const bool is_new = load_cluster_state(directory).get_status().get_code() == ErrorCode::kNotFound;
  Result<ClusterState> state = is_new ? plan_new_cluster(directory, requested_options)
                                      : plan_existing_cluster(directory, requested_options);
  RETURN_IF_ERROR(state);
  RETURN_IF_ERROR(add_missing_nodes(*state, deadline));

  NodeLauncher launcher(*state, deadline, report_progress);
  Result<ClusterStatus> status = start_all_nodes(*state, launcher, deadline, is_new);
  if (!status.is_ok()) {
    // Without its state file, the corrected command does not conflict with this one.
    if (launcher.stop_started_nodes().is_ok() && is_new) {
      delete_cluster_files(*state);
    }
    return status;
  }
  for (ClusterNode& node : state->nodes) {
    node.has_registered = true;
  }
  RETURN_IF_ERROR(save_cluster_state(*state));
  return status;
}

Status start_cluster_node(const std::filesystem::path& directory, const std::string& node_name,
                          Duration timeout, const ProgressCallback& report_progress) {
  const TimePoint deadline = get_current_time() + timeout;
  Result<ClusterState> state = load_cluster_state(directory);
  RETURN_IF_ERROR(state);
  const auto node = std::ranges::find(state->nodes, node_name, &ClusterNode::name);
  if (node == state->nodes.end()) {
    return make_error(ErrorCode::kNotFound,
                      "the cluster has no node '{}'; list the nodes with `twinblk cluster status`",
                      node_name);
  }
  NodeLauncher launcher(*state, deadline, report_progress);
  {
    // The lock is released before the wait, since this node may need another one to be started.
    const Result<FileDescriptor> lock = lock_directory(directory, deadline);
    RETURN_IF_ERROR(lock);
    RETURN_IF_ERROR(create_runtime_directory());
    RETURN_IF_ERROR(remove_obsolete_settings(*state));
    RETURN_IF_ERROR(create_cluster_files(*state));
    RETURN_IF_ERROR(launcher.start_node(*node));
  }
  Status status = wait_until_node_ready(*state, *node, launcher);
  if (!status.is_ok()) {
    RETURN_IF_ERROR(launcher.stop_started_nodes());
  }
  return status;
}

Status stop_cluster(const std::filesystem::path& directory, Duration timeout) {
  const TimePoint deadline = get_current_time() + timeout;
  RETURN_IF_ERROR(load_cluster_state(directory));
  const Result<FileDescriptor> lock = lock_directory(directory, deadline);
  RETURN_IF_ERROR(lock);
  // Nodes may have been added while this command waited for the lock.
  const Result<ClusterState> state = load_cluster_state(directory);
  RETURN_IF_ERROR(state);
  // Hosts stop first, because they seal their fragments through the managers.
  for (const bool is_host : {true, false}) {
    std::vector<std::filesystem::path> lock_paths;
    for (const ClusterNode& node : state->nodes) {
      if ((node.role == "host") == is_host) {
        lock_paths.push_back(state->get_lock_path(node));
      }
    }
    RETURN_IF_ERROR(stop_processes(lock_paths, deadline));
  }
  return delete_socket_directories(*state);
}

}  // namespace twinblk
