#include <gmock/gmock.h>

#include <future>

#include "io/tls/tls_test_fixture.h"
#include "manager/api/admin_client.h"
#include "manager/api/admin_server.h"
#include "manager/api/operator_roles.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using ::testing::HasSubstr;
using VolumeResult = Result<api::Volume>;

constexpr Duration kTimeout = std::chrono::seconds(60);

class MockManager : public Manager {
 public:
  Future<Status> synchronize_revocations(bool /*accepts_stale*/, Duration /*timeout*/) override {
    return Future<Status>::make_ready();
  }
  MOCK_METHOD(Future<Result<api::CommandBinding>>, bind_command,
              (api::BindCommandRequest, Duration));
  MOCK_METHOD(Future<VolumeResult>, create_volume, (api::CreateVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::AttachVolumeResponse>>, attach_volume,
              (api::AttachVolumeRequest, Duration));
  MOCK_METHOD(Future<VolumeResult>, detach_volume, (api::DetachVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::AttachVolumeResponse>>, migrate_volume,
              (api::MigrateVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::Volume>>, commit_migration,
              (api::CommitMigrationRequest, Duration));
  MOCK_METHOD(Future<Result<api::Volume>>, abort_migration, (api::AbortMigrationRequest, Duration));
  MOCK_METHOD(Future<Result<api::Volume>>, rename_volume, (api::RenameVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::Revocations>>, update_revocation,
              (api::UpdateRevocationRequest, Duration));
  MOCK_METHOD(Future<Result<api::Revocations>>, list_revocations,
              (api::ListRevocationsRequest, Duration));
  MOCK_METHOD(Future<Result<api::ListStopBlockersResponse>>, list_stop_blockers,
              (api::ListStopBlockersRequest, Duration));
  MOCK_METHOD(Future<Result<api::UpgradeStatus>>, get_upgrade_status,
              (api::GetUpgradeStatusRequest, Duration));
  MOCK_METHOD(Future<Result<api::UpgradeStatus>>, finalize_upgrade,
              (api::FinalizeUpgradeRequest, Duration));
  MOCK_METHOD(Future<Result<api::Volume>>, revert_volume, (api::RevertVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::Volume>>, encrypt_volume, (api::EncryptVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::ListMasterKeysResponse>>, list_master_keys,
              (api::ListMasterKeysRequest, Duration));
  MOCK_METHOD(Future<Result<api::RotateMasterKeyResponse>>, rotate_master_key,
              (api::RotateMasterKeyRequest, Duration));
  MOCK_METHOD(Future<Result<api::Volume>>, flatten_volume, (api::FlattenVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::CreateSnapshotsResponse>>, create_snapshots,
              (api::CreateSnapshotsRequest, Duration));
  MOCK_METHOD(Future<Result<api::ListSnapshotsResponse>>, list_snapshots,
              (api::ListSnapshotsRequest, Duration));
  MOCK_METHOD(Future<Result<api::Snapshot>>, show_snapshot, (api::ShowSnapshotRequest, Duration));
  MOCK_METHOD(Future<Result<api::DeleteSnapshotResponse>>, delete_snapshot,
              (api::DeleteSnapshotRequest, Duration));
  MOCK_METHOD(Future<Result<api::AttachSnapshotResponse>>, attach_snapshot,
              (api::AttachSnapshotRequest, Duration));
  MOCK_METHOD(Future<Result<api::DetachSnapshotResponse>>, detach_snapshot,
              (api::DetachSnapshotRequest, Duration));
  MOCK_METHOD(Future<Result<api::DiffSnapshotResponse>>, diff_snapshot,
              (api::DiffSnapshotRequest, Duration));
  MOCK_METHOD(Future<Result<api::OpenTransferResponse>>, open_transfer,
              (api::OpenTransferRequest, Duration));
  MOCK_METHOD(Future<Result<api::CloseTransferResponse>>, close_transfer,
              (api::CloseTransferRequest, Duration));
  MOCK_METHOD(Future<Result<api::RegisterRepositoryResponse>>, register_repository,
              (api::RegisterRepositoryRequest, Duration));
  MOCK_METHOD(Future<Result<api::SnapshotSchedule>>, set_snapshot_schedule,
              (api::SetSnapshotScheduleRequest, Duration));
  MOCK_METHOD(Future<Result<api::DeleteSnapshotScheduleResponse>>, delete_snapshot_schedule,
              (api::DeleteSnapshotScheduleRequest, Duration));
  MOCK_METHOD(Future<Result<api::ListSnapshotSchedulesResponse>>, list_snapshot_schedules,
              (api::ListSnapshotSchedulesRequest, Duration));
  MOCK_METHOD(Future<VolumeResult>, show_volume, (api::ShowVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::ListVolumesResponse>>, list_volumes,
              (api::ListVolumesRequest, Duration));
  MOCK_METHOD(Future<Result<api::ListBusiestVolumesResponse>>, list_busiest_volumes,
              (api::ListBusiestVolumesRequest, Duration));
  MOCK_METHOD(Future<VolumeResult>, destage_volume, (api::DestageVolumeRequest, Duration));
  MOCK_METHOD(Future<VolumeResult>, update_volume, (api::UpdateVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::DeleteVolumeResponse>>, delete_volume,
              (api::DeleteVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::VolumeCheck>>, check_volume, (api::CheckVolumeRequest, Duration));
  MOCK_METHOD(Future<VolumeResult>, salvage_volume, (api::SalvageVolumeRequest, Duration));
  MOCK_METHOD(Future<Result<api::Node>>, drain_node, (api::DrainNodeRequest, Duration));
  MOCK_METHOD(Future<Result<api::Node>>, undrain_node, (api::UndrainNodeRequest, Duration));
  MOCK_METHOD(Future<Result<api::ListDrivesResponse>>, list_drives,
              (api::ListDrivesRequest, Duration));
  MOCK_METHOD(Future<Result<api::Drive>>, update_drive, (api::UpdateDriveRequest, Duration));
  MOCK_METHOD(Future<Result<api::Node>>, remove_node, (api::RemoveNodeRequest, Duration));
  MOCK_METHOD(Future<Result<api::AbandonStorageResponse>>, abandon_storage,
              (api::AbandonStorageRequest, Duration));
  MOCK_METHOD(Future<Result<api::Image>>, create_image, (api::CreateImageRequest, Duration));
  MOCK_METHOD(Future<Result<api::ListImagesResponse>>, list_images,
              (api::ListImagesRequest, Duration));
  MOCK_METHOD(Future<Result<api::DeleteImageResponse>>, delete_image,
              (api::DeleteImageRequest, Duration));
  MOCK_METHOD(Future<Result<api::ClusterStatus>>, get_status, (api::GetStatusRequest, Duration));
  MOCK_METHOD(Future<Result<api::BackupMetadataResponse>>, back_up_metadata,
              (api::BackupMetadataRequest, Duration));
  MOCK_METHOD(Future<Result<api::RestoreMetadataResponse>>, restore_metadata_for_caller,
              (PeerIdentity, api::RestoreMetadataRequest, Duration));
};

Future<VolumeResult> echo_name(api::ShowVolumeRequest request, Duration /*timeout*/) {
  api::Volume volume;
  volume.set_name(request.name());
  co_return volume;
}

class AdminTest : public LoopTest {
 protected:
  std::unique_ptr<AdminServer> start_server(Manager& served_manager, const Endpoint& endpoint) {
    return *start_admin_server(
        *loop, served_manager, endpoint.address,
        issue_test_certificate(directory.get_path(), endpoint.name, "manager"));
  }

  Future<> start_second_server_late() {
    FileDescriptor silent_socket = *listen_on_tcp_socket(second.address);
    co_await loop->sleep_for(std::chrono::seconds(8));
    silent_socket = {};
    server = start_server(manager, second);
  }

  VolumeResult show_volume(const std::vector<Endpoint>& managers, const TlsOptions& tls,
                           Duration timeout = kTimeout) {
    return call_managers<api::ShowVolumeRequest>(managers, tls, timeout);
  }

  // The client blocks, so it runs on another thread while this one runs the loop.
  template <typename Request>
  VolumeResult call_managers(const std::vector<Endpoint>& managers, const TlsOptions& tls,
                             Duration timeout = kTimeout) {
    std::future<VolumeResult> result = std::async(std::launch::async, [&] {
      Request request;
      request.set_name("volume0");
      return AdminClient::create(managers, tls)->call<api::Volume>(request, timeout);
    });
    while (result.wait_for(Duration::zero()) != std::future_status::ready) {
      wait_for(loop->sleep_for(std::chrono::milliseconds(1)));
    }
    return result.get();
  }

  ::testing::StrictMock<MockManager> manager;
  TlsOptions admin_tls = issue_test_certificate(directory.get_path(), "operator", "admin");
  Endpoint first{"manager0", find_unused_address()};
  std::unique_ptr<AdminServer> server = start_server(manager, first);
  Endpoint second{"manager1", find_unused_address()};
};

TEST_F(AdminTest, ResponseAndErrorReachTheClient) {
  EXPECT_CALL(manager, show_volume).WillOnce(echo_name).WillOnce([](const auto&, Duration) {
    return Future<VolumeResult>::make_ready(Status(ErrorCode::kRefused, "no copy on host0"));
  });
  EXPECT_EQ(show_volume({first}, admin_tls)->name(), "volume0");
  const Status error = show_volume({first}, admin_tls).get_status();
  EXPECT_EQ(error.get_code(), ErrorCode::kRefused);
  EXPECT_EQ(error.get_message(), "no copy on host0");
}

TEST_F(AdminTest, PartialViewIsReturnedOnlyIfNoManagerHasACompleteOne) {
  ::testing::StrictMock<MockManager> other_manager;
  const std::unique_ptr<AdminServer> other_server = start_server(other_manager, second);
  const auto report_partial_view = [](const auto&, Duration) {
    api::Volume volume;
    volume.set_has_partial_view(true);
    return Future<VolumeResult>::make_ready(volume);
  };
  EXPECT_CALL(manager, show_volume).Times(2).WillRepeatedly(report_partial_view);
  EXPECT_CALL(other_manager, show_volume).WillOnce(echo_name).WillOnce(report_partial_view);
  EXPECT_EQ(show_volume({first, second}, admin_tls)->name(), "volume0");
  EXPECT_TRUE(show_volume({first, second}, admin_tls)->has_partial_view());
}

TEST_F(AdminTest, OtherRoleOrAuthorityIsRejected) {
  const TlsOptions host_tls = issue_test_certificate(directory.get_path(), "host0", "host");
  EXPECT_EQ(show_volume({first}, host_tls).get_status().get_code(), ErrorCode::kPermissionDenied);

  TlsOptions foreign_tls =
      issue_test_certificate(directory.get_path(), "other", "admin", "other-ca");
  foreign_tls.ca_certificate_path = admin_tls.ca_certificate_path;
  EXPECT_FALSE(show_volume({first}, foreign_tls, std::chrono::milliseconds(500)).is_ok());
  EXPECT_FALSE(show_volume({{"manager7", first.address}}, admin_tls, std::chrono::milliseconds(500))
                   .is_ok());
}

TEST_F(AdminTest, ClientSkipsDeadAndSilentManagers) {
  const FileDescriptor silent_socket = *listen_on_tcp_socket("127.0.0.1:0");
  const Endpoint silent{"manager2", get_local_address(silent_socket)};
  EXPECT_CALL(manager, show_volume).WillOnce(echo_name);
  EXPECT_TRUE(show_volume({second, silent, first}, admin_tls).is_ok());

  const Status error = show_volume({second}, admin_tls).get_status();
  EXPECT_EQ(error.get_code(), ErrorCode::kUnavailable);
  EXPECT_THAT(error.get_message(), HasSubstr(second.address));
}

TEST_F(AdminTest, ClientWaitsUntilItsDeadlineForAManagerThatIsSlowToAccept) {
  const Future<> start = start_second_server_late();
  EXPECT_CALL(manager, show_volume).WillOnce(echo_name);
  EXPECT_TRUE(show_volume({second}, admin_tls).is_ok());
}

TEST_F(AdminTest, CallMovesToNextManagerWhenServerStops) {
  ::testing::StrictMock<MockManager> second_manager;
  const std::unique_ptr<AdminServer> second_server = start_server(second_manager, second);
  Promise<VolumeResult> promise;
  EXPECT_CALL(manager, show_volume).WillOnce([&](const auto&, Duration) {
    loop->post([this] { server.reset(); });
    return promise.get_future();
  });
  EXPECT_CALL(second_manager, show_volume).WillOnce(echo_name);
  EXPECT_TRUE(show_volume({first, second}, admin_tls).is_ok());
  EXPECT_FALSE(promise.has_future());
}

TEST(OperatorRolesTest, ReadOnlyRoleMaySendOnlyAnEmptyBindCommand) {
  const PeerIdentity caller{"reader", "read-only"};
  api::BindCommandRequest request;
  EXPECT_TRUE(authorize_call(caller, request).is_ok());
  EXPECT_FALSE(authorize_call({"host0", "host"}, request).is_ok());
  EXPECT_FALSE(authorize_call(caller, api::DeleteVolumeRequest()).is_ok());
  request.set_ended_command_id(1);
  EXPECT_EQ(authorize_call(caller, request).get_code(), ErrorCode::kPermissionDenied);
}

TEST_F(AdminTest, CommandIsBoundAgainOnlyIfNoCallWasAbandoned) {
  api::CommandBinding binding;
  EXPECT_CALL(manager, bind_command).Times(2).WillRepeatedly([&](const auto& names, Duration) {
    EXPECT_EQ(names.volume_name(), "volume0");
    binding.set_command_id(binding.command_id() + 1);
    return Future<Result<api::CommandBinding>>::make_ready(binding);
  });
  EXPECT_CALL(manager,
              bind_command(::testing::Property(&api::BindCommandRequest::ended_command_id, 2U),
                           ::testing::_))
      .WillOnce([](const auto&, Duration) {
        return Future<Result<api::CommandBinding>>::make_ready(api::CommandBinding());
      });
  const std::vector codes{ErrorCode::kFenced, ErrorCode::kUnavailable, ErrorCode::kFenced};
  std::vector<std::uint64_t> command_ids;
  EXPECT_CALL(manager, detach_volume).Times(3).WillRepeatedly([&](const auto& request, Duration) {
    command_ids.push_back(request.binding().command_id());
    return Future<VolumeResult>::make_ready(Status(codes.at(command_ids.size() - 1), "error"));
  });
  EXPECT_FALSE(call_managers<api::DetachVolumeRequest>({first}, admin_tls).is_ok());
  EXPECT_THAT(command_ids, ::testing::ElementsAre(1, 2, 2));
}

TEST_F(AdminTest, CallLeavesManagerWhoseThreadIsBlocked) {
  // Nothing runs this loop, but gRPC's threads accept connections and answer pings.
  const std::unique_ptr<UringEventLoop> blocked_loop = *UringEventLoop::create();
  const auto blocked_server =
      start_admin_server(*blocked_loop, manager, second.address,
                         issue_test_certificate(directory.get_path(), second.name, "manager"));
  EXPECT_CALL(manager, show_volume).WillOnce(echo_name);
  EXPECT_TRUE(show_volume({second, first}, admin_tls).is_ok());
}

TEST_F(AdminTest, DeadlineCancelsTheOperation) {
  constexpr Duration kShortTimeout = std::chrono::seconds(2);
  Promise<VolumeResult> promise;
  EXPECT_CALL(manager, show_volume(::testing::_, ::testing::Lt(kShortTimeout)))
      .WillOnce([&](const auto&, Duration) { return promise.get_future(); });
  EXPECT_EQ(show_volume({first}, admin_tls, kShortTimeout).get_status().get_code(),
            ErrorCode::kTimeout);
  const TimePoint deadline = loop->get_time() + kTimeout;
  while (promise.has_future() && loop->get_time() < deadline) {
    wait_for(loop->sleep_for(std::chrono::milliseconds(1)));
  }
  EXPECT_FALSE(promise.has_future());
}

TEST_F(AdminTest, AddressInUseIsAnError) {
  EXPECT_THAT(
      start_admin_server(*loop, manager, first.address, admin_tls).get_status().get_message(),
      HasSubstr("cannot listen"));
}

}  // namespace
}  // namespace twinblk
