#include "app/daemon/daemons.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <random>

#include "app/daemon/added_drives.h"
#include "app/daemon/disk_journal_file.h"
#include "app/daemon/heap_reserve.h"
#include "app/daemon/machine_identity.h"
#include "app/daemon/node_device.h"
#include "app/daemon/process_restart.h"
#include "app/daemon/revocation_follower.h"
#include "app/daemon/socket_export_factory.h"
#include "app/daemon/storage_drives.h"
#include "app/daemon/threads/back_thread.h"
#include "app/daemon/threads/log_thread.h"
#include "app/daemon/threads/shard_threads.h"
#include "app/daemon/threads/threaded_network.h"
#include "backend/attachment/host_backend.h"
#include "backend/node/stripe_server.h"
#include "base/back_thread_count.h"
#include "host/frontend/export_socket.h"
#include "host/frontend/vhost_user/holder/holder_supervisor.h"
#include "io/detached_thread.h"
#include "io/file_descriptor.h"
#include "io/loop/reactor.h"
#include "io/machine.h"
#include "io/tls/trust_follower.h"
#include "manager/api/admin_server.h"
#include "manager/etcd/etcd_store.h"
#include "manager/manager.h"
#include "metadata/incarnation.h"
#include "metrics/metrics_server.h"
#include "metrics/resource_metrics.h"
#include "qos/link/link_monitor.h"
#include "qos/tuning.h"

namespace twinblk {
namespace {

// The shards get this part of `leaf_cache_size`, for the volumes that no back thread has.
constexpr std::uint64_t kShardLeafCacheDivisor = 8;

constexpr Duration kShardScrapeTimeout = std::chrono::seconds(2);
// Below the default timeout of Prometheus, and above that of a survey with silent nodes.
constexpr Duration kManagerScrapeTimeout = std::chrono::seconds(8);
// One drive write a day for five years.
constexpr std::uint64_t kDefaultDriveWriteCount = 1825;

void prepare_process(const std::string& node_name, const std::string& log_level) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(node_name));
  set_log_pattern();
  spdlog::set_level(spdlog::level::from_str(log_level));
  ::umask(S_IRWXG | S_IRWXO);
  std::signal(SIGPIPE, SIG_IGN);
  raise_file_limit();
}

Status create_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return error ? make_file_error("create", path.native(), error.value()) : Status();
}

std::function<Status()> make_metrics_starter(MetricsServer& metrics, const NodeConfig& config) {
  return [&] {
    return config.metrics_address ? metrics.listen(config.metrics_address->format_address())
                                  : Status();
  };
}

// What the shards of one host or storage process share.
class ShardedNode {
 public:
  static Result<ShardedNode> open(ShardedNodeConfig config, DeviceRole role) {
    prepare_process(config.name, config.log_level);
    start_log_thread();
    start_detached_thread(std::bind_front(follow_peer_trust, config.tls));
    // A new process closes its inherited descriptors, which can block for a hung device's file.
    if (role == DeviceRole::kCache) {
      start_detached_thread(vhost_user::supervise_connection_holder);
    }
    Result<StateDirectory> state = lock_state_directory(config.state_directory, config.name);
    RETURN_IF_ERROR(state);
    config.state_directory = state->path;
    if (!config.drives.empty()) {
      Result<std::vector<NodeDevice>> drives = open_storage_drives(config);
      RETURN_IF_ERROR(drives);
      // The node is registered with the shard count that a released version gave its device.
      for (const NodeDevice& drive : *drives) {
        if (drive.get_shard_count() > 1) {
          config.shard_count = drive.get_shard_count();
        }
      }
      return ShardedNode(config, *std::move(drives), std::move(state->lock));
    }
    Result<NodeDevice> device = NodeDevice::open(config, role);
    RETURN_IF_ERROR(device);
    config.shard_count = device->get_shard_count();
    std::vector<NodeDevice> devices;
    devices.push_back(*std::move(device));
    return ShardedNode(config, std::move(devices), std::move(state->lock));
  }

  const std::filesystem::path& get_state_directory() const { return config_.state_directory; }
  std::uint32_t get_shard_count() const { return config_.shard_count; }
  // The one device that the shards divide, or a stripe server's drives.
  const std::vector<NodeDevice>& get_devices() const { return devices_; }

