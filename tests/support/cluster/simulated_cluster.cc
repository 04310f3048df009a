#include "support/cluster/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <list>

#include "backend/api/threaded_backend.h"
#include "backend/attachment/host_backend.h"
#include "backend/node/store/drive_format.h"
#include "backend/node/stripe_server.h"
#include "base/back_thread_count.h"
#include "base/checksum.h"
#include "base/synchronization.h"
#include "host/host_shard.h"
#include "manager/store/metadata_history.h"
#include "manager/store/records.h"
#include "metadata/cluster_binding.h"
#include "metadata/incarnation.h"
#include "proto/stripe_unit.pb.h"
#include "qos/link/link_monitor.h"
#include "rpc/frame.h"
#include "support/cluster/simulated_journal_file.h"
#include "support/simulator/simulated_channel.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

const char* get_role_name(NodeType type) {
  return std::array{"host", "storage", "manager"}.at(to_integer(type));
}

std::string make_address(const std::string& node_name, std::size_t shard_index) {
  return fmt::format("{}:{}", node_name, 7000 + shard_index);
}

std::uint64_t compute_lock_id(const SimulatedNode& node) {
  const std::string text = fmt::format("{} {}", node.name, node.boot_count);
  return compute_crc32c(std::as_bytes(std::span(text)));
}

template <typename Shard>
Future<> record_rejection(SimulatedNode& node, Shard& shard) {
  std::ignore = co_await shard.wait_for_rejection();
  node.is_rejected = true;
}

Future<> write_label_release(SimulatedNode& node, EventLoop& loop, Release release) {
  co_await loop.sleep_for(1ms);
  node.label_release = release;
  loop.get_cluster_version().set_release(release);
}

// The labels of one shard's drives. A wiped drive has a new id, and so loses its label. Cache
// devices have none, as in the first release.
class SimulatedLabels final : public ClusterBinding {
 public:
  SimulatedLabels(std::map<std::uint64_t, std::uint64_t>& cluster_ids,
                  std::vector<const SimulatedDevice*> drives, std::uint64_t foreign_cluster_id)
      : cluster_ids_(cluster_ids), drives_(std::move(drives)), cluster_id_(foreign_cluster_id) {
    for (const SimulatedDevice* drive : drives_) {
      if (cluster_id_ == 0) {
        cluster_id_ = cluster_ids_[read_drive_id(drive->take_snapshot())];
      }
    }
  }

  std::uint64_t get_cluster_id() const override { return cluster_id_; }
  void confirm_cluster(std::uint64_t cluster_id) override {
    for (const SimulatedDevice* drive : drives_) {
      if (const std::uint64_t drive_id = read_drive_id(drive->take_snapshot())) {
        cluster_ids_[drive_id] = cluster_id;
      }
    }
  }

 private:
  std::map<std::uint64_t, std::uint64_t>& cluster_ids_;
  std::vector<const SimulatedDevice*> drives_;
  std::uint64_t cluster_id_;
};

}  // namespace

std::uint64_t read_drive_id(const SimulatedDevice::Snapshot& contents) {
  if (!contents.contains(0) || !contents.contains(1)) {
    return 0;
  }
  const Result<stripe::DriveSuperblock> superblock =
      stripe::decode_superblocks(concatenate_buffers({contents.at(0), contents.at(1)}));
  return superblock.is_ok() ? to_integer(superblock->drive_id) : 0;
}

struct NodeProcess final : ExportFactory {
  NodeProcess(SimulatedCluster& cluster, const SimulatedNode& node, SimulatedClockOptions clock,
              SimulatedCluster::ExportHandler handler)
      : loop(cluster.get_simulator(), node.name, clock),
        network(cluster.get_fabric(), loop, {node.configured_name, get_role_name(node.type)},
                node.name),
        host_name(node.configured_name),
        store(cluster.get_metadata_server(), loop),
        sockets(cluster.get_sockets()),
        export_handler(std::move(handler)) {}

  ~NodeProcess() override {
    for (const std::function<void()>& cancel_operation : operation_cancellers) {
      cancel_operation();
    }
    stopped.notify_all();
  }

