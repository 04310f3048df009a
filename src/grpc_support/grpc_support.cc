#include "grpc_support/grpc_support.h"

#include <grpc/grpc_security_constants.h>
#include <grpc/support/log.h>
#include <openssl/crypto.h>
#include <openssl/pem.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <fstream>
#include <sstream>

#include "io/file_descriptor.h"
#include "io/openssl_support.h"

namespace twinblk {
namespace {

// gRPC's threads can still use OpenSSL after main returns, so OpenSSL must not clean up at exit.
// This has to precede its first use, in every program that links gRPC.
[[maybe_unused]] const int is_openssl_initialized =
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

constexpr int kConnectTimeoutMs = 2000;
constexpr int kReconnectDelayMs = 100;

Result<std::string> read_text_file(const std::filesystem::path& path) {
  const std::ifstream file(path);
  if (!file) {
    return make_file_error("open", path.string());
  }
  std::ostringstream contents;
  contents << file.rdbuf();
  return contents.str();
}

void forward_log_message(gpr_log_func_args* entry) { spdlog::debug("gRPC: {}", entry->message); }

}  // namespace

Result<GrpcCredentials> load_grpc_credentials(const TlsOptions& tls) {
  gpr_set_log_function(forward_log_message);
  RETURN_IF_ERROR(read_certificate_identity(tls.certificate_path));
  const Result<std::string> authority = read_text_file(tls.ca_certificate_path);
  RETURN_IF_ERROR(authority);
  const Result<std::string> certificate = read_text_file(tls.certificate_path);
  RETURN_IF_ERROR(certificate);
  const Result<std::string> private_key = read_text_file(tls.private_key_path);
  RETURN_IF_ERROR(private_key);
  // gRPC takes an empty authority to mean the system's, and an empty key to mean no certificate.
  if (authority->empty() || private_key->empty()) {
    return make_error(
        ErrorCode::kInvalidArgument, "{} is empty",
        (authority->empty() ? tls.ca_certificate_path : tls.private_key_path).string());
  }

  grpc::SslServerCredentialsOptions server_options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  server_options.pem_root_certs = *authority;
  server_options.pem_key_cert_pairs.push_back({*private_key, *certificate});
  return GrpcCredentials{grpc::SslCredentials({*authority, *private_key, *certificate}),
                         grpc::SslServerCredentials(server_options)};
}

std::shared_ptr<grpc::Channel> create_grpc_channel(const GrpcCredentials& credentials,
                                                   const Endpoint& endpoint,
                                                   grpc::ChannelArguments arguments) {
  arguments.SetSslTargetNameOverride(endpoint.name);
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // Despite its name, the minimum back-off is the timeout of a connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, kConnectTimeoutMs);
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
  const auto certificates =
      context.auth_context()->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  if (certificates.empty()) {
    return {};
  }
  const BioPointer input(
      BIO_new_mem_buf(certificates[0].data(), static_cast<int>(certificates[0].size())));
  const CertificatePointer certificate(PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr));
  return certificate ? get_certificate_identity(*certificate) : PeerIdentity();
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