  std::uint64_t divide_among_shards(std::uint64_t total) const {
    return divide_rounding_up(total, get_shard_count());
  }

  // Returns the share of one shard's slice, or of one drive.
  ThrottleLimits divide_limits(ThrottleLimits total) const {
    const std::uint64_t count = std::max<std::uint64_t>(get_shard_count(), devices_.size());
    return {divide_rounding_up(total.operations_per_second, count),
            divide_rounding_up(total.bytes_per_second, count)};
  }

  std::unique_ptr<Device> create_device(UringEventLoop& loop, std::uint32_t shard_index) const {
    return devices_.front().create_shard_device(loop, shard_index);
  }

  std::unique_ptr<ClusterBinding> create_cluster_binding(UringEventLoop& loop) const {
    return devices_.front().create_cluster_binding(loop);
  }

  Result<std::unique_ptr<JournalFile>> open_journal(UringEventLoop& loop,
                                                    std::uint32_t shard_index) const {
    return open_journal_file(
        loop, config_.state_directory / fmt::format("metadata-{}.journal", shard_index));
  }

  Future<> start_revocation_follower(UringEventLoop& loop, Network& network,
                                     std::uint32_t shard_index) const {
    return shard_index == 0 ? follow_revocations(loop, network, config_.managers, *revocations_)
                            : Future<>();
  }

  ShardOptions make_shard_options(std::uint32_t shard_index, JournalFile& journal_file) const {
    return {.node_name = config_.name,
            .rack = config_.rack,
            .shard_index = shard_index,
            .shard_count = get_shard_count(),
            .incarnation = incarnation_,
            .listen_address = config_.listen_address.format_address(shard_index),
            .advertised_address = config_.advertised_address.format_address(shard_index),
            .metrics_url = config_.format_metrics_url(),
            .managers = config_.managers,
            .journal_file = &journal_file,
            .revocations = revocations_.get()};
  }

 private:
  ShardedNode(const ShardedNodeConfig& config, std::vector<NodeDevice> devices,
              FileDescriptor state_lock)
      : config_(config), devices_(std::move(devices)), state_lock_(std::move(state_lock)) {
    std::random_device random_source;
    std::uniform_int_distribution<std::uint64_t> distribution;
    std::uint64_t lock_id = distribution(random_source);
    for (const NodeDevice& device : devices_) {
      lock_id = device.get_lock_id().value_or(lock_id);
      device.join_cluster_version();
    }
    incarnation_ = make_incarnation(lock_id, distribution(random_source));
  }

  ShardedNodeConfig config_;
  std::vector<NodeDevice> devices_;
  FileDescriptor state_lock_;
  std::uint64_t incarnation_ = 0;
  std::shared_ptr<RevocationStore> revocations_ = load_revocations(config_.state_directory);
};

// Never completes, so that the calling coroutine keeps its objects alive until it is destroyed.
Future<Status> serve_until_cancelled(const std::string& address) {
  spdlog::info("listening on {}", address);
  return {};
}

// A name that is in use is an error in the configuration. Its exit code keeps the service manager
// from restarting the process, which would take the name whenever the other one was silent.
Future<Status> serve_until_rejected(std::string address, Future<Status> rejection) {
  spdlog::info("listening on {}", address);
  const Status status = co_await rejection;
  co_return make_error(ErrorCode::kInvalidArgument, "{}", status);
}

Result<std::shared_ptr<HostBackend>> connect_host_to_backend(const ShardedNodeConfig& config,
                                                             std::uint64_t reserve_bytes,
                                                             std::uint64_t leaf_cache_bytes,
                                                             qos::LinkScheduler& link_scheduler,
                                                             UringEventLoop& loop) {
  struct Transport {
    std::unique_ptr<Network> network;
    std::optional<qos::LinkMonitor> link;
  };
  reserve_thread_heap(reserve_bytes);
  auto network = create_tls_network(loop, config.tls);
  RETURN_IF_ERROR(network);
  const auto transport = std::make_shared<Transport>(*std::move(network));
  qos::LinkMonitor& link = transport->link.emplace(loop, link_scheduler);
  return connect_to_backend(loop, {transport, &link.wrap_network(*transport->network)},
                            config.managers,
                            {.max_leaf_cache_bytes = leaf_cache_bytes, .link = &link});
}

