#include "host/host_shard.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <tuple>

#include "host/device/cache_device.h"
#include "host/mirror/log_scrubber.h"
#include "host/orphaned_guests.h"
#include "host/snapshot/snapshot_exporter.h"
#include "host/transfer/transfer_service.h"
#include "host/volume/volume_registry.h"
#include "metadata/lease/capability_fetcher.h"
#include "metadata/shard_registration.h"
#include "qos/link/link_monitor.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

class RunningHostShard final : public HostShard {
 public:
  RunningHostShard(EventLoop& loop, Network& network, std::unique_ptr<CacheDevice> device,
                   HostBackend& backend, ExportFactory& export_factory, qos::LinkMonitor& link,
                   HostOptions options, std::unique_ptr<Listener> listener)
      : loop_(loop),
        options_(std::move(options)),
        device_(std::move(device)),
        monitor_(loop, options_.slow_request_threshold),
        link_(link),
        rpc_client_(loop, link.wrap_network(network),
                    options_.streaming_network != nullptr
                        ? &link.wrap_network(*options_.streaming_network)
                        : nullptr),
        journal_(loop, rpc_client_, options_.shard,
                 {.list_log_epochs = [this] { return list_log_epochs(); },
                  .describe_device = [this] { return describe_device(); }}),
        manager_(loop, rpc_client_, options_.shard.managers, &journal_),
        registration_(loop, manager_, options_.shard),
        capability_fetcher_(loop, rpc_client_, manager_),
        backend_(backend) {
    start_server(network, std::move(listener));
    rejection_ = stop_after_rejection();
    startup_ = register_and_serve(export_factory);
    restarts_ = restart_after_restores(network, export_factory);
  }

  Future<> announce_stop() override {
    is_stopping_ = true;
    if (copy_service_) {
      // A rejection destroys the services, and cancels planned_stop_ first.
      Future<Status> rejection = registration_.wait_for_rejection();
      planned_stop_ = run_planned_stop();
      co_await wait_for_any(planned_stop_, rejection);
    }
  }

  Future<> stop_and_save_cache() override {
    restarts_ = {};
    server_.reset();
    if (registry_) {
      registry_->keep_cached_blocks();
      image_cache_->keep_cached_blocks();
    }
    stop_services();
    return device_->save_read_cache();
  }

  Future<Status> wait_for_rejection() override {
    Status status = co_await registration_.wait_for_rejection();
    if (is_stopping_) {
      // The caller would destroy this object while the stop still uses it.
      Promise<void> never_fulfilled;
      co_await never_fulfilled.get_future();
    }
    co_return status;
  }

  HostMetrics collect_metrics() const override {
    const Result<WriteLog*> log = device_->get_log();
    HostMetrics metrics{.log_cost_bytes = log.is_ok() ? (*log)->get_total_cost_bytes() : 0,
                        .log_limit_bytes = device_->get_dirty_limit_bytes(),
                        .requests = monitor_.get_statistics()};
    if (registry_) {
      registry_->fill_metrics(metrics);
    }
    return metrics;
  }

 private:
  Future<> run_planned_stop() {
    co_await copy_service_->announce_stop();
    co_await registry_->seal_open_fragments();
  }

  void start_server(Network& network, std::unique_ptr<Listener> listener) {
    server_.emplace(loop_);
    server_->require_capabilities(network);
    server_->report_certificate_lifetime(network);
    registration_.register_methods(*server_);
    server_->set_starting(true);
    server_->start(std::move(listener));
  }

  // I9: the device generation from a discarded registration may be that of a lost device.
  Future<> restart_after_restores(Network& network, ExportFactory& export_factory) {
    while (true) {
      co_await journal_.wait_for_lost_registration();
      if (is_stopping_) {
        server_.reset();
        co_return;
      }
      stop_services();
      while (!server_ && !is_stopping_) {
        Result<std::unique_ptr<Listener>> listener = network.listen(options_.shard.listen_address);
        if (listener.is_ok()) {
          start_server(network, *std::move(listener));
          startup_ = register_and_serve(export_factory);
        } else {
          spdlog::warn("{}", listener.get_status());
          co_await loop_.sleep_for(std::chrono::seconds(1));
        }
      }
    }
  }

  void stop_services() {
    planned_stop_ = {};
    startup_ = {};
    scrub_ = {};
    orphaned_guests_ = {};
    server_.reset();
    snapshot_exporter_.reset();
    registry_.reset();
    context_.reset();
    transfer_service_.reset();
    image_cache_.reset();
    copy_service_.reset();
  }

  Future<> stop_after_rejection() {
    std::ignore = co_await registration_.wait_for_rejection();
    restarts_ = {};
    stop_services();
  }

  proto::DeviceOrigin describe_device() const {
    proto::DeviceOrigin origin;
    if (const Result<WriteLog*> log = device_->get_log(); log.is_ok()) {
      origin.set_format_id((*log)->get_format_id());
      for (const VolumeId volume_id : (*log)->list_volumes()) {
        origin.add_volume_ids(to_integer(volume_id));
      }
    }
    return origin;
  }

  std::map<std::uint64_t, std::uint64_t> list_log_epochs() const {
    std::map<std::uint64_t, std::uint64_t> epochs;
    if (const Result<WriteLog*> log = device_->get_log(); log.is_ok()) {
      for (const VolumeId volume_id : (*log)->list_volumes()) {
        for (const FragmentContents& fragment : (*log)->list_fragments(volume_id)) {
          epochs[to_integer(volume_id)] = to_integer(fragment.epoch);
        }
      }
    }
    return epochs;
  }