  Result<std::unique_ptr<Export>> create_export(const ExportName& name,
                                                BlockVolume& volume) override {
    return sockets.listen_on_path(get_nbd_socket_path(name), loop, volume,
                                  export_handler(host_name, name.volume_name, loop, volume));
  }

  std::string get_nbd_socket_path(const ExportName& name) const override {
    return fmt::format("/{}/{}.{}.nbd", loop.get_process().get_name(), name.volume_name,
                       name.instance);
  }

  // For a cluster that began with the previous release.
  void load_cluster_version(SimulatedNode& node) {
    ClusterVersion& version = loop.get_cluster_version();
    version.set_program_release(node.installed_release);
    version.set_release(node.label_release);
    if (node.type != NodeType::kManager) {
      version.set_label_writer([this, &node](Release release) {
        label_write = write_label_release(node, loop, release);
      });
    }
  }

  // A shard with a foreign drive has only empty ones beside it.
  SimulatedDevice& select_device(const SimulatedNode& node, std::uint32_t index,
                                 bool is_first = true) {
    SimulatedDevice& own_device = *node.devices[index];
    if (!node.foreign_device) {
      return own_device;
    }
    SimulatedDevice& device = *foreign_devices.emplace_back(
        std::make_unique<SimulatedDevice>(loop, own_device.get_size_bytes()));
    if (is_first) {
      device.restore_snapshot(*node.foreign_device);
    }
    return device;
  }

  qos::LinkMonitor& create_link_monitor() {
    return link_monitors.emplace_back(loop, link_scheduler, read_simulated_send_queue);
  }

  static Future<> stop_host_shard(HostShard& shard, bool is_announced) {
    if (is_announced) {
      co_await shard.announce_stop();
    }
    co_await shard.stop_and_save_cache();
  }

  Future<> stop_host_shards(bool is_announced) {
    co_await loop.yield();
    startup = {};
    std::vector<Future<>> stops;
    stops.reserve(host_shards.size());
    for (const std::unique_ptr<HostShard>& shard : host_shards) {
      stops.push_back(stop_host_shard(*shard, is_announced));
    }
    for (const std::unique_ptr<stripe::StripeServer>& server : stripe_servers) {
      stops.push_back(is_announced ? server->announce_stop() : Future<>::make_ready());
    }
    for (Future<>& stop : stops) {
      co_await stop;
    }
    stopped.notify_all();
  }

  SimulatedEventLoop loop;
  SimulatedNetwork network;
  std::string host_name;
  SimulatedMetadataStore store;
  SimulatedSockets& sockets;
  SimulatedCluster::ExportHandler export_handler;
  std::vector<std::function<void()>> operation_cancellers;
  Condition stopped;
  std::vector<std::unique_ptr<SimulatedDevice>> foreign_devices;
  std::vector<std::unique_ptr<ClusterBinding>> labels;
  std::vector<std::unique_ptr<JournalFile>> journal_files;
  qos::LinkScheduler link_scheduler;
  std::list<qos::LinkMonitor> link_monitors;                  // One for each shard and back thread.
  std::vector<std::shared_ptr<HostBackend>> shared_backends;  // By back thread.
  std::optional<ThreadAssignment> thread_assignment;
  std::vector<std::unique_ptr<HostBackend>> backends;
  std::vector<std::unique_ptr<HostShard>> host_shards;
  std::vector<std::unique_ptr<stripe::StripeServer>> stripe_servers;
  std::unique_ptr<Manager> manager;
  std::vector<Future<>> rejections;
  Future<> label_write;
  Future<> startup;
  bool is_stopping = false;
  Future<> shutdown;
};

