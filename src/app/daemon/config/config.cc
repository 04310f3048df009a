#include "app/daemon/config/config.h"

#include <grp.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <set>

#include "app/daemon/config/config_file.h"
#include "app/daemon/socket_export_factory.h"
#include "io/machine.h"

namespace twinblk {
namespace {

constexpr std::string_view kEtcdAccessName = "etcd-access.twinblk";

template <typename Config>
Result<Config> load_config(const std::filesystem::path& path,
                           Config (*read_root)(const ConfigTable&)) {
  Config config;
  RETURN_IF_ERROR(
      read_config_file(path, [&](const ConfigTable& root) { config = read_root(root); }));
  return config;
}

template <typename T>
void read_override(const ConfigTable& table, std::string_view key, T& value,
                   const std::type_identity_t<Parser<T>>& parser) {
  value = table.read_optional(key, parser).value_or(value);
}

Result<std::string> normalize_address(std::string_view text) {
  const Result<NetworkAddress> address = parse_address(text);
  RETURN_IF_ERROR(address);
  return address->format_address();
}

std::filesystem::path read_input_path(const ConfigTable& table, std::string_view key) {
  std::filesystem::path path = table.read_required(key, table.make_path_parser());
  if (!path.empty() && ::access(path.c_str(), R_OK) != 0) {
    table.add_error(key, fmt::format("cannot read {}: {}", path.string(), std::strerror(errno)));
  }
  return path;
}

// The managers decide what the restricted roles of a client may do.
bool has_role(const PeerIdentity& identity, const std::string& role) {
  return identity.role == role ||
         (role == "admin" && (identity.role == "volume-operator" || identity.role == "read-only"));
}

// An empty `expected.name` accepts any name.
TlsOptions read_tls(const ConfigTable& root, const PeerIdentity& expected) {
  const ConfigTable table = root.read_table("tls");
  TlsOptions tls{.ca_certificate_path = read_input_path(table, "ca_certificate"),
                 .certificate_path = read_input_path(table, "certificate"),
                 .private_key_path = read_input_path(table, "private_key")};
  if (root.has_errors()) {
    return tls;
  }
  const Result<PeerIdentity> identity = read_certificate_identity(tls.certificate_path);
  if (!identity.is_ok()) {
    table.add_error("certificate", identity.get_status().get_message());
  } else if (const std::string name = expected.name.empty() ? identity->name : expected.name;
             identity->name != name || !has_role(*identity, expected.role)) {
    table.add_error("certificate",
                    fmt::format("it has name={} and role={}; create one with `twinblk certificate "
                                "issue {} --role {}`",
                                identity->name, identity->role, name, expected.role));
  }
  return tls;
}

// Reads the names of an array of tables, which must differ.
std::string read_unique_name(const ConfigTable& table, std::set<std::string>& names) {
  std::string name = table.read_required<std::string>("name", parse_name);
  if (!name.empty() && !names.insert(name).second) {
    table.add_error("name", fmt::format("'{}' is listed twice", name));
  }
  return name;
}

std::vector<Endpoint> read_endpoints(const ConfigTable& root, std::string_view key) {
  std::vector<Endpoint> endpoints;
  std::set<std::string> names;
  for (const ConfigTable& table : root.read_table_array(key)) {
    endpoints.push_back({read_unique_name(table, names),
                         table.read_required<std::string>("address", normalize_address)});
  }
  return endpoints;
}

bool is_wildcard(const NetworkAddress& address) {
  return address.host == "0.0.0.0" || address.host == "[::]";
}

NodeConfig read_node(const ConfigTable& root, const std::string& role) {
  const auto parse_log_level = make_choice_parser({"debug", "info", "warning", "error"});
  NodeConfig node{
      .name = root.read_required<std::string>("name", parse_name),
      .rack = root.read_required<std::string>("rack", parse_name),
      .log_level = root.read_optional("log_level", parse_log_level).value_or("info"),
      .listen_address = root.read_required<NetworkAddress>("listen_address", parse_address)};
  node.advertised_address = node.listen_address;
  read_override(root, "advertised_address", node.advertised_address, parse_address);
  if (is_wildcard(node.advertised_address)) {
    root.add_error("advertised_address",
                   fmt::format("other nodes cannot connect to {}; set this key to an address of "
                               "this machine",
                               node.advertised_address.host));
  }
  node.metrics_address = root.read_optional<NetworkAddress>("metrics_address", parse_address);
  node.tls = read_tls(root, {node.name, role});
  return node;
}

DeviceFileOptions read_device(const ConfigTable& root, std::uint64_t shard_count,
                              std::string_view default_file_name) {
  const ConfigTable table = root.read_table("device");
  const auto data_directory = root.read_optional("data_directory", root.make_path_parser());
  const auto path = table.read_optional("path", table.make_path_parser());
  const auto size_parser = make_size_parser(shard_count * kMinDeviceBytesPerShard, kMaxDeviceBytes);
  if (path.has_value() == data_directory.has_value() && !root.has_errors()) {
    root.add_error("data_directory", "set exactly one of this key and device.path");
  }
  const std::uint64_t size_bytes = path ? table.read_optional("size", size_parser).value_or(0)
                                        : table.read_required("size", size_parser);
  return {.path = path.value_or(data_directory.value_or("") / default_file_name),
          .size_bytes = size_bytes / kBlockSize * kBlockSize};
}

std::vector<DeviceFileOptions> read_drives(const ConfigTable& root) {
  std::vector<DeviceFileOptions> drives;
  std::set<std::filesystem::path> paths;
  for (const ConfigTable& table : root.read_table_array("drives")) {
    const auto size_bytes =
        table.read_optional("size", make_size_parser(kMinDeviceBytesPerShard, kMaxDeviceBytes));
    drives.push_back({.path = table.read_required("path", table.make_path_parser()),
                      .size_bytes = size_bytes.value_or(0) / kBlockSize * kBlockSize,
                      .allocation = FileAllocation::kSparse});
    if (!root.has_errors() && !paths.insert(drives.back().path.lexically_normal()).second) {
      table.add_error("path", "another drive has the same path");
    }
  }
  return drives;
}

ShardedNodeConfig read_sharded_node(const ConfigTable& root, const std::string& role,
                                    std::string_view default_file_name) {
  ShardedNodeConfig node{read_node(root, role), read_endpoints(root, "managers")};
  node.shard_count = static_cast<std::uint32_t>(
      root.read_optional("shards", make_integer_parser(1, kMaxShardCount)).value_or(1));
  if (std::max(node.listen_address.port, node.advertised_address.port) + node.shard_count > 65536) {
    root.add_error("shards", "each shard needs the next port, and the last would exceed 65535");
  }
  if (role == "storage" && root.has_key("drives")) {
    node.drives = read_drives(root);
  } else {
    node.device = read_device(root, node.shard_count, default_file_name);
  }
  read_override(root, "cpus", node.threads.cpus, parse_cpu_list);
  const auto path_parser = root.make_path_parser();
  node.state_directory =
      root.read_optional("data_directory", path_parser).value_or(*path_parser("state"));
  read_override(root, "state_directory", node.state_directory, path_parser);
  // A polling thread delays the threads that it waits for unless they have cores of their own.
  if (node.threads.cpus.size() > node.shard_count ||
      count_available_cores() >= 2 * std::uint64_t{node.shard_count} + 2) {
    node.threads.poll_duration = UringEventLoopOptions{}.max_poll_duration;
  }
  read_override(root, "poll_duration", node.threads.poll_duration, parse_duration);
  return node;
}

Result<gid_t> parse_group(std::string_view name) {
  // The configuration is read before any thread starts.
  const group* entry = ::getgrnam(std::string(name).c_str());  // NOLINT(concurrency-mt-unsafe)
  if (entry == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "this machine has no group '{}'", name);
  }
  return entry->gr_gid;
}

ThrottleLimits read_throttle_limits(const ConfigTable& root) {
  const ConfigTable device = root.read_table("device");
  ThrottleLimits limits;
  read_override(device, "iops", limits.operations_per_second, make_integer_parser(0, kMaxIops));
  read_override(device, "bandwidth", limits.bytes_per_second, parse_bandwidth);
  return limits;
}

HostConfig read_host(const ConfigTable& root) {
  HostConfig config{.node = read_sharded_node(root, "host", "cache.device"),
                    .socket_directory = "/run/twinblk/nbd"};
  config.node.device.should_map_tmpfs = true;
  read_override(root.read_table("device"), "emulated_drive_cpus",
                config.node.device.emulated_drive_cpus, parse_cpu_list);
  read_override(root.read_table("device"), "endurance", config.endurance_bytes, parse_size);
  read_override(root, "socket_directory", config.socket_directory, root.make_path_parser());
  if (config.socket_directory.native().size() > kMaxSocketDirectoryBytes) {
    root.add_error("socket_directory",
                   fmt::format("{} is longer than {} bytes, the limit for Unix socket paths",
                               config.socket_directory.string(), kMaxSocketDirectoryBytes));
  }
  config.socket_group = root.read_optional<gid_t>("socket_group", parse_group);
  config.throttle = read_throttle_limits(root);
  HostOptions& options = config.options;
  read_override(root, "dirty_fraction", options.dirty_fraction,
                make_real_parser(kMinDirtyFraction, kMaxDirtyFraction));
  config.back_thread_count =
      root.read_optional<std::uint64_t>("back_threads", make_integer_parser(1, kMaxShardCount));
  config.max_paid_iops =
      root.read_optional<std::uint64_t>("max_paid_iops", make_integer_parser(0, kMaxIops));
  if (const auto delay = root.read_optional<Duration>("destage_delay", parse_duration)) {
    options.destage_delay = options.max_destage_delay = *delay;
  }
  read_override(root, "max_destage_delay", options.max_destage_delay, parse_duration);
  if (options.max_destage_delay < options.destage_delay) {
    root.add_error("max_destage_delay", "it must be at least destage_delay");
  }
  read_override(root, "slow_request_threshold", options.slow_request_threshold, parse_duration);
  if (options.slow_request_threshold < std::chrono::milliseconds(20)) {
    root.add_error("slow_request_threshold", "it must be at least 20ms");
  }
  config.recent_data_bytes = root.read_optional<std::uint64_t>("recent_data_size", parse_size);
  read_override(root, "leaf_cache_size", config.leaf_cache_bytes,
                make_size_parser(kMinLeafCacheBytes, kMaxDeviceBytes));
  return config;
}

StorageConfig read_storage(const ConfigTable& root) {
  StorageConfig config{.node = read_sharded_node(root, "storage", "storage.device")};
  ShardedNodeConfig& node = config.node;
  node.device.allocation = FileAllocation::kSparse;
  if (node.drives.empty()) {
    node.drives.push_back(node.device);
  }
  node.shard_count = std::min(node.shard_count, static_cast<std::uint32_t>(node.drives.size()));
  config.throttle = read_throttle_limits(root);
  read_override(root, "scrub_interval", config.scrub_interval, parse_duration);
  if (config.scrub_interval < std::chrono::seconds(1)) {
    root.add_error("scrub_interval", "expected at least 1s");
  }
  return config;
}

MasterKeyOptions read_master_key(const ConfigTable& table) {
  const Parser<std::filesystem::path> parse_path = table.make_path_parser();
  if (!table.has_key("vault_url")) {
    return {.file = table.read_optional("file", parse_path).value_or(*parse_path("master.key"))};
  }
  MasterKeyOptions options{
      .vault_url = table.read_required<std::string>("vault_url", parse_text),
      .vault_token_file = table.read_required("vault_token_file", parse_path),
      .vault_ca_certificate = table.read_optional("vault_ca_certificate", parse_path).value_or("")};
  if (!options.vault_url.starts_with("https://")) {
    table.add_error("vault_url", "expected https://HOST:PORT/v1/MOUNT/data/PATH");
  }
  if (table.read_optional("file", parse_path)) {
    table.add_error("file", "it and vault_url exclude each other");
  }
  return options;
}

ManagerConfig read_manager(const ConfigTable& root) {
  ManagerConfig config{.node = read_node(root, "manager"),
                       .admin_listen_address = root.read_required<NetworkAddress>(
                           "admin_listen_address", parse_address),
                       .etcd_members = read_endpoints(root, "etcd"),
                       .master_key = read_master_key(root.read_table("master_key"))};
  // Under systemd the configuration's directory is read-only, and this variable names another.
  const char* unit_directory = std::getenv("STATE_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  config.state_directory = unit_directory != nullptr
                               ? std::filesystem::path(unit_directory) / config.node.name
                               : *root.make_path_parser()("state-" + config.node.name);
  read_override(root, "state_directory", config.state_directory, root.make_path_parser());
  const ConfigTable table = root.read_table("placement");
  stripe::ControllerOptions& placement = config.placement;
  read_override(table, "eviction_delay", placement.eviction_delay, parse_duration);
  if (placement.eviction_delay < std::chrono::milliseconds(100)) {
    table.add_error("eviction_delay", "expected at least 100ms");
  }
  read_override(table, "replacement_delay", placement.replacement_delay, parse_duration);
  read_override(table, "planned_stop_delay", placement.planned_stop_delay, parse_duration);
  return config;
}

EtcdMemberOptions read_etcd(const ConfigTable& root) {
  EtcdMemberOptions options{
      .name = root.read_required<std::string>("name", parse_name),
      .data_directory = root.read_required("data_directory", root.make_path_parser()),
      .authorized_dns_name = std::string(kEtcdAccessName)};
  read_override(root, "listen_client_address", options.listen_client_address, normalize_address);
  read_override(root, "listen_peer_address", options.listen_peer_address, normalize_address);
  if (const auto program = root.read_optional("program", root.make_path_parser())) {
    options.etcd_program = *program;
  }
  std::set<std::string> names;
  for (const ConfigTable& table : root.read_table_array("members")) {
    options.members.push_back(
        {read_unique_name(table, names),
         table.read_required<std::string>("client_address", normalize_address),
         table.read_required<std::string>("peer_address", normalize_address)});
  }
  if (!root.has_errors() && !names.contains(options.name)) {
    root.add_error("name", fmt::format("no [[members]] table has the name '{}'", options.name));
  }
  options.tls = read_tls(root, {options.name, "etcd"});
  return options;
}

ClientConfig read_client(const ConfigTable& root) {
  return {.managers = read_endpoints(root, "managers"), .tls = read_tls(root, {"", "admin"})};
}

}  // namespace

std::string NodeConfig::format_metrics_url() const {
  if (!metrics_address) {
    return {};
  }
  return fmt::format("http://{}:{}/metrics",
                     (is_wildcard(*metrics_address) ? advertised_address : *metrics_address).host,
                     metrics_address->port);
}

Result<HostConfig> load_host_config(const std::filesystem::path& path) {
  return load_config(path, read_host);
}

Result<StorageConfig> load_storage_config(const std::filesystem::path& path) {
  Result<StorageConfig> config = load_config(path, read_storage);
  if (config.is_ok()) {
    config->path = path;
  }
  return config;
}

Result<ManagerConfig> load_manager_config(const std::filesystem::path& path) {
  return load_config(path, read_manager);
}

Result<EtcdMemberOptions> load_etcd_config(const std::filesystem::path& path) {
  return load_config(path, read_etcd);
}

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  return load_config(path, read_client);
}

CertificateRequest make_certificate_request(const std::string& name, const std::string& role,
                                            std::vector<std::string> hosts) {
  if (role == "manager" || role == "etcd") {
    hosts.emplace_back(kEtcdAccessName);
  }
  return {.name = name, .role = role, .hosts = std::move(hosts)};
}

}  // namespace twinblk
