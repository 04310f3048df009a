#include "app/local_cluster/cluster_state.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "app/daemon/config/config.h"
#include "app/local_cluster/files.h"

namespace twinblk {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterNode, name, role, rack, first_port, port_count,
                                   has_registered)

namespace {

constexpr int kFormatVersion = 1;

std::uint64_t get_integer(const ClusterOptions& options, const std::string& name) {
  return std::get<std::uint64_t>(options.at(name));
}

std::string format_option(const std::string& name, const ClusterOptions::mapped_type& value) {
  const std::string text = std::visit([](const auto& item) { return fmt::to_string(item); }, value);
  return fmt::format("--{} {}{}", name, text.empty() ? "''" : text,
                     name == "destage-delay" ? "ns" : "");
}

// Leaves cores for the clients, and keeps each shard's slice of the cache large enough for a useful
// dirty budget.
void add_default_shard_counts(ClusterOptions& options, std::uint64_t core_count) {
  const auto clamp_count = [](std::uint64_t count) {
    return std::clamp<std::uint64_t>(count, 1, 4);
  };
  const std::uint64_t limit = get_integer(options, "cache-size") / (512 * kMiB);
  // With its back thread, a host then has four threads.
  constexpr std::uint64_t kMaxHostShardCount = 3;
  const std::uint64_t cores_per_host = core_count / get_integer(options, "hosts");
  options.try_emplace("host-shards",
                      clamp_count(std::min({limit, cores_per_host / 2, kMaxHostShardCount})));
  const std::uint64_t cores_per_node = core_count / get_integer(options, "storage-nodes");
  options.try_emplace("storage-shards", clamp_count(std::min(get_integer(options, "storage-drives"),
                                                             cores_per_node / 4)));
}

Status validate_topology(const ClusterOptions& options) {
  if (get_integer(options, "hosts") < 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--hosts must be at least 2, because each write is stored on two hosts");
  }
  for (const char* name : {"storage-nodes", "racks"}) {
    if (get_integer(options, name) < 3) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--{} must be at least 3, because the backend stores three replicas in "
                        "different racks",
                        name);
    }
  }
  for (const auto& [size_name, shards_name] :
       {std::pair("cache-size", "host-shards"), std::pair("storage-size", "storage-drives")}) {
    if (get_integer(options, size_name) <
        get_integer(options, shards_name) * kMinDeviceBytesPerShard) {
      return make_error(ErrorCode::kInvalidArgument, "--{} must be at least {} for each of --{} {}",
                        size_name, format_size(kMinDeviceBytesPerShard), shards_name,
                        get_integer(options, shards_name));
    }
  }
  return {};
}

ClusterState decode_state(const nlohmann::json& document) {
  ClusterState state{.id = document.at("id"), .nodes = document.at("nodes")};
  for (const auto& [name, value] : document.at("options").items()) {
    if (value.is_string()) {
      state.options[name] = value.get<std::string>();
    } else if (value.is_number_float()) {
      state.options[name] = value.get<double>();
    } else {
      state.options[name] = value.get<std::uint64_t>();
    }
  }
  // The files of earlier releases lack these options.
  state.options.try_emplace("host-back-threads", std::uint64_t{0});
  state.options.try_emplace("storage-drives", std::uint64_t{1});
  return state;
}

}  // namespace

std::vector<std::uint16_t> ClusterNode::list_reserved_ports() const {
  std::vector<std::uint16_t> ports(role == "etcd" ? port_count : port_count + 1);
  std::iota(ports.begin(), ports.end(), first_port);
  return ports;
}

std::vector<std::uint16_t> ClusterState::list_listening_ports(const ClusterNode& node) const {
  std::vector<std::uint16_t> ports = node.list_reserved_ports();
  ports.resize(node.role == "storage"
                   ? std::min(node.port_count, get_integer_option("storage-drives"))
                   : node.port_count);
  return ports;
}

std::string ClusterNode::format_address(std::uint32_t port_offset) const {
  return NetworkAddress{"127.0.0.1", first_port}.format_address(port_offset);
}

std::uint64_t ClusterState::get_integer_option(const std::string& name) const {
  return get_integer(options, name);
}

std::vector<ClusterNode> ClusterState::list_nodes(std::string_view role) const {
  std::vector<ClusterNode> selected_nodes;
  std::ranges::copy_if(nodes, std::back_inserter(selected_nodes),
                       [&](const ClusterNode& node) { return node.role == role; });
  return selected_nodes;
}

std::filesystem::path ClusterState::get_node_directory(const ClusterNode& node) const {
  return directory / node.name;
}

