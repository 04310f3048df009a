#include "manager/manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>
#include <vector>

#include "manager/command_binding.h"
#include "manager/control/control_service.h"
#include "manager/conversion/converter.h"
#include "manager/images/image_catalog.h"
#include "manager/images/image_creation.h"
#include "manager/images/snapshot_references.h"
#include "manager/keys/key_commands.h"
#include "manager/keys/key_rotation.h"
#include "manager/keys/key_states.h"
#include "manager/keys/master_keys.h"
#include "manager/nodes/connection_maintainer.h"
#include "manager/nodes/drive_commands.h"
#include "manager/nodes/node_commands.h"
#include "manager/nodes/revocation_commands.h"
#include "manager/nodes/storage_loss.h"
#include "manager/nodes/waiting_data_monitor.h"
#include "manager/placement/group_controller.h"
#include "manager/restore/metadata_restorer.h"
#include "manager/snapshots/snapshot_collector.h"
#include "manager/snapshots/snapshot_commands.h"
#include "manager/snapshots/snapshot_schedules.h"
#include "manager/status/busiest_volumes.h"
#include "manager/status/cluster_status.h"
#include "manager/status/manager_visibility.h"
#include "manager/status/survey_plan.h"
#include "manager/transfers/transfer_commands.h"
#include "manager/upgrade/stop_check.h"
#include "manager/upgrade/upgrade_commands.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/migration.h"
#include "manager/volumes/root_commands.h"
#include "manager/volumes/root_maintenance.h"
#include "manager/volumes/salvage.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_check.h"
#include "manager/volumes/volume_rename.h"
#include "manager/volumes/volume_roots.h"
#include "metadata/manager_client.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

constexpr Duration kGenerationCheckInterval = std::chrono::seconds(1);
constexpr Duration kMaxRegistrationDelay = std::chrono::milliseconds(200);

stripe::ClusterInventory make_inventory(const MetadataCache& cache) {
  const auto host_count = std::ranges::count_if(cache.get_nodes(), [](const auto& entry) {
    return entry.second.role() == proto::NODE_ROLE_HOST && !entry.second.is_removed();
  });
  return {cache.list_storage_nodes(), static_cast<std::size_t>(host_count),
          cache.get_volumes().size(),
          Transaction::Comparison{kFlagVersionKey, cache.get_entry_revision(kFlagVersionKey)}};
}

stripe::ControllerOptions make_controller_options(stripe::ControllerOptions options,
                                                  WaitingDataMonitor& monitor) {
  options.estimate_waiting_bytes =
      std::bind_front(&WaitingDataMonitor::estimate_waiting_bytes, &monitor);
  return options;
}

class ActiveManager final : public Manager {
 public:
  ActiveManager(EventLoop& loop, Network& network, MetadataStore& store,
                const ManagerOptions& options, std::unique_ptr<Listener> listener)
      : context_(loop, network, store, options.node_name),
        registry_(context_),
        control_service_(context_, registry_),
        restorer_(context_, options.revocations),
        own_client_(loop, context_.rpc_client, {{options.node_name, options.advertised_address}}),
        rpc_server_(std::in_place, loop),
        waiting_data_(context_),
        placement_(stripe::start_group_controller(
            context_.loop, context_.store, context_.rpc_client, *rpc_server_,
            [this] { return make_inventory(context_.cache); },
            make_controller_options(options.placement, waiting_data_))),
        services_{context_, *placement_, options.get_unix_time_ms},
        has_stored_revocations_(options.revocations->has_record()) {
    context_.cache.set_revocation_observer(
        [this, store = options.revocations](proto::RevocationRecord record) {
          record.set_cluster_id(get_effective_cluster_id(context_.store.get_history().generation));
          store->update_record(record);
        });
    if (options.master_key_source) {
      context_.master_keys =
          &master_keys_.emplace(loop, options.master_key_source, options.node_name);
    }
    volume_roots_.emplace(context_, *placement_, own_client_);
    reference_maintenance_ = maintain_references(services_);
    root_maintenance_.emplace(services_, volume_roots_->get_groups());
    context_.has_metadata_replicas = options.has_metadata_replicas;
    control_service_.register_methods(*rpc_server_);
    restorer_.register_methods(*rpc_server_);
    register_visibility_method(context_, *rpc_server_);
    register_summary_method(context_, *rpc_server_);
    register_key_state_method(context_, *rpc_server_);
    rpc_server_->report_certificate_lifetime(network);
    rpc_server_->start(std::move(listener));
    registration_ = register_in_each_generation(options);
    connection_maintainer_ = keep_host_connections(context_);
    snapshot_collection_ = collect_snapshots_continuously(services_);
    snapshot_schedules_ = run_snapshot_schedules(services_);
    replica_node_changes_ = context_.replicas.change_replica_nodes_continuously();
  }

