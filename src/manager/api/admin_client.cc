#include "manager/api/admin_client.h"

#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <set>
#include <thread>

#include "manager/api/backup_streams.h"
#include "manager/api/error_codes.h"
#include "rpc/grpc/grpc_support.h"

namespace twinblk {
namespace {

using Clock = std::chrono::steady_clock;
using google::protobuf::Message;

constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxDisconnectedTime = std::chrono::seconds(3);
// HTTP/2 pings detect a manager that is paused or cut off during a long call.
constexpr int kPingIntervalMs = 1000;
// For a ping and for a connection attempt. It doubles after each round of silent managers, because
// reconnecting adds to the load of those that are only slow.
constexpr std::chrono::milliseconds kInitialSilenceTimeout(2000);
constexpr std::chrono::milliseconds kMaxSilenceTimeout(32'000);
// gRPC's threads answer pings while the manager's own thread is blocked, so a call also probes
// that.
constexpr std::chrono::milliseconds kProbeInterval(kPingIntervalMs);
constexpr Duration kInitialProbeTimeout = std::chrono::seconds(3);

std::string get_method_path(const Message& request, const Message& response) {
  const auto* service = admin::v1::Volume::descriptor()->file()->FindServiceByName("Admin");
  for (int index = 0; index < service->method_count(); ++index) {
    const auto* method = service->method(index);
    if (method->input_type() == request.GetDescriptor() &&
        method->output_type() == response.GetDescriptor()) {
      return fmt::format("/{}/{}", service->full_name(), method->name());
    }
  }
  abort_on_failed_check(__FILE__, __LINE__, "the service has the method", request.GetTypeName());
}

std::shared_ptr<grpc::Channel> create_admin_channel(
    const GrpcCredentials& credentials, const Endpoint& manager,
    std::chrono::milliseconds silence_timeout = kInitialSilenceTimeout) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kPingIntervalMs);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, static_cast<int>(silence_timeout.count()));
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  return create_grpc_channel(credentials, manager, arguments, silence_timeout);
}

// Only the responses to queries set the field, so the request can be repeated.
bool has_partial_view(const Message& response) {
  const auto* field = response.GetDescriptor()->FindFieldByName("has_partial_view");
  return field != nullptr && response.GetReflection()->GetBool(response, field);
}

// Returns false once the attempt has failed; a call then fails at once with the cause.
bool wait_until_connected(grpc::Channel& channel, Duration timeout) {
  const auto deadline = std::chrono::system_clock::now() + timeout;
  grpc_connectivity_state state = channel.GetState(true);
  while ((state == GRPC_CHANNEL_IDLE || state == GRPC_CHANNEL_CONNECTING) &&
         channel.WaitForStateChange(state, deadline)) {
    state = channel.GetState(true);
  }
  return state == GRPC_CHANNEL_READY;
}

using Stub = grpc::TemplatedGenericStub<Message, Message>;

grpc::Status call_channel(const std::shared_ptr<grpc::Channel>& channel, const Message& request,
                          Message& response, Duration timeout,
                          std::optional<Duration> probe_timeout);

// One call, which gives UNAVAILABLE if the manager does not answer a GetLiveness call within
// `probe_timeout`.
class ProbedCall {
 public:
  ProbedCall(std::shared_ptr<grpc::Channel> channel, Clock::time_point deadline,
             std::optional<Duration> probe_timeout)
      : channel_(std::move(channel)), deadline_(deadline), probe_timeout_(probe_timeout) {
    set_grpc_timeout(context_, deadline - Clock::now());
  }

  grpc::Status call_unary_method(const Message& request, Message& response) {
    const auto call = Stub(channel_).PrepareUnaryCall(&context_, get_method_path(request, response),
                                                      request, &queue_);
    call->StartCall();
    call->Finish(&response, &status_, this);
    return wait_for_status();
  }

  grpc::Status receive_backup(const Message& request, admin::v1::BackupMetadataResponse& response) {
    std::string contents;
    bool is_open = open_stream(request, response) && write_message(request) && end_writes();
    for (admin::v1::BackupMetadataResponse part; is_open && (is_open = read_message(part));) {
      contents += part.contents();
      response.Swap(&part);
    }
    response.set_contents(std::move(contents));
    return finish_stream();
  }

  grpc::Status send_backup(const admin::v1::RestoreMetadataRequest& request, Message& response) {
    bool is_open = open_stream(request, response);
    admin::v1::RestoreMetadataRequest part;
    for (std::size_t offset = 0; is_open && offset < request.contents().size();
         offset += kBackupPartBytes) {
      part.set_contents(request.contents().substr(offset, kBackupPartBytes));
      is_open = write_message(part);
    }
    part = request;
    part.clear_contents();
    if (is_open && write_message(part) && end_writes()) {
      read_message(response);
    }
    return finish_stream();
  }