Status start_back_threads(const HostConfig& config, const ShardThreadOptions& options,
                          std::uint32_t shard_count, std::uint64_t device_bytes,
                          qos::LinkScheduler& link_scheduler, BackThreads& threads) {
  const std::uint64_t reserve_bytes =
      compute_back_thread_reserve_bytes(device_bytes / options.service_thread_count);
  const std::uint64_t thread_leaf_cache_bytes =
      config.leaf_cache_bytes - config.leaf_cache_bytes / kShardLeafCacheDivisor;
  for (std::uint32_t index = 0; index < options.service_thread_count; ++index) {
    RETURN_IF_ERROR(threads.start_thread(
        {.name = fmt::format("back{}", index),
         .poll_duration = options.poll_duration,
         .cpus = options.get_service_cpus(shard_count, index)},
        std::bind_front(connect_host_to_backend, std::cref(config.node), reserve_bytes,
                        thread_leaf_cache_bytes / options.service_thread_count,
                        std::ref(link_scheduler))));
  }
  return {};
}

// Runs on the metrics server's thread. The first shard reports the back threads.
void add_host_metrics(const BackThreads& back_threads, const HostResourceMetrics& shard,
                      MetricSet& metrics) {
  add_metrics(metrics, shard);
  for (std::uint32_t index = 0; shard.shard_index == 0 && index < back_threads.get_thread_count();
       ++index) {
    if (const auto duration = back_threads.read_busy_duration(index, kShardScrapeTimeout)) {
      add_metrics(metrics, BackThreadMetrics{*duration, index});
    }
  }
}

Future<Status> serve_host_shard(const HostConfig& config, const ShardedNode& node,
                                BackThreads& back_threads, qos::LinkScheduler& link_scheduler,
                                MetricsServer& metrics, std::span<HostShard*> running_shards,
                                UringEventLoop& loop, std::uint32_t shard_index) {
  std::unique_ptr<Device> device = node.create_device(loop, shard_index);
  reserve_thread_heap(compute_shard_reserve_bytes(device->get_size_bytes()));
  const auto network = create_tls_network(loop, config.node.tls);
  CO_RETURN_IF_ERROR(network);
  const Future<> revocations = node.start_revocation_follower(loop, **network, shard_index);
  if (config.throttle.is_limited()) {
    device = std::make_unique<ThrottledDevice>(loop, std::move(device),
                                               node.divide_limits(config.throttle));
  }
  WearCountingDevice counting_device(loop, *device,
                                     config.endurance_bytes != 0
                                         ? node.divide_among_shards(config.endurance_bytes)
                                         : kDefaultDriveWriteCount * device->get_size_bytes());
  SocketExportFactory export_factory(loop, config.node.name, config.socket_directory,
                                     config.socket_group);
  HostOptions options = config.options;
  options.on_device_recovery = restart_for_recovered_device;
  const auto journal_file = node.open_journal(loop, shard_index);
  CO_RETURN_IF_ERROR(journal_file);
  options.shard = node.make_shard_options(shard_index, **journal_file);
  // The host serves without it.
  const auto usage_file = open_journal_file(
      loop, node.get_state_directory() / fmt::format("usage-{}.journal", shard_index));
  options.usage_file = usage_file.is_ok() ? usage_file->get() : nullptr;
  const std::unique_ptr<ClusterBinding> cluster_binding = node.create_cluster_binding(loop);
  options.shard.cluster_binding = cluster_binding.get();
  const proto::MachineIdentity machine = read_machine_identity(config.socket_directory);
  options.shard.machine_id = machine.machine_id();
  options.shard.boot_id = machine.boot_id();
  options.shard.earlier_boot_ids = record_boot_id(node.get_state_directory(), machine.boot_id());
  options.shard.hardware_ids = read_hardware_ids();
  options.shard.max_paid_iops =
      config.max_paid_iops.value_or(qos::kHostShardIops * node.get_shard_count());
  if (config.recent_data_bytes) {
    options.recent_data_bytes = node.divide_among_shards(*config.recent_data_bytes);
  }
  auto streaming_network_creation = create_threaded_network(loop, config.node.tls);
  const auto streaming_network = co_await streaming_network_creation;
  CO_RETURN_IF_ERROR(streaming_network);
  qos::LinkMonitor link(loop, link_scheduler);
  // A backend makes its monitor hold bulk data, which mirrored records must not wait for.
  qos::LinkMonitor backend_link(loop, link_scheduler);
  const std::shared_ptr<HostBackend> own_backend = connect_to_backend(
      loop, {std::shared_ptr<Network>(), &backend_link.wrap_network(**network)},
      config.node.managers,
      {.map_memory_bytes = node.divide_among_shards(StripeBackendOptions().map_memory_bytes),
       .max_leaf_cache_bytes =
           config.leaf_cache_bytes / kShardLeafCacheDivisor / node.get_shard_count(),
       .link = &backend_link});
  const std::unique_ptr<HostBackend> backend =
      back_threads.connect_shard(loop, {shard_index, own_backend.get()});
  options.streaming_network = streaming_network->get();
  const auto shard = co_await start_host_shard(loop, **network, counting_device, *backend,
                                               export_factory, link, options);
  CO_RETURN_IF_ERROR(shard);
  running_shards[shard_index] = shard->get();
  const Future<> scrapes = metrics.serve_shard(loop, **network, shard_index, [&] {
    return Future<MetricsServer::Snapshot>::make_ready(
        std::bind_front(add_host_metrics, std::cref(back_threads),
                        HostResourceMetrics{(*shard)->collect_metrics(), counting_device.get_wear(),
                                            loop.get_reactor()->get_statistics(), shard_index,
                                            link_scheduler.get_statuses(loop.get_time())}));
  });
  Future<Status> service =
      serve_until_rejected(options.shard.listen_address, (*shard)->wait_for_rejection());
  co_return co_await service;
}