  // The server's handlers use the placement controller, which needs the server to be constructed.
  ~ActiveManager() override { rpc_server_.reset(); }

  Future<Status> synchronize_revocations(bool accepts_stale, Duration timeout,
                                         std::function<void()> start) override {
    Result<bool> is_cache_current = false;
    if (!accepts_stale || !(has_stored_revocations_ || context_.cache.is_loaded())) {
      is_cache_current = co_await load_current_revocations(services_, timeout);
      CO_RETURN_IF_ERROR(is_cache_current);
    }
    if (*is_cache_current) {
      context_.cache.run_synchronized(start);
    } else {
      start();
    }
    co_return Status();
  }
  Future<Result<api::CommandBinding>> bind_command(api::BindCommandRequest request,
                                                   Duration timeout) override {
    if (request.is_restore()) {
      return limit_duration(context_.loop, timeout, bind_restore(context_));
    }
    return run_operation(services_, try_bind_command, std::move(request), timeout);
  }
  Future<Result<api::Volume>> create_volume(api::CreateVolumeRequest request,
                                            Duration timeout) override {
    return run_operation(services_, try_create_volume, std::move(request), timeout);
  }
  Future<Result<api::AttachVolumeResponse>> attach_volume(api::AttachVolumeRequest request,
                                                          Duration timeout) override {
    return run_operation(services_, try_attach_volume, std::move(request), timeout);
  }
  Future<Result<api::Volume>> detach_volume(api::DetachVolumeRequest request,
                                            Duration timeout) override {
    return run_operation(services_, try_detach_volume, std::move(request), timeout);
  }
  Future<Result<api::AttachVolumeResponse>> migrate_volume(api::MigrateVolumeRequest request,
                                                           Duration timeout) override {
    return run_operation(services_, try_migrate_volume, std::move(request), timeout);
  }
  Future<Result<api::Volume>> commit_migration(api::CommitMigrationRequest request,
                                               Duration timeout) override {
    return run_operation(services_, try_commit_migration, std::move(request), timeout);
  }
  Future<Result<api::Volume>> abort_migration(api::AbortMigrationRequest request,
                                              Duration timeout) override {
    return run_operation(services_, try_abort_migration, std::move(request), timeout);
  }
  Future<Result<api::Volume>> show_volume(api::ShowVolumeRequest request,
                                          Duration timeout) override {
    return run_operation(services_, try_show_volume, std::move(request), timeout);
  }
  Future<Result<api::ListVolumesResponse>> list_volumes(api::ListVolumesRequest request,
                                                        Duration timeout) override {
    return run_operation(services_, try_list_volumes, std::move(request), timeout);
  }
  Future<Result<api::ListBusiestVolumesResponse>> list_busiest_volumes(
      api::ListBusiestVolumesRequest request, Duration timeout) override {
    return limit_duration(context_.loop, timeout,
                          find_busiest_volumes(context_, std::move(request)));
  }
  Future<Result<api::Volume>> destage_volume(api::DestageVolumeRequest request,
                                             Duration timeout) override {
    return run_operation(services_, try_destage_volume, std::move(request), timeout);
  }
  Future<Result<api::VolumeCheck>> check_volume(api::CheckVolumeRequest request,
                                                Duration timeout) override {
    return run_operation(services_, try_check_volume, std::move(request), timeout);
  }
  Future<Result<api::Volume>> update_volume(api::UpdateVolumeRequest request,
                                            Duration timeout) override {
    return run_operation(services_, try_update_volume, std::move(request), timeout);
  }
  Future<Result<api::Volume>> rename_volume(api::RenameVolumeRequest request,
                                            Duration timeout) override {
    return run_operation(services_, try_rename_volume, std::move(request), timeout);
  }
  Future<Result<api::Volume>> revert_volume(api::RevertVolumeRequest request,
                                            Duration timeout) override {
    return run_operation(services_, try_revert_volume, std::move(request), timeout);
  }
  Future<Result<api::Volume>> encrypt_volume(api::EncryptVolumeRequest request,
                                             Duration timeout) override {
    return run_operation(services_, try_encrypt_volume, std::move(request), timeout);
  }
  Future<Result<api::ListMasterKeysResponse>> list_master_keys(api::ListMasterKeysRequest request,
                                                               Duration timeout) override {
    return run_operation(services_, try_list_master_keys, std::move(request), timeout);
  }
  Future<Result<api::RotateMasterKeyResponse>> rotate_master_key(
      api::RotateMasterKeyRequest request, Duration timeout) override {
    return run_operation(services_, try_rotate_master_key, std::move(request), timeout);
  }
  Future<Result<api::Volume>> flatten_volume(api::FlattenVolumeRequest request,
                                             Duration timeout) override {
    return run_operation(services_, try_flatten_volume, std::move(request), timeout);
  }
  Future<Result<api::DeleteVolumeResponse>> delete_volume(api::DeleteVolumeRequest request,
                                                          Duration timeout) override {
    return run_operation(services_, try_delete_volume, std::move(request), timeout);
  }
  Future<Result<api::Volume>> salvage_volume(api::SalvageVolumeRequest request,
                                             Duration timeout) override {
    return run_operation(services_, try_salvage_volume, std::move(request), timeout);
  }
  Future<Result<api::CreateSnapshotsResponse>> create_snapshots(api::CreateSnapshotsRequest request,
                                                                Duration timeout) override {
    return run_operation(services_, try_create_snapshots, std::move(request), timeout);
  }
  Future<Result<api::ListSnapshotsResponse>> list_snapshots(api::ListSnapshotsRequest request,
                                                            Duration timeout) override {
    return run_operation(services_, try_list_snapshots, std::move(request), timeout);
  }
  Future<Result<api::Snapshot>> show_snapshot(api::ShowSnapshotRequest request,
                                              Duration timeout) override {
    return run_operation(services_, try_show_snapshot, std::move(request), timeout);
  }
  Future<Result<api::DeleteSnapshotResponse>> delete_snapshot(api::DeleteSnapshotRequest request,
                                                              Duration timeout) override {
    return run_operation(services_, try_delete_snapshot, std::move(request), timeout);
  }
  Future<Result<api::AttachSnapshotResponse>> attach_snapshot(api::AttachSnapshotRequest request,
                                                              Duration timeout) override {
    return run_operation(services_, try_attach_snapshot, std::move(request), timeout);
  }
  Future<Result<api::DetachSnapshotResponse>> detach_snapshot(api::DetachSnapshotRequest request,
                                                              Duration timeout) override {
    return run_operation(services_, try_detach_snapshot, std::move(request), timeout);
  }
  Future<Result<api::DiffSnapshotResponse>> diff_snapshot(api::DiffSnapshotRequest request,
                                                          Duration timeout) override {
    return run_operation(services_, try_diff_snapshot, std::move(request), timeout);
  }
  Future<Result<api::OpenTransferResponse>> open_transfer(api::OpenTransferRequest request,
                                                          Duration timeout) override {
    return run_operation(services_, try_open_transfer, std::move(request), timeout);
  }
  Future<Result<api::CloseTransferResponse>> close_transfer(api::CloseTransferRequest request,
                                                            Duration timeout) override {
    return run_operation(services_, try_close_transfer, std::move(request), timeout);
  }
  Future<Result<api::RegisterRepositoryResponse>> register_repository(
      api::RegisterRepositoryRequest request, Duration timeout) override {
    return run_operation(services_, try_register_repository, std::move(request), timeout);
  }
  Future<Result<api::SnapshotSchedule>> set_snapshot_schedule(
      api::SetSnapshotScheduleRequest request, Duration timeout) override {
    return run_operation(services_, try_set_snapshot_schedule, std::move(request), timeout);
  }
  Future<Result<api::DeleteSnapshotScheduleResponse>> delete_snapshot_schedule(
      api::DeleteSnapshotScheduleRequest request, Duration timeout) override {
    return run_operation(services_, try_delete_snapshot_schedule, std::move(request), timeout);
  }
  Future<Result<api::ListSnapshotSchedulesResponse>> list_snapshot_schedules(
      api::ListSnapshotSchedulesRequest request, Duration timeout) override {
    return run_operation(services_, try_list_snapshot_schedules, std::move(request), timeout);
  }
  Future<Result<api::Image>> create_image(api::CreateImageRequest request,
                                          Duration timeout) override {
    return run_operation(services_, try_create_image, std::move(request), timeout);
  }
  Future<Result<api::ListImagesResponse>> list_images(api::ListImagesRequest request,
                                                      Duration timeout) override {
    return run_operation(services_, try_list_images, std::move(request), timeout);
  }
  Future<Result<api::DeleteImageResponse>> delete_image(api::DeleteImageRequest request,
                                                        Duration timeout) override {
    return run_operation(services_, try_delete_image, std::move(request), timeout);
  }
  Future<Result<api::Node>> drain_node(api::DrainNodeRequest request, Duration timeout) override {
    return run_operation(services_, try_drain_node, std::move(request), timeout);
  }
  Future<Result<api::Node>> undrain_node(api::UndrainNodeRequest request,
                                         Duration timeout) override {
    return run_operation(services_, try_undrain_node, std::move(request), timeout);
  }
  Future<Result<api::AbandonStorageResponse>> abandon_storage(api::AbandonStorageRequest request,
                                                              Duration timeout) override {
    return run_operation(services_, try_abandon_storage, std::move(request), timeout);
  }
  Future<Result<api::Node>> remove_node(api::RemoveNodeRequest request, Duration timeout) override {
    return run_operation(services_, try_remove_node, std::move(request), timeout);
  }
  Future<Result<api::ListDrivesResponse>> list_drives(api::ListDrivesRequest request,
                                                      Duration timeout) override {
    return run_operation(services_, try_list_drives, std::move(request), timeout);
  }
  Future<Result<api::Drive>> update_drive(api::UpdateDriveRequest request,
                                          Duration timeout) override {
    return run_operation(services_, try_update_drive, std::move(request), timeout);
  }
  Future<Result<api::ListStopBlockersResponse>> list_stop_blockers(
      api::ListStopBlockersRequest request, Duration timeout) override {
    return run_operation(services_, try_list_stop_blockers, std::move(request), timeout);
  }
  Future<Result<api::UpgradeStatus>> get_upgrade_status(api::GetUpgradeStatusRequest request,
                                                        Duration timeout) override {
    return run_operation(services_, try_get_upgrade_status, std::move(request), timeout);
  }
  Future<Result<api::UpgradeStatus>> finalize_upgrade(api::FinalizeUpgradeRequest request,
                                                      Duration timeout) override {
    return run_operation(services_, try_finalize_upgrade, std::move(request), timeout);
  }
  Future<Result<api::Revocations>> update_revocation(api::UpdateRevocationRequest request,
                                                     Duration timeout) override {
    return run_operation(services_, try_update_revocation, std::move(request), timeout);
  }
  Future<Result<api::Revocations>> list_revocations(api::ListRevocationsRequest request,
                                                    Duration timeout) override {
    return run_operation(services_, try_list_revocations, std::move(request), timeout);
  }
  Future<Result<api::ClusterStatus>> get_status(api::GetStatusRequest /*request*/,
                                                Duration timeout) override {
    return limit_duration(context_.loop, timeout, collect_cluster_status(services_, host_volumes_));
  }
  Future<Result<api::BackupMetadataResponse>> back_up_metadata(
      api::BackupMetadataRequest /*request*/, Duration timeout) override {
    return limit_duration(context_.loop, timeout, restorer_.back_up_metadata());
  }
  Future<Result<api::RestoreMetadataResponse>> restore_metadata_for_caller(
      PeerIdentity caller, api::RestoreMetadataRequest request, Duration timeout) override {
    return restorer_.restore_metadata(std::move(caller), std::move(request), timeout);
  }