  // I9: no copy is offered before the managers have compared the device with its high-water mark.
  Future<> register_and_serve(ExportFactory& export_factory) {
    const Result<WriteLog*> log = device_->get_log();
    const std::uint64_t format_id = log.is_ok() ? (*log)->get_format_id() : 0;
    const std::uint64_t high_water_mark = log.is_ok() ? (*log)->get_high_water_mark() : 0;
    const Result<std::uint64_t> device_generation =
        co_await registration_.register_shard(proto::NODE_ROLE_HOST, format_id, high_water_mark);
    if (!device_generation.is_ok()) {
      co_return;
    }
    if (log.is_ok()) {
      co_await (*log)->raise_high_water_mark(registration_.get_required_mark());
    }
    start_services(export_factory, *device_generation);
    server_->set_starting(false);
    if (log.is_ok()) {
      scrub_ = scrub_log(loop_, **log);
    }
    spdlog::info("host={} shard_index={} is serving with device_generation={}",
                 options_.shard.node_name, options_.shard.shard_index, *device_generation);
  }

  void start_services(ExportFactory& export_factory, std::uint64_t device_generation) {
    const ShardOptions& shard = options_.shard;
    const auto size_bytes = static_cast<double>(device_->get_size_bytes());
    copy_service_.emplace(
        loop_, device_->get_log(),
        CopyServiceOptions{
            .incarnation = shard.incarnation,
            .device_generation = device_generation,
            .shard_index = shard.shard_index,
            .shard_count = shard.shard_count,
            .pool_bytes = static_cast<std::uint64_t>(size_bytes * options_.dirty_fraction),
            .total_limit_bytes = device_->get_dirty_limit_bytes(),
            .reserve_space = [this](std::uint64_t bytes) { return device_->reserve_space(bytes); },
            .release_lease =
                [this](VolumeId volume_id, Epoch epoch) {
                  server_->get_access_table().raise_version(to_integer(volume_id),
                                                            to_integer(epoch));
                  registry_->release_lease_below(volume_id, epoch);
                },
            .usage_journal = &usage_journal_});
    proto::Copy identity;
    identity.set_host(shard.node_name);
    identity.set_incarnation(shard.incarnation);
    identity.set_device_generation(device_generation);
    image_cache_.emplace(loop_, shard, rpc_client_, directory_, backend_,
                         device_->get_read_cache());
    context_.emplace(ShardContext{
        .loop = loop_,
        .options = options_,
        .identity = std::move(identity),
        .manager = manager_,
        .transport = {loop_, rpc_client_, directory_, *copy_service_, shard.node_name,
                      shard.managers},
        .backend = backend_,
        .read_cache = device_->get_read_cache(),
        .image_cache = *image_cache_,
        .export_factory = transfer_service_.emplace(export_factory, *server_),
        .monitor = monitor_,
        .link = link_,
        .machine_generation = registration_.get_machine_generation(),
        .dirty_limit_bytes = static_cast<std::uint64_t>(size_bytes * options_.dirty_fraction)});
    registry_.emplace(*context_, *device_, registration_);
    copy_service_->register_methods(*server_);
    image_cache_->register_methods(*server_);
    registry_->register_methods(*server_);
    snapshot_exporter_.emplace(*context_).register_methods(*server_);
    if (shard.shard_index == 0) {
      orphaned_guests_ = fail_orphaned_guests(*context_, export_factory);
    }
  }

  EventLoop& loop_;
  HostOptions options_;
  std::unique_ptr<CacheDevice> device_;
  RequestMonitor monitor_;
  qos::LinkMonitor& link_;
  RpcClient rpc_client_;
  NodeJournal journal_;
  ManagerClient manager_;
  ShardRegistration registration_;
  CapabilityFetcher capability_fetcher_;
  HostBackend& backend_;
  HostDirectory directory_;
  UsageJournal usage_journal_{loop_, options_.usage_file};
  std::optional<CopyService> copy_service_;
  std::optional<ImageCache> image_cache_;
  std::optional<TransferService> transfer_service_;
  std::optional<ShardContext> context_;
  std::optional<VolumeRegistry> registry_;
  std::optional<SnapshotExporter> snapshot_exporter_;
  std::optional<RpcServer> server_;
  bool is_stopping_ = false;
  Future<> scrub_;
  Future<> orphaned_guests_;
  Future<> planned_stop_;
  Future<> startup_;
  Future<> restarts_;
  Future<> rejection_;
};

// The delay limits the rate of the peer's TLS handshakes.
Future<> close_after_delay(EventLoop& loop, [[maybe_unused]] std::unique_ptr<Stream> stream) {
  co_await loop.sleep_for(std::chrono::milliseconds(200));
}

// Shows other hosts that this one runs; see ClientConnection::is_peer_declining().
Future<> decline_connections(EventLoop& loop, Listener& listener) {
  TaskSet streams;
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener.accept();
    streams.add_task(close_after_delay(loop, std::move(stream)));
  }
}

}  // namespace

Future<Result<std::unique_ptr<HostShard>>> start_host_shard(EventLoop& loop, Network& network,
                                                            Device& device, HostBackend& backend,
                                                            ExportFactory& export_factory,
                                                            qos::LinkMonitor& link,
                                                            HostOptions options) {
  Result<std::unique_ptr<Listener>> listener = network.listen(options.shard.listen_address);
  CO_RETURN_IF_ERROR(listener);
  Future<> declining = decline_connections(loop, **listener);
  std::unique_ptr<CacheDevice> cache_device = co_await CacheDevice::open_device(
      loop, device, options.on_device_recovery, options.shard.incarnation);
  declining = {};
  co_return std::make_unique<RunningHostShard>(loop, network, std::move(cache_device), backend,
                                               export_factory, link, std::move(options),
                                               std::move(*listener));
}

}  // namespace twinblk