 private:
  // These four return false once the call has ended.
  bool open_stream(const Message& request, const Message& response) {
    stream_ = Stub(channel_).PrepareCall(&context_, get_method_path(request, response) + "Stream",
                                         &queue_);
    stream_->StartCall(this);
    return wait_for_completion();
  }
  bool write_message(const Message& message) {
    stream_->Write(message, this);
    return wait_for_completion();
  }
  bool end_writes() {
    stream_->WritesDone(this);
    return wait_for_completion();
  }
  bool read_message(Message& message) {
    stream_->Read(&message, this);
    return wait_for_completion();
  }

  grpc::Status finish_stream() {
    stream_->Finish(&status_, this);
    return wait_for_status();
  }

  bool wait_for_completion() {
    void* tag = nullptr;
    bool is_successful = false;
    while (
        queue_.AsyncNext(&tag, &is_successful, std::chrono::system_clock::now() + kProbeInterval) ==
        grpc::CompletionQueue::TIMEOUT) {
      if (!is_blocked_ && probe_timeout_ && Clock::now() + *probe_timeout_ < deadline_) {
        admin::v1::GetLivenessResponse liveness;
        is_blocked_ = call_channel(channel_, admin::v1::GetLivenessRequest(), liveness,
                                   *probe_timeout_, std::nullopt)
                          .error_code() == grpc::StatusCode::DEADLINE_EXCEEDED;
      }
      if (is_blocked_) {
        context_.TryCancel();
      }
    }
    return is_successful;
  }

  grpc::Status wait_for_status() {
    wait_for_completion();
    if (is_blocked_ && status_.error_code() == grpc::StatusCode::CANCELLED) {
      return {grpc::StatusCode::UNAVAILABLE, "the manager's thread makes no progress"};
    }
    return status_;
  }

  std::shared_ptr<grpc::Channel> channel_;
  Clock::time_point deadline_;
  std::optional<Duration> probe_timeout_;
  grpc::CompletionQueue queue_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<Message, Message>> stream_;
  grpc::Status status_;
  bool is_blocked_ = false;
};

grpc::Status call_channel(const std::shared_ptr<grpc::Channel>& channel, const Message& request,
                          Message& response, Duration timeout,
                          std::optional<Duration> probe_timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  std::optional<grpc::Status> status;
  if (auto* backup = dynamic_cast<admin::v1::BackupMetadataResponse*>(&response)) {
    status = ProbedCall(channel, deadline, probe_timeout).receive_backup(request, *backup);
  } else if (const auto* restore =
                 dynamic_cast<const admin::v1::RestoreMetadataRequest*>(&request)) {
    status = ProbedCall(channel, deadline, probe_timeout).send_backup(*restore, response);
  }
  // A manager of an earlier release has only the unary methods.
  if (status &&
      (status->error_code() != grpc::StatusCode::UNIMPLEMENTED || decode_admin_status(*status))) {
    return *status;
  }
  return ProbedCall(channel, deadline, probe_timeout).call_unary_method(request, response);
}

grpc::Status get_connection_error(const std::shared_ptr<grpc::Channel>& channel) {
  admin::v1::GetLivenessResponse response;
  return {grpc::StatusCode::UNAVAILABLE, call_channel(channel, admin::v1::GetLivenessRequest(),
                                                      response, kRetryDelay, std::nullopt)
                                             .error_message()};
}

}  // namespace

struct AdminClient::State {
  std::vector<Endpoint> managers;
  GrpcCredentials credentials;
  std::size_t current_index = 0;
  std::shared_ptr<grpc::Channel> channel;  // To the current manager, or null.
  std::uint64_t abandoned_call_count = 0;  // Calls that may have taken effect, or may do so later.
};

Result<AdminClient> AdminClient::create(std::vector<Endpoint> managers, const TlsOptions& tls) {
  if (managers.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the configuration lists no manager");
  }
  Result<GrpcCredentials> credentials = load_grpc_credentials(tls);
  RETURN_IF_ERROR(credentials);
  return AdminClient(std::make_unique<State>(State{std::move(managers), *std::move(credentials)}));
}

AdminClient::AdminClient(std::unique_ptr<State> state) : state_(std::move(state)) {}
AdminClient::AdminClient(AdminClient&&) noexcept = default;
AdminClient& AdminClient::operator=(AdminClient&&) noexcept = default;
AdminClient::~AdminClient() = default;

Status AdminClient::call_bound_method(const admin::v1::BindCommandRequest& names, Message& request,
                                      Message& response, Duration timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  const auto* field = request.GetDescriptor()->FindFieldByName("binding");
  while (true) {
    admin::v1::CommandBinding binding;
    Status status = call_available_manager(names, binding, deadline - Clock::now());
    RETURN_IF_ERROR(status);
    request.GetReflection()->MutableMessage(&request, field)->CopyFrom(binding);
    const std::uint64_t abandoned_call_count = state_->abandoned_call_count;
    status = call_available_manager(request, response, deadline - Clock::now());
    const bool has_abandoned_call = state_->abandoned_call_count != abandoned_call_count;
    if (has_abandoned_call && !status.is_ok()) {
      return end_failed_command(binding.command_id(), status);
    }
    // A command whose only call has changed nothing may follow the concurrent one.
    if (status.get_code() != ErrorCode::kFenced) {
      return status;
    }
  }
}