Future<> stop_host_shard(HostShard* shard) {
  if (shard != nullptr) {
    co_await shard->announce_stop();
    co_await shard->stop_and_save_cache();
  }
}

// Lets a test change the speed of a modelled device by replacing the configuration file.
Future<> follow_throttle_limits(StorageConfig config, const ShardedNode& node, EventLoop& loop,
                                ThrottledDevice& device) {
  std::error_code error;
  auto write_time = std::filesystem::last_write_time(config.path, error);
  while (true) {
    device.set_limits(node.divide_limits(config.throttle));
    co_await loop.sleep_for(std::chrono::milliseconds(100));
    const auto latest_time = std::filesystem::last_write_time(config.path, error);
    if (std::exchange(write_time, latest_time) != latest_time) {
      if (const Result<StorageConfig> latest = load_storage_config(config.path); latest.is_ok()) {
        config.throttle = latest->throttle;
      } else {
        spdlog::warn("keeping the device's limits: {}", latest.get_status());
      }
    }
  }
}

// The result follows the configured limits, if any. Destroy it before `device`.
Future<> apply_throttle(const StorageConfig& config, const ShardedNode& node, EventLoop& loop,
                        std::unique_ptr<Device>& device) {
  if (!config.throttle.is_limited()) {
    return {};
  }
  auto throttled = std::make_unique<ThrottledDevice>(loop, std::move(device), ThrottleLimits());
  Future<> limit_updates = follow_throttle_limits(config, node, loop, *throttled);
  device = std::move(throttled);
  return limit_updates;
}

// One storage shard's devices. They outlive its server.
struct ShardDrives {
  Device& add_device(std::unique_ptr<Device> device) {
    limit_updates.push_back(apply_throttle(config, node, loop, device));
    return *devices.emplace_back(std::move(device));
  }

  const StorageConfig& config;
  const ShardedNode& node;
  UringEventLoop& loop;
  std::deque<AddedDrives::Drive> added_drives;
  std::vector<std::unique_ptr<Device>> devices;
  std::vector<Future<>> limit_updates;
};