SimulatedCluster::SimulatedCluster(Simulator& simulator, ClusterOptions options,
                                   ExportHandler export_handler)
    : simulator_(simulator),
      options_(options),
      export_handler_(std::move(export_handler)),
      operator_loop_(simulator, "operator", {.offset = 0s}),
      fabric_(simulator, options.network),
      metadata_server_(simulator, options.metadata) {
  if (!options.is_finalized) {
    operator_loop_.get_cluster_version().set_release(kPreviousRelease);
    proto::GenerationRecord generation;
    generation.set_format_version(to_integer(kPreviousRelease));
    generation.set_cluster_id(simulator.get_random().generate() | 1);
    Transaction transaction;
    add_conditional_write(transaction, kGenerationKey, generation);
    CHECK(metadata_server_.commit(transaction).is_ok());
  }
  for (std::size_t index = 0; index < options.manager_count; ++index) {
    const std::string name = fmt::format("manager{}", index);
    manager_endpoints_.push_back({name, make_address(name, 0)});
  }
  for (const auto& [type, count] : {std::pair{NodeType::kManager, options.manager_count},
                                    std::pair{NodeType::kStorage, options.storage_count},
                                    std::pair{NodeType::kHost, options.host_count}}) {
    for (std::size_t index = 0; index < count; ++index) {
      add_node(type, type == NodeType::kStorage && options.storage_rack_count != 0
                         ? fmt::format("storage-rack{}", index % options.storage_rack_count)
                         : fmt::format("rack{}", index % options.rack_count));
    }
  }
}

SimulatedNode& SimulatedCluster::get_node(const std::string& name) {
  const auto node = std::ranges::find(nodes_, name, [](const auto& entry) { return entry->name; });
  CHECK(node != nodes_.end(), "no node has name={}", name);
  return **node;
}

bool SimulatedCluster::is_running(const SimulatedNode& node) {
  return node.process && !node.process->loop.is_paused() && !node.is_rejected &&
         !node.foreign_device && !node.foreign_journal;
}

bool SimulatedCluster::is_displaced(const SimulatedNode& node) {
  const Result<proto::NodeRecord> record =
      parse_record<proto::NodeRecord>(metadata_server_.read_key(make_node_key(node.name)));
  return record.is_ok() &&
         std::ranges::any_of(record->shards(), [&](const proto::ShardRecord& shard) {
           return !shard.address().starts_with(node.name + ":");
         });
}

Manager& SimulatedCluster::get_manager(const SimulatedNode& node) const {
  return *node.process->manager;
}

SimulatedProcess& SimulatedCluster::get_process(const SimulatedNode& node) const {
  return node.process->loop.get_process();
}

ClusterVersion& SimulatedCluster::get_cluster_version(const SimulatedNode& node) const {
  return node.process->loop.get_cluster_version();
}

Release SimulatedCluster::read_cluster_release() {
  return decode_release(
      parse_record<proto::GenerationRecord>(metadata_server_.read_key(kGenerationKey))
          ->format_version());
}

std::uint64_t SimulatedCluster::count_stored_bytes() const {
  std::uint64_t stored_bytes = 0;
  for (const std::unique_ptr<SimulatedNode>& node : nodes_) {
    if (!node->process) {
      continue;
    }
    for (const std::unique_ptr<stripe::StripeServer>& server : node->process->stripe_servers) {
      const proto::StripeServerStatus status = server->create_status();
      for (const proto::DriveStatus& drive : status.drives()) {
        if (const stripe::DriveStore* store = server->find_drive(stripe::DriveId{drive.id()})) {
          for (const auto& [group_id, summary] : store->get_group_summaries()) {
            stored_bytes += summary.stored_bytes;
          }
        }
      }
    }
  }
  return stored_bytes;
}

std::vector<SimulatedNode*> SimulatedCluster::list_nodes() {
  std::vector<SimulatedNode*> nodes;
  for (const std::unique_ptr<SimulatedNode>& node : nodes_) {
    if (!node->is_decommissioned) {
      nodes.push_back(node.get());
    }
  }
  return nodes;
}

std::vector<SimulatedNode*> SimulatedCluster::list_nodes(NodeType type) {
  std::vector<SimulatedNode*> nodes = nodes_by_type_.at(to_integer(type));
  std::erase_if(nodes, [](const SimulatedNode* node) { return node->is_decommissioned; });
  return nodes;
}

