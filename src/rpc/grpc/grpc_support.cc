#include "rpc/grpc/grpc_support.h"

#include <absl/synchronization/mutex.h>
#include <grpc/grpc_security_constants.h>
#include <grpc/support/log.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <chrono>

#include "io/tls/openssl_support.h"
#include "io/tls/revocation_list.h"
#include "io/tls/tls_credentials.h"
#include "io/tls/tls_session.h"
#include "rpc/grpc/validated_tls_files.h"

namespace twinblk {
namespace {

// gRPC's threads can still use OpenSSL after main returns, so OpenSSL must not clean up at exit.
// This has to precede its first use, in every program that links gRPC.
[[maybe_unused]] const int is_openssl_initialized =
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

constexpr unsigned kFileCheckIntervalSeconds = 1;
constexpr int kReconnectDelayMs = 100;

std::string find_peer_property(const grpc::AuthContext* context, const char* name) {
  const auto values =
      context != nullptr ? context->FindPropertyValues(name) : std::vector<grpc::string_ref>();
  return values.empty() ? std::string() : std::string(values[0].data(), values[0].size());
}

// gRPC's threads can also log after main returns, so this reference is never released.
spdlog::logger& get_grpc_logger() {
  static const auto* const logger = new std::shared_ptr<spdlog::logger>(spdlog::default_logger());
  return **logger;
}

void forward_log_message(gpr_log_func_args* entry) {
  get_grpc_logger().debug("gRPC: {}", entry->message);
}

}  // namespace

Result<GrpcCredentials> load_grpc_credentials(const TlsOptions& tls) {
  get_grpc_logger();  // The first call must precede the exit.
  gpr_set_log_function(forward_log_message);
  // Debian's Abseil checks the lock order of gRPC's mutexes by default, under one global lock.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  const Result<TlsOptions> files = follow_valid_tls_files(tls);
  RETURN_IF_ERROR(files);
  const auto provider = std::make_shared<grpc::experimental::FileWatcherCertificateProvider>(
      files->private_key_path, files->certificate_path, files->ca_certificate_path,
      kFileCheckIntervalSeconds);
  grpc::experimental::TlsChannelCredentialsOptions client_options;
  client_options.set_certificate_provider(provider);
  client_options.watch_root_certs();
  client_options.watch_identity_key_cert_pairs();
  grpc::experimental::TlsServerCredentialsOptions server_options(provider);
  server_options.watch_root_certs();
  server_options.watch_identity_key_cert_pairs();
  server_options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  return GrpcCredentials{grpc::experimental::TlsCredentials(client_options),
                         grpc::experimental::TlsServerCredentials(server_options), *files};
}

std::shared_ptr<grpc::Channel> create_grpc_channel(const GrpcCredentials& credentials,
                                                   const Endpoint& endpoint,
                                                   grpc::ChannelArguments arguments,
                                                   std::chrono::milliseconds connect_timeout) {
  arguments.SetSslTargetNameOverride(endpoint.name);
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // The callers repeat their calls. gRPC 1.51's retry filter aborts the process when a stream ends
  // without a status, which also happens after a partition.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  // Despite its name, the minimum back-off is the timeout of a connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, static_cast<int>(connect_timeout.count()));
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kReconnectDelayMs);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kReconnectDelayMs);
  return grpc::CreateCustomChannel("dns:///" + endpoint.address, credentials.client, arguments);
}

Result<std::unique_ptr<grpc::Server>> start_grpc_server(const GrpcCredentials& credentials,
                                                        const std::string& address,
                                                        grpc::ServerBuilder& builder) {
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddListeningPort(address, credentials.server);
  std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  if (server == nullptr) {
    return make_error(ErrorCode::kUnavailable,
                      "cannot listen on {}: the address is in use or not local, or the private key "
                      "does not match the certificate",
                      address);
  }
  return server;
}

PeerIdentity get_grpc_peer(const grpc::ServerContextBase& context) {
  const std::string pem =
      find_peer_property(context.auth_context().get(), GRPC_X509_PEM_CERT_PROPERTY_NAME);
  const CertificatePointer certificate = pem.empty() ? nullptr : parse_certificate(pem);
  return certificate ? get_certificate_identity(*certificate) : PeerIdentity();
}

std::string get_grpc_peer_chain(const grpc::ServerContextBase& context) {
  // On a server, the chain lacks the client's own certificate.
  const auto properties = context.auth_context();
  return find_peer_property(properties.get(), GRPC_X509_PEM_CERT_PROPERTY_NAME) +
         find_peer_property(properties.get(), GRPC_X509_PEM_CERT_CHAIN_PROPERTY_NAME);
}

std::optional<std::chrono::seconds> get_server_certificate_lifetime(
    const GrpcCredentials& credentials, const grpc::ClientContext& context) {
  // On a client, the chain begins with the server's own certificate.
  return compute_peer_lifetime(
      credentials.files,
      find_peer_property(context.auth_context().get(), GRPC_X509_PEM_CERT_CHAIN_PROPERTY_NAME));
}

std::string get_server_serial_number(const grpc::ClientContext& context) {
  return parse_serial_number(
      find_peer_property(context.auth_context().get(), GRPC_X509_PEM_CERT_PROPERTY_NAME));
}

void set_grpc_timeout(grpc::ClientContext& context, Duration timeout) {
  context.set_deadline(gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                                    gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN)));
}

Status convert_transport_status(const grpc::Status& status, const Endpoint& endpoint) {
  ErrorCode code = ErrorCode::kUnavailable;
  if (status.ok()) {
    return {};
  }
  if (status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED) {
    code = ErrorCode::kTimeout;
  } else if (status.error_code() == grpc::StatusCode::UNIMPLEMENTED) {
    code = ErrorCode::kUnsupported;
  }
  return make_error(code, "{} at {}: {}", endpoint.name, endpoint.address, status.error_message());
}

}  // namespace twinblk