Status AdminClient::end_failed_command(std::uint64_t command_id, const Status& error) {
  admin::v1::BindCommandRequest request;
  request.set_ended_command_id(command_id);
  admin::v1::CommandBinding unused_binding;
  if (error.get_code() != ErrorCode::kUnavailable &&
      call_available_manager(request, unused_binding, kMaxDisconnectedTime).is_ok()) {
    return error;
  }
  return make_error(error.get_code(), "{}. The command may still take effect", error);
}

Status AdminClient::call_method(const Message& request, Message& response, Duration timeout) {
  State& state = *state_;
  const Clock::time_point deadline = Clock::now() + timeout;
  RETURN_IF_ERROR(call_available_manager(request, response, timeout));
  const std::size_t first_index = state.current_index;
  for (std::size_t count = 1; count < state.managers.size() && has_partial_view(response);
       ++count) {
    const std::size_t index = (first_index + count) % state.managers.size();
    const auto channel = create_admin_channel(state.credentials, state.managers[index]);
    const std::unique_ptr<Message> other_response(response.New());
    if (wait_until_connected(*channel,
                             std::min<Duration>(kMaxDisconnectedTime, deadline - Clock::now())) &&
        call_channel(channel, request, *other_response, deadline - Clock::now(),
                     kInitialProbeTimeout)
            .ok() &&
        !has_partial_view(*other_response)) {
      response.CopyFrom(*other_response);
      state.current_index = index;
      state.channel = channel;
    }
  }
  return {};
}

Status AdminClient::call_available_manager(const Message& request, Message& response,
                                           Duration timeout) {
  State& state = *state_;
  const Clock::time_point deadline = Clock::now() + timeout;
  Clock::time_point last_connected_time = Clock::now();
  std::size_t failed_connection_count = 0;
  const Clock::time_point start_time = Clock::now();
  std::chrono::milliseconds silence_timeout = kInitialSilenceTimeout;
  std::size_t silence_count = 0;
  std::set<std::size_t> earlier_managers;  // The indexes of those that lack the method.
  while (true) {
    const Endpoint& manager = state.managers[state.current_index];
    if (state.channel == nullptr) {
      state.channel = create_admin_channel(state.credentials, manager, silence_timeout);
    }
    const Clock::time_point attempt_time = Clock::now();
    const bool is_connected = wait_until_connected(*state.channel, deadline - Clock::now());
    // The timeout grows, so a call that itself occupies each manager's thread still completes.
    std::optional<Duration> probe_timeout;
    if (state.managers.size() > 1) {
      probe_timeout = kInitialProbeTimeout + (Clock::now() - start_time);
    }
    const grpc::Status outcome = is_connected ? call_channel(state.channel, request, response,
                                                             deadline - Clock::now(), probe_timeout)
                                              : get_connection_error(state.channel);
    Status status =
        decode_admin_status(outcome).value_or(convert_transport_status(outcome, manager));
    // During an upgrade, another manager may have the method already.
    if (outcome.error_code() == grpc::StatusCode::UNIMPLEMENTED && !decode_admin_status(outcome)) {
      earlier_managers.insert(state.current_index);
      if (earlier_managers.size() == state.managers.size()) {
        return make_error(ErrorCode::kUnsupported,
                          "the managers run an earlier release, which lacks this command; upgrade "
                          "them first");
      }
    } else if (status.get_code() != ErrorCode::kUnavailable) {
      return status;
    } else if (is_connected) {
      ++state.abandoned_call_count;
    }

    state.channel.reset();
    state.current_index = (state.current_index + 1) % state.managers.size();
    const Clock::time_point now = Clock::now();
    const bool was_silent =
        !decode_admin_status(outcome) && now - attempt_time >= silence_timeout / 2;
    if (was_silent && ++silence_count % state.managers.size() == 0) {
      silence_timeout = std::min(2 * silence_timeout, kMaxSilenceTimeout);
    }
    const bool was_refused = !is_connected && !was_silent;
    failed_connection_count = was_refused ? failed_connection_count + 1 : 0;
    last_connected_time = was_refused ? last_connected_time : now;
    if (now + 2 * kRetryDelay >= deadline || (failed_connection_count >= state.managers.size() &&
                                              now - last_connected_time > kMaxDisconnectedTime)) {
      return make_error(ErrorCode::kUnavailable,
                        "no manager is available ({}); check that the managers and etcd run",
                        status);
    }
    if (state.current_index == 0) {
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

Result<std::vector<admin::v1::Volume>> list_volumes(AdminClient& client, Duration timeout,
                                                    admin::v1::ListVolumesRequest request) {
  const Clock::time_point deadline = Clock::now() + timeout;
  std::vector<admin::v1::Volume> volumes;
  request.set_include_statistics(true);
  do {
    const auto page = client.call<admin::v1::ListVolumesResponse>(request, deadline - Clock::now());
    RETURN_IF_ERROR(page);
    volumes.insert(volumes.end(), page->volumes().begin(), page->volumes().end());
    request.set_page_token(page->next_page_token());
  } while (!request.page_token().empty());
  return volumes;
}

}  // namespace twinblk