SimulatedNode& SimulatedCluster::add_node(NodeType type, std::string rack) {
  const std::size_t index = nodes_by_type_.at(to_integer(type)).size();
  SimulatedNode& node = *nodes_.emplace_back(std::make_unique<SimulatedNode>(
      SimulatedNode{type, fmt::format("{}{}", get_role_name(type), index), std::move(rack)}));
  nodes_by_type_.at(to_integer(type)).push_back(&node);
  if (type == NodeType::kStorage && options_.storage_shard_count) {
    node.devices.resize(*options_.storage_shard_count);
  } else if (type != NodeType::kManager) {
    node.devices.resize(simulator_.get_random().generate_between(1, options_.max_shard_count));
  }
  node.devices.resize(node.devices.size() * count_devices_per_shard(type));
  create_devices(node);
  start_node(node);
  return node;
}

SimulatedNode& SimulatedCluster::add_duplicate(const SimulatedNode& original) {
  SimulatedNode& node = *duplicates_.emplace_back(std::make_unique<SimulatedNode>(SimulatedNode{
      original.type, fmt::format("{}-{}", original.name, duplicates_.size()), original.rack}));
  node.configured_name = original.configured_name;
  node.devices.resize(original.devices.size() - original.added_drive_count);
  create_devices(node);
  return node;
}

void SimulatedCluster::swap_devices(SimulatedNode& first, SimulatedNode& second) {
  CHECK(!first.process && !second.process);
  for (std::size_t index = 0; index < first.devices.size(); ++index) {
    first.devices[index]->crash(CrashMode::kPowerLoss);
    second.devices[index]->crash(CrashMode::kPowerLoss);
    SimulatedDevice::Snapshot snapshot = first.devices[index]->take_snapshot();
    first.devices[index]->restore_snapshot(second.devices[index]->take_snapshot());
    second.devices[index]->restore_snapshot(std::move(snapshot));
  }
}

void SimulatedCluster::create_devices(SimulatedNode& node) {
  const NodeType type = node.type;
  for (std::unique_ptr<SimulatedDevice>& device : node.devices) {
    device = std::make_unique<SimulatedDevice>(operator_loop_, type == NodeType::kHost
                                                                   ? options_.cache_size_bytes
                                                                   : options_.storage_size_bytes);
    device->get_options() =
        type == NodeType::kHost ? options_.cache_device : options_.storage_device;
  }
  node.journals.resize(node.devices.size());
}

SimulatedDevice& SimulatedCluster::add_drive(SimulatedNode& node) {
  CHECK(!node.process);
  ++node.added_drive_count;
  return *node.devices.emplace_back(std::make_unique<SimulatedDevice>(
      operator_loop_, options_.storage_size_bytes, options_.storage_device));
}

void SimulatedCluster::start_node(SimulatedNode& node) {
  if (node.is_rejected) {
    crash_node(node, CrashMode::kProcessKill);
  }
  if (node.process || node.is_decommissioned) {
    return;
  }
  spdlog::info("starting {} in {} with shard_count={}", node.name, node.rack, node.devices.size());
  RandomSource& random = simulator_.get_random();
  // The extremes are the cases in which a lease margin matters.
  const std::array drifts{-options_.max_clock_drift_ppm, std::int64_t{0},
                          options_.max_clock_drift_ppm};
  const SimulatedClockOptions clock{random.generate_duration(1s, 100h),
                                    random.choose_element(drifts)};
  fabric_.set_powered(node.name, true);
  node.process = std::make_shared<NodeProcess>(*this, node, clock, export_handler_);
  const std::array cpu_models{options_.host_cpu, options_.storage_cpu, options_.manager_cpu};
  if (const std::optional<CpuModel>& model = cpu_models.at(to_integer(node.type))) {
    node.process->loop.get_process().set_cpu_model(*model);
  }
  for (const std::unique_ptr<SimulatedDevice>& device : node.devices) {
    device->set_event_loop(node.process->loop);
  }
  if (!options_.is_finalized) {
    node.process->load_cluster_version(node);
    if (node.label_release > node.installed_release) {
      node.is_rejected = true;
      return;
    }
  }
  node.process->startup = run_process(node);
}