Future<> serve_added_drives(AddedDrives& additions, std::uint32_t shard_index, ShardDrives& drives,
                            stripe::StripeServer& server) {
  while (true) {
    std::optional<AddedDrives::Drive> addition = additions.take_drive(shard_index);
    if (auto paths = additions.take_configured_paths(shard_index)) {
      server.set_configured_paths(*std::move(paths));
    }
    if (!addition) {
      co_await drives.loop.sleep_for(std::chrono::milliseconds(250));
      continue;
    }
    const AddedDrives::Drive& drive = drives.added_drives.emplace_back(*std::move(addition));
    const std::filesystem::path& path = drive.config.drives.front().path;
    Device& device =
        drives.add_device(create_drive_device(drives.loop, drive.config, drive.devices, {}));
    const Status status = co_await server.add_drive(device, locate_drive(path));
    if (!status.is_ok()) {
      spdlog::error("cannot add drive {}: {}", path.native(), status);
    }
  }
}

Future<> stop_storage_shard(stripe::StripeServer* server) {
  return server != nullptr ? server->announce_stop() : Future<>::make_ready();
}

Future<Status> serve_storage_shard(const StorageConfig& config, const ShardedNode& node,
                                   AddedDrives& additions, MetricsServer& metrics,
                                   std::span<stripe::StripeServer*> running_servers,
                                   UringEventLoop& loop, std::uint32_t shard_index) {
  const auto network = create_tls_network(loop, config.node.tls);
  CO_RETURN_IF_ERROR(network);
  const Future<> revocations = node.start_revocation_follower(loop, **network, shard_index);
  ShardDrives drives{.config = config, .node = node, .loop = loop};
  std::vector<Device*> devices;
  std::vector<stripe::DriveLocation> locations;
  std::vector<std::unique_ptr<ClusterBinding>> bindings;
  const std::vector<DriveRegion> regions = list_drive_regions(node.get_devices());
  for (std::size_t index = shard_index; index < regions.size(); index += node.get_shard_count()) {
    const std::filesystem::path& path = config.node.drives[regions[index].device_index].path;
    devices.push_back(&drives.add_device(
        create_drive_device(loop, config.node, node.get_devices(), regions[index])));
    locations.push_back(locate_drive(path));
    bindings.push_back(
        node.get_devices()[regions[index].device_index].create_cluster_binding(loop));
  }
  const auto cluster_binding = combine_cluster_bindings(std::move(bindings));
  const auto journal_file = node.open_journal(loop, shard_index);
  CO_RETURN_IF_ERROR(journal_file);
  stripe::StripeServerOptions options{.shard = node.make_shard_options(shard_index, **journal_file),
                                      .scrub_interval = config.scrub_interval};
  options.shard.cluster_binding = cluster_binding.get();
  options.locations = std::move(locations);
  const auto server = co_await stripe::start_stripe_server(loop, **network, devices, options);
  CO_RETURN_IF_ERROR(server);
  running_servers[shard_index] = server->get();
  const Future<> drive_additions = serve_added_drives(additions, shard_index, drives, **server);
  const Future<> scrapes = metrics.serve_shard(loop, **network, shard_index, [&] {
    return MetricsServer::make_snapshot((*server)->create_status());
  });
  Future<Status> service =
      serve_until_rejected(options.shard.listen_address, (*server)->wait_for_rejection());
  co_return co_await service;
}

Future<MetricsServer::Snapshot> collect_manager_metrics(Manager& manager) {
  Future<Result<admin::v1::ClusterStatus>> query =
      get_status_with_log_state(manager, {}, kManagerScrapeTimeout, flush_log);
  Result<admin::v1::ClusterStatus> status = co_await query;
  if (!status.is_ok()) {
    co_return nullptr;
  }
  co_return co_await MetricsServer::make_snapshot(*std::move(status));
}

