#include "app/local_cluster/node_files.h"

#include <toml++/toml.h>

#include <regex>
#include <sstream>

#include "app/daemon/config/config.h"
#include "app/daemon/socket_export_factory.h"
#include "app/local_cluster/files.h"
#include "base/back_thread_count.h"
#include "io/tls/certificates.h"

namespace twinblk {
namespace {

CertificatePaths get_authority_paths(const ClusterState& state) {
  return {state.directory / "ca.crt", state.directory / "ca.key"};
}

Status write_toml(const std::filesystem::path& path, const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return replace_file(path, text.str());
}

toml::table make_tls_table(const std::string& authority_path, const std::string& stem) {
  return toml::table{{"ca_certificate", authority_path},
                     {"certificate", stem + ".crt"},
                     {"private_key", stem + ".key"}};
}

toml::array make_endpoint_array(const ClusterState& state, std::string_view role,
                                std::uint32_t port_offset) {
  toml::array tables;
  for (const ClusterNode& node : state.list_nodes(role)) {
    tables.push_back(
        toml::table{{"name", node.name}, {"address", node.format_address(port_offset)}});
  }
  return tables;
}

std::int64_t get_toml_integer(const ClusterState& state, const std::string& option_name) {
  return static_cast<std::int64_t>(state.get_integer_option(option_name));
}

Result<std::filesystem::path> get_socket_directory(const ClusterState& state,
                                                   const ClusterNode& node) {
  std::filesystem::path directory = state.get_node_directory(node) / "nbd";
  if (directory.native().size() <= kMaxSocketDirectoryBytes) {
    return directory;
  }
  const Result<std::filesystem::path> runtime_directory = create_runtime_directory();
  RETURN_IF_ERROR(runtime_directory);
  return *runtime_directory / fmt::format("{}-{}", state.id, node.name);
}

// Paths inside the node's directory are relative, so that a stopped cluster can be moved.
std::string format_path(const ClusterState& state, const ClusterNode& node,
                        const std::filesystem::path& path) {
  return path.parent_path() == state.get_node_directory(node) ? path.filename() : path;
}

// Gives each host and storage node, in order, one CPU per shard. A host gets one more for each back
// thread. Returns nothing for a node that the list does not reach.
CpuList assign_cpus(const ClusterState& state, const ClusterNode& node) {
  const Result<CpuList> cpus = parse_cpu_list(std::get<std::string>(state.options.at("cpus")));
  std::span<const std::uint32_t> rest = cpus.is_ok() ? *cpus : std::span<const std::uint32_t>();
  const std::uint64_t requested_back_count = state.get_integer_option("host-back-threads");
  for (const ClusterNode& candidate : state.nodes) {
    const std::uint64_t shard_count = candidate.port_count;
    const std::uint64_t back_count =
        requested_back_count != 0 ? requested_back_count : count_min_back_threads(shard_count);
    const std::uint64_t count = candidate.role == "host"      ? shard_count + back_count
                                : candidate.role == "storage" ? shard_count
                                                              : 0;
    if (count > rest.size()) {
      break;
    }
    if (candidate.name == node.name) {
      return {rest.begin(), rest.begin() + static_cast<std::ptrdiff_t>(count)};
    }
    rest = rest.subspan(count);
  }
  return {};
}

Status add_host_keys(const ClusterState& state, const ClusterNode& node, toml::table& config) {
  const Result<std::filesystem::path> socket_directory = get_socket_directory(state, node);
  RETURN_IF_ERROR(socket_directory);
  config.insert("socket_directory", format_path(state, node, *socket_directory));
  config.insert("dirty_fraction", std::get<double>(state.options.at("dirty-fraction")));
  // The key would also limit max_destage_delay.
  if (const Duration delay(state.get_integer_option("destage-delay"));
      delay != HostOptions().destage_delay) {
    config.insert("destage_delay", fmt::format("{}us", delay / std::chrono::microseconds(1)));
  }
  config.insert("device", toml::table{{"size", get_toml_integer(state, "cache-size")}});
  if (state.get_integer_option("host-back-threads") != 0) {
    config.insert("back_threads", get_toml_integer(state, "host-back-threads"));
  }
  // The daemon's default assumes that it has the machine to itself.
  if (!config.contains("cpus") &&
      count_available_cores() < 2 * state.get_integer_option("hosts") * node.port_count + 2) {
    config.insert("poll_duration", "0us");
  }
  return {};
}

void add_storage_keys(const ClusterState& state, const ClusterNode& node, toml::table& config) {
  config.insert("poll_duration", "0us");
  const std::int64_t size_bytes = get_toml_integer(state, "storage-size");
  toml::table device{{"iops", get_toml_integer(state, "storage-iops")},
                     {"bandwidth", get_toml_integer(state, "storage-bandwidth")}};
  if (const std::int64_t drive_count = get_toml_integer(state, "storage-drives"); drive_count > 1) {
    const std::filesystem::path directory =
        format_path(state, node, state.get_data_directory(node));
    toml::array drives;
    for (std::int64_t index = 0; index < drive_count; ++index) {
      drives.push_back(
          toml::table{{"path", (directory / fmt::format("drive{}.device", index)).string()},
                      {"size", size_bytes / drive_count}});
    }
    config.insert("drives", std::move(drives));
  } else {
    device.insert("size", size_bytes);
  }
  config.insert("device", std::move(device));
}

toml::array make_member_array(const ClusterState& state) {
  toml::array tables;
  for (const ClusterNode& member : state.list_nodes("etcd")) {
    tables.push_back(toml::table{{"name", member.name},
                                 {"client_address", member.format_address(0)},
                                 {"peer_address", member.format_address(1)}});
  }
  return tables;
}

Status write_node_config(const ClusterState& state, const ClusterNode& node) {
  toml::table config{{"name", node.name}, {"tls", make_tls_table("../ca.crt", "node")}};
  if (node.role != "manager") {
    config.insert("data_directory", format_path(state, node, state.get_data_directory(node)));
  }
  if (node.role == "etcd") {
    config.insert("members", make_member_array(state));
    return write_toml(state.get_config_path(node), config);
  }
  config.insert("rack", node.rack);
  config.insert("listen_address", node.format_address());
  config.insert("metrics_address",
                node.format_address(static_cast<std::uint32_t>(node.port_count)));
  if (node.role == "manager") {
    config.insert("admin_listen_address", node.format_address(1));
    config.insert("etcd", make_endpoint_array(state, "etcd", 0));
    return write_toml(state.get_config_path(node), config);
  }
  config.insert("shards", static_cast<std::int64_t>(node.port_count));
  config.insert("managers", make_endpoint_array(state, "manager", 0));
  if (const CpuList cpus = assign_cpus(state, node); !cpus.empty()) {
    config.insert("cpus", fmt::to_string(fmt::join(cpus, ",")));
  }
  if (node.role == "host") {
    RETURN_IF_ERROR(add_host_keys(state, node, config));
  } else {
    add_storage_keys(state, node, config);
  }
  return write_toml(state.get_config_path(node), config);
}

Status create_node_files(const ClusterState& state, const ClusterNode& node) {
  const std::filesystem::path directory = state.get_node_directory(node);
  for (const std::filesystem::path& path : {directory, state.get_data_directory(node)}) {
    std::error_code error;
    std::filesystem::create_directories(path, error);
    if (error) {
      return make_file_error("create", path.native(), error.value());
    }
  }
  if (std::filesystem::exists(state.get_config_path(node))) {
    return {};
  }
  RETURN_IF_ERROR(issue_certificate(get_authority_paths(state),
                                    make_certificate_request(node.name, node.role, {"127.0.0.1"}),
                                    {directory / "node.crt", directory / "node.key"}));
  return write_node_config(state, node);
}

// Each manager reads master.key beside its configuration, so an earlier release's needs no change.
Status create_master_key(const ClusterState& state) {
  const std::filesystem::path path = state.directory / "master.key";
  const std::vector<ClusterNode> managers = state.list_nodes("manager");
  const auto has_link = [&](const ClusterNode& node) {
    return std::filesystem::exists(
        std::filesystem::symlink_status(state.get_node_directory(node) / "master.key"));
  };
  // A new key would hide the loss of the old one.
  if (!std::filesystem::exists(path) && std::ranges::none_of(managers, has_link)) {
    RETURN_IF_ERROR(append_master_key(path));
  }
  for (const ClusterNode& node : managers) {
    if (!has_link(node)) {
      std::filesystem::create_symlink("../master.key",
                                      state.get_node_directory(node) / "master.key");
    }
  }
  return {};
}

}  // namespace

Status create_cluster_files(const ClusterState& state) {
  const Status authority_status = create_certificate_authority(get_authority_paths(state));
  if (authority_status.get_code() != ErrorCode::kAlreadyExists) {
    RETURN_IF_ERROR(authority_status);
  }
  for (const ClusterNode& node : state.nodes) {
    RETURN_IF_ERROR(create_node_files(state, node));
  }
  RETURN_IF_ERROR(create_master_key(state));
  if (std::filesystem::exists(state.get_client_config_path())) {
    return {};
  }
  RETURN_IF_ERROR(
      issue_certificate(get_authority_paths(state), make_certificate_request("admin", "admin", {}),
                        {state.directory / "admin.crt", state.directory / "admin.key"}));
  return write_toml(state.get_client_config_path(),
                    toml::table{{"tls", make_tls_table("ca.crt", "admin")},
                                {"managers", make_endpoint_array(state, "manager", 1)}});
}

Status remove_obsolete_settings(ClusterState& state) {
  if (!state.options.contains("chunk-size")) {
    return {};
  }
  // Those releases wrote their default into every host's file. It is too short to fill a stripe.
  constexpr std::uint64_t kFormerDestageDelayNanoseconds = 200'000'000;
  for (const ClusterNode& node : state.nodes) {
    const std::filesystem::path path = state.get_config_path(node);
    const std::string text = read_file(path);
    static const std::regex obsolete_line(
        R"(^[ \t]*((placement\.)?(chunk_size|groups)|table_cache_size)[ \t]*=[^\n]*\n?)"
        R"(|^destage_delay = ["']200000us["']\r?\n)",
        std::regex::multiline);
    if (const std::string rest = std::regex_replace(text, obsolete_line, ""); rest != text) {
      RETURN_IF_ERROR(replace_file(path, rest));
    }
  }
  if (state.get_integer_option("destage-delay") == kFormerDestageDelayNanoseconds) {
    state.options["destage-delay"] =
        static_cast<std::uint64_t>(HostOptions().destage_delay.count());
  }
  state.options.erase("chunk-size");
  return save_cluster_state(state);
}

void delete_cluster_files(const ClusterState& state) {
  std::error_code ignored_error;
  for (const ClusterNode& node : state.nodes) {
    std::filesystem::remove_all(state.get_data_directory(node), ignored_error);
    std::filesystem::remove(state.get_config_path(node), ignored_error);
  }
  std::filesystem::remove(state.get_client_config_path(), ignored_error);
  std::filesystem::remove(state.get_state_path(), ignored_error);
}

Status delete_socket_directories(const ClusterState& state) {
  for (const ClusterNode& node : state.list_nodes("host")) {
    const Result<std::filesystem::path> directory = get_socket_directory(state, node);
    RETURN_IF_ERROR(directory);
    std::filesystem::remove_all(*directory);
  }
  return {};
}

}  // namespace twinblk