// Restarts a process that fails to start, as a service manager and an operator would.
Future<> SimulatedCluster::run_process(SimulatedNode& node) {
  NodeProcess& process = *node.process;
  co_await process.loop.yield();
  while (true) {
    const bool has_device_errors = std::ranges::any_of(node.devices, [](const auto& device) {
      const SimulatedDeviceOptions& options = device->get_options();
      return options.read_error_probability + options.write_error_probability +
                 options.sync_error_probability >
             0;
    });
    const Status status = co_await start_shards(node);
    if (status.is_ok()) {
      co_return;
    }
    spdlog::warn("{} failed to start: {}", node.name, status);
    process.rejections.clear();
    process.host_shards.clear();
    process.stripe_servers.clear();
    // The operator replaces a device without either superblock, or with many bad sectors.
    const bool is_unusable =
        !has_device_errors && (status.get_message().ends_with("read error at offset=4096") ||
                               std::ranges::any_of(node.devices, [](const auto& device) {
                                 return device->count_unreadable_blocks() > 16;
                               }));
    // An empty device needs space for its superblocks.
    const bool has_empty_device = std::ranges::any_of(
        node.devices, [](const auto& device) { return device->get_written_blocks().size() < 2; });
    const bool is_device_error = has_device_errors ||
                                 (status.get_code() == ErrorCode::kIoError && !is_unusable) ||
                                 (status.get_code() == ErrorCode::kNoSpace && has_empty_device);
    if (!is_device_error && !node.has_corrupt_device) {
      record_violation(make_error(status.get_code(), "{} failed to start: {}", node.name, status));
    }
    for (const std::unique_ptr<SimulatedDevice>& device : node.devices) {
      device->crash(CrashMode::kProcessKill);
      if (!is_device_error && node.has_corrupt_device) {
        device->wipe_contents();
      }
    }
    co_await process.loop.sleep_for(1s);
  }
}

