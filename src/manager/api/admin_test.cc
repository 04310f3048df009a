#include <gmock/gmock.h>

#include <future>

#include "io/tls/tls_test_fixture.h"
#include "manager/api/admin_client.h"
#include "manager/api/admin_server.h"
#include "manager/api/backup_streams.h"
#include "manager/api/operator_roles.h"
#include "proto/admin.grpc.pb.h"
#include "rpc/grpc/grpc_support.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using ::testing::HasSubstr;
using VolumeResult = Result<api::Volume>;

constexpr Duration kTimeout = std::chrono::seconds(60);

class MockManager : public Manager {
 public:
  Future<Status> synchronize_revocations(bool /*accepts_stale*/, Duration /*timeout*/,
                                         std::function<void()> start) override {
    start();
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

  template <typename Request>
  VolumeResult call_managers(const std::vector<Endpoint>& managers, const TlsOptions& tls,
                             Duration timeout = kTimeout) {
    Request request;
    request.set_name("volume0");
    return run_client(
        [&] { return AdminClient::create(managers, tls)->call<api::Volume>(request, timeout); });
  }

  template <typename Response, typename Request>
  Result<Response> call_manager(const Endpoint& endpoint, const TlsOptions& tls,
                                const Request& request) {
    return run_client(
        [&] { return AdminClient::create({endpoint}, tls)->call<Response>(request, kTimeout); });
  }

  // A client blocks, so it runs on another thread while this one runs the loop.
  template <typename Client>
  std::invoke_result_t<Client> run_client(Client client) {
    auto result = std::async(std::launch::async, client);
    while (result.wait_for(Duration::zero()) != std::future_status::ready) {
      wait_for(loop->sleep_for(std::chrono::milliseconds(1)));
    }
    return result.get();
  }

  api::Admin::Stub create_stub(const TlsOptions& tls) const {
    return {create_grpc_channel(*load_grpc_credentials(tls), first)};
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

class BackupStreamTest : public AdminTest {
 protected:
  BackupStreamTest() {
    for (int index = 0; backup.contents().size() < 5 * kBackupPartBytes; ++index) {
      *backup.mutable_contents() += std::to_string(index);
    }
    backup.set_key_count(7);
    restore.set_contents(backup.contents());
    restore.add_lost_nodes("host0");
  }

  void expect_backup() {
    EXPECT_CALL(manager, back_up_metadata).WillOnce([this](const auto&, Duration) {
      return Future<Result<api::BackupMetadataResponse>>::make_ready(backup);
    });
  }

  void expect_restore() {
    EXPECT_CALL(manager, restore_metadata_for_caller)
        .WillOnce([this](const auto&, const api::RestoreMetadataRequest& request, Duration) {
          EXPECT_TRUE(request.SerializeAsString() == restore.SerializeAsString());
          api::RestoreMetadataResponse response;
          response.set_generation(3);
          return Future<Result<api::RestoreMetadataResponse>>::make_ready(response);
        });
  }

  void check_backup_and_restore(const Endpoint& endpoint) {
    const auto received = call_manager<api::BackupMetadataResponse>(endpoint, admin_tls,
                                                                    api::BackupMetadataRequest());
    ASSERT_TRUE(received.is_ok()) << received.get_status().get_message();
    EXPECT_TRUE(received->SerializeAsString() == backup.SerializeAsString());
    const auto result = call_manager<api::RestoreMetadataResponse>(endpoint, admin_tls, restore);
    ASSERT_TRUE(result.is_ok()) << result.get_status().get_message();
    EXPECT_EQ(result->generation(), 3);
  }

  std::unique_ptr<grpc::Server> start_second_server(grpc::Service& service, int max_message_bytes) {
    grpc::ServerBuilder builder;
    builder.RegisterService(&service);
    builder.SetMaxReceiveMessageSize(max_message_bytes);
    builder.SetMaxSendMessageSize(max_message_bytes);
    const TlsOptions tls = issue_test_certificate(directory.get_path(), second.name, "manager");
    return *start_grpc_server(*load_grpc_credentials(tls), second.address, builder);
  }

  api::BackupMetadataResponse backup;
  api::RestoreMetadataRequest restore;
};

// It forwards the unary methods, and so acts like a manager of an earlier release.
class UnaryProxy : public api::Admin::Service {
 public:
  explicit UnaryProxy(api::Admin::Stub& manager) : stub(manager) {}

  grpc::Status BackupMetadata(grpc::ServerContext* server_context,
                              const api::BackupMetadataRequest* request,
                              api::BackupMetadataResponse* response) override {
    const auto context = grpc::ClientContext::FromServerContext(*server_context);
    return stub.BackupMetadata(context.get(), *request, response);
  }
  grpc::Status RestoreMetadata(grpc::ServerContext* server_context,
                               const api::RestoreMetadataRequest* request,
                               api::RestoreMetadataResponse* response) override {
    const auto context = grpc::ClientContext::FromServerContext(*server_context);
    return stub.RestoreMetadata(context.get(), *request, response);
  }

  api::Admin::Stub& stub;
};

class StreamProxy final : public UnaryProxy {
 public:
  using UnaryProxy::UnaryProxy;

  grpc::Status BackupMetadataStream(
      grpc::ServerContext* server_context, const api::BackupMetadataRequest* request,
      grpc::ServerWriter<api::BackupMetadataResponse>* writer) override {
    const auto context = grpc::ClientContext::FromServerContext(*server_context);
    const auto reader = stub.BackupMetadataStream(context.get(), *request);
    for (api::BackupMetadataResponse part; reader->Read(&part);) {
      writer->Write(part);
    }
    return reader->Finish();
  }
  grpc::Status RestoreMetadataStream(grpc::ServerContext* server_context,
                                     grpc::ServerReader<api::RestoreMetadataRequest>* reader,
                                     api::RestoreMetadataResponse* response) override {
    const auto context = grpc::ClientContext::FromServerContext(*server_context);
    const auto writer = stub.RestoreMetadataStream(context.get(), response);
    for (api::RestoreMetadataRequest part; reader->Read(&part);) {
      writer->Write(part);
    }
    writer->WritesDone();
    return writer->Finish();
  }
};

TEST_F(BackupStreamTest, BackupAboveTheMessageLimitIsReceivedAndRestored) {
  api::Admin::Stub stub = create_stub(admin_tls);
  StreamProxy proxy(stub);
  const auto proxy_server = start_second_server(proxy, 2 * kBackupPartBytes);
  expect_backup();
  expect_restore();
  check_backup_and_restore(second);
}

TEST_F(BackupStreamTest, ClientUsesTheUnaryMethodsOfAnEarlierRelease) {
  api::Admin::Stub stub = create_stub(admin_tls);
  UnaryProxy proxy(stub);
  const auto proxy_server = start_second_server(proxy, kGiB);
  expect_backup();
  expect_restore();
  check_backup_and_restore(second);
}

TEST_F(BackupStreamTest, OnlyAnAdminMayUseTheStreams) {
  const TlsOptions tls = issue_test_certificate(directory.get_path(), "cinder", "volume-operator");
  const auto received =
      call_manager<api::BackupMetadataResponse>(first, tls, api::BackupMetadataRequest());
  EXPECT_EQ(received.get_status().get_code(), ErrorCode::kPermissionDenied);
  // The denial precedes the first message.
  grpc::ClientContext context;
  set_grpc_timeout(context, kTimeout);
  api::RestoreMetadataResponse response;
  EXPECT_EQ(create_stub(tls).RestoreMetadataStream(&context, &response)->Finish().error_code(),
            grpc::StatusCode::PERMISSION_DENIED);
}

TEST_F(BackupStreamTest, StreamWithoutItsLastMessageRestoresNothing) {
  grpc::ClientContext context;
  api::RestoreMetadataResponse response;
  api::Admin::Stub stub = create_stub(admin_tls);
  const auto writer = stub.RestoreMetadataStream(&context, &response);
  ASSERT_TRUE(writer->Write(restore) && writer->WritesDone());
  EXPECT_EQ(writer->Finish().error_code(), grpc::StatusCode::INVALID_ARGUMENT);
}

TEST_F(AdminTest, AddressInUseIsAnError) {
  EXPECT_THAT(
      start_admin_server(*loop, manager, first.address, admin_tls).get_status().get_message(),
      HasSubstr("cannot listen"));
}

}  // namespace
}  // namespace twinblk