Future<Status> serve_manager(const ManagerConfig& config, MetricsServer& metrics,
                             UringEventLoop& loop) {
  const NodeConfig& node = config.node;
  const auto network = create_tls_network(loop, node.tls);
  CO_RETURN_IF_ERROR(network);
  const auto store = create_etcd_store(loop, {.members = config.etcd_members, .tls = node.tls});
  CO_RETURN_IF_ERROR(store);
  const ManagerOptions options{
      .node_name = node.name,
      .rack = node.rack,
      .listen_address = node.listen_address.format_address(),
      .advertised_address = node.advertised_address.format_address(),
      .metrics_url = node.format_metrics_url(),
      .placement = config.placement,
      .master_key_source = create_master_key_source(loop, config.master_key),
      .get_unix_time_ms =
          [] {
            return std::chrono::system_clock::now().time_since_epoch() /
                   std::chrono::milliseconds(1);
          },
      .revocations = load_revocations(config.state_directory)};
  const auto manager = start_manager(loop, **network, **store, options);
  CO_RETURN_IF_ERROR(manager);
  const auto admin_server = start_admin_server(
      loop, **manager, config.admin_listen_address.format_address(), node.tls, flush_log);
  CO_RETURN_IF_ERROR(admin_server);
  const Future<> scrapes =
      metrics.serve_shard(loop, **network, 0, [&] { return collect_manager_metrics(**manager); });
  co_return co_await serve_until_cancelled(options.listen_address);
}

}  // namespace

Status run_host_daemon(const HostConfig& config) {
  const Result<ShardedNode> node = ShardedNode::open(config.node, DeviceRole::kCache);
  RETURN_IF_ERROR(node);
  RETURN_IF_ERROR(create_socket_directory(config.socket_directory, config.socket_group));
  remove_stale_export_sockets(config.socket_directory);
  std::vector<HostShard*> shards(node->get_shard_count());  // Each is used by its own thread.
  ShardThreadOptions options = config.node.threads;
  options.service_thread_count = static_cast<std::uint32_t>(config.back_thread_count.value_or(
      count_back_threads(node->get_shard_count(),
                         options.cpus.empty() ? count_available_cores() : options.cpus.size())));
  qos::LinkScheduler link_scheduler;
  BackThreads back_threads(options.service_thread_count);
  MetricsServer metrics(node->get_shard_count(), kShardScrapeTimeout);
  const auto start_services = [&]() -> Status {
    RETURN_IF_ERROR(make_metrics_starter(metrics, config.node)());
    return start_back_threads(config, options, node->get_shard_count(),
                              node->get_devices().front().get_size_bytes(), link_scheduler,
                              back_threads);
  };
  return run_shard_threads(
      node->get_shard_count(), options, start_services,
      std::bind_front(serve_host_shard, std::cref(config), std::cref(*node), std::ref(back_threads),
                      std::ref(link_scheduler), std::ref(metrics), std::span(shards)),
      [&shards](std::uint32_t index) { return stop_host_shard(shards[index]); });
}

Status run_storage_daemon(const StorageConfig& config) {
  AddedDrives::block_reload_signal();
  const Result<ShardedNode> node = ShardedNode::open(config.node, DeviceRole::kStorage);
  RETURN_IF_ERROR(node);
  MetricsServer metrics(node->get_shard_count(), kShardScrapeTimeout);
  const auto additions =
      std::make_shared<AddedDrives>(config, node->get_shard_count(), node->get_devices());
  start_detached_thread([additions] { additions->reload_on_signals(); });
  // Each is used by its own thread.
  std::vector<stripe::StripeServer*> servers(node->get_shard_count());
  return run_shard_threads(
      node->get_shard_count(), config.node.threads, make_metrics_starter(metrics, config.node),
      std::bind_front(serve_storage_shard, std::cref(config), std::cref(*node),
                      std::ref(*additions), std::ref(metrics), std::span(servers)),
      [&servers](std::uint32_t index) { return stop_storage_shard(servers[index]); });
}

Status run_manager_daemon(const ManagerConfig& config) {
  prepare_process(config.node.name, config.node.log_level);
  start_log_thread(/*should_reserve_space=*/true);
  start_detached_thread(std::bind_front(follow_peer_trust, config.node.tls));
  MetricsServer metrics(1, kManagerScrapeTimeout);
  return run_shard_threads(
      1, {}, make_metrics_starter(metrics, config.node),
      [&](UringEventLoop& loop, std::uint32_t) { return serve_manager(config, metrics, loop); });
}

Status run_etcd_daemon(const EtcdMemberOptions& options) {
  prepare_process(options.name, "info");
  RETURN_IF_ERROR(create_private_directory(options.data_directory));
  return run_etcd_member(options);
}

void raise_file_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace twinblk
