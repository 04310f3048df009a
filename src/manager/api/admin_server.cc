#include "manager/api/admin_server.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <functional>

#include "base/synchronization.h"
#include "io/tls/peer_revocations.h"
#include "io/tls/revocation_list.h"
#include "manager/api/audit_log.h"
#include "manager/api/backup_streams.h"
#include "manager/api/call_table.h"
#include "manager/api/error_codes.h"
#include "manager/api/log_flusher.h"
#include "manager/api/operator_roles.h"
#include "proto/admin.grpc.pb.h"
#include "rpc/grpc/grpc_listener.h"
#include "rpc/grpc/grpc_support.h"

namespace twinblk {
namespace {

constexpr std::string_view kAuditFailure =
    "cannot be audited, because writes to the manager's standard error block or fail; free space "
    "for its log, or restart the log's reader";

namespace api = admin::v1;
using Context = grpc::CallbackServerContext;
using UnaryReactor = grpc::ServerUnaryReactor;

// A backup of the metadata, in the unary RestoreMetadata.
constexpr int kMaxRequestBytes = kGiB;
constexpr int kMinClientPingIntervalMs = 200;
// Pings end the calls of a client that was cut off.
constexpr int kPingIntervalMs = 10'000;
constexpr Duration kRevocationCheckInterval = std::chrono::seconds(1);
constexpr Duration kMaxTimeout = std::chrono::hours(7 * 24);
// The manager's error, which says what it waits for, should arrive before the client's deadline.
constexpr Duration kMaxResponseMargin = std::chrono::milliseconds(250);

Duration get_operation_timeout(const Context& context) {
  const Duration remaining = std::clamp<Duration>(
      context.deadline() - std::chrono::system_clock::now(), Duration::zero(), kMaxTimeout);
  return remaining - std::min(remaining / 10, kMaxResponseMargin);
}

// A call's client. Its access can end while its connection is open.
struct Caller {
  PeerIdentity identity;
  std::string chain_pem;
  std::string address;
};

Caller get_caller(const Context& context) {
  return {get_grpc_peer(context), get_grpc_peer_chain(context), context.peer()};
}

template <typename Reactor>
CallTable::Completion make_completion(Reactor* reactor) {
  return [reactor](const Status& status) { reactor->Finish(encode_admin_status(status)); };
}

template <typename Request>
constexpr bool kIsLivenessProbe = std::is_same_v<Request, api::GetLivenessRequest>;

Future<Result<api::GetLivenessResponse>> answer_liveness_probe(
    Manager& /*manager*/, const api::GetLivenessRequest& /*request*/, Duration /*timeout*/) {
  co_return api::GetLivenessResponse();
}

class GrpcAdminServer final : public AdminServer, public api::Admin::CallbackService {
 public:
  GrpcAdminServer(UringEventLoop& loop, Manager& manager, PeerIdentity identity, LogFlush flush_log)
      : loop_(loop),
        manager_(manager),
        identity_(std::move(identity)),
        flush_log_(std::move(flush_log)),
        log_flusher_(loop, [this] { return check_log(); }),
        calls_(std::make_shared<CallTable>(loop)) {}

  ~GrpcAdminServer() override {
    calls_->close();
    listener_.reset();
    if (server_ != nullptr) {
      server_->Shutdown(std::chrono::system_clock::now() + kMaxResponseMargin);
    }
  }

  Status start(const GrpcCredentials& credentials, const std::string& address) {
    grpc::ServerBuilder builder;
    builder.RegisterService(this);
    builder.SetMaxReceiveMessageSize(kMaxRequestBytes);
    builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS,
                               kMinClientPingIntervalMs);
    builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, kPingIntervalMs);
    Result<std::unique_ptr<grpc::Server>> server =
        listener_->start_server(credentials, address, builder);
    RETURN_IF_ERROR(server);
    server_ = *std::move(server);
    return {};
  }

 private:
  Status check_log() const {
    return flush_log_() ? Status()
                        : make_error(ErrorCode::kUnavailable, "the call {}", kAuditFailure);
  }

  Status check_access(const Caller& caller) const {
    RETURN_IF_ERROR(check_revocation(caller.identity));
    return listener_->verify_peer(caller.chain_pem, caller.address);
  }

