#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/future.h"
#include "base/status.h"
#include "base/types.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"
#include "manager/keys/master_key_source.h"
#include "manager/placement/controller_options.h"
#include "metadata/metadata_store.h"
#include "metadata/revocations.h"
#include "proto/admin.pb.h"
#include "proto/admin_backup.pb.h"
#include "proto/security.pb.h"

namespace twinblk {

struct ManagerOptions {
  std::string node_name;
  std::string rack;
  // Of the node RPC protocol, not of the operator API.
  std::string listen_address;
  std::string advertised_address;
  std::string metrics_url;
  stripe::ControllerOptions placement;
  // False only in tests of the manager alone, in which no node has a journal.
  bool has_metadata_replicas = true;
  // Null only in tests, whose volumes are then not encrypted.
  std::shared_ptr<MasterKeySource> master_key_source;
  // The wall clock, for schedules and displayed times. The default keeps simulations deterministic.
  std::function<std::int64_t()> get_unix_time_ms = [] { return 1; };
  // It may have the record of the process's previous run.
  std::shared_ptr<RevocationStore> revocations = std::make_shared<RevocationStore>();
};

// A stateless manager: it answers the nodes' control messages and performs the operator's commands.
// Any number may be active. It runs on one thread until it is destroyed, and destruction at any
// moment is as safe as a crash.
//
// proto/admin.proto describes the operations. Each retries through transient failures until
// `timeout`, and then returns kTimeout with what it was waiting for; it may have taken effect and
// is safe to repeat. Destroy the Futures before the Manager.
class Manager {
 public:
  virtual ~Manager() = default;

  // Calls `start` once ManagerOptions::revocations has received every revocation that preceded this
  // call. With `accepts_stale`, any earlier record suffices, so that queries work without etcd. The
  // operation that `start` begins shares the barrier.
  virtual Future<Status> synchronize_revocations(bool accepts_stale, Duration timeout,
                                                 std::function<void()> start) = 0;