 private:
  // The record serves the status report and the finalization. A restore replaces it with an older
  // one.
  Future<> register_in_each_generation(ManagerOptions options) {
    const auto get_generation = [this] {
      return context_.store.get_history().generation.generation();
    };
    while (true) {
      const std::uint64_t generation = get_generation();
      co_await register_manager(options);
      while (get_generation() == generation) {
        co_await context_.loop.sleep_for(kGenerationCheckInterval);
      }
    }
  }

  Future<> register_manager(ManagerOptions options) {
    proto::RegisterShardRequest request;
    request.set_name(options.node_name);
    request.set_role(proto::NODE_ROLE_MANAGER);
    request.set_rack(options.rack);
    request.set_shard_count(1);
    request.set_program_release(to_integer(kCurrentRelease));
    request.set_metrics_url(options.metrics_url);
    request.mutable_shard()->set_address(options.advertised_address);
    request.mutable_shard()->set_incarnation(context_.loop.generate_random() | 1);
    while (true) {
      const Result<proto::RegisterShardResponse> response =
          co_await registry_.register_shard(request);
      if (response.is_ok()) {
        if (!response->has_replaced_incarnation()) {
          co_return;
        }
        request.set_replaced_incarnation(response->replaced_incarnation());
      } else if (response.get_status().get_code() == ErrorCode::kInvalidArgument) {
        spdlog::error("this manager is not listed in the status: {}", response.get_status());
        co_return;
      } else {
        co_await context_.sleep_randomly(kMaxRegistrationDelay);
      }
    }
  }

