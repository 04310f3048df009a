#pragma once

// The configuration files. docs/reference/configuration.md describes every key.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "app/daemon/config/value_parsers.h"
#include "app/daemon/master_key_loader.h"
#include "app/daemon/threads/shard_threads.h"
#include "backend/node/stripe_server.h"
#include "base/status.h"
#include "host/host_shard.h"
#include "io/device/file_device.h"
#include "io/device/throttled_device.h"
#include "io/tls/certificates.h"
#include "io/tls/tls_network.h"
#include "manager/etcd/etcd_member.h"
#include "manager/placement/controller_options.h"

namespace twinblk {

inline constexpr std::uint64_t kMaxShardCount = 64;
inline constexpr std::uint64_t kMinDeviceBytesPerShard = 16 * kMiB;
inline constexpr std::uint64_t kMaxDeviceBytes = 1024 * kTiB;
inline constexpr std::uint64_t kMaxIops = 1'000'000'000;
inline constexpr std::uint64_t kMinLeafCacheBytes = 64 * kKiB;
// Own and mirrored dirty data each take this share, and must leave space for recovery.
inline constexpr double kMinDirtyFraction = 0.01;
inline constexpr double kMaxDirtyFraction = 0.35;

// What hosts, storage nodes and managers have in common.
struct NodeConfig {
  std::string name;
  std::string rack;
  std::string log_level;
  // Shard N adds N to both ports.
  NetworkAddress listen_address;
  NetworkAddress advertised_address;
  TlsOptions tls;
  // Off by default, because it has no TLS (journal/decisions/request-monitoring.md).
  std::optional<NetworkAddress> metrics_address;

  // Empty without a metrics_address.
  std::string format_metrics_url() const;
};

// What hosts and storage nodes have in common.
struct ShardedNodeConfig : NodeConfig {
  std::vector<Endpoint> managers;
  DeviceFileOptions device;
  // Replaces `device` for a storage node. Shard N % shard_count has drive N.
  std::vector<DeviceFileOptions> drives;
  std::filesystem::path state_directory;  // Holds the metadata journals.
  std::uint32_t shard_count = 1;          // A labelled cache device keeps its own count.
  ShardThreadOptions threads;
};

// Memory sizes and throttle limits are totals, which the shards divide equally.
struct HostConfig {
  ShardedNodeConfig node;
  std::filesystem::path socket_directory;
  std::optional<gid_t> socket_group;
  ThrottleLimits throttle;
  HostOptions options;
  // The defaults of these three follow the shard count, which the device's label may override.
  std::optional<std::uint64_t> back_thread_count;
  std::optional<std::uint64_t> max_paid_iops;
  std::optional<std::uint64_t> recent_data_bytes;
  std::uint64_t leaf_cache_bytes = UINT64_MAX;  // For all threads together.
  std::uint64_t endurance_bytes = 0;  // Of the cache device. Zero derives it from the size.
};

struct StorageConfig {
  ShardedNodeConfig node;
  ThrottleLimits throttle;
  Duration scrub_interval = stripe::StripeServerOptions().scrub_interval;
  std::filesystem::path path;  // Of the configuration file.
};

struct ManagerConfig {
  NodeConfig node;
  NetworkAddress admin_listen_address;
  std::vector<Endpoint> etcd_members;
  stripe::ControllerOptions placement;
  MasterKeyOptions master_key;
  std::filesystem::path state_directory;  // Holds the revocations.
};

struct ClientConfig {
  std::vector<Endpoint> managers;
  TlsOptions tls;
};

// These also verify that the certificate has the node's name and role.
Result<HostConfig> load_host_config(const std::filesystem::path& path);
Result<StorageConfig> load_storage_config(const std::filesystem::path& path);
Result<ManagerConfig> load_manager_config(const std::filesystem::path& path);
Result<EtcdMemberOptions> load_etcd_config(const std::filesystem::path& path);
Result<ClientConfig> load_client_config(const std::filesystem::path& path);

// Adds the alternative name that admits managers and etcd members, and no other role, to etcd.
CertificateRequest make_certificate_request(const std::string& name, const std::string& role,
                                            std::vector<std::string> hosts);

}  // namespace twinblk