  // The check at the call's arrival may have used the revocations from before a restart or an
  // outage of etcd, so the method starts only after another.
  template <typename Method, typename Request, typename Response>
  Future<Status> run_method(Method method, const Context* context, const Request* request,
                            Response* response, Caller caller, bool is_query) {
    Future<Result<Response>> operation;
    const std::function<void()> start = [&] {
      const Status access = check_access(caller);
      operation = access.is_ok()
                      ? std::invoke(method, manager_, *request, get_operation_timeout(*context))
                      : Future<Result<Response>>::make_ready(access);
    };
    if (kIsLivenessProbe<Request>) {
      start();
    } else {
      // An emptied etcd accepts a revoked manager, but no node would report to its restore.
      CO_RETURN_IF_ERROR(check_revocation(identity_));
      const Status status = co_await manager_.synchronize_revocations(
          is_query, get_operation_timeout(*context), start);
      CO_RETURN_IF_ERROR(status);
    }
    do {
      Future<> timer = loop_.sleep_for(kRevocationCheckInterval);
      co_await wait_for_any(operation, timer);
      CO_RETURN_IF_ERROR(check_access(caller));
    } while (!operation.is_ready());
    Result<Response> result = operation.take_value();
    CO_RETURN_IF_ERROR(result);
    *response = *std::move(result);
    co_return Status();
  }

  Future<Status> run_after_start_line(const AuditRecord& audit, const CallTable::Operation& call) {
    Status status(ErrorCode::kUnavailable, "cancelled; it may have taken effect");
    const absl::Cleanup log_result = [&] { audit.log_result(status); };
    if (!audit.is_query()) {
      audit.log_start();
      const Status log_status = co_await log_flusher_.flush_log();
      if (!log_status.is_ok()) {
        co_return Status(status = log_status);
      }
    }
    status = co_await call();
    co_return Status(status);  // A move would precede log_result.
  }

  Future<Status> audit_call(AuditRecord audit, CallTable::Operation call) {
    // A call adds no line while the log is known to block, which bounds the backlog. The client
    // repeats it on another manager.
    if (!audit.is_query() && log_flusher_.has_latest_flush_failed()) {
      const Status log_status = co_await log_flusher_.flush_log();
      CO_RETURN_IF_ERROR(log_status);
    }
    Status status = co_await run_after_start_line(audit, call);
    if (audit.has_result_line(status)) {
      std::ignore = co_await log_flusher_.flush_log();
    }
    co_return std::move(status);
  }

  // It audits a denial.
  Status check_permission(const Caller& caller, const google::protobuf::Message& request) const {
    Status permission = authorize_call(caller.identity, request);
    if (!permission.is_ok()) {
      RETURN_IF_ERROR(check_log());
      AuditRecord(caller.identity, caller.address, request).log_result(permission);
      flush_log_();
    }
    return permission;
  }

  template <typename Reactor, typename Method, typename Request, typename Response>
  void start_call(Reactor& reactor, CallTable::Completion complete, Method method,
                  const Context* context, const Request* request, Response* response) {
    const Caller caller = get_caller(*context);
    if (const Status permission = check_permission(caller, *request); !permission.is_ok()) {
      complete(permission);
      return;
    }
    AuditRecord audit(caller.identity, caller.address, *request);
    reactor.start_operation(
        [this, method, context, request, response, caller, audit = std::move(audit)] {
          return audit_call(audit, [=, this, is_query = audit.is_query()] {
            return run_method(method, context, request, response, caller, is_query);
          });
        },
        std::move(complete));
  }

  template <typename Method, typename Request, typename Response>
  UnaryReactor* dispatch_call(Method method, Context* context, const Request* request,
                              Response* response) {
    auto* reactor = new CallReactor<UnaryReactor>(*calls_);
    start_call(*reactor, make_completion(reactor), method, context, request, response);
    return reactor;
  }