  std::optional<MasterKeys> master_keys_;
  ManagerContext context_;
  NodeRegistry registry_;
  ControlService control_service_;
  MetadataRestorer restorer_;
  // Commands reach the storage nodes as a host does.
  ManagerClient own_client_;
  std::optional<RpcServer> rpc_server_;
  WaitingDataMonitor waiting_data_;
  std::unique_ptr<stripe::GroupController> placement_;
  std::optional<VolumeRoots> volume_roots_;
  AdminServices services_;
  bool has_stored_revocations_;
  HostVolumeIndex host_volumes_{context_.cache};
  std::optional<RootMaintenance> root_maintenance_;
  Future<> reference_maintenance_;
  Converter converter_{services_};
  Future<> registration_;
  Future<> connection_maintainer_;
  Future<> snapshot_collection_;
  Future<> snapshot_schedules_;
  Future<> replica_node_changes_;
};

}  // namespace

Result<std::unique_ptr<Manager>> start_manager(EventLoop& loop, Network& network,
                                               MetadataStore& store, ManagerOptions options) {
  RETURN_IF_ERROR(validate_name("manager", options.node_name));
  if (options.advertised_address.empty()) {
    options.advertised_address = options.listen_address;
  }
  Result<std::unique_ptr<Listener>> listener = network.listen(options.listen_address);
  RETURN_IF_ERROR(listener);
  return std::make_unique<ActiveManager>(loop, network, store, options, *std::move(listener));
}

}  // namespace twinblk