Future<Status> SimulatedCluster::start_shards(SimulatedNode& node) {
  NodeProcess& process = *node.process;
  if (node.type == NodeType::kManager) {
    const std::string address = make_address(node.name, 0);
    Result<std::unique_ptr<Manager>> manager = start_manager(
        process.loop, process.network, process.store,
        {.node_name = node.name,
         .rack = node.rack,
         .listen_address = address,
         .master_key_source = options_.key_source,
         .revocations = node.revocations ? node.revocations : std::make_shared<RevocationStore>()});
    CO_RETURN_IF_ERROR(manager);
    process.manager = *std::move(manager);
  }
  ShardOptions shard{
      .node_name = node.configured_name,
      .rack = node.rack,
      .shard_count = static_cast<std::uint32_t>(node.devices.size() - node.added_drive_count) /
                     count_devices_per_shard(node.type),
      .incarnation = make_incarnation(compute_lock_id(node), process.loop.generate_random()),
      .managers = manager_endpoints_};
  if (node.type == NodeType::kHost) {
    shard.machine_id = compute_crc32c(std::as_bytes(std::span(node.machine_id)));
    shard.boot_id = compute_lock_id(node);
    shard.hardware_ids = {shard.machine_id};
  }
  for (; shard.shard_index < shard.shard_count; ++shard.shard_index) {
    shard.listen_address = shard.advertised_address = make_address(node.name, shard.shard_index);
    shard.journal_file =
        process.journal_files
            .emplace_back(std::make_unique<SimulatedJournalFile>(
                process.loop,
                node.foreign_journal ? *node.foreign_journal : node.journals[shard.shard_index]))
            .get();
    Future<Status> startup = node.type == NodeType::kHost ? start_host_shard(node, shard)
                                                          : start_storage_shard(node, shard);
    const Status status = co_await startup;
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status{};
}

std::uint32_t SimulatedCluster::count_devices_per_shard(NodeType type) const {
  return type == NodeType::kStorage ? options_.stripes.drives_per_shard : 1;
}

Future<Status> SimulatedCluster::start_host_shard(SimulatedNode& node, ShardOptions shard) {
  NodeProcess& process = *node.process;
  const std::uint32_t thread_count =
      count_back_threads(shard.shard_count, 2 * std::uint64_t{shard.shard_count});
  if (!process.thread_assignment) {
    process.thread_assignment.emplace(thread_count);
  }
  std::vector<BackThreadLink> links;
  for (std::uint32_t index = 0; index < thread_count; ++index) {
    if (index == process.shared_backends.size()) {
      const StripeClusterOptions& stripes = options_.stripes;
      qos::LinkMonitor& link = process.create_link_monitor();
      process.shared_backends.push_back(connect_to_backend(
          process.loop,
          backend_filters_[node.name].wrap_network(link.wrap_network(process.network)),
          manager_endpoints_,
          {.map_memory_bytes = stripes.map_memory_bytes,
           .stripe_data_page_count = stripes.stripe_data_page_count,
           .min_merged_block_count = stripes.min_merged_block_count,
           .link = &link}));
    }
    links.push_back(
        {std::make_unique<SimulatedChannel>(process.loop), process.shared_backends[index].get()});
  }
  HostBackend& backend = *process.backends.emplace_back(
      create_threaded_backend(std::move(links), *process.thread_assignment));
  HostOptions options{.shard = shard,
                      .destage_delay = options_.destage_delay,
                      .max_destage_delay = options_.destage_delay,
                      .recent_data_bytes = options_.recent_data_bytes};
  options.usage_file = process.journal_files
                           .emplace_back(std::make_unique<SimulatedJournalFile>(
                               process.loop, node.usage_files[shard.shard_index]))
                           .get();
  if (options_.adjust_host_options) {
    options_.adjust_host_options(options);
  }
  auto startup = twinblk::start_host_shard(process.loop, process.network,
                                           process.select_device(node, shard.shard_index), backend,
                                           process, process.create_link_monitor(), options);
  Result<std::unique_ptr<HostShard>> host = co_await startup;
  CO_RETURN_IF_ERROR(host);
  process.rejections.push_back(record_rejection(node, **host));
  process.host_shards.push_back(*std::move(host));
  co_return Status{};
}

Future<Status> SimulatedCluster::start_storage_shard(SimulatedNode& node, ShardOptions shard) {
  NodeProcess& process = *node.process;
  std::vector<Device*> devices;
  std::vector<const SimulatedDevice*> drives;
  for (std::uint32_t index = shard.shard_index; index < node.devices.size();
       index += shard.shard_count) {
    SimulatedDevice& device = process.select_device(node, index, devices.empty());
    devices.push_back(&device);
    drives.push_back(&device);
  }
  shard.cluster_binding = process.labels
                              .emplace_back(std::make_unique<SimulatedLabels>(
                                  drive_cluster_ids_, drives, node.label_cluster_id))
                              .get();
  auto startup =
      stripe::start_stripe_server(process.loop, process.network, devices,
                                  {.shard = shard, .scrub_interval = options_.scrub_interval});
  Result<std::unique_ptr<stripe::StripeServer>> server = co_await startup;
  CO_RETURN_IF_ERROR(server);
  process.rejections.push_back(record_rejection(node, **server));
  process.stripe_servers.push_back(*std::move(server));
  co_return Status{};
}

void SimulatedCluster::crash_node(SimulatedNode& node, CrashMode mode) {
  if (mode == CrashMode::kProcessKill) {
    spdlog::info("fault: killing {}", node.name);
  } else {
    spdlog::info("fault: power loss of {}", node.name);
    fabric_.set_powered(node.name, false);
    ++node.boot_count;
  }
  node.process.reset();
  node.is_rejected = false;
  for (const std::unique_ptr<SimulatedDevice>& device : node.devices) {
    device->crash(mode);
  }
}

Future<> SimulatedCluster::stop_host(SimulatedNode& node, bool is_announced) {
  if (!node.process || node.process->loop.is_paused() ||
      std::exchange(node.process->is_stopping, true)) {
    co_return;
  }
  spdlog::info("operator: stopping {}", node.name);
  const std::weak_ptr<NodeProcess> process = node.process;
  Future<> stopped = node.process->stopped.wait();
  node.process->shutdown = node.process->stop_host_shards(is_announced);
  co_await stopped;
  if (!process.expired()) {
    crash_node(node, CrashMode::kProcessKill);
  }
}

void SimulatedCluster::set_paused(SimulatedNode& node, bool is_paused) {
  if (!node.process || node.process->loop.is_paused() == is_paused) {
    return;
  }
  spdlog::info("fault: {} is_paused={}", node.name, is_paused);
  if (is_paused) {
    node.process->loop.pause();
  } else {
    node.process->loop.resume();
  }
}

void SimulatedCluster::set_metadata_reachable(SimulatedNode& node, bool is_reachable) {
  spdlog::info("fault: {} is_metadata_reachable={}", node.name, is_reachable);
  if (node.process) {
    node.process->store.set_available(is_reachable);
  }
}

void SimulatedCluster::set_units_reachable(const SimulatedNode& host, bool is_reachable) {
  spdlog::info("fault: {} are_units_reachable={}", host.name, is_reachable);
  if (is_reachable) {
    backend_filters_[host.name].release_requests();
  } else {
    backend_filters_[host.name].hold_requests({rpc::get_method_id<proto::WriteUnitRequest>(),
                                               rpc::get_method_id<proto::ReadUnitRequest>()});
  }
}

void SimulatedCluster::wipe_node(SimulatedNode& node) {
  crash_node(node, CrashMode::kPowerLoss);
  spdlog::info("fault: wiping the devices of {}", node.name);
  for (const std::unique_ptr<SimulatedDevice>& device : node.devices) {
    device->wipe_contents();
  }
  std::ranges::fill(node.journals, std::string());
  node.usage_files.clear();
  node.label_release = kPreviousRelease;
  node.has_corrupt_device = false;
  node.damaged_blocks.clear();
}

Manager* SimulatedCluster::choose_manager(std::function<void()> cancel_operation,
                                          Future<>& stopped) {
  std::vector<SimulatedNode*> nodes = list_nodes(NodeType::kManager);
  std::erase_if(nodes, [](const SimulatedNode* node) {
    return !node->process || !node->process->manager || node->process->loop.is_paused();
  });
  if (nodes.empty()) {
    stopped = Future<>::make_ready();
    return nullptr;
  }
  NodeProcess& process = *simulator_.get_random().choose_element(nodes)->process;
  process.operation_cancellers.push_back(std::move(cancel_operation));
  stopped = process.stopped.wait();
  return process.manager.get();
}

Future<Status> SimulatedCluster::decommission_node(SimulatedNode& node, Duration timeout) {
  spdlog::info("operator: draining {}", node.name);
  admin::v1::DrainNodeRequest drain_request;
  drain_request.set_name(node.name);
  Result<admin::v1::Node> result =
      co_await call_manager_with_retries(&Manager::drain_node, drain_request, timeout);
  if (result.is_ok()) {
    spdlog::info("operator: removing {}", node.name);
    admin::v1::RemoveNodeRequest remove_request;
    remove_request.set_name(node.name);
    result = co_await call_manager_with_retries(&Manager::remove_node, remove_request, timeout);
  }
  if (!result.is_ok()) {
    co_return make_error(result.get_status().get_code(), "decommissioning {}: {}", node.name,
                         result.get_status());
  }
  node.is_decommissioned = true;
  wipe_node(node);
  co_return Status{};
}

Future<Result<admin::v1::ClusterStatus>> SimulatedCluster::get_status() {
  return call_manager(&Manager::get_status, admin::v1::GetStatusRequest(), 10s);
}

Future<Status> SimulatedCluster::wait_for_health(std::string expected_health, Duration timeout) {
  const TimePoint deadline = operator_loop_.get_time() + timeout;
  for (Duration delay = 20ms;; delay = std::min<Duration>(delay * 2, 1s)) {
    const Result<admin::v1::ClusterStatus> status = co_await get_status();
    if (status.is_ok() && status->health() == expected_health) {
      co_return Status{};
    }
    if (operator_loop_.get_time() >= deadline) {
      CO_RETURN_IF_ERROR(status);
      co_return make_error(ErrorCode::kTimeout, "health={} instead of {} after timeout_s={}: {}",
                           status->health(), expected_health, timeout / 1s,
                           fmt::join(status->problems(), "; "));
    }
    co_await operator_loop_.sleep_for(delay);
  }
}

void SimulatedCluster::record_violation(Status violation) {
  if (violation_.is_ok() && !violation.is_ok()) {
    spdlog::error("violation: {}", violation);
    violation_ = std::move(violation);
  }
}

}  // namespace twinblk