std::filesystem::path ClusterState::get_config_path(const ClusterNode& node) const {
  return get_node_directory(node) / "node.toml";
}

std::filesystem::path ClusterState::get_lock_path(const ClusterNode& node) const {
  return get_node_directory(node) / "node.lock";
}

std::filesystem::path ClusterState::get_log_path(const ClusterNode& node) const {
  return get_node_directory(node) / "node.log";
}

std::filesystem::path ClusterState::get_data_directory(const ClusterNode& node) const {
  const std::filesystem::path parent = std::get<std::string>(options.at("storage-directory"));
  return node.role == "storage" && !parent.empty()
             ? parent / fmt::format("twinblk-{}-{}", id, node.name)
             : get_node_directory(node) / "data";
}

Result<ClusterOptions> complete_options(const ClusterOptions& requested, std::uint64_t core_count) {
  const HostOptions host_defaults;
  ClusterOptions options = requested;
  options.insert(
      {{"hosts", std::uint64_t{3}},
       {"storage-nodes", std::uint64_t{4}},
       {"racks", std::uint64_t{3}},
       {"managers", std::uint64_t{1}},
       {"etcd-members", std::uint64_t{1}},
       {"cache-size", kGiB},
       {"storage-size", kTiB},
       {"storage-drives", std::uint64_t{1}},
       {"storage-directory", std::string()},
       {"host-back-threads", std::uint64_t{0}},  // Each host chooses.
       {"cpus", std::string()},
       {"storage-iops", std::uint64_t{0}},
       {"storage-bandwidth", std::uint64_t{0}},
       {"dirty-fraction", host_defaults.dirty_fraction},
       {"destage-delay", static_cast<std::uint64_t>(host_defaults.destage_delay.count())}});
  add_default_shard_counts(options, core_count);
  RETURN_IF_ERROR(validate_topology(options));
  return options;
}

Result<ClusterOptions> merge_options(ClusterOptions existing, const ClusterOptions& requested) {
  for (const auto& [name, value] : requested) {
    const bool can_grow = name == "hosts" || name == "storage-nodes";
    if (can_grow ? value < existing.at(name) : value != existing.at(name)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} conflicts with the existing cluster's {}; omit the option, or use a "
                        "new directory{}",
                        format_option(name, value), format_option(name, existing.at(name)),
                        can_grow ? ", or retire a node with `twinblk node remove`" : "");
    }
    existing[name] = value;
  }
  return existing;
}

std::vector<ClusterNode> list_missing_nodes(const ClusterState& state) {
  std::vector<ClusterNode> nodes;
  const auto add_nodes = [&](const std::string& role, const std::string& count_option,
                             std::uint64_t port_count) {
    for (std::uint64_t index = state.list_nodes(role).size();
         index < state.get_integer_option(count_option); ++index) {
      nodes.push_back({.name = fmt::format("{}{}", role, index),
                       .role = role,
                       .rack = fmt::format("rack{}", index % state.get_integer_option("racks")),
                       .port_count = port_count});
    }
  };
  add_nodes("host", "hosts", state.get_integer_option("host-shards"));
  add_nodes("storage", "storage-nodes", state.get_integer_option("storage-shards"));
  add_nodes("manager", "managers", 2);
  add_nodes("etcd", "etcd-members", 2);
  return nodes;
}

Result<ClusterState> load_cluster_state(const std::filesystem::path& directory) {
  const std::filesystem::path path = ClusterState{.directory = directory}.get_state_path();
  if (!std::filesystem::exists(path)) {
    return make_error(ErrorCode::kNotFound,
                      "{} holds no cluster; create one with `twinblk cluster up`",
                      directory.string());
  }
  RETURN_IF_ERROR(open_file(path, O_RDONLY));
  try {
    const nlohmann::json document = nlohmann::json::parse(read_file(path));
    if (document.at("format_version") != kFormatVersion) {
      return make_error(ErrorCode::kUnsupported, "{} does not have format_version={}",
                        path.string(), kFormatVersion);
    }
    ClusterState state = decode_state(document);
    state.directory = std::filesystem::canonical(directory);
    return state;
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruption, "{} is damaged: {}", path.string(), error.what());
  }
}

Status save_cluster_state(const ClusterState& state) {
  nlohmann::json document{
      {"format_version", kFormatVersion}, {"id", state.id}, {"nodes", state.nodes}};
  for (const auto& option : state.options) {
    std::visit([&](const auto& value) { document["options"][option.first] = value; },
               option.second);
  }
  return replace_file(state.get_state_path(), document.dump(2) + "\n");
}

}  // namespace twinblk