  virtual Future<Result<admin::v1::CommandBinding>> bind_command(
      admin::v1::BindCommandRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> create_volume(admin::v1::CreateVolumeRequest request,
                                                          Duration timeout) = 0;
  virtual Future<Result<admin::v1::AttachVolumeResponse>> attach_volume(
      admin::v1::AttachVolumeRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> detach_volume(admin::v1::DetachVolumeRequest request,
                                                          Duration timeout) = 0;
  virtual Future<Result<admin::v1::AttachVolumeResponse>> migrate_volume(
      admin::v1::MigrateVolumeRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> commit_migration(
      admin::v1::CommitMigrationRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> abort_migration(
      admin::v1::AbortMigrationRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> show_volume(admin::v1::ShowVolumeRequest request,
                                                        Duration timeout) = 0;
  virtual Future<Result<admin::v1::ListVolumesResponse>> list_volumes(
      admin::v1::ListVolumesRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::ListBusiestVolumesResponse>> list_busiest_volumes(
      admin::v1::ListBusiestVolumesRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> destage_volume(admin::v1::DestageVolumeRequest request,
                                                           Duration timeout) = 0;
  virtual Future<Result<admin::v1::VolumeCheck>> check_volume(admin::v1::CheckVolumeRequest request,
                                                              Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> update_volume(admin::v1::UpdateVolumeRequest request,
                                                          Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> rename_volume(admin::v1::RenameVolumeRequest request,
                                                          Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> revert_volume(admin::v1::RevertVolumeRequest request,
                                                          Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> encrypt_volume(admin::v1::EncryptVolumeRequest request,
                                                           Duration timeout) = 0;
  virtual Future<Result<admin::v1::ListMasterKeysResponse>> list_master_keys(
      admin::v1::ListMasterKeysRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::RotateMasterKeyResponse>> rotate_master_key(
      admin::v1::RotateMasterKeyRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> flatten_volume(admin::v1::FlattenVolumeRequest request,
                                                           Duration timeout) = 0;
  virtual Future<Result<admin::v1::DeleteVolumeResponse>> delete_volume(
      admin::v1::DeleteVolumeRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Volume>> salvage_volume(admin::v1::SalvageVolumeRequest request,
                                                           Duration timeout) = 0;
  virtual Future<Result<admin::v1::CreateSnapshotsResponse>> create_snapshots(
      admin::v1::CreateSnapshotsRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::ListSnapshotsResponse>> list_snapshots(
      admin::v1::ListSnapshotsRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Snapshot>> show_snapshot(admin::v1::ShowSnapshotRequest request,
                                                            Duration timeout) = 0;
  virtual Future<Result<admin::v1::DeleteSnapshotResponse>> delete_snapshot(
      admin::v1::DeleteSnapshotRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::AttachSnapshotResponse>> attach_snapshot(
      admin::v1::AttachSnapshotRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::DetachSnapshotResponse>> detach_snapshot(
      admin::v1::DetachSnapshotRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::DiffSnapshotResponse>> diff_snapshot(
      admin::v1::DiffSnapshotRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::OpenTransferResponse>> open_transfer(
      admin::v1::OpenTransferRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::CloseTransferResponse>> close_transfer(
      admin::v1::CloseTransferRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::RegisterRepositoryResponse>> register_repository(
      admin::v1::RegisterRepositoryRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::SnapshotSchedule>> set_snapshot_schedule(
      admin::v1::SetSnapshotScheduleRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::DeleteSnapshotScheduleResponse>> delete_snapshot_schedule(
      admin::v1::DeleteSnapshotScheduleRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::ListSnapshotSchedulesResponse>> list_snapshot_schedules(
      admin::v1::ListSnapshotSchedulesRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Image>> create_image(admin::v1::CreateImageRequest request,
                                                        Duration timeout) = 0;
  virtual Future<Result<admin::v1::ListImagesResponse>> list_images(
      admin::v1::ListImagesRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::DeleteImageResponse>> delete_image(
      admin::v1::DeleteImageRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Node>> drain_node(admin::v1::DrainNodeRequest request,
                                                     Duration timeout) = 0;
  virtual Future<Result<admin::v1::Node>> undrain_node(admin::v1::UndrainNodeRequest request,
                                                       Duration timeout) = 0;
  virtual Future<Result<admin::v1::AbandonStorageResponse>> abandon_storage(
      admin::v1::AbandonStorageRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Node>> remove_node(admin::v1::RemoveNodeRequest request,
                                                      Duration timeout) = 0;
  virtual Future<Result<admin::v1::ListDrivesResponse>> list_drives(
      admin::v1::ListDrivesRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Drive>> update_drive(admin::v1::UpdateDriveRequest request,
                                                        Duration timeout) = 0;
  virtual Future<Result<admin::v1::ListStopBlockersResponse>> list_stop_blockers(
      admin::v1::ListStopBlockersRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::UpgradeStatus>> get_upgrade_status(
      admin::v1::GetUpgradeStatusRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::UpgradeStatus>> finalize_upgrade(
      admin::v1::FinalizeUpgradeRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::BackupMetadataResponse>> back_up_metadata(
      admin::v1::BackupMetadataRequest request, Duration timeout) = 0;
  // Fails with kPermissionDenied if the nodes' reports show that `caller` is revoked.
  virtual Future<Result<admin::v1::RestoreMetadataResponse>> restore_metadata_for_caller(
      PeerIdentity caller, admin::v1::RestoreMetadataRequest request, Duration timeout) = 0;
  Future<Result<admin::v1::RestoreMetadataResponse>> restore_metadata(
      admin::v1::RestoreMetadataRequest request, Duration timeout) {
    return restore_metadata_for_caller({}, std::move(request), timeout);
  }
  // Takes at most a few seconds, and also answers while the metadata store is unavailable.
  virtual Future<Result<admin::v1::Revocations>> update_revocation(
      admin::v1::UpdateRevocationRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::Revocations>> list_revocations(
      admin::v1::ListRevocationsRequest request, Duration timeout) = 0;
  virtual Future<Result<admin::v1::ClusterStatus>> get_status(admin::v1::GetStatusRequest request,
                                                              Duration timeout) = 0;
};

// Returns a manager that listens for nodes; it connects to `store` in the background. The
// references outlive the result.
Result<std::unique_ptr<Manager>> start_manager(EventLoop& loop, Network& network,
                                               MetadataStore& store, ManagerOptions options);

}  // namespace twinblk