  static auto make_restore_method(const Context& context) {
    return [caller = get_grpc_peer(context)](
               Manager& manager, const api::RestoreMetadataRequest& restore, Duration timeout) {
      return manager.restore_metadata_for_caller(caller, restore, timeout);
    };
  }

#define TWINBLK_ADMIN_METHOD(Name, Response, method)                                               \
  UnaryReactor* Name(Context* context, const api::Name##Request* request, api::Response* response) \
      override {                                                                                   \
    return dispatch_call(&Manager::method, context, request, response);                            \
  }
  TWINBLK_ADMIN_METHOD(BindCommand, CommandBinding, bind_command)
  TWINBLK_ADMIN_METHOD(CreateVolume, Volume, create_volume)
  TWINBLK_ADMIN_METHOD(AttachVolume, AttachVolumeResponse, attach_volume)
  TWINBLK_ADMIN_METHOD(DetachVolume, Volume, detach_volume)
  TWINBLK_ADMIN_METHOD(MigrateVolume, AttachVolumeResponse, migrate_volume)
  TWINBLK_ADMIN_METHOD(CommitMigration, Volume, commit_migration)
  TWINBLK_ADMIN_METHOD(AbortMigration, Volume, abort_migration)
  TWINBLK_ADMIN_METHOD(ShowVolume, Volume, show_volume)
  TWINBLK_ADMIN_METHOD(ListVolumes, ListVolumesResponse, list_volumes)
  TWINBLK_ADMIN_METHOD(ListBusiestVolumes, ListBusiestVolumesResponse, list_busiest_volumes)
  TWINBLK_ADMIN_METHOD(DestageVolume, Volume, destage_volume)
  TWINBLK_ADMIN_METHOD(CheckVolume, VolumeCheck, check_volume)
  TWINBLK_ADMIN_METHOD(UpdateVolume, Volume, update_volume)
  TWINBLK_ADMIN_METHOD(RevertVolume, Volume, revert_volume)
  TWINBLK_ADMIN_METHOD(EncryptVolume, Volume, encrypt_volume)
  TWINBLK_ADMIN_METHOD(ListMasterKeys, ListMasterKeysResponse, list_master_keys)
  TWINBLK_ADMIN_METHOD(RotateMasterKey, RotateMasterKeyResponse, rotate_master_key)
  TWINBLK_ADMIN_METHOD(FlattenVolume, Volume, flatten_volume)
  TWINBLK_ADMIN_METHOD(DeleteVolume, DeleteVolumeResponse, delete_volume)
  TWINBLK_ADMIN_METHOD(SalvageVolume, Volume, salvage_volume)
  TWINBLK_ADMIN_METHOD(CreateSnapshots, CreateSnapshotsResponse, create_snapshots)
  TWINBLK_ADMIN_METHOD(ListSnapshots, ListSnapshotsResponse, list_snapshots)
  TWINBLK_ADMIN_METHOD(ShowSnapshot, Snapshot, show_snapshot)
  TWINBLK_ADMIN_METHOD(DeleteSnapshot, DeleteSnapshotResponse, delete_snapshot)
  TWINBLK_ADMIN_METHOD(AttachSnapshot, AttachSnapshotResponse, attach_snapshot)
  TWINBLK_ADMIN_METHOD(DetachSnapshot, DetachSnapshotResponse, detach_snapshot)
  TWINBLK_ADMIN_METHOD(DiffSnapshot, DiffSnapshotResponse, diff_snapshot)
  TWINBLK_ADMIN_METHOD(OpenTransfer, OpenTransferResponse, open_transfer)
  TWINBLK_ADMIN_METHOD(CloseTransfer, CloseTransferResponse, close_transfer)
  TWINBLK_ADMIN_METHOD(RegisterRepository, RegisterRepositoryResponse, register_repository)
  TWINBLK_ADMIN_METHOD(SetSnapshotSchedule, SnapshotSchedule, set_snapshot_schedule)
  TWINBLK_ADMIN_METHOD(DeleteSnapshotSchedule, DeleteSnapshotScheduleResponse,
                       delete_snapshot_schedule)
  TWINBLK_ADMIN_METHOD(ListSnapshotSchedules, ListSnapshotSchedulesResponse,
                       list_snapshot_schedules)
  TWINBLK_ADMIN_METHOD(CreateImage, Image, create_image)
  TWINBLK_ADMIN_METHOD(ListImages, ListImagesResponse, list_images)
  TWINBLK_ADMIN_METHOD(DeleteImage, DeleteImageResponse, delete_image)
  TWINBLK_ADMIN_METHOD(DrainNode, Node, drain_node)
  TWINBLK_ADMIN_METHOD(UndrainNode, Node, undrain_node)
  TWINBLK_ADMIN_METHOD(RemoveNode, Node, remove_node)
  TWINBLK_ADMIN_METHOD(AbandonStorage, AbandonStorageResponse, abandon_storage)
  TWINBLK_ADMIN_METHOD(ListDrives, ListDrivesResponse, list_drives)
  TWINBLK_ADMIN_METHOD(UpdateDrive, Drive, update_drive)
  TWINBLK_ADMIN_METHOD(ListStopBlockers, ListStopBlockersResponse, list_stop_blockers)
  TWINBLK_ADMIN_METHOD(GetUpgradeStatus, UpgradeStatus, get_upgrade_status)
  TWINBLK_ADMIN_METHOD(FinalizeUpgrade, UpgradeStatus, finalize_upgrade)
  TWINBLK_ADMIN_METHOD(RenameVolume, Volume, rename_volume)
  TWINBLK_ADMIN_METHOD(UpdateRevocation, Revocations, update_revocation)
  TWINBLK_ADMIN_METHOD(ListRevocations, Revocations, list_revocations)
  TWINBLK_ADMIN_METHOD(BackupMetadata, BackupMetadataResponse, back_up_metadata)
#undef TWINBLK_ADMIN_METHOD

  UnaryReactor* GetStatus(Context* context, const api::GetStatusRequest* request,
                          api::ClusterStatus* response) override {
    const auto method = [this](Manager& manager, const api::GetStatusRequest& query,
                               Duration timeout) {
      return get_status_with_log_state(manager, query, timeout, flush_log_);
    };
    return dispatch_call(method, context, request, response);
  }

  UnaryReactor* RestoreMetadata(Context* context, const api::RestoreMetadataRequest* request,
                                api::RestoreMetadataResponse* response) override {
    return dispatch_call(make_restore_method(*context), context, request, response);
  }

  grpc::ServerWriteReactor<api::BackupMetadataResponse>* BackupMetadataStream(
      Context* context, const api::BackupMetadataRequest* request) override {
    auto* reactor = new BackupWriteReactor(*calls_);
    start_call(*reactor, std::bind_front(&BackupWriteReactor::send_response, reactor),
               &Manager::back_up_metadata, context, request, &reactor->get_response());
    return reactor;
  }

  grpc::ServerReadReactor<api::RestoreMetadataRequest>* RestoreMetadataStream(
      Context* context, api::RestoreMetadataResponse* response) override {
    auto* reactor = new RestoreReadReactor(*calls_);
    // A caller who may not restore must not fill the manager's memory.
    const Status permission = check_permission(get_caller(*context), api::RestoreMetadataRequest());
    if (!permission.is_ok()) {
      reactor->Finish(encode_admin_status(permission));
      return reactor;
    }
    reactor->receive_request([=, this](const api::RestoreMetadataRequest& request) {
      start_call(*reactor, make_completion(reactor), make_restore_method(*context), context,
                 &request, response);
    });
    return reactor;
  }

  UnaryReactor* GetLiveness(Context* context, const api::GetLivenessRequest* request,
                            api::GetLivenessResponse* response) override {
    return dispatch_call(answer_liveness_probe, context, request, response);
  }

  EventLoop& loop_;
  Manager& manager_;
  PeerIdentity identity_;  // The manager's own.
  LogFlush flush_log_;
  LogFlusher log_flusher_;
  std::shared_ptr<CallTable> calls_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<GrpcListener> listener_ = std::make_unique<GrpcListener>();
};

}  // namespace

Future<Result<api::ClusterStatus>> get_status_with_log_state(Manager& manager,
                                                             api::GetStatusRequest request,
                                                             Duration timeout, LogFlush flush_log) {
  Result<api::ClusterStatus> status = co_await manager.get_status(std::move(request), timeout);
  if (status.is_ok() && !flush_log()) {
    if (status->problems().empty()) {
      status->set_health("degraded");
    }
    status->add_problems(fmt::format("this manager runs no command: each {}", kAuditFailure));
  }
  co_return std::move(status);
}

Result<std::unique_ptr<AdminServer>> start_admin_server(UringEventLoop& loop, Manager& manager,
                                                        const std::string& listen_address,
                                                        const TlsOptions& tls, LogFlush flush_log) {
  const Result<GrpcCredentials> credentials = load_grpc_credentials(tls);
  RETURN_IF_ERROR(credentials);
  const auto certificate = read_certificate_description(tls.certificate_path);
  RETURN_IF_ERROR(certificate);
  auto server =
      std::make_unique<GrpcAdminServer>(loop, manager, certificate->identity, std::move(flush_log));
  RETURN_IF_ERROR(server->start(*credentials, listen_address));
  return server;
}

}  // namespace twinblk
